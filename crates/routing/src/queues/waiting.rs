//! Calls that wait: any for room (rules `quota.waiting` and `waiting.cells`), and another tenant's for its turn to be forwarded (rule `quota.paced`).
//!
//! Callbacks wait for room in the same way (rule `waiting.callbacks`).
//! Such a call has been run and undone. Its sender's later messages to the cell wait behind it, and all others go past.
//!
//! Rule `waiting.progress` rules out a deadlock: no count of calls in flight may deny a free turn for good, and a free turn ends its message.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{Caller, CellId, SubnetId, TenantId, Time};
use tess_state::State;

use crate::bounds::{
    CELL_WAITING_CALLS_MAX, FORCED_RETRY_INTERVAL, FREE_TURN_AFTER, LOOKUP_GAS, PROMPT_OVERDRAFT_MAX,
    TENANT_WAITING_CALLS_MAX, WAITING_CALLS_MIN, WAITING_CELLS_WOKEN_MAX, WAITING_MAX, WAITING_RECHECK,
};
use crate::context::FIRST_WITH_WAITING_CELLS;
use crate::layout::{self, Rows, number_of, numbered};
use crate::queues::held::Kind;
use crate::queues::inbox::QueueId;
use crate::queues::parked::Parked;
use crate::{BlockContext, Body, CellHandle, Message, ReturnStack, Router};

/// The room that a handler asked for.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Need {
    pub subnet: SubnetId,
    pub calls: u32,
    /// The tenant that began the chain, if the call waits for its turn to be forwarded.
    pub origin: Option<TenantId>,
}

/// One row, under the call's number, which is a ticket. The call itself is in another, so that the index loads quickly.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Place {
    pub(crate) cell: CellId,
    sender: Caller,
    /// `None` if it has not run yet, because it came behind another of its sender's.
    need: Option<Need>,
    /// The running time at which it began to wait.
    since: Time,
    /// Whether it has had its turn towards one subnet, and lost it by waiting for another.
    has_changed_lines: bool,
    /// Whether a send for another tenant has taken a place while it was first in its line.
    is_overtaken: bool,
    /// Rule `quota.paced`. If it is paced: whether the cell that began its chain was late, and a ticket from when it joined its
    /// line. So the cells that send such calls take turns, however many each has behind its first.
    pub(crate) paced: Rank,
    role: Role,
    /// For a callback, the first bytes of the hash of the module that had the need.
    module: [u8; 4],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Role {
    Call,
    /// This and the next keep their room while they wait.
    Answer,
    /// An answer that nobody awaits.
    Callback,
}

const AWAITED: &[Role] = &[Role::Call, Role::Answer];

impl Role {
    fn of(message: &Message) -> Self {
        match message.body {
            Body::Answer { .. } if message.return_stack.is_empty() => Self::Callback,
            Body::Answer { .. } => Self::Answer,
            _ => Self::Call,
        }
    }
}

/// The order in a line: first those without the flag, and each kind by its ticket.
pub(crate) type Rank = (bool, u64);

impl Place {
    /// Other tenants come last among those that wait only for gas, since they may have any number there. Clients' and cells' calls wait
    /// for room on different terms, so each kind has its own first.
    fn rank(&self, number: u64) -> Rank {
        match self.need {
            None => (self.is_visitors(), number),
            Some(Need { origin: None, .. }) => (self.is_from_a_cell(), number),
            Some(_) => self.paced,
        }
    }

    pub(crate) fn is_paced(&self) -> bool {
        self.need.is_some_and(|need| need.origin.is_some())
    }

    fn is_visitors(&self) -> bool {
        self.queue() != QueueId::Own
    }

    fn is_from_a_cell(&self) -> bool {
        matches!(self.sender, Caller::Cell(_))
    }

    fn queue(&self) -> QueueId {
        match self.sender {
            Caller::Cell(from) if from.tenant != self.cell.tenant => QueueId::Tenant(from.tenant),
            _ => QueueId::Own,
        }
    }

    fn waits_for_another_than(&self, subnet: SubnetId) -> bool {
        self.need.is_some_and(|need| need.subnet != subnet)
    }

    fn line(&self) -> Line {
        self.need.map(|need| (need.subnet, need.origin))
    }

    fn clients_calls(&self) -> u64 {
        matches!(self.sender, Caller::Client(_)).into()
    }
}

/// The subnet and the origin of a [`Need`].
pub(crate) type Room = (SubnetId, Option<TenantId>);
/// Those in the line `None` wait only for gas.
pub(crate) type Line = Option<Room>;

/// An index of the calls that wait.
#[derive(Default, PartialEq)]
pub(crate) struct Waiting {
    cells: BTreeMap<CellId, WaitingCell>,
    /// Each cell that has calls in a line.
    turns: BTreeSet<(TenantId, Line, CellId)>,
    /// Each sender's first call, if it is a cell's and waits for more than gas, by its ticket in its line.
    cells_calls: BTreeSet<(TenantId, Line, u64, CellId)>,
    /// How many of each tenant's are from clients.
    clients_calls: BTreeMap<TenantId, u64>,
    pub(crate) parked: Parked,
}

#[derive(Default, PartialEq)]
struct WaitingCell {
    clients_calls: u64,
    calls: BTreeMap<(Caller, u64), Place>,
    /// Those that are from cells.
    roles: BTreeSet<(Caller, Role, u64)>,
    /// Each sender's first call, with its number. No line is empty.
    lines: BTreeMap<Line, BTreeMap<Rank, (u64, Place)>>,
}

impl WaitingCell {
    /// The calls in a line that may go next: the first, and unless they wait only for gas, the first with the flag of its [`Rank`] too.
    fn heads(&self, line: Line) -> impl Iterator<Item = (u64, Place)> {
        let calls = self.lines.get(&line);
        let flagged = calls.and_then(|calls| calls.range((true, 0)..).next()).filter(|_| line.is_some());
        calls.and_then(BTreeMap::first_key_value).into_iter().chain(flagged).map(|(_, call)| *call)
    }

    fn first_of(&self, sender: Caller) -> Option<(u64, Place)> {
        let first = self.calls.range((sender, 0)..=(sender, u64::MAX)).next();
        first.map(|((_, number), place)| (*number, *place))
    }
}

impl Waiting {
    pub(crate) fn load(state: &mut State) -> Self {
        let mut waiting = Self::default();
        state.read_all(layout::waiting_places(), |key, place| waiting.insert(number_of(key), place));
        waiting
    }

    /// An answer holds a place of the cell that it is for, and a call one of its sender's.
    fn park(&mut self, Place { cell, sender, role, .. }: Place, change: i64) {
        let Caller::Cell(from) = sender else { return };
        if role != Role::Call {
            self.parked.add(cell, from.subnet, role == Role::Callback, change);
        } else if (from.subnet, from.tenant) == (cell.subnet, cell.tenant) {
            self.parked.add(from, cell.subnet, false, change);
        }
    }

    /// The cell's message with that number, if it is its sender's first and waits for room in that line.
    fn in_line(&self, cell: CellId, line: Line, number: u64) -> Option<(u64, Place)> {
        self.cells.get(&cell)?.lines.get(&line)?.get(&(true, number)).copied()
    }

    fn insert(&mut self, number: u64, place: Place) {
        self.park(place, 1);
        self.change(place, |cell| {
            cell.calls.insert((place.sender, number), place);
            cell.roles.extend(place.is_from_a_cell().then_some((place.sender, place.role, number)));
            cell.clients_calls += place.clients_calls();
        });
        self.set_clients_calls(
            place.cell.tenant,
            self.clients_calls(place.cell.tenant) + place.clients_calls(),
        );
    }

    fn remove(&mut self, number: u64, place: Place) {
        self.park(place, -1);
        self.change(place, |cell| {
            cell.calls.remove(&(place.sender, number));
            cell.roles.remove(&(place.sender, place.role, number));
            cell.clients_calls -= place.clients_calls();
        });
        self.set_clients_calls(
            place.cell.tenant,
            self.clients_calls(place.cell.tenant) - place.clients_calls(),
        );
    }

    /// No entry is 0, since none would be after a restart.
    fn set_clients_calls(&mut self, tenant: TenantId, calls: u64) {
        match calls {
            0 => self.clients_calls.remove(&tenant),
            _ => self.clients_calls.insert(tenant, calls),
        };
    }

    /// Changes the calls of that place's sender, and keeps the first of them in its line.
    fn change(&mut self, Place { cell: id, sender, .. }: Place, change: impl FnOnce(&mut WaitingCell)) {
        let cell = self.cells.entry(id).or_default();
        if let Some((number, first)) = cell.first_of(sender) {
            let line = cell.lines.entry(first.line()).or_default();
            line.remove(&first.rank(number));
            self.cells_calls.remove(&(id.tenant, first.line(), first.rank(number).1, id));
            if line.is_empty() {
                cell.lines.remove(&first.line());
                self.turns.remove(&(id.tenant, first.line(), id));
            }
        }
        change(cell);
        if let Some((number, first)) = cell.first_of(sender) {
            cell.lines.entry(first.line()).or_default().insert(first.rank(number), (number, first));
            self.turns.insert((id.tenant, first.line(), id));
            if first.is_from_a_cell() && first.need.is_some() {
                self.cells_calls.insert((id.tenant, first.line(), first.rank(number).1, id));
            }
        }
        if cell.calls.is_empty() {
            self.cells.remove(&id);
        }
    }

    /// Whether one of the cell's calls with a lower ticket waits for that room.
    pub(crate) fn has_earlier(&self, cell: CellId, room: Room, ticket: u64) -> bool {
        let is_earlier = |(number, place): (u64, Place)| place.rank(number).1 < ticket;
        self.cells.get(&cell).is_some_and(|cell| cell.heads(Some(room)).any(is_earlier))
    }

    /// The same for one with a lower rank.
    pub(crate) fn has_better(&self, cell: CellId, room: Room, rank: Rank) -> bool {
        self.first_in_line(cell, room).is_some_and(|(number, place)| place.rank(number) < rank)
    }

    fn first_in_line(&self, cell: CellId, room: Room) -> Option<(u64, Place)> {
        self.cells.get(&cell)?.heads(Some(room)).next()
    }

    /// Those of the cells for which calls wait.
    pub(crate) fn cells_in(&self, cells: RangeInclusive<CellId>) -> impl Iterator<Item = CellId> {
        self.cells.range(cells).map(|(cell, _)| *cell)
    }

    pub(crate) fn clients_calls(&self, tenant: TenantId) -> u64 {
        self.clients_calls.get(&tenant).copied().unwrap_or(0)
    }

    pub(crate) fn has_calls_for(&self, cell: CellId) -> bool {
        self.cells.contains_key(&cell)
    }

    /// Whether a message of that sender's to the cell waits, with a lower ticket.
    pub(crate) fn is_behind(&self, cell: CellId, sender: Caller, ticket: u64) -> bool {
        self.cells.get(&cell).and_then(|cell| cell.first_of(sender)).is_some_and(|(first, _)| first < ticket)
    }

    /// Whether a message with one of these roles waits for the cell, from that sender and with a higher number.
    fn holds_up(&self, (cell, sender, number): (CellId, Caller, u64), roles: &[Role]) -> bool {
        let behind = |role: &Role| (Excluded((sender, *role, number)), Included((sender, *role, u64::MAX)));
        self.cells
            .get(&cell)
            .is_some_and(|cell| roles.iter().any(|role| cell.roles.range(behind(role)).next().is_some()))
    }

    /// Each tenant's lines, once.
    fn lines(&self) -> Vec<(TenantId, Line)> {
        let after = |&(tenant, line, cell): &(TenantId, Line, CellId)| {
            self.turns
                .range((tenant, line, CellId { number: u32::MAX, ..cell })..)
                .find(|it| (it.0, it.1) != (tenant, line))
        };
        std::iter::successors(self.turns.first(), |turn| after(turn)).map(|it| (it.0, it.1)).collect()
    }
}

impl Router {
    /// When a block is next wanted for the calls that wait and the messages that are deferred. Time alone can show that a
    /// subnet is in trouble, or bring a retry.
    pub fn next_recheck(&self) -> Option<Time> {
        let has_deferred = self.released().any(|(_, kind)| kind != Kind::Step);
        (has_deferred || !self.waiting.cells.is_empty()).then(|| self.counters.time + WAITING_RECHECK)
    }

    /// The cells that have calls in the line, going round from the one that last had a turn.
    fn turns(&self, tenant: TenantId, line: Line) -> impl Iterator<Item = CellId> {
        let turn = |number| (tenant, line, CellId { subnet: self.here, tenant, number });
        let last = self.counters.last_turns.get(&(tenant, line)).copied().unwrap_or(u32::MAX);
        let later = self.waiting.turns.range((Excluded(turn(last)), Included(turn(u32::MAX))));
        later.chain(self.waiting.turns.range(turn(0)..=turn(last))).map(|(_, _, cell)| *cell)
    }

    /// Of the calls from cells, the one that has stood longest in the line. Returns the cell that it is for.
    fn oldest_cells_call(&self, tenant: TenantId, line: Line) -> Option<CellId> {
        let call = |ticket| (tenant, line, ticket, CellId { subnet: self.here, tenant, number: 0 });
        self.waiting.cells_calls.range(call(0)..call(u64::MAX)).next().map(|(.., cell)| *cell)
    }
}

/// `None` for a message that never waits. An answer without a handler shows no order, and may free the very room that is awaited.
fn sender(message: &Message) -> Option<Caller> {
    match &message.body {
        Body::Client(call) => Some(Caller::Client(call.sender())),
        Body::Answer { handler, .. } if handler.is_empty() => None,
        Body::Call { from, .. } | Body::Answer { from, .. } => Some(Caller::Cell(*from)),
        Body::Timer { .. } => None,
    }
}

/// Rule `waiting.retry`. The number of the interval that has begun between those running times, if one has.
pub(crate) fn retry_round(before: Time, now: Time) -> Option<usize> {
    let round =
        |time: Time| (time.since(Time::default()).as_secs() / FORCED_RETRY_INTERVAL.as_secs()) as usize;
    (round(before) != round(now)).then(|| round(now))
}

/// Where the message that was last taken came from.
#[derive(Clone, Copy, Default)]
pub(crate) enum Source {
    #[default]
    Inbox,
    /// With its number, which it keeps if it must wait again.
    Waiting(u64, Place),
    Held {
        kind: Kind,
        ticket: u64,
    },
}

impl Source {
    /// The ticket with which the message left the inbox, if it has since waited or been held.
    fn ticket(self) -> Option<u64> {
        match self {
            Self::Waiting(ticket, _) | Self::Held { ticket, .. } => Some(ticket),
            Self::Inbox => None,
        }
    }

    pub(crate) fn place(self) -> Option<(u64, Place)> {
        if let Self::Waiting(number, place) = self { Some((number, place)) } else { None }
    }

    /// The ticket with which the message stood in a line that is paced, or else one above all others.
    pub(crate) fn turn(self) -> u64 {
        self.place().filter(|(_, it)| it.is_paced()).map_or(u64::MAX, |(number, it)| it.rank(number).1)
    }
}

impl BlockContext {
    /// Rule `quota.trial`. Whether so many calls wait that a new one to this cell is accepted only if it need not.
    pub(crate) fn has_many_waiting(&self, cell: CellId) -> bool {
        let of_cell = self.router.waiting.cells.get(&cell).map_or(0, |cell| cell.clients_calls);
        !cell.is_manager() && self.are_many_waiting(cell.tenant, of_cell)
    }

    /// The same for any of the tenant's cells for which so many wait.
    pub(crate) fn are_many_waiting(&self, tenant: TenantId, of_cell: u64) -> bool {
        let Some(of_tenant) = self.router.waiting.clients_calls.get(&tenant) else { return false };
        let bound = |quota: u32, most| u64::from(quota).clamp(WAITING_CALLS_MIN, most);
        self.router.account(tenant).map(|account| account.terms.quotas).is_some_and(|quotas| {
            of_cell >= bound(quotas.cell_calls_in_flight, CELL_WAITING_CALLS_MAX)
                || *of_tenant >= bound(quotas.calls_in_flight, TENANT_WAITING_CALLS_MAX)
        })
    }

    /// Rule `messages.order`. A message keeps one ticket as it goes between the calls that wait and the held steps, so each of those
    /// can tell which of a sender's is the older.
    pub(crate) fn ticket_of_taken(&mut self) -> u64 {
        self.queues.running.source.ticket().unwrap_or_else(|| self.ticket())
    }

    /// Keeps a message that has just been taken, if an earlier one of its sender's waits. Otherwise gives it back.
    pub fn wait_behind(&mut self, message: Message) -> Option<Message> {
        let (waiting, source) = (&self.router.waiting, self.queues.running.source);
        let is_behind = |sender| waiting.is_behind(message.to, sender, source.ticket().unwrap_or(u64::MAX));
        if waiting.cells.is_empty() || !sender(&message).is_some_and(is_behind) {
            return Some(message);
        }
        self.wait(message, None);
        None
    }

    /// Rule `quota.paced`. What another tenant's call that is running must wait for, if it may not be forwarded to that subnet now.
    pub fn awaited_turn(
        &mut self,
        handle: CellHandle,
        subnet: SubnetId,
        return_stack: &ReturnStack,
    ) -> Option<Need> {
        let (tenant, subnet) = (self.id(handle).tenant, self.router.destination(subnet));
        let origin = return_stack.origin_other_than(tenant)?;
        let rank = (self.is_late(tenant, return_stack, subnet), self.queues.running.source.turn());
        self.is_paced(handle, origin, subnet, rank).then_some(Need { subnet, calls: 1, origin: Some(origin) })
    }

    /// Rule `waiting.cells`. Whether the call that is running may send without room.
    pub fn may_overdraw_after_waiting(&self, handle: CellHandle, subnet: SubnetId) -> bool {
        self.queues.running.source.place().filter(|(_, it)| it.role == Role::Call).is_some_and(
            |(_, place)| {
                self.may_overdraw_for_an_answer(handle, place, subnet, 1)
                    || self.queues.running.has_free_turn
                        && !self.is_in_vain(handle, subnet, 1)
                        && self.is_within_half_the_overdraft(handle)
            },
        )
    }

    /// An answer that waits behind the call may hold the very room that the call needs.
    fn may_overdraw_for_an_answer(
        &self,
        handle: CellHandle,
        place: Place,
        subnet: SubnetId,
        calls: u32,
    ) -> bool {
        self.router.waiting.holds_up((place.cell, place.sender, 0), &[Role::Answer, Role::Callback])
            && !self.is_in_vain(handle, subnet, calls)
            && self.has_double_room_for(handle, subnet, calls)
    }

    /// Whether the call that is running must wait for that room, rather than take it or fail. `counted` of those calls
    /// have been given to [`BlockContext::occupy`] already.
    pub fn must_wait(&self, handle: CellHandle, need: Need, counted: u32) -> bool {
        !self.is_in_free_turn() && self.lacks(handle, need, counted, self.queues.running.source.place())
    }

    /// Whether the message that was last taken has waited.
    pub fn has_waited(&self) -> bool {
        self.queues.running.source.place().is_some()
    }

    pub fn is_in_free_turn(&self) -> bool {
        self.has_waited() && self.queues.running.has_free_turn
    }

    /// Rule `waiting.callbacks`. Whether the callback whose run has just been undone must wait for that room, rather than overdraw.
    pub fn must_callback_wait(&self, handle: CellHandle, from: CellId, need: Need) -> bool {
        let quotas = self.account_of(handle).terms.quotas;
        need.calls <= quotas.cell_calls_in_flight.min(quotas.calls_in_flight)
            && !self.is_deleted(handle)
            && !self.is_in_free_turn()
            && self.callback_lacks(handle, from, self.queues.running.source.ticket().unwrap_or(0), need)
    }

    fn callback_lacks(
        &self,
        handle: CellHandle,
        from: CellId,
        number: u64,
        Need { subnet, calls, .. }: Need,
    ) -> bool {
        let holds_up = |roles: &[Role]| {
            self.router.waiting.holds_up((self.id(handle), Caller::Cell(from), number), roles)
        };
        let may_overdraw = (holds_up(AWAITED)
            || holds_up(&[Role::Callback]) && !self.is_in_vain(handle, subnet, calls))
            && self.has_double_room_for(handle, subnet, calls)
            && self.is_within_part_of_overdraft(handle, 2, 0);
        !may_overdraw && !self.has_room_for(handle, subnet, calls)
    }

    /// Rule `waiting.cells`. Whether a call that is first in its line goes on now, with or without room.
    fn has_free_turn(&self, handle: CellHandle, place: Place) -> bool {
        let Some(room @ (_, None)) = place.line().filter(|_| place.is_from_a_cell()) else { return false };
        // A suspended tenant's callbacks could otherwise go on asking for more.
        let may_call_back = || {
            !self.account_of(handle).controls.is_suspended
                || self.router.waiting.holds_up((place.cell, place.sender, 0), AWAITED)
        };
        self.queues.free_turns.contains(&(place.cell, room))
            && (place.role != Role::Callback || may_call_back())
            && (self.overdraft(handle) < PROMPT_OVERDRAFT_MAX
                || self.router.counters.running.since(place.since) >= FREE_TURN_AFTER)
    }

    /// Rule `waiting.parked`. Whether a callback has a free turn beside the oldest's. One for each block would drain a backlog too slowly.
    fn has_extra_turn(&self, handle: CellHandle, place: Place) -> bool {
        place.role == Role::Callback
            && self.router.counters.running.since(place.since) >= FREE_TURN_AFTER
            && place.need.is_some_and(|need| self.has_room_but_for_parked(handle, need.subnet, need.calls))
            && !self.router.is_any_in_trouble()
    }

    fn module_mark(&self, handle: CellHandle) -> [u8; 4] {
        std::array::from_fn(|index| self.row(handle).summary.module.0[index])
    }

    /// Rule `waiting.retry`. What a handler needs may change with its store or with the time, so each tenant's callbacks take turns to run again.
    fn retry_callbacks(&mut self, round: usize) {
        let (waiting, mut callbacks) = (&self.router.waiting, BTreeMap::<_, Vec<_>>::new());
        for &(tenant, line, number, cell) in &waiting.cells_calls {
            if waiting.in_line(cell, line, number).is_some_and(|(_, place)| place.role == Role::Callback) {
                callbacks.entry(tenant).or_default().push((cell, line, number));
            }
        }
        for (tenant, callbacks) in callbacks {
            let (cell, line, number) = callbacks[round % callbacks.len()];
            self.charge(tenant, LOOKUP_GAS);
            self.queues.retried_callbacks.insert(cell, (line, number));
            self.open_cell(cell).into_iter().for_each(|handle| self.wake_as_backlog(handle));
        }
    }

    /// `waited` is the call's number and place, unless it is new.
    fn lacks(&self, handle: CellHandle, need: Need, counted: u32, waited: Option<(u64, Place)>) -> bool {
        let (number, place) = (waited.map_or(u64::MAX, |it| it.0), waited.map(|it| it.1));
        let subnet = self.router.destination(need.subnet);
        if let Some((origin, place)) = need.origin.zip(place) {
            return self.is_paced(handle, origin, subnet, place.rank(number));
        }
        if let Some(Place { role: Role::Callback, sender: Caller::Cell(from), .. }) = place {
            let own_place = self.router.destination(from.subnet) == subnet;
            return self.callback_lacks(
                handle,
                from,
                number,
                Need { calls: need.calls - u32::from(own_place), ..need },
            );
        }
        // Rule `waiting.cells`.
        if place.map_or(self.queues.running.is_cells_call, |it| it.is_from_a_cell()) {
            return self.version >= FIRST_WITH_WAITING_CELLS
                && !place.is_some_and(|it| {
                    self.may_overdraw_for_an_answer(handle, it, subnet, need.calls - counted)
                })
                && self.waits_for_room(handle, need, counted, None);
        }
        let is_long_ago = |time| self.router.counters.running.since(time) >= WAITING_MAX;
        if place.is_some_and(|it| is_long_ago(it.since)) {
            // Rule `waiting.outage`. An outage may cost time, but must not fail a call that does not need that subnet.
            return !is_long_ago(self.account_of(handle).usage.stuck_at)
                && self.waits_for_room(handle, need, counted, None);
        }
        let has_lost_its_turn = place.is_some_and(|it| {
            if it.waits_for_another_than(subnet) { it.has_changed_lines } else { it.is_overtaken }
        });
        self.waits_for_room(handle, need, counted, (!has_lost_its_turn).then_some(number))
    }

    /// Rule `quota.waiting`. Call it for each send in another tenant's chain, or for a cell's call that has waited. Those keep to no reserve,
    /// so the cell's clients would otherwise never get a place.
    pub(crate) fn note_overtaking(&mut self, cell: CellId, subnet: SubnetId) {
        let first = self.router.waiting.first_in_line(cell, (self.router.destination(subnet), None));
        let Some((number, place)) = first.filter(|(_, place)| !place.is_overtaken) else { return };
        self.change_place(number, place, Place { is_overtaken: true, ..place });
    }

    /// Rule `quota.paced`. The caller's call that waits at the cell for that room need no longer wait as a late cell's does.
    pub(crate) fn note_caught_up(&mut self, cell: CellId, caller: CellId, room: Room) {
        let first = self.router.waiting.cells.get(&cell).and_then(|it| it.first_of(Caller::Cell(caller)));
        if let Some((number, place)) = first.filter(|(_, place)| place.paced.0 && place.line() == Some(room))
        {
            self.change_place(number, place, Place { paced: (false, place.paced.1), ..place });
        }
    }

    fn change_place(&mut self, number: u64, old: Place, new: Place) {
        let bytes = self.state.write(&numbered(layout::waiting_places(), number), &new);
        self.charge_row(new.cell.tenant, bytes);
        self.router.waiting.remove(number, old);
        self.router.waiting.insert(number, new);
    }

    /// Keeps the message that was last taken until there is that room. It must not have been counted in its cell's `seq`.
    pub fn wait(&mut self, message: Message, need: Option<Need>) {
        let sender = sender(&message).expect("the message can wait");
        let (number, before) = (self.ticket_of_taken(), self.queues.running.source.place().map(|(_, it)| it));
        let need = need.map(|need| Need { subnet: self.router.destination(need.subnet), ..need });
        let changes_lines = need.zip(before).is_some_and(|(need, it)| it.waits_for_another_than(need.subnet));
        let paced = need.filter(|need| need.origin.is_some()).map_or(Rank::default(), |need| {
            (self.is_late(message.to.tenant, &message.return_stack, need.subnet), self.ticket())
        });
        let role = Role::of(&message);
        let called_back = self.cells.find(message.to).filter(|_| role == Role::Callback);
        let place = Place {
            paced,
            role,
            module: called_back.map(|handle| self.module_mark(handle)).unwrap_or_default(),
            cell: message.to,
            sender,
            need,
            since: before.map_or(self.router.counters.running, |it| it.since),
            has_changed_lines: changes_lines || before.is_some_and(|it| it.has_changed_lines),
            is_overtaken: !changes_lines && before.is_some_and(|it| it.is_overtaken),
        };
        let bytes = self.state.write(&numbered(layout::waiting_places(), number), &place)
            + self.state.write(&numbered(layout::waiting_calls(), number), &message);
        self.charge_row(message.to.tenant, bytes);
        self.router.waiting.insert(number, place);
    }

    /// The cell's oldest call that is first in a line, and need wait no longer. It goes ahead of the inbox, but another
    /// tenant's only if its queue is due as soon as the `next`.
    fn first_ready(&self, handle: CellHandle, next: Option<QueueId>) -> Option<(u64, Place)> {
        let cell = self.router.waiting.cells.get(&self.id(handle))?;
        let firsts = cell.lines.keys().flat_map(|line| cell.heads(*line));
        let inbox = &self.row(handle).inbox;
        let is_ready = |(number, place): &(u64, Place)| {
            (!place.is_visitors() || next.is_none_or(|next| inbox.due(place.queue()) <= inbox.due(next)))
                && (self.is_deleted(handle)
                    || self.has_free_turn(handle, *place)
                    || self.has_extra_turn(handle, *place)
                    || place.role == Role::Callback && place.module != self.module_mark(handle)
                    || place.need.is_none_or(|need| !self.lacks(handle, need, 0, Some((*number, *place)))))
        };
        let retried = self.queues.retried_callbacks.get(&self.id(handle));
        let retried =
            retried.and_then(|&(line, number)| self.router.waiting.in_line(self.id(handle), line, number));
        firsts.filter(is_ready).chain(retried).min_by_key(|(number, _)| *number)
    }

    pub(crate) fn has_ready(&self, handle: CellHandle) -> bool {
        self.first_ready(handle, None).is_some()
    }

    pub(crate) fn take_ready(&mut self, handle: CellHandle, next: Option<QueueId>) -> Option<Message> {
        if self.router.waiting.cells.is_empty() {
            return None;
        }
        let (number, place) = self.first_ready(handle, next)?;
        self.queues.running.has_free_turn = self.has_free_turn(handle, place);
        if let Some(room) = place.line().filter(|_| self.queues.running.has_free_turn) {
            self.queues.free_turns.remove(&(place.cell, room));
        }
        self.queues.running.has_free_turn |= self.has_extra_turn(handle, place);
        if self.queues.retried_callbacks.get(&place.cell) == Some(&(place.line(), number)) {
            self.queues.retried_callbacks.remove(&place.cell);
        }
        self.router.waiting.remove(number, place);
        self.begin_turn(handle, place.queue(), Source::Waiting(number, place));
        let key = numbered(layout::waiting_calls(), number);
        let message = self.state.read(&key);
        self.state.delete(&key);
        self.state.delete(&numbered(layout::waiting_places(), number));
        self.charge_row(place.cell.tenant, 0);
        message
    }

    /// Offers the room that the last message freed to the next cell in turn. Otherwise a cell that has calls in flight
    /// would take back each place that it frees, and one that has none could wait for ever.
    pub fn pass_room_on(&mut self) -> Option<(CellHandle, Message)> {
        let (tenant, room) = self.queues.freed.take().filter(|_| !self.router.waiting.cells.is_empty())?;
        let cell = self.router.turns(tenant, Some(room)).next()?;
        self.router.counters.last_turns.insert((tenant, Some(room)), cell.number);
        // What was held for the cell comes first (rule `quota.held`).
        let handle = self.open_cell(cell).filter(|handle| self.released_kind(*handle).is_none())?;
        let next = self.next_queue(handle);
        let message = self.take_ready(handle, next)?;
        // Its sender's next call may be behind it.
        self.wake(handle);
        Some((handle, message))
    }

    /// Gives a turn to the cells whose calls need wait no longer. Any other cell that gets a turn takes its own first.
    ///
    /// Rule `gas.fair`. A block may end before that turn comes. Every later block must then offer the same again, or the offers and
    /// the scheduler's round-robin pass could miss each other for ever.
    pub fn wake_waiting(&mut self) {
        if let Some(round) = self.queues.retry_round.take() {
            self.retry_callbacks(round);
        }
        let lines = self.router.waiting.lines();
        self.router.counters.last_turns.retain(|line, _| lines.binary_search(line).is_ok());
        self.router.counters.may_have_room = false;
        let mut lines_of_tenant = BTreeMap::<_, usize>::new();
        lines.iter().for_each(|(tenant, _)| *lines_of_tenant.entry(*tenant).or_default() += 1);
        for (tenant, line) in lines {
            line.into_iter().for_each(|(subnet, _)| self.probe(subnet));
            let most = WAITING_CELLS_WOKEN_MAX.div_ceil(lines_of_tenant[&tenant]);
            let mut cells = Vec::from_iter(self.router.turns(tenant, line).take(most));
            if let Some(last) = cells.get(most - 1) {
                self.router.counters.last_turns.insert((tenant, line), last.number);
                self.queues.partly_woken.push((line, cells.clone()));
            }
            let oldest = self.router.oldest_cells_call(tenant, line);
            let has_cells_calls = oldest.is_some() && matches!(line, Some((_, None)));
            let is_stuck = (has_cells_calls || cells.iter().any(|cell| self.has_waited_long(*cell, line)))
                && self.probe_all();
            if is_stuck {
                self.usage_mut(tenant).stuck_at = self.router.counters.running;
            } else if let Some((room @ (subnet, origin), cell)) = line.zip(oldest)
                && (origin.is_some() || self.is_responding(subnet))
            {
                // Rules `quota.paced` and `waiting.cells`. These calls hold room, so they must not depend on an answer.
                self.queues.free_turns.insert((cell, room));
                if !cells.contains(&cell) {
                    cells.push(cell);
                }
            }
            for cell in cells {
                self.charge(tenant, LOOKUP_GAS);
                let Some(handle) = self.open_cell(cell) else { continue };
                if self.has_ready(handle) {
                    self.router.counters.may_have_room = true;
                    self.wake_as_backlog(handle);
                }
            }
        }
    }

    /// Whether a client's call is half way to the limit on its wait in that line.
    fn has_waited_long(&self, cell: CellId, line: Line) -> bool {
        let mut heads = self.router.waiting.cells.get(&cell).into_iter().flat_map(|it| it.heads(line));
        heads.any(|(_, it)| {
            !it.is_from_a_cell() && self.router.counters.running.since(it.since) >= WAITING_MAX / 2
        })
    }

    /// Asks for another block if this one may have made room that no call has been offered. In a line that is too long to
    /// be looked at whole, that block begins with the first cell that this one woke and did not run.
    pub(crate) fn close_waiting(&mut self, messages_run: u64) {
        for (line, cells) in std::mem::take(&mut self.queues.partly_woken) {
            let is_left = |cell: &CellId| {
                self.queues.due.contains(cell)
                    && self.cells.find(*cell).is_some_and(|it| self.gas_of(it) == 0)
            };
            if let Some(cell) = cells.into_iter().find(is_left) {
                self.router.counters.last_turns.insert((cell.tenant, line), cell.number.wrapping_sub(1));
            }
        }
        let may_have_room = self.router.counters.may_have_room || messages_run > 0;
        self.router.counters.may_have_room =
            (may_have_room && !self.router.waiting.cells.is_empty()) || !self.queues.retries.is_empty();
    }
}

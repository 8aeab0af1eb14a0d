//! Clients' calls that wait for room (rule Q6).
//!
//! Such a call has been run and undone. It holds no room, so no chain can be waiting for it. Its client's later calls to
//! the cell wait behind it, and all other messages go past.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::PublicKey;
use tess_protocol::{CellId, SubnetId, TenantId, Time};
use tess_state::State;

use crate::bounds::{
    CELL_WAITING_CALLS_MAX, LOOKUP_GAS, TENANT_WAITING_CALLS_MAX, WAITING_CALLS_MIN, WAITING_CELLS_WOKEN_MAX,
    WAITING_RECHECK,
};
use crate::layout::{self, Rows, number_of, numbered};
use crate::{Body, Message, Router, Slot, Traffic};

/// The room that a handler asked for.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Need {
    pub subnet: SubnetId,
    pub calls: u32,
}

/// One row, under the number of the call's receipt. The call itself is in another, so that the index loads quickly.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Place {
    cell: CellId,
    client: PublicKey,
    /// `None` if it has not run yet, because it came behind another of its client's.
    need: Option<Need>,
}

impl Place {
    fn line(&self) -> Line {
        self.need.map(|need| need.subnet)
    }
}

/// The subnet towards which calls wait for room. Those in the line `None` wait only for gas.
pub(crate) type Line = Option<SubnetId>;

/// An index of the calls that wait.
#[derive(Default)]
pub(crate) struct Waiting {
    cells: BTreeMap<CellId, WaitingCell>,
    /// Each cell that has calls in a line.
    turns: BTreeSet<(TenantId, Line, CellId)>,
    counts: BTreeMap<TenantId, u64>,
}

#[derive(Default)]
struct WaitingCell {
    calls: BTreeMap<(PublicKey, u64), Place>,
    /// Each client's first call, in order of acceptance. No line is empty.
    lines: BTreeMap<Line, BTreeMap<u64, Place>>,
}

impl WaitingCell {
    fn first_of(&self, client: PublicKey) -> Option<(u64, Place)> {
        let first = self.calls.range((client, 0)..=(client, u64::MAX)).next();
        first.map(|((_, number), place)| (*number, *place))
    }
}

impl Waiting {
    pub(crate) fn load(state: &mut State) -> Self {
        let mut waiting = Self::default();
        state.read_all(layout::waiting_places(), |key, place| waiting.insert(number_of(key), place));
        waiting
    }

    fn insert(&mut self, number: u64, place: Place) {
        self.change(place, |cell| _ = cell.calls.insert((place.client, number), place));
        *self.counts.entry(place.cell.tenant).or_default() += 1;
    }

    fn remove(&mut self, number: u64, place: Place) {
        self.change(place, |cell| _ = cell.calls.remove(&(place.client, number)));
        *self.counts.entry(place.cell.tenant).or_default() -= 1;
    }

    /// Changes the calls of that place's client, and keeps the first of them in its line.
    fn change(&mut self, Place { cell: id, client, .. }: Place, change: impl FnOnce(&mut WaitingCell)) {
        let cell = self.cells.entry(id).or_default();
        if let Some((number, first)) = cell.first_of(client) {
            let line = cell.lines.entry(first.line()).or_default();
            line.remove(&number);
            if line.is_empty() {
                cell.lines.remove(&first.line());
                self.turns.remove(&(id.tenant, first.line(), id));
            }
        }
        change(cell);
        if let Some((number, first)) = cell.first_of(client) {
            cell.lines.entry(first.line()).or_default().insert(number, first);
            self.turns.insert((id.tenant, first.line(), id));
        }
        if cell.calls.is_empty() {
            self.cells.remove(&id);
        }
    }

    /// Whether one of the cell's calls that was accepted before that number waits for room towards the subnet.
    pub(crate) fn has_earlier(&self, cell: CellId, subnet: SubnetId, number: u64) -> bool {
        let line = self.cells.get(&cell).and_then(|cell| cell.lines.get(&Some(subnet)));
        line.and_then(BTreeMap::first_key_value).is_some_and(|(first, _)| *first < number)
    }

    /// Whether a call of that client's to the cell waits, which was accepted before that number.
    pub(crate) fn is_behind(&self, cell: CellId, client: PublicKey, number: u64) -> bool {
        self.cells.get(&cell).and_then(|cell| cell.first_of(client)).is_some_and(|(first, _)| first < number)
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
    /// When a block is next wanted for the calls that wait, since time alone can show that a subnet is in trouble.
    pub fn next_recheck(&self) -> Option<Time> {
        (!self.waiting.cells.is_empty()).then(|| self.ledger.time + WAITING_RECHECK)
    }

    /// The cells that have calls in the line, going round from the one that last had a turn.
    fn turns(&self, tenant: TenantId, line: Line) -> impl Iterator<Item = CellId> {
        let turn = |number| (tenant, line, CellId { subnet: self.here, tenant, number });
        let last = self.ledger.last_turns.get(&(tenant, line)).copied().unwrap_or(u32::MAX);
        let later = self.waiting.turns.range((Excluded(turn(last)), Included(turn(u32::MAX))));
        later.chain(self.waiting.turns.range(turn(0)..=turn(last))).map(|(_, _, cell)| *cell)
    }
}

/// The client of a call that has taken its nonce, and how many calls were accepted before it.
fn client_and_number(message: &Message) -> Option<(PublicKey, u64)> {
    let Body::Client(call) = &message.body else { return None };
    Some((call.sender(), message.way_back.client?.number))
}

impl Traffic {
    /// Rule Q7. Whether so many calls wait that a new one to this cell is accepted only if it need not.
    pub(crate) fn has_many_waiting(&self, cell: CellId) -> bool {
        let waiting = &self.router.waiting;
        let Some(of_tenant) = waiting.counts.get(&cell.tenant).filter(|_| !cell.is_manager()) else {
            return false;
        };
        let of_cell = waiting.cells.get(&cell).map_or(0, |cell| cell.calls.len() as u64);
        let bound = |quota: u32, most| u64::from(quota).clamp(WAITING_CALLS_MIN, most);
        self.router.account(cell.tenant).map(|account| account.terms.quotas).is_some_and(|quotas| {
            of_cell >= bound(quotas.cell_calls_in_flight, CELL_WAITING_CALLS_MAX)
                || *of_tenant >= bound(quotas.calls_in_flight, TENANT_WAITING_CALLS_MAX)
        })
    }

    /// Keeps a client's call that has just been taken, if an earlier one of its client's waits. Otherwise gives it back.
    pub fn wait_behind(&mut self, message: Message) -> Option<Message> {
        let is_behind = |(client, number)| self.router.waiting.is_behind(message.to, client, number);
        if self.router.waiting.cells.is_empty() || !client_and_number(&message).is_some_and(is_behind) {
            return Some(message);
        }
        self.wait(message, None);
        None
    }

    /// Keeps a client's call until there is that room. It must not have been counted in its cell's `seq`.
    pub fn wait(&mut self, message: Message, need: Option<Need>) {
        let (client, number) = client_and_number(&message).expect("only an accepted call waits");
        let need = need.map(|need| Need { subnet: self.router.destination(need.subnet), ..need });
        let place = Place { cell: message.to, client, need };
        let bytes = self.state.write(&numbered(layout::waiting_places(), number), &place)
            + self.state.write(&numbered(layout::waiting_calls(), number), &message);
        self.charge_row(message.to.tenant, bytes);
        self.router.waiting.insert(number, place);
    }

    /// The cell's oldest call that is first in a line, and need wait no longer.
    fn first_ready(&self, slot: Slot) -> Option<(u64, Place)> {
        let lines = self.router.waiting.cells.get(&self.id(slot))?.lines.values();
        let firsts = lines.filter_map(BTreeMap::first_key_value).map(|(number, place)| (*number, *place));
        let is_ready = |(number, place): &(u64, Place)| {
            place.need.is_none_or(|need| !self.must_wait(slot, need, 0, *number))
        };
        firsts.filter(is_ready).min_by_key(|(number, _)| *number)
    }

    pub(crate) fn has_ready(&self, slot: Slot) -> bool {
        self.first_ready(slot).is_some()
    }

    pub(crate) fn take_ready(&mut self, slot: Slot) -> Option<Message> {
        let (number, place) = self.first_ready(slot)?;
        self.router.waiting.remove(number, place);
        let key = numbered(layout::waiting_calls(), number);
        let message = self.state.read(&key);
        self.state.delete(&key);
        self.state.delete(&numbered(layout::waiting_places(), number));
        self.charge_row(place.cell.tenant, 0);
        message
    }

    /// Offers the room that the last message freed to the next cell in turn. Otherwise a cell that has calls in flight
    /// would take back each place that it frees, and one that has none could wait for ever.
    pub fn pass_room_on(&mut self) -> Option<(Slot, Message)> {
        let (tenant, subnet) = self.freed.take().filter(|_| !self.router.waiting.cells.is_empty())?;
        let cell = self.router.turns(tenant, Some(subnet)).next()?;
        self.router.ledger.last_turns.insert((tenant, Some(subnet)), cell.number);
        let slot = self.open_cell(cell)?;
        let message = self.take_ready(slot)?;
        // Its client's next call may be behind it.
        self.wake(slot);
        Some((slot, message))
    }

    /// Gives a turn to the cells whose calls need wait no longer. Any other cell that gets a turn takes its own first.
    pub fn wake_waiting(&mut self) {
        let lines = self.router.waiting.lines();
        self.router.ledger.last_turns.retain(|line, _| lines.binary_search(line).is_ok());
        self.router.ledger.may_have_room = false;
        let mut lines_of_tenant = BTreeMap::<_, usize>::new();
        lines.iter().for_each(|(tenant, _)| *lines_of_tenant.entry(*tenant).or_default() += 1);
        for (tenant, line) in lines {
            line.into_iter().for_each(|subnet| self.probe(subnet));
            let most = WAITING_CELLS_WOKEN_MAX.div_ceil(lines_of_tenant[&tenant]);
            let cells = Vec::from_iter(self.router.turns(tenant, line).take(most));
            if let Some(last) = cells.get(most - 1) {
                self.router.ledger.last_turns.insert((tenant, line), last.number);
            }
            for cell in cells {
                self.charge(tenant, LOOKUP_GAS);
                if let Some(slot) = self.open_cell(cell).filter(|slot| self.has_ready(*slot)) {
                    self.router.ledger.may_have_room = true;
                    self.wake(slot);
                }
            }
        }
    }

    /// Asks for another block if this one may have made room that no call has been offered.
    pub(crate) fn close_waiting(&mut self, messages_run: u64) {
        let may_have_room = self.router.ledger.may_have_room || messages_run > 0;
        self.router.ledger.may_have_room = may_have_room && !self.router.waiting.cells.is_empty();
    }
}

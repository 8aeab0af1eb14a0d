//! Finds the messages that wait, by cell, sender and line. It is rebuilt from their rows at a restart.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::ops::RangeInclusive;

use tess_protocol::{Caller, CellId, SubnetId, TenantId};
use tess_state::State;

use super::parked::Parked;
use super::place::{ANSWERS, AWAITED, Line, Place, Rank, Role, Room};
use crate::layout::{self, Rows, number_of};

/// What decides the rules by which a cell's message waits for room. Of two on different terms, the later may be the only one that
/// can go on, so a line has a first for each. Calls that are paced have `None`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Terms {
    role: Role,
    holds_up_an_awaited: bool,
    holds_up_an_answer: bool,
}

/// An index of the calls that wait.
#[derive(Default, PartialEq)]
pub(crate) struct Waiting {
    pub(super) cells: BTreeMap<CellId, WaitingCell>,
    /// Each cell that has calls in a line.
    pub(super) turns: BTreeSet<(TenantId, Line, CellId)>,
    /// Each sender's first call, if it is a cell's and waits for more than gas, by its ticket in its line.
    pub(super) cells_calls: BTreeSet<(TenantId, Line, Option<Terms>, u64, CellId)>,
    /// How many of each tenant's are from clients.
    pub(super) clients_calls: BTreeMap<TenantId, u64>,
    pub(crate) parked: Parked,
}

#[derive(Default, PartialEq)]
pub(super) struct WaitingCell {
    pub(super) clients_calls: u64,
    calls: BTreeMap<(Caller, u64), Place>,
    /// Those that are from cells.
    roles: BTreeSet<(Caller, Role, u64)>,
    /// Each sender's first call, with its number. No line is empty.
    pub(super) lines: BTreeMap<Line, BTreeMap<Rank, (u64, Place)>>,
    /// The numbers of those that have terms. If they hold up others, the least need comes first.
    by_terms: BTreeMap<(Line, Terms), BTreeSet<(u32, u64)>>,
}

impl WaitingCell {
    /// The calls in a line that may go next: the first, and unless they wait only for gas, the first with the flag of its [`Rank`] too.
    pub(super) fn heads(&self, line: Line) -> impl Iterator<Item = (u64, Place)> {
        let calls = self.lines.get(&line);
        let flagged = calls.and_then(|calls| calls.range((true, 0)..).next()).filter(|_| line.is_some());
        calls.and_then(BTreeMap::first_key_value).into_iter().chain(flagged).map(|(_, call)| *call)
    }

    /// Each line's heads, and its first on each of the terms.
    pub(super) fn candidates(&self) -> impl Iterator<Item = (u64, Place)> {
        let firsts = self.by_terms.iter().filter_map(|((line, _), numbers)| {
            self.lines.get(line)?.get(&(true, numbers.first()?.1)).copied()
        });
        self.lines.keys().flat_map(|line| self.heads(*line)).chain(firsts)
    }

    fn holds_up(&self, sender: Caller, number: u64, roles: &[Role]) -> bool {
        let behind = |role: &Role| (Excluded((sender, *role, number)), Included((sender, *role, u64::MAX)));
        roles.iter().any(|role| self.roles.range(behind(role)).next().is_some())
    }

    /// For a sender's first message, if it has terms: those, and its entry in `by_terms`.
    fn terms(&self, number: u64, place: Place) -> Option<(Terms, (u32, u64))> {
        let need = place.need.filter(|_| place.is_from_a_cell() && !place.is_paced())?;
        let [holds_up_an_awaited, holds_up_an_answer] =
            [AWAITED, ANSWERS].map(|it| self.holds_up(place.sender, number, it));
        let calls = if holds_up_an_awaited || holds_up_an_answer { need.calls } else { 0 };
        Some((Terms { role: place.role, holds_up_an_awaited, holds_up_an_answer }, (calls, number)))
    }

    pub(super) fn first_of(&self, sender: Caller) -> Option<(u64, Place)> {
        let first = self.calls.range((sender, 0)..=(sender, u64::MAX)).next();
        first.map(|((_, number), place)| (*number, *place))
    }
}

impl Waiting {
    pub(crate) fn is_empty(&self) -> bool {
        self.cells.is_empty()
    }

    pub(crate) fn load(state: &mut State) -> Self {
        let mut waiting = Self::default();
        state.read_all(layout::waiting_places(), |key, place| waiting.insert(number_of(key), place));
        waiting
    }

    /// An answer holds a place of the cell that it is for, and a call one of its sender's.
    fn park(&mut self, Place { cell, sender, role, .. }: Place, change: i64) {
        let Caller::Cell(from) = sender else { return };
        if ANSWERS.contains(&role) {
            self.parked.add(cell, from.subnet, role, change);
        } else if (from.subnet, from.tenant) == (cell.subnet, cell.tenant) {
            self.parked.add(from, cell.subnet, role, change);
        } else if from.tenant != cell.tenant {
            self.parked.add_visit(cell.tenant, from.tenant, change);
        }
    }

    /// The cell's message with that number, if it is its sender's first and waits for room in that line.
    pub(super) fn in_line(&self, cell: CellId, line: Line, number: u64) -> Option<(u64, Place)> {
        self.cells.get(&cell)?.lines.get(&line)?.get(&(true, number)).copied()
    }

    pub(super) fn insert(&mut self, number: u64, place: Place) {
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

    pub(super) fn remove(&mut self, number: u64, place: Place) {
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
            let terms = cell.terms(number, first);
            if let Some((terms, entry)) = terms
                && let Entry::Occupied(mut numbers) = cell.by_terms.entry((first.line(), terms))
            {
                numbers.get_mut().remove(&entry);
                if numbers.get().is_empty() {
                    numbers.remove();
                }
            }
            self.cells_calls.remove(&(
                id.tenant,
                first.line(),
                terms.map(|it| it.0),
                first.rank(number).1,
                id,
            ));
            let line = cell.lines.entry(first.line()).or_default();
            line.remove(&first.rank(number));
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
                let terms = cell.terms(number, first);
                if let Some((terms, entry)) = terms {
                    cell.by_terms.entry((first.line(), terms)).or_default().insert(entry);
                }
                self.cells_calls.insert((
                    id.tenant,
                    first.line(),
                    terms.map(|it| it.0),
                    first.rank(number).1,
                    id,
                ));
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

    pub(super) fn first_in_line(&self, cell: CellId, room: Room) -> Option<(u64, Place)> {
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
    pub(super) fn holds_up(&self, (cell, sender, number): (CellId, Caller, u64), roles: &[Role]) -> bool {
        self.cells.get(&cell).is_some_and(|cell| cell.holds_up(sender, number, roles))
    }

    /// Whether no cell's message to that manager's tenant waits for anything but room towards that subnet.
    pub(super) fn cells_wait_only_for(&self, manager: CellId, subnet: SubnetId) -> bool {
        let bound = |line, ticket| (manager.tenant, line, None, ticket, manager);
        let last = Some((SubnetId(u16::MAX), Some(TenantId(u16::MAX))));
        let mut firsts = self.cells_calls.range(bound(None, 0)..bound(last, u64::MAX));
        [firsts.next(), firsts.next_back()]
            .into_iter()
            .flatten()
            .all(|(_, line, ..)| *line == Some((subnet, None)))
    }

    /// Of the cells' messages to that manager's tenant, the oldest in the line on each of the terms. Returns the cells that they are for.
    pub(super) fn oldest_in_line(&self, manager: CellId, line: Line) -> Vec<CellId> {
        let first_from = |terms, ticket| {
            let first = self.cells_calls.range((manager.tenant, line, terms, ticket, manager)..).next();
            first.filter(|it| (it.0, it.1) == (manager.tenant, line))
        };
        std::iter::successors(first_from(None, 0), |it| first_from(it.2, u64::MAX)).map(|it| it.4).collect()
    }

    /// Each tenant's lines, once.
    pub(super) fn lines(&self) -> Vec<(TenantId, Line)> {
        let after = |&(tenant, line, cell): &(TenantId, Line, CellId)| {
            self.turns
                .range((tenant, line, CellId { number: u32::MAX, ..cell })..)
                .find(|it| (it.0, it.1) != (tenant, line))
        };
        std::iter::successors(self.turns.first(), |turn| after(turn)).map(|it| (it.0, it.1)).collect()
    }
}

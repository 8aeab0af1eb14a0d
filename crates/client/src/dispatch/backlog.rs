//! **`repeats.in-turn`.** While a subnet has no room for all of a tenant's calls, the excess waits in the pool, oldest first.
//!
//! If refused calls paused while new ones went out, the order would be a lottery in which each loss doubles the wait. So once
//! a source refuses a call, every call needs *credit* at the source that it goes to, and only that source's answers give it more.
//! A faulty source can therefore hold back no calls but those that it would have been sent.
//!
//! The *line* of a tenant's calls begins when a source refuses one as `Overloaded`. It ends after a second in
//! which it was empty and nothing was refused. The sources share 8,192 of credit at first, which is also the
//! most that they save up, and 500 more a second. An answer earns its source 1.25, or 2 if that source has
//! refused nothing since the call was sent. A refused call keeps its place. See
//! journal/bugs/bug-350-a-lottery-of-retries.md.
//!
//! - A call loses its turn after six tries, or when nine tenths of its time are over. It also does if its
//!   cell has lately refused eight calls, and refuses at four times the others' odds. It then pauses for
//!   twice as long after each refusal, up to 2 s, and waits for `repeats.budget`. So do calls to a manager,
//!   and those of a pool with at most 16 requests.
//! - The pool lets a sixteenth of the line's wait pass between its frames, and at most 25 ms.
//! - While f + 1 replicas are refusing, a refusal counts against none of them, a call is hedged twice as late
//!   and to one replica only, and a pool that chooses replicas by its traffic uses them all.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tess_protocol::api::{Rejection, Tag};
use tess_protocol::{CellId, NodeIndex, NodeSet, TenantId, Time};

use super::Dispatcher;
use super::health::Kind;
use super::job::{Caller, Pending, Work};
use super::timers::FEW_REQUESTS;

/// The credit of all sources together at first. None may save up more than its part of that.
const FIRST_CREDIT: f64 = 8192.0;
/// What they gain together in each second without answers.
const CREDIT_PER_S: f64 = 500.0;
/// That goes to one source at a time for this long, or each would be sent a frame for every call.
const CREDIT_TURN: Duration = Duration::from_millis(20);
/// A pool leaves this part of its calls' wait in the line between two frames, up to a limit.
const LINGER_PART: u32 = 16;
const LINGER_MAX: Duration = Duration::from_millis(25);
/// What an answer earns a source that has refused a call since that one was sent. A fifth of what it is sent is then refused, so it never runs dry.
const CREDIT_WHILE_FULL: f64 = 1.25;
/// What it earns any other, whose calls in flight can then double in each round trip.
const CREDIT_WITH_ROOM: f64 = 2.0;
/// A source counts as full for this long after a refusal. The counts of refusals halve in the same time.
const MEMORY: Duration = Duration::from_secs(1);
/// A call that has been refused so often is probably refused for its sender's sake, and loses its turn.
const TURNS_MAX: usize = 6;
/// So do a cell's calls, once so many have been refused, and the odds of that are so many times those of the other cells'.
const CELL_REFUSALS_MIN: u64 = 8;
const CELL_ODDS_MAX: u64 = 4;

/// One tenant's calls that wait for credit, and each source's credit. It ends when it has been of no use for a [`MEMORY`].
pub(super) struct Backlog {
    /// By their serial numbers.
    waiting: BTreeSet<u64>,
    /// How long the last call to be sent for the first time had waited. Liars cannot raise it, since honest sources would have credit.
    pub(super) age: Duration,
    sources: Vec<Credit>,
    all_cells: Answers,
    /// Only the cells whose calls have been refused lately.
    cells: FxHashMap<CellId, Answers>,
    counted_at: Time,
    halved_at: Time,
    ends_at: Time,
}

/// How many more calls one source may be sent.
#[derive(Clone, Copy)]
struct Credit {
    calls: f64,
    full_until: Time,
}

/// What has lately become of the calls to some cells.
#[derive(Clone, Copy, Default)]
struct Answers {
    refused: u64,
    admitted: u64,
}

impl Answers {
    fn halve(&mut self) {
        *self = Self { refused: self.refused / 2, admitted: self.admitted / 2 };
    }
}

impl Backlog {
    fn new(now: Time, sources: usize) -> Self {
        let (waiting, age, all_cells, cells) = Default::default();
        let sources = vec![Credit { calls: FIRST_CREDIT / sources as f64, full_until: now }; sources];
        Self {
            waiting,
            age,
            sources,
            all_cells,
            cells,
            counted_at: now,
            halved_at: now,
            ends_at: now + MEMORY,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    fn sources_where(&self, holds: impl Fn(&Credit) -> bool) -> NodeSet {
        (0..).map(NodeIndex).zip(&self.sources).filter(|(_, it)| holds(it)).map(|(index, _)| index).collect()
    }

    /// Those of the `sources` that have at least half as much credit as any, so that a burst is spread over them.
    fn emptiest(&self, sources: NodeSet) -> NodeSet {
        let credit = |source: NodeIndex| self.sources[usize::from(source.0)].calls;
        let most = sources.iter().map(credit).fold(0.0, f64::max);
        sources.iter().filter(|source| credit(*source) >= most / 2.0).collect()
    }

    /// Whether it is this cell that has no room, and not the subnet.
    fn is_congested(&self, cell: CellId) -> bool {
        self.cells.get(&cell).is_some_and(|&Answers { refused, admitted }| {
            let others_refused = self.all_cells.refused.saturating_sub(refused);
            let others_admitted = self.all_cells.admitted.saturating_sub(admitted);
            refused >= CELL_REFUSALS_MIN
                && refused * (others_admitted + 1) > CELL_ODDS_MAX * others_refused * (admitted + 1)
        })
    }

    fn add_credit(&mut self, sources: NodeSet, calls: impl Fn(&Credit) -> f64) {
        let most = FIRST_CREDIT / self.sources.len() as f64;
        for source in sources.iter() {
            let credit = &mut self.sources[usize::from(source.0)];
            credit.calls = (credit.calls + calls(credit)).min(most);
        }
    }

    fn note_sent(&mut self, now: Time, call: &Pending, to: NodeSet) {
        self.add_credit(to, |_| -1.0);
        if call.copies == 0 {
            self.age = now.since(call.started);
        }
    }

    /// Notes a call that has got through, when it had last been `sent` to `asked`.
    pub(super) fn admitted(&mut self, sent: Time, cell: CellId, asked: NodeSet) {
        self.all_cells.admitted += 1;
        self.cells.entry(cell).and_modify(|answers| answers.admitted += 1);
        self.add_credit(asked, |it| {
            if sent + MEMORY < it.full_until { CREDIT_WHILE_FULL } else { CREDIT_WITH_ROOM }
        });
    }

    /// A congested cell's refusal says nothing of the source, so any credit that the call `has_paid` comes back.
    fn refused(&mut self, now: Time, cell: CellId, source: NodeIndex, has_paid: bool) {
        self.all_cells.refused += 1;
        self.cells.entry(cell).or_default().refused += 1;
        self.ends_at = now + MEMORY;
        if self.is_congested(cell) {
            self.add_credit(NodeSet::only(source), |_| has_paid.into());
        } else {
            self.sources[usize::from(source.0)].full_until = now + MEMORY;
        }
    }

    /// Returns whether the backlog goes on.
    fn advance(&mut self, now: Time) -> bool {
        if self.is_empty() {
            self.age = Duration::ZERO;
        }
        while now.since(self.counted_at) >= CREDIT_TURN {
            self.counted_at = self.counted_at + CREDIT_TURN;
            let turn = self.counted_at.0 / CREDIT_TURN.as_micros() as u64 % self.sources.len() as u64;
            self.add_credit(NodeSet::only(NodeIndex(turn as u8)), |_| {
                CREDIT_TURN.as_secs_f64() * CREDIT_PER_S
            });
        }
        if now.since(self.halved_at) >= MEMORY {
            self.halved_at = now;
            self.cells.values_mut().chain([&mut self.all_cells]).for_each(Answers::halve);
            self.cells.retain(|_, answers| answers.refused > 0);
        }
        if !self.is_empty() {
            self.ends_at = now + MEMORY;
        }
        now < self.ends_at
    }
}

impl Dispatcher {
    /// How long requests should gather. A subnet that is full has no CPU for small frames, and its calls wait far longer anyway.
    pub(crate) fn linger(&self) -> Duration {
        let age = self.backlogs.values().map(|backlog| backlog.age).max().unwrap_or_default();
        LINGER_MAX.min(age / LINGER_PART)
    }

    /// The backlog of a call's tenant, if it has one.
    fn backlog_of(&self, work: &Work) -> Option<&Backlog> {
        let Work::Call { call, .. } = work else { return None };
        self.backlogs.get(&call.cell().tenant)
    }

    /// Whether this is a call of a tenant for which so many replicas are full that one of them is honest.
    pub(super) fn is_overloaded(&self, now: Time, work: &Work) -> bool {
        let full = self.backlog_of(work).map(|it| it.sources_where(|credit| now < credit.full_until));
        !self.sources.are_gateways && full.is_some_and(|full| full.len() > self.sources.faults)
    }

    /// The call's tenant, if it has a backlog in which the call has a turn. An owner must reach its manager however long that is.
    fn tenant_in_turn(&self, now: Time, pending: &Pending) -> Option<TenantId> {
        let Work::Call { call, accepted: None, caller: Caller::Client { .. }, .. } = &pending.work else {
            return None;
        };
        let (backlog, cell) = (self.backlog_of(&pending.work)?, call.cell());
        // If the oldest always went first, a long overload would have every call sent just as its time ran out.
        let is_late = now.since(pending.started) / 9 > pending.deadline.since(now);
        (!cell.is_manager() && !is_late && pending.turns < TURNS_MAX && !backlog.is_congested(cell))
            .then_some(cell.tenant)
    }

    /// `source` has no room for a client's call. A few calls need no order, and only pause.
    pub(super) fn note_overloaded(&mut self, now: Time, source: NodeIndex, pending: &mut Pending) {
        if let Work::Call { call, accepted: None, caller: Caller::Client { .. }, .. } = &pending.work
            && self.pending.len() > FEW_REQUESTS
        {
            let new = || Backlog::new(now, self.sources.count);
            let backlog = self.backlogs.entry(call.cell().tenant).or_insert_with(new);
            backlog.refused(now, call.cell(), source, std::mem::take(&mut pending.has_paid));
            if self.is_overloaded(now, &pending.work) {
                self.health.note_backlog(now);
                pending.refusals.retain(|(_, why)| *why != Rejection::Overloaded);
            }
        }
    }

    /// Puts a call in its tenant's backlog, where its only timer is its deadline. If it has no turn there, it is handed back.
    pub(super) fn unless_backlogged(
        &mut self,
        now: Time,
        tag: Tag,
        pending: Box<Pending>,
    ) -> Option<Box<Pending>> {
        let Some(tenant) = self.tenant_in_turn(now, &pending) else { return Some(pending) };
        self.backlogs.entry(tenant).and_modify(|backlog| _ = backlog.waiting.insert(pending.serial));
        self.park(tag, pending, Time::NEVER);
        self.send_backlog(now, tenant);
        None
    }

    pub(super) fn send_backlogs(&mut self, now: Time) {
        self.backlogs.retain(|_, backlog| backlog.advance(now));
        Vec::from_iter(self.backlogs.keys().copied()).into_iter().for_each(|it| self.send_backlog(now, it));
    }

    fn send_backlog(&mut self, now: Time, tenant: TenantId) {
        while let Some(backlog) = self.backlogs.get_mut(&tenant).filter(|backlog| !backlog.is_empty()) {
            let spent = backlog.sources_where(|credit| credit.calls < 1.0);
            let open = self.health.trusted(Kind::Call).minus(spent);
            if open.is_empty() {
                return self.health.note_backlog(now);
            }
            let Some(tag) = backlog.waiting.pop_first().map(|serial| serial as Tag) else { return };
            let Some(mut pending) = self.take_unsent(now, tag) else { continue };
            if self.tenant_in_turn(now, &pending).is_none() {
                self.queue(tag, pending);
                continue;
            }
            let best = Some(open.minus(pending.tried)).filter(|untried| !untried.is_empty()).unwrap_or(open);
            let best = self.backlogs[&tenant].emptiest(best);
            let source = match self.health.probe(Kind::Call) {
                Some(doubted) => NodeSet::only(doubted),
                None => self.health.choose(Kind::Call, pending.affinity, self.health.usable().minus(best), 1),
            };
            self.backlogs.entry(tenant).and_modify(|backlog| backlog.note_sent(now, &pending, source));
            (pending.turns, pending.has_paid) = (pending.turns + 1, true);
            self.send(now, tag, pending, source);
        }
    }
}

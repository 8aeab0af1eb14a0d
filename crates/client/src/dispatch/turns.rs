//! Rule `hints.turn`. A busy pool sends new calls to the replica that will make the next block, which saves them a batch's trip.
//!
//! Each replica speaks only for itself, and only a trusted one is heeded. A call that comes too late for the block goes into
//! that replica's next batch, like any other. See journal/hints.md.
//!
//! A new call goes to the last replica that has invited calls, if that is trusted and within 17 ms of the
//! nearest. No replica is heeded for more than one part in f + 1 of the time. A call that follows another of
//! its user's to that cell within 100 ms goes the usual way, so that a run of them stays in order.
//!
//! A replica is doubted if none of a turn's first eight calls has an outcome when a quorum has signed its
//! height, and they have waited most of a round longer than the median. Its calls then go to the current
//! maker in the first half of its turn, and are otherwise spread over the replicas in use.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashSet;
use smallvec::SmallVec;
use tess_protocol::api::{HINTS_LAST, Request, Tag};
use tess_protocol::{Height, NodeIndex, NodeSet, Time};

use super::Dispatcher;
use super::health::Kind;
use super::job::{Pending, Work};

/// Hints cost every replica a frame in each round, so a pool asks for them only while it sends so many calls in a second.
const BUSY_CALLS: u32 = 512;
const BUSY_WITHIN: Duration = Duration::from_secs(1);
/// A replica's invitations are heeded for one part in f + 1 of the time at most, and may run so far ahead of that.
const TURNS_AHEAD_MAX: Duration = Duration::from_secs(2);
/// A user's call that follows another to the same cell within this time goes the usual way, so that it cannot overtake.
const FOLLOWS_WITHIN: Duration = Duration::from_millis(100);
const SAMPLES_MAX: usize = 8;
/// Under five wait for their blocks while all is well.
const OPEN_TURNS_MAX: usize = 16;

/// Whether the pool wants hints, and whose turn it is.
pub(super) struct Turns {
    /// The calls since a time.
    counted: (u32, Time),
    /// When hints were last asked for, if they have been.
    asked_at: Option<Time>,
    /// The invitations whose blocks have yet to be looked for, the current one last.
    open: VecDeque<Turn>,
    /// For each replica, when its turns so far will have been earned.
    earned_at: Vec<Time>,
    /// The affinities of the calls in the last span of [`FOLLOWS_WITHIN`] and in this one, and when this one ends.
    recent: ([FxHashSet<u64>; 2], Time),
}

/// An invitation that has been heeded.
struct Turn {
    maker: NodeIndex,
    height: Height,
    began: Time,
    lasts: Duration,
    calls_left: u16,
    /// The first calls that went to it. If any has an outcome, the maker has done its part.
    samples: SmallVec<[Tag; SAMPLES_MAX]>,
}

impl Turns {
    pub(super) fn new(sources: usize) -> Self {
        let (counted, asked_at, open, recent) = Default::default();
        Self { counted, asked_at, open, earned_at: vec![Time::default(); sources], recent }
    }

    pub(super) fn expects_hints(&self, now: Time) -> bool {
        self.asked_at.is_some_and(|at| now.since(at) < HINTS_LAST)
    }

    /// Counts a call, and returns whether to ask for hints now.
    fn count_call(&mut self, now: Time) -> bool {
        let (calls, since) = &mut self.counted;
        if *calls == 0 || now.since(*since) > BUSY_WITHIN {
            (*calls, *since) = (0, now);
        }
        *calls = (*calls + 1) % BUSY_CALLS;
        let is_due = *calls == 0 && self.asked_at.is_none_or(|at| now.since(at) >= HINTS_LAST / 3);
        if is_due {
            self.asked_at = Some(now);
        }
        is_due
    }

    /// Notes a call, and returns whether its user has sent no other to that cell just before.
    fn is_first(&mut self, now: Time, affinity: u64) -> bool {
        let ([last, current], ends) = &mut self.recent;
        if now >= *ends {
            std::mem::swap(last, current);
            current.clear();
            *ends = now + FOLLOWS_WITHIN;
        }
        current.insert(affinity) && !last.contains(&affinity)
    }
}

impl Dispatcher {
    /// To be called for each request's first copy. Returns the replica to send it to, if it is a call that one has invited.
    pub(super) fn coming_maker(&mut self, now: Time, tag: Tag, pending: &Pending) -> Option<NodeIndex> {
        if self.sources.are_gateways || !matches!(pending.work, Work::Call { .. }) {
            return None;
        }
        if self.turns.count_call(now) {
            self.health.usable().iter().for_each(|it| self.outboxes[usize::from(it.0)].push(Request::Hints));
        }
        let is_first = self.turns.expects_hints(now) && self.turns.is_first(now, pending.work.affinity()?);
        is_first.then(|| self.take_invitation(now, tag, pending))?
    }

    /// The same for one of many calls that are hedged at once. In the second half of a turn they might miss its block, and so many in one
    /// replica's batch would wait another round for acknowledgements (rule `batches.acknowledged`).
    pub(super) fn maker_for_hedges(&mut self, now: Time, tag: Tag, pending: &Pending) -> Option<NodeIndex> {
        let is_early = self.turns.open.back().is_some_and(|turn| now < turn.began + turn.lasts / 2);
        is_early.then(|| self.take_invitation(now, tag, pending))?
    }

    /// Counts a call against the current invitation, if there is one and it can be sent there.
    fn take_invitation(&mut self, now: Time, tag: Tag, pending: &Pending) -> Option<NodeIndex> {
        let Work::Call { .. } = pending.work else { return None };
        let turn = self.turns.open.back_mut().filter(|turn| now < turn.began + turn.lasts)?;
        if !self.health.trusted(Kind::Call).minus(pending.tried).contains(turn.maker) {
            return None;
        }
        turn.calls_left = turn.calls_left.checked_sub(1)?;
        turn.samples.extend((turn.samples.len() < SAMPLES_MAX).then_some(tag));
        Some(turn.maker)
    }

    /// The answer comes back from the maker too, so one that is further away than another replica would save nothing.
    pub(super) fn note_turn(
        &mut self,
        now: Time,
        maker: NodeIndex,
        height: Height,
        lasts: Duration,
        calls: u16,
    ) {
        let Turns { earned_at, open, .. } = &mut self.turns;
        let (index, price) = (usize::from(maker.0), self.sources.faults as u32 + 1);
        if earned_at[index].since(now) < TURNS_AHEAD_MAX
            && self.health.trusted(Kind::Call).contains(maker)
            && self.health.is_as_near_as_any(maker)
        {
            // The last maker pays only for the time that it has had.
            if let Some(last) = open.back_mut() {
                let unused = (last.began + last.lasts).since(now);
                let earned_at = &mut earned_at[usize::from(last.maker.0)];
                (*earned_at, last.lasts) = (*earned_at - unused * price, last.lasts - unused);
            }
            earned_at[index] = now.max(earned_at[index]) + lasts * price;
            open.drain(..open.len().saturating_sub(OPEN_TURNS_MAX - 1));
            open.push_back(Turn {
                maker,
                height,
                began: now,
                lasts,
                calls_left: calls,
                samples: SmallVec::new(),
            });
        }
    }

    /// A maker holds a whole round's calls, so the pool does not wait until each is overdue. It doubts the maker and sends them
    /// elsewhere if none has an outcome when a quorum has signed that height, and the first has waited longer than a turn's first does.
    pub(super) fn hedge_failed_turns(&mut self, now: Time) {
        let (signed, median) =
            (self.early.signed.max(self.freshest.0), self.paces[Kind::Call as usize].median());
        let is_over =
            |turn: &mut Turn| turn.height <= signed && now.since(turn.began) >= median + turn.lasts * 3 / 4;
        let over = self.turns.open.iter_mut().position(is_over).and_then(|at| self.turns.open.remove(at));
        let Some(Turn { maker, samples, .. }) = over else { return };
        let is_unanswered = |tag| {
            self.pending.get(tag).is_some_and(|it| {
                it.waiting_on.contains(maker) && matches!(it.work, Work::Call { accepted: None, .. })
            })
        };
        if samples.len() == SAMPLES_MAX && samples.iter().all(is_unanswered) {
            self.health.doubt(Kind::Call, maker);
            self.hedge_all_at(now, NodeSet::only(maker), |work| {
                matches!(work, Work::Call { accepted: None, .. })
            });
        }
    }
}

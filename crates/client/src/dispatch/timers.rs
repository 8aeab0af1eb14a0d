//! What happens when no answer comes.
//!
//! **`hedge.with-reads`.** When a replica has missed three reads, each call that waits there alone goes to
//! one more at once, if the budget allows. This is not done beside a backlog, if over f replicas fail so, or
//! while blocks are over 100 ms apart.
//!
//! **`paging.patience`.** A later page has twice as long as the first page of its height took, from 2 to
//! 10 s.

use std::time::Duration;

use tess_protocol::api::{ReadAt, Tag};
use tess_protocol::limits::RETAINED_HEIGHT_LIFETIME;
use tess_protocol::time_proof::TREE_INTERVAL;
use tess_protocol::{NodeIndex, NodeSet, Time};

use super::Dispatcher;
use super::health::Kind;
use super::job::{Caller, Pending, Work};
use crate::Trouble;

/// With no more requests than this there is little to compare a wait with, and too few to overload anyone.
pub(super) const FEW_REQUESTS: usize = 16;
/// How many times its patience a request waits while the whole subnet is slow.
const STALL_FACTOR: u32 = 6;
/// How long an accepted call waits for its last verdict from a replica that seems well.
const VERDICT_TIMEOUT: Duration = Duration::from_millis(1500);
/// An outage teaches long waits, and each copy doubles them. A call that a replica has lost must not sit them out,
/// with all its client's later calls behind it.
const TIMEOUT_MAX: Duration = Duration::from_secs(5);
/// A replica may wait this long for a height that it can retain.
const RETAINING_WAIT: Duration = Duration::from_millis(250);
/// A page of an exact height can seldom be had elsewhere, and giving up on it loses all the pages before.
const PAGE_TIMEOUT_MIN: Duration = Duration::from_secs(2);
const RECHECK_MIN: Duration = Duration::from_millis(20);

impl Dispatcher {
    /// Runs the timers that are due.
    pub fn tick(&mut self, now: Time) {
        self.health.advance(now);
        self.expire_waits_for_time(now);
        while let Some(mut first) = self.timers.first_entry() {
            let wake = *first.key();
            let is_live =
                |pending: Option<&Box<Pending>>| pending.is_some_and(|pending| pending.wake == wake);
            // Void timers are dropped early, so that nobody wakes up for them.
            let live =
                first.get().iter().rposition(|tag| is_live(self.pending.get(tag))).map_or(0, |last| last + 1);
            first.get_mut().truncate(live);
            if live > 0 && wake > now {
                break;
            }
            let mut tags = first.remove();
            // Oldest first, which keeps each user's nonces in order.
            tags.sort_unstable();
            self.prefetch(tags.iter());
            for tag in tags {
                if is_live(self.pending.get(&tag))
                    && let Some(pending) = self.pending.remove(&tag)
                {
                    self.wake(now, tag, pending);
                }
            }
        }
        self.ask_for_waiting_jobs(now);
        // Rule `hedge.with-reads`. Reads show that a replica has failed long before its calls are overdue.
        let failing = self.health.take_newly_failing();
        self.hedge_all_at(now, failing, |work| work.kind() == Kind::Call);
        // Rule `replicas.nearest`. The first requests left before any distance was known.
        let far = self.health.take_outdistanced(now);
        self.hedge_all_at(now, far, |work| {
            matches!(work, Work::Call { accepted: None, .. } | Work::Read { at: ReadAt::Newest { .. }, .. })
        });
        self.hedge_failed_turns(now);
        self.fill_lost_nonces(now);
        self.send_backlogs(now);
        self.send_retries(now);
        self.send_spaced_reads(now);
    }

    /// Sends one more copy of each such request that waits for these replicas alone.
    pub(super) fn hedge_all_at(&mut self, now: Time, replicas: NodeSet, is_meant: impl Fn(&Work) -> bool) {
        if replicas.is_empty() {
            return;
        }
        let is_caught = |pending: &Pending| {
            let is_only_there =
                !pending.waiting_on.is_empty() && pending.waiting_on.minus(replicas).is_empty();
            is_only_there && pending.copies <= self.sources.faults && is_meant(&pending.work)
        };
        let mut caught = Vec::from_iter(
            self.pending.iter().filter(|(_, it)| is_caught(it)).map(|(tag, it)| (it.serial, *tag)),
        );
        // Oldest first, which keeps each user's nonces in order.
        caught.sort_unstable();
        for (_, tag) in caught {
            if self.retries.try_spend(&self.pending[&tag].work)
                && let Some(pending) = self.pending.remove(&tag)
            {
                match self.maker_for_hedges(now, tag, &pending) {
                    Some(maker) => self.send(now, tag, pending, NodeSet::only(maker)),
                    None => self.send_to_next(now, tag, pending, 1),
                }
            }
        }
    }

    /// When [`Dispatcher::tick`] next has anything to do.
    pub fn deadline(&self) -> Time {
        let repeats = self.retries.deadline(self.backlogs.values().any(|backlog| !backlog.is_empty()));
        let timer = self.timers.first_key_value().map_or(Time::NEVER, |(wake, _)| *wake);
        timer.min(repeats).min(self.spaced_reads.deadline()).min(self.present.deadline())
    }

    pub(super) fn park(&mut self, tag: Tag, mut pending: Box<Pending>, until: Time) {
        pending.wake = until.min(pending.deadline);
        self.timers.entry(pending.wake).or_default().push(tag);
        self.pending.insert(tag, pending);
    }

    pub(super) fn patience(&self, pending: &Pending) -> Duration {
        let usual = self.paces[pending.work.kind() as usize].patience()
            + self.health.allowance_for_distance(pending.waiting_on);
        let backed_off = |wait| pending.backed_off(wait, self.sources.faults).min(TIMEOUT_MAX);
        let patience = match pending.work {
            Work::Ask { is_pinned: true, .. } => return Duration::MAX,
            // Rule `paging.patience`. A first page is hedged, so a liar cannot make it take much longer than an honest source does.
            Work::Read { at: ReadAt::Exactly(height), .. } => {
                let first = self.retained.get(&height).map_or(Duration::ZERO, |it| it.first_page_wait);
                return (2 * first).clamp(PAGE_TIMEOUT_MIN, RETAINED_HEIGHT_LIFETIME);
            }
            Work::Read { at: ReadAt::Retained { .. }, .. } => backed_off(usual + RETAINING_WAIT),
            // A subscription is at one source only, so each move must allow more time or a slow link gets nothing.
            Work::Subscribe { .. } => (usual * (1 << pending.copies.clamp(1, 8))).min(TIMEOUT_MAX),
            // It waits for a tree at a gateway and at a replica, and then for a block. Each hedge to replicas doubles its copies.
            Work::Time { .. } if !pending.waiting_on.is_empty() => {
                let wait = usual + 2 * TREE_INTERVAL + self.paces[Kind::Call as usize].patience();
                if pending.copies < self.sources.count { wait } else { backed_off(wait) }
            }
            // A request that no source could be sent puts no load on any, so its lost copies must not lengthen its wait.
            _ if pending.waiting_on.is_empty() || self.is_stranded(pending) => usual,
            _ => backed_off(usual),
        };
        patience.min(self.turn_max(pending))
    }

    /// Any one of the listed gateways may be the only honest one, so each must have its turn before the deadline.
    pub(super) fn turn_max(&self, pending: &Pending) -> Duration {
        if let Some(turn) = self.turn_of_tour(pending) {
            return turn;
        }
        match self.sources.rejecters_min.saturating_sub(pending.copies) {
            untried @ 1.. if self.sources.are_gateways => {
                pending.deadline.since(pending.sent) / (untried as u32 + 1)
            }
            _ => Duration::MAX,
        }
    }

    /// Whether this is a call that has lost copies to an outage, so that it may be with liars alone however many have gone out.
    pub(super) fn is_stranded(&self, pending: &Pending) -> bool {
        pending.work.kind() == Kind::Call
            && pending.reached.len() < pending.copies.min(self.sources.faults + 1)
            && !self.health.usable().minus(pending.reached).is_empty()
    }

    /// Moves on everything that was waiting for this replica alone.
    pub(super) fn abandon(&mut self, now: Time, replica: NodeIndex, trouble: &Trouble) {
        // A liar is still free to speak for itself.
        let is_lie = matches!(trouble, Trouble::Invalid(..));
        let is_affected = |_: &Tag, pending: &mut Box<Pending>| {
            pending.reached = pending.reached.without(replica);
            pending.waiting_on.contains(replica)
                && !(is_lie && matches!(pending.work, Work::Ask { is_pinned: true, .. }))
        };
        let mut affected: Vec<_> = self.pending.extract_if(is_affected).collect();
        // Oldest first, which keeps each user's nonces in order.
        affected.sort_unstable_by_key(|(_, pending)| pending.serial);

        for (tag, mut pending) in affected {
            pending.waiting_on = pending.waiting_on.without(replica);
            pending.trouble = trouble.clone();
            if matches!(pending.work, Work::Ask { is_pinned: true, .. }) {
                pending.time_out(now);
            } else if pending.waiting_on.is_empty() {
                self.send_to_next(now, tag, pending, 1);
            } else {
                self.pending.insert(tag, pending);
            }
        }
    }

    fn wake(&mut self, now: Time, tag: Tag, mut pending: Box<Pending>) {
        self.look_for_lost_nonces(now, &mut pending);
        if pending.work.is_cancelled() {
            return self.retire(tag, &pending);
        } else if now >= pending.deadline {
            self.retire(tag, &pending);
            self.pass_on_sharers(&mut pending);
            return pending.time_out(now);
        }
        if let Work::Call { call, caller: Caller::Client { client, .. }, .. } = &pending.work {
            self.revive_before(now, client, call, pending.deadline);
        }
        let Some(mut pending) = self.unless_following(now, tag, pending) else { return };
        // Rule `repeats.budget`. The read may have been lost, so it must get its turn. Any late answer is still taken.
        if pending.is_plain_read()
            && now.since(pending.sent) >= TIMEOUT_MAX
            && self.retries.affordable(&pending.work) == 0
        {
            pending.waiting_on = NodeSet::EMPTY;
        }
        let is_stranded = self.is_stranded(&pending);
        let copies = match pending.work {
            Work::Call { .. } if pending.waiting_on.is_empty() => return self.queue(tag, pending),
            _ if pending.waiting_on.is_empty() && pending.is_plain_read() => return self.queue(tag, pending),
            _ if pending.waiting_on.is_empty() => 1,
            Work::Call { accepted: Some(_), .. } if is_stranded => {
                if now.since(pending.sent) >= VERDICT_TIMEOUT { self.copies_wanted(&pending) } else { 0 }
            }
            Work::Call { accepted: Some(_), .. } => self.verdict_is_overdue(now, &pending).into(),
            Work::Subscribe { .. } | Work::Read { at: ReadAt::Exactly(_), .. } => {
                pending.waiting_on.iter().for_each(|source| self.health.missed(Kind::Read, source));
                1
            }
            // Any number of the replicas may have left the subnet.
            Work::Time { .. } if !self.sources.are_gateways && pending.copies < self.sources.count => {
                pending.copies.max(self.sources.faults)
            }
            Work::Time { .. } => 1,
            _ => self.hedge(now, &pending),
        };
        // A single copy is best spent on a replica that is known to work, since the others may have failed too.
        let mut working = self.health.latest(pending.work.kind()).minus(pending.tried);
        if self.sources.has_spares && working.is_empty() {
            working = self.health.latest(Kind::Read).minus(pending.tried);
        }
        let is_new_call = matches!(pending.work, Work::Call { accepted: None, .. });
        let follows_a_search = self.sources.has_spares && pending.exact_height().is_none();
        if copies == 1
            && !working.is_empty()
            && (follows_a_search || is_new_call && !pending.waiting_on.is_empty())
        {
            self.send(now, tag, pending, working);
        } else if copies > 0 {
            self.send_to_next(now, tag, pending, copies);
        } else {
            // Ever more rarely, so that a long stall with much waiting costs little.
            let recheck = now + RECHECK_MIN.max(now.since(pending.sent) / 4);
            let overtaken = self.paces[pending.work.kind() as usize].overtakes_at(pending.serial);
            self.park(tag, pending, overtaken.filter(|at| *at > now).map_or(recheck, |at| at.min(recheck)));
        }
    }

    /// The verdict may honestly take any time, so its delay is held against nobody.
    fn verdict_is_overdue(&self, now: Time, pending: &Pending) -> bool {
        let all_are_doubted = pending.waiting_on.minus(self.health.trusted(Kind::Call)) == pending.waiting_on;
        let patience = pending.backed_off(VERDICT_TIMEOUT, 0).min(self.turn_max(pending));
        all_are_doubted || now.since(pending.sent) >= patience
    }

    /// How many more replicas to ask now.
    fn hedge(&mut self, now: Time, pending: &Pending) -> usize {
        let kind = pending.work.kind();
        let (waited, patience) = (now.since(pending.sent), self.patience(pending));
        // Full replicas' queues differ in length, and each needless copy takes another call's place.
        let is_overloaded = self.is_overloaded(now, &pending.work) || self.spacing(&pending.work).is_some();
        if waited < if is_overloaded { TIMEOUT_MAX.min(2 * patience) } else { patience } {
            return 0;
        }
        let is_overtaken = self.paces[kind as usize].has_overtaken(now, pending.serial);
        self.health.widen(now, !is_overtaken && waited >= 2 * patience);
        // Only one gateway is in use, so no answer from another can show that the subnet works.
        let can_compare =
            !self.sources.are_gateways && self.pending.len() > self.subscriptions + FEW_REQUESTS;
        // A call that has waited as long as any may gets a copy even without the budget, since it may have been lost.
        let affordable = self.retries.affordable(&pending.work).max((waited >= TIMEOUT_MAX).into());
        let copies = if can_compare && !is_overtaken {
            affordable.min((waited >= TIMEOUT_MAX.min(patience * STALL_FACTOR)).into())
        } else if affordable > 0 {
            pending.waiting_on.iter().for_each(|replica| self.health.missed(kind, replica));
            if is_overloaded { 1 } else { affordable.min(self.copies_wanted(pending)) }
        } else {
            0
        };
        self.retries.spend(&pending.work, copies);
        copies
    }

    /// Enough that an honest replica has it, if the budget allows.
    fn copies_wanted(&mut self, pending: &Pending) -> usize {
        let (kind, faults) = (pending.work.kind(), self.sources.faults);
        let counted = if self.is_stranded(pending) { pending.reached.len() } else { pending.copies };
        let wanted = (faults + 1).saturating_sub(counted);
        if wanted > 1 && self.budgets[kind as usize].try_spend(wanted) { wanted } else { 1 }
    }
}

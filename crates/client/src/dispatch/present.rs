//! **`fresh.pools`.** When a pool asks its subnet for the time, and the reads that wait for the answer.
//!
//! Unless it is given `trust_time`, a pool sends no read of a subnet, except of a nonce, until `fresh.asked`
//! has its answer. So no read is older than the pool, and without an answer a read times out. A request for
//! the time that a source still holds outlasts such reads, for up to a minute. The pool allows a second for
//! the salt's way to a block.
//!
//! It asks anew each minute, and a second after an answer if proofs are stale. Each hedge to replicas doubles
//! the copies, since all but one of them may be leavers.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_crypto::Hash;
use tess_protocol::api::{ReadAt, Tag};
use tess_protocol::time_proof::{PATH_STEPS_MAX, TREE_DEPTH_MAX, TimeProof};
use tess_protocol::{Height, NodeIndex, Time, encode};

use super::Dispatcher;
use super::health::Kind;
use super::job::{Done, Job, Pending, Work};
use crate::{Error, Invalid, Trouble};

/// While a pool reads, it asks this often, so that its clock's drift does not add up.
const RENEWAL: Duration = Duration::from_secs(60);
/// After a stale proof it asks again, but at most this often.
const DOUBT_GAP: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(60);
/// An answer that took longer may make an idle subnet look stale to a read that came as much later.
const PROMPT: Duration = Duration::from_millis(1400);

/// What a dispatcher has asked about the time.
pub(super) struct Present {
    /// Nobody else may be able to foresee a salt.
    pub(super) salt_secret: [u8; 32],
    /// The request that the dispatcher made for itself, which may have ended.
    own: Tag,
    /// When the last of those was made.
    asked: Option<Time>,
    has_had_late_answer: bool,
    /// The height of the newest answer. No later read is below it.
    pub(super) height: Height,
    /// By their deadlines and their order, with when they came.
    waiting: BTreeMap<(Time, u64), (Time, Job)>,
    /// What the sources last did about the dispatcher's own request.
    trouble: Trouble,
}

impl Present {
    pub(super) fn new() -> Self {
        let mut salt_secret = [0; 32];
        getrandom::fill(&mut salt_secret).expect("the system has random bytes");
        let (own, asked, has_had_late_answer, height, waiting) = Default::default();
        Self { salt_secret, own, asked, has_had_late_answer, height, waiting, trouble: Trouble::Silence }
    }

    pub(super) fn deadline(&self) -> Time {
        self.waiting.first_key_value().map_or(Time::NEVER, |((deadline, _), _)| *deadline)
    }
}

impl Dispatcher {
    /// The latest that the subnet's block time can be now, if that is known.
    pub fn latest_time(&self, now: Time) -> Option<Time> {
        self.clock.latest(now)
    }

    /// Whether anybody waits for a job. Nobody does for the dispatcher's own request.
    pub fn is_idle(&self) -> bool {
        self.present.waiting.is_empty() && self.pending.keys().all(|tag| *tag == self.present.own)
    }

    /// Returns the job, unless it shows the present state and the time is not known yet.
    pub(super) fn unless_waiting_for_time(&mut self, now: Time, job: Job, deadline: Time) -> Option<Job> {
        if !matches!(
            job,
            Job::Read { .. }
                | Job::Query {
                    at: ReadAt::Newest { .. } | ReadAt::Retained { .. } | ReadAt::AnyAge { .. },
                    ..
                }
                | Job::Retain { .. }
                | Job::Subscribe(_)
        ) {
            return Some(job);
        } else if self.clock.is_set() {
            self.renew_time(now);
            return Some(job);
        }
        self.jobs += 1;
        let deadline = if matches!(job, Job::Subscribe(_)) { Time::NEVER } else { deadline };
        self.present.waiting.insert((deadline, self.jobs), (now, job));
        self.ask_for_time(now, Duration::ZERO);
        None
    }

    /// Asks for the time if it is not known, or if the last answer is old.
    pub(super) fn keep_time(&mut self, now: Time) {
        if self.clock.is_set() { self.renew_time(now) } else { self.ask_for_time(now, DOUBT_GAP) }
    }

    /// A pool that has only ever had a trusted time needs no renewal.
    pub(super) fn renew_time(&mut self, now: Time) {
        if self.present.asked.is_some() {
            self.ask_for_time(now, RENEWAL);
        }
    }

    /// The sources show nothing fresh, so the estimate may be ahead.
    pub(super) fn doubt_time(&mut self, now: Time) {
        self.ask_for_time(now, DOUBT_GAP);
    }

    fn ask_for_time(&mut self, now: Time, gap: Duration) {
        if !self.pending.contains_key(&self.present.own)
            && self.present.asked.is_none_or(|at| now >= at + gap)
        {
            self.present.asked = Some(now);
            // A search among many gateways paces itself by the deadline.
            let last = self.present.waiting.last_key_value().map(|((deadline, _), _)| *deadline);
            let deadline = last.unwrap_or(Time::NEVER).min(now + TIMEOUT);
            self.present.own = self.start_time_request(now, None, deadline, Box::new(drop));
        }
    }

    /// A salt that comes from elsewhere may be old, so its answer does not tell this dispatcher the time.
    pub(super) fn start_time_request(
        &mut self,
        now: Time,
        relayed: Option<Hash>,
        deadline: Time,
        done: Done<TimeProof>,
    ) -> Tag {
        let salt = relayed.unwrap_or_else(|| Hash::of(&encode(&(self.present.salt_secret, self.jobs))));
        let (tag, pending) =
            self.admit(now, deadline, Work::Time { salt, is_relayed: relayed.is_some(), done });
        self.send_to_next(now, tag, pending, 1);
        tag
    }

    pub(super) fn time_proved(
        &mut self,
        now: Time,
        from: NodeIndex,
        tag: Tag,
        answer: TimeProof,
    ) -> Result<(), Invalid> {
        let Some(&Pending { work: Work::Time { salt, is_relayed, .. }, started, .. }) =
            self.pending.get(&tag).map(Box::as_ref)
        else {
            return Ok(());
        };
        // A gateway adds steps of its own, and would be blamed for a path that a replica had made too long.
        if answer.path.len() > if self.sources.are_gateways { PATH_STEPS_MAX } else { TREE_DEPTH_MAX } {
            return Err(Invalid::Padded);
        }
        self.verifier.time(self.subnet, &answer, salt)?;
        let header = answer.proof.certificate.header;
        self.proved(now, from, &header);
        // The reads that have waited should go to a gateway that works.
        if self.sources.are_gateways {
            self.health.answered(Kind::Read, from);
        }
        if let Some(Pending { work: Work::Time { done, .. }, .. }) = self.pending.remove(&tag).map(|it| *it) {
            done(Ok(answer));
        }
        if is_relayed {
            return Ok(());
        }
        self.clock.answered(started, now, header.time);
        (self.present.asked, self.present.height) = (Some(now), header.height);
        self.start_waiting_jobs(now, started + PROMPT);
        if now.since(started) > PROMPT && !std::mem::replace(&mut self.present.has_had_late_answer, true) {
            self.ask_for_time(now, Duration::ZERO);
        }
        Ok(())
    }

    /// Starts those that came by that time. Each is judged as of when it came.
    pub(super) fn start_waiting_jobs(&mut self, now: Time, came_by: Time) {
        let due = Vec::from_iter(self.present.waiting.extract_if(.., |_, (since, _)| *since <= came_by));
        for ((deadline, _), (since, job)) in due {
            self.submit(now, job, deadline);
            self.pending.entry(self.jobs as Tag).and_modify(|pending| pending.made = since);
        }
    }

    /// Ends the waits that are over, and sees that the others have a request. It must run before that request's own timer.
    pub(super) fn expire_waits_for_time(&mut self, now: Time) {
        let Present { waiting, own, trouble, .. } = &mut self.present;
        if waiting.is_empty() {
            return;
        }
        if let Some(own) = self.pending.get_mut(own) {
            trouble.clone_from(&own.trouble);
            // Bug 3051. Its answer may still come, and a new salt would take just as long.
            if own.deadline <= now && !own.waiting_on.is_empty() {
                own.deadline = own.started + TIMEOUT;
            }
        }
        while let Some(first) = waiting.first_entry().filter(|first| first.key().0 <= now) {
            let (since, job) = first.remove();
            let trouble =
                if *trouble == Trouble::Silence { Trouble::NoTime(self.subnet) } else { trouble.clone() };
            job.fail(Error::ReadTimedOut { waited: now.since(since), trouble });
        }
    }

    /// The dispatcher's own request may have timed out, or been answered too late for the jobs that still wait.
    pub(super) fn ask_for_waiting_jobs(&mut self, now: Time) {
        if self.present.waiting.is_empty() || self.pending.contains_key(&self.present.own) {
            return;
        }
        self.present
            .waiting
            .retain(|_, (_, job)| !matches!(job, Job::Subscribe(it) if it.cancel.is_cancelled()));
        if !self.present.waiting.is_empty() {
            self.ask_for_time(now, Duration::ZERO);
        }
    }
}

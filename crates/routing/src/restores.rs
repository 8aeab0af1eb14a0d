//! **`restore.suspected`.** Tells whether the chain may have lost blocks, which its state alone cannot show.
//!
//! A block names the height since which its maker knows the chain to have lost nothing (rule `start.first-height`).
//! The maker *vouches* if that is not above the height of the last `end_restore`, and *doubts* otherwise.
//!
//! A restore is suspected from a block that doubts, and from the first block after a pause of 5 s, since that
//! may be a liar's or a lagging survivor's. Voters check a block's date, so no maker can hide a pause.
//!
//! The suspicion ends by `end_restore`, or once over f makers have vouched. Their count begins again after a
//! long pause, and at each maker's first doubt, so liars can delay the end only f times. An end by vouching settles
//! nothing for later blocks: the next one that doubts raises the suspicion again.
//!
//! Makers whose disks have all gone back to snapshots vouch too. So the other subnets are asked as well (`restore.witnessed`).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::restore::Delegation;
use tess_protocol::{Block, Fork, Height, Incarnation, NodeSet, Time, keys};
use tess_state::State;

use crate::layout::Rows;
use crate::{BlockContext, Router};

/// Longer than an idle round with a silent maker, and shorter than it takes to back a subnet up, stop it and restore it.
const PAUSE_MIN: Duration = Duration::from_secs(5);
/// Only so long a pause begins the count again, or a subnet whose every round is slow could never finish it.
const RECOUNT_PAUSE_MIN: Duration = Duration::from_mins(1);
/// For so many blocks after the count has begun, rounds go at the busy pace. The largest subnet has heard enough makers by then.
const HURRIED_BLOCKS: u64 = 64;

/// What the makers have said during the present suspicion.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Tally {
    /// The height at which the count of `vouching` last began.
    since: Height,
    vouching: NodeSet,
    doubting: NodeSet,
    /// It spans the first heights that those have named.
    fork: Option<Fork>,
    /// The height at which the suspicion began.
    #[borsh(deserialize_with = "tess_protocol::or_default")]
    began: Height,
}

impl BlockContext {
    /// To be called before any message runs. The block has come after this `pause`, and the subnet tolerates so many `faults`.
    pub fn judge_maker(&mut self, block: &Block, pause: Duration, faults: usize) {
        if Incarnation::of(block).is_none() {
            return;
        }
        let vouches = block.maker_since == Height::GENESIS
            || block.maker_since <= self.state.read(&keys::cleared_restore()).unwrap_or_default();
        if vouches && pause < PAUSE_MIN && !self.router.suspects_restore {
            return;
        }

        if pause >= if self.router.counters.witnesses.has_asked() { RECOUNT_PAUSE_MIN } else { PAUSE_MIN } {
            self.ask_witnesses();
        }
        let before: Option<Tally> = self.state.read(&keys::restore_tally());
        let fresh = Tally {
            since: block.height,
            began: before.map_or(block.height, |it| it.began),
            ..Tally::default()
        };
        let mut tally = before.filter(|_| pause < RECOUNT_PAUSE_MIN).unwrap_or(fresh);
        if vouches {
            tally.vouching.insert(block.maker);
        } else if !tally.doubting.contains(block.maker) {
            let first = block.maker_since.min(block.height);
            let named = Fork { lowest: first, highest: first };
            let fork = tally.fork.map_or(named, |it| it.union(named));
            tally = Tally {
                doubting: tally.doubting.union(NodeSet::only(block.maker)),
                fork: Some(fork),
                ..fresh
            };
            // Rule `catch-up.same-chain`. One of those is honest, so there has been a restore.
            if tally.doubting.len() == faults + 1 {
                self.record_fork(fork);
            }
        }

        let has_proof = self.router.counters.witnesses.has_proof;
        if tally.vouching.len() > faults && !has_proof && !self.router.awaits_witnesses() {
            self.end_suspicion();
        } else if before != Some(tally) {
            self.suspect(has_proof || tally.doubting.len() > faults);
            self.state.write(&keys::restore_tally(), &tally);
        }
    }

    /// Rule `restore.witnessed`. A peer has proven that the chain went back.
    pub(crate) fn know_restore(&mut self, fork: Fork) {
        if !self.router.knows_restore {
            self.record_fork(fork);
            self.suspect(true);
        }
    }

    fn suspect(&mut self, is_certain: bool) {
        (self.router.suspects_restore, self.router.knows_restore) = (true, is_certain);
        self.state.put(&keys::suspected_restore(), &[is_certain.into()]);
    }

    fn record_fork(&mut self, fork: Fork) {
        let mut forks = self.state.read(&keys::forks()).unwrap_or_default();
        fork.add_to(&mut forks);
        self.state.write(&keys::forks(), &forks);
    }

    /// The lowest first height that a maker has named in doubting the chain. A liar can lower it, and cannot raise it.
    pub(crate) fn first_doubted_height(&mut self) -> Option<Height> {
        Some(self.state.read::<Tally>(&keys::restore_tally())?.fork?.lowest)
    }

    pub fn suspects_restore(&self) -> bool {
        self.router.suspects_restore
    }

    /// Whether over f makers have doubted, or a peer has proven the restore, so that only `end_restore` will end the suspicion.
    pub fn knows_restore(&self) -> bool {
        self.router.knows_restore
    }

    /// From now on, the makers that have doubted so far vouch. Returns whether a restore was suspected.
    pub fn clear_restore(&mut self) -> bool {
        let height = self.height();
        // Disks that go back to snapshots leave no other record.
        if !self.router.knows_restore {
            self.state.write(&keys::reported_restore(), &height);
        }
        // The operator may be quicker than f + 1 makers, and a restore must leave its record all the same.
        if !self.router.knows_restore
            && let Some(Tally { began, fork, .. }) = self.state.read(&keys::restore_tally())
        {
            let lowest = fork.map_or(began, |it| it.lowest.min(began));
            self.record_fork(Fork { lowest, highest: self.height() });
        }
        self.router.counters.witnesses.forget_questions();
        let was_suspected = self.end_suspicion();
        if was_suspected {
            self.state.write(&keys::cleared_restore(), &height);
        }
        was_suspected
    }

    fn end_suspicion(&mut self) -> bool {
        self.router.counters.witnesses.end_wait();
        let was_suspected = std::mem::take(&mut self.router.suspects_restore);
        if was_suspected {
            self.router.knows_restore = false;
            self.state.delete(&keys::suspected_restore());
            self.state.delete(&keys::restore_tally());
            self.state.delete(&Delegation::KEY);
        }
        was_suspected
    }
}

impl Router {
    /// Whether a restore is suspected, and the makers or the peers have yet to have their say.
    pub fn is_judging_restore(&self) -> bool {
        self.suspects_restore && (!self.knows_restore || self.awaits_witnesses())
    }

    /// How long the chain has stood still before this block. Before its first block it has nothing to lose.
    pub fn pause_before(&self, block: &Block) -> Duration {
        let last = self.counters.time;
        if last == Time::default() { Duration::ZERO } else { block.time.since(last) }
    }

    /// Whether more blocks may soon end the suspicion, so that an idle subnet should make them at once.
    pub fn awaits_vouching(&self, state: &mut State, height: Height) -> bool {
        self.suspects_restore
            && state
                .read(&keys::restore_tally())
                .is_some_and(|it: Tally| !it.vouching.is_empty() && height.above(it.since) < HURRIED_BLOCKS)
    }
}

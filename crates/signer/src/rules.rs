//! What may be signed. The caller of these rules has seen the proofs that `signer.parent`, `signer.finalize`,
//! `signer.one-header` and `signer.confirm` demand.
//!
//! `B` names a block. It is a hash in a node, and a small number in the model that the tests check.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_failpoints::Failpoint;
use tess_protocol::{BlockHash, Height};

/// All that the signer keeps on disk. A mark only ever rises, so a start takes the greatest one that it finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Mark<B = BlockHash> {
    /// No vote is cast below this height.
    pub round: Height,
    /// The votes to notarize that have been cast at that height.
    pub voted_for: VotedFor<B>,
}

/// The blocks that a node has voted to notarize in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum VotedFor<B> {
    Nothing,
    Only(B),
    Several,
}

impl<B: Copy + Eq> Mark<B> {
    /// The mark of a node that has cast no vote in `round` or later.
    pub fn entering(round: Height) -> Self {
        Self { round, voted_for: VotedFor::Nothing }
    }

    /// Rule `signer.mark`. Goes on to `round`, unless the mark is there already or past it.
    pub(crate) fn raise(&mut self, round: Height) {
        if round > self.round {
            *self = Self::entering(round);
        }
    }

    fn has_voted_against(&self, block: B) -> bool {
        ![VotedFor::Nothing, VotedFor::Only(block)].contains(&self.voted_for)
    }
}

/// Decides which votes may be cast, from one start of a node until it stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VoteRules<B = BlockHash> {
    mark: Mark<B>,
    /// Rule `start.no-finalize`. The highest round in which the node may have cast a vote that it has forgotten, until it is past that.
    forgotten_through: Option<Height>,
    /// Rule `start.repaired`. The height that must be final before the node counts as repaired, until it is.
    repaired_at: Option<Height>,
}

/// Rule `signer.one-header`. Decides which headers may be signed. It needs no disk, so it holds even for a node that has lost its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HeaderRule {
    last: Height,
}

/// Rule `signer.stop`. Decides which header may be signed for an upgrade's stop. That block has no successor to be certified through,
/// so its header must be signed whenever the node has started, and the disk keeps it from being a second one.
///
/// `H` names a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StopRule<H> {
    chosen: Option<(Height, H)>,
}

impl<B: Copy + Eq> VoteRules<B> {
    /// Rule `start.ask-marks`. An old disk looks like a current one, so every start goes to the highest round of a quorum.
    /// `reports` are the rounds of different peers' marks, all taken since this start.
    pub fn start(on_disk: Mark<B>, reports: &[Height], quorum: usize) -> Option<(Self, HeaderRule)> {
        if 1 + reports.len() < quorum && !Failpoint::StartWithoutQuorum.is_set() {
            return None;
        }
        let highest = reports.iter().copied().fold(on_disk.round, Height::max);
        let mut rules = Self {
            mark: on_disk,
            forgotten_through: Some(highest.next()).filter(|_| !Failpoint::FinalizeAtStart.is_set()),
            repaired_at: Some(highest.next()),
        };
        if !Failpoint::StartInOwnRound.is_set() {
            rules.enter(highest);
        }
        // A quorum has left the round of any final block, so no header from `highest` on has been signed.
        let last = if Failpoint::HeadersRestart.is_set() { Height::GENESIS } else { highest.minus(1) };
        Some((rules, HeaderRule { last }))
    }

    /// What must be on disk before any vote that has been allowed so far is signed.
    pub fn mark(&self) -> Mark<B> {
        self.mark
    }

    /// Rule `signer.mark`. Whether a vote may still be cast at `height`.
    pub fn is_open(&self, height: Height) -> bool {
        height >= self.mark.round || Failpoint::VotesBelowMark.is_set()
    }

    /// Rule `start.repaired`. Whether the node no longer counts among the f, once its mark is on disk.
    pub fn is_repaired(&self) -> bool {
        self.repaired_at.is_none()
    }

    /// Rule `signer.parent`. Returns whether the node may vote to notarize this child of a notarized block, and if so records that.
    #[must_use]
    pub fn vote_to_notarize(&mut self, height: Height, block: B) -> bool {
        if !self.is_open(height) {
            return false;
        }
        self.enter(height);
        if height == self.mark.round {
            let has_rival = self.mark.has_voted_against(block);
            self.mark.voted_for = if has_rival { VotedFor::Several } else { VotedFor::Only(block) };
        }
        true
    }

    /// Rules `signer.finalize`, `signer.next-round` and `start.no-finalize`. Returns whether the node may vote to finalize
    /// this notarized block, and if so records that.
    #[must_use]
    pub fn vote_to_finalize(&mut self, height: Height, block: B) -> bool {
        let has_rival = height == self.mark.round && self.mark.has_voted_against(block);
        if !self.is_open(height)
            || has_rival && !Failpoint::NoFinalizationRule.is_set()
            || Some(height) <= self.forgotten_through
        {
            return false;
        }
        if Failpoint::FinalizingKeepsRound.is_set() {
            return self.vote_to_notarize(height, block);
        }
        self.enter(height.next());
        true
    }

    /// Rule `start.repaired`. Takes note of a final block, from a confirmation or a snapshot.
    pub fn note_final(&mut self, height: Height) {
        self.enter(height.next());
        self.repaired_at.take_if(|needed| height >= *needed || Failpoint::RepairedEarly.is_set());
    }

    /// A snapshot has taken the node's tip back to `height`. By rule `signer.mark` that changes nothing, and tests show why.
    pub fn note_lower_tip(&mut self, height: Height) {
        if Failpoint::SnapshotLowersMark.is_set() {
            self.mark = Mark::entering(height.next());
        }
    }

    fn enter(&mut self, round: Height) {
        self.mark.raise(round);
        self.forgotten_through.take_if(|forgotten| round > *forgotten);
    }
}

impl HeaderRule {
    /// Rule `signer.confirm`. Whether a finalization at `height` may be confirmed. Below the round of its start, the node may have
    /// forgotten a rival chain that is final. Up to its last header there is nothing left to confirm.
    pub fn may_confirm(&self, height: Height) -> bool {
        height > self.last
    }

    /// Returns whether the node may sign a header of the final block at `height`, and if so records that.
    #[must_use]
    pub fn sign(&mut self, height: Height) -> bool {
        let is_new = height > self.last || Failpoint::HeadersRepeat.is_set();
        self.last = self.last.max(height);
        is_new
    }
}

impl<H: Copy + Eq> StopRule<H> {
    /// `on_disk` is the highest that was chosen in an earlier life.
    pub fn start(on_disk: Option<(Height, H)>) -> Self {
        Self { chosen: on_disk }
    }

    /// Returns whether the node may sign this header of the final block at `height` once it is on disk, and if so records that.
    #[must_use]
    pub fn choose(&mut self, height: Height, header: H) -> bool {
        let is_allowed = self.chosen.is_none_or(|chosen| chosen.0 < height || chosen == (height, header));
        self.chosen = if is_allowed { Some((height, header)) } else { self.chosen };
        is_allowed
    }

    /// Whether rule `signer.one-header` may sign at `height`. It may not where this rule has, as happens when an upgrade is called off.
    pub fn leaves(&self, height: Height) -> bool {
        self.chosen.is_none_or(|chosen| chosen.0 < height)
    }
}

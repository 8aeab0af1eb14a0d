//! Rules R1 to R5. An old disk looks like a current one, so every start is treated as a start from an old disk.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::{Height, NodeIndex, Time};

use super::Consensus;
use crate::{Ballot, Proposal, Record, Report, SyncToken, Vote};

/// How long to wait for the remaining peers, once enough have reported.
const STRAGGLER_WAIT: Duration = Duration::from_millis(450);

pub(super) enum Recovery {
    /// The node signs no new vote yet.
    Listening {
        started: Time,
        /// The least notarized height that each peer has reported since the start.
        reports: BTreeMap<NodeIndex, Height>,
        enough_since: Option<Time>,
    },
    Done {
        /// The highest round in which an earlier life of this node can have voted.
        horizon: Height,
        /// The sync that records a finalization past any vote that it may have forgotten.
        outlived: Option<SyncToken>,
    },
}

impl Recovery {
    pub(super) fn starting(started: Time) -> Self {
        Self::Listening { started, reports: BTreeMap::new(), enough_since: None }
    }

    pub(super) fn is_done(&self) -> bool {
        matches!(self, Self::Done { .. })
    }

    pub(super) fn listening_since(&self) -> Option<Time> {
        match self {
            Self::Listening { started, .. } => Some(*started),
            Self::Done { .. } => None,
        }
    }

    pub(super) fn may_have_entered(&self, round: Height) -> bool {
        !matches!(self, Self::Done { horizon, .. } if round > *horizon)
    }
}

impl Consensus {
    /// Rule R5. Until then this node may be one of the f, so it must not pass for repaired: its operator would go on
    /// to wipe the next.
    pub fn has_outlived_its_past(&self) -> bool {
        matches!(self.recovery, Recovery::Done { outlived: Some(sync), .. } if self.outbox.is_done(sync))
    }

    /// Rule R5. A finalization that has only been seen would be forgotten in a power cut.
    pub(super) fn outlive_the_past(&mut self) {
        let finalized = self.finalized();
        if let Recovery::Done { horizon, outlived: outlived @ None } = &mut self.recovery
            && finalized >= horizon.minus(1)
        {
            *outlived = Some(self.outbox.ask_for_sync());
        }
    }

    pub(super) fn replay(&mut self, records: Vec<Record>) {
        let mut votes = Vec::new();
        for record in records {
            match record {
                Record::Adopted(chain) => {
                    if let Some(chain) = self.unknown_part(chain) {
                        self.adopt(chain);
                    }
                }
                Record::Equivocation(proof) => _ = self.convict(*proof),
                Record::Backed(..) | Record::Voted(_) => votes.push(record),
            }
        }
        // That a record can be read does not show that it was synced, so these go through the disk again.
        for record in votes {
            if let Record::Backed(proposal, _) = &record
                && proposal.block.maker != self.committee.me
                && proposal.block.height >= self.round()
            {
                self.add_candidate(proposal.clone());
            }
            self.remember(record);
        }
    }

    pub(super) fn on_report(&mut self, from: NodeIndex, report: Report) {
        self.sync.heard(from, report.position);
        if let Recovery::Listening { started, reports, .. } = &mut self.recovery
            && report.started == Some(*started)
        {
            let notarized = report.position.notarized;
            reports.entry(from).and_modify(|least| *least = notarized.min(*least)).or_insert(notarized);
        }

        // Rule R3. Even a late report may hold a vote that this node has forgotten.
        for proposal in report.your_proposals {
            if proposal.block.maker == self.committee.me && self.is_forgotten(proposal.vote().ballot, true) {
                if !self.is_own(&proposal.vote()) {
                    return;
                }
                self.remember_proposal(proposal);
            }
        }
        for vote in report.your_votes {
            if self.is_forgotten(vote.ballot, false) {
                if !self.is_own(&vote) {
                    return;
                }
                self.remember(Record::Voted(vote));
            }
        }
    }

    /// Rule R1. A report counts once this node has reached its height, so a liar's boast only silences the liar.
    pub(super) fn recover(&mut self) {
        let notarized = self.notarized();
        let Recovery::Listening { reports, enough_since, .. } = &mut self.recovery else { return };
        let matched = 1 + reports.values().filter(|reported| **reported <= notarized).count();
        if matched < self.committee.quorum {
            return;
        }
        let stragglers_due = *enough_since.get_or_insert(self.now) + STRAGGLER_WAIT;
        if matched == self.committee.size || self.has_come(stragglers_due) {
            // Rule R2. A node that is alone has no peer to have shown another vote to.
            let horizon = if self.committee.peers.is_empty() { notarized } else { notarized.plus(2) };
            self.recovery = Recovery::Done { horizon, outlived: None };
            self.clock.entered = self.now;
        }
    }

    /// A block of this node's own that a peer has handed back.
    pub(super) fn remember_proposal(&mut self, proposal: Proposal) {
        let vote = proposal.vote();
        if vote.ballot.height >= self.lowest_open() {
            self.add_candidate(proposal.clone());
            self.remember(Record::Backed(proposal, vote));
        }
    }

    /// Binds this node to a vote from an earlier life, unless that round is past.
    fn remember(&mut self, record: Record) {
        let is_own_block = record.vouches_for().is_some_and(|block| block.maker == self.committee.me);
        if record.vote().is_some_and(|vote| self.is_forgotten(vote.ballot, is_own_block)) {
            self.promise(record);
        }
    }

    /// Whether a vote on `ballot` would be news to this node, in a round where it may still sign something. That it
    /// made the block is news even if another peer has handed back the bare vote.
    fn is_forgotten(&self, ballot: Ballot, is_own_block: bool) -> bool {
        let promises = self.rounds.get(&ballot.height).map(|round| &round.promises);
        let is_known =
            promises.is_some_and(|made| made.includes(ballot) && (made.has_proposed || !is_own_block));
        !is_known && ballot.height >= self.notarized().max(self.lowest_open())
    }

    fn is_own(&self, vote: &Vote) -> bool {
        self.committee.is_signed_by(self.committee.me, vote)
    }
}

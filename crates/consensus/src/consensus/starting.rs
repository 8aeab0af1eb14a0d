//! From a start until the node counts as repaired: replaying the log, and rules `start.ask-marks` and `start.repaired` as
//! consensus sees them.

use tess_failpoints::probe;
use tess_protocol::{NodeIndex, NodeSet};
use tess_signer::Finalized;

use super::Consensus;
use crate::{Chain, Record, SyncResponse};

impl Consensus {
    /// Rule `start.repaired`. Until then this node may be one of the f, so it must not serve: its operator would go on to wipe the next.
    pub fn is_repaired(&self) -> bool {
        self.signer.is_repaired()
    }

    /// See [`tess_signer::Signer::awaits_peers`].
    pub fn awaits_peers(&self) -> bool {
        self.signer.awaits_peers()
    }

    /// Rule `start.joining`. Whether this node has reached the rounds that f + 1 peers have reported since its start.
    pub fn has_reached_honest_peer(&self) -> bool {
        match self.signer.reported_rounds() {
            Some(rounds) => rounds.filter(|round| *round <= self.round()).count() > self.committee.faults,
            None => self.committee.size > 1,
        }
    }

    /// Rule `start.restored`. The peers that have not said where they are since this node's start, or that are further.
    pub fn unreached_peers(&self) -> NodeSet {
        self.committee.peers.minus(self.sync.heard).union(self.sync.peers_beyond(self.notarized()))
    }

    pub(super) fn replay(&mut self, records: Vec<Record>) {
        for record in records {
            match record {
                Record::Adopted(chain) => self.adopt_from_log(chain, false),
                Record::Outage(_, Some(chain)) => self.adopt_from_log(chain, true),
                Record::Made(height) => self.rounds.entry(height).or_default().has_made = true,
                Record::Equivocation(proof) => _ = self.convict(*proof),
                Record::StopHeader(header) => self.signer.restore_stop_header(header),
                Record::LastHeader(header) => {
                    self.signer.restore_stop_header(header);
                    self.signer.end_epoch();
                }
                Record::Mark(_) | Record::Outage(_, None) => {}
            }
        }
        self.close_old_rounds();
    }

    /// Peers hold every notarization that the mark rests on, except perhaps the last. So if a hole in the log lies below
    /// that one, it is kept until they have filled the hole.
    fn adopt_from_log(&mut self, chain: Chain, is_transient: bool) {
        let height = chain.quorum.ballot.height;
        if height <= self.finalized() {
            return;
        }
        let chain = self.without_gaps(chain);
        if let Some(chain) = self.unknown_part(chain.clone()) {
            self.check(&chain).into_iter().for_each(|proof| self.adopt(chain.clone(), proof, is_transient));
            self.tree.thin();
        } else if height > self.notarized() && height.next() >= self.signer.mark().round {
            self.unjoined.push(chain);
        }
    }

    pub(super) fn on_report(&mut self, from: NodeIndex, report: SyncResponse) {
        let SyncResponse { position, round, first_height, .. } = report;
        self.sync.heard(from, position);
        self.first_heights.heard(from, first_height);
        self.inherit_first_height();
        round.into_iter().for_each(|round| self.signer.hear(from, round));
    }

    /// Rule `start.ask-marks`. A report counts once this node has reached its round, so a liar's boast only silences the liar.
    pub(super) fn start_signer(&mut self) {
        for chain in std::mem::take(&mut self.unjoined) {
            if let Some(chain) = self.unknown_part(chain.clone()) {
                probe!("consensus: a notarization above a hole in the log joins the chain");
                self.check(&chain).into_iter().for_each(|proof| self.log_and_adopt(chain.clone(), proof));
            } else if chain.quorum.ballot.height > self.notarized() {
                self.unjoined.push(chain);
            }
        }
        if self.signer.try_start(self.round()) {
            probe!(
                "consensus: a node starts with its mark above its round",
                !self.signer.is_open(self.round())
            );
            probe!(
                "consensus: a node starts in a round where it has made a block",
                self.rounds.get(&self.round()).is_some_and(|it| it.has_made)
            );
            self.clock.entered = self.now;
            if self.signer.is_repaired_once_synced() {
                self.sync_mark();
            }
        }
    }

    pub(super) fn note_final(&mut self, proof: Finalized) {
        self.root_proof = proof;
        if self.signer.note_final(proof) {
            self.sync_mark();
        }
    }
}

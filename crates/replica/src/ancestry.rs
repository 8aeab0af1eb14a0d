//! Rule `catch-up.same-chain`. A replica takes nothing from a state that its own final blocks do not lead to.
//!
//! There are such states only beyond the fault assumption, as after a subnet was restored. This disk may then be the last copy of
//! the other chain.

use std::collections::BTreeMap;

use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Certificate, Header, Height, NodeIndex, NodeSet, TimeGaps, decode};
use tess_state::{Version, Witness};

use crate::PeerMessage;
use crate::ledger::Ledger;
use crate::outbox::Outbox;

/// Decides which offers are of this replica's chain, and stops the replica once an honest peer is on another.
#[derive(Default)]
pub(crate) struct AncestryCheck {
    /// The last state that was proven to be of this chain.
    proven: Option<Header>,
    /// For each peer, the last state that it has proven to be of another.
    refuted: BTreeMap<NodeIndex, Header>,
    /// The peers whose last offers were of another chain.
    forked: NodeSet,
    /// The peers that may send a proof. Each may answer once.
    asked: NodeSet,
}

impl AncestryCheck {
    /// Whether pieces of this state may be taken, and consensus may go on from it.
    pub(crate) fn allows(&self, header: &Header) -> bool {
        self.proven == Some(*header)
    }

    /// Removes the peers that offer any state of another chain. A liar may have kept such a state, so it takes over
    /// `faults` of them to stop this replica.
    pub(crate) fn remove_forked<T>(
        &mut self,
        offers: &mut BTreeMap<NodeIndex, (T, Vec<Certificate>)>,
        ledger: &Ledger,
        faults: usize,
        out: &mut Outbox,
    ) {
        let Some(tip) = ledger.newest_block() else { return };
        let contradicts = |Certificate { header, .. }: &Certificate| {
            let own = ledger.block(header.height).unwrap_or(tip);
            header.height.cmp(&own.height) != header.time.cmp(&own.time)
                || self.refuted.values().any(|it| it == header)
        };
        offers.retain(|peer, (_, offers)| {
            let is_forked = offers.iter().any(contradicts);
            if !is_forked {
                self.forked = self.forked.without(*peer);
            } else if self.forked.insert(*peer) {
                tracing::warn!(%peer, "a peer offers states of another chain than this node's; taking none of them");
            }
            !is_forked
        });
        if self.forked.len() > faults {
            out.halt(format!(
                "its peers {:?} are on another chain, which lacks this node's final block at height {}. The subnet has been restored \
                 or founded again. This data folder is intact, and may be the last copy of saved calls. See \"Two chains\" in docs/operations.md",
                self.forked, tip.height
            ));
        }
    }

    /// Asks the sources of a state to prove its ancestry, unless that is known. [`Self::remove_forked`] has judged one that is
    /// no higher than the ledger.
    pub(crate) fn ask(&mut self, header: Header, sources: NodeSet, ledger: &Ledger, out: &mut Outbox) {
        if ledger
            .newest_block()
            .is_none_or(|tip| tip.height == Height::GENESIS || tip.height >= header.height)
        {
            self.proven = Some(header);
        } else if !self.allows(&header) {
            self.asked = sources;
            out.send(sources, PeerMessage::FetchTimeGaps(header.height));
        }
    }

    /// Takes a source's answer about the state with this header.
    pub(crate) fn receive(&mut self, from: NodeIndex, header: Header, witness: &[u8], ledger: &Ledger) {
        if self.allows(&header) || !self.asked.contains(from) {
            return;
        }
        self.asked = self.asked.without(from);
        match (verify_time_gaps(&header, witness), ledger.newest_block()) {
            (None, _) => {}
            (Some(gaps), Some(tip)) if gaps.contains(tip.time) => _ = self.refuted.insert(from, header),
            (Some(_), _) => self.proven = Some(header),
        }
    }
}

pub(crate) fn prove_time_gaps(version: &Version) -> Result<Vec<u8>, tess_state::Error> {
    version.witness(&[KeyRange::only(keys::time_gaps()).bounds()], usize::MAX)
}

fn verify_time_gaps(header: &Header, witness: &[u8]) -> Option<TimeGaps> {
    let witness = Witness::parse(witness).ok().filter(|witness| witness.root() == header.root)?;
    witness.get(&keys::time_gaps()).ok()?.map_or(Ok(TimeGaps::default()), decode).ok()
}

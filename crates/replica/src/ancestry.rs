//! Rule `catch-up.same-chain`. A replica takes nothing from a state that its own final blocks do not lead to.
//!
//! There are such states only beyond the fault assumption, as after a subnet was restored. This disk may then be the last copy of
//! the other chain.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::{
    Ancestry, Block, Certificate, Header, Height, Malformed, NodeIndex, NodeSet, Time, keys,
};
use tess_state::{Version, Witness};

use crate::PeerMessage;
use crate::block_store::BlockStore;
use crate::certifier::Certifier;
use crate::outbox::Outbox;

/// Peers are asked for their offers several times within this.
const FORKED_OFFER_LIFETIME: Duration = Duration::from_secs(1);

/// Decides which offers are of this replica's chain, and stops the replica once an honest peer is on another.
#[derive(Default)]
pub(crate) struct AncestryCheck {
    /// The last state that was proven to be of this chain.
    proven: Option<Header>,
    /// For each peer, the last state that it has proven to be of another.
    refuted: BTreeMap<NodeIndex, Header>,
    /// For each peer whose last offers were of another chain, when they came, and one of them.
    forked: BTreeMap<NodeIndex, (Time, Certificate)>,
    /// The peers that may send a proof. Each may answer once.
    asked: NodeSet,
    /// Whether this replica has computed another root than its peers. After a handover, that may be because they have skipped blocks
    /// that it has executed (rule `epoch.skipped`), and their later blocks would not show that.
    pub(crate) has_diverged: bool,
}

impl AncestryCheck {
    /// Whether pieces of this state may be taken, and consensus may go on from it.
    pub(crate) fn allows(&self, header: &Header) -> bool {
        self.proven == Some(*header)
    }

    /// Removes the peers that offer any state of another chain. A liar may have kept such a state, so it takes over
    /// `faults` of them at one time, each with a genuine certificate, to stop this replica.
    pub(crate) fn remove_forked(
        &mut self,
        now: Time,
        offers: &mut BTreeMap<NodeIndex, (Time, Vec<Certificate>)>,
        store: &BlockStore,
        certifier: &mut Certifier,
        faults: usize,
        out: &mut Outbox,
    ) {
        let Some(tip) = store.newest_block() else { return };
        let contradicts = |Certificate { header, .. }: &Certificate| {
            let own = store.block(header.height).unwrap_or(tip);
            header.height.cmp(&own.height) != header.time.cmp(&own.time)
                || self.refuted.values().any(|it| it == header)
        };
        offers.retain(|peer, (heard, offers)| {
            let Some(offer) = offers.iter().copied().find(contradicts) else {
                self.forked.remove(peer);
                return true;
            };
            if self.forked.insert(*peer, (*heard, offer)).is_none() {
                tracing::warn!(%peer, "a peer offers states of another chain than this node's; taking none of them");
            }
            false
        });
        self.forked.retain(|_, (heard, _)| now.since(*heard) < FORKED_OFFER_LIFETIME);
        if self.forked.len() > faults {
            self.forked.retain(|peer, (_, offer)| certifier.verify(now, NodeSet::only(*peer), offer));
        }
        if self.forked.len() > faults {
            out.halt(format!(
                "its peers {:?} are on another chain, which lacks this node's final block at height {}. The subnet has been restored \
                 or founded again. This data folder is intact, and may be the last copy of saved calls. See \"Two chains\" in docs/operations.md",
                NodeSet::from_iter(self.forked.keys().copied()),
                tip.height
            ));
        }
    }

    /// Asks the sources of a state to prove its ancestry, unless that is known.
    pub(crate) fn ask(&mut self, header: Header, sources: NodeSet, store: &BlockStore, out: &mut Outbox) {
        // `remove_forked` has judged such a state. Its sources may all be damaged, and so unable to prove anything.
        let is_within_own_chain = store.newest_block().is_some_and(|tip| tip.height >= header.height)
            && (store.executed_height() == Height::GENESIS || store.gap_below().is_none())
            && !(self.has_diverged && blocks_below(store, &header).any(|block| block.end.is_reached()));
        if is_within_own_chain || blocks_below(store, &header).next().is_none() {
            self.proven = Some(header);
        } else if !self.allows(&header) {
            self.asked = sources;
            out.send(sources, PeerMessage::FetchAncestry(header.height));
        }
    }

    /// Takes a source's answer about the state with this header.
    pub(crate) fn receive(&mut self, from: NodeIndex, header: Header, witness: &[u8], store: &BlockStore) {
        if self.allows(&header) || !self.asked.contains(from) {
            return;
        }
        self.asked = self.asked.without(from);
        let Some(ancestry) = verify_ancestry(&header, witness) else { return };
        if blocks_below(store, &header).any(|block| ancestry.lacks(block)) {
            self.refuted.insert(from, header);
        } else {
            self.proven = Some(header);
        }
    }
}

/// The newest alone would not do, since that may be the other chain's last block of an epoch, which comes with the proof of a handover.
fn blocks_below<'a>(store: &'a BlockStore, header: &'a Header) -> impl Iterator<Item = &'a Block> {
    let below = store.blocks_from(Height::GENESIS.next()).take_while(|block| block.height < header.height);
    below.filter(|block| !store.is_only_proven(block))
}

pub(crate) fn prove_ancestry(version: &Version) -> Result<Vec<u8>, tess_state::Error> {
    version.witness(&[keys::ancestry().bounds()], usize::MAX)
}

fn verify_ancestry(header: &Header, witness: &[u8]) -> Option<Ancestry> {
    let witness = Witness::parse(witness).ok().filter(|witness| witness.root() == header.root)?;
    let row = |key: &[u8]| witness.get(key).map(|row| row.map(<[u8]>::to_vec));
    Ancestry::read(|key| row(key).map_err(|_| Malformed("the proof leaves out a row".into()))).ok()
}

//! **`catch-up.same-chain`.** A replica takes nothing from a state that its own final blocks do not lead to.
//!
//! There are such states only beyond the fault assumption, as after a subnet was restored. This disk may then be the last copy of
//! the other chain. If it cannot be told whether they do, the replica has its disk set aside, and starts again on an empty one.
//!
//! Each block names its maker's *incarnation*, a number that changes whenever that node starts. A subnet goes
//! back only by starting its nodes, so no incarnation goes on past a fork on both sides. Each state has three
//! lists:
//!
//! - The last 1,025 incarnations of every maker, each with the height of its last block. A final block is of
//!   another chain if the list gives its height to another incarnation, or to none.
//! - Up to 256 *time gaps*: spans without a block that last 2 s, or that end with an incarnation's first
//!   block. A block dated within one is of another chain too. This list serves for blocks of version 13 and
//!   outcomes of version 15, which name no incarnation, and against a maker that lies.
//! - Its *forks*: the heights at which over f makers have said that they were restored (`restore.suspected`).
//!
//! A source must prove these lists before a node takes or follows a state that its own final blocks do not
//! reach, hash by hash. Offers are also compared with the node's own blocks by height and date. It takes nothing
//! from a peer that contradicts it, and stops if over f peers do so within a second, with genuine certificates.
//!
//! A node's blocks are *proven* to be of a state's chain if the list gives the newest to its incarnation, or
//! if the incarnations of over f makers of earlier ones went on past it. Above a fork, over f makers must have
//! made some of them, since a liar can name one incarnation on both sides. If over f peers offer states that
//! show neither this nor the opposite, the node sets its files aside, and starts on an empty disk. A node
//! that has just been restored needs no proof, since it holds only a copy.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::{
    Ancestry, Block, Certificate, Header, Height, Incarnation, Malformed, NodeIndex, NodeSet, Presence, Time,
    keys,
};
use tess_state::{Version, Witness};

use crate::PeerMessage;
use crate::blocks::block_store::BlockStore;
use crate::certification::certifier::Certifier;
use crate::outbox::Outbox;

/// Peers are asked for their offers several times within this.
const FORKED_OFFER_LIFETIME: Duration = Duration::from_secs(1);

/// Decides which offers are of this replica's chain, and stops the replica once an honest peer is on another.
#[derive(Default)]
pub(crate) struct AncestryCheck {
    /// The last state that was proven to be of this chain.
    proven: Option<Header>,
    /// For each peer, the last state whose ancestry it has proven, and which may be of another chain.
    refuted: BTreeMap<NodeIndex, (Header, Presence)>,
    /// For each peer whose last offers included such a state, when they came, and that state.
    forked: BTreeMap<NodeIndex, (Time, Certificate, Presence)>,
    /// The makers' latest blocks in this replica's state, as far as they have been seen. The newest is always among them.
    executed: BTreeMap<NodeIndex, Incarnation>,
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

    pub(crate) fn note_executed(&mut self, blocks: impl IntoIterator<Item = (NodeIndex, Incarnation)>) {
        keep_latest(&mut self.executed, blocks);
    }

    /// Removes the peers that offer any state which may be of another chain. A liar may have kept such a state, so it takes over
    /// `faults` of them at one time, each with a genuine certificate, to stop this replica or to set its disk aside.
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
        let doubt = |offer: &Certificate| {
            let (header, own) = (offer.header, store.block(offer.header.height).unwrap_or(tip));
            let refuted = self.refuted.values().find(|(it, _)| *it == header).map(|(_, presence)| *presence);
            let contradicts = header.height.cmp(&own.height) != header.time.cmp(&own.time);
            Some((*offer, contradicts.then_some(Presence::Absent).or(refuted)?))
        };
        offers.retain(|peer, (heard, offers)| {
            let Some((offer, presence)) = offers.iter().filter_map(doubt).min_by_key(|(_, it)| *it) else {
                self.forked.remove(peer);
                return true;
            };
            if self.forked.insert(*peer, (*heard, offer, presence)).is_none() {
                tracing::warn!(%peer, "a peer offers states that may be of another chain than this node's; taking none of them");
            }
            false
        });
        self.forked.retain(|_, (heard, ..)| now.since(*heard) < FORKED_OFFER_LIFETIME);
        if self.forked.len() > faults {
            self.forked.retain(|peer, (_, offer, _)| certifier.verify(now, NodeSet::only(*peer), offer));
        }
        let peers = |presence| {
            NodeSet::from_iter(self.forked.iter().filter(|(_, it)| it.2 == presence).map(|(peer, _)| *peer))
        };
        if peers(Presence::Absent).len() > faults {
            out.halt(format!(
                "its peers {:?} are on another chain, which lacks this node's final block at height {}. The subnet has been restored \
                 or founded again. This data folder may hold the last copy of saved calls. See \"Two chains\" in docs/operate/repairs.md",
                peers(Presence::Absent),
                tip.height
            ));
        } else if peers(Presence::Unknown).len() > faults {
            out.set_aside();
        }
    }

    /// Asks the sources of a state to prove its ancestry, unless that is known.
    pub(crate) fn ask(&mut self, header: Header, sources: NodeSet, store: &BlockStore, out: &mut Outbox) {
        // `remove_forked` has judged such a state. Its sources may all be damaged, and so unable to prove anything.
        let is_within_own_chain = store.newest_block().is_some_and(|tip| tip.height >= header.height)
            && (store.executed_height() == Height::GENESIS || store.gap_below().is_none())
            && !(self.has_diverged && blocks_below(store, &header).any(|block| block.end.is_reached()))
            && is_one_chain_up_to(store, header.height);
        if is_within_own_chain || blocks_below(store, &header).next().is_none() {
            self.proven = Some(header);
        } else if !self.allows(&header) {
            self.asked = sources;
            out.send(sources, PeerMessage::FetchAncestry(header.height));
        }
    }

    /// Takes a source's answer about the state with this header. A disk that `is_restored` holds only a copy of its backup, so it
    /// has nothing to keep.
    pub(crate) fn receive(
        &mut self,
        from: NodeIndex,
        header: Header,
        witness: &[u8],
        store: &BlockStore,
        faults: usize,
        is_restored: bool,
    ) {
        if self.allows(&header) || !self.asked.contains(from) {
            return;
        }
        self.asked = self.asked.without(from);
        let Some(ancestry) = verify_ancestry(&header, witness) else { return };
        match self.presence(&header, &ancestry, store, faults) {
            Presence::Present => self.proven = Some(header),
            Presence::Unknown if is_restored => self.proven = Some(header),
            presence => _ = self.refuted.insert(from, (header, presence)),
        }
    }

    /// Whether the chain of that state has this replica's final blocks. The newest of an unbroken run speaks for the others.
    fn presence(&self, header: &Header, ancestry: &Ancestry, store: &BlockStore, faults: usize) -> Presence {
        let blocks = Vec::from_iter(blocks_below(store, header));
        if blocks.iter().any(|block| ancestry.lacks(block)) {
            return Presence::Absent;
        }
        let mut latest = self.executed.clone();
        latest.retain(|_, made| made.height < header.height);
        let mut least = Presence::Present;
        for run in blocks.chunk_by(|block, next| block.height.next() == next.height) {
            // Past a gap, the first block came from a peer with its certificate, and holds nothing that this replica has saved.
            let is_past_gap = run[0].height > store.executed_height().next();
            let made =
                Vec::from_iter(run[usize::from(is_past_gap)..].iter().filter_map(|block| made_by(block)));
            // Skip blocks alone are dated one tick apart, from 1970 on.
            let is_blank = run.iter().all(|block| block.time.0 <= block.height.0);
            if !(is_blank || is_past_gap && made.is_empty()) {
                keep_latest(&mut latest, made);
                least = least.min(ancestry.presence_of_chain(&Vec::from_iter(latest.clone()), faults));
            }
        }
        least
    }
}

/// Whether the final blocks follow each other as far as this height. The proof of a handover may be another chain's, and the gap below it is
/// then filled from above with that chain's blocks. Only a gap that the state has passed does not count.
fn is_one_chain_up_to(store: &BlockStore, height: Height) -> bool {
    let (blocks, executed) = (|| store.blocks_from(Height::GENESIS.next()), store.executed_height());
    blocks().zip(blocks().skip(1)).take_while(|(block, _)| block.height < height).all(|(block, next)| {
        match block.height.next() == next.height {
            true => next.parent == block.hash(),
            false => next.height <= executed || executed == Height::GENESIS,
        }
    })
}

pub(crate) fn made_by(block: &Block) -> Option<(NodeIndex, Incarnation)> {
    Some((block.maker, Incarnation::of(block)?))
}

fn keep_latest(
    latest: &mut BTreeMap<NodeIndex, Incarnation>,
    blocks: impl IntoIterator<Item = (NodeIndex, Incarnation)>,
) {
    for (maker, made) in blocks {
        if latest.get(&maker).is_none_or(|it| it.height < made.height) {
            latest.insert(maker, made);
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

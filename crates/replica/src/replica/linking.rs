//! **`epoch.linked`.** A node logs nothing of an epoch until it knows that its own final blocks lead there.
//!
//! A handover's proof may be of another chain, and still fit this node's blocks by height and date. This disk may
//! then be the last copy of its own chain, and must go on opening with the keys of that chain.
//!
//! So until then it casts no vote, signs no header and erases no share. It still says where it is, and catches up. Across a
//! gap, it takes no block of the epoch either. It is *linked* once any of these holds:
//!
//! - The blocks up to the handover follow its own, hash by hash, and over f peers say that their chain has skipped nothing since
//!   (`epoch.skipped`). The blocks of a chain that has skipped follow the last block too, but its state does not. A node that was
//!   serving at the handover needs no such word, since a skip comes only after a restore.
//! - A state of the new epoch has passed `catch-up.same-chain`, or the node has computed one that is certified.
//! - It has agreed with the members to skip the gap.
//!
//! A node without blocks, or on a restored copy, has nothing to keep, and does not wait.

use tess_consensus::{Message, Record};
use tess_failpoints::probe;
use tess_protocol::{Block, Certificate, Height, Incarnation, NodeIndex, NodeSet};

use super::Replica;
use crate::job::Entry;

/// What keeps the replica from knowing that its own blocks lead to its epoch.
pub(super) struct Unlinked {
    /// The newest final block that is known to be of this disk's chain.
    own: Block,
    /// The last block of the epoch before the present one.
    last: Block,
    /// Whether the blocks between those two are missing, or are not one chain.
    has_gap: bool,
    /// The peers whose chain has not skipped past `own`, if the replica needs their word.
    unskipped: Option<NodeSet>,
    /// What goes into the log once it is linked.
    held: Vec<Entry>,
}

impl Replica {
    /// Logs the `last` block of an epoch, as soon as `own` is known to lead past it. The store must have both. Unless the replica
    /// `asks_peers`, it goes by the hashes alone.
    pub(super) fn log_handover(
        &mut self,
        own: Block,
        last: Block,
        certificate: Certificate,
        asks_peers: bool,
    ) {
        let entry = Entry::Base(last.clone(), Box::new(certificate));
        let (own, mut held) = self.unlinked.take().map_or((own, Vec::new()), |it| (it.own, it.held));
        held.push(entry);
        let unskipped = (asks_peers && self.directory.subnet().members.len() > 1).then_some(NodeSet::EMPTY);
        self.unlinked = Some(Unlinked { own, last, has_gap: true, unskipped, held });
        self.review_link();
        let has_gap = self.unlinked.as_ref().is_some_and(|it| it.has_gap);
        probe!("epochs: a node waits for its blocks to be linked to a handover", has_gap);
    }

    /// To be called whenever a gap may have been filled.
    pub(super) fn review_link(&mut self) {
        let Some(Unlinked { own, last, has_gap, unskipped, .. }) = &mut self.unlinked else { return };
        let above = self.store.blocks_from(own.height.next()).take_while(|it| it.height <= last.height);
        let reached = { above }.try_fold(own.hash(), |parent, it| (it.parent == parent).then(|| it.hash()));
        *has_gap = reached != Some(last.hash()) && own.epoch <= last.epoch;
        // The first block, and a skip block above it, can be the same on both chains.
        let has_begun = own.epoch > last.epoch && Incarnation::of(own).is_some();
        if !*has_gap && unskipped.is_none_or(|peers| peers.len() > self.certifier.faults())
            || has_begun
            || own.height == Height::GENESIS
            || self.stranded.is_restored
        {
            self.link();
        }
    }

    /// Takes a peer's word that its chain has last skipped to the first block at that height, or never.
    pub(super) fn on_last_skip(&mut self, from: NodeIndex, skipped_to: Option<Height>) {
        if let Some(Unlinked { own, unskipped: Some(peers), .. }) = &mut self.unlinked
            && skipped_to < Some(own.height)
        {
            peers.insert(from);
            self.review_link();
        }
    }

    /// Takes a certified block that the replica's own, and its state, have been proven to lead to.
    pub(super) fn link_through(&mut self, block: &Block) {
        if let Some(unlinked) = self.unlinked.as_mut().filter(|it| it.own.height < block.height) {
            unlinked.own = block.clone();
            // A chain that skips certifies no state between its backup and the block after the first.
            unlinked.unskipped.take_if(|_| block.height > unlinked.last.height);
            self.review_link();
        }
    }

    pub(super) fn link(&mut self) {
        self.unlinked.take().into_iter().flat_map(|it| it.held).for_each(|entry| self.out.append(entry));
    }

    /// Whether consensus may hear this message. The others bring blocks. Without a gap those are held, since the wait is short.
    pub(super) fn may_hear(&self, message: &Message) -> bool {
        self.unlinked.as_ref().is_none_or(|it| !it.has_gap)
            || matches!(message, Message::SyncRequest(_) | Message::SyncResponse(_) | Message::Heartbeat(_))
    }

    /// While consensus casts no vote, nothing rests on what it logs. Of two marks in a row, the later replaces the other.
    pub(super) fn log_record(&mut self, record: Record) {
        let entry = Entry::Consensus(self.consensus.epoch(), Box::new(record));
        let Some(Unlinked { held, .. }) = &mut self.unlinked else { return self.out.append(entry) };
        held.pop_if(|it| matches!(it, Entry::Consensus(_, it) if matches!(**it, Record::Mark(_))));
        held.push(entry);
    }
}

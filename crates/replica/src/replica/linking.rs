//! **`epoch.linked`.** A node logs nothing of an epoch until it knows that its own final blocks lead there.
//!
//! A handover's proof may be of another chain, and still fit this node's blocks by height and date. This disk may
//! then be the last copy of its own chain, and must go on opening with the keys of that chain.
//!
//! So a node that enters an epoch across a gap takes no block of it, casts no vote, signs no header and erases no
//! share. It still says where it is, and catches up. The gap is *linked* once the blocks in it follow the node's own
//! hash by hash, once a state of the new epoch has passed `catch-up.same-chain`, or once the members have agreed to
//! skip it (`epoch.skipped`). A node without blocks, or on a restored copy, has nothing to keep, and does not wait.

use tess_consensus::{Message, Record};
use tess_failpoints::probe;
use tess_protocol::{Block, Certificate, Height};

use super::Replica;
use crate::job::Entry;

/// A gap between the replica's own blocks and the start of its epoch.
pub(super) struct Unlinked {
    /// The newest final block that is known to be of this disk's chain.
    own: Block,
    /// The last block of the epoch before the present one.
    last: Block,
    /// What goes into the log once the gap is linked.
    held: Vec<Entry>,
}

impl Replica {
    /// Logs the `last` block of an epoch, as soon as `own` is known to lead to it. The store must have both.
    pub(super) fn log_handover(&mut self, own: Block, last: Block, certificate: Certificate) {
        let entry = Entry::Base(last.clone(), Box::new(certificate));
        let (own, mut held) = self.unlinked.take().map_or((own, Vec::new()), |it| (it.own, it.held));
        held.push(entry);
        self.unlinked = Some(Unlinked { own, last, held });
        self.review_link();
        probe!("epochs: a node waits for its blocks to be linked to a handover", self.unlinked.is_some());
    }

    /// To be called whenever a gap may have been filled.
    pub(super) fn review_link(&mut self) {
        let Some(Unlinked { own, last, .. }) = &self.unlinked else { return };
        let above = || self.store.blocks_from(own.height.next()).take_while(|it| it.height <= last.height);
        let reached = above().try_fold(own.hash(), |parent, it| (it.parent == parent).then(|| it.hash()));
        if reached == Some(last.hash())
            || own.epoch > last.epoch
            || own.height == Height::GENESIS
            || self.stranded.is_restored
        {
            self.link();
        }
    }

    /// Takes a block that the replica's own have been proven to lead to.
    pub(super) fn link_through(&mut self, block: &Block) {
        if let Some(unlinked) = self.unlinked.as_mut().filter(|it| it.own.height < block.height) {
            unlinked.own = block.clone();
            self.review_link();
        }
    }

    pub(super) fn link(&mut self) {
        self.unlinked.take().into_iter().flat_map(|it| it.held).for_each(|entry| self.out.append(entry));
    }

    /// Whether consensus may hear this message. The others bring blocks, which it would log.
    pub(super) fn may_hear(&self, message: &Message) -> bool {
        self.unlinked.is_none()
            || matches!(message, Message::SyncRequest(_) | Message::SyncResponse(_) | Message::Heartbeat(_))
    }

    /// While consensus neither votes nor hears of blocks it logs only marks, on which nothing rests yet. Each replaces the one before.
    pub(super) fn log_record(&mut self, record: Record) {
        let entry = Entry::Consensus(self.consensus.epoch(), Box::new(record));
        let Some(Unlinked { held, .. }) = &mut self.unlinked else { return self.out.append(entry) };
        held.pop_if(|it| matches!(it, Entry::Consensus(_, it) if matches!(**it, Record::Mark(_))));
        held.push(entry);
    }
}

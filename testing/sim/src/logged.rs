//! Rule `signer.sync-first`. What a node's log holds for sure, so that each vote can be checked as it leaves, without a power cut.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tess_consensus::{Ballot, Record, Step};
use tess_disk::{Log, MemoryDisk};
use tess_protocol::{BatchId, Block, BlockHash, Epoch, Header, Height, NodeIndex, SubnetId, decode};
use tess_replica::{Entry, HeaderShare, Job, PeerMessage, StreamMessage};

use crate::key_store::MemoryKeyStore;

#[derive(Default)]
pub(crate) struct Logged {
    durable: Contents,
    unsynced: Contents,
    /// The block of the checkpoint from which the node started need not be in the log.
    checkpoint: Height,
    kept_epoch: Epoch,
}

#[derive(Default)]
struct Contents {
    /// With the height until which each is kept.
    batches: BTreeMap<BatchId, Height>,
    blocks: BTreeSet<BlockHash>,
    mark: (Epoch, Height),
    made: BTreeSet<(Epoch, Height)>,
    headers: BTreeSet<Header>,
}

impl Logged {
    pub(crate) fn read(disk: &MemoryDisk, checkpoint: Height) -> Self {
        let logs = [Log::open(Arc::new(disk.fork())), Log::open_transient(Arc::new(disk.fork()))];
        let records = logs.into_iter().flatten().flat_map(|(_, recovered)| recovered.records);
        let mut durable = Contents::default();
        records.flat_map(|record| decode(&record)).for_each(|entry| durable.note(&entry));
        Self { durable, checkpoint, ..Self::default() }
    }

    /// The key store holds the last block of the subnet's previous epoch, so the log need not.
    pub(crate) fn read_key_store(&mut self, keys: &MemoryKeyStore, subnet: SubnetId) {
        let contents = keys.contents();
        if let Some(change) = contents.changes.get(&subnet).filter(|it| it.config.epoch > self.kept_epoch) {
            self.kept_epoch = change.config.epoch;
            change.last_block().inspect(|last| self.durable.note_base(last));
        }
    }

    pub(crate) fn appending(&mut self, jobs: &[Job]) {
        jobs.iter().flat_map(Job::appends).for_each(|entry| self.unsynced.note(entry));
    }

    pub(crate) fn synced(&mut self) {
        let Contents { batches, blocks, mark, made, headers } = std::mem::take(&mut self.unsynced);
        batches.into_iter().for_each(|(batch, height)| self.durable.keep(batch, height));
        self.durable.blocks.extend(blocks);
        self.durable.mark = mark.max(self.durable.mark);
        self.durable.made.extend(made);
        self.durable.headers.extend(headers);
    }

    pub(crate) fn last_header(&self) -> Option<Height> {
        self.durable.headers.iter().map(|header| header.height).max()
    }

    /// Rule `headers.logged`. Whether the message has a signature on a header that is not in the log.
    pub(crate) fn lacks_header_of(&self, message: &PeerMessage) -> bool {
        matches!(message, PeerMessage::HeaderShare(HeaderShare { header, .. }) | PeerMessage::Stream(StreamMessage::Signature(header, _))
            if !self.durable.headers.contains(header))
    }

    /// What should be in the log before `voter` casts this vote for `block`, and is not.
    pub(crate) fn lacks(&self, voter: NodeIndex, ballot: Ballot, block: &Block) -> Option<&'static str> {
        let Contents { batches, blocks, mark, made, .. } = &self.durable;
        let holds = |height, hash| height <= self.checkpoint || blocks.contains(&hash);
        let is_kept = |id| batches.get(id).is_some_and(|kept| *kept >= block.height);
        match ballot.step {
            Step::Confirm => None,
            _ if *mark < (block.epoch, ballot.height) => Some("mark"),
            Step::Finalize | Step::FinalizePastStop if !holds(block.height, ballot.block) => Some("block"),
            Step::Finalize | Step::FinalizePastStop => None,
            Step::Notarize if !holds(block.height.minus(1), block.parent) => Some("parent"),
            Step::Notarize if !block.payload.batches.iter().all(is_kept) => Some("batches"),
            Step::Notarize if block.maker == voter && !made.contains(&(block.epoch, block.height)) => {
                Some("note of making")
            }
            Step::Notarize => None,
        }
    }
}

impl Contents {
    fn note(&mut self, entry: &Entry) {
        match entry {
            Entry::Batch(height, batch) => self.keep(batch.id(), *height),
            Entry::Base(block, _) => self.note_base(block),
            Entry::Header(header) => _ = self.headers.insert(*header),
            Entry::Consensus(epoch, record) => match &**record {
                Record::Mark(mark) => self.mark = (*epoch, mark.round).max(self.mark),
                Record::Outage(mark, chain) => {
                    self.mark = (*epoch, mark.round).max(self.mark);
                    self.blocks.extend(chain.iter().flat_map(|chain| &chain.blocks).map(Block::hash));
                }
                Record::Made(height) => _ = self.made.insert((*epoch, *height)),
                Record::Adopted(chain) => self.blocks.extend(chain.blocks.iter().map(Block::hash)),
                Record::Equivocation(_) | Record::StopHeader(_) | Record::LastHeader(_) => {}
            },
        }
    }

    fn note_base(&mut self, block: &Block) {
        self.blocks.extend([block].into_iter().chain(&block.first_of_next_epoch()).map(Block::hash));
    }

    fn keep(&mut self, batch: BatchId, height: Height) {
        let kept = self.batches.entry(batch).or_default();
        *kept = height.max(*kept);
    }
}

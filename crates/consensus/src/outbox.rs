//! Effects on their way out, and the votes that must wait for the disk (rule D1).

use std::collections::VecDeque;
use std::mem;

use tess_protocol::{Block, NodeSet};

use crate::{Message, Record};

#[derive(Clone, Debug)]
pub enum Output {
    /// Never to this node itself, and never to nobody.
    Send { to: NodeSet, message: Message },
    /// Append this to the log.
    Log(Record),
    /// Make the log durable, then call [`Consensus::synced`](crate::Consensus::synced).
    Sync(SyncToken),
    /// Every height once, in order, starting above the base.
    Finalized(Block),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncToken(u64);

/// A record of this node's vote, now on disk. Only [`Outbox::release`] makes one, and nothing else can be published.
pub(crate) struct Synced(Record);

impl Synced {
    pub(crate) fn into_record(self) -> Record {
        self.0
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    outputs: Vec<Output>,
    held: VecDeque<(SyncToken, Record)>,
    next_sync: SyncToken,
    wants_sync: bool,
    durable: Option<SyncToken>,
}

impl Outbox {
    pub(crate) fn send(&mut self, to: NodeSet, message: Message) {
        if !to.is_empty() {
            self.outputs.push(Output::Send { to, message });
        }
    }

    pub(crate) fn log(&mut self, record: Record) {
        self.outputs.push(Output::Log(record));
    }

    pub(crate) fn finalized(&mut self, block: Block) {
        self.outputs.push(Output::Finalized(block));
    }

    /// The finalized blocks that have yet to be [taken](Self::take), oldest first.
    pub(crate) fn untaken_blocks(&self) -> impl Iterator<Item = &Block> {
        self.outputs.iter().filter_map(|output| match output {
            Output::Finalized(block) => Some(block),
            _ => None,
        })
    }

    /// Logs a vote, and keeps it from everyone, this node's own tallies included, until the next sync is done.
    pub(crate) fn hold(&mut self, record: Record) {
        self.log(record.clone());
        let token = self.ask_for_sync();
        self.held.push_back((token, record));
    }

    /// Once the token [is done](Self::is_done), all that has been logged so far is on disk.
    pub(crate) fn ask_for_sync(&mut self) -> SyncToken {
        self.wants_sync = true;
        self.next_sync
    }

    pub(crate) fn is_done(&self, token: SyncToken) -> bool {
        Some(token) <= self.durable
    }

    pub(crate) fn release(&mut self, done: SyncToken) -> Option<Synced> {
        self.durable = self.durable.max(Some(done));
        self.held.pop_front_if(|(token, _)| *token <= done).map(|(_, record)| Synced(record))
    }

    /// The token of the sync that [`Self::take`] will ask for, if one is needed.
    pub(crate) fn sync_wanted(&self) -> Option<SyncToken> {
        self.wants_sync.then_some(self.next_sync)
    }

    pub(crate) fn take(&mut self) -> Vec<Output> {
        if let Some(token) = self.sync_wanted() {
            self.outputs.push(Output::Sync(token));
            self.next_sync.0 += 1;
            self.wants_sync = false;
        }
        mem::take(&mut self.outputs)
    }
}

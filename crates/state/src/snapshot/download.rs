//! The client's side: what to ask for next. Whom to ask, and when to ask again, is for the caller to decide.
//!
//! **`snapshot.pieces`.** A piece is checked against the root, and must be of the kind asked for. The node
//! fetches only subtrees that differ from its state and its earlier downloads, which it finds by *outlines*
//! of up to 127 branches.
//!
//! A download is saved as it goes, in *partial tries*. It starts again once it has fetched four times the
//! largest of them for roots that it has left, so one whose root stays the same always ends. Beside a
//! checkpoint that cannot be opened, a *repair record* names the partial tries in place of a manifest.

use std::collections::BTreeMap;
use std::sync::Arc;

use tess_crypto::Hash;
use tess_failpoints::probe;

use super::partial_trie::{Graft, PartialTries};
use super::{SnapshotRequest, SnapshotResponse, WANTS_PER_REQUEST_MAX, Want};
use crate::{Checkpoint, Error, State, VersionNumber, hashing};

const REQUEST_BYTES_MAX: usize = 64 << 10;
const SPILL_BYTES_MAX: usize = 32 << 20;
/// Rule `snapshot.pieces`. A download starts again once it has fetched, for earlier roots, this many times the size of its largest partial
/// trie. Most of what it has on disk is then out of date, and its target is changing about as fast as it can fetch.
const FETCHED_PER_PARTIAL_TRIE_MAX: u64 = 4;

/// A fetch of the trie under a certified root. It works inside a [`State`], which can go on
/// making versions until [`Download::finish`].
///
/// If the state fails, the download stands still. After [`State::reset`] it starts again.
pub struct Download {
    version: VersionNumber,
    root: Hash,
    /// A stack, so that subtrees are completed, and can be evicted, before others are begun.
    /// `None` until the partial trie is started.
    wants: Option<Vec<Want>>,
    /// The requests that have had no response, by number.
    open: BTreeMap<u64, Vec<Want>>,
    next_number: u64,
    restarts: u32,
    is_widely_held: bool,
    /// The state keeps its partial tries for as long as this lives.
    claim: Arc<()>,
}

/// What a response turned out to be. Whatever it left unanswered goes into later requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Received {
    /// Every piece in it is under the root.
    True,
    /// It has a piece that is not under the root.
    False,
    /// The server does not hold this version.
    Gone,
    /// It answers no open request, or the state has failed.
    Ignored,
}

impl Download {
    pub fn new(version: VersionNumber, root: Hash) -> Self {
        Self {
            version,
            root,
            wants: None,
            open: BTreeMap::new(),
            next_number: 0,
            restarts: 0,
            is_widely_held: false,
            claim: Arc::new(()),
        }
    }

    /// Withdraws the open requests, and turns to this root, which may be the same. What was fetched is used where
    /// it still applies.
    pub fn retarget(&mut self, version: VersionNumber, root: Hash) {
        let withdrawn = std::mem::take(&mut self.open).into_values().flatten().rev();
        if let Some(wants) = &mut self.wants {
            wants.extend(withdrawn);
        }
        self.wants.take_if(|_| root != self.root);
        (self.version, self.root) = (version, root);
    }

    /// Whether many peers hold this root, as they do while the subnet runs. If all are damaged, each has a root of its own.
    pub fn set_widely_held(&mut self, is_widely_held: bool) {
        self.is_widely_held = is_widely_held;
    }

    pub fn version(&self) -> VersionNumber {
        self.version
    }

    /// Opens requests until `window` are open, or nothing more is known to be missing. Each stays open until some
    /// response to it is received. Call this after each response, and after each part of a spill.
    pub fn requests(&mut self, state: &mut State, window: usize) -> Vec<SnapshotRequest> {
        self.attach(state);
        let is_crowded = state.partial_tries.unspilled_bytes > state.trie.nodes.budget_bytes / 2;
        probe!("catch-up: a download waits for the disk", is_crowded);
        let Some(wants) = self.wants.as_mut().filter(|_| !is_crowded) else { return Vec::new() };

        let mut requests = Vec::new();
        for wants in deal(wants, window.saturating_sub(self.open.len())) {
            let number = self.next_number;
            self.next_number += 1;
            self.open.insert(number, wants.clone());
            requests.push(SnapshotRequest { version: self.version, root: self.root, number, wants });
        }
        requests
    }

    /// Checks a response, keeps what is true in it, and closes its request.
    pub fn receive(&mut self, state: &mut State, response: SnapshotResponse) -> Received {
        self.attach(state);
        let Some(wants) = self.wants.as_mut().filter(|_| response.root == self.root) else {
            return Received::Ignored;
        };
        let Some(asked) = self.open.remove(&response.number) else { return Received::Ignored };

        let mut received = if response.pieces.is_empty() { Received::Gone } else { Received::True };
        let (mut found, mut answered) = (Vec::new(), 0);
        for (want, piece) in asked.iter().zip(&response.pieces) {
            match state.graft(want, piece, &mut found) {
                Ok(Graft::Taken) => answered += 1,
                Ok(Graft::False) => received = Received::False,
                Err(_) => received = Received::Ignored,
            }
            if received != Received::True {
                break;
            }
        }
        wants.extend(asked.into_iter().skip(answered).rev().chain(found));
        received
    }

    /// Begins to save what has been fetched, if that is due, so that it can be evicted and will
    /// outlive a restart. Write it like any checkpoint. Without this, a download that is larger
    /// than half the memory budget stands still.
    pub fn spill(&mut self, state: &mut State) -> Result<Option<Checkpoint>, Error> {
        let interval_bytes = SPILL_BYTES_MAX.min(state.trie.nodes.budget_bytes / 8);
        let is_due = state.partial_tries.unspilled_bytes > interval_bytes
            && !state.is_checkpointing()
            && !state.awaits_room();
        let Some(store) = state.store.as_ref().filter(|_| is_due) else { return Ok(None) };
        let partial_tries = &mut state.partial_tries;
        // The size is that of the last spill, so what has come since does not count.
        let unspilled_bytes = std::mem::take(&mut partial_tries.unspilled_bytes) as u64;
        let current = partial_tries.tries.iter().filter(|it| state.trie.nodes.hash(it.root) == self.root);
        let current_bytes = current.map(|it| it.fetched_bytes).sum::<u64>();
        let earlier_bytes = partial_tries.fetched_bytes.saturating_sub(current_bytes.max(unspilled_bytes));
        if earlier_bytes > FETCHED_PER_PARTIAL_TRIE_MAX * store.largest_partial_trie_bytes() {
            probe!("catch-up: a download that does not converge starts again");
            state.partial_tries.discard(&mut state.trie);
            self.restarts += 1;
            self.attach(state);
        }
        // Rule `disk.space`. While the peers are damaged too, a repair's partial tries may have the last copy of a node.
        if state.is_nearly_out_of_room() && (state.salvaged.is_none() || self.is_widely_held) {
            state.partial_tries.discard_earlier(&mut state.trie);
        }
        probe!("catch-up: a download is spilled to disk");
        state.checkpoint_partial_tries().map(Some)
    }

    /// How often it has started again because its target changed as fast as it fetched.
    pub fn restarts(&self) -> u32 {
        self.restarts
    }

    pub fn is_complete(&self) -> bool {
        self.open.is_empty() && self.wants.as_ref().is_some_and(Vec::is_empty)
    }

    /// Makes what was fetched the working copy and the newest version. Older versions stay for as long as they have handles.
    pub fn finish(mut self, state: &mut State) -> Result<(), Error> {
        self.attach(state);
        state.health()?;
        let partial_trie = state.partial_tries.tries.last().filter(|_| self.root != hashing::empty());
        let root = partial_trie.map(|partial_trie| partial_trie.root);
        if state.trie.hash(root) != self.root || root.is_some_and(|root| state.trie.nodes[root].incomplete) {
            return Err(Error::Incomplete(self.version));
        }
        drop(self.claim);
        state.start_over_from(self.version, root);
        state.partial_tries.discard_if_abandoned(&mut state.trie);
        Ok(())
    }

    /// Starts a partial trie, unless the state is already filling in ours.
    fn attach(&mut self, state: &mut State) {
        if self.wants.is_none() || state.partial_tries.download.as_ptr() != Arc::as_ptr(&self.claim) {
            state.partial_tries.download = Arc::downgrade(&self.claim);
            self.open.clear();
            let empty = self.root == hashing::empty();
            self.wants = if empty {
                Some(Vec::new())
            } else {
                state.health().and_then(|()| state.start_partial_trie(self.root)).ok()
            };
            // Rule `disk.scrub`. A damaged source stops at the first want that it lacks, so that must not be the same in each turn.
            if let Some(wants) = self.wants.as_mut().filter(|_| state.salvaged.is_some()) {
                let scattered = (self.next_number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
                let first = scattered.checked_rem(wants.len()).unwrap_or(0);
                wants.rotate_left(first);
            }
        }
    }
}

impl State {
    /// Gives up all but the `count` largest of the partial tries that earlier downloads left on the disk, so that cleaning frees their
    /// room. No download may have begun since the state was opened. Write the result like any checkpoint.
    pub fn trim_partial_tries(&mut self, count: usize) -> Result<Option<Checkpoint>, Error> {
        let (PartialTries { tries, fetched_bytes, .. }, nodes) =
            (&mut self.partial_tries, &mut self.trie.nodes);
        if tries.len() <= count {
            return Ok(None);
        }
        tries.sort_by_key(|it| nodes.slots.nodes().stored(it.root).map_or(0, |it| it.subtree_bytes()));
        tries.drain(..tries.len() - count).for_each(|it| nodes.release(it.root));
        *fetched_bytes = tries.iter().map(|it| it.fetched_bytes).sum();
        self.checkpoint_partial_tries().map(Some)
    }
}

/// Pops wants, and deals them out to at most so many requests in turn, until one is full.
///
/// What a full response leaves out is a row of subtrees that each double in size. Dealt in turn, every request gets some large
/// ones, and so has full responses for long. Cut into ranges, all but one would get only small ones.
fn deal(wants: &mut Vec<Want>, requests: usize) -> Vec<Vec<Want>> {
    let mut shares = vec![(0, Vec::new()); requests.min(wants.len())];
    for turn in (0..shares.len()).cycle() {
        let (bytes, share) = &mut shares[turn];
        *bytes += wants.last().map_or(0, |want| 5 + want.turns.len());
        let Some(want) = wants.pop_if(|_| *bytes <= REQUEST_BYTES_MAX && share.len() < WANTS_PER_REQUEST_MAX)
        else {
            break;
        };
        share.push(want);
    }
    shares.into_iter().map(|(_, share)| share).collect()
}

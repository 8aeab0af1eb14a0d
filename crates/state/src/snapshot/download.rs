//! The client's side: what to ask of whom, and whom to stop asking.

use std::collections::BTreeMap;
use std::sync::Arc;

use tess_crypto::Hash;

use super::draft::Graft;
use super::{SnapshotRequest, SnapshotResponse, WANTS_PER_REQUEST_MAX, Want};
use crate::{Checkpoint, Error, State, Version, hashing};

/// Whatever number the caller knows a peer by.
pub type Peer = u16;

const REQUESTS_PER_PEER: usize = 2;
const REQUESTS_MAX: usize = 24;
const REQUEST_BYTES_MAX: usize = 64 << 10;
const STALL_MS: u64 = 2000;
/// A peer is passed over while it takes this much longer than twice the median to answer.
const SLOW_MARGIN_MS: u64 = 100;
const SPILL_BYTES_MAX: usize = 32 << 20;

/// A fetch of the trie under a certified root. It works inside a [`State`], whose versions stay
/// as they are until [`Download::finish`].
///
/// If the state fails, the download stands still. After [`State::reset`] it starts again.
pub struct Download {
    version: Version,
    root: Hash,
    sources: BTreeMap<Peer, Source>,
    /// A stack, so that subtrees are completed, and can be evicted, before others are begun.
    /// `None` until the draft is started.
    wants: Option<Vec<Want>>,
    asked: BTreeMap<u64, Asked>,
    next_number: u64,
    /// The state keeps its drafts for as long as this lives.
    claim: Arc<()>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Useful {
        answer_ms: Option<u64>,
    },
    /// It stalled or lacks this version, and is asked again if it is named for another.
    Dropped,
    Liar,
}

struct Asked {
    peer: Peer,
    at_ms: u64,
    wants: Vec<Want>,
}

impl Download {
    pub fn new(version: Version, root: Hash, peers: &[Peer]) -> Self {
        let (sources, asked) = Default::default();
        let mut download =
            Self { version, root, sources, wants: None, asked, next_number: 0, claim: Arc::new(()) };
        download.retarget(version, root, peers);
        download
    }

    /// Turns to another root, or other peers. What was fetched is used where it still applies.
    ///
    /// Liars stay out, unless nobody else was left: they may have been repaired, or have answered
    /// the request that an earlier life of this node made under the same number.
    pub fn retarget(&mut self, version: Version, root: Hash, peers: &[Peer]) {
        let pardons = self.is_stranded();
        if root != self.root {
            self.wants = None;
            self.asked.clear();
        }
        (self.version, self.root) = (version, root);
        self.sources.retain(|_, source| *source == Source::Liar && !pardons);
        for peer in peers {
            self.sources.entry(*peer).or_insert(Source::Useful { answer_ms: None });
        }
    }

    /// Gives up on all but `peers`, without waiting for them to stall one after another.
    pub fn keep_only(&mut self, peers: &[Peer]) {
        let useful = self.sources.iter().filter(|(_, source)| matches!(source, Source::Useful { .. }));
        let relied_on = useful.map(|(peer, _)| *peer).chain(self.asked.values().map(|asked| asked.peer));
        for peer in relied_on.filter(|peer| !peers.contains(peer)).collect::<Vec<_>>() {
            self.drop_source(peer, Source::Dropped);
        }
    }

    pub fn version(&self) -> Version {
        self.version
    }

    /// What to send now. Call it after each response, and a few times a second besides.
    pub fn requests(&mut self, state: &mut State, now_ms: u64) -> Vec<(Peer, SnapshotRequest)> {
        self.attach(state);
        let overdue = self.asked.values().filter(|asked| now_ms >= asked.at_ms + STALL_MS);
        for peer in overdue.map(|asked| asked.peer).collect::<Vec<_>>() {
            self.drop_source(peer, Source::Dropped);
        }
        let crowded = state.drafts.unspilled_bytes > state.trie.nodes.budget_bytes / 2;
        let openings = if crowded { Vec::new() } else { self.openings() };
        let Some(wants) = &mut self.wants else { return Vec::new() };

        let mut requests = Vec::new();
        for (index, &peer) in openings.iter().enumerate() {
            let share = wants.len().div_ceil(openings.len() - index).min(WANTS_PER_REQUEST_MAX);
            let wants = take_share(wants, share);
            if wants.is_empty() {
                break;
            }
            let number = self.next_number;
            self.next_number += 1;
            self.asked.insert(number, Asked { peer, at_ms: now_ms, wants: wants.clone() });
            requests.push((peer, SnapshotRequest { version: self.version, root: self.root, number, wants }));
        }
        requests
    }

    /// Checks a response and keeps what is true in it. One that was not asked for is ignored.
    pub fn receive(&mut self, state: &mut State, peer: Peer, response: SnapshotResponse, now_ms: u64) {
        self.attach(state);
        let expected = self.asked.get(&response.number).is_some_and(|asked| asked.peer == peer);
        let (true, Some(wants)) = (expected && response.root == self.root, &mut self.wants) else { return };
        let Some(asked) = self.asked.remove(&response.number) else { return };

        let mut verdict = response.is_gone().then_some(Source::Dropped);
        let mut found = Vec::new();
        let mut answered = 0;
        for (want, piece) in asked.wants.iter().zip(&response.pieces) {
            match state.graft(want, piece, &mut found) {
                Ok(Graft::Taken) => answered += 1,
                Ok(Graft::False) => verdict = Some(Source::Liar),
                Err(_) => verdict = Some(Source::Dropped),
            }
            if verdict.is_some() {
                break;
            }
        }
        wants.extend(asked.wants.into_iter().skip(answered).rev().chain(found));
        if let Some(verdict) = verdict {
            self.drop_source(peer, verdict);
        } else if let Some(Source::Useful { answer_ms }) = self.sources.get_mut(&peer) {
            *answer_ms = Some(now_ms.saturating_sub(asked.at_ms));
        }
    }

    /// Begins to save what has been fetched, if that is due, so that it can be evicted and will
    /// outlive a restart. Write it like any checkpoint. Without this, a download that is larger
    /// than half the memory budget stands still.
    pub fn spill(&mut self, state: &mut State) -> Result<Option<Checkpoint>, Error> {
        let due = state.drafts.unspilled_bytes > SPILL_BYTES_MAX.min(state.trie.nodes.budget_bytes / 8);
        if !due || state.store.is_none() || state.is_checkpointing() {
            return Ok(None);
        }
        state.drafts.unspilled_bytes = 0;
        state.checkpoint_drafts().map(Some)
    }

    pub fn is_complete(&self) -> bool {
        self.asked.is_empty() && self.wants.as_ref().is_some_and(Vec::is_empty)
    }

    /// Whether every peer has been dropped, so that only [`Download::retarget`] can help.
    pub fn is_stranded(&self) -> bool {
        !self.is_complete() && !self.sources.values().any(|source| matches!(source, Source::Useful { .. }))
    }

    /// The peers that have sent a false piece.
    pub fn liars(&self) -> impl Iterator<Item = Peer> {
        self.sources.iter().filter(|(_, source)| **source == Source::Liar).map(|(peer, _)| *peer)
    }

    /// Makes what was fetched the working copy and the only frozen version.
    pub fn finish(mut self, state: &mut State) -> Result<(), Error> {
        self.attach(state);
        state.health()?;
        let draft = state.drafts.tries.last().filter(|_| self.root != hashing::empty());
        let root = draft.map(|draft| draft.root);
        if state.trie.hash(root) != self.root || root.is_some_and(|root| state.trie.nodes[root].incomplete) {
            return Err(Error::Incomplete(self.version));
        }
        drop(self.claim);
        state.start_over_from(self.version, root);
        state.drafts.discard_if_abandoned(&mut state.trie);
        Ok(())
    }

    /// Starts a draft, unless the state is already filling in ours.
    fn attach(&mut self, state: &mut State) {
        if self.wants.is_none() || state.drafts.download.as_ptr() != Arc::as_ptr(&self.claim) {
            state.drafts.download = Arc::downgrade(&self.claim);
            self.asked.clear();
            let empty = self.root == hashing::empty();
            self.wants = if empty {
                Some(Vec::new())
            } else {
                state.health().and_then(|()| state.start_draft(self.root)).ok()
            };
        }
    }

    fn drop_source(&mut self, peer: Peer, verdict: Source) {
        self.sources.insert(peer, verdict);
        for (_, asked) in self.asked.extract_if(.., |_, asked| asked.peer == peer) {
            self.wants.get_or_insert_default().extend(asked.wants.into_iter().rev());
        }
    }

    /// A peer for each request that can be sent, the quickest first.
    fn openings(&self) -> Vec<Peer> {
        let useful = self.sources.iter().filter_map(|(peer, source)| match source {
            Source::Useful { answer_ms } => Some((*answer_ms, *peer)),
            _ => None,
        });
        let mut useful: Vec<_> = useful.collect();
        useful.sort_unstable_by_key(|(answer_ms, peer)| (answer_ms.unwrap_or(u64::MAX), *peer));
        // The median, because a liar can be the quickest by answering little.
        let median_ms = useful.get(useful.len() / 2).and_then(|source| source.0).unwrap_or(STALL_MS);
        useful.retain(|(answer_ms, _)| answer_ms.unwrap_or(0) <= 2 * median_ms + SLOW_MARGIN_MS);

        let load = |peer: Peer| self.asked.values().filter(|asked| asked.peer == peer).count();
        (0..REQUESTS_PER_PEER)
            .flat_map(|turn| useful.iter().map(|source| source.1).filter(move |peer| load(*peer) <= turn))
            .take(REQUESTS_MAX.saturating_sub(self.asked.len()))
            .collect()
    }
}

/// Pops up to `share` wants, or fewer if their ways are long.
fn take_share(wants: &mut Vec<Want>, share: usize) -> Vec<Want> {
    let mut bytes = 0;
    let fitting = wants.iter().rev().take(share).take_while(|want| {
        bytes += 5 + want.turns.len();
        bytes <= REQUEST_BYTES_MAX
    });
    let kept = wants.len() - fitting.count();
    wants.drain(kept..).rev().collect()
}

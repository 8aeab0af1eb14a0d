//! Loading the nodes that a checkpoint is about to move, on other threads.
//!
//! Cleaning moves what has not changed for longest, so nearly all of it is cold. Without this, the owner would read it one
//! record at a time between blocks.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tess_crypto::Hash;

use super::checkpoint::Job;
use super::record::{BRANCH_BYTES_MAX, Place, Record};
use super::segments::{LastRun, Segments};
use crate::State;
use crate::arena::Status;
use crate::cold::{Loaded, Source};
use crate::mailbox::Mailbox;
use crate::slots::{Body, NodeId};

/// What is read much further ahead than this would be evicted again before it is moved.
const AHEAD_BYTES: usize = 2 << 20;
/// How many cold subtrees one [`ReadAhead`] has.
const SUBTREES: usize = 16;

/// A share of the reads that a checkpoint's cleaning needs. Run it on any thread, or not at all.
pub struct ReadAhead {
    subtrees: Vec<(NodeId, Hash, Place)>,
    shared: Arc<Shared>,
}

struct Shared {
    segments: Segments,
    victims: u64,
    mailbox: Arc<Mailbox>,
    bytes_left: AtomicUsize,
}

impl State {
    /// The reads for what the next parts of the checkpoint under way will move, in their order. Ask after each part.
    ///
    /// From now on a part ends early where it has to wait for more than a few, so that it does not hold up a block.
    pub fn reads_for_cleaning(&mut self) -> Vec<ReadAhead> {
        self.collect();
        let Some(store) = &mut self.store else { return Vec::new() };
        store.is_read_ahead = true;
        let Some((victims, movable_bytes, mut pending)) = store.job.as_ref().and_then(Job::left_to_clean)
        else {
            return Vec::new();
        };
        let (nodes, mut bytes, mut subtrees) = (&self.trie.nodes, 0, Vec::new());
        while let Some(id) = pending.pop().filter(|_| bytes < AHEAD_BYTES.min(movable_bytes)) {
            let place = (nodes[id].status == Status::Saved).then(|| nodes.place(id));
            if place.is_some_and(|place| place.segments() & victims == 0) {
                continue;
            }
            bytes += match place {
                Some(place) => place.own_bytes(),
                None if nodes.is_leaf(id) => nodes.slots.nodes().leaf_record_bytes(id),
                None => BRANCH_BYTES_MAX,
            };
            match (nodes.body(id), place) {
                (Body::Branch(branch), _) => pending.extend(branch.children.into_iter().rev()),
                (Body::Cold, Some(place)) => {
                    subtrees.push((id, nodes.hash(id), place));
                    bytes += if place.is_leaf() {
                        0
                    } else {
                        // The victims are about half as full as its other segments.
                        let [cleaned, all] =
                            [victims, u64::MAX].map(|set| (place.segments() & set).count_ones() as usize);
                        place.subtree_bytes as usize * cleaned / all / 2
                    };
                }
                _ => {}
            }
        }
        let (segments, mailbox) = (self.trie.segments.clone(), self.mailbox.clone());
        let bytes_left = AtomicUsize::new(AHEAD_BYTES.min(movable_bytes));
        let shared = Arc::new(Shared { segments, victims, mailbox, bytes_left });
        subtrees
            .chunks(SUBTREES)
            .map(|it| ReadAhead { subtrees: it.into(), shared: shared.clone() })
            .collect()
    }
}

impl ReadAhead {
    /// Waits for the disk. Damage is left for the checkpoint to find.
    pub fn run(self) {
        let Shared { segments, victims, mailbox, bytes_left } = &*self.shared;
        let (mut loads, mut last_run) = (Vec::new(), LastRun::default());
        let tops = self.subtrees.into_iter().rev();
        let mut pending = Vec::from_iter(tops.map(|(id, hash, place)| (Source::InTable(id), hash, place)));
        while let Some((node, hash, place)) = pending.pop()
            && bytes_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(place.own_bytes())).is_ok()
            && let Ok(record) = segments.read_in_run(place, hash, &mut last_run)
        {
            if let Record::Branch(_, children) = &record {
                let parent = loads.len() as u32;
                let moving = (0..2u8).zip(children).rev().filter(|(_, (_, it))| it.segments() & victims != 0);
                pending.extend(
                    moving.map(|(side, (hash, place))| (Source::Child { parent, side }, *hash, *place)),
                );
            }
            let segment_number = segments.number_of(place);
            loads.push(Loaded { node, hash, place, segment_number, record: Some(record) });
        }
        mailbox.count_reads(loads.len());
        mailbox.offer(loads);
    }
}

//! Fetching the ways to several keys into the processor's cache at once.
//!
//! One descent is a chain of cache misses, each waiting for the one before. Several descents in step wait together.

use std::ops::Range;

use crate::slots::{Body, Branch, NodeId, Nodes};

/// Enough that the first one's next node has come by the time that the last has asked for its own.
pub const PREFETCHED_KEYS: usize = 32;
/// Nobody pays for a guess, and a cell can make a path two thousand levels deep. Ordinary paths are shorter than this.
const LEVELS_MAX: usize = 40;
/// Keys go down as one for as long as they agree within their first so many bytes.
const HEAD_BYTES: usize = size_of::<u64>();

/// Keys that are about to be read or written.
#[derive(Default)]
pub struct PathPrefetcher {
    /// The keys, end to end.
    bytes: Vec<u8>,
    /// Each key's first bytes as a number, and its place.
    keys: Vec<(u64, Range<usize>)>,
    /// Those at the level that is being read, and those at the next.
    walkers: Vec<Walker>,
    deeper: Vec<Walker>,
}

/// Takes the keys `first..end` of [`PathPrefetcher::keys`] down as one.
#[derive(Clone, Copy)]
struct Walker {
    at: NodeId,
    first: u32,
    end: u32,
}

impl PathPrefetcher {
    /// Adds a key, given in parts.
    #[inline]
    pub fn expect<const PARTS: usize>(&mut self, parts: [&[u8]; PARTS]) {
        let start = self.bytes.len();
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        let end = self.bytes.len();
        self.bytes.extend_from_slice(&[0; HEAD_BYTES]);
        let head = self.bytes[start..].first_chunk().map_or(0, |head| u64::from_be_bytes(*head));
        self.keys.push((head, start..end));
    }

    pub(crate) fn fetch(&mut self, nodes: Nodes, root: NodeId) {
        let Self { bytes, keys, walkers, deeper } = self;
        keys.sort_unstable_by_key(|(head, _)| *head);
        walkers.extend((!keys.is_empty()).then_some(Walker { at: root, first: 0, end: keys.len() as u32 }));
        for _ in 0..LEVELS_MAX {
            for walker in walkers.drain(..) {
                let Branch { position, children } = match nodes.body(walker.at) {
                    Body::Branch(branch) => branch,
                    Body::Leaf(leaf) => {
                        leaf.prefetch();
                        continue;
                    }
                    _ => continue,
                };
                let mut go = |side: usize, walker: Walker| {
                    nodes.prefetch(children[side]);
                    deeper.push(Walker { at: children[side], ..walker });
                };
                let own = &keys[walker.first as usize..walker.end as usize];
                if own.len() > 1 && position.byte() < HEAD_BYTES {
                    let left = own.partition_point(|(_, key)| position.side(&bytes[key.clone()]) == 0);
                    if left == 0 || left == own.len() {
                        go(usize::from(left == 0), walker);
                    } else {
                        go(0, Walker { end: walker.first + left as u32, ..walker });
                        go(1, Walker { first: walker.first + left as u32, ..walker });
                    }
                    continue;
                }
                for ((_, key), first) in own.iter().zip(walker.first..) {
                    go(position.side(&bytes[key.clone()]), Walker { first, end: first + 1, ..walker });
                }
            }
            std::mem::swap(walkers, deeper);
        }
        walkers.clear();
        bytes.clear();
        keys.clear();
    }
}

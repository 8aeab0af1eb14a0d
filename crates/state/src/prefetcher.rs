//! Fetching the ways to several keys into the processor's cache at once.
//!
//! One descent is a chain of cache misses, each waiting for the one before. Several descents in step wait together.

use std::ops::Range;

use crate::slots::{Body, Branch, NodeId, Nodes};

/// Enough that the first one's next node has come by the time that the last has asked for its own.
pub const PREFETCHED_KEYS: usize = 32;
/// How many levels are fetched below a prefix that many keys share.
const FORKS_MAX: u8 = 2;
/// Nobody pays for a guess, and a cell can make a path two thousand levels deep. Ordinary paths are shorter than this.
const LEVELS_MAX: usize = 40;
/// Keys that follow each other and share this much go down as one, until they part.
const FAMILY_BYTES: usize = 7;

/// Keys that are about to be read or written.
#[derive(Default)]
pub struct PathPrefetcher {
    /// The keys, end to end.
    bytes: Vec<u8>,
    keys: Vec<Range<usize>>,
    /// Those at the level that is being read, and those at the next.
    walkers: Vec<Walker>,
    deeper: Vec<Walker>,
}

/// Takes some keys down as one, for as long as they agree.
#[derive(Clone, Copy)]
struct Walker {
    at: NodeId,
    /// Its keys are `first..end` of [`PathPrefetcher::keys`].
    first: u32,
    end: u32,
    /// How many bytes they have in common.
    shared: u16,
    forks: u8,
}

impl PathPrefetcher {
    /// Adds a key, given in parts. It is enough to know how it starts.
    #[inline]
    pub fn expect<const PARTS: usize>(&mut self, parts: [&[u8]; PARTS]) {
        let (start, first) = (self.bytes.len(), self.keys.len() as u32);
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        let key = &self.bytes[start..];
        let last = self.keys.last().map_or(&[][..], |last| &self.bytes[last.clone()]);
        let is_family =
            key.first_chunk::<FAMILY_BYTES>().is_some_and(|stem| last.first_chunk() == Some(stem));
        match self.walkers.last_mut() {
            Some(walker) if is_family => (walker.end, walker.shared) = (first + 1, FAMILY_BYTES as u16),
            _ => {
                let (at, shared) = (NodeId::FIRST, key.len() as u16);
                self.walkers.push(Walker { at, first, end: first + 1, shared, forks: 0 });
            }
        }
        self.keys.push(start..self.bytes.len());
    }

    pub(crate) fn fetch(&mut self, nodes: Nodes, root: NodeId) {
        let Self { bytes, keys, walkers, deeper } = self;
        walkers.iter_mut().for_each(|walker| walker.at = root);
        for _ in 0..LEVELS_MAX {
            for walker in walkers.drain(..) {
                let Branch { position, children } = match nodes.body(walker.at) {
                    Body::Branch(branch) => branch,
                    Body::Leaf(leaf) if walker.forks == 0 => {
                        leaf.prefetch();
                        continue;
                    }
                    _ => continue,
                };
                // A write needs the sibling too, for its count and its hash.
                children.iter().for_each(|child| nodes.prefetch(*child));
                if position.byte() < walker.shared.into() {
                    let key = &bytes[keys[walker.first as usize].clone()];
                    deeper.push(Walker { at: children[position.side(key)], ..walker });
                    continue;
                }
                for first in walker.first..walker.end {
                    let key = &bytes[keys[first as usize].clone()];
                    let alone = Walker { first, end: first + 1, shared: key.len() as u16, ..walker };
                    if position.byte() < key.len() {
                        deeper.push(Walker { at: children[position.side(key)], ..alone });
                    } else if walker.forks < FORKS_MAX {
                        deeper.extend(children.map(|at| Walker { at, forks: walker.forks + 1, ..alone }));
                    }
                }
            }
            std::mem::swap(walkers, deeper);
        }
        walkers.clear();
        bytes.clear();
        keys.clear();
    }
}

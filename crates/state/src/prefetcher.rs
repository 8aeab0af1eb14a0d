//! Fetching the ways to several keys into the processor's cache at once.
//!
//! One descent is a chain of cache misses, each waiting for the one before. Several descents in step wait together.

use std::ops::Range;

use crate::slots::{Body, Branch, NodeId, Nodes};

/// Enough that the first one's next node has come by the time that the last has asked for its own.
pub const PREFETCHED_KEYS: usize = 32;
/// Nobody pays for a guess, and a cell can make a path two thousand levels deep. Ordinary paths are shorter than this.
const LEVELS_MAX: usize = 40;
/// Neighbours in the list go down as one, for as long as branches are within so many of their first bytes, if those are the same.
const HEAD_BYTES: usize = 7;

/// Keys that are about to be read or written.
#[derive(Default)]
pub struct PathPrefetcher {
    /// The keys, end to end.
    bytes: Vec<u8>,
    /// Where each is.
    keys: Vec<Range<usize>>,
    /// Those that are still within their heads.
    groups: Vec<Group>,
    /// The others, each with the node that it has reached.
    singles: Vec<(NodeId, Range<usize>)>,
}

/// The keys `first..end` of [`PathPrefetcher::keys`], which have one head.
#[derive(Clone, Copy)]
struct Group {
    /// Those bytes, and then zeros.
    head: u64,
    first: u32,
    end: u32,
    at: NodeId,
}

impl PathPrefetcher {
    /// Adds a key, given in parts.
    #[inline]
    pub fn expect<const PARTS: usize>(&mut self, parts: [&[u8]; PARTS]) {
        let (start, index) = (self.bytes.len(), self.keys.len() as u32);
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        self.keys.push(start..self.bytes.len());
        // Nearly all keys begin with a whole word. The others go their own way from the top.
        let head =
            parts.first().and_then(|part| part.first_chunk()).map(|word| u64::from_be_bytes(*word) & !0xff);
        match (head, self.groups.last_mut()) {
            (Some(head), Some(last)) if last.head == head && last.end == index => last.end += 1,
            (Some(head), _) => {
                self.groups.push(Group { head, first: index, end: index + 1, at: NodeId::FIRST })
            }
            (None, _) => self.singles.push((NodeId::FIRST, start..self.bytes.len())),
        }
    }

    pub(crate) fn fetch(&mut self, nodes: Nodes, root: NodeId) {
        let Self { bytes, keys, groups, singles } = self;
        singles.iter_mut().for_each(|(at, _)| *at = root);
        let top = shared_top(nodes, root, groups);
        groups.iter_mut().for_each(|group| group.at = top);
        for _ in 0..LEVELS_MAX {
            groups.retain_mut(|group| match nodes.body(group.at) {
                Body::Branch(Branch { position, children }) if position.byte() < HEAD_BYTES => {
                    let side = position.side_in_word(group.head);
                    debug_assert_eq!(side, position.side(&bytes[keys[group.first as usize].clone()]));
                    group.at = children[side];
                    nodes.prefetch(group.at);
                    true
                }
                _ => {
                    let own = &keys[group.first as usize..group.end as usize];
                    singles.extend(own.iter().map(|key| (group.at, key.clone())));
                    false
                }
            });
            singles.retain_mut(|(at, key)| match nodes.body(*at) {
                Body::Branch(Branch { position, children }) => {
                    *at = children[position.side(&bytes[key.clone()])];
                    nodes.prefetch(*at);
                    true
                }
                Body::Leaf(leaf) => {
                    leaf.prefetch();
                    false
                }
                _ => false,
            });
            if groups.is_empty() && singles.is_empty() {
                break;
            }
        }
        groups.clear();
        singles.clear();
        bytes.clear();
        keys.clear();
    }
}

/// The lowest node that all the groups pass. The way to it is most likely in the cache.
fn shared_top(nodes: Nodes, mut at: NodeId, groups: &[Group]) -> NodeId {
    let Some(first) = groups.first() else { return at };
    let differing = groups.iter().fold(0, |bits, group| bits | (group.head ^ first.head));
    while let Body::Branch(Branch { position, children }) = nodes.body(at)
        && position.byte() < HEAD_BYTES
        && position.side_in_word(first.head) == position.side_in_word(first.head ^ differing)
    {
        at = children[position.side_in_word(first.head)];
    }
    at
}

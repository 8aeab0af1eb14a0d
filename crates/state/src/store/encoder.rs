//! The second half of encoding a trie: grouping what lies above its [pages](super::pages) into twigs.
//!
//! Going upwards, each subtree is an open *group* of entries. A group becomes a twig when it cannot grow, or when its sibling has
//! higher twigs. That makes the longest way down as short as it can be (Kovács and Kis, "Partitioning of trees for minimizing
//! height and cardinality", 2004).
//!
//! A page or a twig whose contents have not changed is never written again, so it keeps its place for as long as it is live.

use tess_crypto::Hash;

use super::index::Index;
use super::pages::{EncodedRange, Item, Node};
use super::place::{Address, Place, Stored, Stream};
use super::segments::Segments;
use super::twig::{ENTRIES_MAX, Entry, Twig};
use crate::position::Position;
use crate::slots::NodeId;

/// What the owner must learn of an encoded part.
#[derive(Default)]
pub(crate) struct Saved {
    /// The nodes that were unsaved, and are now the tops of pages or twigs.
    pub(crate) tops: Vec<(NodeId, Place)>,
    /// Those that are now inside one.
    pub(crate) inner: Vec<NodeId>,
    /// The nodes that were inside a page or a twig which has split, and are now tops. Their slots may have been used again.
    pub(crate) raised: Vec<(NodeId, Hash, Place)>,
}

impl Saved {
    pub(super) fn extend(&mut self, mut later: Self) {
        if self.tops.is_empty() && self.inner.is_empty() && self.raised.is_empty() {
            return *self = later;
        }
        self.tops.append(&mut later.tops);
        self.inner.append(&mut later.inner);
        self.raised.append(&mut later.raised);
    }

    fn add_top(&mut self, node: Node, place: Place) {
        if node.is_saved {
            self.raised.push((node.id, node.hash, place))
        } else {
            self.tops.push((node.id, place))
        }
    }
}

pub(super) struct Encoded {
    /// By stream.
    pub(super) appends: [Vec<Vec<u8>>; 2],
    pub(super) saved: Saved,
    /// Absent if some of the trie is left for a later part.
    pub(super) root: Option<Place>,
}

#[derive(Clone, Copy)]
struct Group<'a> {
    top: Node,
    entries: usize,
    /// That of its highest entry.
    level: u8,
    /// Of any page under it that this part has written.
    key: Option<&'a [u8]>,
}

struct Encoder<'a> {
    index: &'a Index,
    indexing: Indexing,
    /// The groups whose parents have yet to come. One is `None` if it is unfinished.
    groups: Vec<Option<Group<'a>>>,
    /// Their entries, end to end. Each comes with the branch at which it parts from the one before, if that is unsaved.
    entries: Vec<Entry>,
    branches: Vec<Option<NodeId>>,
    address: Address,
    bytes: Vec<u8>,
    saved: Saved,
}

/// What new twigs do to the index, which has those of the newest version that has been written.
#[derive(Clone, Copy)]
pub(super) enum Indexing {
    /// They are of an older version, and would only take the room of those.
    Skip,
    /// They take the place of those under this root, if any. They are written whole, since the cleaner need not keep those.
    Replace(Option<Place>),
    /// The same for the last checkpoint's root, so they may be deltas.
    Follow(Place),
}

pub(super) fn encode(mut ranges: Vec<EncodedRange>, segments: &Segments, indexing: Indexing) -> Encoded {
    let mut appends = [Vec::from_iter(ranges.iter_mut().map(|it| std::mem::take(&mut it.bytes))), Vec::new()];
    let mut ends = Stream::BOTH.map(|stream| segments.end(stream));
    let mut starts = Vec::new();
    for bytes in &appends[Stream::Pages as usize] {
        starts.push(ends[Stream::Pages as usize]);
        ends[Stream::Pages as usize] += bytes.len() as u64;
    }
    let stream = segments.stream_for_twigs() as usize;
    let (groups, entries, branches, bytes, saved) = Default::default();
    let mut encoder = Encoder {
        index: &segments.index,
        indexing,
        groups,
        entries,
        branches,
        address: ends[stream],
        bytes,
        saved,
    };
    for (range, start) in ranges.iter().zip(starts) {
        encoder.add_range(range, start);
    }
    let root = encoder.groups.pop().flatten().map(|mut group| {
        encoder.close(&mut group, 0);
        encoder.entries[0].place
    });
    appends[stream].push(encoder.bytes);
    Encoded { appends, saved: encoder.saved, root }
}

impl<'a> Encoder<'a> {
    /// Its pages will lie from `start` on.
    fn add_range(&mut self, range: &'a EncodedRange, start: Address) {
        self.saved.inner.extend(&range.inner);
        let only = |node: &Node, place| [Entry { hash: node.hash, place, parting: 0 }];
        for item in &range.items {
            match item {
                Item::Stored(node, Stored::At(place)) => self.add_group(*node, &only(node, *place), None),
                Item::Stored(node, Stored::In(twig)) => self.add_group(*node, twig.entries(), None),
                Item::Page(node, index) => {
                    let page = &range.pages[*index as usize];
                    let place = page.place.moved_by(start);
                    self.saved.add_top(*node, place);
                    let key = &range.keys[page.key.start as usize..page.key.end as usize];
                    self.add_group(*node, &only(node, place), Some(key));
                }
                Item::Branch(node, position) => self.add_branch(*node, *position),
                Item::Unfinished => self.groups.push(None),
            }
        }
    }

    #[inline]
    fn add_group(&mut self, top: Node, entries: &[Entry], key: Option<&'a [u8]>) {
        let level = entries.iter().map(|entry| entry.place.level()).max().unwrap_or(0);
        self.groups.push(Some(Group { top, entries: entries.len(), level, key }));
        self.entries.extend_from_slice(entries);
        self.branches.resize(self.entries.len(), None);
    }

    fn add_branch(&mut self, node: Node, position: Position) {
        let (right, left) = (self.groups.pop().flatten(), self.groups.pop().flatten());
        let start = self.entries.len() - [left, right].iter().flatten().map(|it| it.entries).sum::<usize>();
        let (Some(mut left), Some(mut right)) = (left, right) else {
            self.entries.truncate(start);
            self.branches.truncate(start);
            return self.groups.push(None);
        };
        if left.level < right.level {
            self.close(&mut left, start);
        } else if right.level < left.level {
            self.close(&mut right, start + left.entries);
        }
        if left.entries + right.entries > ENTRIES_MAX {
            self.close(&mut left, start);
            self.close(&mut right, start + 1);
        }
        self.entries[start + left.entries].parting = position.number();
        self.branches[start + left.entries] = (!node.is_saved).then_some(node.id);
        let (entries, level) = (left.entries + right.entries, left.level.max(right.level));
        self.groups.push(Some(Group { top: node, entries, level, key: left.key.or(right.key) }));
    }

    /// Makes one entry of the group whose entries begin at `start`.
    fn close(&mut self, group: &mut Group, start: usize) {
        if group.entries == 1 {
            return;
        }
        let (others, index) = (start + 1..start + group.entries, self.index);
        self.entries[start].parting = 0;
        let take = |root| index.take_on_path(root, group.key?, group.level + 1);
        let old = match self.indexing {
            Indexing::Skip | Indexing::Replace(None) => None,
            Indexing::Replace(Some(root)) => take(root).and(None),
            Indexing::Follow(root) => take(root),
        };
        let (address, entries) = (self.address + self.bytes.len() as u64, &self.entries[start..others.end]);
        let twig = Twig::write(address, entries, old.as_deref(), &index.account, &mut self.bytes);
        // A download soon replaces an incomplete twig.
        if !twig.place.is_incomplete() && !matches!(self.indexing, Indexing::Skip) {
            index.offer(&twig);
        }
        self.entries.drain(others.clone());
        self.entries[start] = Entry { hash: group.top.hash, place: twig.place, parting: 0 };
        self.saved.inner.extend(self.branches.drain(others).flatten().filter(|id| *id != group.top.id));
        self.saved.add_top(group.top, twig.place);
        (group.entries, group.level) = (1, twig.place.level());
    }
}

//! The second half of encoding a trie: grouping what lies above its [pages](super::pages) into twigs.
//!
//! Going upwards, each subtree is an open *group* of entries. A group becomes a twig when it cannot grow, or when its sibling has
//! higher twigs. That makes the longest way down as short as it can be (Kovács and Kis, "Partitioning of trees for minimizing
//! height and cardinality", 2004).
//!
//! A page or a twig whose contents have not changed is never written again, so it keeps its place for as long as it is live.

use std::io;

use tess_crypto::Hash;

use super::index::Index;
use super::pages::{Item, Node, Stretch};
use super::place::{Address, Place, Stored, Stream};
use super::segments::Appender;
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

#[derive(Clone, Copy)]
struct Group {
    top: Node,
    entries: usize,
    /// That of its highest entry.
    level: u8,
    /// The start and end in [`Encoder::keys`] of a key of any page under it that this part has written.
    key: Option<[usize; 2]>,
}

/// Appends the pages of a trie's stretches, and the twigs above them.
pub(super) struct Encoder<'a> {
    appender: Appender<'a>,
    /// Where the twigs go.
    stream: Stream,
    index: &'a Index,
    indexing: Indexing,
    /// The groups whose parents have yet to come. One is `None` if it is unfinished.
    groups: Vec<Option<Group>>,
    /// Their keys, end to end.
    keys: Vec<u8>,
    /// Their entries, end to end. Each comes with the branch at which it parts from the one before, if that is unsaved.
    entries: Vec<Entry>,
    branches: Vec<Option<NodeId>>,
    /// The twigs that have yet to be appended.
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

impl<'a> Encoder<'a> {
    pub(super) fn new(appender: Appender<'a>, index: &'a Index, indexing: Indexing) -> Self {
        let (groups, keys, entries, branches, bytes, saved) = Default::default();
        let stream = appender.stream_for_twigs();
        Self { appender, stream, index, indexing, groups, keys, entries, branches, bytes, saved }
    }

    pub(super) fn add(&mut self, stretch: &Stretch) -> io::Result<()> {
        let start = self.appender.end(Stream::Pages);
        self.appender.append(Stream::Pages, &stretch.bytes)?;
        self.add_items(stretch, start);
        self.append_twigs()
    }

    /// Syncs what it has appended. It returns the root's place too, unless some of the trie is left for a later part.
    pub(super) fn finish(mut self) -> io::Result<(Saved, Option<Place>)> {
        let root = self.groups.pop().flatten().map(|mut group| {
            self.close(&mut group, 0);
            self.entries[0].place
        });
        self.append_twigs()?;
        self.appender.finish()?;
        Ok((self.saved, root))
    }

    fn append_twigs(&mut self) -> io::Result<()> {
        self.appender.append(self.stream, &self.bytes)?;
        self.bytes.clear();
        Ok(())
    }

    /// Its pages lie from `start` on.
    fn add_items(&mut self, stretch: &Stretch, start: Address) {
        self.saved.inner.extend(&stretch.inner);
        let only = |node: &Node, place| [Entry { hash: node.hash, place, parting: 0 }];
        for item in &stretch.items {
            match item {
                Item::Stored(node, Stored::At(place)) => self.add_group(*node, &only(node, *place), None),
                Item::Stored(node, Stored::In(twig)) => self.add_group(*node, twig.entries(), None),
                Item::Page(node, index) => {
                    let page = &stretch.pages[*index as usize];
                    let place = page.place.moved_by(start);
                    self.saved.add_top(*node, place);
                    let key = &stretch.keys[page.key.start as usize..page.key.end as usize];
                    self.add_group(*node, &only(node, place), Some(key));
                }
                Item::Branch(node, position) => self.add_branch(*node, *position),
                Item::Unfinished => self.groups.push(None),
            }
        }
    }

    #[inline]
    fn add_group(&mut self, top: Node, entries: &[Entry], key: Option<&[u8]>) {
        let key = key.map(|key| {
            self.keys.extend_from_slice(key);
            [self.keys.len() - key.len(), self.keys.len()]
        });
        let level = entries.iter().map(|entry| entry.place.level()).max().unwrap_or(0);
        self.groups.push(Some(Group { top, entries: entries.len(), level, key }));
        self.entries.extend_from_slice(entries);
        self.branches.resize(self.entries.len(), None);
    }

    fn add_branch(&mut self, node: Node, position: Position) {
        let (right, left) = (self.groups.pop().flatten(), self.groups.pop().flatten());
        let start = self.entries.len() - [left, right].iter().flatten().map(|it| it.entries).sum::<usize>();
        let key = [left, right].iter().flatten().find_map(|it| it.key);
        let (Some(mut left), Some(mut right)) = (left, right) else {
            key.inspect(|[start, _]| self.keys.truncate(*start));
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
        key.inspect(|[_, end]| self.keys.truncate(*end));
        self.groups.push(Some(Group { top: node, entries, level, key }));
    }

    /// Makes one entry of the group whose entries begin at `start`.
    fn close(&mut self, group: &mut Group, start: usize) {
        if group.entries == 1 {
            return;
        }
        let (others, index) = (start + 1..start + group.entries, self.index);
        self.entries[start].parting = 0;
        let key = group.key.map(|[start, end]| &self.keys[start..end]);
        let take = |root| index.take_on_path(root, key?, group.level + 1);
        let old = match self.indexing {
            Indexing::Skip | Indexing::Replace(None) => None,
            Indexing::Replace(Some(root)) => take(root).and(None),
            Indexing::Follow(root) => take(root),
        };
        let address = self.appender.end(self.stream) + self.bytes.len() as u64;
        let entries = &self.entries[start..others.end];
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

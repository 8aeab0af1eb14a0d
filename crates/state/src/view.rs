//! One read of a version, on any thread. The reader copies the nodes that it opens into a small trie of its own, so that it
//! writes nothing that others read, and an eviction changes nothing under it.

use std::ops::Range;

use tess_crypto::Hash;

use crate::Error;
use crate::cold::{Loaded, Source};
use crate::eviction::Mark;
use crate::leaf::Leaf;
use crate::meter::TrieWork;
use crate::position::Position;
use crate::slots::{Body, Branch, Hazards, NodeId, Nodes, Pin};
use crate::store::{PageNode, Reading, Record, Segments, Stored};
use crate::walk::{Step, Walk};

/// About how many branches lie between a cold key and the part of the trie that is in memory.
const USUAL_LOADS: usize = 10;

/// Names a node of a [`View`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct SeenId(u32);

/// How much of a node the witness being built must show.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Show {
    Hash,
    /// All but a blob's value.
    Keys,
    Values,
}

struct Seen<'a> {
    node: Source,
    opened: Opened<'a>,
    show: Show,
}

#[derive(Clone, Copy)]
enum Opened<'a> {
    Not,
    /// With its left child. The right one comes next.
    Branch(Position, SeenId),
    Leaf(Leaf<'a>),
    /// Its record's place in [`View::loads`], and its own in a page of several buckets.
    LoadedLeaf(u32, u8),
}

pub(crate) struct View<'a> {
    nodes: Nodes<'a>,
    pin: &'a Pin<'a>,
    /// Absent if the read must not wait for the disk.
    hazards: Option<Hazards>,
    pub(crate) reading: Reading,
    /// For the leaves that it opens.
    mark: Mark,
    seen: Vec<Seen<'a>>,
    path: Vec<Step<SeenId>>,
    /// The cold nodes that it has opened, each after its parent.
    pub(crate) loads: Vec<Loaded>,
    /// Those of them that nobody is likely to read again.
    pub(crate) read_once: Vec<Range<usize>>,
}

impl<'a> View<'a> {
    pub(crate) const ROOT: SeenId = SeenId(0);

    pub(crate) fn new(pin: &'a Pin, root: NodeId, may_wait: bool, mark: Mark) -> Self {
        let mut view = Self {
            nodes: pin.nodes(),
            pin,
            hazards: may_wait.then(Hazards::new),
            reading: Reading::default(),
            mark,
            seen: Vec::with_capacity(96),
            path: Vec::with_capacity(40),
            loads: Vec::new(),
            read_once: Vec::new(),
        };
        view.add(Source::InTable(root));
        view
    }

    /// How many records it has taken from the disk.
    pub(crate) fn reads(&self) -> u64 {
        self.reading.records
    }

    /// `None` if the node is unsaved or inner.
    #[inline]
    pub(crate) fn stored(&self, id: SeenId) -> Option<Stored> {
        match self.seen(id).node {
            Source::InTable(node) => self.nodes.stored(node),
            Source::Child { parent, side } => Some(self.loaded_child(parent, side).1.clone()),
            Source::InPage { .. } => None,
        }
    }

    /// Has the disk begin to fetch the records that those of these nodes name which are cold.
    pub(crate) fn request(&mut self, ids: &[SeenId]) {
        let is_cold = |id: &SeenId| match *self.seen(*id) {
            Seen { opened: Opened::Not, node: Source::InTable(node), .. } => {
                matches!(self.nodes.body(node), Body::Cold)
            }
            Seen { opened, .. } => matches!(opened, Opened::Not),
        };
        let places =
            Vec::from_iter(ids.iter().filter(|id| is_cold(id)).filter_map(|id| self.stored(*id)?.place()));
        if let Some(hazards) = self.hazards.as_mut().filter(|_| !places.is_empty()) {
            self.pin.wait_for_disk(hazards, |segments| segments.request_absent(&places));
        }
    }

    /// Moves the root of a new view down towards `key`, past all the branches that are in memory, and returns how many those are.
    /// A read that proves nothing need not copy them, or touch their siblings.
    pub(crate) fn skip_towards(&mut self, key: &[u8]) -> u64 {
        let (root, mut levels) = (&mut self.seen[0].node, 0);
        while let Source::InTable(id) = *root
            && let Body::Branch(Branch { position, children }) = self.nodes.body(id)
        {
            let child = children[position.side(key)];
            self.hazards.iter_mut().for_each(|hazards| hazards.add_node(child));
            (*root, levels) = (Source::InTable(child), levels + 1);
        }
        levels
    }

    #[inline]
    fn add(&mut self, node: Source) {
        self.seen.push(Seen { node, opened: Opened::Not, show: Show::Hash });
    }

    #[inline]
    fn seen(&self, SeenId(index): SeenId) -> &Seen<'a> {
        &self.seen[index as usize]
    }

    /// Has the node at hand, and returns its branch, or `None` if it is a leaf.
    #[inline]
    pub(crate) fn open(&mut self, id: SeenId) -> Result<Option<Branch<SeenId>>, Error> {
        if let Opened::Not = self.seen(id).opened {
            let left = SeenId(self.seen.len() as u32);
            self.seen[id.0 as usize].opened = match self.seen(id).node {
                Source::InTable(node) => match self.nodes.body(node) {
                    Body::Branch(Branch { position, children }) => {
                        for child in children {
                            // A witness needs the sibling too, for its hash.
                            self.nodes.prefetch(child);
                            self.hazards.iter_mut().for_each(|hazards| hazards.add_node(child));
                            self.add(Source::InTable(child));
                        }
                        Opened::Branch(position, left)
                    }
                    Body::Leaf(leaf) => {
                        self.nodes.mark(node, self.mark);
                        leaf.prefetch();
                        self.hazards.iter_mut().for_each(|hazards| hazards.add_leaf(leaf));
                        Opened::Leaf(leaf)
                    }
                    _ => self.load(id)?,
                },
                Source::Child { .. } => self.load(id)?,
                Source::InPage { load, index } => self.open_in_page(load, index),
            };
        }
        Ok(self.branch(id))
    }

    /// The same, but it gives up at a cold node if the way on to `key` needs a read that it may not wait for.
    #[inline]
    fn open_towards(&mut self, id: SeenId, key: &[u8]) -> Result<Option<Branch<SeenId>>, Error> {
        if (self.hazards.is_none() || self.reading.deferred.is_some())
            && let Seen { opened: Opened::Not, node: Source::InTable(node), .. } = *self.seen(id)
            && matches!(self.nodes.body(node), Body::Cold)
            && self.reading.deferred.as_ref().is_none_or(|deferred| {
                let is_deferred = |stored| self.pin.segments().defers(&stored, key, deferred);
                !deferred.has_stopped() && self.nodes.stored(node).is_some_and(is_deferred)
            })
        {
            return Err(Error::NotInMemory);
        }
        self.open(id)
    }

    /// `None` unless it is a branch that has been opened.
    #[inline]
    pub(crate) fn branch(&self, id: SeenId) -> Option<Branch<SeenId>> {
        match self.seen(id).opened {
            Opened::Branch(position, left) => Some(Branch { position, children: [left, SeenId(left.0 + 1)] }),
            _ => None,
        }
    }

    #[cold]
    fn load(&mut self, id: SeenId) -> Result<Opened<'a>, Error> {
        let (node, hash, stored) =
            (self.seen(id).node, self.hash(id), self.stored(id).unwrap_or(Stored::MISSING));
        let record = match self.pin.segments().open_in_memory(&stored, hash, &mut self.reading) {
            Some(record) => record,
            None => {
                let (hazards, place) = (self.hazards.as_mut().ok_or(Error::NotInMemory)?, stored.place());
                let read = |segments: &Segments| {
                    segments.read_node(place.unwrap_or_default(), hash, &mut self.reading)
                };
                self.pin.wait_for_disk(hazards, read)?
            }
        };
        if self.loads.is_empty() {
            self.loads.reserve(USUAL_LOADS);
        }
        let (load, left) = (self.loads.len() as u32, SeenId(self.seen.len() as u32));
        self.loads.push(Loaded { node, hash, stored, opened: 0, record: Some(record) });
        Ok(match &self.loads[load as usize].record {
            &Some(Record::Branch(position, _)) => {
                (0..2).for_each(|side| self.add(Source::Child { parent: load, side }));
                Opened::Branch(position, left)
            }
            Some(Record::Buckets(nodes)) => self.open_in_page(load, nodes.len() as u8 - 1),
            _ => Opened::LoadedLeaf(load, 0),
        })
    }

    fn open_in_page(&mut self, load: u32, index: u8) -> Opened<'a> {
        let left = SeenId(self.seen.len() as u32);
        self.loads[load as usize].opened |= 1 << index;
        let &(_, PageNode::Branch(Branch { position, children })) = self.page_node(load, index) else {
            return Opened::LoadedLeaf(load, index);
        };
        children.into_iter().for_each(|index| self.add(Source::InPage { load, index }));
        Opened::Branch(position, left)
    }

    fn loaded_child(&self, parent: u32, side: u8) -> &(Hash, Stored) {
        match &self.loads[parent as usize].record {
            Some(Record::Branch(_, children)) => &children[usize::from(side)],
            _ => unreachable!("only a branch has children"),
        }
    }

    fn page_node(&self, load: u32, index: u8) -> &(Hash, PageNode) {
        match &self.loads[load as usize].record {
            Some(Record::Buckets(nodes)) => &nodes[usize::from(index)],
            _ => unreachable!("only a page of several buckets has inner nodes"),
        }
    }

    #[inline]
    pub(crate) fn hash(&self, id: SeenId) -> Hash {
        match self.seen(id).node {
            Source::InTable(node) => self.nodes.hash(node),
            Source::Child { parent, side } => self.loaded_child(parent, side).0,
            Source::InPage { load, index } => self.page_node(load, index).0,
        }
    }

    /// Tells without reading the disk.
    pub(crate) fn is_leaf(&self, id: SeenId) -> bool {
        match self.seen(id).node {
            Source::InTable(node) => self.nodes.is_leaf(node),
            Source::Child { parent, side } => self.loaded_child(parent, side).1.is_leaf(),
            Source::InPage { load, index } => matches!(self.page_node(load, index).1, PageNode::Leaf(_)),
        }
    }

    pub(crate) fn branches_opened(&self) -> u64 {
        self.seen.len() as u64 / 2
    }

    /// Only what was salvaged of a damaged checkpoint has missing nodes.
    pub(crate) fn is_missing(&self, id: SeenId) -> bool {
        match self.seen(id).node {
            Source::InTable(node) => matches!(self.nodes.body(node), Body::Missing),
            Source::Child { parent, side } => self.loaded_child(parent, side).1 == Stored::MISSING,
            Source::InPage { .. } => false,
        }
    }

    #[inline]
    pub(crate) fn show_mut(&mut self, SeenId(index): SeenId) -> &mut Show {
        &mut self.seen[index as usize].show
    }
}

impl Walk for View<'_> {
    type Id = SeenId;

    fn descend(&mut self, mut id: SeenId, key: &[u8]) -> Result<SeenId, Error> {
        TrieWork::Lookup.count(1);
        self.path.clear();
        while let Some(branch) = self.open_towards(id, key)? {
            let side = branch.position.side(key);
            self.path.push(Step { id, branch, side });
            id = branch.children[side];
        }
        Ok(id)
    }

    fn path(&self) -> &[Step<SeenId>] {
        &self.path
    }

    #[inline]
    fn leaf(&self, id: SeenId) -> Leaf<'_> {
        match self.seen(id).opened {
            Opened::Leaf(leaf) => leaf,
            Opened::LoadedLeaf(load, _)
                if let Some(Record::Leaf(leaf)) = &self.loads[load as usize].record =>
            {
                leaf.as_leaf()
            }
            Opened::LoadedLeaf(load, index)
                if let (_, PageNode::Leaf(leaf)) = self.page_node(load, index) =>
            {
                leaf.as_leaf()
            }
            _ => unreachable!("a descent ends at a leaf"),
        }
    }
}

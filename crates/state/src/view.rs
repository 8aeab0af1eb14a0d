//! One read of a version, on any thread. The reader copies the nodes that it opens into a small trie of its own, so that it
//! writes nothing that others read, and an eviction changes nothing under it.

use std::ops::Range;

use tess_crypto::Hash;
use tess_disk::Deferred;

use crate::Error;
use crate::cold::{Loaded, Mark, Source};
use crate::leaf::Leaf;
use crate::meter::TrieWork;
use crate::position::Position;
use crate::slots::{Body, Branch, Hazards, NodeId, Nodes, Pin};
use crate::store::{LastRun, Place, Record};
use crate::walk::{Step, Walk};

/// Names a node of a [`View`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct SeenId(u32);

impl SeenId {
    #[inline]
    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}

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
    /// Its place in [`View::loads`].
    LoadedLeaf(u32),
}

pub(crate) struct View<'a> {
    nodes: Nodes<'a>,
    /// Absent if the read must not wait for the disk.
    disk: Option<(&'a Pin<'a>, Hazards)>,
    /// What it reads the disk through, if not directly.
    pub(crate) deferred: Option<&'a Deferred>,
    last_run: LastRun,
    /// For the leaves that it opens.
    mark: Mark,
    seen: Vec<Seen<'a>>,
    path: Vec<Step<SeenId>>,
    /// The records that were read from the disk, each after its parent.
    pub(crate) loads: Vec<Loaded>,
    /// What those take in memory.
    pub(crate) loaded_bytes: usize,
    /// Those of them that nobody is likely to read again.
    pub(crate) read_once: Vec<Range<usize>>,
}

impl<'a> View<'a> {
    pub(crate) const ROOT: SeenId = SeenId(0);

    pub(crate) fn new(pin: &'a Pin, root: NodeId, may_wait: bool, mark: Mark) -> Self {
        let mut view = Self {
            nodes: pin.nodes(),
            disk: may_wait.then(|| (pin, Hazards::default())),
            deferred: None,
            last_run: LastRun::default(),
            mark,
            seen: Vec::with_capacity(96),
            path: Vec::with_capacity(40),
            loads: Vec::new(),
            loaded_bytes: 0,
            read_once: Vec::new(),
        };
        view.add(Source::InTable(root));
        view
    }

    /// All nodes that it has seen, each after its parent.
    pub(crate) fn ids(&self) -> impl ExactSizeIterator<Item = SeenId> + use<> {
        (0..self.seen.len() as u32).map(SeenId)
    }

    #[inline]
    pub(crate) fn source(&self, id: SeenId) -> Source {
        self.seen(id).node
    }

    /// Where opening the node would read the disk, if it would.
    #[inline]
    pub(crate) fn cold_place(&self, id: SeenId) -> Option<Place> {
        match *self.seen(id) {
            Seen { opened: Opened::Not, node: Source::InTable(node), .. } => {
                matches!(self.nodes.body(node), Body::Cold).then(|| self.nodes.record(node))
            }
            Seen { opened: Opened::Not, node: Source::Child { parent, side }, .. } => {
                Some(self.loaded_child(parent, side).1)
            }
            _ => None,
        }
    }

    /// `None` if the node is unsaved. Only the writer of a checkpoint's part can rely on it. For others it is a hint.
    #[inline]
    pub(crate) fn saved_place(&self, id: SeenId) -> Option<Place> {
        match self.seen(id).node {
            Source::InTable(node) => self.nodes.saved_place(node),
            Source::Child { parent, side } => Some(self.loaded_child(parent, side).1),
        }
    }

    /// Has the disk begin to fetch those of these nodes that are cold.
    pub(crate) fn request(&mut self, ids: &[SeenId]) {
        let mut places = Vec::from_iter(ids.iter().filter_map(|id| self.cold_place(*id)));
        if let Some((pin, hazards)) = self.disk.as_mut().filter(|_| !places.is_empty()) {
            pin.wait_for_disk(hazards, |segments| segments.request(&mut places));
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
            self.disk.iter_mut().for_each(|(_, hazards)| hazards.add_node(child));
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
                            self.disk.iter_mut().for_each(|(_, hazards)| hazards.add_node(child));
                            self.add(Source::InTable(child));
                        }
                        Opened::Branch(position, left)
                    }
                    Body::Leaf(leaf) => {
                        self.nodes.mark(node, self.mark);
                        leaf.prefetch();
                        self.disk.iter_mut().for_each(|(_, hazards)| hazards.add_leaf(leaf));
                        Opened::Leaf(leaf)
                    }
                    _ => self.load(id)?,
                },
                Source::Child { .. } => self.load(id)?,
            };
        }
        Ok(self.branch(id))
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
        let node = self.seen(id).node;
        let (hash, place) = match node {
            Source::InTable(node) => (self.nodes.hash(node), self.nodes.record(node)),
            Source::Child { parent, side } => self.loaded_child(parent, side),
        };
        let (pin, hazards) = self.disk.as_mut().ok_or(Error::NotInMemory)?;
        let record = pin.wait_for_disk(hazards, |segments| {
            segments.read_through(self.deferred, place, hash, &mut self.last_run)
        })?;
        let segment_number = pin.segments().number_of(place);
        let (parent, left) = (self.loads.len() as u32, SeenId(self.seen.len() as u32));
        self.loaded_bytes += size_of::<Loaded>();
        let opened = match &record {
            Record::Branch(position, _) => {
                (0..2).for_each(|side| self.add(Source::Child { parent, side }));
                Opened::Branch(*position, left)
            }
            Record::Leaf(leaf) => {
                self.loaded_bytes += leaf.as_leaf().memory_bytes();
                Opened::LoadedLeaf(parent)
            }
        };
        self.loads.push(Loaded { node, hash, place, segment_number, record: Some(record) });
        Ok(opened)
    }

    fn loaded_child(&self, parent: u32, side: u8) -> (Hash, Place) {
        match &self.loads[parent as usize].record {
            Some(Record::Branch(_, children)) => children[usize::from(side)],
            _ => unreachable!("only a branch has children"),
        }
    }

    #[inline]
    pub(crate) fn hash(&self, id: SeenId) -> Hash {
        match self.seen(id).node {
            Source::InTable(node) => self.nodes.hash(node),
            Source::Child { parent, side } => self.loaded_child(parent, side).0,
        }
    }

    /// Tells without reading the disk.
    pub(crate) fn is_leaf(&self, id: SeenId) -> bool {
        match self.seen(id).node {
            Source::InTable(node) => self.nodes.is_leaf(node),
            Source::Child { parent, side } => self.loaded_child(parent, side).1.is_leaf(),
        }
    }

    pub(crate) fn branches_opened(&self) -> u64 {
        self.seen.len() as u64 / 2
    }

    /// Only what was salvaged of a damaged checkpoint has missing nodes.
    pub(crate) fn is_missing(&self, id: SeenId) -> bool {
        match self.seen(id).node {
            Source::InTable(node) => matches!(self.nodes.body(node), Body::Missing),
            Source::Child { parent, side } => self.loaded_child(parent, side).1 == Place::MISSING,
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
        while let Some(branch) = self.open(id)? {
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
            Opened::LoadedLeaf(index)
                if let Some(Record::Leaf(leaf)) = &self.loads[index as usize].record =>
            {
                leaf.as_leaf()
            }
            _ => unreachable!("a descent ends at a leaf"),
        }
    }
}

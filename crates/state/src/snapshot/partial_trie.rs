//! Checking pieces and grafting them onto a partial trie.

use std::cmp::Reverse;
use std::sync::Weak;

use tess_crypto::Hash;
use tess_failpoints::probe;

use super::reuse::Stock;
use super::{OUTLINE_BRANCHES, Want};
use crate::State;
use crate::arena::Arena;
use crate::position::Position;
use crate::slots::{Branch, Content, NodeId};
use crate::trie::Trie;
use crate::walk::Step;
use crate::wire::{self, Fold, Tip};
use crate::{Error, Version, hashing};

/// Past this many, the partial trie that cost least to fetch is given up.
const PARTIAL_TRIES_MAX: usize = 16;

/// A trie that may have missing nodes.
#[derive(Clone, Copy)]
pub(crate) struct PartialTrie {
    pub(crate) root: NodeId,
    pub(crate) fetched_bytes: u64,
}

/// What downloads have put in a state, and is not yet a version.
#[derive(Default)]
pub(crate) struct PartialTries {
    /// The last is being filled in. The others were for earlier roots, and are there to take from.
    pub(crate) tries: Vec<PartialTrie>,
    pub(super) download: Weak<()>,
    pub(super) unspilled_bytes: usize,
    /// For all of these, and for those that have been given up meanwhile.
    pub(crate) fetched_bytes: u64,
}

impl PartialTries {
    pub(crate) fn discard_if_abandoned(&mut self, trie: &mut Trie) {
        if self.download.strong_count() == 0 {
            self.discard(trie);
        }
    }

    /// Has the download begin a new partial trie of the same root, for which it looks at all donors again.
    pub(crate) fn look_again(&mut self) {
        self.download = Weak::new();
    }

    /// Rule `disk.scrub`. Gives up the partial tries of the same root as `filled`, which has all that they have, and returns
    /// what they cost. Damaged peers take many short turns, and each turn's gain would otherwise be the least partial trie,
    /// and be given up.
    fn replace_with(&mut self, filled: NodeId, nodes: &mut Arena) -> u64 {
        let hash = nodes.hash(filled);
        let earlier =
            Vec::from_iter(self.tries.extract_if(.., |partial_trie| nodes.hash(partial_trie.root) == hash));
        earlier.iter().for_each(|partial_trie| nodes.release(partial_trie.root));
        earlier.iter().map(|partial_trie| partial_trie.fetched_bytes).sum()
    }

    /// Gives up all but the one that is being filled in, which keeps what it has taken from them.
    pub(super) fn discard_earlier(&mut self, trie: &mut Trie) {
        let earlier = self.tries.drain(..self.tries.len().saturating_sub(1));
        earlier.for_each(|partial_trie| trie.nodes.release(partial_trie.root));
    }

    /// A download that goes on after this starts again.
    pub(super) fn discard(&mut self, trie: &mut Trie) {
        std::mem::take(self).tries.into_iter().for_each(|partial_trie| trie.nodes.release(partial_trie.root));
    }
}

pub(super) enum Graft {
    Taken,
    /// The piece is not what was asked for.
    False,
}

impl State {
    /// Starts a partial trie of the trie under `root`, and returns what it lacks.
    pub(super) fn start_partial_trie(&mut self, root: Hash) -> Result<Vec<Want>, Error> {
        let donors = self.donors();
        let roots = donors.iter().copied().zip((0..).map(Reverse)).collect();
        let mut root = Stock::new(&self.trie.nodes, roots).take_or_miss(&mut self.trie.nodes, root);
        let mut fetched_bytes = 0;
        if self.salvaged.is_some() {
            self.fill_from(&donors, &mut root)?;
            fetched_bytes = self.partial_tries.replace_with(root, &mut self.trie.nodes);
        }
        let (tries, nodes) = (&mut self.partial_tries.tries, &mut self.trie.nodes);
        if tries.len() >= PARTIAL_TRIES_MAX {
            probe!("catch-up: the least of many partial tries is given up");
            let least = (0..tries.len()).min_by_key(|index| tries[*index].fetched_bytes);
            let least = tries.remove(least.unwrap_or(0));
            if nodes.hash(least.root) == nodes.hash(root) {
                fetched_bytes += least.fetched_bytes;
            }
            nodes.release(least.root);
        }
        tries.push(PartialTrie { root, fetched_bytes });
        let mut wants = Vec::new();
        self.attempt(|trie, _| trie.list_missing(root, &[], !donors.is_empty(), &mut wants))?;
        Ok(wants)
    }

    /// Rule `disk.scrub`. Fills in whatever a partial trie lacks and a donor has. The sources may be damaged too, so that one of them
    /// lacks a node that only a partial trie of another's root could fetch.
    fn fill_from(&mut self, donors: &[NodeId], root: &mut NodeId) -> Result<(), Error> {
        let mut lacking = Vec::new();
        self.attempt(|trie, _| trie.list_missing(*root, &[], false, &mut lacking))?;
        while let Some(Want { turns, .. }) = lacking.pop() {
            self.attempt(|trie, _| {
                let Some(missing) = trie.follow(*root, &turns)? else { return Ok(()) };
                let Some(found) = trie.find_on_path(donors, trie.nodes.hash(missing))? else { return Ok(()) };
                trie.nodes.hold(found);
                trie.fill(root, found);
                trie.list_missing(found, &turns, false, &mut lacking)
            })?;
        }
        Ok(())
    }

    /// Puts `piece` where `want` points, if it checks, and adds what it lacks to `wants`.
    pub(super) fn graft(&mut self, want: &Want, piece: &[u8], wants: &mut Vec<Want>) -> Result<Graft, Error> {
        let (Some(mut partial_trie), Ok(Some(shape))) =
            (self.partial_tries.tries.last().copied(), wire::fold(piece, &mut Measure))
        else {
            return Ok(Graft::False);
        };
        // An outline that is any larger, or has leaves, would make the client fetch what it has.
        let is_as_asked = match shape.top {
            None => shape.has_leaves,
            Some(_) => !want.outline || (shape.branches <= OUTLINE_BRANCHES && !shape.has_leaves),
        };
        if !is_as_asked {
            return Ok(Graft::False);
        }
        let mut donors = self.donors();
        donors.retain(|donor| *donor != partial_trie.root);
        let graft = self.attempt(|trie, _| {
            let Some(missing) = trie.follow(partial_trie.root, &want.turns)? else { return Ok(Graft::False) };
            let stock = match shape.top.filter(|_| want.outline) {
                Some(top) => trie.stock(&donors, piece, top, shape.depth)?,
                None => Stock::default(),
            };
            let mut builder = Builder { nodes: &mut trie.nodes, stock: &stock };
            let Ok(new) = wire::fold(piece, &mut builder) else { return Ok(Graft::False) };
            if trie.nodes.hash(new) != trie.nodes.hash(missing) {
                trie.nodes.release(new);
                return Ok(Graft::False);
            }
            trie.fill(&mut partial_trie.root, new);
            trie.list_missing(new, &want.turns, !stock.is_empty(), wants)?;
            Ok(Graft::Taken)
        });
        if let Ok(Graft::Taken) = graft {
            partial_trie.fetched_bytes += piece.len() as u64;
            self.partial_tries.fetched_bytes += piece.len() as u64;
            self.partial_tries.unspilled_bytes += piece.len();
            self.partial_tries.tries.pop();
            self.partial_tries.tries.push(partial_trie);
        }
        graft
    }

    /// The tries that a partial trie can take nodes from.
    fn donors(&self) -> Vec<NodeId> {
        let floor = self.store.as_ref().map_or(0, |store| store.floor);
        let kept = self.newest.iter().filter(|newest| newest.height() >= floor).chain(&self.salvaged);
        self.partial_tries
            .tries
            .iter()
            .map(|partial_trie| partial_trie.root)
            .chain(kept.filter_map(Version::top))
            .collect()
    }
}

impl Trie {
    /// The node at the end of `turns`, if the trie goes that far. Sets `path`.
    pub(crate) fn follow(&mut self, mut id: NodeId, turns: &[bool]) -> Result<Option<NodeId>, Error> {
        self.path.clear();
        self.nodes.path_top = None;
        for side in turns.iter().copied().map(usize::from) {
            let branch = if self.nodes.is_missing(id) { None } else { self.open(id)? };
            let Some(branch) = branch else { return Ok(None) };
            self.path.push(Step { id, branch, side });
            id = branch.children[side];
        }
        Ok(Some(id))
    }

    /// Replaces the missing node at the end of `path`, copying the branches on the way that others hold too.
    pub(crate) fn fill(&mut self, root: &mut NodeId, new: NodeId) {
        for depth in 0..self.path.len() {
            let Step { id, branch, .. } = self.path[depth];
            if self.nodes[id].holders > 1 {
                let children = branch.children.map(|child| self.nodes.hold(child));
                let copy =
                    self.nodes.add(self.nodes.hash(id), Content::Branch(Branch { children, ..branch }));
                self.path[depth].id = copy;
                self.link(root, depth, copy);
            }
            self.nodes.set_unsaved(self.path[depth].id);
        }
        self.link(root, self.path.len(), new);
        let mut incomplete = self.nodes[new].incomplete;
        for step in self.path.iter().rev() {
            incomplete |= self.nodes[step.sibling()].incomplete;
            self.nodes[step.id].incomplete = incomplete;
        }
    }

    /// Hangs `new` below the first `depth` steps of `path`, and releases what hung there.
    fn link(&mut self, root: &mut NodeId, depth: usize, new: NodeId) {
        let old = match self.path[..depth].last_mut() {
            None => std::mem::replace(root, new),
            Some(above) => {
                let old = std::mem::replace(&mut above.branch.children[above.side], new);
                self.nodes.slots.store(above.id, Content::Branch(above.branch));
                old
            }
        };
        self.nodes.release(old);
    }

    /// Adds the missing nodes under `top` to `wants`, the leftmost last.
    fn list_missing(
        &mut self,
        top: NodeId,
        turns: &[bool],
        outline: bool,
        wants: &mut Vec<Want>,
    ) -> Result<(), Error> {
        if !self.nodes[top].incomplete {
            return Ok(());
        }
        let mut pending = vec![(top, turns.to_vec())];
        while let Some((id, turns)) = pending.pop() {
            if self.nodes.is_missing(id) {
                wants.push(Want { turns, outline });
            } else if let Some(branch) = self.open(id)? {
                let sides = branch.children.into_iter().zip([false, true]);
                let lacking = sides.filter(|(child, _)| self.nodes[*child].incomplete);
                pending.extend(lacking.map(|(child, turn)| (child, [&turns[..], &[turn]].concat())));
            }
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
struct Shape {
    /// Absent if the piece has no branch.
    top: Option<Position>,
    depth: usize,
    branches: usize,
    has_leaves: bool,
}

/// Finds a piece's shape, or `None` if it withholds a value, before anything is built from it.
struct Measure;

impl Fold<'_> for Measure {
    type Output = Option<Shape>;

    fn tip(&mut self, tip: Tip) -> Option<Shape> {
        let has_leaves = !matches!(tip, Tip::Pruned(_));
        (!matches!(tip, Tip::BlobKey(..))).then_some(Shape { top: None, depth: 0, branches: 0, has_leaves })
    }

    fn branch(&mut self, position: Position, [left, right]: [Option<Shape>; 2]) -> Option<Shape> {
        let (depth, has_leaves) = (left?.depth.max(right?.depth) + 1, left?.has_leaves || right?.has_leaves);
        Some(Shape { top: Some(position), depth, branches: left?.branches + right?.branches + 1, has_leaves })
    }
}

struct Builder<'a> {
    nodes: &'a mut Arena,
    stock: &'a Stock,
}

impl Builder<'_> {
    fn add(&mut self, hash: Hash, content: Content, incomplete: bool) -> NodeId {
        let id = self.nodes.add(hash, content);
        self.nodes[id].incomplete = incomplete;
        id
    }
}

impl Fold<'_> for Builder<'_> {
    type Output = NodeId;

    fn tip(&mut self, tip: Tip) -> NodeId {
        match tip.to_leaf() {
            Some(mut leaf) => self.add(leaf.seal(), Content::Leaf(leaf), false),
            None => self.stock.take_or_miss(self.nodes, tip.hash()),
        }
    }

    fn branch(&mut self, position: Position, children: [NodeId; 2]) -> NodeId {
        let hash = hashing::branch(position, children.map(|child| self.nodes.hash(child)));
        if let Some(own) = self.stock.find(hash).filter(|own| !self.nodes[*own].incomplete) {
            children.into_iter().for_each(|child| self.nodes.release(child));
            return self.nodes.hold(own);
        }
        let incomplete = children.iter().any(|child| self.nodes[*child].incomplete);
        self.add(hash, Content::Branch(Branch { position, children }), incomplete)
    }
}

//! Checking pieces and grafting them onto a draft.

use std::sync::Weak;

use tess_crypto::Hash;

use super::{OUTLINE_DEPTH, Piece, Want};
use crate::arena::{Arena, Body, Branch, NodeId, Status};
use crate::position::Position;
use crate::store::Place;
use crate::trie::Trie;
use crate::wire::{self, Fold, Tip};
use crate::{Error, State, hashing};

/// Past this many, the draft that cost least to fetch is given up.
const DRAFTS_MAX: usize = 16;

/// A trie that may have missing nodes.
#[derive(Clone, Copy)]
pub(crate) struct Draft {
    pub(crate) root: NodeId,
    pub(crate) fetched_bytes: u64,
}

/// What downloads have put in a state, and is not yet a version.
#[derive(Default)]
pub(crate) struct Drafts {
    /// The last is being filled in. The others were for earlier roots, and are there to take from.
    pub(crate) tries: Vec<Draft>,
    pub(super) download: Weak<()>,
    pub(super) unspilled_bytes: usize,
}

impl Drafts {
    pub(crate) fn is_downloading(&self) -> bool {
        self.download.strong_count() > 0
    }

    pub(crate) fn discard_if_abandoned(&mut self, trie: &mut Trie) {
        if !self.is_downloading() {
            std::mem::take(self).tries.into_iter().for_each(|draft| trie.nodes.release(draft.root));
        }
    }
}

pub(super) enum Graft {
    Taken,
    /// The piece is not what was asked for.
    False,
}

impl State {
    /// Starts a draft of the trie under `root`, and returns what it lacks.
    pub(super) fn start_draft(&mut self, root: Hash) -> Result<Vec<Want>, Error> {
        let donors = self.donors();
        let (tries, nodes) = (&mut self.drafts.tries, &mut self.trie.nodes);
        let root = Stock::new(nodes, donors.clone()).take_or_miss(nodes, root);
        if tries.len() >= DRAFTS_MAX {
            let least = (0..tries.len()).min_by_key(|index| tries[*index].fetched_bytes);
            nodes.release(tries.remove(least.unwrap_or(0)).root);
        }
        tries.push(Draft { root, fetched_bytes: 0 });
        let mut wants = Vec::new();
        self.attempt(|trie, _| trie.list_missing(root, &[], !donors.is_empty(), &mut wants))?;
        Ok(wants)
    }

    /// Puts `piece` where `want` points, if it checks, and adds what it lacks to `wants`.
    pub(super) fn graft(
        &mut self,
        want: &Want,
        piece: &Piece,
        wants: &mut Vec<Want>,
    ) -> Result<Graft, Error> {
        let (Some(mut draft), Ok(Some(top))) =
            (self.drafts.tries.last().copied(), wire::fold(&piece.trie, &mut Shape))
        else {
            return Ok(Graft::False);
        };
        let mut donors = Vec::new();
        if let (true, Top::Branch(_)) = (want.outline, top) {
            donors = self.donors();
            donors.retain(|donor| *donor != draft.root);
        } else if top == Top::Pruned {
            return Ok(Graft::False);
        }
        let graft = self.attempt(|trie, _| {
            let stock = match top {
                Top::Branch(position) => trie.stock(&donors, &piece.hint, position)?,
                _ => Stock(Vec::new()),
            };
            let Some(missing) = trie.follow(draft.root, &want.turns)? else { return Ok(Graft::False) };
            let mut builder = Builder { nodes: &mut trie.nodes, stock: &stock };
            let Ok(new) = wire::fold(&piece.trie, &mut builder) else { return Ok(Graft::False) };
            if trie.nodes[new].hash != trie.nodes[missing].hash {
                trie.nodes.release(new);
                return Ok(Graft::False);
            }
            trie.fill(&mut draft.root, new);
            trie.list_missing(new, &want.turns, !stock.0.is_empty(), wants)?;
            Ok(Graft::Taken)
        });
        if let Ok(Graft::Taken) = graft {
            draft.fetched_bytes += piece.trie.len() as u64;
            self.drafts.unspilled_bytes += piece.trie.len();
            self.drafts.tries.pop();
            self.drafts.tries.push(draft);
        }
        graft
    }

    /// The tries that a draft can take nodes from.
    fn donors(&self) -> Vec<NodeId> {
        let floor = self.store.as_ref().map_or(0, |store| store.floor);
        let newest = self.frozen.range(floor..).next_back().and_then(|(_, root)| *root);
        self.drafts.tries.iter().map(|draft| draft.root).chain(newest).collect()
    }
}

impl Trie {
    /// Replaces the missing node at the end of `path`.
    fn fill(&mut self, root: &mut NodeId, new: NodeId) {
        let mut top = Some(*root);
        self.replace(&mut top, new, Status::Hashed);
        *root = top.unwrap_or(new);
        let mut incomplete = self.nodes[new].incomplete;
        for step in self.path.iter().rev() {
            incomplete |= self.nodes[step.sibling()].incomplete;
            self.nodes[step.id].incomplete = incomplete;
        }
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
            if matches!(self.nodes[id].body, Body::Missing) {
                wants.push(Want { turns, outline });
            } else if let Some(branch) = self.open(id)? {
                let sides = branch.children.into_iter().zip([false, true]);
                let lacking = sides.filter(|(child, _)| self.nodes[*child].incomplete);
                pending.extend(lacking.map(|(child, turn)| (child, [&turns[..], &[turn]].concat())));
            }
        }
        Ok(())
    }

    /// The donors' nodes that an outline could match, given its top branch and a key under it.
    fn stock(&mut self, donors: &[NodeId], hint: &[u8], position: Position) -> Result<Stock, Error> {
        let mut level = Vec::new();
        for donor in donors {
            level.extend(self.counterpart(*donor, hint, position)?);
        }
        let mut found = Vec::new();
        // A little deeper than the outline, since deletions lift nodes.
        for _ in 0..OUTLINE_DEPTH + 2 {
            level.sort_unstable();
            level.dedup();
            let parents = std::mem::take(&mut level);
            for &id in &parents {
                if !self.nodes.is_leaf(id) && !matches!(self.nodes[id].body, Body::Missing) {
                    level.extend(self.open(id)?.iter().flat_map(|branch| branch.children));
                }
            }
            found.extend(parents);
        }
        found.extend(level);
        Ok(Stock::new(&self.nodes, found))
    }

    /// The subtree of the keys that agree with `hint` before `position`.
    fn counterpart(
        &mut self,
        mut id: NodeId,
        hint: &[u8],
        position: Position,
    ) -> Result<Option<NodeId>, Error> {
        let mut top = None;
        while !matches!(self.nodes[id].body, Body::Missing) {
            let Some(branch) = self.open(id)? else {
                let parting = Position::parting(self.nodes.leaf(id).first_key(), hint);
                return Ok(parting.is_none_or(|parting| parting >= position).then(|| top.unwrap_or(id)));
            };
            if branch.position >= position {
                top.get_or_insert(id);
            }
            id = branch.children[branch.position.side(hint)];
        }
        Ok(top)
    }
}

/// Nodes at hand, by hash, the complete before the incomplete.
struct Stock(Vec<(Hash, bool, NodeId)>);

impl Stock {
    fn new(nodes: &Arena, ids: Vec<NodeId>) -> Self {
        let present = ids.into_iter().filter(|id| !matches!(nodes[*id].body, Body::Missing));
        let mut stock: Vec<_> = present.map(|id| (nodes[id].hash, nodes[id].incomplete, id)).collect();
        stock.sort_unstable();
        Self(stock)
    }

    fn find(&self, hash: Hash) -> Option<NodeId> {
        let first = self.0.get(self.0.partition_point(|entry| entry.0 < hash))?;
        (first.0 == hash).then_some(first.2)
    }

    fn take_or_miss(&self, nodes: &mut Arena, hash: Hash) -> NodeId {
        match self.find(hash) {
            Some(id) => nodes.hold(id),
            None => nodes.add_cold(hash, Place::MISSING),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Top {
    Branch(Position),
    Leaf,
    Pruned,
}

/// Finds a piece's top node, or `None` if it withholds a value, before anything is built from it.
struct Shape;

impl Fold<'_> for Shape {
    type Output = Option<Top>;

    fn tip(&mut self, tip: Tip) -> Option<Top> {
        match tip {
            Tip::Bucket(_) | Tip::Blob(_) => Some(Top::Leaf),
            Tip::Pruned(_) => Some(Top::Pruned),
            Tip::BlobKey(..) => None,
        }
    }

    fn branch(&mut self, position: Position, [left, right]: [Option<Top>; 2]) -> Option<Top> {
        left.and(right).and(Some(Top::Branch(position)))
    }
}

struct Builder<'a> {
    nodes: &'a mut Arena,
    stock: &'a Stock,
}

impl Builder<'_> {
    fn add(&mut self, hash: Hash, body: Body, incomplete: bool) -> NodeId {
        let id = self.nodes.add(body);
        let node = &mut self.nodes[id];
        (node.hash, node.status, node.incomplete) = (hash, Status::Hashed, incomplete);
        id
    }
}

impl Fold<'_> for Builder<'_> {
    type Output = NodeId;

    fn tip(&mut self, tip: Tip) -> NodeId {
        match tip.to_leaf() {
            Some(mut leaf) => self.add(leaf.seal(), Body::Leaf(leaf), false),
            None => self.stock.take_or_miss(self.nodes, tip.hash()),
        }
    }

    fn branch(&mut self, position: Position, children: [NodeId; 2]) -> NodeId {
        let hash = hashing::branch(position, children.map(|child| self.nodes[child].hash));
        if let Some(own) = self.stock.find(hash).filter(|own| !self.nodes[*own].incomplete) {
            children.into_iter().for_each(|child| self.nodes.release(child));
            return self.nodes.hold(own);
        }
        let incomplete = children.iter().any(|child| self.nodes[*child].incomplete);
        self.add(hash, Body::Branch(Branch { position, children }), incomplete)
    }
}

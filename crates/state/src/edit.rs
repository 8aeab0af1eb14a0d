//! Changing a trie without disturbing the versions and forks that share its nodes.

use crate::arena::Arena;
use crate::eviction::Evictable;
use crate::leaf::{BUCKET_BYTES_MAX, Entries, Leaf, OwnedLeaf, entry_bytes, split_run};
use crate::position::{Position, Span};
use crate::slots::{Body, Branch, Content, NodeId};
use crate::store::Stored;
use crate::trie::{Root, Trie};
use crate::walk::{Step, Walk};
use crate::{Entry, Error};

impl Trie {
    pub(crate) fn put(&mut self, root: &mut Root, entry: Entry) -> Result<(), Error> {
        let (key, value) = entry;
        let Some(top) = *root else {
            *root = Some(self.add_leaf(OwnedLeaf::single(entry)));
            return Ok(());
        };
        let (id, offset) = self.seek(top, key)?;
        if self.nodes.is_own(id)
            && self.nodes.slots.leaf_mut(id).is_some_and(|leaf| leaf.overwrite(offset, entry))
        {
            return Ok(());
        }

        let leaf = self.nodes.leaf(id);
        let old = leaf.get_at(offset, key).map(|old| (key, old));
        if old.is_none()
            && let Some(parting) = Position::parting(leaf.first_key(), key)
        {
            let depth = self.path.partition_point(|step| step.branch.position < parting);
            if depth < self.path.len() || leaf.run().is_none() {
                let old = self.path.get(depth).map_or(id, |step| step.id);
                let mut children = [old; 2];
                children[parting.side(key)] = self.add_leaf(OwnedLeaf::single(entry));
                let branch =
                    self.nodes.add_fresh(Content::Branch(Branch { position: parting, children }), None);
                self.path.truncate(depth);
                self.replace(root, branch);
                return Ok(());
            }
        }

        let Some(run) = leaf.run() else {
            let new = self.add_leaf(OwnedLeaf::single(entry));
            return self.replace_shrunk(root, id, Some(new));
        };
        let (before, rest) = run.split_at(offset);
        if old.is_some_and(|old| old.1 == value) {
            return Ok(());
        }
        let after = &rest[old.map_or(0, entry_bytes)..];
        let length = before.len() + entry_bytes(entry) + after.len();
        let shrunk = length < run.len();
        let new = if length <= BUCKET_BYTES_MAX {
            let new = self.nodes.add_spliced(id, offset..run.len() - after.len(), entry);
            self.nodes.slots.nodes().mark(new, self.nodes.slots.mark_of_successor(id, self.nodes.newest));
            new
        } else {
            let (before, after) = (before.to_vec(), after.to_vec());
            let entries: Vec<_> = Entries(&before).chain([entry]).chain(Entries(&after)).collect();
            build(&mut self.nodes, &entries)
        };
        if shrunk {
            return self.replace_shrunk(root, id, Some(new));
        }
        self.nodes.discard(id);
        self.replace(root, new);
        Ok(())
    }

    /// Replaces the leaf on the way to `key` by a copy, which is unsaved.
    pub(crate) fn copy_leaf(&mut self, root: &mut Root, key: &[u8]) -> Result<(), Error> {
        let Some(top) = *root else { return Ok(()) };
        let id = self.descend(top, key)?;
        if self.nodes.is_saved(id) {
            let copy = self.add_leaf(self.nodes.leaf(id).to_owned_leaf());
            self.replace(root, copy);
        }
        Ok(())
    }

    pub(crate) fn delete(&mut self, root: &mut Root, key: &[u8]) -> Result<(), Error> {
        self.delete_in_leaf(root, (key, &[key, &[0]].concat()))
    }

    /// Deletes what the leaf on the way to `start` holds of `start..end`.
    fn delete_in_leaf(&mut self, root: &mut Root, (start, end): (&[u8], &[u8])) -> Result<(), Error> {
        let Some(top) = *root else { return Ok(()) };
        let id = self.descend(top, start)?;
        let leaf = self.nodes.leaf(id);
        if !leaf.entries().any(|(key, _)| (start..end).contains(&key)) {
            return Ok(());
        }
        let run = leaf.run().unwrap_or_default();
        let kept = [split_run(run, start).0, split_run(run, end).1];
        let leaf = kept.iter().any(|run| !run.is_empty()).then(|| OwnedLeaf::joined(&kept));
        let new = leaf.map(|leaf| self.add_leaf(leaf));
        self.replace_shrunk(root, id, new)
    }

    pub(crate) fn delete_range(
        &mut self,
        root: &mut Root,
        (start, end): (&[u8], &[u8]),
    ) -> Result<(), Error> {
        let (mut next, levels_before) = (start.to_vec(), self.levels_descended);
        while let Some((top, leaf)) = root.zip(self.first_leaf(*root, (&next, end), false)?) {
            let first = self.nodes.leaf(leaf).entries().find(|(key, _)| **key >= *next);
            next = first.map_or(end, |entry| entry.0).to_vec();
            self.descend(top, &next)?;
            // An own subtree has nodes to be freed, and a join must be able to list what a fork has deleted.
            let may_drop = |step: &Step| {
                let span = Span { anchor: &next, position: step.branch.position, side: step.side };
                self.owner.is_none()
                    && !self.nodes.is_own(step.child())
                    && span.compare(end).is_lt()
                    && !span.starts_before(start)
            };
            match self.path.iter().position(may_drop) {
                Some(depth) => {
                    self.path.truncate(depth + 1);
                    self.replace_shrunk(root, self.path[depth].child(), None)?
                }
                None => self.delete_in_leaf(root, (&next, end))?,
            }
        }
        self.levels_descended = levels_before;
        Ok(())
    }

    #[inline(always)]
    pub(crate) fn add_leaf(&mut self, leaf: OwnedLeaf) -> NodeId {
        self.nodes.add_fresh(Content::Leaf(leaf), None)
    }

    /// Puts something smaller, or nothing, in place of the leaf `old` at the end of `path`, and merges what now fits a bucket.
    fn replace_shrunk(&mut self, root: &mut Root, old: NodeId, mut new: Option<NodeId>) -> Result<(), Error> {
        self.nodes.discard(old);
        while let Some(&step) = self.path.last() {
            new = Some(match new {
                None => step.sibling(),
                Some(new) => {
                    let mut pair = step.branch.children;
                    pair[step.side] = new;
                    let Some(merged) = self.merged(pair)? else { break };
                    pair.into_iter().for_each(|id| self.nodes.discard(id));
                    self.add_leaf(merged)
                }
            });
            self.nodes.discard(step.id);
            self.path.pop();
        }
        match new {
            Some(new) => self.replace(root, new),
            None => *root = None,
        }
        Ok(())
    }

    /// The bucket that takes the place of a branch with these children, if they fit one.
    pub(crate) fn merged(&mut self, pair: [NodeId; 2]) -> Result<Option<OwnedLeaf>, Error> {
        // A large neighbour is not read from disk only to learn that it is large.
        let is_large = |id| match self.nodes.body(id) {
            _ if !self.nodes.is_leaf(id) => true,
            Body::Cold => self.nodes.slots.nodes().stored(id).is_some_and(|it| !may_be_small(&it)),
            _ => false,
        };
        if pair.into_iter().any(is_large) {
            return Ok(None);
        }
        for id in pair {
            self.open(id)?;
        }
        Ok(match pair.map(|id| self.nodes.warm_leaf(id).and_then(Leaf::run)) {
            [Some(left), Some(right)] if left.len() + right.len() <= BUCKET_BYTES_MAX => {
                Some(OwnedLeaf::joined(&[left, right]))
            }
            _ => None,
        })
    }

    /// Puts `new` at the end of `path`, copying the branches on the way that are not this writer's own.
    fn replace(&mut self, root: &mut Root, mut new: NodeId) {
        (self.nodes.evictable, self.path_offset) = (Evictable::Leaves, None);
        for step in self.path.iter_mut().rev() {
            step.branch.children[step.side] = new;
            // Whatever is above an own branch is own already.
            if self.nodes.is_own(step.id) {
                return self.nodes.slots.store(step.id, Content::Branch(step.branch));
            }
            new = self.nodes.add_fresh(Content::Branch(step.branch), Some(step.id));
            step.id = new;
        }
        *root = Some(new);
        self.nodes.path_top = self.nodes.path_top.and(*root);
    }
}

/// Whether a leaf on the disk may be a bucket, judging by the length of its record.
pub(crate) fn may_be_small(leaf: &Stored) -> bool {
    leaf.place().is_none_or(|place| place.length() <= 2 * BUCKET_BYTES_MAX)
}

/// The trie of the entries of one overfull bucket, which are few enough to recurse on.
fn build(nodes: &mut Arena, entries: &[Entry]) -> NodeId {
    let fits = entries.iter().copied().map(entry_bytes).sum::<usize>() <= BUCKET_BYTES_MAX;
    let (first, last) = (entries[0], entries[entries.len() - 1]);
    let content = match Position::parting(first.0, last.0) {
        _ if fits => Content::Leaf(OwnedLeaf::bucket(entries)),
        None => Content::Leaf(OwnedLeaf::blob(first)),
        Some(position) => {
            let (left, right) = entries.split_at(entries.partition_point(|(key, _)| position.side(key) == 0));
            Content::Branch(Branch { position, children: [build(nodes, left), build(nodes, right)] })
        }
    };
    nodes.add_fresh(content, None)
}

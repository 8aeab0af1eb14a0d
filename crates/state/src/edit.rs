//! Changing a trie without disturbing the versions that share its nodes.

use crate::arena::{Arena, Status};
use crate::leaf::{BUCKET_BYTES_MAX, Entries, Leaf, OwnedLeaf, entry_bytes, split_run};
use crate::position::Position;
use crate::slots::{Body, Branch, Content, NodeId};
use crate::trie::{Root, Trie};
use crate::walk::Walk;
use crate::{Entry, Error};

impl Trie {
    pub(crate) fn put(&mut self, root: &mut Root, entry: Entry) -> Result<(), Error> {
        let (key, value) = entry;
        let Some(top) = *root else {
            *root = Some(self.add_leaf(OwnedLeaf::single(entry)));
            return Ok(());
        };
        let id = self.descend(top, key)?;
        if self.nodes[id].status == Status::Fresh
            && self.nodes.slots.leaf_mut(id).is_some_and(|leaf| leaf.overwrite(entry))
        {
            return Ok(());
        }

        let leaf = self.nodes.leaf(id);
        let parting = Position::parting(leaf.first_key(), key);
        if let Some(parting) = parting {
            let depth = self.path.partition_point(|step| step.branch.position < parting);
            if depth < self.path.len() || leaf.run().is_none() {
                let old = self.path.get(depth).map_or(id, |step| step.id);
                let mut children = [self.nodes.hold(old); 2];
                children[parting.side(key)] = self.add_leaf(OwnedLeaf::single(entry));
                let branch = self.nodes.add_fresh(Content::Branch(Branch { position: parting, children }));
                self.path.truncate(depth);
                self.replace(root, branch, Status::Fresh);
                return Ok(());
            }
        }

        let Some(run) = leaf.run() else {
            let new = self.add_leaf(OwnedLeaf::single(entry));
            return self.replace_shrunk(root, Some(new));
        };
        let (before, rest) = split_run(run, key);
        let old = Entries(rest).next().filter(|old| old.0 == key);
        if old.is_some_and(|old| old.1 == value) {
            return Ok(());
        }
        let after = &rest[old.map_or(0, entry_bytes)..];
        let length = before.len() + entry_bytes(entry) + after.len();
        let shrunk = length < run.len();
        let new = if length <= BUCKET_BYTES_MAX {
            let (before, after) = (..before.len(), run.len() - after.len()..);
            let spare = self.nodes.spares.take(length);
            let run = self.nodes.leaf(id).run().unwrap_or_default();
            let leaf = OwnedLeaf::spliced(spare, &run[before], entry, &run[after]);
            self.add_leaf(leaf)
        } else {
            let (before, after) = (before.to_vec(), after.to_vec());
            let entries: Vec<_> = Entries(&before).chain([entry]).chain(Entries(&after)).collect();
            build(&mut self.nodes, &entries)
        };
        if shrunk {
            return self.replace_shrunk(root, Some(new));
        }
        self.replace(root, new, Status::Fresh);
        Ok(())
    }

    /// Deletes what the leaf on the way to `start` holds of `start..end`.
    pub(crate) fn delete_in_leaf(
        &mut self,
        root: &mut Root,
        (start, end): (&[u8], &[u8]),
    ) -> Result<(), Error> {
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
        self.replace_shrunk(root, new)
    }

    pub(crate) fn delete_range(
        &mut self,
        root: &mut Root,
        (start, end): (&[u8], &[u8]),
    ) -> Result<(), Error> {
        let mut start = start.to_vec();
        while let Some(leaf) = self.first_leaf(*root, (&start, end))? {
            let first = self.nodes.leaf(leaf).entries().find(|(key, _)| **key >= *start);
            start = first.map_or(end, |entry| entry.0).to_vec();
            self.delete_in_leaf(root, (&start, end))?;
        }
        Ok(())
    }

    #[inline(always)]
    fn add_leaf(&mut self, leaf: OwnedLeaf) -> NodeId {
        self.nodes.add_fresh(Content::Leaf(leaf))
    }

    /// Puts something smaller, or nothing, at the end of `path`, and merges what now fits a bucket.
    fn replace_shrunk(&mut self, root: &mut Root, new: Option<NodeId>) -> Result<(), Error> {
        let Some(mut new) = new.or_else(|| Some(self.nodes.hold(self.path.pop()?.sibling()))) else {
            self.release(root.take());
            return Ok(());
        };
        while let Some(&step) = self.path.last() {
            let mut pair = step.branch.children;
            pair[step.side] = new;
            let Some(merged) = self.merged(pair)? else { break };
            self.nodes.release(new);
            new = self.add_leaf(merged);
            self.path.pop();
        }
        self.replace(root, new, Status::Fresh);
        Ok(())
    }

    fn merged(&mut self, pair: [NodeId; 2]) -> Result<Option<OwnedLeaf>, Error> {
        for id in pair {
            // A large neighbour is not read from disk only to learn that it is large.
            let cold = matches!(self.nodes.body(id), Body::Cold);
            if cold && self.nodes.place(id).subtree_bytes > 2 * BUCKET_BYTES_MAX as u64 {
                return Ok(None);
            }
            self.open(id)?;
        }
        Ok(match pair.map(|id| self.nodes.warm_leaf(id).and_then(Leaf::run)) {
            [Some(left), Some(right)] if left.len() + right.len() <= BUCKET_BYTES_MAX => {
                Some(OwnedLeaf::joined(&[left, right]))
            }
            _ => None,
        })
    }

    /// Puts `new` at the end of `path`, copying the branches on the way that others hold too.
    /// All of those branches are left with `status`.
    pub(crate) fn replace(&mut self, root: &mut Root, new: NodeId, status: Status) {
        // Whatever is above a fresh branch is fresh already.
        let fresh = self.path.iter().rposition(|step| self.nodes[step.id].status == Status::Fresh);
        for depth in fresh.map_or(0, |depth| depth + 1)..self.path.len() {
            let step = self.path[depth];
            if self.nodes[step.id].holders > 1 {
                let children = step.branch.children.map(|child| self.nodes.hold(child));
                let copy = self.nodes.add(Content::Branch(Branch { children, ..step.branch }));
                if status != Status::Fresh {
                    let hash = self.nodes.hash(step.id);
                    self.nodes.slots.set_hash(copy, hash);
                }
                self.path[depth].id = copy;
                self.link(root, depth, copy);
                self.nodes[step.id].holders -= 1;
            }
            self.nodes.set_status(self.path[depth].id, status);
            self.nodes.fresh.extend((status == Status::Fresh).then_some(self.path[depth].id));
        }
        let old = self.link(root, self.path.len(), new);
        self.nodes.path_top = self.nodes.path_top.and(*root);
        self.release(old);
    }

    /// Hangs `new` below the first `depth` steps of `path`, and returns what hung there.
    #[inline(always)]
    fn link(&mut self, root: &mut Root, depth: usize, new: NodeId) -> Root {
        let Some(above) = self.path[..depth].last_mut() else { return root.replace(new) };
        let old = std::mem::replace(&mut above.branch.children[above.side], new);
        self.nodes.slots.store(above.id, Content::Branch(above.branch));
        Some(old)
    }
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
    nodes.add_fresh(content)
}

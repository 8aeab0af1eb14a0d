//! The three-way merge of forks' tries.
//!
//! Where only one fork has changed a subtree, that is taken whole. Where two have copied one branch, their sides are merged in
//! turn. Anywhere else, such as in a bucket that both wrote to, the later fork's changes are made again by their keys.

use std::collections::{BTreeMap, VecDeque};

use crate::slots::{Content, NodeId};
use crate::trie::{Root, Trie};
use crate::{Entry, Error};

/// A key, with its new value unless it was deleted.
type Change = (Vec<u8>, Option<Vec<u8>>);

/// Where a node hangs: on one side of a fresh branch, or else at the root.
type Edge = Option<(NodeId, usize)>;

impl Trie {
    /// Merges the tries that the forks of `wave` have made from `root`. It frees nothing: the commit finds what is left over.
    pub(crate) fn merge(
        &mut self,
        root: &mut Root,
        wave: u32,
        forks: impl Iterator<Item = Root>,
    ) -> Result<(), Error> {
        let (base, mut changes) = (*root, Vec::new());
        self.nodes.path_top = None;
        for theirs in forks.filter(|theirs| *theirs != base) {
            match (base, *root, theirs) {
                _ if *root == base => *root = theirs,
                (Some(base), Some(ours), Some(theirs)) => {
                    self.merge_subtrees(root, wave, [base, ours, theirs], &mut changes)?
                }
                _ => self.list_changes(wave, base, theirs, &mut changes),
            }
        }
        // These come last, because they may change the fresh nodes of `base` in place.
        changes.iter().try_for_each(|(key, value)| match value {
            Some(value) => self.put(root, (key, value)),
            None => self.delete(root, key),
        })
    }

    fn merge_subtrees(
        &mut self,
        root: &mut Root,
        wave: u32,
        tops: [NodeId; 3],
        changes: &mut Vec<Change>,
    ) -> Result<(), Error> {
        let (mut pending, mut merged) = (VecDeque::from([(None, tops)]), Vec::new());
        while let Some((edge, [base, ours, theirs])) = pending.pop_front() {
            let is_copy = |id| {
                self.nodes.slots.stamp(id).is_some_and(|it| it.writer.wave() == wave && it.original == base)
            };
            if !is_copy(ours) || !is_copy(theirs) {
                self.list_changes(wave, Some(base), Some(theirs), changes);
                continue;
            }
            merged.push((edge, ours));
            let children = [base, ours, theirs].map(|id| self.children(id));
            for side in 0..2 {
                let edge = Some((ours, side));
                match children.map(|children| children[side]) {
                    [base, _, theirs] if theirs == base => {}
                    [base, ours, theirs] if ours == base => self.hang(root, edge, theirs),
                    both_changed => {
                        both_changed.iter().for_each(|id| self.nodes.prefetch(*id));
                        pending.push_back((edge, both_changed));
                    }
                }
            }
        }
        // Each fork may have shrunk one side, so that only both together fit a bucket.
        for (edge, id) in merged.into_iter().rev() {
            if let Some(bucket) = self.merged(self.children(id))? {
                let bucket = self.add_leaf(bucket);
                self.hang(root, edge, bucket);
            }
        }
        Ok(())
    }

    fn children(&self, id: NodeId) -> [NodeId; 2] {
        self.nodes.branch(id).expect("only a branch in memory is copied").children
    }

    fn hang(&mut self, root: &mut Root, edge: Edge, new: NodeId) {
        let Some((parent, side)) = edge else { return *root = Some(new) };
        let mut branch = self.nodes.branch(parent).expect("an edge leaves a branch");
        branch.children[side] = new;
        self.nodes.slots.store(parent, Content::Branch(branch));
    }

    /// Lists how the subtree `theirs` differs from the `base` that it was made from. It visits only the nodes that were replaced.
    fn list_changes(&self, wave: u32, base: Root, theirs: Root, changes: &mut Vec<Change>) {
        let mut kept = VecDeque::new();
        let new = self.entries_under(theirs, |id| {
            let is_kept = self.nodes.slots.stamp(id).is_none_or(|stamp| stamp.writer.wave() != wave);
            kept.extend(is_kept.then_some(id));
            is_kept
        });
        let mut old =
            BTreeMap::from_iter(self.entries_under(base, |id| kept.pop_front_if(|it| *it == id).is_some()));
        let written = new.into_iter().filter(|(key, value)| old.remove(key) != Some(value));
        changes.extend(written.map(|(key, value)| (key.into(), Some(value.into()))));
        changes.extend(old.into_keys().map(|key| (key.into(), None)));
    }

    /// The entries under `top` in order, without the subtrees that are skipped. A fork has been through the rest, so it is in memory.
    fn entries_under(&self, top: Root, mut is_skipped: impl FnMut(NodeId) -> bool) -> Vec<Entry<'_>> {
        let (mut pending, mut entries) = (Vec::from_iter(top), Vec::new());
        while let Some(id) = pending.pop() {
            match self.nodes.branch(id) {
                _ if is_skipped(id) => {}
                Some(branch) => pending.extend(branch.children.into_iter().rev()),
                None => entries.extend(self.nodes.leaf(id).entries()),
            }
        }
        entries
    }
}

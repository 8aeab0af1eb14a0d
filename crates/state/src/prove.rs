//! Making a witness: mark the nodes that it must show, then write them out in order.

use std::cell::Cell;
use std::ops::ControlFlow;

use crate::Error;
use crate::arena::{Arena, Body, NodeId, Show};
use crate::trie::{Root, Step, Trie};
use crate::wire::{self, Tip, tag};

/// A branch, and the hash of the side not taken.
const STEP_BYTES: usize = 3 + 33;

impl Trie {
    pub(crate) fn witness(
        &mut self,
        root: Root,
        ranges: &[(&[u8], &[u8])],
        bytes_max: usize,
        entry_bytes_min: usize,
        is_enough: &dyn Fn(usize, usize, usize) -> bool,
    ) -> Result<Vec<u8>, Error> {
        let Some(root) = root else { return Ok(vec![tag::EMPTY]) };
        let bytes = Cell::new(0);
        let marked = self.mark(root, ranges, &bytes, bytes_max, entry_bytes_min, is_enough);
        // Writing clears the marks, so it is needed after a failure too.
        let witness = write_marked(&mut self.nodes, &mut self.unwritten, root, bytes.get());
        marked.map(|()| witness)
    }

    fn mark(
        &mut self,
        root: NodeId,
        ranges: &[(&[u8], &[u8])],
        bytes: &Cell<usize>,
        bytes_max: usize,
        entry_bytes_min: usize,
        is_enough: &dyn Fn(usize, usize, usize) -> bool,
    ) -> Result<(), Error> {
        let entry_bytes = Cell::new(0);
        let is_full = || bytes.get() >= bytes_max && entry_bytes.get() >= entry_bytes_min;
        // A witness shows at least one key, even if nothing is asked.
        let nothing = [(&[][..], &[][..])];
        for (number, &(start, end)) in if ranges.is_empty() { &nothing } else { ranges }.iter().enumerate() {
            let shown = Cell::new((0, 0));
            let pass = |nodes: &mut Arena, path: &[Step], leaf| {
                for id in path.iter().map(|step| step.id).chain([leaf]) {
                    bytes.set(bytes.get() + show(nodes, id, Show::Keys));
                }
            };
            let visit = |nodes: &mut Arena, leaf| {
                let inside = nodes.leaf(leaf).entries().skip_while(|(key, _)| *key < start);
                let sizes =
                    inside.take_while(|(key, _)| *key < end).map(|(key, value)| key.len() + value.len());
                let (count, size) = sizes.fold((0, 0), |(count, sum), size| (count + 1, sum + size));
                if count == 0 {
                    return ControlFlow::Continue(());
                }
                shown.update(|(entries, bytes)| (entries + count, bytes + size));
                entry_bytes.set(entry_bytes.get() + size);
                bytes.set(bytes.get() + show(nodes, leaf, Show::Values));
                let is_done = is_full() || is_enough(number, shown.get().0, shown.get().1);
                if is_done { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            };
            self.walk(root, (start, end), pass, visit)?;
            if is_full() && start < end {
                break;
            }
        }
        Ok(())
    }
}

/// Marks a node, and returns about how many bytes that adds to the witness.
fn show(nodes: &mut Arena, id: NodeId, show: Show) -> usize {
    let node = &mut nodes[id];
    if node.show >= show {
        return 0;
    }
    node.show = show;
    match (node.leaf().map(Tip::whole), show) {
        (Some(Tip::Bucket(run)), Show::Keys) => 3 + run.len(),
        (Some(Tip::Blob((key, _))), Show::Keys) => 35 + key.len(),
        (Some(Tip::Blob((_, value))), _) => value.len(),
        (Some(_), _) => 0,
        (None, _) => STEP_BYTES,
    }
}

fn write_marked(nodes: &mut Arena, pending: &mut Vec<NodeId>, root: NodeId, bytes: usize) -> Vec<u8> {
    let mut out = Vec::with_capacity(bytes);
    pending.push(root);
    while let Some(id) = pending.pop() {
        let node = &mut nodes[id];
        let show = node.show;
        if show == Show::Hash {
            Tip::Pruned(node.hash).write(&mut out);
            continue;
        }
        node.show = Show::Hash;
        match &node.body {
            Body::Branch(branch) => {
                wire::write_branch(branch.position, &mut out);
                pending.extend(branch.children.iter().rev());
            }
            Body::Leaf(leaf) if show == Show::Keys && leaf.run().is_none() => {
                Tip::BlobKey(leaf.first_key(), leaf.value_hash()).write(&mut out);
            }
            Body::Leaf(leaf) => Tip::whole(leaf).write(&mut out),
            _ => unreachable!("only nodes in memory are marked"),
        }
    }
    out
}

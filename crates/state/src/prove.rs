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
    ) -> Result<Vec<u8>, Error> {
        let Some(root) = root else { return Ok(vec![tag::EMPTY]) };
        let bytes = Cell::new(0);
        let marked = self.mark(root, ranges, &bytes, bytes_max, entry_bytes_min);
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
    ) -> Result<(), Error> {
        let entry_bytes = Cell::new(0);
        let is_full = || bytes.get() >= bytes_max && entry_bytes.get() >= entry_bytes_min;
        // A witness shows at least one key, even if nothing is asked.
        let nothing = [(&[][..], &[][..])];
        for &(start, end) in if ranges.is_empty() { &nothing } else { ranges } {
            let pass = |nodes: &mut Arena, path: &[Step], leaf| {
                for id in path.iter().map(|step| step.id).chain([leaf]) {
                    bytes.set(bytes.get() + show(nodes, id, Show::Keys));
                }
            };
            let visit = |nodes: &mut Arena, leaf| {
                let inside = nodes.leaf(leaf).entries().skip_while(|(key, _)| *key < start);
                let sizes =
                    inside.take_while(|(key, _)| *key < end).map(|(key, value)| key.len() + value.len());
                let Some(size) = sizes.reduce(|a, b| a + b) else { return ControlFlow::Continue(()) };
                entry_bytes.set(entry_bytes.get() + size);
                bytes.set(bytes.get() + show(nodes, leaf, Show::Values));
                if is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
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

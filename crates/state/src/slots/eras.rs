//! Freeing what has been evicted, while readers that take no lock may still have it.
//!
//! Readers leave in *eras*. A reader holds a count on the era in which it came. The owner ends an era under the lock by which
//! readers come, so no later reader can find what was retired before that.
//!
//! A reader may wait for the disk for any length of time, so meanwhile it leaves a list of its *hazards*: the nodes and leaves
//! that it has. It goes on only from those, by links that it reads afterwards, so it never finds anything else that was retired by then.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::fence;
use std::sync::{Arc, Mutex};

use super::{Body, Content, NodeId, Nodes, Slots, Table, leaf_bytes};
use crate::leaf::Leaf;
use crate::lock;
use crate::store::Segments;

/// An era ends when this much has been retired in it.
const ERA_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Era {
    /// The files that its readers take cold nodes from.
    segments: Arc<Segments>,
    /// The hazards of its readers that are waiting for the disk, by the addresses of their pins.
    waiting: Mutex<BTreeMap<usize, Hazards>>,
}

/// All that a reader has found in the table. A node is kept by its parent, so they include every node on the way to it.
#[derive(Default)]
pub(crate) struct Hazards {
    ids: Vec<NodeId>,
    /// Their addresses.
    leaves: Vec<u64>,
}

impl Hazards {
    /// With room for one path.
    pub(crate) fn new() -> Self {
        Self { ids: Vec::with_capacity(64), leaves: Vec::new() }
    }

    #[inline]
    pub(crate) fn add_node(&mut self, id: NodeId) {
        self.ids.push(id);
    }

    #[inline]
    pub(crate) fn add_leaf(&mut self, leaf: Leaf) {
        self.leaves.push(leaf.bytes().as_ptr().addr() as u64);
    }
}

impl Era {
    /// Shows `visit` the hazards of an ended era's readers, if all of those are waiting, and returns whether they are.
    fn visit_hazards(self: &Arc<Self>, visit: impl FnMut(&Hazards)) -> bool {
        let waiting = lock(&self.waiting);
        // The owner has one count, and under the lock no waiting reader can give up its own.
        let are_all_waiting = Arc::strong_count(self) == 1 + waiting.len();
        // The readers that have left did so before anything is freed.
        fence(Acquire);
        waiting.values().filter(|_| are_all_waiting).for_each(visit);
        are_all_waiting
    }
}

impl Table {
    /// Keeps whatever is read through the result from being freed. The caller must hold the version that it reads.
    pub(crate) fn pin(&self) -> Pin<'_> {
        Pin { nodes: Nodes(self), era: lock(&self.era).clone() }
    }
}

/// A reader's stay in the table.
pub(crate) struct Pin<'a> {
    nodes: Nodes<'a>,
    era: Arc<Era>,
}

impl Pin<'_> {
    pub(crate) fn nodes(&self) -> Nodes<'_> {
        self.nodes
    }

    pub(crate) fn segments(&self) -> &Segments {
        &self.era.segments
    }

    /// Runs `read`, which must not use the table. Of what was found through this pin before, only `hazards` may be used afterwards.
    pub(crate) fn wait_for_disk<T>(&self, hazards: &mut Hazards, read: impl FnOnce(&Segments) -> T) -> T {
        let address = std::ptr::from_ref(self).addr();
        lock(&self.era.waiting).insert(address, std::mem::take(hazards));
        let result = read(self.segments());
        *hazards = lock(&self.era.waiting).remove(&address).expect("only a reader takes its hazards back");
        result
    }

    /// Whether the owner has opened or closed a file since this reader came.
    pub(crate) fn has_old_segments(&self) -> bool {
        !Arc::ptr_eq(&self.era.segments, &lock(&self.nodes.0.era).segments)
    }
}

impl Drop for Pin<'_> {
    /// After a panic in a read, its hazards would pass for those of another reader.
    fn drop(&mut self) {
        if std::thread::panicking() {
            lock(&self.era.waiting).remove(&std::ptr::from_ref(self).addr());
        }
    }
}

pub(super) struct RetiredLeaf {
    link: u64,
    shape: u32,
    memory_bytes: u32,
}

impl RetiredLeaf {
    /// # Safety
    /// No reader may have the leaf any more.
    pub(super) unsafe fn free(self) {
        // SAFETY: the bytes came from `Box::into_raw`, and their slot no longer has them.
        drop(unsafe { Box::from_raw(leaf_bytes(self.link, self.shape)) });
    }
}

#[derive(Default)]
pub(super) struct Retired {
    /// The children of evicted branches, each with the memory that goes with it. Each is still held on its parent's behalf.
    ids: Vec<(NodeId, u32)>,
    leaves: Vec<RetiredLeaf>,
    /// Of both.
    bytes: usize,
    /// What was left when it was last compared with the readers' hazards.
    hazard_bytes: usize,
}

impl Retired {
    /// Frees the leaves, and adds the nodes to `unheld`, except for the `hazards`, which are sorted.
    ///
    /// # Safety
    /// No reader may have any of the others, or be able to find them.
    unsafe fn free_except(&mut self, hazards: &Hazards, unheld: &mut Vec<(NodeId, u32)>) {
        for leaf in self.leaves.extract_if(.., |leaf| hazards.leaves.binary_search(&leaf.link).is_err()) {
            self.bytes -= leaf.memory_bytes as usize;
            // SAFETY: the caller's promise.
            unsafe { leaf.free() };
        }
        let free = self.ids.extract_if(.., |(id, _)| hazards.ids.binary_search(id).is_err());
        unheld.extend(free.inspect(|(_, bytes)| self.bytes -= *bytes as usize));
        self.hazard_bytes = self.bytes;
    }
}

impl Slots {
    /// Makes a node cold, and retires its leaf, or its children, which take so much memory each.
    pub(crate) fn evict(&mut self, id: NodeId, child_bytes: [u32; 2]) {
        if let Body::Branch(branch) = self.body(id) {
            self.retired.ids.extend(branch.children.into_iter().zip(child_bytes));
            self.retired.bytes += (child_bytes[0] + child_bytes[1]) as usize;
        }
        self.retire_leaf(id);
        self.table.slot(id).link.store(0, Release);
    }

    /// Replaces a leaf that is in memory by a copy, and retires the original.
    pub(crate) fn reallocate(&mut self, id: NodeId) {
        if let Body::Leaf(leaf) = self.body(id) {
            let copy = leaf.to_owned_leaf();
            self.retire_leaf(id);
            self.store(id, Content::Leaf(copy));
        }
    }

    fn retire_leaf(&mut self, id: NodeId) {
        let slot = self.table.slot(id);
        if let Body::Leaf(leaf) = slot.body() {
            let (link, shape) = (slot.link.load(Relaxed), slot.shape.load(Relaxed));
            self.retired.leaves.push(RetiredLeaf { link, shape, memory_bytes: leaf.memory_bytes() as u32 });
            self.retired.bytes += leaf.memory_bytes();
        }
    }

    /// Frees what no reader can have any more, if enough has been retired, and adds the retired children to `unheld`. Readers that
    /// wait for the disk keep their hazards, and at most `delayed_bytes_max` more.
    pub(crate) fn reclaim(&mut self, delayed_bytes_max: usize, unheld: &mut Vec<(NodeId, u32)>) {
        if self.retired.bytes >= ERA_BYTES {
            self.end_era(None);
            self.reclaim_beside_waiting_readers(delayed_bytes_max, unheld);
        }
        while let Some((_, mut retired)) = self.ended.pop_front_if(|(era, _)| Arc::get_mut(era).is_some()) {
            // SAFETY: the readers of this era have left, and so have those of all earlier ones.
            unsafe { retired.free_except(&Hazards::default(), unheld) };
        }
    }

    /// A long read has many hazards, so they are gathered only if that may free more than `bytes_min`.
    fn reclaim_beside_waiting_readers(&mut self, bytes_min: usize, unheld: &mut Vec<(NodeId, u32)>) {
        let idle = self.ended.iter().take_while(|(era, _)| era.visit_hazards(|_| {}));
        if idle.map(|(_, retired)| retired.bytes - retired.hazard_bytes).sum::<usize>() <= bytes_min {
            return;
        }
        let mut all = Hazards::default();
        let mut gather = |hazards: &Hazards| {
            all.ids.extend(&hazards.ids);
            all.leaves.extend(&hazards.leaves);
        };
        let idle = self.ended.iter().take_while(|(era, _)| era.visit_hazards(&mut gather)).count();
        all.ids.sort_unstable();
        all.leaves.sort_unstable();
        for (_, retired) in self.ended.iter_mut().take(idle) {
            // SAFETY: since this was retired, each reader of this era or an earlier one has left, or has been found waiting.
            unsafe { retired.free_except(&all, unheld) };
        }
        self.ended.retain_mut(|(era, retired)| retired.bytes > 0 || Arc::get_mut(era).is_none());
    }

    /// What has been evicted, and is kept for readers.
    pub(crate) fn delayed_bytes(&self) -> usize {
        self.ended.iter().map(|(_, retired)| retired.bytes).sum()
    }

    /// Gives new readers these files, unless they have the same already.
    pub(crate) fn share_segments(&mut self, segments: &Segments) {
        if !lock(&self.table.era).segments.has_files_of(segments) {
            self.end_era(Some(Arc::new(segments.clone())));
        }
    }

    /// New readers get `segments`, or else the same files as before.
    pub(crate) fn end_era(&mut self, segments: Option<Arc<Segments>>) {
        let mut era = lock(&self.table.era);
        let segments = segments.unwrap_or_else(|| era.segments.clone());
        let next = Arc::new(Era { segments, waiting: Mutex::default() });
        self.ended.push_back((std::mem::replace(&mut *era, next), std::mem::take(&mut self.retired)));
    }
}

impl Drop for Slots {
    fn drop(&mut self) {
        let retired = self.ended.iter_mut().map(|(_, retired)| retired).chain([&mut self.retired]);
        lock(&self.table.left_over).extend(retired.flat_map(|retired| retired.leaves.drain(..)));
    }
}

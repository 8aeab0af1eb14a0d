//! What the owner of a table, or a thread that it lends work to, does with slots. The rules that it cites are in [`super`].

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};

use prefetch_index::prefetch_index;
use tess_crypto::Hash;

use super::eras::{Era, Retired};
use super::ids::{CHUNKS, GROWTH_NODES, NodeId, chunk_nodes, first_index_of};
use super::leaves::VacantBlocks;
use super::vacancies::GROUP_BLOCKS;
use super::{BRANCH, HAS_PLACE, HAS_RANGE, IS_ON_TRIAL, LEAF, MISSING, NODE_BYTES, SAVED, VACANT};
use super::{Body, Branch, Content, Nodes, Slot, Stamp, Storage, Table, pages};
use crate::arena::Accounts;
use crate::eviction::Mark;
use crate::fork::WriterId;
use crate::leaf::LeafMut;
use crate::store::{Place, Stored, TwigRange};
use crate::{Entry, VersionNumber, lock};

/// A writer takes about so many vacant slots at a time.
const TAKEN_NODES: usize = 512;

#[derive(Clone, Copy, Default)]
struct Chunk(*const Slot);

// SAFETY: it points into the table that its `Slots` holds. The rules cover `hash` and `accounts`, and the rest is atomic.
unsafe impl Send for Chunk {}
// SAFETY: as above.
unsafe impl Sync for Chunk {}

/// A writer's side of a table.
#[derive(Default)]
pub(crate) struct Slots {
    pub(super) table: Arc<Table>,
    /// A plain copy of the table's, which the compiler need not load again for each use of a node. It may lack the newest.
    chunks: [Chunk; CHUNKS],
    pub(super) blocks: VacantBlocks,
    pub(super) retired: Retired,
    /// The eras that still had readers when they were last looked at, oldest first.
    pub(super) ended: VecDeque<(Arc<Era>, Retired)>,
}

impl Slots {
    /// For another thread, which must keep rules 3 and 4.
    pub(crate) fn share(&self) -> Self {
        let (table, chunks) = (self.table.clone(), self.chunks);
        Self {
            table,
            chunks,
            blocks: VacantBlocks::default(),
            retired: Retired::default(),
            ended: VecDeque::new(),
        }
    }

    #[inline(always)]
    pub(super) fn slot(&self, id: NodeId) -> &Slot {
        debug_assert!(id.0 < self.table.end.load(Relaxed));
        let Chunk(chunk) = self.chunks[id.chunk()];
        // SAFETY: as in `Table::slot`.
        if chunk.is_null() { self.table.slot(id) } else { unsafe { &*chunk.add(id.offset()) } }
    }

    #[inline(always)]
    pub(crate) fn body(&self, id: NodeId) -> Body<'_> {
        self.slot(id).body()
    }

    #[inline(always)]
    pub(crate) fn hash(&self, id: NodeId) -> Hash {
        // SAFETY: by rules 1 and 4 no other thread is writing it.
        unsafe { *self.slot(id).hash.get() }
    }

    #[inline(always)]
    pub(crate) fn prefetch(&self, id: NodeId) {
        prefetch_index(std::slice::from_ref(self.slot(id)), 0);
    }

    pub(crate) fn table(&self) -> &Arc<Table> {
        &self.table
    }

    #[inline]
    pub(crate) fn nodes(&self) -> Nodes<'_> {
        Nodes(&self.table)
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.table.ids()
    }

    pub(crate) fn capacity(&self) -> usize {
        NodeId(self.table.end.load(Relaxed)).index()
    }

    /// Adds at least one vacant slot to the empty `vacant`, the lowest last.
    #[cold]
    pub(crate) fn take_vacant(&mut self, vacant: &mut Vec<NodeId>) {
        let mut shared = lock(&self.table.vacant);
        if shared.lowest().is_none() {
            self.table.grow();
            shared.grow(GROWTH_NODES as usize / GROUP_BLOCKS);
        }
        shared.take(TAKEN_NODES, |first, offsets| {
            let NodeId(first) = NodeId::at_index(first);
            vacant.extend(offsets.map(|offset| NodeId(first + offset as u32)));
        });
        drop(shared);
        vacant.reverse();
        self.chunks = self.table.chunks.each_ref().map(|chunk| Chunk(chunk.load(Relaxed)));
    }

    /// Lets any writer take these slots, and this one's vacant blocks.
    pub(crate) fn return_vacant(&mut self, vacant: &mut Vec<NodeId>) {
        self.blocks.put_back(&self.table.leaves);
        let mut shared = lock(&self.table.vacant);
        vacant.drain(..).for_each(|id| shared.put_back(id.index()));
    }

    /// The memory of this writer's vacant blocks.
    pub(crate) fn vacant_block_bytes(&self) -> usize {
        self.blocks.bytes()
    }

    /// The memory of the vacant slots and blocks that no writer has.
    pub(crate) fn surplus_bytes(&self) -> usize {
        lock(&self.table.vacant).surplus() * NODE_BYTES + lock(&self.table.leaves).surplus_bytes()
    }

    /// Chooses the leaves that [`Self::move_leaves_down`] will move.
    pub(crate) fn begin_lap(&mut self) {
        lock(&self.table.leaves).begin_lap();
    }

    /// Moves the leaves of so many slots into lower blocks, where those are vacant. No node may be fresh. It returns the next slot, if any.
    pub(crate) fn move_leaves_down(&mut self, first: NodeId, slots: usize) -> Option<NodeId> {
        let mut ids = self.table.ids_from(first);
        for id in ids.by_ref().take(slots) {
            if self.slot(id).leaf_bytes().is_some_and(|leaf| lock(&self.table.leaves).should_move(leaf)) {
                self.reallocate(id);
            }
        }
        ids.next()
    }

    /// Gives the system the memory of each group of slots or blocks that is wholly vacant, and that no writer has.
    pub(crate) fn give_back_vacant(&mut self) {
        lock(&self.table.leaves).give_back_vacant();
        let mut shared = lock(&self.table.vacant);
        for chunk in (0..CHUNKS).take_while(|chunk| first_index_of(*chunk) < self.capacity()) {
            let (first, array) = (first_index_of(chunk), self.table.chunks[chunk].load(Relaxed).cast());
            let parts =
                [(0, size_of::<Slot>()), (chunk_nodes(chunk) * size_of::<Slot>(), size_of::<Storage>())];
            for slots in shared.give_back(first..first_index_of(chunk + 1)) {
                for (start, each) in parts {
                    let bytes = start + (slots.start - first) * each..start + (slots.end - first) * each;
                    // SAFETY: a vacant slot owns nothing, and stays vacant as zeros. None can be taken while the lock is held.
                    unsafe { pages::give_back(array, bytes) };
                }
            }
        }
    }

    /// `None` unless the node is fresh.
    #[inline(always)]
    pub(crate) fn stamp(&self, id: NodeId) -> Option<Stamp> {
        let slot = self.slot(id);
        let word = slot.is_fresh.load(Relaxed).then(|| slot.record.load(Relaxed))?;
        Some(Stamp { writer: WriterId((word >> 32) as u32), original: NodeId(word as u32) })
    }

    #[inline(always)]
    pub(crate) fn set_stamp(&mut self, id: NodeId, stamp: Option<Stamp>) {
        let slot = self.slot(id);
        if let Some(Stamp { writer, original }) = stamp {
            slot.record.store(u64::from(writer.0) << 32 | u64::from(original.0), Relaxed);
        }
        slot.is_fresh.store(stamp.is_some(), Relaxed);
    }

    #[inline]
    pub(crate) fn accounts(&self, id: NodeId) -> &Accounts {
        // SAFETY: by rules 3 and 4 only `self` reaches them, so its borrows decide.
        unsafe { &*self.slot(id).accounts.get() }
    }

    #[inline]
    pub(crate) fn accounts_mut(&mut self, id: NodeId) -> &mut Accounts {
        // SAFETY: as above.
        unsafe { &mut *self.slot(id).accounts.get() }
    }

    /// Of a node that is not shared.
    #[inline]
    pub(crate) fn set_hash(&mut self, id: NodeId, hash: Hash) {
        // SAFETY: rule 1.
        unsafe { *self.slot(id).hash.get() = hash }
    }

    /// Of a node that is not shared.
    #[inline]
    pub(crate) fn leaf_mut(&mut self, id: NodeId) -> Option<LeafMut<'_>> {
        // SAFETY: by rule 1 no reader has the bytes, and the owner's other borrows have ended.
        self.slot(id).leaf_bytes().map(|bytes| LeafMut::new(unsafe { &mut *bytes }))
    }

    /// Fills a vacant slot, relinks a branch that is not shared, or gives a cold node the content that its hash stands for.
    #[inline(always)]
    pub(crate) fn store(&mut self, id: NodeId, content: Content) {
        let (shape, link) = match content {
            // A branch's children differ, so they are not both zero.
            Content::Branch(Branch { position, children: [left, right] }) => {
                (BRANCH | u32::from(position.number()), u64::from(right.0) << 32 | u64::from(left.0))
            }
            Content::Leaf(leaf) => {
                let bytes = self.blocks.keep(&self.table.leaves, leaf);
                (LEAF | bytes.len() as u32, bytes.expose_provenance() as u64)
            }
        };
        self.slot(id).store(shape, link);
    }

    /// Fills a vacant slot with a copy of the bucket `old`, in which `entry` takes the place of some bytes of entries.
    #[inline(always)]
    pub(crate) fn store_spliced(&mut self, id: NodeId, old: NodeId, replaced: Range<usize>, entry: Entry) {
        let Body::Leaf(old) = self.table.slot(old).body() else { unreachable!("the bucket is in memory") };
        let bytes =
            old.splice(replaced, entry, |parts, length| self.blocks.join(&self.table.leaves, parts, length));
        self.slot(id).store(LEAF | bytes.len() as u32, bytes.expose_provenance() as u64);
    }

    /// Fills a vacant slot with a node that is on disk, or missing.
    pub(crate) fn store_cold(&mut self, id: NodeId, stored: Stored) {
        let shape = match stored {
            Stored::At(Place::MISSING) => MISSING,
            _ if stored.is_leaf() => LEAF,
            _ => BRANCH,
        };
        self.slot(id).shape.store(shape, Relaxed);
        match stored {
            Stored::At(place) => self.set_place(id, place),
            Stored::In(TwigRange { twig, bounds }) => {
                let storage = self.table.storage(id);
                // SAFETY: no reader has a vacant slot.
                unsafe { (*storage.twig.get(), *storage.bounds.get()) = (Some(twig), bounds) };
                self.slot(id).status.store(SAVED | HAS_RANGE, Release);
            }
        }
    }

    #[inline]
    pub(crate) fn is_saved(&self, id: NodeId) -> bool {
        self.slot(id).status.load(Relaxed) & SAVED != 0
    }

    #[inline]
    pub(crate) fn has_place(&self, id: NodeId) -> bool {
        self.slot(id).status.load(Relaxed) & HAS_PLACE != 0
    }

    /// Whether it can be loaded by itself, once it has been evicted.
    #[inline]
    pub(crate) fn is_stored(&self, id: NodeId) -> bool {
        self.slot(id).status.load(Relaxed) & (HAS_PLACE | HAS_RANGE) != 0
    }

    /// Of a node that has none. Readers must have been given the record's file.
    #[inline]
    pub(crate) fn set_place(&mut self, id: NodeId, place: Place) {
        let (slot, (low, high)) = (self.slot(id), place.to_words());
        slot.record.store(low, Relaxed);
        self.table.storage(id).place.store(high, Relaxed);
        slot.status.store(slot.status.load(Relaxed) | SAVED | HAS_PLACE, Release);
    }

    /// Of a node that is unsaved.
    #[inline]
    pub(crate) fn set_inner(&mut self, id: NodeId) {
        self.slot(id).status.store(SAVED, Relaxed);
    }

    /// Of a node that is not shared.
    #[inline(always)]
    pub(crate) fn set_unsaved(&mut self, id: NodeId) {
        let status = &self.slot(id).status;
        if status.load(Relaxed) & HAS_RANGE != 0 {
            // SAFETY: rule 1.
            unsafe { *self.table.storage(id).twig.get() = None };
        }
        status.store(0, Relaxed);
    }

    /// Of a saved leaf that is being loaded.
    pub(crate) fn set_on_trial(&mut self, id: NodeId, is_on_trial: bool) {
        let status = &self.slot(id).status;
        status
            .store(status.load(Relaxed) & !IS_ON_TRIAL | if is_on_trial { IS_ON_TRIAL } else { 0 }, Release);
    }

    /// The mark for a fresh leaf that replaces this one. Reading a row from the disk and writing it count as one use.
    #[inline]
    pub(crate) fn mark_of_successor(&self, id: NodeId, newest: VersionNumber) -> Mark {
        let mark = Mark(self.slot(id).mark.load(Relaxed));
        if mark.outlasts(newest + 1) {
            return mark;
        }
        let is_on_trial = self.slot(id).status.load(Relaxed) & IS_ON_TRIAL != 0;
        if is_on_trial { Mark::NONE } else { Mark::USED }
    }

    /// Whether the node is to stay, if `newest` is the newest version. Only a reservation outlasts the question.
    #[inline]
    pub(crate) fn take_mark(&mut self, id: NodeId, newest: Option<VersionNumber>) -> bool {
        let mark = &self.slot(id).mark;
        let old = Mark(mark.load(Relaxed));
        newest.is_some_and(|newest| old.outlasts(newest)) || {
            mark.store(Mark::NONE.0, Relaxed);
            old == Mark::USED
        }
    }

    /// Empties the slot of a node that is not shared, and returns its branch, if it had one in memory.
    #[inline(always)]
    pub(crate) fn vacate(&mut self, id: NodeId) -> Option<Branch> {
        self.set_unsaved(id);
        let branch = if let Body::Branch(branch) = self.body(id) { Some(branch) } else { None };
        if let Some(leaf) = self.slot(id).leaf_bytes() {
            // SAFETY: by rule 1 no reader has it.
            unsafe { self.blocks.free(leaf) };
        }
        let slot = self.slot(id);
        slot.link.store(0, Relaxed);
        slot.shape.store(VACANT, Relaxed);
        slot.mark.store(Mark::NONE.0, Relaxed);
        slot.is_fresh.store(false, Relaxed);
        branch
    }
}

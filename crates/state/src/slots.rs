//! The memory of the trie's nodes, which many threads use at once. All of the crate's `unsafe` code is here and in the modules below.
//!
//! A node is *shared* while some [`crate::Version`] reaches it. Readers start from the root of a version that they hold, so
//! they meet only shared nodes and those that were shared when they [pinned](Table::pin) the table. The owner keeps two rules:
//!
//! 1. It writes a node's hash or content, or empties its slot, only while the node is not shared. [`crate::arena`] knows
//!    that from the count of holders.
//! 2. It may load, evict or reallocate a shared node, which is one atomic store. What that unlinks is *retired*, and is freed only
//!    once no reader can have it.
//!
//! The owner may lend work to other threads, each with [`Slots`] of its own on the same table:
//!
//! 3. A fork writes only the fresh nodes that it made, which nobody else reaches, and uses no node's accounts. Nothing is
//!    evicted while there are forks.
//! 4. The threads that hash or free one version take disjoint subtrees of it, while the owner waits.

#![allow(unsafe_code)]

mod eras;
mod ids;
mod leaves;
mod pages;
mod vacancies;
mod writer;

use std::alloc::{self, Layout};
use std::cell::UnsafeCell;
use std::ptr;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU8, AtomicU16, AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex};

use prefetch_index::prefetch_index;
use tess_crypto::Hash;

use self::eras::{Era, RetiredLeaf};
pub(crate) use self::eras::{Hazards, Pin};
pub(crate) use self::ids::NodeId;
use self::ids::{CHUNKS, GROWTH_NODES, chunk_nodes};
use self::leaves::{Slabs, VacantBlocks};
use self::vacancies::Vacancies;
pub(crate) use self::writer::Slots;
use crate::arena::Accounts;
use crate::eviction::Mark;
use crate::fork::WriterId;
use crate::leaf::{Leaf, OwnedLeaf};
use crate::position::Position;
use crate::store::{Place, Stored, Twig, TwigRange};
use crate::{VersionNumber, lock};

/// The kinds of [`Slot::shape`]. The bits below them have a branch's position or a leaf's length.
const VACANT: u32 = 0;
const MISSING: u32 = 1 << 30;
const BRANCH: u32 = 2 << 30;
const LEAF: u32 = 3 << 30;
const KIND: u32 = 3 << 30;

/// All of the node is in durable records. One that has neither of the next is *inner*: it leaves memory only with the top of
/// its page or twig.
const SAVED: u8 = 1;
/// It is the top of a page or a twig. A shared node may gain a place, but never loses or changes it.
const HAS_PLACE: u8 = 2;
/// It was loaded from inside a twig. It has that range from when its slot is filled, and for as long as it is shared.
const HAS_RANGE: u8 = 4;
/// A leaf that was read from the disk, and had not been in memory for long before.
const IS_ON_TRIAL: u8 = 8;

/// What a node takes besides its leaf.
pub(crate) const NODE_BYTES: usize = size_of::<Slot>() + size_of::<Storage>();

/// A chunk has its slots, and then their [`Storage`]. Those are apart, because reads and writes of warm nodes never need them.
fn chunk_layout(chunk: usize) -> Layout {
    let bytes = chunk_nodes(chunk) * NODE_BYTES;
    Layout::from_size_align(bytes, pages::PAGE_BYTES).expect("a chunk fits the address space")
}

#[derive(Clone, Copy)]
pub(crate) struct Branch<Id = NodeId> {
    pub(crate) position: Position,
    pub(crate) children: [Id; 2],
}

/// What a slot holds at the moment.
#[derive(Clone, Copy)]
pub(crate) enum Body<'a> {
    Branch(Branch),
    Leaf(Leaf<'a>),
    /// Evicted, with all that is under it.
    Cold,
    /// Not yet downloaded. Only partial tries have these.
    Missing,
    Vacant,
}

/// A node that is in memory.
pub(crate) enum Content {
    Branch(Branch),
    Leaf(OwnedLeaf),
}

/// Who made a fresh node, and from what.
#[derive(Clone, Copy)]
pub(crate) struct Stamp {
    pub(crate) writer: WriterId,
    /// The branch that it is a copy of, or else the node itself.
    pub(crate) original: NodeId,
}

/// All zeros is a vacant slot, here and in [`Storage`]. So the memory of vacant slots can be given back, and they can still be read.
#[derive(Default)]
#[repr(align(64))]
struct Slot {
    hash: UnsafeCell<Hash>,
    /// A branch's children, a leaf's address, or zero if the node is not in memory. It is stored after the rest.
    link: AtomicU64,
    /// Most of a node's [`Place`]. A fresh node has its [`Stamp`] here.
    record: AtomicU64,
    /// A shared node's kind never changes, nor does the rest once the node has been in memory.
    shape: AtomicU32,
    /// Its [`Mark`].
    mark: AtomicU8,
    /// Made since the last commit. It has no hash or accounts yet, and is not counted as a holder of its children.
    is_fresh: AtomicBool,
    /// Any of [`SAVED`], [`HAS_PLACE`], [`HAS_RANGE`] and [`IS_ON_TRIAL`]. It is stored after what those vouch for.
    status: AtomicU8,
    /// Only the owner touches these.
    accounts: UnsafeCell<Accounts>,
}

const _: () = assert!(size_of::<Slot>() == 64);

/// The rest of what says where a node is [`Stored`].
#[derive(Default)]
struct Storage {
    place: AtomicU16,
    bounds: UnsafeCell<[u8; 2]>,
    twig: UnsafeCell<Option<Arc<Twig>>>,
}

impl Slot {
    #[inline(always)]
    fn body(&self) -> Body<'_> {
        let (link, shape) = (self.link.load(Acquire), self.shape.load(Relaxed));
        match shape & KIND {
            BRANCH if link != 0 => Body::Branch(Branch {
                position: Position::from_stored(shape as u16),
                children: [NodeId(link as u32), NodeId((link >> 32) as u32)],
            }),
            // SAFETY: by rule 1 the bytes do not change while they are borrowed, and by rule 2 they are not freed.
            LEAF if link != 0 => Body::Leaf(Leaf::new(unsafe { &*leaf_bytes(link, shape) })),
            BRANCH | LEAF => Body::Cold,
            MISSING => Body::Missing,
            _ => Body::Vacant,
        }
    }

    /// For the owner, the bytes of the slot's leaf, if it has one in memory.
    #[inline]
    fn leaf_bytes(&self) -> Option<*mut [u8]> {
        let (link, shape) = (self.link.load(Relaxed), self.shape.load(Relaxed));
        (link != 0 && shape & KIND == LEAF).then(|| leaf_bytes(link, shape))
    }

    #[inline(always)]
    fn store(&self, shape: u32, link: u64) {
        self.shape.store(shape, Relaxed);
        self.link.store(link, Release);
    }
}

#[inline]
fn leaf_bytes(link: u64, shape: u32) -> *mut [u8] {
    ptr::slice_from_raw_parts_mut(ptr::with_exposed_provenance_mut(link as usize), (shape & !KIND) as usize)
}

/// The slots, in chunks that never move.
#[derive(Default)]
pub(crate) struct Table {
    chunks: [AtomicPtr<Slot>; CHUNKS],
    /// The first slot that has not been initialised.
    end: AtomicU32,
    /// The vacant slots that no writer has taken. The table grows under this lock.
    vacant: Mutex<Vacancies>,
    leaves: Mutex<Slabs>,
    era: Mutex<Arc<Era>>,
    /// The retired leaves that readers still had when the owner was dropped.
    left_over: Mutex<Vec<RetiredLeaf>>,
}

impl Table {
    #[inline]
    fn slot(&self, id: NodeId) -> &Slot {
        debug_assert!(id.0 < self.end.load(Relaxed));
        // SAFETY: `Table::grow` initialises a slot before it gives out the id, and chunks live as long as the table.
        unsafe { &*self.chunks[id.chunk()].load(Relaxed).add(id.offset()) }
    }

    #[inline]
    fn storage_address(&self, id: NodeId) -> *mut Storage {
        let after_slots = self.chunks[id.chunk()].load(Relaxed).wrapping_add(chunk_nodes(id.chunk()));
        after_slots.cast::<Storage>().wrapping_add(id.offset())
    }

    #[inline]
    fn storage(&self, id: NodeId) -> &Storage {
        debug_assert!(id.0 < self.end.load(Relaxed));
        // SAFETY: as in `Table::slot`.
        unsafe { &*self.storage_address(id) }
    }

    /// Adds vacant slots, which are all in one chunk. The caller has locked [`Table::vacant`].
    fn grow(&self) {
        let first = NodeId(self.end.load(Relaxed));
        assert!(first.chunk() < CHUNKS - 1, "the trie has too many nodes in memory");
        let (chunk, layout) = (&self.chunks[first.chunk()], chunk_layout(first.chunk()));
        if first.offset() == 0 {
            chunk.store(pages::allocate(layout).cast(), Relaxed);
        }
        for id in (first.0..first.0 + GROWTH_NODES).map(NodeId) {
            // SAFETY: a chunk's size is a multiple of the growth, and nobody has an id of these slots.
            unsafe {
                chunk.load(Relaxed).add(id.offset()).write(Slot::default());
                self.storage_address(id).write(Storage::default());
            }
        }
        self.end.store(NodeId(first.0 + GROWTH_NODES - 1).next().0, Relaxed);
    }

    fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.ids_from(NodeId::FIRST)
    }

    fn ids_from(&self, first: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        let end = self.end.load(Relaxed);
        std::iter::successors(Some(first), |id| Some(id.next())).take_while(move |id| id.0 < end)
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        let blocks = &mut VacantBlocks::default();
        // SAFETY: the owner and all readers have gone. Each leaf is in one slot or is retired.
        unsafe {
            self.ids().filter_map(|id| self.slot(id).leaf_bytes()).for_each(|leaf| blocks.free(leaf));
            lock(&self.left_over).drain(..).for_each(|leaf| leaf.free(blocks));
            self.ids().for_each(|id| self.storage_address(id).drop_in_place());
            for (chunk, slots) in self.chunks.iter_mut().map(AtomicPtr::get_mut).enumerate() {
                if !slots.is_null() {
                    alloc::dealloc(slots.cast(), chunk_layout(chunk));
                }
            }
        }
    }
}

/// What both the owner and a reader may do. It borrows from [`Slots`] or from a [`Pin`], so no leaf is freed under it.
#[derive(Clone, Copy)]
pub(crate) struct Nodes<'a>(&'a Table);

impl<'a> Nodes<'a> {
    #[inline]
    pub(crate) fn body(self, id: NodeId) -> Body<'a> {
        self.0.slot(id).body()
    }

    #[inline]
    pub(crate) fn hash(self, id: NodeId) -> Hash {
        // SAFETY: rule 1.
        unsafe { *self.0.slot(id).hash.get() }
    }

    /// Tells without reading the disk.
    pub(crate) fn is_leaf(self, id: NodeId) -> bool {
        self.0.slot(id).shape.load(Relaxed) & KIND == LEAF
    }

    #[inline]
    pub(crate) fn is_saved(self, id: NodeId) -> bool {
        self.0.slot(id).status.load(Relaxed) & SAVED != 0
    }

    /// `None` if the node is unsaved or inner. A node that has been found cold is neither.
    #[inline]
    pub(crate) fn stored(self, id: NodeId) -> Option<Stored> {
        let (slot, storage) = (self.0.slot(id), self.0.storage(id));
        let status = slot.status.load(Acquire);
        if status & HAS_PLACE != 0 {
            return Some(Stored::At(Place::from_words(
                slot.record.load(Relaxed),
                storage.place.load(Relaxed),
            )));
        }
        // SAFETY: by rule 1 they are not written while a reader can have the node.
        let range = || unsafe {
            Some(TwigRange { twig: (*storage.twig.get()).clone()?, bounds: *storage.bounds.get() })
        };
        (status & HAS_RANGE != 0).then(range)?.map(Stored::In)
    }

    #[inline]
    pub(crate) fn prefetch_with_place(self, id: NodeId) {
        self.prefetch(id);
        prefetch_index(std::slice::from_ref(self.0.storage(id)), 0);
    }

    /// For the writer of the version after `newest`. It ends a reservation, unless that is for a later block.
    #[inline]
    pub(crate) fn mark_used(self, id: NodeId, newest: VersionNumber) {
        self.mark_unless(id, Mark::USED, |old| old == Mark::USED || old.outlasts(newest + 1));
    }

    /// For a reader.
    #[inline]
    pub(crate) fn mark(self, id: NodeId, mark: Mark) {
        self.mark_unless(id, mark, |old| old.outranks(mark));
    }

    /// A needless store would take the cache line away from every other reader.
    #[inline]
    fn mark_unless(self, id: NodeId, mark: Mark, stays: impl Fn(Mark) -> bool) {
        let old = &self.0.slot(id).mark;
        if !stays(Mark(old.load(Relaxed))) {
            old.store(mark.0, Relaxed);
        }
    }

    #[inline]
    pub(crate) fn prefetch(self, id: NodeId) {
        prefetch_index(std::slice::from_ref(self.0.slot(id)), 0);
    }
}

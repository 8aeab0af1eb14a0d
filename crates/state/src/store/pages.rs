//! The first half of encoding a trie: walking its unsaved nodes, and writing their leaves as pages. Nearly all of a checkpoint's
//! time goes here, so ranges of keys are encoded side by side.
//!
//! It only reads the trie, as any other reader does, and never the disk. It keeps no place in it between two parts: each begins
//! at the root again, and passes by what earlier ones have saved.
//!
//! A range is encoded a *stretch* at a time, into buffers that are used again, since fresh memory can cost more than the encoding.
//! See journal/streamed-checkpoints.md.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tess_crypto::Hash;

use super::in_order::InOrder;
use super::place::{Place, Stored};
use super::record::{PAGE_ROWS_MAX, Record};
use crate::Pool;
use crate::leaf::Leaf;
use crate::position::Position;
use crate::slots::{Body, NodeId, Nodes, Table};

/// With a pool, the trie is cut into about so many ranges for each thread. Most should be one stretch, since no
/// thread gets far ahead of the range that is being written.
const RANGES_PER_THREAD: usize = 256;
/// Pages are written in batches of about so much, by when their leaves have reached the processor's cache.
const BATCH_BYTES: usize = 16 << 10;
/// A stretch ends after about so much of pages, or so many items.
const STRETCH_BYTES: usize = 64 << 10;
const STRETCH_ITEMS: usize = 512;
/// So many stretches may wait to be written, for each thread.
const WAITING_PER_THREAD: usize = 3;
/// A part also ends after so many items, since the owner pauses to note each. Small rows with long paths have many for their bytes.
const PART_ITEMS_MAX: usize = 160_000;

#[derive(Clone, Copy)]
pub(super) struct PageLimits {
    /// The part ends after about so much of pages.
    pub(super) part_bytes: usize,
    /// Neighbouring buckets share a page if they take no more than this together.
    pub(super) page_bytes: usize,
    pub(super) may_pack: bool,
}

/// A node that has no place.
#[derive(Clone, Copy)]
pub(super) struct Node {
    pub(super) id: NodeId,
    pub(super) hash: Hash,
    /// It lies inside a page or a twig that was written earlier.
    pub(super) is_saved: bool,
}

/// The nodes that this part has saved for earlier roots, each with its place unless it is inner. The owner has yet to learn of them.
pub(super) type Earlier = BTreeMap<NodeId, Option<Place>>;

/// The trie's nodes, as they will be once the owner knows what the part has saved so far.
#[derive(Clone, Copy)]
struct Source<'a> {
    nodes: Nodes<'a>,
    earlier: &'a Earlier,
}

impl Source<'_> {
    #[inline]
    fn node(self, id: NodeId) -> Node {
        Node {
            id,
            hash: self.nodes.hash(id),
            is_saved: self.nodes.is_saved(id) || self.earlier.contains_key(&id),
        }
    }

    #[inline]
    fn stored(self, id: NodeId) -> Option<Stored> {
        self.nodes.stored(id).or_else(|| self.earlier.get(&id)?.map(Stored::At))
    }
}

/// One node of a trie that is cut off at its pages. In a list of them, each comes after its children.
pub(super) enum Item {
    /// It is on the disk already.
    Stored(Node, Stored),
    /// With its index in [`Stretch::pages`].
    Page(Node, u32),
    Branch(Node, Position),
    /// It is left for a later part.
    Unfinished,
}

pub(super) struct Page {
    leaves: Range<u32>,
    memory_bytes: u32,
    is_saved: bool,
    /// Its address is counted from the start of its stretch's bytes.
    pub(super) place: Place,
    /// Its first key, in [`Stretch::keys`].
    pub(super) key: Range<u32>,
}

pub(super) struct Stretch {
    pub(super) items: Vec<Item>,
    pub(super) pages: Vec<Page>,
    pub(super) bytes: Vec<u8>,
    pub(super) keys: Vec<u8>,
    /// The unsaved nodes below the tops of its pages.
    pub(super) inner: Vec<NodeId>,
}

impl Default for Stretch {
    /// Growing by doubling would have each thread take the allocator's pages of many sizes.
    fn default() -> Self {
        Self {
            items: Vec::with_capacity(3 * STRETCH_ITEMS),
            pages: Vec::with_capacity(STRETCH_ITEMS / 2),
            bytes: Vec::with_capacity(2 * STRETCH_BYTES),
            keys: Vec::new(),
            inner: Vec::new(),
        }
    }
}

impl Stretch {
    fn clear(&mut self) {
        self.items.clear();
        self.pages.clear();
        self.bytes.clear();
        self.keys.clear();
        self.inner.clear();
    }
}

/// What the threads of one part have made.
#[derive(Default)]
struct Spent {
    page_bytes: AtomicUsize,
    items: AtomicUsize,
}

impl Spent {
    /// Only unsaved pages count, and without any it is never so. Every part therefore brings its checkpoint forward.
    fn is_full(&self, limits: PageLimits) -> bool {
        let bytes = self.page_bytes.load(Relaxed);
        bytes >= limits.part_bytes || (bytes > 0 && self.items.load(Relaxed) >= PART_ITEMS_MAX)
    }
}

#[derive(Clone, Copy)]
enum Visit {
    Enter(NodeId),
    Leave(NodeId, Position),
}

/// Gives `write` stretches whose items make up the trie under `root`, when they are put end to end.
pub(super) fn encode(
    table: &Table,
    (root, earlier): (NodeId, &Earlier),
    limits: PageLimits,
    pool: Option<(&dyn Pool, usize)>,
    write: impl FnMut(&Stretch) -> io::Result<()> + Send,
) -> io::Result<()> {
    let threads = pool.map_or(1, |(_, threads)| threads);
    let ranges = if pool.is_some() { threads * RANGES_PER_THREAD } else { 1 };
    let ranges = cut(Source { nodes: table.pin().nodes(), earlier }, root, ranges);
    let (spent, next) = (&Spent::default(), AtomicUsize::new(0));
    let writer = InOrder::new(threads * WAITING_PER_THREAD, write);
    let take_ranges = || {
        writer.produce(|mut stretch| {
            let taken = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
            for (range, (top, above)) in taken.map_while(|range| Some((range, ranges.get(range)?))) {
                let mut pending = Vec::from_iter(above.iter().rev().copied().chain([Visit::Enter(*top)]));
                while !pending.is_empty() {
                    // Evicted nodes are not freed while the table is pinned, so no pin waits for the disk.
                    let pin = table.pin();
                    let source = Source { nodes: pin.nodes(), earlier };
                    encode_stretch(source, &mut pending, limits, spent, &mut stretch);
                    drop(pin);
                    stretch = writer.hand_in(range, stretch, pending.is_empty())?;
                }
            }
            Some(())
        })
    };
    match pool {
        Some((pool, _)) => pool.run_all((0..threads).map(|_| Box::new(&take_ranges) as _).collect()),
        None => take_ranges(),
    }
    writer.finish()
}

/// Cuts the unsaved top of a trie off. It returns the subtrees below that in order, each with the branches that end with it.
/// Only unsaved nodes are sure to stay in memory, so it opens no others.
fn cut(source: Source, root: NodeId, unsaved_subtrees: usize) -> Vec<(NodeId, Vec<Visit>)> {
    let branch = |id| match source.nodes.body(id) {
        Body::Branch(branch) if !source.node(id).is_saved => Some(branch),
        _ => None,
    };
    let mut subtrees = vec![(root, Vec::new())];
    // A narrow trie would need a pass for each of its levels.
    while (1..unsaved_subtrees).contains(&subtrees.iter().filter(|(id, _)| branch(*id).is_some()).count())
        && subtrees.len() < 4 * unsaved_subtrees
    {
        for (id, mut above) in std::mem::take(&mut subtrees) {
            let Some(branch) = branch(id) else {
                subtrees.push((id, above));
                continue;
            };
            above.insert(0, Visit::Leave(id, branch.position));
            subtrees.extend([(branch.children[0], Vec::new()), (branch.children[1], above)]);
        }
    }
    subtrees
}

/// Goes on with a walk. It pauses only below unsaved branches, since those alone keep their children once the pin has ended.
fn encode_stretch(
    source: Source,
    pending: &mut Vec<Visit>,
    limits: PageLimits,
    spent: &Spent,
    stretch: &mut Stretch,
) {
    stretch.clear();
    let mut walk = StretchEncoder {
        limits,
        spent,
        stretch,
        leaves: Vec::new(),
        complete_pages: 0,
        written_pages: 0,
        unwritten_bytes: 0,
        counted_items: 0,
        is_full: spent.is_full(limits),
    };
    let mut saved_branches = 0;
    while let Some(visit) = pending.pop_if(|_| saved_branches > 0 || !walk.should_pause()) {
        let id = match visit {
            Visit::Enter(id) => id,
            Visit::Leave(id, position) => {
                let node = source.node(id);
                saved_branches -= usize::from(node.is_saved);
                walk.add_branch(node, position);
                continue;
            }
        };
        let node = source.node(id);
        match (source.nodes.body(id), source.stored(id)) {
            (_, Some(stored @ Stored::At(_))) | (Body::Cold, Some(stored)) => {
                walk.add(Item::Stored(node, stored))
            }
            _ if walk.is_full && !node.is_saved => walk.add(Item::Unfinished),
            (Body::Branch(branch), _) => {
                let [left, right] = branch.children;
                branch.children.into_iter().for_each(|child| source.nodes.prefetch_with_place(child));
                pending.extend([Visit::Leave(id, branch.position), Visit::Enter(right), Visit::Enter(left)]);
                saved_branches += usize::from(node.is_saved);
            }
            (Body::Leaf(leaf), _) => walk.add_leaf(node, leaf),
            _ => unreachable!("a node that is stored nowhere stays in memory"),
        }
    }
    walk.complete_pages = walk.stretch.pages.len();
    walk.write_complete_pages();
}

struct StretchEncoder<'a> {
    limits: PageLimits,
    spent: &'a Spent,
    stretch: &'a mut Stretch,
    leaves: Vec<Leaf<'a>>,
    /// So many of the first pages can take in no more leaves, and so many of those have been written.
    complete_pages: usize,
    written_pages: usize,
    unwritten_bytes: usize,
    counted_items: usize,
    is_full: bool,
}

impl<'a> StretchEncoder<'a> {
    /// Whether it is long enough, and ending it would keep no buckets from sharing a page.
    #[inline]
    fn should_pause(&self) -> bool {
        let Stretch { items, pages, bytes, .. } = &*self.stretch;
        (bytes.len() >= STRETCH_BYTES || items.len() >= STRETCH_ITEMS) && self.complete_pages == pages.len()
    }

    /// Adds an item that is no page.
    #[inline]
    fn add(&mut self, item: Item) {
        self.stretch.items.push(item);
        self.complete_pages = self.stretch.pages.len();
    }

    fn add_leaf(&mut self, node: Node, leaf: Leaf<'a>) {
        let (index, bytes) = (self.leaves.len() as u32, leaf.bytes().len());
        leaf.prefetch();
        self.leaves.push(leaf);
        self.stretch.items.push(Item::Page(node, self.stretch.pages.len() as u32));
        let (memory_bytes, is_saved) = (bytes as u32, node.is_saved);
        self.stretch.pages.push(Page {
            leaves: index..index + 1,
            memory_bytes,
            is_saved,
            place: Place::MISSING,
            key: 0..0,
        });
        if bytes > self.limits.page_bytes {
            self.complete_pages = self.stretch.pages.len();
        }
        self.unwritten_bytes += bytes;
        if self.unwritten_bytes >= BATCH_BYTES {
            self.write_complete_pages();
        }
    }

    /// Adds a branch above the last two items, or makes one page of all three.
    fn add_branch(&mut self, node: Node, position: Position) {
        let Stretch { items, pages, inner, .. } = &mut *self.stretch;
        if let [.., Item::Page(left_top, index), Item::Page(right_top, _)] = items[..]
            && let [.., left, right] = &mut pages[self.complete_pages..]
            && (left.memory_bytes + right.memory_bytes) as usize <= self.limits.page_bytes
            && let joined = &self.leaves[left.leaves.start as usize..]
            && joined.iter().all(|leaf| leaf.is_bucket())
            && joined.iter().flat_map(|leaf| leaf.entries()).nth(PAGE_ROWS_MAX).is_none()
        {
            (left.leaves.end, left.is_saved) = (right.leaves.end, node.is_saved);
            left.memory_bytes += right.memory_bytes;
            pages.pop();
            items.truncate(items.len() - 2);
            inner.extend([left_top, right_top].iter().filter(|it| !it.is_saved).map(|it| it.id));
            return items.push(Item::Page(node, index));
        }
        self.add(Item::Branch(node, position));
    }

    fn write_complete_pages(&mut self) {
        let (Stretch { items, pages, bytes, keys, .. }, mut unsaved_bytes) = (&mut *self.stretch, 0);
        for page in &mut pages[self.written_pages..self.complete_pages] {
            let leaves = &self.leaves[page.leaves.start as usize..page.leaves.end as usize];
            let (start, key_start) = (bytes.len(), keys.len() as u32);
            Record::write_page(leaves, self.limits.may_pack, bytes);
            keys.extend_from_slice(leaves[0].first_key());
            page.place = Place::page(start as u64, bytes.len() - start, leaves.len());
            page.key = key_start..keys.len() as u32;
            unsaved_bytes += if page.is_saved { 0 } else { bytes.len() - start };
        }
        self.spent.page_bytes.fetch_add(unsaved_bytes, Relaxed);
        self.spent.items.fetch_add(items.len().saturating_sub(self.counted_items), Relaxed);
        (self.written_pages, self.unwritten_bytes, self.counted_items) =
            (self.complete_pages, 0, items.len());
        self.is_full = self.spent.is_full(self.limits);
    }
}

//! The first half of encoding a trie: walking its unsaved nodes, and writing their leaves as pages. Nearly all of a checkpoint's
//! time goes here, so ranges of keys are encoded side by side.
//!
//! It only reads the trie, as any other reader does, and never the disk. It keeps no place in it between two parts: each begins
//! at the root again, and passes by what earlier ones have saved.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tess_crypto::Hash;

use super::place::{Place, Stored};
use super::record::{PAGE_ROWS_MAX, Record};
use crate::leaf::Leaf;
use crate::position::Position;
use crate::slots::{Body, NodeId, Nodes, Table};
use crate::{Pool, VALUE_BYTES_MAX};

/// With a pool, the trie is cut into about so many ranges for each thread, since their sizes differ.
const RANGES_PER_THREAD: usize = 32;
/// Pages are written in batches of about so much, by when their leaves have reached the processor's cache.
const BATCH_BYTES: usize = 16 << 10;
/// A part also ends once its lists take so much memory. Small rows with long paths make them many times as large as the pages.
const LIST_BYTES_MAX: usize = 16 << 20;
/// About what an item takes, with its share of the other lists and of what the owner is told.
const ITEM_BYTES: usize = size_of::<Item>() + 40;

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
    /// With its index in [`EncodedRange::pages`].
    Page(Node, u32),
    Branch(Node, Position),
    /// It is left for a later part.
    Unfinished,
}

pub(super) struct Page {
    leaves: Range<u32>,
    memory_bytes: u32,
    is_saved: bool,
    /// Its address is counted from the start of its range's bytes.
    pub(super) place: Place,
    /// Its first key, in [`EncodedRange::keys`].
    pub(super) key: Range<u32>,
}

#[derive(Default)]
pub(super) struct EncodedRange {
    pub(super) items: Vec<Item>,
    pub(super) pages: Vec<Page>,
    pub(super) bytes: Vec<u8>,
    pub(super) keys: Vec<u8>,
    /// The unsaved nodes below the tops of its pages.
    pub(super) inner: Vec<NodeId>,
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
        bytes >= limits.part_bytes || (bytes > 0 && self.items.load(Relaxed) * ITEM_BYTES >= LIST_BYTES_MAX)
    }
}

enum Visit {
    Enter(NodeId),
    Leave(NodeId, Position),
}

/// Returns lists of items that make up the trie under `root`, when they are put end to end.
pub(super) fn encode(
    table: &Table,
    (root, earlier): (NodeId, &Earlier),
    limits: PageLimits,
    pool: Option<(&dyn Pool, usize)>,
) -> Vec<EncodedRange> {
    let spent = &Spent::default();
    // Growing by doubling would touch three times the memory.
    let reserved_bytes = if pool.is_some() { 0 } else { limits.part_bytes + 2 * VALUE_BYTES_MAX };
    // Evicted nodes are not freed while the table is pinned, so each range has a pin of its own.
    let encode_range = |top| {
        encode_range(Source { nodes: table.pin().nodes(), earlier }, top, limits, spent, reserved_bytes)
    };
    let Some((pool, threads)) = pool else { return vec![encode_range(root)] };

    let cut = cut(Source { nodes: table.pin().nodes(), earlier }, root, threads * RANGES_PER_THREAD);
    let next = &AtomicUsize::new(0);
    let mut shares = Vec::from_iter((0..threads).map(|_| Vec::new()));
    let tasks = shares.iter_mut().map(|share| {
        let taken = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        let tops = taken.map_while(|index| Some((index, cut.get(index)?.0)));
        Box::new(move || share.extend(tops.map(|(index, top)| (index, encode_range(top)))))
            as Box<dyn FnOnce() + Send>
    });
    pool.run_all(tasks.collect());
    let mut ranges = Vec::from_iter(shares.into_iter().flatten());
    ranges.sort_unstable_by_key(|(index, _)| *index);
    let with_branches = |((_, mut range), (_, above)): ((usize, EncodedRange), (NodeId, Vec<_>))| {
        range.items.extend(above.into_iter().map(|(node, position)| Item::Branch(node, position)));
        range
    };
    ranges.into_iter().zip(cut).map(with_branches).collect()
}

/// Cuts the unsaved top of a trie off. It returns the subtrees below that in order, each with the branches that end with it.
/// Only unsaved nodes are sure to stay in memory, so it opens no others.
fn cut(source: Source, root: NodeId, unsaved_subtrees: usize) -> Vec<(NodeId, Vec<(Node, Position)>)> {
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
            above.insert(0, (source.node(id), branch.position));
            subtrees.extend([(branch.children[0], Vec::new()), (branch.children[1], above)]);
        }
    }
    subtrees
}

fn encode_range(
    source: Source,
    top: NodeId,
    limits: PageLimits,
    spent: &Spent,
    reserved_bytes: usize,
) -> EncodedRange {
    let mut walk = RangeEncoder {
        limits,
        spent,
        range: EncodedRange::default(),
        leaves: Vec::new(),
        complete_pages: 0,
        written_pages: 0,
        unwritten_bytes: 0,
        counted_items: 0,
        is_full: spent.is_full(limits),
    };
    walk.range.bytes.reserve(reserved_bytes);
    let mut pending = vec![Visit::Enter(top)];
    while let Some(visit) = pending.pop() {
        let id = match visit {
            Visit::Enter(id) => id,
            Visit::Leave(id, position) => {
                walk.add_branch(source.node(id), position);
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
            }
            (Body::Leaf(leaf), _) => walk.add_leaf(node, leaf),
            _ => unreachable!("a node that is stored nowhere stays in memory"),
        }
    }
    walk.complete_pages = walk.range.pages.len();
    walk.write_complete_pages();
    walk.range
}

struct RangeEncoder<'a> {
    limits: PageLimits,
    spent: &'a Spent,
    range: EncodedRange,
    leaves: Vec<Leaf<'a>>,
    /// So many of the first pages can take in no more leaves, and so many of those have been written.
    complete_pages: usize,
    written_pages: usize,
    unwritten_bytes: usize,
    counted_items: usize,
    is_full: bool,
}

impl<'a> RangeEncoder<'a> {
    /// Adds an item that is no page.
    #[inline]
    fn add(&mut self, item: Item) {
        self.range.items.push(item);
        self.complete_pages = self.range.pages.len();
    }

    fn add_leaf(&mut self, node: Node, leaf: Leaf<'a>) {
        let (index, bytes) = (self.leaves.len() as u32, leaf.bytes().len());
        leaf.prefetch();
        self.leaves.push(leaf);
        self.range.items.push(Item::Page(node, self.range.pages.len() as u32));
        let (memory_bytes, is_saved) = (bytes as u32, node.is_saved);
        self.range.pages.push(Page {
            leaves: index..index + 1,
            memory_bytes,
            is_saved,
            place: Place::MISSING,
            key: 0..0,
        });
        if bytes > self.limits.page_bytes {
            self.complete_pages = self.range.pages.len();
        }
        self.unwritten_bytes += bytes;
        if self.unwritten_bytes >= BATCH_BYTES {
            self.write_complete_pages();
        }
    }

    /// Adds a branch above the last two items, or makes one page of all three.
    fn add_branch(&mut self, node: Node, position: Position) {
        let EncodedRange { items, pages, inner, .. } = &mut self.range;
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
        let (EncodedRange { items, pages, bytes, keys, .. }, mut unsaved_bytes) = (&mut self.range, 0);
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

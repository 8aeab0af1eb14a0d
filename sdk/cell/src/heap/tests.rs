//! The heap against a model, which is a map of the blocks in use and their contents.

use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;
use core::cell::{Cell, RefCell};

use fastrand::Rng;

use super::{Heap, Memory};

const PAGE: usize = 256;
const END_MAX: usize = 16 * PAGE;

/// Panics at any access outside the heap, or to a word that is not aligned.
struct Bytes {
    start: usize,
    bytes: RefCell<Vec<u8>>,
    loads: Cell<usize>,
}

impl Bytes {
    fn write(&self, at: usize, bytes: &[u8]) {
        assert!(at >= self.start);
        self.bytes.borrow_mut()[at..at + bytes.len()].copy_from_slice(bytes);
    }

    fn read(&self, at: usize, len: usize) -> Vec<u8> {
        assert!(at >= self.start);
        self.bytes.borrow()[at..at + len].to_vec()
    }
}

impl Memory for Bytes {
    fn start(&self) -> usize {
        self.start
    }

    fn end(&self) -> usize {
        self.bytes.borrow().len()
    }

    fn grow_to(&self, end: usize) -> bool {
        assert!(end > self.end());
        if end <= END_MAX {
            self.bytes.borrow_mut().resize(end.next_multiple_of(PAGE), 0xff);
        }
        end <= END_MAX
    }

    fn load(&self, at: usize) -> usize {
        assert!(at.is_multiple_of(4));
        self.loads.set(self.loads.get() + 1);
        u32::from_le_bytes(self.read(at, 4).try_into().unwrap()) as usize
    }

    fn store(&self, at: usize, word: usize) {
        assert!(at.is_multiple_of(4));
        self.write(at, &u32::try_from(word).unwrap().to_le_bytes());
    }

    fn copy(&self, from: usize, to: usize, len: usize) {
        assert!(from.abs_diff(to) >= len);
        self.write(to, &self.read(from, len));
    }
}

fn heap(start: usize) -> Heap<Bytes> {
    Heap::new(Bytes { start, bytes: RefCell::new(vec![0xff; PAGE]), loads: Cell::new(0) })
}

struct Model {
    heap: Heap<Bytes>,
    /// By address: the alignment and the contents.
    blocks: BTreeMap<usize, (usize, Vec<u8>)>,
}

impl Model {
    fn has_room(&self, size: usize, align: usize) -> bool {
        let ends = self.blocks.iter().map(|(block, (_, bytes))| block + bytes.len());
        let starts = self.blocks.keys().copied().chain([END_MAX]);
        let mut gaps = [self.heap.memory.start].into_iter().chain(ends).zip(starts);
        gaps.any(|(from, to)| from.next_multiple_of(align.max(4)) + size <= to)
    }

    fn add(&mut self, block: usize, align: usize, bytes: Vec<u8>) {
        assert!(block.is_multiple_of(align));
        let below = self.blocks.range(..block + bytes.len()).next_back();
        assert!(below.is_none_or(|(other, (_, bytes))| other + bytes.len() <= block), "two blocks overlap");
        self.heap.memory.write(block, &bytes);
        self.blocks.insert(block, (align, bytes));
    }

    fn remove(&mut self, block: usize) -> (usize, Vec<u8>) {
        let (align, bytes) = self.blocks.remove(&block).unwrap();
        assert_eq!(self.heap.memory.read(block, bytes.len()), bytes, "a block in use was written");
        (align, bytes)
    }

    fn free(&mut self, block: usize) {
        let size = self.remove(block).1.len();
        self.heap.dealloc(block, size);
    }

    fn step(&mut self, rng: &mut Rng, size_max: usize) {
        let size_max = [4, 12, size_max][rng.usize(..3)];
        let (size, align) = (rng.usize(1..=size_max), if rng.bool() { 1 } else { 1 << rng.u32(..13) });
        let mut bytes = vec![0; size];
        rng.fill(&mut bytes);
        let chosen = rng.usize(..=self.blocks.len());
        let chosen = self.blocks.keys().nth(chosen).or(self.blocks.keys().next_back()).copied();
        match (rng.u32(..8), chosen) {
            (0..3, Some(block)) => self.free(block),
            (3, Some(block)) => {
                let (align, old) = self.blocks[&block].clone();
                let had_room = self.has_room(size, align);
                self.remove(block);
                let moved = self.heap.realloc(block, old.len(), align, size);
                if moved == 0 {
                    assert!(!had_room && self.heap.memory.read(block, old.len()) == old);
                    return self.add(block, align, old);
                }
                let kept = size.min(old.len());
                assert_eq!(self.heap.memory.read(moved, kept), old[..kept]);
                self.add(moved, align, bytes);
            }
            (4, _) if self.has_room(size, 1) => {
                let value = [None, Some(&bytes[..0]), Some(&bytes), Some(&bytes)][rng.usize(..4)];
                let received = self.heap.receive(|out, room| {
                    // All the room that is offered must be free.
                    self.heap.memory.write(out, &vec![0xee; room]);
                    let value = value?;
                    if value.len() <= room {
                        self.heap.memory.write(out, value);
                    }
                    Some(value.len())
                });
                assert_eq!(
                    received.map(|(block, size)| self.heap.memory.read(block, size)).as_deref(),
                    value
                );
                if let Some((block, 1..)) = received {
                    self.add(block, 1, bytes);
                }
            }
            _ => match self.heap.alloc(size, align) {
                0 => assert!(!self.has_room(size, align), "an allocation failed though there was room"),
                block => self.add(block, align, bytes),
            },
        }
    }
}

#[test]
fn blocks_keep_their_contents_and_are_refused_only_if_there_is_no_room() {
    for seed in 0..300 {
        let mut rng = Rng::with_seed(seed);
        let (start, size_max) = (rng.usize(1..=PAGE), 16 << rng.u32(..9));
        let mut model = Model { heap: heap(start), blocks: BTreeMap::new() };
        (0..3_000).for_each(|_| model.step(&mut rng, size_max));

        let mut left: Vec<_> = model.blocks.keys().copied().collect();
        rng.shuffle(&mut left);
        left.into_iter().for_each(|block| model.free(block));
        let start = start.next_multiple_of(4);
        assert_eq!(model.heap.alloc(END_MAX - start, 1), start, "seed {seed} lost some memory");
    }
}

#[test]
fn no_list_is_walked_until_memory_is_full() {
    let heap = heap(4);
    let blocks: Vec<_> = (0..200).map(|_| heap.alloc(8, 8)).collect();
    blocks.iter().step_by(2).for_each(|block| heap.dealloc(*block, 8));

    while heap.top() + 12 <= END_MAX {
        heap.alloc(12, 4);
    }

    assert_eq!(heap.memory.loads.get(), 0);
}

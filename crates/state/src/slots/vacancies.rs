//! Which blocks of an array are vacant. The lowest are taken first, so the ones in use gather at its start, and the memory of
//! the rest can go back to the system.

use std::ops::Range;

/// Blocks are added, and their memory is given back, in *groups* of so many.
pub(super) const GROUP_BLOCKS: usize = u64::BITS as usize;

/// A set of small numbers.
#[derive(Default)]
pub(super) struct BitSet {
    words: Vec<u64>,
    /// No earlier word has a bit.
    first: usize,
}

impl BitSet {
    #[inline]
    pub(super) fn insert(&mut self, number: usize) {
        let word = number / u64::BITS as usize;
        if word >= self.words.len() {
            self.words.resize(word + 1, 0);
        }
        self.words[word] |= 1 << (number % u64::BITS as usize);
        self.first = self.first.min(word);
    }

    /// It must have been inserted at some time.
    #[inline]
    pub(super) fn remove(&mut self, number: usize) {
        self.words[number / u64::BITS as usize] &= !(1 << (number % u64::BITS as usize));
    }

    #[inline]
    pub(super) fn lowest(&mut self) -> Option<usize> {
        while *self.words.get(self.first)? == 0 {
            self.first += 1;
        }
        Some(self.first * u64::BITS as usize + self.words[self.first].trailing_zeros() as usize)
    }
}

#[derive(Default)]
pub(super) struct Vacancies {
    /// For each group, a bit for each of its vacant blocks.
    groups: Vec<u64>,
    /// The groups that have any, so that a search passes 4,096 blocks in a step.
    with_room: BitSet,
    /// Whether each group has been given back since it was last used, and how many have.
    is_given_back: Vec<bool>,
    given_back: usize,
    taken: usize,
}

impl Vacancies {
    pub(super) fn blocks(&self) -> usize {
        self.groups.len() * GROUP_BLOCKS
    }

    pub(super) fn lowest(&mut self) -> Option<usize> {
        self.with_room
            .lowest()
            .map(|group| group * GROUP_BLOCKS + self.groups[group].trailing_zeros() as usize)
    }

    /// How many blocks have memory, beyond the fewest groups that could hold those which are taken.
    pub(super) fn surplus(&self) -> usize {
        (self.groups.len() - self.given_back - self.taken.div_ceil(GROUP_BLOCKS)) * GROUP_BLOCKS
    }

    /// Adds vacant groups at the end.
    pub(super) fn grow(&mut self, groups: usize) {
        let added = self.groups.len()..self.groups.len() + groups;
        self.groups.resize(added.end, u64::MAX);
        self.is_given_back.resize(added.end, false);
        added.for_each(|group| self.with_room.insert(group));
    }

    #[inline]
    pub(super) fn put_back(&mut self, block: usize) {
        let (group, bit) = (block / GROUP_BLOCKS, 1 << (block % GROUP_BLOCKS));
        assert!(self.groups[group] & bit == 0, "a block is freed twice");
        self.groups[group] |= bit;
        self.taken -= 1;
        self.with_room.insert(group);
    }

    /// Takes all vacant blocks of the lowest groups, until it has `count` or more, or none is left. For each group, `visit` gets
    /// the group's first block and the offsets of those that were taken.
    #[inline]
    pub(super) fn take(&mut self, count: usize, mut visit: impl FnMut(usize, Offsets)) {
        let enough = self.taken + count;
        while let Some(group) = self.with_room.lowest().filter(|_| self.taken < enough) {
            visit(group * GROUP_BLOCKS, Offsets(self.take_of_group(group, u64::MAX)));
        }
    }

    /// There must be one.
    pub(super) fn take_lowest(&mut self) -> usize {
        let block = self.lowest().expect("a block is vacant");
        self.take_of_group(block / GROUP_BLOCKS, 1 << (block % GROUP_BLOCKS));
        block
    }

    /// Returns those of the `wanted` blocks that were vacant.
    #[inline]
    fn take_of_group(&mut self, group: usize, wanted: u64) -> u64 {
        let vacant = self.groups[group];
        if vacant == u64::MAX {
            self.given_back -= usize::from(std::mem::take(&mut self.is_given_back[group]));
        }
        self.groups[group] &= !wanted;
        if self.groups[group] == 0 {
            self.with_room.remove(group);
        }
        self.taken += (vacant & wanted).count_ones() as usize;
        vacant & wanted
    }

    /// Returns the longest ranges of `blocks` whose groups are wholly vacant, where any of them still has memory. The caller
    /// must give that back before a block is taken.
    pub(super) fn give_back(&mut self, blocks: Range<usize>) -> Vec<Range<usize>> {
        let (mut start, mut ranges) = (blocks.start / GROUP_BLOCKS, Vec::new());
        let end = self.groups.len().min(blocks.end / GROUP_BLOCKS);
        for run in self.groups[start..end].chunk_by(|a, b| (*a == u64::MAX) == (*b == u64::MAX)) {
            let flags = &mut self.is_given_back[start..start + run.len()];
            let with_memory = flags.iter().filter(|is_given_back| !**is_given_back).count();
            if run[0] == u64::MAX && with_memory > 0 {
                flags.fill(true);
                self.given_back += with_memory;
                ranges.push(start * GROUP_BLOCKS..(start + run.len()) * GROUP_BLOCKS);
            }
            start += run.len();
        }
        ranges
    }
}

/// Blocks within one group, lowest first.
pub(super) struct Offsets(pub(super) u64);

impl Iterator for Offsets {
    type Item = usize;

    #[inline]
    fn next(&mut self) -> Option<usize> {
        let offset = (self.0 != 0).then(|| self.0.trailing_zeros() as usize)?;
        self.0 &= self.0 - 1;
        Some(offset)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use fastrand::Rng;

    use super::*;

    /// Takes and frees blocks at random, beside a model. It adds some whenever fewer than `vacant_min` are vacant, and returns
    /// how many there are in the end, and how often a taker got fewer than it asked for.
    fn compare_with_a_model(vacant_min: usize) -> (usize, usize) {
        let (rng, mut vacancies) = (&mut Rng::with_seed(1), Vacancies::default());
        let (mut vacant, mut taken, mut with_memory) = (BTreeSet::new(), Vec::new(), BTreeSet::new());
        let mut shortages = 0;
        for round in 0..2_000 {
            assert_eq!(vacancies.lowest(), vacant.first().copied());
            if vacant.len() < vacant_min {
                let first = vacancies.blocks();
                vacancies.grow(3);
                vacant.extend(first..vacancies.blocks());
                with_memory.extend(first / GROUP_BLOCKS..vacancies.blocks() / GROUP_BLOCKS);
            }
            let (count, before) = (rng.usize(..150), taken.len());
            vacancies.take(count, |first, offsets| {
                with_memory.insert(first / GROUP_BLOCKS);
                for block in offsets.map(|offset| first + offset) {
                    assert_eq!(vacant.pop_first(), Some(block));
                    taken.push(block);
                }
            });
            assert_eq!(vacancies.lowest(), vacant.first().copied());
            if taken.len() < before + count {
                assert_eq!(vacancies.lowest(), None);
                shortages += 1;
            }
            for _ in 0..rng.usize(..=taken.len().min(if round / 500 % 2 == 0 { 60 } else { 400 })) {
                let block = taken.swap_remove(rng.usize(..taken.len()));
                vacancies.put_back(block);
                vacant.insert(block);
            }
            if round % 20 == 0 {
                for block in vacancies.give_back(0..usize::MAX).into_iter().flatten() {
                    assert!(vacant.contains(&block));
                    with_memory.remove(&(block / GROUP_BLOCKS));
                }
                assert_eq!(with_memory, taken.iter().map(|block| block / GROUP_BLOCKS).collect());
            }
            assert_eq!(
                vacancies.surplus() / GROUP_BLOCKS,
                with_memory.len() - taken.len().div_ceil(GROUP_BLOCKS)
            );
        }
        (vacancies.blocks(), shortages)
    }

    #[test]
    fn the_lowest_blocks_are_taken_and_only_vacant_ones_are_given_back() {
        let (blocks, _) = compare_with_a_model(150);
        assert!(blocks > 2 * GROUP_BLOCKS * GROUP_BLOCKS, "the set of groups never had three words");
    }

    #[test]
    fn a_taker_gets_what_is_left_when_the_blocks_run_out() {
        let (_, shortages) = compare_with_a_model(1);
        assert!(shortages > 100, "{shortages}");
    }
}

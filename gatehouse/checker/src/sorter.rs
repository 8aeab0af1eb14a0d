//! An external merge sort, so that a check can see a record in the order that it needs without holding it in memory.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::mem;
use std::ops::Range;

use anyhow::Result;
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::spill::Spill;

/// Values are dealt by their group into this many shards, each of which is sorted by itself and has a thread.
pub(crate) const SHARDS: usize = 8;
/// A writer holds this much before it sorts it and puts it on disk.
const WRITER_BYTES: usize = 4 << 20;
/// The sorted runs of one shard share this much while they are merged, though each has enough for a disk to be read at a fair rate.
const MERGE_BYTES: usize = 2 << 20;
const RUN_BYTES_MIN: usize = 16 << 10;

pub(crate) trait Sortable: Serialize + DeserializeOwned {
    type Key: Ord;

    /// Values of one group come out together, in the order of their keys.
    fn group(&self) -> u64;
    fn key(&self) -> Self::Key;
}

pub(crate) struct Sorter<'a, T> {
    spill: &'a Spill,
    runs: Mutex<[Vec<Range<u64>>; SHARDS]>,
    values: std::marker::PhantomData<fn(T) -> T>,
}

/// One thread's way into a sorter.
pub(crate) struct Writer<'a, T: Sortable> {
    sorter: &'a Sorter<'a, T>,
    bytes: Vec<u8>,
    /// Each value's group and key, and where it is in `bytes`.
    index: Vec<(u64, T::Key, u32, u32)>,
}

impl<'a, T: Sortable> Sorter<'a, T> {
    pub(crate) fn new(spill: &'a Spill) -> Self {
        Self { spill, runs: Mutex::default(), values: std::marker::PhantomData }
    }

    pub(crate) fn writer(&self) -> Writer<'_, T> {
        Writer { sorter: self, bytes: Vec::new(), index: Vec::new() }
    }

    /// Hands each shard's values to `read`, in parallel.
    pub(crate) fn each_shard(
        &self,
        read: impl Fn(&mut dyn Iterator<Item = Result<T>>) -> Result<()> + Sync,
    ) -> Result<()> {
        (0..SHARDS).into_par_iter().try_for_each(|shard| read(&mut self.merge(shard, false)?))
    }

    /// The same, and frees the disk as it goes. So one pass's output can take the place of its input.
    pub(crate) fn drain_each_shard(
        self,
        read: impl Fn(&mut dyn Iterator<Item = Result<T>>) -> Result<()> + Sync,
    ) -> Result<()> {
        (0..SHARDS).into_par_iter().try_for_each(|shard| read(&mut self.merge(shard, true)?))
    }

    fn merge(&self, shard: usize, frees: bool) -> Result<impl Iterator<Item = Result<T>>> {
        let extents = self.runs.lock()[shard].clone();
        let chunk_bytes = (MERGE_BYTES / extents.len().max(1)).clamp(RUN_BYTES_MIN, 64 << 10);
        let mut runs: Vec<_> =
            extents.into_iter().map(|run| (None, self.spill.read::<T>(run, chunk_bytes, frees))).collect();
        let count = runs.len();
        // Reads a run's next value, and returns the one before it.
        let mut advance = move |run: usize, heap: &mut BinaryHeap<_>| {
            let (first, rest) = &mut runs[run];
            let next = rest.next().transpose()?;
            heap.extend(next.as_ref().map(|next| Reverse((next.group(), next.key(), run))));
            anyhow::Ok(mem::replace(first, next))
        };
        let mut heap = BinaryHeap::new();
        (0..count).try_for_each(|run| advance(run, &mut heap).map(drop))?;
        Ok(std::iter::from_fn(move || advance(heap.pop()?.0.2, &mut heap).transpose()))
    }
}

impl<T: Sortable> Writer<'_, T> {
    pub(crate) fn push(&mut self, value: &T) -> Result<()> {
        let start = self.bytes.len() as u32;
        self.bytes = postcard::to_extend(value, mem::take(&mut self.bytes))?;
        self.index.push((value.group(), value.key(), start, self.bytes.len().try_into()?));
        if self.bytes.len() + size_of_val(&self.index[..]) < WRITER_BYTES { Ok(()) } else { self.flush() }
    }

    /// It must be called after the last value.
    pub(crate) fn flush(&mut self) -> Result<()> {
        self.index.sort_unstable();
        let mut runs: [Vec<u8>; SHARDS] = Default::default();
        for (group, _, start, end) in self.index.drain(..) {
            runs[group as usize % SHARDS].extend_from_slice(&self.bytes[start as usize..end as usize]);
        }
        self.bytes.clear();
        for (shard, run) in runs.iter().enumerate().filter(|(_, run)| !run.is_empty()) {
            let extent = self.sorter.spill.append(run)?;
            self.sorter.runs.lock()[shard].push(extent);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Sortable for (u8, u32, String) {
        type Key = u32;

        fn group(&self) -> u64 {
            self.0.into()
        }

        fn key(&self) -> u32 {
            self.1
        }
    }

    #[test]
    fn values_that_fill_many_runs_all_come_out_once_and_in_order() {
        let spill = Spill::create(&std::env::temp_dir()).unwrap();
        let (sorter, mut rng) = (Sorter::new(&spill), fastrand::Rng::with_seed(1));
        // Some are longer than a run's buffer.
        let text = |key: u32| "x".repeat(if key.is_multiple_of(1_000) { 100_000 } else { 200 });
        let mut values: Vec<_> = (0..60_000).map(|key| (rng.u8(..20), key, text(key))).collect();
        rng.shuffle(&mut values);
        for half in values.chunks(30_000) {
            let mut writer = sorter.writer();
            half.iter().for_each(|value| writer.push(value).unwrap());
            writer.flush().unwrap();
        }

        assert!(sorter.runs.lock()[0].len() > 4);
        values.sort_by_key(|(group, key, _)| (usize::from(*group) % SHARDS, *group, *key));
        assert!(
            (0..SHARDS).flat_map(|shard| sorter.merge(shard, true).unwrap()).map(Result::unwrap).eq(values)
        );
    }
}

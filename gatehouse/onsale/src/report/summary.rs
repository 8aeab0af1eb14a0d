//! Exact percentiles of waits that are seen twice, a second at a time, and never all held at once.

use std::collections::{BTreeMap, VecDeque};

use super::waits::{Spread, Wait};

const WINDOW_S: usize = 10;
/// The first pass counts the waits in bands of this many microseconds. The second looks only into the bands that hold a percentile.
const BAND_US: u32 = 1_024;

#[derive(Default)]
pub(super) struct Summary {
    pub(super) count: u64,
    /// These have `None` for a second in which nothing was due.
    pub(super) p50_each_second: Vec<Option<Wait>>,
    pub(super) p99_each_second: Vec<Option<Wait>>,
    /// The latest seconds' waits, each sorted.
    window: VecDeque<Vec<Wait>>,
    worst_window: Option<Wait>,
    max: Wait,
    bands: BTreeMap<u32, u64>,
    /// For the median and the p99, once the second pass has begun.
    searches: Option<[Search; 2]>,
}

/// Looks for the wait of this rank, from 1, within one band.
struct Search {
    band: u32,
    rank: u64,
    counts: BTreeMap<u32, u64>,
}

impl Summary {
    /// The first pass. The seconds must rise.
    pub(super) fn add(&mut self, second: usize, mut waits: Vec<Wait>) {
        waits.sort_unstable();
        let Some(&longest) = waits.last() else { return };
        (self.count, self.max) = (self.count + waits.len() as u64, self.max.max(longest));
        for band in waits.chunk_by(|a, b| a.0 / BAND_US == b.0 / BAND_US) {
            *self.bands.entry(band[0].0 / BAND_US).or_default() += band.len() as u64;
        }
        (self.p50_each_second.len()..second).for_each(|_| self.slide(Vec::new()));
        self.slide(waits);
    }

    /// The second pass, over the same waits.
    pub(super) fn refine(&mut self, waits: &[Wait]) {
        let search = |percent: u64| {
            let (band, rank) = find_rank(&self.bands, (self.count * percent).div_ceil(100));
            Search { band, rank, counts: BTreeMap::new() }
        };
        for Search { band, counts, .. } in self.searches.get_or_insert_with(|| [50, 99].map(search)) {
            waits
                .iter()
                .filter(|wait| wait.0 / BAND_US == *band)
                .for_each(|wait| *counts.entry(wait.0).or_default() += 1);
        }
    }

    pub(super) fn spread(&self) -> Spread {
        let found = |search: &Search| Wait(find_rank(&search.counts, search.rank).0);
        let [p50_ms, p99_ms] =
            self.searches.as_ref().map(|searches| searches.each_ref().map(found)).unwrap_or_default();
        // Waits that span less than a window are one window.
        let worst = self.worst_window.or_else(|| self.window_p99());
        Spread { p50_ms, p99_ms, worst_window_p99_ms: worst.unwrap_or_default(), max_ms: self.max }
    }

    fn slide(&mut self, sorted: Vec<Wait>) {
        let percentile =
            |percent: usize| Some(sorted[(sorted.len() * percent).div_ceil(100).checked_sub(1)?]);
        self.p50_each_second.push(percentile(50));
        self.p99_each_second.push(percentile(99));
        self.window.push_back(sorted);
        if self.window.len() == WINDOW_S {
            self.worst_window = self.worst_window.max(self.window_p99());
            self.window.pop_front();
        }
    }

    fn window_p99(&self) -> Option<Wait> {
        // So many waits come after the p99, which is therefore among each second's last that many and one.
        let later = self.window.iter().map(Vec::len).sum::<usize>() / 100;
        let mut longest: Vec<_> =
            self.window.iter().flat_map(|second| second.iter().rev().take(later + 1)).collect();
        let index = longest.len().checked_sub(later + 1)?;
        Some(**longest.select_nth_unstable(index).1)
    }
}

/// The value that has this rank among those counted, and which of its copies that is.
fn find_rank(counts: &BTreeMap<u32, u64>, mut rank: u64) -> (u32, u64) {
    for (&value, &count) in counts {
        if rank <= count {
            return (value, rank);
        }
        rank -= count;
    }
    (0, 0)
}

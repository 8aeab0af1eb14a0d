//! The waits of each op, site and driver, the driver's lateness and the freshness of reads, from a record's samples.

use std::collections::BTreeMap;

use anyhow::Result;
use rustc_hash::FxHashMap;

use super::samples::{Sample, Samples};
use super::summary::Summary;
use super::waits::{Spread, Wait};
use crate::record::Run;
use crate::sale::Part;
use crate::trace::Kind;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Series {
    Op(Kind),
    OpAtSite(Kind, usize),
    OpOfDriver(Kind, usize),
    /// From due to sent.
    Lateness,
}

#[derive(Default)]
pub(super) struct Timings {
    summaries: FxHashMap<Series, Summary>,
    /// Reads at or above every step on their subnet that anyone had verified the allowance before they were due. That is
    /// stricter than it need be: it counts steps in cells other than the one read.
    pub(super) fresh_reads: u64,
}

impl Timings {
    /// `verified_ms` says, by subnet and height, when a step there was first verified.
    pub(super) fn of(
        samples: &Samples,
        run: &Run,
        mut verified_ms: BTreeMap<(u16, u64), u64>,
        allowance_ms: u32,
    ) -> Result<Self> {
        // From here on it says when a step there or higher was.
        let mut earliest = FxHashMap::default();
        for ((subnet, _), at_ms) in verified_ms.iter_mut().rev() {
            *at_ms = *earliest
                .entry(*subnet)
                .and_modify(|earliest| *earliest = (*at_ms).min(*earliest))
                .or_insert(*at_ms);
        }
        let is_fresh = |sample: &&Sample| {
            sample.read_at.is_some_and(|(subnet, height)| {
                let missed =
                    verified_ms.range((subnet, height.saturating_add(1))..=(subnet, u64::MAX)).next();
                missed.is_none_or(|(_, at_ms)| at_ms + u64::from(allowance_ms) > sample.due_us / 1_000)
            })
        };

        let mut timings = Self::default();
        samples.each_second(|second, samples| {
            timings.fresh_reads += samples.iter().filter(is_fresh).count() as u64;
            for (series, waits) in by_series(samples, run) {
                timings.summary(series).add(second, waits);
            }
        })?;
        samples.each_second(|_, samples| {
            for (series, waits) in by_series(samples, run) {
                timings.summary(series).refine(&waits);
            }
        })?;
        Ok(timings)
    }

    pub(super) fn spreads(&mut self, series: impl Fn(Kind) -> Series) -> BTreeMap<Kind, Spread> {
        Kind::ALL.map(|kind| (kind, self.summary(series(kind)).spread())).into()
    }

    pub(super) fn summary(&mut self, series: Series) -> &mut Summary {
        self.summaries.entry(series).or_default()
    }
}

fn by_series(samples: &[Sample], run: &Run) -> FxHashMap<Series, Vec<Wait>> {
    let mut waits = FxHashMap::<_, Vec<_>>::default();
    let drivers = run.measured.driver_names.len() as u32;
    for &Sample { kind, user, due_us, sent_us, verified_us, .. } in samples {
        let at_site = run.conditions.site_of(user).map(|site| Series::OpAtSite(kind, site));
        let of_driver =
            (drivers > 0).then(|| Series::OpOfDriver(kind, Part::of(user, drivers).index as usize));
        for series in at_site.into_iter().chain(of_driver).chain([Series::Op(kind)]) {
            waits.entry(series).or_default().push(Wait::between(due_us, verified_us));
        }
        waits.entry(Series::Lateness).or_default().push(Wait::between(due_us, Some(sent_us)));
    }
    waits
}

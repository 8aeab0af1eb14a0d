//! What a simulation is like before anything is broken on purpose.

use std::ops::RangeInclusive;
use std::time::Duration;

use fastrand::Rng;
use tess_failpoints::Failpoint;
use tess_replica::{TestLimits, Timing};

#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub subnets: u16,
    /// How many of those, at the end, are not in the network file. See [`crate::Sim::add_subnet`].
    pub later_subnets: u16,
    pub nodes: u8,
    pub timing: Timing,
    pub memory_budget_bytes: usize,
    pub test_limits: TestLimits,
    /// If not, a hash stands in for every signature.
    pub real_signatures: bool,
    /// Whether the nodes say that they are short of CPU, by an amount that changes every few seconds.
    pub is_crowded: bool,
    /// Whether the client starts without a trusted time, and so must have each subnet prove its own before it reads.
    pub asks_for_time: bool,
    /// How long each sync of a log takes. A job that comes meanwhile waits for the next, where it would join a slowed worker's.
    pub sync_time: Duration,
    /// A rule that every node breaks.
    pub failpoint: Option<Failpoint>,
    pub link_model: LinkModel,
}

/// How the network and the workers behave.
#[derive(Clone, Debug)]
pub struct LinkModel {
    pub latency_us: RangeInclusive<u64>,
    /// The speed of each node's network card.
    pub link_mbit_s: u32,
    /// How long a worker takes beyond what it is charged for.
    pub work_us: RangeInclusive<u64>,
    pub loss_per_mille: u32,
    /// Whether a link's messages may overtake each other.
    pub reorders: bool,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            seed: 0,
            subnets: 1,
            later_subnets: 0,
            nodes: 13,
            timing: Timing::default(),
            memory_budget_bytes: 64 << 20,
            test_limits: TestLimits::default(),
            real_signatures: true,
            is_crowded: false,
            asks_for_time: false,
            sync_time: Duration::ZERO,
            failpoint: None,
            link_model: LinkModel::default(),
        }
    }
}

impl Default for LinkModel {
    fn default() -> Self {
        Self {
            latency_us: 14_000..=16_000,
            link_mbit_s: 480,
            work_us: 200..=3_000,
            loss_per_mille: 0,
            reorders: false,
        }
    }
}

impl Setup {
    pub(crate) fn draw(rng: &mut Rng) -> Self {
        let (subnets, nodes) = match rng.u8(0..100) {
            0..2 => (rng.u16(1..=2), 1),
            2..62 => (rng.u16(1..=3), 4),
            62..92 => (pick(rng, &[1, 1, 1, 2, 2, 3]), 7),
            _ => (pick(rng, &[1, 1, 1, 2]), 13),
        };
        // Most seeds run the shipped settings. The others reach what those seldom do, such as eviction and a new log segment.
        let seed = rng.u64(..);
        let shipped = Self {
            seed,
            subnets,
            nodes,
            real_signatures: rng.u8(0..32) == 0,
            // The first term foresees the next draw, so it holds only where the pace is not the shipped one.
            is_crowded: rng.clone().u8(0..4) == 0 || seed.is_multiple_of(4),
            asks_for_time: seed.is_multiple_of(3),
            ..Self::default()
        };
        if rng.u8(0..3) > 0 {
            return shipped;
        }
        let busy_pace = Duration::from_millis(pick(rng, &[40, 120, 300]));
        let log_segment_bytes = pick(rng, &[None, Some(2 << 10), Some(32 << 10)]);
        Self {
            timing: Timing { busy_pace, ..Timing::default() },
            memory_budget_bytes: pick(rng, &[0, 64 << 10, 1 << 20, 64 << 20]),
            test_limits: TestLimits {
                log_segment_bytes,
                streams_per_maker: Some(1),
                ..TestLimits::default()
            },
            ..shipped
        }
    }
}

impl LinkModel {
    pub(crate) fn draw(rng: &mut Rng) -> Self {
        Self {
            latency_us: pick(
                rng,
                &[100..=2_000, 14_000..=16_000, 14_000..=16_000, 1_000..=80_000, 5_000..=400_000],
            ),
            link_mbit_s: pick(rng, &[20, 480, 480, 10_000]),
            work_us: pick(rng, &[10..=100, 200..=3_000, 200..=3_000, 100..=60_000]),
            loss_per_mille: pick(rng, &[0, 0, 0, 10, 100, 300]),
            reorders: rng.bool(),
        }
    }
}

pub(crate) fn pick<T: Clone>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())].clone()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn some_seeds_stretch_the_shipped_pace() {
        let setups = (0..1000).map(|seed| Setup::draw(&mut Rng::with_seed(seed)));
        assert!(setups.filter(|setup| setup.is_crowded && setup.timing == Timing::default()).count() > 100);
    }
}

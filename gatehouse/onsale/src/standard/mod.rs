//! The standard on-sale of `gatehouse/onsale/README.md`, drawn from a seed.

mod crowd;
mod faults;
mod skew;

use crowd::{Crowd, Venue};
use fastrand::Rng;
pub use faults::Schedule;
use serde::{Deserialize, Serialize};
use tess_cluster::Lie;

use crate::trace::{Line, Sender, Trace, World};

const CALLS_PER_S: f64 = 60_000.0;
const READS_PER_S: f64 = 120_000.0;
/// So that a hundredth of them can be bots.
const USERS_MIN: u32 = 100;
/// The work that [`Lie::Clog`] causes piles up only while no client calls, so it gets this long before the sale opens.
const CLOG_QUIET_US: u64 = 30_000_000;

#[derive(Clone, Debug, Serialize, Deserialize, clap::Args)]
pub struct Standard {
    /// Multiplies rates, users and cells. 1 is the launch.
    #[arg(long, default_value_t = 1.0, value_parser = positive)]
    pub scale: f64,
    /// Spreads the same load over this many subnets.
    #[arg(long, default_value_t = World::LAUNCH.subnets)]
    pub subnets: u16,
    /// In each subnet.
    #[arg(long, default_value_t = World::LAUNCH.nodes)]
    pub nodes: u8,
    /// The round trip, in milliseconds.
    #[arg(long = "rtt", value_name = "MS", default_value_t = World::LAUNCH.rtt_ms)]
    pub rtt_ms: u64,
    /// The state of each cell before the sale, in KiB.
    #[arg(long, value_name = "N", default_value_t = World::LAUNCH.cell_kib)]
    pub cell_kib: u32,
    /// How many users there are, whatever the scale [default: 2 million times the scale]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(i64::from(USERS_MIN)..))]
    pub users: Option<u32>,
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Strikes as many nodes of every subnet as it must tolerate.
    #[arg(long)]
    pub faults: Option<Schedule>,
    /// With `--faults adaptive`, the one strategy to play throughout. `clog` begins 30 s before the sale.
    #[arg(long, value_name = "NAME", requires = "faults")]
    #[serde(default)]
    pub strategy: Option<Lie>,
    /// Adds twice the call rate, from 1% of the users.
    #[arg(long)]
    pub bots: bool,
    /// Makes every section, and so every subnet, equally popular.
    #[arg(long)]
    pub even: bool,
    /// Sends N of each second's calls to section 0, as holds and their releases, so that it never sells out.
    #[arg(long, value_name = "N", value_parser = positive, conflicts_with = "even")]
    #[serde(default)]
    pub hot_cell: Option<f64>,
}

fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|scale: &f64| scale.is_normal() && *scale > 0.0).ok_or("not a number above 0")
}

impl Default for Standard {
    fn default() -> Self {
        let World { subnets, nodes, rtt_ms, cell_kib, .. } = World::LAUNCH;
        let (users, faults, strategy, bots, even, hot_cell) = Default::default();
        Self {
            scale: 1.0,
            subnets,
            nodes,
            rtt_ms,
            cell_kib,
            users,
            seconds: 60,
            seed: 1,
            faults,
            strategy,
            bots,
            even,
            hot_cell,
        }
    }
}

impl Standard {
    /// Of people. They read twice as often.
    pub fn calls_per_s(&self) -> f64 {
        CALLS_PER_S * self.scale
    }

    pub fn world(&self) -> World {
        let scaled = |count: u32| (f64::from(count) * self.scale).round() as u32;
        World {
            subnets: self.subnets,
            nodes: self.nodes,
            rtt_ms: self.rtt_ms,
            cell_kib: self.cell_kib,
            users: self.users.unwrap_or(scaled(World::LAUNCH.users).max(USERS_MIN)),
            wallets: scaled(World::LAUNCH.wallets).max(1),
            sections: scaled(World::LAUNCH.sections).max(1),
            ..World::LAUNCH
        }
    }

    /// When its faults happen, in microseconds of the trace, if it has any.
    pub fn faults_us(&self) -> Option<std::ops::Range<u64>> {
        let span = self.faults.map(|_| Schedule::span(self.seconds * 1_000_000))?;
        Some(if self.quiet_us() > 0 { 0..self.quiet_us() + span.end } else { span })
    }

    /// How long the trace runs before its first event.
    fn quiet_us(&self) -> u64 {
        if self.strategy == Some(Lie::Clog) { CLOG_QUIET_US } else { 0 }
    }

    pub fn trace(&self) -> anyhow::Result<Trace> {
        self.trace_in(self.world())
    }

    /// The same rates and habits, in some other world.
    pub fn trace_in(&self, world: World) -> anyhow::Result<Trace> {
        world.validate()?;
        let is_adaptive = self.faults == Some(Schedule::Adaptive);
        anyhow::ensure!(self.strategy.is_none() || is_adaptive, "`--strategy` needs `--faults adaptive`");
        let (hot_calls_per_s, calls_per_s) = (self.hot_cell.unwrap_or(0.0), self.calls_per_s());
        anyhow::ensure!(
            hot_calls_per_s <= calls_per_s,
            "`--hot-cell` asks for {hot_calls_per_s} calls a second, but this scale has only {calls_per_s}"
        );
        anyhow::ensure!(self.hot_cell.is_none() || world.sections > 1, "`--hot-cell` needs a second section");
        let hot_calls_per_s = hot_calls_per_s / self.scale;
        let mut rng = Rng::with_seed(self.seed);
        let (mut fault_rng, end_us) = (rng.fork(), self.quiet_us() + self.seconds * 1_000_000);

        let first_bot = world.users - if self.bots { world.users / 100 } else { 0 };
        let mut venue = Venue::new(world, self.even, self.hot_cell.is_some());
        let mut people = Crowd::new(Sender::Person, 0..first_bot);
        let mut bots = Crowd::new(Sender::Bot, first_bot..world.users);
        let bot_calls_per_s = if first_bot < world.users { 2.0 * CALLS_PER_S } else { 0.0 };
        let events_per_s = READS_PER_S + CALLS_PER_S + bot_calls_per_s;

        let (mean_gap_us, mut now_us) = (1e6 / (events_per_s * self.scale), self.quiet_us() as f64);
        let events = std::iter::from_fn(move || {
            now_us -= mean_gap_us * (1.0 - rng.f64()).ln();
            let at_us = Some(now_us as u64).filter(|at_us| *at_us < end_us)?;
            let event = match rng.f64() * events_per_s {
                draw if draw < READS_PER_S => people.read(at_us, &venue, &mut rng),
                draw if draw < READS_PER_S + hot_calls_per_s => people.hot_call(at_us, &mut venue, &mut rng),
                draw if draw < READS_PER_S + CALLS_PER_S => people.call(at_us, &mut venue, &mut rng),
                _ => bots.call(at_us, &mut venue, &mut rng),
            };
            Some(Ok(Line::Event(event)))
        });

        let draw =
            |(schedule, during): (Schedule, _)| schedule.draw(&world, during, self.strategy, &mut fault_rng);
        let faults = self.faults.zip(self.faults_us()).map(draw);
        Ok(Trace { world, lines: Box::new(events) }.with(faults.into_iter().flatten().map(Line::Fault)))
    }
}

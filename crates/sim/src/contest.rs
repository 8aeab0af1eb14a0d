//! One strategy against one subnet under a steady load, measured by how long the clients wait.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use tess_failpoints::Failpoint;
use tess_liar::Strategy;
use tess_protocol::{Height, NodeIndex, Time};

use crate::{Setup, Sim};

/// The gap between two calls, which is also how often the subnet is looked at.
const STEP: Duration = Duration::from_millis(10);
/// How long the subnet runs under load before the liars begin.
const WARM_UP: Duration = Duration::from_secs(1);

/// A subnet on a 30 ms round trip, some of whose nodes turn to a strategy while clients keep calling.
#[derive(Clone, Copy, Debug)]
pub struct Contest {
    pub strategy: Strategy,
    pub nodes: u8,
    pub liars: u8,
    /// Chooses the liars and the network's jitter.
    pub seed: u64,
    pub duration: Duration,
    /// A fix that is taken out, to show that the contest would notice.
    pub failpoint: Option<Failpoint>,
}

/// What the clients and one honest node saw of a [`Contest`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waits {
    /// A call that has no answer yet counts as having waited until the end.
    pub p50: Duration,
    pub p99: Duration,
    pub blocks: usize,
    pub blocks_of_liars: usize,
    pub longest_without_finalizing: Duration,
    /// The most by which a block's time was behind the clock when it was finalized.
    pub block_time_behind: Duration,
}

impl Contest {
    /// Four liars of thirteen, for ten seconds.
    pub fn new(strategy: Strategy) -> Self {
        Self { strategy, nodes: 13, liars: 4, seed: 0, duration: Duration::from_secs(10), failpoint: None }
    }

    /// # Panics
    /// If the liars break a promise of safety.
    pub fn run(&self) -> Waits {
        let Self { strategy, nodes, liars, seed, duration, failpoint } = *self;
        let mut sim = Sim::new(Setup { nodes, seed, failpoint, real_signatures: false, ..Setup::default() });
        let cell = sim.install_probe(0, 1);
        sim.install_costly_cell(0);
        let mut order: Vec<_> = (0..usize::from(nodes)).collect();
        Rng::with_seed(seed).shuffle(&mut order);
        let (coalition, honest) = order.split_at(liars.into());
        let witness = *honest.iter().max().expect("some node is honest");

        let begins = sim.now() + WARM_UP;
        let (mut open, mut waits, mut chain) = (Vec::new(), Vec::new(), ChainWatch::new(begins));
        while sim.now() < begins + duration {
            if sim.now() == begins {
                sim.collude(coalition, strategy);
            }
            let client = sim.new_client();
            open.push((sim.now(), sim.begin_call(&client, cell, "add", &1u64)));
            sim.run_for(STEP);
            let answered = open.extract_if(.., |(_, ticket)| matches!(ticket.answer(), Some(Ok(_))));
            waits.extend(answered.map(|(sent, _)| sim.now().since(sent)));
            chain.look(&sim, witness);
        }
        waits.extend(open.iter().map(|(sent, _)| sim.now().since(*sent)));
        waits.sort();
        Waits {
            p50: waits[waits.len() / 2],
            p99: waits[waits.len() * 99 / 100],
            blocks: chain.makers.len(),
            blocks_of_liars: chain.makers.values().filter(|it| coalition.contains(&it.0.into())).count(),
            longest_without_finalizing: chain.longest_pause,
            block_time_behind: chain.time_behind,
        }
    }
}

/// Follows one node's chain through its status.
struct ChainWatch {
    makers: BTreeMap<Height, NodeIndex>,
    finalized: Height,
    finalized_at: Time,
    longest_pause: Duration,
    time_behind: Duration,
}

impl ChainWatch {
    fn new(from: Time) -> Self {
        Self {
            makers: BTreeMap::new(),
            finalized: Height::GENESIS,
            finalized_at: from,
            longest_pause: Duration::ZERO,
            time_behind: Duration::ZERO,
        }
    }

    fn look(&mut self, sim: &Sim, node: usize) {
        let (now, Some(status)) = (sim.now(), sim.status(node)) else { return };
        self.longest_pause = self.longest_pause.max(now.since(self.finalized_at));
        if now >= self.finalized_at && status.finalized > self.finalized {
            (self.finalized, self.finalized_at) = (status.finalized, now);
            self.makers.extend(status.rounds.iter().filter_map(|round| Some((round.height, round.winner?))));
            let newest = status.rounds.iter().find(|round| round.height == status.finalized);
            self.time_behind = self.time_behind.max(newest.map_or(Duration::ZERO, |it| now.since(it.time)));
        }
    }
}

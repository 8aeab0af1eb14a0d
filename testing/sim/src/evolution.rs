//! The search for the strategies that make clients wait longest.
//!
//! Each generation tries new strategies, and variations of the worst so far. It starts from random ones alone, so
//! what it finds does not depend on what is already known.

use std::cmp::Reverse;
use std::ops::ControlFlow;
use std::time::Duration;

use fastrand::Rng;
use tess_liar::Strategy;

use crate::search::in_parallel;
use crate::strategies::{self, FIELDS};
use crate::{Contest, Waits};

const GENERATION: usize = 32;
/// Variations are made from this many of the worst.
const PARENTS: usize = 16;
/// Long enough for liars to gain or lose a reputation.
const CONTEST: Duration = Duration::from_secs(5);

/// How one contest ended: in waits, or with the message of a broken promise.
#[derive(Clone, Debug)]
pub struct Score {
    pub contest: Contest,
    pub result: Result<Waits, String>,
}

impl Score {
    /// A broken promise is worse than any wait.
    pub fn p99(&self) -> Duration {
        self.result.as_ref().map_or(Duration::MAX, |waits| waits.p99)
    }
}

/// A search under way. One seed gives one course, whatever the number of threads.
pub struct Evolution {
    /// What every contest is like, but for its strategy and seed.
    template: Contest,
    threads: usize,
    rng: Rng,
    /// Of every strategy tried, the worst first.
    scores: Vec<Score>,
}

impl Evolution {
    pub fn new(template: Contest, threads: usize) -> Self {
        let template = Contest { duration: CONTEST, ..template };
        Self { template, threads, rng: Rng::with_seed(template.seed), scores: Vec::new() }
    }

    pub fn tried(&self) -> usize {
        self.scores.len()
    }

    /// Tries one more generation, and returns the worst so far.
    pub fn advance(&mut self) -> &Score {
        let generation: Vec<_> = (0..GENERATION).map(|_| self.next_contest()).collect();
        self.scores.extend(self.play(&generation));
        self.scores.sort_by_key(|score| Reverse(score.p99()));
        &self.scores[0]
    }

    /// The worst strategies, each without the lies that add little to its harm.
    pub fn worst_simplified(&self, count: usize) -> Vec<Score> {
        let mut worst: Vec<_> = self.scores.iter().take(count).cloned().collect();
        let bars: Vec<_> = worst.iter().map(|score| score.p99() - score.p99() / 10).collect();
        for field in &FIELDS {
            let (mut positions, mut simpler) = (Vec::new(), Vec::new());
            for (position, Score { contest, .. }) in worst.iter().enumerate() {
                let mut strategy = contest.strategy;
                (field.copy)(&mut strategy, &Strategy::HONEST);
                if strategy != contest.strategy {
                    positions.push(position);
                    simpler.push(Contest { strategy, ..*contest });
                }
            }
            for (position, score) in positions.into_iter().zip(self.play(&simpler)) {
                if score.p99() >= bars[position] {
                    worst[position] = score;
                }
            }
        }
        worst
    }

    fn next_contest(&mut self) -> Contest {
        let parents = &self.scores[..self.scores.len().min(PARENTS)];
        let mut parent = || self.rng.choice(parents).map(|score| score.contest.strategy);
        let strategy = match parent().zip(parent()) {
            Some((parent, other)) if self.rng.u8(0..3) > 0 => strategies::vary(&mut self.rng, parent, &other),
            _ => strategies::draw(&mut self.rng),
        };
        Contest { strategy, seed: self.rng.u64(..1_000_000), ..self.template }
    }

    /// The scores are in the order of the contests.
    fn play(&self, contests: &[Contest]) -> Vec<Score> {
        let mut scores = vec![None; contests.len()];
        in_parallel(
            0..contests.len(),
            self.threads,
            |index| contests[index].run(),
            |index, result| {
                scores[index] = Some(Score { contest: contests[index], result });
                ControlFlow::Continue(())
            },
        );
        scores.into_iter().flatten().collect()
    }
}

//! Keeps the slowest recipes, and tries changes to them.

use std::collections::BTreeMap;

use fastrand::Rng;
use tess_hostile::{Recipe, Statement};

use crate::{Cost, Costs, Stage, Storage, measure, mutate};

/// A recipe that seems slower than the one that it would replace is measured this many times in all. The fastest
/// time counts, since the machine's other work can only add to it.
const MEASUREMENTS: usize = 3;
/// A parent is the slowest of this many findings, drawn at random.
const TOURNAMENT: usize = 8;

/// A recipe, and what one of its stages took.
#[derive(Clone, Debug)]
pub struct Finding {
    pub recipe: Recipe,
    pub stage: Stage,
    pub cost: Cost,
}

/// The slowest recipe so far for each stage and first statement. With only one slowest of all, the search would
/// stay with the first weakness that it found.
pub struct Search {
    rng: Rng,
    storage: Storage,
    /// Each is tried alone before any mutant is.
    beginnings: &'static [Statement],
    slowest: BTreeMap<(Stage, Statement), Finding>,
    tried: usize,
}

impl Search {
    pub fn new(seed: u64, storage: Storage, beginnings: &'static [Statement]) -> Self {
        Self { rng: Rng::with_seed(seed), storage, beginnings, slowest: BTreeMap::new(), tried: 0 }
    }

    /// Tries one more recipe.
    pub fn step(&mut self) {
        let recipe = match self.beginnings.get(self.tried) {
            Some(statement) => mutate::first(*statement, &mut self.rng),
            None => mutate::mutant(self.parent(), &mut self.rng),
        };
        self.tried += 1;
        let attack = recipe.attack("candidate", 0);
        let mut costs = measure(&attack, self.storage);
        for _ in 1..MEASUREMENTS {
            if costs.iter().any(|(stage, cost)| self.is_slowest(&recipe, *stage, cost)) {
                keep_fastest(&mut costs, measure(&attack, self.storage));
            }
        }
        for (stage, cost) in costs {
            if self.is_slowest(&recipe, stage, &cost) {
                self.slowest
                    .insert((stage, recipe.statements[0]), Finding { recipe: recipe.clone(), stage, cost });
            }
        }
    }

    /// The slowest first.
    pub fn findings(&self) -> Vec<&Finding> {
        let mut findings: Vec<_> = self.slowest.values().collect();
        findings.sort_by(|a, b| b.cost.ns_per_gas().total_cmp(&a.cost.ns_per_gas()));
        findings
    }

    /// Each stage is as likely to supply the parent as any other.
    fn parent(&mut self) -> Recipe {
        let mut rng = self.rng.fork();
        let mut findings = self.findings();
        let stage = findings[rng.usize(..findings.len())].stage;
        findings.retain(|finding| finding.stage == stage);
        let rank = (0..TOURNAMENT).map(|_| rng.usize(..findings.len())).min();
        findings[rank.unwrap_or(0)].recipe.clone()
    }

    fn is_slowest(&self, recipe: &Recipe, stage: Stage, cost: &Cost) -> bool {
        let known = self.slowest.get(&(stage, recipe.statements[0]));
        known.is_none_or(|known| cost.ns_per_gas() > known.cost.ns_per_gas())
    }
}

fn keep_fastest(costs: &mut Costs, again: Costs) {
    for (cost, again) in costs.values_mut().zip(again.into_values()) {
        if again.ns_per_gas() < cost.ns_per_gas() {
            *cost = again;
        }
    }
}

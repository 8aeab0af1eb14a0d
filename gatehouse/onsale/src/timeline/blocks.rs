//! When each block was made, and when its subnet's nodes got through each stage of it.

use std::collections::BTreeMap;

use super::logs::{Log, Stage};
use super::{Table, quantile};
use crate::record::Run;

/// Each stage, and what a block waits for before it.
pub(super) const STAGES: [(Stage, &str); 8] = [
    (Stage::Accepted, "network: the block and its batches arrive"),
    (Stage::Voted, "disk: the vote is synced"),
    (Stage::Notarized, "network: votes to notarize"),
    (Stage::Finalized, "network and disk: votes to finalize"),
    (Stage::Handed, "waiting: the checkers' word, and earlier blocks"),
    (Stage::Executed, "computing: execution"),
    (Stage::Shared, "disk: the header is synced"),
    (Stage::Certified, "network: header shares"),
];

/// Times are in ms since the sale began.
pub(super) struct Block {
    pub(super) made: f64,
    /// For each stage, when each node got there, and that node's place among the logs. The earliest is first.
    pub(super) reached: [Vec<(f64, usize)>; STAGES.len()],
}

/// Those that went through every stage, by subnet and height.
pub(super) struct Blocks {
    pub(super) all: BTreeMap<(u16, u64), Block>,
    end: f64,
}

impl Block {
    /// When this share of the nodes that got through a stage had done so.
    pub(super) fn reached_by(&self, stage: Stage, share: f64) -> f64 {
        quantile(self.reached[stage as usize].iter().map(|it| it.0), share).unwrap_or(self.made)
    }
}

impl Blocks {
    pub(super) fn of(logs: &[Log], run: &Run) -> Self {
        let mut all = BTreeMap::new();
        for log in logs {
            let won = log.made.iter().filter(|(height, _)| log.makers.get(height) == Some(&log.index));
            all.extend(
                won.map(|(&height, &made)| ((log.subnet, height), Block { made, reached: <_>::default() })),
            );
        }
        for (place, log) in logs.iter().enumerate() {
            for (&(height, stage), &ms) in &log.reached {
                if let Some(block) = all.get_mut(&(log.subnet, height)) {
                    block.reached[stage as usize].push((ms, place));
                }
            }
        }
        all.retain(|_, block| block.reached.iter().all(|nodes| !nodes.is_empty()));
        let stages = all.values_mut().flat_map(|block| &mut block.reached);
        stages.for_each(|nodes| nodes.sort_by(|a, b| a.0.total_cmp(&b.0)));
        Self { all, end: run.end_us as f64 / 1e3 }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.of_sale().next().is_none()
    }

    pub(super) fn of_sale(&self) -> impl Iterator<Item = (&(u16, u64), &Block)> {
        self.all.iter().filter(|(_, block)| (0.0..self.end).contains(&block.made))
    }

    pub(super) fn spread(&self) -> Table {
        let rounds = Vec::from_iter(self.of_sale().filter_map(|(&(subnet, height), block)| {
            Some(self.all.get(&(subnet, height + 1))?.made - block.made)
        }));
        let [round, slow_round] = [0.5, 0.99].map(|it| quantile(rounds.iter().copied(), it).unwrap_or(0.0));
        let row = |(stage, label): (Stage, &str)| {
            let figure = |blocks, nodes| {
                let times = self.of_sale().map(|(_, block)| block.reached_by(stage, nodes) - block.made);
                quantile(times, blocks).unwrap_or(0.0)
            };
            let figures = [0.5, 0.99].map(|blocks| [0.5, 0.9, 1.0].map(|nodes| figure(blocks, nodes)));
            (label.to_owned(), figures.concat())
        };
        Table {
            title: format!(
                "Ms from a block's making until its nodes are through. A round takes {round:.1}, and {slow_round:.1} at p99"
            ),
            heads: vec!["Stage", "Median block: half", "90%", "last", "p99 block: half", "90%", "last"],
            rows: STAGES.map(row).into(),
        }
    }
}

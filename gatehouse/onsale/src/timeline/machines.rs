//! What the nodes' threads did, and which machines came last.

use std::collections::{BTreeMap, BTreeSet};

use super::blocks::Blocks;
use super::logs::{Log, Stage};
use super::{Table, mean};

const LISTED_MAX: usize = 4;
/// Of a core. Threads that use less are left out.
const SHOWN_PERCENT_MIN: f64 = 0.2;

pub(super) fn threads(logs: &[Log]) -> Table {
    let node_us = logs.iter().map(|log| log.seconds * 1e6).sum::<f64>().max(1.0);
    let row = |label: &str, counts: &dyn Fn(&str) -> bool| {
        let spent = || logs.iter().flat_map(|log| &log.threads).filter(|(name, _)| counts(name));
        let [running, kernel, queued] =
            [0, 1, 2].map(|i| 100.0 * spent().map(|(_, us)| us[i]).sum::<f64>() / node_us);
        (label.to_owned(), vec![running, kernel, queued])
    };
    let names = BTreeSet::from_iter(logs.iter().flat_map(|log| log.threads.keys()));
    let mut rows = Vec::from_iter(names.into_iter().map(|name| row(name, &|it| it == name)));
    rows.retain(|(_, figures)| figures[0] >= SHOWN_PERCENT_MIN);
    rows.sort_by(|a, b| b.1[0].total_cmp(&a.1[0]));
    rows.push(row("all", &|_| true));
    Table {
        title: "A node's threads, in % of a core".into(),
        heads: vec!["Threads", "Running", "of that, in the kernel", "Queued for a processor"],
        rows,
    }
}

pub(super) fn laggards(logs: &[Log], blocks: &Blocks) -> Table {
    // For each node: the blocks that it executed, those of which it was last, and its time executing them.
    let mut counts = vec![[0.0; 3]; logs.len()];
    for (&(_, height), block) in blocks.of_sale() {
        let nodes = &block.reached[Stage::Executed as usize];
        for (rank, &(executed, place)) in nodes.iter().enumerate() {
            counts[place][0] += 1.0;
            counts[place][1] += f64::from(rank + 1 == nodes.len());
            counts[place][2] +=
                logs[place].reached.get(&(height, Stage::Handed)).map_or(0.0, |it| executed - it);
        }
    }
    let row = |label: &str, places: &[usize]| {
        let sum = |of: &dyn Fn(usize) -> f64| places.iter().map(|place| of(*place)).sum::<f64>();
        let of_ticks = |i: usize| {
            let ticks = places.iter().map(|place| logs[*place].ticks);
            mean(ticks.map(|it| 100.0 * it[i] / it.iter().sum::<f64>().max(1.0)))
        };
        let last = 100.0 * sum(&|it| counts[it][1]) / sum(&|it| counts[it][0]).max(1.0);
        let messages = sum(&|it| logs[it].messages).max(1.0);
        let (each, rate) =
            (1e3 * sum(&|it| counts[it][2]) / messages, messages / sum(&|it| logs[it].seconds).max(1.0));
        (label.to_owned(), vec![last, rate, each, of_ticks(0), of_ticks(2), of_ticks(3)])
    };
    let mut machines = BTreeMap::<_, Vec<_>>::new();
    logs.iter().enumerate().for_each(|(place, log)| machines.entry(&log.machine).or_default().push(place));
    let mut rows = Vec::from_iter(machines.iter().map(|(name, places)| row(name, places)));
    rows.sort_by(|a, b| b.1[0].total_cmp(&a.1[0]));
    rows.truncate(LISTED_MAX);
    rows.push(row("all", &Vec::from_iter(0..logs.len())));
    Table {
        title: "The machines whose nodes were most often the last to execute".into(),
        heads: vec![
            "Machine",
            "Last, % of blocks",
            "A node's messages a second",
            "µs for each",
            "Busy %",
            "Waiting for disk %",
            "Stolen %",
        ],
        rows,
    }
}

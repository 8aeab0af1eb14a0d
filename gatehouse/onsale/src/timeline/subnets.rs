//! The subnets whose calls were slowest, and what was slow in each.

use std::collections::BTreeMap;

use super::blocks::Blocks;
use super::calls::Calls;
use super::logs::{Log, Stage};
use super::{Table, quantile};
use crate::trace::Kind;

const LISTED_MAX: usize = 8;

/// One subnet's samples. Times are in ms.
#[derive(Default)]
struct Samples {
    holds: Vec<f64>,
    rounds: Vec<f64>,
    executions: Vec<f64>,
    inward: Vec<f64>,
    outward: Vec<f64>,
    /// For each node, the share of its machine's time that was not idle.
    loads: Vec<f64>,
}

/// The last two rows are the median subnet's and the quickest's.
pub(super) fn slowest(calls: &Calls, blocks: &Blocks, logs: &[Log]) -> Table {
    let mut subnets = BTreeMap::<u16, Samples>::new();
    for call in &calls.0 {
        subnets.entry(call.subnet).or_default().holds.extend((call.kind == Kind::Hold).then_some(call.wait));
        for &([from, to], ms) in &call.crossings {
            subnets.entry(from).or_default().outward.push(ms);
            subnets.entry(to).or_default().inward.push(ms);
        }
    }
    for (&(subnet, height), block) in blocks.of_sale() {
        let samples = subnets.entry(subnet).or_default();
        samples.rounds.extend(blocks.all.get(&(subnet, height + 1)).map(|next| next.made - block.made));
        samples
            .executions
            .push(block.reached_by(Stage::Executed, 0.5) - block.reached_by(Stage::Handed, 0.5));
    }
    for log in logs {
        let [busy, idle, disk, stolen] = log.ticks;
        let load = 100.0 * (busy + stolen) / (busy + idle + disk + stolen).max(1.0);
        subnets.entry(log.subnet).or_default().loads.push(load);
    }

    let row = |(subnet, it): (u16, Samples)| {
        let wanted = [
            (&it.holds, 0.99),
            (&it.holds, 0.5),
            (&it.rounds, 0.5),
            (&it.executions, 0.5),
            (&it.inward, 0.5),
            (&it.inward, 0.99),
            (&it.outward, 0.5),
            (&it.outward, 0.99),
            (&it.loads, 2.0 / 3.0),
        ];
        let figure =
            |(values, share): (&Vec<f64>, f64)| quantile(values.iter().copied(), share).unwrap_or(0.0);
        (format!("subnet {subnet}"), Vec::from(wanted.map(figure)))
    };
    let mut rows = Vec::from_iter(subnets.into_iter().map(row));
    rows.sort_by(|a, b| b.1[0].total_cmp(&a.1[0]));
    if rows.len() > LISTED_MAX {
        let others = [("the median", rows.len() / 2), ("the quickest", rows.len() - 1)];
        let others = others.map(|(label, place)| (label.to_owned(), rows[place].1.clone()));
        rows.splice(LISTED_MAX - others.len().., others);
    }
    Table {
        title: "The subnets with the slowest holds, in ms".into(),
        heads: vec![
            "Subnet",
            "Hold: p99",
            "median",
            "Round",
            "Execution",
            "Slices in: median",
            "p99",
            "Slices out: median",
            "p99",
            "A quorum's fullest machine, %",
        ],
        rows,
    }
}

//! Splits each call's wait by the blocks in which it ran.

use std::collections::BTreeMap;

use anyhow::Result;
use rayon::prelude::*;

use super::blocks::{Blocks, STAGES};
use super::logs::Stage;
use super::{Table, mean};
use crate::Record;
use crate::record::{Call, Entry, Run};
use crate::trace::{Kind, Sender};

const BEFORE: [&str; 4] = [
    "waiting: the client gathers calls",
    "network and waiting: to a replica, into a batch, to the maker, until its block",
    "earlier blocks, from making to signed headers",
    "network and waiting: slices to the far makers, until their blocks",
];
const AFTER: &str = "network and computing: the proof, the reply and its check";
const LISTED_MAX: usize = 6;
/// A longer trace is sampled evenly, so that its calls fit in memory.
const EVENTS_MAX: u64 = 20_000_000;

pub(super) struct Split {
    pub(super) kind: Kind,
    pub(super) subnet: u16,
    due_s: u64,
    pub(super) wait: f64,
    /// Each time that it crossed subnets: from which to which, and how long from the signing of one's header to the other's block.
    pub(super) crossings: Vec<([u16; 2], f64)>,
    /// In the order of [`BEFORE`], [`STAGES`] and [`AFTER`]. They add up to the wait.
    parts: Vec<f64>,
}

/// People's holds, and their buys that crossed subnets. The quickest is first.
pub(super) struct Calls(pub(super) Vec<Split>);

impl Calls {
    pub(super) fn of(record: &Record, run: &Run, blocks: &Blocks) -> Result<Self> {
        let of_tapes = record.readers()?.into_par_iter().map(|entries| {
            let mut splits = Vec::new();
            for entry in entries {
                if let Entry::Call(call) = entry?
                    && call.event.is_multiple_of(run.events.div_ceil(EVENTS_MAX))
                {
                    splits.extend(Split::of(&call, run, blocks));
                }
            }
            Ok(splits)
        });
        let mut splits = Vec::from_iter(of_tapes.collect::<Result<Vec<_>>>()?.into_iter().flatten());
        splits.sort_by(|a, b| a.wait.total_cmp(&b.wait));
        Ok(Self(splits))
    }

    /// The calls of a kind whose waits lie between two percentiles.
    fn band(&self, kind: Kind, from: usize, to: usize) -> Vec<&Split> {
        let all = Vec::from_iter(self.0.iter().filter(|it| it.kind == kind));
        all[all.len() * from / 100..(all.len() * to).div_ceil(100)].to_vec()
    }

    pub(super) fn steps(&self, kind: Kind) -> Table {
        let bands = [self.band(kind, 45, 55), self.band(kind, 99, 100)];
        let row = |label: &str, of: &dyn Fn(&Split) -> f64| {
            (label.to_owned(), Vec::from_iter(bands.iter().map(|band| mean(band.iter().map(|it| of(it))))))
        };
        let labels = BEFORE.into_iter().chain(STAGES.map(|it| it.1)).chain([AFTER]);
        let mut rows = Vec::from_iter(labels.enumerate().map(|(i, label)| row(label, &|it| it.parts[i])));
        rows.push(row("all", &|it| it.wait));
        rows.retain(|(_, figures)| figures.iter().any(|it| *it != 0.0));
        Table {
            title: format!("A {}'s wait, in ms", kind.name()),
            heads: vec!["Step", "Typical", "Slowest 1%"],
            rows,
        }
    }

    pub(super) fn slowest(&self) -> Table {
        let (slowest, mut groups) = (self.band(Kind::Hold, 99, 100), BTreeMap::<_, Vec<f64>>::new());
        for call in &slowest {
            for group in [format!("subnet {}", call.subnet), format!("due in second {}", call.due_s)] {
                groups.entry(group).or_default().push(call.wait);
            }
        }
        let mut groups = Vec::from_iter(groups);
        groups.sort_by_key(|(_, waits)| std::cmp::Reverse(waits.len()));
        let row = |(label, waits): (String, Vec<f64>)| {
            (label, vec![100.0 * waits.len() as f64 / slowest.len() as f64, mean(waits)])
        };
        Table {
            title: "Where the slowest 1% of holds were".into(),
            heads: vec!["Group", "% of them", "Their mean wait"],
            rows: groups.into_iter().take(LISTED_MAX).map(row).collect(),
        }
    }
}

impl Split {
    /// The last block's stages are those of its median node, since the record does not say which one answered.
    fn of(call: &Call, run: &Run, blocks: &Blocks) -> Option<Self> {
        let outcome = call.outcome.as_ref().filter(|_| call.sender == Sender::Person)?;
        let mut places =
            Vec::from_iter(outcome.steps.iter().map(|step| (run.world.subnet_of(step.cell).0, step.height)));
        places.dedup();
        let kind = call.op.kind();
        if !(kind == Kind::Hold || kind == Kind::Buy && places.iter().any(|it| it.0 != outcome.subnet)) {
            return None;
        }
        let way = places.iter().map(|place| blocks.all.get(place)).collect::<Option<Vec<_>>>()?;
        let [due, sent, verified] =
            [call.due_us, call.sent_us, outcome.verified_us].map(|us| us as f64 / 1e3);
        let (first, last) = (way.first()?, way.last()?);
        let earlier = way[..way.len() - 1].iter().map(|it| it.reached_by(Stage::Shared, 0.5) - it.made).sum();
        let mut parts = vec![sent - due, first.made - sent, earlier, last.made - first.made - earlier];
        let mut at = last.made;
        for next in STAGES.map(|(stage, _)| last.reached_by(stage, 0.5)).into_iter().chain([verified]) {
            parts.push(next - std::mem::replace(&mut at, next));
        }
        if std::env::var_os("X_DUMP").is_some() && verified - due > if kind == Kind::Hold { 240.0 } else { 560.0 } {
            eprintln!("SLOW {} {due:.0} {:.0} {} {}", kind.name(), verified - due, places.iter().zip(&way).map(|(p, b)| format!("{}:{}@{:.0}+{:.0}", p.0, p.1, b.made - due, b.reached_by(Stage::Shared, 0.5) - b.made)).collect::<Vec<_>>().join(","), outcome.certified_height);
        }
        let crossing = |i: usize| {
            ([places[i - 1].0, places[i].0], way[i].made - way[i - 1].reached_by(Stage::Shared, 0.5))
        };
        Some(Self {
            crossings: (1..way.len()).filter(|i| places[i - 1].0 != places[*i].0).map(crossing).collect(),
            kind,
            subnet: outcome.subnet,
            due_s: call.due_us / 1_000_000,
            wait: verified - due,
            parts,
        })
    }
}

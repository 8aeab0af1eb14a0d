//! Figures for people and dashboards. Nothing depends on them.

use std::collections::BTreeMap;

use tess_execution::Executed;
use tess_protocol::CellId;

const BUSIEST_SHOWN: usize = 8;

#[derive(Default)]
pub(crate) struct Tallies {
    counters: BTreeMap<&'static str, u64>,
    /// Messages run, fading by a sixteenth at each block.
    busiest: BTreeMap<CellId, u64>,
}

impl Tallies {
    pub(crate) fn add(&mut self, counter: &'static str, count: u64) {
        *self.counters.entry(counter).or_default() += count;
    }

    pub(crate) fn executed(&mut self, executed: &Executed) {
        self.add(
            "tess_calls_answered_total",
            executed.outcomes.iter().filter(|(_, _, last)| *last).count() as u64,
        );
        self.add("tess_calls_turned_away_total", executed.turned_away.len() as u64);
        self.add("tess_messages_total", executed.messages);
        self.add("tess_gas_total", executed.gas_used);

        self.busiest.retain(|_, messages| {
            *messages -= messages.div_ceil(16);
            *messages > 0
        });
        for (cell, messages) in &executed.busiest {
            *self.busiest.entry(*cell).or_default() += messages;
        }
    }

    pub(crate) fn busiest(&self) -> Vec<(CellId, u64)> {
        let mut cells: Vec<_> = self.busiest.iter().map(|(cell, messages)| (*cell, *messages)).collect();
        cells.sort_by_key(|(_, messages)| std::cmp::Reverse(*messages));
        cells.truncate(BUSIEST_SHOWN);
        cells
    }

    pub(crate) fn counters(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.counters.iter().map(|(name, count)| (*name, *count))
    }
}

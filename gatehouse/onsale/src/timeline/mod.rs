//! Where a run's time went, from its record and its nodes' logs. `gatehouse/onsale/README.md` explains the tables.

mod blocks;
mod calls;
mod logs;
mod machines;
mod subnets;

use std::fmt;
use std::path::Path;

use anyhow::{Result, ensure};

use self::blocks::Blocks;
use crate::Record;
use crate::trace::Kind;

/// It prints as Markdown.
pub struct Timeline(pub Vec<Table>);

pub struct Table {
    pub title: String,
    pub heads: Vec<&'static str>,
    /// A label, and a figure for each head but the first.
    pub rows: Vec<(String, Vec<f64>)>,
}

impl Timeline {
    /// `out` is a finished run's folder.
    pub fn of(out: &Path) -> Result<Self> {
        let record = Record::within(out);
        let run = record.run()?;
        let logs = logs::read(&out.join("logs"), &run)?;
        let blocks = Blocks::of(&logs, &run);
        ensure!(
            !blocks.is_empty(),
            "the nodes logged no steps. Run the sale with TESS_LOG=info,timeline=debug"
        );
        let calls = calls::Calls::of(&record, &run, &blocks)?;
        Ok(Self(vec![
            calls.steps(Kind::Hold),
            calls.steps(Kind::Buy),
            calls.slowest(),
            blocks.spread(),
            subnets::slowest(&calls, &blocks, &logs),
            machines::threads(&logs),
            machines::laggards(&logs, &blocks),
        ]))
    }
}

impl fmt::Display for Timeline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Table { title, heads, rows } in self.0.iter().filter(|table| !table.rows.is_empty()) {
            writeln!(f, "**{title}**\n\n| {} |\n{}|", heads.join(" | "), "|---".repeat(heads.len()))?;
            for (label, figures) in rows {
                write!(f, "| {label} |")?;
                figures.iter().try_for_each(|figure| write!(f, " {figure:.1} |"))?;
                writeln!(f)?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}

/// The least value that this share of them does not exceed.
fn quantile(values: impl IntoIterator<Item = f64>, share: f64) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(((values.len() as f64 * share).ceil() as usize).saturating_sub(1)).copied()
}

fn mean(values: impl IntoIterator<Item = f64>) -> f64 {
    let (count, sum) = values.into_iter().fold((0.0, 0.0), |(count, sum), it| (count + 1.0, sum + it));
    sum / f64::max(count, 1.0)
}

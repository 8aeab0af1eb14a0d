//! Brings busy cells to rest, for an upgrade that changes an answer handler. Some call of such a cell is always in flight.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use tess_client::Manager;
use tess_execution::export::calls_awaiting;
use tess_interface::{Obstacle, Plan, Schema};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::READ_RANGES_MAX;
use tess_protocol::pause::Paused;
use tess_protocol::{CellId, SubnetId};
use tess_session::text::{count, joined};
use tokio::time::sleep;

use crate::session::Session;

/// If this command is killed, its pauses end after so long.
const PAUSE_SECONDS: u32 = 15;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// Callers wait meanwhile, so a subnet that is down must not hold them up for all of a long `--timeout`.
const DRAIN_TIME_MAX: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const REMARK_INTERVAL: Duration = Duration::from_secs(2);
const READS_AT_ONCE: usize = 32;

/// Whether replicas would refuse this upgrade of a cell that awaits answers. One that copies a map may take hours, so no cell is paused for that unasked.
pub(super) fn is_needed(old: &Schema, old_module: &str, new: &Schema) -> bool {
    let plan = Plan::new(old, old_module, new).ok().filter(|plan| plan.moves().is_empty());
    plan.is_some_and(|plan| plan.obstacles().any(|(it, _)| matches!(it, Obstacle::UnansweredCalls)))
}

/// The cells of one upgrade. They are paused by their old module, so each takes calls again as soon as it has the new one.
pub(super) struct Drain<'a> {
    pub(super) session: &'a Session,
    pub(super) paused: Paused,
    pub(super) managers: Vec<Manager>,
    pub(super) cells: Vec<CellId>,
}

impl Drain<'_> {
    /// Runs `upgrade` once no cell awaits an answer. It does so again after an error that `may_repeat`, since a timer or another
    /// cell can begin a call at any time. When time is up it runs it all the same, so that the replicas say why they refuse it.
    pub(super) async fn run<T>(
        &self,
        upgrade: impl AsyncFn() -> Result<T>,
        may_repeat: impl Fn(&anyhow::Error) -> bool,
    ) -> Result<T> {
        let deadline = Instant::now() + self.session.pool.timeout().min(DRAIN_TIME_MAX);
        let work = async {
            self.session.output.remark(
                "The release changes an answer handler, so clients' calls are paused until it is in place.",
            );
            try_join_all(self.managers.iter().map(|it| it.pause(self.paused, PAUSE_SECONDS))).await?;
            loop {
                self.wait_for_answers(deadline).await?;
                match upgrade().await {
                    Err(error) if may_repeat(&error) && Instant::now() < deadline => {}
                    outcome => return outcome,
                }
            }
        };
        let outcome = tokio::select! {
            outcome = work => outcome,
            never = self.renew() => match never {},
        };
        if !self.pause(0).await {
            self.session.output.remark(format!(
                "warning: a cell that was not upgraded may stay paused for {PAUSE_SECONDS} s"
            ));
        }
        outcome
    }

    /// A pause that lapses only lets calls in again, so an error here is none of the command's.
    async fn renew(&self) -> Infallible {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            self.pause(PAUSE_SECONDS).await;
        }
    }

    /// Returns whether every subnet has taken it.
    async fn pause(&self, seconds: u32) -> bool {
        join_all(self.managers.iter().map(|it| it.pause(self.paused, seconds)))
            .await
            .iter()
            .all(Result::is_ok)
    }

    async fn wait_for_answers(&self, deadline: Instant) -> Result<()> {
        let (mut busy, mut next_remark) = (self.cells.clone(), Instant::now() + REMARK_INTERVAL);
        let subnets = Vec::from_iter(self.session.pool.network().subnet_ids());
        loop {
            let mut awaited = Vec::new();
            for cells in busy.chunks(READS_AT_ONCE * READ_RANGES_MAX) {
                let requests =
                    cells.chunk_by(|a, b| a.subnet == b.subnet).flat_map(|it| it.chunks(READ_RANGES_MAX));
                awaited.extend(
                    try_join_all(requests.map(|cells| self.awaited_by(cells, &subnets))).await?.concat(),
                );
            }
            awaited.retain(|(_, counts)| counts.iter().any(|count| *count > 0));
            busy = awaited.iter().map(|(cell, _)| *cell).collect();
            let Some((cell, counts)) = awaited.first() else { return Ok(()) };
            let sources = subnets.iter().zip(counts).filter(|(_, calls)| **calls > 0);
            let sources =
                joined(sources.map(|(subnet, calls)| {
                    format!("{} from subnet {subnet}", count(*calls as usize, "answer"))
                }));
            let others = if busy.len() > 1 {
                format!(", and {} await some", count(busy.len() - 1, "other cell"))
            } else {
                String::new()
            };
            let is_late = Instant::now() >= deadline;
            if is_late || Instant::now() >= next_remark {
                next_remark = Instant::now() + REMARK_INTERVAL;
                self.session.output.remark(format!("Cell {cell} still awaits {sources}{others}."));
            }
            if is_late {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// For those of one subnet's cells that still exist, their unanswered calls to each subnet.
    async fn awaited_by(&self, cells: &[CellId], subnets: &[SubnetId]) -> Result<Vec<(CellId, Vec<u64>)>> {
        let (pool, rows) = (&self.session.pool, cells.iter().map(|cell| KeyRange::only(keys::cell(*cell))));
        let reading = pool.read(Some(&self.session.client), cells[0].subnet, rows.collect()).await?;
        let rows = cells
            .iter()
            .zip(&reading.pages)
            .filter_map(|(cell, page)| Some((*cell, &page.entries.first()?.1)));
        rows.map(|(cell, row)| {
            Ok((cell, calls_awaiting(row, subnets).context("a cell's row cannot be read")?))
        })
        .collect()
    }
}

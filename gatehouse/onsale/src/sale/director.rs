//! The course of a sale, from its first second to its final reads. The lanes do the sending.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, try_join_all};
use tess_client::{ConnectionPool, Upstream};
use tess_cluster::Cluster;
use tess_protocol::{Height, SubnetId, Time};
use tokio::sync::oneshot;

use super::audit::audit;
use super::ledger::{Counts, Ledger};
use super::unheard::{Position, Unheard};
use super::watch::Watch;
use super::{Clock, Role, Sale};
use crate::cost;
use crate::links::Links;
use crate::record::{Applied, GRACE_US, Measured, Record};

/// While the sale winds up, the network counts as stuck once nothing has been answered for this long.
const SILENCE_US_MAX: u64 = 45_000_000;
/// No outcome for this much block time means that no call is still queued anywhere.
const QUIET: Duration = Duration::from_secs(4);

pub(super) struct Director<'a> {
    sale: &'a Sale<'a>,
    /// Whether it also watches the nodes of its part's subnets, and makes their final reads.
    tends: bool,
    clock: Clock,
    pool: ConnectionPool,
    watch: Watch,
    lanes: &'a [Arc<Ledger>],
    /// Empty if other processes send the calls.
    logs: &'a [Arc<Unheard>],
}

impl<'a> Director<'a> {
    pub(super) fn new(
        sale: &'a Sale<'a>,
        role: Role,
        notes: &Arc<Ledger>,
        lanes: &'a [Arc<Ledger>],
        unheard: &'a [Arc<Unheard>],
    ) -> Self {
        let pool = sale.pool(sale.shop.verifier.clone(), &Upstream::AllReplicas);
        let watch = Watch::new(&pool, notes.clone(), sale);
        let logs = if matches!(role, Role::Supervisor(_)) { &[] } else { unheard };
        let tends = !matches!(role, Role::Player(_));
        Self { sale, tends, clock: notes.clock, pool, watch, lanes, logs }
    }

    fn tended(&self) -> impl Iterator<Item = SubnetId> {
        self.pool.network().subnet_ids().filter(|subnet| self.tends && self.sale.options.part.tends(*subnet))
    }

    pub(super) async fn direct(
        &self,
        record: &Record,
        sent: Vec<oneshot::Receiver<()>>,
        may_repair: impl Fn() -> bool,
        others_are_done: impl Fn() -> bool,
    ) -> Result<(Vec<Applied>, Measured)> {
        let subnets = || self.pool.network().subnet_ids();
        let background = async {
            let polls = join_all(self.tended().map(|subnet| self.watch.poll(subnet)));
            let logs = subnets().zip(self.logs).map(async |(subnet, log)| {
                self.clock.until(0).await;
                log.follow(&self.pool, subnet, self.sale.script.has_unheard_calls).await;
            });
            tokio::join!(polls, join_all(logs), std::future::pending::<()>())
        };
        let course = async {
            let ending = async {
                tokio::select! {
                    ended = self.play_out(record, sent, may_repair, others_are_done) => ended.map(|()| vec![]),
                    () = self.time_is_up() => Ok(vec!["the answers that a driver still awaited when it gave up".into()]),
                }
            };
            let (measured, missing) = tokio::try_join!(self.measure(), ending)?;
            let (crashes, downloads) = (self.crashes(), self.watch.downloads());
            Ok((self.watch.applied(), Measured { crashes, missing, downloads, ..measured }))
        };
        let mut earlier = (0, Counts::default());
        tokio::select! {
            ended = self.sale.options.progress.during(course, || self.progress_line(&mut earlier)) => ended,
            _ = background => unreachable!("it never ends"),
        }
    }

    /// The trace and its faults, and all that follows them.
    async fn play_out(
        &self,
        record: &Record,
        sent: Vec<oneshot::Receiver<()>>,
        may_repair: impl Fn() -> bool,
        others_are_done: impl Fn() -> bool,
    ) -> Result<()> {
        let faults = if self.tends { &self.sale.script.faults[..] } else { &[] };
        let is_cold = self.sale.script.conditions.cold;
        let cold = self.sale.cluster.as_deref().filter(|_| is_cold).map(Cluster::keep_cold);
        tokio::try_join!(self.watch.follow(faults), self.trade(sent))?;
        drop(cold);
        self.wait(u64::MAX, may_repair).await;
        self.wind_up(record, others_are_done).await?;
        ensure!(
            self.logs.iter().all(|log| !log.position().has_missed_some || log.is_empty()),
            "the record cannot be checked: the driver fell so far behind that outcomes were pruned before it read them"
        );
        Ok(())
    }

    /// A failing network lets an answer through now and then, so silence alone would never end its driver's sale.
    async fn time_is_up(&self) {
        match self.sale.options.ends_within {
            Some(within) => self.clock.until(self.sale.script.end_us + within.as_micros() as u64).await,
            None => std::future::pending().await,
        }
    }

    /// The trace itself, and the wait for its last answers.
    async fn trade(&self, sent: Vec<oneshot::Receiver<()>>) -> Result<()> {
        try_join_all(sent.into_iter().map(async |sent| sent.await.context("a lane has died"))).await?;
        self.clock.until(self.sale.script.end_us).await;
        self.wait(self.sale.script.end_us + GRACE_US, || self.counts().waiting == 0).await;
        Ok(())
    }

    async fn measure(&self) -> Result<Measured> {
        let usage = || self.sale.cluster.as_ref().map(|cluster| cluster.usage()).unwrap_or_default();
        let count_sent = || {
            let cluster = self.sale.cluster.clone();
            tokio::task::spawn_blocking(move || cluster.map(|cluster| cluster.sent()).unwrap_or_default())
        };
        self.clock.until(0).await;
        let (sent_before, before, driver_before) = (count_sent(), usage(), cost::process_cpu());
        let links = self.sale.links.as_deref();
        let links_before = links.map(Links::totals).transpose()?;
        self.clock.until(self.sale.script.end_us).await;
        let (sent_after, after, driver_after) = (count_sent(), usage(), cost::process_cpu());
        let links = links.zip(links_before).map(|(links, before)| links.usage_since(&before)).transpose()?;
        let delay_line_cpu_s = links.as_ref().map_or(0.0, |links| links.delay_line_cpu_s);
        let driver_cpu_s = ((driver_after - driver_before).as_secs_f64() - delay_line_cpu_s).max(0.0);
        let sent = sent_after.await.unwrap_or_default().since(sent_before.await.unwrap_or_default());
        Ok(Measured {
            cores: cost::cores(),
            driver_cpu_s,
            sent,
            links,
            ..Measured::of_nodes(&before, &after)
        })
    }

    /// Brings the network to rest and reads its final state, so that the record accounts for that state. The final
    /// reads take a while, so they are one state only if no call ran meanwhile. If one did, they are made again.
    async fn wind_up(&self, record: &Record, others_are_done: impl Fn() -> bool) -> Result<()> {
        self.watch.repair().await?;
        loop {
            self.drain_until(|| self.counts().waiting == 0).await;
            if self.sale.script.has_unheard_calls {
                self.drain_until(|| self.logs.iter().all(|log| self.is_at_rest(log.position()))).await;
            }
            if !self.tends {
                self.read_logs_to_the_present().await;
                return Ok(());
            }
            self.wait(u64::MAX, &others_are_done).await;

            let answers = self.answers();
            self.read_final_state(record).await?;
            if self.answers() == answers {
                return Ok(());
            }
        }
    }

    /// Replaces any earlier final reads. It returns once the logs of outcomes have been read up to that state.
    async fn read_final_state(&self, record: &Record) -> Result<()> {
        let finals = Ledger::new(record.writer("finals")?, self.clock, self.sale.script.world);
        if let Err(error) = audit(self.sale, &self.pool, &finals).await {
            eprintln!("\nwarning: the final reads are incomplete: {error:#}");
        }
        // A subnet that came back in the last second has not been asked for its certificates yet.
        join_all(self.tended().map(|subnet| self.watch.ask_everyone(subnet, None))).await;
        self.read_logs_to_the_present().await;
        finals.close()
    }

    /// Waits until each log that may hold an unheard outcome has been read up to the newest height that this driver knows.
    async fn read_logs_to_the_present(&self) {
        let newest =
            Vec::from_iter(self.pool.network().subnet_ids().map(|it| self.pool.verifier().newest(it)));
        let is_read =
            |(log, newest): (&Arc<Unheard>, &Height)| log.is_empty() || log.position().read_below > *newest;
        self.drain_until(|| self.logs.iter().zip(&newest).all(is_read)).await;
    }

    /// It goes by certified time, since a subnet that lags shows no outcomes either.
    fn is_at_rest(&self, log: Position) -> bool {
        let quiet_since = log.latest.max(Time(self.clock.start_unix_us + self.sale.script.end_us));
        log.is_caught_up && log.under_way == 0 && log.read_until.since(quiet_since) >= QUIET
    }

    /// Waits for as long as answers keep coming, since an overloaded network can take any time over its backlog.
    /// A network that is stuck leaves holes in the record, which are for the checker to find.
    async fn drain_until(&self, is_done: impl Fn() -> bool) {
        loop {
            let answers = self.answers();
            self.wait(self.clock.now_us() + SILENCE_US_MAX, || is_done() || self.answers() != answers).await;
            if is_done() || self.answers() == answers {
                return;
            }
        }
    }

    /// How many answers this driver has had, from its clients and from the logs.
    fn answers(&self) -> u64 {
        let Counts { calls, reads, .. } = self.counts();
        calls + reads + self.logs.iter().map(|log| log.position().heard).sum::<u64>()
    }

    async fn wait(&self, until_us: u64, is_done: impl Fn() -> bool) {
        while !is_done() && self.clock.now_us() < until_us {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    fn counts(&self) -> Counts {
        self.lanes.iter().map(|lane| lane.counts()).sum()
    }

    fn crashes(&self) -> Vec<String> {
        self.sale
            .cluster
            .iter()
            .flat_map(|cluster| cluster.unexpected_exits())
            .map(|exit| exit.to_string())
            .collect()
    }

    fn progress_line(&self, earlier: &mut (u64, Counts)) -> String {
        let (now_us, now) = (self.clock.now_us(), self.counts());
        let (then_us, then) = std::mem::replace(earlier, (now_us, now));
        let (second, seconds) = (now_us / 1_000_000, self.sale.script.end_us.div_ceil(1_000_000));
        if now_us == 0 {
            return "the sale is about to open".into();
        } else if now_us > self.sale.script.end_us {
            return format!("{second:3} s: winding up, with {} waiting", now.waiting);
        }
        let (calls, reads) = (now.calls - then.calls, now.reads - then.reads);
        let [calls_per_s, reads_per_s] =
            [calls, reads].map(|count| count * 1_000_000 / (now_us - then_us).max(1));
        let wait_ms = (now.waited_us - then.waited_us) / (calls + reads).max(1) / 1_000;
        let (waiting, faults) = (now.waiting, self.watch.applied().len());
        format!(
            "{second:3} of {seconds} s: {calls_per_s:6} calls/s, {reads_per_s:6} reads/s, mean wait {wait_ms:4} ms, \
             {waiting:6} waiting, {faults} faults"
        )
    }
}

//! The nodes' side of a sale: striking them on time, asking each for its certificates, and timing its catch-up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join, join_all, try_join_all};
use parking_lot::Mutex;
use tess_client::{ConnectionPool, Error};
use tess_cluster::{Cluster, Fault, Scheduled};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Height, NodeId, NodeIndex, SubnetId};

use super::ledger::Ledger;
use super::{Part, Sale};
use crate::links::Links;
use crate::record::{Applied, Asked, CatchUp, Download, Entry, Reply, WrongRoot};

const SECOND_US: u64 = 1_000_000;
/// Within the second, so that one round of questions is over before the next.
const TIMEOUT: Duration = Duration::from_millis(950);
const PROBE_PAUSE: Duration = Duration::from_millis(100);
/// Twice the longest that a catch-up of the launch's state is allowed. A longer one is followed until the trace ends.
const PROBE_US_MAX: u64 = 60 * SECOND_US;
const WRONG_ROOTS: &str = "tess_wrong_roots_total";

pub(super) struct Watch {
    pool: ConnectionPool,
    ledger: Arc<Ledger>,
    /// Without one, the nodes' own launchers follow the schedule, and the record takes their word for it.
    cluster: Option<Arc<Cluster>>,
    links: Option<Arc<Links>>,
    part: Part,
    end_us: u64,
    downloads: Mutex<Vec<Download>>,
    conditions: Mutex<BTreeMap<NodeId, Condition>>,
    applied: Mutex<Vec<Applied>>,
}

#[derive(Clone, Copy, Default)]
struct Condition {
    is_stopped: bool,
    is_paused: bool,
    /// By something that `heal` ends.
    is_hindered: bool,
    /// Whether it has ever been made to miscompute.
    is_damaged: bool,
    /// How many wrong roots it last said that it had computed since it started.
    wrong_roots: u64,
    latest_fault: usize,
}

impl Condition {
    fn suffer(&mut self, fault: Fault) {
        match fault {
            Fault::Kill | Fault::PowerOff => (self.is_stopped, self.is_paused) = (true, false),
            Fault::Start => self.is_stopped = false,
            Fault::Wipe | Fault::Rewind => (self.is_stopped, self.is_paused) = (false, false),
            Fault::Pause => self.is_paused = !self.is_stopped,
            Fault::Resume => self.is_paused = false,
            Fault::SaveDisk => {}
            Fault::Heal => self.is_hindered = false,
            Fault::Miscompute => (self.is_hindered, self.is_damaged) = (true, true),
            _ => self.is_hindered = true,
        }
    }

    fn is_running(self) -> bool {
        !self.is_stopped && !self.is_paused
    }
}

impl Watch {
    pub(super) fn new(pool: &ConnectionPool, ledger: Arc<Ledger>, sale: &Sale) -> Self {
        let conditions =
            Mutex::new(pool.network().nodes().map(|node| (node, Condition::default())).collect());
        Self {
            pool: pool.with_timeout(TIMEOUT),
            ledger,
            cluster: sale.cluster.clone(),
            links: sale.links.clone(),
            part: sale.options.part,
            end_us: sale.script.end_us,
            downloads: Mutex::default(),
            conditions,
            applied: Mutex::default(),
        }
    }

    pub(super) fn applied(&self) -> Vec<Applied> {
        self.applied.lock().clone()
    }

    pub(super) fn downloads(&self) -> Vec<Download> {
        self.downloads.lock().clone()
    }

    /// Returns when the last fault has been applied, and every node that came back has caught up.
    pub(super) async fn follow(&self, schedule: &[Scheduled]) -> Result<()> {
        let mut aftermaths = futures_util::stream::FuturesUnordered::new();
        let mut schedule = schedule.iter().peekable();
        loop {
            let next_us = schedule.peek().map(|fault| fault.at_us);
            tokio::select! {
                () = self.ledger.clock.until(next_us.unwrap_or(0)), if next_us.is_some() => {
                    while let Some(fault) = schedule.next_if(|fault| Some(fault.at_us) == next_us) {
                        aftermaths.push(self.aftermath(self.strike(fault.clone(), false)?));
                    }
                }
                Some(done) = futures_util::StreamExt::next(&mut aftermaths) => done?,
                else => return Ok(()),
            }
        }
    }

    /// Ends every fault that the trace left in place.
    pub(super) async fn repair(&self) -> Result<()> {
        let (conditions, mut repairs) = (self.conditions.lock().clone(), Vec::new());
        for subnet in self.pool.network().subnet_ids().filter(|_| self.cluster.is_some()) {
            let needs = |fault, condition: &Condition| match fault {
                Fault::Heal => condition.is_hindered,
                Fault::Resume => condition.is_paused,
                _ => condition.is_stopped,
            };
            for fault in [Fault::Heal, Fault::Resume, Fault::Start] {
                let nodes =
                    conditions.iter().filter(|(node, now)| node.subnet == subnet && needs(fault, now));
                let nodes: Vec<_> = nodes.map(|(node, _)| node.index.0).collect();
                if !nodes.is_empty() {
                    let at_us = self.ledger.clock.now_us();
                    repairs
                        .push(self.aftermath(self.strike(Scheduled { at_us, subnet, nodes, fault }, true)?));
                }
            }
        }
        try_join_all(repairs).await.map(drop)
    }

    /// Returns the fault's place in the record.
    fn strike(&self, scheduled: Scheduled, repair: bool) -> Result<usize> {
        let (mut applied, began_us) = (self.applied.lock(), self.ledger.clock.now_us());
        for node in victims(&scheduled) {
            let mut conditions = self.conditions.lock();
            let condition = conditions.entry(node).or_default();
            condition.suffer(scheduled.fault);
            condition.latest_fault = applied.len();
        }
        if let Some(cluster) = &self.cluster {
            cluster.apply(
                scheduled.subnet,
                victims(&scheduled).map(|node| node.index).collect(),
                scheduled.fault,
            )?;
        }
        applied.push(Applied { scheduled, began_us, applied_us: began_us, repair });
        Ok(applied.len() - 1)
    }

    async fn aftermath(&self, index: usize) -> Result<()> {
        match self.cluster.clone() {
            Some(cluster) => tokio::task::spawn_blocking(move || cluster.settle()).await?,
            None => tokio::time::sleep(Duration::from_secs(1)).await,
        }
        let scheduled = {
            let applied = &mut self.applied.lock()[index];
            applied.applied_us = self.ledger.clock.now_us();
            applied.scheduled.clone()
        };
        if matches!(scheduled.fault, Fault::Start | Fault::Resume | Fault::Heal | Fault::Wipe | Fault::Rewind)
        {
            try_join_all(victims(&scheduled).map(|node| self.time_catch_up(node, index))).await?;
        }
        Ok(())
    }

    async fn time_catch_up(&self, node: NodeId, fault: usize) -> Result<()> {
        let is_well = || {
            let condition = self.conditions.lock()[&node];
            condition.latest_fault == fault && condition.is_running() && !condition.is_hindered
        };
        if !is_well() || !self.part.tends(node.subnet) {
            return Ok(());
        }
        let (clock, mut served_us) = (self.ledger.clock, None);
        let give_up_us = self.end_us.max(clock.now_us() + PROBE_US_MAX);
        let received_bytes = || self.links.as_ref().map(|links| links.received_bytes(node)).transpose();
        let received_before = received_bytes()?;
        while served_us.is_none() && is_well() && clock.now_us() < give_up_us {
            let newest = self.pool.verifier().newest(node.subnet);
            match self.pool.read_from(node, newest, vec![KeyRange::only(keys::last_block())]).await {
                Ok(_) => served_us = Some(clock.now_us()),
                Err(_) => tokio::time::sleep(PROBE_PAUSE).await,
            }
        }
        let (subnet, node, until_us) = (node.subnet.0, node.index.0, clock.now_us());
        self.ledger.write(&Entry::CatchUp(CatchUp {
            subnet,
            node,
            fault: fault as u32,
            served_us,
            until_us,
        }));
        let download = |(before, after)| Download { fault: fault as u32, node, bytes: after - before };
        self.downloads.lock().extend(received_before.zip(received_bytes()?).map(download));
        Ok(())
    }

    /// Once a second, for ever, asks each running node for its newest certificate. Those seldom share a height, so
    /// it also asks for the one that was the subnet's newest a second before.
    pub(super) async fn poll(&self, subnet: SubnetId) {
        let (clock, mut common) = (self.ledger.clock, None);
        clock.until(0).await;
        loop {
            let earlier = common.replace(self.pool.verifier().newest(subnet));
            let next_us = (clock.now_us() + 1).next_multiple_of(SECOND_US);
            self.ask_everyone(subnet, earlier).await;
            clock.until(next_us).await;
        }
    }

    pub(super) async fn ask_everyone(&self, subnet: SubnetId, common: Option<Height>) {
        let conditions = self.conditions.lock().clone();
        let running = conditions.into_iter().filter(|(node, now)| node.subnet == subnet && now.is_running());
        let heights = [None].into_iter().chain(common.map(Some));
        let ask = |node| {
            let certificates = join_all(heights.clone().map(move |height| self.ask(node, height)));
            join(certificates, self.ask_for_wrong_roots(node))
        };
        join_all(running.map(|(node, _)| ask(node))).await;
    }

    /// Records each rise in the node's own count of the roots on which it differed from its peers.
    async fn ask_for_wrong_roots(&self, node: NodeId) {
        let Ok(status) = self.pool.status(node).await else { return };
        let count =
            status.metrics.iter().find(|(name, _)| name == WRONG_ROOTS).map_or(0, |(_, count)| *count);
        let mut conditions = self.conditions.lock();
        let condition = conditions.entry(node).or_default();
        if count > std::mem::replace(&mut condition.wrong_roots, count) {
            let damaged =
                condition.is_damaged || self.cluster.as_ref().is_some_and(|it| it.miscomputes(node));
            let (subnet, node, seen_us) = (node.subnet.0, node.index.0, self.ledger.clock.now_us());
            self.ledger.write(&Entry::WrongRoot(WrongRoot { subnet, node, seen_us, damaged }));
        }
    }

    async fn ask(&self, node: NodeId, height: Option<Height>) {
        let asked_us = self.ledger.clock.now_us();
        let reply = match self.pool.certificate(node, height).await {
            Ok(Some(certificate)) => {
                let tess_protocol::Header { height, time, block, root, .. } = certificate.header;
                Reply::Certified { height: height.0, time: time.0, block: block.0.0, root: root.0 }
            }
            Ok(None) => Reply::Nothing,
            Err(Error::Lie(..)) => Reply::Invalid,
            Err(_) => Reply::Silent,
        };
        let (subnet, node, height) = (node.subnet.0, node.index.0, height.map(|height| height.0));
        let answered_us = self.ledger.clock.now_us();
        self.ledger.write(&Entry::Certificate(Asked { subnet, node, height, asked_us, answered_us, reply }));
    }
}

fn victims(fault: &Scheduled) -> impl Iterator<Item = NodeId> {
    fault.nodes.iter().map(|index| NodeId { subnet: fault.subnet, index: NodeIndex(*index) })
}

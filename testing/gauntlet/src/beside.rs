//! The driver for trials that a trace cannot describe: those with a lodger or a second shop, or with wipes that wait for each other.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{try_join_all, try_join3};
use gatehouse_onsale::sale::{Clock, Options};
use gatehouse_onsale::trace::Trace;
use gatehouse_onsale::{Progress, Stage, conclude};
use tess_client::ConnectionPool;
use tess_cluster::Fault;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Height, NodeId, NodeIndex, NodeSet, SubnetId};

use crate::figures::CATCH_UP_US_MAX;
use crate::lodger::{Lodger, Order};
use crate::squeeze::{Squeeze, SqueezedShop};

/// Rule `serve.current`: how far behind a node may be and still serve.
const HEIGHTS_BEHIND_MAX: u64 = 12;
const PROBE: tess_client::Options =
    tess_client::Options { timeout: Duration::from_millis(500), linger: Duration::from_millis(5) };

#[derive(Default)]
pub(crate) struct Beside {
    /// In order of time.
    pub(crate) orders: Vec<Order>,
    pub(crate) relays: Vec<Relay>,
    pub(crate) squeeze: Option<Squeeze>,
}

/// These nodes are wiped in turn, each at the first answer of the one before.
///
/// The record does not show these wipes, so the checker excuses nothing for them.
pub(crate) struct Relay {
    pub(crate) span_us: Range<u64>,
    pub(crate) subnet: u16,
    pub(crate) nodes: Range<u8>,
}

impl Beside {
    pub(crate) fn is_empty(&self) -> bool {
        self.orders.is_empty() && self.relays.is_empty() && self.squeeze.is_none()
    }

    /// Does all that `gatehouse-onsale onsale` does, and the rest meanwhile.
    pub(crate) fn drive(&self, trace: &Path, out: &Path) -> Result<()> {
        let script = gatehouse_onsale::Script::prepare(Trace::read(trace)?, out)?;
        let stage = Stage::set(&script, Stage::cluster_options(&script)?, out, Progress::Log)?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let move_in = || runtime.block_on(Lodger::move_in(&stage, &self.orders));
        let lodger = (!self.orders.is_empty()).then(move_in).transpose()?;
        let shop = self.squeeze.as_ref().map(|squeeze| SqueezedShop::lay_out(&stage, squeeze)).transpose()?;

        stage.play(&script, &Options { progress: Progress::Log, ..Options::default() }, |clock| {
            let lodger = try_join_all(lodger.iter().map(|lodger| lodger.play(clock, script.end_us, out)));
            let relays = try_join_all(self.relays.iter().map(|relay| relay.run(&stage, clock)));
            let shop = try_join_all(shop.iter().map(|shop| shop.play(clock, script.end_us)));
            runtime.block_on(try_join3(lodger, relays, shop)).map(drop)
        })?;
        drop(stage);

        let report = conclude(out)?;
        println!("{report}");
        ensure!(report.violations.is_empty() && report.measured.crashes.is_empty(), "the sale has failed");
        Ok(())
    }
}

impl Relay {
    async fn run(&self, stage: &Stage, clock: Clock) -> Result<()> {
        let pool = ConnectionPool::sharing(stage.shop.verifier.clone(), PROBE);
        clock.until(self.span_us.start).await;
        for index in self.nodes.clone().cycle().take_while(|_| self.span_us.contains(&clock.now_us())) {
            let node = NodeId { subnet: SubnetId(self.subnet), index: NodeIndex(index) };
            let (wiped_us, newest) = (clock.now_us(), pool.verifier().newest(node.subnet));
            let cluster = stage.cluster.clone();
            cluster.apply(node.subnet, NodeSet::only(node.index), Fault::Wipe)?;
            tokio::task::spawn_blocking(move || cluster.settle()).await?;

            // Any height is asked for, so only the node's own caution keeps it from answering too soon.
            let read = || pool.read_from(node, Height::GENESIS, vec![KeyRange::only(keys::last_block())]);
            let height = loop {
                ensure!(
                    clock.now_us() - wiped_us <= CATCH_UP_US_MAX,
                    "node {node} has not caught up in time"
                );
                if let Ok(reading) = read().await {
                    break reading.certificate.header.height;
                }
                tokio::time::sleep(PROBE.linger).await;
            };
            ensure!(
                newest.above(height) <= HEIGHTS_BEHIND_MAX,
                "node {node} was wiped at height {newest}, and then answered at {height}"
            );
            let took_ms = (clock.now_us() - wiped_us) / 1_000;
            println!("node {node} was wiped at height {newest}, and answered at {height} after {took_ms} ms");
        }
        Ok(())
    }
}

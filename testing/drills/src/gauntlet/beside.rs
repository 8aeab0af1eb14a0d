//! What a trial does beside its trace: a lodger, a second shop, or wipes that wait for each other.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{try_join_all, try_join3};
use gatehouse_onsale::sale::Clock;
use gatehouse_onsale::{Script, Stage};
use tess_client::ConnectionPool;
use tess_cluster::Fault;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Height, NodeId, NodeIndex, NodeSet, SubnetId};

use crate::Drill;
use crate::gauntlet::lodger::{Lodger, Order};
use crate::gauntlet::squeeze::{Squeeze, SqueezedShop};
use crate::gauntlet::verdict::CATCH_UP_US_MAX;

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
    /// Plays the sale, and all this meanwhile.
    pub(crate) fn play(&self, drill: &Drill, script: &Script, stage: &Stage) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let move_in = || runtime.block_on(Lodger::move_in(stage, &self.orders));
        let lodger = (!self.orders.is_empty()).then(move_in).transpose()?;
        let shop = self.squeeze.as_ref().map(|squeeze| SqueezedShop::lay_out(stage, squeeze)).transpose()?;

        stage.play(script, &drill.sale_options(), |clock| {
            let lodger =
                try_join_all(lodger.iter().map(|lodger| lodger.play(clock, script.end_us, &drill.out)));
            let relays = try_join_all(self.relays.iter().map(|relay| relay.run(stage, clock)));
            let shop = try_join_all(shop.iter().map(|shop| shop.play(clock, script.end_us)));
            runtime.block_on(try_join3(lodger, relays, shop)).map(drop)
        })?;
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
        }
        Ok(())
    }
}

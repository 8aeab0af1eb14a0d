//! A second tenant beside Gatehouse. Its cells are probes, which do whatever a call tells them to.

use std::time::Duration;

use anyhow::Result;
use gatehouse_onsale::Stage;
use probe::{Op, script};
use tess_client::{Client, ConnectionPool, Keys, Manager};
use tess_crypto::{Hash, SecretKey};
use tess_protocol::manager::{Create, Quotas, Tenant};
use tess_protocol::{CellId, SubnetId, TenantId, decode};
use tokio::runtime::Runtime;

const TENANT: TenantId = TenantId(2);
/// On each subnet, numbered from 1.
const CELLS: u32 = 16;
const TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct Neighbour {
    pub(crate) module: Vec<u8>,
    pub(crate) pool: ConnectionPool,
    pub(crate) runtime: Runtime,
    owner: Client,
}

impl Neighbour {
    /// Each of its cells starts by running `init`.
    pub(crate) fn move_in(stage: &Stage, quotas: Quotas, init: &[Op]) -> Result<Self> {
        let module = gatehouse_onsale::shop::module("probe", "testing/cells/probe")?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let options = tess_client::Options { timeout: TIMEOUT, ..Default::default() };
        let pool =
            runtime.block_on(async { ConnectionPool::new(stage.cluster.network().clone(), options) })?;
        let owner = Client::newcomer(SecretKey::from_seed(Hash::of(b"the neighbour").0));
        let neighbour = Self { module, pool, runtime, owner };

        let operator = Client::new(stage.cluster.folder().operator()?);
        let tenant = Tenant { name: "neighbour".into(), owner: neighbour.owner.public(), quotas };
        for subnet in stage.cluster.network().subnet_ids() {
            neighbour.runtime.block_on(async {
                let operator = neighbour.pool.manager(&operator, subnet, TenantId::OPERATOR);
                operator.admit(TENANT, tenant.clone()).await?;
                let manager = neighbour.manager(subnet);
                let module = manager.deploy(&neighbour.module).await?;
                let create = |number| Create { number, name: None, module, args: script(init) };
                manager.create_all((1..=CELLS).map(create), |_| {}).await
            })?;
        }
        Ok(neighbour)
    }

    pub(crate) fn manager(&self, subnet: SubnetId) -> Manager {
        self.pool.manager(&self.owner, subnet, TENANT)
    }

    /// Its cells on that subnet, round and round.
    pub(crate) fn cell(subnet: u16, turn: u64) -> CellId {
        CellId { subnet: SubnetId(subnet), tenant: TENANT, number: 1 + (turn % u64::from(CELLS)) as u32 }
    }

    /// All that has been added to its cells on that subnet, by a certified read.
    pub(crate) fn count(&self, subnet: u16) -> Result<u64> {
        self.runtime.block_on(async {
            let newest = self.pool.newest_certificate(SubnetId(subnet)).await?;
            self.owner.see(SubnetId(subnet), newest.header.height);
            let (key, mut sum) = (probe::COUNT.key(), 0);
            for cell in (0..CELLS).map(|turn| Self::cell(subnet, turn.into())) {
                let reading = self.pool.read_cell(&self.owner, cell, &[Keys::One(key)]).await?;
                sum += reading.get(key).map_or(Ok(0), |count| decode::<u64>(count))?;
            }
            Ok(sum)
        })
    }
}

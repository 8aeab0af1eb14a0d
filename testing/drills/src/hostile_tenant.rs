//! A tenant with default quotas that plays one of [`tess_hostile`]'s attacks, and the operator who suspends it.

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use gatehouse_onsale::Stage;
use tess_client::{Client, ConnectionPool, Manager};
use tess_hostile::Attack;
use tess_protocol::api::Request;
use tess_protocol::manager::{Create, Quotas, Tenant};
use tess_protocol::{Call, CellId, Nonce, TenantId, Verdict};

use crate::flood::Load;
use crate::forgery::key;
use crate::nodes::SUBNET;

const DEPLOYMENTS_UNDER_WAY: usize = 16;

/// One tenant on subnet 0.
pub(crate) struct HostileTenant {
    pub(crate) id: TenantId,
    pub(crate) attack: Attack,
    pool: ConnectionPool,
    owner: Client,
}

/// The operator's manager on subnet 0, for a client that has yet to read its nonce, as `tess` has.
pub(crate) fn operator(stage: &Stage, pool: &ConnectionPool) -> Result<Manager> {
    Ok(pool.manager(&Client::new(stage.cluster.folder().operator()?), SUBNET, TenantId::OPERATOR))
}

impl HostileTenant {
    pub(crate) async fn admit(
        stage: &Stage,
        pool: &ConnectionPool,
        id: TenantId,
        attack: Attack,
    ) -> Result<Self> {
        let owner = Client::newcomer(key("a hostile owner", id.0.into()));
        let tenant = Tenant { name: attack.name.into(), owner: owner.public(), quotas: Quotas::default() };
        operator(stage, pool)?.admit(id, tenant).await?;
        Ok(Self { id, attack, pool: pool.clone(), owner })
    }

    pub(crate) fn manager(&self) -> Manager {
        self.pool.manager(&self.owner, SUBNET, self.id)
    }

    /// Deploys the modules, creates the cells and makes the attack's first calls.
    pub(crate) async fn install(&self) -> Result<()> {
        let manager = self.manager();
        let deployments = stream::iter(&self.attack.modules).map(|module| manager.deploy(module));
        let modules: Vec<_> = deployments.buffered(DEPLOYMENTS_UNDER_WAY).try_collect().await?;
        let create = |(number, module)| Create { number, name: None, module, args: Vec::new() };
        manager.create_all((1..).zip(modules).map(create), drop).await?;
        let calls = stream::iter(&self.attack.setup).map(async |call| {
            let verdict =
                self.pool.call(&self.owner, manager.cell(call.cell), call.method, &call.args).await?.verdict;
            ensure!(matches!(verdict, Verdict::Replied(_)), "`{}` ended in {verdict:?}", call.method);
            Ok(())
        });
        calls.buffered(DEPLOYMENTS_UNDER_WAY).try_collect().await
    }

    /// The attack's calls in turn, each from a new key, so that none waits for another's nonce.
    pub(crate) fn load(&self) -> Load {
        let (network, tenant, Attack { name, calls, .. }) = (self.pool.network().id, self.id, &self.attack);
        let (name, calls) = (*name, calls.clone());
        Load::Made(Arc::new(move |number| {
            let call = &calls[number as usize % calls.len()];
            let cell = CellId { subnet: SUBNET, tenant, number: call.cell };
            let call = Call { network, cell, nonce: Nonce(0), method: call.method, args: &call.args };
            Ok(Request::Call(call.sign(&key(name, number))?))
        }))
    }
}

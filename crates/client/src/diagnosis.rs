//! Reads of tenants' usage, and of the traces of calls.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use futures_util::future::{try_join_all, try_join3};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::READ_RANGES_MAX;
use tess_protocol::manager::{Controls, Tenant};
use tess_protocol::trace::Trace;
use tess_protocol::usage::{Statement, TenantUsage};
use tess_protocol::{CallId, Certificate, SubnetId, TenantId, decode};

use crate::{Client, ConnectionPool, Error, Manager};

/// One tenant's usage of one subnet, as of the certificate's block.
#[derive(Clone, Debug)]
pub struct CertifiedUsage {
    pub name: String,
    pub usage: TenantUsage,
    pub certificate: Certificate,
}

impl ConnectionPool {
    /// Every tenant's, in the order of their numbers.
    pub async fn usage(&self, client: &Client, subnet: SubnetId) -> Result<Vec<CertifiedUsage>, Error> {
        let manager = self.manager(client, subnet, TenantId::OPERATOR);
        let (statements, mut terms, controls) = try_join3(
            self.statements(client, subnet),
            manager.by_tenant::<Tenant>(keys::tenants()),
            manager.by_tenant::<Controls>(keys::controls_of_tenants()),
        )
        .await?;
        let join = |(tenant, statement, certificate)| {
            let Tenant { name, quotas, .. } = terms.remove(&tenant)?;
            let modules_max = controls.get(&tenant).copied().unwrap_or_default().modules;
            Some(CertifiedUsage {
                name,
                usage: TenantUsage { tenant, statement, quotas, modules_max },
                certificate,
            })
        };
        Ok(statements.into_iter().filter_map(join).collect())
    }

    async fn statements(
        &self,
        client: &Client,
        subnet: SubnetId,
    ) -> Result<Vec<(TenantId, Statement, Certificate)>, Error> {
        let (mut statements, mut unread) = (Vec::new(), Some(KeyRange::under(Statement::prefix())));
        while let Some(range) = unread {
            let mut reading = self.allowing_any_age().read(Some(client), subnet, vec![range]).await?;
            let page = reading.pages.remove(0);
            for (key, row) in page.entries {
                let mut statement: Statement = decode(&row)?;
                statement.advance_to(reading.certificate.header.time);
                statements.push((tenant_in(&key), statement, reading.certificate));
            }
            unread = page.rest;
        }
        Ok(statements)
    }

    /// What the subnet still has of the call's steps, in the cells of any tenant.
    pub async fn trace(&self, client: &Client, subnet: SubnetId, call: CallId) -> Result<Vec<Trace>, Error> {
        let manager = self.manager(client, subnet, TenantId::OPERATOR);
        let tenants = manager.by_tenant::<Tenant>(keys::tenants()).await?;
        let slots = Vec::from_iter(tenants.keys().map(|tenant| KeyRange::only(Trace::key(*tenant, call))));
        let pool = self.allowing_any_age();
        let reads =
            slots.chunks(READ_RANGES_MAX).map(|ranges| pool.read(Some(client), subnet, ranges.into()));
        let pages = try_join_all(reads).await?.into_iter().flat_map(|reading| reading.pages);
        let rows = pages.flat_map(|page| page.entries).map(|(_, row)| decode::<Trace>(&row));
        Ok(rows.filter(|row| !row.as_ref().is_ok_and(|it| it.call != call)).collect::<Result<_, _>>()?)
    }
}

impl Manager {
    /// All of the tenant's traces on this subnet, in no order.
    pub async fn traces(&self) -> Result<Vec<Trace>, Error> {
        Ok(self.rows(Trace::prefix(self.cell(0).tenant)).await?.into_iter().map(|(_, trace)| trace).collect())
    }

    pub(crate) async fn by_tenant<T: BorshDeserialize>(
        &self,
        prefix: Vec<u8>,
    ) -> Result<BTreeMap<TenantId, T>, Error> {
        Ok(self.rows(prefix).await?.into_iter().map(|(key, row)| (tenant_in(&key), row)).collect())
    }
}

fn tenant_in(key: &[u8]) -> TenantId {
    TenantId(key.last_chunk().copied().map_or(0, u16::from_be_bytes))
}

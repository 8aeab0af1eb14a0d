//! Reads of tenants' usage, and of the traces of calls.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use futures_util::future::try_join_all;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::READ_RANGES_MAX;
use tess_protocol::manager::{Controls, Tenant};
use tess_protocol::trace::Trace;
use tess_protocol::usage::{Statement, TenantUsage};
use tess_protocol::{CallId, Certificate, SubnetId, TenantId, decode};
use tokio::time::Instant;

use crate::dispatch::Job;
use crate::{Answer, Client, ConnectionPool, Error, Manager, Page, Reading};

/// One tenant's usage of one subnet, as of the certificate's block.
#[derive(Clone, Debug)]
pub struct CertifiedUsage {
    pub name: String,
    pub usage: TenantUsage,
    pub certificate: Certificate,
}

impl ConnectionPool {
    /// Every tenant's, in the order of their numbers, and all as of one block.
    pub async fn usage(&self, client: &Client, subnet: SubnetId) -> Result<Vec<CertifiedUsage>, Error> {
        let tables = [Statement::prefix(), keys::tenants(), keys::controls_of_tenants()];
        let (certificate, pages) =
            self.read_whole(client, subnet, tables.map(KeyRange::under).into()).await?;
        let by_tenant = |page: &Page| {
            BTreeMap::from_iter(page.entries.iter().map(|(key, row)| (tenant_in(key), row.clone())))
        };
        let (terms, controls, mut usages) = (by_tenant(&pages[1]), by_tenant(&pages[2]), Vec::new());
        for (tenant, row) in by_tenant(&pages[0]) {
            let Some(terms) = terms.get(&tenant) else { continue };
            let (mut statement, Tenant { name, quotas, .. }) = (decode::<Statement>(&row)?, decode(terms)?);
            statement.advance_to(certificate.header.time);
            let controls = controls.get(&tenant).map_or(Ok(Controls::default()), |row| decode(row))?;
            let usage = TenantUsage { tenant, statement, quotas, modules_max: controls.modules };
            usages.push(CertifiedUsage { name, usage, certificate });
        }
        Ok(usages)
    }

    /// Reads the ranges to their ends, at one height. It starts again at another source if the one that keeps the height fails.
    async fn read_whole(
        &self,
        client: &Client,
        subnet: SubnetId,
        ranges: Vec<KeyRange>,
    ) -> Result<(Certificate, Vec<Page>), Error> {
        let started = Instant::now();
        let first = self.allowing_any_age().read(Some(client), subnet, ranges.clone()).await?;
        if first.pages.iter().all(|page| page.rest.is_none()) {
            return Ok((first.certificate, first.pages));
        }
        // A subnet that lags retains no height, but it stays long at its newest.
        let (mut whole, mut turn) = (self.read_on(first).await, 0);
        while matches!(whole, Err(Error::HeightExpired(_))) && started.elapsed() < self.timeout() {
            let ((done, first), client, ranges) = (Answer::pair(), client.clone(), ranges.clone());
            self.order(subnet, Job::Retain { client, turn, ranges, done: Box::new(done) });
            (whole, turn) = (self.read_on(first.await?).await, turn + 1);
        }
        whole
    }

    async fn read_on(&self, first: Reading) -> Result<(Certificate, Vec<Page>), Error> {
        let Reading { certificate, mut pages, .. } = first;
        for page in &mut pages {
            while let Some(rest) = page.rest.take() {
                let next = self.pages_at(certificate.header, vec![rest]).await?.remove(0);
                page.entries.extend(next.entries);
                page.rest = next.rest;
            }
        }
        Ok((certificate, pages))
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

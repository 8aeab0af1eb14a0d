//! Brings a tenant's owners from one subnet to another, with proof. See [`tess_protocol::introduction`].

use tess_protocol::catalog::Family;
use tess_protocol::introduction::{INTRODUCE, NOT_INTRODUCED, REGISTRAR, RESERVE, Reservation, TenantStatus};
use tess_protocol::keys::KeyRange;
use tess_protocol::manager::{ADMIT, Admit, SET_QUOTAS, SetQuotas, Tenant};
use tess_protocol::{Failure, Proof, SubnetId, TenantId, Verdict, encode};
use tokio::time::{Instant, sleep};

use crate::replica::RETRY_PAUSE;
use crate::{Client, ConnectionPool, Error, Manager, Reading, Receipt};

impl ConnectionPool {
    /// What the subnet has now under a tenant's number, and the proof that another subnet takes of it.
    pub async fn tenant_status(
        &self,
        client: &Client,
        subnet: SubnetId,
        id: TenantId,
    ) -> Result<(TenantStatus, Proof), Error> {
        client.see(subnet, self.newest_certificate(subnet).await?.header.height);
        // A read has too few ranges to give each row its own, so the reservation's takes in the stamps.
        let (keys, shared) = (TenantStatus::keys(id), Reservation::key(id));
        let single = keys.iter().filter(|key| !key.starts_with(&shared)).cloned().map(KeyRange::only);
        let ranges = Vec::from_iter(single.chain([shared.clone(), Family::key(id, "")].map(KeyRange::under)));
        let read = |pool: &Self| pool.read(Some(client), subnet, ranges.clone());
        let Reading { certificate, pages, witness, .. } = self.allowing_any_age().read_fresh(read).await?;
        let entries = || pages.iter().flat_map(|page| &page.entries);
        let rows = keys.map(|key| entries().find(|(it, _)| it[..] == key[..]).map(|(_, row)| &row[..]));
        Ok((TenantStatus::from_rows(rows)?, Proof { certificate, witness }))
    }
}

impl Manager {
    /// For the operator's manager alone. Subnet 0 must be up to admit a tenant that this subnet lacks. If another subnet has the
    /// tenant, it arrives with the owners, suspension and pass policy that it has there, and `tenant` must name their delegate.
    pub async fn admit(&self, id: TenantId, tenant: Tenant) -> Result<Receipt, Error> {
        let ours = Reservation { subnet: self.cell(0).subnet, owner: tenant.owner };
        let (args, began) = (encode(&Admit { id, tenant }), Instant::now());
        let unproven = Error::ManagerDenied(Verdict::Failed(Failure::Invalid(NOT_INTRODUCED.into())));
        loop {
            let answer = self.call(ADMIT, &args).await;
            if answer.as_ref().err() != Some(&unproven) || began.elapsed() >= self.pool.timeout() {
                return answer;
            }
            match self.prove_owners(id, ours).await? {
                Some(proof) => _ = self.introduce(id, &proof).await?,
                None => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// For the operator's manager alone. Unlike [`Manager::admit`], it writes back nothing that was read.
    pub async fn set_quotas(&self, set: &SetQuotas) -> Result<Receipt, Error> {
        self.call(SET_QUOTAS, &encode(set)).await
    }

    /// For the operator's manager alone. The proof is from [`ConnectionPool::tenant_status`].
    pub async fn introduce(&self, id: TenantId, proof: &Proof) -> Result<Receipt, Error> {
        self.call(INTRODUCE, &encode(&(id, proof))).await
    }

    /// `None` while the number is reserved for another subnet, which has yet to admit the tenant.
    async fn prove_owners(&self, id: TenantId, ours: Reservation) -> Result<Option<Proof>, Error> {
        let read = |subnet| self.pool.tenant_status(&self.client, subnet, id);
        let mut registered = read(REGISTRAR).await?;
        if registered.0 == TenantStatus::Absent && ours.subnet != REGISTRAR {
            let registrar = self.pool.manager(&self.client, REGISTRAR, TenantId::OPERATOR);
            registrar.call(RESERVE, &encode(&(id, ours))).await?;
            registered = read(REGISTRAR).await?;
        }
        let (status, proof) = match registered {
            (TenantStatus::Reserved(first), _) if first.subnet != ours.subnet => read(first.subnet).await?,
            registered => registered,
        };
        Ok((status != TenantStatus::Absent).then_some(proof))
    }
}

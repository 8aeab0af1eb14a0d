//! The calls by which an operator compares a restored subnet with its peers, and opens it. See [`tess_protocol::restore`].

use std::collections::BTreeMap;

use tess_crypto::PublicKey;
use tess_protocol::catalog::{Family, Member};
use tess_protocol::directory::{Ownership, Recovery};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::manager::{ANSWER_REALIGN, Controls, END_RESTORE, LEARN_FAMILY, REALIGN, Realign, Tenant};
use tess_protocol::restore::{
    Consulted, Difference, LEARN_MEMBER, LEARN_OWNERS, OwnersDigest, Part, SET_CLOSED,
};
use tess_protocol::{Height, PassPolicy, Proof, SubnetId, TenantId, Verdict, decode, encode};

use crate::{Error, Manager, Reading, Receipt};

/// All of a tenant's that is meant to be the same on each of its subnets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SharedSettings {
    pub delegate: PublicKey,
    pub ownership: Ownership,
    pub recovery: Option<Recovery>,
    pub pass_policy: Option<PassPolicy>,
    pub is_suspended: bool,
    pub families: BTreeMap<String, Family>,
}

/// These reads suit any tenant's manager. The calls are for the operator's, on the subnet that has been restored.
impl Manager {
    /// Returns `None` if `peer` has never dealt with this subnet.
    pub async fn realign(
        &self,
        peer: SubnetId,
        backup_height: Option<Height>,
    ) -> Result<Option<Receipt>, Error> {
        let realign = async |head| self.call(REALIGN, &encode(&Realign { peer, head, backup_height })).await;
        let reply = |receipt: Receipt| match receipt.verdict {
            Verdict::Replied(bytes) => Ok(bytes),
            other => Err(Error::ManagerDenied(other)),
        };
        // Rule `realign.proof`.
        let (restored, question) = (self.cell(0).subnet, reply(realign(None).await?)?);
        let peers = self.pool.manager(&self.client, peer, TenantId::OPERATOR);
        let has_dealt: bool =
            decode(&reply(peers.call(ANSWER_REALIGN, &[encode(&restored), question].concat()).await?)?)?;
        let receipt = realign(Some(self.prove(peer, [keys::realign_answer(restored)]).await?)).await?;
        Ok(has_dealt.then_some(receipt))
    }

    /// Those of every tenant on this subnet.
    pub async fn shared_settings(&self) -> Result<BTreeMap<TenantId, SharedSettings>, Error> {
        let (tenants, mut ownerships, mut recoveries, mut policies, controls, mut families) = tokio::try_join!(
            self.by_tenant::<Tenant>(keys::tenants()),
            self.by_tenant(Ownership::PREFIX.into()),
            self.by_tenant(Recovery::PREFIX.into()),
            self.by_tenant(keys::pass_policies()),
            self.by_tenant::<Controls>(keys::controls_of_tenants()),
            self.families_of_tenants(),
        )?;
        let settings = |(id, Tenant { owner, .. })| {
            let settings = SharedSettings {
                delegate: owner,
                ownership: ownerships.remove(&id).unwrap_or(Ownership::sole(owner)),
                recovery: recoveries.remove(&id),
                pass_policy: policies.remove(&id),
                is_suspended: controls.get(&id).is_some_and(|it| it.is_suspended),
                families: families.remove(&id).unwrap_or_default(),
            };
            (id, settings)
        };
        Ok(tenants.into_iter().map(settings).collect())
    }

    /// Adds the peer's later lists of subnets to this subnet's copy of the family.
    pub async fn learn_family(&self, peer: SubnetId, tenant: TenantId, name: &str) -> Result<Receipt, Error> {
        let key = Family::key(tenant, name);
        let proof = self.prove(peer, [key.clone()]).await?;
        self.call(LEARN_FAMILY, &encode(&(key, proof))).await
    }

    /// Rule `restore.owners`. `handovers` is this subnet's count.
    pub async fn learn_owners(
        &self,
        peer: SubnetId,
        tenant: TenantId,
        handovers: u32,
    ) -> Result<Receipt, Error> {
        let proof = self.prove(peer, OwnersDigest::proven_keys(tenant, handovers)).await?;
        self.call(LEARN_OWNERS, &encode(&(tenant, proof))).await
    }

    /// Has this subnet pass on a name that it has deleted, and that lives on the peer.
    pub async fn learn_member(
        &self,
        peer: SubnetId,
        tenant: TenantId,
        member: &Member,
    ) -> Result<Receipt, Error> {
        let proof = self.prove(peer, [member.key(tenant)]).await?;
        self.call(LEARN_MEMBER, &encode(&(tenant, member, proof))).await
    }

    /// Rule `restore.closed`. Those of all tenants.
    pub async fn closed_parts(&self) -> Result<BTreeMap<Part, Difference>, Error> {
        self.rows(Part::PREFIX.into()).await?.into_iter().map(|(key, why)| Ok((decode(&key)?, why))).collect()
    }

    /// `None` if the part is open.
    pub async fn closed(&self, part: &Part) -> Result<Option<Difference>, Error> {
        self.row(part.key()).await
    }

    /// With `None`, opens the part.
    pub async fn set_closed(&self, part: &Part, why: Option<Difference>) -> Result<Receipt, Error> {
        self.call(SET_CLOSED, &encode(&(part, why))).await
    }

    /// Those that the governors have ordered this subnet to do without.
    pub async fn given_up_peers(&self) -> Result<Vec<SubnetId>, Error> {
        let rows = self.rows(Consulted::PREFIX.into()).await?;
        let keys = rows
            .iter()
            .filter(|(_, how)| matches!(how, Consulted::GivenUp))
            .filter_map(|(key, _)| key.last_chunk());
        Ok(keys.map(|peer| SubnetId(u16::from_be_bytes(*peer))).collect())
    }

    /// Rule `restore.gate`. It holds from a restore until [`Manager::end_restore`].
    pub async fn suspects_restore(&self) -> Result<bool, Error> {
        Ok(self.get(keys::suspected_restore()).await?.is_some())
    }

    /// Whether that suspicion has become certain, and so will not end by itself.
    pub async fn knows_restore(&self) -> Result<bool, Error> {
        Ok(self.row(keys::suspected_restore()).await? == Some(true))
    }

    /// Rule `restore.compared`. Returns whether a restore was suspected.
    pub async fn end_restore(&self) -> Result<bool, Error> {
        Ok(self.call(END_RESTORE, &[]).await?.verdict == Verdict::Replied(encode(&true)))
    }

    async fn prove<const N: usize>(&self, peer: SubnetId, keys: [Vec<u8>; N]) -> Result<Proof, Error> {
        let ranges = keys.map(KeyRange::only).into();
        let Reading { certificate, witness, .. } = self.pool.read(Some(&self.client), peer, ranges).await?;
        Ok(Proof { certificate, witness })
    }
}

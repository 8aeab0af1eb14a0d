//! Compares tenants' owners between subnets. A key that owns a tenant on one subnet can call as that tenant on all.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use tess_client::Owners;
use tess_crypto::PublicKey;
use tess_protocol::directory::Order;
use tess_protocol::introduction::{INTRODUCTION_AGE_MAX, REGISTRAR, Reservation, TenantRecord, TenantStatus};
use tess_protocol::{Proof, SubnetId, TenantId, Time};
use tess_session::Session;
use tokio::time::{Instant, sleep};

const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// The tenant as a further subnet should get it, with proof. `None` if no subnet has it.
pub async fn prove(session: &Session, id: TenantId) -> Result<Option<(TenantRecord, Proof)>> {
    // A subnet that was down may have missed an order, a suspension or a pass policy.
    let rank = |it: &TenantRecord| {
        let stops = (it.is_being_recovered, it.controls.is_suspended);
        (stops, it.ownership.orders, it.pass_policy.is_some(), it.governors_orders)
    };
    Ok(copies(session, id).await?.into_iter().max_by_key(|(record, _)| rank(record)))
}

/// The tenant on each subnet that has it. All must answer, and agree on its owners.
pub async fn copies(session: &Session, id: TenantId) -> Result<Vec<(TenantRecord, Proof)>> {
    let read = async |subnet| {
        let found = session.pool.tenant_status(&session.client, subnet, id).await;
        let (status, proof) = found.with_context(|| format!("on subnet {subnet}"))?;
        anyhow::Ok(status.record().map(|record| (record, proof)))
    };
    let copies = try_join_all(session.subnets().await?.into_iter().map(read)).await?;
    let copies = Vec::from_iter(copies.into_iter().flatten());
    if let Some(pair) = copies.windows(2).find(|pair| !pair[0].0.has_same_owners(&pair[1].0)) {
        let [one, other] = [0, 1].map(|it| pair[it].1.certificate.header.subnet);
        bail!("subnets {one} and {other} differ in the owners of tenant {id}. {ADVICE}");
    }
    Ok(copies)
}

/// Rule `tenant.handed-over`. The subnets that have the tenant without this handover. Where the tenant is absent, it first waits until
/// all rows from before the handover are too old to admit it. That subnet compares the same two times, so clocks may differ.
///
/// `taken` has the subnets on which this very order was seen. Elsewhere its number proves nothing: the former keys may have used it.
pub(crate) async fn late_arrivals(
    session: &Session,
    handover: &Order,
    mut taken: BTreeSet<SubnetId>,
) -> Result<Vec<SubnetId>> {
    let (id, patience) = (handover.tenant, INTRODUCTION_AGE_MAX + session.pool.timeout());
    let (mut expiry, mut deadline) = (None, Instant::now() + patience);
    loop {
        let read = |subnet| session.pool.tenant_status(&session.client, subnet, id);
        let (mut late, mut taken_by, mut absent_at) = (Vec::new(), None, Time::NEVER);
        let mut records = Vec::new();
        for (status, proof) in try_join_all(session.subnets().await?.into_iter().map(read)).await? {
            let header = &proof.certificate.header;
            match status.record() {
                Some(it) if it.ownership.orders < handover.number => late.push(header.subnet),
                Some(it) => {
                    taken_by = taken_by.max(Some(header.time));
                    records.push((header.subnet, it));
                }
                None => absent_at = absent_at.min(header.time),
            }
        }
        let Some(taken_by) = taken_by.filter(|_| late.is_empty()) else { return Ok(late) };
        let (known, new): (Vec<_>, Vec<_>) = records.into_iter().partition(|(it, _)| taken.contains(it));
        for (subnet, record) in new {
            let has_gone_on = record.ownership.orders > handover.number
                && known.iter().any(|(_, it)| it.has_same_owners(&record));
            ensure!(
                has_gone_on || record.ownership.last_order == handover.hash(),
                "subnet {subnet} has got tenant {id} meanwhile, and has taken another order. {ADVICE}"
            );
            taken.insert(subnet);
            // It may have certified the former keys since the last look.
            (expiry, deadline) = (None, Instant::now() + patience);
        }
        let is_first = expiry.is_none();
        if absent_at > *expiry.get_or_insert(taken_by + INTRODUCTION_AGE_MAX) {
            return Ok(late);
        }
        ensure!(
            Instant::now() < deadline,
            "a subnet that lacks the tenant shows no state that is late enough"
        );
        if is_first {
            let seconds = INTRODUCTION_AGE_MAX.as_secs();
            session.remark(format!(
                "Waiting {seconds} s, until no further subnet can admit tenant {id} with its former keys."
            ));
        }
        sleep(LOOK_INTERVAL).await;
    }
}

/// For a tenant that no subnet has. Fails if an admission that was cut short has left its number to another subnet or key.
pub async fn check_number(
    session: &Session,
    id: TenantId,
    key: PublicKey,
    is_for: impl Fn(SubnetId) -> bool,
) -> Result<()> {
    match session.pool.tenant_status(&session.client, REGISTRAR, id).await?.0 {
        TenantStatus::Reserved(Reservation { subnet, owner }) if owner != key || !is_for(subnet) => bail!(
            "an earlier admission has reserved number {id} for subnet {subnet} and key {owner}. Admit it there first, with that key, \
             or take another number"
        ),
        _ => Ok(()),
    }
}

pub const ADVICE: &str = "See \"When owners differ\" in docs/operate/governance.md";

/// For each subnet, its tenants that have other owners on some other subnet.
pub fn differences(
    subnets: &BTreeMap<SubnetId, BTreeMap<TenantId, Owners>>,
) -> BTreeMap<SubnetId, BTreeSet<TenantId>> {
    let differs = |id, owners| subnets.values().any(|other| other.get(id).is_some_and(|it| it != owners));
    let mut found = BTreeMap::new();
    for (subnet, tenants) in subnets {
        found.insert(
            *subnet,
            tenants.iter().filter(|(id, it)| differs(*id, *it)).map(|(id, _)| *id).collect(),
        );
    }
    found
}

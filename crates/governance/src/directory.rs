//! Certified reads of a subnet's directory.

use std::cell::Cell;

use anyhow::{Context, Result, bail, ensure};
use borsh::BorshDeserialize;
use tess_client::{Client, ConnectionPool};
use tess_crypto::PublicKey;
use tess_protocol::catalog::{self, Family};
use tess_protocol::directory::{Ownership, Recovery};
use tess_protocol::keys::KeyRange;
use tess_protocol::manager::Tenant;
use tess_protocol::restore::{Delegation, Part};
use tess_protocol::{CellId, SubnetId, TenantId, Time, decode, keys};
use tess_session::Session;

/// The rows of a range, and the block time at which the last of them was read.
pub(crate) async fn rows<T: BorshDeserialize>(
    pool: &ConnectionPool,
    client: &Client,
    subnet: SubnetId,
    mut range: KeyRange,
) -> Result<(Vec<T>, Time)> {
    let mut rows = Vec::new();
    loop {
        let mut reading = pool.read(Some(client), subnet, vec![range]).await?;
        let page = reading.pages.remove(0);
        for (_, row) in page.entries {
            rows.push(decode(&row)?);
        }
        let Some(rest) = page.rest else { return Ok((rows, reading.certificate.header.time)) };
        range = rest;
    }
}

pub async fn recoveries(
    pool: &ConnectionPool,
    client: &Client,
    subnet: SubnetId,
) -> Result<(Vec<Recovery>, Time)> {
    rows(pool, client, subnet, KeyRange::under(Recovery::PREFIX.into())).await
}

/// `None` if the subnet has no such tenant.
pub async fn tenant(
    session: &Session,
    subnet: SubnetId,
    id: TenantId,
) -> Result<Option<(Tenant, Ownership)>> {
    session.load_heights(&session.client)?;
    let (status, _) = session.pool.tenant_status(&session.client, subnet, id).await?;
    Ok(status.record().map(|it| (it.terms, it.ownership)))
}

/// Rule `restore.governors`. The delegate that a peer has named to a subnet which may have been restored.
pub(crate) async fn later_delegate(session: &Session, subnet: SubnetId) -> Result<Option<PublicKey>> {
    let row = KeyRange::only(Delegation::KEY);
    let (heard, _) = rows::<(Delegation, Time)>(&session.pool, &session.client, subnet, row).await?;
    Ok(heard.first().map(|(it, _)| it.delegate))
}

/// Whether `subnet` has gone back to before something that it exchanged with `peer`. No message passes until they are realigned.
pub(crate) async fn has_lost_slices(session: &Session, subnet: SubnetId, peer: SubnetId) -> Result<bool> {
    // A stream's head begins with the counts of slices sent, acknowledged and received.
    let counts = async |of, with| {
        session.catch_up(of).await?;
        let range = vec![KeyRange::only(keys::stream_head(with))];
        let row = session.pool.read(Some(&session.client), of, range).await?.pages.remove(0).entries.pop();
        let counts = row.map(|(_, row)| <[u64; 3]>::deserialize(&mut &row[..]));
        anyhow::Ok(counts.transpose()?.unwrap_or_default())
    };
    let [_, acknowledged, taken] = counts(peer, subnet).await?;
    let [sent, _, received] = counts(subnet, peer).await?;
    Ok(sent < taken || received < acknowledged)
}

/// A subnet refuses to delete a family while it has members, or earlier lists. Those are looked for first, so that the family is not left on some subnets only.
pub async fn check_no_members(session: &Session, tenant: TenantId, name: &str) -> Result<()> {
    for subnet in session.subnets().await? {
        session.catch_up(subnet).await.with_context(|| format!("on subnet {subnet}"))?;
        let manager = session.pool.manager(&session.client, subnet, tenant);
        ensure!(
            manager.family(name).await?.is_none_or(|it| it.earlier.is_empty()),
            "nothing was deleted: {}",
            Family::why_kept(name)
        );
        ensure!(
            !manager.has_members(name).await?,
            "nothing was deleted: family `{name}` has members, which `tess cells --family {name}` lists"
        );
    }
    Ok(())
}

/// No list of a family can be taken back. So an order must not give its lists to some subnets while another has a different one, as an
/// interrupted `tess family` leaves it. A silent subnet matters only if the order would add a list somewhere.
pub async fn check_lists_agree(session: &Session, tenant: TenantId, name: &str, new: &Family) -> Result<()> {
    let (is_news, differing) = (Cell::new(false), Cell::new(None));
    let look = async |subnet| {
        session.catch_up(subnet).await?;
        let manager = session.pool.manager(&session.client, subnet, tenant);
        // Rule `family.restored`. A copy from a backup may give way.
        if manager.tenant().await?.is_some()
            && manager.closed(&Part::Family(tenant, name.into())).await?.is_none()
        {
            match manager.family(name).await? {
                Some(old) if old.continues(new) => {}
                Some(old) if !new.continues(&old) => differing.set(Some(subnet)),
                _ => is_news.set(true),
            }
        }
        Ok(())
    };
    session.leave_out_given_up().await;
    let mut errors = session.on_subnets(None, look).await;
    match (is_news.get(), differing.get(), errors.pop()) {
        (true, Some(subnet), _) => bail!(
            "subnet {subnet} has been given other subnets for family `{name}` since the order was proposed, and not all the others \
             have. Finish that change, and then propose the order anew"
        ),
        (true, None, Some(error)) => {
            Err(error.context(format!("every subnet must show where family `{name}` lives")))
        }
        _ => Ok(()),
    }
}

/// Rule `orders.same-cell`.
pub async fn creation_time(session: &Session, cell: CellId) -> Result<Option<Time>> {
    let row = KeyRange::only(catalog::creation_time(cell));
    Ok(rows(&session.pool, &session.client, cell.subnet, row).await?.0.pop())
}

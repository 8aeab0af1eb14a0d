//! Certified reads of a subnet's directory, and `tess govern status`.

use anyhow::Result;
use borsh::BorshDeserialize;
use serde_json::json;
use tess_client::{Client, ConnectionPool};
use tess_protocol::directory::{Ownership, Recovery};
use tess_protocol::introduction::joining_key;
use tess_protocol::keys::KeyRange;
use tess_protocol::manager::Tenant;
use tess_protocol::{SubnetId, TenantId, Time, decode};

use super::words;
use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

/// The rows of a range, and the block time at which the last of them was read.
pub(super) async fn rows<T: BorshDeserialize>(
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

pub(crate) async fn recoveries(
    pool: &ConnectionPool,
    client: &Client,
    subnet: SubnetId,
) -> Result<(Vec<Recovery>, Time)> {
    rows(pool, client, subnet, KeyRange::under(Recovery::PREFIX.into())).await
}

/// `None` if the subnet has no such tenant.
pub(super) async fn tenant(
    session: &Session,
    subnet: SubnetId,
    id: TenantId,
) -> Result<Option<(Tenant, Ownership)>> {
    session.load_heights(&session.client)?;
    let (status, _) = session.pool.tenant_status(&session.client, subnet, id).await?;
    Ok(status.record().map(|it| (it.terms, it.ownership)))
}

pub(super) async fn status(globals: &Globals) -> Result<Exit> {
    let session = Session::open_to_look(globals).await?;
    let describe = async |subnet, id| {
        let Some((terms, ownership)) = tenant(&session, subnet, id).await? else {
            return anyhow::Ok((json!(null), format!("There is no tenant {id}.")));
        };
        if id == TenantId::OPERATOR && terms.owner == joining_key().public() {
            return Ok((json!(null), "It has no governors yet. Submit their last order again.".into()));
        }
        let delegate = terms.owner.refuse_small_order().ok();
        let text = format!(
            "Orders of {} so far: {}.\n{}",
            words::group(id),
            ownership.orders,
            words::ownership(id, &ownership.signers, delegate)
        );
        let mut json = json!(ownership);
        json["delegate"] = json!(delegate);
        Ok((json, text.replace('\n', "\n    ")))
    };
    let show = async |subnet| {
        let (governors, owners) =
            (describe(subnet, TenantId::OPERATOR).await?, describe(subnet, session.tenant).await?);
        let (recoveries, now) = recoveries(&session.pool, &session.client, subnet).await?;
        let notices = recoveries.iter().map(|recovery| words::recovery(recovery, now));
        session.output.result(
            json!({ "subnet": subnet, "governors": governors.0, "tenant": session.tenant, "owners": owners.0,
                "recoveries": recoveries }),
            format!("subnet {subnet}:{}", words::list([governors.1, owners.1].into_iter().chain(notices))),
        );
        Ok(())
    };
    Ok(session.output.errors(session.on_subnets(None, show).await))
}

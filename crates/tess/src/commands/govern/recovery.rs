//! `tess govern veto` and `tess govern complete-recovery`.

use std::cell::Cell;

use anyhow::{Result, ensure};
use serde_json::json;
use tess_protocol::directory::{COMPLETE_RECOVERY, VETO};
use tess_protocol::{TenantId, decode, encode};

use super::directory;
use super::submit::Sender;
use crate::Globals;
use crate::output::{Exit, certified};
use crate::session::Session;

pub(super) async fn veto(globals: &Globals) -> Result<Exit> {
    let id = TenantId(globals.tenant);
    let state =
        |reply: &[u8]| Ok(if decode(reply)? { "no longer being recovered" } else { "not being recovered" });
    call_where_admitted(globals, id, id, (VETO, &[]), state).await
}

pub(super) async fn complete(id: TenantId, globals: &Globals) -> Result<Exit> {
    let call = (COMPLETE_RECOVERY, &encode(&id)[..]);
    call_where_admitted(globals, id, TenantId::OPERATOR, call, |_| Ok("recovered")).await
}

/// Calls the manager of `caller` on each subnet that has tenant `id`.
async fn call_where_admitted(
    globals: &Globals,
    id: TenantId,
    caller: TenantId,
    (method, args): (&str, &[u8]),
    state: impl Fn(&[u8]) -> Result<&'static str>,
) -> Result<Exit> {
    let session = Session::open(globals).await?;
    let (sender, is_anywhere) = (Sender::new(&session, caller, globals)?, Cell::new(false));
    let call = async |subnet| {
        if directory::tenant(&session, subnet, id).await?.is_none() {
            session.output.remark(format!("Subnet {subnet} has no tenant {id}."));
            return Ok(());
        }
        is_anywhere.set(true);
        let (reply, receipt) = sender.call(subnet, method, args).await?;
        let state = state(&reply)?;
        session.output.result(
            json!({ "subnet": subnet, "id": id, "state": state, "height": receipt.height }),
            format!("Tenant {id} is {state}: {}.", certified(&receipt.certificate)),
        );
        Ok(())
    };
    let errors = session.on_subnets(None, call).await;
    ensure!(is_anywhere.get() || !errors.is_empty(), "no subnet has a tenant {id}");
    Ok(session.output.errors(errors))
}

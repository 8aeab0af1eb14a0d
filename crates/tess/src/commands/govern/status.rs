//! `tess govern status`.

use anyhow::Result;
use serde_json::json;
use tess_governance::directory::{recoveries, tenant};
use tess_governance::words;
use tess_protocol::TenantId;
use tess_protocol::introduction::joining_key;

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

pub(super) async fn run(globals: &Globals) -> Result<Exit> {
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

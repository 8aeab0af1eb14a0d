//! `tess realign`.

use anyhow::Result;
use serde_json::json;
use tess_protocol::{SubnetId, TenantId, Verdict, encode};
use tess_session::text::certified;

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

/// Run it whenever all of a subnet's nodes have been restored. What the subnet had under way at the backup runs again, so its messages may arrive twice. Read docs/operate/backups.md first.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The subnet that was restored
    subnet: u16,
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let (session, subnet) = (Session::open(globals).await?, SubnetId(args.subnet));
    let (pool, (operator, _turn)) = (&session.pool, session.operator(globals).await?);
    operator.see(subnet, pool.newest_certificate(subnet).await?.header.height);
    let manager = pool.manager(&operator, subnet, TenantId::OPERATOR);
    let realign = async |peer| {
        let receipt = manager.realign(peer).await?;
        manager.learn_families(peer).await?;
        let Some(receipt) = receipt else { return Ok(()) };
        let has_moved = receipt.verdict == Verdict::Replied(encode(&true));
        let state = if has_moved { "now line up" } else { "lined up already" };
        session.output.result(
            json!({ "subnet": subnet, "peer": peer, "moved": has_moved, "height": receipt.height }),
            format!("The streams with subnet {peer} {state}: {}.", certified(&receipt.certificate)),
        );
        anyhow::Ok(())
    };
    // One peer that is down does not keep the others waiting.
    let with_peer = async |peer| if peer == subnet { Ok(()) } else { realign(peer).await };
    let errors = session.on_subnets(None, with_peer).await;
    // Rule `family.restored`. Any peer may have members that the restored subnet has forgotten.
    if !errors.is_empty() {
        session.output.remark(
            "Families create no new names on the restored subnet until this has succeeded with every peer.",
        );
    } else if manager.end_restore().await? {
        session.output.remark(format!("Families create new names on subnet {subnet} again."));
    }
    Ok(session.output.errors(errors))
}

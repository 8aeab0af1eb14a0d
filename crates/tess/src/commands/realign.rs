//! `tess realign`.

use anyhow::Result;
use serde_json::json;
use tess_protocol::{SubnetId, TenantId, Verdict, encode};
use tess_session::text::certified;

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

/// What the subnet had under way at the backup runs again, so its messages may arrive twice. Read "Backups" in the manual first.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The subnet that was restored
    subnet: u16,
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let (session, subnet) = (Session::open(globals).await?, SubnetId(args.subnet));
    let (pool, (operator, _turn)) = (&session.pool, session.operator(globals).await?);
    operator.see(subnet, pool.newest_certificate(subnet).await?.header.height);
    let realign = async |peer| {
        let Some(receipt) = pool.manager(&operator, subnet, TenantId::OPERATOR).realign(peer).await? else {
            return Ok(());
        };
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
    Ok(session.output.errors(session.on_subnets(None, with_peer).await))
}

//! `tess realign`.

use std::cell::RefCell;

use anyhow::Result;
use serde_json::json;
use tess_client::{AllFamilies, Client};
use tess_protocol::catalog::Family;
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
    let latest = RefCell::new(AllFamilies::new());
    let realign = async |peer| {
        let receipt = manager.realign(peer).await?;
        for (key, theirs) in manager.learn_families(peer).await? {
            let mut latest = latest.borrow_mut();
            if latest.get(&key).is_none_or(|it| it.earlier.len() < theirs.earlier.len()) {
                latest.insert(key, theirs);
            }
        }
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
    if errors.is_empty() {
        name_outdated_families(&session, &operator, subnet, latest.take()).await?;
    }
    Ok(session.output.errors(errors))
}

/// Bug 3600. Only a tenant's owner can give a subnet a module or name a creator, so the operator is told whom to ask.
async fn name_outdated_families(
    session: &Session,
    operator: &Client,
    subnet: SubnetId,
    latest: AllFamilies,
) -> Result<()> {
    let manager = |tenant| session.pool.manager(operator, subnet, tenant);
    let restored = manager(TenantId::OPERATOR).families_of_tenants().await?;
    for (key, theirs) in &latest {
        let (tenant, name) = key;
        let is_outdated = match restored.get(key) {
            Some(ours) => !does_the_same(ours, theirs, subnet),
            None => theirs.lives_on(subnet) || manager(*tenant).tenant().await?.is_some(),
        };
        if !is_outdated {
            continue;
        }
        // Without these, `tess family` may take the creators from the restored copy.
        let creators = match &theirs.creators[..] {
            [] => " --no-creators".into(),
            creators => String::from_iter(creators.iter().map(|cell| format!(" --creator {cell}"))),
        };
        let text = format!(
            "Subnet {subnet} lacks the latest change to family {name:?} of tenant {tenant}, and may refuse its names. \
             The tenant's owner must run `tess family SOURCE --name NAME{creators}` with that name and the source of module {}.",
            theirs.module
        );
        let Family { module, creators, .. } = theirs;
        let json = json!({ "subnet": subnet, "tenant": tenant, "outdated_family": name, "module": module, "creators": creators });
        session.output.result(json, text);
    }
    Ok(())
}

/// Whether the subnet treats requests alike with either copy. One that is in no list only relays them, and needs no module.
fn does_the_same(ours: &Family, theirs: &Family, subnet: SubnetId) -> bool {
    ours.creators == theirs.creators
        && (!theirs.lives_on(subnet) || ours.lives_on(subnet) && ours.module == theirs.module)
}

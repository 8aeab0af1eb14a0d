//! `tess realign`.

use anyhow::Result;
use serde_json::{Value, json};
use tess_client::Receipt;
use tess_governance::differences::{Finding, Kind};
use tess_governance::realign::{Compared, Realignment};
use tess_protocol::{Height, SubnetId, TenantId, Verdict, encode};
use tess_session::text::certified;

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

/// Run it whenever all of a subnet's nodes have been restored. It exits with 3 while a tenant differs from its copies on other subnets. Read docs/operate/backups.md first.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The subnet that was restored
    subnet: u16,
    /// Open this tenant, although it differs from its copies on other subnets. It can be repeated
    #[arg(long, value_name = "TENANT")]
    accept: Vec<u16>,
    /// The height of the backup that was restored. It is needed only if this command asks for it
    #[arg(long, value_name = "HEIGHT")]
    backup_height: Option<u64>,
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let (session, subnet) = (Session::open(globals).await?, SubnetId(args.subnet));
    let (operator, _turn) = session.operator(globals).await?;
    let realignment = Realignment {
        session: &session,
        operator: &operator,
        subnet,
        backup_height: args.backup_height.map(Height),
        accepted: args.accept.into_iter().map(TenantId).collect(),
    };
    let on_lined_up = |peer, receipt: Receipt| {
        let has_moved = receipt.verdict == Verdict::Replied(encode(&true));
        let state = if has_moved { "now line up" } else { "lined up already" };
        session.output.result(
            json!({ "subnet": subnet, "peer": peer, "moved": has_moved, "height": receipt.height }),
            format!("The streams with subnet {peer} {state}: {}.", certified(&receipt.certificate)),
        );
    };
    let Compared { findings, was_suspected } = match realignment.run(on_lined_up).await {
        Ok(compared) => compared,
        Err(errors) => {
            session.output.remark(format!(
                "A restored subnet stays closed until this has succeeded with every peer. If one is gone for good, the governors \
                 can order that with `tess govern propose give-up PEER --subnet {subnet}`."
            ));
            return Ok(session.output.errors(errors));
        }
    };
    if was_suspected {
        session.output.remark(format!("Subnet {subnet} takes managing calls and creates new names again."));
    }
    findings.iter().for_each(|finding| session.output.result(as_json(subnet, finding), finding));
    if findings.is_empty() {
        return Ok(Exit::Done);
    }
    session.output.remark(
        "Run this again once those are mended, to open what is closed. If a tenant is meant to differ, add --accept TENANT.",
    );
    Ok(Exit::CertifiedNo)
}

fn as_json(subnet: SubnetId, Finding { tenant, peer, kind }: &Finding) -> Value {
    let mut json = match kind {
        Kind::Owners(_) => json!({ "differs": "owners" }),
        Kind::Recovery => json!({ "differs": "recovery" }),
        Kind::PassPolicy => json!({ "differs": "pass_policy" }),
        Kind::Suspension => json!({ "differs": "suspension" }),
        Kind::Admission(name) => json!({ "differs": "admission", "family": name }),
        Kind::Family(name, copies) => {
            let (module, creators) = copies[1].as_ref().map(|it| (it.module, &it.creators)).unzip();
            json!({ "differs": "family", "outdated_family": name, "module": module, "creators": creators })
        }
        Kind::TwoCells(member, cells) => {
            let cells = cells.map(|cell| cell.to_string());
            json!({ "differs": "member", "family": member.family, "name": member.name, "cells": cells })
        }
    };
    (json["subnet"], json["tenant"], json["peer"]) = (json!(subnet), json!(tenant), json!(peer));
    json
}

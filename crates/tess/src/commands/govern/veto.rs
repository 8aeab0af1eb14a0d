//! `tess govern veto`, and `tess govern complete-recovery` for when no veto has come.

use anyhow::Result;
use serde_json::json;
use tess_governance::recovery::{self, Answers, State};
use tess_protocol::TenantId;
use tess_session::text::certified;

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

pub(super) async fn run(globals: &Globals) -> Result<Exit> {
    let session = Session::open(globals).await?;
    Ok(print(&session, session.tenant, recovery::veto(&session, globals).await?))
}

pub(super) async fn complete_recovery(id: TenantId, globals: &Globals) -> Result<Exit> {
    let session = Session::open(globals).await?;
    Ok(print(&session, id, recovery::complete(&session, id, globals).await?))
}

fn print(session: &Session, id: TenantId, Answers { states, errors }: Answers) -> Exit {
    for (subnet, (state, receipt)) in states {
        let state = match state {
            State::Vetoed => "no longer being recovered",
            State::NotUnderWay => "not being recovered",
            State::Complete => "recovered",
        };
        session.output.result(
            json!({ "subnet": subnet, "id": id, "state": state, "height": receipt.height }),
            format!("Tenant {id} is {state}: {}.", certified(&receipt.certificate)),
        );
    }
    session.output.errors(errors)
}

use std::time::Duration;

use anyhow::{Result, anyhow};
use tess_client::Error;
use tess_cluster::Folder;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Height, Nonce, SignedCall, decode};

use crate::Globals;
use crate::commands::call;
use crate::output::Exit;
use crate::session::Session;

/// A verdict must not wait long for a read that matters only if there is none.
const NONCE_READ_MAX: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The name that `tess call` gave when it ended as pending or unknown
    call: String,
    /// The tenant's pass for your key, from `tess passes issue`
    #[arg(long, env = "TESS_PASS", value_name = "HEX")]
    pass: Option<String>,
}

/// The call may have run before this command began, so no failure here may exit as a call that cannot run does.
pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    match resend(args, globals).await {
        Err(error) if !matches!(error.downcast_ref(), Some(Error::Rejected(_))) => {
            globals
                .output()
                .error(&error.context("the call's outcome is still unknown, and it may have run"));
            Ok(Exit::Unknown)
        }
        ending => ending,
    }
}

async fn resend(args: Args, globals: &Globals) -> Result<Exit> {
    // A mistake in the command says nothing of any call, and trying again cannot mend it.
    let mistake = |error: anyhow::Error| {
        globals.output().error(&error);
        Ok(Exit::Usage)
    };
    let session = match Session::open(globals).await {
        Err(error) if !globals.dir().is_ok_and(|dir| Folder::exists(&dir)) => return mistake(error),
        session => session?,
    };
    let Some(call) = session.home.kept_call(&args.call)? else {
        return mistake(anyhow!(
            "no call named {} is kept here. Either the name is mistyped, or the call has ended, and may have run",
            args.call
        ));
    };
    if let Err(error) = session.use_pass(call.cell().tenant, args.pass.as_deref()) {
        return mistake(error);
    }
    let sent = session.pool.resend(&session.client, call.clone());
    let (outcome, accepted) = tokio::join!(sent, accepted_at(&session, &args.call, &call));
    let outcome = outcome.map_err(|error| error.knowing_accepted(accepted));
    call::report(&session, None, &call, outcome).await
}

/// The height at which an earlier run saw the call accepted, unless its nonce shows that a restore has lost that.
async fn accepted_at(session: &Session, name: &str, call: &SignedCall) -> Option<Height> {
    let (height, cell) = (session.home.accepted_at(name)?, call.cell());
    let pool = session.pool.with_timeout(NONCE_READ_MAX.min(session.pool.timeout()));
    let ranges = vec![KeyRange::only(keys::nonce(cell, &call.sender()))];
    let Ok(reading) = pool.read(Some(&session.client), cell.subnet, ranges).await else {
        return Some(height);
    };
    (decode::<Nonce>(&reading.pages[0].entries.first()?.1).ok()? > call.nonce()).then_some(height)
}

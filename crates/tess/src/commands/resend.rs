use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use serde_json::json;
use tess_client::{Error, Trouble};
use tess_cluster::Folder;
use tess_protocol::SignedCall;
use tess_session::home::name_of;

use crate::Globals;
use crate::commands::call;
use crate::output::{Exit, advice_on_pending};
use crate::session::Session;

/// A resend that has used up its timeout waits only this much longer.
const READ_AFTER_SILENCE_MAX: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The name that `tess call` gave when it ended as pending or unknown
    call: String,
    /// The tenant's pass for your key, from `tess passes issue`
    #[arg(long, env = "TESS_PASS", value_name = "HEX")]
    pass: Option<String>,
    /// Forget the call and send nothing, so that another may take its nonce. It may have run all the same
    #[arg(long)]
    discard: bool,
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
    if args.discard {
        session.home.forget_call(&args.call);
        session
            .output
            .result(json!({ "discarded": args.call }), "Discarded. It may have run, or may yet run.");
        return Ok(Exit::Done);
    }
    if let Err(error) = session.use_pass(call.cell().tenant, args.pass.as_deref()) {
        return mistake(error);
    }
    session.check_upgraded(call.cell().subnet).await?;
    // Rule `nonce.lost`. The pool fills every lost nonce below this call's, unless the client knows whose it is.
    let (noted, pending) = (session.home.accepted_at(&args.call)?, session.home.pending_calls()?);
    for (other, acceptance) in
        pending.iter().filter(|(it, _)| (it.cell(), it.sender()) == (call.cell(), call.sender()))
    {
        if other.nonce() < call.nonce() {
            session.client.note_accepted(other, *acceptance);
        }
        // Rule `nonce.reserved`. This call's outcome was unknown, and so a later one was signed with its nonce.
        if other.nonce() == call.nonce() && noted.is_none() {
            bail!(
                "nothing was sent, since a pending call has its nonce. {}",
                advice_on_pending(&name_of(other.id()))
            );
        }
    }
    noted.inspect(|acceptance| session.client.note_accepted(&call, *acceptance));
    let outcome = match session.pool.resend(&session.client, call.clone()).await {
        Err(error) => Err(unless_lost(&session, &args.call, &call, error.knowing_accepted(noted)).await),
        verdict => {
            session.home.forget_accepted(&args.call);
            verdict
        }
    };
    call::report(&session, None, &call, outcome).await
}

/// The same ending, but unknown in place of pending if a restore has lost the block that accepted the call.
async fn unless_lost(session: &Session, name: &str, call: &SignedCall, error: Error) -> Error {
    let (Some(accepted), Error::Pending { waited, rejection, .. }) = (error.acceptance(), error.clone())
    else {
        return error;
    };
    let patience = if rejection.is_some() { Duration::MAX } else { READ_AFTER_SILENCE_MAX };
    let pool = session.pool.with_timeout(patience.min(session.pool.timeout()));
    match pool.has_block(call.cell().subnet, accepted).await {
        Ok(false) => {
            session.home.forget_accepted(name);
            Error::Unknown { waited, trouble: rejection.map_or(Trouble::Silence, Trouble::NotAccepted) }
        }
        _ => error,
    }
}

use anyhow::{Result, anyhow};
use tess_client::Error;
use tess_cluster::Folder;

use crate::Globals;
use crate::commands::call;
use crate::output::Exit;
use crate::session::Session;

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
    let outcome = session.pool.resend(&session.client, call.clone()).await;
    call::report(&session, None, &call, outcome).await
}

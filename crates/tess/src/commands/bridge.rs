use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use tess_bridge::{Config, LostCallsChoice, Options, Ready};
use tess_session::default_dir::shown;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::LocalSet;

use crate::Globals;
use crate::output::{Exit, Output};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Settings, with any outboxes. Without them it serves calls and reads on 127.0.0.1:7300
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The tenant's pass for the bridge's key, from `tess passes issue`
    #[arg(long, env = "TESS_PASS", value_name = "HEX")]
    pass: Option<String>,
    /// Take new Idempotency-Keys though an earlier store may be lost. A repeat of a request that it knew then runs again
    #[arg(long)]
    forget_lost_keys: bool,
    /// After a restore from a backup: what to do with this bridge's calls that it has lost
    #[arg(long, value_name = "CHOICE")]
    lost_calls: Option<LostCalls>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LostCalls {
    /// Send the same bytes again, so that their payments keep their keys
    #[value(alias = "resend-by-number")]
    Resend,
    /// Give them up for good
    Discard,
}

pub(crate) fn run(
    Args { config, pass, forget_lost_keys, lost_calls }: Args,
    globals: &Globals,
) -> Result<Exit> {
    let config = config.as_deref().map_or_else(|| Ok(Config::default()), Config::read)?;
    let lost_calls = lost_calls.map(|choice| match choice {
        LostCalls::Resend => LostCallsChoice::Resend,
        LostCalls::Discard => LostCallsChoice::Discard,
    });
    let (runtime, options) =
        (crate::runtime_with_pool_thread()?, Options { pass, forget_lost_keys, lost_calls });
    tess_server::process::with_log(
        &config.log,
        || false,
        || LocalSet::new().block_on(&runtime, serve(&config, &options, globals)),
    )?;
    Ok(Exit::Done)
}

async fn serve(config: &Config, options: &Options, globals: &Globals) -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let stop = async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    };
    tess_bridge::serve(config, options, globals, |ready| print(ready, globals.output()), stop).await
}

fn print(Ready { address, key, token_file }: Ready, output: Output) {
    let token_file = token_file.map(|file| shown(file.display()));
    let guard = token_file.as_ref().map_or("no token".into(), |file| format!("the token in {file}"));
    output.result(
        json!({ "ready": true, "address": address, "key": key, "token_file": token_file }),
        format!("Serving http://{address} with {guard}. Cells see the caller {key}"),
    );
}

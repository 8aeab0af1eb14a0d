//! `tess bridge`: a tenant's own server between its cells and ordinary programs. `docs/bridge.md` is its manual.
//!
//! It holds a key and verifies every proof. Its state is on one thread, and HTTP, the connection pool and the store have one each.

mod answer;
mod api;
mod calls;
mod cells;
mod config;
mod former;
mod freshness;
mod history;
mod http;
mod neighbours;
mod others;
mod outbox;
mod request;
mod routes;
mod store;
mod upstream;
mod webhook;

use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::json;
use tess_server::{ADMIN_LIMITS, Limits};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task;
use tokio::time::{sleep, timeout};

use self::api::Api;
use self::calls::{CALLS_MAX, Calls};
use self::cells::Cells;
use self::config::{Config, OutboxConfig};
use self::former::FormerStore;
use self::others::StoreFile;
use self::outbox::Outbox;
use self::store::Store;
use self::upstream::Sessions;
use crate::Globals;
use crate::default_dir::shown;
use crate::output::Exit;

/// How long a bridge that is told to stop waits for its calls. The next run finishes any others.
const DRAIN_TIME_MAX: Duration = Duration::from_secs(5);
/// The last answers need a moment to leave.
const FAREWELL: Duration = Duration::from_millis(50);
/// For the store, the links and the webhooks.
const SPARE_FILES: usize = 512;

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
}

pub(crate) fn run(args: &Args, globals: &Globals) -> Result<Exit> {
    let config = args.config.as_deref().map_or_else(|| Ok(Config::default()), Config::read)?;
    let runtime = crate::runtime_with_pool_thread()?;
    tess_server::process::with_log(
        &config.log,
        || false,
        || task::LocalSet::new().block_on(&runtime, serve(args, &config, globals)),
    )?;
    Ok(Exit::Done)
}

async fn serve(args: &Args, config: &Config, globals: &Globals) -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let key = globals.key_file_named("bridge.key")?;
    // As JSON, a session makes no remarks, which would wait for standard error.
    let session = Rc::new(Sessions::open(&Globals { key: Some(key), json: true, ..globals.clone() }).await?);
    session.use_pass(session.tenant, args.pass.as_deref())?;
    let (token_file, public) = (config.token_file(globals)?, session.client.public());
    let token = token_file.as_deref().map(api::Token::in_file).transpose()?;
    let store_file = StoreFile::of(&session);
    let ((mut store, failure), former) = (Store::open(&store_file.path)?, FormerStore::beside(&store_file)?);
    if args.forget_lost_keys {
        history::forget_lost_keys(&mut store, &session).await?;
    }
    for store in former.iter().map(|it| &it.store).chain([&store]) {
        if store.is_from_before_version_14()? {
            config.outboxes.iter().try_for_each(OutboxConfig::require_keys_of_version_13)?;
        }
    }
    let mut limits = Limits { connections_max: 2 * CALLS_MAX, memory_bytes_max: 1 << 30, ..ADMIN_LIMITS };
    let files = usize::try_from(tess_node::raise_open_files()).unwrap_or(usize::MAX);
    Limits::fit_into(files.saturating_sub(SPARE_FILES), &mut [&mut limits]);
    let server = http::Server::start(config.listen.clone(), limits)
        .await
        .with_context(|| format!("cannot listen on `{}`; `listen` chooses another address", config.listen))?;

    task::spawn_local(session.clone().fail_over());
    let cells = Rc::new(Cells::new(session.clone()));
    let calls = Calls::resume(session.clone(), cells.clone(), store, former)?;
    task::spawn_local(neighbours::answer_questions(store_file, calls.clone()));
    let outboxes =
        config.outboxes.iter().map(|it| Outbox::new(it, session.clone(), cells.clone(), calls.clone()));
    for outbox in outboxes.collect::<Result<Vec<_>>>()? {
        task::spawn_local(outbox.run());
    }
    let address = server.address;
    let guard = token_file
        .as_ref()
        .map_or("no token".into(), |file| format!("the token in {}", shown(file.display())));
    globals.output().result(
        json!({ "ready": true, "address": address, "key": public, "token_file": token_file.map(|file| shown(file.display())) }),
        format!("Serving http://{address} with {guard}. Cells see the caller {public}"),
    );

    let api = Api { session, cells, calls: calls.clone(), token, listen: config.listen.clone() };
    tokio::select! {
        _ = task::spawn_local(server.answer_with(api)) => anyhow::bail!("the HTTP server has stopped"),
        error = failure => return Err(error?.context("cannot write the bridge's store, so no more calls are sent")),
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    _ = timeout(DRAIN_TIME_MAX, calls.drain()).await;
    sleep(FAREWELL).await;
    Ok(())
}

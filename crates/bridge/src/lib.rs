//! `tess bridge`: a tenant's own server between its cells and ordinary programs. `docs/build/bridge.md` is its manual.
//!
//! It holds a key and verifies every proof. Its state is on one thread, and HTTP, the connection pool and the store have one each.
//! Its log lines name their targets, since operators' filters go by `tess::bridge`.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod answer;
mod api;
mod calls;
mod cells;
mod config;
mod disk;
mod erasures;
mod former;
mod freshness;
mod history;
mod http;
mod identity;
mod interrupted;
mod lost_calls;
mod neighbours;
mod others;
mod outbox;
mod request;
mod restores;
mod rooms;
mod routes;
mod store;
mod upstream;
mod webhook;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use tess_crypto::PublicKey;
use tess_server::{ADMIN_LIMITS, Limits};
use tess_session::Settings;
use tokio::task;
use tokio::time::{sleep, timeout};

use self::api::Api;
use self::calls::Calls;
use self::cells::Cells;
use self::config::OutboxConfig;
use self::former::FormerStore;
use self::lost_calls::LostCalls;
use self::others::StoreFile;
use self::outbox::Outbox;
use self::restores::MissedRestores;
use self::rooms::CALLS_MAX;
use self::store::Store;
use self::upstream::Sessions;

pub use self::config::Config;
pub use self::lost_calls::LostCallsChoice;

/// How long a bridge that is told to stop waits for its calls. The next run finishes any others.
const DRAIN_TIME_MAX: Duration = Duration::from_secs(5);
/// The last answers need a moment to leave.
const FAREWELL: Duration = Duration::from_millis(50);
/// For the store, the links and the webhooks.
const SPARE_FILES: usize = 512;

/// What may differ between runs with the same [`Config`].
pub struct Options {
    /// The tenant's pass for the bridge's key, in hex.
    pub pass: Option<String>,
    /// Whether to take new idempotency keys though an earlier store may be lost.
    pub forget_lost_keys: bool,
    /// What to do with the calls that a restore has lost.
    pub lost_calls: Option<LostCallsChoice>,
}

/// How to reach a bridge that has begun to serve.
pub struct Ready {
    pub address: SocketAddr,
    /// The caller that cells see.
    pub key: PublicKey,
    /// `None` if no token is required.
    pub token_file: Option<PathBuf>,
}

/// Serves until `stop` ends, and then waits a while for open calls. It must run in a [`task::LocalSet`].
pub async fn serve(
    config: &Config,
    options: &Options,
    settings: &Settings,
    on_ready: impl FnOnce(Ready),
    stop: impl Future<Output = ()>,
) -> Result<()> {
    let key = settings.key_file_named("bridge.key")?;
    let session = Rc::new(Sessions::open(&Settings { key: Some(key), ..settings.clone() }).await?);
    session.use_pass(session.tenant, options.pass.as_deref())?;
    let (token_file, public) = (config.token_file(settings)?, session.client.public());
    let token = token_file.as_deref().map(api::Token::in_file).transpose()?;
    let store_file = StoreFile::of(&session);
    let ((mut store, failure), former) = (Store::open(&store_file.path)?, FormerStore::beside(&store_file)?);
    if options.forget_lost_keys {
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
    let server = http::Server::start(config.listen.clone(), limits, session.pool.timeout())
        .await
        .with_context(|| format!("cannot listen on `{}`; `listen` chooses another address", config.listen))?;

    task::spawn_local(session.clone().fail_over());
    let cells = Rc::new(Cells::new(session.clone()));
    if let Some(choice) = options.lost_calls {
        if config.keep_calls {
            interrupted::set_aside_all(&session, &store).await?;
        }
        lost_calls::decide(choice, &session, &cells, &store).await?;
    }
    restores::doubt_a_copied_launcher(&session, &store_file, &store).await?;
    let lost = LostCalls::new(config, &store)?;
    let missed = MissedRestores::new(options.forget_lost_keys || options.lost_calls.is_some());
    let calls = Calls::resume(session.clone(), cells.clone(), store, former, lost, missed)?;
    task::spawn_local(neighbours::answer_questions(store_file, calls.clone()));
    let outboxes =
        config.outboxes.iter().map(|it| Outbox::new(it, session.clone(), cells.clone(), calls.clone()));
    for outbox in outboxes.collect::<Result<Vec<_>>>()? {
        task::spawn_local(outbox.run());
    }
    on_ready(Ready { address: server.address, key: public, token_file });

    let api = Api {
        session,
        cells,
        calls: calls.clone(),
        erasures: Rc::default(),
        querier: tess_query::Querier::default(),
        token,
        listen: config.listen.clone(),
    };
    tokio::select! {
        _ = task::spawn_local(server.answer_with(api)) => anyhow::bail!("the HTTP server has stopped"),
        error = failure => return Err(error?.context("cannot write the bridge's store, so no more calls are sent")),
        () = stop => {}
    }
    _ = timeout(DRAIN_TIME_MAX, calls.drain()).await;
    sleep(FAREWELL).await;
    Ok(())
}

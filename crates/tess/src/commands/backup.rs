//! `tess backup`, `tess verify` and `tess restore`.
//!
//! **`backup.complete`.** A backup that succeeds holds every call that was saved before it began, even if its
//! source lags or lies. For that it must reach n - f nodes. Otherwise it copies the state all the same, and
//! fails.
//!
//! The source may also hold a chain that a restore has left, with genuine certificates. So the state's height
//! and its time must both lie between those that the members show before the copy and after it.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, bail};
use futures_util::stream::{FuturesUnordered, StreamExt};
use serde_json::json;
use tess_backup::Copied;
use tess_ceremony::SignedGenesis;
use tess_client::{ConnectionPool, Options, Verifier};
use tess_node::{Config, read_network};
use tess_protocol::api::Status;
use tess_protocol::{Header, Height, Network, SubnetId, Time};
use tess_session::text::{certified, count};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::Globals;
use crate::commands::transfer::unless_interrupted;
use crate::output::Exit;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(crate) struct Backup {
    /// An empty folder, or an earlier backup of the same subnet, which then gets only what has changed
    folder: PathBuf,
    /// The admin port of a running node
    #[arg(long, default_value = "127.0.0.1:7102", value_name = "HOST:PORT")]
    from: String,
}

#[derive(clap::Args)]
pub(crate) struct Verify {
    /// A backup. Without one, the sign-offs in the network file are checked
    folder: Option<PathBuf>,
    /// Where there is room for a second copy, for as long as the check takes [default: TMPDIR]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
}

#[derive(clap::Args)]
pub(crate) struct Restore {
    /// A backup of the node's subnet
    folder: PathBuf,
    /// The node's configuration file. Its data folder must be empty
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// Rule `backup.complete`. Succeeds only if the copy holds every call that was saved before this began.
pub(crate) async fn backup(args: Backup, globals: &Globals) -> Result<Exit> {
    let pool = pool(globals)?;
    let needed = await_saved_calls(&pool, &args.from).await?;
    // In a disaster an old state is worth copying, but a schedule that names this node must not take it for a fresh one.
    let copied =
        learning_subnets(&pool, async |network| tess_backup::export(network, &args.from, &args.folder))
            .await?;
    let header = copied.certificate.header;
    let (trouble, advice) = match needed {
        Some(Saved { height, .. }) if header.height < height => {
            (format!("the node is behind its subnet, which had reached height {height}"), "Name another node")
        }
        Some(Saved { time, .. }) if header.time >= time && members_have_reached(&pool, header).await => {
            return report(globals, &args.folder, &copied, "fetched");
        }
        Some(_) => (
            "the subnet's members do not show that the node is on their chain, which a restore may have changed".into(),
            "Back up another node, to a new folder",
        ),
        None => (
            "too few of the node's subnet serve, or can be reached at their API ports".into(),
            "`tess status` shows which",
        ),
    };
    bail!(
        "{trouble}, so its state may be of any age. {} now holds that state, {}, and can be restored. {advice}",
        args.folder.display(),
        certified(&copied.certificate)
    )
}

/// A state of the members' chain holds every saved call if it has reached this height. It has then reached this time too.
struct Saved {
    height: Height,
    time: Time,
}

/// Learns from a quorum which height covers all calls that have been saved so far, and waits for the source to reach it. Its own word
/// is not enough, since it may be cut off and not know that yet. Returns that height, if it is known before the timeout.
async fn await_saved_calls(pool: &ConnectionPool, admin: &str) -> Result<Option<Saved>> {
    let deadline = Instant::now() + pool.timeout();
    let id = loop {
        match learning_subnets(pool, async |network| tess_backup::subnet_of(network, admin)).await? {
            Some(id) => break id,
            None if Instant::now() >= deadline => return Ok(None),
            None => sleep(POLL_INTERVAL).await,
        }
    };
    // Leavers may still answer at the addresses that are known. A subnet in trouble may serve no reads, so this holds nothing up.
    let meets_newcomers = async || {
        let epoch = pool.verifier().epoch(id);
        _ = pool.learn_directory(id).await;
        while pool.verifier().epoch(id) == epoch {
            sleep(POLL_INTERVAL).await;
        }
    };
    loop {
        tokio::select! {
            needed = await_quorum(pool, id, admin, deadline) => return needed,
            () = meets_newcomers() => {}
        }
    }
}

async fn await_quorum(
    pool: &ConnectionPool,
    id: SubnetId,
    admin: &str,
    deadline: Instant,
) -> Result<Option<Saved>> {
    let pool = present_members(pool);
    let (network, subnet) = (pool.network(), &pool.network().subnets[usize::from(id.0)]);
    let first_recovered = async |node| loop {
        match pool.status(node).await {
            Ok(status) if status.has_recovered() => break status,
            _ => sleep(POLL_INTERVAL).await,
        }
    };
    let nodes = network.nodes().filter(|node| node.subnet == id);
    let (mut asked, mut statuses) = (FuturesUnordered::from_iter(nodes.map(first_recovered)), Vec::new());
    loop {
        // Statuses beyond a quorum's can lower the height, which a faulty node may have raised.
        let next_poll = Instant::now() + POLL_INTERVAL;
        while let Ok(Some(status)) = timeout_at(next_poll, asked.next()).await {
            statuses.push(status);
        }
        let needed = subnet.saved_height_bound(&statuses);
        if needed.map_or(Ok(false), |height| tess_backup::reserve(admin, height))? || next_poll >= deadline {
            return Ok(needed.map(|height| Saved { height, time: subnet.time_reached_by(height, &statuses) }));
        }
        sleep_until(next_poll).await;
    }
}

/// Whether more of the members than can lie show, within the timeout, a certificate that is as high and as late.
async fn members_have_reached(pool: &ConnectionPool, Header { subnet, height, time, .. }: Header) -> bool {
    let pool = present_members(pool);
    let shows_it = |status: Status| {
        status.certificate.is_some_and(|it| it.header.height >= height && it.header.time >= time)
    };
    let await_member = async |node| {
        while !pool.status(node).await.is_ok_and(shows_it) {
            sleep(POLL_INTERVAL).await;
        }
    };
    let members = pool.network().nodes().filter(|node| node.subnet == subnet);
    let enough = pool.network().subnets[usize::from(subnet.0)].faults() + 1;
    timeout(pool.timeout(), FuturesUnordered::from_iter(members.map(await_member)).take(enough).count())
        .await
        .is_ok()
}

/// A new pool, which dials the members that `pool` has learned of by now.
fn present_members(pool: &ConnectionPool) -> ConnectionPool {
    ConnectionPool::sharing(
        pool.verifier().clone(),
        Options { timeout: pool.timeout(), ..Options::default() },
    )
}

pub(crate) async fn verify(args: Verify, globals: &Globals) -> Result<Exit> {
    let pool = pool(globals)?;
    let Some(folder) = args.folder else { return verify_sign_offs(globals) };
    let scratch = tempfile::tempdir_in(args.scratch.unwrap_or_else(env::temp_dir))?;
    let check = async |network: &Network| {
        let (network, folder, scratch) = (network.clone(), folder.clone(), scratch.path().to_owned());
        tess_threads::run_blocking(move || tess_backup::verify(&network, &folder, &scratch)).await
    };
    let Some(copied) = unless_interrupted(learning_subnets(&pool, check)).await? else {
        // The copy goes on until its folder is gone, and may add a file meanwhile.
        while fs::remove_dir_all(&scratch).is_err_and(|error| error.kind() == ErrorKind::DirectoryNotEmpty) {}
        bail!("the check was interrupted");
    };
    report(globals, &folder, &copied, "checked")
}

pub(crate) async fn restore(args: &Restore, globals: &Globals) -> Result<Exit> {
    let config = Config::read(&args.config)?;
    let copied = tess_backup::Restore::open(&config, &args.folder)?.run()?;
    globals.output().remark(
        "Unless over f nodes of the subnet have kept their disks, run `tess realign` once it serves.",
    );
    report(globals, &config.data, &copied, "checked and restored")
}

fn verify_sign_offs(globals: &Globals) -> Result<Exit> {
    let file = network_file(globals)?;
    let signed_genesis: SignedGenesis = serde_json::from_str(&tess_node::read_text(&file)?)?;
    signed_genesis.verify().with_context(|| format!("{} is not what a ceremony made", file.display()))?;
    let (fingerprint, nodes) = (signed_genesis.fingerprint(), signed_genesis.sign_offs.len());
    globals.output().result(
        json!({ "network": signed_genesis.network.id, "fingerprint": fingerprint, "sign_offs": nodes }),
        format!(
            "{} has fingerprint {fingerprint}, and is signed by its {}.",
            file.display(),
            count(nodes, "node")
        ),
    );
    Ok(Exit::Done)
}

/// It knows the added subnets and the members that the node in this folder or an earlier command has learned.
pub(crate) fn verifier(globals: &Globals) -> Result<Verifier> {
    let (dir, file) = (globals.dir()?, read_network(&network_file(globals)?)?);
    let network = tess_session::secrets::key_folder(&dir).founded(&file)?;
    tess_session::home::Home::at(&dir, network.id).verifier(network.into())
}

fn pool(globals: &Globals) -> Result<ConnectionPool> {
    let options = Options { timeout: Duration::from_secs(globals.timeout.into()), ..Options::default() };
    Ok(ConnectionPool::sharing(verifier(globals)?.into(), options))
}

/// Runs `step` again if it meets an added subnet, once the network has proven that subnet's key.
async fn learning_subnets<T>(pool: &ConnectionPool, step: impl AsyncFn(&Network) -> Result<T>) -> Result<T> {
    let end = step(pool.network()).await;
    let Some(&tess_backup::UnknownSubnet(id)) = end.as_ref().err().and_then(|error| error.downcast_ref())
    else {
        return end;
    };
    pool.find_subnet(id)
        .await
        .with_context(|| format!("the network file has no subnet {id}, so the nodes must prove its key"))?;
    step(pool.network()).await
}

fn network_file(globals: &Globals) -> Result<PathBuf> {
    Ok(globals.dir()?.join("network.json"))
}

fn report(
    globals: &Globals,
    folder: &Path,
    Copied { certificate, bytes, passed_over, mended }: &Copied,
    done: &str,
) -> Result<Exit> {
    let (folder, megabytes) = (folder.display(), *bytes as f64 / 1e6);
    if let Some(damage) = passed_over {
        globals.output().remark(format!(
            "warning: {damage}, as after an interrupted backup. The last whole one is used; check its height."
        ));
    }
    if let Some(damage) = mended {
        globals.output().remark(format!(
            "warning: {folder} was damaged ({damage}). What was lost has been fetched again; check its disk."
        ));
    }
    globals.output().result(
        json!({ "certificate": certificate, "bytes": bytes, "passed_over": passed_over, "mended": mended }),
        format!("{folder} holds the state {}; {megabytes:.1} MB {done}.", certified(certificate)),
    );
    Ok(Exit::Done)
}

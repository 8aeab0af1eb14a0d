use std::env;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use tess_client::Client;
use tess_cluster::{Cluster, Folder, Gateway, Options, UpgradeStep};
use tess_protocol::manager::{Quotas, Tenant};
use tess_protocol::{PROTOCOL_VERSION, TenantId};
use tess_session::default_dir::shown;
use tess_session::text::count;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::sleep;

use crate::Globals;
use crate::output::{Exit, Output};
use crate::session::Session;

pub(crate) const DEV_TENANT: TenantId = TenantId(1);

const READY_TIMEOUT: Duration = Duration::from_secs(180);
const WATCH_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[group(id = "up")]
pub(crate) struct Args {
    /// How many subnets a new network has [default: 1]
    #[arg(long)]
    subnets: Option<u16>,
    /// How many nodes each has, but not 2 or 3; it takes 3f + 1 to survive f faults [default: 4]
    #[arg(long)]
    nodes: Option<u8>,
    /// How many gateways a new network has [default: 1]
    #[arg(long)]
    gateways: Option<u8>,
    /// A new network's address. Unless it is a loopback address, other machines can connect [default: a random one of 127.x.y.z]
    #[arg(long, value_name = "IPV4")]
    host: Option<Ipv4Addr>,
    /// The first of a new network's ports. Each node takes three, and the gateways follow [default: 7100]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// A round trip to add between any two nodes, and between a client and a node
    #[arg(long, default_value_t = 0, value_name = "MS")]
    rtt: u16,
}

/// A network's processes. Dropping it stops them.
pub(crate) struct LocalNetwork {
    gateways: Vec<Gateway>,
    cluster: Cluster,
    /// These are caught from before the user is told that Ctrl-C stops the network.
    interrupt: Signal,
    terminate: Signal,
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    supervise(start(&args, globals).await?, globals.output()).await
}

/// Returns once every node and gateway serves and the user can deploy.
pub(crate) async fn start(args: &Args, globals: &Globals) -> Result<LocalNetwork> {
    let (dir, output) = (globals.made_dir()?, globals.output());
    let mut options = Options::new(env::current_exe()?);
    options.rtt = Duration::from_millis(args.rtt.into());

    let cluster = if Folder::exists(&dir) {
        let folder = Folder::open(&dir)?;
        let network = folder.network();
        let (subnets, nodes) =
            (network.subnets.len(), network.subnets.first().map_or(0, |it| it.members.len()));
        ensure!(
            args.subnets.is_none_or(|it| usize::from(it) == subnets)
                && args.nodes.is_none_or(|it| usize::from(it) == nodes),
            "{} holds {} of {}. Leave out --subnets and --nodes to resume it, or choose another --dir",
            dir.display(),
            count(subnets, "subnet"),
            count(nodes, "node"),
        );
        ensure!(
            args.gateways.is_none_or(|it| usize::from(it) == network.gateways.len()),
            "{} lists {}. Leave out --gateways, or change the list in its network.json",
            dir.display(),
            count(network.gateways.len(), "gateway"),
        );
        let first = network.subnets.first().and_then(|it| it.members.first()).map(|it| &it.addresses.peer);
        let first = first.and_then(|it| it.parse::<SocketAddr>().ok());
        ensure!(
            args.host.is_none_or(|it| first.is_some_and(|first| first.ip() == it))
                && args.port.is_none_or(|it| first.is_some_and(|first| first.port() == it)),
            "the network in {} has other addresses. Leave out --host and --port to resume it, or choose another --dir",
            dir.display(),
        );
        folder.prepare_for(PROTOCOL_VERSION, |step| output.remark(describe(&step)))?;
        folder.keep_program()?;
        for node in folder.leavers() {
            output.remark(format!(
                "Node {node} has given its seat to a newcomer, and is not started. Run and upgrade the newcomer yourself."
            ));
        }
        output.remark(format!("Resuming the network in {}.", dir.display()));
        Cluster::open(&dir, options)?
    } else {
        options.subnets = args.subnets.unwrap_or(options.subnets);
        options.nodes = args.nodes.unwrap_or(options.nodes);
        ensure!(
            !matches!(options.nodes, 2 | 3),
            "a subnet of {} nodes survives no fault, and one bad sector on any of them can stop it for good. Use 1, or 4 or more",
            options.nodes
        );
        options.gateways = args.gateways.unwrap_or(1);
        args.host.into_iter().try_for_each(check_host)?;
        options.hosts = args.host.iter().map(ToString::to_string).collect();
        options.base_port = args.port.unwrap_or(options.base_port);
        let cluster = Cluster::create(&dir, options)?;
        cluster.folder().keep_program()?;
        output.remark(format!(
            "Dealt a new network's keys, all on this machine. Whoever can read {} can sign for every subnet.",
            dir.display()
        ));
        cluster
    };

    let bar = if output.is_json { ProgressBar::hidden() } else { ProgressBar::no_length() };
    bar.set_style(ProgressStyle::with_template("{bar:40} {pos} of {len} nodes serving, {elapsed}")?);
    let ready = cluster.wait_ready(READY_TIMEOUT, |serving, nodes| {
        bar.set_length(nodes as u64);
        bar.set_position(serving as u64);
    });
    bar.finish_and_clear();
    ready?;
    let gateways = Gateway::start_listed(&env::current_exe()?, cluster.folder(), READY_TIMEOUT)?;

    admit_user(&cluster, &Session::open(globals).await?).await?;
    let (interrupt, terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let network = cluster.network();
    let (subnets, nodes) = (network.subnets.len(), cluster.folder().members().count());
    output.result(
        json!({ "ready": true, "network": network.id, "dir": shown(dir.display()), "subnets": subnets, "nodes": nodes,
 "gateways": network.gateways }),
        format!("Ready: {} in {}. Ctrl-C stops them.", count(nodes, "node"), count(subnets, "subnet")),
    );
    network
        .gateways
        .iter()
        .for_each(|address| output.remark(format!("A gateway serves all subnets at {address}.")));
    Ok(LocalNetwork { gateways, cluster, interrupt, terminate })
}

/// The network file lists this address, and every client dials it.
fn check_host(host: Ipv4Addr) -> Result<()> {
    let advice = "Give --host the address at which other machines reach this one";
    ensure!(
        !host.is_unspecified() && !host.is_multicast() && !host.is_broadcast(),
        "no client could dial {host}, so nothing was created. {advice}"
    );
    let bound = TcpListener::bind((host, 0));
    bound
        .map(drop)
        .with_context(|| format!("this machine cannot listen at {host}, so nothing was created. {advice}"))
}

fn describe(step: &UpgradeStep) -> String {
    match step {
        UpgradeStep::RunsOlderProgram(time) => format!(
            "Upgrading to protocol version {PROTOCOL_VERSION}. The older release first runs for about {} s, to finish its blocks.",
            time.as_secs()
        ),
        UpgradeStep::SetAside(node, folder) => format!(
            "Node {node} missed the upgrade, and will fetch the state from its peers. Its old data is kept in {}.",
            folder.display()
        ),
    }
}

async fn admit_user(cluster: &Cluster, session: &Session) -> Result<()> {
    let operator = Client::new(cluster.folder().operator()?);
    let tenant = Tenant { name: "dev".into(), owner: session.client.public(), quotas: Quotas::default() };
    let admit = async |subnet| {
        session.catch_up(subnet).await?;
        let manager = session.pool.manager(&operator, subnet, TenantId::OPERATOR);
        operator.see(subnet, session.client.seen(subnet));
        // No tenant is ever removed, so only its absence can be out of date.
        let dev = session.pool.manager(&operator, subnet, DEV_TENANT);
        if dev.tenant().await?.is_some() {
            return Ok(());
        }
        manager.guard_reads().await?;
        if dev.tenant().await?.is_none() {
            manager.admit(DEV_TENANT, tenant.clone()).await?;
        }
        anyhow::Ok(())
    };
    try_join_all(cluster.network().subnet_ids().map(admit)).await?;
    Ok(())
}

/// Reports processes that die, until the user asks to stop. Were this process killed instead, they would die with it.
pub(crate) async fn supervise(network: LocalNetwork, output: Output) -> Result<Exit> {
    let LocalNetwork { mut gateways, cluster, mut interrupt, mut terminate } = network;
    let mut reported = Vec::new();
    loop {
        tokio::select! {
            _ = interrupt.recv() => break,
            _ = terminate.recv() => break,
            () = sleep(WATCH_INTERVAL) => {}
        }
        for exit in cluster.unexpected_exits() {
            if !reported.contains(&exit.node) {
                reported.push(exit.node);
                output.result(json!({ "exited": exit.node.to_string(), "reason": exit.reason }), &exit);
            }
        }
        gateways.retain_mut(|gateway| {
            let exit = gateway.exit();
            exit.inspect(|exit| output.result(json!({ "exited": "gateway", "reason": exit }), exit)).is_none()
        });
        ensure!(!cluster.running().is_empty(), "no node is left running");
    }
    drop(gateways);
    cluster.stop();
    output.remark("Stopped. The same command resumes the network.");
    Ok(Exit::Done)
}

//! The `tess` command. Each subcommand is a module under `commands`.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod commands;
mod output;
mod sdk_link;
mod session;
mod upgrade_path;

use std::ops::Deref;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Parser, Subcommand};
use tess_session::Settings;

use crate::commands::{
    admit, backup, begin, bridge, build, call, ceremony, completions, delete, deploy, dev, family, found,
    govern, keygen, list, logs, manifests, migration, new, passes, read, realign, resend, size, status,
    suspend, trace, transfer, up, usage, whoami,
};
use crate::output::{Exit, Output};

/// A tenth less CPU under load than the system's, for more memory: see `journal/shell.md`.
#[global_allocator]
static ALLOCATOR: tess_allocator::Allocator = tess_allocator::Allocator;

const AFTER_HELP: &str = "\
From nothing to a certified reply:
  tess up                      in a terminal of its own
  tess new counter
  tess deploy counter
  tess call counter add 5

Exit codes:
  0  done
  1  an error
  2  a mistake on the command line
  3  a certified no: the cell refused the call, or it failed and changed nothing
  4  unknown: there is no certified outcome to show, and the call may have run, or may yet
  5  pending: the call is certified as accepted, and its verdict is still to come
  6  unfinished: the call's earlier steps stand, but a later one failed";

/// The release, and the protocol version that decides which other releases it can run with.
fn version() -> &'static str {
    format!("{} (protocol {})", env!("CARGO_PKG_VERSION"), tess_protocol::PROTOCOL_VERSION).leak()
}

/// Tessellate Commons: a replicated computer for small stateful programs, called cells
#[derive(Parser)]
#[command(name = "tess", version = version(), after_help = AFTER_HELP)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    globals: GlobalArgs,
}

#[derive(Args)]
#[command(next_help_heading = "Options for every command")]
struct GlobalArgs {
    /// The folder with network.json and your key [default: the nearest .tess, here or above]
    #[arg(long, global = true, env = "TESS_DIR")]
    dir: Option<PathBuf>,
    /// A file with the key to sign with, made if it is missing [default: DIR/user.key]
    #[arg(long, global = true, env = "TESS_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
    /// Whose cells to deploy, and to look for by name
    #[arg(long, global = true, env = "TESS_TENANT", default_value_t = up::DEV_TENANT.0, value_name = "ID")]
    tenant: u16,
    /// How long to keep trying each request
    #[arg(long, global = true, env = "TESS_TIMEOUT", default_value_t = 20, value_name = "SECONDS")]
    timeout: u32,
    /// Use only the gateways that the network file lists [default: only if no node can be reached]
    // This saves the second in which `tess` tries the nodes, and tries the path that browsers take. It is off because a
    // new client learns how fresh a state is from 2f + 1 replicas, but from only two gateways. Turn it on where the
    // nodes cannot be reached, or to test the gateways. The gain was not measured. See journal/gateway.md.
    #[arg(long, global = true, env = "TESS_VIA_GATEWAYS")]
    via_gateways: bool,
    /// Print results and errors as JSON, one object a line
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole network on this machine, or resume the one in the folder
    Up(up::Args),
    /// Run a network on this machine, and deploy a cell whenever its source changes
    Dev(dev::Args),
    /// Start a crate for a new cell
    New(new::Args),
    /// Compile a cell to WebAssembly
    Build(build::Args),
    /// Create a cell from a crate or a module, or upgrade the one that has its name
    Deploy(deploy::Args),
    /// Turn clients' calls to a cell away for a while
    Pause(commands::pause::Args),
    /// Give up an upgrade that is still converting a large map
    CancelUpgrade(migration::Args),
    /// Let some of your cells create and delete others by name
    Family(family::Args),
    /// List your cells, with proof
    Cells(list::Cells),
    /// List your modules, and how many cells and families use each
    Modules(list::Args),
    /// List your families, as each subnet has them
    Families(list::Args),
    /// Delete a cell, a family or unused modules
    Delete(delete::Args),
    /// Write all of a tenant's cells and modules to a file, with proof
    Export(transfer::ExportArgs),
    /// Load an export into a new tenant of another network
    Import(transfer::ImportArgs),
    /// Sign a call, and wait for its certified outcome
    Call(call::Args),
    /// Send a pending or unknown call again, to learn its outcome
    Resend(resend::Args),
    /// Read a cell's store, with proof
    Read(read::Args),
    /// Run one of a cell's queries here, over rows that have proof
    Query(commands::query::Args),
    /// Show a cell's newest log lines, with proof
    Logs(logs::Args),
    /// Follow a call across cells and subnets to where it failed, or list the calls that have
    Trace(trace::Args),
    /// Show what your tenant has used, and how full its quotas are, with proof
    Usage(usage::Usage),
    /// Show which tenants and cells are using most gas, with proof
    Top(usage::Top),
    /// Serve calls and reads as JSON over HTTP, and post cells' outboxes to webhooks
    Bridge(bridge::Args),
    /// Make or destroy the key under which a person's fields are sealed
    #[command(subcommand)]
    Sealing(commands::sealing::Action),
    /// Require passes of your cells' callers, or issue one
    #[command(subcommand)]
    Passes(passes::Action),
    /// Show how every node and gateway is doing, and which tenants are suspended
    Status,
    /// Print your public key, for an operator to admit
    Whoami,
    /// Make a node's secret keys, and print its lines of the roster
    Keygen(keygen::Args),
    /// Make the threshold keys and the network file, together with every other node of the roster
    Ceremony(ceremony::Args),
    /// Make new shares of a subnet's key, together with the other members that the governors have ordered
    Reshare(commands::reshare::Args),
    /// Move the ceremony's founding.json into a new data folder, for a node that may not remove that file itself
    Found(found::Args),
    /// As a governor, tell the running founders of a new network to begin its chains
    Begin(begin::Args),
    /// Print the network file with the addresses of the present members, for newcomers and new clients
    NetworkFile,
    /// Print Kubernetes manifests for the nodes of the network file
    Manifests(manifests::Args),
    /// Let a tenant deploy, or change its quotas
    Admit(admit::Args),
    /// Stop a tenant's cells from taking calls and running timers
    Suspend(suspend::Suspend),
    /// End a tenant's suspension
    Resume(suspend::Target),
    /// Show or state how much memory a subnet's nodes have, which sets the price of the disk
    Memory(size::MemoryArgs),
    /// Show or state on how many cores a subnet's nodes run cells, which sets how much a block runs
    Width(size::WidthArgs),
    /// Give orders that several governors, or several of a tenant's owners, must sign
    #[command(subcommand)]
    Govern(govern::Command),
    /// Go on with the streams of a subnet that has been restored from a backup
    Realign(realign::Args),
    /// Copy a certified snapshot out of a running node
    Backup(backup::Backup),
    /// Check a backup against the network file, or that file's own signatures, without the network
    Verify(backup::Verify),
    /// Fill a node's empty data folder from a backup
    Restore(backup::Restore),
    /// Run one node
    Node(tess_node::Args),
    /// Run one gateway, which serves many clients' connections for the whole network
    Gateway(tess_gateway::Args),
    /// Print a script that completes these commands in a shell
    Completions(completions::Args),
}

fn main() -> ExitCode {
    tess_allocator::tune_allocator();
    let Cli { command, globals } = Cli::parse();
    let globals = Globals::from(globals);
    run(command, &globals).unwrap_or_else(|error| globals.output().error(&error)).into()
}

fn run(command: Command, globals: &Globals) -> Result<Exit> {
    match command {
        Command::Up(args) => block_on(up::run(args, globals)),
        Command::Dev(args) => block_on(dev::run(args, globals)),
        Command::New(args) => new::run(args, globals),
        Command::Build(args) => build::run(args, globals),
        Command::Deploy(args) => block_on(deploy::run(args, globals)),
        Command::CancelUpgrade(args) => block_on(migration::cancel(args, globals)),
        Command::Family(args) => block_on(family::run(args, globals)),
        Command::Cells(args) => block_on(list::cells(args, globals)),
        Command::Modules(args) => block_on(list::modules(args, globals)),
        Command::Families(args) => block_on(list::families(args, globals)),
        Command::Delete(args) => block_on(delete::run(args, globals)),
        Command::Export(args) => runtime_with_pool_thread()?.block_on(transfer::export(args, globals)),
        Command::Import(args) => block_on(transfer::import(args, globals)),
        Command::Call(args) => block_on(call::run(args, globals)),
        Command::Resend(args) => block_on(resend::run(args, globals)),
        Command::Read(args) => block_on(read::run(args, globals)),
        Command::Pause(args) => block_on(commands::pause::run(args, globals)),
        Command::Query(args) => block_on(commands::query::run(args, globals)),
        Command::Logs(args) => block_on(logs::run(args, globals)),
        Command::Trace(args) => block_on(trace::run(args, globals)),
        Command::Usage(args) => block_on(usage::usage(args, globals)),
        Command::Top(args) => block_on(usage::top(args, globals)),
        Command::Bridge(args) => bridge::run(args, globals),
        Command::Sealing(action) => commands::sealing::run(action, globals),
        Command::Passes(action) => block_on(passes::run(action, globals)),
        Command::Status => block_on(status::run(globals)),
        Command::Whoami => whoami::run(globals),
        Command::Keygen(args) => keygen::run(args, globals),
        Command::Ceremony(args) => block_on(ceremony::run(args, globals)),
        Command::Reshare(args) => block_on(commands::reshare::run(args, globals)),
        Command::NetworkFile => block_on(commands::network_file::run(globals)),
        Command::Found(args) => found::run(&args, globals),
        Command::Begin(args) => block_on(begin::run(args, globals)),
        Command::Manifests(args) => manifests::run(&args, globals),
        Command::Admit(args) => block_on(admit::run(args, globals)),
        Command::Suspend(args) => block_on(suspend::suspend(args, globals)),
        Command::Memory(args) => block_on(size::memory(args, globals)),
        Command::Width(args) => block_on(size::width(args, globals)),
        Command::Govern(command) => block_on(govern::run(command, globals)),
        Command::Realign(args) => block_on(realign::run(args, globals)),
        Command::Resume(args) => block_on(suspend::resume(args, globals)),
        Command::Backup(args) => block_on(backup::backup(args, globals)),
        Command::Verify(args) => block_on(backup::verify(args, globals)),
        Command::Restore(args) => block_on(backup::restore(&args, globals)),
        Command::Node(args) => tess_node::run(&args).map(|()| Exit::Done),
        Command::Gateway(args) => tess_gateway::run(&args).map(|()| Exit::Done),
        Command::Completions(args) => completions::run(args),
    }
}

fn block_on(command: impl Future<Output = Result<Exit>>) -> Result<Exit> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

/// The connection pool's tasks, which verify every proof, get a thread of their own.
fn runtime_with_pool_thread() -> Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("pool")
        .enable_all()
        .build()?)
}

/// The options for every command. It stands for its [`Settings`], which are all that the libraries see of it.
struct Globals {
    settings: Settings,
    json: bool,
}

impl From<GlobalArgs> for Globals {
    fn from(GlobalArgs { dir, key, tenant, timeout, via_gateways, json }: GlobalArgs) -> Self {
        Self { settings: Settings { dir, key, tenant, timeout, via_gateways }, json }
    }
}

impl Deref for Globals {
    type Target = Settings;

    fn deref(&self) -> &Settings {
        &self.settings
    }
}

impl Globals {
    fn output(&self) -> Output {
        Output { is_json: self.json }
    }
}

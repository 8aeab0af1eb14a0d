//! `tess govern`: orders that k of n governors, or k of a tenant's n owners, sign on their own machines.

mod orders;
mod propose;
mod status;
mod veto;

use std::path::PathBuf;

use anyhow::Result;
use tess_protocol::TenantId;

use crate::Globals;
use crate::output::Exit;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Write the next order to a file, for others to sign. It needs no key
    Propose(Box<propose::Args>),
    /// Say what an order would do, and who has signed it. It works offline
    Show { file: PathBuf },
    /// Add your signature to an order's file. It works offline
    Sign(orders::SignArgs),
    /// Send a signed order to every subnet. Run it again for those that failed
    Submit {
        /// The order. If several copies were signed apart, name them all
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Begin the handover to the members, shares or version that were ordered. It cannot be undone
    Activate(orders::ActivateArgs),
    /// Show the governors, the owners of your tenant, and every recovery under way, with proof
    Status,
    /// Stop the governors from giving your tenant to another key. Any one of its keys can
    Veto,
    /// Give a tenant to the key that an order named, once seven days have passed without a veto
    CompleteRecovery {
        /// The tenant's number
        id: u16,
    },
}

pub(crate) async fn run(command: Command, globals: &Globals) -> Result<Exit> {
    match command {
        Command::Propose(args) => propose::run(*args, globals).await,
        Command::Show { file } => orders::show(&file, globals),
        Command::Sign(args) => orders::sign(&args, globals),
        Command::Submit { files } => orders::submit(&files, globals).await,
        Command::Activate(args) => orders::activate(args, globals).await,
        Command::Status => status::run(globals).await,
        Command::Veto => veto::run(globals).await,
        Command::CompleteRecovery { id } => veto::complete_recovery(TenantId(id), globals).await,
    }
}

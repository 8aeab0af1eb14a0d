//! `tess memory` and `tess width`, which show or state the size of a subnet's nodes.

use anyhow::Result;
use clap::builder::RangedI64ValueParser;
use serde_json::json;
use tess_client::Manager;
use tess_governance::delegate;
use tess_protocol::manager::{Memory, Width};
use tess_protocol::{SubnetId, TenantId};

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

/// Tenants pay for the disk as if every node had this much for the state. So state no more than the least `memory_budget_mib`.
#[derive(clap::Args)]
pub(crate) struct MemoryArgs {
    /// The new size, in MiB [default: only show it]
    mib: Option<u32>,
    /// Only on this subnet [default: on each]
    #[arg(long)]
    subnet: Option<u16>,
}

/// A block holds as much as so many cores can run in its time. So state no more than every node can spare for that.
#[derive(clap::Args)]
pub(crate) struct WidthArgs {
    /// The new width, from 1 to 8 [default: only show it]
    cores: Option<u8>,
    /// Only on this subnet [default: on each]
    #[arg(long)]
    subnet: Option<u16>,
}

/// A bad size is refused before anyone signs an order for it.
pub(crate) fn mib_parser() -> RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(i64::from(Memory::MIB_MIN)..=i64::from(Memory::MIB_MAX))
}

/// So is a bad width.
pub(crate) fn cores_parser() -> RangedI64ValueParser<u8> {
    clap::value_parser!(u8).range(1..=i64::from(Width::CORES_MAX))
}

pub(crate) async fn memory(args: MemoryArgs, globals: &Globals) -> Result<Exit> {
    let run = async |subnet, manager: Manager| {
        if let Some(mib) = args.mib {
            manager.set_memory(Memory { mib }).await?;
        }
        let Memory { mib } = manager.memory().await?;
        let text = format!("The nodes of subnet {subnet} are taken to have {mib} MiB for the state.");
        Ok((json!({ "subnet": subnet, "memory_mib": mib }), text))
    };
    on_managers(args.subnet, args.mib.is_some(), globals, run).await
}

pub(crate) async fn width(args: WidthArgs, globals: &Globals) -> Result<Exit> {
    let run = async |subnet, manager: Manager| {
        if let Some(cores) = args.cores {
            manager.set_width(Width { cores }).await?;
        }
        let Width { cores } = manager.width().await?;
        let text = format!("The nodes of subnet {subnet} are taken to run cells on {cores} of their cores.");
        Ok((json!({ "subnet": subnet, "width": cores }), text))
    };
    on_managers(args.subnet, args.cores.is_some(), globals, run).await
}

/// Gives `run` the operator's manager of that subnet, or else of each, and prints what it returns.
async fn on_managers(
    subnet: Option<u16>,
    is_change: bool,
    globals: &Globals,
    run: impl AsyncFn(SubnetId, Manager) -> Result<(serde_json::Value, String)>,
) -> Result<Exit> {
    let session = Session::open(globals).await?;
    let (pool, (operator, _turn)) = (&session.pool, session.operator(globals).await?);
    let run_on = async |subnet| {
        operator.see(subnet, pool.newest_certificate(subnet).await?.header.height);
        run(subnet, pool.manager(&operator, subnet, TenantId::OPERATOR)).await
    };
    let show = async |subnet| run_on(subnet).await.map(|(json, text)| session.output.result(json, text));
    Ok(session.output.errors(match is_change {
        true => {
            let print = |(json, text)| session.output.result(json, text);
            delegate::on_subnets(&session, &operator, subnet, async |it| run_on(it).await.map(Some), print)
                .await
        }
        false => session.on_subnets(subnet, show).await,
    }))
}

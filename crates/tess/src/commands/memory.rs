//! `tess memory`.

use anyhow::Result;
use clap::builder::RangedI64ValueParser;
use serde_json::json;
use tess_protocol::manager::Memory;
use tess_protocol::{SubnetId, TenantId};

use crate::Globals;
use crate::output::Exit;
use crate::session::{Session, on_each};

/// Tenants pay for the disk as if every node had this much for the state. So state no more than the least `memory_budget_mib`.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The new size, in MiB [default: only show it]
    mib: Option<u32>,
    /// Only on this subnet [default: on each]
    #[arg(long)]
    subnet: Option<u16>,
}

/// A bad size is refused before anyone signs an order for it.
pub(crate) fn mib_parser() -> RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(i64::from(Memory::MIB_MIN)..=i64::from(Memory::MIB_MAX))
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let session = Session::open(globals).await?;
    let (pool, (operator, _turn)) = (&session.pool, session.operator(globals).await?);
    let run_on = async |subnet| {
        operator.see(subnet, pool.newest_certificate(subnet).await?.header.height);
        let manager = pool.manager(&operator, subnet, TenantId::OPERATOR);
        if let Some(mib) = args.mib {
            manager.set_memory(Memory { mib }).await?;
        }
        let Memory { mib } = manager.memory().await?;
        session.output.result(
            json!({ "subnet": subnet, "memory_mib": mib }),
            format!("The nodes of subnet {subnet} are taken to have {mib} MiB for the state."),
        );
        anyhow::Ok(())
    };
    let subnets = args.subnet.map_or_else(|| pool.network().subnet_ids().collect(), |it| vec![SubnetId(it)]);
    Ok(session.output.errors(on_each(subnets, run_on).await))
}

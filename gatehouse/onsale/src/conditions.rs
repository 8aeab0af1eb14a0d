//! The conditions of the second target, under which any trace can be played.

use anyhow::{Result, ensure};
use gatehouse_house::live::ROWS_A_KIB;
use serde::{Deserialize, Serialize};
use tess_protocol::manager::{Memory, Width};

use crate::Sites;
use crate::trace::World;

/// Each is off unless asked for, because the first target is measured without it. See journal/second-target.md.
#[derive(Clone, Debug, Default, Serialize, Deserialize, clap::Args)]
#[serde(default)]
pub struct Conditions {
    /// Puts node i of every subnet at site i, and each user 50 ms beyond one site. It replaces the world's round trip.
    #[arg(long, value_name = "europe|world|FILE", value_parser = read_sites, conflicts_with = "rtt_ms")]
    pub sites: Option<Sites>,
    /// Gives each node a link of N Mbit/s each way, loses 0.1% of packets, and puts the delay below TCP. It needs root.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=100_000), conflicts_with = "buyers")]
    pub link_mbit: Option<u32>,
    /// Stores each cell's ballast as rows of 64 to 256 bytes, one of which every call checks and rewrites.
    #[arg(long)]
    pub live: bool,
    /// Drops the nodes' files from the page cache every second.
    #[arg(long)]
    pub cold: bool,
    /// Rewrites a quarter as many live rows as there are before the sale, drawn evenly, so that the stores are reclaiming space.
    #[arg(long, requires = "live")]
    pub aged: bool,
    /// The budget of each node's cache of the state, and the memory that each subnet states [default: 2048, or what the
    /// world needs if this machine has that]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub memory_mib: Option<u32>,
    /// The width that each subnet states: on how many cores a node runs cells [default: what the busiest subnet's calls need]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=i64::from(Width::CORES_MAX)))]
    pub width: Option<u8>,
}

fn read_sites(name: &str) -> Result<Sites, String> {
    Sites::named(name).map_err(|error| format!("{error:#}"))
}

/// About what an account, and the nonces and tickets of a sale of some minutes, take for each user.
const USER_BYTES: u64 = 256;

impl Conditions {
    /// Gives subnets the memory that their operator would, unless some has been asked for. A tenant pays for the disk once it
    /// stores over half of the stated memory (rule `gas.disk`).
    pub fn with_memory_for(self, world: &World) -> Self {
        let cells = u64::from(world.sections) + u64::from(world.wallets);
        let ballast_bytes = cells.saturating_mul(u64::from(world.cell_kib) << 10);
        let stored_mib = (ballast_bytes >> 20) + ((u64::from(world.users) * USER_BYTES) >> 20);
        let needed_mib = (2 * stored_mib / u64::from(world.subnets).max(1)).next_multiple_of(1024);
        let possible = u64::from(Memory::MIB_DEFAULT) + 1..=Memory::MIB_MAX.into();
        let fitting = (!self.cold && possible.contains(&needed_mib)).then_some(needed_mib as u32);
        Self { memory_mib: self.memory_mib.or(fitting), ..self }
    }

    /// The same for nodes that all run on this machine, if it has that much.
    pub fn sized_for(self, world: &World) -> Self {
        let machine = rustix::system::sysinfo();
        let machine_mib = (machine.totalram * u64::from(machine.mem_unit)) >> 20;
        let (sized, nodes) =
            (self.clone().with_memory_for(world), u64::from(world.subnets) * u64::from(world.nodes));
        if sized.cache_budget_mib() as u64 * nodes <= machine_mib * 3 / 4 { sized } else { self }
    }

    pub(crate) fn validate(&self, world: &World) -> Result<()> {
        let (kib, most) = (world.cell_kib, u32::MAX / ROWS_A_KIB);
        ensure!(
            !self.live || (1..=most).contains(&kib),
            "`--live` needs a `cell_kib` from 1 to {most}, not {kib}"
        );
        ensure!(self.live || !self.aged, "`--aged` needs `--live`");
        if let Some(Sites { name, names, .. }) = &self.sites {
            let (sites, nodes) = (names.len(), usize::from(world.nodes));
            ensure!(
                sites >= nodes,
                "{name} has {sites} sites, but each of a subnet's {nodes} nodes needs one"
            );
        }
        Ok(())
    }

    /// In each cell. It is 0 without live state.
    pub(crate) fn live_rows(&self, world: &World) -> u32 {
        if self.live { world.cell_kib * ROWS_A_KIB } else { 0 }
    }

    pub(crate) fn site_of(&self, user: u32) -> Option<usize> {
        self.sites.as_ref().map(|sites| sites.of_user(user))
    }

    pub(crate) fn cache_budget_mib(&self) -> usize {
        self.memory_mib.map_or_else(tess_cluster::default_memory_budget_mib, |mib| mib as usize)
    }
}

//! Drills: long scenarios on real processes. `testing/drills/README.md` says what each proves, and what it has measured.
//!
//! A drill is a module with one function, `fn run(&Drill) -> Result<Figures>`, and a variant of [`Name`]. The
//! [`Drill`] gives it the standard load, nodes and the checker. It returns [`Figures`], each with its limit.
//! A [`Trial`] of the gauntlet is run in the same way.

mod archive;
mod bad_disks;
mod big_state;
mod blackout;
mod block_device;
mod box_office;
mod browsers;
mod ceremony;
mod changes;
mod cold_state;
mod comebacks;
mod crowd;
mod distance;
mod drill;
mod far_behind;
mod festival;
mod figures;
mod flood;
mod forgery;
mod fresh_keys;
mod gateways;
mod gauges;
mod gauntlet;
mod greedy_tenant;
mod hog;
mod hostile;
mod hostile_tenant;
mod logs;
mod lots;
mod many_modules;
mod neighbour;
mod nodes;
mod overload;
mod player;
mod slow_execution;
mod slow_machine;
mod slow_subnet;
mod soak;
mod storms;
mod stranger;
mod thin_links;
mod watchers;
mod weak_makers;
mod world;

use anyhow::Result;
pub use block_device::{disk_reads, probe_disk};
pub use drill::{Choices, Drill, Form};
pub use figures::Figures;
pub use gauntlet::Trial;
pub use watchers::serve_as_subscribers;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Name {
    /// A node 50,000 heights behind catches up from a snapshot, under load
    FarBehind,
    /// Nodes with 4 GB of state meet the wait target in 1 GB of memory
    BigState,
    /// One subnet's share of the launch runs on live rows that the page cache does not hold
    ColdState,
    /// The launch's load at the distances of Europe and of the world, with and without four sites
    World,
    /// Four wiped nodes fill their links of 300 and 100 Mbit/s, and the sale stays quick. It needs root
    ThinLinks,
    /// Nodes meet their deadlines after a start, resume, heal, wipe or rewind
    Comebacks,
    /// A whole subnet loses power, and goes on with a bare quorum
    Blackout,
    /// In mid-sale, all members of a subnet are replaced, and the network moves to another release
    Changes,
    /// Nodes with damaged disks or a wrong state say so, and mend themselves
    BadDisks,
    /// Keys made without a dealer, then every node restarted in turn and one replaced, during a sale
    Ceremony,
    /// Memory, disk, restarts and writes level off in sales of 20 and 30 minutes
    Soak,
    /// Full blocks over capped links, with makers that are crashed, late and equivocating
    WeakMakers,
    /// Costly calls at three times what execution can run
    SlowExecution,
    /// Four nodes are down, and a fifth runs at a quarter of its speed
    SlowMachine,
    /// Subnets are throttled, and then cut off until the streams to them are full
    SlowSubnet,
    /// A neighbour and its clients take all that they can
    GreedyTenant,
    /// 200 TypeScript clients, 10 of them in Chromium, beside a sale with lying nodes and gateways
    Browsers,
    /// 50,000 subscribers of one busy seat map
    Watchers,
    /// People offer one subnet twice the highest rate that it carries
    Overload,
    /// Strangers and tenants attack a subnet in turn, and the operator suspends each tenant
    Hostile,
    /// A neighbour calls a thousand different modules of 100 KB in turn
    ManyModules,
    /// New keys, forgeries and false passes flood a tenant that requires passes
    FreshKeys,
    /// Crowds of buyers must calm down by themselves after a pause, a cold start or a stall
    Storms,
    /// The CPU time that one busy gateway takes for a connection, a read and a call
    GatewayCosts,
    /// New buyers come at three times what the gateways can carry
    Rush,
    /// Strangers open and close 10,000 cells under a quota of 100 while nodes are killed, and then as many as they can
    Lots,
    /// One event from its file to its last refund, in Chromium, while nodes and the bridge are killed
    Festival,
    /// 100,000 of the box office's pages wait for the draw, while a gateway and servers are killed
    Crowd,
}

impl Name {
    /// A miss is not an error: it is in the figures, which are also saved as `figures.json`.
    pub fn run(self, drill: &Drill) -> Result<Figures> {
        let figures = match self {
            Self::FarBehind => far_behind::run(drill),
            Self::BigState => big_state::run(drill),
            Self::ColdState => cold_state::run(drill),
            Self::World => world::run(drill),
            Self::ThinLinks => thin_links::run(drill),
            Self::Comebacks => comebacks::run(drill),
            Self::Changes => changes::run(drill),
            Self::Blackout => blackout::run(drill),
            Self::BadDisks => bad_disks::run(drill),
            Self::Ceremony => ceremony::run(drill),
            Self::Soak => soak::run(drill),
            Self::WeakMakers => weak_makers::run(drill),
            Self::SlowExecution => slow_execution::run(drill),
            Self::SlowMachine => slow_machine::run(drill),
            Self::SlowSubnet => slow_subnet::run(drill),
            Self::GreedyTenant => greedy_tenant::run(drill),
            Self::Browsers => browsers::run(drill),
            Self::Watchers => watchers::run(drill),
            Self::Overload => overload::run(drill),
            Self::Hostile => hostile::run(drill),
            Self::ManyModules => many_modules::run(drill),
            Self::FreshKeys => fresh_keys::run(drill),
            Self::Festival => festival::run(drill),
            Self::Crowd => crowd::run(drill),
            Self::Lots => lots::run(drill),
            Self::GatewayCosts => gateways::costs::run(drill),
            Self::Rush => gateways::rush::run(drill),
            Self::Storms => storms::run(drill),
        }?;
        figures.save(&drill.out.join("figures.json"))?;
        Ok(figures)
    }
}

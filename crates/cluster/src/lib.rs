//! Starts a network's nodes as processes, measures them, and breaks them.
//!
//! Nothing here needs an async runtime, and only methods that say so block. The nodes die with the launcher,
//! however it ends.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod binary;
mod ceremony;
mod cluster;
mod cold;
mod cores;
mod fault;
mod folder;
mod gateway;
mod limits;
mod members;
mod options;
mod probe;
mod relabel;
mod supervisor;
mod upgrade;
mod usage;

pub use binary::{Binary, prebuilt};
pub use cluster::Cluster;
pub use cold::PageCacheEvictor;
pub use cores::Cores;
pub use fault::{Fault, Scheduled, needs_rogue};
pub use folder::{Folder, listening_host, private_host};
pub use gateway::{Gateway, GatewayLie, GatewayUsage};
pub use options::{Options, default_memory_budget_mib};
pub use supervisor::Exit;
pub use tess_gateway::Config as GatewayConfig;
pub use tess_node::{ApiTls, Lie, Pace, decode_text, raise_open_files, read_text, reserve_files};
pub use upgrade::UpgradeStep;
pub use usage::{Sent, Usage, process_cpu};

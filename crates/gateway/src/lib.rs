//! A gateway: the nodes' client API for every subnet at one address, for clients that each have a connection.
//!
//! ```text
//! clients --> tess_server::Server --> Gateway --> tess_client::ConnectionPool --> replicas, or other gateways
//! ```
//!
//! It stores nothing and is not trusted: it passes on proofs, which its clients verify. It runs on one thread, and
//! scales by adding processes. `docs/operations.md` says how to run it, and `journal/gateway.md` why it is so.

mod budget;
mod calls;
mod clients;
mod config;
mod deliveries;
mod feeds;
mod gateway;
mod metrics;
mod pacer;
mod process;
mod reads;
mod shares;
mod subscriptions;
mod times;
mod unknown_subnets;
mod upstream;
mod window;

pub use clients::Interceptor;
pub use config::{Config, Limits, Listen, UpstreamConfig};
pub use process::{Args, run, run_intercepted};
pub use tess_server::SessionId;

//! A gateway: the nodes' client API for every subnet at one address, for clients that each have a connection.
//!
//! ```text
//!             a thread for each core         the main thread
//! clients --> tess_server::Server --batches--> Gateway --> tess_client::ConnectionPool --> replicas, or other gateways
//! ```
//!
//! It stores nothing and is not trusted: it passes on proofs, which its clients verify. Most of its work is on the clients'
//! sockets, which are shared out between threads, or between worker processes if files are short. The limits, the cache, the feeds and the pool exist once, on the main
//! thread, though a large gateway gives the pool a thread of its own. `docs/operate/gateways.md` says how to run it, and `journal/gateway.md` and `journal/gateway-threads.md` why it is so.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod budget;
mod cache;
mod calls;
mod clients;
mod config;
mod connection_thread;
mod deliveries;
mod feeds;
mod gateway;
mod late_states;
mod metrics;
mod outboxes;
mod pacer;
mod process;
mod reads;
mod shares;
mod sizes;
mod subscriptions;
mod supervisor;
mod threads;
mod times;
mod unknown_subnets;
mod upstream;
mod window;
mod worker;

/// A table whose keys strangers may choose. Its hash is quick, and has a random seed.
type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::RandomState>;

pub use clients::Interceptor;
pub use config::{Config, Limits, Listen, UpstreamConfig};
pub use process::{Args, run, run_intercepted};
pub use tess_server::SessionId;

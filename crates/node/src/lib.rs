//! The real shell of a replica: sockets, disks, threads, HTTP and metrics. It knows no protocol rules.
//!
//! One thread runs the links to peers and the replica's core. Tasks that read a link hand what they get straight to the
//! core, which is polled once after all of them have run. A second thread runs the clients' sockets and makes their
//! proofs, and each worker has one more.

mod admin;
mod api;
mod clock;
mod config;
mod cpu_time;
mod export;
mod folder;
mod founding;
mod link;
mod listen;
mod logging;
mod orders;
mod process;
mod queue;
mod shell;
mod wire;
mod workers;

pub use config::{ApiTls, Config, Listen, Log, LogFormat, Pace, describe_stop, read_network};
pub use folder::DataFolder;
pub use founding::{FoundingPermit, found};
pub use link::{Greeter, Stream};
// For the fuzzer.
#[doc(hidden)]
pub use link::{handshake::read_hello, pieces::Joiner};
pub use listen::listen;
pub use logging::{dropped_log_lines, exit_on_panic, with_log};
pub use orders::{Conditions, Lie, Orders, Sabotage};
pub use process::{Args, Build, Opened, PURGE_DELAY_MS, raise_open_files, run, run_build, serve, start_tls};

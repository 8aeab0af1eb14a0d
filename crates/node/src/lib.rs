//! The real shell of a replica: sockets, disks, threads, HTTP and metrics. It knows no protocol rules.
//!
//! One thread runs every socket and the replica's core, and each worker has one more. Tasks that read a
//! socket hand what they get straight to the core; the core is polled once after all of them have run.

mod admin;
mod api;
mod clock;
mod config;
mod crowd;
mod export;
mod folder;
mod link;
mod listen;
mod orders;
mod process;
mod queue;
mod shell;
mod wire;
mod workers;

pub use config::{ApiTls, Config, Listen, Log, LogFormat, Pace, read_network};
pub use folder::DataFolder;
pub use link::{Greeter, Stream};
// For the fuzzer.
#[doc(hidden)]
pub use link::{handshake::read_hello, pieces::Joiner};
pub use orders::{Conditions, Lie, Orders, Sabotage};
pub use process::{Args, Build, Opened, raise_open_files, run, run_build, serve};

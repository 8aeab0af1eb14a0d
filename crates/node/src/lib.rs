//! The real shell of a replica: sockets, disks, threads, HTTP and metrics. It knows no protocol rules.
//!
//! One thread runs the replica's core and its established links (`shell`). A second runs the clients' sockets and makes their
//! proofs (`api`), and each worker has one more. The main thread does what is rare: handshakes, signals and the admin port.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod addresses;
mod admin;
mod api;
pub mod birth;
mod clock;
mod config;
mod control;
mod cpu_time;
mod disk_readers;
mod emulator;
mod erase;
mod export;
mod folder;
mod founding;
mod huge_pages;
mod key_folder;
mod left_behind;
mod link;
mod mailbox;
mod process;
mod releases;
mod set_aside;
mod shell;
mod spare_cpu;
mod time_slice;
mod timeline;
mod workers;
mod yielding;

pub use addresses::{Places, of as places_of};
pub use config::{Config, Listen, Pace, describe_stop};
pub use folder::DataFolder;
pub use founding::{FoundingPermit, found};
pub use key_folder::{IdentityFile, KeyFolder};
pub use link::{Handshaker, Stream};
pub use tess_replica::KeyStore;
// For the fuzzer.
pub use control::{Conditions, ControlMessage, Lie, Sabotage};
#[doc(hidden)]
pub use link::{frames::FrameDecoder, handshake::read_hello};
pub use process::{Args, Build, MAY_BEGIN_VARIABLE, Opened, run, run_build, serve};
pub use releases::{check_trusted, release_file};
// Whatever sets up a node needs these too.
pub use tess_server::process::{
    ApiTls, decode_text, raise_open_files, read_network, read_text, reserve_files,
};

/// A panic ends the process, so a poisoned lock has nothing to add.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

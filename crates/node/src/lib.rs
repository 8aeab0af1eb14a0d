//! The real shell of a replica: sockets, disks, threads, HTTP and metrics. It knows no protocol rules.
//!
//! One thread runs the replica's core and its established links (`shell`). A second runs the clients' sockets and makes their
//! proofs (`api`), and each worker has one more. The main thread does what is rare: handshakes, signals and the admin port.

mod admin;
mod api;
mod clock;
mod config;
mod cpu_time;
mod disk_readers;
mod emulator;
mod export;
mod folder;
mod founding;
mod link;
mod listen;
mod logging;
mod mailbox;
mod orders;
mod process;
mod shell;
mod text;
mod workers;

pub use config::{ApiTls, Config, Listen, Log, LogFormat, Pace, describe_stop, read_network};
pub use folder::DataFolder;
pub use founding::{FoundingPermit, found};
pub use link::{Handshaker, Stream};
// For the fuzzer.
#[doc(hidden)]
pub use link::{frames::FrameDecoder, handshake::read_hello};
pub use listen::listen;
pub use logging::{dropped_log_lines, exit_on_panic, with_log};
pub use orders::{Conditions, Lie, Orders, Sabotage};
pub use process::{Args, Build, Opened, PURGE_DELAY_MS, raise_open_files, run, run_build, serve, start_tls};
pub use text::{decode_text, read_text};

/// A panic ends the process, so a poisoned lock has nothing to add.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

//! The workers. Each ignores jobs of another lane, which no shell gives it.

mod checkpoint;
mod held;
pub(crate) mod loader;
mod log;
mod prefetcher;
mod reader;
mod replay;
mod scrubber;
mod shared_state;
mod spool;
mod state;
mod verifier;

pub(crate) use checkpoint::{CheckpointWorker, CleanerWorker};
pub(crate) use held::CertifiedVersion;
pub(crate) use log::LogWorker;
pub(crate) use reader::ReadWorker;
pub(crate) use replay::replay_gas;
pub(crate) use shared_state::{RecordsRead, SharedState, lock};
pub(crate) use spool::Spool;
pub(crate) use state::StateWorker;
pub(crate) use verifier::VerifierWorker;

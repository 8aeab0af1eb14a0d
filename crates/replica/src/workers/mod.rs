//! The four workers. Each ignores jobs of another lane, which no shell gives it.

mod checkpoint;
mod held;
mod log;
mod scrubber;
mod shared_state;
mod spool;
mod state;
mod verifier;

pub(crate) use checkpoint::CheckpointWorker;
pub(crate) use held::CertifiedVersion;
pub(crate) use log::LogWorker;
pub(crate) use shared_state::{SharedState, StateTurn};
pub(crate) use state::StateWorker;
pub(crate) use verifier::VerifierWorker;

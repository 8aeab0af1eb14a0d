//! The protocol version that this process runs.

use std::sync::atomic::{AtomicU16, Ordering};

use crate::PROTOCOL_VERSION;

static RUNNING: AtomicU16 = AtomicU16::new(PROTOCOL_VERSION);

/// It is [`PROTOCOL_VERSION`], except in a test build that stands in for the next release.
pub fn running_version() -> u16 {
    RUNNING.load(Ordering::Relaxed)
}

/// To be called before anything else. This process then refuses the links, blocks, votes and logs of its own release.
#[doc(hidden)]
pub fn stand_in_for_next_release() {
    RUNNING.store(PROTOCOL_VERSION + 1, Ordering::Relaxed);
}

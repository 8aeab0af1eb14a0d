//! Cancellation of requests that would otherwise go on for long.

use std::sync::{Arc, Weak};

/// Dropping this cancels every request that was given one of its tokens.
#[derive(Debug, Default)]
pub struct CancelOnDrop(Arc<()>);

/// Tells a request whether anyone still waits for it.
#[derive(Clone, Debug)]
pub struct CancelToken(Weak<()>);

impl CancelOnDrop {
    pub fn token(&self) -> CancelToken {
        CancelToken(Arc::downgrade(&self.0))
    }
}

impl CancelToken {
    pub(crate) fn is_cancelled(&self) -> bool {
        self.0.strong_count() == 0
    }
}

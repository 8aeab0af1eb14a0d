//! Cancellation of requests that would otherwise go on for long.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

/// Dropping this cancels every request that was given one of its tokens.
#[derive(Debug, Default)]
pub struct CancelOnDrop(Arc<()>);

/// Tells a request whether anyone still waits for it.
#[derive(Clone, Debug)]
pub struct CancelToken {
    owner: Weak<()>,
    /// Only a [`CancelToken::child`] has this.
    is_cancelled_alone: Option<Arc<AtomicBool>>,
}

impl CancelOnDrop {
    pub fn token(&self) -> CancelToken {
        CancelToken { owner: Arc::downgrade(&self.0), is_cancelled_alone: None }
    }
}

impl CancelToken {
    /// A token of the same owner, which can also be cancelled alone.
    pub fn child(self) -> Self {
        Self { is_cancelled_alone: Some(Arc::default()), ..self }
    }

    /// Cancels the requests that have a clone of this child.
    pub fn cancel(&self) {
        self.is_cancelled_alone.iter().for_each(|it| it.store(true, Ordering::Relaxed));
    }

    pub(crate) fn is_cancelled(&self) -> bool {
        self.owner.strong_count() == 0
            || self.is_cancelled_alone.as_ref().is_some_and(|it| it.load(Ordering::Relaxed))
    }
}

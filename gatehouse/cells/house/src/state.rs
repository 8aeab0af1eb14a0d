//! Sections and wallets are each built twice, so that a sale without live state pays nothing for it.

use tess_cell::prelude::*;

use crate::live::{self, ClientCall};
use crate::{Ballast, Refusal};

/// What a build of a cell does with its ballast.
#[derive(Clone, Copy)]
pub struct StateKind {
    pub is_live: bool,
}

impl StateKind {
    #[inline]
    pub fn store(self, ballast: Ballast) {
        if self.is_live { ballast.store_as_rows() } else { ballast.store() }
    }

    /// Every client's call begins with this.
    #[inline]
    pub fn begin(self, call: ClientCall) {
        if self.is_live {
            call.rewrite_row();
        }
    }

    /// Runs the rest of a client's call, which must write nothing before it refuses.
    #[inline]
    pub fn finish<T>(self, handler: impl FnOnce() -> Step<T, Refusal>) -> Step<T, Refusal> {
        if self.is_live { live::commit_refusal(handler()) } else { handler() }
    }
}

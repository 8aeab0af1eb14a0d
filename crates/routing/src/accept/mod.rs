//! Which of a block's calls are accepted, and what their clients are told.

pub(crate) mod calls;
pub(crate) mod early;
mod fair_pass;
pub(crate) mod gas_estimates;
pub(crate) mod nonces;
pub(crate) mod outcomes;
pub(crate) mod passes;
mod peaks;
pub(crate) mod trials;

use std::collections::{BTreeMap, BTreeSet};

use tess_protocol::api::Rejection;
use tess_protocol::{CallId, NodeIndex, TenantId};

use self::passes::Author;

/// What one block has done with its calls so far.
#[derive(Default)]
pub(crate) struct Acceptance {
    pub(crate) rejected: Vec<(CallId, Rejection)>,
    /// What authors have had of tenants' budgets, where that is above their recent peaks.
    pub(crate) new_peaks: Vec<(TenantId, NodeIndex, u64)>,
    /// The early calls that it has put on trial (rule `quota.trial`).
    early_on_trial: BTreeSet<CallId>,
    /// The authors of the calls on trial whose clients have no nonce for their cells yet.
    first_calls_on_trial: BTreeMap<CallId, Author>,
}

impl Acceptance {
    /// Call it once the cells are saved. Returns every call that was turned away, and the early ones among those.
    pub(crate) fn close(&mut self, mut dropped: Vec<(CallId, Rejection)>) -> [Vec<(CallId, Rejection)>; 2] {
        dropped.extend(self.rejected.iter().filter(|(call, _)| self.early_on_trial.contains(call)).cloned());
        [std::mem::take(&mut self.rejected), dropped]
    }
}

//! Figures about proofs, which the core reports in its status.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use crate::workers::RecordsRead;

/// The proof server's counters and gauges.
#[derive(Clone, Default)]
pub(super) struct Counts {
    pub(super) reads: u64,
    pub(super) updates: u64,
    pub(super) proof_bytes: u64,
    pub(super) subscriptions: u64,
    pub(super) queued_bytes: u64,
    pub(super) records_read: RecordsRead,
    /// Reads and subscriptions that were refused, by the reason.
    pub(super) refusals: BTreeMap<&'static str, u64>,
}

/// The newest [`Counts`], for any thread to read.
#[derive(Clone, Default)]
pub(crate) struct ProofMetrics(Arc<Mutex<Counts>>);

impl ProofMetrics {
    pub(super) fn publish(&self, counts: &Counts) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone_from(counts);
    }

    /// By their Prometheus names.
    pub(crate) fn samples(&self) -> Vec<(String, u64)> {
        let counts = self.0.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let plain = [
            ("tess_reads_total", counts.reads),
            ("tess_subscription_updates_total", counts.updates),
            ("tess_proof_bytes_total", counts.proof_bytes),
            ("tess_subscriptions", counts.subscriptions),
            ("tess_proof_queue_bytes", counts.queued_bytes),
            ("tess_state_records_read_total", counts.records_read.by_all),
            ("tess_state_records_waited_for_total", counts.records_read.by_worker),
        ];
        let refusals = counts.refusals.into_iter().map(|(reason, count)| {
            (format!(r#"tess_refusals_total{{request="read",reason="{reason}"}}"#), count)
        });
        plain.into_iter().map(|(name, value)| (name.to_owned(), value)).chain(refusals).collect()
    }
}

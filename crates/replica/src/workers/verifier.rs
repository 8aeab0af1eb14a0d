use std::sync::Arc;

use tess_crypto::threshold::Verifier;
use tess_protocol::{Batch, Draw, Network, NodeIndex, NodeSet, SubnetId};
use tess_routing::SliceSpan;

use crate::job::{Report, Task, VerifierTask};
use crate::{Done, Job, Worker};

/// Checks the signatures in batches.
pub(crate) struct VerifierWorker {
    here: SubnetId,
    network: Arc<Network>,
    /// This subnet's key, for draws.
    certifying: Verifier,
    /// Peers that have sent an invalid batch. Theirs are checked apart, so as not to spoil the others' check.
    suspects: NodeSet,
}

impl Worker for VerifierWorker {
    fn run(&mut self, jobs: Vec<Job>) -> Vec<Done> {
        let run = |job: Job| match job.0 {
            Task::Verifier(VerifierTask::CheckCalls(check)) => Some(Done(Report::CallsChecked(check.run()))),
            Task::Verifier(VerifierTask::Verify(batches)) => Some(Done(self.verify(batches))),
            _ => None,
        };
        jobs.into_iter().filter_map(run).collect()
    }
}

impl VerifierWorker {
    pub(crate) fn new(network: Arc<Network>, here: SubnetId, certifying: Verifier) -> Self {
        Self { here, network, certifying, suspects: NodeSet::EMPTY }
    }

    fn verify(&mut self, batches: Vec<(NodeIndex, Arc<Batch>)>) -> Report {
        let suspects = self.suspects;
        let trusted = batches.iter().filter(|(sender, _)| !suspects.contains(*sender));
        let trusted_are_signed = tess_ingress::all_signed(trusted.flat_map(|(_, batch)| batch.calls()));

        let verify = |(sender, batch): (NodeIndex, Arc<Batch>)| {
            let signed =
                trusted_are_signed && !suspects.contains(sender) || tess_ingress::all_signed(batch.calls());
            let spans = signed.then(|| self.verify_all_but_calls(&batch)).flatten();
            if spans.is_none() && self.suspects.insert(sender) {
                tracing::warn!(node = %sender, "a peer sent an invalid batch");
            }
            (batch, spans)
        };
        Report::Verified(batches.into_iter().map(verify).collect())
    }

    fn verify_all_but_calls(&self, batch: &Batch) -> Option<Vec<SliceSpan>> {
        let (network, here) = (self.network.id, self.here);
        if batch.calls().iter().any(|call| call.network() != network || call.cell().subnet != here) {
            return None;
        }
        let spans = tess_streams::verify(&self.network, here, batch.parcels())?;
        let is_drawn =
            |draw: &Draw| self.certifying.verify(&Draw::message(network, here, draw.height), &draw.signature);
        batch.draws().iter().all(is_drawn).then_some(spans)
    }
}

use std::collections::BTreeMap;
use std::sync::Arc;

use tess_crypto::threshold::{self, Signature, Verifier};
use tess_protocol::{Batch, Draw, Endorsement, Network, NodeIndex, NodeSet, SignedCall, SubnetId};
use tess_routing::ParcelSpan;

use crate::job::{Report, Task, VerifierTask};
use crate::{ConnectionId, Done, Job, Worker};

/// Checks the signatures and certificates in batches.
pub(crate) struct VerifierWorker {
    here: SubnetId,
    keys: SubnetKeys,
    /// Peers that have sent an invalid batch. Theirs are checked apart, so as not to spoil the others' check.
    suspects: NodeSet,
}

impl Worker for VerifierWorker {
    fn run(&mut self, jobs: Vec<Job>) -> Vec<Done> {
        let run = |job: Job| match job.0 {
            Task::Verifier(VerifierTask::Screen(calls)) => Some(Done(screen(calls))),
            Task::Verifier(VerifierTask::Verify(batches)) => Some(Done(self.verify(batches))),
            _ => None,
        };
        jobs.into_iter().filter_map(run).collect()
    }
}

fn screen(calls: Vec<(SignedCall, ConnectionId)>) -> Report {
    let mut positions = tess_ingress::forged(calls.iter().map(|(call, _)| call)).into_iter().peekable();
    let (mut signed, mut forged) = (Vec::with_capacity(calls.len()), Vec::new());
    for (position, call) in calls.into_iter().enumerate() {
        if positions.next_if_eq(&position).is_some() { &mut forged } else { &mut signed }.push(call);
    }
    Report::Screened { signed, forged }
}

impl VerifierWorker {
    pub(crate) fn new(network: Arc<Network>, here: SubnetId) -> Self {
        Self { here, keys: SubnetKeys::new(network), suspects: NodeSet::EMPTY }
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

    fn verify_all_but_calls(&mut self, batch: &Batch) -> Option<Vec<ParcelSpan>> {
        let (network, here) = (self.keys.network.id, self.here);
        if batch.calls().iter().any(|call| call.network() != network || call.cell().subnet != here) {
            return None;
        }
        let spans = batch.parcels().iter().map(|parcel| tess_routing::inspect(parcel, here).ok());
        let spans = spans.collect::<Option<Vec<_>>>()?;

        let draws = batch
            .draws()
            .iter()
            .map(|draw| (here, Draw::message(network, here, draw.height), draw.signature));
        let certified = self.keys.certify_all(batch.parcels().iter().map(|parcel| &parcel.endorsement));
        (certified && self.keys.verify_all(draws.collect())).then_some(spans)
    }
}

/// The certifying keys of all subnets, each prepared when it is first needed.
pub(crate) struct SubnetKeys {
    network: Arc<Network>,
    verifiers: BTreeMap<SubnetId, Verifier>,
}

impl SubnetKeys {
    pub(crate) fn new(network: Arc<Network>) -> Self {
        Self { network, verifiers: BTreeMap::new() }
    }

    pub(crate) fn certify_all<'a>(
        &mut self,
        endorsements: impl IntoIterator<Item = &'a Endorsement>,
    ) -> bool {
        let (certified, endorsed): (Vec<_>, Vec<_>) =
            endorsements.into_iter().partition(|endorsement| endorsement.threshold.is_some());
        let claim = |Endorsement { header, threshold, .. }: &Endorsement| {
            Some((header.subnet, header.message(self.network.id), (*threshold)?))
        };
        let claims = certified.into_iter().filter_map(claim).collect();
        crate::endorsements::all_true(&self.network, endorsed) && self.verify_all(claims)
    }

    fn verify_all(&mut self, mut claims: Vec<(SubnetId, Vec<u8>, Signature)>) -> bool {
        claims.sort();
        claims.dedup();
        for (subnet, ..) in &claims {
            if !self.verifiers.contains_key(subnet) {
                let prepared =
                    self.network.subnet(*subnet).map(|subnet| Verifier::new(&subnet.certifying.key));
                let Some(Ok(verifier)) = prepared else { return false };
                self.verifiers.insert(*subnet, verifier);
            }
        }
        let claims = claims
            .iter()
            .map(|(subnet, message, signature)| (&self.verifiers[subnet], &message[..], signature));
        let claims: Vec<_> = claims.collect();
        claims.is_empty() || threshold::verify_all(&claims)
    }
}

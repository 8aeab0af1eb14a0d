//! What one liar knows of its coalition, and its ways of sending.

use std::collections::BTreeMap;
use std::sync::Arc;

use tess_consensus::{Ballot, Message};
use tess_protocol::{
    Batch, Call, CellId, Identity, NodeId, NodeIndex, NodeSet, Nonce, SignedCall, SubnetId, TenantId, Time,
};
use tess_replica::{Effect, Input, PeerMessage};

use crate::Strategy;

/// One member of a coalition. Every part of the liar acts through it.
pub(super) struct Member {
    pub(super) strategy: Strategy,
    pub(super) identity: Identity,
    /// All the liars, this one included.
    pub(super) coalition: NodeSet,
    pub(super) honest: NodeSet,
    pub(super) now: Time,
    /// What is to go to the shell, and to the honest replica inside.
    pub(super) effects: Vec<Effect>,
    pub(super) inputs: Vec<Input>,
    /// Messages that a rule holds back, by when they are due.
    pub(super) delayed: BTreeMap<Time, Vec<(NodeSet, PeerMessage)>>,
    /// A well-signed call to a cell that does not exist.
    pub(super) idle_call: SignedCall,
    batches_sealed: u64,
}

impl Member {
    pub(super) fn new(strategy: Strategy, coalition: NodeSet, identity: Identity, peers: NodeSet) -> Self {
        let cell = CellId { subnet: identity.node.subnet, tenant: TenantId(0), number: 999_999 };
        let call = Call { network: identity.network, cell, nonce: Nonce(0), method: "x", args: &[] };
        Self {
            strategy,
            coalition: coalition.union(NodeSet::only(identity.node.index)),
            honest: peers.minus(coalition),
            now: Time(0),
            effects: Vec::new(),
            inputs: Vec::new(),
            delayed: BTreeMap::new(),
            idle_call: call.sign(&identity.voting).expect("the call is within the limits"),
            batches_sealed: 0,
            identity,
        }
    }

    pub(super) fn me(&self) -> NodeIndex {
        self.identity.node.index
    }

    pub(super) fn subnet(&self) -> SubnetId {
        self.identity.node.subnet
    }

    pub(super) fn everyone(&self) -> NodeSet {
        self.honest.union(self.coalition)
    }

    /// Whether this is the member that does what only one of them should.
    pub(super) fn leads(&self) -> bool {
        self.coalition.iter().next() == Some(self.me())
    }

    /// The f honest nodes that the coalition singles out.
    pub(super) fn victims(&self) -> NodeSet {
        self.honest.iter().take((self.everyone().len() - 1) / 3).collect()
    }

    /// Notes the time, and sends what has been delayed until now.
    pub(super) fn advance(&mut self, now: Time) {
        self.now = now;
        while let Some(due) = self.delayed.first_entry().filter(|due| *due.key() <= now) {
            due.remove().into_iter().for_each(|(to, message)| self.send(to, message));
        }
    }

    pub(super) fn deadline(&self) -> Time {
        self.delayed.keys().next().copied().unwrap_or(Time::NEVER)
    }

    /// Sends at once, whatever the strategy's rules say.
    pub(super) fn send(&mut self, to: NodeSet, message: PeerMessage) {
        let to = to.without(self.me());
        if !to.is_empty() {
            self.effects.push(Effect::Send { subnet: self.subnet(), to, message });
        }
    }

    pub(super) fn vote(&mut self, ballot: Ballot) {
        let vote = Message::Vote(ballot.sign(&self.identity));
        self.send_by_rules(self.everyone(), PeerMessage::Consensus(vote));
    }

    /// Sends a batch, and also gives it to the replica inside if this node is among the recipients.
    pub(super) fn show(&mut self, to: NodeSet, batch: &Arc<Batch>) {
        self.send(to, PeerMessage::Batch(batch.clone()));
        if let Some(index) = self.honest.iter().next().filter(|_| to.contains(self.me())) {
            let from = NodeId { subnet: self.subnet(), index };
            self.inputs.push(Input::Peer(from, PeerMessage::Batch(batch.clone())));
        }
    }

    /// A batch that differs from every other that any liar has sealed, under this strategy or an earlier one.
    pub(super) fn seal(&mut self, calls: &[SignedCall]) -> Arc<Batch> {
        self.batches_sealed = (self.batches_sealed + 1).max(self.now.0);
        Arc::new(Batch::seal(u64::from(self.me().0) << 56 | self.batches_sealed, calls, &[], &[]))
    }

    /// A valid batch that no client wants.
    pub(super) fn seal_worthless(&mut self) -> Arc<Batch> {
        let call = self.idle_call.clone();
        self.seal(&[call])
    }
}

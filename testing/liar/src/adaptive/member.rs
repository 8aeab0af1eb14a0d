//! What one liar knows of its coalition, and its ways of sending.

use std::collections::BTreeMap;
use std::sync::Arc;

use tess_consensus::{Ballot, Message};
use tess_protocol::{Batch, Identity, NodeIndex, NodeSet, SignedCall, SubnetId, Time};
use tess_replica::{Effect, Input, PeerMessage};

use super::view::View;
use crate::{Audience, Coalition, CostlyCall, Strategy};

/// One member of a coalition. Every part of the liar acts through it.
pub(super) struct Member {
    /// What it follows at the moment, which is [`Strategy::HONEST`] during a turn at behaving.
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
    pub(super) view: View,
    pub(super) costly_call: Option<CostlyCall>,
    /// Well-signed calls to a cell that does not exist, made as they are first needed.
    pub(super) idle_calls: Vec<SignedCall>,
    /// Its latest batch of false slices, until a block of its own names it.
    pub(super) forged_slices: Option<Arc<Batch>>,
    /// Rises with each thing that must be unique.
    pub(super) counter: u64,
}

impl Member {
    pub(super) fn new(coalition: Coalition, identity: Identity, peers: NodeSet) -> Self {
        let Coalition { members: coalition, strategy, costly_call } = coalition;
        Self {
            strategy,
            coalition: coalition.union(NodeSet::only(identity.node.index)),
            honest: peers.minus(coalition),
            now: Time(0),
            effects: Vec::new(),
            inputs: Vec::new(),
            delayed: BTreeMap::new(),
            view: View::default(),
            costly_call,
            idle_calls: Vec::new(),
            forged_slices: None,
            counter: 0,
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

    pub(super) fn audience(&self, audience: Audience) -> NodeSet {
        let victims =
            |count| self.view.in_order(self.honest, self.strategy.victims).into_iter().take(count).collect();
        let faults = (self.everyone().len() - 1) / 3;
        match audience {
            Audience::All => self.honest,
            Audience::Nobody => NodeSet::EMPTY,
            Audience::OneVictim => victims(1),
            Audience::Victims => victims(faults),
            Audience::AllButVictims => self.honest.minus(victims(faults)),
        }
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

    /// Sends a message to nobody. A vote that is withheld can still turn up in a quorum, so a simulator that counts
    /// the votes itself must know of it.
    pub(super) fn disclose(&mut self, message: PeerMessage) {
        self.effects.push(Effect::Send { subnet: self.subnet(), to: NodeSet::EMPTY, message });
    }

    pub(super) fn vote(&mut self, ballot: Ballot) {
        let vote = Message::Vote(ballot.sign(&self.identity));
        self.send_by_rules(self.everyone(), PeerMessage::Consensus(self.identity.epoch, vote));
    }

    /// Says that it holds the batch and has found it valid, if the strategy is to.
    pub(super) fn vouch_for(&mut self, batch: &Batch) {
        if self.strategy.attests_on_sight {
            self.send_by_rules(self.everyone(), PeerMessage::Acknowledge(vec![batch.id()]));
            self.send_by_rules(self.everyone(), PeerMessage::Attest(vec![batch.id()]));
        }
    }

    /// Sends a batch, and also gives it to the replica inside if this node is among the recipients.
    pub(super) fn show(&mut self, to: NodeSet, batch: &Arc<Batch>) {
        self.send(to, PeerMessage::Batch(batch.clone()));
        self.vouch_for(batch);
        if to.contains(self.me()) {
            self.inputs.push(Input::Peer(self.identity.node, PeerMessage::Batch(batch.clone())));
        }
    }
}

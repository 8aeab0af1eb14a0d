//! Watches what honest nodes say, and panics at the first broken promise.

use std::collections::BTreeMap;

use tess_consensus::{Ballot, Message, Step};
use tess_protocol::{BlockHash, Header, Height, NodeId, SubnetId};
use tess_replica::PeerMessage;

#[derive(Default)]
pub(crate) struct Observer {
    headers: BTreeMap<(SubnetId, Height), Header>,
    votes: BTreeMap<(NodeId, Height), Vec<Ballot>>,
    proposals: BTreeMap<(NodeId, Height), BlockHash>,
}

impl Observer {
    pub(crate) fn sent(&mut self, from: NodeId, message: &PeerMessage) {
        match message {
            PeerMessage::HeaderShare(share) => {
                let first = self.headers.entry((from.subnet, share.header.height)).or_insert(share.header);
                assert_eq!(
                    *first, share.header,
                    "node {from} executed something else than another honest node"
                );
            }
            PeerMessage::Consensus(Message::Vote(vote)) => self.voted(from, vote.ballot),
            PeerMessage::Consensus(Message::Proposal(proposal)) if proposal.block.maker == from.index => {
                let ballot = proposal.vote().ballot;
                let first = self.proposals.entry((from, ballot.height)).or_insert(ballot.block);
                assert_eq!(*first, ballot.block, "node {from} made two blocks at height {}", ballot.height);
                self.voted(from, ballot);
            }
            _ => {}
        }
    }

    fn voted(&mut self, voter: NodeId, ballot: Ballot) {
        let earlier = self.votes.entry((voter, ballot.height)).or_default();
        let conflicts = |other: &Ballot| {
            other.block != ballot.block && [other.step, ballot.step].contains(&Step::Finalize)
        };
        assert!(!earlier.iter().any(conflicts), "node {voter} signed {ballot:?} after {earlier:?}");
        if !earlier.contains(&ballot) {
            earlier.push(ballot);
        }
    }

    /// A node that has lost its disk cannot be held to votes that no reachable peer saw.
    pub(crate) fn excuse(&mut self, node: NodeId) {
        self.votes.retain(|(voter, _), _| *voter != node);
        self.proposals.retain(|(maker, _), _| *maker != node);
    }
}

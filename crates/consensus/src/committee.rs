//! Who votes in this subnet, and whether a signature is theirs.

use std::sync::Arc;

use tess_crypto::{Signature, SignatureBatch};
use tess_failpoints::Failpoint;
use tess_protocol::{Identity, Network, NodeIndex, NodeSet, Subnet};

use crate::vote::NAMESPACE;
use crate::{Ballot, Quorum, Vote};

pub(crate) struct Committee {
    network: Arc<Network>,
    pub(crate) identity: Identity,
    pub(crate) me: NodeIndex,
    /// Everyone but this node.
    pub(crate) peers: NodeSet,
    pub(crate) size: usize,
    pub(crate) faults: usize,
    pub(crate) quorum: usize,
}

impl Committee {
    pub(crate) fn new(network: Arc<Network>, identity: &Identity) -> Self {
        let subnet = network.subnet(identity.node.subnet).expect("the identity belongs to the network");
        let (me, faults) = (identity.node.index, subnet.faults());
        Self {
            identity: identity.clone(),
            me,
            peers: subnet.everyone().without(me),
            size: subnet.members.len(),
            faults,
            quorum: if Failpoint::LoweredQuorum.is_set() { faults + 1 } else { subnet.quorum() },
            network,
        }
    }

    pub(crate) fn subnet(&self) -> &Subnet {
        &self.network.subnets[usize::from(self.identity.node.subnet.0)]
    }

    pub(crate) fn is_signed_by(&self, voter: NodeIndex, vote: &Vote) -> bool {
        self.forgers(vote.ballot, &[(voter, vote.signature)]).is_empty()
    }

    pub(crate) fn accepts(&self, quorum: &Quorum) -> bool {
        let signatures = &quorum.signatures;
        signatures.len() == self.quorum
            && signatures.is_sorted_by(|a, b| a.0 < b.0)
            && self.forgers(quorum.ballot, signatures).is_empty()
    }

    /// Checks the signatures as one batch, and returns the voters whose signatures are not their own.
    pub(crate) fn forgers(&self, ballot: Ballot, signatures: &[(NodeIndex, Signature)]) -> Vec<NodeIndex> {
        let message = ballot.message(self.identity.network, self.identity.node.subnet);
        let mut batch = SignatureBatch::new();
        for &(voter, signature) in signatures {
            let Some(member) = self.subnet().member(voter) else { return vec![voter] };
            batch.push(member.voting, NAMESPACE, &message, signature);
        }
        batch.forged().into_iter().map(|position| signatures[position].0).collect()
    }
}

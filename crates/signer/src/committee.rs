//! Who votes in this subnet, and whether a signature is theirs.

use std::sync::Arc;

use tess_crypto::threshold::Verifier;
use tess_crypto::{Signature, SignatureBatch};
use tess_failpoints::Failpoint;
use tess_protocol::{
    Block, Certificate, Epoch, Header, Network, NetworkId, NodeId, NodeIndex, NodeSet, Subnet, SubnetId,
};

use crate::vote::NAMESPACE;
use crate::{Ballot, Finalized, Notarized, Proof, Quorum, Step, Vote};

/// The public keys of one subnet, as one of its nodes sees them. It checks signatures and makes proofs.
#[derive(Clone)]
pub struct Committee {
    network: Arc<Network>,
    pub(crate) subnet_id: SubnetId,
    pub me: NodeIndex,
    /// Everyone but this node.
    pub peers: NodeSet,
    pub size: usize,
    pub faults: usize,
    quorum: usize,
}

/// A vote whose signature is known to be its voter's.
#[derive(Clone, Copy, Debug)]
pub struct CheckedVote {
    pub(crate) voter: NodeIndex,
    pub(crate) vote: Vote,
}

impl CheckedVote {
    pub fn voter(&self) -> NodeIndex {
        self.voter
    }

    pub fn vote(&self) -> Vote {
        self.vote
    }
}

impl Committee {
    pub(crate) fn new(network: Arc<Network>, me: NodeId) -> Self {
        let subnet = network.subnet(me.subnet).expect("the identity belongs to the network");
        Self {
            subnet_id: me.subnet,
            me: me.index,
            peers: subnet.everyone().without(me.index),
            size: subnet.members.len(),
            faults: subnet.faults(),
            quorum: if Failpoint::LoweredQuorum.is_set() { subnet.faults() + 1 } else { subnet.quorum() },
            network,
        }
    }

    pub fn subnet(&self) -> &Subnet {
        &self.network.subnets[usize::from(self.subnet_id.0)]
    }

    pub fn epoch(&self) -> Epoch {
        self.subnet().epoch
    }

    pub fn quorum(&self) -> usize {
        self.quorum
    }

    pub(crate) fn network(&self) -> NetworkId {
        self.network.id
    }

    pub fn check_vote(&self, voter: NodeIndex, vote: Vote) -> Option<CheckedVote> {
        self.check_votes(vote.ballot, &[(voter, vote.signature)]).pop()
    }

    /// Checks the signatures as one batch, and returns those that are good.
    pub fn check_votes(&self, ballot: Ballot, signatures: &[(NodeIndex, Signature)]) -> Vec<CheckedVote> {
        let message = ballot.message(self.network.id, self.subnet_id, self.epoch());
        let (mut batch, mut votes) = (SignatureBatch::new(), Vec::new());
        for &(voter, signature) in signatures {
            if let Some(member) = self.subnet().member(voter) {
                batch.push_known(member.voting, NAMESPACE, &message, signature);
                votes.push(CheckedVote { voter, vote: Vote { ballot, signature } });
            }
        }
        let forged = batch.forged();
        let good = votes.into_iter().enumerate().filter(|(position, _)| !forged.contains(position));
        good.map(|(_, vote)| vote).collect()
    }

    /// The best quorum that these votes make, if they are on one ballot and enough different nodes cast them.
    pub fn combine(&self, votes: &[CheckedVote]) -> Option<(Quorum, Proof)> {
        let ballot = votes.first()?.vote.ballot;
        let votes = votes.get(..self.useful_votes(ballot.step, votes.len()))?;
        let voters: NodeSet = votes.iter().filter(|it| it.vote.ballot == ballot).map(|it| it.voter).collect();
        let mut signatures: Vec<_> = votes.iter().map(|it| (it.voter, it.vote.signature)).collect();
        signatures.sort();
        let quorum = Quorum { ballot, signatures };
        let proof = Proof::of_quorum(quorum.settles(self.size));
        (voters.len() == votes.len()).then_some((quorum, proof))
    }

    /// How many votes go into a quorum at this step, if so many are `held`.
    pub fn useful_votes(&self, step: Step, held: usize) -> usize {
        if step == Step::Finalize && held >= self.size { self.size } else { self.quorum }
    }

    /// Checks a quorum that a peer has sent, or that the log holds. Every signature in it must be good.
    pub fn check_quorum(&self, Quorum { ballot, signatures }: &Quorum) -> Option<Proof> {
        if signatures.len() != self.useful_votes(ballot.step, signatures.len()) {
            return None;
        }
        let votes =
            Some(self.check_votes(*ballot, signatures)).filter(|good| good.len() == signatures.len())?;
        Some(self.combine(&votes)?.1)
    }

    /// Rule `epoch.skipped`. Whether the members of an `earlier` epoch have made this block final. That is no proof to sign on.
    pub fn was_final_in(&self, earlier: &Subnet, block: &Block, quorum: &Quorum) -> bool {
        let mut then = self.clone();
        Arc::make_mut(&mut then.network).subnets[usize::from(self.subnet_id.0)] = earlier.clone();
        matches!(then.check_quorum(quorum), Some(Proof::Finalized(proof)) if proof.0.is_of(block))
    }

    /// A certificate shows that its block is final, because honest nodes sign only the headers of final blocks.
    pub fn check_certificate(&self, Certificate { header, signature }: &Certificate) -> Option<Finalized> {
        let Header { height, block, .. } = *header;
        let verifier = Verifier::new(&self.subnet().certifying.key).ok()?;
        let is_genuine = verifier.verify(&header.message(self.network.id), signature);
        is_genuine.then_some(Finalized(Notarized { height, block }))
    }

    /// Rule `signer.next-epoch`. The certificate of an epoch's `last` block makes the next epoch's first block final. Nothing else
    /// proves that block, and every vote of an epoch is for a descendant of it.
    pub fn check_handover(&self, last: &Block, certificate: &Certificate) -> Option<(Block, Finalized)> {
        let first = last.first_of_next_epoch()?;
        self.check_certificate(certificate).filter(|proof| proof.0.is_of(last))?;
        let proof = Finalized(Notarized { height: first.height, block: first.hash() });
        Some((first, proof))
    }
}

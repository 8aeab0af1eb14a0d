//! Rule B1. One threshold signature a round: unique, and unknown until an honest node has released its share.

use tess_crypto::threshold::{Combiner, SecretShare, Share, Shares, Signature};
use tess_crypto::{Hash, sha256};
use tess_protocol::{Height, NodeIndex, NodeSet, encode};

/// What the beacon key signs for a height. This is drand's unchained form, so its verifiers can check it.
pub fn beacon_message(height: Height) -> [u8; 32] {
    sha256(&height.0.to_be_bytes())
}

#[derive(Default)]
pub(crate) struct Beacon {
    shares: Shares,
    own_share: Option<Share>,
    /// Who has offered the whole signature. A check costs a pairing, so each peer gets one.
    offered: NodeSet,
    signature: Option<Signature>,
    shuffle: Vec<NodeIndex>,
}

impl Beacon {
    pub(crate) fn signature(&self) -> Option<Signature> {
        self.signature
    }

    pub(crate) fn own_share(&self) -> Option<Share> {
        self.own_share
    }

    /// The subnet's nodes in this beacon's order; empty until it is known.
    pub(crate) fn shuffle(&self) -> &[NodeIndex] {
        &self.shuffle
    }

    pub(crate) fn add_share(&mut self, from: NodeIndex, share: Share) {
        self.shares.add(from.0.into(), share);
    }

    /// Returns this node's share, unless it has been released before.
    pub(crate) fn release(&mut self, height: Height, me: NodeIndex, secret: &SecretShare) -> Option<Share> {
        if self.own_share.is_some() {
            return None;
        }
        let share = secret.sign(&beacon_message(height));
        self.add_share(me, share);
        self.own_share = Some(share);
        self.own_share
    }

    pub(crate) fn offer(
        &mut self,
        height: Height,
        from: NodeIndex,
        signature: Signature,
        combiner: &Combiner,
    ) {
        let is_worth_checking = self.signature.is_none() && self.offered.insert(from);
        if is_worth_checking && combiner.verifier().verify(&beacon_message(height), &signature) {
            self.signature = Some(signature);
        }
    }

    /// Shuffles `nodes` as soon as the signature can be had. Returns whether that was now.
    pub(crate) fn resolve(&mut self, height: Height, nodes: NodeSet, combiner: &mut Combiner) -> bool {
        if !self.shuffle.is_empty() {
            return false;
        }
        self.signature =
            self.signature.or_else(|| combiner.combine(&beacon_message(height), &mut self.shares));
        let Some(signature) = self.signature else { return false };
        self.shuffle = nodes.iter().collect();
        self.shuffle.sort_by_cached_key(|node| Hash::of(&encode(&(b"tess/rank", signature, node))));
        true
    }
}

//! Turns shares into the subnet's threshold signatures, on headers and on draws alike.

use tess_crypto::threshold::{self, Combiner, Shares, Signature};
use tess_peers::PeerHealth;
use tess_protocol::{NodeIndex, NodeSet, Subnet, Time};

/// Combines and checks signatures, and keeps liars from making that dear.
pub(crate) struct ShareCombiner {
    combiner: Combiner,
    threshold: usize,
    /// Who has sent a bad share or a false certificate lately. That is proof of a fault, so it is kept apart from the
    /// replica's record of timeouts: passing over a peer that was only late would hold up certificates.
    forgers: PeerHealth,
    forgeries: u64,
}

impl ShareCombiner {
    pub(crate) fn new(subnet: &Subnet) -> Result<Self, threshold::Error> {
        Ok(Self {
            combiner: Combiner::new(&subnet.certifying)?,
            threshold: subnet.certifying.threshold,
            forgers: PeerHealth::default(),
            forgeries: 0,
        })
    }

    /// How many bad shares and false certificates have each cost a pairing.
    pub(crate) fn forgeries(&self) -> u64 {
        self.forgeries
    }

    /// A forger's share costs a pairing of its own, and the honest shares are enough without it. So it is looked at
    /// only once the signature `is_overdue`, in case the forger has been repaired and others are down.
    pub(crate) fn combine(&mut self, now: Time, shares: &mut Shares, is_overdue: bool) -> Option<Signature> {
        let forgers = self.forgers.suspects(now);
        let is_forger = |member: usize| forgers.contains(NodeIndex(member as u8));
        if !is_overdue && shares.members().filter(|member| !is_forger(*member)).count() < self.threshold {
            return None;
        }
        let signature =
            self.combiner.combine_unanimous(shares).or_else(|| self.combiner.combine(shares, is_forger));
        for member in shares.take_forgers() {
            self.blame(now, NodeSet::only(NodeIndex(member as u8)));
        }
        signature
    }

    /// Checks a whole signature that these peers sent. One that only forgers sent is not worth a pairing.
    pub(crate) fn verify(&mut self, now: Time, from: NodeSet, message: &[u8], signature: &Signature) -> bool {
        if from.minus(self.forgers.suspects(now)).is_empty() {
            return false;
        }
        let is_true = self.combiner.verifier().verify(message, signature);
        if !is_true {
            self.blame(now, from);
        }
        is_true
    }

    fn blame(&mut self, now: Time, forgers: NodeSet) {
        self.forgeries += 1;
        forgers.iter().for_each(|forger| self.forgers.failed(now, forger));
    }
}

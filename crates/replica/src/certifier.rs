//! Turns the replicas' shares on a header into a certificate, and their signatures into an endorsement.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_crypto::SecretKey;
use tess_crypto::threshold::{self, Combiner, SecretShare, Share, Shares, Signature};
use tess_protocol::{
    Certificate, Endorsement, Header, Height, Identity, NetworkId, NodeIndex, NodeSet, Subnet, Time,
};

use crate::outbox::Outbox;
use crate::{HeaderShare, PeerMessage, endorsements};

/// How many executed heights may wait for a certificate. Older ones are certified through their successors.
pub(crate) const UNCERTIFIED_MAX: usize = 48;
/// Shares are kept for heights up to this far above the executed one.
const AHEAD_MAX: u64 = 256;
/// With more than this waiting the replica is catching up, and combines only the newest.
const COMBINED_AT_ONCE_MAX: usize = 4;
/// A certificate normally follows execution within a height or two.
const UNCERTIFIED_TOLERATED: u64 = 4;
const CERTIFICATES_KEPT: usize = 1024;
const RESEND: Duration = Duration::from_millis(400);

pub(crate) struct Certifier {
    network: NetworkId,
    me: NodeIndex,
    subnet: Subnet,
    quorum: usize,
    secret: SecretShare,
    voting: SecretKey,
    combiner: Combiner,
    executed: Height,
    /// This replica's own headers that have no certificate yet.
    uncertified: BTreeMap<Height, Header>,
    tallies: BTreeMap<Height, Tally>,
    /// The newest height that each node says it has executed.
    reached: Vec<Height>,
    reached_by_quorum: Height,
    certificates: VecDeque<Certificate>,
    own_share: Option<HeaderShare>,
    resend_at: Time,
}

#[derive(Default)]
struct Tally {
    signers: NodeSet,
    shares: BTreeMap<Header, Shares>,
    /// Unchecked, in the order they came.
    signatures: Vec<(NodeIndex, tess_crypto::Signature)>,
    /// Whole certificates, yet to be checked, and everyone who has sent one.
    offered: Vec<Certificate>,
    offered_by: NodeSet,
}

pub(crate) enum Finding {
    /// Without an endorsement only if the certificate was fetched whole.
    Certified(Certificate, Option<Endorsement>),
    /// The subnet certified another header than this replica's own, or more nodes signed one than can lie.
    Diverged { ours: Header, theirs: Header },
}

impl Certifier {
    pub(crate) fn new(subnet: &Subnet, identity: &Identity) -> Result<Self, threshold::Error> {
        Ok(Self {
            network: identity.network,
            me: identity.node.index,
            subnet: subnet.clone(),
            quorum: subnet.quorum(),
            voting: identity.voting.clone(),
            secret: identity.certifying.clone(),
            combiner: Combiner::new(&subnet.certifying)?,
            executed: Height::GENESIS,
            uncertified: BTreeMap::new(),
            tallies: BTreeMap::new(),
            reached: vec![Height::GENESIS; subnet.members.len()],
            reached_by_quorum: Height::GENESIS,
            certificates: VecDeque::new(),
            own_share: None,
            resend_at: Time::NEVER,
        })
    }

    /// Goes on from a state that this replica did not execute.
    pub(crate) fn restart_from(&mut self, certificate: Option<Certificate>) {
        self.executed = certificate.map_or(Height::GENESIS, |certificate| certificate.header.height);
        self.uncertified.clear();
        self.tallies.retain(|height, _| *height > self.executed);
        self.certificates = certificate.into_iter().collect();
        self.own_share = None;
    }

    pub(crate) fn faults(&self) -> usize {
        self.reached.len() - self.quorum
    }

    pub(crate) fn newest(&self) -> Option<&Certificate> {
        self.certificates.back()
    }

    pub(crate) fn height(&self) -> Height {
        self.newest().map_or(Height::GENESIS, |certificate| certificate.header.height)
    }

    pub(crate) fn at(&self, height: Height) -> Option<&Certificate> {
        let found = self.certificates.binary_search_by_key(&height, |certificate| certificate.header.height);
        self.certificates.get(found.ok()?)
    }

    /// The height that a quorum says it has executed. Liars cannot push it past what an honest node has done.
    pub(crate) fn frontier(&self) -> Height {
        self.reached_by_quorum.max(self.height())
    }

    /// Rule H4. Liars can say that they keep up and so hide slow honest nodes, but cannot say it with a certificate.
    pub(crate) fn lag_behind(&self, finalized: Height) -> u64 {
        let uncertified = self.executed.above(self.height().plus(UNCERTIFIED_TOLERATED));
        finalized.above(self.frontier()).max(uncertified)
    }

    pub(crate) fn verifies(&self, certificate: &Certificate) -> bool {
        self.combiner.verifier().verify(&certificate.header.message(self.network), &certificate.signature)
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Share {
        self.secret.sign(message)
    }

    pub(crate) fn combine(&mut self, message: &[u8], shares: &mut Shares) -> Option<Signature> {
        self.combiner.combine(message, shares)
    }

    /// Rule H1. Sign the header of every block executed, unless the subnet is long past it.
    pub(crate) fn executed(&mut self, now: Time, header: Header, out: &mut Outbox) {
        self.executed = header.height;
        self.uncertified.insert(header.height, header);
        if self.uncertified.len() > UNCERTIFIED_MAX {
            self.uncertified.pop_first();
            self.tallies.retain(|height, _| *height >= header.height.minus(UNCERTIFIED_MAX as u64));
        }
        if self.frontier().above(header.height) < UNCERTIFIED_MAX as u64 {
            let signature = endorsements::sign(&self.voting, self.network, &header);
            let share = HeaderShare { header, share: self.sign(&header.message(self.network)), signature };
            self.receive_share(self.me, share);
            out.broadcast(PeerMessage::HeaderShare(share));
            self.own_share = Some(share);
            self.resend_at = now + RESEND;
        }
    }

    pub(crate) fn receive_share(&mut self, from: NodeIndex, signed: HeaderShare) {
        let HeaderShare { header, share, signature } = signed;
        self.reached[usize::from(from.0)] = header.height;
        self.reached_by_quorum = *self.reached.clone().select_nth_unstable(self.faults()).1;
        if let Some(tally) = self.tally(header.height)
            && tally.signers.insert(from)
        {
            tally.shares.entry(header).or_default().add(from.0.into(), share);
            tally.signatures.push((from, signature));
        }
    }

    pub(crate) fn receive_certificate(&mut self, from: NodeIndex, certificate: Certificate) {
        if self.uncertified.contains_key(&certificate.header.height)
            && let Some(tally) = self.tally(certificate.header.height)
            && tally.offered_by.insert(from)
        {
            tally.offered.push(certificate);
        }
    }

    fn tally(&mut self, height: Height) -> Option<&mut Tally> {
        let lowest = self.height().max(self.executed.minus(UNCERTIFIED_MAX as u64)).next();
        (lowest..=self.executed.plus(AHEAD_MAX))
            .contains(&height)
            .then(|| self.tallies.entry(height).or_default())
    }

    pub(crate) fn poll(&mut self, now: Time, out: &mut Outbox) -> Vec<Finding> {
        let is_ripe = |tally: &Tally| tally.signers.len() >= self.quorum || !tally.offered.is_empty();
        let ripe =
            self.uncertified.values().filter(|header| self.tallies.get(&header.height).is_some_and(is_ripe));
        let ripe: Vec<Header> = ripe.copied().collect();
        let findings = if ripe.len() > COMBINED_AT_ONCE_MAX {
            ripe.into_iter().rev().find_map(|header| self.certify(header)).into_iter().collect()
        } else {
            ripe.into_iter().filter_map(|header| self.certify(header)).collect()
        };

        if now >= self.deadline()
            && let Some(share) = self.own_share
        {
            out.broadcast(PeerMessage::HeaderShare(share));
            out.broadcast(PeerMessage::FetchCertificate(share.header.height));
            self.resend_at = now + RESEND;
        }
        findings
    }

    /// Rule H2. A certificate is believed over this replica's own execution. So are f + 1 peers, since with a bare
    /// quorum up there will be no certificate until this replica is put right.
    fn certify(&mut self, ours: Header) -> Option<Finding> {
        let mut tally = self.tallies.remove(&ours.height)?;
        let combined = tally.shares.iter_mut().find_map(|(header, shares)| {
            let signature = self.combiner.combine(&header.message(self.network), shares)?;
            Some(Certificate { header: *header, signature })
        });
        let Some(certificate) =
            combined.or_else(|| tally.offered.drain(..).find(|offer| self.verifies(offer)))
        else {
            let faults = self.faults();
            let rival =
                tally.shares.iter().find(|(header, shares)| **header != ours && shares.len() > faults);
            let finding = rival.map(|(theirs, _)| Finding::Diverged { ours, theirs: *theirs });
            self.tallies.insert(ours.height, tally);
            return finding;
        };
        if certificate.header != ours {
            return Some(Finding::Diverged { ours, theirs: certificate.header });
        }

        self.uncertified.retain(|height, _| *height > ours.height);
        self.tallies = self.tallies.split_off(&ours.height);
        if self.certificates.len() == CERTIFICATES_KEPT {
            self.certificates.pop_front();
        }
        self.certificates.push_back(certificate);
        Some(Finding::Certified(
            certificate,
            endorsements::gather(self.network, &self.subnet, ours, tally.signatures),
        ))
    }

    pub(crate) fn deadline(&self) -> Time {
        let waiting = self.own_share.is_some_and(|share| share.header.height > self.height());
        if waiting { self.resend_at } else { Time::NEVER }
    }
}

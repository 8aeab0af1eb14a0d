//! Rule `hints.shares`. A busy pool makes each certificate from the replicas' shares, a trip before any replica could send it.
//!
//! The replica that has the pool's calls proves their outcomes as soon as it has executed them, and once more with the
//! certificate. So whatever is lost, late or false here costs only that trip. See journal/hints.md.
//!
//! The pool makes a certificate from the first n - f shares, and checks it like any other. For 30 s it
//! ignores the shares of a replica that has sent a bad one.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tess_crypto::threshold::{Share, Shares};
use tess_protocol::{Header, Height, NodeIndex, NodeSet, Proof, Time};

use super::Dispatcher;

/// Shares and witnesses are kept for so many heights above the newest certificate.
const HEIGHTS_AHEAD_MAX: u64 = 4;
/// A bad share costs a pairing for every share of its height, so its sender's are ignored for this long.
const FORGER_IGNORED_FOR: Duration = Duration::from_secs(30);

/// The shares and witnesses that wait for one another.
#[derive(Default)]
pub(super) struct EarlyOutcomes {
    heights: BTreeMap<Height, Uncertified>,
    ignored_until: BTreeMap<NodeIndex, Time>,
    /// The newest height for which a quorum has sent shares, good or bad. So f + 1 honest replicas have executed it.
    pub(super) signed: Height,
}

/// Each replica's first share and first witness of one height.
#[derive(Default)]
struct Uncertified {
    shares: BTreeMap<Header, Shares>,
    signers: NodeSet,
    witnesses: BTreeMap<NodeIndex, (Header, Bytes)>,
}

impl Dispatcher {
    pub(super) fn add_share(&mut self, now: Time, from: NodeIndex, header: Header, share: Share) {
        let (network, quorum) = (self.verifier.network().id, self.sources.count - self.sources.faults);
        if self.early.ignored_until.get(&from).is_none_or(|until| *until <= now)
            && let Some(Uncertified { shares, signers, .. }) = self.uncertified(&header)
            && signers.insert(from)
        {
            let shares = shares.entry(header).or_insert_with(|| Shares::new(&header.message(network)));
            shares.add(from.0.into(), share);
            if signers.len() >= quorum {
                self.early.signed = self.early.signed.max(header.height);
            }
        }
    }

    pub(super) fn add_witness(&mut self, from: NodeIndex, header: Header, witness: Bytes) {
        if let Some(uncertified) = self.uncertified(&header) {
            uncertified.witnesses.entry(from).or_insert((header, witness));
        }
    }

    /// The newest certified height is among them, since a witness may come after another's shares were enough.
    fn uncertified(&mut self, header: &Header) -> Option<&mut Uncertified> {
        let (newest, heights) = (self.freshest.0, &mut self.early.heights);
        while let Some(entry) = heights.first_entry().filter(|entry| *entry.key() < newest) {
            entry.remove();
        }
        let is_near = (newest..=newest.plus(HEIGHTS_AHEAD_MAX)).contains(&header.height);
        (is_near && header.subnet == self.subnet).then(|| heights.entry(header.height).or_default())
    }

    /// Takes out the witnesses of `header`, each with its sender, if it can now be certified.
    pub(super) fn take_certified(&mut self, now: Time, header: Header) -> Vec<(NodeIndex, Proof)> {
        let EarlyOutcomes { heights, ignored_until, .. } = &mut self.early;
        let Some(Uncertified { shares, witnesses, .. }) = heights.get_mut(&header.height) else {
            return Vec::new();
        };
        let is_needed = witnesses.values().any(|(of, _)| *of == header);
        let Some(shares) = shares.get_mut(&header).filter(|_| is_needed) else { return Vec::new() };
        let certificate = self.verifier.combine(header, shares);
        let forgers = shares.take_forgers().into_iter().map(|member| NodeIndex(member as u8));
        ignored_until.extend(forgers.map(|forger| (forger, now + FORGER_IGNORED_FOR)));
        let Some(certificate) = certificate else { return Vec::new() };
        let certified = witnesses.extract_if(.., |_, (of, _)| *of == header);
        certified.map(|(from, (_, witness))| (from, Proof { certificate, witness })).collect()
    }
}

//! A design that is switched off: a node that trails signs the header that all the rest of a quorum have signed, before executing its block.
//!
//! With f nodes down and one at a quarter of its speed, the subnet then goes at the others' speed: holds on cold state took 0.6 s and not 7.
//! It is off because a wrong root then needs one wrong node fewer: n - f - 1, of which f may be liars. [`Failpoint::SignsUnexecuted`](tess_failpoints::Failpoint) turns it on, so it is in no release
//! build. It could be turned on only where f honest nodes never compute the same wrong root. See journal/slow-machine.md.

use std::collections::BTreeMap;

use tess_protocol::{Header, Height, NodeIndex};

use super::Replica;
use crate::certification::certifier::UNCERTIFIED_MAX;

/// The first header that each peer has signed at each height that this replica has yet to execute.
#[derive(Default)]
pub(super) struct PeersHeaders(BTreeMap<Height, BTreeMap<NodeIndex, Header>>);

impl Replica {
    pub(super) fn note_peers_header(&mut self, from: NodeIndex, header: Header) {
        if header.height.0.abs_diff(self.consensus.finalized().0) <= UNCERTIFIED_MAX as u64 {
            self.peers_headers.0.entry(header.height).or_default().entry(from).or_insert(header);
        }
    }

    pub(super) fn sign_peers_headers(&mut self) {
        let (finalized, quorum) = (self.consensus.finalized(), self.directory.subnet().quorum());
        let passed = self.store.executed_height().max(finalized.minus(UNCERTIFIED_MAX as u64));
        self.peers_headers.0.retain(|height, signed| {
            let is_agreed =
                |header: &&Header| signed.values().filter(|it| it == header).count() + 1 >= quorum;
            let agreed = signed.values().find(is_agreed).filter(|_| *height > passed);
            let Some((header, proof)) = agreed.zip(self.consensus.proof_of_finality(*height)) else {
                return *height > passed;
            };
            let sign = |shares: &_| self.consensus.signer().sign_header(header, proof, shares);
            self.certifier.sign_unexecuted(*header, sign, &mut self.out);
            false
        });
    }
}

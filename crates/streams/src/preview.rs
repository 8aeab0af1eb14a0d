//! **`streams.preview`.** A maker about to make its block collects the newest endorsement itself.
//!
//! An endorsement takes one trip to form at the source and another to reach the maker. Signatures that are sent straight
//! to the maker take one. This only adds to what credit brings, so whatever is lost or false here costs only that trip.
//!
//! Two rounds ahead, a maker asks for *previews* of the blocks that the source will execute between two trips
//! and one trip before its own block is due. It adds a margin that follows the deviation of its round trip.
//! Its partner passes that request on to its peers with its next vote. Each node sends its signature on such
//! a block straight to the maker, and the partner sends the block's slices too. The maker joins n - f
//! signatures into an endorsement.
//!
//! Previews use no credit, and nobody is blamed for them, since the same slices follow under
//! `streams.credit`. They cost each node about half a write a round for each stream. So a maker asks for none
//! while over 8 streams are busy, or while the pace is over 80 ms or under a round trip.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tess_crypto::Signature;
use tess_failpoints::probe;
use tess_protocol::{
    CertifiedSlice, Endorsement, Epoch, Header, NetworkId, NodeId, NodeIndex, NodeSet, Subnet, SubnetId, Time,
};
use tess_routing::{SliceSpan, StreamHead};

use crate::endorsement::Tally;
use crate::link::Held;
use crate::proof::Purpose;
use crate::{PreviewWindow, ProofJob, StreamMessage};

/// A larger witness takes too long on a slow link to gain a trip, and is sent twice.
const PREVIEW_BYTES_MAX: usize = 32 << 10;
/// How many requests a node passes on with one vote, and keeps from one peer. It is seldom the partner of more makers at once.
const RELAYED_MAX: usize = 4;

/// The source's end. It answers for each block once, so a liar gets a stream's slices at most once more.
#[derive(Default)]
pub(crate) struct PreviewSender {
    /// How many slices each stream had after the last executed block.
    sent: BTreeMap<SubnetId, u64>,
    /// The makers that have asked this node, and so get its witness as well as its signature. Each has two requests at most, for two turns in a row.
    askers: Vec<Asker>,
    /// The makers that have asked each peer.
    relayed: BTreeMap<NodeIndex, Vec<(NodeId, Range<Time>)>>,
    pub(crate) jobs: Vec<ProofJob>,
}

struct Asker {
    maker: NodeId,
    window: Range<Time>,
    is_relayed: bool,
}

impl PreviewSender {
    pub(crate) fn requested(&mut self, now: Time, from: NodeId, window: PreviewWindow) {
        self.askers.retain(|asker| now < asker.window.end);
        if self.askers.iter().filter(|asker| asker.maker == from).count() < 2 {
            self.askers.push(Asker { maker: from, window: window.after(now), is_relayed: false });
        }
    }

    pub(crate) fn relayed(&mut self, now: Time, peer: NodeIndex, maker: NodeId, window: PreviewWindow) {
        let makers = self.relayed.entry(peer).or_default();
        makers.retain(|(_, window)| now < window.end);
        if makers.len() < RELAYED_MAX {
            makers.push((maker, window.after(now)));
        }
    }

    pub(crate) fn take_relays(&mut self, arrival: Time) -> Vec<StreamMessage> {
        let relay = |asker: &mut Asker| {
            let is_new = !std::mem::replace(&mut asker.is_relayed, true);
            let window = PreviewWindow::new(asker.window.clone(), arrival).filter(|_| is_new)?;
            Some(StreamMessage::PreviewRequestOf(asker.maker, window))
        };
        self.askers.iter_mut().filter_map(relay).take(RELAYED_MAX).collect()
    }

    /// Returns the signatures to send, and adds a job for each stream whose new slices someone wants.
    pub(crate) fn executed(
        &mut self,
        now: Time,
        (header, epoch): (Header, Epoch),
        signature: Option<Signature>,
        heads: &[(SubnetId, StreamHead)],
    ) -> Vec<(NodeId, StreamMessage)> {
        self.askers.retain(|asker| now < asker.window.end);
        let mut messages = Vec::new();
        for &(subnet, head) in heads {
            let before = self.sent.insert(subnet, head.sent).unwrap_or(head.sent);
            let Some(signature) = signature.filter(|_| before < head.sent) else { continue };
            let if_due = |maker: &NodeId, window: &Range<Time>| {
                (maker.subnet == subnet && window.contains(&now)).then_some(maker.index)
            };
            let nodes: NodeSet = self.askers.iter().filter_map(|it| if_due(&it.maker, &it.window)).collect();
            let of_peers =
                self.relayed.values().flatten().filter_map(|(maker, window)| if_due(maker, window));
            for index in nodes.union(of_peers.collect()).iter() {
                messages.push((NodeId { subnet, index }, StreamMessage::Signature(header, signature)));
            }
            if !nodes.is_empty() {
                let unsigned = Endorsement { header, epoch, signers: NodeSet::EMPTY, signatures: Vec::new() };
                self.jobs.push(ProofJob {
                    subnet,
                    purpose: Purpose::Preview(nodes),
                    slices: before..head.sent,
                    acknowledges: head.received,
                    credit: 1,
                    endorsement: Arc::new(unsigned),
                });
            }
        }
        messages
    }
}

/// The messages for the result of a preview's job.
pub(crate) fn previews(
    subnet: SubnetId,
    nodes: NodeSet,
    unsigned: &[CertifiedSlice],
) -> Vec<(NodeId, StreamMessage)> {
    let Some(slice) = unsigned.first().filter(|slice| slice.size() <= PREVIEW_BYTES_MAX) else {
        return Vec::new();
    };
    nodes.iter().map(|index| (NodeId { subnet, index }, StreamMessage::Preview(slice.clone()))).collect()
}

/// The maker's end, for one source and one turn. It holds only each node's latest word.
#[derive(Default)]
pub(crate) struct Previews {
    signatures: BTreeMap<NodeIndex, (Header, Signature)>,
    witnesses: BTreeMap<NodeIndex, (SliceSpan, CertifiedSlice)>,
}

impl Previews {
    pub(crate) fn signed(&mut self, from: NodeIndex, header: Header, signature: Signature) {
        self.signatures.insert(from, (header, signature));
    }

    pub(crate) fn shown(&mut self, from: NodeId, slice: CertifiedSlice, here: SubnetId) {
        let span = (slice.size() <= PREVIEW_BYTES_MAX).then(|| tess_routing::inspect(&slice, here).ok());
        if let Some(span) = span.flatten().filter(|span| span.source == from.subnet) {
            self.witnesses.insert(from.index, (span, slice));
        }
    }

    /// Endorses the witness that `from` has shown, if it `is_useful` and a quorum has signed its header.
    pub(crate) fn complete(
        &mut self,
        from: NodeIndex,
        is_useful: impl Fn(&SliceSpan) -> bool,
        network: NetworkId,
        source: &Subnet,
    ) -> Option<Held> {
        let (span, slice) = self.witnesses.remove(&from).filter(|(span, _)| is_useful(span))?;
        let signatures =
            self.signatures.iter().map(|(signer, (header, signature))| (*signer, *header, *signature));
        tracing::debug!(height = %slice.endorsement.header.height, signatures = signatures.len(), "a preview is of use");
        let endorsement =
            Tally::of(signatures.collect()).endorse(network, source, slice.endorsement.header)?;
        probe!("streams: a maker endorses a preview");
        Some(Held { span, slice: CertifiedSlice { endorsement, ..slice }, is_verified: true })
    }
}

//! Keeps a subnet that was restored from a backup from reusing the numbers of slices that it has forgotten (rule `slices.stamps`).
//!
//! The peer would take the new slices for ones that it has had, and acknowledge them. So each slice bears a stamp, and the stamp
//! of the slice before it. A subnet takes only a slice that follows the last that it took, and frees only what the peer has truly taken.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::threshold::Verifier;
use tess_protocol::{Certificate, Network, Proof, SubnetId, Time, TimeGaps, decode, encode, keys};
use tess_state::Witness;

use crate::bounds::{REALIGNING_MAX, ROW_BYTE_GAS};
use crate::layout::{self, Rows, numbered};
use crate::{BlockContext, StreamHead};

/// Begins a slice that has stamps. A slice from before there were any begins with its subnet's number, which is lower.
const STAMPED: [u8; 2] = [0xff; 2];

/// A stamp is the block time at which a slice was made, raised if need be to be above the stamp before. 0 is no stamp.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Stamps {
    pub(crate) previous: Time,
    pub(crate) own: Time,
}

impl Stamps {
    /// Returns a slice's stamps and its messages.
    pub fn split(slice: &[u8]) -> (Self, &[u8]) {
        let stamped = || {
            let mut rest = slice.strip_prefix(&STAMPED)?;
            Some((Self::deserialize(&mut rest).ok()?, rest))
        };
        stamped().unwrap_or((Self::default(), slice))
    }

    pub(crate) fn join(self, messages: &[u8]) -> Vec<u8> {
        [&STAMPED[..], &encode(&self), messages].concat()
    }

    /// Whether the slice comes next for a subnet with this head, as far as stamps can tell.
    pub(crate) fn follows(self, head: &StreamHead) -> bool {
        head.received_stamp == Time::default() || head.received_stamp == self.previous
    }
}

/// The head of `peer`'s streams with `here`, and the gaps in what it has taken, if the proof is `peer`'s own and shows them or their absence.
fn proven_head(
    network: &Network,
    peer: SubnetId,
    here: SubnetId,
    proof: &Proof,
) -> Option<(StreamHead, TimeGaps)> {
    let witness = certified_witness(network, proof).filter(|_| proof.certificate.header.subnet == peer)?;
    let head = witness.get(&layout::stream_head(here)).ok()?.map(decode).transpose().ok()?;
    let gaps = witness.get(&keys::stamp_gaps(here)).ok()?.map(decode).transpose().ok()?;
    Some((head.unwrap_or_default(), gaps.unwrap_or_default()))
}

/// The proof's witness, if it is of a state that the subnet in its header has certified. This costs a pairing.
pub fn certified_witness<'a>(network: &Network, proof: &'a Proof) -> Option<Witness<'a>> {
    let Certificate { header, signature } = proof.certificate;
    let verifier = Verifier::new(&network.subnet(header.subnet)?.certifying.key).ok()?;
    if !verifier.verify(&header.message(network.id), &signature) {
        return None;
    }
    Witness::parse(&proof.witness).ok().filter(|witness| witness.root() == header.root)
}

impl BlockContext {
    /// Whether `theirs`, the peer's head, acknowledges a slice that this subnet does not remember having sent.
    pub(crate) fn has_forgotten(&mut self, peer: SubnetId, ours: &StreamHead, theirs: &StreamHead) -> bool {
        theirs.received > ours.acknowledged
            && self.stamp_of(peer, theirs.received - 1) != Some(theirs.received_stamp)
    }

    /// To be called with each slice that is taken. If the peer later goes back to a disk of another history, the stamp of the last slice
    /// does not show where the two parted. But that history's own slices are dated within a gap, since two chains never grow at once.
    pub(crate) fn note_gap(&mut self, peer: SubnetId, Stamps { previous, own }: Stamps) {
        if TimeGaps::is_gap(previous, own) {
            let mut gaps: TimeGaps = self.state.read(&keys::stamp_gaps(peer)).unwrap_or_default();
            gaps.push(previous, own);
            let row = encode(&gaps);
            self.meter.gas_used += row.len() as u64 * ROW_BYTE_GAS;
            self.state.put(&keys::stamp_gaps(peer), &row);
        }
    }

    /// Rule `realign.proof`. The operator's first step after a restore.
    pub fn begin_realigning(&mut self, peer: SubnetId) {
        self.router.counters.liveness.entry(peer).or_default().realigning_since = self.time();
    }

    /// Rule `realign.proof`. The second step. A genuine head may still be from a time that the peer has since lost, so it must be
    /// no older than the first step. The error's words are certified.
    pub fn finish_realigning(
        &mut self,
        network: &Network,
        peer: SubnetId,
        proof: &Proof,
    ) -> Result<bool, &'static str> {
        let liveness = self.router.counters.liveness.get_mut(&peer);
        let since = liveness
            .map(|liveness| std::mem::take(&mut liveness.realigning_since))
            .filter(|since| *since != Time::default() && self.time().since(*since) <= REALIGNING_MAX)
            .ok_or("`realign` must first be called without a proof, at most a minute earlier")?;
        let (head, gaps) = proven_head(network, peer, self.router.here, proof)
            .ok_or("that is no proof of the peer's head of the stream")?;
        if proof.certificate.header.time < since {
            return Err("the proof is older than the first call of `realign`");
        }
        Ok(self.realign(peer, &head, &gaps))
    }

    /// Goes on with both streams from where the peer has them, and returns whether
    /// either had to move. Any head that the peer has had leaves streams that are in line as they are.
    pub fn realign(&mut self, peer: SubnetId, theirs: &StreamHead, gaps: &TimeGaps) -> bool {
        if self.router.destination(peer) == self.router.here {
            return false;
        }
        let before = self.router.streams.get(&peer).copied().unwrap_or_default();
        let mut head = before;
        if self.has_forgotten(peer, &head, theirs) {
            self.renumber(peer, &mut head, theirs, gaps);
        }
        // The peer has freed these, so this subnet took them in the time that it has lost.
        if theirs.acknowledged > head.received {
            // The peer may lose this head in a restore of its own. The stamp then keeps its new slices from passing for these.
            let stamp = if theirs.acknowledged == theirs.sent {
                theirs.sent_stamp
            } else {
                theirs.acknowledged_stamp
            };
            (head.received, head.received_stamp) = (theirs.acknowledged, stamp);
        }
        if head != before {
            self.router.streams.insert(peer, head);
            self.streams.outboxes.entry(peer).or_default();
            self.note_realignment(
                self.time().max(Time(self.router.write_off.realigned_at.0.saturating_add(1))),
            );
        }
        head != before
    }

    /// Frees the slices that the peer has taken, and moves the others to follow its last.
    fn renumber(&mut self, peer: SubnetId, head: &mut StreamHead, theirs: &StreamHead, gaps: &TimeGaps) {
        let is_new = |number: &u64| {
            self.stamp_of(peer, *number)
                .is_some_and(|stamp| stamp > theirs.received_stamp || gaps.contains(stamp))
        };
        let first_new = (head.acknowledged..head.sent).find(is_new).unwrap_or(head.sent);
        // Only a false head leaves the count no room to grow.
        if theirs.received >= u64::MAX / 2 {
            return;
        }
        self.free_slices(peer, first_new);
        let moved = |number: u64| number - first_new + theirs.received;
        let mut numbers = Vec::from_iter(first_new..head.sent);
        // No slice may land on one that has yet to move.
        if theirs.received > first_new {
            numbers.reverse();
        }
        for number in numbers {
            for table in [layout::slices(peer), layout::slice_bytes(peer)] {
                let key = numbered(table.clone(), number);
                let Some(row) = self.state.get(&key).map(<[u8]>::to_vec) else { continue };
                self.meter.gas_used += row.len() as u64 * ROW_BYTE_GAS;
                self.state.delete(&key);
                self.state.put(&numbered(table, moved(number)), &row);
            }
        }
        let first = numbered(layout::slices(peer), theirs.received);
        if let Some((stamps, messages)) = self.state.get(&first).map(Stamps::split) {
            let slice = Stamps { previous: theirs.received_stamp, ..stamps }.join(messages);
            self.state.put(&first, &slice);
        } else {
            head.sent_stamp = theirs.received_stamp;
        }
        (head.sent, head.acknowledged) = (moved(head.sent), theirs.received);
        head.acknowledged_stamp = theirs.received_stamp;
    }

    /// `None` if there is no such slice.
    fn stamp_of(&mut self, peer: SubnetId, number: u64) -> Option<Time> {
        self.state.get(&numbered(layout::slices(peer), number)).map(|slice| Stamps::split(slice).0.own)
    }
}

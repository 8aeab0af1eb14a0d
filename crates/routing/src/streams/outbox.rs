//! Takes the peers' slices, and cuts a block's messages into this subnet's own.
//!
//! **`slices.numbered`.** A block's messages for each other subnet become *slices* of at most 64 KiB,
//! numbered from 0 without gaps.
//!
//! **`slices.acknowledged`.** A stream's head says how many slices its subnet has taken, and the peer frees
//! those. An acknowledgement is itself neither queued nor acknowledged, so idle streams fall silent.
//!
//! **`slices.whole`.** A whole slice must decode as calls and answers from the source's cells to this
//! subnet's. If it does not, that one direction stops before it. The state records nothing, so a release that
//! can decode the slice resumes.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_failpoints::Failpoint;
use tess_protocol::limits::SLICE_BYTES_MAX;
use tess_protocol::restore::Delegation;
use tess_protocol::{CertifiedSlice, SubnetId, Time, or_default};
use tess_state::Witness;

use crate::bounds::{LOOKUP_GAS, ROW_BYTE_GAS};
use crate::layout::{self, Rows, numbered};
use crate::streams::certified_slice::Contents;
use crate::streams::lanes::{Lane, SliceBytes};
use crate::streams::liveness::Outage;
use crate::{BlockContext, Body, Message, Stamp, Stamps};

/// The room that a block's first slice for a peer begins with. Growing to that would copy it nine times.
const FIRST_SLICE_BYTES: usize = 8 << 10;

/// How far both streams between this subnet and one peer have got. The first three count slices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StreamHead {
    pub sent: u64,
    /// Of those sent, how many the peer is known to have taken. They have been freed.
    pub acknowledged: u64,
    /// Taken from the peer.
    pub received: u64,
    /// The stamps of the last slice sent and the last taken (rule `slices.stamps`).
    #[borsh(deserialize_with = "or_default")]
    pub sent_stamp: Stamp,
    #[borsh(deserialize_with = "or_default")]
    pub received_stamp: Stamp,
    /// That of the last slice freed.
    #[borsh(deserialize_with = "or_default")]
    pub acknowledged_stamp: Stamp,
    /// Rule `waiting.outage`. Present if this subnet found any other in trouble when it last wrote this head.
    #[borsh(deserialize_with = "or_default")]
    pub outage: Option<Outage>,
    /// The same, from the peer's last head that moved a stream.
    #[borsh(deserialize_with = "or_default")]
    pub peers_outage: Option<Outage>,
    /// Rule `realign.write-off`. The last realignment, of any subnet, that this one has heard of.
    #[borsh(deserialize_with = "or_default")]
    pub realigned_at: Time,
    /// Rule `restore.governors`.
    #[borsh(deserialize_with = "or_default")]
    pub delegation: Option<Delegation>,
}

/// What one block took of a stream, and how many more slices it was shown to have.
#[derive(Default)]
pub(crate) struct Intake {
    bytes: u64,
    slices: u64,
    left: u64,
}

impl Intake {
    /// About how many bytes the block would have taken with room for all.
    pub(crate) fn offered_bytes(&self) -> u64 {
        self.bytes.saturating_add((self.bytes / self.slices.max(1)).saturating_mul(self.left))
    }
}

/// One block's messages for one subnet, encoded end to end and cut into slices (rule `slices.numbered`).
#[derive(Default)]
pub(crate) struct Outbox {
    slices: Vec<(Vec<u8>, SliceBytes)>,
}

impl Outbox {
    /// Makes sure that the block adds a slice, if only an empty one.
    pub(crate) fn begin_slice(&mut self) {
        if self.slices.is_empty() {
            self.slices.push(Default::default());
        }
    }

    /// `write` appends one message. Returns its size.
    pub(crate) fn push(&mut self, lane: Lane, write: impl FnOnce(&mut Vec<u8>)) -> u64 {
        if self.slices.is_empty() {
            self.slices.push((Vec::with_capacity(FIRST_SLICE_BYTES), SliceBytes::new()));
        }
        let (slice, lanes) = self.slices.last_mut().expect("one has been begun");
        let start = slice.len();
        write(slice);
        let bytes = (slice.len() - start) as u64;
        if start > 0 && slice.len() > SLICE_BYTES_MAX {
            let overflow = slice.split_off(start);
            self.slices.push((overflow, [(lane, bytes)].into()));
        } else {
            *lanes.entry(lane).or_default() += bytes;
        }
        bytes
    }
}

impl BlockContext {
    /// The certified slice's endorsement, and its witness's root, must have been checked. It may still be old, out of
    /// order, or meant for another subnet.
    pub fn take_certified_slice(&mut self, certified: &CertifiedSlice) {
        let (source, here) = (certified.endorsement.header.subnet, self.router.here);
        self.meter.gas_used += LOOKUP_GAS;
        if self.router.destination(source) == here {
            return;
        }
        let Ok(witness) = Witness::parse(&certified.witness) else { return };
        let Some(contents) = Contents::of(&witness, here) else { return };

        let before = self.router.streams.get(&source).copied().unwrap_or_default();
        let mut head = before;
        let has_forgotten = self.has_forgotten(source, &head, &contents.head);
        self.hear_witness(source, certified.endorsement.header.time, &contents.head, has_forgotten);
        // Rule `slices.stamps`. Its slices are refused too, since they may answer calls that this subnet no longer knows of.
        if has_forgotten {
            return self.streams.out_of_line.push(source);
        }
        self.note_realignment(contents.head.realigned_at);
        let mut messages = std::mem::take(&mut self.queues.incoming);
        for (number, slice) in contents.slices {
            // Rule `slices.in-order`.
            if number == head.received || (number < head.received && Failpoint::NoDeduplication.is_set()) {
                self.meter.gas_used += slice.len() as u64 * ROW_BYTE_GAS;
                let (stamps, slice) = Stamps::split(slice);
                if number == head.received && !stamps.follows(&head) {
                    self.streams.out_of_line.push(source);
                    break;
                }
                // Rule `slices.whole`.
                if decode_slice(slice, source, here, &mut messages).is_none() {
                    messages.clear();
                    self.streams.undecodable.push((source, number));
                    break;
                }
                if number == head.received {
                    (head.received, head.received_stamp) = (number + 1, stamps.own);
                    self.note_taken(source, stamps.origin);
                    let intake = self.streams.intakes.entry(source).or_default();
                    (intake.bytes, intake.slices) = (intake.bytes + slice.len() as u64, intake.slices + 1);
                    intake.left = contents.head.sent.saturating_sub(head.received);
                }
                messages.retain_mut(|message| self.close_call(source, message));
                self.deliver_all(&mut messages);
            }
        }
        self.queues.incoming = messages;
        // Rule `slices.acknowledged`.
        head.acknowledged = head.acknowledged.max(contents.head.received);
        if head.acknowledged > before.acknowledged {
            head.acknowledged_stamp = contents.head.received_stamp;
            self.free_slices(source, head.acknowledged);
        }
        if head != before {
            self.router.note_heard(source, certified.endorsement.header.time, &head);
            self.router.streams.insert(source, StreamHead { peers_outage: contents.head.outage, ..head });
            self.streams.outboxes.entry(source).or_default();
        }
    }

    pub(crate) fn free_slices(&mut self, peer: SubnetId, end: u64) {
        let slices = layout::slices(peer);
        self.state.delete_range(&slices, &numbered(slices.clone(), end));
        self.open_windows(peer, end);
    }

    pub(crate) fn close_streams(&mut self) {
        self.drain_lanes();
        self.begin_owed_slices();
        self.renew_outdated_heads();
        self.save_open_calls();
        if self.streams.outboxes.is_empty() {
            return;
        }
        let (outage, delegation) = (self.router.own_outage(), self.router.delegation(&mut self.state));
        for (peer, outbox) in std::mem::take(&mut self.streams.outboxes) {
            let head = self.router.streams.entry(peer).or_default();
            (head.outage, head.realigned_at) = (outage, self.router.write_off.realigned_at);
            head.delegation = delegation;
            self.append_slices(peer, outbox);
            self.save_lanes(peer);
        }
    }

    fn append_slices(&mut self, peer: SubnetId, outbox: Outbox) {
        if !outbox.slices.is_empty() {
            self.router.note_sending(peer);
        }
        let head = self.router.streams.entry(peer).or_default();
        for ((slice, lanes), index) in outbox.slices.into_iter().zip(0..) {
            self.state.write(&numbered(layout::slice_bytes(peer), head.sent), &lanes);
            let (own, origin) = self.streams.stamper.stamp(&mut self.state, index);
            let slice = Stamps { previous: head.sent_stamp, own, origin }.join(&slice);
            self.state.put(&numbered(layout::slices(peer), head.sent), &slice);
            (head.sent, head.sent_stamp) = (head.sent + 1, own);
        }
        self.state.write(&layout::stream_head(peer), head);
    }
}

/// The messages that a certified slice shows. Nothing is checked against the state, so a block may take fewer.
pub fn messages_in(certified: &CertifiedSlice, here: SubnetId) -> Vec<Message> {
    let Ok(witness) = Witness::parse(&certified.witness) else { return Vec::new() };
    let slices = Contents::of(&witness, here).into_iter().flat_map(|contents| contents.slices);
    let source = certified.endorsement.header.subnet;
    let decode = |(_, slice)| {
        let mut messages = Vec::new();
        decode_slice(Stamps::split(slice).1, source, here, &mut messages).map(|()| messages)
    };
    slices.filter_map(decode).flatten().collect()
}

/// Appends a slice's messages. It returns `None` if any of its bytes are not a message from `source` to `here`.
fn decode_slice(
    mut slice: &[u8],
    source: SubnetId,
    here: SubnetId,
    messages: &mut Vec<Message>,
) -> Option<()> {
    while !slice.is_empty() {
        let message = Message::deserialize(&mut slice).ok()?;
        let (Body::Call { from, .. } | Body::Answer { from, .. }) = message.body else { return None };
        if from.subnet != source || message.to.subnet != here {
            return None;
        }
        messages.push(message);
    }
    Some(())
}

//! Holds up the streams at both ends, or forges what it carries of them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tess_protocol::{Batch, BatchId, CertifiedSlice, Endorsement, Time, keys};
use tess_replica::{Effect, PeerMessage, StreamMessage};
use tess_state::Witness;

use super::member::Member;
use crate::Streams;

/// Where a slice's own stamp begins: after its tag, and the stamp of the slice before.
const OWN_STAMP_AT: usize = 10;

#[derive(Default)]
pub(super) struct StreamSpoiler {
    /// Slices that are held back, with when each is due.
    delayed: VecDeque<(Time, Effect)>,
    /// The last batch in whose place it has sent a forgery.
    replaced: Option<BatchId>,
}

impl StreamSpoiler {
    /// What becomes of an effect of the honest replica's, if it is to take place now.
    pub(super) fn output(&mut self, member: &mut Member, mut effect: Effect) -> Option<Effect> {
        if let Streams::Forge { under_own_key } = member.strategy.streams
            && let Effect::Send { message: PeerMessage::Batch(batch), .. } = &effect
            && !batch.endorsers().is_empty()
        {
            // A batch may go out in two parts, of which only the first is replaced.
            if self.replaced.replace(batch.id()) != Some(batch.id()) {
                let forged = Arc::new(forge(member, batch, under_own_key));
                member.show(member.everyone(), &forged);
                member.forged_slices = Some(forged);
            }
            return None;
        }
        if let (Streams::Starve { late_ms }, Effect::Send { message, .. }) =
            (member.strategy.streams, &mut effect)
        {
            match message {
                PeerMessage::HeaderShare(share) => share.signature.0[0] ^= 1,
                PeerMessage::Stream(StreamMessage::Slice(_)) => {
                    self.delayed.push_back((member.now + Duration::from_millis(late_ms.into()), effect));
                    return None;
                }
                PeerMessage::Stream(_) => return None,
                _ => {}
            }
        }
        Some(effect)
    }

    pub(super) fn tick(&mut self, member: &mut Member) {
        while let Some((_, slice)) = self.delayed.pop_front_if(|(due, _)| *due <= member.now) {
            member.effects.push(slice);
        }
    }

    pub(super) fn deadline(&self) -> Time {
        self.delayed.front().map_or(Time::NEVER, |(due, _)| *due)
    }
}

fn forge(member: &mut Member, genuine: &Batch, under_own_key: bool) -> Batch {
    let mut slices =
        Vec::from_iter(genuine.parcels().iter().filter_map(|slice| with_false_stamps(member, slice)));
    let (mut endorsers, identity) = (genuine.endorsers().to_vec(), &member.identity);
    if under_own_key {
        endorsers.fill(identity.voting.public());
        for CertifiedSlice { endorsement, .. } in &mut slices {
            let message = Endorsement::message(identity.network, endorsement.epoch, &endorsement.header);
            endorsement.signatures.fill(identity.voting.sign(Endorsement::NAMESPACE, &message));
        }
    }
    Batch::seal_carried(member.unique(), &slices, &endorsers).signed_by(&member.identity)
}

/// The witness matches the header, so only the endorsement can show it to be false.
fn with_false_stamps(member: &Member, genuine: &CertifiedSlice) -> Option<CertifiedSlice> {
    let (mut witness, mut endorsement) = (genuine.witness.to_vec(), genuine.endorsement.clone());
    let (stream, head) = (keys::stream(member.subnet()), keys::stream_head(member.subnet()));
    for (key, slice) in Witness::parse(&genuine.witness).ok()?.entries() {
        if key.starts_with(&stream) && key != head {
            witness[slice.as_ptr().addr() - genuine.witness.as_ptr().addr() + OWN_STAMP_AT] ^= 1;
        }
    }
    endorsement.header.root = Witness::parse(&witness).ok()?.root();
    Some(CertifiedSlice { endorsement, witness: witness.into() })
}

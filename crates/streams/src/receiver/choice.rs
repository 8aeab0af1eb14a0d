//! **`streams.choice`.** Which of the slices that a node holds go into its batch.
//!
//! A maker puts in its block the certified slices that take each stream on from where the chain leaves it, up
//! to its window. It checks their endorsements only then, and cuts each witness down to the head and the
//! slices that the chain lacks and that fit.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tess_protocol::limits::BATCH_PARCELS_MAX;
use tess_protocol::{Batch, BatchId, CertifiedSlice, Height, NodeIndex, SubnetId, Time};
use tess_routing::SliceSpan;

use super::StreamReceiver;
use crate::link::Held;
use crate::progress::Progress;
use crate::verification::are_genuine;
use crate::window::Made;

/// Where a picked slice is held, and the part of it that the block needs.
struct Picked {
    subnet: SubnetId,
    node: NodeIndex,
    position: usize,
    trimmed: (SliceSpan, CertifiedSlice),
}

impl StreamReceiver {
    /// Rule `streams.window`. Takes each height that this node executes, and whether its block is this node's.
    pub fn note_winner(&mut self, height: Height, is_own: bool) {
        self.window.executed(height, is_own);
    }

    /// Rule `streams.window`. [`Self::pick`]s as much as this node's block at `height` may carry in a batch of its own.
    ///
    /// The `chain` ends with the other batches that the block names. A carrier's batch is believed unchecked, since a false one convicts its author.
    pub fn pick_for_block(
        &mut self,
        now: Time,
        height: Height,
        chain: &[BatchId],
        held: impl Fn(BatchId) -> Option<Arc<Batch>>,
    ) -> Vec<(SliceSpan, CertifiedSlice)> {
        let mut progress = self.progress_after(&[]);
        progress.retain(|id, _| {
            let source = &self.sources[id];
            (source.holds_slices() || source.previews.is_some()) && !self.seals_all_of(*id)
        });
        for id in chain {
            let unchecked =
                held(*id).filter(|batch| batch.is_for_any_block() && !self.spans.contains_key(id));
            let wanted = unchecked.iter().flat_map(|batch| batch.parcels());
            let wanted = wanted.filter(|slice| progress.contains_key(&slice.endorsement.header.subnet));
            let claimed =
                Vec::from_iter(wanted.filter_map(|it| tess_routing::claimed_span(it, self.me.subnet)));
            for span in self.spans.get(id).unwrap_or(&claimed) {
                progress.entry(span.source).and_modify(|progress| progress.advance(span));
            }
        }
        let bytes_max = self.window.bytes(now);
        let (picked, made) = self.pick_verified(now, &progress, bytes_max);
        self.window.made(height, made);
        picked
    }

    /// Rule `streams.choice`. Returns the verified slices that take each stream on from where `chain` leaves it.
    pub fn pick(
        &mut self,
        now: Time,
        chain: &[BatchId],
        bytes_max: usize,
    ) -> Vec<(SliceSpan, CertifiedSlice)> {
        self.pick_verified(now, &self.progress_after(chain), bytes_max).0
    }

    /// Picks only for the streams in `chain`.
    pub(super) fn pick_verified(
        &mut self,
        now: Time,
        chain: &BTreeMap<SubnetId, Progress>,
        bytes_max: usize,
    ) -> (Vec<(SliceSpan, CertifiedSlice)>, Made) {
        for (&id, &progress) in chain {
            if let (Some(source), Some(subnet)) = (self.sources.get_mut(&id), self.network.subnet(id)) {
                source.complete_preview(progress, self.network.id, subnet);
            }
        }
        loop {
            let (picked, made) = self.pick_unverified(now, chain, bytes_max);
            if self.verify(now, &picked) {
                return (picked.into_iter().map(|picked| picked.trimmed).collect(), made);
            }
        }
    }

    /// Sources take turns, starting from one that changes with the time, so that none is always cut off by `bytes_max`.
    fn pick_unverified(
        &self,
        now: Time,
        chain: &BTreeMap<SubnetId, Progress>,
        bytes_max: usize,
    ) -> (Vec<Picked>, Made) {
        let mut waiting: VecDeque<_> = chain.iter().map(|(id, progress)| (*id, *progress)).collect();
        waiting.rotate_left(now.0 as usize % waiting.len().max(1));
        let (mut picked, mut made) = (Vec::new(), Made { bytes: 0, is_full: false });
        while picked.len() < BATCH_PARCELS_MAX
            && let Some((subnet, mut progress)) = waiting.pop_front()
        {
            let Some((node, position, held)) = self.sources[&subnet].best_after(now, &progress) else {
                continue;
            };
            // Only what is left counts against the room, so a lying sender's padding takes none from other subnets.
            let needed = progress.next_slice.zip(progress.slice_after(&held.span));
            let needed = needed.map_or(0..0, |(start, end)| start..end);
            let trimmed = held.trimmed(self.me.subnet, needed.clone(), bytes_max - made.bytes);
            let is_whole = trimmed.as_ref().is_some_and(|(span, _)| span.slices.end >= needed.end);
            if let Some(trimmed) = trimmed {
                made.bytes += trimmed.1.size();
                picked.push(Picked { subnet, node, position, trimmed });
            }
            if is_whole {
                progress.advance(&held.span);
                waiting.push_back((subnet, progress));
            }
            made.is_full |= !is_whole;
        }
        (picked, made)
    }

    /// Returns whether all the endorsements are genuine. If not, the nodes that sent false ones are rejected.
    fn verify(&mut self, now: Time, picked: &[Picked]) -> bool {
        let unverified: Vec<_> = picked.iter().filter(|picked| !self.held(picked).is_verified).collect();
        let endorsement = |picked| &self.held(picked).slice.endorsement;
        let all_are_genuine = are_genuine(&self.network, unverified.iter().map(|picked| endorsement(picked)));
        let (genuine, forged): (Vec<_>, Vec<_>) = unverified.into_iter().partition(|picked| {
            all_are_genuine || are_genuine(&self.network, [endorsement(picked)].into_iter())
        });
        for picked in genuine {
            let link =
                self.sources.get_mut(&picked.subnet).and_then(|source| source.links.get_mut(&picked.node));
            link.into_iter().for_each(|link| link.held[picked.position].is_verified = true);
        }
        for picked in &forged {
            self.sources.entry(picked.subnet).and_modify(|source| source.reject(now, picked.node));
        }
        forged.is_empty()
    }

    fn held(&self, picked: &Picked) -> &Held {
        &self.sources[&picked.subnet].links[&picked.node].held[picked.position]
    }
}

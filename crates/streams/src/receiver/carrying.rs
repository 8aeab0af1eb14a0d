//! **`streams.carriers`.** With many busy streams, each node carries its share of them in batches that any maker names.
//!
//! Each slice in a maker's own batch costs every node n - f signature checks, and the maker n - 1 copies. So
//! each stream gets a *carrier* in either of two cases:
//!
//! - The subnet has over 25 *busy* streams, which are those that have been taken from in the last 16 blocks.
//! - The streams have more for a block than a maker's widest window, counting at most 128 KiB of each. An
//!   overloaded subnet then sheds new calls, and keeps up with those that have begun elsewhere.
//!
//! The carrier is the node whose index is the sum of the two subnets' numbers, modulo n. The streams of a
//! node whose votes are overdue, or that is catching up, are spread over the others. Nodes need not agree on
//! carriers, since a slice that comes twice is ignored.
//!
//! A node also carries a stream for which it has held something for 2 s and 16 heights, while no block has
//! moved that stream. It may have the only link, and be too far from its peers to win a turn.
//!
//! A carrier renews its credit as soon as that is spent, at most once for each executed block. When its calls
//! are due for a block (`batches.seal`), it checks its new slices and seals them in a second batch. That
//! batch has at most the node's part of 640 KiB for each 50 ms of the pace, and this limit is between 32 and
//! 128 KiB. The carrier seals none while 8 such batches wait.
//!
//! Any maker names such a batch. It is shared, acknowledged and checked like one of calls, with each
//! signature counted as a call. It names the key for each signature, so that its verdict depends on its bytes
//! alone (`epoch.slices`). Every block then takes from every stream, and a crossing takes one trip longer.
//!
//! **`streams.spread`.** A carrier may lie, so makers still ask for each stream, in every third block. The
//! maker of block h asks for the stream from subnet s if 3 divides h + s, or if neither of the last two
//! executed blocks has taken from it. It asks once, for one answer. Its own batch takes only what goes beyond
//! the carriers' batches in its block and its chain. It believes those unchecked, since a false one convicts
//! its author. While the subnet is idle, every maker asks for every stream.

use std::time::Duration;

use tess_failpoints::probe;
use tess_protocol::{Batch, BatchId, NodeId, NodeIndex, NodeSet, SubnetId, Time};
use tess_routing::SliceSpan;

use super::StreamReceiver;
use crate::verification::{endorsements, endorsers};
use crate::{CREDIT, StreamMessage, window};

/// Rule `streams.spread`. How many streams a maker carries by itself. Each costs every voter the check of n - f signatures, and the
/// maker n - 1 copies.
pub const STREAMS_PER_MAKER: usize = 25;

/// What was offered fades over about so many blocks.
const OFFERED_BLOCKS: usize = 8;

const USUAL_PACE: Duration = Duration::from_millis(50);
/// What all carriers together may seal at the usual pace. Proofs are about half of it, so the messages are about what one maker may carry.
const ROUND_BYTES: usize = 640 << 10;
/// The bounds on one carrier's part of that. Any slice that is not large fits in the first.
const BATCH_BYTES_MIN: usize = 32 << 10;
const BATCH_BYTES_MAX: usize = 128 << 10;

impl StreamReceiver {
    /// Rules `streams.spread` and `streams.carriers`. Shares out the streams, if more are busy than `per_maker`, or they have more for a block than
    /// a maker carries. Nothing is left to `absent` nodes.
    pub fn spread(&mut self, per_maker: usize, slack: Duration, absent: impl FnOnce() -> NodeSet) {
        let Some(here) = self.network.subnet(self.me.subnet).filter(|_| self.has_news) else { return };
        let is_heavy = self.sources.values().map(|it| it.offered_bytes).sum::<usize>() > window::BYTES_MAX;
        (self.has_carriers, self.slack) = (self.busy_streams > per_maker || is_heavy, slack);
        self.carried.clear();
        if self.has_carriers {
            let (nodes, present) = (here.members.len(), here.everyone().minus(absent()));
            let is_own = |id: &SubnetId| carrier(*id, self.me.subnet, nodes, present) == Some(self.me.index);
            self.carried.extend(self.sources.keys().copied().filter(is_own));
        }
        let is_left = |id: &SubnetId| self.sources[id].is_stranded && !self.carried.contains(id);
        let stranded = Vec::from_iter(self.sources.keys().copied().filter(is_left));
        probe!("streams: a node carries what no maker has taken", !stranded.is_empty());
        self.carried.extend(stranded);
        self.holds_carried = self.carried.iter().any(|id| self.sources[id].holds_slices());
    }

    /// Takes what each stream had for a block that this node has executed. More than a carrier brings is no reason to have one.
    pub fn note_offered(&mut self, offers: &[(SubnetId, u64)]) {
        self.sources
            .values_mut()
            .for_each(|it| it.offered_bytes -= it.offered_bytes.div_ceil(OFFERED_BLOCKS));
        for &(id, bytes) in offers {
            let bytes = bytes.min(BATCH_BYTES_MAX as u64) as usize;
            self.source(id).into_iter().for_each(|it| it.offered_bytes = it.offered_bytes.max(bytes));
        }
    }

    /// Whether this node carries any stream.
    pub fn is_carrier(&self) -> bool {
        !self.carried.is_empty()
    }

    /// Whether this node is the carrier of the stream from `source`.
    pub fn carries(&self, source: SubnetId) -> bool {
        self.carried.contains(&source)
    }

    /// Whether [`Self::seal_carried`] may have something to seal.
    pub fn may_have_carried(&self) -> bool {
        self.holds_carried
    }

    /// Returns an unsigned batch that takes this node's streams on from `chain`, which ends with its own batches that wait for a block.
    /// What it brings is for [`Self::note_carried`].
    pub fn seal_carried(
        &mut self,
        now: Time,
        salt: u64,
        chain: &[BatchId],
    ) -> Option<(Batch, Vec<SliceSpan>)> {
        let mut progress = self.progress_after(chain);
        progress.retain(|id, _| self.carries(*id));
        let carriers = self.network.subnet(self.me.subnet)?.members.len().min(self.busy_streams).max(1);
        let round_bytes = ROUND_BYTES as f64 * (1.0 + self.slack.div_duration_f64(USUAL_PACE));
        let bytes_max = (round_bytes as usize / carriers).clamp(BATCH_BYTES_MIN, BATCH_BYTES_MAX);
        let (spans, slices): (Vec<_>, Vec<_>) =
            self.pick_verified(now, &progress, bytes_max).0.into_iter().unzip();
        let keys = endorsers(&self.network, endorsements(&slices)).filter(|keys| !keys.is_empty())?;
        probe!("streams: a carrier seals slices");
        Some((Batch::seal_carried(salt, &slices, &keys), spans))
    }

    /// Whether this node carries the stream, and its slices are small enough for that.
    pub(super) fn seals_all_of(&self, source: SubnetId) -> bool {
        self.carries(source) && !self.sources[&source].links.values().any(|link| link.is_bulky)
    }

    /// A carrier is always about to seal, so it keeps its credit up. Each executed block counts as a turn, and allows one request.
    pub(super) fn renew_carried(&mut self, chain: impl Fn() -> Vec<BatchId>) {
        let is_new_turn = std::mem::replace(&mut self.carried_at, self.executed) != self.executed;
        let is_spent = std::mem::take(&mut self.has_spent_carriers_credit);
        if !self.is_carrier() || !(is_new_turn || is_spent) {
            return;
        }
        let progress = self.progress_after(&chain());
        for (&subnet, source) in self.sources.iter_mut().filter(|(id, _)| self.carried.contains(id)) {
            let chain = progress[&subnet];
            for (&index, link) in &mut source.links {
                if is_new_turn {
                    link.begin_turn(chain);
                }
                if link.is_request_due(true)
                    && std::mem::replace(&mut link.carried_at, self.executed) != self.executed
                {
                    let request = link.request(chain, source.sent, CREDIT, self.executed);
                    self.messages.push((NodeId { subnet, index }, StreamMessage::Request(request)));
                }
            }
        }
    }
}

/// The two streams between a pair of subnets have carriers of one index, so they share a connection. An absent node's streams are
/// spread over the others, and no other stream changes hands.
fn carrier(source: SubnetId, here: SubnetId, nodes: usize, present: NodeSet) -> Option<NodeIndex> {
    let pair = usize::from(source.0) + usize::from(here.0);
    let usual = NodeIndex((pair % nodes) as u8);
    match present.contains(usual) {
        true => Some(usual),
        false => present.iter().nth((pair + pair / nodes).checked_rem(present.len())?),
    }
}

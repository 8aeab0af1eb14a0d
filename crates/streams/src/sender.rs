//! The sending end of this subnet's streams.
//!
//! **`streams.credit`.** A node sends a certified slice only in answer to a *request*. The request names the
//! first slice wanted, and grants credit for up to three answers: what there is now, and then each new
//! block's slices. Credit does not lapse, so an idle stream costs nothing.
//!
//! A node renews spent credit only when it expects to make a block soon. If the last slice was over 16 KiB,
//! it must also rank first for that block, unless the subnet is idle. That is because a first maker who seems
//! late is usually still sending a large block.
//!
//! An acknowledgement travels with the slices of the opposite stream, or alone once that has been quiet for
//! 400 ms.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tess_crypto::Signature;
use tess_failpoints::probe;
use tess_peers::RateLimiter;
use tess_protocol::{Endorsement, Epoch, Header, NodeId, NodeIndex, SubnetId, Time};
use tess_routing::StreamHead;

use crate::message::SLICE_OVERHEAD_BYTES;
use crate::preview::{PreviewSender, previews};
use crate::proof::Purpose;
use crate::{CREDIT, EndorsedState, PreviewWindow, ProofJob, Proven, Request, StreamMessage};

/// An acknowledgement is sent by itself only when its stream has had no new slice for this long. It only frees
/// storage, and one that travels with a slice costs no signature checks.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(400);
/// Rule `streams.bounds`. The bytes that a node may be sent a second time. Honest nodes need that only after a loss.
const REPEATS: RateLimiter = RateLimiter::new(256 << 10, Duration::from_secs(2));

/// Rule `streams.credit`. Answers the requests of other subnets' nodes. It sends nothing that has not been asked for.
#[derive(Default)]
pub struct StreamSender {
    /// The newest that this subnet is known to have entered since the start.
    epoch: Epoch,
    /// For the state that `streams` describes.
    endorsement: Option<Arc<Endorsement>>,
    streams: BTreeMap<SubnetId, Stream>,
    requesters: BTreeMap<NodeId, Requester>,
    /// The slice that each node is watching for.
    watches: BTreeMap<NodeId, u64>,
    /// Whether a watch may have come due since the last look.
    has_news: bool,
    /// The requesters that may have become due something since the last poll.
    to_review: BTreeSet<NodeId>,
    previews: PreviewSender,
}

/// The stream to one subnet, as of the newest endorsed state.
#[derive(Default)]
struct Stream {
    head: StreamHead,
    appended_at: Time,
}

/// One node's latest request, and what it has been sent.
struct Requester {
    /// The request, moved on past what has been sent in answer to it, and with the credit that is left.
    wants: Request,
    /// Whether a job for it is under way. There is never more than one.
    is_proving: bool,
    /// The furthest slice and acknowledgement that it has ever been sent. Anything short of these is a repeat.
    furthest_slice: u64,
    furthest_acknowledgement: u64,
    repeats: RateLimiter,
}

impl StreamSender {
    /// Serves from this state from now on. Its version must be kept until the next is endorsed.
    pub fn endorsed(&mut self, now: Time, state: EndorsedState) {
        if state.endorsement.epoch < self.epoch {
            return;
        }
        (self.endorsement, self.has_news) = (Some(state.endorsement), true);
        for (subnet, head) in state.heads {
            let stream = self.streams.entry(subnet).or_default();
            if head.sent > stream.head.sent {
                stream.appended_at = now;
            }
            stream.head = head;
        }
        let waiting = self.requesters.iter().filter(|(_, requester)| requester.wants.credit > 0);
        self.to_review.extend(waiting.map(|(node, _)| *node));
    }

    /// Whether some node would be sent something if the next endorsed state had news for it.
    pub fn is_awaited(&self) -> bool {
        !self.watches.is_empty() || self.requesters.values().any(|requester| requester.wants.credit > 0)
    }

    /// Serves nothing until a state of the new epoch is endorsed, since other subnets no longer believe the old one's keys.
    /// To be called before they are told: they would drop the answer to their next request, and all after it would lie past a gap.
    pub fn change_epoch(&mut self, epoch: Epoch) {
        (self.endorsement, self.epoch) = (None, epoch);
    }

    /// Takes a request. Its credit does not lapse, so a stream that is idle costs no messages.
    pub fn requested(&mut self, from: NodeId, request: Request) {
        let requester = self.requesters.entry(from).or_insert(Requester {
            wants: request,
            is_proving: false,
            furthest_slice: 0,
            furthest_acknowledgement: 0,
            repeats: REPEATS,
        });
        requester.wants = Request { credit: request.credit.min(CREDIT), ..request };
        self.to_review.insert(from);
        self.watches.remove(&from);
    }

    /// Rule `streams.preview`. Takes a request for previews, which replaces the node's last.
    pub fn preview_requested(&mut self, now: Time, from: NodeId, window: PreviewWindow) {
        self.previews.requested(now, from, window);
    }

    /// Takes the word of `peer` that `maker` has asked it for previews.
    pub fn preview_relayed(&mut self, now: Time, peer: NodeIndex, maker: NodeId, window: PreviewWindow) {
        self.previews.relayed(now, peer, maker, window);
    }

    /// Returns the requests for previews to pass on to all peers, who will have them at `arrival`.
    pub fn take_preview_relays(&mut self, arrival: Time) -> Vec<StreamMessage> {
        self.previews.take_relays(arrival)
    }

    /// Takes the header of each executed block, with its epoch and this node's signature. Returns the messages to send.
    pub fn executed(
        &mut self,
        now: Time,
        header: (Header, Epoch),
        signature: Option<Signature>,
        heads: &[(SubnetId, StreamHead)],
    ) -> Vec<(NodeId, StreamMessage)> {
        self.previews.executed(now, header, signature, heads)
    }

    /// Rule `streams.watches`. Takes a watch, which replaces the node's request.
    pub fn watched(&mut self, from: NodeId, slice: u64) {
        self.requesters.entry(from).and_modify(|requester| requester.wants.credit = 0);
        self.watches.insert(from, slice);
        self.has_news = true;
    }

    /// Returns the answers to the watches whose slices are now in the stream.
    pub fn take_announcements(&mut self) -> Vec<(NodeId, StreamMessage)> {
        if !std::mem::take(&mut self.has_news) {
            return Vec::new();
        }
        let is_sent = |node: &NodeId, slice: &mut u64| {
            self.streams.get(&node.subnet).is_some_and(|it| it.head.sent > *slice)
        };
        self.watches
            .extract_if(.., is_sent)
            .map(|(node, slice)| (node, StreamMessage::Available(slice)))
            .collect()
    }

    /// Returns the proofs to make. What has to wait is looked at again when the next state is endorsed.
    pub fn poll(&mut self, now: Time) -> Vec<ProofJob> {
        let mut jobs = std::mem::take(&mut self.previews.jobs);
        let Some(endorsement) = &self.endorsement else { return jobs };
        let job_for = |to: NodeId| {
            let requester = self.requesters.get_mut(&to)?;
            let job = requester.next_job(now, to, self.streams.get(&to.subnet)?, endorsement)?;
            requester.is_proving = true;
            Some(job)
        };
        jobs.extend(std::mem::take(&mut self.to_review).into_iter().filter_map(job_for));
        jobs
    }

    /// Takes the result of a job, and returns the messages to send.
    pub fn proven(&mut self, now: Time, proven: Proven) -> Vec<(NodeId, StreamMessage)> {
        let Proven { job, certified, end } = proven;
        let to = match job.purpose {
            Purpose::Request(index) => NodeId { subnet: job.subnet, index },
            Purpose::Preview(nodes) => return previews(job.subnet, nodes, &certified),
        };
        let Some(requester) = self.requesters.get_mut(&to) else { return Vec::new() };
        requester.is_proving = false;
        if certified.is_empty() {
            probe!("streams: the endorsed state is gone before it is proved");
            return Vec::new();
        }
        self.to_review.insert(to);
        if requester.is_repeat(&job) {
            probe!("streams: slices are sent again");
            let bytes: usize = certified.iter().map(|slice| slice.size() + SLICE_OVERHEAD_BYTES).sum();
            requester.repeats.spend(now, bytes as u64);
        }
        requester.furthest_slice = requester.furthest_slice.max(end);
        requester.furthest_acknowledgement = requester.furthest_acknowledgement.max(job.acknowledges);

        // A newer request may have come meanwhile. If that starts below these slices, it is served next.
        let wants = &mut requester.wants;
        let stream = &self.streams[&to.subnet];
        wants.next_slice = wants.next_slice.map(|next| {
            if next.max(stream.head.acknowledged) >= job.slices.start { next.max(end) } else { next }
        });
        wants.acknowledged = wants.acknowledged.max(job.acknowledges);
        wants.credit = wants.credit.saturating_sub(certified.len() as u8);
        certified.into_iter().map(|slice| (to, StreamMessage::Slice(slice))).collect()
    }
}

impl Requester {
    fn next_job(
        &self,
        now: Time,
        to: NodeId,
        Stream { head, appended_at }: &Stream,
        endorsement: &Arc<Endorsement>,
    ) -> Option<ProofJob> {
        let next = self.wants.next_slice.map_or(head.sent, |next| next.clamp(head.acknowledged, head.sent));
        let may_acknowledge_alone =
            self.wants.next_slice.is_none() || now.since(*appended_at) >= ACKNOWLEDGEMENT_DELAY;
        let is_owed = next < head.sent || (head.received > self.wants.acknowledged && may_acknowledge_alone);
        if !is_owed || self.wants.credit == 0 || self.is_proving {
            return None;
        }
        let (slices, acknowledges) = (next..head.sent, head.received);
        let job = ProofJob {
            subnet: to.subnet,
            purpose: Purpose::Request(to.index),
            slices,
            acknowledges,
            credit: self.wants.credit,
            endorsement: endorsement.clone(),
        };
        (!self.is_repeat(&job) || self.repeats.allows(now)).then_some(job)
    }

    fn is_repeat(&self, job: &ProofJob) -> bool {
        if job.slices.is_empty() {
            job.acknowledges <= self.furthest_acknowledgement
        } else {
            job.slices.start < self.furthest_slice
        }
    }
}

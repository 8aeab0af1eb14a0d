//! The stream from one other subnet, and the choice of which of its nodes to ask.
//!
//! **`streams.partners`.** Node i always asks its *partner*, node i of the other subnet. Between subnets of
//! different sizes, partners are the nodes whose indices are equal modulo the smaller size.
//!
//! A node *fails* if it sends a false slice. It also fails if a slice that it owes comes through another
//! maker, and is executed three or more heights after the node was asked. An announcement (`streams.watches`)
//! cancels that debt, unless a batch had already shown the slice to exist when it was asked for. So an honest
//! node that lags behind its subnet can fail too.
//!
//! While its partner is a suspect, a node also asks a *backup*: the first of f fixed nodes that is not a
//! suspect. The partner is never given up, so liars cannot draw all requests to themselves.
//!
//! **`streams.probes`.** A request can be lost, or its receiver can restart. So a node whose subnet has
//! unacknowledged slices sends its partner a *probe* and a new request: once after it starts, and then
//! whenever 2 seconds pass without an acknowledgement. The partner answers a probe with a request. Nothing is
//! sent again merely because it is slow.
//!
//! **`streams.watches`.** A node that is not about to make a block has no use for slices. But it must know
//! whether there are any, because the makers ahead of it may be liars who take none. So when the subnet's
//! newest block is empty and executed, a node that has neither credit nor slices sends a *watch*, which names
//! the next slice. The other end *announces* that slice once it has it. That counts as work under
//! `making.opens`, until the chain takes the slice or the node has had a turn.
//!
//! A watch also withdraws credit. A node sends one at the end of its turn if the slices are over 16 KiB,
//! since later answers would be wasted.
//!
//! Each certified slice also shows how many slices its source has sent. So every node that has checked a
//! block knows whether the stream goes on after it, whatever its partner says, and that too counts as work.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_failpoints::probe;
use tess_peers::{PeerHealth, RateLimiter};
use tess_protocol::{CertifiedSlice, Height, NetworkId, NodeIndex, NodeSet, Subnet, SubnetId, Time};
use tess_routing::{SliceSpan, StreamHead};

use crate::link::{Held, Link, Renewal};
use crate::preview::Previews;
use crate::progress::Progress;
use crate::search::Search;

/// Rule `streams.probes`. A probe is one byte and causes nothing to be sent twice, so this need not exceed the round trip.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Rule `streams.spread`. One maker in this many asks for a stream that has a carrier, which bounds what a lying one can delay.
const TURN_BLOCKS: u64 = 3;
/// Rule `streams.carriers`. What a node holds is stranded once no block has moved the stream for this long, and so many heights.
const STRANDED_AFTER: (Duration, u64) = (PROBE_INTERVAL, 16);
/// Rule `streams.bounds`. How many probes a second are answered.
const PROBES_ANSWERED: RateLimiter = RateLimiter::new(1, Duration::from_secs(1));

/// All that a receiver knows of one other subnet.
pub(crate) struct Source {
    id: SubnetId,
    /// As of the last block executed.
    pub(crate) head: StreamHead,
    /// How many slices the other subnet has sent at least, as some valid batch has shown.
    pub(crate) sent: u64,
    /// Rule `streams.carriers`. The most that it has lately had for a block.
    pub(crate) offered_bytes: usize,
    /// The last executed block that took a slice.
    taken_at: Option<Height>,
    /// Since when this node has held something that would move the stream, while no block has.
    holding_since: Option<(Time, Height)>,
    /// Whether that has lasted so long that this node should carry it.
    pub(crate) is_stranded: bool,
    /// A slice that could not be decoded (rule `slices.whole`).
    undecodable: Option<u64>,
    /// Whether execution has refused a parcel under rule `slices.stamps`, and neither stream has moved since.
    pub(crate) is_out_of_line: bool,
    /// The nodes that are always asked, each with the limit on its probes. There is one, unless that subnet is larger.
    partners: BTreeMap<NodeIndex, RateLimiter>,
    /// The f nodes from which a backup is chosen. With a partner they make f + 1, so one is honest.
    backups: Vec<NodeIndex>,
    /// The one that is asked while all partners are suspects.
    backup: Option<NodeIndex>,
    search: Search,
    /// The node that the search had come to when the links were last reviewed, with the limit on its probes.
    searched: Option<(NodeIndex, RateLimiter)>,
    /// The partners, the backup, and the node that the search has come to.
    pub(crate) links: BTreeMap<NodeIndex, Link>,
    /// Rule `streams.preview`. From when they are asked for until the end of the turn.
    pub(crate) previews: Option<Previews>,
    health: PeerHealth,
    /// The seats that have changed hands since the links were last reviewed.
    newcomers: NodeSet,
    /// `None` until the first probe, which is sent at once: a node that has just started holds no requests.
    probe_at: Option<Time>,
    /// Whether a probe has been sent since the last acknowledgement.
    has_probed: bool,
}

impl Source {
    /// `me` is this node's index in its own subnet of `nodes_here`.
    pub(crate) fn new(id: SubnetId, subnet: &Subnet, me: NodeIndex, nodes_here: usize) -> Self {
        let (nodes, faults) = (subnet.members.len(), subnet.faults());
        let pairs = nodes.min(nodes_here);
        let first = usize::from(me.0) % pairs;
        let partners = (first..nodes).step_by(pairs).map(|index| NodeIndex(index as u8));
        // Backups are spread out, because neighbours in the network file often share a machine.
        let backup = |step| NodeIndex(((first + step * nodes / (faults + 1)) % nodes) as u8);
        let others = (1..nodes).map(|step| (first + step) % nodes).filter(|index| index % pairs != first);
        Self {
            id,
            head: StreamHead::default(),
            sent: 0,
            offered_bytes: 0,
            taken_at: None,
            holding_since: None,
            is_stranded: false,
            undecodable: None,
            is_out_of_line: false,
            links: partners.clone().map(|partner| (partner, Link::default())).collect(),
            partners: partners.map(|partner| (partner, PROBES_ANSWERED)).collect(),
            backups: (1..=faults).map(backup).collect(),
            backup: None,
            searched: None,
            search: Search::new(others.map(|index| NodeIndex(index as u8)).collect()),
            previews: None,
            health: PeerHealth::default(),
            newcomers: NodeSet::EMPTY,
            probe_at: None,
            has_probed: false,
        }
    }

    pub(crate) fn executed_progress(&self) -> Progress {
        let next_slice = Some(self.head.received).filter(|_| !self.is_stopped());
        Progress { next_slice, acknowledged: self.head.acknowledged }
    }

    pub(crate) fn shown(&mut self, span: &SliceSpan) {
        self.sent = self.sent.max(span.sent);
    }

    /// Rule `streams.watches`. Whether the stream is known to go on after `chain`. A node whose partner lies learns it from blocks.
    pub(crate) fn has_slice_after(&self, chain: Progress) -> bool {
        chain.next_slice.is_some_and(|next| next < self.sent)
            || self.links.values().any(|link| link.has_slice_after(chain))
    }

    /// Whether one of the last `blocks` before `height` that have been executed took a slice.
    pub(crate) fn was_taken_within(&self, blocks: u64, height: Height) -> bool {
        self.taken_at.is_some_and(|at| height.above(at) <= blocks)
    }

    /// Rule `streams.spread`. Whether the maker of the block at `height` asks for this stream, behind its carrier.
    ///
    /// What carriers' batches bring is known only once they are executed. So a stream is overdue if the last two executed blocks have passed it over.
    pub(crate) fn is_due(&self, height: Height, executed: Height, chain: Progress) -> bool {
        let is_in_chain = chain.next_slice > self.executed_progress().next_slice;
        let is_overdue = !is_in_chain && !self.was_taken_within(1, executed);
        is_overdue || (height.0 + u64::from(self.id.0)).is_multiple_of(TURN_BLOCKS)
    }

    pub(crate) fn holds_slices(&self) -> bool {
        self.links.values().any(|link| !link.held.is_empty())
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.undecodable == Some(self.head.received)
    }

    pub(crate) fn stop_at(&mut self, slice: u64) {
        if self.undecodable.replace(slice) != Some(slice) {
            tracing::error!(
                from = %self.id, slice,
                "a slice cannot be decoded; its stream has stopped until this subnet runs a release that can decode it"
            );
        }
    }

    pub(crate) fn refused(&mut self) {
        if !std::mem::replace(&mut self.is_out_of_line, true) {
            tracing::error!(
                peer = %self.id,
                "the streams do not line up, so one of the two subnets was restored; they wait for `tess realign` of that one"
            );
        }
        self.links.values_mut().for_each(Link::reject);
    }

    /// Takes the head after a block, and drops what can no longer be of use.
    pub(crate) fn executed(&mut self, now: Time, height: Height, head: StreamHead) {
        let before = std::mem::replace(&mut self.head, head);
        let has_moved = (head.received, head.acknowledged) != (before.received, before.acknowledged);
        self.is_out_of_line &= !has_moved;
        if has_moved || self.is_out_of_line {
            self.search.moved(now);
        }
        if head.received > before.received {
            self.taken_at = Some(height);
        }
        if before.acknowledged == before.sent || head.acknowledged > before.acknowledged {
            self.probe_at = self.probe_at.map(|_| now + PROBE_INTERVAL);
            self.has_probed = false;
        }
        let progress = self.executed_progress();
        self.links.values_mut().for_each(|link| link.held.retain(|held| !progress.has_passed(&held.span)));
        if has_moved {
            (self.holding_since, self.is_stranded) = (None, false);
        }
    }

    /// Rule `streams.carriers`. To be called after each block, also before the stream has a head.
    pub(crate) fn review_held(&mut self, now: Time, executed: Height) {
        let holds_news = self.best_after(now, &self.executed_progress()).is_some();
        self.holding_since = holds_news.then(|| self.holding_since.unwrap_or((now, executed)));
        self.is_stranded = self.holding_since.is_some_and(|(since, from)| {
            now.since(since) >= STRANDED_AFTER.0 && executed.above(from) >= STRANDED_AFTER.1
        });
    }

    /// Rule `epoch.slices`. Newcomers have yet to fetch the state, so they count as failed before they have cost a turn.
    pub(crate) fn change_epoch(&mut self, newcomers: NodeSet) {
        self.links.values_mut().for_each(Link::restart);
        self.newcomers = self.newcomers.union(newcomers);
    }

    /// Rule `streams.partners`. Records the nodes that have missed a slice, and adds, replaces or drops the backup.
    /// Returns the node that the search has left, if it is no longer asked.
    pub(crate) fn review_links(&mut self, now: Time, executed: Height) -> Option<NodeIndex> {
        std::mem::take(&mut self.newcomers).iter().for_each(|node| self.health.failed(now, node));
        for (node, link) in &mut self.links {
            if link.take_missed_slice(self.head.received, executed) {
                tracing::debug!(subnet = %self.id, %node, "a node did not send a slice in time");
                self.health.failed(now, *node);
            }
        }
        let is_healthy = |node: &NodeIndex| !self.health.is_suspect(now, *node);
        let (backup, searched) = (self.backup, self.searched.as_ref().map(|(node, _)| *node));
        self.backup = if self.partners.keys().any(is_healthy) {
            None
        } else {
            backup.filter(is_healthy).or_else(|| self.backups.iter().copied().find(is_healthy)).or(backup)
        };
        probe!("streams: a backup is asked", self.backup.is_some() && self.backup != backup);
        let wanted = [self.backup, self.search.advance(now)];
        if wanted[1] != searched {
            self.searched = wanted[1].map(|node| (node, PROBES_ANSWERED));
        }
        self.links.retain(|node, _| self.partners.contains_key(node) || wanted.contains(&Some(*node)));
        // A node is asked at once, so that it is connected and tried before this node's turn depends on it.
        for node in wanted.into_iter().flatten() {
            self.links.entry(node).or_insert_with(Link::to_ask_now);
        }
        searched.filter(|node| !self.links.contains_key(node))
    }

    /// Rules `streams.probes` and `streams.search`. Returns the nodes to probe. Those that are asked are also sent a request, in
    /// case it is their acknowledgement that has been lost.
    pub(crate) fn take_probes(&mut self, now: Time) -> NodeSet {
        let mut probed = NodeSet::EMPTY;
        if self.head.acknowledged < self.head.sent && self.probe_at.is_none_or(|at| at <= now) {
            self.probe_at = Some(now + PROBE_INTERVAL);
            let searched = self.searched.as_ref().map(|(node, _)| node);
            let is_probed = |node: &NodeIndex| self.partners.contains_key(node) || searched == Some(node);
            for (node, link) in self.links.iter_mut().filter(|(node, _)| is_probed(node)) {
                if !link.held.iter().any(|held| held.span.acknowledges >= self.head.sent) {
                    link.renewal = Renewal::Now;
                    probed.insert(*node);
                }
            }
            if !probed.is_empty() && std::mem::replace(&mut self.has_probed, true) {
                self.search.stalled(now);
                self.search.next_to_probe().into_iter().for_each(|node| _ = probed.insert(node));
            }
        }
        probed
    }

    pub(crate) fn probed(&mut self, now: Time, from: NodeIndex) {
        if self.partners.contains_key(&from) {
            self.search.heard_partner();
        } else {
            self.search.stalled(now);
        }
        let searched = self.searched.as_mut().filter(|(node, _)| *node == from).map(|(_, limit)| limit);
        let (Some(limit), Some(link)) =
            (self.partners.get_mut(&from).or(searched), self.links.get_mut(&from))
        else {
            return;
        };
        if limit.allows(now) {
            probe!("streams: a probe is answered");
            limit.spend(now, 1);
            link.renewal = Renewal::Now;
        }
    }

    pub(crate) fn receive(
        &mut self,
        now: Time,
        from: NodeIndex,
        slice: CertifiedSlice,
        here: SubnetId,
        executed: Height,
    ) {
        let Some(link) = self.links.get_mut(&from) else { return };
        if link.take_credit() {
            match tess_routing::inspect(&slice, here) {
                Ok(span) if span.source == self.id => {
                    self.search.answered(from);
                    link.receive(span, slice, executed);
                }
                _ => self.reject(now, from),
            }
        }
    }

    /// Rule `streams.preview`. Holds a preview like any other certified slice, if it goes on from all that have come.
    pub(crate) fn complete_preview(&mut self, mut chain: Progress, network: NetworkId, subnet: &Subnet) {
        let Some(previews) = &mut self.previews else { return };
        chain = self.links.values().fold(chain, |chain, link| link.position_after(chain));
        let is_useful = |span: &SliceSpan| chain.slice_after(span).is_some();
        for (node, link) in &mut self.links {
            if let Some(held) = previews.complete(*node, is_useful, network, subnet) {
                return link.held.push(held);
            }
        }
    }

    /// Records that a node has sent a false slice.
    pub(crate) fn reject(&mut self, now: Time, node: NodeIndex) {
        if !self.health.is_suspect(now, node) {
            tracing::warn!(subnet = %self.id, %node, "a node sent a false stream slice");
        }
        probe!("streams: a false slice is rejected");
        self.health.failed(now, node);
        self.links.entry(node).and_modify(Link::reject);
    }

    /// Of all that is held, what takes the stream furthest from `progress`, with its link and its position there.
    pub(crate) fn best_after(&self, now: Time, progress: &Progress) -> Option<(NodeIndex, usize, &Held)> {
        let held = self.links.iter().flat_map(|(node, link)| {
            link.held.iter().enumerate().map(|(position, held)| (*node, position, held))
        });
        held.filter(|(_, _, held)| progress.is_advanced_by(&held.span)).max_by_key(|(node, _, held)| {
            (progress.slice_after(&held.span), !self.health.is_suspect(now, *node), held.span.acknowledges)
        })
    }
}

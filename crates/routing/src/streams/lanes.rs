//! Keeps each tenant to its window of a stream (rule `slices.window`).
//!
//! A stream is one queue, so whatever is in it delays all that comes later. No price can prevent that, because the
//! destination takes a fixed amount from all of its streams together, and the sender does not know what the others
//! carry. So a tenant may have only so many bytes unacknowledged, and the rest wait here, in a queue of its own.
//!
//! **`slices.window`.** What is beyond a tenant's *window* waits in order, in the tenant's *lane* at the
//! source, and nothing fails.
//!
//! ```text
//! window = min(1, assured_gas / a block's gas) × min(4 MiB, 12 MiB / (subnets − 1)), and at least 4 KiB
//! ```
//!
//! So a default tenant can put at most 3 MiB (five blocks), and one message a stream, in one subnet's way.
//! Its messages to other tenants have a second lane, with at most 512 KiB in all streams into a subnet, since
//! those tenants can fill it with answers.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::keys::KeyRange;
use tess_protocol::limits::{BLOCK_GAS_MAX, SLICE_BYTES_MAX};
use tess_protocol::{SubnetId, TenantId, encode};

use crate::accept::outcomes::append;
use crate::bounds::{FOREIGN_WINDOW_BYTES_MAX, WHOLE_WINDOWS_MAX, WINDOW_BYTES, WINDOW_BYTES_MIN};
use crate::layout::{self, Rows, number_of, numbered};
use crate::{BlockContext, Body, Message, Router};

/// Messages that share a window, and keep their order. All that one cell sends to another is in one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lane {
    sender: TenantId,
    /// Whether they are for other tenants. Anyone can fill that lane with answers, so the tenant's own go apart.
    is_foreign: bool,
}

#[derive(Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LaneBytes {
    unacknowledged: u64,
    queued: u64,
}

/// The lanes to one subnet that are in use. One row, written with the stream's head.
pub(crate) type Lanes = BTreeMap<Lane, LaneBytes>;

/// How many bytes of one slice belong to each lane. One row, kept for as long as the slice.
pub(crate) type SliceBytes = BTreeMap<Lane, u64>;

impl Lane {
    fn queue(self, peer: SubnetId) -> Vec<u8> {
        [layout::lane_queues(peer), encode(&self)].concat()
    }
}

impl Router {
    fn lane_of(&self, message: &Message) -> Lane {
        match message.body {
            Body::Call { from, .. } | Body::Answer { from, .. } if self.account(from.tenant).is_some() => {
                Lane { sender: from.tenant, is_foreign: from.tenant != message.to.tenant }
            }
            // Routing's answers for tenants that are not here share one lane, so that inventing tenants wins no room.
            _ => Lane { sender: TenantId::OPERATOR, is_foreign: true },
        }
    }

    fn window(&self, lane: Lane) -> u64 {
        let assured_gas = self.account(lane.sender).map_or(0, |account| account.terms.quotas.assured_gas);
        let part = WINDOW_BYTES * assured_gas.min(BLOCK_GAS_MAX) / BLOCK_GAS_MAX;
        let in_all_streams = match lane.is_foreign {
            true => part.min(FOREIGN_WINDOW_BYTES_MAX),
            false => part * self.peers().min(WHOLE_WINDOWS_MAX),
        };
        (in_all_streams / self.peers()).max(WINDOW_BYTES_MIN)
    }

    /// For each subnet that has any, how many slices the messages that are queued for it would fill.
    pub fn queued_slices(&self) -> impl Iterator<Item = (SubnetId, u64)> {
        let bytes =
            self.lanes.iter().map(|(peer, lanes)| (*peer, lanes.values().map(|it| it.queued).sum::<u64>()));
        bytes
            .filter(|(_, bytes)| *bytes > 0)
            .map(|(peer, bytes)| (peer, bytes.div_ceil(SLICE_BYTES_MAX as u64)))
    }
}

impl BlockContext {
    /// Puts a message in the stream, or else in its lane's queue. Returns its size.
    pub(crate) fn enter_lane(&mut self, peer: SubnetId, message: &Message) -> u64 {
        let lane = self.router.lane_of(message);
        let (window, outbox) = (self.router.window(lane), self.streams.outboxes.entry(peer).or_default());
        let used = self.router.lanes.entry(peer).or_default().entry(lane).or_default();
        if used.queued == 0 && used.unacknowledged < window {
            let bytes = outbox.push(lane, |slice| append(message, slice));
            used.unacknowledged += bytes;
            return bytes;
        }
        let encoded = encode(message);
        let bytes = encoded.len() as u64;
        used.queued += bytes;
        let key = numbered(lane.queue(peer), self.ticket());
        self.state.put(&key, &encoded);
        self.charge_row(lane.sender, bytes);
        bytes
    }

    /// Moves queued messages into their streams, as far as the windows now allow.
    pub(crate) fn drain_lanes(&mut self) {
        let lanes = self.router.lanes.iter().flat_map(|(peer, lanes)| {
            lanes.iter().filter(|(_, used)| used.queued > 0).map(|(lane, _)| (*peer, *lane))
        });
        for (peer, lane) in Vec::from_iter(lanes) {
            let (window, queue) = (self.router.window(lane), KeyRange::under(lane.queue(peer)));
            let used = self.router.lanes.entry(peer).or_default().entry(lane).or_default();
            while used.unacknowledged < window
                && let Some((key, message)) = self.state.next(&queue.start, &queue.end)
            {
                let bytes =
                    self.streams.outboxes.entry(peer).or_default().push(lane, |slice| slice.extend(message));
                (used.unacknowledged, used.queued) = (used.unacknowledged + bytes, used.queued - bytes);
                let key = key.to_vec();
                self.state.delete(&key);
            }
        }
    }

    /// Gives the lanes back what they had in the slices before `acknowledged`.
    pub(crate) fn open_windows(&mut self, peer: SubnetId, acknowledged: u64) {
        while let Some((key, freed)) = self.state.first::<SliceBytes>(layout::slice_bytes(peer))
            && number_of(&key) < acknowledged
        {
            self.state.delete(&key);
            let lanes = self.router.lanes.entry(peer).or_default();
            freed
                .into_iter()
                .for_each(|(lane, bytes)| lanes.entry(lane).or_default().unacknowledged -= bytes);
        }
    }

    pub(crate) fn save_lanes(&mut self, peer: SubnetId) {
        let Some(lanes) = self.router.lanes.get_mut(&peer) else { return };
        lanes.retain(|_, used| *used != LaneBytes::default());
        if lanes.is_empty() {
            self.router.lanes.remove(&peer);
            self.state.delete_long(&layout::lanes(peer));
        } else {
            self.state.write_long(&layout::lanes(peer), lanes);
        }
    }
}

//! How long bytes take to cross the links between nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::Time;

/// A node drops what has waited this long to be sent.
const URGENT_LIFETIME: Duration = Duration::from_secs(2);
const BULK_LIFETIME: Duration = Duration::from_secs(10);

/// One message on its way from one node to another.
#[derive(Clone, Copy)]
pub(crate) struct Transfer {
    pub(crate) from: usize,
    pub(crate) to: usize,
    pub(crate) bytes: usize,
    /// Other messages overtake a bulk one.
    pub(crate) is_bulk: bool,
    /// How many nodes get a copy at the same moment.
    pub(crate) copies: usize,
    /// Whether only the receiver's card limits it, as for a liar, who may have any link it likes.
    pub(crate) is_sender_unlimited: bool,
}

/// Each node has one network card, whose speed in each direction is shared equally by the links that are busy.
/// A message keeps the share that it had when it was sent.
#[derive(Default)]
pub(crate) struct Bandwidth {
    /// When each busy link will be idle, by sender, receiver and whether it is the bulk lane.
    busy: BTreeMap<(usize, usize, bool), Time>,
}

impl Bandwidth {
    /// When the last byte leaves, or `None` if the message would wait so long that its sender drops it.
    pub(crate) fn carry(&mut self, now: Time, mbit_s: u32, transfer: Transfer) -> Option<Time> {
        let Transfer { from, to, bytes, is_bulk, copies, is_sender_unlimited } = transfer;
        self.busy.retain(|_, idle_at| *idle_at > now);
        let link = (from, to, is_bulk);
        let start = self.busy.get(&link).copied().unwrap_or(now);
        if start.since(now) > if is_bulk { BULK_LIFETIME } else { URGENT_LIFETIME } {
            return None;
        }
        let others = || self.busy.keys().filter(|other| **other != link);
        let sending = match is_sender_unlimited {
            true => 1,
            false => copies.max(1 + others().filter(|other| other.0 == from).count()),
        };
        let receiving = 1 + others().filter(|other| other.1 == to).count();
        let bits = (bytes * 8 * sending.max(receiving)) as u64;
        let end = start + Duration::from_micros(bits.div_ceil(mbit_s.into()));
        self.busy.insert(link, end);
        Some(end)
    }
}

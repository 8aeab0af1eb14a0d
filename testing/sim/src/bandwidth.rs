//! How long bytes take to cross the links between nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::Time;

/// A node drops what has waited this long to be sent.
const URGENT_LIFETIME: Duration = Duration::from_secs(2);
const BULK_LIFETIME: Duration = Duration::from_secs(10);
/// A message that fits in one packet is not slowed by other links.
const SMALL_BYTES: usize = 1_400;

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
    /// When each link will be idle, by sender, receiver and whether it is the bulk lane.
    idle_at: BTreeMap<(usize, usize, bool), Time>,
}

impl Bandwidth {
    /// A process that ends takes its connections with it, so nothing that waited on them holds up its next life.
    pub(crate) fn close_links_of(&mut self, node: usize) {
        self.idle_at.retain(|(from, to, _), _| ![*from, *to].contains(&node));
    }

    /// The cards go from one speed to a higher. Returns each busy link, with when it was to be idle and when it now will be.
    pub(crate) fn speed_up(
        &mut self,
        now: Time,
        from_mbit_s: u32,
        to_mbit_s: u32,
    ) -> Vec<((usize, usize, bool), Time, Time)> {
        let busy = self.idle_at.iter_mut().filter(|(_, idle_at)| **idle_at > now && to_mbit_s > from_mbit_s);
        let speed_up = |(link, idle_at): (&_, &mut Time)| {
            let sooner = now + idle_at.since(now) * from_mbit_s / to_mbit_s;
            (*link, std::mem::replace(idle_at, sooner), sooner)
        };
        busy.map(speed_up).collect()
    }

    /// When the last byte leaves, or `None` if the message would wait so long that its sender drops it.
    pub(crate) fn carry(&mut self, now: Time, mbit_s: u32, transfer: Transfer) -> Option<Time> {
        let Transfer { from, to, bytes, is_bulk, copies, is_sender_unlimited } = transfer;
        let link = (from, to, is_bulk);
        let start = self.idle_at.get(&link).map_or(now, |idle_at| now.max(*idle_at));
        if start.since(now) > if is_bulk { BULK_LIFETIME } else { URGENT_LIFETIME } {
            return None;
        }
        let (mut sending, mut receiving) = (1, 1);
        if bytes > SMALL_BYTES {
            self.idle_at.retain(|_, idle_at| *idle_at > now);
            for other in self.idle_at.keys().filter(|other| **other != link) {
                sending += usize::from(other.0 == from);
                receiving += usize::from(other.1 == to);
            }
        }
        let sending = if is_sender_unlimited { 1 } else { sending.max(copies) };
        let bits = (bytes * 8 * sending.max(receiving)) as u64;
        let end = start + Duration::from_micros(bits.div_ceil(mbit_s.into()));
        self.idle_at.insert(link, end);
        Some(end)
    }
}

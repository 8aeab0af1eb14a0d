//! The window on what is asked of one subnet.
//!
//! All fetches share a few sockets, on which answers come in order. So few are let through at once, and the others wait
//! here, where it is known whose they are.

use tess_fair::{Account, Cost, FairQueue, Origin};
use tess_protocol::keys::KeyRange;
use tess_protocol::limits::{CELL_VALUE_BYTES_MAX, MODULE_BYTES_MAX, READ_BYTES_MAX};
use tess_server::SessionId;

use crate::Map;

/// How many bytes may be expected at once: in all, and for one address that is not reserved.
const WINDOW_BYTES: usize = 32 << 20;
pub(crate) const ADDRESS_WINDOW_BYTES: usize = 512 << 10;
/// An answer may turn out to be as large as its ranges allow, whatever the last ones brought. This bounds that surprise. It is
/// eight modules, or 32 reads of cells' rows, which is what the many pages behind one address need (journal/waiting-room.md).
const ADDRESS_SURPRISE_BYTES: usize = 6 << 20;
/// The least that an answer is expected to bring.
const ANSWER_BYTES_MIN: usize = 16 << 10;

/// Decides when each request may go upstream. The size of an answer is not known in advance, so an address is charged
/// what its recent answers brought.
pub(crate) struct Window<T> {
    /// Every request holds a permit, which bounds them.
    waiting: FairQueue<T>,
    addresses: Map<Origin, Address>,
    expected_bytes: usize,
}

#[derive(Default)]
struct Address {
    /// The most that its fetches may bring.
    possible_bytes: usize,
    expected_bytes: usize,
    /// The largest recent answer. It fades with each later one, and with time.
    answer_bytes: usize,
}

/// A place in the window, which must be given back with [`Window::release`].
pub(crate) struct Slot {
    origin: Origin,
    bytes: usize,
    possible_bytes: usize,
}

impl<T> Window<T> {
    pub(crate) fn new() -> Self {
        Self { waiting: FairQueue::new(usize::MAX), addresses: Map::default(), expected_bytes: 0 }
    }

    /// Queues a request, or returns it if it need not wait.
    pub(crate) fn push(&mut self, session: SessionId, request: T) -> Option<T> {
        if self.waiting.is_empty()
            && self.expected_bytes < WINDOW_BYTES
            && has_room(&self.addresses, session.origin)
        {
            return Some(request);
        }
        let cost = Cost { work: self.answer_bytes(session.origin) as u64, bytes: 0 };
        drop(self.waiting.push(&session.path(), request, cost));
        None
    }

    /// The next request that there is room for. If it does go upstream, it must [`Window::occupy`] that room.
    pub(crate) fn pop(&mut self) -> Option<T> {
        let mut is_named = false;
        let is_ready = |depth, account: Account| {
            is_named = if depth == 0 { account.id == 1 } else { is_named };
            depth != 1 || has_room(&self.addresses, Origin { address: account.id, is_named })
        };
        (self.expected_bytes < WINDOW_BYTES).then(|| self.waiting.pop_where(is_ready))?
    }

    pub(crate) fn occupy(&mut self, origin: Origin, bytes_min: usize, possible_bytes: usize) -> Slot {
        let bytes = self.answer_bytes(origin).max(bytes_min);
        let address = self.addresses.entry(origin).or_default();
        address.expected_bytes += bytes;
        address.possible_bytes += possible_bytes;
        self.expected_bytes += bytes;
        Slot { origin, bytes, possible_bytes }
    }

    pub(crate) fn release(&mut self, Slot { origin, bytes, possible_bytes }: Slot, answer_bytes: usize) {
        let address = self.addresses.entry(origin).or_default();
        address.expected_bytes -= bytes;
        address.possible_bytes -= possible_bytes;
        address.answer_bytes = answer_bytes.max(address.answer_bytes / 16 * 15);
        self.expected_bytes -= bytes;
    }

    /// Drops the waiting requests of a session that has closed.
    pub(crate) fn closed(&mut self, session: SessionId) {
        self.waiting.extract(&session.path(), |_| true);
    }

    /// To be called once a second.
    pub(crate) fn sweep(&mut self) {
        self.addresses.retain(|_, address| {
            address.answer_bytes /= 2;
            address.expected_bytes > 0 || address.answer_bytes > ANSWER_BYTES_MIN
        });
    }

    fn answer_bytes(&self, origin: Origin) -> usize {
        self.addresses.get(&origin).map_or(0, |address| address.answer_bytes).max(ANSWER_BYTES_MIN)
    }
}

/// The most that a read of these ranges may bring. A page ends with the first value that fills it.
pub(crate) fn possible_bytes(ranges: &[KeyRange]) -> usize {
    let is_of_cells = !ranges.is_empty() && ranges.iter().all(KeyRange::is_of_cells);
    if is_of_cells { READ_BYTES_MAX + CELL_VALUE_BYTES_MAX } else { MODULE_BYTES_MAX }
}

fn has_room(addresses: &Map<Origin, Address>, origin: Origin) -> bool {
    origin.is_named
        || addresses.get(&origin).is_none_or(|it| {
            it.possible_bytes < ADDRESS_SURPRISE_BYTES && it.expected_bytes < ADDRESS_WINDOW_BYTES
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn session(address: u64, number: u64) -> SessionId {
        SessionId { origin: Origin { address, is_named: false }, number }
    }

    /// Asks `count` times, and returns the slots of all that may go upstream now.
    fn ask(window: &mut Window<SessionId>, from: SessionId, count: usize) -> Vec<Slot> {
        let mut slots = Vec::new();
        for _ in 0..count {
            slots.extend(window.push(from, from).map(|from| window.occupy(from.origin, 0, MODULE_BYTES_MAX)));
        }
        while let Some(from) = window.pop() {
            slots.push(window.occupy(from.origin, 0, MODULE_BYTES_MAX));
        }
        slots
    }

    #[test]
    fn an_address_that_reads_much_gets_few_fetches_at_once_and_holds_up_nobody() {
        let mut window = Window::new();
        let first: Vec<_> = (0..4).flat_map(|number| ask(&mut window, session(1, number), 256)).collect();
        assert_eq!(first.len(), 8);

        first.into_iter().for_each(|slot| window.release(slot, 128 << 10));

        assert_eq!(ask(&mut window, session(1, 0), 0).len(), 4);
        assert_eq!(ask(&mut window, session(2, 4), 8).len(), 8);
    }

    #[test]
    fn an_address_gets_more_fetches_at_once_if_none_can_bring_a_module() {
        let row = KeyRange::only(tess_protocol::keys::cell("0.1.1".parse().unwrap()));
        let (below, beyond) =
            (KeyRange::new(vec![1], row.end.clone()), KeyRange::new(row.start.clone(), vec![9]));

        let counts = [&row, &below, &beyond].map(|range| {
            let (mut window, from) = (Window::new(), session(1, 0));
            let bytes = possible_bytes(&[row.clone(), range.clone()]);
            std::iter::from_fn(|| window.push(from, ()).map(|()| window.occupy(from.origin, 0, bytes)))
                .count()
        });

        assert_eq!(counts, [32, 8, 8]);
    }

    #[test]
    fn the_reads_of_a_session_that_has_closed_are_never_fetched() {
        let mut window = Window::new();
        let first = ask(&mut window, session(1, 0), 256);

        window.closed(session(1, 0));
        first.into_iter().for_each(|slot| window.release(slot, 0));

        assert!(window.pop().is_none());
    }

    #[test]
    fn when_many_addresses_fill_the_window_a_newcomer_waits_for_two_turns_of_each_at_most() {
        let mut window = Window::new();
        let slots: Vec<_> = (0..300).flat_map(|address| ask(&mut window, session(address, 0), 256)).collect();
        assert!(ask(&mut window, session(300, 0), 1).is_empty());

        slots.into_iter().for_each(|slot| window.release(slot, 0));

        assert!((0..601).any(|_| window.pop() == Some(session(300, 0))));
    }
}

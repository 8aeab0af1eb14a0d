//! The bound on requests under way, for each connection, address and subnet.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tess_fair::Origin;
use tess_protocol::SubnetId;

use crate::Map;

/// An address that is not reserved has room for this many full connections.
const ADDRESS_CONNECTIONS: usize = 4;

/// Once half of a subnet's room is in use, such an address has only this much. So it takes thousands to use up the rest.
const ADDRESS_ROOM_MIN: usize = 8;

/// Shares out room for requests. Each subnet has its own, and so has each address and each connection for each subnet. So one
/// that stalls cannot use up the room of the others.
pub(crate) struct Budget {
    subnets: Vec<Used>,
    /// All subnets that the gateway does not know share the room of one.
    unknown: Used,
    /// With the place of the subnet in `subnets`.
    addresses: Map<(Origin, usize), Used>,
    subnet_max: usize,
    connection_max: usize,
}

/// How much room one connection, address or subnet has in use.
#[derive(Clone, Default)]
struct Used(Rc<Cell<usize>>);

/// What one connection has in use, for each subnet that it has asked.
#[derive(Default)]
pub(crate) struct ConnectionUse(RefCell<Vec<(usize, Used)>>);

/// Room that is in use until this is dropped.
pub(crate) struct Permit {
    holders: [Used; 3],
    cost: usize,
}

impl Budget {
    pub(crate) fn new(subnets: usize, subnet_max: usize, connection_max: usize) -> Self {
        let subnets = (0..subnets).map(|_| Used::default()).collect();
        Self { subnets, unknown: Used::default(), addresses: Map::default(), subnet_max, connection_max }
    }

    pub(crate) fn add_subnet(&mut self) {
        self.subnets.push(Used::default());
    }

    /// A connection never holds more than its address and the subnet still have free
    /// (Choudhury and Hahne's dynamic threshold). So as room runs out, those who hold most are refused first.
    pub(crate) fn take(
        &mut self,
        origin: Origin,
        connection: &ConnectionUse,
        subnet: SubnetId,
        cost: usize,
    ) -> Option<Permit> {
        let place = usize::from(subnet.0).min(self.subnets.len());
        let (subnet, connection) = (self.subnets.get(place).unwrap_or(&self.unknown), connection.of(place));
        let address = self.addresses.entry((origin, place)).or_default();
        let mut free = self.subnet_max - subnet.get();
        if !origin.is_named {
            let room = if free > self.subnet_max / 2 {
                ADDRESS_CONNECTIONS * self.connection_max
            } else {
                ADDRESS_ROOM_MIN
            };
            free = free.min(room.checked_sub(address.get())?);
        }
        if connection.get() + cost > self.connection_max || cost > free || connection.get() >= free {
            return None;
        }
        let holders = [connection, address.clone(), subnet.clone()];
        holders.iter().for_each(|used| used.0.update(|used| used + cost));
        Some(Permit { holders, cost })
    }

    /// Forgets the addresses that hold nothing.
    pub(crate) fn sweep(&mut self) {
        self.addresses.retain(|_, used| used.get() > 0);
    }

    pub(crate) fn used(&self) -> usize {
        self.subnets.iter().chain([&self.unknown]).map(Used::get).sum()
    }
}

impl ConnectionUse {
    pub(crate) fn get(&self) -> usize {
        self.0.borrow().iter().map(|(_, used)| used.get()).sum()
    }

    fn of(&self, place: usize) -> Used {
        let mut all = self.0.borrow_mut();
        let index = all.iter().position(|(of, _)| *of == place).unwrap_or_else(|| {
            all.push((place, Used::default()));
            all.len() - 1
        });
        all[index].1.clone()
    }
}

impl Used {
    fn get(&self) -> usize {
        self.0.get()
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.holders.iter().for_each(|used| used.0.update(|used| used - self.cost));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_all(budget: &mut Budget, origin: Origin, subnet: u16) -> Vec<Permit> {
        let connection = ConnectionUse::default();
        std::iter::from_fn(|| budget.take(origin, &connection, SubnetId(subnet), 1)).collect()
    }

    #[test]
    fn greedy_connections_leave_room_for_a_newcomer_and_all_of_another_subnet() {
        let (mut budget, origin) = (Budget::new(2, 1000, 400), Origin { address: 0, is_named: true });

        let greedy: Vec<_> = (0..5).map(|_| take_all(&mut budget, origin, 0)).collect();

        assert_eq!(greedy.iter().map(Vec::len).collect::<Vec<_>>(), [400, 300, 150, 75, 38]);
        assert!(!take_all(&mut budget, origin, 0).is_empty());
        assert_eq!(take_all(&mut budget, origin, 1).len(), 400);
        drop(greedy);
        assert_eq!(budget.used(), 0);
    }

    /// Bug 4049.
    #[test]
    fn requests_for_a_stalled_subnet_take_no_room_for_another_from_their_connection_or_address() {
        let (mut budget, origin) = (Budget::new(2, 65_536, 256), Origin { address: 1, is_named: false });
        let connections = [(); 4].map(|()| ConnectionUse::default());

        let held = [1, 0].map(|subnet| {
            let mut fill =
                |it| Vec::from_iter(std::iter::from_fn(|| budget.take(origin, it, SubnetId(subnet), 1)));
            Vec::from_iter(connections.iter().flat_map(&mut fill))
        });

        assert!(held[0].len() > 3 * 256 && held[0].len() == held[1].len());
    }

    #[test]
    fn an_address_gets_no_more_room_by_opening_more_connections() {
        let (mut budget, from) = (Budget::new(1, 65_536, 256), |address| Origin { address, is_named: false });

        let _greedy: Vec<_> = (0..1000).map(|_| take_all(&mut budget, from(1), 0)).collect();
        budget.sweep();

        assert_eq!((budget.used(), take_all(&mut budget, from(1), 0).len()), (1024, 0));
        assert_eq!(take_all(&mut budget, from(2), 0).len(), 256);

        let _crowd: Vec<_> =
            (0..8000).map(|number| take_all(&mut budget, from(10 + number / 8), 0)).collect();
        assert_eq!(take_all(&mut budget, from(3), 0).len(), 4);
    }
}

//! The bound on requests under way, for each connection and for each subnet.

use std::cell::Cell;
use std::rc::Rc;

use tess_protocol::SubnetId;

/// Shares out room for requests. Each subnet has its own, so one that stalls cannot use up that of the others.
pub(crate) struct Budget {
    subnets: Vec<Account>,
    subnet_max: usize,
    connection_max: usize,
}

/// How much room one connection, or one subnet, has in use.
#[derive(Clone, Default)]
pub(crate) struct Account(Rc<Cell<usize>>);

/// Room that is in use until this is dropped.
pub(crate) struct Permit {
    accounts: [Account; 2],
    cost: usize,
}

impl Budget {
    pub(crate) fn new(subnets: usize, subnet_max: usize, connection_max: usize) -> Self {
        Self { subnets: (0..subnets).map(|_| Account::default()).collect(), subnet_max, connection_max }
    }

    /// A connection never holds more than is still free (Choudhury and Hahne's dynamic threshold). So as room runs
    /// out, those who hold most are refused first.
    pub(crate) fn take(&self, connection: &Account, subnet: SubnetId, cost: usize) -> Option<Permit> {
        let subnet = self.subnets.get(usize::from(subnet.0))?;
        if connection.used() + cost > self.connection_max.min(self.subnet_max - subnet.used()) {
            return None;
        }
        let accounts = [connection.clone(), subnet.clone()];
        accounts.iter().for_each(|account| account.0.update(|used| used + cost));
        Some(Permit { accounts, cost })
    }

    pub(crate) fn used(&self) -> usize {
        self.subnets.iter().map(Account::used).sum()
    }
}

impl Account {
    pub(crate) fn used(&self) -> usize {
        self.0.get()
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.accounts.iter().for_each(|account| account.0.update(|used| used - self.cost));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_all(budget: &Budget, subnet: u16) -> Vec<Permit> {
        let connection = Account::default();
        std::iter::from_fn(|| budget.take(&connection, SubnetId(subnet), 1)).collect()
    }

    #[test]
    fn greedy_connections_leave_room_for_a_newcomer_and_all_of_another_subnet() {
        let budget = Budget::new(2, 1000, 400);

        let greedy: Vec<_> = (0..5).map(|_| take_all(&budget, 0)).collect();

        assert_eq!(greedy.iter().map(Vec::len).collect::<Vec<_>>(), [400, 300, 150, 75, 38]);
        assert!(!take_all(&budget, 0).is_empty());
        assert_eq!(take_all(&budget, 1).len(), 400);
        drop(greedy);
        assert_eq!(budget.used(), 0);
    }
}

//! Hierarchical weighted fair queueing, by Golestani's self-clocked algorithm.

use std::collections::{BTreeMap, VecDeque};

use crate::Account;

/// What an item takes from its accounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// The work of serving it, in any unit that the whole queue uses. It decides the order of service.
    pub work: u64,
    /// The memory that it holds until it leaves the queue. It decides what is dropped when the queue is full.
    pub bytes: usize,
}

/// A bounded queue that shares both its service and its memory between accounts, in proportion to their weights.
///
/// Each item has a path of accounts. The first accounts of all paths share the whole queue, the second accounts share what
/// their parent gets, and so on. Items with the same path leave in order of arrival. No path may be the start of a longer one.
///
/// - An account that always has items waiting gets at least its share of the work, and what others leave of theirs.
/// - An account saves nothing up while it has no items, and needs no memory once it owes nothing.
/// - When the queue is full, the account that holds most for its weight loses its newest item, which the caller is given.
///
/// An operation on one item takes time logarithmic in the number of accounts.
pub struct FairQueue<T> {
    root: Node<T>,
    bytes_max: usize,
}

/// The items of one path, or the accounts under it.
struct Node<T> {
    items: VecDeque<(T, Cost)>,
    children: BTreeMap<Account, Box<Child<T>>>,
    /// Every child, by the virtual time at which its next item would finish. One without items is here only while it owes.
    by_turn: BTreeMap<Rank, Account>,
    /// The children that hold memory, by how much for their weight.
    by_size: BTreeMap<Rank, Account>,
    /// Work over weight. It is the time at which the last item that was served finished.
    virtual_time: u128,
    /// How many children there have been.
    opened: u64,
    /// With those of the children.
    len: usize,
    bytes: usize,
}

/// An amount over a weight, and then the number of the child, so that ties go by arrival.
type Rank = (u128, u64);

/// One account's items, and its place among its siblings.
struct Child<T> {
    node: Node<T>,
    number: u64,
    /// The virtual time that its past work has brought it to.
    charged_until: u128,
    turn: Option<u128>,
    size: Option<u128>,
}

impl<T> FairQueue<T> {
    /// A queue whose items hold at most `bytes_max` together.
    pub fn new(bytes_max: usize) -> Self {
        Self { root: Node::new(), bytes_max }
    }

    /// How many items wait.
    pub fn len(&self) -> usize {
        self.root.len
    }

    /// Whether no item waits.
    pub fn is_empty(&self) -> bool {
        self.root.len == 0
    }

    /// How many items have a path that starts with `under`.
    pub fn len_under(&self, under: &[Account]) -> usize {
        self.root.find(under).map_or(0, |node| node.len)
    }

    /// The memory that those items hold.
    pub fn bytes_under(&self, under: &[Account]) -> usize {
        self.root.find(under).map_or(0, |node| node.bytes)
    }

    /// Adds an item, and returns those that had to be dropped to stay within the bound. The new item may be among them.
    #[must_use = "whoever waits for a dropped item must be told"]
    pub fn push(&mut self, path: &[Account], item: T, cost: Cost) -> Vec<T> {
        self.root.change(path, Some(cost.work), |leaf| {
            debug_assert!(leaf.children.is_empty(), "a path is the start of a longer one");
            leaf.items.push_back((item, cost));
            (leaf.len, leaf.bytes) = (leaf.len + 1, leaf.bytes + cost.bytes);
        });
        std::iter::from_fn(|| (self.root.bytes > self.bytes_max).then(|| self.root.shed())?).collect()
    }

    /// Takes the item whose turn it is, and charges its work to its accounts.
    pub fn pop(&mut self) -> Option<T> {
        self.pop_where(|_, _| true)
    }

    /// The same, but passes over every account for which `is_ready` is false. That is given the account's position in
    /// its path. An account that is passed over saves up no turns.
    pub fn pop_where(&mut self, mut is_ready: impl FnMut(usize, Account) -> bool) -> Option<T> {
        self.root.pop(0, &mut is_ready).map(|(item, _)| item)
    }

    /// Charges every account of a path for work that an item turned out to take, beyond its [`Cost`], after it was popped.
    pub fn charge(&mut self, path: &[Account], work: u64) {
        self.root.charge(path, work);
    }

    /// Drops one item from under a path, as if that part of the queue were full.
    pub fn shed(&mut self, under: &[Account]) -> Option<T> {
        self.root.change(under, None, Node::shed)
    }

    /// The account just under a path that [`FairQueue::shed`] would take from.
    pub fn largest(&self, under: &[Account]) -> Option<Account> {
        self.root.find(under)?.by_size.last_key_value().map(|(_, account)| *account)
    }

    /// Takes out the items under a path that `is_unwanted` picks, free of charge. It looks at all that are under the path.
    pub fn extract(&mut self, under: &[Account], mut is_unwanted: impl FnMut(&T) -> bool) -> Vec<T> {
        let mut extracted = Vec::new();
        if self.len_under(under) > 0 {
            self.root.change(under, None, |node| node.extract(&mut is_unwanted, &mut extracted));
        }
        extracted
    }
}

impl<T> Node<T> {
    fn new() -> Self {
        let (items, children, by_turn, by_size) = Default::default();
        Self { items, children, by_turn, by_size, virtual_time: 0, opened: 0, len: 0, bytes: 0 }
    }

    fn find(&self, path: &[Account]) -> Option<&Self> {
        path.iter().try_fold(self, |node, account| Some(&node.children.get(account)?.node))
    }

    /// The work of the item that would be served next.
    fn next_work(&self) -> u64 {
        let mut children = self.by_turn.values().map(|account| &self.children[account].node);
        match self.items.front() {
            Some((_, cost)) => cost.work,
            None => children.find(|node| node.len > 0).map_or(0, Self::next_work),
        }
    }

    /// Changes the node at the end of a path. `pushed` is the work of the item that the change adds, if that is all it does.
    fn change<R>(&mut self, path: &[Account], pushed: Option<u64>, change: impl FnOnce(&mut Self) -> R) -> R {
        let Some((account, rest)) = path.split_first() else { return change(self) };
        self.update(*account, pushed, |child| child.node.change(rest, pushed, change))
    }

    /// Changes a child, which is made if need be. Every change goes through here, which keeps the totals and the orders true.
    fn update<R>(
        &mut self,
        account: Account,
        pushed: Option<u64>,
        change: impl FnOnce(&mut Child<T>) -> R,
    ) -> R {
        let child = self.children.entry(account).or_insert_with(|| {
            self.opened += 1;
            Box::new(Child {
                node: Self::new(),
                number: self.opened,
                charged_until: 0,
                turn: None,
                size: None,
            })
        });
        let (len, bytes) = (child.node.len, child.node.bytes);
        if len == 0 {
            child.charged_until = child.charged_until.max(self.virtual_time);
        }
        let result = change(child);
        (self.len, self.bytes) = (self.len - len + child.node.len, self.bytes - bytes + child.node.bytes);

        let turn = match pushed {
            Some(_) if len > 0 => child.turn,
            Some(work) => Some(child.charged_until + per_weight(work, account)),
            None if child.node.len > 0 => {
                Some(child.charged_until + per_weight(child.node.next_work(), account))
            }
            None => Some(child.charged_until).filter(|until| *until > self.virtual_time),
        };
        let size = (child.node.bytes > 0).then(|| per_weight(child.node.bytes as u64, account));
        for (order, old, new) in
            [(&mut self.by_turn, &mut child.turn, turn), (&mut self.by_size, &mut child.size, size)]
        {
            if *old != new {
                std::mem::replace(old, new).map(|old| order.remove(&(old, child.number)));
                new.map(|new| order.insert((new, child.number), account));
            }
        }
        if turn.is_none() {
            self.children.remove(&account);
        }
        result
    }

    fn pop(&mut self, depth: usize, is_ready: &mut impl FnMut(usize, Account) -> bool) -> Option<(T, Cost)> {
        if let Some((item, cost)) = self.items.pop_front() {
            (self.len, self.bytes) = (self.len - 1, self.bytes - cost.bytes);
            return Some((item, cost));
        }
        let mut owing = Vec::new();
        let (account, (item, cost)) = self.by_turn.values().find_map(|account| {
            let node = &mut self.children.get_mut(account)?.node;
            if node.len == 0 {
                owing.push(*account);
                return None;
            }
            Some((*account, is_ready(depth, *account).then(|| node.pop(depth + 1, is_ready))??))
        })?;
        (self.len, self.bytes) = (self.len - 1, self.bytes - cost.bytes);
        let child = self.children.get_mut(&account)?;
        self.virtual_time = self.virtual_time.max(child.charged_until + per_weight(cost.work, account));
        child.charged_until = self.virtual_time;
        // The accounts without items that came earlier have now waited out what they owed.
        owing.into_iter().chain([account]).for_each(|account| self.update(account, None, |_| ()));
        Some((item, cost))
    }

    fn charge(&mut self, path: &[Account], work: u64) {
        let Some((account, rest)) = path.split_first() else { return };
        self.update(*account, None, |child| {
            child.charged_until += per_weight(work, *account);
            child.node.charge(rest, work);
        });
    }

    fn shed(&mut self) -> Option<T> {
        if let Some((item, cost)) = self.items.pop_back() {
            (self.len, self.bytes) = (self.len - 1, self.bytes - cost.bytes);
            return Some(item);
        }
        let largest = *self.by_size.last_key_value()?.1;
        self.update(largest, None, |child| child.node.shed())
    }

    fn extract(&mut self, is_unwanted: &mut impl FnMut(&T) -> bool, extracted: &mut Vec<T>) {
        for _ in 0..self.items.len() {
            let Some((item, cost)) = self.items.pop_front() else { break };
            if is_unwanted(&item) {
                (self.len, self.bytes) = (self.len - 1, self.bytes - cost.bytes);
                extracted.push(item);
            } else {
                self.items.push_back((item, cost));
            }
        }
        let mut changed = Vec::new();
        for (account, Child { node, .. }) in
            self.children.iter_mut().map(|(account, child)| (account, &mut **child))
        {
            let (len, bytes) = (node.len, node.bytes);
            node.extract(is_unwanted, extracted);
            (self.len, self.bytes) = (self.len - len + node.len, self.bytes - bytes + node.bytes);
            changed.extend((node.len < len).then_some(*account));
        }
        changed.into_iter().for_each(|account| self.update(account, None, |_| ()));
    }
}

/// In fixed point, so that a small amount over a large weight is not rounded to nothing.
fn per_weight(amount: u64, account: Account) -> u128 {
    let amount = u128::from(amount) << 32;
    if account.weight == 1 { amount } else { amount / u128::from(account.weight) }
}

#[cfg(test)]
mod tests;

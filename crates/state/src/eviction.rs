//! Choosing the saved nodes that leave memory, as S3-FIFO does (Yang and others, 2023).
//!
//! Each stored node that is in memory waits in one of two queues, behind the nodes below it. It comes in *on trial*, and is
//! evicted at the head of that queue unless it has been used again. Otherwise it goes round the *main* queue for as long as it is
//! used. So rows that are used once push out no others, and no work is spent on unsaved nodes, which cannot go.
//!
//! A page is evicted whole. The nodes that a checkpoint has written inside a twig leave memory with its top. A branch is evicted
//! only when the pages and twigs below them are cold. Those of them that another version shares stay with that.
//!
//! **`state.memory`.** Saved nodes are evicted to keep to the memory budget, of which the index takes up to
//! three quarters. Unsaved nodes cannot be evicted, and their amount depends on the load and the round. So a
//! *write buffer* of them lies outside the budget: a quarter of it, up to 192 MiB.
//!
//! - Eviction leaves a sixteenth of the budget free, up to 32 MiB, for the nodes that the next block adds.
//! - Each unsaved node also keeps the rest of its page in memory. So unsaved nodes also count as over the
//!   budget once the cache has passed it by half, or by 128 MiB and a sixteenth, if they take a quarter of
//!   what the index leaves.
//! - Rows that were used once go first, unless they were evicted lately. See journal/eviction.md.
//! - A prefetched row is reserved until its block uses it, for at most 16 heights. Such rows may take 128 MiB
//!   beyond the budget and all else that cannot be evicted.
//! - During a block, what clients read is kept only up to a sixteenth beyond the budget.
//! - Reads that wait for the disk keep what they have found from being freed, and about a sixteenth of the
//!   budget more. `tess_state_cache_bytes` includes that.
//! - Vacant memory beyond a 32nd of the cache goes back to the system. It does so at once if the two pass the
//!   budget and the write buffer, and otherwise within 1,024 heights.

mod queues;

use self::queues::Queue;
pub(crate) use self::queues::{Queues, Ticket};
use crate::VersionNumber;
use crate::arena::Arena;
use crate::slots::{Body, Branch, NODE_BYTES, NodeId};

/// A sweep may pass one node that stays, for so many bytes that memory has grown by.
const STEP_BYTES: usize = 32;
/// It goes this slowly while unsaved nodes alone pass the budget, or two laps have not got under it. Little can be evicted then.
const SLOW_STEP_BYTES: usize = 256;
/// Each node that is evicted earns so many more steps, so a sweep goes on for as long as it pays.
const EVICTION_STEPS: usize = 4;
/// Inner nodes lie no deeper than this below a stored one, unless their twig or page has split and could not tell them.
const INNER_LEVELS_MAX: usize = 128;
/// The nodes in a queue have left the processor's cache, so they are asked for so many ahead.
const LOOKAHEAD: usize = 16;
/// A reservation is for a block that is at most so many versions ahead.
pub(crate) const RESERVED_VERSIONS: u8 = 16;
/// Nobody pays for reservations, so all are void while they may be keeping memory this far over the budget.
pub(crate) const RESERVED_BYTES_MAX: usize = 128 << 20;

/// Why a leaf should stay in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Mark(pub(crate) u8);

impl Mark {
    pub(crate) const NONE: Self = Self(0);
    /// It has been read since it was loaded, or last left the head of a queue.
    pub(crate) const USED: Self = Self(1);
    const RESERVED: u8 = 0x80;

    /// It was prefetched for the block that will make this version. However small the cache, it stays until that has used it.
    pub(crate) fn reserved_for(version: VersionNumber) -> Self {
        Self(Self::RESERVED | version as u8)
    }

    pub(crate) fn is_reservation(self) -> bool {
        self.0 >= Self::RESERVED
    }

    /// Whether it is a reservation for a block after this version.
    #[inline]
    pub(crate) fn outlasts(self, version: VersionNumber) -> bool {
        self.is_reservation()
            && self.0.wrapping_sub(version as u8).wrapping_sub(1) % Self::RESERVED < RESERVED_VERSIONS
    }

    /// Whether it stays when a reader comes with this mark. Only a later reservation replaces one.
    #[inline]
    pub(crate) fn outranks(self, new: Self) -> bool {
        self == new || if new.is_reservation() { self.outlasts(new.0.into()) } else { self != Self::NONE }
    }
}

/// What may be evicted at the moment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Evictable {
    All,
    /// The working copy has changes, and so may point at a branch's children without holding them.
    Leaves,
    /// Forks are running.
    Nothing,
}

impl Arena {
    /// Evicts until the cache is within its budget. It gives up once it has passed, in vain, nodes in proportion to the growth
    /// since the last sweep.
    #[inline]
    pub(crate) fn evict_to_budget(&mut self) {
        if !self.loaded.is_empty() && self.evictable != Evictable::Nothing {
            self.queue_loaded();
        }
        if self.excess_bytes() == 0 {
            (self.unswept_bytes, self.leaves_swept_bytes, self.steps_over_budget) = (0, 0, 0);
            (self.unreserved_excess_bytes, self.void_steps) = (0, 0);
            return;
        }
        let grown_bytes = match self.evictable {
            Evictable::All => {
                self.leaves_swept_bytes = 0;
                std::mem::take(&mut self.unswept_bytes)
            }
            // A small excess can wait for the commit.
            Evictable::Leaves if self.excess_bytes() > self.slack_bytes() => {
                self.unswept_bytes - std::mem::replace(&mut self.leaves_swept_bytes, self.unswept_bytes)
            }
            _ => return,
        };
        let two_laps = 2 * self.queues.len();
        let is_crowded =
            self.charged_unsaved_bytes() > self.room_bytes() || self.steps_over_budget > two_laps;
        let steps = grown_bytes.div_ceil(if is_crowded { SLOW_STEP_BYTES } else { STEP_BYTES }).min(two_laps);
        let are_reservations_void = self.reserved_excess_bytes() >= RESERVED_BYTES_MAX;
        let steps = self.sweep(steps, (!are_reservations_void).then_some(self.newest));
        self.steps_over_budget = if self.excess_bytes() == 0 { 0 } else { self.steps_over_budget + steps };
        self.reclaim();
        let is_void_step = are_reservations_void && self.evictable == Evictable::All;
        self.void_steps += if is_void_step { steps } else { 0 };
        if self.void_steps >= self.queues.len() || self.excess_bytes() < self.unreserved_excess_bytes {
            (self.unreserved_excess_bytes, self.void_steps) = (self.excess_bytes(), 0);
        }
    }

    /// The most of the excess that reservations may be causing. Were they void for an excess of another cause, each block would
    /// wait for its rows one by one, and a node that is short of memory would never catch up.
    pub(crate) fn reserved_excess_bytes(&self) -> usize {
        self.excess_bytes().saturating_sub(self.unreserved_excess_bytes)
    }

    /// A path is loaded from its top, and must be evicted from its end.
    #[inline(never)]
    fn queue_loaded(&mut self) {
        while let Some(id) = self.loaded.pop() {
            if self.is_candidate(id) {
                self.put_on_trial(id);
            }
        }
    }

    /// For a stored node that is in memory. Those below it must have been queued before.
    #[inline]
    pub(crate) fn put_on_trial(&mut self, id: NodeId) {
        self[id].ticket = self.queues.push(Queue::Trial, id);
        // While all fits the budget, no sweep drops the entries of the nodes that have been freed.
        if self.queues.len().is_multiple_of(LOOKAHEAD) && self.queues.len() > self.slots.capacity() {
            for _ in 0..4 * LOOKAHEAD {
                let queue = self.queues.longer();
                self.pop(queue).into_iter().for_each(|id| self[id].ticket = self.queues.push(queue, id));
            }
        }
    }

    fn is_candidate(&self, id: NodeId) -> bool {
        self.is_saved(id) && self.slots.is_stored(id) && !matches!(self.body(id), Body::Cold | Body::Missing)
    }

    /// Takes the head of the queue, and returns its node unless that has been freed, evicted or queued again since.
    #[inline]
    fn pop(&mut self, queue: Queue) -> Option<NodeId> {
        self.queues.peek(queue, LOOKAHEAD).inspect(|soon| self.slots.nodes().prefetch_with_place(*soon));
        let next = self.queues.peek(queue, LOOKAHEAD / 2).filter(|id| self.is_saved(*id));
        let children = next.and_then(|id| self.branch(id)).into_iter().flat_map(|branch| branch.children);
        children.for_each(|child| self.slots.nodes().prefetch_with_place(child));
        let (id, ticket) = self.queues.pop(queue)?;
        ({ self[id].ticket } == ticket && self.is_candidate(id)).then_some(id)
    }

    /// Returns how many nodes it has passed in vain.
    fn sweep(&mut self, mut steps: usize, newest: Option<VersionNumber>) -> usize {
        let mut passed = 0;
        while steps > 0 && self.excess_bytes() > 0 && self.queues.len() > 0 {
            let queue = self.queues.next_to_evict_from(self.excess_bytes() > self.slack_bytes());
            self.path_top = None;
            let Some(id) = self.pop(queue) else { continue };
            if self.evict_if_unused(id, newest) {
                steps = (steps + EVICTION_STEPS).min(2 * self.queues.len());
            } else {
                self[id].ticket = self.queues.push(Queue::Main, id);
                (steps, passed) = (steps - 1, passed + 1);
            }
        }
        passed
    }

    /// Evicts a stored node, if it may go and nothing that would go with it has a mark, and returns whether it did.
    fn evict_if_unused(&mut self, id: NodeId, newest: Option<VersionNumber>) -> bool {
        let is_marked = self.slots.take_mark(id, newest);
        let child_bytes = match self.body(id) {
            Body::Leaf(_) if is_marked => None,
            Body::Leaf(_) => Some([0; 2]),
            Body::Branch(_) if self.evictable != Evictable::All => None,
            Body::Branch(branch) => self.unused_child_bytes(branch, newest, 0).filter(|_| !is_marked),
            _ => None,
        };
        let Some(child_bytes) = child_bytes else { return false };
        if self.slots.nodes().stored(id).is_some_and(|stored| stored.is_page()) {
            self.queues.note_evicted(self.hash(id), self.budget_bytes);
        }
        self.evict(id, child_bytes);
        true
    }

    /// The memory that is freed with each child of a branch that is evicted, unless any of it must stay. It takes the marks of
    /// inner leaves.
    fn unused_child_bytes(
        &mut self,
        branch: Branch,
        newest: Option<VersionNumber>,
        depth: usize,
    ) -> Option<[u32; 2]> {
        let is_in_memory = |id: NodeId| !matches!(self.body(id), Body::Cold | Body::Missing);
        if depth > INNER_LEVELS_MAX
            || branch.children.iter().any(|id| self.slots.is_stored(*id) && is_in_memory(*id))
        {
            return None;
        }
        let mut unused_bytes = |id| {
            let below = match self.branch(id) {
                Some(branch) => self.unused_child_bytes(branch, newest, depth + 1)?,
                None if self.warm_leaf(id).is_some() && self.slots.take_mark(id, newest) => return None,
                None => [0; 2],
            };
            let is_shared = self[id].holders > 1;
            Some(if is_shared { 0 } else { below[0] + below[1] + self.memory_bytes(id) as u32 })
        };
        let [left, right] = branch.children.map(&mut unused_bytes);
        Some([left?, right?])
    }

    /// Evicts the saved subtrees that only this root holds, though they may share nodes with later versions. Otherwise each path
    /// that has changed since would stay in memory twice, for as long as the root is held.
    ///
    /// The root's version must be older than the last checkpoint or spill.
    pub(crate) fn detach(&mut self, root: NodeId) {
        self.frontier.push_back(root);
        while let Some(id) = self.frontier.pop_front() {
            match self.branch(id).filter(|_| self[id].holders == 1) {
                Some(_) if self.slots.is_stored(id) => self.evict(id, [NODE_BYTES as u32; 2]),
                Some(branch) => self.extend_frontier(branch),
                None => {}
            }
        }
        self.slots.end_era(None);
        self.reclaim();
    }

    /// Gives back most of the memory of an arena that only old readers still use.
    pub(crate) fn evict_all_pages(&mut self) {
        for id in self.slots.ids() {
            if !self.is_saved(id) || !self.slots.nodes().stored(id).is_some_and(|stored| stored.is_page()) {
                continue;
            }
            match self.body(id) {
                Body::Leaf(_) => self.evict(id, [0; 2]),
                Body::Branch(_) => self.evict(id, [NODE_BYTES as u32; 2]),
                _ => {}
            }
        }
        self.give_back_vacant();
    }
}

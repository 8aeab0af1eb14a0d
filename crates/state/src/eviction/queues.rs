//! The order in which stored nodes are considered for eviction, and a memory of the pages that have gone.

use std::collections::VecDeque;

use tess_crypto::Hash;

use crate::slots::NodeId;

/// The trial queue gives way once the main one is this many times as long.
const MAIN_PER_TRIAL: usize = 4;
/// One evicted page is remembered for so much of the budget. That is about as many as the cache holds.
const BUDGET_BYTES_PER_GHOST: usize = 2 << 10;

#[derive(Clone, Copy)]
pub(super) enum Queue {
    Trial = 0,
    Main = 1,
}

/// Names an entry of a queue. A node keeps that of its last, so that no entry has to be found when a slot is used again.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Ticket(u32);

#[derive(Default)]
pub(crate) struct Queues {
    entries: [VecDeque<NodeId>; 2],
    /// How many have left each.
    popped: [u32; 2],
    /// Part of the hash of each page that was evicted lately, at a place that another part chooses.
    ghosts: Vec<u16>,
}

impl Queues {
    #[inline]
    pub(super) fn len(&self) -> usize {
        self.entries.iter().map(VecDeque::len).sum()
    }

    pub(super) fn longer(&self) -> Queue {
        self.trial_if_over(1)
    }

    pub(super) fn next_to_evict_from(&self) -> Queue {
        self.trial_if_over(MAIN_PER_TRIAL)
    }

    fn trial_if_over(&self, main_per_trial: usize) -> Queue {
        let [trial, main] = self.entries.each_ref().map(VecDeque::len);
        if trial * main_per_trial > main { Queue::Trial } else { Queue::Main }
    }

    #[inline]
    fn ticket(&self, queue: Queue, place: usize) -> Ticket {
        Ticket(self.popped[queue as usize].wrapping_add(place as u32) << 1 | queue as u32)
    }

    #[inline]
    pub(super) fn push(&mut self, queue: Queue, id: NodeId) -> Ticket {
        self.entries[queue as usize].push_back(id);
        self.ticket(queue, self.entries[queue as usize].len() - 1)
    }

    #[inline]
    pub(super) fn peek(&self, queue: Queue, place: usize) -> Option<NodeId> {
        self.entries[queue as usize].get(place).copied()
    }

    #[inline]
    pub(super) fn pop(&mut self, queue: Queue) -> Option<(NodeId, Ticket)> {
        let head = (self.entries[queue as usize].pop_front()?, self.ticket(queue, 0));
        self.popped[queue as usize] = self.popped[queue as usize].wrapping_add(1);
        Some(head)
    }

    pub(super) fn note_evicted(&mut self, page: Hash, budget_bytes: usize) {
        if self.ghosts.is_empty() {
            self.ghosts = vec![0; budget_bytes / BUDGET_BYTES_PER_GHOST];
        }
        self.ghost_of(page).into_iter().for_each(|(place, ghost)| self.ghosts[place] = ghost);
    }

    /// Such a page would have stayed in a cache of twice the size, so it has passed its trial.
    pub(crate) fn was_evicted_lately(&self, page: Hash) -> bool {
        self.ghost_of(page).is_some_and(|(place, ghost)| self.ghosts[place] == ghost)
    }

    fn ghost_of(&self, Hash([a, b, c, d, e, f, ..]): Hash) -> Option<(usize, u16)> {
        let place = (u32::from_le_bytes([a, b, c, d]) as usize).checked_rem(self.ghosts.len())?;
        Some((place, u16::from_le_bytes([e, f])))
    }
}

//! The messages that have arrived in this block: a queue for each cell, all in one pool.
//!
//! Most cells get one message in a block. In a pool those lie side by side, in about the order that they run in.

use slab::Slab;

use crate::Message;

#[derive(Default)]
pub(crate) struct Arrivals(Slab<Arrival>);

struct Arrival {
    message: Message,
    /// Means nothing in the last of a queue.
    next: usize,
}

/// One cell's part of the [`Arrivals`]. Its ends mean nothing while it is empty.
#[derive(Default)]
pub(crate) struct Queue {
    len: u64,
    first: usize,
    last: usize,
}

impl Queue {
    pub(crate) fn len(&self) -> u64 {
        self.len
    }
}

impl Arrivals {
    /// Also puts the free places back in order.
    pub(crate) fn clear(&mut self) {
        self.0.clear();
    }

    pub(crate) fn first(&self, queue: &Queue) -> Option<&Message> {
        (queue.len > 0).then(|| &self.0[queue.first].message)
    }

    pub(crate) fn push(&mut self, queue: &mut Queue, message: Message) {
        let new = self.0.insert(Arrival { message, next: 0 });
        match queue.len {
            0 => queue.first = new,
            _ => self.0[queue.last].next = new,
        }
        (queue.len, queue.last) = (queue.len + 1, new);
    }

    pub(crate) fn pop(&mut self, queue: &mut Queue) -> Option<Message> {
        queue.len = queue.len.checked_sub(1)?;
        let Arrival { message, next } = self.0.remove(queue.first);
        queue.first = next;
        Some(message)
    }
}

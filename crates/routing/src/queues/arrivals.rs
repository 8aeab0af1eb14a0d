//! The messages that have arrived in this block: a list for each queue of an inbox, all in one pool.
//!
//! Most cells get one message in a block. In a pool those lie side by side, in about the order that they run in.

use slab::Slab;

use crate::Message;

#[derive(Default)]
pub(crate) struct Arrivals(Slab<Arrival>);

struct Arrival {
    /// In its inbox.
    number: u64,
    message: Message,
    /// Means nothing in the last of a list.
    next: usize,
}

/// One queue's part of the [`Arrivals`]. Its ends mean nothing while it is empty.
#[derive(Clone, Debug, Default)]
pub(crate) struct List {
    len: u64,
    first: usize,
    last: usize,
}

impl List {
    pub(crate) fn len(&self) -> u64 {
        self.len
    }
}

impl Arrivals {
    /// Also puts the free places back in order.
    pub(crate) fn clear(&mut self) {
        self.0.clear();
    }

    #[inline]
    pub(crate) fn first(&self, list: &List) -> Option<(u64, &Message)> {
        (list.len > 0).then(|| &self.0[list.first]).map(|it| (it.number, &it.message))
    }

    #[inline]
    pub(crate) fn push(&mut self, list: &mut List, number: u64, message: Message) {
        let new = self.0.insert(Arrival { number, message, next: 0 });
        match list.len {
            0 => list.first = new,
            _ => self.0[list.last].next = new,
        }
        (list.len, list.last) = (list.len + 1, new);
    }

    #[inline]
    pub(crate) fn pop(&mut self, list: &mut List) -> Option<(u64, Message)> {
        list.len = list.len.checked_sub(1)?;
        let Arrival { number, message, next } = self.0.remove(list.first);
        list.first = next;
        Some((number, message))
    }
}

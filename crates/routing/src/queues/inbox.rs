//! A cell's inbox: a queue for each tenant that sends to it, and the order in which those are served (rule `inbox.turns`).
//!
//! The front of a queue is in the state, left there by earlier blocks. What arrives in this block stays in memory, and is
//! written only if it is still there at the end.
//!
//! **`inbox.turns`.** A tenant that floods a cell must hold up only itself. So an *inbox* has several queues,
//! each first in, first out:
//!
//! | Queue | Holds | Counts towards `calls.refused` and `gas.congested` |
//! |---|---|---|
//! | own | clients' calls, timers, and the tenant's own chains | yes |
//! | forwarded | what the tenant sends in another's chains, and whatever the same cells send meanwhile | yes |
//! | one for each other tenant | all that it sends. At a manager, its own tenant's cells have one too | no |
//!
//! Queues take turns by the gas that they have used, and save none up. A message of the first two counts for
//! 1,000,000 at most, so those keep about one turn in five. A forwarded message overtakes none of the own
//! queue. Messages that wait, or are held or deferred, leave the inbox.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::keys::KeyRange;
use tess_protocol::{CallId, CellId, TenantId};
use tess_state::State;

use super::arrivals::{Arrivals, List};
use crate::bounds::{OWN_MESSAGE_TURN_GAS_MAX, ROW_BYTE_GAS, ROW_GAS};
use crate::layout::{self, Rows, number_of, numbered};
use crate::{Body, Message};

/// One queue of an inbox. Each is first in, first out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum QueueId {
    /// Clients' calls, timers, and what the cell's own tenant sends in its own chains.
    Own,
    /// What its own tenant sends in chains that another began, and whatever the same cells send while that waits.
    Forwarded,
    /// All that one other tenant sends. At a manager its own tenant has one too, since strangers can make cells ask for
    /// randomness, and the owner's calls must not wait behind that.
    Tenant(TenantId),
}

impl QueueId {
    /// Another tenant's messages cannot be refused (rule `slices.never-blocked`), so they count towards none of the callee's limits.
    pub(crate) fn counts_as_load(self) -> bool {
        !matches!(self, Self::Tenant(_))
    }

    /// Under it the queue's messages are [`numbered`]. Before version 10 the byte after the inbox's prefix was always 0.
    fn prefix(self, cell: CellId) -> Vec<u8> {
        let mut key = layout::inbox(cell);
        match self {
            Self::Own => key.push(1),
            Self::Forwarded => key.push(2),
            Self::Tenant(TenantId(id)) => key.extend([3].into_iter().chain(id.to_be_bytes())),
        }
        key
    }
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Queue {
    stored: u64,
    #[borsh(skip)]
    arrivals: List,
}

impl Queue {
    fn len(&self) -> u64 {
        self.stored + self.arrivals.len()
    }
}

/// Part of a cell's row.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Inbox {
    /// Messages are numbered in their order of arrival, whichever queue they join.
    next_number: u64,
    own: Queue,
    /// Absent while no other queue is in use, as in most cells.
    turns: Option<Box<Turns>>,
}

/// Start-time fair queuing, with gas for time. A queue that has used gas is next due that much later.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = index)]
struct Turns {
    /// When the queue that was last served was due. No queue counts as due before this, so none can save up turns.
    clock: u64,
    own_due: u64,
    /// An empty queue stays until it is due, or it could forget what it has used.
    others: BTreeMap<QueueId, (u64, Queue)>,
    /// Those of them that have messages.
    #[borsh(skip)]
    by_due: BTreeSet<(u64, QueueId)>,
    /// How many of the forwarded messages are in chains that another tenant began.
    for_others: u32,
}

impl Turns {
    fn index(&mut self) {
        self.by_due =
            self.others.iter().filter(|(_, it)| it.1.len() > 0).map(|(id, it)| (it.0, *id)).collect();
    }

    /// Changes one of the other queues, or when it is due.
    fn change<T>(&mut self, id: QueueId, change: impl FnOnce(&mut u64, &mut Queue) -> T) -> T {
        let (due, queue) = self.others.entry(id).or_default();
        self.by_due.remove(&(*due, id));
        if queue.len() == 0 {
            *due = self.clock.max(*due);
        }
        let result = change(due, queue);
        if queue.len() > 0 {
            self.by_due.insert((*due, id));
        }
        result
    }
}

fn sending_cell(message: &Message) -> Option<CellId> {
    let (Body::Call { from, .. } | Body::Answer { from, .. }) = message.body else { return None };
    Some(from)
}

/// Whether it is a call or an answer in a chain that another tenant began.
fn is_for_another(message: &Message) -> bool {
    message.return_stack.origin_other_than(message.to.tenant).is_some()
}

impl Inbox {
    pub(crate) fn is_empty(&self) -> bool {
        self.own.len() == 0 && self.turns.as_ref().is_none_or(|turns| turns.by_due.is_empty())
    }

    /// How many messages a client's new call would wait behind.
    pub(crate) fn own_len(&self) -> u64 {
        self.own.len()
    }

    /// How many are in the queues that [count as load](QueueId::counts_as_load).
    pub(crate) fn load(&self) -> u64 {
        self.own.len() + self.queue(QueueId::Forwarded).map_or(0, Queue::len)
    }

    /// The same, less those in chains that another tenant began.
    pub(crate) fn own_load(&self) -> u64 {
        self.load().saturating_sub(self.turns.as_ref().map_or(0, |turns| turns.for_others.into()))
    }

    fn queue(&self, id: QueueId) -> Option<&Queue> {
        if id == QueueId::Own { Some(&self.own) } else { Some(&self.turns.as_ref()?.others.get(&id)?.1) }
    }

    /// The message that will most likely run first, if it is in memory.
    #[inline]
    pub(crate) fn first_arrival<'a>(&self, pool: &'a Arrivals) -> Option<&'a Message> {
        pool.first(&self.own.arrivals).map(|(_, message)| message)
    }

    /// Returns the queue that the message has joined.
    #[inline]
    pub(crate) fn push(&mut self, state: &mut State, pool: &mut Arrivals, message: Message) -> QueueId {
        let (id, number) = (self.queue_for(state, &message), self.next_number);
        self.next_number += 1;
        if id == QueueId::Own {
            pool.push(&mut self.own.arrivals, number, message);
            return id;
        }
        let turns = self.turns.get_or_insert_default();
        if let (QueueId::Forwarded, Some(from)) = (id, sending_cell(&message)) {
            turns.for_others += u32::from(is_for_another(&message));
            state.write(&layout::last_forwarded(message.to, from), &number);
        }
        turns.change(id, |_, queue| pool.push(&mut queue.arrivals, number, message));
        id
    }

    /// Rule `messages.order`. A cell that has a message among the forwarded ones sends its next there too, whoever began the chain.
    #[inline]
    fn queue_for(&self, state: &mut State, message: &Message) -> QueueId {
        let (Some(from), to) = (sending_cell(message), message.to) else { return QueueId::Own };
        let mut follows =
            || self.load() > self.own.len() && state.get(&layout::last_forwarded(to, from)).is_some();
        if from.tenant != to.tenant || to.is_manager() {
            QueueId::Tenant(from.tenant)
        } else if is_for_another(message) || follows() {
            QueueId::Forwarded
        } else {
            QueueId::Own
        }
    }

    /// The queue whose turn it is. The cell's own wins a tie.
    #[inline]
    pub(crate) fn next_queue(&self, state: &mut State, pool: &Arrivals, cell: CellId) -> Option<QueueId> {
        let own = (self.own.len() > 0).then_some(QueueId::Own);
        let Some(turns) = &self.turns else { return own };
        let mut first = |id| self.first_number(state, pool, cell, id);
        let earlier = turns.by_due.iter().map(|(_, id)| *id);
        // Rule `messages.order`. A forwarded message overtakes none in the cell's own queue, since that may be from the same sender.
        earlier
            .take_while(|id| own.is_none() || self.due(*id) < self.due(QueueId::Own))
            .find(|id| *id != QueueId::Forwarded || first(*id) < first(QueueId::Own))
            .or(own)
    }

    fn first_number(&self, state: &mut State, pool: &Arrivals, cell: CellId, id: QueueId) -> u64 {
        let first = self.queue(id).and_then(|queue| match queue.stored {
            0 => pool.first(&queue.arrivals).map(|(number, _)| number),
            _ => {
                let rows = KeyRange::under(id.prefix(cell));
                state.next(&rows.start, &rows.end).map(|(key, _)| number_of(key))
            }
        });
        first.unwrap_or(u64::MAX)
    }

    /// When the queue is next to be served, whether or not it has messages.
    pub(crate) fn due(&self, id: QueueId) -> u64 {
        self.turns.as_ref().map_or(0, |turns| {
            let other = || turns.others.get(&id).map_or(0, |(due, _)| *due);
            turns.clock.max(if id == QueueId::Own { turns.own_due } else { other() })
        })
    }

    #[inline]
    pub(crate) fn pop(
        &mut self,
        state: &mut State,
        pool: &mut Arrivals,
        cell: CellId,
        id: QueueId,
    ) -> Option<(u64, Message)> {
        let mut pop = |queue: &mut Queue| {
            let Some(left) = queue.stored.checked_sub(1) else { return pool.pop(&mut queue.arrivals) };
            queue.stored = left;
            let (key, message) = state.first(id.prefix(cell))?;
            state.delete(&key);
            Some((number_of(&key), message))
        };
        if id == QueueId::Own {
            return pop(&mut self.own);
        }
        let turns = self.turns.as_mut()?;
        let (number, message) = turns.change(id, |_, queue| pop(queue))?;
        if let (QueueId::Forwarded, Some(from)) = (id, sending_cell(&message)) {
            turns.for_others -= u32::from(is_for_another(&message));
            let key = layout::last_forwarded(cell, from);
            if state.read(&key) == Some(number) {
                state.delete(&key);
            }
        }
        Some((number, message))
    }

    /// Takes back the last [`Inbox::pop`] of the cell's own queue, and returns the size of the row that this writes.
    pub(crate) fn put_back(&mut self, state: &mut State, number: u64, message: &Message) -> u64 {
        self.own.stored += 1;
        state.write(&numbered(QueueId::Own.prefix(message.to), number), message)
    }

    /// Moves the messages that are in memory to another pool.
    pub(crate) fn move_arrivals(&mut self, from: &mut Arrivals, to: &mut Arrivals) {
        let others =
            self.turns.iter_mut().flat_map(|turns| turns.others.values_mut().map(|(_, queue)| queue));
        for queue in others.chain([&mut self.own]) {
            let mut old = std::mem::take(&mut queue.arrivals);
            while let Some((number, message)) = from.pop(&mut old) {
                to.push(&mut queue.arrivals, number, message);
            }
        }
    }

    /// Counts gas against the queue that is being served.
    #[inline]
    pub(crate) fn charge(&mut self, id: QueueId, gas: u64) {
        if id == QueueId::Own && self.turns.is_none() {
            return;
        }
        let gas = if id.counts_as_load() { gas.min(OWN_MESSAGE_TURN_GAS_MAX) } else { gas };
        let (start, turns) = (self.due(id), self.turns.get_or_insert_default());
        if id == QueueId::Own {
            turns.own_due = start + gas;
        } else {
            turns.change(id, |due, _| *due = start + gas);
        }
    }

    /// Begins to serve a message of that queue. It costs something even if it then waits, or is held, without running.
    #[inline]
    pub(crate) fn begin_turn(&mut self, id: QueueId) {
        let due = self.due(id);
        self.turns.iter_mut().for_each(|turns| turns.clock = due);
        self.charge(id, ROW_GAS);
    }

    /// Writes the messages that are in memory, and returns the price of that. Calls on trial go to `drop_call` instead.
    pub(crate) fn store(
        &mut self,
        state: &mut State,
        pool: &mut Arrivals,
        cell: CellId,
        mut drop_call: impl FnMut(CallId),
    ) -> u64 {
        if self.is_empty() {
            self.turns = None;
            return 0;
        }
        let mut gas = 0;
        let mut store = |id: QueueId, queue: &mut Queue| {
            while let Some((number, message)) = pool.pop(&mut queue.arrivals) {
                if let Some(call) = message.on_trial() {
                    drop_call(call.id());
                } else {
                    gas += ROW_GAS + ROW_BYTE_GAS * state.write(&numbered(id.prefix(cell), number), &message);
                    queue.stored += 1;
                }
            }
        };
        store(QueueId::Own, &mut self.own);
        if let Some(turns) = &mut self.turns {
            turns.others.iter_mut().for_each(|(id, (_, queue))| store(*id, queue));
            turns.others.retain(|_, (due, queue)| queue.stored > 0 || *due > turns.clock);
        }
        self.turns.take_if(|turns| turns.others.is_empty());
        gas
    }
}

//! **`messages.open`.** A subnet takes an answer from a peer only if it made that call, and has had no answer to it.
//!
//! Streams deliver each message once, but a restore makes further messages. A restored callee answers again what its
//! backup had under way, and a restored caller is sent answers to calls that only its lost chain made.
//!
//! So each call that leaves the subnet gets a [`Ticket`], which comes back with its answer. The state has one bit for it
//! until then, in a row for each block and peer. An answer whose bit is not set is dropped. Calls from before version 18
//! have no ticket, and their answers are always taken.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::SubnetId;

use crate::layout::{self, Rows, numbered};
use crate::{BlockContext, Body, Message};

/// The low bits of a ticket. No block has the gas for so many calls.
const INDEX_BITS: u32 = 24;

/// A number from the hash of the block that made a call, so that no other chain has it, and then the call's index in its row.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ticket(NonZeroU64);

/// The rows that one block has used, by peer and the high bits of their tickets.
#[derive(Default)]
pub(crate) struct OpenCalls(BTreeMap<(SubnetId, u64), Row>);

struct Row {
    /// A bit for each index, set while that call is open.
    bits: Vec<u8>,
    next_index: usize,
}

impl BlockContext {
    /// To be called with each message that leaves for `peer`.
    pub(crate) fn open_call(&mut self, peer: SubnetId, message: &mut Message) {
        let (Body::Call { .. }, Some(step)) = (&message.body, message.return_stack.steps.last_mut()) else {
            return;
        };
        let block = (self.streams.stamper.seed() >> INDEX_BITS).max(1);
        let row = self.open_calls_row(peer, block);
        let index = row.next_index;
        row.next_index += 1;
        row.bits.resize(row.next_index.div_ceil(8), 0);
        row.bits[index / 8] |= 1 << (index % 8);
        step.ticket = NonZeroU64::new(block << INDEX_BITS | index as u64).map(Ticket);
    }

    /// To be called with each message that arrives from `peer`. Returns whether it is to be delivered.
    pub(crate) fn close_call(&mut self, peer: SubnetId, message: &mut Message) -> bool {
        let Some(Ticket(ticket)) = message.return_stack.answered.take() else { return true };
        let (block, index) = (ticket.get() >> INDEX_BITS, (ticket.get() % (1 << INDEX_BITS)) as usize);
        let Some(byte) = self.open_calls_row(peer, block).bits.get_mut(index / 8) else { return false };
        let before = *byte;
        *byte &= !(1 << (index % 8));
        *byte != before
    }

    pub(crate) fn save_open_calls(&mut self) {
        for ((peer, block), Row { bits, .. }) in std::mem::take(&mut self.streams.open_calls.0) {
            let key = numbered(layout::open_calls(peer), block);
            if bits.iter().all(|byte| *byte == 0) {
                self.state.delete(&key);
            } else {
                self.state.write(&key, &bits);
            }
        }
    }

    /// If two blocks have the same number, the later one's calls follow the earlier one's.
    fn open_calls_row(&mut self, peer: SubnetId, block: u64) -> &mut Row {
        self.streams.open_calls.0.entry((peer, block)).or_insert_with(|| {
            let bits: Vec<u8> =
                self.state.read(&numbered(layout::open_calls(peer), block)).unwrap_or_default();
            Row { next_index: bits.len() * 8, bits }
        })
    }
}

//! Lets groups of one tenant's cells run side by side.
//!
//! A group is a [`BlockContext`] of its own, with a fork of the state, its cells and a copy of their tenant's account. It sees
//! nothing that another group does, so no result depends on threads. It follows the same rules by the same code as the whole
//! block, but only where they involve no other cell. All else it leaves to the block, which goes on serially afterwards.
//!
//! **`groups.serial`.** A group leaves to the ordinary turns whatever involves more than one cell and its
//! grant. Such a message stays first in its inbox, and the group runs no more of that cell.
//!
//! | Left | When |
//! |---|---|
//! | a call, unaccepted | it is early, an early call follows it, or its first nonce is past the grant or is a guest's under a pass policy |
//! | a message, unrun | another tenant sent or awaits it, its return stack is full, its cell is deleted or migrating, its module is not resident, or it is a failure whose line in the log might pass the grant |
//! | a message, run and undone | it would pass the grant, met a quota, would wait for room, or is an answer whose handler failed |

mod grant;
mod plan;
mod split;

use std::sync::Arc;

use tess_failpoints::probe;
use tess_protocol::{CellId, Nonce, SignedCall};

pub use self::grant::Claims;
use self::grant::Grant;
pub(crate) use self::plan::Plan;
use crate::accept::early::EarlyCalls;
use crate::queues::deferred::storage_bytes;
use crate::queues::inbox::QueueId;
use crate::{BlockContext, Body, CellHandle, Message, Stage};

/// What all the groups of one turn read, and none changes.
struct Shared {
    plan: Plan,
    grant: Grant,
    early: EarlyCalls,
}

/// What the context of a group has beyond that of a block.
pub(crate) struct Group {
    shared: Arc<Shared>,
    index: usize,
    /// For each group, what this one has sent it in this wave. Between waves, it is what that one has sent.
    mail: Vec<Vec<Message>>,
    /// What it has sent to cells that are in no group, on any subnet.
    outbound: Vec<Message>,
    /// The positions of the calls that it has left to the block.
    left_calls: Vec<u32>,
    /// Its gas when the last wave ended: in all, and what its tenant was charged.
    gas_counted: [u64; 2],
}

impl Group {
    /// How many groups there are.
    pub(crate) fn count(&self) -> u64 {
        self.mail.len() as u64
    }

    /// Where a message for that cell waits, unless the cell is this group's own. All that one cell sends to another thus
    /// takes one way, which keeps rule `messages.order`.
    pub(crate) fn outbox_for(&mut self, cell: CellId) -> Option<&mut Vec<Message>> {
        match self.shared.plan.group_of(cell) {
            Some(index) if index == self.index => None,
            Some(index) => Some(&mut self.mail[index]),
            None => Some(&mut self.outbound),
        }
    }
}

impl BlockContext {
    pub fn is_group(&self) -> bool {
        self.group.is_some()
    }

    fn group(&mut self) -> &mut Group {
        self.group.as_mut().expect("this is the context of a group")
    }

    /// How many messages the other groups have sent this one in the last wave.
    pub fn mail_len(&self) -> usize {
        self.group.iter().flat_map(|group| &group.mail).map(Vec::len).sum()
    }

    /// Begins a group's wave: puts what the others have sent it in its inboxes.
    pub fn take_mail(&mut self) {
        // The answers to calls that find no cell are sent meanwhile.
        let empty = self.group().mail.iter().map(|mail| Vec::with_capacity(mail.len())).collect();
        for mut mail in std::mem::replace(&mut self.group().mail, empty) {
            self.deliver_all(&mut mail);
        }
    }

    /// A group's last wave. It runs nothing, and writes what is left in its inboxes.
    pub fn close_group(&mut self) {
        self.take_mail();
        self.deliver_sent();
        self.sum_up_cells();
    }

    /// Rule `groups.serial`. Leaves the call to the block if it concerns the early calls, or its first nonce is past the grant.
    pub(crate) fn leaves_to_block(&mut self, call: &SignedCall, position: u32, next: Option<Nonce>) -> bool {
        let has_successor = self.group().shared.early.has_successor(call);
        let is_left = has_successor
            || call.nonce() != next.unwrap_or_default()
            || (next.is_none() && !self.is_nonce_granted(call));
        if is_left {
            probe!("groups: a call is left to the block");
            self.group().left_calls.push(position);
        }
        is_left
    }

    /// Rule `groups.serial`. Whether the group must leave the cell alone, now that it is the turn of that queue.
    pub(crate) fn is_left_to_block(&mut self, handle: CellHandle, queue: QueueId) -> bool {
        let cell = &mut self.cells[handle];
        cell.is_left_to_block |= queue != QueueId::Own || cell.row.life.stage != Stage::Living;
        cell.is_left_to_block
    }

    /// Rule `groups.serial`. Puts back the message that the group has last taken. The cell runs no more in this group.
    pub fn leave_to_block(&mut self, handle: CellHandle, message: &Message) {
        let (cell, tenant) = (&mut self.cells[handle], message.to.tenant);
        cell.is_left_to_block = true;
        let bytes = cell.row.inbox.put_back(&mut self.state, self.queues.running.number, message);
        self.charge_row(tenant, bytes);
        self.usage_mut(tenant).waiting += 1;
    }

    /// The same for a message that has [begun](BlockContext::begin), and whose run has been undone.
    pub fn leave_begun_to_block(&mut self, handle: CellHandle, message: &Message) {
        probe!("groups: a run is undone and left to the block");
        self.take_back(handle);
        match message.body {
            Body::Answer { from, .. } => self.occupy(handle, from.subnet, &message.return_stack),
            Body::Timer { .. } => self.usage_mut(message.to.tenant).storage_bytes += storage_bytes(message),
            Body::Call { .. } | Body::Client(_) => {}
        }
        self.leave_to_block(handle, message);
    }
}

impl Message {
    /// Whether a cell of another tenant awaits its answer. That tenant is then paced, or pays for part of it.
    pub fn involves_another_tenant(&self) -> bool {
        self.return_stack.steps.iter().any(|step| step.cell.tenant != self.to.tenant)
    }
}

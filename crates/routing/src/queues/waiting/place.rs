//! What is noted of each message that waits.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{Caller, CellId, SubnetId, TenantId, Time};

use crate::queues::inbox::QueueId;
use crate::{Body, Message};

/// The room that a handler asked for.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Need {
    pub subnet: SubnetId,
    pub calls: u32,
    /// The tenant that began the chain, if the call waits for its turn to be forwarded.
    pub origin: Option<TenantId>,
}

/// One row, under the call's number, which is a ticket. The call itself is in another, so that the index loads quickly.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Place {
    pub(crate) cell: CellId,
    pub(super) sender: Caller,
    /// `None` if it has not run yet, because it came behind another of its sender's, or if a manager holds it (rule `family.restored`).
    pub(super) need: Option<Need>,
    /// The running time at which it began to wait.
    pub(super) since: Time,
    /// Whether it has had its turn towards one subnet, and lost it by waiting for another.
    pub(super) has_changed_lines: bool,
    /// Whether a send for another tenant has taken a place while it was first in its line.
    pub(super) is_overtaken: bool,
    /// Rule `quota.paced`. If it is paced: whether the cell that began its chain was late, and a ticket from when it joined its
    /// line. So the cells that send such calls take turns, however many each has behind its first.
    pub(crate) paced: Rank,
    pub(super) role: Role,
    /// Unless it is a plain call, the first bytes of the hash of the module that had the need.
    pub(super) module: [u8; 4],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Role {
    Call,
    /// This and the next keep their room while they wait.
    Answer,
    /// An answer that nobody awaits.
    Callback,
    /// A call that follows an answer, and so must not fail.
    LaterCall,
}

pub(super) const AWAITED: &[Role] = &[Role::Call, Role::Answer, Role::LaterCall];
pub(super) const ANSWERS: &[Role] = &[Role::Answer, Role::Callback];

impl Role {
    pub(super) fn of(message: &Message) -> Self {
        match message.body {
            Body::Answer { .. } if message.return_stack.is_empty() => Self::Callback,
            Body::Answer { .. } => Self::Answer,
            Body::Call { from, .. }
                if message.return_stack.follows_an_answer && from.tenant == message.to.tenant =>
            {
                Self::LaterCall
            }
            _ => Self::Call,
        }
    }
}

/// The order in a line: first those without the flag, and each kind by its ticket.
pub(crate) type Rank = (bool, u64);

impl Place {
    /// Other tenants come last among those that wait only for gas, since they may have any number there. Clients' and cells' calls wait
    /// for room on different terms, so each kind has its own first.
    pub(super) fn rank(&self, number: u64) -> Rank {
        match self.need {
            None => (self.is_visitors(), number),
            Some(Need { origin: None, .. }) => (self.is_from_a_cell(), number),
            Some(_) => self.paced,
        }
    }

    pub(crate) fn is_paced(&self) -> bool {
        self.need.is_some_and(|need| need.origin.is_some())
    }

    pub(super) fn is_visitors(&self) -> bool {
        self.queue() != QueueId::Own
    }

    pub(super) fn is_from_a_cell(&self) -> bool {
        matches!(self.sender, Caller::Cell(_))
    }

    pub(super) fn queue(&self) -> QueueId {
        match self.sender {
            Caller::Cell(from) if from.tenant != self.cell.tenant => QueueId::Tenant(from.tenant),
            _ => QueueId::Own,
        }
    }

    pub(super) fn waits_for_another_than(&self, subnet: SubnetId) -> bool {
        self.need.is_some_and(|need| need.subnet != subnet)
    }

    pub(super) fn line(&self) -> Line {
        self.need.map(|need| (need.subnet, need.origin))
    }

    pub(super) fn clients_calls(&self) -> u64 {
        matches!(self.sender, Caller::Client(_)).into()
    }
}

/// The subnet and the origin of a [`Need`].
pub(crate) type Room = (SubnetId, Option<TenantId>);
/// Those in the line `None` wait only for gas.
pub(crate) type Line = Option<Room>;

//! Rule `trace.steps`. What a subnet records of the handlers that ran for one client's call.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::keys::TENANTS;
use crate::{CallId, Caller, CellId, Failure, Height, TenantId, Time};

const TRACES: u8 = 0x21;
const WATCHES: u8 = 0x22;

/// A tenant has this many rows of traces. A call's id picks one, and replaces whichever call had it.
pub const SLOTS: u16 = 1_024;
/// A trace takes no further step once it has this size.
pub const TRACE_BYTES: usize = 4_096;
/// How long after [`crate::manager::TRACE`] all of a call's steps are recorded.
pub const WATCH_LIFETIME: Duration = Duration::from_secs(60);

/// The steps of one call in one tenant's cells on one subnet, in the order in which they ran.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trace {
    pub call: CallId,
    pub steps: Vec<TraceStep>,
    /// How many later steps found no room.
    pub omitted: u32,
}

/// One run of a handler.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TraceStep {
    pub cell: CellId,
    /// As the module exports it, such as `call:bid`.
    pub handler: String,
    pub caller: Caller,
    /// The cells that awaited its answer, beginning with the one that the client called.
    pub waiting: Vec<CellId>,
    pub height: Height,
    pub time: Time,
    /// Orders the steps of one subnet, whatever their tenants.
    pub ticket: u64,
    pub gas: u64,
    /// The failure that an answer handler was given.
    pub given: Option<Failure>,
    pub end: StepEnd,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StepEnd {
    Replied,
    Refused,
    Forwarded { to: CellId, method: String },
    Failed(Failure),
}

/// The call whose every step a tenant's owner has asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watch {
    pub call: CallId,
    pub until: Time,
}

impl Trace {
    pub fn key(tenant: TenantId, CallId(call): CallId) -> Vec<u8> {
        let slot = u16::from_be_bytes([call.0[0], call.0[1]]) % SLOTS;
        [&Self::prefix(tenant)[..], &slot.to_be_bytes()].concat()
    }

    pub fn prefix(tenant: TenantId) -> Vec<u8> {
        [[TENANTS, TRACES], tenant.0.to_be_bytes()].concat()
    }
}

impl TraceStep {
    /// The failure with which it ended, or else the one that it was given.
    pub fn failure(&self) -> Option<&Failure> {
        match &self.end {
            StepEnd::Failed(failure) => Some(failure),
            _ => self.given.as_ref(),
        }
    }
}

impl Watch {
    pub fn key(tenant: TenantId) -> Vec<u8> {
        [[TENANTS, WATCHES], tenant.0.to_be_bytes()].concat()
    }
}

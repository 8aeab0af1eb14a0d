//! **`waiting.sparing`.** Runs a cell's message again, with more and more sends that need no room, until its handler has all that it insists on.
//!
//! The handler is told of the shortage first, since many a handler can do without its call, and some take all the room there is.
//!
//! A handler that may overdraw first gets 8 sends without room, towards the subnet that it lacked, and four
//! times as many whenever it gives up again. A shortage towards another subnet is judged by itself. Once
//! those runs have taken half of a message's gas, the next needs no room towards any subnet that is not in
//! trouble, and the one after that none at all.

use std::collections::BTreeMap;

use tess_protocol::limits::MESSAGE_GAS_MAX;
use tess_protocol::{Failure, SubnetId};
use tess_routing::bounds::{SPARING_FACTOR, SPARING_SENDS_MAX};
use tess_routing::{Body, CellHandle, Message, Need, Remedy, Router, Shortage};

use crate::host_context::StorageLimit;
use crate::runner::{Runner, Task};
use crate::sandbox::Ending;

/// Which of a handler's sends need no room.
#[derive(Clone, Default)]
pub(crate) enum Overdraft {
    #[default]
    None,
    /// So many towards each of these subnets.
    Sends(BTreeMap<SubnetId, u32>),
    /// Any number, towards these subnets and all that are not in trouble.
    Healthy(Vec<SubnetId>),
    All,
}

impl Overdraft {
    pub(crate) fn allows(&self, router: &Router, subnet: SubnetId) -> bool {
        let subnet = router.destination(subnet);
        match self {
            Self::None => false,
            Self::Sends(left) => left.get(&subnet).is_some_and(|left| *left > 0),
            Self::Healthy(others) => !router.is_in_trouble(subnet) || others.contains(&subnet),
            Self::All => true,
        }
    }

    pub(crate) fn spend(&mut self, subnet: SubnetId) {
        if let Self::Sends(left) = self {
            left.entry(subnet).and_modify(|left| *left -= 1);
        }
    }

    /// For the run after one that lacked room towards that subnet. If runs are costly, at most two more follow.
    fn widened(self, subnet: SubnetId, is_costly: bool) -> Self {
        match self {
            Self::None => Self::Sends(BTreeMap::new()).widened(subnet, is_costly),
            Self::Sends(sends) if is_costly => Self::Healthy(sends.into_keys().chain([subnet]).collect()),
            Self::Sends(mut sends) => {
                sends
                    .entry(subnet)
                    .and_modify(|it| *it = it.saturating_mul(SPARING_FACTOR))
                    .or_insert(SPARING_SENDS_MAX);
                Self::Sends(sends)
            }
            Self::Healthy(_) | Self::All => Self::All,
        }
    }
}

impl Runner<'_> {
    /// Takes the ending of a handler's first run, and returns that of its last. An error is the room that the message must wait for,
    /// and all its runs have then been undone.
    pub(crate) fn overdraw_if_short(
        &mut self,
        handle: CellHandle,
        message: &Message,
        task: Task,
        mut ending: Ending,
    ) -> Result<Ending, Need> {
        let (mut overdraft, gas_before) = (Overdraft::default(), self.ctx().gas_used());
        while matches!(message.body, Body::Call { .. } | Body::Answer { .. })
            && let Some(Shortage::Room { subnet, calls }) = self.host().room_shortage(&ending, false)
        {
            let host = self.host();
            // A call may refuse or trap for want of room, and that is its answer. A later step has no such choice.
            let insists = task.limit == StorageLimit::None || ending == Ending::Failed(Failure::Busy);
            let explained = host.explain(ending);
            host.undo();
            let need = Need { subnet: host.ctx.router().destination(subnet), calls, origin: None };
            if !overdraft.allows(host.ctx.router(), subnet) {
                match host.ctx.remedy(message, need) {
                    Remedy::Overdraw => {}
                    Remedy::Wait if insists => return Err(need),
                    Remedy::Wait | Remedy::Fail => return Ok(explained),
                }
            }
            overdraft =
                overdraft.widened(need.subnet, host.ctx.gas_used() - gas_before > MESSAGE_GAS_MAX / 2);
            host.begin(handle, task.limit);
            host.allow_overdraft(overdraft.clone());
            ending = self.run_handler(handle, task).0;
        }
        Ok(ending)
    }
}

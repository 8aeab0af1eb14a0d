//! Runs one message, and sees to its answer.

use tess_crypto::Hash;
use tess_protocol::limits::MESSAGE_GAS_MAX;
use tess_protocol::{Caller, Failure, TenantId};
use tess_routing::bounds::{LOOKUP_GAS, WAY_BACK_STEPS_MAX};
use tess_routing::{Answer, Body, Message, Slot, Traffic, WayBack};

use crate::resident::ResidentModules;
use crate::sandbox::{self, Ending, Entry, Invocation, Run, Sandbox};
use crate::suspension;
use crate::world::World;

/// Runs the messages of one block.
pub(crate) struct Runner<'a> {
    sandbox: &'a mut Sandbox<Box<World>>,
    /// Absent only while the sandbox has it.
    world: Option<Box<World>>,
    resident: &'a mut ResidentModules,
}

/// What is asked of a cell's code.
pub(crate) struct Task<'a> {
    pub(crate) module: Hash,
    pub(crate) entry: Entry<'a>,
    pub(crate) args: &'a [u8],
    pub(crate) caller: Caller,
}

impl<'a> Runner<'a> {
    pub(crate) fn new(
        sandbox: &'a mut Sandbox<Box<World>>,
        resident: &'a mut ResidentModules,
        traffic: Traffic,
    ) -> Self {
        sandbox.begin_block();
        Self { sandbox, world: Some(Box::new(World::new(traffic))), resident }
    }

    pub(crate) fn world(&mut self) -> &mut World {
        self.world.as_mut().expect("no handler is running")
    }

    pub(crate) fn traffic(&mut self) -> &mut Traffic {
        &mut self.world().traffic
    }

    pub(crate) fn into_traffic(self) -> Traffic {
        self.world.expect("no handler is running").traffic
    }

    pub(crate) fn run(&mut self, slot: Slot, Message { to, body, way_back }: Message) {
        let gas_before = self.traffic().gas_used();
        self.traffic().charge(to.tenant, LOOKUP_GAS);
        if !suspension::may_run(self.traffic(), slot, &body) {
            suspension::refuse(self.traffic(), slot, body, way_back);
        } else if to.is_manager() {
            self.manage(slot, &body, way_back);
        } else {
            self.handle(slot, &body, way_back);
        }
        let gas = self.traffic().gas_used() - gas_before;
        self.traffic().note_cost(slot, gas);
    }

    fn handle(&mut self, slot: Slot, body: &Body, way_back: WayBack) {
        let (entry, args, caller) = match body {
            Body::Client(call) => (Entry::Call(call.method()), call.args(), Caller::Client(call.sender())),
            Body::Call { from, method, args } => (Entry::Call(method), &args[..], Caller::Cell(*from)),
            Body::Timer { handler, args } => {
                (Entry::Timer(handler), &args[..], Caller::Cell(self.traffic().id(slot)))
            }
            // Only a `send` can name no handler, and nobody waits behind one.
            Body::Answer { handler, .. } if handler.is_empty() => return,
            Body::Answer { from, handler, context, answer } => {
                (Entry::Answer { handler, context, answer: borrow(answer) }, &[][..], Caller::Cell(*from))
            }
        };
        let module = self.traffic().row(slot).summary.module;
        let ending = self.invoke(slot, Task { module, entry, args, caller });

        let starts_a_chain = matches!(body, Body::Client(_) | Body::Timer { .. });
        let ending = match ending {
            // Rules Q2 and Q3.
            Ending::Forward(call) if starts_a_chain && !self.traffic().has_room(slot, call.to.subnet) => {
                Ending::Failed(Failure::Busy)
            }
            Ending::Forward(_) if way_back.is_full() => Ending::Failed(Failure::OverQuota(format!(
                "at most {WAY_BACK_STEPS_MAX} cells may wait for the answer to one call"
            ))),
            ending => ending,
        };

        let world = self.world();
        if ending.commits() {
            world.commit()
        } else {
            world.undo()
        }
        world.keep_logs();
        let answer = match ending {
            Ending::Forward(call) => {
                world.traffic.occupy(slot, call.to.subnet);
                return world.traffic.call(slot, call.into(), way_back);
            }
            Ending::Reply(reply) => Answer::Replied(reply),
            Ending::Refuse(refusal) | Ending::CommitThenRefuse(refusal) => Answer::Refused(refusal),
            Ending::Failed(failure) => Answer::Failed(failure),
        };
        world.traffic.answer(slot, way_back, answer);
    }

    /// Runs a handler and charges for it. The caller then commits or undoes the world.
    pub(crate) fn invoke(&mut self, slot: Slot, Task { module, entry, args, caller }: Task) -> Ending {
        let cell = self.traffic().id(slot);
        // Rule Q5. Another tenant's call does not get to spend this one's overdraft.
        let may_overdraw = match (entry, caller) {
            (Entry::Answer { .. }, _) => true,
            (Entry::Call(_), Caller::Cell(from)) => from.tenant == cell.tenant,
            _ => false,
        };
        self.world().begin(slot, may_overdraw);
        if let Err(failure) = self.load(cell.tenant, module) {
            return Ending::Failed(failure);
        }
        let traffic = self.traffic();
        let invocation = Invocation {
            entry,
            args,
            cell,
            caller,
            owner: traffic.account(cell.tenant).terms.owner,
            time: traffic.time(),
            height: traffic.height(),
            seq: traffic.row(slot).summary.seq,
            gas_max: MESSAGE_GAS_MAX,
        };
        let world = self.world.take().expect("no handler is running");
        let (world, Run { ending, gas }) = self.sandbox.run(module, &invocation, world);
        let world = self.world.insert(world);
        world.traffic.charge(cell.tenant, gas);
        // Rule G4.
        if ending.commits() && gas + world.postage() > MESSAGE_GAS_MAX {
            return Ending::Failed(Failure::OutOfGas);
        }
        ending
    }

    pub(crate) fn has_entry(
        &mut self,
        tenant: TenantId,
        module: Hash,
        entry: Entry,
    ) -> Result<bool, Failure> {
        self.load(tenant, module).map(|()| self.sandbox.has_entry(module, entry))
    }

    /// Rules G6 and G8. The tenant pays for this apart from the message's own gas, so no ending depends on it.
    fn load(&mut self, tenant: TenantId, module: Hash) -> Result<(), Failure> {
        let world = self.world.as_mut().expect("no handler is running");
        self.resident.prepare(&mut world.traffic, self.sandbox, tenant, module)
    }
}

fn borrow(answer: &Answer) -> sandbox::Answer<'_> {
    match answer {
        Answer::Replied(reply) => sandbox::Answer::Replied(reply),
        Answer::Refused(refusal) => sandbox::Answer::Refused(refusal),
        Answer::Failed(failure) => sandbox::Answer::Failed(failure),
    }
}

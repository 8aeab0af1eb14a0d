//! Runs one message, and sees to its answer.

use tess_crypto::Hash;
use tess_protocol::api::Rejection;
use tess_protocol::limits::MESSAGE_GAS_MAX;
use tess_protocol::{Caller, Failure, Network, SignedCall, TenantId};
use tess_routing::bounds::{LOOKUP_GAS, WAY_BACK_STEPS_MAX};
use tess_routing::{Answer, Body, Message, Shortage, Slot, Traffic, WayBack, timer_bytes};

use crate::resident::ResidentModules;
use crate::sandbox::{self, Ending, Entry, Invocation, Run, Sandbox, gas};
use crate::typing::{self, Claim};
use crate::world::{StorageLimit, World, pay_for_disk};
use crate::{logs, suspension, timers};

/// Runs the messages of one block.
pub(crate) struct Runner<'a> {
    pub(crate) network: &'a Network,
    sandbox: &'a mut Sandbox<Box<World>>,
    /// Absent only while the sandbox has it.
    world: Option<Box<World>>,
    resident: &'a mut ResidentModules,
}

/// What is asked of a cell's code.
#[derive(Clone, Copy)]
pub(crate) struct Task<'a> {
    pub(crate) module: Hash,
    pub(crate) entry: Entry<'a>,
    pub(crate) args: &'a [u8],
    pub(crate) claim: Claim,
    pub(crate) caller: Caller,
    pub(crate) limit: StorageLimit,
}

impl<'a> Runner<'a> {
    pub(crate) fn new(
        network: &'a Network,
        sandbox: &'a mut Sandbox<Box<World>>,
        resident: &'a mut ResidentModules,
        traffic: Traffic,
    ) -> Self {
        sandbox.begin_block();
        Self { network, sandbox, world: Some(Box::new(World::new(traffic))), resident }
    }

    pub(crate) fn world(&mut self) -> &mut Box<World> {
        self.world.as_mut().expect("no handler is running")
    }

    pub(crate) fn traffic(&mut self) -> &mut Traffic {
        &mut self.world().traffic
    }

    pub(crate) fn into_traffic(self) -> Traffic {
        self.world.expect("no handler is running").traffic
    }

    pub(crate) fn run(&mut self, slot: Slot, mut message: Message) {
        if let Some(call) = message.on_trial() {
            match self.try_out(slot, &message, call) {
                Ok(way_back) => message.way_back = way_back,
                Err(why) => return self.traffic().turn_away(call, why),
            }
        }
        let Some(message) = self.traffic().wait_behind(message) else { return };
        let Some(message) = self.traffic().hold(slot, message) else { return };
        self.traffic().begin(slot, &message);
        let can_be_deferred = message.can_be_deferred();
        let Message { to, body, way_back } = message;
        let gas_before = self.traffic().gas_used();
        self.traffic().charge(to.tenant, LOOKUP_GAS);
        // The cell's own row had to be read.
        if self.traffic().pays_for_disk(to.tenant) {
            pay_for_disk(self.traffic(), to.tenant, |it| it.fetch_cell(to));
        }
        let refusal = suspension::refusal(self.traffic(), slot, &body);
        let is_refused = refusal.is_some();
        if let Some(failure) = refusal {
            self.traffic().answer(slot, way_back, Answer::Failed(failure));
        } else if to.is_manager() {
            self.manage(slot, &body, way_back);
        } else {
            self.handle(slot, body, way_back, can_be_deferred);
        }
        let gas = self.traffic().gas_used() - gas_before;
        self.traffic().note_cost(slot, gas);
        // Rule G9. Anyone can send calls that are refused, so those must not use up what is kept for the tenant's chains.
        if !is_refused {
            let now = self.traffic().time();
            self.traffic().account(to.tenant).use_grace(gas, now);
        }
    }

    /// Rule Q7. Runs a call that has not taken its nonce, undoes it, and accepts it unless it would have to wait for room.
    fn try_out(&mut self, slot: Slot, message: &Message, call: &SignedCall) -> Result<WayBack, Rejection> {
        let (traffic, tenant) = (self.traffic(), message.to.tenant);
        let gas_before = traffic.gas_used();
        traffic.charge(tenant, LOOKUP_GAS);
        traffic.begin_trial(call)?;
        traffic.begin(slot, message);
        let (module, caller) = (traffic.row(slot).summary.module, Caller::Client(call.sender()));
        let (entry, args, claim) = (Entry::Call(call.method()), call.args(), Claim::of_client(call));
        let ending =
            self.invoke(slot, Task { module, entry, args, claim, caller, limit: StorageLimit::Quota });
        let world = self.world();
        let must_wait = world.awaited_room(&ending).is_some();
        world.undo();
        world.traffic.take_back(slot);
        world.traffic.note_cost(slot, world.traffic.gas_used() - gas_before);
        if must_wait { Err(Rejection::Overloaded) } else { world.traffic.pass_trial(slot, call) }
    }

    fn handle(&mut self, slot: Slot, owned_body: Body, mut way_back: WayBack, can_be_deferred: bool) {
        let body = &owned_body;
        let (entry, args, caller) = match body {
            Body::Client(call) => (Entry::Call(call.method()), call.args(), Caller::Client(call.sender())),
            Body::Call { from, method, args } => (Entry::Call(method), &args[..], Caller::Cell(*from)),
            Body::Timer { handler, args } => {
                (Entry::Timer(handler), &args[..], Caller::Cell(self.traffic().id(slot)))
            }
            // Only a `send` can name no handler, and nobody waits behind one.
            Body::Answer { from, handler, answer, .. } if handler.is_empty() => {
                if let Answer::Failed(failure) = answer {
                    logs::report(self.traffic(), slot, format_args!("a call to {from}"), failure);
                }
                return;
            }
            Body::Answer { from, handler, context, answer } => {
                (Entry::Answer { handler, context, answer: borrow(answer) }, &[][..], Caller::Cell(*from))
            }
        };
        let module = self.traffic().row(slot).summary.module;
        // Rule Q5. Another tenant's call does not get to spend this one's overdraft.
        let limit = match body {
            Body::Answer { .. } => StorageLimit::None,
            Body::Call { from, .. } if from.tenant != self.traffic().id(slot).tenant => StorageLimit::Quota,
            Body::Call { .. } if way_back.follows_an_answer => StorageLimit::None,
            Body::Call { .. } => StorageLimit::HalfTheOverdraft,
            Body::Client(_) => StorageLimit::Quota,
            Body::Timer { .. } => StorageLimit::QuotaAtTheEnd,
        };
        way_back.follows_an_answer = limit == StorageLimit::None;
        let claim = Claim::of(body, &way_back);
        let task = Task { module, entry, args, claim, caller, limit };
        let ending = self.invoke(slot, task);
        if can_be_deferred && let Some(shortage) = self.shortage(body, &ending) {
            let handler = entry.to_string();
            let message = Message { to: self.traffic().id(slot), body: owned_body, way_back };
            return self.defer(slot, &message, &handler, shortage);
        }
        let ending = self.clean_up(slot, task, ending);
        if let Body::Timer { handler, .. } = body {
            let cell = self.traffic().id(slot);
            timers::count(self.traffic(), cell, handler, -1);
        }

        let world = self.world();
        let tenant = world.traffic.id(slot).tenant;
        let awaited = match (body, &ending) {
            (Body::Client(_), _) => world.awaited_room(&ending),
            // Rule Q10.
            (Body::Call { from, .. }, Ending::Forward(call)) if from.tenant != tenant => {
                world.traffic.awaited_turn(slot, call.to.subnet, &way_back)
            }
            _ => None,
        };
        if let Some(need) = awaited {
            world.undo();
            world.traffic.take_back(slot);
            let message = Message { to: world.traffic.id(slot), body: owned_body, way_back };
            return world.traffic.wait(message, Some(need));
        }

        let starts_a_chain = matches!(body, Body::Client(_) | Body::Timer { .. });
        let ending = match world.explain(ending) {
            // Rules Q2 and Q3.
            Ending::Forward(call) if starts_a_chain && !self.traffic().has_room(slot, call.to.subnet) => {
                Ending::Failed(self.traffic().want_of_room(slot, call.to.subnet))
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
        let mut answer = match ending {
            Ending::Forward(call) => {
                world.traffic.occupy(slot, call.to.subnet, &way_back);
                let (callee, mut request, mut gas) = (call.callee, call.into(), 0);
                typing::name_request(self.sandbox.types(module), callee, &mut request, &mut gas);
                self.charge_for_types(tenant, gas);
                return self.traffic().call(slot, request, way_back);
            }
            Ending::Reply(reply) => Answer::Replied(reply),
            Ending::Refuse(refusal) | Ending::CommitThenRefuse(refusal) => Answer::Refused(refusal),
            Ending::Failed(failure) => Answer::Failed(failure),
        };
        if let (Answer::Failed(failure), true) = (&answer, way_back.is_empty()) {
            logs::report(&mut world.traffic, slot, entry, failure);
        }
        // After a failure the module may not even be loaded.
        if (way_back.ends_a_typed_call() || way_back.wants_answer_type())
            && !matches!(answer, Answer::Failed(_))
        {
            let mut gas = 0;
            typing::name_answer(self.sandbox.types(module), entry, &mut answer, &mut way_back, &mut gas);
            self.charge_for_types(tenant, gas);
        }
        self.traffic().answer(slot, way_back, answer);
    }

    /// What a timer or a randomness callback lacks, given how its handler has ended.
    fn shortage(&mut self, body: &Body, ending: &Ending) -> Option<Shortage> {
        let world = self.world();
        let Body::Timer { handler, args, .. } = body else { return world.room_shortage(ending, false) };
        world
            .storage_shortage(ending, timer_bytes(handler, args))
            .or_else(|| world.room_shortage(ending, true))
    }

    /// Rule `timers.defer`. The run leaves no trace, but for one line that tells the owner when a queue begins.
    fn defer(&mut self, slot: Slot, message: &Message, handler: &str, shortage: Shortage) {
        self.world().undo();
        let traffic = self.traffic();
        traffic.take_back(slot);
        if traffic.defer(slot, message, shortage) {
            let awaited = match shortage {
                Shortage::Storage { bytes } => format!("{bytes} bytes of the tenant's storage"),
                Shortage::Room { subnet, .. } => format!("room for calls to subnet {subnet}"),
            };
            logs::warn(traffic, slot, format!("{handler} waits for {awaited}"));
        }
    }

    /// Only a type with an enum costs anything to name.
    fn charge_for_types(&mut self, tenant: TenantId, gas: u64) {
        if gas > 0 {
            self.traffic().charge(tenant, gas);
        }
    }

    /// Rule I6. A callee chooses the bytes of its answer, and some cost more memory or gas than a handler has. So a
    /// handler that fails on a reply or a refusal is run once more, without them.
    fn clean_up(&mut self, slot: Slot, task: Task, ending: Ending) -> Ending {
        use sandbox::Answer::{Refused, Replied, Unreadable};
        let (
            Ending::Failed(failure @ (Failure::Trapped(_) | Failure::OutOfGas)),
            Entry::Answer { handler, context, answer: Replied(_) | Refused(_) },
        ) = (&ending, task.entry)
        else {
            return ending;
        };
        let world = self.world();
        world.undo();
        world.keep_logs();
        logs::report(&mut world.traffic, slot, format_args!("the first run of {}", task.entry), failure);
        match self
            .invoke(slot, Task { entry: Entry::Answer { handler, context, answer: Unreadable }, ..task })
        {
            // The first failure is the cause, and says more.
            Ending::Failed(_) => ending,
            second => second,
        }
    }

    /// Runs a handler and charges for it. The caller then commits or undoes the world.
    pub(crate) fn invoke(&mut self, slot: Slot, task: Task) -> Ending {
        self.world().begin(slot, task.limit);
        self.run_handler(slot, task).0
    }

    /// The same in a world that has begun already. Also returns the handler's gas.
    pub(crate) fn run_handler(&mut self, slot: Slot, task: Task) -> (Ending, u64) {
        let Task { module, entry, args, claim, caller, .. } = task;
        let (cell, mut types_gas) = (self.traffic().id(slot), 0);
        if let Err(failure) = self.load(cell.tenant, module) {
            return (Ending::Failed(failure), 0);
        }
        let methods = &self.world.as_ref().expect("no handler is running").traffic.row(slot).methods;
        if !claim.needs_no_check(methods)
            && let Err(failure) =
                claim.check(self.sandbox.types(module), methods, entry, args, &mut types_gas)
        {
            self.traffic().charge(cell.tenant, gas::MESSAGE + types_gas);
            return (Ending::Failed(failure), 0);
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
        for (callee, request) in world.new_sends() {
            // Past the limit nothing will be sent.
            if gas + types_gas <= MESSAGE_GAS_MAX {
                typing::name_request(self.sandbox.types(module), callee, request, &mut types_gas);
            }
        }
        let gas = gas + types_gas;
        world.traffic.charge(cell.tenant, gas);
        // Rule G4.
        if ending.commits() && gas + world.postage() > MESSAGE_GAS_MAX {
            return (Ending::Failed(Failure::OutOfGas), gas);
        }
        (ending, gas)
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
    pub(crate) fn load(&mut self, tenant: TenantId, module: Hash) -> Result<(), Failure> {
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

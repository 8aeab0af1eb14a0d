//! Runs one message, and sees to its answer.
//!
//! **`messages.atomic`.** A handler's writes, sends and timers commit together or not at all. A cell's `seq`
//! counts each message taken, whatever its ending. It also counts each `#[upgrade]` handler of an upgrade
//! that succeeds, or 1 if the upgrade only converts rows. So a cell's store never changes while `seq` stands
//! still.
//!
//! The cell's newest 64 log lines are kept whatever the ending, if storage allows. A failure that nobody
//! waits for is logged too. So is a trap or a want of gas that is answered to a cell, which learns only its
//! kind. Those lines replace the oldest if storage is full.
//!
//! **`messages.depth`.** A forward past 16 cells fails, and is undone.
//!
//! **`messages.unreadable`.** A callee must not stop its caller's clean-up. So an answer handler that fails
//! on a reply or refusal is undone, logged, and run again with the failure `Unreadable`. That is one message,
//! but each run has a message's gas.
//!
//! **`messages.unfinished`.** An answer handler follows a step that has committed. So if it fails, whoever
//! waits gets `Unfinished`, which a cell sees as `Unreadable`. Every other failure means that the call
//! changed nothing.
//!
//! **`messages.handlers`.** A handler traps if one of its calls names an answer handler that the module
//! lacks.

use std::collections::BTreeSet;

use tess_crypto::Hash;
use tess_protocol::api::Rejection;
use tess_protocol::limits::MESSAGE_GAS_MAX;
use tess_protocol::trace::TraceStep;
use tess_protocol::{CallId, Caller, Failure, Network, SignedCall, TenantId};
use tess_routing::bounds::{LOOKUP_GAS, RETURN_STACK_STEPS_MAX};
use tess_routing::{
    Answer, BlockContext, Body, CellHandle, Claims, Message, Name, Need, ReturnStack, Shortage, timer_bytes,
};

use crate::host_context::{HostContext, StorageLimit, pay_for_disk};
use crate::ids;
use crate::resident::ResidentModules;
use crate::sandbox::{self, Ending, Entry, Invocation, Outgoing, Run, Sandbox, gas};
use crate::trace::{self, Watches};
use crate::typing::{self, Claim};
use crate::{logs, manager, suspension, timers};

/// Runs the messages of one block, or of one group of its cells.
pub(crate) struct Runner<'a> {
    pub(crate) network: &'a Network,
    pub(crate) sandbox: &'a mut Sandbox<Box<HostContext>>,
    /// Absent only while the sandbox has it.
    host: Option<Box<HostContext>>,
    /// A group has none, and runs only the modules that are loaded.
    resident: Option<&'a mut ResidentModules>,
    watches: Watches,
    /// Only these have spare copies of maps, since migrations have their turns before any cell runs.
    migrating: BTreeSet<TenantId>,
    /// A group's steps of this wave. The block writes them, since one trace may have steps of several groups.
    pub(crate) traced: Vec<(CallId, TraceStep)>,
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
    /// Rule `messages.ids`.
    pub(crate) ids_from: Option<CallId>,
}

impl<'a> Runner<'a> {
    pub(crate) fn new(
        network: &'a Network,
        sandbox: &'a mut Sandbox<Box<HostContext>>,
        resident: Option<&'a mut ResidentModules>,
        mut ctx: BlockContext,
    ) -> Self {
        sandbox.begin_block();
        Self {
            network,
            sandbox,
            migrating: manager::migrating_tenants(&mut ctx.state),
            host: Some(Box::new(HostContext::new(ctx))),
            resident,
            watches: Watches::default(),
            traced: Vec::new(),
        }
    }

    pub(crate) fn host(&mut self) -> &mut Box<HostContext> {
        self.host.as_mut().expect("no handler is running")
    }

    pub(crate) fn ctx(&mut self) -> &mut BlockContext {
        &mut self.host().ctx
    }

    pub(crate) fn into_context(self) -> BlockContext {
        self.host.expect("no handler is running").ctx
    }

    pub(crate) fn run(&mut self, handle: CellHandle, mut message: Message) {
        if self.ctx().is_group() && !self.can_begin_in_group(handle, &message) {
            return self.ctx().leave_to_block(handle, &message);
        }
        if let Some(call) = message.on_trial() {
            match self.try_out(handle, &message, call) {
                Ok(return_stack) => message.return_stack = return_stack,
                Err(why) => return self.ctx().reject(call, why),
            }
        }
        if self.ctx().wait_behind(&message) || self.ctx().hold(handle, &message) {
            return;
        }
        self.ctx().begin(handle, &message);
        let to = message.to;
        let gas_before = self.ctx().gas_used();
        self.ctx().charge(to.tenant, LOOKUP_GAS);
        // The cell's own row had to be read.
        if self.ctx().pays_for_disk(to.tenant) {
            pay_for_disk(self.ctx(), to.tenant, |it| it.fetch_cell(to));
        }
        let refusal = manager::refuse_if_deleted(self.ctx(), handle, &message.body)
            .or_else(|| suspension::refusal(self.ctx(), handle, &message.body));
        let is_refused = refusal.is_some();
        if let Some(failure) = refusal {
            self.ctx().answer(handle, message.return_stack, Answer::Failed(failure));
        } else if to.is_manager() {
            self.manage(handle, message.body, message.return_stack);
        } else {
            self.handle(handle, &mut message);
        }
        let gas = self.ctx().gas_used() - gas_before;
        self.ctx().note_cost(handle, gas);
        // Rule `gas.operator`. Anyone can send calls that are refused, so those must not use up what is kept for the tenant's chains.
        if !is_refused {
            let now = self.ctx().time();
            self.ctx().account(to.tenant).use_grace(gas, now);
        }
    }

    /// Rule `quota.trial`. Runs a call that has not taken its nonce, undoes it, and accepts it unless it would have to wait for room.
    fn try_out(
        &mut self,
        handle: CellHandle,
        message: &Message,
        call: &SignedCall,
    ) -> Result<ReturnStack, Rejection> {
        let (ctx, tenant) = (self.ctx(), message.to.tenant);
        let gas_before = ctx.gas_used();
        ctx.charge(tenant, LOOKUP_GAS);
        ctx.begin_trial(call)?;
        ctx.begin(handle, message);
        let (module, caller) = (ctx.row(handle).summary.module, Caller::Client(call.sender()));
        let (entry, args, claim) = (Entry::Call(call.method()), call.args(), Claim::of_client(call));
        let ending = self.invoke(
            handle,
            Task {
                module,
                entry,
                args,
                claim,
                caller,
                limit: StorageLimit::Quota,
                ids_from: Some(call.id()),
            },
        );
        let host = self.host();
        let (must_wait, freed_bytes) = (host.awaited_room(&ending).is_some(), host.freed_bytes(&ending));
        host.undo();
        host.ctx.take_back(handle);
        host.ctx.note_cost(handle, host.ctx.gas_used() - gas_before);
        if must_wait { Err(Rejection::Overloaded) } else { host.ctx.pass_trial(handle, call, freed_bytes) }
    }

    fn handle(&mut self, handle: CellHandle, message: &mut Message) {
        let (body, return_stack) = (&message.body, &mut message.return_stack);
        let (entry, args, caller) = match body {
            Body::Client(call) => (Entry::Call(call.method()), call.args(), Caller::Client(call.sender())),
            Body::Call { from, method, args } => (Entry::Call(method), &args[..], Caller::Cell(*from)),
            Body::Timer { handler, args } => {
                (Entry::Timer(handler), &args[..], Caller::Cell(self.ctx().id(handle)))
            }
            // Only a `send` can name no handler, and nobody waits behind one.
            Body::Answer { from, handler, answer, .. } if handler.is_empty() => {
                if let Answer::Failed(failure) = answer {
                    logs::report(self.ctx(), handle, format_args!("a call to {from}"), failure);
                }
                return;
            }
            Body::Answer { from, handler, context, answer } => {
                (Entry::Answer { handler, context, answer: borrow(answer) }, &[][..], Caller::Cell(*from))
            }
        };
        let module = self.ctx().row(handle).summary.module;
        // Rule `quota.storage`. Another tenant's call does not get to spend this one's overdraft.
        let limit = match body {
            Body::Answer { .. } => StorageLimit::None,
            Body::Call { from, .. } if from.tenant != self.ctx().id(handle).tenant => StorageLimit::Quota,
            Body::Call { .. } if return_stack.follows_an_answer => StorageLimit::None,
            Body::Call { .. } => StorageLimit::HalfTheOverdraft,
            Body::Client(_) => StorageLimit::Quota,
            Body::Timer { .. } => StorageLimit::QuotaAtTheEnd,
        };
        return_stack.follows_an_answer = limit == StorageLimit::None;
        let claim = Claim::of(body, return_stack);
        let task = Task { module, entry, args, claim, caller, limit, ids_from: ids::source(return_stack) };
        self.host().predictor.begin(module, body);
        let mut gas_before = self.ctx().gas_used();
        let ending = self.invoke(handle, task);
        if self.ctx().is_group() && !self.can_end_in_group(body, &ending) {
            let host = self.host();
            host.undo();
            return host.ctx.leave_begun_to_block(handle, message);
        }
        if let Some(shortage) = self.shortage(body, &ending) {
            return self.defer(handle, message, &entry.to_string(), shortage);
        }
        // Nearly every handler has found room, and has not failed.
        let ending = if self.host().has_lacked_room() || matches!(ending, Ending::Failed(_)) {
            self.overdraw_if_short(handle, message, task, ending)
                .and_then(|ending| self.clean_up(handle, message, task, ending, &mut gas_before))
        } else {
            Ok(ending)
        };
        let ending = match ending {
            Ok(ending) => ending,
            Err(need) => {
                if limit == StorageLimit::None
                    && !self.ctx().has_waited()
                    && !self.ctx().may_defer_again(message.to)
                {
                    log_shortage(self.ctx(), handle, &entry.to_string(), need.into());
                }
                return self.wait_for_room(handle, message, need);
            }
        };
        if let Body::Timer { handler, .. } = body {
            let cell = self.ctx().id(handle);
            timers::uncount(self.ctx(), cell, handler);
        }

        let host = self.host();
        let tenant = host.ctx.id(handle).tenant;
        let awaited = match (body, &ending) {
            (Body::Client(_), _) => host.awaited_room(&ending),
            // Rule `quota.paced`.
            (Body::Call { from, .. }, Ending::Forward(call)) if from.tenant != tenant => {
                host.ctx.awaited_turn(handle, call.to.subnet, &message.return_stack)
            }
            _ => None,
        };
        if let Some(need) = awaited {
            host.undo();
            return self.wait_for_room(handle, message, need);
        }

        let mut return_stack = std::mem::take(&mut message.return_stack);
        let starts_a_chain = matches!(body, Body::Client(_) | Body::Timer { .. });
        let ending = match host.explain(ending) {
            // Rules `quota.new-chain` and `quota.later-step`.
            Ending::Forward(call) if starts_a_chain && !self.ctx().has_room(handle, call.to.subnet) => {
                Ending::Failed(self.ctx().want_of_room(handle, call.to.subnet))
            }
            Ending::Forward(_) if return_stack.is_full() => Ending::Failed(Failure::OverQuota(format!(
                "at most {RETURN_STACK_STEPS_MAX} cells may wait for the answer to one call"
            ))),
            ending => ending,
        };

        self.note_step(handle, &task, gas_before, &ending, &return_stack);

        let host = self.host();
        if ending.commits() {
            host.commit()
        } else {
            host.undo()
        }
        host.keep_logs();
        if matches!(ending, Ending::Forward(_)) || return_stack.answers_a_cell() {
            host.ids.pass_on(&mut return_stack, ending.commits());
        }
        let mut answer = match ending {
            Ending::Forward(call) => {
                host.ctx.occupy(handle, call.to.subnet, &return_stack);
                let (callee, mut request, mut gas) = (call.callee, call.into(), 0);
                typing::name_request(self.sandbox.types(module), callee, &mut request, &mut gas);
                self.charge_for_types(tenant, gas);
                return self.ctx().call(handle, request, return_stack);
            }
            Ending::Reply(reply) => Answer::Replied(reply),
            Ending::Refuse(refusal) | Ending::CommitThenRefuse(refusal) => Answer::Refused(refusal),
            Ending::Failed(failure) => Answer::Failed(failure),
        };
        let is_answer = matches!(body, Body::Answer { .. });
        // A cell is told only the kind of a failure, so a panic's line would otherwise reach nobody.
        if let Answer::Failed(failure) = &answer
            && (return_stack.is_empty()
                || return_stack.answers_a_cell()
                    && (is_answer || matches!(failure, Failure::Trapped(_) | Failure::OutOfGas)))
        {
            logs::report(&mut host.ctx, handle, entry, failure);
        }
        // Rule `messages.unfinished`. The step that forwarded has committed.
        if is_answer && let Answer::Failed(failure) = &mut answer {
            *failure = Failure::Unfinished(failure.cause().into());
        }
        // After a failure the module may not even be loaded.
        if (return_stack.ends_a_typed_call() || return_stack.wants_answer_type())
            && !matches!(answer, Answer::Failed(_))
        {
            let mut gas = 0;
            typing::name_answer(self.sandbox.types(module), entry, &mut answer, &mut return_stack, &mut gas);
            self.charge_for_types(tenant, gas);
        }
        self.ctx().answer(handle, return_stack, answer);
    }

    /// Rule `groups.serial`.
    fn can_begin_in_group(&mut self, handle: CellHandle, message: &Message) -> bool {
        let module = self.ctx().row(handle).summary.module;
        self.sandbox.is_loaded(module)
            && !message.involves_another_tenant()
            && !message.return_stack.is_full()
            && self.is_report_granted(message)
    }

    /// A failure for which its caller has no handler is logged, though nothing runs.
    fn is_report_granted(&mut self, message: &Message) -> bool {
        let claims =
            Claims { storage_bytes: logs::REPORT_LINE_BYTES_MAX, sends: std::iter::empty(), forward: None };
        !matches!(message.body, Body::Answer { answer: Answer::Failed(_), .. })
            || self.ctx().is_granted(message.to.tenant, claims)
    }

    /// Rule `groups.serial`. An answer handler that has failed may run again (rule `messages.unreadable`), and the first run
    /// could not be undone then.
    fn can_end_in_group(&mut self, body: &Body, ending: &Ending) -> bool {
        let host = self.host();
        host.is_granted(ending)
            && match body {
                Body::Client(_) => host.awaited_room(ending).is_none(),
                Body::Answer { .. } => !matches!(ending, Ending::Failed(_)),
                Body::Call { .. } | Body::Timer { .. } => true,
            }
    }

    /// Rule `trace.steps`.
    #[inline]
    fn note_step(
        &mut self,
        handle: CellHandle,
        task: &Task,
        gas_before: u64,
        ending: &Ending,
        stack: &ReturnStack,
    ) {
        let ctx = &mut self.host.as_mut().expect("no handler is running").ctx;
        let cell = ctx.id(handle);
        if let Some(call) = self.watches.wanted(ctx, cell.tenant, &task.entry, ending, stack) {
            let step = trace::step(cell, task, self.ctx().gas_used() - gas_before, ending, stack);
            if self.ctx().is_group() {
                self.traced.push((call, step))
            } else {
                trace::write(self.ctx(), call, step)
            }
        }
    }

    /// What a timer must wait for, if anything, given how its handler has ended.
    fn shortage(&mut self, body: &Body, ending: &Ending) -> Option<Shortage> {
        let Body::Timer { handler, args } = body else { return None };
        let host = self.host();
        host.storage_shortage(ending, timer_bytes(handler, args)).or_else(|| host.room_shortage(ending, true))
    }

    /// For a message whose runs have been undone. An answer takes its place among the calls in flight again.
    pub(crate) fn wait_for_room(&mut self, handle: CellHandle, message: &Message, need: Need) {
        let ctx = self.ctx();
        ctx.take_back(handle);
        if ctx.may_defer_again(message.to) {
            ctx.defer(handle, message, need.into());
            return;
        }
        if let Body::Answer { from, .. } = message.body {
            ctx.occupy(handle, from.subnet, &message.return_stack);
        }
        ctx.wait(message, Some(need));
    }

    /// Rule `timers.defer`. The run leaves no trace, but for one line that tells the owner when a queue begins.
    fn defer(&mut self, handle: CellHandle, message: &Message, handler: &str, shortage: Shortage) {
        self.host().undo();
        let ctx = self.ctx();
        ctx.take_back(handle);
        if ctx.defer(handle, message, shortage) {
            log_shortage(ctx, handle, handler, shortage);
        }
    }

    /// Only a type with an enum costs anything to name.
    fn charge_for_types(&mut self, tenant: TenantId, gas: u64) {
        if gas > 0 {
            self.ctx().charge(tenant, gas);
        }
    }

    /// Rule `messages.unreadable`. A callee chooses the bytes of its answer, and some cost more memory or gas than a handler has. So a
    /// handler that fails on a reply or a refusal is run once more, without them.
    fn clean_up(
        &mut self,
        handle: CellHandle,
        message: &Message,
        task: Task,
        ending: Ending,
        gas_before: &mut u64,
    ) -> Result<Ending, Need> {
        use sandbox::Answer::{Refused, Replied, Unreadable};
        let (Ending::Failed(failure), Entry::Answer { handler, context, answer: Replied(_) | Refused(_) }) =
            (&ending, task.entry)
        else {
            return Ok(ending);
        };
        let host = self.host();
        host.undo();
        host.keep_logs();
        logs::report(&mut host.ctx, handle, format_args!("the first run of {}", task.entry), failure);
        let gas_between = self.ctx().gas_used();
        let again = Task { entry: Entry::Answer { handler, context, answer: Unreadable }, ..task };
        let second = self.invoke(handle, again);
        match self.overdraw_if_short(handle, message, again, second)? {
            // The first failure is the cause, and says more.
            Ending::Failed(_) => Ok(ending),
            second => {
                let second_gas = self.ctx().gas_used() - gas_between;
                self.note_step(handle, &task, *gas_before + second_gas, &ending, &message.return_stack);
                *gas_before = self.ctx().gas_used() - second_gas;
                Ok(second)
            }
        }
    }

    /// Runs a handler and charges for it. The caller then commits or undoes the world.
    pub(crate) fn invoke(&mut self, handle: CellHandle, task: Task) -> Ending {
        self.host().begin(handle, task.limit);
        self.run_handler(handle, task).0
    }

    /// The same in a world that has begun already. Also returns the handler's gas.
    pub(crate) fn run_handler(&mut self, handle: CellHandle, task: Task) -> (Ending, u64) {
        let Task { module, entry, args, claim, caller, ids_from, .. } = task;
        self.host().ids.reset(ids_from);
        let (cell, mut types_gas) = (self.ctx().id(handle), 0);
        if let Err(failure) = self.load(cell.tenant, module) {
            return (Ending::Failed(failure), 0);
        }
        let methods = &self.host.as_ref().expect("no handler is running").ctx.row(handle).methods;
        if !claim.needs_no_check(methods)
            && let Err(failure) =
                claim.check(self.sandbox.types(module), methods, entry, args, &mut types_gas)
        {
            self.ctx().charge(cell.tenant, gas::MESSAGE + types_gas);
            return (Ending::Failed(failure), 0);
        }
        let ctx = self.ctx();
        let invocation = Invocation {
            entry,
            args,
            cell,
            caller,
            owner: ctx.account(cell.tenant).terms.owner,
            time: ctx.time(),
            height: ctx.height(),
            seq: ctx.row(handle).summary.seq,
            gas_max: MESSAGE_GAS_MAX,
        };
        let mut host = self.host.take().expect("no handler is running");
        // An upgrade says itself what its handlers must not see.
        if self.migrating.contains(&cell.tenant)
            && !matches!(entry, Entry::Row { .. } | Entry::Conversion(_) | Entry::Upgrade)
        {
            host.hidden = manager::spare_maps(&mut host.ctx, cell);
        }
        let (host, Run { ending, gas }) = self.sandbox.run(module, &invocation, host);
        let host = self.host.insert(host);
        host.hidden.clear();
        // Rule `messages.handlers`.
        let lacks = |handler: &Name| {
            !handler.is_empty() && self.sandbox.types(module).answer_handler(handler).is_none()
        };
        let mut missing = match &ending {
            Ending::Forward(Outgoing { then: Some(then), .. }) if lacks(&then.handler) => {
                Some(then.handler.clone())
            }
            _ => None,
        };
        for (callee, request) in host.new_sends() {
            if lacks(&request.handler.name) {
                missing = Some(request.handler.name.clone());
            }
            // Past the limit nothing will be sent.
            if gas + types_gas <= MESSAGE_GAS_MAX {
                typing::name_request(self.sandbox.types(module), callee, request, &mut types_gas);
            }
        }
        let gas = gas + types_gas;
        host.ctx.charge(cell.tenant, gas);
        // Rule `gas.routing`.
        if ending.commits() && gas + host.send_fee() > MESSAGE_GAS_MAX {
            return (Ending::Failed(Failure::OutOfGas), gas);
        }
        if let Some(handler) = missing.filter(|_| ending.commits()) {
            let why = format!("it names the answer handler `{handler}`, which the module does not have");
            return (Ending::Failed(Failure::Trapped(why)), gas);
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

    pub(crate) fn check_room_to_keep(&self, tenant: TenantId, module: Hash, gas: u64) -> Result<(), Failure> {
        self.resident.as_ref().map_or(Ok(()), |it| it.check_room(tenant, module, gas))
    }

    /// Makes a module resident that has been compiled already.
    pub(crate) fn keep_module(&mut self, tenant: TenantId, module: Hash, wasm: &[u8]) {
        let host = self.host.as_mut().expect("no handler is running");
        if let (Some(resident), Ok(gas)) = (&mut self.resident, self.sandbox.load(module, wasm)) {
            resident.keep(&mut host.ctx, self.sandbox, tenant, module, gas);
        }
    }

    /// Call it when the tenant has deleted the module.
    pub(crate) fn forget_module(&mut self, tenant: TenantId, module: Hash) {
        let host = self.host.as_mut().expect("no handler is running");
        self.resident.iter_mut().for_each(|it| it.forget(&mut host.ctx, self.sandbox, tenant, module));
    }

    /// Call it for each module that the tenant's groups have run.
    pub(crate) fn note_use(&mut self, tenant: TenantId, module: Hash) {
        let host = self.host.as_mut().expect("no handler is running");
        self.resident.iter_mut().for_each(|it| it.note_use(&mut host.ctx, tenant, module));
    }

    /// Rules `gas.compile` and `gas.instance`. The tenant pays for this apart from the message's own gas, so no ending depends on it.
    #[inline]
    pub(crate) fn load(&mut self, tenant: TenantId, module: Hash) -> Result<(), Failure> {
        if self.sandbox.is_ready(module) {
            return Ok(());
        }
        let host = self.host.as_mut().expect("no handler is running");
        if let Some(resident) = &mut self.resident {
            return resident.prepare(&mut host.ctx, self.sandbox, tenant, module);
        }
        host.ctx.charge(tenant, self.sandbox.instantiate(module));
        Ok(())
    }
}

fn log_shortage(ctx: &mut BlockContext, handle: CellHandle, handler: &str, shortage: Shortage) {
    let awaited = match shortage {
        Shortage::Storage { bytes } => format!("{bytes} bytes of the tenant's storage"),
        Shortage::Room { subnet, .. } => format!("room for calls to subnet {subnet}"),
    };
    logs::warn(ctx, handle, format!("{handler} waits for {awaited}"));
}

pub(crate) fn borrow(answer: &Answer) -> sandbox::Answer<'_> {
    match answer {
        Answer::Replied(reply) => sandbox::Answer::Replied(reply),
        Answer::Refused(refusal) => sandbox::Answer::Refused(refusal),
        Answer::Failed(failure) => sandbox::Answer::Failed(failure),
    }
}

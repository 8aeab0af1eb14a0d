//! **`trace.steps`.** Records the steps of clients' calls that fail, and every step of a call that its tenant watches.
//!
//! A handler's run joins its client's call's trace if it fails or is given a failure, other than `busy`, or
//! if its tenant watches the call. The tenant pays gas but no storage, having at most 1,024 traces of about
//! 4 KiB.

use std::collections::BTreeMap;

use tess_protocol::trace::{StepEnd, TRACE_BYTES, Trace, TraceStep, WATCH_LIFETIME, Watch};
use tess_protocol::{CallId, CellId, Failure, TenantId, encode};
use tess_routing::layout::Rows;
use tess_routing::{BlockContext, Fetch, ReturnStack};

use crate::host_context::pay_for_disk;
use crate::runner::Task;
use crate::sandbox::{Answer, Ending, Entry};

const TEXT_BYTES_MAX: usize = 600;

/// The call that each tenant watches, if any. It is read when the tenant's first handler of a block ends.
#[derive(Default)]
pub(crate) struct Watches(BTreeMap<TenantId, Option<CallId>>);

impl Watches {
    /// The client's call to whose trace this run of a handler belongs, if it is to be recorded.
    #[inline]
    pub(crate) fn wanted(
        &mut self,
        ctx: &mut BlockContext,
        tenant: TenantId,
        entry: &Entry,
        ending: &Ending,
        stack: &ReturnStack,
    ) -> Option<CallId> {
        // Calls are busy by the thousand, and the cause is never in the cell. But a busy answer handler leaves its call unfinished.
        let has_failed = given(entry).is_some_and(|it| *it != Failure::Busy)
            || failure(ending)
                .is_some_and(|it| *it != Failure::Busy || matches!(entry, Entry::Answer { .. }));
        let watched = self.0.entry(tenant).or_insert_with(|| {
            ctx.state.read::<Watch>(&Watch::key(tenant)).filter(|it| ctx.time() < it.until).map(|it| it.call)
        });
        if has_failed { stack.call() } else { watched.filter(|call| stack.call() == Some(*call)) }
    }
}

/// Has the blocks after this one record every step of the call in the tenant's cells.
pub(crate) fn watch(ctx: &mut BlockContext, tenant: TenantId, call: CallId) {
    let until = ctx.time() + WATCH_LIFETIME;
    ctx.state.write(&Watch::key(tenant), &Watch { call, until });
}

/// Describes a handler's run. [`write`] gives it its height, time and ticket.
#[cold]
pub(crate) fn step(cell: CellId, task: &Task, gas: u64, ending: &Ending, stack: &ReturnStack) -> TraceStep {
    let end = match ending {
        Ending::Reply(_) => StepEnd::Replied,
        Ending::Refuse(_) | Ending::CommitThenRefuse(_) => StepEnd::Refused,
        Ending::Forward(call) => StepEnd::Forwarded { to: call.to, method: call.method.to_string() },
        Ending::Failed(failure) => StepEnd::Failed(shortened(failure)),
    };
    let (handler, given) = (task.entry.to_string(), given(&task.entry).map(shortened));
    let (handler, waiting) = (handler.trim_matches('`').into(), stack.waiting_cells().collect());
    let (height, time, ticket) = Default::default();
    TraceStep { cell, handler, caller: task.caller, waiting, height, time, ticket, gas, given, end }
}

pub(crate) fn write(ctx: &mut BlockContext, call: CallId, step: TraceStep) {
    let (tenant, key) = (step.cell.tenant, Trace::key(step.cell.tenant, call));
    let earlier = ctx.state.read::<Trace>(&key).filter(|it| it.call == call);
    let mut trace = earlier.unwrap_or(Trace { call, steps: Vec::new(), omitted: 0 });
    if encode(&trace).len() < TRACE_BYTES {
        trace.steps.push(TraceStep { height: ctx.height(), time: ctx.time(), ticket: ctx.ticket(), ..step });
    } else {
        trace.omitted = trace.omitted.saturating_add(1);
    }
    let bytes = ctx.state.write(&key, &trace);
    ctx.charge_row(tenant, bytes);
    if ctx.pays_for_disk(tenant) {
        // Rule `gas.disk`. A large tenant's trace is priced as cold.
        pay_for_disk(ctx, tenant, |_| Fetch { is_cold: true, levels: 0 });
    }
}

fn given<'a>(entry: &Entry<'a>) -> Option<&'a Failure> {
    if let Entry::Answer { answer: Answer::Failed(failure), .. } = entry { Some(failure) } else { None }
}

fn failure(ending: &Ending) -> Option<&Failure> {
    if let Ending::Failed(failure) = ending { Some(failure) } else { None }
}

fn shortened(failure: &Failure) -> Failure {
    let mut failure = failure.clone();
    if let Failure::Trapped(text)
    | Failure::OverQuota(text)
    | Failure::Invalid(text)
    | Failure::Unfinished(text) = &mut failure
    {
        text.truncate(text.floor_char_boundary(TEXT_BYTES_MAX));
    }
    failure
}

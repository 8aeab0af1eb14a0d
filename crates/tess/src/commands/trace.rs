//! `tess trace`, and what `tess call --trace` adds to a call.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anyhow::{Context, Result};
use indicatif::{HumanCount, HumanDuration};
use serde_json::{Value, json};
use tess_protocol::trace::{StepEnd, Trace, TraceStep};
use tess_protocol::{CallId, Caller, CellId, SignedCall, SubnetId, decode};
use tess_session::text::count;

use crate::Globals;
use crate::commands::list::shown;
use crate::output::{Exit, age_of};
use crate::session::Session;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The call's id, in hex. Leave it out to list the calls that have failed in your cells
    call: Option<String>,
}

pub(crate) async fn run(Args { call }: Args, globals: &Globals) -> Result<Exit> {
    let parse = |id: String| {
        hex::decode(id).ok().and_then(|bytes| decode(&bytes).ok()).context("a call's id has 64 hex digits")
    };
    let call = call.map(parse).transpose()?;
    let session = Session::open(globals).await?;
    let errors = match call {
        Some(call) => show(&session, call).await,
        None => list_failures(&session).await,
    };
    Ok(session.output.errors(errors))
}

/// Has every subnet on which the call's tenant is admitted record all of its steps. The call must not have been sent yet.
/// Most calls reach few subnets, so of those that are down only its own holds it up.
pub(crate) async fn watch(session: &Session, call: &SignedCall) -> Result<()> {
    let tenant = call.cell().tenant;
    for subnet in session.leave_out_silent(|subnet| subnet != call.cell().subnet).await {
        session
            .remark(format!("warning: subnet {subnet} is silent, so the trace will lack any steps there."));
    }
    let watch = async |subnet| {
        session.catch_up(subnet).await?;
        if session.pool.manager(&session.client, subnet, tenant).tenant().await?.is_some() {
            session.owners_manager_of(subnet, tenant).await?.trace(call.id()).await?;
        }
        Ok(())
    };
    // The cause is kept as text, since the exit code must not say that the outcome of the call itself is in doubt.
    match session.on_subnets(None, watch).await.first() {
        Some(error) => anyhow::bail!("the call was not sent, since it cannot be traced: {error:#}"),
        None => Ok(()),
    }
}

/// Shows the call's steps on all subnets, and returns the errors of those that could not be read.
pub(crate) async fn show(session: &Session, call: CallId) -> Vec<anyhow::Error> {
    let (traces, errors) =
        gather(session, async |subnet| Ok(session.pool.trace(&session.client, subnet, call).await?)).await;
    let omitted: usize = traces.iter().map(|trace| trace.omitted as usize).sum();
    let steps = in_order(traces);
    for step in &steps {
        let after_ms = step.time.since(steps[0].time).as_millis();
        let path = Vec::from_iter(step.waiting.iter().chain([&step.cell]).map(CellId::to_string)).join(" > ");
        let text =
            format!("{after_ms:>6} ms {:>11} gas  {path} {}", HumanCount(step.gas).to_string(), story(step));
        session.output.result(as_json(call, step), text);
    }
    if omitted > 0 {
        session.output.remark(format!("The trace is full, and lacks {}.", count(omitted, "later step")));
    } else if steps.is_empty() && errors.is_empty() {
        session.output.remark(
            "No step of that call is recorded: none has failed, or a later failure has taken its place. \
             `tess call --trace` records every step of a call.",
        );
    }
    errors
}

async fn list_failures(session: &Session) -> Vec<anyhow::Error> {
    let (traces, errors) = gather(session, async |subnet| Ok(session.manager(subnet).traces().await?)).await;
    let mut calls = BTreeMap::<CallId, Vec<Trace>>::new();
    traces.into_iter().for_each(|trace| calls.entry(trace.call).or_default().push(trace));
    let first_failure =
        |(call, traces)| Some((call, in_order(traces).into_iter().find(|it| it.failure().is_some())?));
    let mut failures = Vec::from_iter(calls.into_iter().filter_map(first_failure));
    failures.sort_by_key(|(_, step)| (step.time, step.ticket));
    for (call, step) in &failures {
        let text =
            format!("{}  {} ago  {} {}", call.0, HumanDuration(age_of(step.time)), step.cell, story(step));
        session.output.result(as_json(*call, step), text);
    }
    session.output.remark(format!(
        "{} of tenant {} on record.",
        count(failures.len(), "failed call"),
        session.tenant
    ));
    errors
}

async fn gather(
    session: &Session,
    read: impl AsyncFn(SubnetId) -> Result<Vec<Trace>>,
) -> (Vec<Trace>, Vec<anyhow::Error>) {
    let traces = RefCell::new(Vec::new());
    let read = async |subnet| {
        session.catch_up(subnet).await?;
        let found = read(subnet).await?;
        traces.borrow_mut().extend(found);
        Ok(())
    };
    let errors = session.on_subnets(None, read).await;
    (traces.take(), errors)
}

/// A message leaves a subnet only once its block is certified, so the block that takes it in is made later.
fn in_order(traces: Vec<Trace>) -> Vec<TraceStep> {
    let mut steps = Vec::from_iter(traces.into_iter().flat_map(|trace| trace.steps));
    steps.sort_by_key(|step| (step.time, step.cell.subnet, step.ticket));
    steps
}

fn story(TraceStep { handler, caller, given, end, .. }: &TraceStep) -> String {
    let given = given
        .as_ref()
        .map(|failure| format!("was told that its call to {} failed ({failure}), and ", name(caller)));
    let end = match end {
        StepEnd::Replied => "replied".into(),
        StepEnd::Refused => "refused".into(),
        StepEnd::Forwarded { to, method } => format!("forwarded to {to} {method}"),
        StepEnd::Failed(failure) => format!("failed: {failure}"),
    };
    shown(&format!("{handler} {}{end}", given.unwrap_or_default()).replace('\n', " "))
}

fn name(caller: &Caller) -> String {
    match caller {
        Caller::Client(key) => key.to_string(),
        Caller::Cell(cell) => cell.to_string(),
    }
}

fn as_json(call: CallId, step: &TraceStep) -> Value {
    let mut json = json!({
        "call": call.0, "cell": step.cell.to_string(), "handler": step.handler, "caller": name(&step.caller),
        "waiting": Vec::from_iter(step.waiting.iter().map(CellId::to_string)), "height": step.height, "time_us": step.time,
        "gas": step.gas, "given": step.given.as_ref().map(ToString::to_string),
    });
    json["end"] = match &step.end {
        StepEnd::Replied => json!("replied"),
        StepEnd::Refused => json!("refused"),
        StepEnd::Forwarded { to, method } => {
            json!({ "forwarded": { "to": to.to_string(), "method": method } })
        }
        StepEnd::Failed(failure) => json!({ "failed": failure.to_string() }),
    };
    json
}

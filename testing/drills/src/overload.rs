//! People alone offer one subnet three times what it can carry, and the drill judges the line Overload of the second target.
//!
//! That rate, R, is the highest at which the subnet meets the first row. The drill finds it by bisection.

use std::collections::{BTreeMap, HashMap};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use gatehouse_onsale::record::{Call, Entry, Resend};
use gatehouse_onsale::trace::{Line, Trace};
use gatehouse_onsale::{Conditions, Record, Stage, Standard};
use tess_client::{ConnectionPool, Options, OutcomeLog};
use tess_protocol::{Height, SubnetId, Time, Verdict};

use crate::gauges::{Gauges, MEMORY, Sample};
use crate::{Drill, Figures};

/// Where the search starts, in calls a second.
const FIRST_RATE: f64 = 30_000.0;
const LOWEST_RATE: f64 = 500.0;
/// The search ends when a rate that passed is within this factor of one that missed.
const PRECISION: f64 = 1.1;
const OVERLOAD_FACTOR: f64 = 3.0;
const AFTERWARDS_FACTOR: f64 = 0.25;
const ANSWERED_PERCENT_MIN: f64 = 90.0;
const ACCEPTED_WAIT_MAX_S: f64 = 4.0;
/// With the next, a node may use 1,536 MiB.
const CACHE_MIB: u32 = 512;
const OTHER_MEMORY_MIB_MAX: f64 = 1024.0;
const CACHE: &str = "tess_state_cache_bytes";

/// The drill's lengths, in seconds.
struct Plan {
    /// Of one step of the search.
    trial_s: u64,
    overload_s: u64,
    /// From the drop until new calls must meet the first row. At R the backlog clears in 80 s, and the target allows 20 more.
    recovery_s: u64,
    /// Answers are counted, and new calls judged, in windows of these lengths.
    window_s: u64,
    judged_s: u64,
}

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let plan = drill.pick(
        Plan { trial_s: 20, overload_s: 30, recovery_s: 93, window_s: 5, judged_s: 10 },
        Plan { trial_s: 1, overload_s: 2, recovery_s: 1, window_s: 1, judged_s: 1 },
    );
    let mut figures = drill.figures();
    let rate = match drill.choices.rate.or(drill.pick(None, Some(drill.standard(1, 1).calls_per_s()))) {
        Some(rate) => rate,
        None => search(drill, &plan, &mut figures)?,
    };
    figures.add("R", rate, "calls/s");

    let (script, stage) = drill.stage_under(conditions(), trace(drill, &plan, rate)?, |_| {})?;
    let (end_us, mut in_subnet) =
        ((plan.overload_s + plan.recovery_s + plan.judged_s) * 1_000_000, Duration::ZERO);
    let mut gauges = Gauges::default();
    stage.play(&script, &drill.sale_options(), |clock| {
        let span = Time(clock.start_unix_us)..Time(clock.start_unix_us + end_us);
        thread::scope(|scope| {
            scope.spawn(|| {
                gauges = Gauges::sample(&stage.cluster, clock, end_us as f64 / 1e6, Duration::from_secs(1))
            });
            longest_from_acceptance_to_verdict(&stage, span).map(|longest| in_subnet = longest)
        })
    })?;
    let report = drill.conclude(stage, &mut figures)?;
    figures.add("longest from `Accepted` to the last verdict", in_subnet.as_secs_f64(), "s");
    let accepted_wait = in_subnet + longest_from_verdict_to_client(&Record::within(&drill.out))?;
    figures
        .add("longest wait of an accepted call", accepted_wait.as_secs_f64(), "s")
        .in_full()
        .at_most(ACCEPTED_WAIT_MAX_S);
    let ((worst, worst_end_s), drained_s) = answered_while_behind(&Record::within(&drill.out), &plan, rate)?;
    figures
        .add("answered in the worst window, against R", 100.0 * worst / rate, "%")
        .in_full()
        .at_least(ANSWERED_PERCENT_MIN);
    figures.add("that window ended at", worst_end_s as f64, "s");
    let late_samples = gauges.worst(|node| node.sum("tess_checkpoint_late"));
    figures.add("longest that a node was slowed for checkpoints, in all", late_samples, "s");
    figures.add("the backlog was gone at", drained_s as f64, "s");
    let cache_mib = report.measured.cache_budget_mib as f64;
    figures
        .add("most memory", report.measured.node_peak_rss_mib, "MiB")
        .at_most(cache_mib + OTHER_MEMORY_MIB_MAX);
    let peak_mib = |bytes: fn(&Sample) -> f64| {
        gauges.worst(|node| node.peak(&(0.0..f64::INFINITY), bytes)) / f64::from(1 << 20)
    };
    figures.add("most in the state's cache", peak_mib(|it| it.get(CACHE)), "MiB").at_most(cache_mib);
    figures
        .add("most beside that cache", peak_mib(|it| it.get(MEMORY) - it.get(CACHE)), "MiB")
        .at_most(OTHER_MEMORY_MIB_MAX);
    let recovered = (plan.overload_s + plan.recovery_s) as f64..f64::INFINITY;
    let percent = drill.percent_of_row(1, &recovered)?;
    figures.add("afterwards: worst p99, against the first row", percent, "%").in_full().at_most(100.0);
    Ok(figures)
}

fn conditions() -> Conditions {
    Conditions { memory_mib: Some(CACHE_MIB), ..Conditions::default() }
}

fn standard(drill: &Drill, calls_per_s: f64, seconds: u64) -> Standard {
    let usual = drill.standard(1, seconds);
    Standard { scale: usual.scale * calls_per_s / usual.calls_per_s(), ..usual }
}

/// Doubles or halves the rate until one sale has met the first row and one has missed it, and then bisects.
fn search(drill: &Drill, plan: &Plan, figures: &mut Figures) -> Result<f64> {
    let (mut met, mut missed, mut rate) = (None, None, FIRST_RATE);
    loop {
        let (name, mut of_trial) = (format!("search-{rate:.0}"), drill.figures());
        let act = drill.act(&name);
        let report =
            act.play_under(conditions(), standard(drill, rate, plan.trial_s).trace()?, &mut of_trial)?;
        of_trial.add("met the first row", f64::from(report.target.first_row_met), "");
        figures.include(&name, of_trial);
        *(if report.target.first_row_met { &mut met } else { &mut missed }) = Some(rate);
        rate = match (met, missed) {
            (Some(met), Some(missed)) if missed <= met * PRECISION => return Ok(met),
            (Some(met), Some(missed)) => (met * missed).sqrt().round(),
            (Some(_), None) => 2.0 * rate,
            (None, _) => rate / 2.0,
        };
        ensure!(rate >= LOWEST_RATE, "the subnet misses the first row at every rate");
    }
}

/// The standard mix in the world of R. It is drawn at the high rate, and stretched in time after the drop.
fn trace(drill: &Drill, plan: &Plan, rate: f64) -> Result<Trace> {
    let stretch = (OVERLOAD_FACTOR / AFTERWARDS_FACTOR) as u64;
    let (drop_us, after_s) = (plan.overload_s * 1_000_000, plan.recovery_s + plan.judged_s);
    let drawn = standard(drill, OVERLOAD_FACTOR * rate, plan.overload_s + after_s.div_ceil(stretch));
    let Trace { world, lines } = drawn.trace_in(standard(drill, rate, 0).world())?;
    let stretched = lines.map(move |mut line| {
        if let Ok(Line::Event(event)) = &mut line {
            event.at_us += event.at_us.saturating_sub(drop_us) * (stretch - 1);
        }
        line
    });
    let is_within = move |line: &Result<Line>| {
        line.as_ref().ok().is_none_or(|it| it.at_us() < drop_us + after_s * 1_000_000)
    };
    Ok(Trace { world, lines: Box::new(stretched.take_while(is_within)) })
}

/// Follows the subnet's certified outcomes for that span of block time. A call that has not ended by then has waited until then.
fn longest_from_acceptance_to_verdict(stage: &Stage, span: std::ops::Range<Time>) -> Result<Duration> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let options = Options { timeout: Duration::from_secs(60), ..Options::default() };
        let pool = ConnectionPool::new(stage.cluster.folder().network().clone(), options)?;
        let (mut log, mut accepted, mut longest) =
            (OutcomeLog::new(SubnetId(0), Height::GENESIS), HashMap::new(), Duration::ZERO);
        while log.read_until() < span.end {
            // Only the outcomes of laying out the shop may have been pruned.
            let receipts = if log.read_below() == Height::GENESIS {
                log.next_with_gap(&pool).await?.0
            } else {
                log.next(&pool).await?
            };
            for receipt in receipts.into_iter().filter(|receipt| receipt.time >= span.start) {
                if receipt.verdict == Verdict::Accepted {
                    accepted.insert(receipt.call, receipt.time);
                } else if let Some(since) = accepted.remove(&receipt.call) {
                    longest = longest.max(receipt.time.since(since));
                }
            }
            if log.is_caught_up() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        Ok(accepted.into_values().map(|since| span.end.since(since)).fold(longest, Duration::max))
    })
}

/// From the time of the block with a call's last step until its client had verified the outcome.
fn longest_from_verdict_to_client(record: &Record) -> Result<Duration> {
    let (start_us, mut longest_us) = (record.run()?.start_unix_us, 0);
    for entry in record.readers()?.into_iter().flatten() {
        if let Entry::Call(Call { outcome: Some(outcome), .. }) = entry?
            && let Some(ended_us) = outcome.steps.iter().map(|step| step.time).max()
        {
            longest_us = longest_us.max((start_us + outcome.verified_us).saturating_sub(ended_us));
        }
    }
    Ok(Duration::from_micros(longest_us))
}

/// The lowest rate of answers in any window while there was a backlog, with that window's end, and the second at which there no longer was.
///
/// The backlog is gone when it is less than a second's work. The first second, in which the pipeline fills, is left out.
fn answered_while_behind(record: &Record, plan: &Plan, rate: f64) -> Result<((f64, u64), u64)> {
    let (mut due, mut answered) = (BTreeMap::<u64, u64>::new(), BTreeMap::<u64, u64>::new());
    for entry in record.readers()?.into_iter().flatten() {
        if let Entry::Call(Call { due_us, outcome, .. }) | Entry::Resend(Resend { due_us, outcome, .. }) =
            entry?
        {
            *due.entry(due_us / 1_000_000).or_default() += 1;
            outcome.into_iter().for_each(|it| *answered.entry(it.verified_us / 1_000_000).or_default() += 1);
        }
    }
    let before = |counts: &BTreeMap<u64, u64>, second| {
        counts.range(..second).map(|(_, count)| *count as f64).sum::<f64>()
    };
    let last_s = answered.keys().next_back().map_or(0, |second| second + 1).max(plan.overload_s);
    let is_drained = |second: &u64| before(&due, *second) - before(&answered, *second) < rate;
    let drained_s = (plan.overload_s..last_s).find(is_drained).unwrap_or(last_s);
    let window =
        |end| (before(&answered, end) - before(&answered, end - plan.window_s)) / plan.window_s as f64;
    let worst =
        (1 + plan.window_s..=drained_s).map(|end| (window(end), end)).min_by(|a, b| a.0.total_cmp(&b.0));
    Ok((worst.unwrap_or((f64::INFINITY, 0)), drained_s))
}

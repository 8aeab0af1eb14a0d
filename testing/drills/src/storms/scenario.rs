//! One sale of the drill, and what can be measured of it.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use gatehouse_onsale::buyers::{Buyers, Setup};
use gatehouse_onsale::record::{BuyersUsage, Call, Entry, Read, Resend};
use gatehouse_onsale::report::first_row_ms;
use gatehouse_onsale::sale::{Clock, Part};
use gatehouse_onsale::trace::Kind;
use gatehouse_onsale::{Progress, Record, Report, Standard};
use tess_cluster::{Binary, Fault, GatewayLie};

use super::Judge;
use super::cpu_limit::CpuLimit;
use crate::figures::Added;
use crate::gauges::Span;
use crate::{Drill, Figures};

const ENFORCED_EVERY: Duration = Duration::from_millis(2);
/// Above this the machine was too busy for a gateway's limit to mean anything, and the run is void.
const STARVED_PERCENT_MAX: f64 = 20.0;
/// What each of the faulty gateways does in turn. `None` freezes it.
const FAULTS: [Option<GatewayLie>; 3] = [None, Some(GatewayLie::Swallow), Some(GatewayLie::Replay)];

/// A crowd, its gateways, and what befalls them.
#[derive(Clone)]
pub(super) struct Scenario {
    pub(super) setup: Setup,
    pub(super) scale: f64,
    pub(super) seconds: u64,
    /// The limit of each gateway that serves buyers.
    pub(super) cores: f64,
    /// Whether the limit holds from the start. Otherwise it waits for half a turn, so that the start is no trigger.
    pub(super) is_cold: bool,
    pub(super) trigger: Trigger,
    /// The unit of the triggers' times, which is 6 s in full.
    pub(super) turn_s: f64,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Trigger {
    None,
    /// Every gateway that serves buyers stops for 2 s.
    Pause,
    /// Every node stops for 10 s.
    Stall,
    /// A sixth of the gateways do each of [`FAULTS`] for a turn.
    Faults,
}

/// A scenario that has ended.
pub(super) struct Played<'a> {
    drill: &'a Drill,
    pub(super) report: Report,
    pub(super) trigger: Span,
    usage: BuyersUsage,
}

/// The shares of a core that the mean gateway used, and that it waited for.
#[derive(Default)]
struct GatewayUse {
    ran: f64,
    /// In the second half of the first turn, which in full is the fourth to the sixth second.
    ran_before_trigger: f64,
    starved: f64,
}

impl Scenario {
    /// In full, 17,000 buyers make 1,800 events a second at four gateways, which have no limit.
    pub(super) fn usual(drill: &Drill) -> Self {
        let setup = Setup {
            gateways: Some(4),
            // Each is held to a part of one core. More threads would raise its idle use, and with that its limit.
            gateway_threads: Some(1),
            can_lie: true,
            replicas_refuse: true,
            compete_for_cpu: true,
            ..Setup::default()
        };
        let (scale, seconds, turn_s) = drill.pick((0.01, 30, 6.0), (0.0004, 5, 1.0));
        Self { setup, scale, seconds, cores: 1.0, is_cold: false, trigger: Trigger::None, turn_s }
    }

    /// Adds its figures under its name, and returns how much of a core a gateway used just before the trigger.
    pub(super) fn play(&self, drill: &Drill, all: &mut Figures, name: &str, judge: Judge) -> Result<f64> {
        let drill = &Drill { progress: Progress::Hidden, ..drill.act("") };
        let standard = Standard { scale: self.scale, nodes: 4, ..drill.standard(1, self.seconds) };
        let trigger = self.trigger_span();
        let stall = [(trigger.start, Fault::Pause), (trigger.end, Fault::Resume)];
        let stall = stall.map(|(at_s, fault)| Drill::fault(at_s, 0, 0..standard.nodes, fault));
        let trace =
            standard.trace()?.with(if self.trigger == Trigger::Stall { stall.into() } else { Vec::new() });

        let (script, stage) = drill.stage(trace, |_| {})?;
        let program = Binary::Tess.build()?.with_file_name("gatehouse-buyers");
        let buyers = Buyers::start(
            &self.setup,
            &program,
            stage.cluster.folder(),
            &script,
            Part::default(),
            &drill.out,
        )?;
        let mut used = GatewayUse::default();
        stage.play_with(Some(&buyers), &script, &drill.sale_options(), |clock| {
            used = self.afflict(&buyers, clock)?;
            Ok(())
        })?;
        drop(buyers);

        let mut figures = drill.figures();
        let report = drill.conclude(stage, &mut figures)?;
        figures.add("a gateway used", used.ran, "cores");
        figures.add("a gateway used before the trigger", used.ran_before_trigger, "cores");
        figures
            .add("gateways waited for a core", 100.0 * used.starved, "%")
            .in_full()
            .at_most(STARVED_PERCENT_MAX);
        let usage = report.measured.buyers.context("the sale had buyers")?;
        judge(&Played { drill, report, trigger, usage }, &mut figures)?;
        all.include(name, figures);
        Ok(used.ran_before_trigger)
    }

    fn trigger_span(&self) -> Span {
        let (from, turns) = match self.trigger {
            Trigger::None => (0.0, 0.0),
            Trigger::Pause => (1.0, 2.0 / 6.0),
            Trigger::Stall => (1.0, 10.0 / 6.0),
            Trigger::Faults => (1.0 / 6.0, FAULTS.len() as f64),
        };
        from * self.turn_s..(from + turns) * self.turn_s
    }

    /// Limits and strikes the gateways until the trace ends.
    fn afflict(&self, buyers: &Buyers, clock: Clock) -> Result<GatewayUse> {
        thread::sleep(clock.instant(0).saturating_duration_since(Instant::now()));
        let count = buyers.fleet().addresses().len();
        let limit = |index: usize| {
            CpuLimit::new(buyers.fleet().gateways()[index].pid().context("a gateway has stopped")?)
        };
        let mut limits = (0..count).map(limit).collect::<Result<Vec<_>>>()?;
        let (trigger, faulty, mut lie) = (self.trigger_span(), count / 6, None);
        let mut used = GatewayUse::default();
        loop {
            let now_s = clock.now_us() as f64 / 1e6;
            if now_s >= self.seconds as f64 {
                for (ran, starved) in limits.iter().map(CpuLimit::shares) {
                    used.ran += ran / count as f64;
                    used.starved += starved / count as f64;
                }
                return Ok(used);
            }
            let active = Some(self.trigger).filter(|_| trigger.contains(&now_s));
            let turn = ((now_s - trigger.start) / self.turn_s) as usize;
            let fault = FAULTS.get(turn).copied().filter(|_| active == Some(Trigger::Faults));
            if std::mem::replace(&mut lie, fault.flatten()) != lie {
                buyers.fleet().gateways()[..faulty].iter_mut().try_for_each(|gateway| gateway.lie(lie))?;
            }
            let cores = if self.is_cold || now_s >= self.turn_s / 2.0 { self.cores } else { 1.0 };
            for (index, limit) in limits.iter_mut().enumerate() {
                let is_frozen = active == Some(Trigger::Pause) || (fault == Some(None) && index < faulty);
                let before_s = limit.ran_s();
                limit.enforce(if is_frozen { 0.0 } else { cores })?;
                if (self.turn_s / 2.0..self.turn_s).contains(&now_s) {
                    used.ran_before_trigger +=
                        (limit.ran_s() - before_s) / (self.turn_s / 2.0) / count as f64;
                }
            }
            thread::sleep(ENFORCED_EVERY);
        }
    }
}

impl Played<'_> {
    pub(super) fn dials<'f>(&self, figures: &'f mut Figures) -> Added<'f> {
        figures.add("dials for each buyer", self.for_each_buyer(self.usage.dials), "")
    }

    pub(super) fn replica_dials<'f>(&self, figures: &'f mut Figures) -> Added<'f> {
        figures.add("dials to replicas for each buyer", self.for_each_buyer(self.usage.replica_dials), "")
    }

    pub(super) fn handshakes<'f>(&self, figures: &'f mut Figures) -> Added<'f> {
        figures.add("completed handshakes for each buyer", self.for_each_buyer(self.usage.handshakes), "")
    }

    pub(super) fn copies<'f>(&self, figures: &'f mut Figures) -> Added<'f> {
        let events: u64 = self.report.ops.values().map(|op| op.count).sum();
        figures.add("copies of each request", self.usage.copies as f64 / events as f64, "")
    }

    /// The events that are due from `within_s` after the trigger must meet the second row.
    pub(super) fn recovery(&self, within_s: f64, figures: &mut Figures) -> Result<()> {
        figures.add("missed the second row for", self.recovery_s(), "s").in_full().at_most(within_s);
        let percent = self.drill.percent_of_row(2, &(self.trigger.end + within_s..f64::INFINITY))?;
        figures
            .add(format!("worst p99 from {within_s} s on, of the second row"), percent, "%")
            .in_full()
            .at_most(100.0);
        Ok(())
    }

    /// From the trigger's end to that of the last second whose looks or holds missed the second row. The other ops are
    /// too few for a second to have a p99.
    pub(super) fn recovery_s(&self) -> f64 {
        let last_miss = |kind| {
            let is_met = |ms: f64| ms <= (2 * first_row_ms(kind)) as f64;
            let seconds = self.report.ops[&kind].p99_ms_each_second.iter();
            seconds.clone().rposition(|p99| p99.is_some_and(|p99| !p99.ms().is_some_and(is_met)))
        };
        let ended_s =
            last_miss(Kind::Look).max(last_miss(Kind::Hold)).map_or(0.0, |second| second as f64 + 1.0);
        (ended_s - self.trigger.end).max(0.0)
    }

    /// For each second, the events that were answered in it, in percent of those that were due in it.
    pub(super) fn answered_percents(&self) -> Result<Vec<f64>> {
        let mut counts = vec![[0.0; 2]; self.report.seconds as usize];
        for entry in Record::within(&self.drill.out).readers()?.into_iter().flatten() {
            let times_us = match entry? {
                Entry::Call(Call { due_us, outcome, .. }) | Entry::Resend(Resend { due_us, outcome, .. }) => {
                    [Some(due_us), outcome.map(|it| it.verified_us)]
                }
                Entry::Read(Read { due_us, answer, .. }) => [Some(due_us), answer.map(|it| it.verified_us)],
                _ => continue,
            };
            for (column, time_us) in times_us.into_iter().enumerate() {
                let second = time_us.and_then(|us| counts.get_mut((us / 1_000_000) as usize));
                second.into_iter().for_each(|counts| counts[column] += 1.0);
            }
        }
        Ok(counts.iter().map(|[due, answered]| 100.0 * answered / due).collect())
    }

    fn for_each_buyer(&self, count: u64) -> f64 {
        count as f64 / self.usage.dialers as f64
    }
}

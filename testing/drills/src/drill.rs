//! What all drills share: the load, the nodes, and the checks at the end.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use gatehouse_onsale::record::Entry;
use gatehouse_onsale::report::first_row_ms;
use gatehouse_onsale::trace::{Line, Trace};
use gatehouse_onsale::{Conditions, Progress, Record, Report, Script, Stage, Standard, conclude, sale};
use tess_cluster::{Fault, Scheduled};
use tess_protocol::SubnetId;

use crate::gauges::Span;
use crate::{Figures, logs};

/// A memory budget of 512 MiB, which only `big-state` fills, and 1 GiB more.
pub(crate) const MEMORY_MIB_MAX: f64 = 1536.0;
/// 7,500 calls/s and 15,000 reads/s.
pub(crate) const LAUNCH_SCALE_A_SUBNET: f64 = 0.125;
/// 3,000 calls/s and 6,000 reads/s.
const SCALE_A_SUBNET: f64 = 0.05;
/// 30 calls/s and 60 reads/s. Other tests run beside a short drill.
const SHORT_SCALE_A_CORE: f64 = 0.0005;

pub struct Drill {
    pub out: PathBuf,
    pub form: Form,
    pub progress: Progress,
    pub choices: Choices,
}

/// The flags that only some drills have.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Choices {
    /// For `overload`: takes this as R, in calls a second, and does not search for it. For `rush`: the same for the best rate, in events.
    /// For `slow-machine`: the load.
    #[arg(long)]
    pub rate: Option<f64>,
    /// For `cold-state`, `soak`'s scenario `age-cold` and `thin-links`' `cold`: runs a subnet of this size, for a disk that cannot serve 13 nodes.
    /// `gateway-costs` and `slow-machine` take it too.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    pub nodes: Option<u8>,
    /// For the same three, and `slow-machine`: gives each node this part of 25 GB, and of 2 GiB of cache [default: 16]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=2_048))]
    pub shrinkage: Option<u32>,
    /// For `cold-state`: how long the sale lasts [default: 300]. For `slow-machine`: how long the trouble does [default: 30]
    #[arg(long, value_parser = clap::value_parser!(u64).range(3..))]
    pub seconds: Option<u64>,
    /// For `hostile`: plays only this attack. It may be given more than once.
    #[arg(long = "attack", value_name = "NAME")]
    pub attacks: Vec<String>,
    /// For `changes`, `festival`, `greedy-tenant`, `lots`, `rush`, `slow-machine`, `slow-subnet`, `soak`, `storms`, `thin-links` and `world`: plays only this scenario. It may be given more than once.
    #[arg(long = "scenario", value_name = "NAME")]
    pub scenarios: Vec<String>,
    /// For `storms`: takes this share of a core as each gateway's limit, and does not measure what they use. For `gateway-costs`: the gateway's cores.
    #[arg(long, value_name = "SHARE")]
    pub cores: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    Full,
    /// Takes seconds on any machine. Limits that depend on speed or size are not judged.
    Short,
}

impl Drill {
    pub fn pick<T>(&self, full: T, short: T) -> T {
        if self.form == Form::Full { full } else { short }
    }

    /// A drill within this one, with a folder of its own, for a drill that needs several sales.
    pub fn act(&self, name: &str) -> Self {
        Self { out: self.out.join(name), choices: self.choices.clone(), ..*self }
    }

    /// Those of the scenarios that were asked for, or all.
    pub(crate) fn chosen<'a, T>(&self, scenarios: &'a [(&'a str, T)]) -> Result<Vec<&'a (&'a str, T)>> {
        let (chosen, names) = (&self.choices.scenarios, Vec::from_iter(scenarios.iter().map(|it| it.0)));
        ensure!(
            chosen.iter().all(|name| names.contains(&&name[..])),
            "the scenarios are {}",
            names.join(", ")
        );
        Ok(scenarios
            .iter()
            .filter(|(name, _)| chosen.is_empty() || chosen.iter().any(|it| it == name))
            .collect())
    }

    pub fn figures(&self) -> Figures {
        Figures::new(self.form)
    }

    /// The standard mix at a 30 ms round trip: 3,000 calls/s and 6,000 reads/s for each subnet of 13. The short
    /// form has subnets of 4, and a load sized to the cores.
    pub fn standard(&self, subnets: u16, seconds: u64) -> Standard {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let short_scale = SHORT_SCALE_A_CORE * cores.clamp(2, 8) as f64;
        let scale = self.pick(SCALE_A_SUBNET * f64::from(subnets), short_scale);
        Standard { scale, subnets, nodes: self.pick(13, 4), seconds, ..Standard::default() }
    }

    /// Starts nodes for the trace, after `adjust` has had its say, and lays out the world on them.
    pub fn stage(
        &self,
        trace: Trace,
        adjust: impl FnOnce(&mut tess_cluster::Options),
    ) -> Result<(Script, Stage)> {
        self.stage_under(Conditions::default(), trace, adjust)
    }

    pub fn stage_under(
        &self,
        conditions: Conditions,
        trace: Trace,
        adjust: impl FnOnce(&mut tess_cluster::Options),
    ) -> Result<(Script, Stage)> {
        self.progress.show("preparing the trace");
        let script = Script::prepare_under(conditions, trace, &self.out)?;
        let mut options = Stage::cluster_options(&script)?;
        adjust(&mut options);
        let stage = Stage::set(&script, options, &self.out, self.progress)?;
        Ok((script, stage))
    }

    pub fn sale_options(&self) -> sale::Options {
        sale::Options { progress: self.progress, ..sale::Options::default() }
    }

    /// Stops the nodes and checks the record. No drill may break a promise, leave an event unanswered, lose
    /// a node that it did not strike, or have one find damage.
    pub fn conclude(&self, stage: Stage, figures: &mut Figures) -> Result<Report> {
        let report = self.conclude_after_damage(stage, figures)?;
        figures.none_of("logs with errors", logs::alarms(&self.out)?);
        Ok(report)
    }

    /// The same, for a drill that gives nodes cause to log errors.
    pub fn conclude_after_damage(&self, stage: Stage, figures: &mut Figures) -> Result<Report> {
        drop(stage);
        self.progress.show("checking the record");
        let report = conclude(&self.out)?;
        self.progress.clear();
        if self.progress != Progress::Hidden {
            eprintln!("{report}");
        }
        let violations = report.violations.iter().map(|it| format!("{}: {}", it.promise, it.evidence));
        figures.none_of("broken promises", violations);
        figures.none_of("unplanned exits", report.measured.crashes.iter().cloned());
        figures.add("unanswered events", report.unanswered() as f64, "").at_most(0.0);
        Ok(report)
    }

    /// The whole of a sale that needs nothing beside its trace.
    pub fn play(&self, trace: Trace, figures: &mut Figures) -> Result<Report> {
        self.play_under(Conditions::default(), trace, figures)
    }

    pub fn play_under(&self, conditions: Conditions, trace: Trace, figures: &mut Figures) -> Result<Report> {
        let (script, stage) = self.stage_under(conditions, trace, |_| {})?;
        stage.play(&script, &self.sale_options(), |_| Ok(()))?;
        self.conclude(stage, figures)
    }

    /// How near the worst op's p99 came to that `row` of the target, in percent, among the events due in that span.
    pub(crate) fn percent_of_row(&self, row: u64, span: &Span) -> Result<f64> {
        let is_within =
            |entry: &Entry| entry.due_us().is_some_and(|due_us| span.contains(&(due_us as f64 / 1e6)));
        self.percent_of_row_among(row, is_within)
    }

    /// The same, among any events.
    pub(crate) fn percent_of_row_among(
        &self,
        row: u64,
        counts: impl Fn(&Entry) -> bool + Sync,
    ) -> Result<f64> {
        let report = Report::of_those(&Record::within(&self.out), counts)?;
        let percents = report.ops.iter().filter(|(_, op)| op.count > 0).map(|(kind, op)| {
            100.0 * op.waits.p99_ms.ms().unwrap_or(f64::INFINITY) / (row * first_row_ms(*kind)) as f64
        });
        Ok(percents.fold(0.0, f64::max))
    }

    /// A line for [`Trace::with`].
    pub fn fault(at_s: f64, subnet: u16, nodes: impl IntoIterator<Item = u8>, fault: Fault) -> Line {
        let (at_us, nodes) = ((at_s * 1e6) as u64, nodes.into_iter().collect());
        Line::Fault(Scheduled { at_us, subnet: SubnetId(subnet), nodes, fault })
    }
}

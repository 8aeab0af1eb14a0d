//! The on-sale driver. `gatehouse/onsale/README.md` says what it is for.
//!
//! A [`Trace`](trace::Trace), drawn from the [`Standard`] on-sale or read from a file, is prepared as a [`Script`].
//! A [`Stage`] starts the nodes and lays out the [`Shop`]. A [`Sale`](sale::Sale) plays the script and writes the
//! [`Record`], and [`conclude`] has it checked and makes the [`Report`]. Each step is public, so that a drill can
//! change the nodes, add faults, or do something else beside the sale:
//!
//! ```no_run
//! # use gatehouse_onsale::{Progress, Script, Stage, Standard, conclude, sale};
//! # fn drill(out: &std::path::Path) -> anyhow::Result<()> {
//! let script = Script::prepare(Standard { scale: 0.05, ..Standard::default() }.trace()?, out)?;
//! let stage = Stage::set(&script, Stage::cluster_options(&script)?, out, Progress::Log)?;
//! stage.play(&script, &sale::Options::default(), |_clock| Ok(()))?;
//! drop(stage);
//! assert!(conclude(out)?.violations.is_empty());
//! # Ok(()) }
//! ```

pub mod apart;
pub mod buyers;
mod conditions;
mod cost;
mod delay;
pub mod links;
mod open;
mod progress;
pub mod record;
pub mod report;
pub mod sale;
mod script;
pub mod shop;
mod sites;
mod stage;
mod standard;
pub mod tape;
pub mod timeline;
pub mod trace;

use std::path::Path;

use anyhow::{Context, Result};
pub use conditions::Conditions;
pub use open::OpenShop;
pub use progress::Progress;
pub use record::Record;
pub use report::Report;
pub use script::Script;
pub use shop::Shop;
pub use sites::Sites;
pub use stage::Stage;
pub use standard::{Schedule, Standard};

/// Checks the record in a run's folder, and writes both reports beside it. One that is not whole is only reported on, and does not pass.
pub fn conclude(out: &Path) -> Result<Report> {
    let record = Record::within(out);
    let found = if record.run()?.measured.missing.is_empty() {
        gatehouse_checker::check(record.dir()).context("could not check the record")?
    } else {
        vec![]
    };
    let violations = found
        .into_iter()
        .map(|found| report::Violation { promise: found.promise, evidence: found.evidence })
        .collect();
    let report = Report::of(&record, violations)?;
    report.write(out).context("could not write the reports")?;
    Ok(report)
}

/// For all but the lanes, which have a thread each.
fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    runtime_for(1)
}

/// For work with this many subnets at once. Each costs a pairing in every round, however little is asked of it.
fn runtime_for(subnets: u16) -> std::io::Result<tokio::runtime::Runtime> {
    let threads = usize::from(subnets / 4).min(cost::cores()).max(2);
    tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()
}

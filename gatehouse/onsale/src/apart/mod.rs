//! An on-sale on separate machines. `docs/benchmarks.md` has the commands.
//!
//! One machine writes a [`Plan`], and every other gets a copy. Given that and a time to start, each knows its
//! part: a *host* runs nodes, and a *driver* plays a share of the users. None takes orders from another. When the
//! sale is over they hand their records and bills to the first driver, which checks and reports.

mod drive;
mod handover;
mod host;
mod plan;

use std::time::{Duration, SystemTime};

pub use drive::drive;
pub use host::host;
pub use plan::{Machines, Plan};

/// Past the end of the trace, how long the first driver waits for the others: time for an overloaded network to
/// answer its backlog, and then some minutes to send.
const RECORDS_WITHIN: Duration = Duration::from_secs(660);
/// Past the end of the trace, when a host gives up on the first driver and stops its nodes.
const BILLS_WITHIN: Duration = Duration::from_secs(900);

fn time_until(moment: SystemTime) -> Duration {
    moment.duration_since(SystemTime::now()).unwrap_or_default()
}

//! An on-sale on separate machines. `docs/reference/benchmarks.md` has the commands.
//!
//! One machine writes a [`Plan`], and every other gets a copy. Given that, each knows its part: a *host* runs nodes, a *gateway host* runs gateways, and
//! a *driver* plays a share of the users and tends a share of the subnets. None takes orders from another, but they wait for one another.
//! When the sale is over they hand their records and bills to the first driver, which checks and reports.

mod barrier;
mod drive;
mod gateways;
mod handover;
mod host;
mod plan;

use std::time::{Duration, SystemTime};

pub use drive::drive;
pub use gateways::gateways;
pub use host::host;
pub use plan::{Machines, Plan};

/// Past the end of the trace, when a driver gives up. That leaves the first one time to take the hosts' bills.
const ENDS_WITHIN: Duration = Duration::from_secs(600);
/// After the final reads, how long the first driver waits for the others' records.
const RECORDS_WITHIN: Duration = Duration::from_secs(660);
/// Past the end of the trace, when a host gives up on the first driver and stops its nodes.
const BILLS_WITHIN: Duration = Duration::from_secs(900);

fn time_until(moment: SystemTime) -> Duration {
    moment.duration_since(SystemTime::now()).unwrap_or_default()
}

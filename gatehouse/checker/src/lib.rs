//! Checks the record of an on-sale against the promises in `docs/promises.md`.
//!
//! It was written from the documents alone, and shares no code with the system, the cells or the driver.
//! What it cannot explain it reports: nothing is passed over for being odd.

mod blocks;
mod calls;
mod causality;
mod findings;
mod floors;
mod health;
mod ledger;
mod load;
pub mod record;
mod replay;
mod rows;
mod section;
mod stalls;
mod starvation;
mod wallet;
mod wholeness;

use std::path::Path;

pub use findings::{Promise, Violation};

/// Checks the record in `dir`, which holds `run.json` and the `*.rec` files.
///
/// An empty list means that every promise was kept, and `Err` that the record could not be read.
pub fn check(dir: &Path) -> anyhow::Result<Vec<Violation>> {
    let mut record = load::Record::read(dir)?;
    let findings = findings::Findings::default();

    // From here on every id is in range, and every outcome has the steps that its op calls for.
    wholeness::check(&mut record, &findings);
    calls::adopt_outcomes_of_resends(&mut record);
    calls::check_routes(&mut record, &findings);

    let health = health::Health::of(&record);
    rayon::scope(|scope| {
        scope.spawn(|_| {
            let histories = replay::histories(&record);
            rayon::join(
                || replay::check(&record, &histories, &findings),
                || causality::check(&record, &histories, &findings),
            );
        });
        scope.spawn(|_| calls::check(&record, &health, &findings));
        scope.spawn(|_| blocks::check(&record, &health, &findings));
        scope.spawn(|_| stalls::check(&record, &health, &findings));
        scope.spawn(|_| starvation::check(&record, &health, &findings));
        scope.spawn(|_| floors::check(&record, &findings));
        scope.spawn(|_| ledger::check(&record, &findings));
    });
    Ok(findings.into_violations())
}

/// The longest that any subnet had a sound quorum and yet no client verified a new height of it. Only a record with
/// steady traffic on every subnet gives this to better than a second or two.
pub fn longest_stall_us(dir: &Path) -> anyhow::Result<u64> {
    let record = load::Record::read(dir)?;
    Ok(stalls::longest_us(&record, &health::Health::of(&record)))
}

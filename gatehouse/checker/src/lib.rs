//! Checks the record of an on-sale against the promises in `docs/reference/promises.md`.
//!
//! It was written from the documents alone, and shares no code with the system, the cells or the driver.
//! What it cannot explain it reports: nothing is passed over for being odd.

mod batch;
mod blocks;
mod calls;
mod causality;
mod findings;
mod floors;
mod health;
mod history;
mod ledger;
mod load;
mod passes;
pub mod record;
mod replay;
mod rows;
mod section;
mod sorter;
mod spill;
mod stalls;
mod starvation;
mod wallet;
mod wholeness;

use std::path::Path;

use anyhow::Result;
use findings::Findings;
pub use findings::{Promise, Violation};

/// Checks the record in `dir`, which holds `run.json` and the `*.rec` files.
///
/// An empty list means that every promise was kept, and `Err` that the record could not be read.
pub fn check(dir: &Path) -> Result<Vec<Violation>> {
    let findings = Findings::default();
    // Each thread has its buffers, so their number must not follow that of the cores.
    let threads = rayon::ThreadPoolBuilder::new().num_threads(sorter::SHARDS).build()?;
    threads.install(|| passes::run(dir, &findings))?;
    Ok(findings.into_violations())
}

/// The longest that any subnet had a sound quorum and yet no client verified a new height of it. Only a record with
/// steady traffic on every subnet gives this to better than a second or two.
pub fn longest_stall_us(dir: &Path) -> Result<u64> {
    let verified = parking_lot::Mutex::new(stalls::FirstVerified::default());
    let record = load::Record::read(dir, |run, entries| {
        batch::Batch::each(run, entries, |batch| {
            verified.lock().add(&batch);
            Ok(())
        })
    })?;
    Ok(stalls::longest_us(&record, verified.into_inner(), &health::Health::of(&record)))
}

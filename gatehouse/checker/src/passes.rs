//! The order of the checks. A long sale's record does not fit in memory, so it is sorted on disk and read three times: as it
//! was written, user by user, and cell by cell.

use std::path::Path;

use anyhow::Result;
use parking_lot::Mutex;

use crate::batch::Batch;
use crate::findings::Findings;
use crate::health::Health;
use crate::load::Record;
use crate::record::Entry;
use crate::sorter::Sorter;
use crate::spill::Spill;
use crate::stalls::FirstVerified;
use crate::{blocks, calls, causality, floors, history, ledger, replay, stalls, starvation, wholeness};

pub(crate) fn run(dir: &Path, findings: &Findings) -> Result<()> {
    let spill = &Spill::create(dir)?;
    let by_user = Sorter::new(spill);
    let record = read(dir, spill, &by_user, findings)?;
    let (run, health) = (&record.run, &Health::of(&record));

    let (facts, waits, owners) = (Sorter::new(spill), Sorter::new(spill), Sorter::new(spill));
    let (keys, mentions) = (Sorter::new(spill), Sorter::new(spill));
    let (blocks_seen, verified) = (Mutex::default(), Mutex::new(FirstVerified::default()));
    by_user.drain_each_shard(|entries| {
        let (mut facts, mut waits, mut owners) = (facts.writer(), waits.writer(), owners.writer());
        let (mut keys, mut mentions) = (keys.writer(), mentions.writer());
        Batch::each(run, entries, |mut batch| {
            wholeness::check_users(&batch, &mut keys, findings)?;
            wholeness::note_mentions(&batch, &mut mentions)?;
            calls::adopt_outcomes_of_resends(&mut batch);
            // After this, every outcome has the steps that its op calls for.
            calls::check_routes(&mut batch, findings);
            calls::check(&batch, health, findings);
            causality::check_heights(&batch, findings);
            blocks::check_batch(&batch, &blocks_seen, findings);
            floors::check(&batch, findings);
            ledger::check_money(&batch, findings);
            ledger::note_owners(&batch, &mut owners)?;
            verified.lock().add(&batch);
            starvation::note_waits(&batch, &mut waits)?;
            history::note_facts(batch, &mut facts)
        })?;
        [facts.flush(), waits.flush(), owners.flush(), keys.flush(), mentions.flush()].into_iter().collect()
    })?;

    let sequences = Mutex::new(Vec::new());
    facts.drain_each_shard(|facts| {
        replay::check(run, facts, spill, findings).map(|cells| sequences.lock().extend(cells))
    })?;
    causality::check(sequences.into_inner(), spill, findings)?;

    keys.each_shard(|keys| wholeness::check_keys(keys, findings))?;
    mentions.each_shard(|mentions| wholeness::check_coverage(mentions, findings))?;
    owners.each_shard(|owners| ledger::check_tickets(owners, findings))?;
    blocks::check(&record, blocks_seen.into_inner(), health, findings);
    stalls::check(&record, verified.into_inner(), health, findings);
    starvation::check(&record, &waits, health, findings)
}

/// The first pass. Every id is in range in the entries that it passes on.
fn read(dir: &Path, spill: &Spill, by_user: &Sorter<Entry>, findings: &Findings) -> Result<Record> {
    let numbers = Sorter::new(spill);
    let mut record = Record::read(dir, |run, entries| {
        let (mut numbers, mut by_user) = (numbers.writer(), by_user.writer());
        for entry in entries {
            let entry = entry?;
            if let Some(number) = wholeness::check_times(&entry, findings) {
                numbers.push(&number)?;
            }
            if wholeness::check_possible(&entry, &run.world, findings) {
                by_user.push(&entry)?;
            }
        }
        numbers.flush().and(by_user.flush())
    })?;
    wholeness::check_numbers(&record.run, numbers, findings)?;
    wholeness::check_asked(&mut record, findings);
    Ok(record)
}

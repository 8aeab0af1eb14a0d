//! Which rows the cache keeps.

use fastrand::Rng;
use tess_disk::MemoryDisk;
use tess_state::{Reader, State};

use crate::model::*;

/// Between two uses of a frequent row, more rare ones are rewritten than the cache holds.
#[test]
fn rows_that_are_rewritten_again_and_again_outlast_those_that_are_rewritten_once() {
    const BUDGET: usize = 8 << 20;
    let (frequent, rare) = (0..1_200u32, 1_200..60_000u32);
    let (disk, mut rng) = (MemoryDisk::new(), Rng::with_seed(1));
    let mut value = move || Vec::from_iter((0..1_000).map(|_| rng.u8(..)));
    let mut state = open(&disk, 1 << 30).0;
    (0..rare.end).for_each(|row| state.put(&row.to_be_bytes(), &value()));
    state.commit(1).unwrap();
    save(&mut state, 1);
    let mut state = open(&disk, BUDGET).0;

    let (mut frequent, mut rare) = (frequent.cycle(), rare.cycle());
    let (mut uses, mut reads) = (0, 0);
    for height in 2..600 {
        rare.by_ref().take(100).for_each(|row| state.put(&row.to_be_bytes(), &value()));
        let before = state.records_read();
        frequent.by_ref().take(20).for_each(|row| state.put(&row.to_be_bytes(), &value()));
        if height > 400 {
            (uses, reads) = (uses + 20, reads + state.records_read() - before);
        }
        state.commit(height).unwrap();
        state.release(height - 1);
        save(&mut state, height);
    }

    assert!(reads < uses / 4, "{reads} reads for {uses} uses");
}

/// Unsaved rows cannot be evicted, so the cache stays far over its budget whatever happens to the reserved rows.
#[test]
fn prefetched_rows_stay_though_something_else_keeps_the_cache_far_over_its_budget() {
    let (disk, model) = (MemoryDisk::new(), rows(20_000, &mut Rng::with_seed(1)));
    let mut state = open(&disk, 1 << 30).0;
    model.iter().for_each(|(key, value)| state.put(key, value));
    state.commit(1).unwrap();
    save(&mut state, 1);
    let mut state = open(&disk, 1 << 20).0;
    (0..150).for_each(|row| state.put(&[255, 255, 255, 255, 255, row], &vec![row; 1_000_000]));

    let waited_for = Vec::from_iter((2..8).map(|height| {
        state.commit(height).unwrap();
        let keys = model.keys().skip(height as usize * 20).step_by(200);
        let mut reader = Reader::new(state.at(height), height + 1);
        keys.clone().for_each(|key| assert!(reader.get(key).is_some()));
        let before = state.records_waited_for();
        keys.for_each(|key| assert!(state.get(key).is_some()));
        state.records_waited_for() - before
    }));

    assert!(state.cache_bytes() > 140 << 20);
    assert_eq!(waited_for[2..], [0; 4]);
}

/// Bug 3520. Dry runs are several blocks ahead, and a cell's busiest rows are in each of those.
#[test]
fn a_row_that_is_reserved_for_a_later_block_outlasts_its_use_by_an_earlier_one() {
    let (disk, model) = (MemoryDisk::new(), rows(20_000, &mut Rng::with_seed(1)));
    let mut state = open(&disk, 1 << 30).0;
    model.iter().for_each(|(key, value)| state.put(key, value));
    state.commit(1).unwrap();
    save(&mut state, 1);
    let mut state = open(&disk, 200_000).0;
    let busy = Vec::from_iter(model.keys().step_by(200));
    for block in [6, 2] {
        let mut reader = Reader::new(state.at(1), block);
        busy.iter().for_each(|key| assert!(reader.get(key).is_some()));
        state.collect();
    }

    busy.iter().for_each(|key| assert!(state.get(key).is_some()));
    busy.iter().step_by(2).for_each(|key| state.put(key, &vec![7; model[*key].len()]));
    for height in 2..5 {
        state.commit(height).unwrap();
        state.release(height - 1);
        save(&mut state, height);
        model.keys().skip(100).step_by(7).for_each(|key| assert!(state.get(key).is_some()));
    }

    let before = state.records_waited_for();
    busy.iter().for_each(|key| assert!(state.get(key).is_some()));
    assert_eq!(state.records_waited_for(), before);
}

/// Bug 3521. A replay spills its newest version between checkpoints, and a busy node its pins.
#[test]
fn a_cold_row_takes_one_read_however_many_versions_have_been_spilled() {
    const ROWS: u32 = 40_000;
    let (disk, mut rng) = (MemoryDisk::new(), Rng::with_seed(1));
    let mut put = |state: &mut State, row: Option<u32>| {
        let row = row.unwrap_or_else(|| rng.u32(..ROWS));
        state.put(&row.to_be_bytes(), &Vec::from_iter((0..1_000).map(|_| rng.u8(..))));
    };
    let mut state = open(&disk, 4 << 20).0;
    (0..ROWS).for_each(|row| put(&mut state, Some(row)));
    state.commit(1).unwrap();
    save(&mut state, 1);

    for height in 2..60 {
        (0..300).for_each(|_| put(&mut state, None));
        state.commit(height).unwrap();
        let mut next = if height % 3 == 0 { None } else { state.spill_newest().unwrap() };
        while let Some(part) = next {
            next = write_part(&mut state, part);
        }
        if height % 10 == 0 {
            save(&mut state, height - 1);
        }
        state.release(height - 1);
    }

    let before = state.records_read();
    let cold = (0..ROWS).step_by(97).inspect(|row| assert!(state.get(&row.to_be_bytes()).is_some())).count();
    let reads = state.records_read() - before;
    assert!(reads <= cold as u64, "{reads} reads for {cold} rows");
}

#[test]
fn a_delete_does_not_wait_for_the_disk_once_its_leaf_and_the_sibling_are_loaded() {
    let (disk, model) = (MemoryDisk::new(), rows(20_000, &mut Rng::with_seed(1)));
    let mut state = open(&disk, 1 << 30).0;
    model.iter().for_each(|(key, value)| state.put(key, value));
    state.commit(1).unwrap();
    save(&mut state, 1);

    let [alone, with_siblings] = [false, true].map(|with_siblings| {
        let mut state = open(&disk, 1 << 30).0;
        let mut reader = Reader::new(state.at(1), 2);
        for key in model.keys().step_by(50) {
            reader.get(key);
            with_siblings.then(|| reader.load_sibling(key));
        }
        let before = state.records_waited_for();
        model.keys().step_by(50).for_each(|key| state.delete(key));
        state.records_waited_for() - before
    });

    // A bucket that has been merged may be merged again, with a leaf further away.
    assert!(with_siblings < alone / 3, "{with_siblings} and {alone}");
}

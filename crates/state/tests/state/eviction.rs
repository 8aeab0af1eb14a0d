//! Which rows the cache keeps.

use fastrand::Rng;
use tess_disk::MemoryDisk;
use tess_state::Reader;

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
        let mut reader = Reader::new(state.at(height));
        keys.clone().for_each(|key| assert!(reader.get(key).is_some()));
        let before = state.records_waited_for();
        keys.for_each(|key| assert!(state.get(key).is_some()));
        state.records_waited_for() - before
    }));

    assert!(state.cache_bytes() > 140 << 20);
    assert_eq!(waited_for[2..], [0; 4]);
}

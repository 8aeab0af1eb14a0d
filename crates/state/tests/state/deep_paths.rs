//! Deep paths take few reads of the disk, however they were written (bug 79).

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use fastrand::Rng;
use tess_disk::MemoryDisk;
use tess_state::Progress;

use crate::hooked::hooked;
use crate::model::*;

const ROOMY: usize = 1 << 30;

/// The depth of `key` in the last checkpoint, and the reads that it takes with nothing in memory.
fn cost_of(disk: &MemoryDisk, key: &[u8]) -> (u64, u64) {
    let sizes = Arc::new(Mutex::new(Vec::new()));
    let noted = sizes.clone();
    let (mut state, _) =
        Keeper::open(hooked(disk.fork(), move |bytes| noted.lock().unwrap().push(bytes)), ROOMY).unwrap();
    // Opening reads the segments' directories.
    sizes.lock().unwrap().clear();
    state.get(key);
    state.health().unwrap();
    let sizes = sizes.lock().unwrap();
    assert!(sizes.iter().all(|bytes| *bytes < 8 << 10), "a read is far larger than any record here");
    (state.levels_descended(), sizes.len() as u64)
}

/// A path of 256 branches leads to this key, once each of its teeth is there. Its turns are those of `pattern`.
fn spine(pattern: u8) -> Vec<u8> {
    vec![pattern; 32]
}

/// The key that leaves the spine at `depth`.
fn tooth(pattern: u8, depth: usize) -> Vec<u8> {
    let mut key = spine(pattern);
    key[depth / 8] ^= 0x80 >> (depth % 8);
    key
}

/// Writes each tooth twice, in that order, with a checkpoint and a restart after each write.
fn assert_stays_cheap(order: &[usize]) {
    for (pattern, tooth_bytes) in [(0, 0), (0xff, 0), (0, 3_000), (0xff, 3_000), (0x5a, 3_000)] {
        let disk = MemoryDisk::new();
        for (version, depth) in (1..).zip(order.iter().chain(order)) {
            let (mut state, _) = open(&disk, 0);
            if version == 1 {
                state.put(&spine(pattern), &[0; 1_000]);
            }
            state.put(&tooth(pattern, *depth), &vec![version as u8 ^ (version / 257) as u8; 1 + tooth_bytes]);
            // Other writes come between those of the path.
            state.put(&[!pattern], &[version as u8; 4_000]);
            state.commit(version).unwrap();
            save(&mut state, version);
            if version % 256 == 0 {
                let (depth, reads) = cost_of(&disk, &spine(pattern));
                assert!(depth >= 256 && reads <= 40, "{reads} reads for {depth} levels");
            }
        }
    }
}

#[test]
fn a_path_that_is_written_from_the_bottom_up_one_checkpoint_at_a_time_takes_few_reads() {
    assert_stays_cheap(&Vec::from_iter((0..256).rev()));
}

#[test]
fn a_path_that_is_written_from_the_top_down_or_in_any_order_takes_few_reads() {
    let mut order = Vec::from_iter(0..256);
    assert_stays_cheap(&order);
    Rng::with_seed(1).shuffle(&mut order);
    assert_stays_cheap(&order);
}

/// Keys on and around four spines, so that paths are deep and lopsided, and their weights keep changing sides.
pub(crate) fn change_combs(state: &mut Keeper, model: &mut Model, rng: &mut Rng) {
    for _ in 0..[1, 3, 60][rng.usize(..3)] {
        let mut key = tooth([0, 0xff, 0x5a, 0xa5][rng.usize(..4)], rng.usize(..96));
        if rng.bool() {
            key[rng.usize(12..14)] ^= 1 << rng.u8(..8);
        }
        if rng.u8(..4) == 0 {
            state.delete(&key);
            model.remove(&key);
        } else {
            let value = value(rng);
            state.put(&key, &value);
            model.insert(key, value);
        }
    }
}

/// Splitting a twig must disturb no version that shares it, whether that is older, newer or spilled, in memory or evicted.
#[test]
fn twigs_split_between_commits_evictions_spills_and_power_cuts_and_every_version_stays_whole() {
    for seed in 0..12 {
        let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(seed));
        let budget = [0, 40_000, 200_000, ROOMY][seed as usize % 4];
        let (mut saved, mut durable) = (BTreeMap::from([(0, Model::new())]), 0);
        for _ in 0..4 {
            let (mut state, restored) = open(&disk, budget);
            let mut version = restored.unwrap_or(0);
            assert!(version >= durable);
            let mut model = saved[&version].clone();
            let mut held = BTreeMap::from_iter(restored.map(|version| (version, model.clone())));
            let (mut next, mut floor) = (None, version);
            disk.fail_after(rng.u64(..2_000));
            loop {
                version += 1;
                change_combs(&mut state, &mut model, rng);
                state.commit(version).unwrap();
                held.insert(version, model.clone());
                if held.len() > 5 {
                    let old = *held.keys().nth(rng.usize(..5).max(rng.usize(..5))).unwrap();
                    if rng.u8(..8) == 0 {
                        assert_holds(&mut state, old, &held[&old]);
                    }
                    state.release(old);
                    held.remove(&old);
                }
                if next.is_none() && rng.u8(..4) == 0 {
                    let old = state.all_at(held.keys().copied());
                    next = state.spill(&old).unwrap();
                }
                let part = next.take().unwrap_or_else(|| {
                    let (older, contents) = held.range(floor + 1..).next().unwrap();
                    floor = if rng.bool() { *older } else { version };
                    saved.insert(floor, if floor == version { model.clone() } else { contents.clone() });
                    begin_saving(&mut state, floor)
                });
                let Ok(written) = part.write() else { break };
                match state.checkpointed(written).unwrap() {
                    Progress::More(part) => next = Some(part),
                    Progress::Durable(version) => {
                        durable = version;
                        if state.clean().is_err() {
                            break;
                        }
                    }
                    Progress::Done => {}
                }
                saved.retain(|version, _| *version >= durable);
            }
            disk.repair();
            held.iter().for_each(|(version, model)| assert_holds(&mut state, *version, model));
            disk.power_cut(rng.u64(..));

            // Each twig leaves most of the bytes behind, or goes down many levels.
            for pattern in [0, 0xff, 0x5a, 0xa5] {
                let (depth, reads) = cost_of(&disk, &spine(pattern));
                let size_steps = (disk.bytes_used() as f64 / 1_000.0).log(5.0 / 3.0).max(0.0) as u64;
                assert!(reads <= 2 + size_steps + depth / 8, "{reads} reads for {depth} levels");
            }
        }
    }
}

/// A node without peers could not get it back, and must go on saving all the rest.
#[test]
fn rot_beside_a_changed_row_does_not_fail_the_checkpoint() {
    let mut rotted = 0;
    for seed in 0..200 {
        let disk = MemoryDisk::new();
        let (mut state, _) = open(&disk, ROOMY);
        state.put(&spine(0), &[0; 1_000]);
        (0..11).for_each(|depth| state.put(&tooth(0, depth), &[1; 30]));
        state.commit(1).unwrap();
        save(&mut state, 1);
        disk.damage(seed);
        let (mut state, restored) = open(&disk, ROOMY);
        state.put(&tooth(0, 0), &[2; 30]);
        if restored.is_none() || state.commit(2).is_err() {
            continue;
        }

        save(&mut state, 2);

        let (mut state, _) = open(&disk, ROOMY);
        assert_eq!(state.get(&tooth(0, 0)), Some(&[2; 30][..]));
        (1..11).for_each(|depth| assert!(state.get(&tooth(0, depth)).is_none_or(|value| value == [1; 30])));
        rotted += usize::from(state.health().is_err());
    }
    assert!(rotted > 20, "the rot was found only {rotted} times");
}

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use tess_crypto::Hash;
use tess_disk::{Disk, MemoryDisk};
use tess_state::{Cleaning, Error, Progress, Reader, Witness};

use crate::model::*;

const ROOMY: usize = 1 << 30;

fn saved_world(disk: &MemoryDisk, budget: usize, model: &Model) -> Keeper {
    let (mut state, _) = open(disk, budget);
    model.iter().for_each(|(key, value)| state.put(key, value));
    state.commit(0).unwrap();
    save(&mut state, 0);
    state
}

/// Commits, old pins, eviction, cleaning and parts of checkpoints, interleaved, until the disk fails.
#[test]
fn a_power_cut_at_any_moment_leaves_the_last_checkpoint_or_the_one_being_written() {
    for seed in 0..6 {
        let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(seed));
        let budget = [0, 400_000, ROOMY][seed as usize % 3];
        let mut model = rows(6000, rng);
        saved_world(&disk, budget, &model);
        let mut saved = BTreeMap::from([(0, model.clone())]);
        let mut durable = 0;
        for life in 0..5 {
            let (mut state, restored) = open(&disk, budget);
            let mut version = restored.unwrap();
            assert!(version >= durable);
            model = saved[&version].clone();
            assert_holds(&mut state, version, &model);
            let pinned = (version, model.clone());

            disk.fail_after(rng.u64(0..if budget == ROOMY { 70 } else { 400 }));
            let mut next = None;
            loop {
                version += 1;
                change(&mut state, &mut model, rng, 50);
                rewrite(&mut state, &mut model, rng, 12);
                state.commit(version).unwrap();
                if version - 1 != pinned.0 || life % 2 == 0 {
                    state.release(version - 1);
                }
                let part = next.take().unwrap_or_else(|| {
                    saved.insert(version, model.clone());
                    begin_saving(&mut state, version)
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
                    Progress::Done => panic!("a checkpoint of a version saved none"),
                }
                saved.retain(|version, _| *version >= durable);
            }
            disk.repair();
            assert_holds(&mut state, version, &model);
            if life % 2 == 1 {
                assert_holds(&mut state, pinned.0, &pinned.1);
            }
            disk.power_cut(rng.u64(..));
        }
    }
}

#[test]
fn a_checkpoint_writes_only_what_changed_and_a_restart_reads_only_the_root() {
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(1));
    let mut state = saved_world(&disk, ROOMY, &rows(20_000, rng));
    let before = disk.bytes_used();
    state.put(b"one", b"more");
    let root = state.commit(1).unwrap();
    save(&mut state, 1);
    assert!(disk.bytes_used() - before < 5000);

    let (mut state, restored) = open(&disk, ROOMY);
    assert_eq!((restored, state.root(1)), (Some(1), Some(root)));
    assert!(state.resident_bytes() < 1000);
}

/// The first fix for bug 142 made thousands.
#[test]
fn a_restart_makes_few_reads_however_much_garbage_there_is() {
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(1));
    let model = rows(20_000, rng);
    let mut state = saved_world(&disk, ROOMY, &model);
    for version in 1..20u64 {
        model.keys().filter(|_| rng.u8(..10) == 0).for_each(|key| state.put(key, &[version as u8; 100]));
        state.commit(version).unwrap();
        save(&mut state, version);

        let copy = disk.fork();
        open(&copy, ROOMY);
        assert!(copy.reads() < 400, "{} reads at version {version}", copy.reads());
    }
}

#[test]
fn a_state_many_times_the_budget_is_written_and_read_within_it() {
    const BUDGET: usize = 500_000;
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(2));
    let (mut state, _) = open(&disk, BUDGET);
    let model = rows(40_000, rng);
    for (version, (key, value)) in (1..).zip(&model) {
        state.put(key, value);
        if state.wants_checkpoint() {
            state.commit(version).unwrap();
            save(&mut state, version);
            state.release(version);
        }
        assert!(state.resident_bytes() < BUDGET * 11 / 10);
    }
    for index in 0..40_000u32 {
        let key = index.reverse_bits().to_be_bytes();
        assert_eq!(state.get(&key), Some(&model[&key[..]][..]));
        assert!(state.resident_bytes() < BUDGET * 11 / 10);
    }
}

#[test]
fn a_state_says_when_its_writes_have_outrun_a_checkpoint() {
    const BUDGET: usize = 500_000;
    let (mut state, _) = open(&MemoryDisk::new(), BUDGET);
    (0..1_000u32).for_each(|key| state.put(&key.to_be_bytes(), &[7; 1024]));
    state.commit(1).unwrap();
    assert!(!state.is_outrun(), "there is no checkpoint to wait for");

    let first = state.at(1);
    let mut part = state.checkpoint(&first, Vec::new()).unwrap();
    assert!(state.is_outrun());
    while state.is_outrun() {
        assert!(state.resident_bytes() > BUDGET, "execution is held for no reason");
        let Progress::More(next) = state.checkpointed(part.write().unwrap()).unwrap() else {
            panic!("it should not take the whole checkpoint to get back within the budget");
        };
        part = next;
    }
    assert!(state.resident_bytes() <= BUDGET, "execution goes on with {} bytes", state.resident_bytes());
}

#[test]
fn a_read_finds_its_key_though_the_way_there_was_just_evicted() {
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(6));
    let model: Model = (0..64).map(|index| (vec![index], vec![index; 20_000])).collect();
    let mut state = saved_world(&disk, 0, &model);
    for _ in 0..2000 {
        let key = [rng.u8(0..64)];
        for _ in 0..2 {
            assert_eq!(state.get(&key), Some(&model[&key[..]][..]));
        }
    }
}

#[test]
fn disk_and_memory_level_off_under_steady_rewriting() {
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(3));
    let mut model = rows(40_000, rng);
    let mut state = saved_world(&disk, ROOMY, &model);
    let at_first = (disk.bytes_used(), state.resident_bytes());
    let mut sizes = Vec::new();
    for version in 1..=80 {
        rewrite(&mut state, &mut model, rng, 40);
        state.commit(version).unwrap();
        state.release(version - 1);
        save(&mut state, version);
        sizes.push(disk.bytes_used());
    }
    let peaks: Vec<_> = sizes.chunks(20).map(|quarter| *quarter.iter().max().unwrap()).collect();
    assert!(peaks[3] < peaks[1] * 11 / 10 && peaks[3] < 2 * at_first.0, "{peaks:?}");
    assert_eq!(state.resident_bytes(), at_first.1);
    assert_holds(&mut open(&disk, ROOMY).0, 80, &model);
}

/// Bug 142. Each life writes one checkpoint, as a node does that restarts often.
#[test]
fn the_disk_levels_off_though_the_state_is_opened_anew_for_each_checkpoint() {
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(3));
    let mut model = rows(20_000, rng);
    saved_world(&disk, ROOMY, &model);
    let at_first = disk.bytes_used();
    for version in 1..=80 {
        let (mut state, _) = open(&disk, ROOMY);
        rewrite(&mut state, &mut model, rng, 40);
        state.commit(version).unwrap();
        save(&mut state, version);
        assert!(disk.bytes_used() < 2 * at_first, "{} bytes in life {version}", disk.bytes_used());
    }
    assert_holds(&mut open(&disk, ROOMY).0, 80, &model);
}

#[test]
fn a_damaged_byte_is_noticed_or_harmless() {
    let (sound, rng) = (MemoryDisk::new(), &mut Rng::with_seed(4));
    let mut models = [rows(20, rng), Model::new()];
    let mut state = saved_world(&sound, ROOMY, &models[0]);
    models[1] = models[0].clone();
    rewrite(&mut state, &mut models[1], rng, 4);
    state.commit(1).unwrap();
    save(&mut state, 1);

    let (mut fell_back, mut failed) = (0, 0);
    for seed in 0..1000 {
        let disk = sound.fork();
        disk.damage(seed);
        let (mut state, restored) = open(&disk, ROOMY);
        if restored != Some(1) {
            assert!(!state.damage_at_open().is_empty());
            fell_back += 1;
        }
        let version = restored.unwrap();
        match state.version(version).and_then(|it| it.witness(&[(&[], END)], usize::MAX)) {
            Ok(bytes) => assert!(Witness::parse(&bytes).unwrap().entries().eq(slice(
                &models[version as usize],
                &[],
                END
            ))),
            Err(error) => {
                assert!(matches!(error, Error::Damaged(_)));
                assert_eq!((state.health(), state.commit(2)), (Err(error.clone()), Err(error)));
                failed += 1;
            }
        }
    }
    assert!(fell_back > 0 && failed > 0);
}

#[test]
fn a_checkpoint_that_lost_a_segment_opens_as_an_empty_state_and_stays_until_it_is_replaced() {
    let disk = MemoryDisk::new();
    saved_world(&disk, ROOMY, &rows(100, &mut Rng::with_seed(5)));
    disk.open("someone-elses").unwrap();
    disk.remove("state-segment-00000000").unwrap();

    let before = disk.list().unwrap();

    let (mut state, restored) = open(&disk, ROOMY);
    assert_eq!(restored, None);
    assert_eq!(state.damage_at_open(), ["state-segment-00000000 is missing or cut short"]);
    assert_eq!(disk.list().unwrap(), before);

    state.put(b"new", b"row");
    state.commit(7).unwrap();
    save(&mut state, 7);
    assert_eq!(disk.list().unwrap(), ["someone-elses", "state-manifest-0", "state-segment-00000000"]);
    let (state, restored) = open(&disk, ROOMY);
    assert_eq!((restored, state.damage_at_open()), (Some(7), vec![]));
}

#[test]
fn a_format_from_the_future_is_refused_and_left_alone() {
    let disk = MemoryDisk::new();
    let content = 5u32.to_le_bytes();
    let manifest = [&content[..], &Hash::of(&content).0].concat();
    disk.open("state-manifest-0").unwrap().write_at(0, &manifest).unwrap();

    let opened = Keeper::open(Arc::new(disk.clone()), ROOMY);
    assert_eq!(opened.err(), Some(Error::UnknownFormat { found: 5, known: 4 }));
    assert_eq!(disk.list().unwrap(), ["state-manifest-0"]);
}

#[test]
fn a_reset_leaves_the_last_checkpoint_on_disk_until_the_next_is_durable() {
    for operations in 0..16 {
        let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(operations));
        let models = [rows(2000, rng), rows(10, rng)];
        let mut state = saved_world(&disk, ROOMY, &models[0]);
        let before = disk.bytes_used();

        state.reset();
        assert_eq!((state.versions().count(), disk.bytes_used()), (0, before));
        models[1].iter().for_each(|(key, value)| state.put(key, value));
        state.commit(1).unwrap();
        disk.fail_after(operations);
        let written = begin_saving(&mut state, 1).write();
        let is_saved = written.is_ok();
        let is_cleaned = written.is_ok_and(|it| state.checkpointed(it).is_ok() && state.clean().is_ok());
        disk.repair();
        disk.power_cut(operations);

        let (mut state, version) = open(&disk, ROOMY);
        assert_holds(&mut state, version.unwrap(), &models[version.unwrap() as usize]);
        assert!(!is_saved || version == Some(1));
        assert!(!is_cleaned || disk.bytes_used() < before / 10);
        state.clean().unwrap();
        // Beside a torn manifest, all files stay until a version has been saved.
        if is_saved && !state.damage_at_open().is_empty() {
            state.commit(2).unwrap();
            save(&mut state, 2);
        }
        assert!(!is_saved || disk.bytes_used() < before / 10);
        assert!(
            is_cleaned || operations < 15,
            "the last case should let the checkpoint and the cleaning finish"
        );
    }
}

#[test]
fn a_checkpoint_overtaken_by_a_reset_gives_way_to_the_next() {
    for budget in [0, ROOMY] {
        let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(8));
        let (mut state, _) = open(&disk, budget);
        rows(2000, rng).iter().for_each(|(key, value)| state.put(key, value));
        state.commit(1).unwrap();
        let part = begin_saving(&mut state, 1);

        state.reset();
        assert!(state.is_checkpointing());
        let probes = tess_failpoints::take_probe_counts();
        assert!(probes.contains_key("recovery: the state is forgotten during a checkpoint"));
        assert!(matches!(state.checkpointed(part.write().unwrap()), Ok(Progress::Done)));

        let model = rows(10, rng);
        model.iter().for_each(|(key, value)| state.put(key, value));
        state.commit(2).unwrap();
        save(&mut state, 2);
        assert_holds(&mut open(&disk, budget).0, 2, &model);
        assert!(disk.bytes_used() < 10_000);
    }
}

#[test]
fn a_state_rolled_back_is_as_if_the_later_versions_had_never_been() {
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(9));
    let model = rows(2000, rng);
    let mut state = saved_world(&disk, ROOMY, &model);
    let before = state.resident_bytes();
    for version in 1..4 {
        change(&mut state, &mut model.clone(), rng, 50);
        state.commit(version).unwrap();
    }

    let first = state.at(0);
    state.roll_back(&first).unwrap();

    assert_eq!((state.resident_bytes(), state.commit(1).ok()), (before, state.root(0)));
    assert_holds(&mut state, 1, &model);
}

/// What a killed process wrote can be read by the next, and may still be lost with the power.
#[test]
fn a_crash_in_a_checkpoint_and_a_power_cut_later_lose_no_version_that_was_opened_or_saved() {
    for (operations, seed, saves_again) in (0..8 * 16).map(|case| (case / 16, case, case % 2 == 0)) {
        let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(seed));
        let mut model = rows(50, rng);
        let mut state = saved_world(&disk, ROOMY, &model);
        let mut advance = |state: &mut Keeper, version| {
            change(state, &mut model, rng, 5);
            state.commit(version).unwrap();
        };
        advance(&mut state, 1);
        save(&mut state, 1);
        advance(&mut state, 2);
        disk.fail_after(operations);
        _ = begin_saving(&mut state, 2).write();
        disk.repair();

        let (mut state, mut expected) = open(&disk, ROOMY);
        if saves_again {
            state.commit(3).unwrap();
            save(&mut state, 3);
            expected = Some(3);
        }
        disk.power_cut(seed);

        assert_eq!(open(&disk, ROOMY).1, expected, "after {operations} operations");
    }
}

#[test]
fn a_long_scan_keeps_to_the_memory_budget() {
    let (disk, model) = (MemoryDisk::new(), rows(60_000, &mut Rng::with_seed(0)));
    let (mut state, _) = open(&disk, usize::MAX);
    model.iter().for_each(|(key, value)| state.put(key, value));
    state.commit(1).unwrap();
    save(&mut state, 1);
    let ((mut cold, _), mut seen) = (open(&disk, 1 << 20), Vec::new());

    cold.scan(&[], END, |key, value| {
        seen.push((key.to_vec(), value.to_vec()));
        true
    });

    assert!(seen.into_iter().eq(model));
    assert!(cold.resident_bytes() < 5 << 20, "the scan took {} MiB", cold.resident_bytes() >> 20);
}

#[test]
fn deleting_a_cold_range_reads_only_a_few_paths() {
    let (disk, mut model) = (MemoryDisk::new(), rows(60_000, &mut Rng::with_seed(0)));
    saved_world(&disk, ROOMY, &model);
    let ((mut state, _), range) = (open(&disk, ROOMY), vec![17, 3]..vec![201, 77]);

    state.delete_range(&range.start, &range.end);

    assert!(state.records_waited_for() < 400, "{} records", state.records_waited_for());
    model.retain(|key, _| !range.contains(key));
    state.commit(1).unwrap();
    assert_holds(&mut state, 1, &model);
}

/// Bug 331. A peer that fetches a snapshot holds a version for this long.
#[test]
fn an_old_version_keeps_to_the_memory_budget_while_most_paths_change() {
    const BUDGET: usize = 1 << 20;
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(0));
    let mut model = rows(60_000, rng);
    saved_world(&disk, ROOMY, &model);
    let ((mut state, _), mut held_model) = (open(&disk, BUDGET), None);
    for version in 1..=60 {
        rewrite(&mut state, &mut model, rng, 600);
        state.commit(version).unwrap();
        held_model.get_or_insert_with(|| model.clone());
        if version != 2 {
            state.release(version - 1);
        }
        if version > 1 {
            save(&mut state, version);
        }
    }

    assert!(state.resident_bytes() < BUDGET * 5 / 4, "{} KiB", state.resident_bytes() >> 10);
    assert_holds(&mut state, 1, &held_model.unwrap());
    assert_holds(&mut state, 60, &model);
}

#[test]
fn cleaning_a_cold_state_reads_nothing_on_its_thread_and_brings_nothing_into_its_memory() {
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(3));
    let mut model = rows(100_000, rng);
    saved_world(&disk, ROOMY, &model);
    let at_first = disk.bytes_used();
    for version in 1..=40 {
        let (mut state, _) = open(&disk, ROOMY);
        rewrite(&mut state, &mut model, rng, 100);
        state.commit(version).unwrap();
        let before = (state.records_read(), state.resident_bytes());
        save(&mut state, version);
        assert_eq!((state.records_waited_for(), state.resident_bytes()), before);
        assert!(disk.bytes_used() < at_first * 9 / 4, "{} bytes in life {version}", disk.bytes_used());
    }
    assert!(tess_failpoints::take_probe_counts()["checkpoint: segments are cleaned"] > 2);
    assert_holds(&mut open(&disk, ROOMY).0, 40, &model);
}

/// The cleaner moves records whose nodes the owner evicts and loads again meanwhile. None may be lost with a removed file.
#[test]
fn parts_are_written_on_another_thread_while_the_state_changes_and_evicts() {
    for budget in [0, 400_000, ROOMY] {
        let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(budget as u64));
        let mut model = rows(10_000, rng);
        let mut state = saved_world(&disk, budget, &model);
        let (at_first, mut next) = (disk.bytes_used(), None);
        for version in 1..=200 {
            let part = next.take().unwrap_or_else(|| begin_saving(&mut state, version - 1));
            let (writer, step) = (std::thread::spawn(|| part.write().unwrap()), state.next_cleaning());
            let cleaner = std::thread::spawn(|| step.map(Cleaning::run));
            rewrite(&mut state, &mut model, rng, 40);
            state.commit(version).unwrap();
            state.release(version - 1);
            let mut cleaned = cleaner.join().unwrap();
            while let Some(done) = cleaned {
                assert_eq!(done.trouble(), None);
                state.cleaned(done);
                cleaned = state.next_cleaning().map(Cleaning::run);
            }
            if let Progress::More(part) = state.checkpointed(writer.join().unwrap()).unwrap() {
                next = Some(part);
            }
        }
        assert!(disk.bytes_used() < 4 * at_first, "nothing was cleaned");
        assert_holds(&mut state, 200, &model);
    }
}

#[test]
fn prefetched_rows_outlast_any_other_reads_until_they_are_used_or_their_reservation_lapses() {
    const BUDGET: usize = 200_000;
    let (disk, model) = (MemoryDisk::new(), rows(60_000, &mut Rng::with_seed(0)));
    saved_world(&disk, ROOMY, &model);
    let (mut state, _) = open(&disk, BUDGET);
    let mut reader = Reader::new(state.at(0), 16);
    model.keys().step_by(50).for_each(|key| assert!(reader.get(key).is_some()));
    let run_blocks = |state: &mut Keeper, versions| {
        for version in versions {
            state.commit(version).unwrap();
            let others = model.keys().skip(version as usize).step_by(97);
            others.for_each(|key| {
                assert!(state.at(version).get(key).unwrap().is_some() && state.resident_bytes() > 0)
            });
        }
    };

    run_blocks(&mut state, 1..5);
    let waited_for = state.records_waited_for();
    model.iter().step_by(100).for_each(|(key, value)| assert_eq!(state.get(key), Some(&value[..])));
    assert_eq!(state.records_waited_for(), waited_for);
    assert!(state.resident_bytes() > 2 * BUDGET);

    run_blocks(&mut state, 5..20);
    assert!(state.resident_bytes() < BUDGET * 11 / 10);
}

#[test]
fn unsaved_nodes_within_the_write_buffer_neither_empty_the_cache_nor_hold_execution() {
    const BUDGET: usize = 2 << 20;
    let (disk, model) = (MemoryDisk::new(), rows(2_000, &mut Rng::with_seed(0)));
    let mut state = saved_world(&disk, BUDGET, &model);
    state.set_write_buffer(2 * BUDGET);
    let write_3_mb = |state: &mut Keeper, version: u8| {
        (0..100).for_each(|index| state.put(&[255, 255, 255, 255, version, index], &[index; 33_000]));
        state.commit(version.into()).unwrap();
    };

    write_3_mb(&mut state, 1);
    let _part = begin_saving(&mut state, 1);
    model.iter().for_each(|(key, value)| assert_eq!(state.get(key), Some(&value[..])));
    assert_eq!((state.records_read(), state.is_outrun()), (0, false));

    write_3_mb(&mut state, 2);
    assert!(state.is_outrun());
}

//! What the layout costs, and how its cleaner meets checkpoints, rot, bad sectors and a disk that fails.

use fastrand::Rng;
use tess_disk::{Disk, MemoryDisk};
use tess_state::{Cleaning, Progress};

use crate::forks::Threads;
use crate::model::*;

const BUDGET: usize = 2 << 20;

/// Saves a version, and cleans nothing.
fn save_only(state: &mut Keeper, version: u64) {
    let mut part = begin_saving(state, version);
    while let Progress::More(next) = state.checkpointed(part.write().unwrap()).unwrap() {
        part = next;
    }
}

/// Its last checkpoint is of version 6, and most of its bytes are garbage.
fn dirty_store(count: u32, rng: &mut Rng) -> (MemoryDisk, Model) {
    let (disk, mut model) = (MemoryDisk::new(), rows(count, rng));
    let mut state = open(&disk, BUDGET).0;
    for version in 0..=6 {
        rewrite(&mut state, &mut model, rng, if version == 0 { 1 } else { 12 });
        state.commit(version).unwrap();
        save_only(&mut state, version);
        state.release(version);
    }
    (disk, model)
}

fn segments(disk: &MemoryDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("state-segment")).collect()
}

#[test]
fn a_cold_key_takes_one_read_before_and_after_cleaning() {
    let (disk, model) = dirty_store(60_000, &mut Rng::with_seed(0));
    let mut state = open(&disk, BUDGET).0;
    let survey = state.next_cleaning().unwrap().run();
    state.cleaned(survey);
    for _ in 0..2 {
        let (before, keys) = (disk.reads(), model.keys().step_by(61));
        keys.clone().for_each(|key| assert_eq!(state.get(key), Some(&model[key][..])));
        assert!(disk.reads() - before <= keys.count() as u64, "{} reads", disk.reads() - before);
        assert!(state.cache_bytes() < BUDGET * 11 / 10);

        let bytes = disk.bytes_used();
        state.clean().unwrap();
        assert!(disk.bytes_used() < 31_000_000 && (bytes > 50_000_000 || bytes == disk.bytes_used()));
    }
}

/// Bug 4360. With both copies rotten, the next start would lose the whole checkpoint.
#[test]
fn a_segment_with_a_rotten_directory_is_written_again_after_a_scrub() {
    let (disk, model) = dirty_store(10_000, &mut Rng::with_seed(0));
    let (appended, mut state) = (segments(&disk), open(&disk, BUDGET).0);
    state.clean().unwrap();
    let cleaned = segments(&disk).into_iter().find(|name| !appended.contains(name)).unwrap();
    disk.open(&cleaned).unwrap().write_at(3, b"rot").unwrap();

    for _ in 0..20 {
        let mut scrub = state.scrub(&[]).unwrap();
        while !scrub.is_done() {
            scrub.read();
        }
        state.clean().unwrap();
    }

    assert!(!segments(&disk).contains(&cleaned));
    assert_holds(&mut open(&disk, 0).0, 6, &model);
}

/// Bug 4041. It makes no garbage.
#[test]
fn a_store_that_only_grows_keeps_few_files() {
    let (rng, disk) = (&mut Rng::with_seed(0), MemoryDisk::new());
    let (mut state, mut value) = (open(&disk, 8 << 20).0, vec![0; 30_000]);
    for version in 1..=1_100u64 {
        for row in 0..10u8 {
            rng.fill(&mut value[..64]);
            state.put(&[&version.to_be_bytes()[..], &[row]].concat(), &value);
        }
        state.commit(version).unwrap();
        state.release(version - 1);
        save(&mut state, version);
        assert!(segments(&disk).len() <= 120, "at version {version}");
    }
    assert_eq!(
        open(&disk, 0).0.at(1_100).witness(&[(&[0; 8], &[0, 0, 0, 0, 0, 0, 0, 3])], usize::MAX).err(),
        None
    );
}

#[test]
fn a_change_to_a_cold_row_writes_its_page_and_little_more() {
    let rng = &mut Rng::with_seed(1);
    let (disk, mut model) = dirty_store(60_000, rng);
    let mut state = open(&disk, 8 * BUDGET).0;
    state.clean().unwrap();
    let before = disk.bytes_used();

    for version in 7..27 {
        rewrite(&mut state, &mut model, rng, 600);
        state.commit(version).unwrap();
        save_only(&mut state, version);
    }

    let bytes_a_change = (disk.bytes_used() - before) / 2_000;
    assert!(bytes_a_change < 2_400, "{bytes_a_change} bytes");
}

#[test]
fn checkpoints_go_on_while_a_step_of_cleaning_never_ends() {
    let rng = &mut Rng::with_seed(2);
    let (disk, mut model) = dirty_store(10_000, rng);
    let mut state = open(&disk, BUDGET).0;
    let survey = state.next_cleaning().unwrap().run();
    state.cleaned(survey);
    let stuck = state.next_cleaning().unwrap();

    for version in 7..12 {
        rewrite(&mut state, &mut model, rng, 10);
        state.commit(version).unwrap();
        state.release(version - 1);
        save(&mut state, version);
    }

    assert_holds(&mut open(&disk.fork(), 0).0, 11, &model);
    state.cleaned(stuck.run());
    state.clean().unwrap();
    assert_holds(&mut open(&disk, 0).0, 11, &model);
}

#[test]
fn a_full_disk_or_a_power_cut_at_any_write_of_the_cleaner_loses_nothing() {
    let (dirty, model) = dirty_store(6_000, &mut Rng::with_seed(3));
    for operations in 0.. {
        let disk = dirty.fork();
        let mut state = open(&disk, 0).0;
        disk.fail_after(operations);
        let result = state.clean();
        let is_whole = result.is_ok() && disk.open("room left").is_ok();
        disk.repair();
        assert_holds(&mut state, 6, &model);
        disk.power_cut(operations);

        let mut state = open(&disk, 0).0;
        assert_holds(&mut state, 6, &model);
        state.clean().unwrap();
        assert!(disk.bytes_used() < dirty.bytes_used() * 2 / 3 || !state.damage_at_open().is_empty());
        if is_whole {
            return assert!(operations > 8);
        }
    }
}

#[test]
fn rot_that_the_cleaner_meets_is_harmless_or_is_still_found() {
    let (dirty, model) = dirty_store(4_000, &mut Rng::with_seed(4));
    let (mut harmless, mut found) = (0, 0);
    for seed in 0..100 {
        let disk = dirty.fork();
        disk.damage(seed);
        let (mut state, Some(6)) = open(&disk, BUDGET) else { continue };
        state.clean().unwrap();

        let mut scrub = open(&disk, BUDGET).0.scrub(&[]).unwrap();
        while !scrub.is_done() {
            scrub.read();
        }
        if scrub.damage().len() == 0 {
            assert_holds(&mut open(&disk, BUDGET).0, 6, &model);
            harmless += 1;
        } else {
            found += 1;
        }
    }
    assert!(harmless > 20 && found > 20, "{harmless} and {found}");
}

#[test]
fn a_bad_sector_keeps_a_segment_only_if_a_live_record_lies_on_it() {
    let (dirty, model) = dirty_store(4_000, &mut Rng::with_seed(5));
    let first = &segments(&dirty)[0];
    let outcomes = Vec::from_iter((0..40).map(|case| {
        let disk = dirty.fork();
        disk.make_unreadable(first, case * 20_000);
        open(&disk, BUDGET).0.clean().unwrap();
        let is_kept = segments(&disk).contains(first);
        disk.make_readable();
        assert_holds(&mut open(&disk, BUDGET).0, 6, &model);
        is_kept
    }));

    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[test]
fn a_cleaned_segment_opens_with_either_copy_of_its_directory() {
    let (cleaned, model) = dirty_store(4_000, &mut Rng::with_seed(6));
    open(&cleaned, BUDGET).0.clean().unwrap();
    open(&cleaned, BUDGET);
    let name = segments(&cleaned).pop().unwrap();
    let ends = [0, cleaned.open(&name).unwrap().size().unwrap() - 3];
    let spoilt = |offsets: &[u64]| {
        let disk = cleaned.fork();
        offsets.iter().for_each(|offset| disk.open(&name).unwrap().write_at(*offset, b"rot").unwrap());
        open(&disk, BUDGET)
    };

    ends.iter().for_each(|end| assert_holds(&mut spoilt(&[*end]).0, 6, &model));
    assert_eq!(spoilt(&ends).0.damage_at_open(), [format!("both directories of {name} are unreadable")]);
}

#[test]
fn steps_come_one_to_a_version_unless_the_garbage_is_urgent() {
    let rng = &mut Rng::with_seed(7);
    let (disk, mut model) = dirty_store(30_000, rng);
    let mut state = open(&disk, BUDGET).0;
    let steps = Vec::from_iter((7..60).map(|version| {
        let steps =
            std::iter::from_fn(|| state.next_cleaning().map(Cleaning::run).map(|it| state.cleaned(it)));
        let steps = steps.count();
        rewrite(&mut state, &mut model, rng, 400);
        state.commit(version).unwrap();
        save_only(&mut state, version);
        state.release(version - 1);
        steps
    }));

    assert!(steps[0] > 1 && steps[1..].iter().all(|steps| *steps < 2), "{steps:?}");
    assert!(steps[1..].iter().sum::<usize>() > 3, "{steps:?}");
}

/// A step's result waits for the block that is running, so a node with long blocks takes few steps.
#[test]
fn one_step_for_each_block_keeps_up_with_any_rate_of_writes() {
    let rng = &mut Rng::with_seed(9);
    let (disk, mut model) = dirty_store(100_000, rng);
    let (mut state, mut sizes) = (open(&disk, 8 * BUDGET).0, Vec::new());
    for version in 7..47 {
        state.next_cleaning().map(Cleaning::run).into_iter().for_each(|cleaned| state.cleaned(cleaned));
        rewrite(&mut state, &mut model, rng, 30);
        state.commit(version).unwrap();
        save_only(&mut state, version);
        state.release(version - 1);
        sizes.push(disk.bytes_used() / 1_000_000);
    }

    assert!(sizes[20..].iter().all(|megabytes| *megabytes < 80), "{sizes:?}");
}

#[test]
fn a_checkpoint_that_is_encoded_on_several_threads_has_the_same_contents() {
    let (disk, rng, pool) = (MemoryDisk::new(), &mut Rng::with_seed(8), Threads::default());
    let (mut state, mut model) = (open(&disk, 40 << 20).0, rows(100_000, rng));
    for (version, every) in (0..).zip([1, 2, 3]) {
        rewrite(&mut state, &mut model, rng, every);
        state.commit(version).unwrap();
        let mut part = begin_saving(&mut state, version);
        while let Progress::More(next) = state.checkpointed(part.write_on(&pool, 4).unwrap()).unwrap() {
            part = next;
        }
        state.release(version);
        assert_holds(&mut open(&disk.fork(), 0).0, version, &model);
    }

    assert!(pool.0.into_inner() > 8);
}

/// Thirty pages are a twig of their own in version 1, but lie inside a larger one in version 2, which is written first.
/// Their own twig dies with version 1, so nothing that version 2 has in memory may name it.
#[test]
fn a_twig_that_only_an_earlier_version_has_is_not_used_again_once_it_is_cleaned_away() {
    let (disk, mut model) = (MemoryDisk::new(), Model::new());
    let mut state = open(&disk, 1 << 30).0;
    let mut put = |state: &mut Keeper, key: [u8; 3], value: Vec<u8>| {
        state.put(&key, &value);
        model.insert(key.into(), value);
    };
    (0..30).for_each(|page| put(&mut state, [0, 0, page], vec![page; 2_000]));
    (1..10).for_each(|page| state.put(&[0, 1, page], &[page; 2_000]));
    [[0, 1, 0], [1, 0, 0], [1, 0, 1]].into_iter().for_each(|key| put(&mut state, key, vec![0; 2_000]));
    state.commit(1).unwrap();
    state.delete_range(&[0, 1, 1], &[0, 2]);
    state.commit(2).unwrap();
    let spill = state.spill_newest().unwrap().unwrap();
    assert!(write_part(&mut state, spill).is_none());
    save(&mut state, 1);

    for version in 3..10 {
        // Only the last change opens the larger twig.
        put(&mut state, if version < 9 { [1, 0, 0] } else { [0, 1, 0] }, vec![version as u8; 1 << 20]);
        state.commit(version).unwrap();
        (1..version).for_each(|old| state.release(old));
        save(&mut state, version);
    }

    assert!(!segments(&disk).contains(&"state-segment-00000000".into()));
    assert_holds(&mut open(&disk, 0).0, 9, &model);
}

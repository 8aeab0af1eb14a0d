//! The cache keeps to its budget, whatever the keys are and however long a read or a block takes.

use std::sync::{Arc, Mutex};

use fastrand::Rng;
use tess_disk::MemoryDisk;
use tess_state::{Progress, Reader};

use crate::hooked::{hooked, hooked_writes};
use crate::model::*;

#[test]
fn reads_of_deep_keys_keep_to_the_budget() {
    const BUDGET: usize = 1 << 20;
    let cache_bytes = |suffix: fn(usize) -> [u8; 32]| {
        let key = |prefix: u32, row| [&prefix.to_le_bytes()[..], &suffix(row)].concat();
        let disk = MemoryDisk::new();
        let mut state = open(&disk, 1 << 30).0;
        (0..400).for_each(|prefix| (0..256).for_each(|row| state.put(&key(prefix, row), &[0; 8])));
        state.commit(1).unwrap();
        save(&mut state, 1);
        drop(state);

        let mut state = open(&disk, BUDGET).0;
        for height in 1..1_000 {
            if height < 400 {
                assert!(state.at(height).get(&key(height as u32, 255)).unwrap().is_some());
            }
            state.commit(height + 1).unwrap();
            state.release(height);
        }
        state.cache_bytes()
    };

    assert!(cache_bytes(|row| [row as u8; 32]) <= BUDGET);
    let one_bit = |row| std::array::from_fn(|byte| if byte == row / 8 { 128u8 >> (row % 8) } else { 0 });
    assert!(cache_bytes(one_bit) <= BUDGET * 3 / 2);
}

fn disk_with(model: &Model) -> MemoryDisk {
    let disk = MemoryDisk::new();
    let mut state = open(&disk, 1 << 30).0;
    model.iter().for_each(|(key, value)| state.put(key, value));
    state.commit(1).unwrap();
    save(&mut state, 1);
    disk
}

#[test]
fn what_clients_read_during_a_long_block_keeps_to_the_budget() {
    const BUDGET: usize = 256 << 10;
    let model = rows(20_000, &mut Rng::with_seed(1));
    let disk = disk_with(&model);
    for is_forked in [false, true] {
        let mut state = open(&disk, BUDGET).0;
        let version = state.at(1);
        let forks = is_forked.then(|| state.fork(1));
        state.put(b"the block", b"has begun");

        for (index, key) in model.keys().enumerate() {
            if index % 1_000 == 0 {
                assert!(state.get(key).is_some());
            }
            version.get(key).unwrap();
        }
        forks.into_iter().for_each(|forks| state.join(forks));

        assert!(state.cache_bytes() < BUDGET * 3 / 2, "{} bytes, forked: {is_forked}", state.cache_bytes());
    }
}

#[test]
fn spills_keep_a_long_replay_of_small_rows_to_the_budget() {
    const BUDGET: usize = 1 << 20;
    let mut rng = Rng::with_seed(1);
    let first = rows(40_000, &mut rng);
    let (disk, mut model) = (disk_with(&first), first.clone());
    let mut state = open(&disk, BUDGET).0;

    for height in 2..300 {
        rewrite(&mut state, &mut model, &mut rng, 400);
        state.commit(height).unwrap();
        state.release(height);
        let mut next = if state.is_short_of_memory() { state.spill_newest().unwrap() } else { None };
        while let Some(part) = next {
            next = write_part(&mut state, part);
        }
        assert!(state.cache_bytes() < BUDGET * 3 / 2, "{} bytes at {height}", state.cache_bytes());
    }

    assert_holds(&mut state, 1, &first);
    save(&mut state, 299);
    assert_holds(&mut open(&disk, BUDGET).0, 299, &model);
}

#[test]
fn cold_rewrites_that_outrun_the_checkpoints_are_held_before_the_cache_doubles() {
    rewrite_beside_a_slow_disk(false);
}

#[test]
fn so_they_are_though_every_version_is_held_during_each_checkpoint() {
    rewrite_beside_a_slow_disk(true);
}

/// What is left of bug 3101.
#[test]
#[should_panic(expected = "bug 3101")]
fn cold_rewrites_keep_within_a_small_budget() {
    assert!(rewrite_beside_a_slow_disk(false) <= 1.0, "bug 3101");
}

/// Bug 3101. The disk is as slow as can be: a part is written only while execution waits for it. Returns the cache's peak, in budgets.
fn rewrite_beside_a_slow_disk(holds_versions: bool) -> f64 {
    const BUDGET: usize = 1 << 20;
    let (disk, mut rng) = (MemoryDisk::new(), Rng::with_seed(1));
    let mut model = rows(35_000, &mut rng);
    // Under a small budget, buckets share pages.
    let mut state = open(&disk, BUDGET).0;
    model.iter().for_each(|(key, value)| state.put(key, value));
    state.commit(1).unwrap();
    save(&mut state, 1);
    let mut state = open(&disk, BUDGET).0;
    state.set_write_buffer(BUDGET / 4);

    let (mut next, mut peak) = (None, 0);
    for height in 2..150 {
        rewrite(&mut state, &mut model, &mut rng, 1_400);
        state.commit(height).unwrap();
        if !holds_versions || next.is_none() {
            (1..height).for_each(|old| state.release(old));
        }
        peak = peak.max(state.cache_bytes());
        if next.is_none() && (state.wants_checkpoint() || state.is_full_of_unsaved()) {
            next = Some(begin_saving(&mut state, height));
        }
        while state.is_outrun() {
            next = write_part(&mut state, next.unwrap());
        }
    }

    println!("the cache reached {} KiB", peak >> 10);
    assert!(peak < BUDGET * 7 / 4, "{} KiB", peak >> 10);
    assert_holds(&mut state, 149, &model);
    peak as f64 / BUDGET as f64
}

#[test]
fn a_reader_keeps_what_it_has_found_though_all_is_evicted_during_each_of_its_reads() {
    let mut rng = Rng::with_seed(1);
    let model = rows(3_000, &mut rng);
    let hook: Arc<Mutex<Box<dyn Fn() + Send>>> = Arc::new(Mutex::new(Box::new(|| {})));
    let during_reads = hook.clone();
    // The hook's own reads do not run it again.
    let disk =
        hooked(disk_with(&model), move |_| during_reads.try_lock().into_iter().for_each(|hook| hook()));
    let state = Keeper::open(disk, 16 << 10).unwrap().0;
    let (version, state) = (state.at(1), Arc::new(Mutex::new(state)));
    let (keys, sound) = (Vec::from_iter(model.keys().cloned()), state_of(&model, 1).0.at(1));
    let (owner, others) = (Arc::downgrade(&state), keys[2_000..].to_vec());
    *hook.lock().unwrap() = Box::new(move || {
        if let Ok(mut state) = owner.upgrade().unwrap().try_lock() {
            others.iter().for_each(|key| assert!(state.get(key).is_some()));
        }
    });

    for _ in 0..20 {
        let near = &keys[rng.usize(..1_900)..][..20];
        let warm_the_first = || assert!(state.lock().unwrap().get(&near[0]).is_some());
        let ranges = [(&near[0][..], &near[19][..])];
        warm_the_first();
        assert_eq!(Reader::new(version.clone(), 2).get(&near[5]), Some(&model[&near[5]][..]));
        warm_the_first();
        assert!(version.witness(&ranges, usize::MAX) == sound.witness(&ranges, usize::MAX));
    }

    assert!(state.lock().unwrap().records_waited_for() > 30_000, "too little was evicted");
}

/// Few rows have changed, so the walk passes through many saved branches, which the owner may evict whenever it pauses.
#[test]
fn a_checkpoint_is_written_in_small_stretches_between_which_the_whole_cache_may_turn_over() {
    const BUDGET: usize = 6 << 20;
    let key = |row: u32| (row % 12_000).to_be_bytes().to_vec();
    let mut model = Model::from_iter((0..12_000).map(|row| (key(row), vec![row as u8; 1_100])));
    let (disk, owner) = (disk_with(&model), Arc::new(Mutex::new(None::<Keeper>)));
    let writes = Arc::new(Mutex::new(Vec::new()));
    let turn_the_cache_over = {
        let (owner, writes) = (Arc::downgrade(&owner), writes.clone());
        move |bytes| {
            let (owner, mut writes) = (owner.upgrade().unwrap(), writes.lock().unwrap());
            let (state, first) = (&mut *owner.lock().unwrap(), writes.len() as u32 * 5_000);
            let state = state.as_mut().unwrap();
            (first..first + 12_000).for_each(|row| assert!(state.get(&key(row)).is_some()));
            writes.push((bytes, state.cache_bytes()));
        }
    };
    let mut state = Keeper::open(hooked_writes(disk.clone(), turn_the_cache_over), BUDGET).unwrap().0;
    for row in (0..12_000).step_by(11) {
        model.insert(key(row), vec![!row as u8; 1_100]);
        state.put(&key(row), &model[&key(row)]);
    }
    state.commit(2).unwrap();
    state.release(1);
    let mut progress = Progress::More(begin_saving(&mut state, 2));
    *owner.lock().unwrap() = Some(state);

    while let Progress::More(part) = progress {
        let written = part.write().unwrap();
        progress = owner.lock().unwrap().as_mut().unwrap().checkpointed(written).unwrap();
    }

    let writes = writes.lock().unwrap();
    assert!(writes.len() > 5, "{writes:?}");
    assert!(writes.iter().all(|(bytes, cached)| *bytes <= 256 << 10 && *cached <= BUDGET), "{writes:?}");
    assert_holds(&mut open(&disk, BUDGET).0, 2, &model);
}

#[test]
fn within_the_budget_leaves_are_moved_only_for_memory_that_has_lain_vacant_for_long() {
    let (mut state, key) = (open(&MemoryDisk::new(), 1 << 30).0, u32::to_be_bytes);
    let mut height = 0;
    let mut commit = |state: &mut Keeper, blocks: u64| {
        for _ in 0..blocks {
            height += 1;
            state.commit(height).unwrap();
            state.release(height - 1);
        }
    };
    // The rows that come and go lie below the one that stays.
    let churn = |state: &mut Keeper| (0..4_000).for_each(|row| state.put(&key(row), &[0; 4_000]));
    churn(&mut state);
    state.put(&key(u32::MAX), &[1; 4_000]);
    let address = |state: &mut Keeper| state.get(&key(u32::MAX)).unwrap().as_ptr();
    let first_address = address(&mut state);

    for _ in 0..9 {
        commit(&mut state, 100);
        state.delete_range(&key(0), &key(4_000));
        commit(&mut state, 100);
        churn(&mut state);
    }
    commit(&mut state, 1);
    assert_eq!(address(&mut state), first_address);
    state.delete_range(&key(0), &key(4_000));
    commit(&mut state, 1_030);

    assert_ne!(address(&mut state), first_address);
}

#[test]
fn leaves_are_moved_together_beside_readers_forks_and_a_checkpoint() {
    let (disk, key) = (MemoryDisk::new(), |row: u32| row.to_be_bytes().to_vec());
    let mut state = open(&disk, 8 << 20).0;
    let mut model = Model::from_iter((0..12_000).map(|row| (key(row), vec![row as u8; 1_100])));
    model.iter().for_each(|(key, value)| state.put(key, value));
    state.commit(1).unwrap();
    model.extract_if(.., |key, _| key[3] % 8 > 0).for_each(|(key, _)| state.delete(&key));
    state.commit(2).unwrap();
    let last = model.keys().next_back().unwrap();
    let (first_address, version) = (state.get(last).unwrap().as_ptr(), state.at(2));
    let part = begin_saving(&mut state, 2);

    let written = std::thread::scope(|scope| {
        let writer = scope.spawn(|| part.write().unwrap());
        scope.spawn(|| {
            for (key, value) in model.iter().cycle().take(30_000) {
                assert_eq!(version.get(key).unwrap().as_ref(), Some(value));
            }
        });
        state.release(1);
        for height in 3..40 {
            let mut forks = state.fork(1);
            forks[0].put(&key(1), &[height as u8; 1_100]);
            state.join(forks);
            state.commit(height).unwrap();
        }
        writer.join().unwrap()
    });

    assert_ne!(state.get(last).unwrap().as_ptr(), first_address, "no leaf was moved");
    let mut progress = state.checkpointed(written).unwrap();
    while let Progress::More(part) = progress {
        progress = state.checkpointed(part.write().unwrap()).unwrap();
    }
    assert_holds(&mut open(&disk, 8 << 20).0, 2, &model);
    assert_holds(&mut state, 2, &model);
}

/// Bug 3301. A pin is such a version.
#[test]
fn a_version_that_was_held_for_long_is_freed_over_several_blocks_and_never_beside_forks() {
    let (mut state, mut height) = (Keeper::in_memory(), 0);
    let mut write = |state: &mut Keeper, rows: u32| {
        height += 1;
        (0..rows).for_each(|row| state.put(&row.reverse_bits().to_be_bytes(), &[height as u8; 900]));
        state.commit(height).unwrap();
        state.release(if height > 2 { height - 1 } else { 0 });
        state.resident_bytes()
    };
    let alone = write(&mut state, 30_000);
    write(&mut state, 30_000);
    let with_pin = write(&mut state, 100);

    let forks = state.fork(1);
    state.release(1);
    state.join(forks);
    assert_eq!(state.resident_bytes(), with_pin);

    let left = [0; 12].map(|_| write(&mut state, 100));
    assert!(left[0] > with_pin - alone / 4, "{left:?}");
    assert_eq!(left[11], alone);
}

/// A block's nodes come into memory together, at its commit, so the sweep must have left room for them.
#[test]
fn a_full_cache_is_within_its_budget_after_each_commit() {
    const BUDGET: usize = 4 << 20;
    let mut rng = Rng::with_seed(1);
    let mut model = rows(40_000, &mut rng);
    let (mut state, mut peak) = (open(&disk_with(&model), BUDGET).0, 0);

    for height in 2..300 {
        rewrite(&mut state, &mut model, &mut rng, 800);
        state.commit(height).unwrap();
        peak = peak.max(state.cache_bytes());
        state.release(height - 1);
        if height % 10 == 0 {
            save(&mut state, height);
        }
    }

    assert!((BUDGET / 16 * 15..=BUDGET).contains(&peak), "{peak} bytes");
}

//! Forks on real threads, held against a plain map. `TESS_SEEDS=N` tries more.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use fastrand::Rng;
use tess_disk::MemoryDisk;
use tess_state::{Error, Pool, State, VALUE_BYTES_MAX};

use crate::model::*;

/// Counts how often it is used.
#[derive(Default)]
pub(crate) struct Threads(pub(crate) AtomicUsize);

impl Pool for Threads {
    fn run_all<'a>(&self, tasks: Vec<Box<dyn FnOnce() + Send + 'a>>) {
        self.0.fetch_add(1, Relaxed);
        thread::scope(|scope| tasks.into_iter().for_each(|task| _ = scope.spawn(task)));
    }
}

/// Runs `work` on so many threads, of which the last has the state itself.
fn in_forks<T: Send>(
    state: &mut State,
    count: usize,
    work: impl Fn(usize, &mut State) -> T + Sync,
) -> Vec<T> {
    let (mut forks, work) = (state.fork(count - 1), &work);
    let results = thread::scope(|scope| {
        let all = forks.iter_mut().chain([&mut *state]).enumerate();
        let threads = Vec::from_iter(all.map(|(index, fork)| scope.spawn(move || work(index, fork))));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    state.join(forks);
    results
}

/// Each fork reads any keys and changes its own. Returns the levels that each has descended.
fn run_wave(state: &mut State, model: &mut Model, seed: u64) -> Vec<u64> {
    let rng = &mut Rng::with_seed(seed);
    let (count, deciding_bytes, steps, deleted) =
        (rng.usize(1..6), rng.usize(1..8), 1 << rng.u8(..10), rng.u8(..=10));
    let owner =
        |key: &[u8]| key.iter().take(deciding_bytes).map(|byte| usize::from(*byte)).sum::<usize>() % count;
    let results = in_forks(state, count, |index, fork| {
        let (rng, mut seen) = (&mut Rng::with_seed(seed ^ index as u64), model.clone());
        let levels_before = fork.levels_descended();
        for _ in 0..steps {
            let key = key(rng);
            let next = seen.range(key.clone()..).next().map(|(key, value)| (key.clone(), value.clone()));
            fork.prefetch(|prefetcher| prefetcher.expect([&key]));
            assert_eq!(fork.next(&key, END).map(|(key, value)| (key.into(), value.into())), next);
            if rng.u8(..10) < deleted {
                for (key, _) in next.iter().filter(|(key, _)| owner(key) == index) {
                    fork.delete(key);
                    seen.remove(key);
                }
            } else if owner(&key) == index {
                fork.put(&key, seen.entry(key.clone()).insert_entry(value(rng)).get());
            }
        }
        seen.retain(|key, _| owner(key) == index);
        (seen, fork.levels_descended() - levels_before)
    });
    let (parts, levels): (Vec<_>, _) = results.into_iter().unzip();
    *model = parts.into_iter().flatten().collect();
    levels
}

#[test]
fn joined_forks_have_the_root_of_their_contents_and_depths_that_do_not_depend_on_memory() {
    let mut records_read = 0;
    for seed in 0..std::env::var("TESS_SEEDS").map_or(10, |count| count.parse().unwrap()) {
        let [warm, cold] = [usize::MAX, 0].map(|budget| {
            let (mut state, mut model) = (open(&MemoryDisk::new(), budget).0, Model::new());
            let (rng, mut levels) = (&mut Rng::with_seed(seed), Vec::new());
            for height in 1..30 {
                for _ in 0..rng.usize(..4) {
                    levels.extend(run_wave(&mut state, &mut model, rng.u64(..)));
                    change(&mut state, &mut model, rng, (seed % 3) as usize * 4);
                }
                state.commit(height).unwrap();
                if height > 1 {
                    state.release(height - 1);
                }
                assert_holds(&mut state, height, &model);
                if rng.bool() {
                    save(&mut state, height);
                }
            }
            records_read += state.records_waited_for();
            levels
        });
        assert_eq!(warm, cold, "seed {seed}");
    }
    assert!(records_read > 1_000, "too little was evicted");
}

#[test]
fn large_blocks_are_hashed_and_freed_on_the_pool_and_leave_no_memory_behind() {
    let (mut state, pool) = (Keeper::in_memory(), Arc::new(Threads::default()));
    state.set_pool(pool.clone());
    for height in 1..4 {
        let model = rows(40_000, &mut Rng::with_seed(height));
        for stride in [5_000, 7] {
            in_forks(&mut state, 5, |index, fork| {
                let own = model.iter().enumerate().filter(|(row, _)| row / stride % 5 == index);
                own.for_each(|(_, (key, value))| fork.put(key, &value[usize::from(stride != 7)..]));
            });
        }
        state.commit(height).unwrap();
        state.release(height - 1);
        assert_holds(&mut state, height, &model);
        assert_eq!(state.resident_bytes(), state_of(&model, 0).0.resident_bytes());
    }
    // Each block was hashed and had its left-overs freed, and two versions were freed.
    assert_eq!(pool.0.load(Relaxed), 3 * 2 + 2);
}

#[test]
fn a_roll_back_undoes_what_forks_wrote() {
    let mut model = rows(100, &mut Rng::with_seed(1));
    let (mut state, root) = state_of(&model, 1);
    (0..10).for_each(|seed| _ = run_wave(&mut state, &mut model, seed));

    let first = state.at(1);
    state.roll_back(&first).unwrap();

    assert_eq!(state.commit(2), Ok(root));
}

#[test]
fn a_failure_in_a_fork_fails_the_commit() {
    let mut state = State::in_memory();
    in_forks(&mut state, 3, |index, fork| fork.put(&[index as u8], &vec![0; VALUE_BYTES_MAX + index % 2]));
    assert!(matches!(state.commit(1), Err(Error::TooLarge { .. })));
}

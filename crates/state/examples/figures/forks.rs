//! What forks cost on one thread, and what is left serial on several.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use tess_state::{Pool, State};

use crate::{timed, two_million_rows};

const WRITES: usize = 24_000;
const BLOCKS: usize = 40;
const FORKS: usize = 8;

pub(crate) struct Threads {
    pub(crate) is_parallel: bool,
}

impl Pool for Threads {
    fn run_all<'a>(&self, tasks: Vec<Box<dyn FnOnce() + Send + 'a>>) {
        thread::scope(|scope| {
            tasks.into_iter().for_each(|task| if self.is_parallel { _ = scope.spawn(task) } else { task() })
        });
    }
}

pub(crate) fn run() {
    for (name, count, is_parallel, is_interleaved) in [
        ("no forks", 0, false, false),
        ("ranges of cells, one thread", FORKS, false, false),
        ("ranges of cells, eight threads", FORKS, true, false),
        ("interleaved cells, eight threads", FORKS, true, true),
    ] {
        let (mut world, pool) = (two_million_rows(State::in_memory()), Arc::new(Threads { is_parallel }));
        world.state.set_pool(pool.clone());
        let (rng, [mut writing, mut joining, mut hashing, mut freeing]) =
            (&mut Rng::with_seed(1), [Duration::ZERO; 4]);
        for block in 0..BLOCKS {
            let mut keys = Vec::from_iter((0..WRITES).map(|_| world.draw(rng, false)));
            keys.sort_by_key(|key| (if is_interleaved { key[8] % FORKS as u8 } else { 0 }, key[7], key[8]));
            let write = |state: &mut State, keys: &[[u8; 26]]| {
                keys.iter().for_each(|key| state.put(key, &[block as u8; 99]))
            };
            if count == 0 {
                timed(&mut writing, || write(&mut world.state, &keys));
            } else {
                let mut forks = timed(&mut joining, || world.state.fork(count));
                let shares = forks.iter_mut().zip(keys.chunks(WRITES / FORKS));
                let tasks = shares.map(|(fork, keys)| Box::new(move || write(fork, keys)) as Box<_>);
                timed(&mut writing, || pool.run_all(tasks.collect()));
                timed(&mut joining, || world.state.join(forks));
            }
            world.version += 1;
            timed(&mut hashing, || world.state.commit(world.version).unwrap());
            timed(&mut freeing, || world.state.resident_bytes());
        }
        let [writing, joining, hashing, freeing] =
            [writing, joining, hashing, freeing].map(|total| total.as_nanos() as usize / (BLOCKS * WRITES));
        println!(
            "{name}: ns a write: put {writing}, fork and join {joining}, hash {hashing}, free {freeing}"
        );
    }
}

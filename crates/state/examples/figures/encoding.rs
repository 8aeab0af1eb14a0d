//! How long a checkpoint of one busy subnet takes to encode and write, on one thread and on several.

use std::time::{Duration, Instant};

use fastrand::Rng;
use tess_state::{Progress, State};

use crate::folder::Folder;
use crate::forks::Threads;
use crate::world::{World, key};

const CELLS: u64 = 100_000;
const USERS: u64 = 2_000_000;
const CALLS: u32 = 300_000;

/// Each call rewrites a cell's row of 400 bytes, an account and a nonce, and adds an outcome. All is in memory.
pub(crate) fn run() {
    let state = State::open(Folder::new(), 16 << 30).unwrap().0;
    let (mut world, rng) = (World::lay_out(state, 0, 0), &mut Rng::with_seed(0));
    for (round, threads) in (0..).zip([1, 1, 1].into_iter().chain([1, 2, 4].repeat(4))) {
        for call in 0..u64::from(CALLS) {
            let (cell, user) = (rng.u64(..CELLS), rng.u64(..USERS));
            let outcome = round * u64::from(CALLS) + call;
            let rows = [(key(cell, 0), 400), (key(user % CELLS, user), 24), (key(CELLS, user), 8)];
            for (key, value_bytes) in rows.into_iter().chain([(key(CELLS + 1 + outcome / 16, 0), 1_000)]) {
                world.value_bytes = value_bytes;
                world.write(&key);
            }
        }
        let version = world.commit();
        let (mut writing, mut noting) = (Duration::ZERO, Duration::ZERO);
        let mut progress = Progress::More(world.state.checkpoint(&version, Vec::new()).unwrap());
        while let Progress::More(part) = progress {
            let written = crate::timed(&mut writing, || {
                part.write_on(&Threads { is_parallel: true }, threads).unwrap()
            });
            progress = crate::timed(&mut noting, || world.state.checkpointed(written).unwrap());
        }
        let start = Instant::now();
        world.state.clean().unwrap();
        let [writing, noting, cleaning] = [writing, noting, start.elapsed()].map(|total| total / CALLS);
        println!(
            "{threads} threads: {writing:.2?} a call, {noting:.2?} on the state's thread, {cleaning:.2?} to clean"
        );
    }
}

//! What the cache costs the whole process, with a node's allocator. It is a program of its own, so that no other test adds to that.

#![cfg(target_os = "linux")]

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::{fs, thread};

use tess_disk::MemoryDisk;
use tess_state::{Progress, State};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BUDGET: usize = 64 << 20;
const ROWS: u32 = 150_000;
/// About so many rows fit the budget.
const CACHED_ROWS: u32 = 50_000;

fn resident_bytes() -> usize {
    mimalloc::collect(true);
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.split_whitespace().skip_while(|word| *word != "RssAnon:").nth(1).unwrap();
    kib.parse::<usize>().unwrap() << 10
}

fn take_turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    let (on, unused): (libc::c_ulong, libc::c_ulong) = (1, 0);
    // Huge pages add up to 20 MiB, depending on how many the system has free.
    // SAFETY: this option takes no pointer.
    #[allow(unsafe_code)]
    let result = unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, on, unused, unused, unused) };
    assert_eq!(result, 0);
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Each row is given by its key and the length of its value.
fn cold_state(rows: impl Iterator<Item = (Vec<u8>, usize)>) -> State {
    let disk = Arc::new(MemoryDisk::new());
    let mut state = State::open(disk.clone(), BUDGET).unwrap().0;
    rows.for_each(|(key, bytes)| state.put(&key, &vec![0; bytes]));
    let version = state.commit(1).unwrap();
    let mut part = state.checkpoint(&version, Vec::new()).unwrap();
    while let Progress::More(next) = state.checkpointed(part.write().unwrap()).unwrap() {
        part = next;
    }
    drop((version, state));
    State::open(disk, BUDGET).unwrap().0
}

#[test]
fn a_full_cache_takes_no_more_memory_when_another_thread_begins_to_load_its_rows() {
    let _turn = take_turn();
    let mut state = cold_state((0..ROWS).map(|row| (row.to_be_bytes().into(), 1_000)));
    (0..CACHED_ROWS).for_each(|row| assert!(state.get(&row.to_be_bytes()).is_some()));
    let (before, version) = (resident_bytes(), state.version(1).unwrap());

    let (loaded, turns) = mpsc::sync_channel(0);
    let reader = thread::spawn(move || {
        for row in (CACHED_ROWS..ROWS).cycle() {
            version.get(&row.to_be_bytes()).unwrap();
            if row % 1_000 == 0 && loaded.send(()).is_err() {
                break;
            }
        }
    });
    // One in ten of the first rows stays in use.
    for () in turns.iter().take(100) {
        (0..CACHED_ROWS).step_by(10).for_each(|row| assert!(state.get(&row.to_be_bytes()).is_some()));
    }

    let grown = resident_bytes().saturating_sub(before);
    drop(turns);
    reader.join().unwrap();
    println!("the process grew by {} MiB", grown >> 20);
    assert!(grown < BUDGET * 3 / 10);
}

#[test]
fn a_full_cache_takes_little_more_memory_when_it_turns_to_rows_of_other_sizes() {
    const SIZES: [usize; 4] = [1_200, 1_700, 2_400, 4_000];
    let _turn = take_turn();
    let keys = |size: usize| (0..BUDGET / size).map(move |row| [size, row].map(usize::to_be_bytes).concat());
    let mut state = cold_state(SIZES.into_iter().flat_map(|size| keys(size).map(move |key| (key, size))));
    let mut in_use = Vec::new();

    let resident = SIZES.map(|size| {
        for (row, key) in keys(size).enumerate() {
            assert!(state.get(&key).is_some());
            in_use.extend((row % 16 == 0).then_some(key));
            if row % 1_000 == 0 {
                in_use.iter().for_each(|key| assert!(state.get(key).is_some()));
            }
        }
        resident_bytes()
    });

    println!("the process had {:?} MiB", resident.map(|bytes| bytes >> 20));
    assert!(resident[3] < resident[0] + BUDGET);
}

#[test]
#[should_panic(expected = "bug 1926")]
fn a_cache_that_was_full_of_branches_takes_no_more_memory_when_it_fills_with_large_rows() {
    let _turn = take_turn();
    let deep_key = |prefix: u32, depth: usize| {
        let mut key = [&prefix.to_be_bytes()[..], &[0; 32]].concat();
        key[4 + depth / 8] = 128 >> (depth % 8);
        key
    };
    let (prefixes, large_keys) = (0..1_600, || (10_000..11_200u32).map(|row| row.to_be_bytes().to_vec()));
    let deep = prefixes.clone().flat_map(|prefix| (0..256).map(move |depth| (deep_key(prefix, depth), 0)));
    let mut state = cold_state(deep.chain(large_keys().map(|key| (key, 60_000))));
    prefixes.for_each(|prefix| assert!(state.get(&deep_key(prefix, 255)).is_some()));
    let before = resident_bytes();

    (0..8).flat_map(|_| large_keys()).for_each(|key| assert!(state.get(&key).is_some()));

    let grown = resident_bytes().saturating_sub(before);
    println!("the process grew by {} MiB", grown >> 20);
    assert!(grown < BUDGET / 4, "bug 1926");
}

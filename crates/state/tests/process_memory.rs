//! What the cache costs the whole process, with a node's allocator. It is a program of its own, so that no other test adds to that.

use std::ffi::c_void;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Barrier, LazyLock, Mutex, MutexGuard, PoisonError};
use std::thread;

use mimalloc::sys::{mi_heap_area_t, mi_heap_main, mi_heap_t, mi_heap_visit_blocks, mi_theap_set_default};
use tess_disk::MemoryDisk;
use tess_state::{Progress, State};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BUDGET: usize = 64 << 20;
const ROWS: u32 = 150_000;
/// About so many rows fit the budget.
const CACHED_ROWS: u32 = 50_000;
const ROWS_PER_TURN: u32 = 1_000;

/// What is resident of the allocator's pages, of all threads, with their holes. Unlike the process's resident size, it leaves out
/// what awaits purging.
#[allow(unsafe_code)]
fn page_bytes() -> usize {
    unsafe extern "C" fn add(
        _: *const mi_heap_t,
        page: *const mi_heap_area_t,
        _: *mut c_void,
        _: usize,
        sum: *mut c_void,
    ) -> bool {
        // SAFETY: the allocator passes a valid page, and the pointer that it was given.
        unsafe { *sum.cast::<usize>() += resident_bytes((*page).blocks.addr(), (*page).committed) };
        true
    }
    mimalloc::collect(true);
    let mut sum = 0usize;
    // SAFETY: `add` takes a `usize`, and the other threads are waiting for their turns.
    assert!(unsafe { mi_heap_visit_blocks(mi_heap_main(), false, Some(add), (&raw mut sum).cast()) });
    assert!(sum > BUDGET / 2, "the count has missed the cache");
    sum
}

/// A page that has been given back and is only read is the system's page of zeros, which is not the process's own.
#[allow(unsafe_code)]
fn resident_bytes(start: usize, bytes: usize) -> usize {
    const IS_OWN: u64 = 1 << 56;
    static PAGEMAP: LazyLock<File> = LazyLock::new(|| File::open("/proc/self/pagemap").unwrap());
    // SAFETY: it only returns a number.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let (pages, mut entries) = (start / page_bytes..(start + bytes).div_ceil(page_bytes), [[0; 8]; 512]);
    let own = pages.clone().step_by(entries.len()).map(|page| {
        let entries = &mut entries[..(pages.end - page).min(512)];
        PAGEMAP.read_exact_at(entries.as_flattened_mut(), 8 * page as u64).unwrap();
        entries.iter().filter(|entry| u64::from_ne_bytes(**entry) & IS_OWN != 0).count()
    });
    own.sum::<usize>() * page_bytes
}

fn take_turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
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
    let (before, version) = (page_bytes(), state.version(1).unwrap());

    // The threads take turns, so that the scheduler does not decide how many rows wait for the owner, or are kept for the reader.
    let turns = (CACHED_ROWS..ROWS).step_by(ROWS_PER_TURN as usize);
    let barrier = Arc::new(Barrier::new(2));
    let reader = thread::spawn({
        let (turns, barrier) = (turns.clone(), barrier.clone());
        move || {
            let mut found = 0;
            for first in turns {
                let is_found = |row: &u32| version.get(&row.to_be_bytes()).is_ok_and(|it| it.is_some());
                found += (first..first + ROWS_PER_TURN).filter(is_found).count();
                barrier.wait();
                barrier.wait();
            }
            found
        }
    });
    let mut peak = before;
    for _ in turns {
        barrier.wait();
        // One in ten of the first rows stays in use.
        (0..CACHED_ROWS).step_by(10).for_each(|row| assert!(state.get(&row.to_be_bytes()).is_some()));
        peak = peak.max(page_bytes());
        barrier.wait();
    }

    let grown = peak - before;
    assert_eq!(reader.join().unwrap(), (ROWS - CACHED_ROWS) as usize);
    println!("the process grew by {} MiB", grown >> 20);
    assert!(grown < BUDGET * 3 / 10);
}

/// Bug 1921. A heap of its own stands for the reading thread's pages.
#[test]
#[allow(unsafe_code)]
fn the_cache_keeps_no_row_in_the_pages_of_the_reader_that_loaded_it() {
    unsafe extern "C" {
        fn mi_heap_theap(heap: *mut mi_heap_t) -> *mut mimalloc::sys::mi_theap_t;
    }
    let _turn = take_turn();
    let (heap, keys) = (mimalloc::Heap::new(), || (0..ROWS_PER_TURN).map(u32::to_be_bytes));
    let mut state = cold_state(keys().map(|key| (key.into(), [1_000, 20_000][usize::from(key[3] % 2)])));
    let version = state.version(1).unwrap();

    // SAFETY: the heap outlives its time as the default.
    let owners = unsafe { mi_theap_set_default(mi_heap_theap(heap.as_ptr())) };
    let read = Vec::from_iter(keys().map(|key| version.get(&key)));
    // SAFETY: that was this thread's default.
    unsafe { mi_theap_set_default(owners) };

    assert!(read.into_iter().all(|value| heap.contains(value.unwrap().unwrap().as_ptr())));
    assert_eq!(keys().filter(|key| heap.contains(state.get(key).unwrap().as_ptr())).count(), 0);
}

#[test]
fn a_full_cache_takes_little_more_memory_when_it_turns_to_rows_of_other_sizes() {
    const SIZES: [usize; 4] = [1_200, 1_700, 2_400, 4_000];
    let _turn = take_turn();
    let keys = |size: usize| (0..BUDGET / size).map(move |row| [size, row].map(usize::to_be_bytes).concat());
    let mut state = cold_state(SIZES.into_iter().flat_map(|size| keys(size).map(move |key| (key, size))));
    let mut in_use = Vec::new();

    let held = SIZES.map(|size| {
        for (row, key) in keys(size).enumerate() {
            assert!(state.get(&key).is_some());
            in_use.extend((row % 16 == 0).then_some(key));
            if row % 1_000 == 0 {
                in_use.iter().for_each(|key| assert!(state.get(key).is_some()));
            }
        }
        page_bytes()
    });

    println!("the process had {:?} MiB", held.map(|bytes| bytes >> 20));
    assert!(held[3] < held[0] + BUDGET / 4);
}

#[test]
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
    let before = page_bytes();

    (0..8).flat_map(|_| large_keys()).for_each(|key| assert!(state.get(&key).is_some()));

    let grown = page_bytes().saturating_sub(before);
    println!("the process grew by {} MiB", grown >> 20);
    assert!(grown < BUDGET / 4);
}

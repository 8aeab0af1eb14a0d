//! What a handle on a version promises, on its owner's thread and on others.

use std::sync::{Arc, mpsc};
use std::thread;

use fastrand::Rng;
use tess_disk::MemoryDisk;
use tess_state::{Download, Error, PageLimits, PathPrefetcher, Reader, Received, State, Version, Witness};

use crate::model::*;

fn commit_x(state: &mut State, height: u64, value: &str) -> Version {
    state.put(b"x", value.as_bytes());
    state.commit(height).unwrap()
}

#[test]
fn a_version_is_held_until_its_last_handle_is_dropped() {
    let mut state = State::in_memory();
    let first = commit_x(&mut state, 1, "a");
    let (table, bytes_of_one) = (state.version_table(), state.resident_bytes());
    commit_x(&mut state, 2, "b");
    commit_x(&mut state, 3, "c");

    let again = table.get(1).unwrap();
    drop(first);
    assert!(state.versions().eq([1, 3]));
    assert_eq!(again.get(b"x"), Ok(Some(b"a".into())));

    thread::spawn(|| drop(again)).join().unwrap();
    assert_eq!(table.get(1).err(), Some(Error::NotHeld(1)));
    assert_eq!(state.resident_bytes(), bytes_of_one);
}

#[test]
fn a_handle_never_reads_another_version_that_has_taken_its_height() {
    for is_reset in [false, true] {
        let mut state = State::in_memory();
        let (first, wrong) = (commit_x(&mut state, 1, "a"), commit_x(&mut state, 2, "wrong"));

        if is_reset {
            state.reset()
        } else {
            state.roll_back(&first).unwrap()
        }
        let right = commit_x(&mut state, 2, "right");
        commit_x(&mut state, 3, "c");

        assert!(!wrong.is_current());
        assert_eq!(wrong.get(b"x"), Ok(Some(b"wrong".into())));
        assert_eq!(state.version(2).unwrap().root(), right.root());
        assert_eq!(state.roll_back(&wrong), Err(Error::NotHeld(2)));
        drop(wrong);
        assert!(state.versions().any(|height| height == 2));
        assert_eq!(right.get(b"x"), Ok(Some(b"right".into())));
    }
}

#[test]
fn a_version_can_be_read_after_a_reset_and_after_its_files_have_been_replaced() {
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(1));
    let (mut state, model) = (open(&disk, 64 << 10).0, rows(3_000, rng));
    model.iter().for_each(|(key, value)| state.put(key, value));
    state.commit(1).unwrap();
    save(&mut state, 1);
    let old = state.at(1);

    state.reset();
    commit_x(&mut state, 2, "b");
    save(&mut state, 2);

    assert!(state.versions().eq([2]));
    drop(state);
    let bytes = old.witness(&[(&[], END)], usize::MAX).unwrap();
    assert_eq!(Witness::parse(&bytes).unwrap().range(&[], END).entries, slice(&model, &[], END));
}

#[test]
fn the_owner_does_not_wait_for_the_disk_where_a_reader_has() {
    let (disk, model) = (MemoryDisk::new(), rows(3_000, &mut Rng::with_seed(1)));
    let (mut state, _) = open(&disk, usize::MAX);
    model.iter().for_each(|(key, value)| state.put(key, value));
    state.commit(1).unwrap();
    save(&mut state, 1);
    let (mut state, _) = open(&disk, usize::MAX);
    let (version, waited_for) = (state.at(1), state.records_waited_for());
    let limits = PageLimits {
        is_backwards: &|_| false,
        bytes_max: usize::MAX,
        entry_bytes_min: 0,
        is_enough: &|_, _, _| false,
    };
    assert_eq!(version.without_waiting().page(&[(&[], END)], limits), Err(Error::NotInMemory));

    thread::scope(|scope| {
        for first in 0..4 {
            let (share, version) = (model.iter().skip(first).step_by(4), &version);
            scope.spawn(move || {
                share.for_each(|(key, value)| assert_eq!(version.get(key), Ok(Some(value.clone()))))
            });
        }
    });

    model.iter().for_each(|(key, value)| assert_eq!(state.get(key), Some(&value[..])));
    assert_eq!(state.records_waited_for(), waited_for);
    assert_eq!(version.without_waiting().page(&[(&[], END)], limits), version.page(&[(&[], END)], limits));
}

#[test]
fn readers_add_nothing_to_the_count_that_gas_is_charged_by() {
    let (state, _) = state_of(&rows(100, &mut Rng::with_seed(1)), 1);
    let before = state.levels_descended();

    state.at(1).witness(&[(&[], END)], usize::MAX).unwrap();

    assert_eq!(state.levels_descended(), before);
}

fn check_reads(version: &Version, model: &Model, rng: &mut Rng) {
    let (start, end) = (key(rng), key(rng));
    version.prefetch(&mut PathPrefetcher::default(), |prefetcher| prefetcher.expect([&start]));
    assert_eq!(version.get(&start).unwrap().as_ref(), model.get(&start));
    let mut reader = Reader::new(version.clone(), version.height() + 1);
    assert_eq!(reader.get(&start), model.get(&start).map(Vec::as_slice));
    assert_eq!(reader.next(&start, &end), slice(model, &start, &end).first().copied());
    let bytes = version.witness(&[(&start, &end)], usize::MAX).unwrap();
    let witness = Witness::parse(&bytes).unwrap();
    assert_eq!(witness.root(), version.root());
    assert_eq!(witness.range(&start, &end).entries, slice(model, &start, &end));
}

fn check_pieces(version: &Version) {
    let (mut copy, mut download) = (State::in_memory(), Download::new(version.height(), version.root()));
    while let Some(request) = download.requests(&mut copy, 1).pop() {
        assert_eq!(download.receive(&mut copy, version.piece(&request).0), Received::True);
    }
    download.finish(&mut copy).unwrap();
}

/// Keeps a few of the versions that it is sent, and reads them while the next block runs.
fn read_until_the_end(news: mpsc::Receiver<(Version, Arc<Model>)>, rng: &mut Rng) {
    let mut held = Vec::new();
    for (version, model) in news {
        let whole = version.witness(&[(&[], END)], usize::MAX).unwrap();
        held.push((version, model, whole));
        for _ in 0..10 {
            let (version, model, _) = &held[rng.usize(..held.len())];
            check_reads(version, model, rng);
        }
        if held.len() > 3 {
            let (version, _, whole) = held.swap_remove(rng.usize(..held.len()));
            assert_eq!(version.witness(&[(&[], END)], usize::MAX), Ok(whole));
            check_pieces(&version);
        }
    }
}

#[test]
fn threads_get_the_same_answers_while_later_blocks_run_and_old_versions_are_freed() {
    const BLOCKS: u64 = 150;
    let (mut state, mut model, mut rng) =
        (open(&MemoryDisk::new(), 64 << 10).0, Model::new(), Rng::with_seed(1));
    thread::scope(|scope| {
        let readers = [2, 3, 4, 5].map(|seed| {
            let (reader, news) = mpsc::sync_channel(0);
            scope.spawn(move || read_until_the_end(news, &mut Rng::with_seed(seed)));
            reader
        });
        let mut saving = None;
        for height in 1..=BLOCKS {
            for _ in 0..10 {
                change(&mut state, &mut model, &mut rng, 10);
                saving = saving.and_then(|part| write_part(&mut state, part));
            }
            state.commit(height).unwrap();
            state.release(height);
            saving = saving.or_else(|| Some(begin_saving(&mut state, height)));
            let model = Arc::new(model.clone());
            readers.iter().for_each(|reader| reader.send((state.at(height), model.clone())).unwrap());
        }
    });

    assert!(state.versions().eq([BLOCKS]));
    assert!(state.records_read() > 10_000, "too little was evicted");
    assert_holds(&mut state, BLOCKS, &model);
}

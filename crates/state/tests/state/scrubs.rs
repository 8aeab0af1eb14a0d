//! Finding damage, keeping the rest, and keeping old versions for peers.

use fastrand::Rng;
use tess_disk::{Disk, MemoryDisk};
use tess_state::{Download, Scrub, VersionNumber};

use crate::model::*;

fn saved(model: &Model, budget: usize) -> (Keeper, MemoryDisk) {
    let disk = MemoryDisk::new();
    let (mut state, _) = open(&disk, budget);
    model.iter().for_each(|(key, value)| state.put(key, value));
    state.commit(1).unwrap();
    save(&mut state, 1);
    (state, disk)
}

/// Flips a bit in the segments, all of whose bytes are in use after one checkpoint.
fn rot(disk: &MemoryDisk, rng: &mut Rng) {
    let names = disk.list().unwrap().into_iter().filter(|name| name.starts_with("state-segment"));
    let files = Vec::from_iter(names.map(|name| disk.open(&name).unwrap()));
    let (file, mut byte) = (rng.choice(files).unwrap(), [0]);
    let offset = rng.u64(..file.size().unwrap());
    file.read_at(offset, &mut byte).unwrap();
    file.write_at(offset, &[byte[0] ^ 1 << rng.u8(..8)]).unwrap();
}

fn read_through(state: &Keeper) -> Scrub {
    let mut scrub = state.scrub(&[]).unwrap();
    while !scrub.is_done() {
        scrub.read();
    }
    scrub
}

/// Returns how many bytes it took.
fn fetch(client: &mut Keeper, sources: &mut [&mut Keeper], version: VersionNumber, model: &Model) -> usize {
    let (mut download, mut bytes) = (Download::new(version, state_of(model, 0).1), 0);
    for turn in 0..10_000 {
        for request in download.requests(client, 1) {
            let response = sources[turn % sources.len()].serve(&request);
            bytes += borsh::to_vec(&response).unwrap().len();
            download.receive(client, response);
        }
    }
    client.adopt(download, |_| false);
    bytes
}

/// The key at which each step starts is gone from the checkpoint that it reads, or was never there.
#[test]
fn a_scrub_that_goes_on_from_any_key_reads_every_later_record() {
    let (rng, mut model) = (&mut Rng::with_seed(0), Model::new());
    model.extend((0..3_000).map(|_| (key(rng), value(rng))));
    let (state, disk) = saved(&model, 0);
    let file = disk.open("state-segment-00000000").unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();

    for (rotten, value) in model.iter().filter(|(_, value)| value.len() > 50).step_by(5) {
        // A packed record has a value only in pieces.
        let at = value.windows(5).find_map(|piece| bytes.windows(5).position(|it| it == piece)).unwrap();
        file.write_at(at as u64, &[!bytes[at]]).unwrap();
        for start in (0..10).map(|_| key(rng)).filter(|start| start <= rotten) {
            let mut scrub = state.scrub(&start).unwrap();
            while !scrub.is_done() && scrub.damage().len() == 0 {
                scrub.read();
            }
            assert_eq!(scrub.damage().len(), 1, "{rotten:?} from {start:?}");
        }
        file.write_at(at as u64, &[bytes[at]]).unwrap();
    }
}

#[test]
fn a_scrub_in_steps_ends_and_reads_little_twice() {
    let (state, _disk) = saved(&rows(30_000, &mut Rng::with_seed(0)), 0);
    let (mut start, mut steps) = (Vec::new(), Vec::new());
    loop {
        let mut scrub = state.scrub(&start).unwrap();
        scrub.read();
        steps.push(scrub.bytes_read());
        if scrub.is_done() {
            break;
        }
        start = scrub.last_key().into();
    }

    let whole = read_through(&state).bytes_read();
    assert!(
        steps.len() > 4 && steps.iter().sum::<u64>().abs_diff(whole) < whole / 100,
        "{steps:?} of {whole}"
    );
}

#[test]
fn three_damaged_checkpoints_mend_each_other() {
    for seed in 0..10 {
        let rng = &mut Rng::with_seed(seed);
        let model = rows(8_000, rng);
        let [(mut a, disk), (mut b, _), (mut c, _)] = [(); 3].map(|()| {
            let (mut state, disk) = saved(&model, usize::MAX);
            (0..3).for_each(|_| rot(&disk, rng));
            state.reset();
            let scrub = read_through(&state);
            assert!(scrub.damage().len() > 0 && state.salvage(scrub).unwrap().is_some());
            (state, disk)
        });

        let bytes = fetch(&mut a, &mut [&mut b, &mut c], 1, &model);

        assert!(bytes < 300_000, "seed {seed} fetched {bytes} bytes");
        save(&mut a, 1);
        assert_eq!(read_through(&a).damage().len(), 0);
        assert_holds(&mut open(&disk, 0).0, 1, &model);
    }
}

/// The last bytes of a checkpoint are its root's twig.
#[test]
fn a_rotten_twig_that_the_index_has_is_mended_without_a_fetch() {
    let model = rows(8_000, &mut Rng::with_seed(0));
    let (mut state, disk) = saved(&model, 4 << 20);
    let last = disk.open(disk.list().unwrap().last().unwrap()).unwrap();
    last.write_at(last.size().unwrap() - 3, b"rot").unwrap();
    state.reset();
    let scrub = read_through(&state);
    assert!(scrub.is_first_record_damaged() && state.salvage(scrub).unwrap().is_some());

    assert_eq!(fetch(&mut state, &mut [&mut Keeper::in_memory()], 1, &model), 0);

    save(&mut state, 1);
    assert_eq!(read_through(&state).damage().len(), 0);
    assert_holds(&mut open(&disk, 0).0, 1, &model);
}

/// Version 2 was never in a checkpoint, and is kept while everything is rewritten thirty times.
#[test]
fn an_old_version_that_is_spilled_takes_no_memory_and_little_disk() {
    let (rng, budget) = (&mut Rng::with_seed(0), 1 << 20);
    let mut model = rows(20_000, rng);
    let (mut state, disk) = saved(&model, budget);
    rewrite(&mut state, &mut model, rng, 3);
    state.commit(2).unwrap();
    let old = model.clone();
    state.release(1);

    for version in 3..33 {
        rewrite(&mut state, &mut model, rng, 3);
        state.commit(version).unwrap();
        state.release(if version > 3 { version - 1 } else { 0 });
        save(&mut state, version);
        let old = state.all_at([2]);
        let mut part = state.spill(&old).unwrap();
        while let Some(next) = part {
            part = write_part(&mut state, next);
        }
        assert!(
            !state.is_short_of_memory() && !state.version_table().is_short_of_disk(),
            "at version {version}"
        );
    }

    assert_holds(&mut state, 2, &old);
    assert_holds(&mut state, 32, &model);
    assert_holds(&mut open(&disk, 0).0, 32, &model);
}

#[test]
fn many_old_versions_are_found_to_take_too_much_of_the_disk() {
    let rng = &mut Rng::with_seed(0);
    let mut model = rows(20_000, rng);
    let (mut state, _disk) = saved(&model, 1 << 20);

    let newest = (2..70).find(|version| {
        rewrite(&mut state, &mut model, rng, 1);
        state.commit(*version).unwrap();
        save(&mut state, *version);
        state.version_table().is_short_of_disk()
    });

    (2..newest.unwrap()).for_each(|version| state.release(version));
    assert!(!state.version_table().is_short_of_disk());
    assert_holds(&mut state, 1, &rows(20_000, &mut Rng::with_seed(0)));
}

/// Bug 201.
#[test]
fn a_manifest_with_a_bad_sector_is_passed_over() {
    let (_, disk) = saved(&Model::from([(b"key".to_vec(), b"value".to_vec())]), 1 << 20);
    let names = disk.list().unwrap().into_iter().filter(|name| name.starts_with("state-manifest"));
    names.for_each(|name| disk.make_unreadable(&name, 0));

    let (state, _) =
        Keeper::open(std::sync::Arc::new(disk), 1 << 20).expect("a bad sector keeps the state from opening");

    assert!(!state.damage_at_open().is_empty());
}

/// Bug 201. The root is the last record of the segment.
#[test]
fn a_checkpoint_that_could_not_be_read_is_there_when_it_can() {
    let model = rows(100, &mut Rng::with_seed(0));
    for prefix in ["state-manifest", "state-segment"] {
        let (_, disk) = saved(&model, 1 << 20);
        let name = disk.list().unwrap().into_iter().find(|name| name.starts_with(prefix)).unwrap();
        disk.make_unreadable(&name, disk.open(&name).unwrap().size().unwrap() - 1);

        let (state, restored) = Keeper::open(std::sync::Arc::new(disk.clone()), 1 << 20).unwrap();
        assert!(restored.is_none() && !state.unread_at_open()[0].retry());
        disk.make_readable();

        assert!(state.unread_at_open()[0].retry());
        assert_holds(&mut open(&disk, 0).0, 1, &model);
    }
}

//! A store of format 3 is used as it is, and converted meanwhile. The archives in `testing/old-data` have real ones.

use fastrand::Rng;
use tess_crypto::Hash;
use tess_disk::{Disk, MemoryDisk};
use tess_state::{Error, Progress};

use crate::model::*;

const OLD_SEGMENT: &str = "state-segment-00000000";

/// A node's hash, its record, and what its subtree takes.
type OldNode = (Hash, u64, u64);

/// Writes the nodes of a whole witness as format 3 did, without links or packing.
fn write_node(witness: &mut &[u8], out: &mut Vec<u8>) -> OldNode {
    let hash = |tag: u8, position: &[u8], input: &[u8]| {
        let key = [&b"tessellate trie 1"[..], &[0; 12], &[tag], position].concat();
        Hash(blake3::keyed_hash(&key.try_into().unwrap(), input).into())
    };
    let head = witness.split_off(..3).unwrap();
    let (record, own_hash, below) = if head[0] == 1 {
        let children = [(); 2].map(|()| (witness[0] != 1, write_node(witness, out)));
        let mut record = head.to_vec();
        for (is_leaf, (hash, at, bytes)) in children {
            record.extend(borsh::to_vec(&(hash, at, is_leaf)).unwrap());
            record.extend(if is_leaf { Vec::new() } else { borsh::to_vec(&(1u64, bytes)).unwrap() });
        }
        record.extend(crc32fast::hash(&record).to_le_bytes());
        let own_hash = hash(1, &head[1..], children.map(|(_, child)| child.0.0).as_flattened());
        (record, own_hash, children.iter().map(|(_, child)| child.2).sum())
    } else {
        assert_eq!(head[0], 2, "the rows are small");
        let record =
            [head, witness.split_off(..u16::from_le_bytes([head[1], head[2]]).into()).unwrap()].concat();
        let mut padded = record[1..].to_vec();
        padded.resize(padded.len().next_multiple_of(64), 0);
        (record, hash(2, &[0, 0], &padded), 0)
    };
    let at = (record.len() as u64) << 37 | out.len() as u64;
    out.extend(&record);
    (own_hash, at, below + record.len() as u64)
}

pub(crate) fn old_store(model: &Model, version: u64) -> MemoryDisk {
    let witness = state_of(model, 0).0.at(0).witness(&[(&[], END)], usize::MAX).unwrap();
    let (disk, mut segment) = (MemoryDisk::new(), Vec::new());
    let (hash, at, bytes) = write_node(&mut &witness[..], &mut segment);
    let saved = Some((version, version.to_le_bytes().to_vec(), Some((hash, at, 1u64, bytes))));
    let mut manifest = borsh::to_vec(&(3u32, 1u64, 1u64, vec![(0u8, 0u64, bytes)], saved, 0u32)).unwrap();
    manifest.extend(Hash::of(&manifest).0);
    for (name, bytes) in [(OLD_SEGMENT, segment), ("state-manifest-1", manifest)] {
        let file = disk.open(name).unwrap();
        file.write_at(0, &bytes).and_then(|()| file.sync()).unwrap();
    }
    disk
}

/// Commits an empty block, saves it and cleans, as a node does. It returns `None` if the disk fails, and else any trouble.
fn idle(state: &mut Keeper, version: u64) -> Option<Option<Error>> {
    state.commit(version).unwrap();
    state.release(version - 1);
    let (mut part, mut trouble) = (Some(begin_saving(state, version)), None);
    while let Some(next) = part {
        part = match state.checkpointed(next.write().ok()?).unwrap() {
            Progress::More(part) => Some(part),
            _ => state.release_files().unwrap(),
        };
    }
    while let Some(step) = state.next_cleaning() {
        let cleaned = step.run();
        trouble = trouble.or(cleaned.trouble().cloned());
        state.cleaned(cleaned);
    }
    Some(trouble)
}

pub(crate) fn has_old_segment(disk: &MemoryDisk) -> bool {
    disk.list().unwrap().iter().any(|name| name == OLD_SEGMENT)
}

#[test]
fn an_old_store_is_converted_with_the_same_roots_and_no_count_for_gas() {
    let model = rows(20_000, &mut Rng::with_seed(0));
    let disk = old_store(&model, 0);
    let (mut state, old_bytes) = (open(&disk, 4 << 20).0, disk.bytes_used());
    let root = state.root(0);

    let last = (1..30).find(|version| {
        assert_eq!((idle(&mut state, *version), state.root(*version)), (Some(None), root));
        !has_old_segment(&disk)
    });

    assert_eq!((state.levels_descended(), state.has_old_format()), (0, false));
    assert!(last > Some(4) && disk.bytes_used() < old_bytes);
    assert_holds(&mut open(&disk, 0).0, last.unwrap(), &model);
}

/// Each life gets one operation further than the last, and ends in a kill or a power cut.
#[test]
fn a_conversion_that_is_cut_at_any_step_loses_nothing_and_goes_on() {
    let model = rows(8_000, &mut Rng::with_seed(1));
    let old = old_store(&model, 0);
    for operations in 0.. {
        let disk = old.fork();
        let mut state = open(&disk, 4 << 20).0;
        disk.fail_after(operations);
        (1..12).take_while(|version| idle(&mut state, *version).is_some()).count();
        disk.repair();
        let is_whole = !has_old_segment(&disk);
        if operations % 2 == 0 {
            disk.power_cut(operations);
        }

        let (mut state, version) = open(&disk, 4 << 20);
        let first = version.unwrap();
        assert_holds(&mut state, first, &model);
        let last =
            (first + 1..first + 12).find(|it| idle(&mut state, *it).is_some() && !has_old_segment(&disk));
        assert_holds(&mut open(&disk, 0).0, last.unwrap(), &model);
        if is_whole {
            return assert!(operations > 20);
        }
    }
}

#[test]
fn without_room_the_conversion_says_what_it_needs_and_the_old_store_goes_on() {
    let (rng, mut model) = (&mut Rng::with_seed(2), rows(2_000, &mut Rng::with_seed(2)));
    let disk = old_store(&model, 0);
    let mut state = open(&disk, 4 << 20).0;
    disk.set_capacity(Some(disk.bytes_used() + (21 << 19)));

    let troubles = Vec::from_iter((1..5).filter_map(|version| {
        change(&mut state, &mut model, rng, 10);
        idle(&mut state, version).unwrap()
    }));

    assert!(matches!(troubles[..], [Error::NoRoomToConvert { .. }]), "{troubles:?}");
    assert!(troubles[0].to_string().contains("needs 64 MiB of the disk and 10 MiB are free"));
    assert_holds(&mut open(&disk.fork(), 0).0, 4, &model);
    disk.set_capacity(Some(1 << 30));
    (2_000..2_010).for_each(|version| _ = idle(&mut state, version));
    state.release(4);
    (2_010..2_014).for_each(|version| _ = idle(&mut state, version));
    assert!(!has_old_segment(&disk));
}

#[test]
fn the_old_segments_stay_for_a_version_that_is_held() {
    let model = rows(2_000, &mut Rng::with_seed(3));
    let disk = old_store(&model, 0);
    let mut state = open(&disk, 0).0;
    let held = state.at(0);

    (1..10).for_each(|version| _ = idle(&mut state, version));
    assert_holds(&mut state, 0, &model);
    drop(held);
    (10..14).for_each(|version| _ = idle(&mut state, version));

    assert!(!has_old_segment(&disk));
}

/// A node without peers could not get the row back, and must go on with all the rest.
#[test]
fn rot_in_an_old_store_stops_its_conversion_and_nothing_else() {
    let model = rows(2_000, &mut Rng::with_seed(4));
    let disk = old_store(&model, 0);
    disk.open(OLD_SEGMENT).unwrap().write_at(50, b"rot").unwrap();
    let mut state = open(&disk, 4 << 20).0;

    let troubles = Vec::from_iter((1..10).filter_map(|version| idle(&mut state, version).unwrap()));

    assert!(matches!(troubles[..], [Error::Damaged(_)]) && has_old_segment(&disk), "{troubles:?}");
    model.iter().skip(10).for_each(|(key, value)| assert_eq!(state.get(key), Some(&value[..])));
}

//! A plain ordered map to hold the trie against, and changes that are awkward for a trie.

use std::collections::BTreeMap;

use std::sync::Arc;

use fastrand::Rng;
use tess_crypto::Hash;
use tess_disk::MemoryDisk;
use tess_state::{Checkpoint, Progress, State, VersionNumber, Witness};

pub(crate) use crate::keeper::Keeper;

pub(crate) type Model = BTreeMap<Vec<u8>, Vec<u8>>;

/// After every key.
pub(crate) const END: &[u8] = &[255; 321];

/// Few and extreme bytes, so that keys collide and are often prefixes of each other.
pub(crate) fn key(rng: &mut Rng) -> Vec<u8> {
    (0..rng.usize(0..7)).map(|_| [0, 1, 2, 127, 128, 255][rng.usize(0..6)]).collect()
}

pub(crate) fn value(rng: &mut Rng) -> Vec<u8> {
    let length = match rng.usize(0..20) {
        0 => rng.usize(1000..1030),
        1 => rng.usize(0..4000),
        2..8 => 8,
        _ => rng.usize(0..200),
    };
    let mut value = vec![0; length];
    rng.fill(&mut value);
    value
}

pub(crate) fn change(state: &mut State, model: &mut Model, rng: &mut Rng, changes: usize) {
    for _ in 0..changes {
        let key = key(rng);
        match rng.usize(0..100) {
            0 if key.len() > 1 => {
                let end = [&key[..key.len() - 1], &[255, 1]].concat();
                state.delete_range(&key, &end);
                model.retain(|held, _| !(&key..&end).contains(&held));
            }
            0..25 => {
                state.delete(&key);
                model.remove(&key);
            }
            _ => {
                let value = value(rng);
                state.put(&key, &value);
                model.insert(key, value);
            }
        }
    }
}

pub(crate) fn state_of(model: &Model, version: VersionNumber) -> (Keeper, Hash) {
    let mut state = Keeper::in_memory();
    model.iter().for_each(|(key, value)| state.put(key, value));
    let root = state.commit(version).unwrap();
    (state, root)
}

/// `count` rows of 100 to 500 bytes under evenly spread keys.
pub(crate) fn rows(count: u32, rng: &mut Rng) -> Model {
    let row =
        |index: u32| (index.reverse_bits().to_be_bytes().to_vec(), vec![rng.u8(..); rng.usize(100..500)]);
    (0..count).map(row).collect()
}

/// Gives about one row in `every` a new value.
pub(crate) fn rewrite(state: &mut Keeper, model: &mut Model, rng: &mut Rng, every: u32) {
    for (key, value) in model {
        if rng.u32(0..every) == 0 {
            rng.fill(value);
            state.put(key, value);
        }
    }
}

pub(crate) fn open(disk: &MemoryDisk, budget: usize) -> (Keeper, Option<VersionNumber>) {
    let (state, restored) = Keeper::open(Arc::new(disk.clone()), budget).unwrap();
    let version = restored.map(|restored| {
        assert_eq!(restored.note, restored.version.to_le_bytes());
        restored.version
    });
    (state, version)
}

pub(crate) fn begin_saving(state: &mut Keeper, version: VersionNumber) -> Checkpoint {
    let handle = state.at(version);
    state.checkpoint(&handle, version.to_le_bytes().into()).unwrap()
}

/// The last part is followed by all the cleaning that is due.
pub(crate) fn write_part(state: &mut Keeper, part: Checkpoint) -> Option<Checkpoint> {
    match state.checkpointed(part.write().unwrap()).unwrap() {
        Progress::More(next) => Some(next),
        Progress::Durable(_) | Progress::Done => {
            state.clean().unwrap();
            None
        }
    }
}

pub(crate) fn save(state: &mut Keeper, version: VersionNumber) {
    let mut next = Some(begin_saving(state, version));
    while let Some(part) = next {
        next = write_part(state, part);
    }
}

pub(crate) fn slice<'a>(model: &'a Model, start: &[u8], end: &[u8]) -> Vec<(&'a [u8], &'a [u8])> {
    let from = model.range(start.to_vec()..).map(|(key, value)| (&key[..], &value[..]));
    from.take_while(|(key, _)| *key < end).collect()
}

#[track_caller]
pub(crate) fn assert_holds(state: &mut Keeper, version: VersionNumber, model: &Model) {
    let bytes = state.at(version).witness(&[(&[], END)], usize::MAX).unwrap();
    let witness = Witness::parse(&bytes).unwrap();
    assert!(witness.entries().eq(slice(model, &[], END)), "version {version} has other entries");
    assert_eq!(witness.root(), state_of(model, 0).1);
    assert_eq!(state.root(version), Some(witness.root()));
}

use std::collections::BTreeMap;

use fastrand::Rng;
use tess_state::{Error, KEY_BYTES_MAX, VALUE_BYTES_MAX, Witness};

use crate::keeper::Keeper;
use crate::model::{END, Model, assert_holds, change, key, slice};

#[test]
fn the_working_copy_reads_like_an_ordered_map() {
    for seed in 0..20 {
        let (mut state, mut model, mut rng) = (Keeper::in_memory(), Model::new(), Rng::with_seed(seed));
        for version in 0..300 {
            change(&mut state, &mut model, &mut rng, 5);
            let (start, end) = (key(&mut rng), key(&mut rng));
            let expected = slice(&model, &start, &end);
            state.prefetch(|prefetcher| {
                [&[][..], &start, &start[..start.len() / 2], &end]
                    .iter()
                    .for_each(|key| prefetcher.expect([key]));
            });

            assert_eq!(state.get(&start), model.get(&start).map(Vec::as_slice));
            assert_eq!(state.next(&start, &end), expected.first().copied());
            let mut left = expected.into_iter();
            state.scan(&start, &end, |key, value| {
                assert_eq!(left.next(), Some((key, value)));
                true
            });
            assert_eq!(left.next(), None);
            if rng.bool() {
                state.commit(version).unwrap();
            }
        }
    }
}

#[test]
fn each_version_keeps_its_contents_and_a_root_that_owes_nothing_to_history() {
    for seed in 0..20 {
        let (mut state, mut model, mut rng) = (Keeper::in_memory(), Model::new(), Rng::with_seed(seed));
        let mut held = BTreeMap::new();
        for version in 0..40 {
            change(&mut state, &mut model, &mut rng, 1 << (seed % 9));
            state.commit(version).unwrap();
            held.insert(version, model.clone());
            let leaving = rng.u64(version.saturating_sub(6)..=version);
            if let Some(model) = held.remove(&leaving) {
                assert_holds(&mut state, leaving, &model);
                state.release(leaving);
            }
        }
        held.iter().for_each(|(version, model)| assert_holds(&mut state, *version, model));

        state.delete_range(&[], END);
        assert_eq!(state.commit(40), Keeper::in_memory().commit(0));
        assert!(state.versions().eq(held.keys().copied().chain([40])));
    }
}

#[test]
fn the_deepest_path_that_keys_can_make_fits_a_small_stack() {
    let story = || {
        let mut state = Keeper::in_memory();
        let deepest = [0; KEY_BYTES_MAX];
        for length in 0..KEY_BYTES_MAX {
            state.put(&deepest[..length], &[7; 1100]);
            for bit in 0..8 {
                state.put(&[&deepest[..length], &[1 << bit]].concat(), &[7; 1100]);
            }
        }
        state.put(&deepest, b"found");
        let root = state.commit(1).unwrap();

        let bytes = state.at(1).witness(&[(&deepest, &[0; KEY_BYTES_MAX + 1])], 0).unwrap();
        let witness = Witness::parse(&bytes).unwrap();
        assert_eq!((witness.root(), witness.get(&deepest)), (root, Ok(Some(&b"found"[..]))));
        state.delete_range(&[], END);
        state.release(1);
        state.commit(2).unwrap();
        assert!(state.versions().eq([2]));
    };
    std::thread::Builder::new().stack_size(256 << 10).spawn(story).unwrap().join().unwrap();
}

#[test]
fn a_write_over_the_limits_is_never_vouched_for() {
    let mut state = Keeper::in_memory();
    state.put(b"key", &vec![0; VALUE_BYTES_MAX + 1]);
    assert!(matches!(state.commit(1), Err(Error::TooLarge { .. })));
}

use fastrand::Rng;
use tess_crypto::Hash;
use tess_state::{PageLimits, Unproven, Witness};

use crate::keeper::Keeper;
use crate::model::{END, Model, change, key, slice};

fn world(rng: &mut Rng, changes: usize) -> (Keeper, Model, Hash) {
    let (mut state, mut model) = (Keeper::in_memory(), Model::new());
    change(&mut state, &mut model, rng, changes);
    let root = state.commit(1).unwrap();
    (state, model, root)
}

/// Whatever is asked of a witness, it tells the truth or says that it cannot tell.
fn assert_truthful(witness: &Witness, model: &Model, rng: &mut Rng) {
    for _ in 0..30 {
        let (start, end) = (key(rng), key(rng));
        if let Ok(value) = witness.get(&start) {
            assert_eq!(value, model.get(&start).map(Vec::as_slice));
        }
        let page = witness.range(&start, &end);
        assert_eq!(page.entries, slice(model, &start, page.resume.as_ref().unwrap_or(&end)));
        if let Some(resume) = page.resume {
            assert!(start <= resume && resume < end);
            assert_eq!(witness.get(&resume), Err(Unproven));
        }
        let mut page = witness.range_backwards(&start, &end);
        page.entries.reverse();
        assert_eq!(page.entries, slice(model, page.resume.as_ref().unwrap_or(&start), &end));
    }
}

#[test]
fn a_witness_proves_what_was_asked_and_nothing_false() {
    let rng = &mut Rng::with_seed(1);
    for changes in [0, 1, 10, 100, 3000] {
        let (state, model, root) = world(rng, changes);
        for _ in 0..300 {
            let (single, start, end) = (key(rng), key(rng), key(rng));
            let after = [&single[..], &[0]].concat();
            let ranges = [(&single[..], &after[..]), (&start, &end)];
            let bytes = state.at(1).witness(&ranges[..rng.usize(1..=2)], usize::MAX).unwrap();
            let witness = Witness::parse(&bytes).unwrap();
            assert_eq!(witness.root(), root);
            assert_eq!(witness.get(&single), Ok(model.get(&single).map(Vec::as_slice)));
            assert_truthful(&witness, &model, rng);

            let bytes = state.at(1).witness(&ranges, usize::MAX).unwrap();
            for (start, end) in ranges {
                let page = Witness::parse(&bytes).unwrap().range(start, end);
                assert_eq!((page.entries, page.resume), (slice(&model, start, end), None));
            }
        }
    }
}

#[test]
fn a_long_range_comes_in_pages_that_each_make_progress() {
    let rng = &mut Rng::with_seed(2);
    let (state, model, root) = world(rng, 2000);
    for bytes_max in [0, 3000, 20_000] {
        let start = key(rng);
        let (mut from, mut seen) = (Some(start.clone()), 0);
        while let Some(resume) = from {
            let bytes = state.at(1).witness(&[(&resume, END)], bytes_max).unwrap();
            let witness = Witness::parse(&bytes).unwrap();
            let page = witness.range(&resume, END);
            assert_eq!(witness.root(), root);
            assert!(bytes.len() < bytes_max + 8000);
            assert!(!page.entries.is_empty() || page.resume.is_none());
            seen += page.entries.len();
            from = page.resume;
        }
        assert_eq!(seen, slice(&model, &start, END).len());
    }
}

#[test]
fn a_range_is_read_backwards_by_the_owner_and_in_pages_that_each_make_progress() {
    let rng = &mut Rng::with_seed(75);
    for changes in [0, 1, 10, 100, 3000] {
        let (mut state, model, root) = world(rng, changes);
        for _ in 0..300 {
            let (start, end, bytes_max) = (key(rng), key(rng), 1 << rng.u8(0..20));
            let mut expected = slice(&model, &start, &end);
            assert_eq!(state.seek(&start, &end, true), expected.last().copied());

            let limits = PageLimits {
                bytes_max,
                entry_bytes_min: 0,
                is_enough: &|_, _, _| false,
                is_backwards: &|_| true,
            };
            let mut unread = Some(end.clone());
            while let Some(end) = unread {
                let bytes = state.at(1).page(&[(&start, &end)], limits).unwrap();
                let witness = Witness::parse(&bytes).unwrap();
                let page = witness.range_backwards(&start, &end);
                assert!(witness.root() == root && bytes.len() < bytes_max + 50_000);
                assert!(!page.entries.is_empty() || page.resume.is_none());
                page.entries.iter().for_each(|entry| assert_eq!(Some(*entry), expected.pop()));
                unread = page.resume;
            }
            assert_eq!(expected, []);
        }
    }
}

#[test]
fn no_byte_of_an_honest_page_is_taken_for_padding() {
    let rng = &mut Rng::with_seed(62);
    for changes in [0, 1, 2, 10, 100, 3000] {
        let (state, ..) = world(rng, changes);
        for _ in 0..2000 {
            let bounds = Vec::from_iter((0..rng.usize(0..=8)).map(|_| match (key(rng), rng.u8(0..3)) {
                (start, 0) => (start.clone(), [&start[..], &[0]].concat()),
                (start, 1) => (start.clone(), [&start[..], &[255]].concat()),
                (start, _) => (start, key(rng)),
            }));
            let ranges = Vec::from_iter(bounds.iter().map(|(start, end)| (&start[..], &end[..])));
            let limits = [(); 8].map(|()| ((1 << rng.u8(0..12)) - 1, (1 << rng.u8(0..20)) - 1));
            let is_enough =
                |range: usize, entries, bytes| entries >= limits[range].0 || bytes >= limits[range].1;
            let bytes_max = 1 << rng.u8(8..18);

            let directions = Vec::from_iter(ranges.iter().map(|_| rng.bool()));
            let page_limits = PageLimits {
                is_backwards: &|range| directions[range],
                bytes_max,
                entry_bytes_min: bytes_max / 8,
                is_enough: &is_enough,
            };
            let page = state.at(1).page(&ranges, page_limits).unwrap();

            let useful = Witness::parse(&page).unwrap().useful_bytes(&ranges, page_limits);
            assert!(useful >= page.len(), "{useful} of {} bytes for {ranges:?}, {limits:?}", page.len());
        }
    }
}

#[test]
fn a_large_neighbour_stays_out_of_a_proof_of_absence() {
    let mut state = Keeper::in_memory();
    state.put(b"ballast", &[9; 50_000]);
    state.commit(1).unwrap();

    let bytes = state.at(1).witness(&[(b"row", b"row\0")], usize::MAX).unwrap();
    let witness = Witness::parse(&bytes).unwrap();
    assert_eq!((witness.get(b"row"), witness.get(b"ballast")), (Ok(None), Err(Unproven)));
    assert!(bytes.len() < 50);
}

#[test]
fn no_changed_or_shortened_witness_keeps_its_root() {
    let rng = &mut Rng::with_seed(3);
    let (state, _, root) = world(rng, 500);
    for _ in 0..10 {
        let bytes = state.at(1).witness(&[(&key(rng), END)], 1500).unwrap();
        for index in 0..bytes.len() {
            assert!(Witness::parse(&bytes[..index]).is_err());
            let mut changed = bytes.clone();
            changed[index] ^= 1 << rng.u8(0..8);
            if let Ok(witness) = Witness::parse(&changed) {
                assert_ne!(witness.root(), root);
                // Reading what does not check may give nonsense, but must not panic.
                witness.range(&key(rng), END);
            }
        }
    }
}

#[test]
fn a_root_alone_proves_nothing() {
    let (_, _, root) = world(&mut Rng::with_seed(4), 100);
    assert!(Witness::parse(&[&[5], &root.0[..]].concat()).is_err());
}

#[test]
fn endless_branches_are_refused() {
    assert!(Witness::parse(&[1, 0, 0].repeat(100_000)).is_err());
}

/// The example in docs/reference/proofs.md. If this changes, so does every root and every client.
#[test]
fn the_format_is_the_documented_one() {
    let mut state = Keeper::in_memory();
    let empty = state.commit(0).unwrap();
    for (key, value) in [("a", &b"1"[..]), ("ab", b"2"), ("b", &[0; 2000]), ("p", &[0; 2000])] {
        state.put(key.as_bytes(), value);
    }
    let root = state.commit(1).unwrap();
    let bytes = state.at(1).witness(&[(b"a", b"b"), (b"c", b"d")], usize::MAX).unwrap();

    let document: String = include_str!("../../../../docs/reference/proofs.md").split_whitespace().collect();
    for expected in [empty.to_string(), root.to_string(), hex::encode(bytes)] {
        assert!(document.contains(&expected), "{expected} is not in the document");
    }
}

#[test]
fn a_witness_cut_down_to_some_keys_shows_them_under_the_same_root_and_is_no_larger_than_the_states_own() {
    let rng = &mut Rng::with_seed(9);
    let (state, model, root) = world(rng, 3000);
    let whole = state.at(1).witness(&[(&[], END)], usize::MAX).unwrap();
    let pruner = tess_state::Pruner::new(&whole).unwrap();
    for _ in 0..100 {
        let first = model.keys().nth(rng.usize(..model.len()));
        let keys = model.keys().filter(|key| Some(*key) == first || rng.usize(..model.len()) < 2);
        let keys: Vec<_> = keys.map(Vec::as_slice).collect();
        let bytes = pruner.keep(&keys);
        let witness = Witness::parse(&bytes).unwrap();

        assert_eq!(witness.root(), root);
        assert!(keys.iter().all(|key| witness.get(key) == Ok(Some(&model[*key]))));
        let ends: Vec<_> = keys.iter().map(|key| [key, &[0][..]].concat()).collect();
        let ranges: Vec<_> = keys.iter().zip(&ends).map(|(key, end)| (*key, &end[..])).collect();
        assert!(bytes.len() <= state.at(1).witness(&ranges, usize::MAX).unwrap().len());
    }
}

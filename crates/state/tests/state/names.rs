//! The names of leaves, on which the price of the disk rests.

use std::collections::HashSet;

use tess_crypto::Hash;
use tess_state::State;

#[test]
fn each_leaf_of_a_subtree_has_one_name_of_its_own() {
    let mut state = State::in_memory();
    state.put(b"outside", &[0; 1_000]);
    // Many keys begin others, and differ on either side of the length that a name spells out.
    let mut keys = Vec::from_iter((0..5_000u32).map(|index| {
        let Hash([zeros, len, rest @ ..]) = Hash::of(&index.to_le_bytes());
        let end = rest[..usize::from(len % 4)].iter().map(|byte| byte & 0x91);
        [b"cell".to_vec(), vec![0; usize::from(zeros % 20)], end.collect()].concat()
    }));
    keys.sort();
    keys.dedup();
    keys.iter().for_each(|key| state.put(key, &[0; 900]));

    let names = Vec::from_iter(keys.iter().map(|key| state.leaf_of(key, 4).0.unwrap()));
    assert!(names.iter().all(|name| name.bytes() == 1_024));
    assert_eq!(HashSet::<_>::from_iter(&names).len(), keys.len());

    keys.iter().for_each(|key| state.put(key, &[1; 800]));
    assert!(keys.iter().map(|key| state.leaf_of(key, 4).0.unwrap()).eq(names), "a rewrite changes no name");
    assert_eq!(state.leaf_of(b"outside", 4).0, None);
}

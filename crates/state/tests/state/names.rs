//! The names of nodes, on which the price of the disk rests.

use std::collections::HashMap;

use tess_crypto::Hash;
use tess_state::State;

#[test]
fn each_node_of_a_subtree_has_one_name_of_its_own() {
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

    let mut parents = HashMap::new();
    for key in &keys {
        let mut path = Vec::new();
        state.visit_path(key, 4, |name| {
            path.push(name);
            true
        });
        assert!(path[0].bytes() == 1_024 && path[1..].iter().all(|name| name.bytes() == 256));
        for (depth, name) in path.iter().enumerate() {
            let parent = path.get(depth + 1).copied();
            assert_eq!(*parents.entry(*name).or_insert(parent), parent);
        }
    }

    assert_eq!(parents.len(), 2 * keys.len() - 2);
}

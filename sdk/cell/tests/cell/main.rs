//! What can be checked without a sandbox. The rest is in `tess-execution`'s tests.

use std::fmt::Debug;

use tess_cell::{Key, Map};

#[track_caller]
fn check_order<K: Key + Ord + Debug>(mut keys: Vec<K>) {
    let map = Map::<K, ()>::new("map");
    keys.sort();
    assert!(keys.windows(2).all(|pair| map.key(&pair[0]) < map.key(&pair[1])), "{keys:?}");
    for key in keys {
        assert_eq!(K::read(&mut &map.key(&key)[map.prefix().len()..]), Some(key));
    }
}

#[test]
fn keys_sort_as_their_bytes_do() {
    check_order(vec![0u32, 1, 255, 256, u32::MAX]);
    check_order(vec![i64::MIN, -256, -1, 0, 1, i64::MAX]);
    let words = ["", "\0", "\0\0", "\0a", "a", "a\0", "a\u{1}", "ab"];
    check_order(words.iter().flat_map(|word| [0u8, 255].map(|after| (word.to_string(), after))).collect());
}

#[test]
fn the_documented_key_is_the_real_one() {
    assert_eq!(Map::<(u16, String), ()>::new("seats").key(&(14, "C".into())), b"seats/\x00\x0eC\x00\x00");
}

/// Bug 1781. This does not compile if the SDK links a crate that lets integers be compared with a type of its own.
#[test]
fn a_cell_can_compare_integers_without_naming_their_types() {
    assert!(7u64 == 7u32.into() && 7u64 == [3u64, 4].iter().sum() && 7u32 == "7".parse().unwrap());
}

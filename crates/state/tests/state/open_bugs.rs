//! Each test states what should hold, and is expected to fail while its bug is open.

use tess_disk::MemoryDisk;

use crate::model::{open, save};

#[test]
#[should_panic(expected = "bug 714")]
fn reads_of_deep_keys_keep_to_the_budget() {
    const BUDGET: usize = 1 << 20;
    let cache_bytes = |suffix: fn(usize) -> [u8; 32]| {
        let key = |prefix: u32, row| [&prefix.to_le_bytes()[..], &suffix(row)].concat();
        let disk = MemoryDisk::new();
        let mut state = open(&disk, 1 << 30).0;
        (0..400).for_each(|prefix| (0..256).for_each(|row| state.put(&key(prefix, row), &[0; 8])));
        state.commit(1).unwrap();
        save(&mut state, 1);
        drop(state);

        let mut state = open(&disk, BUDGET).0;
        for height in 1..1_000 {
            if height < 400 {
                assert!(state.at(height).get(&key(height as u32, 255)).unwrap().is_some());
            }
            state.commit(height + 1).unwrap();
            state.release(height);
        }
        state.cache_bytes()
    };

    assert!(cache_bytes(|row| [row as u8; 32]) <= BUDGET);
    let one_bit = |row| std::array::from_fn(|byte| if byte == row / 8 { 128u8 >> (row % 8) } else { 0 });
    assert!(cache_bytes(one_bit) <= BUDGET * 3 / 2, "bug 714");
}

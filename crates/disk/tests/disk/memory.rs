use std::collections::BTreeSet;
use std::io::ErrorKind;

use tess_disk::{Disk, MemoryDisk};

use crate::contents;

fn half_synced() -> MemoryDisk {
    let disk = MemoryDisk::new();
    let file = disk.open("file").unwrap();
    file.write_at(0, &[1; 700]).unwrap();
    file.sync().unwrap();
    file.write_at(700, &[2; 3000]).unwrap();
    disk
}

#[test]
fn a_power_cut_spares_what_was_synced_and_does_anything_to_the_rest() {
    let disk = half_synced();
    let after_cut = |seed| {
        let copy = disk.fork();
        copy.power_cut(seed);
        contents(&copy, "file")
    };
    let mut fates = BTreeSet::new();
    for seed in 0..100 {
        let bytes = after_cut(seed);
        assert_eq!(bytes, after_cut(seed));
        assert_eq!(bytes[..700], [1; 700]);
        fates.insert(match &bytes[700..] {
            [] => "dropped",
            rest if rest == [2; 3000] => "kept",
            rest if rest.iter().all(|&byte| byte == 2) => "cut short",
            _ => "holed",
        });
    }
    assert_eq!(fates.len(), 4, "{fates:?}");
    assert_eq!(disk.bytes_used(), 3700);
}

#[test]
fn an_open_file_outlives_its_name_but_not_a_power_cut() {
    let disk = half_synced();
    let file = disk.open("file").unwrap();
    disk.remove("file").unwrap();
    assert_eq!((file.size().unwrap(), disk.bytes_used()), (3700, 0));

    disk.power_cut(0);
    assert!(file.write_at(0, b"from beyond").is_err());
}

#[test]
fn damage_changes_exactly_one_byte() {
    let (whole, disk) = (contents(&half_synced(), "file"), half_synced());
    assert_eq!(disk.damage(5).as_deref(), Some("file"));
    assert_eq!(contents(&disk, "file").iter().zip(&whole).filter(|(a, b)| a != b).count(), 1);
    assert_eq!(MemoryDisk::new().damage(5), None);
}

#[test]
fn a_full_disk_can_be_read_and_repaired() {
    let disk = half_synced();
    let file = disk.open("file").unwrap();
    disk.fail_after(1);
    file.write_at(0, b"last").unwrap();
    assert_eq!(file.sync().unwrap_err().kind(), ErrorKind::StorageFull);
    assert!(contents(&disk, "file").starts_with(b"last"));

    disk.repair();
    file.sync().unwrap();
}

#[test]
fn a_write_past_the_capacity_fails_until_a_file_is_removed_and_closed() {
    let disk = MemoryDisk::new();
    let [a, b] = ["a", "b"].map(|name| disk.open(name).unwrap());
    disk.set_capacity(Some(10));
    a.write_at(0, &[1; 6]).unwrap();

    assert_eq!(b.write_at(0, &[2; 5]).unwrap_err().kind(), std::io::ErrorKind::StorageFull);
    a.write_at(2, &[3; 5]).unwrap();
    assert_eq!((disk.free_bytes().unwrap(), b.size().unwrap()), (Some(3), 0));
    disk.remove("a").unwrap();
    assert!(b.write_at(0, &[2; 5]).is_err());
    drop(a);
    b.write_at(0, &[2; 5]).unwrap();
}

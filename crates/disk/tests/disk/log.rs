use std::io::ErrorKind;
use std::sync::Arc;

use tess_disk::{Disk, Log, MemoryDisk, OpenError, RECORD_BYTES_MAX, Recovered};

use crate::contents;

const FIRST: &str = "log-000000000000";

fn open(disk: &MemoryDisk, segment_bytes: u64) -> (Log, Recovered) {
    let (log, recovered) = Log::open(Arc::new(disk.clone())).unwrap();
    (log.with_segment_bytes(segment_bytes), recovered)
}

fn recover(disk: &MemoryDisk) -> Recovered {
    open(disk, u64::MAX).1
}

fn disk_with(records: &[impl AsRef<[u8]>], segment_bytes: u64) -> MemoryDisk {
    let disk = MemoryDisk::new();
    let (mut log, _) = open(&disk, segment_bytes);
    for (height, record) in records.iter().enumerate() {
        log.append(height as u64, record.as_ref());
        log.sync().unwrap();
    }
    disk
}

fn segments(disk: &MemoryDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-")).collect()
}

fn numbered(count: u8) -> Vec<Vec<u8>> {
    (0..count).map(|number| vec![number; 20]).collect()
}

#[test]
fn records_of_every_size_come_back_in_order() {
    let records = [vec![], vec![1], vec![2; RECORD_BYTES_MAX], vec![3; RECORD_BYTES_MAX], vec![4; 100]];
    let disk = MemoryDisk::new();
    for record in &records {
        let (mut log, _) = Log::open(Arc::new(disk.clone())).unwrap();
        log.append(0, record);
        log.sync().unwrap();
    }
    assert!(recover(&disk).records == records);
    assert_eq!(segments(&disk), [FIRST, "log-000000000001"]);
}

#[test]
fn dying_at_any_step_again_and_again_loses_nothing_synced_and_never_looks_like_damage() {
    for seed in 0..500u64 {
        let disk = MemoryDisk::new();
        let (mut appended, mut synced) = (Vec::<Vec<u8>>::new(), 0);
        for life in 0..12 {
            let dice = *blake3::hash(&(seed * 100 + life).to_le_bytes()).as_bytes();
            disk.fail_after(u64::from(dice[0] % 16));
            if let Ok((log, recovered)) = Log::open(Arc::new(disk.clone())) {
                assert!(!recovered.damaged && recovered.records.len() >= synced, "seed {seed}, life {life}");
                appended.truncate(recovered.records.len());
                assert!(recovered.records == appended, "seed {seed}, life {life}");
                synced = appended.len();

                let mut log = log.with_segment_bytes(5000);
                for sizes in dice[2..].chunks(3) {
                    for &size in sizes {
                        appended.push(vec![life as u8 + size % 100; usize::from(size) * 4]);
                        log.append(0, appended.last().unwrap());
                    }
                    let Ok(()) = log.sync() else { break };
                    synced = appended.len();
                }
            }
            let only_the_process_died = dice[1] < 64;
            if !only_the_process_died {
                disk.power_cut(seed * 100 + life);
            }
        }
    }
}

#[test]
fn any_rotten_byte_costs_at_most_one_record_and_that_is_reported() {
    let records = numbered(8);
    let whole = disk_with(&records, 250);
    for name in whole.list().unwrap() {
        for (offset, byte) in contents(&whole, &name).into_iter().enumerate() {
            let disk = whole.fork();
            disk.open(&name).unwrap().write_at(offset as u64, &[byte ^ 0x10]).unwrap();

            let (mut log, recovered) = open(&disk, 250);
            let mut survivors = records.clone();
            survivors.retain(|record| recovered.records.iter().any(|kept| kept == record));
            assert!(recovered.records == survivors && survivors.len() >= 7, "{name} at {offset}");
            assert!(survivors.len() == 8 || recovered.damaged, "{name} at {offset}");

            log.append(8, b"after");
            log.sync().unwrap();
            survivors.push(b"after".to_vec());
            assert!(recover(&disk).records == survivors, "{name} at {offset}");
        }
    }
}

#[test]
fn an_old_segment_that_lost_its_end_is_damage_until_it_is_pruned() {
    let whole = disk_with(&numbered(8), 250);
    let seal_bytes = 33;
    for size in 0..contents(&whole, FIRST).len() as u64 - seal_bytes {
        let disk = whole.fork();
        disk.open(FIRST).unwrap().truncate(size).unwrap();
        let (mut log, recovered) = open(&disk, 250);
        assert!(recovered.damaged, "cut to {size}");

        // It held heights 0 to 3, but a log that has lost them can only assume the worst.
        for below in [3, 7] {
            log.prune(below).unwrap();
            assert!(recover(&disk).damaged, "cut to {size}, and pruned below {below}");
        }
        log.prune(8).unwrap();
        assert!(!recover(&disk).damaged);
    }
}

#[test]
fn a_record_cannot_smuggle_in_frames_of_its_own() {
    // The attacker knows the format and the offsets, and copies a log in which its record is real.
    let body_offset = 16 + 33;
    let wished_for = contents(&disk_with(&["decoy", "a forged vote"], u64::MAX), FIRST);
    let smuggler = &wished_for[body_offset..];
    let disk = disk_with(&[smuggler], u64::MAX);
    assert_eq!(recover(&disk).records, [smuggler]);

    disk.open(FIRST).unwrap().write_at(16, &[0; 33]).unwrap();
    assert!(recover(&disk).records.is_empty());
}

#[test]
fn pruning_drops_only_segments_that_are_wholly_below() {
    let disk = MemoryDisk::new();
    let (mut log, _) = open(&disk, 1);
    for heights in [[1, 2], [9, 3], [4, 4], [5, 4]] {
        heights.iter().for_each(|&height| log.append(height.into(), &[height]));
        log.sync().unwrap();
    }
    log.append(0, b"not yet synced");
    log.prune(5).unwrap();
    assert_eq!(recover(&disk).records.concat(), [9, 3, 5, 4]);

    open(&disk, 1).0.prune(6).unwrap();
    let recovered = recover(&disk);
    assert_eq!((recovered.records.concat(), recovered.damaged), (vec![9, 3], false));
}

#[test]
fn a_log_that_failed_stays_failed() {
    for operations in 0..4 {
        let disk = MemoryDisk::new();
        let (mut log, _) = open(&disk, 1000);
        disk.fail_after(operations);
        log.append(0, b"vote");
        assert_eq!(log.sync().unwrap_err().kind(), ErrorKind::StorageFull);

        disk.repair();
        assert_eq!(log.sync().unwrap_err().kind(), ErrorKind::StorageFull);
    }
}

#[test]
fn what_is_recovered_after_a_failed_sync_outlives_a_power_cut() {
    let disk = disk_with(&["first"], u64::MAX);
    let (mut log, _) = open(&disk, u64::MAX);
    log.append(1, b"batch");
    // The write succeeds, and the sync fails.
    disk.fail_after(1);
    log.sync().unwrap_err();
    disk.repair();

    let (mut log, Recovered { mut records, .. }) = open(&disk, u64::MAX);
    log.append(1, b"vote");
    log.sync().unwrap();
    disk.power_cut(0);

    records.push("vote".into());
    assert_eq!(recover(&disk).records, records);
}

#[test]
fn an_overlong_record_is_an_error() {
    let (mut log, _) = open(&MemoryDisk::new(), 1000);
    log.append(0, &vec![0; RECORD_BYTES_MAX + 1]);
    assert_eq!(log.sync().unwrap_err().kind(), ErrorKind::InvalidInput);
}

#[test]
fn a_log_from_a_later_release_is_refused_and_left_alone() {
    let disk = disk_with(&["vote"], 1000);
    let stated = b"TESS-LOG\x02\0\0\0";
    disk.open(FIRST).unwrap().write_at(0, &[stated, &blake3::hash(stated).as_bytes()[..4]].concat()).unwrap();
    let before = contents(&disk, FIRST);

    assert!(matches!(Log::open(Arc::new(disk.clone())), Err(OpenError::UnknownVersion { version: 2, .. })));
    assert_eq!(contents(&disk, FIRST), before);
}

#[test]
fn the_format_does_not_change_by_accident() {
    let bytes = contents(&disk_with(&[b"vote".as_slice(), b"\xf7\x9c\xd3\x8e"], 100), FIRST);
    assert_eq!(&blake3::hash(&bytes).to_hex()[..16], "521a34bc25288086");
}

/// Bug 201.
#[test]
fn a_log_with_a_bad_sector_opens_as_a_damaged_one() {
    let disk = disk_with(&vec![[7; 1000]; 100], u64::MAX);
    disk.make_unreadable(FIRST, 50_000);

    let (_, recovered) = Log::open(Arc::new(disk)).expect("a bad sector keeps the log from opening");

    assert!(recovered.damaged);
    assert_eq!((recovered.records.len(), recovered.unread.len()), (96, 1));
}

/// Bug 201. The end of the last segment would pass for a torn write.
#[test]
fn what_could_not_be_read_is_not_cut_off() {
    let records = Vec::from_iter((0..100).map(|number| vec![number; 1000]));
    for all_reads_fail in [false, true] {
        let disk = disk_with(&records, u64::MAX);
        let before = contents(&disk, FIRST);
        disk.make_unreadable(FIRST, before.len() as u64 - 1);
        disk.fail_reads(all_reads_fail);

        let (mut log, recovered) = open(&disk, u64::MAX);
        log.append(100, b"later");
        log.sync().unwrap();
        assert!(recovered.damaged && !recovered.unread[0].retry());
        disk.fail_reads(false);
        disk.make_readable();

        assert!(recovered.unread[0].retry());
        assert_eq!(contents(&disk, FIRST), before);
        assert_eq!(recover(&disk).records, [&records[..], &[b"later".into()]].concat());
    }
}

/// Bug 201.
#[test]
fn a_repaired_sector_is_not_reported_again_but_a_new_one_is() {
    let disk = disk_with(&vec![[7; 1000]; 100], u64::MAX);
    disk.make_unreadable(FIRST, 50_000);

    open(&disk, u64::MAX).0.mark_repaired().unwrap();

    let recovered = recover(&disk);
    assert_eq!((recovered.records.len(), recovered.unread.len()), (96, 0));
    disk.make_unreadable(FIRST, 10_000);
    assert_eq!(recover(&disk).unread.len(), 1);
}

/// Bug 201. More sectors fail than are tried, and they come and go.
#[test]
fn no_new_record_is_written_to_sectors_that_count_as_repaired() {
    let disk = disk_with(&vec![[7; 1000]; 100], u64::MAX);
    let before = contents(&disk, FIRST);
    disk.fail_reads(true);
    open(&disk, u64::MAX).0.mark_repaired().unwrap();
    assert!(recover(&disk).unread.is_empty());
    disk.fail_reads(false);

    let (mut log, recovered) = open(&disk, u64::MAX);
    log.append(100, b"later");
    log.sync().unwrap();

    assert_eq!((recovered.records.len(), contents(&disk, FIRST)), (100, before));
    log.prune(100).unwrap();
    assert_eq!(disk.list().unwrap(), ["has-voted-000000000001", "log-000000000001"]);
}

/// Bug 201. An upgrade removes the log, and segments are then numbered from 0 again.
#[test]
fn a_new_segment_does_not_inherit_the_repairs_of_one_with_its_name() {
    let disk = disk_with(&["old"], u64::MAX);
    disk.make_unreadable(FIRST, 20);
    open(&disk, u64::MAX).0.mark_repaired().unwrap();
    Log::remove(&disk).unwrap();
    let (mut log, _) = open(&disk, u64::MAX);
    log.append(1, b"new");
    log.sync().unwrap();

    disk.make_unreadable(FIRST, 20);

    assert_eq!(recover(&disk).unread.len(), 1);
}

/// Bug 705.
#[test]
fn any_segments_that_are_removed_or_emptied_are_missed_until_they_are_back_or_forgotten() {
    let whole = disk_with(&numbered(4), 1);
    for (lost, is_emptied) in (1..16u8).flat_map(|lost| [(lost, false), (lost, true)]) {
        let disk = whole.fork();
        let names = Vec::from_iter((0..).zip(segments(&whole)).filter(|(index, _)| lost >> index & 1 == 1));
        for (_, name) in &names {
            if is_emptied { disk.open(name).unwrap().truncate(0) } else { disk.remove(name) }.unwrap();
        }
        let before = (lost.ilog2() + 1 - lost.count_ones()) as usize;

        let (mut log, recovered) = open(&disk, 1);
        log.append(4, &[4; 20]);
        log.sync().unwrap();

        assert_eq!([recovered.missing_after, recover(&disk).missing_after], [Some(before); 2], "{lost:b}");
        let mended = disk.fork();
        for (_, name) in &names {
            mended.open(name).unwrap().write_at(0, &contents(&whole, name)).unwrap();
        }
        let Recovered { records, missing_after, .. } = recover(&mended);
        assert!(records == numbered(5) && missing_after.is_none(), "{lost:b}");
        log.forget_missing().unwrap();
        assert_eq!(recover(&disk).missing_after, None, "{lost:b}");
    }
}

/// Bug 705.
#[test]
fn a_power_cut_at_any_step_leaves_no_segment_missing_and_none_with_a_synced_record_unmarked() {
    for (steps, seed) in (0..40).flat_map(|steps| (0..4).map(move |seed| (steps, seed))) {
        let disk = MemoryDisk::new();
        let (mut log, _) = open(&disk, 1);
        disk.fail_after(steps);
        let synced = (0..6).take_while(|height| {
            log.append(*height, b"vote");
            log.sync().and_then(|()| log.prune(*height)).is_ok()
        });
        let newest = synced.last().map(|segment| format!("has-voted-{segment:012}"));
        disk.power_cut(seed);
        disk.repair();

        let marks =
            Vec::from_iter(disk.list().unwrap().into_iter().filter(|it| it.starts_with("has-voted-")));
        assert!(marks.last() >= newest.as_ref(), "{steps}");
        assert_eq!(recover(&disk).missing_after, None, "{steps}");
        if !recover(&disk).records.is_empty() {
            segments(&disk).iter().for_each(|name| disk.remove(name).unwrap());
            assert_eq!(recover(&disk).missing_after, Some(0), "{steps}");
        }
    }
}

use tess_disk::MemoryDisk;
use tess_protocol::EpochEnd;

use super::*;
use crate::Joining;

const OLDER: u16 = PROTOCOL_VERSION - 1;
const LOG: &str = "log-000000000000";

fn block(version: u16, end: EpochEnd) -> Block {
    Block { height: Height(9), time: Time(100), version, end, ..Block::default() }
}

/// Claims a disk that has these files beside a checkpoint, with a crash at each step in turn.
fn assert_claimed_as(files: &[&str], checkpointed: &Block, expected: Option<Joining>) {
    for steps in 0.. {
        let disk = MemoryDisk::new();
        files.iter().chain(&["state-manifest-0"]).for_each(|name| drop(disk.open(name).unwrap()));
        let claim = || DiskVersion::read(&disk)?.claim(&disk, checkpointed, None, Time(200));
        disk.fail_after(steps);
        let is_done = claim().is_ok();
        disk.repair();
        claim().unwrap();
        assert_eq!(Joining::find(&disk).unwrap(), expected, "{files:?}, cut after {steps} steps");
        assert!(!disk.list().unwrap().iter().any(|name| name == UPGRADING || name == LOG));
        if is_done {
            return;
        }
    }
}

/// Bug 1242.
#[test]
fn a_restore_by_an_older_release_is_known_without_its_mark() {
    let (older, handed) = (format!("{VERSION_PREFIX}{OLDER}"), handed_to(PROTOCOL_VERSION));
    let [old, new] = [OLDER, PROTOCOL_VERSION].map(|version| block(version, EpochEnd::NotReached));
    for backup in [&old, &new] {
        assert_claimed_as(&[], backup, Some(Joining::Restored));
        assert_claimed_as(&[&older, &handed], backup, Some(Joining::Restored));
    }
    assert_claimed_as(&[&older, &handed, LOG], &new, Some(Joining::Restored));
}

/// Bugs 1240 and 1111.
#[test]
fn marks_that_an_older_release_ignored_end_once_it_has_reached_its_last_block() {
    let (older, handed) = (format!("{VERSION_PREFIX}{OLDER}"), handed_to(PROTOCOL_VERSION));
    let [plain, last] = [EpochEnd::NotReached, EpochEnd::AfterLast].map(|end| block(OLDER, end));
    for marks in [&[][..], &[RESTORED], &[PERMITTED]] {
        assert_claimed_as(&[&[&older, "stop-at-100", LOG], marks].concat(), &plain, None);
        assert_claimed_as(&[&[&older, &handed, LOG], marks].concat(), &last, None);
    }
    assert_claimed_as(&[&older, RESTORED], &plain, Some(Joining::Restored));
    assert_claimed_as(&[&older, &handed, LOG, RESTORED], &plain, Some(Joining::Restored));
}

/// A disk with a log that names this writer, and with the marks of these versions.
fn disk_of(writer: u16, marks: &[u16]) -> MemoryDisk {
    let disk = MemoryDisk::new();
    let mut log = Log::open(std::sync::Arc::new(disk.clone())).unwrap().0.with_writer(writer);
    log.append(1, b"vote");
    log.sync().unwrap();
    marks.iter().for_each(|version| drop(disk.open(&format!("{VERSION_PREFIX}{version}")).unwrap()));
    disk
}

/// Bug 715.
#[test]
fn a_lost_or_stray_mark_of_the_version_is_put_right_from_the_log() {
    let ours = PROTOCOL_VERSION;
    for marks in [&[][..], &[OLDER, ours], &[ours, ours + 1], &[OLDER], &[ours + 1]] {
        let disk = disk_of(ours, marks);
        disk.open("stop-at-01").unwrap();

        let found = DiskVersion::read(&disk).unwrap();
        found.claim(&disk, &block(ours, EpochEnd::NotReached), None, Time(200)).unwrap();

        assert_eq!(
            disk.list().unwrap(),
            ["has-voted-000000000000", LOG, &format!("protocol-{ours}"), "stop-at-01"]
        );
    }
}

/// Bug 715.
#[test]
fn no_lost_or_stray_mark_lets_a_release_run_the_log_of_another() {
    let (ours, next) = (PROTOCOL_VERSION, PROTOCOL_VERSION + 1);
    let read = |writer, marks: &[u16]| DiskVersion::read(&disk_of(writer, marks));

    assert!(matches!(read(0, &[]), Err(UpgradeError::NotStopped(_))));
    assert!(matches!(read(0, &[13, ours]), Err(UpgradeError::NotStopped(13))));
    assert!(matches!(read(0, &[ours]), Err(UpgradeError::NotStopped(_))));
    assert!(matches!(read(OLDER, &[ours]), Err(UpgradeError::NotStopped(_))));
    assert!(matches!(read(next, &[ours]), Err(UpgradeError::Downgrade(_))));
    assert!(matches!(read(next, &[]), Err(UpgradeError::Downgrade(_))));
    assert!(matches!(read(next, &[ours, next]), Err(UpgradeError::Downgrade(_))));
}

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

//! Rule `disk.space`: a store that is rewritten faster than it is cleaned, on a disk with little room.

use fastrand::Rng;
use tess_disk::MemoryDisk;
use tess_state::{Checkpoint, Cleaning, Error, Progress};

use crate::model::*;
use crate::old_format::{has_old_segment, old_store};

const MIB: u64 = 1 << 20;

fn write(state: &mut Keeper, mut part: Checkpoint) {
    while let Progress::More(next) = state.checkpointed(part.write().expect("the disk has room")).unwrap() {
        part = next;
    }
}

/// Commits and saves a version as a node does whose cleaner is slow: that gets two steps, and more only while execution waits.
fn block(state: &mut Keeper, version: u64) -> Option<Error> {
    state.commit(version).unwrap();
    state.release(version - 1);
    let (part, mut trouble) = (begin_saving(state, version), None);
    write(state, part);
    for steps in 1.. {
        let Some(step) = state.next_cleaning() else { break };
        let (is_waited_for, cleaned) = (state.is_outrun(), step.run());
        trouble = trouble.or(cleaned.trouble().cloned());
        state.cleaned(cleaned);
        if state.needs_replaced_room() {
            state.release_files().unwrap().into_iter().for_each(|part| write(state, part));
        }
        if steps >= 2 && !is_waited_for {
            break;
        }
    }
    trouble
}

#[test]
fn garbage_does_not_fill_a_disk_that_has_room_for_the_state_and_half_as_much_again() {
    let (rng, disk) = (&mut Rng::with_seed(0), MemoryDisk::new());
    let (mut model, mut state) = (rows(100_000, rng), open(&disk, 8 << 20).0);
    rewrite(&mut state, &mut model, rng, 1);
    block(&mut state, 1);
    disk.set_capacity(Some(disk.bytes_used() * 3 / 2));

    for version in 2..60 {
        rewrite(&mut state, &mut model, rng, 100);
        assert!(block(&mut state, version).is_none());
    }

    assert_holds(&mut open(&disk, 0).0, 59, &model);
}

#[test]
fn execution_does_not_wait_for_good_on_a_disk_that_no_cleaning_can_relieve() {
    let (rng, disk) = (&mut Rng::with_seed(1), MemoryDisk::new());
    let (mut model, mut state) = (rows(20_000, rng), open(&disk, 8 << 20).0);
    for version in 1..5 {
        rewrite(&mut state, &mut model, rng, if version == 1 { 1 } else { 10 });
        block(&mut state, version);
    }
    disk.set_capacity(Some(disk.bytes_used() + (8 << 10)));

    block(&mut state, 5);

    assert!(state.next_cleaning().is_none() && !state.is_outrun());
}

/// Bug 4038. The node restarts halfway, with garbage on its disk.
#[test]
fn a_conversion_that_has_the_room_which_it_asks_for_is_not_paused_by_garbage() {
    let rng = &mut Rng::with_seed(2);
    let mut model = rows(60_000, rng);
    let disk = old_store(&model, 0);
    let mut state = open(&disk, 8 << 20).0;
    disk.set_capacity(Some(disk.bytes_used() * 9 / 4 + 65 * MIB));

    let last = (1..60).find(|version| {
        if *version == 8 {
            state = open(&disk, 8 << 20).0;
        }
        rewrite(&mut state, &mut model, rng, 10);
        let trouble = block(&mut state, *version);
        assert!(trouble.is_none(), "{trouble:?}");
        !has_old_segment(&disk)
    });

    assert_holds(&mut open(&disk, 0).0, last.unwrap(), &model);
}

/// Bug 4085.
#[test]
fn a_conversion_asks_for_no_room_for_rows_that_have_been_deleted() {
    let mut model = rows(20_000, &mut Rng::with_seed(3));
    let disk = old_store(&model, 0);
    let mut state = open(&disk, 8 << 20).0;
    disk.set_capacity(Some(disk.bytes_used() * 3 / 2 + 64 * MIB));
    assert!(matches!(block(&mut state, 1), Some(Error::NoRoomToConvert { .. })));

    model.split_off(&vec![32]).keys().for_each(|key| state.delete(key));

    let last = (2..1_100).find(|version| block(&mut state, *version).is_none() && !has_old_segment(&disk));
    assert_holds(&mut open(&disk, 0).0, last.unwrap(), &model);
}

/// Bug 4460. The log takes some of the room at first, and blocks that wait for the cleaner are few.
#[test]
fn a_conversion_that_has_paused_goes_on_once_blocks_have_rewritten_much_of_the_state() {
    let rng = &mut Rng::with_seed(6);
    let mut model = rows(20_000, rng);
    let disk = old_store(&model, 0);
    let mut state = open(&disk, 8 << 20).0;
    disk.set_capacity(Some(disk.bytes_used() * 2 + 64 * MIB));
    assert!(matches!(block(&mut state, 1), Some(Error::NoRoomToConvert { .. })));
    disk.set_capacity(Some(disk.bytes_used() * 3 + 64 * MIB));

    let last = (2..30).find(|version| {
        rewrite(&mut state, &mut model, rng, 100);
        block(&mut state, *version);
        !has_old_segment(&disk)
    });

    assert_holds(&mut open(&disk, 0).0, last.unwrap(), &model);
}

/// Bug 4035.
#[test]
fn old_versions_get_only_a_part_of_a_small_disk() {
    let (rng, disk) = (&mut Rng::with_seed(4), MemoryDisk::new());
    let (mut model, mut state) = (rows(20_000, rng), open(&disk, 64 << 20).0);
    rewrite(&mut state, &mut model, rng, 1);
    block(&mut state, 1);
    disk.set_capacity(Some(disk.bytes_used() * 8));

    let mut held = Vec::new();
    for version in 2..30 {
        held.push(state.at(version - 1));
        rewrite(&mut state, &mut model, rng, 1);
        block(&mut state, version);
        while state.version_table().is_short_of_disk() {
            held.remove(0);
        }
    }

    assert!((1..4).contains(&held.len()), "{}", held.len());
}

/// Rewrites 50 MB of large rows, a fifteenth in each block, on a disk of `disk_percent` of their size. As in a node, a checkpoint
/// begins when memory calls for one, and blocks go on beside it and the cleaner until the store says to wait.
/// A node that `overdraws` goes on even then (`flow.overdraft`), as it does if each write takes 2 s.
fn rewrite_large_rows(disk_percent: u64, overdraws: bool) {
    let (rng, disk) = (&mut Rng::with_seed(5), MemoryDisk::new());
    let row = |index: u32| (index.reverse_bits().to_be_bytes().to_vec(), vec![0; 30_000]);
    let (mut model, mut state) = ((0..1_666).map(row).collect::<Model>(), open(&disk, 16 << 20).0);
    state.set_write_buffer(4 << 20);
    rewrite(&mut state, &mut model, rng, 1);
    block(&mut state, 1);
    disk.set_capacity(Some(disk.bytes_used() * disk_percent / 100));

    let (mut version, mut part, mut step) = (1, None::<Checkpoint>, None::<Cleaning>);
    while version < 100 {
        if !state.is_outrun() || (overdraws && state.can_overdraw()) {
            version += 1;
            rewrite(&mut state, &mut model, rng, 15);
            state.commit(version).unwrap();
            state.release(version - 1);
        }
        if let Some(written) = part.take().map(|part| part.write().expect("the disk has room"))
            && let Progress::More(next) = state.checkpointed(written).unwrap()
        {
            part = Some(next);
        }
        step.into_iter().for_each(|step| state.cleaned(step.run()));
        if state.wants_checkpoint() {
            part = Some(begin_saving(&mut state, version));
        } else if part.is_none() && state.needs_replaced_room() {
            part = state.release_files().unwrap();
        }
        step = state.next_cleaning();
    }
}

#[test]
fn large_writes_do_not_fill_a_disk_of_over_twice_the_state() {
    rewrite_large_rows(220, false);
}

/// Bug 4460.
#[test]
fn large_writes_do_not_fill_a_disk_that_has_room_for_the_state_and_a_checkpoint() {
    rewrite_large_rows(170, false);
}

/// Bug 4460.
#[test]
fn an_overdraft_does_not_fill_a_disk_of_over_twice_the_state() {
    rewrite_large_rows(220, true);
}

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use tess_disk::{Disk, File, MemoryDisk};
use tess_rogue::FrailDisk;

fn contents(file: &dyn File) -> Vec<u8> {
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

fn frail_over_real(fail_syncs: bool) -> (Arc<dyn File>, Arc<dyn File>) {
    let real = Arc::new(MemoryDisk::new());
    let frail = FrailDisk::new(real.clone(), Arc::new(AtomicBool::new(fail_syncs)));
    (frail.open("file").unwrap(), real.open("file").unwrap())
}

#[test]
fn it_reads_like_any_disk_and_a_sync_makes_the_real_file_match() {
    fastrand::seed(1);
    let ((frail, real), mut model) = (frail_over_real(false), Vec::new());

    for _ in 0..5_000 {
        let (at, length) = (fastrand::usize(..200), fastrand::usize(1..50));
        match fastrand::u8(..10) {
            0 => {
                frail.sync().unwrap();
                assert_eq!(contents(&*real), model);
            }
            1 => {
                frail.truncate(at as u64).unwrap();
                model.resize(at, 0);
            }
            _ => {
                let bytes = vec![fastrand::u8(1..); length];
                frail.write_at(at as u64, &bytes).unwrap();
                model.resize(model.len().max(at + length), 0);
                model[at..at + length].copy_from_slice(&bytes);
            }
        }
        let mut part = vec![0; length];
        let read = frail.read_at(at as u64, &mut part).ok().map(|()| &part[..]);
        assert_eq!((read, &contents(&*frail)), (model.get(at..at + length), &model));
    }
}

#[test]
fn most_unsynced_writes_never_reach_the_real_file_and_some_arrive_torn() {
    fastrand::seed(2);
    let survivor = |_| {
        let (frail, real) = frail_over_real(false);
        frail.write_at(0, &[1; 100]).unwrap();
        real.size().unwrap()
    };

    let survivors: Vec<u64> = (0..100).map(survivor).collect();

    assert!(survivors.iter().filter(|&&size| size == 0).count() > 50);
    assert!(survivors.iter().any(|size| (1..100).contains(size)));
}

#[test]
fn syncs_can_be_made_to_fail() {
    assert!(frail_over_real(true).0.sync().is_err());
}

use std::io::ErrorKind;
use std::sync::Arc;

use tess_disk::{Deferred, Disk, File, MemoryDisk, ReadAt, RealFile, read_many};

const FILE_BYTES: usize = (1 << 20) + 77;

fn bytes_of(file: usize) -> Vec<u8> {
    (0..FILE_BYTES).map(|at| (at + at / 251 + file) as u8).collect()
}

/// Two real files that are out of the page cache, and a simulated one. The usual temporary folder may be in memory.
fn files() -> [Arc<dyn File>; 3] {
    let real = || Arc::new(RealFile::from(tempfile::tempfile_in(env!("CARGO_MANIFEST_DIR")).unwrap()));
    let files: [Arc<dyn File>; 3] = [real(), real(), MemoryDisk::new().open("a").unwrap()];
    for (number, file) in files.iter().enumerate() {
        file.write_at(0, &bytes_of(number)).unwrap();
        file.settle().unwrap();
    }
    files
}

#[test]
fn each_read_of_a_batch_ends_as_it_would_alone() {
    let (files, contents) = (files(), [0, 1, 2].map(bytes_of));
    // More than a ring holds. Some are empty, and some end or begin past the end of their file.
    let places = (0..1_000).map(|n| (n % 3, n as u64 * 7_919 % 1_060_000, n * 37 % 20_000));
    let places = Vec::from_iter(places.chain([(0, u64::MAX, 1), (1, FILE_BYTES as u64 - 1, 2)]));
    let mut buffers = Vec::from_iter(places.iter().map(|(_, _, length)| vec![0; *length]));
    let each = places.iter().zip(&mut buffers);
    let mut reads = Vec::from_iter(each.map(|(it, buffer)| ReadAt::new(&*files[it.0], it.1, buffer)));

    read_many(&mut reads);

    for (read, (file, offset, length)) in reads.iter().zip(places) {
        let expected = contents[file].get(offset as usize..).and_then(|rest| rest.get(..length));
        assert_eq!(read.result.is_ok().then_some(&*read.buffer), expected, "{file} at {offset}");
    }
    assert!(reads.iter().filter(|read| read.result.is_err()).count() > 10);
}

#[test]
fn a_batch_reads_what_is_not_synced_yet_beside_what_is_only_on_the_disk() {
    let ([file, ..], mut expected) = (files(), bytes_of(0));
    file.write_at(8_192, &[9; 4_096]).unwrap();
    expected[8_192..][..4_096].fill(9);
    let (offsets, mut buffers) = ([9_000, 7_500, 12_000, FILE_BYTES - 1_000], [[0; 1_000]; 4]);
    let each = offsets.iter().zip(&mut buffers);
    let mut reads = Vec::from_iter(each.map(|(offset, buffer)| ReadAt::new(&*file, *offset as u64, buffer)));

    read_many(&mut reads);

    assert!(
        reads
            .iter()
            .all(|read| read.result.is_ok() && *read.buffer == expected[read.offset as usize..][..1_000])
    );
}

#[test]
fn a_deferred_read_succeeds_once_it_is_fetched_and_only_for_its_task_and_file() {
    let (files, tasks, mut buffer) = (files(), [Deferred::default(), Deferred::default()], [0; 100]);
    let kind = |task: usize, file: usize, offset, buffer: &mut [u8]| {
        tasks[task].read_at(&files[file], offset, buffer).map_err(|error| error.kind())
    };
    for (task, file, offset) in [(0, 0, 500), (0, 0, 500), (1, 2, 9), (1, 1, FILE_BYTES as u64 - 1)] {
        assert_eq!(kind(task, file, offset, &mut buffer), Err(ErrorKind::WouldBlock));
    }

    Deferred::fetch(&tasks);

    assert_eq!(kind(0, 0, 510, &mut buffer[..90]), Ok(()));
    assert_eq!(buffer[..90], bytes_of(0)[510..600]);
    assert_eq!((kind(1, 2, 9, &mut buffer), &buffer[..]), (Ok(()), &bytes_of(2)[9..109]));
    assert_eq!(kind(1, 1, FILE_BYTES as u64 - 1, &mut buffer), Err(ErrorKind::UnexpectedEof));
    for (task, file, offset) in [(1, 0, 500), (0, 1, 500), (0, 0, 501)] {
        assert_eq!(kind(task, file, offset, &mut buffer), Err(ErrorKind::WouldBlock));
    }
    tasks[0].stop_deferring();
    assert_eq!((kind(0, 0, 501, &mut buffer), &buffer[..]), (Ok(()), &bytes_of(0)[501..601]));
}

//! What a cold read of 1,600 bytes costs, by each way of making many. See journal/batched-reads.md.
//!
//!     cargo bench --workspace --bench reads

use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::time::Instant;
use std::{fs, io, thread};

use rustix::fs::OFlags;
use tess_disk::{File, ReadAt, read_many};

const FILE_BYTES: u64 = 1 << 30;
const READS: usize = 16_384;
const RECORD_BYTES: usize = 1_600;
const SECTOR_BYTES: usize = 512;
const BATCH: usize = 128;

fn main() -> io::Result<()> {
    let file = tempfile::tempfile_in(env!("CARGO_MANIFEST_DIR"))?;
    let mut bytes = vec![0; 1 << 20];
    fastrand::fill(&mut bytes);
    (0..FILE_BYTES).step_by(bytes.len()).try_for_each(|offset| file.write_at(offset, &bytes))?;
    file.expect_random_reads();
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let direct = fs::File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path)?;
    let in_turn = |offsets: &[u64]| {
        offsets.iter().for_each(|offset| file.read_at(*offset, &mut [0; RECORD_BYTES]).unwrap())
    };

    println!("way                      reads/s  CPU µs  bytes");
    for _ in 0..3 {
        measure("in turn", &file, in_turn)?;
        measure("32 threads", &file, |offsets| {
            thread::scope(|scope| {
                offsets.chunks(READS / 32).for_each(|part| _ = scope.spawn(|| in_turn(part)))
            })
        })?;
        measure("announced, then in turn", &file, |offsets| {
            for batch in offsets.chunks(BATCH) {
                batch.iter().for_each(|offset| file.prefetch(*offset, RECORD_BYTES as u64));
                in_turn(batch);
            }
        })?;
        measure("io_uring", &file, |offsets| in_batches(&file, offsets, 1))?;
        measure("io_uring, direct", &file, |offsets| in_batches(&direct, offsets, SECTOR_BYTES))?;
    }
    Ok(())
}

fn in_batches(file: &fs::File, offsets: &[u64], alignment: usize) {
    let mut memory = vec![0; (BATCH + 1) << 12];
    let start = memory.as_ptr().align_offset(1 << 12);
    for batch in offsets.chunks(BATCH) {
        let reads = batch.iter().zip(memory[start..].chunks_mut(1 << 12)).map(|(offset, buffer)| {
            let before = *offset as usize % alignment;
            ReadAt::new(
                file,
                offset - before as u64,
                &mut buffer[..(before + RECORD_BYTES).next_multiple_of(alignment)],
            )
        });
        let mut reads = Vec::from_iter(reads);
        read_many(&mut reads);
        assert!(reads.iter().all(|read| read.result.is_ok()));
    }
}

/// The CPU time includes that of dropping the pages from the cache again, and not that of interrupts on other cores.
fn measure(way: &str, file: &fs::File, read: impl FnOnce(&[u64])) -> io::Result<()> {
    let offsets = Vec::from_iter((0..READS).map(|_| fastrand::u64(..FILE_BYTES - (1 << 12))));
    file.settle()?;
    let (before, began) = (usage()?, Instant::now());
    read(&offsets);
    let rate = READS as f64 / began.elapsed().as_secs_f64();
    file.shelve();
    let after = usage()?;
    let [cpu_us, bytes] = [0, 1].map(|index| (after[index] - before[index]) / READS as f64);
    println!("{way:24} {rate:7.0} {cpu_us:7.1} {bytes:6.0}");
    Ok(())
}

/// The process's microseconds of CPU, and the bytes that it has read from devices.
fn usage() -> io::Result<[f64; 2]> {
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let counts = fs::read_to_string("/proc/self/io")?;
    let bytes = counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok());
    Ok([cpu.tv_sec as f64 * 1e6 + cpu.tv_nsec as f64 / 1e3, bytes.unwrap_or(f64::NAN)])
}

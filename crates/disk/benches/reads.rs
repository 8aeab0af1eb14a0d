//! What a cold read of 1,600 bytes costs, by each way of making many. See journal/batched-reads.md.
//!
//!     cargo bench --workspace --bench reads

use std::time::Instant;
use std::{fs, io, thread};

use tess_disk::{File, ReadAt, RealFile, read_many};

const FILE_BYTES: u64 = 1 << 30;
const READS: usize = 16_384;
const RECORD_BYTES: usize = 1_600;
const BATCH: usize = 128;

fn main() -> io::Result<()> {
    let file = RealFile::from(tempfile::tempfile_in(env!("CARGO_MANIFEST_DIR"))?);
    let mut bytes = vec![0; 1 << 20];
    fastrand::fill(&mut bytes);
    (0..FILE_BYTES).step_by(bytes.len()).try_for_each(|offset| file.write_at(offset, &bytes))?;
    file.expect_random_reads();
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
        measure("read_many", &file, |offsets| in_batches(&file, offsets))?;
    }
    Ok(())
}

fn in_batches(file: &RealFile, offsets: &[u64]) {
    let mut buffers = vec![[0; RECORD_BYTES]; BATCH];
    for batch in offsets.chunks(BATCH) {
        let mut reads =
            Vec::from_iter(batch.iter().zip(&mut buffers).map(|(at, buffer)| ReadAt::new(file, *at, buffer)));
        read_many(&mut reads);
        assert!(reads.iter().all(|read| read.result.is_ok()));
    }
}

/// The CPU time includes that of dropping the pages from the cache again, and not that of interrupts on other cores.
fn measure(way: &str, file: &RealFile, read: impl FnOnce(&[u64])) -> io::Result<()> {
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

//! Finding an address in a segment that the cleaner has written.
//!
//! Such a segment has the live *runs* of a range of addresses, end to end. Its *directory* lists each run's address and offset.
//! That is written both before and after the runs, with a CRC, since all of them are lost without it.

use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tess_disk::File;

use super::place::Address;

const RUN_BYTES: usize = size_of::<Address>() + size_of::<u32>();
const CHECKSUM_BYTES: usize = 4;

pub(super) struct Directory {
    addresses: Box<[Address]>,
    /// In the file. There is one more, for the end of the last run.
    offsets: Box<[u32]>,
    /// A scrub has found a copy damaged, so the next round of cleaning should write the segment again.
    pub(super) is_damaged: AtomicBool,
}

/// What one copy takes.
fn copy_bytes(runs: usize) -> usize {
    runs * RUN_BYTES + size_of::<u32>() + CHECKSUM_BYTES
}

impl Directory {
    /// The runs are in order, and have less than 4 GiB together.
    pub(super) fn new(runs: &[Range<Address>]) -> Self {
        let mut offsets = vec![copy_bytes(runs.len()) as u64];
        runs.iter().for_each(|run| offsets.push(offsets[offsets.len() - 1] + run.end - run.start));
        let offsets = offsets.into_iter().map(|offset| offset.try_into().expect("segments are small enough"));
        Self {
            addresses: runs.iter().map(|run| run.start).collect(),
            offsets: offsets.collect(),
            is_damaged: false.into(),
        }
    }

    pub(super) fn runs(&self) -> u32 {
        self.addresses.len() as u32
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.addresses.len() * RUN_BYTES
    }

    /// Where the two copies are.
    pub(super) fn copies(&self) -> [u64; 2] {
        [0, self.offsets[self.addresses.len()].into()]
    }

    /// The offset of these bytes, if the segment has them all.
    pub(super) fn find(&self, address: Address, length: u64) -> Option<u64> {
        let run = self.addresses.partition_point(|start| *start <= address).checked_sub(1)?;
        let offset = u64::from(self.offsets[run]) + address.checked_sub(self.addresses[run])?;
        (offset + length <= self.offsets[run + 1].into()).then_some(offset)
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(copy_bytes(self.addresses.len()));
        self.addresses.iter().for_each(|address| bytes.extend(address.to_le_bytes()));
        self.offsets.iter().for_each(|offset| bytes.extend(offset.to_le_bytes()));
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    /// Compares both copies with this one.
    pub(super) fn scrub(&self, file: &dyn File) {
        let (sound, mut copy) = (self.encode(), vec![0; copy_bytes(self.addresses.len())]);
        if !self.copies().iter().all(|start| file.read_at(*start, &mut copy).is_ok() && copy == sound) {
            self.is_damaged.store(true, Relaxed);
        }
    }

    /// Takes the first sound copy in a file of so many bytes. If there is none, it returns the range of one that could not be
    /// read, unless both are garbled.
    pub(super) fn read(
        file: &dyn File,
        bytes: u64,
        runs: u32,
    ) -> Result<Self, Option<(Range<u64>, io::Error)>> {
        let (length, mut unread) = (copy_bytes(runs as usize) as u64, None);
        let second = bytes.checked_sub(length).ok_or(None)?;
        let mut copy = vec![0; length as usize];
        for start in [0, second] {
            match file.read_at(start, &mut copy) {
                Err(error) => unread = Some((start..start + length, error)),
                Ok(()) if let Some(directory) = Self::decode(&copy, runs as usize) => return Ok(directory),
                Ok(()) => {}
            }
        }
        Err(unread)
    }

    fn decode(copy: &[u8], runs: usize) -> Option<Self> {
        let (content, checksum) = copy.split_last_chunk()?;
        let (addresses, offsets) = content.split_at(runs * size_of::<Address>());
        (crc32fast::hash(content).to_le_bytes() == *checksum).then(|| Self {
            addresses: addresses.as_chunks().0.iter().copied().map(Address::from_le_bytes).collect(),
            offsets: offsets.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect(),
            is_damaged: false.into(),
        })
    }
}

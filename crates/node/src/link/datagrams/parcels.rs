//! A *parcel* is all the messages that are due at one time. It is cut into chunks that each fit a datagram, and followed by parity.
//!
//! Chunk i is in group i mod the number of groups, and each group has one more chunk, which is the XOR of the others. So one loss in each
//! group is repaired without a round trip, and so is a short run of losses.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};

/// With its head and its tag, a chunk fits the 1,280 bytes that every IPv6 path carries.
pub(super) const CHUNK_BYTES: usize = 1_192;
/// A batch of calls fits twice.
pub(super) const PARCEL_BYTES_MAX: usize = 512 << 10;
const GROUP_CHUNKS_MAX: usize = 16;
/// A parcel is given up once so many later ones have begun to arrive.
const PARCELS_MAX: usize = 8;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Chunk {
    /// The groups' parities are numbered on from the last chunk of data.
    pub(super) index: u16,
    parcel_bytes: u32,
    bytes: Vec<u8>,
}

/// How many chunks of data a parcel has, and how many groups.
fn shape(parcel_bytes: usize) -> (usize, usize) {
    let chunks = parcel_bytes.div_ceil(CHUNK_BYTES);
    (chunks, chunks.div_ceil(GROUP_CHUNKS_MAX))
}

fn xor(sum: &mut Vec<u8>, chunk: &[u8]) {
    sum.resize(sum.len().max(chunk.len()), 0);
    sum.iter_mut().zip(chunk).for_each(|(sum, byte)| *sum ^= byte);
}

pub(super) fn cut(parcel: &[u8]) -> impl Iterator<Item = Chunk> {
    let (_, groups) = shape(parcel.len());
    let mut parities = vec![Vec::new(); groups];
    parcel
        .chunks(CHUNK_BYTES)
        .enumerate()
        .for_each(|(index, chunk)| xor(&mut parities[index % groups], chunk));
    let chunks = parcel.chunks(CHUNK_BYTES).map(Vec::from).chain(parities);
    chunks.zip(0..).map(|(bytes, index)| Chunk { index, parcel_bytes: parcel.len() as u32, bytes })
}

/// Puts parcels together again, each at most once, from chunks that may be lost, repeated or out of order.
#[derive(Default)]
pub(super) struct Assembler {
    /// The latest parcels by their numbers, with the chunks that have come. A whole one has `None`.
    parcels: BTreeMap<u64, Option<BTreeMap<usize, Vec<u8>>>>,
}

impl Assembler {
    /// Returns the parcel if this chunk completes it. Fails if no honest sender could have made the chunk.
    pub(super) fn add(&mut self, number: u64, chunk: Chunk) -> Result<Option<Vec<u8>>> {
        let (index, parcel_bytes) = (usize::from(chunk.index), chunk.parcel_bytes as usize);
        let (count, groups) = shape(parcel_bytes);
        ensure!(
            parcel_bytes <= PARCEL_BYTES_MAX && index < count + groups && chunk.bytes.len() <= CHUNK_BYTES,
            "it sent a datagram that is part of no parcel"
        );
        self.parcels.entry(number).or_insert_with(|| Some(BTreeMap::new()));
        if self.parcels.len() > PARCELS_MAX {
            self.parcels.pop_first();
        }
        let Some(place @ Some(_)) = self.parcels.get_mut(&number) else { return Ok(None) };
        let chunks = place.get_or_insert_default();
        if chunks.insert(index, chunk.bytes).is_some() || chunks.len() < count {
            return Ok(None);
        }
        let members = |group: usize| (group..count).step_by(groups).chain([count + group]);
        let missing = |group| members(group).filter(|index| !chunks.contains_key(index)).count();
        if (0..groups).any(|group| missing(group) > 1) {
            return Ok(None);
        }
        let mut parcel = Vec::with_capacity(count * CHUNK_BYTES);
        for index in 0..count {
            match chunks.get(&index) {
                Some(bytes) => parcel.extend_from_slice(bytes),
                None => {
                    let mut repaired = Vec::new();
                    members(index % groups)
                        .filter_map(|it| chunks.get(&it))
                        .for_each(|it| xor(&mut repaired, it));
                    parcel.extend(repaired);
                }
            }
        }
        ensure!(parcel.len() >= parcel_bytes, "it sent a parcel in short chunks");
        parcel.truncate(parcel_bytes);
        *place = None;
        Ok(Some(parcel))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parcel(bytes: usize) -> Vec<u8> {
        (0..bytes).map(|at| (at % 251) as u8).collect()
    }

    fn assemble(assembler: &mut Assembler, number: u64, chunks: impl Iterator<Item = Chunk>) -> Vec<Vec<u8>> {
        chunks.filter_map(|chunk| assembler.add(number, chunk).unwrap()).collect()
    }

    #[test]
    fn a_parcel_arrives_once_whichever_run_of_chunks_as_long_as_its_parity_is_lost() {
        for bytes in [1, CHUNK_BYTES, CHUNK_BYTES + 1, 16 * CHUNK_BYTES, 32 * CHUNK_BYTES - 7, 100_000] {
            let (sent, (count, groups)) = (parcel(bytes), shape(bytes));
            for first in (0..=count - groups).chain([count]) {
                let left = || cut(&sent).filter(|it| !(first..first + groups).contains(&it.index.into()));

                assert!(assemble(&mut Assembler::default(), 0, left().chain(left())) == [sent.clone()]);
            }
        }
    }

    #[test]
    fn two_losses_in_a_group_lose_only_their_parcel() {
        let (mut assembler, sent) = (Assembler::default(), parcel(5_000));

        assert!(assemble(&mut assembler, 0, cut(&sent).skip(2)).is_empty());
        assert!(assemble(&mut assembler, 6, cut(&sent)) == [sent]);
    }

    #[test]
    fn an_old_parcel_cannot_be_replayed_and_unfinished_ones_are_bounded() {
        let (mut assembler, sent) = (Assembler::default(), parcel(5_000));
        assemble(&mut assembler, 0, cut(&sent));

        (1..100).for_each(|number| _ = assemble(&mut assembler, number, cut(&sent).take(1)));

        assert!(assemble(&mut assembler, 0, cut(&sent)).is_empty());
        assert_eq!(assembler.parcels.len(), PARCELS_MAX);
    }

    #[test]
    fn a_chunk_that_no_honest_node_makes_is_an_error() {
        let too_long = PARCEL_BYTES_MAX as u32 + 1;
        for (index, parcel_bytes, bytes) in [(0, 0, 0), (2, 9, 9), (0, too_long, 9), (0, 9, 8), (0, 9, 1_300)]
        {
            let chunk = Chunk { index, parcel_bytes, bytes: vec![0; bytes] };

            assert!(Assembler::default().add(0, chunk).is_err());
        }
    }
}

//! A bucket's record, with each entry written as its difference from the one before.
//!
//! Neighbouring entries usually have one layout, so their lengths, most of their keys and their unused fields are the same
//! bytes in the same places. Each eight bytes of an entry become a mask of those that differ, and then those bytes.
//!
//! A general compressor would not do: a checkpoint needs each record's length on the state's thread, and counting the bytes
//! that differ is many times quicker than compressing.

use crate::leaf::{BUCKET_BYTES_MAX, ENTRY_HEADER_BYTES, Entries, OwnedLeaf, entry_bytes};

pub(super) const TAG: u8 = 0x20;

const WORD_BYTES: usize = 8;
const WORDS_MAX: usize = BUCKET_BYTES_MAX.div_ceil(WORD_BYTES);
/// A bucket's entries, with room to read or write a whole word at any of their bytes.
type PaddedRun = [u8; BUCKET_BYTES_MAX + WORD_BYTES];

/// The length of what [`pack`] appends.
pub(super) fn packed_bytes(run: &[u8]) -> usize {
    let mut bytes = 1;
    for_each_word(run, |_, differs| bytes += 1 + differs.count_ones() as usize);
    bytes
}

pub(super) fn pack(run: &[u8], out: &mut Vec<u8>) {
    out.push(TAG);
    for_each_word(run, |word, differs| {
        // Every byte is stored, and kept only if it differs. A branch for each would be mispredicted.
        let start = out.len();
        out.extend_from_slice(&[differs; 1 + WORD_BYTES]);
        let (group, mut length) = (&mut out[start..], 1);
        for (index, byte) in word.to_le_bytes().into_iter().enumerate() {
            group[length] = byte;
            length += usize::from(differs >> index & 1);
        }
        out.truncate(start + length);
    });
}

/// Reads what follows the tag. The caller must still check the bucket's hash.
pub(super) fn unpack(mut packed: &[u8]) -> Option<OwnedLeaf> {
    let (mut run, mut before, mut start): (PaddedRun, _, _) = ([0; _], [[0; WORD_BYTES]; WORDS_MAX], 0);
    while !packed.is_empty() {
        unpack_word(&mut packed, &mut before[0])?;
        let [k0, k1, v0, v1, ..] = before[0];
        let [key, value] = [[k0, k1], [v0, v1]].map(|length| usize::from(u16::from_le_bytes(length)));
        let bytes =
            Some(ENTRY_HEADER_BYTES + key + value).filter(|bytes| start + bytes <= BUCKET_BYTES_MAX)?;
        before[1..bytes.div_ceil(WORD_BYTES)]
            .iter_mut()
            .try_for_each(|word| unpack_word(&mut packed, word))?;
        run[start..][..bytes].copy_from_slice(&before.as_flattened()[..bytes]);
        start += bytes;
    }
    (start > 0).then(|| OwnedLeaf::joined(&[&run[..start]]))
}

fn unpack_word(packed: &mut &[u8], word: &mut [u8; WORD_BYTES]) -> Option<()> {
    let mut differs = *packed.split_off_first()?;
    for byte in packed.split_off(..differs.count_ones() as usize)? {
        word[differs.trailing_zeros() as usize] = *byte;
        differs &= differs - 1;
    }
    Some(())
}

/// Shows each word of each entry, with the mask of its bytes that differ from the last ones in those places of an entry.
#[inline]
fn for_each_word(run: &[u8], mut visit: impl FnMut(u64, u8)) {
    let (mut padded, mut before, mut start): (PaddedRun, _, _) = ([0; _], [0; WORDS_MAX], 0);
    padded[..run.len()].copy_from_slice(run);
    for bytes in Entries(run).map(entry_bytes) {
        let (words, _) = padded[start..][..bytes.next_multiple_of(WORD_BYTES)].as_chunks();
        for (index, (word, before)) in words.iter().zip(&mut before).enumerate() {
            let bytes_past_end = ((index + 1) * WORD_BYTES).saturating_sub(bytes);
            let difference = (u64::from_le_bytes(*word) ^ *before) & (u64::MAX >> (8 * bytes_past_end));
            *before ^= difference;
            visit(*before, nonzero_bytes(difference));
        }
        start += bytes;
    }
}

/// Bit i is set unless byte i is zero.
#[inline]
fn nonzero_bytes(word: u64) -> u8 {
    const LOW_BITS: u64 = u64::from_le_bytes([0x7f; WORD_BYTES]);
    let top_bits = (((word & LOW_BITS) + LOW_BITS) | word) & !LOW_BITS;
    (top_bits.wrapping_mul(0x0002_0408_1020_4081) >> 56) as u8
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    fn packed(run: &[u8]) -> Vec<u8> {
        let mut out = Vec::new();
        pack(run, &mut out);
        out
    }

    /// Few kinds of byte, so that entries are often alike.
    fn bucket(rng: &mut Rng) -> OwnedLeaf {
        let (mut entries, mut room, longest) =
            (Vec::new(), BUCKET_BYTES_MAX, [0, 9, 70, 3000][rng.usize(..4)]);
        while room >= ENTRY_HEADER_BYTES && (entries.is_empty() || rng.u8(..) > 0) {
            let length = rng.usize(..=longest).min(room - ENTRY_HEADER_BYTES);
            entries.push(Vec::from_iter((0..length).map(|_| [0, 1, 127, 128, 255][rng.usize(..5)])));
            room -= ENTRY_HEADER_BYTES + length;
        }
        OwnedLeaf::bucket(&Vec::from_iter(entries.iter().map(|it| it.split_at(rng.usize(..=it.len())))))
    }

    #[test]
    fn any_bucket_comes_back_from_a_record_of_the_length_that_was_counted() {
        for seed in 0..3000 {
            let rng = &mut Rng::with_seed(seed);
            let leaf = bucket(rng);
            let run = leaf.as_leaf().run().unwrap();
            let mut record = packed(run);
            assert_eq!(record.len(), packed_bytes(run));
            assert_eq!(unpack(&record[1..]).unwrap().as_leaf().bytes(), leaf.as_leaf().bytes());

            let at = rng.usize(1..record.len());
            assert!(unpack(&record[1..at]).is_none_or(|cut| cut.as_leaf().run() != Some(run)));
            rng.fill(&mut record[at..]);
            assert!(unpack(&record[1..]).is_none_or(|garbled| garbled.as_leaf().is_bucket()));
        }
    }

    #[test]
    fn the_stored_form_never_changes() {
        let leaf = OwnedLeaf::bucket(&[(b"row1", b"\0x"), (b"row2", b""), (b"row3", b"\0x")]);
        let record = packed(leaf.as_leaf().run().unwrap());
        assert_eq!(record, b"\x20\xf5\x04\x02row1\x02x\x84\x002\x84\x023\x00");
    }
}

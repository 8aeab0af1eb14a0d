//! A bucket's record, with each entry written as its difference from the one before.
//!
//! Neighbouring entries usually have one layout, so their lengths, most of their keys and their unused fields are the same
//! bytes in the same places. Each eight bytes of an entry become a mask of those that differ, and then those bytes.

use wide::{CmpEq, CmpGt, i8x16};

use crate::leaf::{BUCKET_BYTES_MAX, ENTRY_HEADER_BYTES, Entries, OwnedLeaf, entry_bytes};

pub(super) const TAG: u8 = 0x20;

const WORD_BYTES: usize = 8;
const WORDS_MAX: usize = BUCKET_BYTES_MAX.div_ceil(WORD_BYTES);
/// Two words are compared at once.
const PAIR_BYTES: usize = 2 * WORD_BYTES;
/// How many bits each mask has. The program may not assume an instruction for that.
static ONES: [u8; 256] = {
    let (mut ones, mut mask) = ([0; 256], 0);
    while mask < ones.len() {
        ones[mask] = mask.count_ones() as u8;
        mask += 1;
    }
    ones
};
/// A bucket's entries, with room to read a whole pair at any of their bytes.
type PaddedRun = [u8; BUCKET_BYTES_MAX + PAIR_BYTES];

/// An entry has at least four bytes, so masks add at most a quarter.
type Packed = [u8; 1 + BUCKET_BYTES_MAX * 5 / 4 + WORD_BYTES];

pub(super) fn pack(run: &[u8], out: &mut Vec<u8>) {
    let (mut packed, mut length): (Packed, _) = ([TAG; _], 1);
    let (mut padded, mut start): (PaddedRun, _) = ([0; _], 0);
    let mut before = [i8x16::ZERO; WORDS_MAX / 2];
    padded[..run.len()].copy_from_slice(run);
    for bytes in Entries(run).map(entry_bytes) {
        let (pairs, _) = padded[start..][..bytes.next_multiple_of(PAIR_BYTES)].as_chunks::<PAIR_BYTES>();
        for (index, (pair, before)) in pairs.iter().zip(&mut before).enumerate() {
            let left_bytes = (bytes - index * PAIR_BYTES).min(PAIR_BYTES);
            let is_in_entry =
                i8x16::splat(left_bytes as i8).cmp_gt(i8x16::new(std::array::from_fn(|at| at as i8)));
            let new = is_in_entry.blend(bytemuck::cast(*pair), *before);
            let [first, second] =
                (!new.cmp_eq(std::mem::replace(before, new)).move_mask() as u16).to_le_bytes();
            let words = u128::from_le_bytes(*pair);
            length = pack_word(&mut packed, length, words as u64, first);
            if left_bytes > WORD_BYTES {
                length = pack_word(&mut packed, length, (words >> u64::BITS) as u64, second);
            }
        }
        start += bytes;
    }
    out.extend_from_slice(&packed[..length]);
}

/// Adds a word's mask and its bytes that differ, and returns the new length.
#[inline(always)]
fn pack_word(packed: &mut Packed, mut length: usize, word: u64, mut differs: u8) -> usize {
    packed[length] = differs;
    length += 1;
    // The bytes that differ are usually neighbours, and then take one store.
    loop {
        let same = differs.trailing_zeros() % u8::BITS;
        packed[length..][..WORD_BYTES].copy_from_slice(&(word >> (8 * same)).to_le_bytes());
        let later = differs & differs.wrapping_add(1 << same);
        length += usize::from(ONES[usize::from(differs ^ later)]);
        differs = later;
        if differs == 0 {
            return length;
        }
    }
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
    fn any_bucket_comes_back_from_its_record() {
        for seed in 0..3000 {
            let rng = &mut Rng::with_seed(seed);
            let leaf = bucket(rng);
            let run = leaf.as_leaf().run().unwrap();
            let mut record = packed(run);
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

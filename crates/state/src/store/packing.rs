//! A bucket's record, with each entry written as its difference from the one before.
//!
//! Neighbouring entries usually have one layout, so their lengths, most of their keys and their unused fields are the same
//! bytes in the same places. Each eight bytes of an entry become a mask of those that differ, and then those bytes.

use wide::{CmpEq, CmpGt, i8x16};

use crate::leaf::{BUCKET_BYTES_MAX, ENTRY_HEADER_BYTES, Entries, OwnedLeaf, entry_bytes};

pub(super) const TAG: u8 = 0x20;

const WORD_BYTES: usize = 8;
const WORDS_MAX: usize = BUCKET_BYTES_MAX.div_ceil(WORD_BYTES);
const PAIR_BYTES: usize = 2 * WORD_BYTES;
/// Two words, which are compared at once.
type Pair = [u8; PAIR_BYTES];
/// A bucket's entries, with room to read a whole pair at any of their bytes.
type PaddedRun = [u8; BUCKET_BYTES_MAX + PAIR_BYTES];

pub(super) fn pack(run: &[u8], out: &mut Vec<u8>) {
    // An entry has at least four bytes, so masks add at most a quarter.
    let (mut packed, mut length) = ([TAG; 1 + BUCKET_BYTES_MAX * 5 / 4 + WORD_BYTES], 1);
    let mut pack_word = |word: u64, mut differs: u8| {
        packed[length] = differs;
        length += 1;
        // The bytes that differ are usually neighbours, and then take one store.
        loop {
            let same = differs.trailing_zeros() % u8::BITS;
            packed[length..][..WORD_BYTES].copy_from_slice(&(word >> (8 * same)).to_le_bytes());
            let later = differs & differs.wrapping_add(1 << same);
            length += (differs ^ later).count_ones() as usize;
            differs = later;
            if differs == 0 {
                break;
            }
        }
    };
    for_each_pair(run, |pair, differs, has_two_words| {
        let (words, [first, second]) = (u128::from_le_bytes(*pair), differs.to_le_bytes());
        pack_word(words as u64, first);
        if has_two_words {
            pack_word((words >> u64::BITS) as u64, second);
        }
    });
    out.extend_from_slice(&packed[..length]);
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

/// Shows each entry as pairs of words, each with the mask of its bytes that differ from the last ones in those places of an entry,
/// and whether the entry reaches its second word.
#[inline]
fn for_each_pair(run: &[u8], mut visit: impl FnMut(&Pair, u16, bool)) {
    let (mut padded, mut start): (PaddedRun, _) = ([0; _], 0);
    let mut before = [i8x16::ZERO; WORDS_MAX / 2];
    padded[..run.len()].copy_from_slice(run);
    for bytes in Entries(run).map(entry_bytes) {
        let (pairs, _) = padded[start..][..bytes.next_multiple_of(PAIR_BYTES)].as_chunks::<PAIR_BYTES>();
        let (last, whole) = pairs.split_last().expect("an entry has a header");
        let mut compare = |pair: i8x16, before: &mut i8x16, has_two_words| {
            let same = pair.cmp_eq(std::mem::replace(before, pair));
            visit(bytemuck::cast_ref(&pair), !same.move_mask() as u16, has_two_words);
        };
        whole.iter().zip(&mut before).for_each(|(pair, before)| compare(bytemuck::cast(*pair), before, true));
        let (last_bytes, before) = (bytes - whole.len() * PAIR_BYTES, &mut before[whole.len()]);
        let is_in_entry =
            i8x16::splat(last_bytes as i8).cmp_gt(i8x16::new(std::array::from_fn(|at| at as i8)));
        compare(is_in_entry.blend(bytemuck::cast(*last), *before), before, last_bytes > WORD_BYTES);
        start += bytes;
    }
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

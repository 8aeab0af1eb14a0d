//! Keys as strings of bits.
//!
//! Each byte is nine bits: a 1 that says "there is a byte here", then its own eight, highest
//! first. Zeros follow the end. So no key's bits are a prefix of another's, and the order of the
//! bits is the order of the bytes.

use std::cmp::Ordering;

use crate::KEY_BYTES_MAX;

/// Bit `j` (0 to 8) of byte `i`, numbered `16 * i + j`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position(u16);

impl Position {
    pub(crate) fn new(number: u16) -> Option<Self> {
        let position = Self(number);
        (position.byte() < KEY_BYTES_MAX && number % 16 <= 8).then_some(position)
    }

    /// From a [`Self::number`].
    #[inline]
    pub(crate) fn from_stored(number: u16) -> Self {
        Self(number)
    }

    /// The first bit at which two keys differ, unless they agree as far as any stored key can go.
    #[inline]
    pub(crate) fn parting(a: &[u8], b: &[u8]) -> Option<Self> {
        let byte = shared_bytes(a, b);
        let differing = nine_bits(a, byte) ^ nine_bits(b, byte);
        (differing != 0 && byte < KEY_BYTES_MAX)
            .then(|| Self(16 * byte as u16 + differing.leading_zeros() as u16 - 7))
    }

    pub(crate) fn number(self) -> u16 {
        self.0
    }

    /// Which way `key` goes at a branch on this bit: 0 for left, 1 for right.
    #[inline]
    pub(crate) fn side(self, key: &[u8]) -> usize {
        usize::from(nine_bits(key, self.byte()) & self.mask() != 0)
    }

    /// The same for a key that begins with these eight bytes, if the bit is among them.
    #[inline]
    pub(crate) fn side_in_word(self, word: u64) -> usize {
        let byte = word.rotate_left(8 * (self.byte() as u32 + 1)) as u8;
        usize::from((0x100 | u16::from(byte)) & self.mask() != 0)
    }

    pub(crate) fn byte(self) -> usize {
        usize::from(self.0 / 16)
    }

    fn mask(self) -> u16 {
        0x100 >> (self.0 % 16)
    }
}

/// The length of the prefix that two keys have in common.
#[inline]
pub(crate) fn shared_bytes(a: &[u8], b: &[u8]) -> usize {
    let len = a.len().min(b.len());
    let word = |key: &[u8], at: usize| key[at..].first_chunk().map_or(0, |word| u64::from_be_bytes(*word));
    let Some(last) = len.checked_sub(8) else { return a.iter().zip(b).take_while(|(a, b)| a == b).count() };
    // The last word may overlap the one before it.
    let mut at = 0;
    loop {
        match word(a, at) ^ word(b, at) {
            0 if at == last => return len,
            0 => at = last.min(at + 8),
            differing => return at + differing.leading_zeros() as usize / 8,
        }
    }
}

#[inline]
fn nine_bits(key: &[u8], byte: usize) -> u16 {
    key.get(byte).map_or(0, |bits| 0x100 | u16::from(*bits))
}

/// All the keys that could be under one side of a branch. They are consecutive.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Span<'a> {
    /// Any key under the branch: they all agree before `position`.
    pub(crate) anchor: &'a [u8],
    pub(crate) position: Position,
    pub(crate) side: usize,
}

impl<'a> Span<'a> {
    /// Whether the span is wholly before `key`, holds it, or is wholly after it.
    pub(crate) fn compare(&self, key: &[u8]) -> Ordering {
        match Position::parting(self.anchor, key) {
            Some(parting) if parting < self.position => self.anchor.cmp(key),
            _ => self.side.cmp(&self.position.side(key)),
        }
    }

    pub(crate) fn starts_before(&self, end: &[u8]) -> bool {
        let (stem, last) = self.first_key_parts();
        match end.strip_prefix(stem) {
            Some(rest) => last.as_slice() < rest,
            None => stem < end,
        }
    }

    pub(crate) fn first_key(&self) -> Vec<u8> {
        let (stem, last) = self.first_key_parts();
        [stem, last.as_slice()].concat()
    }

    pub(crate) fn first_key_parts(&self) -> (&'a [u8], Option<u8>) {
        let (byte, mask) = (self.position.byte(), self.position.mask());
        let shared = nine_bits(self.anchor, byte) & !(2 * mask - 1);
        let bits = shared | (mask * self.side as u16);
        (&self.anchor[..byte.min(self.anchor.len())], (bits != 0).then_some(bits as u8))
    }
}

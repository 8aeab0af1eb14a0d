//! Where a record is, and what it holds.

use borsh::{BorshDeserialize, BorshSerialize};

use super::twig::{self, TwigRange};

/// A byte's number among all that a store has ever appended. It never changes and is never used again, whichever file the
/// cleaner moves the byte to.
pub(super) type Address = u64;

/// Pages and twigs are appended to a *stream* each, because twigs become garbage much sooner.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stream {
    Pages = 0,
    Twigs = 1,
}

impl Stream {
    pub(super) const BOTH: [Self; 2] = [Self::Pages, Self::Twigs];
    /// Enough for eleven years at 100 MB/s.
    pub(super) const BYTES_MAX: u64 = 1 << (ADDRESS.bits - 1);

    pub(super) fn start(self) -> Address {
        self as u64 * Self::BYTES_MAX
    }

    pub(super) fn of(address: Address) -> Self {
        if address < Self::BYTES_MAX { Self::Pages } else { Self::Twigs }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// A page of one leaf.
    Leaf = 0,
    /// A page of several buckets.
    Buckets = 1,
    Twig = 2,
    /// A node in [the old format](super::old_format).
    Old = 3,
}

/// Some bits of a [`Place`].
#[derive(Clone, Copy)]
struct Field {
    shift: u32,
    bits: u32,
}

const KIND: Field = Field { shift: 78, bits: 2 };
const ADDRESS: Field = Field { shift: 0, bits: 56 };
/// Of a page.
const LENGTH: Field = Field { shift: 56, bits: 22 };
/// Of a twig.
const WRITTEN_ENTRIES: Field = Field { shift: 56, bits: 6 };
const IS_INCOMPLETE: Field = Field { shift: 62, bits: 1 };
const HAS_OLD: Field = Field { shift: 63, bits: 1 };
const LEVEL: Field = Field { shift: 64, bits: 4 };
const SIZE: Field = Field { shift: 68, bits: 10 };
/// Of an old node.
const OLD_RECORD: Field = Field { shift: 0, bits: 64 };
const IS_OLD_LEAF: Field = Field { shift: 64, bits: 1 };

const LEVEL_MAX: u64 = (1 << LEVEL.bits) - 1;
const TO_NEAREST: u32 = 1 << 31;

/// Names a record, in 80 bits.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Place(pub(super) [u8; 10]);

/// What a twig's place says of all that is under it.
#[derive(Clone, Copy, Default)]
pub(super) struct Summary {
    /// The most twigs on a way down.
    pub(super) level: u8,
    pub(super) is_incomplete: bool,
    pub(super) has_old: bool,
    pub(super) bytes: u64,
}

impl Summary {
    pub(super) fn of(places: impl Iterator<Item = Place>) -> Self {
        places.fold(Self::default(), |sum, place| Self {
            level: sum.level.max(place.level()),
            is_incomplete: sum.is_incomplete || place.is_incomplete(),
            has_old: sum.has_old || place.has_old(),
            bytes: sum.bytes.saturating_add(place.subtree_bytes()),
        })
    }
}

impl Place {
    /// Stands for a subtree that has not been downloaded yet.
    pub(crate) const MISSING: Self = Self([0; 10]);

    fn new<const N: usize>(kind: Kind, fields: [(Field, u64); N]) -> Self {
        let bits = fields.into_iter().fold((kind as u128) << KIND.shift, |bits, (field, value)| {
            assert!(u128::from(value) >> field.bits == 0, "a value does not fit its field of a place");
            bits | u128::from(value) << field.shift
        });
        Self::from_words(bits as u64, (bits >> u64::BITS) as u16)
    }

    pub(super) fn page(address: Address, length: usize, leaves: usize) -> Self {
        let kind = if leaves == 1 { Kind::Leaf } else { Kind::Buckets };
        Self::new(kind, [(ADDRESS, address), (LENGTH, length as u64)])
    }

    /// Of a page.
    pub(super) fn moved_by(self, bytes: u64) -> Self {
        Self::new(self.kind(), [(ADDRESS, self.address() + bytes), (LENGTH, self.get(LENGTH))])
    }

    pub(super) fn twig(address: Address, written_entries: u32, summary: Summary) -> Self {
        // Rounding to the nearest drops whatever adds under a 32nd, and a cell's keys can make a chain of twigs that each add so
        // little. So past the levels that are counted, a size is rounded up or down by chance, and is right on average.
        let scattered = (address.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> u32::BITS) as u32;
        let rounding = if u64::from(summary.level) > LEVEL_MAX { scattered } else { TO_NEAREST };
        let fields = [
            (ADDRESS, address),
            (WRITTEN_ENTRIES, written_entries.into()),
            (IS_INCOMPLETE, summary.is_incomplete.into()),
            (HAS_OLD, summary.has_old.into()),
            (LEVEL, u64::from(summary.level).min(LEVEL_MAX)),
            (SIZE, encode_size(summary.bytes.min(Stream::BYTES_MAX), rounding)),
        ];
        Self::new(Kind::Twig, fields)
    }

    pub(super) fn old(record: u64, is_leaf: bool) -> Self {
        Self::new(Kind::Old, [(OLD_RECORD, record), (IS_OLD_LEAF, is_leaf.into())])
    }

    #[inline]
    pub(crate) fn from_words(low: u64, high: u16) -> Self {
        let mut bytes = [0; 10];
        bytes[..8].copy_from_slice(&low.to_le_bytes());
        bytes[8..].copy_from_slice(&high.to_le_bytes());
        Self(bytes)
    }

    #[inline]
    pub(crate) fn to_words(self) -> (u64, u16) {
        let [low @ .., a, b] = self.0;
        (u64::from_le_bytes(low), u16::from_le_bytes([a, b]))
    }

    #[inline]
    fn get(self, field: Field) -> u64 {
        let (low, high) = self.to_words();
        ((u128::from(high) << u64::BITS | u128::from(low)) >> field.shift & ((1 << field.bits) - 1)) as u64
    }

    #[inline]
    pub(super) fn kind(self) -> Kind {
        [Kind::Leaf, Kind::Buckets, Kind::Twig, Kind::Old][self.get(KIND) as usize]
    }

    /// Of a page or a twig.
    #[inline]
    pub(super) fn address(self) -> Address {
        self.get(ADDRESS)
    }

    pub(super) fn old_record(self) -> u64 {
        self.get(OLD_RECORD)
    }

    /// That of its record.
    #[inline]
    pub(crate) fn length(self) -> usize {
        match self.kind() {
            Kind::Leaf | Kind::Buckets => self.get(LENGTH) as usize,
            Kind::Twig => twig::record_bytes(self.get(WRITTEN_ENTRIES) as usize),
            Kind::Old => super::old_format::length(self.old_record()),
        }
    }

    #[inline]
    pub(crate) fn is_leaf(self) -> bool {
        match self.kind() {
            Kind::Leaf => self != Self::MISSING,
            Kind::Old => self.get(IS_OLD_LEAF) == 1,
            Kind::Buckets | Kind::Twig => false,
        }
    }

    #[inline]
    pub(super) fn is_twig(self) -> bool {
        self.kind() == Kind::Twig
    }

    /// It is zero for all but twigs.
    #[inline]
    pub(super) fn level(self) -> u8 {
        if self.is_twig() { self.get(LEVEL) as u8 } else { 0 }
    }

    #[inline]
    pub(super) fn is_incomplete(self) -> bool {
        self == Self::MISSING || (self.is_twig() && self.get(IS_INCOMPLETE) == 1)
    }

    #[inline]
    pub(super) fn has_old(self) -> bool {
        self.kind() == Kind::Old || (self.is_twig() && self.get(HAS_OLD) == 1)
    }

    /// What its subtree takes on the disk, without the nodes that are in the old format. That is right to within a few percent,
    /// or some tens of them where keys lie very deep.
    #[inline]
    pub(super) fn subtree_bytes(self) -> u64 {
        match self.kind() {
            Kind::Leaf | Kind::Buckets => self.get(LENGTH),
            Kind::Twig => decode_size(self.get(SIZE)),
            Kind::Old => 0,
        }
    }
}

/// A floating-point number with five significant bits. `rounding` is the share of its last bit that is added before the rest is cut off.
fn encode_size(bytes: u64, rounding: u32) -> u64 {
    let shift = bytes.max(16).ilog2() - 4;
    let added = (u128::from(rounding) << shift >> u32::BITS) as u64;
    16 * u64::from(shift) + ((bytes + added) >> shift)
}

fn decode_size(code: u64) -> u64 {
    if code < 16 { code } else { (16 + code % 16) << (code / 16 - 1) }
}

/// Where a cold node can be had from.
#[derive(Clone, PartialEq)]
pub(crate) enum Stored {
    At(Place),
    /// A branch inside a twig has no record of its own.
    In(TwigRange),
}

impl Stored {
    pub(crate) const MISSING: Self = Self::At(Place::MISSING);

    pub(crate) fn place(&self) -> Option<Place> {
        match self {
            Self::At(place) => Some(*place),
            Self::In(_) => None,
        }
    }

    pub(crate) fn is_leaf(&self) -> bool {
        self.place().is_some_and(Place::is_leaf)
    }

    /// A leaf of the old format counts as one.
    pub(crate) fn is_page(&self) -> bool {
        self.place().is_some_and(|place| place.is_leaf() || place.kind() == Kind::Buckets)
    }

    /// The records that it names.
    pub(crate) fn places(&self) -> impl Iterator<Item = Place> {
        let entries = if let Self::In(range) = self { range.entries() } else { &[] };
        entries.iter().map(|entry| entry.place).chain(self.place())
    }

    pub(crate) fn is_incomplete(&self) -> bool {
        let may_be = if let Self::In(range) = self { range.twig.place.is_incomplete() } else { true };
        may_be && self.places().any(Place::is_incomplete)
    }

    /// See [`Place::subtree_bytes`].
    pub(crate) fn subtree_bytes(&self) -> u64 {
        self.places().map(Place::subtree_bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_is_kept_to_within_a_thirtieth() {
        for bytes in (0..100).chain((7..55).flat_map(|bit| [(1 << bit) - 1, 1 << bit, 33 << (bit - 5)])) {
            assert!(decode_size(encode_size(bytes, TO_NEAREST)).abs_diff(bytes) <= bytes / 30, "{bytes}");
        }
    }
}

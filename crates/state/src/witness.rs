//! Reading a witness that may come from a liar.

use tess_crypto::Hash;

use crate::leaf::Entries;
use crate::position::{Position, Span};
use crate::wire::{self, Fold, Malformed, Tip, tag};
use crate::{Entry, PageLimits, hashing};

/// A pruned trie. What it says is true only if [`Witness::root`] is a root that you trust.
///
/// Parsing does not hash, so bytes that were checked once are cheap to read again.
#[derive(Clone, Debug)]
pub struct Witness<'a> {
    bytes: &'a [u8],
    /// In key order. There are no keys between them.
    items: Vec<Item<'a>>,
}

#[derive(Clone, Copy, Debug)]
enum Item<'a> {
    Shown(Entry<'a>),
    /// A key whose value is left out.
    Withheld(&'a [u8]),
    /// Keys about which nothing is known.
    Gap(Span<'a>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the witness does not cover that key")]
pub struct Unproven;

/// Every entry from the start of a range up to `resume`, or to its end if that is `None`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<'a> {
    pub entries: Vec<Entry<'a>>,
    /// The first point that is not proven.
    pub resume: Option<Vec<u8>>,
}

impl<'a> Witness<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        if bytes == [tag::EMPTY] {
            return Ok(Self { bytes, items: Vec::new() });
        }
        let mut listing = Listing(Vec::with_capacity(64));
        match wire::fold(bytes, &mut listing)? {
            Listed::Anchored(_) => Ok(Self { bytes, items: listing.0 }),
            _ => Err(Malformed("it has a branch, or a root, with no key under it")),
        }
    }

    /// Hashes the whole witness.
    pub fn root(&self) -> Hash {
        // Of all that parses, only the empty trie does not fold.
        wire::fold(self.bytes, &mut Hashing).unwrap_or_else(|_| hashing::empty())
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<&'a [u8]>, Unproven> {
        match self.items_from(key).first() {
            Some(Item::Shown((found, value))) if *found == key => Ok(Some(value)),
            Some(Item::Withheld(found)) if *found == key => Err(Unproven),
            Some(Item::Gap(span)) if span.compare(key).is_eq() => Err(Unproven),
            _ => Ok(None),
        }
    }

    /// As much of `start..end` as is proven without a break.
    pub fn range(&self, start: &[u8], end: &[u8]) -> Page<'a> {
        let mut entries = Vec::new();
        for item in self.items_from(start) {
            let resume = match *item {
                Item::Shown(entry) if entry.0 < end => {
                    entries.push(entry);
                    continue;
                }
                Item::Shown(_) => break,
                Item::Withheld(key) => key.to_vec(),
                Item::Gap(span) if span.starts_before(end) => span.first_key().max(start.to_vec()),
                Item::Gap(_) => break,
            };
            return Page { entries, resume: Some(resume).filter(|resume| resume.as_slice() < end) };
        }
        Page { entries, resume: None }
    }

    /// As much of `start..end` as is proven without a break from its end, the last entry first. All that is not proven
    /// lies before the page's `resume`.
    pub fn range_backwards(&self, start: &[u8], end: &[u8]) -> Page<'a> {
        let mut entries: Vec<Entry> = Vec::new();
        for item in self.items_before(end).iter().rev().take_while(|item| !item.is_before(start)) {
            let Item::Shown(entry) = *item else {
                let resume = entries.last().map_or(end, |(key, _)| key);
                return Page { resume: (start < resume).then(|| resume.to_vec()), entries };
            };
            entries.push(entry);
        }
        Page { entries, resume: None }
    }

    /// Every entry shown, in order. This says nothing of what lies between them.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'a>> {
        self.items.iter().filter_map(|item| match item {
            Item::Shown(entry) => Some(*entry),
            _ => None,
        })
    }

    /// How many of its bytes [`crate::State::page`] could have put in a page of `ranges`, given the same limits. The rest is padding.
    pub fn useful_bytes(&self, ranges: &[(&[u8], &[u8])], limits: PageLimits) -> usize {
        let PageLimits { bytes_max, is_enough, is_backwards, .. } = limits;
        let mut needs = Needs::default();
        let mut total_bytes = 0;
        for (number, &(start, end)) in ranges.iter().enumerate() {
            let (mut entries, mut bytes, mut shown) = (0, 0, None);
            let (forwards, backwards) = match is_backwards(number) {
                true => (&[][..], self.items_before(end)),
                false => (self.items_from(start), &[][..]),
            };
            for item in forwards.iter().chain(backwards.iter().rev()) {
                match *item {
                    Item::Shown((key, value)) if (start..end).contains(&key) => {
                        (entries, bytes) = (entries + 1, bytes + key.len() + value.len());
                        shown =
                            Some(shown.map_or((key, key), |(first, last)| (key.min(first), key.max(last))));
                        total_bytes += if needs.wants_value(key) { 0 } else { key.len() + value.len() };
                        if total_bytes >= bytes_max || is_enough(number, entries, bytes) {
                            break;
                        }
                    }
                    // The next key may be needed to show where the range ends.
                    Item::Shown((key, _)) | Item::Withheld(key) => {
                        needs.keys.push(key);
                        break;
                    }
                    Item::Gap(_) => break,
                }
            }
            needs.values.extend(shown);
        }
        let Ok(root) = wire::fold(self.bytes, &mut needs) else { return self.bytes.len() };
        let origins = ranges
            .iter()
            .enumerate()
            .map(|(number, &(start, end))| if is_backwards(number) { end } else { start });
        origins.chain(ranges.is_empty().then_some(&[][..])).for_each(|origin| needs.add_path(root, origin));
        needs.bytes()
    }

    fn items_from(&self, start: &[u8]) -> &[Item<'a>] {
        &self.items[self.items.partition_point(|item| item.is_before(start))..]
    }

    /// Those that begin before `end`.
    fn items_before(&self, end: &[u8]) -> &[Item<'a>] {
        let count = self.items.partition_point(|item| match item {
            Item::Gap(span) => span.starts_before(end),
            _ => item.is_before(end),
        });
        &self.items[..count]
    }
}

impl Item<'_> {
    /// Whether all of it is.
    fn is_before(&self, bound: &[u8]) -> bool {
        match self {
            Self::Shown((key, _)) | Self::Withheld(key) => *key < bound,
            Self::Gap(span) => span.compare(bound).is_lt(),
        }
    }
}

/// Lists the items. A gap's place holds a stand-in until its branch, and so its span, is known.
struct Listing<'a>(Vec<Item<'a>>);

enum Listed<'a> {
    /// A subtree that shows this key.
    Anchored(&'a [u8]),
    /// A pruned subtree, and its place in the list.
    Blank(usize),
    Invalid,
}

impl<'a> Fold<'a> for Listing<'a> {
    type Output = Listed<'a>;

    fn tip(&mut self, tip: Tip<'a>) -> Listed<'a> {
        match tip {
            Tip::Bucket(run) => self.0.extend(Entries(run).map(Item::Shown)),
            Tip::Blob(entry) => self.0.push(Item::Shown(entry)),
            Tip::BlobKey(key, _) => self.0.push(Item::Withheld(key)),
            Tip::Pruned(_) => {
                self.0.push(Item::Withheld(&[]));
                return Listed::Blank(self.0.len() - 1);
            }
        }
        match self.0.last() {
            Some(Item::Shown((key, _)) | Item::Withheld(key)) => Listed::Anchored(key),
            _ => Listed::Invalid,
        }
    }

    fn branch(&mut self, position: Position, sides: [Listed<'a>; 2]) -> Listed<'a> {
        let (anchor, side, place) = match sides {
            [Listed::Anchored(anchor), Listed::Anchored(_)] => return Listed::Anchored(anchor),
            [Listed::Blank(place), Listed::Anchored(anchor)] => (anchor, 0, place),
            [Listed::Anchored(anchor), Listed::Blank(place)] => (anchor, 1, place),
            _ => return Listed::Invalid,
        };
        self.0[place] = Item::Gap(Span { anchor, position, side });
        Listed::Anchored(anchor)
    }
}

/// Finds the nodes of a witness that a page needs.
#[derive(Default)]
struct Needs<'a> {
    /// The first and the last key of each run whose values are wanted.
    values: Vec<(&'a [u8], &'a [u8])>,
    /// Keys that are wanted without their values.
    keys: Vec<&'a [u8]>,
    /// Children come before their parent.
    nodes: Vec<Need>,
}

struct Need {
    is_needed: bool,
    /// What the node itself takes, if it is needed.
    bytes: usize,
    branch: Option<(Position, [usize; 2])>,
}

/// A tag and a hash.
const PRUNED_BYTES: usize = 33;

impl Needs<'_> {
    fn wants_value(&self, key: &[u8]) -> bool {
        self.values.iter().any(|(first, last)| (*first..=*last).contains(&key))
    }

    /// A prover goes towards where a range's walk begins, whatever it finds there.
    fn add_path(&mut self, mut node: usize, key: &[u8]) {
        loop {
            self.nodes[node].is_needed = true;
            let Some((position, sides)) = self.nodes[node].branch else { return };
            node = sides[position.side(key)];
        }
    }

    fn bytes(&self) -> usize {
        let pruned = |sides: [usize; 2]| sides.iter().filter(|side| !self.nodes[**side].is_needed).count();
        let needed = self.nodes.iter().filter(|node| node.is_needed);
        needed.map(|node| node.bytes + PRUNED_BYTES * node.branch.map_or(0, |(_, sides)| pruned(sides))).sum()
    }
}

impl Fold<'_> for Needs<'_> {
    type Output = usize;

    fn tip(&mut self, tip: Tip) -> usize {
        let wants = |key: &[u8]| self.wants_value(key) || self.keys.contains(&key);
        let (is_needed, bytes) = match tip {
            Tip::Bucket(run) => (Entries(run).any(|(key, _)| wants(key)), 3 + run.len()),
            Tip::Blob((key, value)) if self.wants_value(key) => (true, 7 + key.len() + value.len()),
            Tip::Blob((key, _)) | Tip::BlobKey(key, _) => (wants(key), 2 + key.len() + PRUNED_BYTES),
            Tip::Pruned(_) => (false, PRUNED_BYTES),
        };
        self.nodes.push(Need { is_needed, bytes, branch: None });
        self.nodes.len() - 1
    }

    fn branch(&mut self, position: Position, sides: [usize; 2]) -> usize {
        let is_needed = sides.iter().any(|side| self.nodes[*side].is_needed);
        self.nodes.push(Need { is_needed, bytes: 3, branch: Some((position, sides)) });
        self.nodes.len() - 1
    }
}

struct Hashing;

impl Fold<'_> for Hashing {
    type Output = Hash;

    fn tip(&mut self, tip: Tip) -> Hash {
        tip.hash()
    }

    fn branch(&mut self, position: Position, sides: [Hash; 2]) -> Hash {
        hashing::branch(position, sides)
    }
}

//! Reading a witness that may come from a liar.

use tess_crypto::Hash;

use crate::leaf::Entries;
use crate::position::{Position, Span};
use crate::wire::{self, Fold, Malformed, Tip, tag};
use crate::{Entry, hashing};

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
            Listed::Anchored(_) => Ok(Self { bytes, items: listing.0.into_iter().flatten().collect() }),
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

    /// Every entry shown, in order. This says nothing of what lies between them.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'a>> {
        self.items.iter().filter_map(|item| match item {
            Item::Shown(entry) => Some(*entry),
            _ => None,
        })
    }

    fn items_from(&self, start: &[u8]) -> &[Item<'a>] {
        let before = self.items.partition_point(|item| match item {
            Item::Shown((key, _)) | Item::Withheld(key) => *key < start,
            Item::Gap(span) => span.compare(start).is_lt(),
        });
        &self.items[before..]
    }
}

/// Lists the items. A gap's place is kept blank until its branch, and so its span, is known.
struct Listing<'a>(Vec<Option<Item<'a>>>);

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
            Tip::Bucket(run) => self.0.extend(Entries(run).map(|entry| Some(Item::Shown(entry)))),
            Tip::Blob(entry) => self.0.push(Some(Item::Shown(entry))),
            Tip::BlobKey(key, _) => self.0.push(Some(Item::Withheld(key))),
            Tip::Pruned(_) => self.0.push(None),
        }
        match self.0.last() {
            Some(Some(Item::Shown((key, _)) | Item::Withheld(key))) => Listed::Anchored(key),
            _ => Listed::Blank(self.0.len() - 1),
        }
    }

    fn branch(&mut self, position: Position, sides: [Listed<'a>; 2]) -> Listed<'a> {
        let (anchor, side, place) = match sides {
            [Listed::Anchored(anchor), Listed::Anchored(_)] => return Listed::Anchored(anchor),
            [Listed::Blank(place), Listed::Anchored(anchor)] => (anchor, 0, place),
            [Listed::Anchored(anchor), Listed::Blank(place)] => (anchor, 1, place),
            _ => return Listed::Invalid,
        };
        self.0[place] = Some(Item::Gap(Span { anchor, position, side }));
        Listed::Anchored(anchor)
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

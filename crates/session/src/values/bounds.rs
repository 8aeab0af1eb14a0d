//! A part of a map, as `tess read` and the bridge are asked for it.

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use tess_client::Keys;
use tess_interface::{StoredMap, Type};
use tess_protocol::keys::KeyRange;
use tess_protocol::limits::CELL_KEY_BYTES_MAX;

use super::{Selection, parse, parse_json};

/// A key, or its first members.
#[derive(Clone, Copy)]
pub enum Given<'a> {
    /// From a command line, where a string is the word itself.
    Word(&'a str),
    Json(&'a Value),
}

/// The entries that begin with `prefix`, from `from` up to but not including `to`. `reverse` takes the last `limit` of those, last first.
#[derive(Clone, Copy)]
pub struct Bounds<'a> {
    pub prefix: Option<Given<'a>>,
    pub from: Option<Given<'a>>,
    pub to: Option<Given<'a>>,
    pub limit: Option<u32>,
    pub reverse: bool,
}

/// [`Bounds`] as keys of the store.
pub struct Slice(KeyRange);

impl Slice {
    pub(super) fn keys(&self) -> Keys<'_> {
        let KeyRange { start, end, limit } = &self.0;
        (if limit.is_backwards { Keys::Last } else { Keys::First })(start, end, limit.entries)
    }
}

impl Selection<'_> {
    pub fn within(self, Bounds { prefix, from, to, limit, reverse }: Bounds) -> Result<Self> {
        if prefix.or(from).or(to).is_none() && limit.is_none() && !reverse {
            return Ok(self);
        }
        let Self::Map { map, .. } = self else {
            bail!("`prefix`, `from`, `to`, `limit` and `reverse` need a map, and no key")
        };
        ensure!(
            prefix.is_none() || matches!(map.key, Type::Tuple(_) | Type::Struct(_)),
            "a prefix is the first members of a key, but those of `{}` are {}. Use `from` and `to`",
            map.name,
            map.key
        );
        let mut range = KeyRange::under(encode(map, "prefix", prefix)?.unwrap_or_else(|| map.prefix()));
        if let Some(from) = encode(map, "from", from)? {
            range.start = range.start.max(from);
        }
        if let Some(to) = encode(map, "to", to)? {
            range.end = range.end.min(to);
        }
        // No key sorts otherwise against a bound that is cut to one byte more than a key can have.
        [&mut range.start, &mut range.end].into_iter().for_each(|it| it.truncate(CELL_KEY_BYTES_MAX + 1));
        (range.limit.entries, range.limit.is_backwards) = (limit.unwrap_or(u32::MAX), reverse);
        Ok(Self::Map { prefix: map.prefix(), map, slice: Some(Slice(range)) })
    }
}

fn encode(map: &StoredMap, role: &str, given: Option<Given>) -> Result<Option<Vec<u8>>> {
    let encoded = given.map(|given| match given {
        // Taken for the text of a first member, JSON with a slip in it would prove that no such rows exist.
        Given::Word(word) if let Some(json) = members_in(map, word) => {
            let encoded = || anyhow::Ok(map.encode_leading(&parse_json(json)?)?);
            encoded().context("it is read as JSON, so put any text that begins with a bracket in an array")
        }
        Given::Word(word) => parse(word, |json| map.encode_leading(json)),
        Given::Json(json) => Ok(map.encode_leading(json)?),
    });
    encoded.transpose().with_context(|| {
        format!("`{role}` is not the start of a key of `{}`, which is {}", map.name, map.key)
    })
}

/// The word without a byte order mark, if it begins as an array or an object of a key's first members does.
fn members_in<'a>(map: &StoredMap, word: &'a str) -> Option<&'a str> {
    let json = word.trim_start_matches('\u{feff}');
    (matches!(map.key, Type::Tuple(_) | Type::Struct(_)) && json.trim_start().starts_with(['[', '{']))
        .then_some(json)
}

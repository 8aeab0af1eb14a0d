//! Words on the command line to a cell's bytes, and its bytes back to JSON, by the cell's own interface.

mod bounds;
mod repeats;
#[cfg(test)]
mod tests;

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Map, Value, json};
use tess_client::{CellReading, Keys};
use tess_crypto::PublicKey;
use tess_interface::{Handler, Interface, Item, StoredMap, Type, present, without_generation};

pub use self::bounds::{Bounds, Given, Slice};
pub use self::repeats::{parse_json, refuse_repeats};
use crate::sealing::Sealing;

/// Somebody's public key, in hex.
pub fn public_key(word: &str) -> Result<PublicKey> {
    ensure!(
        !word.ends_with(".key"),
        "this needs a public key in hex, and not a file. `tess whoami --key {word}` prints it"
    );
    Ok(word.parse::<PublicKey>()?.refuse_small_order()?)
}

pub fn methods(interface: &Interface) -> Vec<String> {
    let methods = interface.items.iter().filter_map(|item| match item {
        Item::Call(handler) => {
            let kind = if interface.queries.contains(&handler.name) { " (a query)" } else { "" };
            Some(format!("{} -> {}{kind}", signature(handler), endings(handler)))
        }
        _ => None,
    });
    methods.collect()
}

fn endings(Handler { reply, refusal, .. }: &Handler) -> String {
    match refusal {
        Type::Enum(reasons) if reasons.is_empty() => reply.to_string(),
        _ => format!("{reply}, or refuses with {refusal}"),
    }
}

pub fn call_args(interface: &Interface, method: &str, words: &[String]) -> Result<Vec<u8>> {
    handler_args(Some(interface.call(method).with_context(|| no_method(interface, method))?), words)
}

pub fn query<'a>(interface: &'a Interface, name: &str) -> Result<&'a Handler> {
    let queries = || Vec::from_iter(interface.queries.iter().map(String::as_str)).join(", ");
    let handler = interface.call(name).filter(|_| interface.queries.contains(name));
    handler.with_context(|| tess_query::Unfit::NoSuchQuery { method: name.into(), queries: queries() })
}

pub fn no_method(interface: &Interface, method: &str) -> String {
    if interface.items.is_empty() {
        return "the cell describes no interface, so nothing was sent. Use --hex with `tess call`".into();
    }
    format!(
        "the cell has no method `{method}`, so nothing was sent. It has:\n  {}",
        methods(interface).join("\n  ")
    )
}

/// All the arguments as one object or array. `named` is the handler with the names of its types.
pub fn json_args(handler: &Handler, named: Option<&Handler>, json: &Value) -> Result<Vec<u8>> {
    let bytes = handler.args.check_raw().and_then(|()| handler.args.encode(json));
    let bytes = bytes.with_context(|| misfit(handler))?;
    refuse_repeats(named, &bytes).map(|()| bytes)
}

fn misfit(handler: &Handler) -> String {
    format!("nothing was sent, because the arguments do not fit {}", signature(handler))
}

/// One word for each parameter. Those at the end may be left out if they can be empty.
pub fn handler_args(handler: Option<&Handler>, words: &[String]) -> Result<Vec<u8>> {
    let Some(handler) = handler else {
        ensure!(words.is_empty(), "the module has no handler for these arguments, so nothing was sent");
        return Ok(Vec::new());
    };
    let encode = || {
        handler.args.check_raw()?;
        let parameters = parameters(handler);
        ensure!(words.len() <= parameters.len(), "there are {} arguments", words.len());
        let mut bytes = Vec::new();
        for (index, (name, kind)) in parameters.iter().enumerate() {
            bytes.extend(match (words.get(index), kind) {
                (Some(word), _) => {
                    parse(word, |json| kind.encode(json)).with_context(|| format!("`{name}`"))?
                }
                (None, Type::Raw) => Vec::new(),
                (None, _) => {
                    kind.encode(&Value::Null).ok().with_context(|| format!("`{name}` is missing"))?
                }
            });
        }
        Ok(bytes)
    };
    encode().with_context(|| misfit(handler))
}

/// Falls back on hex, and then leaves a warning: a certified answer is worth showing even if the cell has misdescribed it.
pub fn show(kind: &Type, bytes: &[u8], warning: &mut Option<String>) -> Value {
    or_hex(kind.decode(bytes), bytes, warning)
}

fn or_hex(
    decoded: Result<Value, tess_interface::Error>,
    bytes: &[u8],
    warning: &mut Option<String>,
) -> Value {
    decoded.unwrap_or_else(|why| {
        warning.get_or_insert_with(|| {
            format!("A value is shown as bytes, since its cell's description does not fit it: {why}")
        });
        hex::encode(bytes).into()
    })
}

/// As JSON if that fits, and otherwise as a string. Where the word fits as text it keeps any quotes, since it may be a user's own.
fn parse(word: &str, encode: impl Fn(&Value) -> Result<Vec<u8>, tess_interface::Error>) -> Result<Vec<u8>> {
    let as_string = encode(&word.into());
    // A byte order mark, as from `"$(cat FILE)"`.
    if as_string.is_err() && word.starts_with('\u{feff}') {
        return parse(word.trim_start_matches('\u{feff}'), encode);
    }
    Ok(match parse_json(word) {
        Ok(Value::String(_)) if as_string.is_ok() => as_string?,
        Ok(json) => encode(&json).or_else(|error| as_string.map_err(|_| error))?,
        Err(error) if word.trim_start().starts_with(['{', '[']) => as_string.map_err(|_| error)?,
        Err(_) => as_string?,
    })
}

pub fn parameters(handler: &Handler) -> &[(String, Type)] {
    if let Type::Struct(fields) = &handler.args { fields } else { &[] }
}

fn signature(handler: &Handler) -> String {
    let parameters: Vec<_> =
        parameters(handler).iter().map(|(name, kind)| format!("{name}: {kind}")).collect();
    format!("{}({})", handler.name, parameters.join(", "))
}

/// What `tess read` was asked for.
pub enum Selection<'a> {
    Everything(&'a Interface),
    One { key: Vec<u8>, kind: &'a Type },
    Map { prefix: Vec<u8>, map: &'a StoredMap, slice: Option<Slice> },
}

impl<'a> Selection<'a> {
    pub fn new(interface: &'a Interface, item: Option<&str>, key: Option<Given>) -> Result<Self> {
        let Some(name) = item else { return Ok(Self::Everything(interface)) };
        Ok(match (interface.value(name), interface.map(name), key) {
            (Some(value), _, None) => Self::One { key: name.into(), kind: &value.value },
            (Some(_), _, Some(_)) => bail!("`{name}` is one value, not a map, so it takes no key"),
            (_, Some(map), None) => Self::Map { prefix: map.prefix(), map, slice: None },
            (_, Some(map), Some(key)) => {
                let key = match key {
                    Given::Word(word) => parse(word, |json| map.encode_key(json)),
                    Given::Json(json) => map.encode_key(json).map_err(Into::into),
                };
                Self::One {
                    key: key.with_context(|| format!("that is no key of `{name}`"))?,
                    kind: &map.value,
                }
            }
            (None, None, _) => {
                let names: Vec<_> = stored(interface).map(|(name, _)| name).collect();
                bail!(
                    "the cell describes nothing named `{name}`, only [{}]. --hex reads any keys",
                    names.join(", ")
                )
            }
        })
    }

    pub fn keys(&self) -> Keys<'_> {
        match self {
            Self::Everything(_) => Keys::Prefix(&[]),
            Self::One { key, .. } => Keys::One(key),
            Self::Map { prefix, slice, .. } => slice.as_ref().map_or(Keys::Prefix(prefix), Slice::keys),
        }
    }

    fn covers(&self, stored: &[u8]) -> bool {
        match self {
            Self::Everything(_) => true,
            Self::One { key, .. } => key == stored,
            // During a migration it has a second copy, under another generation.
            Self::Map { map, .. } => {
                let name = stored
                    .iter()
                    .position(|byte| *byte == b'/')
                    .and_then(|end| str::from_utf8(&stored[..end]).ok());
                name.map(without_generation) == Some(without_generation(&map.name))
            }
        }
    }

    /// Its name among everything. A map may have the name of a value, since their keys differ.
    fn label(&self, name: &str, interface: &Interface) -> String {
        match self {
            Self::Map { .. } if interface.value(name).is_some() => format!("{name}/"),
            _ => name.into(),
        }
    }

    /// What it shows, with the sealed fields opened whose keys are here, and any warning.
    pub async fn open(&self, sealing: &Sealing, reading: &CellReading) -> Result<(Value, Option<String>)> {
        let mut warning = None;
        let value = self.show(reading, &mut warning);
        match self.type_if_sealed() {
            Some(kind) => Ok((sealing.open(&kind, value).await?, warning)),
            None => Ok((value, warning)),
        }
    }

    /// The type of what it shows, as far as that has sealed fields.
    fn type_if_sealed(&self) -> Option<Type> {
        match self {
            Self::Everything(interface) => {
                let items = stored(interface)
                    .filter_map(|(name, it)| Some((it.label(name, interface), it.type_if_sealed()?)));
                Some(Type::Struct(items.collect()))
            }
            Self::One { kind, .. } => kind.has_sealed().then(|| (*kind).clone()),
            Self::Map { map, .. } => map
                .value
                .has_sealed()
                .then(|| Type::List(Type::Tuple(vec![map.key.clone(), map.value.clone()]).into())),
        }
    }

    /// What is absent is `null`, and nothing else is. A map is a list of pairs, since its keys need not be strings.
    fn show(&self, reading: &CellReading, warning: &mut Option<String>) -> Value {
        match self {
            Self::Everything(interface) => {
                let mut shown: Map<_, _> = stored(interface)
                    .map(|(name, it)| (it.label(name, interface), it.show(reading, warning)))
                    .collect();
                // Such as a library's items, or what an earlier module has left.
                let described = Vec::from_iter(stored(interface).map(|(_, it)| it));
                let others =
                    reading.entries.iter().filter(|(key, _)| !described.iter().any(|it| it.covers(key)));
                let others: Map<_, _> =
                    others.map(|(key, value)| (hex::encode(key), hex::encode(value).into())).collect();
                if !others.is_empty() {
                    shown.insert("(not described)".into(), others.into());
                }
                shown.into()
            }
            Self::One { key, kind } => {
                reading.get(key).map(|bytes| present(show(kind, bytes, warning))).into()
            }
            Self::Map { prefix, map, .. } => {
                let entries = reading.entries.iter().filter(|(key, _)| key.starts_with(prefix));
                entries
                    .map(|(key, value)| {
                        json!([or_hex(map.decode_key(key), key, warning), show(&map.value, value, warning)])
                    })
                    .collect()
            }
        }
    }
}

fn stored(interface: &Interface) -> impl Iterator<Item = (&str, Selection<'_>)> {
    interface.items.iter().filter_map(|item| match item {
        Item::Value(value) => {
            Some((&*value.name, Selection::One { key: value.name.clone().into(), kind: &value.value }))
        }
        Item::Map(map) => {
            Some((without_generation(&map.name), Selection::Map { prefix: map.prefix(), map, slice: None }))
        }
        _ => None,
    })
}

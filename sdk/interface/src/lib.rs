//! Reads the interface that the SDK puts in a module, and with it converts between JSON and the bytes that
//! cells take, return and store. Modules and bytes may come from anyone.
//!
//! It also plans upgrades, for the replicas that enforce them and for the tools that explain them.

mod declared;
mod described;
mod from_json;
mod history;
mod identity;
mod index;
mod plan;
mod route;
mod schema;
mod sealed;
mod shape;
mod to_json;

use std::collections::BTreeSet;

pub use described::{Described, Signature};
pub use history::{SourceDigests, check_continues};
pub use index::Index;
pub use plan::{Move, Obstacle, Plan};
pub use route::Route;
pub use schema::{Conversion, RowConversion, Schema, is_in_item, map_item};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
pub use shape::Type;
pub use to_json::{Numbers, present};
use wasmparser::{Parser, Payload};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

/// Arguments, replies and values are Borsh. A map's keys are written so that their bytes sort as they do.
#[derive(Clone, Copy, PartialEq)]
enum Encoding {
    Borsh,
    Key,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Interface {
    pub items: Vec<Item>,
    /// The names of the calls that only read.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub queries: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Item {
    Init(Handler),
    Upgrade(Handler),
    Call(Handler),
    Answer(Handler),
    Timer(Handler),
    Value(StoredValue),
    Map(StoredMap),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handler {
    pub name: String,
    /// A struct with a field for each argument.
    pub args: Type,
    pub reply: Type,
    pub refusal: Type,
    /// What an answer handler takes from its callee.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaited: Option<Type>,
}

/// Stored under the bytes of its name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredValue {
    pub name: String,
    pub value: Type,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredMap {
    pub name: String,
    pub key: Type,
    pub value: Type,
}

macro_rules! find {
    ($interface:expr, $pattern:pat $(if $guard:expr)? => $found:expr) => {
        $interface.items.iter().find_map(|item| match item {
            $pattern $(if $guard)? => Some($found),
            _ => None,
        })
    };
}

impl Interface {
    /// Empty for a module that describes nothing.
    pub fn of(wasm: &[u8]) -> Result<Self, Error> {
        Self::of_section(wasm, "tess.interface")
    }

    /// The same again, with sets and maps told from lists, and with the names of `#[data]` types. It is empty for an SDK before version 9.
    pub fn named_by(wasm: &[u8]) -> Result<Self, Error> {
        Self::of_section(wasm, "tess.named")
    }

    fn of_section(wasm: &[u8], name: &str) -> Result<Self, Error> {
        let unreadable =
            |error: &dyn std::fmt::Display| Error(format!("the interface is unreadable: {error}"));
        Parser::new(0).parse_all(wasm).try_for_each(|it| it.map(drop)).map_err(|error| unreadable(&error))?;
        let queries: Vec<Value> =
            lines_of(sections(wasm, "tess.queries")).map_err(|error| unreadable(&error))?;
        Ok(Self {
            items: lines_of(sections(wasm, name)).map_err(|error| unreadable(&error))?,
            queries: queries.iter().filter_map(|line| line["name"].as_str()).map(Into::into).collect(),
        })
    }

    /// Describes as bytes each value or map that is described twice, with different types, as an older module's may be.
    pub fn without_ambiguity(mut self) -> Self {
        let names = self.items.iter().filter_map(|item| self.name_if_ambiguous(item));
        let names: BTreeSet<String> = names.map(Into::into).collect();
        for item in &mut self.items {
            match item {
                Item::Value(it) if names.contains(&it.name) => it.value = Type::Raw,
                Item::Map(it) if names.contains(&it.name) => (it.key, it.value) = (Type::Raw, Type::Raw),
                _ => {}
            }
        }
        self
    }

    fn name_if_ambiguous<'a>(&self, item: &'a Item) -> Option<&'a str> {
        match item {
            Item::Value(it) if self.value(&it.name) != Some(it) => Some(&it.name),
            Item::Map(it) if self.map(&it.name) != Some(it) => Some(&it.name),
            _ => None,
        }
    }

    pub fn init(&self) -> Option<&Handler> {
        find!(self, Item::Init(handler) => handler)
    }

    pub fn upgrade(&self, name: &str) -> Option<&Handler> {
        find!(self, Item::Upgrade(handler) if handler.name == name => handler)
    }

    pub fn call(&self, name: &str) -> Option<&Handler> {
        find!(self, Item::Call(handler) if handler.name == name => handler)
    }

    pub fn value(&self, name: &str) -> Option<&StoredValue> {
        find!(self, Item::Value(value) if value.name == name => value)
    }

    /// The name may lack its generation.
    pub fn map(&self, name: &str) -> Option<&StoredMap> {
        find!(self, Item::Map(map) if map.name == name || without_generation(&map.name) == name => map)
    }
}

/// `orders`, for a map that is stored as `orders@2`.
pub fn without_generation(name: &str) -> &str {
    let before_digits = name.trim_end_matches(|it: char| it.is_ascii_digit());
    before_digits.strip_suffix('@').filter(|_| before_digits != name).unwrap_or(name)
}

/// The custom sections of that name, as far as the module can be parsed.
pub fn sections<'a>(wasm: &'a [u8], name: &str) -> impl Iterator<Item = &'a [u8]> {
    Parser::new(0).parse_all(wasm).map_while(Result::ok).filter_map(move |payload| match payload {
        Payload::CustomSection(section) if section.name() == name => Some(section.data()),
        _ => None,
    })
}

/// Whether the module imports a function of that name, as far as it can be parsed.
pub fn imports(wasm: &[u8], name: &str) -> bool {
    Parser::new(0).parse_all(wasm).map_while(Result::ok).any(|payload| match payload {
        Payload::ImportSection(section) => {
            section.into_imports().map_while(Result::ok).any(|it| it.name == name)
        }
        _ => false,
    })
}

fn lines_of<'a, T: DeserializeOwned>(sections: impl Iterator<Item = &'a [u8]>) -> serde_json::Result<Vec<T>> {
    sections.flat_map(|text| serde_json::Deserializer::from_slice(text).into_iter()).collect()
}

impl StoredMap {
    /// What all of this map's keys in the store start with.
    pub fn prefix(&self) -> Vec<u8> {
        format!("{}/", self.name).into_bytes()
    }

    /// Where that entry is in the store.
    pub fn encode_key(&self, key: &Value) -> Result<Vec<u8>, Error> {
        Ok([self.prefix(), from_json::encode(&self.key, key, Encoding::Key)?].concat())
    }

    /// As [`Self::encode_key`], but of a tuple or a struct it takes only the first members too: an array of them, an object of
    /// them, or the first by itself if that is neither.
    pub fn encode_leading(&self, given: &Value) -> Result<Vec<u8>, Error> {
        let count = given.as_array().map(Vec::len).or(given.as_object().map(|it| it.len()));
        let key = match (&self.key, count) {
            (Type::Tuple(members), Some(count)) => Type::Tuple(members.iter().take(count).cloned().collect()),
            (Type::Struct(fields), Some(count)) => Type::Struct(fields.iter().take(count).cloned().collect()),
            (Type::Tuple(_) | Type::Struct(_), None) => {
                return self.encode_leading(&vec![given.clone()].into());
            }
            _ => return self.encode_key(given),
        };
        Ok([self.prefix(), from_json::encode(&key, given, Encoding::Key)?].concat())
    }

    pub fn decode_key(&self, stored: &[u8]) -> Result<Value, Error> {
        let key = stored.strip_prefix(&self.prefix()[..]);
        let key = key.ok_or_else(|| Error(format!("the key is not in the map `{}`", self.name)))?;
        to_json::decode(&self.key, key, Encoding::Key, Numbers::Readable)
    }
}

impl Type {
    /// A struct, and so a handler's arguments, may be an object or an array in the order of its fields.
    pub fn encode(&self, json: &Value) -> Result<Vec<u8>, Error> {
        self.check_raw()?;
        from_json::encode(self, json, Encoding::Borsh)
    }

    pub fn decode(&self, bytes: &[u8]) -> Result<Value, Error> {
        self.decode_with(bytes, Numbers::Readable)
    }

    pub fn decode_with(&self, bytes: &[u8], numbers: Numbers) -> Result<Value, Error> {
        self.check_raw()?;
        to_json::decode(self, bytes, Encoding::Borsh, numbers)
    }
}

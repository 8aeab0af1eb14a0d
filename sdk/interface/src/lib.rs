//! Reads the interface that the SDK puts in a module, and with it converts between JSON and the bytes that
//! cells take, return and store. Modules and bytes may come from anyone.

mod changes;
mod from_json;
mod shape;
mod to_json;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_json::Value;
pub use shape::Type;
pub use to_json::present;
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
    /// What an answer handler takes from its callee. Only [`Interface::kept_by`] has it.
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

    /// What the module and its libraries store, and the types of its methods, timers and answer handlers, with sets and maps told from lists.
    /// It is only for comparing modules, and is empty for those of an older SDK.
    pub fn kept_by(wasm: &[u8]) -> Result<Self, Error> {
        Self::of_section(wasm, "tess.kept")
    }

    /// The same again, with sets told from maps, and with the names of `#[data]` types. It is empty for an SDK before version 9.
    pub fn named_by(wasm: &[u8]) -> Result<Self, Error> {
        Self::of_section(wasm, "tess.named")
    }

    fn of_section(wasm: &[u8], name: &str) -> Result<Self, Error> {
        let unreadable =
            |error: &dyn std::fmt::Display| Error(format!("the interface is unreadable: {error}"));
        let mut items = Vec::new();
        for payload in Parser::new(0).parse_all(wasm) {
            if let Payload::CustomSection(section) = payload.map_err(|error| unreadable(&error))?
                && section.name() == name
            {
                for item in serde_json::Deserializer::from_slice(section.data()).into_iter() {
                    items.push(item.map_err(|error| unreadable(&error))?);
                }
            }
        }
        Ok(Self { items })
    }

    /// The name of a value or a map that is described twice, with different types. Nothing says which of them the store has.
    pub fn ambiguous_name(&self) -> Option<&str> {
        self.items.iter().find_map(|item| self.name_if_ambiguous(item))
    }

    /// The names of this interface's values and maps that `all`, which has the libraries' too, describes with several types.
    pub fn names_shared_in<'a>(&self, all: &'a Self) -> impl Iterator<Item = &'a str> {
        let is_ours = |item: &&Item| match item {
            Item::Value(it) => self.value(&it.name).is_some(),
            Item::Map(it) => self.map(&it.name).is_some(),
            _ => false,
        };
        all.items.iter().filter(is_ours).filter_map(|item| all.name_if_ambiguous(item))
    }

    /// Describes such values and maps as bytes.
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

    pub fn upgrade(&self) -> Option<&Handler> {
        find!(self, Item::Upgrade(handler) => handler)
    }

    pub fn call(&self, name: &str) -> Option<&Handler> {
        find!(self, Item::Call(handler) if handler.name == name => handler)
    }

    pub fn value(&self, name: &str) -> Option<&StoredValue> {
        find!(self, Item::Value(value) if value.name == name => value)
    }

    pub fn map(&self, name: &str) -> Option<&StoredMap> {
        find!(self, Item::Map(map) if map.name == name => map)
    }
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

    pub fn decode_key(&self, stored: &[u8]) -> Result<Value, Error> {
        let key = stored.strip_prefix(&self.prefix()[..]);
        let key = key.ok_or_else(|| Error(format!("the key is not in the map `{}`", self.name)))?;
        to_json::decode(&self.key, key, Encoding::Key)
    }
}

impl Type {
    /// A struct, and so a handler's arguments, may be an object or an array in the order of its fields.
    pub fn encode(&self, json: &Value) -> Result<Vec<u8>, Error> {
        self.check_raw()?;
        from_json::encode(self, json, Encoding::Borsh)
    }

    pub fn decode(&self, bytes: &[u8]) -> Result<Value, Error> {
        self.check_raw()?;
        to_json::decode(self, bytes, Encoding::Borsh)
    }
}

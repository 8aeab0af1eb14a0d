//! Refuses arguments that say one thing twice. A JSON parser or the cell would keep one of the two in silence.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::{Context, Result, bail};
use serde::de::{Deserialize, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::Value;
use tess_interface::Handler;

/// Parses JSON in which no object has a field twice.
pub fn parse_json(text: &str) -> serde_json::Result<Value> {
    serde_json::from_str::<UniqueFields>(text)?;
    serde_json::from_str(text)
}

/// Fails if a map in these arguments has a key twice, or a set a member. Only the section `tess.named` tells those from
/// lists, so the handler must be from there. Going by the bytes makes two spellings of one value, such as `7` and `"7"`, equal.
pub fn refuse_repeats(named: Option<&Handler>, args: &[u8]) -> Result<()> {
    let Some(handler) = named else { return Ok(()) };
    let check = || sort_collections(&mut handler.args.decode(args)?);
    check().with_context(|| format!("nothing was sent, because the arguments do not fit {}", handler.name))
}

/// Inner collections are sorted first, since sets that differ only in order are the same key or member.
fn sort_collections(value: &mut Value) -> Result<()> {
    match value {
        Value::Array(items) => items.iter_mut().try_for_each(sort_collections)?,
        Value::Object(fields) => match (fields.remove("set of"), fields.remove("map of")) {
            (Some(set), _) => *value = sorted_unique(set, "member", |member| member)?,
            (_, Some(map)) => *value = sorted_unique(map, "key", |pair| &pair[0])?,
            _ => fields
                .iter_mut()
                .try_for_each(|(name, field)| sort_collections(field).context(name.clone()))?,
        },
        _ => {}
    }
    Ok(())
}

fn sorted_unique(collection: Value, noun: &str, key_of: fn(&Value) -> &Value) -> Result<Value> {
    let mut items: Vec<Value> = match collection {
        Value::String(bytes) => hex::decode(bytes)?.into_iter().map(Value::from).collect(),
        list => serde_json::from_value(list)?,
    };
    items.iter_mut().try_for_each(sort_collections)?;
    items.sort_by_cached_key(|item| key_of(item).to_string());
    match items.windows(2).find(|pair| key_of(&pair[0]) == key_of(&pair[1])) {
        Some(pair) => bail!("the {noun} {} is given twice", key_of(&pair[0])),
        None => Ok(items.into()),
    }
}

/// Any JSON value in which no object has a field twice. It keeps nothing.
struct UniqueFields;

impl<'de> Deserialize<'de> for UniqueFields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self)
    }
}

macro_rules! accept {
    ($($method:ident($($scalar:ty)?)),*) => {$(
        fn $method<E>(self $(, _: $scalar)?) -> Result<Self, E> {
            Ok(self)
        }
    )*};
}

impl<'de> Visitor<'de> for UniqueFields {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("JSON")
    }

    accept!(visit_unit(), visit_bool(bool), visit_u64(u64), visit_i64(i64), visit_f64(f64), visit_str(&str));

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self, A::Error> {
        while items.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Self, A::Error> {
        let mut names = BTreeSet::new();
        while let Some(name) = fields.next_key::<String>()? {
            if let Some(name) = names.replace(name) {
                return Err(A::Error::custom(format_args!("the field `{name}` is given twice")));
            }
            fields.next_value::<Self>()?;
        }
        Ok(self)
    }
}

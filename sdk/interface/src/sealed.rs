//! Finds the `Sealed<T>` fields of a value.

use serde_json::Value;

use crate::Type;
use crate::to_json::looks_absent;

impl Type {
    /// `T`, if this is a `Sealed<T>`.
    fn sealed(&self) -> Option<&Self> {
        let Self::Struct(fields) = self else { return None };
        let [(first, Self::List(byte)), (second, Self::Array(content, 0))] = &fields[..] else { return None };
        (first == "sealed" && **byte == Self::U8 && second == "of").then_some(content)
    }

    pub fn has_sealed(&self) -> bool {
        self.sealed().is_some()
            || match self {
                Self::Option(inner) | Self::List(inner) | Self::Array(inner, _) => inner.has_sealed(),
                Self::Tuple(members) => members.iter().any(Self::has_sealed),
                Self::Struct(members) | Self::Enum(members) => {
                    members.iter().any(|(_, kind)| kind.has_sealed())
                }
                _ => false,
            }
    }

    /// Each part of the JSON that stands for a sealed field, with the type of its content. What does not fit the type is passed over.
    pub fn sealed_in<'a>(&'a self, json: &'a mut Value) -> Vec<(&'a Self, &'a mut Value)> {
        if let Some(content) = self.sealed() {
            return vec![(content, json)];
        }
        let within = |(kind, json): (&'a Self, &'a mut Value)| kind.sealed_in(json);
        match (self, json) {
            (Self::Option(_), json) if looks_absent(json) => Vec::new(),
            (Self::Option(inner), json) => inner.sealed_in(json),
            (Self::List(inner) | Self::Array(inner, _), Value::Array(items)) => {
                items.iter_mut().flat_map(|it| inner.sealed_in(it)).collect()
            }
            (Self::Tuple(members), Value::Array(items)) => {
                members.iter().zip(items).flat_map(within).collect()
            }
            (Self::Struct(fields), Value::Array(items)) => {
                fields.iter().map(|(_, kind)| kind).zip(items).flat_map(within).collect()
            }
            (Self::Struct(members) | Self::Enum(members), Value::Object(given)) => {
                let kind_of =
                    |name: &String| members.iter().find(|(known, _)| known == name).map(|(_, kind)| kind);
                given
                    .iter_mut()
                    .filter_map(|(name, json)| Some((kind_of(name)?, json)))
                    .flat_map(within)
                    .collect()
            }
            _ => Vec::new(),
        }
    }
}

//! Types, as the interface describes them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Error;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Type {
    Bool,
    U8,
    U16,
    U32,
    U64,
    U128,
    I8,
    I16,
    I32,
    I64,
    I128,
    F32,
    F64,
    String,
    /// All the bytes that are left.
    Raw,
    Option(Box<Type>),
    List(Box<Type>),
    Array(Box<Type>, usize),
    Tuple(Vec<Type>),
    Struct(Vec<(String, Type)>),
    Enum(Vec<(String, Type)>),
}

#[derive(Clone, Copy)]
pub(crate) struct Integer {
    pub(crate) bytes: usize,
    pub(crate) signed: bool,
}

impl Type {
    pub(crate) fn integer(&self) -> Option<Integer> {
        let (bytes, signed) = match self {
            Self::U8 | Self::I8 => (1, *self == Self::I8),
            Self::U16 | Self::I16 => (2, *self == Self::I16),
            Self::U32 | Self::I32 => (4, *self == Self::I32),
            Self::U64 | Self::I64 => (8, *self == Self::I64),
            Self::U128 | Self::I128 => (16, *self == Self::I128),
            _ => return None,
        };
        Some(Integer { bytes, signed })
    }

    /// Fails if bytes can follow a `Raw`, which would take them for its own. An SDK before version 9 allowed that.
    pub fn check_raw(&self) -> Result<(), Error> {
        match self.misplaces_raw(true) {
            true => Err(Error(format!("a `raw` in {self} would take the bytes that follow it"))),
            false => Ok(()),
        }
    }

    fn misplaces_raw(&self, is_last: bool) -> bool {
        let in_a_row = |from_last: &mut dyn Iterator<Item = &Type>| {
            from_last.enumerate().any(|(index, member)| member.misplaces_raw(is_last && index == 0))
        };
        match self {
            Self::Raw => !is_last,
            Self::Option(inner) => inner.misplaces_raw(is_last),
            Self::List(inner) => inner.misplaces_raw(false),
            Self::Array(inner, len) => inner.misplaces_raw(is_last && *len <= 1),
            Self::Tuple(members) => in_a_row(&mut members.iter().rev()),
            Self::Struct(fields) => in_a_row(&mut fields.iter().rev().map(|(_, field)| field)),
            Self::Enum(variants) => variants.iter().any(|(_, variant)| variant.misplaces_raw(is_last)),
            _ => false,
        }
    }

    pub(crate) fn is_unit(&self) -> bool {
        matches!(self, Self::Tuple(members) if members.is_empty())
    }
}

/// Much as Rust would write it.
impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let field = |(name, kind): &(String, Type)| format!("{name}: {kind}");
        let variant = |(name, kind): &(String, Type)| match kind.is_unit() {
            true => name.clone(),
            false => format!("{name}({kind})"),
        };
        match self {
            Self::Option(inner) => write!(f, "option<{inner}>"),
            Self::List(inner) => write!(f, "[{inner}]"),
            Self::Array(inner, len) => write!(f, "[{inner}; {len}]"),
            Self::Tuple(members) => write!(f, "({})", join(members, Self::to_string, ", ")),
            Self::Struct(fields) => write!(f, "{{{}}}", join(fields, field, ", ")),
            Self::Enum(variants) if variants.is_empty() => f.write_str("never"),
            Self::Enum(variants) => f.write_str(&join(variants, variant, " | ")),
            primitive => f.write_str(&format!("{primitive:?}").to_lowercase()),
        }
    }
}

fn join<T>(items: &[T], show: impl Fn(&T) -> String, between: &str) -> String {
    items.iter().map(show).collect::<Vec<_>>().join(between)
}

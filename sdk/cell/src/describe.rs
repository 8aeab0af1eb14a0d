//! The interface description. The compiler writes it, as JSON, into a custom section of the module, so
//! it costs nothing at run time and can be read without running anything.

use alloc::boxed::Box;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;
use alloc::vec::Vec;

type Fields = &'static [(&'static str, Type)];

/// The shape of a value's Borsh encoding.
#[derive(Clone, Copy)]
pub enum Type {
    Primitive(&'static str),
    Option(&'static Type),
    List(&'static Type),
    /// A set or a map. It is encoded as a list, but drops repeated keys when it reads one.
    Sorted(&'static Type),
    Array(&'static Type, usize),
    Tuple(&'static [Type]),
    Struct(Fields),
    Enum(Fields),
}

#[diagnostic::on_unimplemented(note = "mark the type with `#[data]`")]
pub trait Describe {
    const TYPE: Type;
}

macro_rules! describe {
    ($([$($generics:tt)*] $rust:ty => $shape:expr;)*) => {$(
        impl<$($generics)*> Describe for $rust {
            const TYPE: Type = $shape;
        }
    )*};
    ($($primitive:ty),*) => {
        describe! { $([] $primitive => Type::Primitive(stringify!($primitive));)* }
    };
}

describe!(bool, u8, u16, u32, u64, u128, i8, i16, i32, i64, i128, f32, f64);
describe! {
    [] String => Type::Primitive("string");
    [T: Describe] Box<T> => T::TYPE;
    [T: Describe] Option<T> => Type::Option(&T::TYPE);
    [T: Describe] Vec<T> => Type::List(&T::TYPE);
    [T: Describe] BTreeSet<T> => Type::Sorted(&T::TYPE);
    [K: Describe, V: Describe] BTreeMap<K, V> => Type::Sorted(&<(K, V)>::TYPE);
    [T: Describe, const N: usize] [T; N] => Type::Array(&T::TYPE, N);
    [] () => Type::Tuple(&[]);
    [A: Describe] (A,) => Type::Tuple(&[A::TYPE]);
    [A: Describe, B: Describe] (A, B) => Type::Tuple(&[A::TYPE, B::TYPE]);
    [A: Describe, B: Describe, C: Describe] (A, B, C) => Type::Tuple(&[A::TYPE, B::TYPE, C::TYPE]);
    [A: Describe, B: Describe, C: Describe, D: Describe] (A, B, C, D) =>
        Type::Tuple(&[A::TYPE, B::TYPE, C::TYPE, D::TYPE]);
}

/// A `Value` or a `Map`, as the description sees it.
pub trait Stored {
    const KIND: &'static str;
    const TYPES: Fields;
}

/// The last parameter of an answer handler, as the description sees it.
pub trait Awaited {
    const TYPE: Type;
}

impl<R: Describe, E: Describe> Awaited for crate::Answer<R, E> {
    const TYPE: Type = Type::Enum(&[("Reply", R::TYPE), ("Refused", E::TYPE)]);
}

/// One line of the description: a handler, or something stored.
pub struct Item {
    pub kind: &'static str,
    pub name: &'static str,
    pub types: Fields,
    /// Whether sets and maps are told from lists, as the comparison before an upgrade needs.
    pub is_exact: bool,
}

impl Item {
    pub const fn json_len(&self) -> usize {
        let mut json = Json { out: &mut [], len: 0, is_exact: self.is_exact };
        json.item(self);
        json.len
    }

    pub const fn json<const LEN: usize>(&self) -> [u8; LEN] {
        let mut out = [0; LEN];
        Json { out: &mut out, len: 0, is_exact: self.is_exact }.item(self);
        out
    }
}

/// Counts what does not fit, so that one pass can size the buffer for the next.
struct Json<'a> {
    out: &'a mut [u8],
    len: usize,
    is_exact: bool,
}

impl Json<'_> {
    const fn item(&mut self, item: &Item) {
        self.text(r#"{"kind":""#).text(item.kind).text(r#"","name":""#).text(item.name).text("\"");
        let mut index = 0;
        while index < item.types.len() {
            let (role, shape) = &item.types[index];
            self.text(",\"").text(role).text("\":").shape(shape);
            index += 1;
        }
        self.text("}\n");
    }

    const fn shape(&mut self, shape: &Type) -> &mut Self {
        match shape {
            Type::Primitive(name) => self.text("\"").text(name).text("\""),
            Type::Option(inner) => self.text(r#"{"option":"#).shape(inner).text("}"),
            Type::Sorted(inner) if self.is_exact => {
                self.text(r#"{"struct":[["sorted",{"list":"#).shape(inner).text("}]]}")
            }
            Type::List(inner) | Type::Sorted(inner) => self.text(r#"{"list":"#).shape(inner).text("}"),
            Type::Array(inner, len) => {
                self.text(r#"{"array":["#).shape(inner).text(",").number(*len).text("]}")
            }
            Type::Struct(fields) => self.text(r#"{"struct":["#).fields(fields).text("]}"),
            Type::Enum(variants) => self.text(r#"{"enum":["#).fields(variants).text("]}"),
            Type::Tuple(members) => {
                self.text(r#"{"tuple":["#);
                let mut index = 0;
                while index < members.len() {
                    self.comma_unless_first(index).shape(&members[index]);
                    index += 1;
                }
                self.text("]}")
            }
        }
    }

    const fn fields(&mut self, fields: Fields) -> &mut Self {
        let mut index = 0;
        while index < fields.len() {
            let (name, shape) = &fields[index];
            self.comma_unless_first(index).text("[\"").text(name).text("\",").shape(shape).text("]");
            index += 1;
        }
        self
    }

    const fn comma_unless_first(&mut self, index: usize) -> &mut Self {
        self.text(if index == 0 { "" } else { "," })
    }

    const fn number(&mut self, number: usize) -> &mut Self {
        if number >= 10 {
            self.number(number / 10);
        }
        self.byte(b'0' + (number % 10) as u8);
        self
    }

    const fn text(&mut self, text: &str) -> &mut Self {
        let mut index = 0;
        while index < text.len() {
            self.byte(text.as_bytes()[index]);
            index += 1;
        }
        self
    }

    const fn byte(&mut self, byte: u8) {
        if self.len < self.out.len() {
            self.out[self.len] = byte;
        }
        self.len += 1;
    }
}

//! The interface description. The compiler writes it, as JSON, into a custom section of the module, so
//! it costs nothing at run time and can be read without running anything.

use alloc::boxed::Box;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;
use alloc::vec::Vec;

use crate::declared::{Declaration, Word};

pub(crate) type Fields = &'static [(&'static str, Type)];

/// The shape of a value's Borsh encoding.
#[derive(Clone, Copy)]
pub enum Type {
    Primitive(&'static str),
    Option(&'static Type),
    List(&'static Type),
    /// A set. It is encoded as a list, but drops repeated members when it reads one.
    Sorted(&'static Type),
    /// A map, given the type of its pairs. It is encoded as a list, but drops repeated keys when it reads one.
    Map(&'static Type),
    /// A `#[data]` type. Its name adds nothing to the encoding, but says what the bytes mean.
    Named(&'static str, &'static Type),
    /// A declaration and its shape. The attributes write it.
    #[doc(hidden)]
    Declared(&'static Declaration, &'static Type),
    Array(&'static Type, usize),
    Tuple(&'static [Type]),
    Struct(Fields),
    Enum(Fields),
}

impl Type {
    /// Panics, and so stops the build, if bytes can follow a `Raw`, which would take them for its own.
    pub(crate) const fn check_raw(&self, is_last: bool) {
        let mut index = 0;
        match *self {
            Self::Primitive(name) => assert!(
                is_last || !matches!(name.as_bytes(), b"raw"),
                "`Raw` takes all the bytes that are left, so it must come last, and not in a collection: use `Vec<u8>`"
            ),
            Self::Option(inner) | Self::Named(_, inner) | Self::Declared(_, inner) => {
                inner.check_raw(is_last)
            }
            Self::List(inner) | Self::Sorted(inner) | Self::Map(inner) => inner.check_raw(false),
            Self::Array(inner, len) => inner.check_raw(is_last && len <= 1),
            Self::Tuple(members) => {
                while index < members.len() {
                    members[index].check_raw(is_last && index + 1 == members.len());
                    index += 1;
                }
            }
            Self::Struct(members) | Self::Enum(members) => {
                while index < members.len() {
                    let ends_it = matches!(self, Self::Enum(_)) || index + 1 == members.len();
                    members[index].1.check_raw(is_last && ends_it);
                    index += 1;
                }
            }
        }
    }

    /// Whether it has a set or a map anywhere in it.
    pub(crate) const fn drops_repeats(&self) -> bool {
        match *self {
            Self::Sorted(_) | Self::Map(_) => true,
            Self::Option(inner)
            | Self::List(inner)
            | Self::Array(inner, _)
            | Self::Named(_, inner)
            | Self::Declared(_, inner) => inner.drops_repeats(),
            Self::Primitive(_) => false,
            Self::Tuple(mut members) => {
                while let [first, rest @ ..] = members
                    && !first.drops_repeats()
                {
                    members = rest;
                }
                !members.is_empty()
            }
            Self::Struct(mut members) | Self::Enum(mut members) => {
                while let [(_, first), rest @ ..] = members
                    && !first.drops_repeats()
                {
                    members = rest;
                }
                !members.is_empty()
            }
        }
    }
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
    [K: Describe, V: Describe] BTreeMap<K, V> => Type::Map(&<(K, V)>::TYPE);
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
    const TYPES: Fields;
}

/// The last parameter of an answer handler, as the description sees it.
pub trait Awaited {
    const TYPE: Type;
}

impl<R: Describe, E: Describe> Awaited for crate::Answer<R, E> {
    const TYPE: Type = Type::Enum(&[("Reply", R::TYPE), ("Refused", E::TYPE)]);
}

/// The sections that describe a module. A released section never says more, because the next upgrade compares it with the old module's.
#[derive(Clone, Copy)]
pub enum Section {
    /// `tess.interface` has the encoding alone.
    Interface,
    /// `tess.named` also tells sets and maps from lists, and has the names of `#[data]` types.
    Named,
    /// `tess.schema` has each type in both of those forms.
    Schema,
    /// `tess.declared` has the paths of the `#[data]` types and aliases that declarations use.
    Declared,
}

/// One line of a description.
pub struct Item {
    pub kind: &'static str,
    pub name: &'static str,
    /// Those that are empty are left out.
    pub texts: &'static [(&'static str, &'static str)],
    pub types: Fields,
}

impl Item {
    pub const fn json_len(&self, section: Section) -> usize {
        Json::new(&mut [], section).line(self).len
    }

    pub const fn json<const LEN: usize>(&self, section: Section) -> [u8; LEN] {
        let mut out = [0; LEN];
        Json::new(&mut out, section).line(self);
        out
    }

    /// The number by which code names this line of the schema: a hash of its text.
    pub const fn id(&self) -> u64 {
        Json::new(&mut [], Section::Schema).members(self).hash
    }
}

#[cfg(not(target_arch = "wasm32"))]
impl Type {
    /// As `tess.interface` and `tess.named` write it.
    pub(crate) fn json(&self) -> [String; 2] {
        [Section::Interface, Section::Named].map(|section| {
            let mut out = alloc::vec![0; Json::new(&mut [], section).shape(self).len];
            Json::new(&mut out, section).shape(self);
            String::from_utf8(out).expect("it is made of whole strings")
        })
    }
}

/// A position within an alias's type, and that of the alias itself.
struct Position<'a> {
    outer: Option<&'a Position<'a>>,
    own: &'a str,
}

/// Counts what does not fit, so that one pass can size the buffer for the next.
struct Json<'a> {
    out: &'a mut [u8],
    len: usize,
    /// FNV-1a, of all that has been written.
    hash: u64,
    section: Section,
}

impl<'a> Json<'a> {
    const fn new(out: &'a mut [u8], section: Section) -> Self {
        Self { out, len: 0, hash: 0xcbf2_9ce4_8422_2325, section }
    }

    const fn line(&mut self, item: &Item) -> &mut Self {
        let id = self.members(item).hash;
        if let b"callee" = item.kind.as_bytes() {
            self.text(r#","id":"#).number(id);
        }
        self.text("}\n")
    }

    const fn members(&mut self, item: &Item) -> &mut Self {
        self.text(r#"{"kind":""#).text(item.kind).text(r#"","name":""#).text(item.name).text("\"");
        let (mut texts, mut types) = (item.texts, item.types);
        while let [(field, text), rest @ ..] = texts {
            if !text.is_empty() {
                self.text(",\"").text(field).text("\":\"").text(text).text("\"");
            }
            texts = rest;
        }
        while let [(role, shape), rest @ ..] = types {
            shape.check_raw(true);
            self.text(",\"").text(role).text("\":");
            match self.section {
                Section::Schema => self.both_forms(shape),
                _ => self.shape(shape),
            };
            types = rest;
        }
        self
    }

    const fn both_forms(&mut self, shape: &Type) -> &mut Self {
        self.section = Section::Interface;
        self.text("[").shape(shape).section = Section::Named;
        self.text(",").shape(shape).section = Section::Schema;
        self.text("]")
    }

    const fn shape(&mut self, shape: &Type) -> &mut Self {
        match shape {
            Type::Primitive(name) => self.text("\"").text(name).text("\""),
            Type::Option(inner) => self.text(r#"{"option":"#).shape(inner).text("}"),
            Type::Sorted(inner) | Type::Map(inner) => match (self.section, shape) {
                (Section::Interface, _) => self.shape(&Type::List(inner)),
                // No field can have these names.
                (_, Type::Map(_)) => self.labelled("map of", &Type::List(inner)),
                _ => self.labelled("set of", &Type::List(inner)),
            },
            Type::Named(name, inner) => match self.section {
                Section::Interface | Section::Declared => self.shape(inner),
                _ => self.labelled(name, inner),
            },
            Type::Declared(Declaration { module, name, words }, inner) => match self.section {
                Section::Declared => {
                    self.text(r#"{"struct":[[""#).text(module).text("::").text(name).words(words, None);
                    self.text("\",").shape(inner).text("]]}")
                }
                _ => self.shape(inner),
            },
            Type::List(inner) => self.text(r#"{"list":"#).shape(inner).text("}"),
            Type::Array(inner, len) => {
                self.text(r#"{"array":["#).shape(inner).text(",").number(*len as u64).text("]}")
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

    /// Writes a struct of one field, which has that field's encoding.
    const fn labelled(&mut self, label: &str, shape: &Type) -> &mut Self {
        self.text(r#"{"struct":[[""#).text(label).text("\",").shape(shape).text("]]}")
    }

    /// Writes the words of a label. Those of an alias follow its own, as if its type were written in its place.
    const fn words(&mut self, mut words: &[Word], outer: Option<&Position>) -> &mut Self {
        while let [word, rest @ ..] = words {
            let position = Position { outer, own: word.position };
            self.text(" ").position(&position).text(word.mark).text(word.text);
            if let Some(Declaration { module, name, words }) = word.alias {
                self.text(" ").position(&position).text("@").text(module).text("::").text(name);
                self.words(words, Some(&position));
            }
            words = rest;
        }
        self
    }

    const fn position(&mut self, position: &Position) -> &mut Self {
        if let Some(outer) = position.outer {
            self.position(outer);
        }
        self.text(position.own)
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

    const fn number(&mut self, number: u64) -> &mut Self {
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
        self.hash = (self.hash ^ byte as u64).wrapping_mul(0x100_0000_01b3);
    }
}

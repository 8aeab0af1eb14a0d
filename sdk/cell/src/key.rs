//! Map keys, encoded so that their bytes sort as they do.

use alloc::string::String;
use alloc::vec::Vec;

use crate::{Caller, CellId, Describe};

/// Integers are big-endian, the signed ones with the top bit flipped. Arrays, tuples and structs are their
/// members in order; `bool`, options and enums are a byte and then the variant. Strings and byte vectors write each `00` as
/// `00 ff` and end with `00 00`.
#[diagnostic::on_unimplemented(
    note = "mark a type of your own with `#[data(key)]`. No float or collection can be in a key"
)]
pub trait Key: Describe + Sized {
    fn write(&self, out: &mut Vec<u8>);
    /// Takes one key off the front of `bytes`.
    fn read(bytes: &mut &[u8]) -> Option<Self>;
}

/// A tuple or a struct whose first members are `P`, which is one of them or a tuple of several.
#[diagnostic::on_unimplemented(message = "keys of the type `{Self}` do not begin with `{P}`")]
pub trait StartsWith<P> {}

impl<A, B> StartsWith<A> for (A, B) {}
impl<A, B, C> StartsWith<A> for (A, B, C) {}
impl<A, B, C> StartsWith<(A, B)> for (A, B, C) {}
impl<A, B, C, D> StartsWith<A> for (A, B, C, D) {}
impl<A, B, C, D> StartsWith<(A, B)> for (A, B, C, D) {}
impl<A, B, C, D> StartsWith<(A, B, C)> for (A, B, C, D) {}

impl Key for bool {
    fn write(&self, out: &mut Vec<u8>) {
        out.push((*self).into());
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        u8::read(bytes).filter(|byte| *byte < 2).map(|byte| byte == 1)
    }
}

impl<K: Key> Key for Option<K> {
    fn write(&self, out: &mut Vec<u8>) {
        self.is_some().write(out);
        self.iter().for_each(|key| key.write(out));
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        if bool::read(bytes)? { K::read(bytes).map(Some) } else { Some(None) }
    }
}

impl<const N: usize> Key for [u8; N] {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let (key, rest) = bytes.split_first_chunk()?;
        *bytes = rest;
        Some(*key)
    }
}

macro_rules! integer_keys {
    ($($integer:ty),*) => {$(
        impl Key for $integer {
            fn write(&self, out: &mut Vec<u8>) {
                (self ^ Self::MIN).to_be_bytes().write(out);
            }

            fn read(bytes: &mut &[u8]) -> Option<Self> {
                Some(Self::from_be_bytes(Key::read(bytes)?) ^ Self::MIN)
            }
        }
    )*};
}

integer_keys!(u8, u16, u32, u64, u128, i8, i16, i32, i64, i128);

macro_rules! tuple_keys {
    ($(($($member:ident $index:tt),*))*) => {$(
        impl<$($member: Key),*> Key for ($($member,)*) {
            fn write(&self, out: &mut Vec<u8>) {
                $(self.$index.write(out);)*
            }

            fn read(bytes: &mut &[u8]) -> Option<Self> {
                Some(($($member::read(bytes)?,)*))
            }
        }
    )*};
}

tuple_keys!((A 0, B 1) (A 0, B 1, C 2) (A 0, B 1, C 2, D 3));

fn write_escaped(bytes: &[u8], out: &mut Vec<u8>) {
    for &byte in bytes {
        out.push(byte);
        if byte == 0 {
            out.push(0xff);
        }
    }
    out.extend_from_slice(&[0, 0]);
}

impl Key for Vec<u8> {
    fn write(&self, out: &mut Vec<u8>) {
        write_escaped(self, out);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let mut key = Vec::new();
        loop {
            let byte = u8::read(bytes)?;
            if byte == 0 && u8::read(bytes)? == 0 {
                return Some(key);
            }
            key.push(byte);
        }
    }
}

impl Key for String {
    fn write(&self, out: &mut Vec<u8>) {
        write_escaped(self.as_bytes(), out);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Self::from_utf8(Key::read(bytes)?).ok()
    }
}

impl Key for CellId {
    fn write(&self, out: &mut Vec<u8>) {
        (self.subnet, self.tenant, self.number).write(out);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let (subnet, tenant, number) = Key::read(bytes)?;
        Some(Self { subnet, tenant, number })
    }
}

impl Key for Caller {
    fn write(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Client(key) => (0u8, key).write(out),
            Self::Cell(cell) => (1u8, cell).write(out),
        }
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        match u8::read(bytes)? {
            0 => Key::read(bytes).map(Self::Client),
            1 => Key::read(bytes).map(Self::Cell),
            _ => None,
        }
    }
}

//! Values that cross a cell's boundary, as Borsh.

use alloc::vec::Vec;

use borsh::io::{Read, Result, Write};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Describe, Type};

/// A type that can be an argument, a reply or a stored value. Mark your own with [`#[data]`](macro@crate::data).
pub trait Data: BorshSerialize + BorshDeserialize + Describe {}

impl<T: BorshSerialize + BorshDeserialize + Describe> Data for T {}

/// A handler's arguments are encoded one after another, which is also the encoding of their tuple.
pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    value.serialize(&mut bytes).expect("the value has no encoding");
    bytes
}

/// `None` unless the bytes are exactly one `T`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    T::try_from_slice(bytes).ok()
}

/// Bytes without a length before them. It takes all that is left, so it can only come last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Raw(pub Vec<u8>);

impl BorshSerialize for Raw {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for Raw {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let mut bytes = Vec::new();
        let mut chunk = [0; 256];
        loop {
            match reader.read(&mut chunk)? {
                0 => return Ok(Self(bytes)),
                read => bytes.extend_from_slice(&chunk[..read]),
            }
        }
    }
}

impl Describe for Raw {
    const TYPE: Type = Type::Primitive("raw");
}

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

/// Bytes that are not the canonical encoding of what was expected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct Malformed(pub String);

impl From<Malformed> for io::Error {
    fn from(error: Malformed) -> Self {
        Self::new(io::ErrorKind::InvalidData, error.0)
    }
}

/// The buffer has just the size needed. The library's own would take at least 1 KiB.
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(borsh::object_length(value).unwrap_or(0));
    value.serialize(&mut bytes).expect("writing to memory cannot fail");
    bytes
}

/// Reads a trailing field. A row of an earlier version ends before it, and a peer may still show such a row.
pub fn or_default<T: BorshDeserialize + Default>(row: &mut impl Read) -> io::Result<T> {
    let mut first = [0];
    match row.read(&mut first)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut first.chain(row)),
    }
}

/// Decodes all of `bytes`: anything left over is an error.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Malformed> {
    borsh::from_slice(bytes).map_err(|error| Malformed(error.to_string()))
}

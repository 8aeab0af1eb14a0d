//! Values that cross a cell's boundary, as Borsh.

use alloc::vec::Vec;

use borsh::io::{ErrorKind, Read, Result, Write};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Describe, Type};

/// A type that can be an argument, a reply or a stored value. Mark your own with [`#[data]`](macro@crate::data).
pub trait Data: BorshSerialize + BorshDeserialize + Describe {}

impl<T: BorshSerialize + BorshDeserialize + Describe> Data for T {}

/// A handler's arguments are encoded one after another, which is also the encoding of their tuple.
pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    encode_within(128, value)
}

/// The same, for a value that will most likely take no more than `bytes`.
#[inline]
pub(crate) fn encode_within(bytes: usize, value: &impl BorshSerialize) -> Vec<u8> {
    let mut writer = Writer(Vec::with_capacity(bytes));
    value.serialize(&mut writer).expect("the value has no encoding");
    writer.0
}

/// Appends to a vector. Borsh's own writer lends the vector to the code that grows it, so its length has to be stored and loaded
/// again for every field.
struct Writer(Vec<u8>);

impl Write for Writer {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> Result<()> {
        while self.0.capacity().wrapping_sub(self.0.len()) < bytes.len() {
            self.0 = grown(core::mem::take(&mut self.0), bytes.len());
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        Ok(())
    }
}

#[cold]
#[inline(never)]
fn grown(mut bytes: Vec<u8>, more: usize) -> Vec<u8> {
    bytes.reserve(more);
    bytes
}

/// `None` unless the bytes are exactly one `T`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let mut reader = Reader(bytes);
    T::deserialize_reader(&mut reader).ok().filter(|_| reader.0.is_empty())
}

/// Reads a slice. Borsh's own reader words an error for every field, and the code for that keeps the compiler from
/// reducing a field to a comparison and a load.
pub(crate) struct Reader<'a>(pub(crate) &'a [u8]);

impl Read for Reader<'_> {
    #[inline]
    fn read(&mut self, out: &mut [u8]) -> Result<usize> {
        self.0.read(out)
    }

    #[inline(always)]
    fn read_exact(&mut self, out: &mut [u8]) -> Result<()> {
        out.copy_from_slice(self.0.split_off(..out.len()).ok_or(ErrorKind::InvalidData)?);
        Ok(())
    }
}

/// Bytes without a length before them. It takes all that is left, so a cell that has it anywhere but last does not build.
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

//! A handler's name in a message, with the types in which its input was written (rule `types.messages`).

use std::io::{self, Read, Write};
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::TypeDigest;
use tess_protocol::limits::NAME_BYTES_MAX;

use crate::Name;

#[derive(Clone, Debug, Default)]
pub struct TypedName {
    pub name: Name,
    /// Of a call's arguments, or of an answer handler's context.
    pub args_type: Option<TypeDigest>,
    pub answer_type: AnswerType,
}

/// What is known of the type of the reply or refusal that an answer handler is given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AnswerType {
    /// The call named no types, and so nor does its answer.
    #[default]
    Unnamed,
    /// The callee has not replied or refused, or has not described the handler that did.
    Wanted,
    Named(TypeDigest),
}

/// Flags in the name's length. A name without types is thus a plain Borsh string.
const HAS_ARGS_TYPE: u32 = 1 << 31;
const WANTS_ANSWER_TYPE: u32 = 1 << 30;
const HAS_ANSWER_TYPE: u32 = 1 << 29;
const LENGTH: u32 = HAS_ANSWER_TYPE - 1;

impl BorshSerialize for TypedName {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let (flag, answer_type) = match self.answer_type {
            AnswerType::Unnamed => (0, None),
            AnswerType::Wanted => (WANTS_ANSWER_TYPE, None),
            AnswerType::Named(digest) => (HAS_ANSWER_TYPE, Some(digest)),
        };
        (self.name.len() as u32 | flag | self.args_type.map_or(0, |_| HAS_ARGS_TYPE)).serialize(writer)?;
        writer.write_all(self.name.as_bytes())?;
        self.args_type.into_iter().chain(answer_type).try_for_each(|digest| writer.write_all(&digest.0))
    }
}

impl BorshDeserialize for TypedName {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (head, mut bytes) = (u32::deserialize_reader(reader)?, [0; NAME_BYTES_MAX]);
        let bytes = bytes.get_mut(..(head & LENGTH) as usize).ok_or(io::ErrorKind::InvalidData)?;
        reader.read_exact(bytes)?;
        let name = Name::from_utf8(bytes).map_err(|_| io::ErrorKind::InvalidData)?;
        let mut digest = || BorshDeserialize::deserialize_reader(reader).map(TypeDigest);
        let args_type = (head & HAS_ARGS_TYPE != 0).then(&mut digest).transpose()?;
        let answer_type = match head & (WANTS_ANSWER_TYPE | HAS_ANSWER_TYPE) {
            0 => AnswerType::Unnamed,
            WANTS_ANSWER_TYPE => AnswerType::Wanted,
            HAS_ANSWER_TYPE => AnswerType::Named(digest()?),
            _ => return Err(io::ErrorKind::InvalidData.into()),
        };
        Ok(Self { name, args_type, answer_type })
    }
}

impl Deref for TypedName {
    type Target = str;

    fn deref(&self) -> &str {
        &self.name
    }
}

impl<T: Into<Name>> From<T> for TypedName {
    fn from(name: T) -> Self {
        Self { name: name.into(), args_type: None, answer_type: AnswerType::Unnamed }
    }
}

#[cfg(test)]
mod tests {
    use tess_protocol::{decode, encode};

    use super::*;

    #[test]
    fn a_name_reads_back_with_its_types_and_without_any_is_a_plain_string() {
        assert_eq!(encode(&TypedName::from("sell")), encode("sell"));
        for answer_type in [AnswerType::Unnamed, AnswerType::Wanted, AnswerType::Named(TypeDigest([2; 8]))] {
            for args_type in [None, Some(TypeDigest([1; 8]))] {
                let name = "n".repeat(NAME_BYTES_MAX);
                let bytes = encode(&TypedName { name: name.as_str().into(), args_type, answer_type });
                let read: TypedName = decode(&bytes).unwrap();
                assert_eq!((&*read, read.args_type, read.answer_type), (&*name, args_type, answer_type));
            }
        }
    }
}

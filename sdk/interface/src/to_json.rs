//! From a cell's bytes to JSON.

use serde_json::{Number, Value, json};

use crate::shape::Integer;
use crate::{Encoding, Error, Type};

/// A list of things that take no bytes could claim to be any length. This counts values and their names.
const JSON_SIZE_FREE: usize = 1 << 22;
/// Each byte that is read allows this much more.
const JSON_SIZE_PER_BYTE: usize = 1 << 10;

/// How integers of up to 64 bits, and `f32`s, are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Numbers {
    /// An integer that JavaScript would round is a string of digits, and an `f32` has its shortest decimal.
    Readable,
    /// Every integer is a number, and an `f32` is the `f64` of the same value. Outboxes' posts have this form. It must never change,
    /// because a webhook may refuse a repeat whose body is not the one that an earlier release posted.
    Fixed,
}

pub(crate) fn decode(
    kind: &Type,
    bytes: &[u8],
    encoding: Encoding,
    numbers: Numbers,
) -> Result<Value, Error> {
    let mut reader =
        Reader { rest: bytes, encoding, numbers, size: 0, size_max: JSON_SIZE_FREE, empty_size: 0 };
    let json = reader.value(kind).filter(|_| reader.rest.is_empty());
    json.ok_or_else(|| Error(format!("those {} bytes are not {kind}", bytes.len())))
}

/// A value that is there. One that would look absent is wrapped, so `Some(None)` is `{"Some": null}`.
pub fn present(json: Value) -> Value {
    if looks_absent(&json) { json!({ "Some": json }) } else { json }
}

/// Whether it is `null`, within any number of such wrappers.
pub(crate) fn looks_absent(json: &Value) -> bool {
    match json {
        Value::Object(entries) => entries.len() == 1 && entries.get("Some").is_some_and(looks_absent),
        json => json.is_null(),
    }
}

/// JSON has no number for `inf`, `-inf` or `NaN`, so those become strings.
fn float(value: f64) -> Value {
    if value.is_finite() { value.into() } else { value.to_string().into() }
}

impl Numbers {
    fn integer(self, value: i128) -> Value {
        let is_number = self == Self::Fixed || value.abs() < 1 << f64::MANTISSA_DIGITS;
        Number::from_i128(value).filter(|_| is_number).map_or_else(|| value.to_string().into(), Value::Number)
    }

    fn widened(self, value: f32) -> f64 {
        let is_usable = |short: &f64| self == Self::Readable && *short as f32 == value;
        value.to_string().parse().ok().filter(is_usable).unwrap_or(value.into())
    }
}

struct Reader<'a> {
    rest: &'a [u8],
    encoding: Encoding,
    numbers: Numbers,
    /// Of the JSON so far.
    size: usize,
    size_max: usize,
    /// How much of that is for items that took no bytes. Other bytes allow no more of those.
    empty_size: usize,
}

impl<'a> Reader<'a> {
    fn value(&mut self, kind: &Type) -> Option<Value> {
        self.grow(8)?;
        Some(match kind {
            Type::Bool => self.flag()?.into(),
            Type::F32 => float(self.numbers.widened(f32::from_le_bytes(self.array()?))),
            Type::F64 => float(f64::from_le_bytes(self.array()?)),
            Type::String => String::from_utf8(self.byte_string()?).ok()?.into(),
            Type::Raw => hex::encode(std::mem::take(&mut self.rest)).into(),
            Type::Option(inner) => match self.flag()? {
                true => present(self.value(inner)?),
                false => Value::Null,
            },
            Type::List(inner) if **inner == Type::U8 => hex::encode(self.byte_string()?).into(),
            Type::List(inner) => (0..self.len()?).map(|_| self.item(inner)).collect::<Option<_>>()?,
            Type::Array(inner, len) if **inner == Type::U8 => hex::encode(self.take(*len)?).into(),
            Type::Array(inner, len) => (0..*len).map(|_| self.item(inner)).collect::<Option<_>>()?,
            _ if kind.is_unit() => Value::Null,
            Type::Tuple(members) => members.iter().map(|member| self.value(member)).collect::<Option<_>>()?,
            Type::Struct(fields) => fields.iter().map(|field| self.field(field)).collect::<Option<_>>()?,
            Type::Enum(variants) => {
                let variant = variants.get(usize::from(self.take(1)?[0]))?;
                let (name, content) = self.field(variant)?;
                if variant.1.is_unit() { name.into() } else { json!({ name: content }) }
            }
            _ => self.integer(kind.integer()?)?,
        })
    }

    fn grow(&mut self, size: usize) -> Option<()> {
        self.size += size;
        (self.size <= self.size_max).then_some(())
    }

    fn item(&mut self, kind: &Type) -> Option<Value> {
        let (bytes, size, empty_size) = (self.rest.len(), self.size, self.empty_size);
        let item = self.value(kind)?;
        if self.rest.len() == bytes {
            self.empty_size = empty_size + self.size - size;
        }
        (self.empty_size <= JSON_SIZE_FREE).then_some(item)
    }

    fn field(&mut self, (name, kind): &(String, Type)) -> Option<(String, Value)> {
        self.grow(name.len())?;
        Some((name.clone(), self.value(kind)?))
    }

    /// The widest types become strings of digits.
    fn integer(&mut self, Integer { bytes, signed }: Integer) -> Option<Value> {
        // In the top bytes, so that shifting down extends the sign.
        let mut top = [0; 16];
        top[..bytes].copy_from_slice(self.take(bytes)?);
        match self.encoding {
            Encoding::Borsh => top[..bytes].reverse(),
            Encoding::Key => top[0] ^= u8::from(signed) << 7,
        }
        let unused_bits = 128 - 8 * bytes;
        Some(match (signed, bytes) {
            (true, 16) => i128::from_be_bytes(top).to_string().into(),
            (false, 16) => u128::from_be_bytes(top).to_string().into(),
            (true, _) => self.numbers.integer(i128::from_be_bytes(top) >> unused_bits),
            (false, _) => self.numbers.integer((u128::from_be_bytes(top) >> unused_bits) as i128),
        })
    }

    fn byte_string(&mut self) -> Option<Vec<u8>> {
        if self.encoding == Encoding::Borsh {
            let len = self.len()?;
            return self.take(len).map(Vec::from);
        }
        let mut bytes = Vec::new();
        loop {
            let [byte] = self.array()?;
            if byte == 0 && self.array()? == [0] {
                return Some(bytes);
            }
            bytes.push(byte);
        }
    }

    fn flag(&mut self) -> Option<bool> {
        let [byte] = self.array()?;
        (byte < 2).then_some(byte == 1)
    }

    fn len(&mut self) -> Option<usize> {
        Some(u32::from_le_bytes(self.array()?) as usize)
    }

    fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.take(N)?.try_into().ok()
    }

    fn take(&mut self, len: usize) -> Option<&'a [u8]> {
        self.size_max = self.size_max.saturating_add(len.saturating_mul(JSON_SIZE_PER_BYTE));
        self.rest.split_off(..len)
    }
}

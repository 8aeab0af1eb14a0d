//! From JSON to a cell's bytes.

use serde_json::Value;

use crate::shape::Integer;
use crate::to_json::looks_absent;
use crate::{Encoding, Error, Type};

pub(crate) fn encode(kind: &Type, json: &Value, encoding: Encoding) -> Result<Vec<u8>, Error> {
    let mut writer = Writer { bytes: Vec::new(), encoding };
    writer.value(kind, json)?;
    Ok(writer.bytes)
}

struct Writer {
    bytes: Vec<u8>,
    encoding: Encoding,
}

impl Writer {
    fn value(&mut self, kind: &Type, json: &Value) -> Result<(), Error> {
        let wrong = || Error(format!("expected {kind}, but found {}", without_secrets(json)));
        let hex =
            |text: &str| hex::decode(text).map_err(|_| Error(format!("expected hex, but found {json}")));
        if let Some(integer) = kind.integer() {
            if integer.bytes == 16 && json.is_f64() {
                return Err(Error(format!("{}. A whole number beyond 64 bits must be in quotes", wrong())));
            }
            return self.integer(integer, json).ok_or_else(wrong);
        }
        match (kind, json) {
            (Type::Bool, Value::Bool(value)) => self.bytes.push((*value).into()),
            (Type::F32 | Type::F64, _) if json == "NaN" => {
                return Err(Error("a cell cannot decode NaN".into()));
            }
            (Type::F32, _) => {
                let fits = float(json).filter(|value| (*value as f32).is_finite() == value.is_finite());
                self.bytes.extend((fits.ok_or_else(wrong)? as f32).to_le_bytes());
            }
            (Type::F64, _) => self.bytes.extend(float(json).ok_or_else(wrong)?.to_le_bytes()),
            (Type::String, Value::String(text)) => self.byte_string(text.as_bytes()),
            (Type::Raw, Value::String(text)) => self.bytes.extend(hex(text)?),
            (Type::Option(_), Value::Null) => self.bytes.push(0),
            (Type::Option(inner), _) => {
                self.bytes.push(1);
                self.value(inner, if looks_absent(json) { &json["Some"] } else { json })?;
            }
            (Type::List(inner), Value::String(text)) if **inner == Type::U8 => self.byte_string(&hex(text)?),
            (Type::List(inner), Value::Array(items)) if self.encoding == Encoding::Borsh => {
                self.bytes.extend((items.len() as u32).to_le_bytes());
                items.iter().try_for_each(|item| self.value(inner, item))?;
            }
            (Type::Array(inner, len), Value::String(text))
                if **inner == Type::U8 && text.len() / 2 == *len =>
            {
                self.bytes.extend(hex(text)?);
            }
            (Type::Array(inner, len), Value::Array(items)) if items.len() == *len => {
                items.iter().try_for_each(|item| self.value(inner, item))?;
            }
            (_, Value::Null) if kind.is_unit() => {}
            (Type::Tuple(members), Value::Array(items)) if items.len() == members.len() => {
                members.iter().zip(items).try_for_each(|(member, item)| self.value(member, item))?;
            }
            (Type::Struct(fields), Value::Array(items)) if items.len() == fields.len() => {
                fields.iter().zip(items).try_for_each(|(field, item)| self.field(field, item))?;
            }
            (Type::Struct(fields), Value::Object(given)) => {
                if let Some(unknown) = given.keys().find(|key| fields.iter().all(|(name, _)| name != *key)) {
                    return Err(Error(format!("{}: there is no field `{unknown}`", wrong())));
                }
                // What is left out is null, which only an option accepts.
                fields.iter().try_for_each(|field| self.field(field, &json[&field.0]))?;
            }
            (Type::Enum(variants), _) => {
                let (name, content) = variant(json).ok_or_else(wrong)?;
                let index = variants.iter().position(|(known, _)| known == name).ok_or_else(wrong)?;
                self.bytes.push(index as u8);
                self.field(&variants[index], content)?;
            }
            _ => return Err(wrong()),
        }
        Ok(())
    }

    fn field(&mut self, (name, kind): &(String, Type), json: &Value) -> Result<(), Error> {
        self.value(kind, json).map_err(|Error(why)| Error(format!("{name}: {why}")))
    }

    /// A string of digits will do, since not every JSON number is exact.
    fn integer(&mut self, Integer { bytes, signed }: Integer, json: &Value) -> Option<()> {
        let digits = json.as_str().map_or_else(|| json.to_string(), str::to_owned);
        let unused_bits = 128 - 8 * bytes;
        let bits = if signed {
            digits.parse::<i128>().ok().filter(|value| value << unused_bits >> unused_bits == *value)? as u128
        } else {
            digits.parse::<u128>().ok().filter(|value| value << unused_bits >> unused_bits == *value)?
        };
        match self.encoding {
            Encoding::Borsh => self.bytes.extend(&bits.to_le_bytes()[..bytes]),
            Encoding::Key => {
                let ordered = bits << unused_bits ^ u128::from(signed) << 127;
                self.bytes.extend(&ordered.to_be_bytes()[..bytes]);
            }
        }
        Some(())
    }

    fn byte_string(&mut self, bytes: &[u8]) {
        match self.encoding {
            Encoding::Borsh => {
                self.bytes.extend((bytes.len() as u32).to_le_bytes());
                self.bytes.extend(bytes);
            }
            Encoding::Key => {
                for &byte in bytes {
                    self.bytes.push(byte);
                    self.bytes.extend((byte == 0).then_some(0xff));
                }
                self.bytes.extend([0, 0]);
            }
        }
    }
}

fn float(json: &Value) -> Option<f64> {
    match json.as_str() {
        Some(word @ ("inf" | "-inf")) => word.parse().ok(),
        _ => json.as_f64(),
    }
}

/// `"Name"` or `{"Name": content}`.
fn variant(json: &Value) -> Option<(&String, &Value)> {
    match json {
        Value::String(name) => Some((name, &Value::Null)),
        Value::Object(entries) if entries.len() == 1 => entries.iter().next(),
        _ => None,
    }
}

/// Errors end up in logs, which erasing a person does not reach. So they leave out each value that was given to be sealed.
fn without_secrets(json: &Value) -> Value {
    match json {
        Value::Object(fields) if fields.contains_key("person") && fields.contains_key("value") => "…".into(),
        Value::Object(fields) => {
            fields.iter().map(|(name, it)| (name.clone(), without_secrets(it))).collect()
        }
        Value::Array(items) => items.iter().map(without_secrets).collect(),
        other => other.clone(),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_error_leaves_out_what_was_to_be_sealed() {
        let json = serde_json::json!({ "to": [{ "person": "ann", "value": "ann@example.org" }] });
        let error = crate::Type::Bool.encode(&json).unwrap_err().to_string();
        assert!(error.ends_with(r#"found {"to":["…"]}"#), "{error}");
    }
}

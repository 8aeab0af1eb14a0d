//! The digest with which one cell names a value's type to another (rule `types.messages`).
//!
//! It covers the type as far as the value uses it: of each enum, only the variant that the value has. So two cells whose enums
//! differ in length still agree about every value that both can read, whichever of them was upgraded first.

use tess_crypto::Hash;
use tess_interface::{Described, Type};
use tess_protocol::TypeDigest;

/// For each byte of a value that is searched for variants, in each of a type's two forms.
const WALKED_BYTE_GAS: u64 = 4;

/// A type, prepared for naming its values.
#[derive(Default)]
pub(crate) struct ValueType {
    /// For the plain form and the named one, the hash of all but its enums' variants, or 0 if the module lacks that form.
    outlines: [u32; 2],
    /// Where the variants are in each form, if the type has any enum.
    layouts: Option<Box<[Layout; 2]>>,
}

/// How to find the enums in an encoded value. Every part takes at least a byte, so a search is linear in the value.
enum Layout {
    Fixed(usize),
    Rest,
    Option(Box<Layout>),
    List(Box<Layout>),
    Array(Box<Layout>, usize),
    Row(Box<[Layout]>),
    /// Each variant has the hash of its name and outline.
    Enum(Box<[(u32, Layout)]>),
}

impl ValueType {
    pub(crate) fn new(Described { plain, named }: &Described) -> Self {
        let mut has_enum = false;
        let [plain, named] = [plain, named]
            .map(|form| form.as_ref().map_or((0, Layout::Rest), |kind| outline("", kind, &mut has_enum)));
        Self { outlines: [plain.0, named.0], layouts: has_enum.then(|| Box::new([plain.1, named.1])) }
    }

    /// `None` if the type is not described. Adds its price to `gas`.
    #[inline]
    pub(crate) fn digest(&self, value: &[u8], gas: &mut u64) -> Option<TypeDigest> {
        self.halves(value, gas).map(TypeDigest::from_halves)
    }

    /// The same for the arguments of a call whose sender will read a reply of that type.
    #[inline]
    pub(crate) fn digest_awaiting(&self, reply: &Self, args: &[u8], gas: &mut u64) -> Option<TypeDigest> {
        let [plain, named] = self.halves(args, gas)?;
        Some(TypeDigest::from_halves([mix(plain, reply.outlines[0]), mix(named, reply.outlines[1])]))
    }

    #[inline]
    fn halves(&self, value: &[u8], gas: &mut u64) -> Option<[u32; 2]> {
        let mut halves = Some(self.outlines).filter(|[plain, _]| *plain != 0)?;
        if let Some(layouts) = &self.layouts {
            for (layout, half) in layouts.iter().zip(&mut halves) {
                *gas += WALKED_BYTE_GAS * value.len() as u64;
                layout.walk(&mut &value[..], half);
            }
        }
        Some(halves)
    }
}

/// It leaves two zeros at zero, which stands for a form that is not known.
fn mix(hash: u32, more: u32) -> u32 {
    (hash.rotate_left(5) ^ more).wrapping_mul(0x9e37_79b1)
}

fn outline(name: &str, kind: &Type, has_enum: &mut bool) -> (u32, Layout) {
    let mut text = Vec::new();
    write_name(name, &mut text);
    let layout = Layout::of(kind, &mut text, has_enum);
    let [a, b, c, d, ..] = Hash::of(&text).0;
    (u32::from_le_bytes([a, b, c, d]).max(1), layout)
}

fn write_name(name: &str, text: &mut Vec<u8>) {
    text.extend(name.bytes().chain([u8::MAX]));
}

impl Layout {
    /// Also writes the type's outline to `text`.
    fn of(kind: &Type, text: &mut Vec<u8>, has_enum: &mut bool) -> Self {
        let (tag, layout) = match kind {
            Type::Bool => (b'b', Self::Fixed(1)),
            Type::U8 | Type::U16 | Type::U32 | Type::U64 | Type::U128 => (b'u', Self::number(kind, text)),
            Type::I8 | Type::I16 | Type::I32 | Type::I64 | Type::I128 => (b'i', Self::number(kind, text)),
            Type::F32 | Type::F64 => (b'f', Self::number(kind, text)),
            Type::String => (b's', Self::List(Self::Fixed(1).into())),
            Type::Raw => (b'r', Self::Rest),
            Type::Option(inner) => (b'o', Self::Option(Self::of(inner, text, has_enum).into())),
            Type::List(inner) => (b'l', Self::List(Self::of(inner, text, has_enum).into())),
            Type::Array(inner, len) => {
                let inner = Self::of(inner, text, has_enum);
                text.extend((*len as u64).to_le_bytes());
                (b'a', inner.repeated(*len))
            }
            Type::Tuple(members) => (b't', Self::row(members.iter().map(|it| ("", it)), text, has_enum)),
            Type::Struct(fields) => {
                (b'c', Self::row(fields.iter().map(|it| (&*it.0, &it.1)), text, has_enum))
            }
            Type::Enum(variants) => {
                *has_enum |= !variants.is_empty();
                (
                    b'e',
                    Self::Enum(variants.iter().map(|(name, kind)| outline(name, kind, has_enum)).collect()),
                )
            }
        };
        text.push(tag);
        layout
    }

    fn number(kind: &Type, text: &mut Vec<u8>) -> Self {
        let bytes = match kind {
            Type::U8 | Type::I8 => 1,
            Type::U16 | Type::I16 => 2,
            Type::U32 | Type::I32 | Type::F32 => 4,
            Type::U64 | Type::I64 | Type::F64 => 8,
            _ => 16,
        };
        text.push(bytes);
        Self::Fixed(bytes.into())
    }

    fn repeated(self, len: usize) -> Self {
        match (self, len) {
            (_, 0) => Self::Fixed(0),
            (Self::Fixed(bytes), _) => Self::Fixed(bytes.saturating_mul(len)),
            (only, 1) => only,
            (inner, _) => Self::Array(inner.into(), len),
        }
    }

    fn row<'a>(
        members: impl Iterator<Item = (&'a str, &'a Type)>,
        text: &mut Vec<u8>,
        has_enum: &mut bool,
    ) -> Self {
        let mut parts = Vec::new();
        text.push(b'(');
        for (name, kind) in members {
            write_name(name, text);
            match (parts.last_mut(), Self::of(kind, text, has_enum)) {
                (_, Self::Fixed(0)) => {}
                (Some(Self::Fixed(bytes)), Self::Fixed(more)) => *bytes = bytes.saturating_add(more),
                (_, part) => parts.push(part),
            }
        }
        if parts.len() > 1 { Self::Row(parts.into()) } else { parts.pop().unwrap_or(Self::Fixed(0)) }
    }

    /// Mixes in each variant that it meets. `None` means that nothing more can be read.
    fn walk(&self, bytes: &mut &[u8], hash: &mut u32) -> Option<()> {
        match self {
            Self::Fixed(len) => bytes.split_off(..*len).map(drop),
            Self::Rest => None,
            Self::Option(_) if bytes.split_off_first()? == &0 => Some(()),
            Self::Option(inner) => inner.walk(bytes, hash),
            Self::List(inner) => {
                let len = u32::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?) as usize;
                match **inner {
                    Self::Fixed(each) => bytes.split_off(..each.saturating_mul(len)).map(drop),
                    _ => (0..len).try_for_each(|_| inner.walk(bytes, hash)),
                }
            }
            Self::Array(inner, len) => (0..*len).try_for_each(|_| inner.walk(bytes, hash)),
            Self::Row(parts) => parts.iter().try_for_each(|part| part.walk(bytes, hash)),
            Self::Enum(variants) => {
                let (variant, layout) = variants.get(usize::from(*bytes.split_off_first()?))?;
                *hash = mix(*hash, *variant);
                layout.walk(bytes, hash)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digest(json: &str, value: &[u8]) -> TypeDigest {
        let kind = Described { plain: Some(serde_json::from_str(json).unwrap()), named: None };
        ValueType::new(&kind).digest(value, &mut 0).unwrap()
    }

    #[test]
    fn two_types_agree_about_exactly_the_values_whose_variants_both_have() {
        let within = |variants: &str| {
            format!(r#"{{"tuple":["string","u16",{{"list":{{"option":{{"enum":[{variants}]}}}}}}]}}"#)
        };
        let [old, longer, swapped, signed] = [
            r#"["A","u8"],["B","u8"]"#,
            r#"["A","u8"],["B","u8"],["C","u8"]"#,
            r#"["B","u8"],["A","u8"]"#,
            r#"["A","u8"],["B","i8"]"#,
        ]
        .map(within);
        let ending_in = |variant| [1, 0, 0, 0, b'x', 9, 9, 3, 0, 0, 0, 0, 1, 0, 7, 1, variant, 7];

        assert_eq!(digest(&old, &ending_in(1)), digest(&longer, &ending_in(1)));
        assert_ne!(digest(&old, &ending_in(2)), digest(&longer, &ending_in(2)));
        assert_ne!(digest(&old, &ending_in(1)), digest(&swapped, &ending_in(1)));
        assert_eq!(digest(&old, &ending_in(0)), digest(&signed, &ending_in(0)));
        assert_ne!(digest(&old, &ending_in(1)), digest(&signed, &ending_in(1)));
    }

    #[test]
    fn types_that_are_encoded_alike_have_different_digests() {
        let kinds = [
            r#""u16""#,
            r#""i16""#,
            r#"{"array":["u8",2]}"#,
            r#"{"tuple":["u8","u8"]}"#,
            r#"{"tuple":[{"tuple":["u8"]},"u8"]}"#,
            r#"{"struct":[["a","u8"],["b","u8"]]}"#,
            r#"{"struct":[["b","u8"],["a","u8"]]}"#,
            r#"{"option":"u8"}"#,
            r#""raw""#,
        ];
        let digests = std::collections::BTreeSet::from(kinds.map(|kind| digest(kind, &[1, 1]).0));
        assert_eq!(digests.len(), kinds.len());
    }

    /// It would never end if empty members were walked one by one.
    #[test]
    fn a_variant_is_found_behind_any_number_of_empty_members() {
        let empty =
            r#"{"array":[{"tuple":[{"array":[{"enum":[["A","u8"]]},0]},{"tuple":[]}]},999999999999]}"#;
        let kind = format!(r#"{{"tuple":[{{"list":{empty}}},{{"enum":[["A","u8"],["B","u8"]]}}]}}"#);
        assert_ne!(digest(&kind, &[255, 255, 255, 255, 0, 0]), digest(&kind, &[255, 255, 255, 255, 1, 0]));
    }
}

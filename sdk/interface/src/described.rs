//! Types as far as a module describes them, and whether one module reads what another wrote.

use std::fmt;

use serde::Deserialize;

use crate::Type;

/// One type in its two forms. An older module may lack either, and a raw one has neither.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(from = "(Type, Option<Type>)")]
pub struct Described {
    /// Its encoding, with the names of fields and variants.
    pub plain: Option<Type>,
    /// The same with the names of its types, and with sets and maps told from lists.
    pub named: Option<Type>,
}

/// The types of one handler.
#[derive(Debug, Default, PartialEq)]
pub struct Signature {
    /// For an answer handler, its context.
    pub args: Described,
    pub reply: Described,
    pub refusal: Described,
    /// The reply and the refusal that an answer handler takes from its callee.
    pub awaited: [Described; 2],
}

/// The types of a stored item. A value has no key.
#[derive(Debug, Default)]
pub(crate) struct Stored {
    /// A value's key, or a map's prefix with its generation.
    pub(crate) place: String,
    pub(crate) key: Described,
    pub(crate) value: Described,
}

impl From<(Type, Option<Type>)> for Described {
    fn from((plain, named): (Type, Option<Type>)) -> Self {
        Self { plain: Some(plain), named }
    }
}

impl Described {
    pub(crate) fn plain(kind: Type) -> Self {
        Self { plain: Some(kind), named: None }
    }

    pub(crate) fn named(kind: Type) -> Self {
        Self { plain: None, named: Some(kind) }
    }

    /// Takes the forms that it lacks. Returns whether the others agree.
    pub(crate) fn merge(&mut self, other: Self) -> bool {
        [(&mut self.plain, other.plain), (&mut self.named, other.named)].into_iter().all(|pair| match pair {
            (Some(ours), theirs) => theirs.is_none_or(|theirs| *ours == theirs),
            (ours, theirs) => {
                *ours = theirs;
                true
            }
        })
    }

    /// Whether all bytes that were written as `old` mean the same in this type, as far as `old` is described.
    pub(crate) fn reads(&self, old: &Self) -> bool {
        [(&self.plain, &old.plain), (&self.named, &old.named)]
            .into_iter()
            .all(|(new, old)| old.as_ref().is_none_or(|old| new.as_ref().is_some_and(|new| reads(new, old))))
    }

    /// Says how it differs from `old`, unless it reads that.
    pub(crate) fn change_from(&self, old: &Self) -> Option<String> {
        (!self.reads(old)).then(|| format!("was {old}, and is now {self}"))
    }
}

impl Signature {
    /// Whether it has the types of `old` with fewer variants at the ends of enums, as after a rollback.
    pub fn only_drops_variants_of(&self, old: &Self) -> bool {
        let has_same_forms =
            self.args.plain.is_some() && self.args.named.is_some() == old.args.named.is_some();
        has_same_forms && old.change_from(self, "").is_none() && self.change_from(old, "").is_some()
    }

    /// Says which of the types of the handler `name` has changed, if any.
    pub fn change_from(&self, old: &Self, name: &str) -> Option<String> {
        let parts = [
            ("argument list", &self.args, &old.args),
            ("reply", &self.reply, &old.reply),
            ("refusal", &self.refusal, &old.refusal),
            ("awaited reply", &self.awaited[0], &old.awaited[0]),
            ("awaited refusal", &self.awaited[1], &old.awaited[1]),
        ];
        parts
            .into_iter()
            .find_map(|(part, new, old)| Some(format!("the {part} of `{name}` {}", new.change_from(old)?)))
    }
}

/// A long type is cut short, so that an error's advice still fits in an outcome.
impl fmt::Display for Described {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const BYTES_MAX: usize = 1_000;
        match self.named.as_ref().or(self.plain.as_ref()).map(Type::to_string) {
            Some(text) if text.len() > BYTES_MAX => {
                write!(f, "{}...", &text[..text.floor_char_boundary(BYTES_MAX)])
            }
            Some(text) => f.write_str(&text),
            None => f.write_str("not described"),
        }
    }
}

/// Only an enum can grow, at its end. A field must keep its name, since nothing else tells a field that was renamed from two
/// that changed places.
fn reads(new: &Type, old: &Type) -> bool {
    let all_read = |new: &[(String, Type)], old: &[(String, Type)]| {
        new.iter().zip(old).all(|(new, old)| new.0 == old.0 && reads(&new.1, &old.1))
    };
    match (new, old) {
        (Type::Option(new), Type::Option(old)) | (Type::List(new), Type::List(old)) => reads(new, old),
        (Type::Array(new, new_len), Type::Array(old, old_len)) => new_len == old_len && reads(new, old),
        (Type::Tuple(new), Type::Tuple(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| reads(new, old))
        }
        (Type::Struct(new), Type::Struct(old)) => new.len() == old.len() && all_read(new, old),
        (Type::Enum(new), Type::Enum(old)) => new.len() >= old.len() && all_read(new, old),
        _ => new == old,
    }
}

//! The names by which a declaration refers to its types, for the section `tess.declared`. The attributes write these.
//!
//! The compiler erases aliases before any trait sees them. So `#[data]` gives an alias a constant of the same name, which `use`
//! imports along with it, and a declaration looks for that constant.

use core::mem::{ManuallyDrop, transmute_copy};

/// A `#[data]` type or alias, or with no name an item or a handler.
pub struct Declaration {
    pub module: &'static str,
    pub name: &'static str,
    pub words: &'static [Word],
}

/// The constant of a `#[data]` alias. It is known by its alignment, since a constant's type cannot be asked for at compile time.
#[repr(C, align(8192))]
pub struct Alias(pub &'static Declaration);

/// One name in a declaration. `docs/build/cell-reference.md` lists the marks, but for `~`, whose words only `tess-build` reads.
pub struct Word {
    pub(crate) position: &'static str,
    pub(crate) mark: &'static str,
    pub(crate) text: &'static str,
    pub(crate) alias: Option<&'static Declaration>,
}

impl Word {
    pub const fn new(position: &'static str, mark: &'static str, text: &'static str) -> Self {
        Self { position, mark, text, alias: None }
    }

    /// `value` is whatever the written name means as a value, or else `()`. It counts only if `is_in_scope`.
    pub const fn resolved<T>(self, value: T, is_in_scope: bool) -> Self {
        let value = ManuallyDrop::new(value);
        if !is_in_scope || size_of::<T>() == 0 {
            return self;
        } else if align_of::<T>() != align_of::<Alias>() {
            // A constant, as a const argument is.
            return Self { mark: "~", ..self };
        }
        // SAFETY: it runs only at compile time, where any other type with this alignment would fail the check of the reference.
        #[allow(unsafe_code)]
        let alias = unsafe { transmute_copy::<_, &'static Declaration>(&value) };
        Self { mark: "~", alias: Some(alias), ..self }
    }
}

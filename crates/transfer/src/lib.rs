//! Moves a tenant between networks: an export writes all its cells to a file, and an import loads that into a new tenant.
//! `docs/build/export.md` is the manual.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod cut;
mod export;
mod export_file;
mod import;
mod shared;
mod subnet;

pub use self::export::{Exported, export};
pub use self::export_file::{Export, Summary};
pub use self::import::{Imported, abandon_import, import};

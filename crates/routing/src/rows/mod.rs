//! The rows of the state that are routing's own: their keys, their encoding, and each cell's.

pub(crate) mod catalog;
pub(crate) mod cell_types;
pub(crate) mod cells;
pub(crate) mod deletion;
pub mod idle;
pub mod layout;

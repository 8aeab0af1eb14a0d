//! Takes the stored items that a module never touches out of its schema.
//!
//! A cell depends on the crate of each cell that it calls, and every crate describes its items. The SDK's accessors keep a
//! marker of a library's item in the module's data, so the linker's own removal of dead code shows which are used.

use memchr::memmem;

use crate::Library;

const FIELD: &[u8] = br#""used_if":""#;
const LINE_START: &[u8] = br#"{"kind":""#;

pub(crate) fn is_used(module: &[u8], marker: &[u8]) -> bool {
    memmem::find_iter(module, marker).any(|found| !module[..found].ends_with(FIELD))
}

/// Overwrites their lines with spaces, so that no section changes its length. The `#[upgrade]` handlers of those libraries keep theirs.
pub(crate) fn blank_unused_items(module: &mut [u8], libraries: &[Library]) {
    let unused = |at: usize| {
        let rest = &module[at + FIELD.len()..];
        let marker = Some(&rest[..memchr::memchr(b'"', rest)?]).filter(|it| it.starts_with(b"tess.uses "))?;
        let line = memmem::rfind(&module[..at], LINE_START)?..at + memchr::memchr(b'\n', &module[at..])?;
        let is_required = libraries.iter().any(|it| it.marker.as_bytes() == marker);
        (!is_required && !is_used(module, marker)).then_some(line)
    };
    for line in Vec::from_iter(memmem::find_iter(module, FIELD).filter_map(unused)) {
        module[line].fill(b' ');
    }
}

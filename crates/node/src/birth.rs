//! **`start.copied`.** Tells a folder that has been copied, and so may have gone back in time, from one that has stayed in place.
//!
//! A file in the folder holds the time at which the file system made that very file. A copy has the same text, and a later time.
//! Renames, hard links and changes of owner keep the time. A snapshot of the disk does too, and so goes unnoticed, as does
//! everything on a file system that records no such time.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::path::Path;
use std::time::UNIX_EPOCH;

/// In a node's data folder, and in a launcher's folder.
pub const FILE: &str = "born";

/// Makes `file` anew, so that it is no copy.
pub fn record(file: &Path) -> io::Result<()> {
    let draft = file.with_added_extension("new");
    _ = fs::remove_file(&draft);
    let mut written = File::create_new(&draft)?;
    written.write_all(birth_of(&written.metadata()?).as_bytes())?;
    written.sync_all()?;
    fs::rename(draft, file)?;
    File::open(file.with_file_name("."))?.sync_all()
}

/// A file that was never [recorded](record) is no copy. One that cannot be read may be.
pub fn is_copy(file: &Path) -> bool {
    match fs::read(file) {
        Err(error) => error.kind() != io::ErrorKind::NotFound,
        Ok(text) => !fs::metadata(file).is_ok_and(|found| birth_of(&found).as_bytes() == text),
    }
}

/// It is empty if the file system records none.
fn birth_of(file: &Metadata) -> String {
    let birth = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    birth.map_or_else(String::new, |time| time.as_nanos().to_string())
}

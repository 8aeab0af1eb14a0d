//! Bytes that a disk has failed to read. Unlike garbled ones, they may come back.

use std::sync::Arc;
use std::{fmt, io};

use crate::File;

/// A range of a file whose read has failed, and the means to try it again.
#[derive(Clone)]
pub struct Unread {
    /// Absent if the file could not be opened.
    file: Option<Arc<dyn File>>,
    offset: u64,
    bytes: usize,
    description: String,
}

impl Unread {
    pub fn new(name: &str, file: Arc<dyn File>, offset: u64, bytes: usize, why: impl fmt::Display) -> Self {
        let description = format!("{bytes} bytes from byte {offset} of {name} cannot be read: {why}");
        Self { file: Some(file), offset, bytes, description }
    }

    pub(crate) fn unopened(name: &str, error: io::Error) -> Self {
        Self { file: None, offset: 0, bytes: 0, description: format!("{name} cannot be read: {error}") }
    }

    /// Tries again, which can take seconds on a bad sector. Returns whether the file is worth reading anew.
    pub fn retry(&self) -> bool {
        self.file.as_ref().is_none_or(|file| file.read_at(self.offset, &mut vec![0; self.bytes]).is_ok())
    }
}

impl fmt::Display for Unread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.description)
    }
}

impl fmt::Debug for Unread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.description)
    }
}

//! Makes one stream of TCP's bytes and of copies of them, which may be lost, repeated or out of order.

use std::collections::BTreeMap;

/// About a second of copies. TCP fills a gap well within that.
pub(super) const HELD_MAX: usize = 1_024;

pub(super) struct Merger {
    /// How much of the stream TCP has brought, and how much has been passed on, which is never less.
    carried: u64,
    passed: u64,
    /// Copies that have not been passed on, by their offsets.
    held: BTreeMap<u64, Box<[u8]>>,
}

impl Merger {
    pub(super) fn new(read: u64) -> Self {
        Self { carried: read, passed: read, held: BTreeMap::new() }
    }

    pub(super) fn hold(&mut self, offset: u64, bytes: &[u8]) {
        if offset.saturating_add(bytes.len() as u64) > self.passed {
            self.held.insert(offset, bytes.into());
        }
        if self.held.len() > HELD_MAX {
            self.held.pop_last();
        }
    }

    /// Fills `stream` with all that is now next, and returns how much of it TCP has yet to bring.
    pub(super) fn merge(&mut self, carried: &[u8], stream: &mut Vec<u8>) -> usize {
        stream.clear();
        self.pass_on(self.carried, carried, stream);
        self.carried += carried.len() as u64;
        let by_tcp = stream.len();
        while let Some(first) = self.held.first_entry().filter(|first| *first.key() <= self.passed) {
            let (offset, bytes) = first.remove_entry();
            self.pass_on(offset, &bytes, stream);
        }
        stream.len() - by_tcp
    }

    /// `offset` is not past what has been passed on.
    fn pass_on(&mut self, offset: u64, bytes: &[u8], stream: &mut Vec<u8>) {
        let new = bytes.get((self.passed - offset) as usize..).unwrap_or_default();
        stream.extend_from_slice(new);
        self.passed += new.len() as u64;
    }
}

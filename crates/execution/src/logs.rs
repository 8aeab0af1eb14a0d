//! Each cell's newest log lines, in the state, where its owner can read them like any other key.

use std::fmt::Display;

use tess_protocol::keys::{self, KeyRange, LogLine};
use tess_protocol::{Failure, encode};
use tess_routing::layout::{numbered, row_bytes};
use tess_routing::{Slot, Traffic};

pub(crate) const LINES_MAX: u64 = 64;
const REPORT_BYTES_MAX: usize = 512;

/// Lines count against the tenant's storage. One that would take it past its quota is dropped, so that a log
/// never makes a handler fail.
pub(crate) fn append(traffic: &mut Traffic, slot: Slot, text: String) {
    let line = Line::new(traffic, slot, text);
    if line.fits(traffic) {
        line.write(traffic);
    }
}

/// Rule I2. Logs a failure that nobody waits for.
pub(crate) fn report(traffic: &mut Traffic, slot: Slot, what: impl Display, failure: &Failure) {
    // These words are certified, so they are not those that clients show, which may change.
    let why = match failure {
        Failure::Busy => "busy",
        Failure::UnknownCell => "unknown cell",
        Failure::UnknownMethod => "unknown method",
        Failure::OutOfGas => "out of gas",
        Failure::Trapped(why) | Failure::OverQuota(why) | Failure::Invalid(why) => why,
    };
    warn(traffic, slot, format!("{what} failed: {why}"));
}

/// Logs a line of the platform's own. A full store is a common cause of one, so it is never dropped: it takes the room of the
/// cell's oldest lines, and so passes the quota by at most one line for each cell.
pub(crate) fn warn(traffic: &mut Traffic, slot: Slot, mut text: String) {
    text.truncate(text.floor_char_boundary(REPORT_BYTES_MAX));
    let line = Line::new(traffic, slot, text);
    if !line.fits(traffic) {
        let (lines, mut freed) = (KeyRange::under(keys::cell_logs(traffic.id(slot))), 0);
        while freed < line.bytes()
            && let Some(oldest) = traffic.state.next(&lines.start, &lines.end).map(|(key, _)| key.to_vec())
        {
            traffic.charge_row(traffic.id(slot).tenant, 0);
            freed += delete(traffic, slot, &oldest);
        }
    }
    line.write(traffic);
}

/// A cell's next line, paid for and not yet written.
struct Line {
    slot: Slot,
    key: Vec<u8>,
    value: Vec<u8>,
    /// The key of the line that this one pushes out of the log.
    oldest: Option<Vec<u8>>,
}

impl Line {
    fn new(traffic: &mut Traffic, slot: Slot, text: String) -> Self {
        let (cell, row) = (traffic.id(slot), traffic.row(slot));
        let value = encode(&LogLine { height: traffic.height(), seq: row.summary.seq, text });
        let key = |number| numbered(keys::cell_logs(cell), number);
        let line =
            Self { slot, key: key(row.logged), value, oldest: row.logged.checked_sub(LINES_MAX).map(key) };
        traffic.charge_row(cell.tenant, line.bytes());
        line
    }

    fn bytes(&self) -> u64 {
        row_bytes(&self.key, &self.value)
    }

    fn fits(&self, traffic: &mut Traffic) -> bool {
        let freed = self.oldest.as_ref().map_or(0, |key| stored_bytes(traffic, key));
        self.bytes() <= freed || traffic.account(traffic.id(self.slot).tenant).can_store(self.bytes() - freed)
    }

    fn write(self, traffic: &mut Traffic) {
        traffic.usage_mut(traffic.id(self.slot).tenant).storage_bytes += self.bytes();
        traffic.row_mut(self.slot).logged += 1;
        traffic.state.put(&self.key, &self.value);
        if let Some(oldest) = self.oldest {
            delete(traffic, self.slot, &oldest);
        }
    }
}

fn stored_bytes(traffic: &mut Traffic, key: &[u8]) -> u64 {
    traffic.state.get(key).map_or(0, |value| row_bytes(key, value))
}

/// Returns how much storage that freed.
fn delete(traffic: &mut Traffic, slot: Slot, key: &[u8]) -> u64 {
    let freed = stored_bytes(traffic, key);
    traffic.state.delete(key);
    let usage = traffic.usage_mut(traffic.id(slot).tenant);
    usage.storage_bytes = usage.storage_bytes.saturating_sub(freed);
    freed
}

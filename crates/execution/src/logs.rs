//! Each cell's newest log lines, in the state, where its owner can read them like any other key.

use std::fmt::Display;

use tess_protocol::keys::{self, KeyRange, LogLine};
use tess_protocol::{Failure, encode};
use tess_routing::layout::{numbered, row_bytes};
use tess_routing::{BlockContext, CellHandle};

pub(crate) const LINES_MAX: u64 = 64;
const REPORT_BYTES_MAX: usize = 512;

/// The most storage that a line of so much text takes.
pub(crate) const fn line_bytes_max(text_bytes: usize) -> u64 {
    text_bytes as u64 + 64
}

/// The same for the line that [`report`]s a failure.
pub(crate) const REPORT_LINE_BYTES_MAX: u64 = line_bytes_max(REPORT_BYTES_MAX);

/// Lines count against the tenant's storage. One that would take it past its quota is dropped, so that a log
/// never makes a handler fail.
pub(crate) fn append(ctx: &mut BlockContext, handle: CellHandle, text: String) {
    let line = Line::new(ctx, handle, text);
    if line.fits(ctx) {
        line.write(ctx);
    }
}

/// Rule `messages.atomic`. Logs a failure that nobody waits for.
pub(crate) fn report(ctx: &mut BlockContext, handle: CellHandle, what: impl Display, failure: &Failure) {
    warn(ctx, handle, format!("{what} failed: {}", failure.cause()));
}

/// Logs a line of the platform's own. A full store is a common cause of one, so it is never dropped: it takes the room of the
/// cell's oldest lines, and so passes the quota by at most one line for each cell.
pub(crate) fn warn(ctx: &mut BlockContext, handle: CellHandle, mut text: String) {
    text.truncate(text.floor_char_boundary(REPORT_BYTES_MAX));
    let line = Line::new(ctx, handle, text);
    if !line.fits(ctx) {
        let (lines, mut freed) = (KeyRange::under(keys::cell_logs(ctx.id(handle))), 0);
        while freed < line.bytes()
            && let Some(oldest) = ctx.state.next(&lines.start, &lines.end).map(|(key, _)| key.to_vec())
        {
            ctx.charge_row(ctx.id(handle).tenant, 0);
            freed += delete(ctx, handle, &oldest);
        }
    }
    line.write(ctx);
}

/// A cell's next line, paid for and not yet written.
struct Line {
    handle: CellHandle,
    key: Vec<u8>,
    value: Vec<u8>,
    /// The key of the line that this one pushes out of the log.
    oldest: Option<Vec<u8>>,
}

impl Line {
    fn new(ctx: &mut BlockContext, handle: CellHandle, text: String) -> Self {
        let (cell, row) = (ctx.id(handle), ctx.row(handle));
        let value = encode(&LogLine { height: ctx.height(), seq: row.summary.seq, text });
        let key = |number| numbered(keys::cell_logs(cell), number);
        let line =
            Self { handle, key: key(row.logged), value, oldest: row.logged.checked_sub(LINES_MAX).map(key) };
        ctx.charge_row(cell.tenant, line.bytes());
        line
    }

    fn bytes(&self) -> u64 {
        row_bytes(&self.key, &self.value)
    }

    fn fits(&self, ctx: &mut BlockContext) -> bool {
        let freed = self.oldest.as_ref().map_or(0, |key| stored_bytes(ctx, key));
        self.bytes() <= freed || ctx.account(ctx.id(self.handle).tenant).can_store(self.bytes() - freed)
    }

    fn write(self, ctx: &mut BlockContext) {
        ctx.usage_mut(ctx.id(self.handle).tenant).storage_bytes += self.bytes();
        ctx.row_mut(self.handle).logged += 1;
        ctx.state.put(&self.key, &self.value);
        if let Some(oldest) = self.oldest {
            delete(ctx, self.handle, &oldest);
        }
    }
}

fn stored_bytes(ctx: &mut BlockContext, key: &[u8]) -> u64 {
    ctx.state.get(key).map_or(0, |value| row_bytes(key, value))
}

/// Returns how much storage that freed.
fn delete(ctx: &mut BlockContext, handle: CellHandle, key: &[u8]) -> u64 {
    let freed = stored_bytes(ctx, key);
    ctx.state.delete(key);
    let usage = ctx.usage_mut(ctx.id(handle).tenant);
    usage.storage_bytes = usage.storage_bytes.saturating_sub(freed);
    freed
}

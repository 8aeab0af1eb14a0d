//! One request of a buyer's, and where it has been sent.

use std::time::{Duration, Instant};

use tess_client::dispatch::Done;
use tess_client::{CellReading, Reading, Receipt};
use tess_protocol::api::{ReadAt, Tag};
use tess_protocol::keys::KeyRange;
use tess_protocol::{CellId, Height, SignedCall};

use super::sources::Source;

/// Rule H1 of `docs/client-policy.md`: how long a source may be silent.
pub(super) const CONNECT_SILENCE: Duration = Duration::from_millis(200);
pub(super) const READ_SILENCE: Duration = Duration::from_millis(160);
pub(super) const PAGE_SILENCE: Duration = Duration::from_millis(1000);
pub(super) const CALL_SILENCE: Duration = Duration::from_millis(350);
pub(super) const ACCEPTED_SILENCE: Duration = Duration::from_millis(1000);

/// A request that goes to more and more sources until it is answered.
pub(super) struct Request {
    pub(super) cell: CellId,
    pub(super) kind: Kind,
    /// Where it waits now.
    pub(super) attempts: Vec<Attempt>,
    pub(super) tried: Vec<Source>,
    /// How many times it has been hedged.
    pub(super) rounds: u32,
    /// Whether any copy has been written to an open connection.
    pub(super) is_written: bool,
    pub(super) overdue_at: Instant,
}

/// A request at one source.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub(super) source: Source,
    /// These two matter only for a read.
    pub(super) tag: Tag,
    pub(super) height_min: Height,
}

/// What a request is for.
pub(super) enum Kind {
    Call { call: SignedCall, is_accepted: bool, done: Done<Receipt> },
    Read(Box<Read>),
}

/// A read of some keys of a cell, which may take several pages.
pub(super) struct Read {
    /// The cell's row, and then the keys.
    pub(super) ranges: Vec<KeyRange>,
    pub(super) stage: Stage,
    /// The moment against which the age of a first page is judged.
    pub(super) made: Instant,
    pub(super) comparison: Option<Comparison>,
    pub(super) done: Done<CellReading>,
}

/// Which page a read asks for next.
pub(super) enum Stage {
    /// It is hoped that one page will do.
    Whole,
    /// The first of several pages, at a height that its source retains.
    First,
    Later {
        so_far: Box<CellReading>,
        unread: Vec<KeyRange>,
    },
}

/// Rule F4. The answers that were not fresh, with their sources and when they arrived.
pub(super) struct Comparison {
    pub(super) answers: Vec<(Source, Reading, Instant)>,
    /// When two gateways become enough. `None` once they are.
    pub(super) third_late_at: Option<Instant>,
}

impl Request {
    pub(super) fn new(now: Instant, cell: CellId, kind: Kind) -> Self {
        Self {
            cell,
            kind,
            attempts: Vec::new(),
            tried: Vec::new(),
            rounds: 0,
            is_written: false,
            overdue_at: now,
        }
    }

    pub(super) fn silence_max(&self) -> Duration {
        match &self.kind {
            Kind::Call { .. } => CALL_SILENCE,
            Kind::Read(read) if matches!(read.stage, Stage::Whole) => READ_SILENCE,
            Kind::Read(_) => PAGE_SILENCE,
        }
    }

    pub(super) fn call(&self) -> Option<&SignedCall> {
        if let Kind::Call { call, .. } = &self.kind { Some(call) } else { None }
    }

    pub(super) fn comparison(&self) -> Option<&Comparison> {
        if let Kind::Read(read) = &self.kind { read.comparison.as_ref() } else { None }
    }

    pub(super) fn is_later_page(&self) -> bool {
        matches!(&self.kind, Kind::Read(read) if matches!(read.stage, Stage::Later { .. }))
    }

    pub(super) fn attempt_at(&self, source: Source) -> Option<Attempt> {
        self.attempts.iter().copied().find(|attempt| attempt.source == source)
    }

    pub(super) fn withdraw_from(&mut self, source: Source) {
        self.attempts.retain(|attempt| attempt.source != source);
    }

    pub(super) fn deadline(&self) -> Instant {
        let third_late_at = self.comparison().and_then(|comparison| comparison.third_late_at);
        third_late_at.map_or(self.overdue_at, |late| late.min(self.overdue_at))
    }
}

impl Read {
    /// What to ask for next.
    pub(super) fn query(&self, min: Height) -> (ReadAt, &[KeyRange]) {
        match &self.stage {
            Stage::Whole => (ReadAt::Newest { min }, &self.ranges),
            Stage::First => (ReadAt::Retained { min }, &self.ranges),
            Stage::Later { so_far, unread } => (ReadAt::Exactly(so_far.certificate.header.height), unread),
        }
    }
}

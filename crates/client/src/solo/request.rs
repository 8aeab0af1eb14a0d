//! One request of a client's, and where it has been sent.

use std::time::Instant;

use tess_protocol::api::{self, Query, ReadAt, Tag};
use tess_protocol::keys::{KeyRange, Limit};
use tess_protocol::{CellId, Height, SignedCall};

use super::limits::Awaited;
use super::sources::Source;
use crate::dispatch::Done;
use crate::{CellReading, Client, Receipt};

/// A request that goes to more and more sources until it is answered.
pub(super) struct Request {
    pub(super) cell: CellId,
    pub(super) kind: Kind,
    /// One for each source that it has tried since it last started.
    pub(super) attempts: Vec<Attempt>,
    /// Rule `socket.early-read`. The attempt that went with a dial. It becomes the first if that connection is the first to open.
    pub(super) early: Option<Attempt>,
    /// How often it has been overdue. The first two steps are its first hedge, and the others its later rounds.
    pub(super) steps: u32,
    /// Whether it waits for any connection to open.
    pub(super) is_connecting: bool,
    /// Rule `limits.own-delay`. It does not search meanwhile.
    pub(super) is_put_off: bool,
    /// Since when it has had no good answer.
    pub(super) began: Instant,
    pub(super) overdue_at: Instant,
}

/// A request at one source.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub(super) source: Source,
    /// It is false once the source has rejected the request, or its connection has gone.
    pub(super) is_waiting: bool,
    /// When it was first written to an open connection.
    pub(super) written: Option<Instant>,
    /// These three matter only for a read.
    pub(super) tag: Tag,
    pub(super) height_min: Height,
    pub(super) page_bytes: u32,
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
    /// How often it has left a source that took too long over its pages.
    pub(super) slow_tries: u32,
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

impl Request {
    pub(super) fn new(now: Instant, cell: CellId, kind: Kind) -> Self {
        Self {
            cell,
            kind,
            attempts: Vec::new(),
            early: None,
            steps: 0,
            is_connecting: false,
            is_put_off: false,
            began: now,
            overdue_at: now,
        }
    }

    pub(super) fn awaited(&self) -> Awaited {
        match &self.kind {
            Kind::Call { is_accepted: false, .. } => Awaited::Call,
            Kind::Call { .. } => Awaited::LastVerdict,
            Kind::Read(read) if matches!(read.stage, Stage::Whole) => Awaited::Read,
            Kind::Read(_) => Awaited::Page,
        }
    }

    pub(super) fn call(&self) -> Option<&SignedCall> {
        if let Kind::Call { call, .. } = &self.kind { Some(call) } else { None }
    }

    /// What is sent for one of its attempts.
    pub(super) fn message(&self, client: &Client, attempt: &Attempt) -> api::Request {
        match &self.kind {
            Kind::Call { call, .. } => client.request_for(call.clone()),
            Kind::Read(read) => {
                let (at, ranges) = read.query(attempt);
                api::Request::Query(attempt.tag, Query { subnet: self.cell.subnet, at, ranges })
            }
        }
    }

    pub(super) fn is_later_page(&self) -> bool {
        matches!(&self.kind, Kind::Read(read) if matches!(read.stage, Stage::Later { .. }))
    }

    pub(super) fn waiting(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|attempt| attempt.is_waiting)
    }

    pub(super) fn attempt_at(&self, source: Source) -> Option<Attempt> {
        self.waiting().copied().find(|attempt| attempt.source == source)
    }

    pub(super) fn has_tried(&self, source: Source) -> bool {
        self.attempts.iter().any(|attempt| attempt.source == source)
    }

    pub(super) fn withdraw_from(&mut self, source: Source) {
        self.attempts.iter_mut().for_each(|attempt| attempt.is_waiting &= attempt.source != source);
    }
}

impl Read {
    /// What an attempt asks for.
    pub(super) fn query(
        &self,
        &Attempt { height_min: min, page_bytes, .. }: &Attempt,
    ) -> (ReadAt, Vec<KeyRange>) {
        let (at, ranges) = match &self.stage {
            Stage::Whole => (ReadAt::Newest { min }, &self.ranges),
            Stage::First => (ReadAt::Retained { min }, &self.ranges),
            Stage::Later { so_far, unread } => (ReadAt::Exactly(so_far.certificate.header.height), unread),
        };
        let limit = Limit { bytes: page_bytes, ..Limit::NONE };
        (at, ranges.iter().map(|range| KeyRange { limit, ..range.clone() }).collect())
    }
}

//! One request of a client's, and where it has been sent.

use std::time::{Duration, Instant};

use tess_protocol::api::{self, Query, ReadAt, Tag};
use tess_protocol::keys::{KeyRange, Limit};
use tess_protocol::{CellId, Height, SignedCall};

use super::limits::Awaited;
use super::sources::Source;
use crate::dispatch::Done;
use crate::{CellReading, Client, Receipt};

/// Rule `hedge.first`.
pub(super) const FIRST_HEDGE_STEPS: u32 = 2;
/// Rule `hedge.next`. How often a request that is still unanswered looks for another source.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A request that goes to more and more sources until it is answered.
pub(super) struct Request {
    pub(super) cell: CellId,
    pub(super) kind: Kind,
    /// One for each source that it has tried since it last started.
    pub(super) attempts: Vec<Attempt>,
    /// Rule `socket.early-read`. The attempt that went with each dial. It becomes the first if that connection is the first to open.
    pub(super) early: Vec<Attempt>,
    /// The sources that have rejected it since it last started, each with whether it was only busy.
    pub(super) rejections: Vec<(Source, bool)>,
    /// How often it has been overdue. The first two steps are its first hedge, and the others its later rounds.
    pub(super) steps: u32,
    /// Whether it waits for any connection to open.
    pub(super) is_connecting: bool,
    /// Since when it has had no good answer.
    pub(super) began: Instant,
    /// When a connection last opened while it had none.
    pub(super) connected: Instant,
    /// When its next step is due.
    pub(super) overdue_at: Instant,
    /// When it next looks for another source, if it is past its first hedge.
    pub(super) look_at: Option<Instant>,
}

/// A request at one source.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub(super) source: Source,
    /// It is false once the source has rejected the request, or its connection has gone.
    pub(super) is_waiting: bool,
    /// Whether the source may yet answer it, since the connection was dead or did not have its turn.
    pub(super) is_missed: bool,
    /// Whether the client has just closed the connection, and the request has yet to act on that.
    pub(super) is_cut_short: bool,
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
            early: Vec::new(),
            rejections: Vec::new(),
            steps: 0,
            is_connecting: false,
            began: now,
            connected: now,
            overdue_at: now,
            look_at: None,
        }
    }

    pub(super) fn is_past_first_hedge(&self) -> bool {
        !self.is_connecting && self.steps >= FIRST_HEDGE_STEPS
    }

    /// Its next step is due at `at`.
    pub(super) fn expect(&mut self, now: Instant, at: Instant) {
        (self.overdue_at, self.look_at) = (at, self.is_past_first_hedge().then(|| now + LOOK_EVERY));
    }

    pub(super) fn deadline(&self) -> Instant {
        self.look_at.map_or(self.overdue_at, |at| at.min(self.overdue_at))
    }

    /// Forgets every source but `kept`.
    pub(super) fn reset(&mut self, now: Instant, kept: Option<Source>) {
        self.attempts.retain(|attempt| Some(attempt.source) == kept);
        self.rejections.clear();
        (self.steps, self.began) = (0, now);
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

    pub(super) fn has_had(&self, source: Source) -> bool {
        self.attempts.iter().any(|attempt| attempt.source == source && !attempt.is_missed)
    }

    /// Returns the attempt that waited at the connection, which has gone.
    pub(super) fn lose(&mut self, source: Source, had_its_turn: bool) -> Option<&mut Attempt> {
        let attempt = self.attempts.iter_mut().find(|it| it.source == source && it.is_waiting)?;
        (attempt.is_waiting, attempt.is_missed) = (false, !had_its_turn);
        Some(attempt)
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

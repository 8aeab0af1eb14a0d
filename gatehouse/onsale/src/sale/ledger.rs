//! One file of the record, and the entries that are still waiting for their answers.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Clock;
use crate::record::{Call, Entry, Outcome, Read, Resend};
use crate::tape;
use crate::trace::{Sender, World};

pub(crate) struct Ledger {
    pub(crate) clock: Clock,
    pub(super) world: World,
    book: Mutex<Book>,
}

struct Book {
    /// The first failure is kept, and reported when the ledger is closed.
    tape: Result<tape::Writer<Entry>>,
    counts: Counts,
}

/// Of timed events only.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    pub(super) waiting: u64,
    pub(super) calls: u64,
    pub(super) reads: u64,
    pub(super) waited_us: u64,
}

/// An event that has been sent. It is written down when it is dropped, so none can go missing from the record,
/// whether it was answered, failed, or was still waiting when its thread ended.
pub(super) struct Open<E: Into<Entry>> {
    entry: Option<E>,
    ledger: Arc<Ledger>,
    /// When a timed event was due.
    due_us: Option<u64>,
}

impl Ledger {
    pub(super) fn new(tape: tape::Writer<Entry>, clock: Clock, world: World) -> Arc<Self> {
        Arc::new(Self { clock, world, book: Mutex::new(Book { tape: Ok(tape), counts: Counts::default() }) })
    }

    pub(super) fn open<E: Into<Entry>>(self: &Arc<Self>, sender: Sender, due_us: u64, entry: E) -> Open<E> {
        let due_us = (sender == Sender::Person).then_some(due_us);
        self.book.lock().counts.waiting += u64::from(due_us.is_some());
        Open { entry: Some(entry), ledger: self.clone(), due_us }
    }

    pub(super) fn write(&self, entry: &Entry) {
        self.book.lock().write(entry);
    }

    /// A certified answer that cannot be put in the record's words makes the whole record worthless.
    pub(super) fn fail(&self, error: anyhow::Error) {
        self.book.lock().tape = Err(error);
    }

    /// For a ledger that stands for another process's.
    pub(crate) fn set_counts(&self, counts: Counts) {
        self.book.lock().counts = counts;
    }

    pub(crate) fn counts(&self) -> Counts {
        self.book.lock().counts
    }

    pub(super) fn close(&self) -> Result<()> {
        std::mem::replace(&mut self.book.lock().tape, Err(anyhow::anyhow!("the ledger is closed")))?.finish()
    }
}

impl Book {
    fn write(&mut self, entry: &Entry) {
        if let Ok(tape) = &mut self.tape
            && let Err(error) = tape.push(entry)
        {
            self.tape = Err(error);
        }
    }
}

impl<E: Into<Entry>> Open<E> {
    pub(super) fn parts(&mut self) -> (&mut E, &Ledger) {
        (self.entry.as_mut().expect("taken only when dropped"), &self.ledger)
    }

    /// The event is no longer counted as waiting, and will not be counted as answered.
    pub(super) fn stop_waiting(&mut self) {
        self.ledger.book.lock().counts.waiting -= u64::from(self.due_us.take().is_some());
    }
}

impl<E: Into<Entry>> Drop for Open<E> {
    fn drop(&mut self) {
        let Some(entry) = self.entry.take().map(Into::into) else { return };
        let mut book = self.ledger.book.lock();
        book.write(&entry);
        let (Some(due_us), counts) = (self.due_us, &mut book.counts) else { return };
        counts.waiting -= 1;
        let (answered, verified_us) = match entry {
            Entry::Call(Call { outcome: Some(outcome), .. })
            | Entry::Resend(Resend { outcome: Some(outcome), .. }) => {
                (&mut counts.calls, outcome.verified_us)
            }
            Entry::Read(Read { answer: Some(answer), .. }) => (&mut counts.reads, answer.verified_us),
            _ => return,
        };
        if verified_us != Outcome::NEVER_HEARD_US {
            *answered += 1;
            counts.waited_us += verified_us.saturating_sub(due_us);
        }
    }
}

impl std::iter::Sum for Counts {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), |a, b| Self {
            waiting: a.waiting + b.waiting,
            calls: a.calls + b.calls,
            reads: a.reads + b.reads,
            waited_us: a.waited_us + b.waited_us,
        })
    }
}

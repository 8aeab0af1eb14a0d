//! Rule `messages.ids`. The ids that a message makes from its cause: for outboxes' entries, and as the causes of what it begins.

use std::collections::BTreeMap;

use borsh::BorshSerialize;
use tess_crypto::Hash;
use tess_protocol::{CellId, encode};
use tess_routing::{Cause, CauseId, Name, ReturnStack};

/// What an id is for. Each purpose is counted by itself, so a run that leaves out one thing changes no other's id.
///
/// This encoding goes into idempotency keys, so it must never change.
#[derive(BorshSerialize)]
pub(crate) enum Purpose<'a> {
    /// The cell's own, such as an outbox's name.
    Chosen(&'a [u8]),
    Send {
        method: &'a str,
    },
    Timer {
        handler: &'a str,
    },
    Member {
        family: &'a str,
        name: &'a str,
    },
    Adoption,
}

/// The running message's cause, and the ids that it has made so far.
#[derive(Default)]
pub(crate) struct Ids {
    cause: Cause,
    handler: Name,
    /// What the running handler has put in the place of the cause's id.
    adopted: Option<CauseId>,
    labels: Vec<u64>,
    /// How often each of `labels` is there.
    counts: BTreeMap<u64, usize>,
    has_searched: bool,
}

impl Ids {
    pub(crate) fn new(cause: Cause) -> Self {
        Self { has_searched: cause.has_searched, cause, ..Self::default() }
    }

    /// An upgrade runs several handlers, and walks the store itself between them.
    pub(crate) fn begin_handler(&mut self, handler: &str) {
        (self.handler, self.adopted) = (handler.into(), None);
        self.has_searched = self.cause.has_searched;
    }

    /// From here on the chain is caused by the end of this entry. A bridge signs a new call each time that it reports that, so the
    /// call cannot be the cause of what follows.
    pub(crate) fn adopt(&mut self, cell: CellId, outbox: &[u8], entry: &[u8]) {
        let chosen = CauseId::of(&("adopted", cell, &self.handler, outbox, entry));
        self.adopted = Some(self.make_cause(Purpose::Adoption, &()).known_as(chosen.bytes));
    }

    fn cause_id(&self) -> CauseId {
        self.adopted.unwrap_or(self.cause.id)
    }

    pub(crate) fn note_search(&mut self) {
        self.has_searched = true;
    }

    /// `contents` count only after a search. Until then the cause says what is meant, and they may have a counter or the time.
    pub(crate) fn make(&mut self, purpose: Purpose, contents: &impl BorshSerialize) -> [u8; 16] {
        let contents = self.has_searched.then_some(contents);
        let Hash(digest) = Hash::of(&encode(&(b"tess/id", self.cause_id().bytes, purpose, contents)));
        let first = u128::from_le_bytes(*digest.first_chunk().expect("it has 32 bytes"));
        let label = u64::from_le_bytes(*digest.last_chunk().expect("it has 32 bytes"));
        let count = self.counts.entry(label).or_default();
        let before = self.cause.labels.iter().filter(|it| **it == label).count() + *count;
        *count += 1;
        self.labels.push(label);
        first.wrapping_add(before as u128).to_le_bytes()
    }

    pub(crate) fn make_cause(&mut self, purpose: Purpose, contents: &impl BorshSerialize) -> CauseId {
        let bytes = self.make(purpose, contents);
        self.cause_id().child(bytes)
    }

    pub(crate) fn made(&self) -> usize {
        self.labels.len()
    }

    /// Takes back all but the first so many.
    pub(crate) fn undo_to(&mut self, made: usize) {
        self.adopted = None;
        for label in self.labels.drain(made..) {
            self.counts.entry(label).and_modify(|count| *count -= 1);
        }
    }

    /// Tells the chain's later steps what this one has done.
    #[inline]
    pub(crate) fn pass_on(&self, stack: &mut ReturnStack) {
        stack.has_searched |= self.has_searched;
        if !self.labels.is_empty() {
            let mut cause = Cause { id: self.cause_id(), ..stack.cause() };
            cause.extend(&self.labels);
            stack.set_cause(cause);
        }
    }
}

//! The record user by user. Most checks need only one user's entries, and so can take a few users at a time.

use anyhow::Result;

use crate::record::{Call, Cell, Entry, Final, Read, Resend, Run};
use crate::sorter::Sortable;

/// A batch ends with the user who brings it to this many entries.
const ENTRIES: usize = 8_192;

/// All the entries of some users.
pub(crate) struct Batch<'a> {
    pub(crate) run: &'a Run,
    /// In trace order.
    pub(crate) calls: Vec<Call>,
    pub(crate) resends: Vec<Resend>,
    pub(crate) reads: Vec<Read>,
    pub(crate) finals: Vec<Final>,
}

impl Sortable for Entry {
    type Key = ();

    /// An entry that is no user's may go in any batch.
    fn group(&self) -> u64 {
        u64::from(match *self {
            Self::Call(Call { user, .. })
            | Self::Resend(Resend { user, .. })
            | Self::Read(Read { user, .. })
            | Self::Final(Final::User { user, .. }) => user,
            Self::Final(Final::Section { section, .. }) => section,
            Self::Final(Final::Rows { cell: Cell::Section(number) | Cell::Wallet(number), .. }) => number,
            Self::Certificate(_) | Self::CatchUp(_) | Self::WrongRoot(_) => 0,
        })
    }

    fn key(&self) {}
}

impl<'a> Batch<'a> {
    /// Hands `check` each batch of these entries. If they are sorted by user, no user's are split.
    pub(crate) fn each(
        run: &'a Run,
        entries: impl Iterator<Item = Result<Entry>>,
        mut check: impl FnMut(Self) -> Result<()>,
    ) -> Result<()> {
        let mut pending: Vec<Entry> = Vec::new();
        for entry in entries {
            let entry = entry?;
            if pending.len() >= ENTRIES && pending.last().map(Entry::group) != Some(entry.group()) {
                check(Self::of(run, pending.drain(..)))?;
            }
            pending.push(entry);
        }
        check(Self::of(run, pending.into_iter()))
    }

    fn of(run: &'a Run, entries: impl Iterator<Item = Entry>) -> Self {
        let (calls, resends, reads, finals) = Default::default();
        let mut batch = Self { run, calls, resends, reads, finals };
        for entry in entries {
            match entry {
                Entry::Call(call) => batch.calls.push(call),
                Entry::Resend(resend) => batch.resends.push(resend),
                Entry::Read(read) => batch.reads.push(read),
                Entry::Final(last) => batch.finals.push(last),
                Entry::Certificate(_) | Entry::CatchUp(_) | Entry::WrongRoot(_) => {
                    unreachable!("the record keeps these")
                }
            }
        }
        batch.calls.sort_unstable_by_key(|call| call.event);
        batch
    }

    /// Where the call of this event is in `calls`.
    pub(crate) fn position_of(&self, event: u64) -> Option<usize> {
        self.calls.binary_search_by_key(&event, |call| call.event).ok()
    }
}

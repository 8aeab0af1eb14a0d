//! Work for servers outside the network, which `tess bridge` posts to a webhook.

use core::sync::atomic::{AtomicU16, Ordering};

use crate::describe::Stored;
use crate::{Data, Map, Type, cell};

/// Memory is reset after each message, so this counts the pushes of one. Its gas runs out long before this does.
static PUSHED: AtomicU16 = AtomicU16::new(0);

/// Entries that wait for a webhook, such as charges or e-mails. It is stored and described as a `Map<u128, T>`.
///
/// An entry is pushed together with the rest of its handler's writes, or not at all. The bridge posts it until the webhook
/// answers, and then calls a handler of yours, which must [`take`](Outbox::take) it.
pub struct Outbox<T>(Map<u128, T>);

impl<T: Data> Outbox<T> {
    /// In a cell, this must be the value of a constant that is marked [`#[stored]`](macro@crate::stored).
    pub const fn new(name: &'static str) -> Self {
        Self(Map::new(name))
    }

    /// What `#[stored]` puts in the place of `new`.
    #[doc(hidden)]
    pub const fn declared(name: &'static str, marker: &'static str) -> Self {
        Self(Map::declared(name, marker))
    }

    pub const fn name(&self) -> &'static str {
        self.0.name()
    }

    #[doc(hidden)]
    pub const fn marker(&self) -> &'static str {
        self.0.marker()
    }

    #[doc(hidden)]
    pub const fn kind(&self) -> &'static str {
        self.0.kind()
    }

    /// Returns the entry's id. Ids rise, and a cell never uses one twice.
    pub fn push(&self, entry: &T) -> u128 {
        // A subnet that is restored from a backup repeats values of `seq`, but at later times.
        let (time_us, seq) = (u128::from(cell::time_us()), u128::from(cell::seq()));
        let id = time_us << 64 | seq << 16 | u128::from(PUSHED.fetch_add(1, Ordering::Relaxed));
        self.0.insert(&id, entry);
        id
    }

    /// Removes the entry. It is `None` if that has been done before, as when a bridge repeats an acknowledgement.
    #[track_caller]
    pub fn take(&self, id: u128) -> Option<T> {
        self.0.get(&id).inspect(|_| self.0.remove(&id))
    }

    /// The entries that are still waiting, by id.
    pub const fn waiting(&self) -> &Map<u128, T> {
        &self.0
    }
}

impl<T: Data> Stored for Outbox<T> {
    const TYPES: &'static [(&'static str, Type)] = Map::<u128, T>::TYPES;
}

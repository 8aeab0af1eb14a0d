//! Work for servers outside the network, which `tess bridge` posts to a webhook.

use borsh::BorshSerialize;

use crate::describe::Stored;
use crate::{Data, Map, Type, crypto, encode, host, store};

/// Set in every id. Modules from before protocol version 16 made ids from the time, and those lack it.
const OUTLASTS_A_RESTORE: u128 = 1 << 127;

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

    /// Adds an entry and returns its id, which comes from `name` alone. The bridge makes the idempotency key from that id.
    ///
    /// The webhook acts once for each name, and a restore from a backup can make handlers run again with other counters and at
    /// another time. So the name must have neither. It is [`cell::new_id`](crate::cell::new_id) for what a client's call orders,
    /// or says what the entry is for, as `(&customer, month)` does.
    ///
    /// # Panics
    /// If an entry with that name and other contents is waiting, since the webhook's one answer cannot be for both.
    #[track_caller]
    pub fn push(&self, name: &impl EntryName, entry: &T) -> u128 {
        let digest = crypto::sha256(&encode(name));
        let id = u128::from_le_bytes(*digest.first_chunk().expect("it has 32 bytes")) | OUTLASTS_A_RESTORE;
        let (key, entry) = (self.0.key(&id), encode(entry));
        match store::get(&key) {
            None => store::put(&key, &entry),
            Some(waiting) => {
                assert!(waiting == entry, "another entry with this name is waiting in the outbox")
            }
        }
        id
    }

    /// Removes the entry. It is `None` if that has been done before, as when a bridge repeats an acknowledgement.
    ///
    /// A bridge signs each acknowledgement anew, so name what follows by this entry, as in `push(&(id, "payout"), ..)`.
    #[track_caller]
    pub fn take(&self, id: u128) -> Option<T> {
        self.0.get(&id).inspect(|_| {
            self.0.remove(&id);
            host::forget_call();
        })
    }

    /// The entries that are still waiting, by id.
    pub const fn waiting(&self) -> &Map<u128, T> {
        &self.0
    }
}

/// What can name an [`Outbox`]'s entry: an id, a text or a tuple. A smaller number cannot, since it is nearly always a counter.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot name an outbox's entry",
    note = "after a restore from a backup, a counter gives its numbers to other payments",
    note = "write `&cell::new_id(&(&customer, pence))` for what a client's call orders, or a tuple such as `&(&customer, month)`"
)]
pub trait EntryName: BorshSerialize {}

impl EntryName for u128 {}
impl EntryName for &str {}
impl EntryName for alloc::string::String {}

macro_rules! tuples_are_names {
    ($(($($part:ident)+))+) => { $(impl<$($part: BorshSerialize),+> EntryName for ($($part,)+) {})+ };
}
tuples_are_names! { (A B) (A B C) (A B C D) (A B C D E) (A B C D E F) }

impl<T: Data> Stored for Outbox<T> {
    const TYPES: &'static [(&'static str, Type)] = Map::<u128, T>::TYPES;
}

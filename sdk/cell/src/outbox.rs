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

    /// Returns the entry's id, from which the bridge makes its idempotency key. Ids are in no order.
    ///
    /// A restore from a backup can make a call or a timer run again, so the id comes from that cause, and from how many entries
    /// it has pushed here. Once the cause has walked a map or drawn randomness, the id also comes from the entry.
    /// If that is not enough to tell which payment this is, use [`push_as`](Outbox::push_as).
    pub fn push(&self, entry: &T) -> u128 {
        let entry = encode(entry);
        self.add(host::new_id(without_generation(self.name()), &entry), &entry)
    }

    /// Pushes an entry whose id comes from `name` alone, such as a customer and a month, whichever call or timer pushes it.
    /// The webhook acts once for each name, so never give two payments the same.
    pub fn push_as(&self, name: &impl BorshSerialize, entry: &T) -> u128 {
        let digest = crypto::sha256(&encode(name));
        self.add(u128::from_le_bytes(*digest.first_chunk().expect("it has 32 bytes")), &encode(entry))
    }

    /// The id may be there already, as when a restored subnet has sent a call again. The first entry may be on its way, so it stays.
    fn add(&self, id: u128, entry: &[u8]) -> u128 {
        let id = id | OUTLASTS_A_RESTORE;
        let key = self.0.key(&id);
        match store::get(&key) {
            None => store::put(&key, entry),
            Some(_) => host::log("an entry was pushed again while it was waiting, and the first one stays"),
        }
        id
    }

    /// Removes the entry. It is `None` if that has been done before, as when a bridge repeats an acknowledgement.
    ///
    /// The entry is then the cause of what this handler goes on to push, send or set, however often a bridge has to report it.
    #[track_caller]
    pub fn take(&self, id: u128) -> Option<T> {
        self.0.get(&id).inspect(|_| {
            self.0.remove(&id);
            host::adopt_cause(without_generation(self.name()), id);
        })
    }

    /// The entries that are still waiting, by id.
    pub const fn waiting(&self) -> &Map<u128, T> {
        &self.0
    }
}

#[inline(never)]
fn without_generation(name: &str) -> &[u8] {
    name.as_bytes().split(|byte| *byte == b'@').next().unwrap_or_default()
}

impl<T: Data> Stored for Outbox<T> {
    const TYPES: &'static [(&'static str, Type)] = Map::<u128, T>::TYPES;
}

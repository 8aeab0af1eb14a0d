//! Typed views of the store. They hold no data, so they are declared as constants, and a client can use the
//! same constants to find the key for a certified read.

use alloc::vec::Vec;
use core::marker::PhantomData;
use core::ops::{Bound, RangeBounds};

use crate::describe::Stored;
use crate::{Data, Key, StartsWith, Type, decode, encode, host, store};

/// One value, stored under the bytes of its name.
pub struct Value<T> {
    name: Name,
    value: PhantomData<T>,
}

impl<T: Data> Value<T> {
    /// In a cell, this must be the value of a constant that is marked [`#[stored]`](macro@crate::stored).
    pub const fn new(name: &'static str) -> Self {
        const { refuse_in_a_cell(&T::TYPE) };
        Self::declared(name, "")
    }

    /// What `#[stored]` puts in the place of `new`.
    #[doc(hidden)]
    pub const fn declared(name: &'static str, marker: &'static str) -> Self {
        const { T::TYPE.check_raw(true) };
        Self { name: Name { text: checked(name, false), marker }, value: PhantomData }
    }

    pub const fn name(&self) -> &'static str {
        self.name.text
    }

    #[doc(hidden)]
    pub const fn marker(&self) -> &'static str {
        self.name.marker
    }

    #[doc(hidden)]
    pub const fn kind(&self) -> &'static str {
        "value"
    }

    pub const fn key(&self) -> &'static [u8] {
        self.name.text.as_bytes()
    }

    #[track_caller]
    pub fn get(&self) -> Option<T> {
        Some(decode_stored(&store::get(self.name.used())?))
    }

    pub fn set(&self, value: &T) {
        store::put(self.name.used(), &encode(value));
    }

    pub fn clear(&self) {
        store::delete(self.name.used());
    }
}

/// An ordered map. An entry is stored under the map's name, a `/`, and its [`Key`].
///
/// A name may end in a *generation*, as `orders@2` does. It is still the map `orders`, but an upgrade that changes the generation
/// copies the map over many blocks, so its conversions may take any number of rows.
pub struct Map<K, V> {
    name: Name,
    entries: PhantomData<(K, V)>,
}

impl<K: Key, V: Data> Map<K, V> {
    /// In a cell, this must be the value of a constant that is marked [`#[stored]`](macro@crate::stored).
    pub const fn new(name: &'static str) -> Self {
        const { refuse_in_a_cell(&V::TYPE) };
        Self::declared(name, "")
    }

    /// What `#[stored]` puts in the place of `new`.
    #[doc(hidden)]
    pub const fn declared(name: &'static str, marker: &'static str) -> Self {
        const { V::TYPE.check_raw(true) };
        Self { name: Name { text: checked(name, true), marker }, entries: PhantomData }
    }

    pub const fn name(&self) -> &'static str {
        self.name.text
    }

    #[doc(hidden)]
    pub const fn marker(&self) -> &'static str {
        self.name.marker
    }

    #[doc(hidden)]
    pub const fn kind(&self) -> &'static str {
        "map"
    }

    /// What all of this map's keys in the store start with.
    #[inline]
    pub fn prefix(&self) -> Vec<u8> {
        let mut prefix = Vec::with_capacity(self.name.text.len() + 1 + size_of::<K>());
        prefix.extend_from_slice(self.name.used());
        prefix.push(b'/');
        prefix
    }

    /// Where that entry is in the store.
    #[inline]
    pub fn key(&self, key: &K) -> Vec<u8> {
        let mut bytes = self.prefix();
        key.write(&mut bytes);
        bytes
    }

    #[inline]
    #[track_caller]
    pub fn get(&self, key: &K) -> Option<V> {
        Some(decode_stored(&store::get(&self.key(key))?))
    }

    #[inline]
    pub fn insert(&self, key: &K, value: &V) {
        store::put(&self.key(key), &encode(value));
    }

    #[inline]
    pub fn remove(&self, key: &K) {
        store::delete(&self.key(key));
    }

    pub fn iter(&self) -> Entries<K, V> {
        self.range(..)
    }

    /// The entries in that range.
    pub fn range(&self, range: impl RangeBounds<K>) -> Entries<K, V> {
        let just_after = |key| [self.key(key).as_slice(), &[0]].concat();
        let start = match range.start_bound() {
            Bound::Included(key) => self.key(key),
            Bound::Excluded(key) => just_after(key),
            Bound::Unbounded => self.prefix(),
        };
        let end = match range.end_bound() {
            Bound::Included(key) => just_after(key),
            Bound::Excluded(key) => self.key(key),
            Bound::Unbounded => past(self.prefix()),
        };
        self.between(start, end)
    }

    /// The entries whose keys begin with these members, as `(city, day, show)` does with `&city` or `&(city, day)`.
    pub fn with_prefix<P: Key>(&self, members: &P) -> Entries<K, V>
    where
        K: StartsWith<P>,
    {
        let (start, end) = self.bounds_of(members);
        self.between(start, end)
    }

    /// Where those entries begin in the store, and the first key after them.
    pub fn bounds_of<P: Key>(&self, members: &P) -> (Vec<u8>, Vec<u8>)
    where
        K: StartsWith<P>,
    {
        let mut start = self.prefix();
        members.write(&mut start);
        (start.clone(), past(start))
    }

    fn between(&self, mut start: Vec<u8>, mut end: Vec<u8>) -> Entries<K, V> {
        start.truncate(BOUND_BYTES_MAX);
        end.truncate(BOUND_BYTES_MAX);
        Entries { start, end, prefix_len: self.name.text.len() + 1, entries: PhantomData }
    }

    #[doc(hidden)]
    pub fn read_key(&self, bytes: &[u8]) -> K {
        read_key(bytes)
    }
}

/// Some of a map's entries, in the order of their keys, or backwards with `rev`. Each is read only when it is asked for.
pub struct Entries<K, V> {
    /// The keys of the store that are left.
    start: Vec<u8>,
    end: Vec<u8>,
    prefix_len: usize,
    entries: PhantomData<(K, V)>,
}

/// One more than a key can have. No key sorts otherwise against a bound that is cut to this.
const BOUND_BYTES_MAX: usize = 257;

impl<K, V> Entries<K, V> {
    /// Leaves out the entries before the first whose key begins with these members, or with greater ones.
    pub fn starting_at<P: Key>(self, members: &P) -> Self
    where
        K: StartsWith<P>,
    {
        Self { start: self.bound(members).max(self.start), ..self }
    }

    /// Keeps only those that [`Entries::starting_at`] would leave out.
    pub fn before<P: Key>(self, members: &P) -> Self
    where
        K: StartsWith<P>,
    {
        Self { end: self.bound(members).min(self.end), ..self }
    }

    fn bound(&self, members: &impl Key) -> Vec<u8> {
        let mut bound = self.start[..self.prefix_len].to_vec();
        members.write(&mut bound);
        bound.truncate(BOUND_BYTES_MAX);
        bound
    }
}

impl<K: Key, V: Data> Iterator for Entries<K, V> {
    type Item = (K, V);

    fn next(&mut self) -> Option<(K, V)> {
        let (key, value) = host::first(&self.start, &self.end)?;
        // The least key that is greater.
        self.start.clone_from(&key);
        self.start.push(0);
        Some((read_key(&key[self.prefix_len..]), decode_stored(&value)))
    }

    fn last(mut self) -> Option<(K, V)> {
        self.next_back()
    }
}

impl<K: Key, V: Data> DoubleEndedIterator for Entries<K, V> {
    fn next_back(&mut self) -> Option<(K, V)> {
        let (key, value) = host::last(&self.start, &self.end)?;
        self.end = key;
        Some((read_key(&self.end[self.prefix_len..]), decode_stored(&value)))
    }
}

/// The least key that is greater than all with this prefix, which has a `/`.
pub(crate) fn past(mut prefix: Vec<u8>) -> Vec<u8> {
    while prefix.pop_if(|byte| *byte == u8::MAX).is_some() {}
    prefix.last_mut().into_iter().for_each(|byte| *byte += 1);
    prefix
}

/// The name of a value or a map.
struct Name {
    text: &'static str,
    /// For a library's item, a text whose presence in the module tells `tess-build` that the item is used.
    marker: &'static str,
}

impl Name {
    #[inline(always)]
    fn used(&self) -> &'static [u8] {
        host::keep(self.marker);
        self.text.as_bytes()
    }
}

/// Replicas guard only the items that a module declares, so a cell with any other does not build.
const fn refuse_in_a_cell(kind: &Type) {
    kind.check_raw(true);
    if cfg!(target_arch = "wasm32") {
        panic!("a `Value` or a `Map` must be a constant that is marked #[stored]");
    }
}

fn read_key<K: Key>(mut bytes: &[u8]) -> K {
    K::read(&mut bytes).expect("a stored key is not of its map's type")
}

#[track_caller]
pub(crate) fn decode_stored<T: Data>(bytes: &[u8]) -> T {
    let value = decode(bytes).expect("a stored value is not of its declared type");
    // An earlier module may have stored a list or a set here. What was dropped on reading would be lost by the next write.
    if const { T::TYPE.drops_repeats() } {
        let is_whole = borsh::object_length(&value).is_ok_and(|len| len >= bytes.len());
        assert!(is_whole, "a stored value has repeated keys, which its declared type would drop");
    }
    value
}

/// Without a `/` in any name, no two values or maps can share a key.
const fn checked(name: &'static str, is_map: bool) -> &'static str {
    let (mut rest, mut before_digits) = (name.as_bytes(), name.as_bytes());
    while let [start @ .., b'0'..=b'9'] = before_digits {
        before_digits = start;
        if let ([plain @ .., b'@'], true) = (start, is_map) {
            rest = plain;
        }
    }
    while let [byte, tail @ ..] = rest {
        assert!(
            byte.is_ascii_alphanumeric() || *byte == b'_',
            "a name has only letters, digits and `_`. A map's may end in `@` and a number"
        );
        rest = tail;
    }
    name
}

impl<T: Data> Stored for Value<T> {
    const TYPES: &'static [(&'static str, Type)] = &[("value", T::TYPE)];
}

impl<K: Key, V: Data> Stored for Map<K, V> {
    const TYPES: &'static [(&'static str, Type)] = &[("key", K::TYPE), ("value", V::TYPE)];
}

//! Typed views of the store. They hold no data, so they are declared as constants, and a client can use the
//! same constants to find the key for a certified read.

use alloc::vec::Vec;
use core::marker::PhantomData;
use core::ops::{Bound, RangeBounds};

use crate::describe::Stored;
use crate::{Data, Key, Type, decode, encode, store};

/// One value, stored under the bytes of its name.
pub struct Value<T> {
    name: &'static str,
    value: PhantomData<T>,
}

impl<T: Data> Value<T> {
    pub const fn new(name: &'static str) -> Self {
        const { T::TYPE.check_raw(true) };
        Self { name: checked(name), value: PhantomData }
    }

    pub const fn name(&self) -> &'static str {
        self.name
    }

    pub const fn key(&self) -> &'static [u8] {
        self.name.as_bytes()
    }

    #[track_caller]
    pub fn get(&self) -> Option<T> {
        Some(decode_stored(&store::get(self.key())?))
    }

    pub fn set(&self, value: &T) {
        store::put(self.key(), &encode(value));
    }

    pub fn clear(&self) {
        store::delete(self.key());
    }
}

/// An ordered map. An entry is stored under the map's name, a `/`, and its [`Key`].
pub struct Map<K, V> {
    name: &'static str,
    entries: PhantomData<(K, V)>,
}

impl<K: Key, V: Data> Map<K, V> {
    pub const fn new(name: &'static str) -> Self {
        const { V::TYPE.check_raw(true) };
        Self { name: checked(name), entries: PhantomData }
    }

    pub const fn name(&self) -> &'static str {
        self.name
    }

    /// What all of this map's keys in the store start with.
    #[inline]
    pub fn prefix(&self) -> Vec<u8> {
        let mut prefix = Vec::with_capacity(self.name.len() + 1 + size_of::<K>());
        prefix.extend_from_slice(self.name.as_bytes());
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

    pub fn remove(&self, key: &K) {
        store::delete(&self.key(key));
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, V)> + use<K, V> {
        self.range(..)
    }

    /// The entries in that range, in order. Each is read only when asked for.
    pub fn range<R: RangeBounds<K>>(&self, range: R) -> impl Iterator<Item = (K, V)> + use<K, V, R> {
        let just_after = |key| [self.key(key).as_slice(), &[0]].concat();
        let start = match range.start_bound() {
            Bound::Included(key) => self.key(key),
            Bound::Excluded(key) => just_after(key),
            Bound::Unbounded => self.prefix(),
        };
        let end = match range.end_bound() {
            Bound::Included(key) => just_after(key),
            Bound::Excluded(key) => self.key(key),
            Bound::Unbounded => [self.name.as_bytes(), &[b'/' + 1]].concat(),
        };
        let prefix_len = self.name.len() + 1;
        store::range_from(&start).take_while(move |(key, _)| *key < end).map(move |(key, value)| {
            let key = K::read(&mut &key[prefix_len..]).expect("a stored key is not of its map's type");
            (key, decode_stored(&value))
        })
    }
}

#[track_caller]
fn decode_stored<T: Data>(bytes: &[u8]) -> T {
    let value = decode(bytes).expect("a stored value is not of its declared type");
    // An earlier module may have stored a list or a set here. What was dropped on reading would be lost by the next write.
    if const { T::TYPE.drops_repeats() } {
        let is_whole = borsh::object_length(&value).is_ok_and(|len| len >= bytes.len());
        assert!(is_whole, "a stored value has repeated keys, which its declared type would drop");
    }
    value
}

/// Without a `/` in any name, no two values or maps can share a key.
const fn checked(name: &'static str) -> &'static str {
    let mut rest = name.as_bytes();
    while let [byte, tail @ ..] = rest {
        assert!(byte.is_ascii_alphanumeric() || *byte == b'_', "a name has only letters, digits and `_`");
        rest = tail;
    }
    name
}

impl<T: Data> Stored for Value<T> {
    const KIND: &'static str = "value";
    const TYPES: &'static [(&'static str, Type)] = &[("value", T::TYPE)];
}

impl<K: Key, V: Data> Stored for Map<K, V> {
    const KIND: &'static str = "map";
    const TYPES: &'static [(&'static str, Type)] = &[("key", K::TYPE), ("value", V::TYPE)];
}

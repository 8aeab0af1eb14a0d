//! The cell's store as plain bytes, under [`Value`](crate::Value) and [`Map`](crate::Map).
//!
//! Keys are at most 256 bytes and values at most 64 KiB. A handler sees its own writes. A write to a map's row updates its indexes.

use alloc::vec::Vec;

use crate::host;

pub fn get(key: &[u8]) -> Option<Vec<u8>> {
    host::get(key)
}

pub fn put(key: &[u8], value: &[u8]) {
    host::notify_indexes(key, Some(value));
    host::put(key, value);
}

pub fn delete(key: &[u8]) {
    host::notify_indexes(key, None);
    host::delete(key);
}

/// The keys from `start` on, in order, with their values. Each is read only when asked for.
pub fn range_from(start: &[u8]) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> + use<> {
    let mut from = start.to_vec();
    core::iter::from_fn(move || {
        let (key, value) = host::next(&from)?;
        // The least key that is greater.
        from.clone_from(&key);
        from.push(0);
        Some((key, value))
    })
}

/// The keys that start with `prefix`, in order, with their values.
pub fn with_prefix(prefix: &[u8]) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
    range_from(prefix).take_while(move |(key, _)| key.starts_with(prefix))
}

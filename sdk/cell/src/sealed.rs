//! Fields that clients encrypt.

use alloc::vec::Vec;
use core::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Describe, Type};

/// A `T` that was encrypted under one person's key before it was sent. A cell can store it and pass it on, but only the tenant's
/// own machines can open it, and only until they destroy that key. `docs/build/login.md` is the guide.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sealed<T> {
    bytes: Vec<u8>,
    content: PhantomData<T>,
}

impl<T> Sealed<T> {
    /// For a client that has sealed the value.
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self { bytes, content: PhantomData }
    }

    /// The caller chose them, so limit their length before you store them.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

/// An array of no `T` takes no bytes. It tells tools what is inside, and makes a change of `T` a change of this type.
impl<T: Describe> Describe for Sealed<T> {
    const TYPE: Type = Type::Struct(&[("sealed", Vec::<u8>::TYPE), ("of", <[T; 0]>::TYPE)]);
}

use tess_cell::{Caller, PublicKey};
use tess_crypto::{Hash, SecretKey};

/// A client. The same name always gives the same key.
#[derive(Clone, Debug)]
pub struct User(pub(crate) SecretKey);

impl User {
    pub fn named(name: &str) -> Self {
        Self(SecretKey::from_seed(Hash::of(name.as_bytes()).0))
    }

    /// Owns every cell of a [`crate::Net`].
    pub fn owner() -> Self {
        Self::named("the owner")
    }

    pub fn key(&self) -> PublicKey {
        self.0.public().0
    }

    /// What `cell::caller()` gives for this user's calls.
    pub fn caller(&self) -> Caller {
        Caller::Client(self.key())
    }
}

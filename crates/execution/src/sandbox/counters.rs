//! What a rewritten module counts.

/// A mutable `i64` global. These follow the module's own globals, so a valid module cannot name them.
#[derive(Clone, Copy)]
pub(super) enum Counter {
    /// Gas left. It is negative once it has run out.
    Gas,
    /// Bytes of stack left, by our own count of each frame. It is negative once it has run out.
    Stack,
    /// The bits of a [`Dirty`](super::dirty::Dirty).
    Dirty,
}

impl Counter {
    /// In the order of their indices.
    pub(super) const ALL: [Self; 3] = [Self::Gas, Self::Stack, Self::Dirty];

    /// The name under which it is exported.
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Gas => "gas",
            Self::Stack => "stack",
            Self::Dirty => "dirty",
        }
    }
}

//! The four mechanisms that every layer uses to deal with peers who may be slow, dead or lying.
//!
//! | Question | Type |
//! |---|---|
//! | How long should I wait? | [`RoundTrip`] |
//! | Whom should I rely on? | [`PeerHealth`] |
//! | How do I get something that I lack? | [`Fetcher`] |
//! | How much may someone make me do? | [`RateLimiter`] |
//!
//! None of them bears on safety. A wrong answer to any of these questions costs only time.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
#![warn(missing_docs)]

mod fetcher;
mod health;
mod rate_limiter;
mod round_trip;

pub use fetcher::{Fetcher, FirstTry};
pub use health::PeerHealth;
pub use rate_limiter::RateLimiter;
pub use round_trip::{RoundTrip, backoff};

/// What a node has learned of the other nodes of its subnet. A replica has one, which all its layers share.
///
/// Every peer starts healthy, and at a default distance.
#[derive(Default)]
pub struct Peers {
    /// Who has failed this node lately.
    pub health: PeerHealth,
    round_trip: RoundTrip,
}

impl Peers {
    /// The estimate that timers follow.
    pub fn round_trip(&self) -> RoundTrip {
        self.round_trip
    }

    /// Consensus measures it.
    pub fn set_round_trip(&mut self, round_trip: RoundTrip) {
        self.round_trip = round_trip;
    }
}

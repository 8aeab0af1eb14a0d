//! The one part of a node that safety rests on.
//!
//! The [`Signer`] alone holds the keys for votes, headers and draws. It does not trust the rest of the node: whatever it
//! is asked, in whatever order, it breaks no voting rule and signs at most one header at each height. It relies on two
//! things outside it. The disk keeps a [`Mark`] once it has said so, and no two starts have the same nonce.
//!
//! - `rules.rs` decides what may be signed. It has no keys, so the tests check it in every state of a small subnet.
//! - `signer.rs` holds the keys, demands the proofs, and signs a vote only once its mark is on disk.
//! - `proof.rs` and `committee.rs` make those proofs, which only a check of signatures or hashes can do.
//!
//! `docs/design/safety.md` states the rules, and proves them safe.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod committee;
mod proof;
mod rules;
mod signer;
mod vote;

pub use committee::{CheckedVote, Committee};
pub use proof::{Confirmable, Finalized, Notarized, Proof};
pub use rules::{HeaderRule, Mark, StopRule, VoteRules, VotedFor};
pub use signer::{Permit, RoundReport, Signer};
pub use vote::{Ballot, Proposal, Quorum, Step, Vote};

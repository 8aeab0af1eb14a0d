//! How calls get into a subnet: who is let in when there is not room for all ([`Admission`]), and how the
//! batches they are gathered in reach every replica ([`Pool`]). Nothing here knows the order they will run in.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod admission;
mod checkers;
mod pool;
mod recent;
mod signatures;

pub use admission::{Admission, CheckedCalls, Refusal, SignatureCheck, TenantTerms};
pub use checkers::Salts;
pub use pool::{Holding, Pool};
pub use recent::{CallMap, RecentCalls, call_map, fingerprint};
pub use signatures::all_signed;

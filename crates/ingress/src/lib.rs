//! How calls get into a subnet: who is let in when there is not room for all ([`Admission`]), and how the
//! batches they are gathered in reach every replica ([`Pool`]). Nothing here knows the order they will run in.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod admission;
mod batches;
mod call_map;
mod signatures;

pub use admission::{
    Admission, BlockReport, CheckedCalls, HURRIED_CHECK_INTERVAL, Refusal, SignatureCheck, Taken, TenantTerms,
};
pub use batches::{Availability, Pool, Sealer};
pub use call_map::{CallMap, call_map, fingerprint};
pub use signatures::{CallCoordinates, CallVerifier};

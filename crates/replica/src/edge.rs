//! What faces clients: the requests that wait for an outcome, and the proofs that answer them.

pub(crate) mod outcome_index;
pub(crate) mod pending_requests;
pub(crate) mod proofs;
pub(crate) mod time_requests;

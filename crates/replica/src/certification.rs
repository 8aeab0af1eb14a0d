//! From an executed block's header to its certificate.

pub(crate) mod certifier;
pub(crate) mod group_commit;
pub(crate) mod share_combiner;
pub(crate) mod signed_headers;
pub(crate) mod withheld_shares;

//! How a replica starts, keeps old states, catches up, and helps its peers to.

pub(crate) mod ancestry;
pub(crate) mod begin;
pub(crate) mod bulk_budget;
pub(crate) mod catch_up;
pub(crate) mod founding;
pub(crate) mod left_behind;
pub(crate) mod old_states;
pub(crate) mod piece_fetcher;
pub(crate) mod retention;
pub(crate) mod snapshot_server;
pub(crate) mod stranded;
pub(crate) mod unread;
pub(crate) mod upgrade;
pub(crate) mod yielding;

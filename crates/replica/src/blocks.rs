//! From admitted calls to final blocks that are fed to execution.

pub(crate) mod admission;
pub(crate) mod batches;
pub(crate) mod block_store;
pub(crate) mod draws;
pub(crate) mod flow_control;
pub(crate) mod payload;
pub(crate) mod turns;

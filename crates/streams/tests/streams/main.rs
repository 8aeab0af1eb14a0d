//! Each part of the transport by itself. Whole subnets are tested in `crates/sim`.

mod endorser;
mod fixture;
mod receiver;
mod sender;

//! Each part of the transport by itself. Whole subnets are tested in `testing/sim`.

mod endorser;
mod fixture;
mod previews;
mod receiver;
mod sender;

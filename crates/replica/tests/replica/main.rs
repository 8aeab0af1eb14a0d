//! One replica by itself, fed by hand. Whole subnets are tested in `crates/sim`.

mod other_subnets;
mod questions;

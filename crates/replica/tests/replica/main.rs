//! One replica by itself, fed by hand. Whole subnets are tested in `testing/sim`.

mod other_subnets;
mod questions;

//! Each test makes a good record with a small honest shop, doctors it, and sees the checker object.

mod crowd;
mod gatehouse;
mod papers;
mod platform;
mod shop;
mod wholeness;

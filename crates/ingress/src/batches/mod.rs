//! How batches reach every replica, and which of them a block should name (rules `batches.checked`, `batches.seal` and
//! `batches.share`, `batches.acknowledged`, `batches.fetch` and `batches.held`).
//!
//! An *author* seals a batch and sends it to all its peers. A maker names batches that it holds, and is then
//! responsible for them: a voter that lacks one asks the maker. A vote says only that the voter holds the batches.
//! Their signatures are checked while the votes travel, and an invalid batch is left out of execution by everyone.
//!
//! A batch is *valid* if every call in it is signed by its sender for this network and subnet, every pass by
//! the key that it names, every stream slice is truly endorsed, its draw is truly signed, and its author's
//! signature, if it has one, is good. A block names at most 256 batches, of 2 MiB and 9,600 calls in all.
//! Only one of them, the maker's own, may hold a draw, or stream slices that are not a carrier's. That one
//! holds no calls.

mod block_size;
mod check_time;
mod fetching;
mod picking;
mod pool;
mod sealer;
mod shares;
mod validation;

pub use fetching::Availability;
pub use pool::Pool;
pub use sealer::Sealer;

//! How batches reach every replica, and which of them a block should name (rules `batches.checked`, `batches.seal` and
//! `batches.share`, `batches.acknowledged`, `batches.fetch` and `batches.held`).
//!
//! An *author* seals a batch and sends it to all its peers. A maker names batches that it holds, and is then
//! responsible for them: a voter that lacks one asks the maker. A vote says only that the voter holds the batches.
//! Their signatures are checked while the votes travel, and an invalid batch is left out of execution by everyone.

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

//! Feeds damaged bytes to all that reads from a peer, a client or a disk. `journal/fuzzing.md` has the results.
//!
//! A [`Target`] gives valid samples and takes their mutants. [`fuzz`] reports the first mutant that makes it panic,
//! hang or allocate out of proportion. One seed gives one series of inputs.

mod bench;
mod meter;
mod mutate;
mod run;
mod targets;

use fastrand::Rng;
pub use meter::measure;
pub use run::{Finding, Plan, Report, fuzz};
pub use targets::SUBJECTS;

pub trait Target {
    /// A valid input.
    fn sample(&mut self, rng: &mut Rng) -> Vec<u8>;

    /// Returns whether the input got past the first decoder. Panics if what came of it is wrong.
    fn feed(&mut self, input: &[u8]) -> bool;
}

#[derive(Clone, Copy)]
pub struct Subject {
    pub name: &'static str,
    /// Called on the thread that will feed it.
    pub target: fn() -> Box<dyn Target>,
}

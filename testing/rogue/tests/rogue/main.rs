//! The test build, and the launcher that needs it, on real processes.

mod faults;
mod frail;
mod launching;
mod rig;

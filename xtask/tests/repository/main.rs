//! Holds the code to the shape that ARCHITECTURE.md and docs/design describe.

mod documents;
mod failpoints;
mod layers;
mod purity;
mod rules;

use std::path::Path;

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

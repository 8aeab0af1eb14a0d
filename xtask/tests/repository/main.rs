//! Holds the code to the shape that ARCHITECTURE.md describes.

mod documents;
mod failpoints;
mod layers;
mod purity;

use std::path::Path;

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

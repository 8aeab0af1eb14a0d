//! Links the program as any that runs a node, and puts the SDK's source in it if cargo may delete that.

#[path = "../node/link.rs"]
mod link;

use std::path::{Path, PathBuf};
use std::{env, fs, io};

/// Cargo leaves this file in the checkouts of its cache, each of which it deletes after a month without a use.
const CACHE_MARK: &str = ".cargo-ok";
/// The SDK's test kit runs real subnets, so it uses most of the crates.
const PARTS: [&str; 4] = ["Cargo.toml", "Cargo.lock", "crates", "sdk"];

fn main() -> io::Result<()> {
    link::main();
    let (root, mut files) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize()?, Vec::new());
    if root.join(CACHE_MARK).exists() {
        PARTS.iter().try_for_each(|part| list(root.join(part), &mut files))?;
    }
    files.sort();
    let entry = |file: &PathBuf| {
        format!("({:?}, include_bytes!({file:?})),", file.strip_prefix(&root).unwrap_or(file))
    };
    let out = PathBuf::from(env::var_os("OUT_DIR").unwrap_or_default());
    fs::write(out.join("source.rs"), format!("&[{}]", String::from_iter(files.iter().map(entry))))
}

fn list(path: PathBuf, files: &mut Vec<PathBuf>) -> io::Result<()> {
    if !path.is_dir() {
        files.push(path);
    } else if !path.ends_with("sdk/typescript") {
        fs::read_dir(path)?.try_for_each(|entry| list(entry?.path(), files))?;
    }
    Ok(())
}

//! Raises the protocol version, and records the fixture that holds later changes to it.

use std::fs;

use anyhow::{Context, Result};

use crate::cargo;

const FILE: &str = "crates/protocol/src/version.rs";
const DECLARATION: &str = "pub const PROTOCOL_VERSION: u16 = ";

/// When two branches have both raised it, take one side of the version, the recording and their list, and run this again.
pub(crate) fn raise() -> Result<()> {
    let path = cargo::root().join(FILE);
    let text = fs::read_to_string(&path)?;
    let find = || {
        let (before, rest) = text.split_once(DECLARATION)?;
        let (number, after) = rest.split_once(';')?;
        Some((before, number.parse::<u16>().ok()? + 1, after))
    };
    let (before, version, after) = find().with_context(|| format!("{FILE} declares no version"))?;
    fs::write(path, format!("{before}{DECLARATION}{version};{after}"))?;

    // With the whole workspace selected, cargo reuses the libraries that it built for the tests.
    let tests = |words: &str| cargo::command(&format!("test --quiet --workspace --test sim -- {words}"));
    cargo::run(&mut tests("--ignored --exact --nocapture fixtures::record"))?;
    cargo::run(&mut tests("fixtures::"))?;
    eprintln!("The protocol version is now {version}. Commit it together with the fixture.");
    Ok(())
}

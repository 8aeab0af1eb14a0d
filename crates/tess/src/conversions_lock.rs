//! `conversions.lock`, in which a cell's crate remembers the conversions of its releases.
//!
//! Replicas know only the conversions that a cell has had. If a release drops or rewrites one, a cell that has yet to get it
//! cannot tell, and may be on a network that never saw it. So such a release must not be built.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail};
use tess_interface::{Schema, SourceDigests};

const FILE: &str = "conversions.lock";
const HEADING: &str =
    "# The conversions that every later release must keep. `tess` writes this file. Commit it.\n";

/// Fails if the module, which was built from that crate, lacks a conversion that an earlier release had.
pub(crate) fn check(crate_dir: &Path, schema: &Schema) -> Result<()> {
    let file = crate_dir.join(FILE);
    let recorded = read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    schema.check_continues(recorded.iter().map(|(name, digests)| (name.as_str(), digests))).map_err(|why| {
        anyhow!(
            "an earlier release of this crate had {why}.\n\
             If that was a draft, which no cell has had or needs, delete its line and any later ones from {}",
            file.display()
        )
    })
}

/// Records the conversions of a module that has passed [`check`] and is now a release. A source that is no crate has no record.
pub(crate) fn record(source: &Path, module: &[u8]) -> Result<()> {
    let (file, schema) = (source.join(FILE), Schema::of(module));
    if !source.is_dir() || text(read(&file)?.iter().map(|it| (&*it.0, &it.1))) == text(schema.history()) {
        return Ok(());
    }
    let draft = file.with_extension(format!("{}.new", std::process::id()));
    let written = fs::write(&draft, text(schema.history())).and_then(|()| fs::rename(&draft, &file));
    written.with_context(|| format!("cannot record the module's conversions in {}", file.display()))
}

fn text<'a>(history: impl Iterator<Item = (&'a str, &'a SourceDigests)>) -> String {
    history.fold(HEADING.into(), |text, (name, digests)| format!("{text}{name} {}\n", digests.own()))
}

fn read(file: &Path) -> Result<Vec<(String, SourceDigests)>> {
    let text = match tess_node::read_text(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        text => text?,
    };
    let parse = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [name, digest] if u32::from_str_radix(digest, 16).is_ok() => {
            Ok((name.into(), digest.to_owned().into()))
        }
        _ => bail!("the line {line:?} is not a conversion's name and digest"),
    };
    let lines = text.lines().map(str::trim);
    lines.filter(|line| !line.is_empty() && !line.starts_with('#')).map(parse).collect()
}

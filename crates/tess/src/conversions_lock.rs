//! `conversions.lock`, in which a crate remembers the conversions of its releases.
//!
//! Replicas know only the conversions that a cell has had. If a release drops or rewrites one, a cell that has yet to get it
//! cannot tell, and may be on a network that never saw it. So such a release must not be built.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tess_build::Library;
use tess_interface::{Schema, SourceDigests, check_continues};

const FILE: &str = "conversions.lock";
const HEADING: &str =
    "# The conversions that every later release must keep. `tess` writes this file. Commit it.\n";

/// The names and digests of conversions, oldest first.
type History = Vec<(String, SourceDigests)>;

/// Fails if the module, which was built from that crate, lacks a conversion that an earlier release had.
pub(crate) fn check(crate_dir: &Path, schema: &Schema) -> Result<()> {
    check_history(&crate_dir.join(FILE), "this crate", schema.history()).map(drop)
}

/// The same for a library. None of its conversions can reach a cell before it is in the library's own file, which so tells even
/// a cell that skips that release.
pub(crate) fn check_library(library: Library) -> Result<()> {
    let (file, whose) = (library.folder.join(FILE), format!("the library `{}`", library.name));
    let now =
        History::from_iter(library.conversions.into_iter().map(|(name, digests)| (name, digests.into())));
    let recorded = check_history(&file, &whose, borrowed(&now))?;
    let Some((new, _)) = now.get(recorded) else { return Ok(()) };
    ensure!(
        library.is_local,
        "{whose} has the conversion `{new}`, which is not in its {FILE}, so a later release could drop it unseen.\n\
         Its author must run `tess build` on it, and publish that file with it. Until then, use a copy of it by `path`"
    );
    write(&file, borrowed(&now))
}

/// Returns how many conversions the file has.
fn check_history<'a>(
    file: &Path,
    whose: &str,
    now: impl Iterator<Item = (&'a str, &'a SourceDigests)>,
) -> Result<usize> {
    let recorded = read(file).with_context(|| format!("cannot read {}", file.display()))?;
    check_continues(Vec::from_iter(now), borrowed(&recorded)).map_err(|why| {
        anyhow!(
            "an earlier release of {whose} had {why}.\n\
             If that was a draft, which no cell has had or needs, delete its line and any later ones from {}",
            file.display()
        )
    })?;
    Ok(recorded.len())
}

/// Records the conversions of a module that has passed [`check`] and is now a release. A source that is no crate has no record.
pub(crate) fn record(source: &Path, module: &[u8]) -> Result<()> {
    let (file, schema) = (source.join(FILE), Schema::of(module));
    if !source.is_dir() || text(borrowed(&read(&file)?)) == text(schema.history()) {
        return Ok(());
    }
    write(&file, schema.history())
}

fn write<'a>(file: &Path, history: impl Iterator<Item = (&'a str, &'a SourceDigests)>) -> Result<()> {
    let draft = file.with_extension(format!("{}.new", std::process::id()));
    let written = fs::write(&draft, text(history)).and_then(|()| fs::rename(&draft, file));
    written.with_context(|| format!("cannot record the module's conversions in {}", file.display()))
}

fn borrowed(history: &History) -> impl Iterator<Item = (&str, &SourceDigests)> {
    history.iter().map(|(name, digests)| (name.as_str(), digests))
}

fn text<'a>(history: impl Iterator<Item = (&'a str, &'a SourceDigests)>) -> String {
    history.fold(HEADING.into(), |text, (name, digests)| format!("{text}{name} {}\n", digests.own()))
}

fn read(file: &Path) -> Result<History> {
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

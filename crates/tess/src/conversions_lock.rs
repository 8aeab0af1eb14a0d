//! `conversions.lock`, in which a crate remembers the conversions of its releases, and the definitions that they use.
//!
//! Replicas know only the conversions that a cell has had. If a release drops or rewrites one, a cell that has yet to get it
//! cannot tell, and may be on a network that never saw it. So such a release must not be built.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tess_build::Library;
use tess_interface::{Schema, SourceDigests, check_continues};

use crate::definitions::Definitions;

const FILE: &str = "conversions.lock";
const HEADING: &str =
    "# The conversions that every later release must keep. `tess` writes this file. Commit it.\n";

/// One conversion, which is one line of the file.
struct Entry {
    name: String,
    digests: SourceDigests,
    uses: BTreeSet<String>,
}

/// A module's conversions, which continue those of its crate's earlier releases.
#[derive(Default)]
pub(crate) struct Conversions {
    /// The file and its new text, unless it has that already or the module came without a crate.
    change: Option<(PathBuf, String)>,
}

impl Conversions {
    fn new(file: PathBuf, recorded: &[Entry], now: &[Entry]) -> Self {
        Self { change: Some((file, text(now))).filter(|(_, new)| *new != text(recorded)) }
    }

    /// Holds every later release to these conversions.
    pub(crate) fn record(&self) -> Result<()> {
        let Some((file, text)) = &self.change else { return Ok(()) };
        let draft = file.with_extension(format!("{}.new", std::process::id()));
        let written = fs::write(&draft, text).and_then(|()| fs::rename(&draft, file));
        written.with_context(|| format!("cannot record the module's conversions in {}", file.display()))
    }
}

/// Fails if the module, which was built from that crate, lacks or has changed a conversion that an earlier release had.
pub(crate) fn check(
    crate_dir: &Path,
    crate_name: &str,
    schema: &Schema,
    definitions: &Definitions,
) -> Result<Conversions> {
    let file = crate_dir.join(FILE);
    let now = entries(schema.history().map(|(name, it)| (name.into(), it.clone())), crate_name, definitions);
    let recorded = check_history(&file, "this crate", &now)?;
    check_uses(&file, &recorded, &now)?;
    Ok(Conversions::new(file, &recorded, &now))
}

/// The same for a library. None of its conversions can reach a cell before it is in the library's own file, which so tells even
/// a cell that skips that release.
pub(crate) fn check_library(library: Library, definitions: &Definitions) -> Result<()> {
    let (file, whose) = (library.folder.join(FILE), format!("the library `{}`", library.name));
    let history = library.conversions.into_iter().map(|(name, digests)| (name, digests.into()));
    let now = entries(history, &library.name, definitions);
    let recorded = check_history(&file, &whose, &now)?;
    if library.is_local {
        check_uses(&file, &recorded, &now)?;
        return Conversions::new(file, &recorded, &now).record();
    }
    let Some(Entry { name, .. }) = now.get(recorded.len()) else { return Ok(()) };
    bail!(
        "{whose} has the conversion `{name}`, which is not in its {FILE}, so a later release could drop it unseen.\n\
         Its author must run `tess build` on it, and publish that file with it. Until then, use a copy of it by `path`"
    )
}

fn entries(
    history: impl Iterator<Item = (String, SourceDigests)>,
    crate_name: &str,
    definitions: &Definitions,
) -> Vec<Entry> {
    history
        .map(|(name, digests)| Entry { uses: definitions.used_by(crate_name, &name), name, digests })
        .collect()
}

/// Returns what the file has.
fn check_history(file: &Path, whose: &str, now: &[Entry]) -> Result<Vec<Entry>> {
    let recorded = read(file).with_context(|| format!("cannot read {}", file.display()))?;
    check_continues(Vec::from_iter(history(now)), history(&recorded)).map_err(|why| {
        anyhow!(
            "an earlier release of {whose} had {why}.\n\
             If that was a draft, which no cell has had or needs, delete its line and any later ones from {}",
            file.display()
        )
    })?;
    Ok(recorded)
}

fn check_uses(file: &Path, recorded: &[Entry], now: &[Entry]) -> Result<()> {
    for (recorded, now) in recorded.iter().zip(now) {
        let lost = Vec::from_iter(recorded.uses.difference(&now.uses).map(|word| format!("`{word}`")));
        ensure!(
            lost.is_empty(),
            "the conversion `{}` was released with definitions that have changed, or that it no longer uses: {}.\n\
             A cell that skipped that release could get another result. Put them back, and give the new ones other names.\n\
             If its result is the same for every value, delete those words from its line in {}",
            now.name,
            lost.join(", "),
            file.display()
        );
    }
    Ok(())
}

fn history(entries: &[Entry]) -> impl Iterator<Item = (&str, &SourceDigests)> {
    entries.iter().map(|it| (it.name.as_str(), &it.digests))
}

fn text(entries: &[Entry]) -> String {
    let line = |Entry { name, digests, uses }: &Entry| {
        uses.iter().fold(format!("{name} {}", digests.own()), |line, word| format!("{line} {word}"))
    };
    entries.iter().fold(HEADING.into(), |text, entry| format!("{text}{}\n", line(entry)))
}

fn read(file: &Path) -> Result<Vec<Entry>> {
    let text = match tess_node::read_text(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        text => text?,
    };
    let parse = |line: &str| match &Vec::from_iter(line.split_whitespace().map(String::from))[..] {
        [name, digest, uses @ ..]
            if u32::from_str_radix(digest, 16).is_ok() && uses.iter().all(|word| word.contains(':')) =>
        {
            Ok(Entry {
                name: name.clone(),
                digests: digest.clone().into(),
                uses: uses.iter().cloned().collect(),
            })
        }
        _ => bail!("the line {line:?} is not a conversion's name and digests"),
    };
    let lines = text.lines().map(str::trim);
    lines.filter(|line| !line.is_empty() && !line.starts_with('#')).map(parse).collect()
}

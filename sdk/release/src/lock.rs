//! `conversions.lock`, in which a crate lists its released conversions, each with the module that released it.
//!
//! Replicas know only the conversions that a cell has had. If a release drops or changes one, a cell that has yet to get it
//! cannot tell, and may be on a network that never saw it. So the crate remembers, and keeps those modules in `conversions/`.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use hex::FromHex;
use tess_crypto::Hash;
use tess_interface::{SourceDigests, check_continues};
use tess_protocol::kept::Pin;

const HEADING: &str = "# The conversions that every later release must keep. `tess` writes this file and the folder `conversions`. Commit both.\n";
/// Not `wasm`, which most repositories ignore.
const KEPT_EXTENSION: &str = "module";

/// One conversion.
#[derive(Clone)]
pub struct Line {
    pub name: String,
    pub digests: SourceDigests,
    pub pin: Pin,
    /// The digest of the whole crate when the conversion was released. It is read where the crate is a library.
    pub source: Option<String>,
}

impl Line {
    fn parse(text: &str) -> Option<Self> {
        let mut words = text.split_whitespace();
        let (name, digest) =
            (words.next()?.into(), words.next().filter(|it| u32::from_str_radix(it, 16).is_ok())?);
        let mut line = Self { name, digests: digest.to_owned().into(), pin: Pin::Unrecorded, source: None };
        for word in words {
            line.pin = match (word, line.pin) {
                ("new", _) | ("sent" | "kept", Pin::New) => Pin::New,
                ("unknown", Pin::Unrecorded) => Pin::Unknown,
                ("sent", Pin::Released(module)) => Pin::Sent(module),
                ("kept", Pin::Released(module) | Pin::Sent(module))
                | ("kept" | "sent", Pin::Kept(module)) => Pin::Kept(module),
                (_, pin) if word.starts_with("source=") => {
                    line.source = word.strip_prefix("source=").map(Into::into);
                    if pin == Pin::Unrecorded { Pin::Unreleased } else { pin }
                }
                // Version 13 listed the definitions that a conversion used.
                (_, pin) if word.contains(':') => pin,
                (_, Pin::Unrecorded) => Pin::Released(Hash(FromHex::from_hex(word).ok()?)),
                _ => return None,
            };
        }
        Some(line)
    }

    /// What its author writes to have it released again.
    pub fn renewed(&self) -> Self {
        Self { pin: Pin::New, source: None, ..self.clone() }
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.name, self.digests.own())?;
        match self.pin {
            Pin::Released(module) => write!(f, " {module}"),
            Pin::Sent(module) => write!(f, " {module} sent"),
            Pin::Kept(module) => write!(f, " {module} kept"),
            Pin::Unknown => write!(f, " unknown"),
            Pin::New => write!(f, " new"),
            Pin::Unrecorded | Pin::Unreleased => Ok(()),
        }?;
        self.source.iter().try_for_each(|source| write!(f, " source={source}"))
    }
}

/// The lock of the crate in this folder.
pub(crate) struct Lock(pub(crate) PathBuf);

impl Lock {
    pub(crate) fn file(&self) -> PathBuf {
        self.0.join("conversions.lock")
    }

    fn kept_folder(&self) -> PathBuf {
        self.0.join("conversions")
    }

    fn kept_file(&self, module: Hash) -> PathBuf {
        self.kept_folder().join(format!("{module}.{KEPT_EXTENSION}"))
    }

    fn keeps_modules(&self) -> bool {
        let mut files = fs::read_dir(self.kept_folder()).into_iter().flatten().flatten();
        files.any(|file| file.path().extension().is_some_and(|it| it == KEPT_EXTENSION))
    }

    pub(crate) fn kept(&self, module: Hash) -> Result<Option<Vec<u8>>> {
        let file = self.kept_file(module);
        match fs::read(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Ok(wasm) if Hash::of(&wasm) != module => bail!("{} is damaged. Restore it", file.display()),
            wasm => wasm.map(Some).with_context(|| format!("cannot read {}", file.display())),
        }
    }

    pub(crate) fn keep(&self, wasm: &[u8]) -> io::Result<()> {
        let file = self.kept_file(Hash::of(wasm));
        if file.exists() {
            return Ok(());
        }
        fs::create_dir_all(self.kept_folder())?;
        // Otherwise a crash before the first line is written would look like a lost lock.
        if !self.file().exists() {
            replace(&self.file(), HEADING.as_bytes())?;
        }
        replace(&file, wasm)
    }

    pub(crate) fn discard(&self, module: Hash) {
        _ = fs::remove_file(self.kept_file(module));
    }

    /// The lines for a release with these conversions, and how many of them the file has. It fails if the release lacks one that an
    /// earlier release had, or has given its name to other code.
    pub(crate) fn continued_by(
        &self,
        whose: &str,
        conversions: impl Iterator<Item = (String, SourceDigests)>,
        source: &str,
    ) -> Result<(Vec<Line>, usize)> {
        let unreleased =
            |(name, digests)| Line { name, digests, pin: Pin::Unreleased, source: Some(source.into()) };
        let (mut lines, now) = (self.read()?, Vec::from_iter(conversions.map(unreleased)));
        for (line, now) in
            lines.iter_mut().zip(&now).filter(|(it, now)| it.pin == Pin::New && it.name == now.name)
        {
            *line = Line { pin: Pin::New, ..now.clone() };
        }
        let [ours, earlier] =
            [&now, &lines].map(|lines| lines.iter().map(|it| (it.name.as_str(), &it.digests)));
        check_continues(ours, earlier).map_err(|why| {
            anyhow!(
                "an earlier release of {whose} had {why}.\n\
                 If that was a draft, which no cell has had or needs, delete its line and any later ones from {}",
                self.file().display()
            )
        })?;
        let recorded = lines.len();
        lines.extend_from_slice(&now[recorded..]);
        Ok((lines, recorded))
    }

    /// Edits the lines that the file has now. No other run of `tess` does so meanwhile.
    pub(crate) fn edit<T>(&self, edit: impl FnOnce(&mut Vec<Line>) -> Result<T>) -> Result<T> {
        let text =
            |lines: &[Line]| lines.iter().fold(HEADING.to_owned(), |text, line| format!("{text}{line}\n"));
        let locked_edit = || {
            let folder = File::open(&self.0)?;
            folder.lock()?;
            let mut lines = self.read()?;
            let (before, result) = (text(&lines), edit(&mut lines)?);
            if text(&lines) != before {
                replace(&self.file(), text(&lines).as_bytes())?;
            }
            anyhow::Ok(result)
        };
        locked_edit()
            .with_context(|| format!("cannot record the module's conversions in {}", self.file().display()))
    }

    fn read(&self) -> Result<Vec<Line>> {
        let file = self.file();
        let decoded = File::open(&file)
            .map(|it| DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(it));
        let text = match decoded.and_then(io::read_to_string) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                ensure!(
                    !self.keeps_modules(),
                    "{} is missing, though conversions have been released. Restore it. If they were all drafts, delete {} too",
                    file.display(),
                    self.kept_folder().display()
                );
                String::new()
            }
            text => text.with_context(|| format!("cannot read {}", file.display()))?,
        };
        let parse = |line| {
            Line::parse(line).with_context(|| {
                format!(
                    "the line {line:?} of {} is not a conversion's name, digest and module",
                    file.display()
                )
            })
        };
        text.lines()
            .map(str::trim)
            .filter(|line| !line.is_empty() && !line.starts_with('#'))
            .map(parse)
            .collect()
    }
}

/// The caller holds the lock on the crate's folder.
fn replace(file: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = file.with_extension("new");
    let mut written = File::create(&draft)?;
    written.write_all(bytes)?;
    written.sync_all()?;
    fs::rename(draft, file)?;
    File::open(file.with_file_name("."))?.sync_all()
}

//! An operator's secret files: never overwritten, never readable by others, and never quoted in an error.

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tess_node::{Config, KeyFolder};

pub const OPERATOR: &str = "operator.key";
pub const KEYS: &str = "keys.json";
pub const IDENTITY: &str = "identity.json";

const SECRET: u32 = 0o600;
pub const PUBLIC: u32 = 0o644;

/// The key folder of the node whose files are in `dir`, under their usual names.
pub fn key_folder(dir: &Path) -> KeyFolder {
    KeyFolder::new(&Config::new(dir.join("network.json"), dir.join(IDENTITY), dir.join("data")))
}

pub fn create(file: &Path, secret: &impl Serialize) -> Result<()> {
    ensure!(!file.exists(), "{} exists already", file.display());
    write_durably(file, SECRET, &(serde_json::to_string_pretty(secret)? + "\n"))
}

pub fn read<T: DeserializeOwned>(file: &Path) -> Result<T> {
    let text = tess_node::read_text(file).with_context(|| format!("cannot read {}", file.display()))?;
    serde_json::from_str(&text)
        .map_err(|error| anyhow!("{} is damaged at line {}", file.display(), error.line()))
}

/// After a power cut the file is whole, or as it was.
pub fn write_durably(file: &Path, mode: u32, text: &str) -> Result<()> {
    let write = || {
        let draft = file.with_extension("new");
        let _ = fs::remove_file(&draft);
        let mut written = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        written.write_all(text.as_bytes())?;
        written.sync_all()?;
        fs::rename(draft, file)?;
        File::open(file.with_file_name("."))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", file.display()))
}

//! Finds the libraries whose stored items a module uses, and the conversions that each of them has.

use std::path::{Path, PathBuf};

use memchr::memmem;
use serde_json::Value;

use crate::unused::is_used;

const CONVERSION_LINE: &[u8] = br#"{"kind":"requires""#;

/// A crate, other than the cell's own, that declares items which the module uses.
pub struct Library {
    pub name: String,
    pub folder: PathBuf,
    /// Whether it is used by `path`. The others are cargo's copies, which must not be changed.
    pub is_local: bool,
    /// The name and the digests of each, oldest first.
    pub conversions: Vec<(String, String)>,
}

/// `messages` are cargo's, and `module` must still have the lines of the items that it does not use.
pub(crate) fn used_by(module: &[u8], messages: &[Value]) -> Vec<Library> {
    let line = |at| serde_json::Deserializer::from_slice(&module[at..]).into_iter::<Value>().next()?.ok();
    let lines = Vec::from_iter(memmem::find_iter(module, CONVERSION_LINE).filter_map(line));
    let library = |message: &Value| {
        let (name, package) = (message["target"]["name"].as_str()?, message["package_id"].as_str()?);
        let release = format!("{name} {}", package.rsplit(['#', '@']).next()?);
        let folder = Path::new(message["manifest_path"].as_str()?).parent()?;
        is_used(module, format!("tess.uses {release} ").as_bytes()).then(|| Library {
            name: name.into(),
            folder: folder.into(),
            is_local: package.starts_with("path+"),
            conversions: in_order(lines.iter().filter(|line| line["library"] == *release).collect()),
        })
    };
    messages.iter().filter_map(library).collect()
}

/// The SDK is left out, since a cell may use it by `path` too.
pub(crate) fn local_crates(messages: &[Value]) -> Vec<(String, PathBuf)> {
    let local = |message: &Value| {
        let target = &message["target"];
        let (name, root) = (target["name"].as_str()?, target["src_path"].as_str()?);
        let is_library =
            message["reason"] == "compiler-artifact" && target["kind"][0].as_str()?.ends_with("lib");
        let is_local = message["package_id"].as_str()?.starts_with("path+") && name != "tess_cell";
        (is_library && is_local).then(|| (name.into(), root.into()))
    };
    messages.iter().filter_map(local).collect()
}

/// Each conversion names the one before it. Any that do not join that list come last, by name.
fn in_order(mut lines: Vec<&Value>) -> Vec<(String, String)> {
    let text = |line: &Value, field: &str| line[field].as_str().unwrap_or_default().to_owned();
    lines.sort_by_key(|line| text(line, "name"));
    let mut ordered = Vec::<(String, String)>::new();
    while !lines.is_empty() {
        let last = ordered.last().map_or("", |(name, _)| name);
        let next = lines.remove(lines.iter().position(|line| text(line, "after") == last).unwrap_or(0));
        ordered.push((text(next, "name"), text(next, "digests")));
    }
    ordered
}

//! Finds the libraries whose conversions a module must call.

use std::path::PathBuf;

use memchr::memmem;
use serde_json::Value;

use crate::dependencies::{Crate, Dependencies};
use crate::unused::is_used;

pub(crate) const OWN_LINE: &[u8] = br#"{"kind":"conversion""#;
const CONVERSION_LINE: &[u8] = br#"{"kind":"requires""#;

/// A crate, other than the cell's own, that declares items which the module uses, or has a conversion that may touch them.
pub struct Library {
    pub name: String,
    pub folder: PathBuf,
    /// Whether it is used by `path`. The others are cargo's copies, which must not be changed.
    pub is_local: bool,
    /// Oldest first.
    pub conversions: Vec<Conversion>,
    /// A digest of its source files, and those of its dependencies from the same place. It is empty if no crate has a conversion.
    pub source: String,
    /// What its `#[upgrade]` handlers' lines have for `used_if`.
    pub(crate) marker: String,
    /// Whether it declares any item that the module uses.
    pub(crate) has_used_items: bool,
}

pub struct Conversion {
    pub name: String,
    pub digests: String,
    /// Whether the module must call it.
    pub is_required: bool,
    pub(crate) item: [Value; 2],
    /// Where its function is defined.
    pub(crate) path: String,
}

/// The value and the map that a conversion's line names. At most one is there.
pub(crate) fn item_in(line: &Value) -> [Value; 2] {
    ["value", "map"].map(|kind| line[kind].clone())
}

pub(crate) fn has_conversions(module: &[u8]) -> bool {
    [OWN_LINE, CONVERSION_LINE].iter().any(|line| memmem::find(module, line).is_some())
}

/// `module` must still have the lines of the items that it does not use.
pub(crate) fn used_by(module: &[u8], Dependencies { crates }: &Dependencies) -> Vec<Library> {
    let line = |at| serde_json::Deserializer::from_slice(&module[at..]).into_iter::<Value>().next()?.ok();
    let lines = Vec::from_iter(memmem::find_iter(module, CONVERSION_LINE).filter_map(line));
    let release = |it: &Crate| format!("{} {}", it.name, it.version);
    let marker = |it: &Crate| format!("tess.uses {} ", release(it));
    let declares = |it: &Crate| is_used(module, marker(it).as_bytes());
    let library = |it: &Crate| {
        // An `#[upgrade]` handler can reach the items of every crate that its own depends on.
        let is_required =
            |used_if: &str| declares(it) || used_if == marker(it) || is_used(module, used_if.as_bytes());
        let conversions =
            in_order(lines.iter().filter(|line| line["library"] == release(it)).collect(), is_required);
        (declares(it) || conversions.iter().any(|it| it.is_required)).then(|| Library {
            name: it.name.clone(),
            folder: it.folder.clone(),
            is_local: it.is_local(),
            conversions,
            source: it.source.clone(),
            marker: marker(it),
            has_used_items: declares(it),
        })
    };
    let reaches_items =
        |it: &&Crate| declares(it) || it.dependencies.iter().any(|used| declares(&crates[*used]));
    crates.iter().filter(reaches_items).filter_map(library).collect()
}

/// Each conversion names the one before it. Any that do not join that list come last, by name.
fn in_order(mut lines: Vec<&Value>, is_required: impl Fn(&str) -> bool) -> Vec<Conversion> {
    let text = |line: &Value, field: &str| line[field].as_str().unwrap_or_default().to_owned();
    lines.sort_by_key(|line| text(line, "name"));
    let mut ordered = Vec::<Conversion>::new();
    while !lines.is_empty() {
        let last = ordered.last().map_or("", |it| &it.name);
        let next = lines.remove(lines.iter().position(|line| text(line, "after") == last).unwrap_or(0));
        ordered.push(Conversion {
            name: text(next, "name"),
            digests: text(next, "digests"),
            is_required: is_required(&text(next, "used_if")),
            item: item_in(next),
            path: format!("{}::{}", text(next, "module"), text(next, "name")).replace("r#", ""),
        });
    }
    ordered
}

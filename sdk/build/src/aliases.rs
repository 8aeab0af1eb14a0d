//! Keeps an alias that lacks `#[data]` from passing for a marked alias, a `#[data]` type or a built-in type of the same name.
//!
//! No macro can tell which declaration a type's name refers to. So this resolves no names either: a name in `tess.declared` counts
//! as an unmarked alias if any source file declares one that is so named.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use proc_macro2::{Delimiter, TokenStream, TokenTree};
use serde_json::Value;
use wasm_encoder::{CustomSection, Module, RawSection};
use wasmparser::{Parser, Payload};

const SECTION: &str = "tess.declared";
/// The folder to which cargo's lists of source files must be relative, whatever the user has configured.
pub(crate) const LISTS_BASE: &str = "/";

/// The names of the unmarked aliases in the crates that are used by `path`, and in any others that use the SDK. `messages` are cargo's.
pub(crate) fn unmarked(module: &Path, messages: &[Value]) -> Result<BTreeSet<String>> {
    // Cargo's list beside the module has the files of all local crates. The compiler's beside a library has that library's.
    let (mut lists, mut passed_over) = (vec![module.with_extension("d")], Vec::new());
    for message in messages.iter().filter(|it| it["reason"] == "compiler-artifact") {
        let path = |it: &Value| it.as_str().map(PathBuf::from).unwrap_or_default();
        if message["target"]["name"] == "tess_cell" || message["target"]["kind"][0] == "proc-macro" {
            passed_over.push(path(&message["manifest_path"]).with_file_name("src"));
        } else if message["package_id"].as_str().is_some_and(|id| !id.starts_with("path+")) {
            let list = |file: PathBuf| {
                Some(file.with_file_name(format!("{}.d", file.file_stem()?.to_str()?.strip_prefix("lib")?)))
            };
            lists.extend(message["filenames"].as_array().into_iter().flatten().map(path).find_map(list));
        }
    }
    let mut names = BTreeSet::new();
    for (index, list) in lists.iter().enumerate() {
        let mut files = files_in(&fs::read_to_string(list).with_context(|| unreadable(list))?);
        // A build script may name a file that does not exist.
        files.retain(|file| file.is_file() && !passed_over.iter().any(|folder| file.starts_with(folder)));
        let read = |file: &PathBuf| fs::read(file).with_context(|| unreadable(file));
        let sources = files.iter().map(read).collect::<Result<Vec<_>>>()?;
        if index == 0 || sources.iter().any(|it| memchr::memmem::find(it, b"tess_cell").is_some()) {
            // A file that is not made of tokens was included as data.
            let tokens = sources.iter().filter_map(|it| str::from_utf8(it).ok()?.parse().ok());
            tokens.for_each(|tokens| add_unmarked(tokens, false, &mut names));
        }
    }
    Ok(names)
}

fn unreadable(file: &Path) -> String {
    format!("could not read {}", file.display())
}

/// The Rust files in the first rule of a makefile.
fn files_in(rules: &str) -> Vec<PathBuf> {
    let rule = rules.lines().next().unwrap_or_default().replace("\\ ", "\0");
    rule.split(' ')
        .filter(|it| it.ends_with(".rs"))
        .map(|it| Path::new(LISTS_BASE).join(it.replace('\0', " ")))
        .collect()
}

/// Finds `type Name` and `use .. as Name`, in macros too, but no associated types and nothing that is only for tests.
fn add_unmarked(tokens: TokenStream, is_in_a_use: bool, names: &mut BTreeSet<String>) {
    // The present item so far, with each attribute as one word.
    let mut words = Vec::<String>::new();
    for token in tokens {
        let has = |word: &str| words.iter().any(|it| it == word);
        let is_a_use = is_in_a_use || has("use") && !has("<");
        match (&token, words.last().map(String::as_str)) {
            (TokenTree::Group(attribute), Some("#")) => {
                words.push(format!("#{}", attribute.stream().to_string().replace(' ', "")));
            }
            (TokenTree::Group(group), _) => {
                let is_a_body = group.delimiter() == Delimiter::Brace && !is_a_use;
                let has_associated_types = is_a_body && (has("impl") || has("trait")) && !has("fn");
                if !has_associated_types && !has("#cfg(test)") {
                    add_unmarked(group.stream(), is_a_use, names);
                }
                if is_a_body {
                    words.clear();
                }
            }
            (TokenTree::Punct(mark), _) if mark.as_char() == ';' => words.clear(),
            (_, last) => {
                let is_marked = words.iter().any(|it| it == "#data" || it.ends_with("::data"));
                if (last == Some("type") && !is_marked || last == Some("as") && is_a_use)
                    && !has("#cfg(test)")
                {
                    names.insert(token.to_string().trim_start_matches("r#").into());
                }
                words.push(token.to_string());
            }
        }
    }
}

/// Gives those names the mark `?`. It also drops the words with the mark `~`, which served only for this, and all blank lines.
pub(crate) fn note_unmarked(wasm: &[u8], unmarked: &BTreeSet<String>) -> Result<Vec<u8>> {
    let mut module = Module::new();
    for payload in Parser::new(0).parse_all(wasm) {
        let payload = payload?;
        match (&payload, payload.as_section()) {
            (Payload::CustomSection(section), _) if section.name() == SECTION => {
                let lines = str::from_utf8(section.data())?.lines().filter(|line| !line.trim().is_empty());
                let text = String::from_iter(lines.map(|line| {
                    Vec::from_iter(line.split('"').map(|text| noted(text, unmarked))).join("\"") + "\n"
                }));
                module.section(&CustomSection { name: SECTION.into(), data: text.as_bytes().into() });
            }
            (_, Some((id, range))) => _ = module.section(&RawSection { id, data: &wasm[range] }),
            (_, None) => {}
        }
    }
    Ok(module.finish())
}

fn noted(label: &str, unmarked: &BTreeSet<String>) -> String {
    let words = label.split(' ').filter_map(|word| match word.split_once(['=', '~']) {
        Some((position, path)) if path.rsplit("::").next().is_some_and(|name| unmarked.contains(name)) => {
            Some(format!("{position}?{path}"))
        }
        _ => (!word.contains('~')).then(|| word.to_owned()),
    });
    Vec::from_iter(words).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_aliases_without_the_attribute_are_found() {
        let source =
            "type A = u8; #[data] type M = u8; #[tess_cell::data] /** Pence */ pub(crate) type N = u8;
            mod inner { pub type B<T> = T; use x::{y::Z as C, W}; } impl X for Y { type Item = u8; }
            fn f() -> impl Sized + use<> { type D = u8; 1 as u64 } macro_rules! m { () => { type E = u8; } }
            #[cfg(test)] mod tests { type T = u8; } #[data] struct S { a: u8 } type F = u8;";
        let mut names = BTreeSet::new();

        add_unmarked(source.parse().unwrap(), false, &mut names);

        assert_eq!(Vec::from_iter(names), ["A", "B", "C", "D", "E", "F"]);
    }

    #[test]
    fn a_files_name_may_have_spaces() {
        let files = files_in("/my\\ cell/a.wasm: /my\\ cell/lib.rs /my\\ cell/logo.png\n\n/other.rs:\n");
        assert_eq!(files, [PathBuf::from("/my cell/lib.rs")]);
    }
}

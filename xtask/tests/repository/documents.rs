//! The manual leads only to files and tests that exist.

use std::fs;
use std::path::{Path, PathBuf};

use crate::root;

/// The folders that hold the manual's pages.
const FOLDERS: [&str; 13] = [
    "",
    "docs",
    "docs/build",
    "docs/design",
    "docs/operate",
    "docs/reference",
    "examples/auction-house",
    "gatehouse",
    "gatehouse/box-office",
    "gatehouse/checker",
    "gatehouse/onsale",
    "testing",
    "testing/drills",
];

pub(crate) fn pages() -> impl Iterator<Item = PathBuf> {
    let entries = FOLDERS.into_iter().flat_map(|folder| fs::read_dir(root().join(folder)).unwrap());
    entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension() == Some("md".as_ref()))
}

fn sources(path: &Path) -> Vec<String> {
    if path.is_dir() && !path.ends_with("node_modules") && !path.ends_with("dist") {
        fs::read_dir(path).unwrap().flat_map(|entry| sources(&entry.unwrap().path())).collect()
    } else if path.extension().is_some_and(|it| it == "rs" || it == "ts") {
        vec![fs::read_to_string(path).unwrap()]
    } else {
        Vec::new()
    }
}

pub(crate) fn code() -> String {
    ["crates", "gatehouse", "sdk", "testing"].iter().flat_map(|it| sources(&root().join(it))).collect()
}

#[test]
fn every_test_that_is_given_as_evidence_exists() {
    let text = fs::read_to_string(root().join("testing/README.md")).unwrap();
    let code = code();
    let mut names: Vec<_> =
        text.split('`').skip(1).step_by(2).filter(|it| it.matches('_').count() > 2).collect();

    assert!(names.len() > 200);
    names.retain(|name| !code.contains(name));
    assert_eq!(names, [""; 0]);
}

#[test]
fn every_source_file_that_the_architecture_names_exists() {
    let text = fs::read_to_string(root().join("ARCHITECTURE.md")).unwrap();
    let quoted = text.split('`').skip(1).step_by(2);
    let files: Vec<_> = quoted.filter(|word| word.ends_with(".rs") || word.ends_with(".ts")).collect();
    let exists = |file: &str| root().join(file).exists() || root().join("crates").join(file).exists();

    assert!(files.len() > 40, "{files:?}");
    assert_eq!(files.into_iter().filter(|file| !exists(file)).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn every_link_in_the_manual_leads_to_a_file() {
    let mut links: Vec<(PathBuf, PathBuf)> = Vec::new();
    for page in pages().chain([root().join("journal/README.md")]) {
        for rest in fs::read_to_string(&page).unwrap().split("](").skip(1) {
            let target = rest.split([')', '#']).next().unwrap();
            if !target.contains("://") {
                links.push((page.clone(), page.parent().unwrap().join(target)));
            }
        }
    }

    assert!(links.len() > 100);
    links.retain(|(_, target)| !target.exists());
    assert_eq!(links, []);
}

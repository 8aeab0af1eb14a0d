//! The manual leads only to files that exist.

use std::fs;
use std::path::PathBuf;

use crate::root;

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
    let entries = ["", "docs"].into_iter().flat_map(|folder| fs::read_dir(root().join(folder)).unwrap());
    let pages =
        entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension() == Some("md".as_ref()));
    let mut links: Vec<(PathBuf, PathBuf)> = Vec::new();
    for page in pages.chain([root().join("journal/README.md")]) {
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

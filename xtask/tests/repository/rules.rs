//! Each named rule is stated once, in a page of the manual or at the head of a source file, and only such rules are cited.

use std::collections::BTreeSet;
use std::fs;

use crate::documents::{code, pages};

fn manual_and_code() -> String {
    pages().map(|page| fs::read_to_string(page).unwrap()).chain([code()]).collect()
}

/// The part of a rule's name before its dot. A word of any other form has none.
fn family(word: &str) -> Option<&str> {
    let is_part =
        |part: &str| !part.is_empty() && part.chars().all(|it| it.is_ascii_lowercase() || it == '-');
    word.split_once('.').filter(|(family, rest)| is_part(family) && is_part(rest)).map(|(family, _)| family)
}

/// A statement begins with the rule's name in bold.
fn stated(text: &str) -> Vec<&str> {
    let bold = text.split("**`").skip(1).filter_map(|rest| rest.split_once('`'));
    bold.filter(|(name, rest)| family(name).is_some() && rest.starts_with(".**")).map(|it| it.0).collect()
}

#[test]
fn no_rule_is_stated_twice() {
    let text = manual_and_code();
    let (mut names, mut seen) = (stated(&text), BTreeSet::new());

    assert!(names.len() > 300);
    names.retain(|name| !seen.insert(*name));
    assert_eq!(names, [""; 0]);
}

#[test]
fn whatever_is_called_a_rule_is_stated() {
    let text = manual_and_code();
    let stated = stated(&text);
    let cited = ["Rule `", "Rules `", " rule `", "(rule `"].into_iter().flat_map(|it| text.split(it).skip(1));
    let mut names: Vec<_> = cited.map(|rest| rest.split('`').next().unwrap()).collect();

    assert!(names.len() > 500);
    names.retain(|name| !stated.contains(name));
    assert_eq!(names, [""; 0]);
}

/// Most citations are a bare name. These pages name nothing else of that form but files.
#[test]
fn every_name_in_the_design_is_of_a_rule_that_is_stated() {
    let text = manual_and_code();
    let stated = stated(&text);
    let design = pages().filter(|page| page.parent().unwrap().ends_with("docs/design"));
    let design: String = design.map(|page| fs::read_to_string(page).unwrap()).collect();
    let is_file = |word: &str| word.ends_with(".rs") || word.ends_with(".lock");
    let mut names: Vec<_> = design.split('`').filter(|it| family(it).is_some() && !is_file(it)).collect();

    assert!(names.len() > 200);
    names.retain(|name| !stated.contains(name));
    assert_eq!(names, [""; 0]);
}

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::root;

/// For each row of the code map, the places in its "Uses" column and all that those may use.
fn permitted_uses() -> BTreeMap<String, BTreeSet<String>> {
    let document = fs::read_to_string(root().join("ARCHITECTURE.md")).unwrap();
    let rows = document.lines().skip_while(|line| !line.starts_with("| Place |")).skip(2);
    let mut permitted: BTreeMap<String, BTreeSet<String>> = BTreeMap::new();
    for row in rows.take_while(|line| line.starts_with('|')) {
        let columns: Vec<_> = row.split('|').map(str::trim).collect();
        let mut uses: BTreeSet<String> = match columns[3] {
            "all of the above" => permitted.keys().cloned().collect(),
            list => list.split_terminator(", ").map(String::from).collect(),
        };
        uses.extend(uses.clone().iter().filter_map(|used| permitted.get(used)).flatten().cloned());
        permitted.insert(place_of(Path::new(columns[1].trim_matches('`'))), uses);
    }
    permitted
}

/// `crates/state` is the place "state", and everything under `sdk/` is the place "sdk".
fn place_of(path: &Path) -> String {
    let path = path.strip_prefix(root()).unwrap_or(path);
    path.iter().find(|&folder| folder != "crates").unwrap().to_string_lossy().into_owned()
}

/// Every (user, used) pair of different places. A test may reach upwards, so those are optional.
fn dependencies(with_tests: bool) -> BTreeSet<(String, String)> {
    let mut cargo = Command::new(env!("CARGO"));
    let output =
        cargo.current_dir(root()).args(["metadata", "--no-deps", "--format-version=1"]).output().unwrap();
    let metadata: Value = serde_json::from_slice(&output.stdout).unwrap();

    let mut pairs = BTreeSet::new();
    for package in metadata["packages"].as_array().unwrap() {
        let user = place_of(Path::new(package["manifest_path"].as_str().unwrap()));
        let declared = package["dependencies"].as_array().unwrap().iter();
        let paths = declared
            .filter(|used| with_tests || used["kind"] != "dev")
            .filter_map(|used| used["path"].as_str());
        pairs.extend(paths.map(|path| (user.clone(), place_of(Path::new(path)))));
    }
    pairs.retain(|(user, used)| user != used);
    assert!(!pairs.is_empty(), "cargo's metadata has changed its shape");
    pairs
}

#[test]
fn each_layer_uses_only_what_the_code_map_says() {
    let permitted = permitted_uses();
    let mut strays = dependencies(false);
    // The SDK is beside the layers, not one of them: it shares the cells' interface with the
    // sandbox, and its test kit runs that sandbox.
    strays.retain(|(user, used)| user != "sdk" && used != "sdk");
    strays.retain(|(user, used)| !permitted.get(user).is_some_and(|uses| uses.contains(used)));
    assert!(strays.is_empty(), "ARCHITECTURE.md does not allow these (user, used) pairs: {strays:?}");
}

#[test]
fn consensus_and_execution_never_meet() {
    let permitted = permitted_uses();
    assert!(["state", "routing", "execution"].iter().all(|&layer| !permitted["consensus"].contains(layer)));
    assert!(!permitted["execution"].contains("consensus"));
}

#[test]
fn the_platform_does_not_know_its_first_tenant_even_in_tests() {
    let users: Vec<_> = dependencies(true).into_iter().filter(|(_, used)| used == "gatehouse").collect();
    assert!(users.is_empty(), "{users:?}");
}

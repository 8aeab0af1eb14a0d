use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

use crate::root;

/// A row of the code map. It is named after the last part of its path.
struct Place {
    name: String,
    path: PathBuf,
    uses: BTreeSet<String>,
}

fn code_map() -> Vec<Place> {
    let document = fs::read_to_string(root().join("docs/design/code-map.md")).unwrap();
    let rows = document.lines().skip_while(|line| !line.starts_with("| Place |")).skip(2);
    let place = |row: &str| {
        let columns: Vec<_> = row.split('|').map(str::trim).collect();
        let path = root().join(columns[1].trim_matches('`'));
        let name = path.file_name().unwrap().to_string_lossy().into_owned();
        Place { name, path, uses: columns[3].split_terminator(", ").map(String::from).collect() }
    };
    rows.take_while(|line| line.starts_with('|')).map(place).collect()
}

/// The innermost, since one place may lie in another.
fn place_of<'a>(map: &'a [Place], path: &Value) -> &'a Place {
    let path = Path::new(path.as_str().unwrap());
    let around = map.iter().filter(|place| path.starts_with(&place.path));
    let innermost = around.max_by_key(|place| place.path.components().count());
    innermost.unwrap_or_else(|| panic!("docs/design/code-map.md has no place for {}", path.display()))
}

/// Every (user, used) pair of different places. A test may reach upwards, so those are optional.
fn dependencies(with_tests: bool) -> BTreeSet<(String, String)> {
    let mut cargo = Command::new(env!("CARGO"));
    let output =
        cargo.current_dir(root()).args(["metadata", "--no-deps", "--format-version=1"]).output().unwrap();
    let (metadata, map): (Value, _) = (serde_json::from_slice(&output.stdout).unwrap(), code_map());

    let mut pairs = BTreeSet::new();
    for package in metadata["packages"].as_array().unwrap() {
        let user = place_of(&map, &package["manifest_path"]);
        let declared = package["dependencies"].as_array().unwrap().iter();
        let ours = declared.filter(|used| used["path"].is_string() && (with_tests || used["kind"] != "dev"));
        pairs.extend(ours.map(|used| (user.name.clone(), place_of(&map, &used["path"]).name.clone())));
    }
    pairs.retain(|(user, used)| user != used);
    assert!(!pairs.is_empty(), "cargo's metadata has changed its shape");
    pairs
}

/// What `name` uses, directly or not, and itself.
fn reach(map: &[Place], name: &str) -> BTreeSet<String> {
    assert!(map.iter().any(|place| place.name == name), "there is no place called {name}");
    let mut reached = BTreeSet::from([name.to_owned()]);
    for place in map.iter().rev() {
        if reached.contains(&place.name) {
            reached.extend(place.uses.clone());
        }
    }
    reached
}

#[test]
fn each_place_uses_exactly_what_the_code_map_says() {
    let mut mapped = BTreeSet::new();
    // The console has no Rust in it.
    for Place { name, uses, .. } in code_map().into_iter().filter(|place| place.name != "console") {
        mapped.extend(uses.into_iter().map(|used| (name.clone(), used)));
    }
    let strays: Vec<_> = mapped.symmetric_difference(&dependencies(false)).cloned().collect();
    assert!(
        strays.is_empty(),
        "docs/design/code-map.md and the manifests differ on these (user, used): {strays:?}"
    );
}

#[test]
fn each_place_uses_only_those_listed_before_it() {
    let mut earlier = BTreeSet::new();
    for Place { name, uses, .. } in code_map() {
        assert!(uses.is_subset(&earlier), "{name} uses {:?}", uses.difference(&earlier));
        earlier.insert(name);
    }
}

#[test]
fn no_place_can_reach_what_it_must_not_know() {
    let forbidden: [(&str, &[&str]); 8] = [
        ("state", &["protocol"]),
        ("ingress", &["consensus", "state"]),
        ("consensus", &["ingress", "state"]),
        ("routing", &["consensus"]),
        ("execution", &["consensus", "ingress"]),
        ("client", &["consensus", "ingress", "routing"]),
        ("sdk", &["protocol", "state"]),
        ("tess", &["liar"]),
    ];
    let map = code_map();
    for (user, strangers) in forbidden {
        let reached = reach(&map, user);
        assert!(strangers.iter().all(|stranger| !reached.contains(*stranger)), "{user} reaches {reached:?}");
    }
}

#[test]
fn the_platform_does_not_know_its_first_tenant_even_in_tests() {
    let plays_the_sale = |user: &str| ["drills", "etcd"].contains(&user);
    let mut users = dependencies(true);
    users.retain(|(user, used)| used == "gatehouse" && !plays_the_sale(user));
    assert!(users.is_empty(), "{users:?}");
}

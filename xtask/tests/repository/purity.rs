use std::fs;

use crate::root;

const PURE: &[&str] = &[
    "crates/crypto",
    "crates/disk",
    "crates/failpoints",
    "crates/protocol",
    "crates/fair",
    "crates/peers",
    "crates/state",
    "crates/ingress",
    "crates/signer",
    "crates/consensus",
    "crates/routing",
    "crates/execution",
    "crates/streams",
    "crates/replica",
    "testing/liar",
    "testing/sim",
];

const BANS: &str = "#![deny(clippy::disallowed_methods, clippy::disallowed_types)]";

#[test]
fn the_pure_libraries_ban_clocks_threads_and_randomness() {
    let lacks_bans = |name: &&str| {
        let source = fs::read_to_string(root().join(format!("{name}/src/lib.rs")));
        !source.unwrap().contains(BANS)
    };
    let lax: Vec<_> = PURE.iter().copied().filter(lacks_bans).collect();
    assert!(lax.is_empty(), "add {BANS} to the lib.rs of {lax:?}");
}

#[test]
fn every_other_crate_bans_the_spawns_that_panic() {
    let bans = "#![cfg_attr(not(test), deny(clippy::disallowed_methods))]";
    let list = fs::read(root().join("crates/programs.clippy.toml")).unwrap();
    for folder in fs::read_dir(root().join("crates")).unwrap().map(|entry| entry.unwrap().path()) {
        if folder.is_dir() && !PURE.iter().any(|pure| folder.ends_with(pure)) {
            let source = ["src/lib.rs", "src/main.rs"].map(|top| fs::read_to_string(folder.join(top)));
            assert!(source.iter().flatten().all(|top| top.contains(bans)), "add {bans} to {folder:?}");
            let own = fs::read(folder.join("clippy.toml")).unwrap_or_default();
            assert!(own == list, "link the clippy.toml of {folder:?} to ../programs.clippy.toml");
        }
    }
}

use std::fs;

use crate::root;

const PURE: &[&str] = &[
    "crates/crypto",
    "crates/disk",
    "crates/protocol",
    "crates/fair",
    "crates/peers",
    "crates/state",
    "crates/ingress",
    "crates/signer",
    "crates/consensus",
    "crates/routing",
    "crates/execution",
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

//! `cargo xtask sim` itself.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

#[test]
fn a_search_says_how_far_it_has_come_before_it_ends() {
    let mut search = Command::new(env!("CARGO_BIN_EXE_tess-sim"))
        .args(["--seeds", "100", "--jobs", "1"])
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();

    let first = BufReader::new(search.stdout.take().unwrap()).lines().next();

    search.kill().and_then(|()| search.wait()).unwrap();
    let first = first.unwrap().unwrap();
    assert!(first.starts_with("so far: 1 passed, 0 failed") && first.ends_with("seed 0"), "{first}");
}

//! Each script stages one bug on real processes, and passes if the bug does not show.

use std::fs;
use std::path::Path;
use std::process::Command;

use tess_cluster::Binary;

macro_rules! open_bugs {
    ($($bug:ident: $script:literal,)*) => {
        $(#[test] fn $bug() { assert_passes($script) })*
    };
}

open_bugs! {
    bug_715: "command/marker-file-keeps-a-node-down.py",
}

/// A script's own ports cannot collide with any others. Its processes all end when it does, or when the test does.
const IN_NAMESPACES: &str = "--pdeathsig=KILL unshare --net --pid --mount-proc --kill-child";
const WITH_LOOPBACK: &str = r#"ip link set lo up && exec timeout 1000 "$@""#;

fn assert_passes(script: &str) {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let (root, folder) = (here.join("../..").canonicalize().unwrap(), tempfile::tempdir().unwrap());
    fs::write(folder.path().join("till.wasm"), tess_build::build_cell_once(here).unwrap()).unwrap();

    let output = Command::new("setpriv")
        .args(IN_NAMESPACES.split(' '))
        .args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"))
        .args(["sh", "-c", WITH_LOOPBACK, "sh"])
        .args(if script.ends_with(".py") { &["python3", "-B", "-u"][..] } else { &["node"] })
        .arg(here.join("scripts").join(script))
        .current_dir(&folder)
        .envs([("TESS", &*Binary::Tess.build().unwrap()), ("REPO", &root), ("TMPDIR", folder.path())])
        .envs([("TESS_TIMEOUT", "180"), ("NO_COLOR", "1"), ("CARGO_NET_OFFLINE", "true")])
        .output()
        .unwrap();

    let [said, errors] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    println!("{said}{errors}");
    assert!(output.status.success(), "{script} failed: {}", output.status);
}

//! The switches that break safety for tests must not be in any `tess` that people run.

use std::process::Command;

use crate::root;

/// Whether cargo arms the failpoints when it builds these packages together.
fn arms(packages: &[&str]) -> bool {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.current_dir(root()).args([
        "tree",
        "--locked",
        "--edges=no-dev",
        "--prefix=none",
        "--format={p} [{f}]",
    ]);
    let output = cargo.args(packages.iter().flat_map(|name| ["--package", name])).output().unwrap();
    let tree = String::from_utf8(output.stdout).unwrap();
    let line = tree.lines().find(|line| line.starts_with("tess-failpoints "));
    line.unwrap_or_else(|| panic!("{}", String::from_utf8_lossy(&output.stderr))).contains("[armed]")
}

/// Compiles the failpoints with their feature, as a library that asserts whether they are armed.
fn compiles_as_armed(is_armed: bool, debug_assertions: &str) -> bool {
    let folder = tempfile::tempdir().unwrap();
    let source = std::fs::read_to_string(root().join("crates/failpoints/src/lib.rs")).unwrap();
    let file = folder.path().join("lib.rs");
    std::fs::write(&file, format!("{source}\nconst _: () = assert!(ARMED == {is_armed});")).unwrap();
    let mut rustc = Command::new(std::env::var_os("RUSTC").unwrap_or("rustc".into()));
    rustc.current_dir(root()).args(["--edition=2024", "--crate-type=lib", "--cfg=feature=\"armed\""]);
    rustc.arg(format!("-Cdebug-assertions={debug_assertions}")).arg("--out-dir").arg(folder.path());
    rustc.arg(file).output().unwrap().status.success()
}

#[test]
fn cargo_install_and_the_dockerfile_build_tess_without_failpoints() {
    assert!(!arms(&["tess"]));
}

#[test]
fn the_tasks_that_run_real_nodes_build_tess_without_failpoints() {
    let drivers = ["gatehouse-onsale", "gatehouse-drills", "gatehouse-peers"];
    assert!(!arms(&[&["tess", "tess-rogue"], &drivers[..]].concat()));
}

#[test]
fn a_release_build_has_none_even_if_the_simulator_is_built_beside_it() {
    assert!(arms(&["tess", "tess-sim"]));
    assert!(compiles_as_armed(true, "on") && compiles_as_armed(false, "off"));

    let manifest = std::fs::read_to_string(root().join("Cargo.toml")).unwrap();
    let mut release = manifest.split("\n[").filter(|table| {
        ["release", "quick", "fastest", "training"]
            .iter()
            .any(|it| table.starts_with(&format!("profile.{it}")))
    });
    assert!(release.all(|table| !table.contains("debug-assertions")));
}

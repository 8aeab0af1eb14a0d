//! A workspace's first build takes the libraries that another has compiled.

use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::SystemTime;
use std::{env, fs};

use crate::desk::Desk;
use crate::net::PROBE;
use crate::stored_types::write_crate;

#[test]
fn a_new_workspace_compiles_no_library_of_the_registry_again_and_gets_the_same_module() {
    // Other tests change the user's cache, so this has its own. It shares the compiler that the probe's build may fetch.
    assert!(!PROBE.is_empty());
    let (cache, desks) = (Desk::new(), [Desk::new(), Desk::new()]);
    let usual = env::var_os("XDG_CACHE_HOME").map_or(env::home_dir().unwrap().join(".cache"), PathBuf::from);
    fs::create_dir(cache.path("tess")).unwrap();
    symlink(usual.join("tess/debian-rust"), cache.path("tess/debian-rust")).unwrap();
    let build = |desk: &Desk| {
        write_crate(desk, "#[call] fn ping() {}");
        let mut build = desk.command("build cell -o cell.wasm");
        build.env("XDG_CACHE_HOME", cache.path(""));
        assert!(build.status().unwrap().success());
        fs::read(desk.path("cell.wasm")).unwrap()
    };

    let (first, between) = (build(&desks[0]), SystemTime::now());
    assert_eq!(build(&desks[1]), first);

    let is_new = |library: &str| {
        let folder = desks[1].path("cell/target/cells/wasm32-unknown-unknown/cell/deps");
        let mut files = fs::read_dir(folder).unwrap().map(Result::unwrap);
        let file = files.find(|it| it.file_name().to_string_lossy().starts_with(library)).unwrap();
        file.metadata().unwrap().modified().unwrap() > between
    };
    assert_eq!([is_new("libborsh-"), is_new("libtess_cell-")], [false, true]);
}

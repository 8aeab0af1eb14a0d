//! Modules that are built from a few lines of source, as the releases of one cell.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use borsh::BorshSerialize;
use tess_cell::{Call, CellId, Data};
use tess_kit::{Failure, Module, Net, No, Outcome, User};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

pub(crate) fn try_build(library: &str, source: &str) -> Result<Vec<u8>, String> {
    in_a_crate(library, source, |folder| tess_build::build_cell(folder).map_err(|error| format!("{error:#}")))
}

/// The source may use the crate `library`. Tests take turns in a few folders, so that the SDK is compiled only a few times.
pub(crate) fn in_a_crate<T>(library: &str, source: &str, build: impl FnOnce(&Path) -> T) -> T {
    let (folder, _lock) = free_folder();
    for (path, name, more, source) in [
        (".", "release", "library.path = 'library'\n[workspace]", source),
        ("library", "library", "", library),
    ] {
        let manifest = format!(
            "[package]\nname = '{name}'\nedition = '2024'\n[dependencies]\ntess-cell.path = '{ROOT}/sdk/cell'\n{more}"
        );
        let head = "#![no_std] extern crate alloc; use alloc::collections::*; use tess_cell::prelude::*;";
        fs::create_dir_all(folder.join(path).join("src")).unwrap();
        fs::write(folder.join(path).join("Cargo.toml"), manifest).unwrap();
        fs::write(folder.join(path).join("src/lib.rs"), format!("{head}\n{source}")).unwrap();
    }
    [&folder, &folder.join("library")].into_iter().for_each(|it| forget_releases(it));
    fs::copy(format!("{ROOT}/Cargo.lock"), folder.join("Cargo.lock")).unwrap();
    build(&folder)
}

/// The first folder that no other test holds, and its lock.
fn free_folder() -> (PathBuf, File) {
    let try_take = |number| {
        let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("releases-{number}"));
        fs::create_dir_all(&folder).unwrap();
        let lock = File::create(folder.join("lock")).unwrap();
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => None,
            taken => Some(taken.map(|()| (folder, lock)).unwrap()),
        }
    };
    (0..).find_map(try_take).unwrap()
}

pub(crate) fn forget_releases(folder: &Path) {
    _ = (fs::remove_file(folder.join("conversions.lock")), fs::remove_dir_all(folder.join("conversions")));
}

pub(crate) fn with_library(library: &str, source: &str) -> Module {
    Module::from_wasm(&try_build(library, source).unwrap_or_else(|error| panic!("{error}")))
}

pub(crate) fn release(source: &str) -> Module {
    with_library("", source)
}

/// The module as an SDK without these sections would have built it, and its hash.
pub(crate) fn older_release(source: &str, sections: &[&str]) -> (Module, String) {
    let mut wasm = try_build("", source).unwrap();
    for section in sections {
        let at = wasm.windows(section.len()).position(|it| it == section.as_bytes()).unwrap();
        wasm[at] = b'l';
    }
    (Module::from_wasm(&wasm), tess_crypto::Hash::of(&wasm).to_string())
}

/// A net with one cell of that module.
pub(crate) fn start(module: &Module) -> (Net, CellId) {
    let mut net = Net::with_subnets(2);
    let cell = net.create(module, &());
    (net, cell)
}

/// A call that names no types.
pub(crate) fn try_call<R: Data>(
    net: &mut Net,
    cell: CellId,
    method: &str,
    args: impl BorshSerialize,
) -> Outcome<R, ()> {
    net.call(&User::named("ann"), Call::new(cell, method, &args))
}

#[track_caller]
pub(crate) fn call(net: &mut Net, cell: CellId, method: &str, args: impl BorshSerialize) {
    try_call::<()>(net, cell, method, args).unwrap();
}

#[track_caller]
pub(crate) fn ask(net: &mut Net, cell: CellId, method: &str) -> u64 {
    try_call(net, cell, method, ()).unwrap()
}

#[track_caller]
pub(crate) fn assert_refused(net: &mut Net, cell: CellId, module: &Module, words: &str) {
    let outcome = net.upgrade(cell, module, &());
    assert!(matches!(&outcome, Err(No::Failed(Failure::Invalid(why))) if why.contains(words)), "{outcome:?}");
}

/// The `same_as` that the refusal of this upgrade asks for.
#[track_caller]
pub(crate) fn advised_same_as(net: &mut Net, cell: CellId, module: &Module) -> String {
    let outcome = net.upgrade(cell, module, &());
    let Err(No::Failed(Failure::Invalid(why))) = outcome else { panic!("{outcome:?}") };
    why.split('`').find(|it| it.starts_with("same_as")).expect(&why).into()
}

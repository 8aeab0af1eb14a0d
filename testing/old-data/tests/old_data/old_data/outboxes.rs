//! Bug 4015, for a cell that version 17 created and that has never moved. Bridges of version 16 give its entries other keys.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use tess_old_data::{Shop, Up};
use tokio::time::sleep;

use super::local::with_older_program;
use crate::unpacked::{Unpacked, eventually};

/// Makes the recorded `counter` a newsletter with one entry. An upgrade runs no `init`, so it takes no bridge's acknowledgement.
fn open_an_entry(files: &Unpacked) {
    let tess = |words: &str| files.operators.run(words).unwrap();
    let deploy = |folder: &str| {
        let module = tess_build::build_cell_once(format!("{}/../../{folder}", env!("CARGO_MANIFEST_DIR")));
        fs::write(files.path("next.wasm"), module.unwrap()).unwrap();
        tess("deploy next.wasm --name counter");
    };
    // No upgrade may drop an item that has data, so the probe first deletes `count`.
    deploy("testing/cells/probe");
    tess(r#"call counter run [{"Delete":"636f756e74"}]"#);
    deploy("examples/newsletter");
    tess(r#"call counter subscribe {"person":"ann","value":"address"}"#);
}

/// Leaves the folder as a bridge of that version would have.
fn age_folder_to(files: &Unpacked, version: u8) {
    _ = fs::remove_dir_all(files.path("network/client/outboxes"));
    for name in fs::read_dir(files.path("network/client/outbox-cells")).into_iter().flatten() {
        let note = name.unwrap().path().join("1");
        fs::remove_file(&note).unwrap();
        if version == 17 {
            fs::write(note, "").unwrap();
        }
    }
}

fn hold_in(files: &Unpacked) -> Option<PathBuf> {
    let notes = fs::read_dir(files.path("network/client/outboxes")).ok()?;
    notes.map(|it| it.unwrap().path()).find(|it| it.extension().is_some_and(|it| it == "held"))
}

async fn await_post(shop: &Shop) {
    let is_posted = async || {
        ensure!(!shop.posts().is_empty(), "nothing was posted");
        Ok(())
    };
    eventually(is_posted).await;
}

#[tokio::test]
async fn the_outbox_of_a_cell_of_version_17_is_held_unless_that_version_has_served_it() {
    let files = with_older_program("local", 17);
    let _up = Up::start(&mut files.tess("up")).unwrap();
    open_an_entry(&files);
    let open = |flags: &[&str]| {
        Shop::open_for(["counter", "welcomes", "welcomed"], &files.operators, flags, 0).unwrap()
    };

    for flags in [&[][..], &["--key", "another.key"]] {
        age_folder_to(&files, 16);
        let shop = open(flags);
        let hold = eventually(async || hold_in(&files).context("nothing is held")).await;
        assert!(fs::read_to_string(&hold).unwrap().contains("before version 17"));
        let earlier = shop.posts();
        drop(shop);
        let shop = open(flags);
        sleep(Duration::from_secs(1)).await;
        assert!(earlier.is_empty() && shop.posts().is_empty(), "a held entry was posted");

        fs::remove_file(hold).unwrap();
        await_post(&shop).await;
        drop(shop);
        await_post(&open(flags)).await;
    }

    age_folder_to(&files, 17);
    await_post(&open(&[])).await;
}

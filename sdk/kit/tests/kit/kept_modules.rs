//! Bug 784: a conversion runs from the module that released it, whichever client asks.

use std::fs;
use std::path::Path;

use tess_cell::{Call, CellId, Raw, Value};
use tess_interface::Schema;
use tess_kit::{Module, User};
use tess_protocol::manager::{DEPLOY, UPGRADE, Upgrade};
use tess_release::Release;

use crate::releases::*;

const POUNDS: &str = r#"#[stored] const P: Value<u64> = Value::new("price"); #[init] fn open() { P.set(&5) }
    const RATE: u64 = 100;"#;
const PENCE: &str = "#[convert(P)] fn pence(old: u64) -> u64 { old * RATE }";
const PRICE: Value<u64> = Value::new("price");

const LIBRARY: &str = r#"#[stored] pub const P: Value<u64> = Value::new("price");
    #[convert(P)] pub fn pence(old: u64) -> u64 { old * 100 }"#;
const LIBRARYS_USER: &str = "#[init] fn open() { library::P.set(&5) }";

/// A source whose conversion has this body, and claims to be the library's.
fn calling_the_library(body: &str) -> String {
    let flaw = Schema::of(&try_build(LIBRARY, LIBRARYS_USER).unwrap()).flaw.unwrap();
    let digest = flaw.split("same_as = ").nth(1).and_then(|it| it.split('"').nth(1)).expect(&flaw);
    format!(
        r#"{LIBRARYS_USER} #[convert(library::P, same_as = "{digest}")] fn ours(old: u64) -> u64 {{ {body} }}"#
    )
}

pub(crate) fn release_in(folder: &Path) -> Release {
    Release::of_crate(folder, tess_build::build_cell_with_sources(folder).unwrap()).unwrap()
}

/// Releases `pence`, and then makes these replacements in the crate's source and its lock.
fn after_edits<T>(edits: &[(&str, &str)], build: impl FnOnce(&Path) -> T) -> T {
    in_a_crate("", &[POUNDS, PENCE].concat(), |folder| {
        release_in(folder).record().unwrap();
        for file in ["src/lib.rs", "conversions.lock"].map(|name| folder.join(name)) {
            let text = fs::read_to_string(&file).unwrap();
            fs::write(file, edits.iter().fold(text, |text, (was, is)| text.replace(was, is))).unwrap();
        }
        build(folder)
    })
}

#[test]
fn the_kit_runs_a_conversion_as_its_crates_lock_says() {
    let module = after_edits(&[("= 100", "= 1000"), (" source=", " kept source=")], |it| Module::build(it));
    let (mut net, cell) = start(&release(POUNDS));

    net.upgrade(cell, &module, &()).unwrap();

    assert_eq!(net.get(cell, &PRICE), Some(500));
}

#[test]
fn a_client_that_sends_a_built_file_as_it_is_runs_no_edited_conversion() {
    for (in_the_lock, price) in [(" source=", 5), (" kept source=", 500)] {
        let file =
            after_edits(&[("= 100", "= 1000"), (" source=", in_the_lock)], |it| release_in(it).to_file());
        let (mut net, cell) = start(&release(POUNDS));
        let manager = CellId { number: 0, ..cell };
        let module = net.call(&User::owner(), Call::<_, Raw>::new(manager, DEPLOY, &Raw(file))).unwrap();

        let upgrade = Upgrade { number: cell.number, module, args: Vec::new() };
        let outcome = net.call(&User::owner(), Call::<Raw, Raw>::new(manager, UPGRADE, &upgrade));

        assert_eq!(format!("{outcome:?}").contains("gives another result"), price == 5, "{outcome:?}");
        assert_eq!((net.get(cell, &PRICE), net.usage(0, 1).levels.modules), (Some(price), 2));
    }
}

/// Bug 1706.
#[test]
fn a_refused_release_leaves_a_librarys_conversion_new() {
    let source = calling_the_library("library::pence(old)");
    let [before, after] = in_a_crate(LIBRARY, &source, |folder| {
        let lock = folder.join("library/conversions.lock");
        let built = tess_build::build_cell_with_sources(folder).unwrap();
        fs::write(&lock, "pence 0 new").unwrap();
        let release = Release::of_crate(folder, built).unwrap();

        let earlier = release.record_as_sent().unwrap();
        let before = fs::read_to_string(&lock).unwrap();
        release.retract(earlier).unwrap();

        let after = fs::read_to_string(&lock).unwrap();
        fs::remove_file(lock).unwrap();
        [before, after]
    });
    assert!(!before.ends_with(" new\n") && after.ends_with(" new\n"), "{before}{after}");
}

/// Bug 257.
#[test]
fn a_build_without_tess_cannot_drop_or_edit_a_released_conversion() {
    for (edit, lost) in [
        (("#[convert(P)]", ""), "none"),
        (("#[convert(P)]", ""), "conversions.lock"),
        (("= 100", "= 10"), "none"),
    ] {
        let outcome = after_edits(&[edit], |folder| {
            _ = fs::remove_file(folder.join(lost));
            tess_build::build_cell(folder).map(drop)
        });

        assert!(outcome.unwrap_err().to_string().contains("has released conversions"));
    }
}

/// Bug 276.
#[test]
fn a_new_conversion_stands_for_a_librarys_only_by_calling_it() {
    let honest = calling_the_library("library::pence(old)");
    let others = r#"#[stored] const Q: Value<u64> = Value::new("q"); mod own { pub fn pence(old: u64) -> u64 { old * 10 } }"#;
    let released = |source: &str| {
        in_a_crate(LIBRARY, &[source, others].concat(), |folder| {
            let built = tess_build::build_cell_with_sources(folder).unwrap();
            [tess_build::build_cell(folder).map(drop), Release::of_crate(folder, built).map(drop)]
                .map(|it| it.map_err(|error| error.to_string().contains("nothing but call that")))
        })
    };

    for body in ["old * 10", "library::pence(old) / 10", "library::pence(old / 10)", "own::pence(old)"] {
        assert_eq!(released(&honest.replace("library::pence(old)", body)), [Err(true); 2], "{body}");
    }
    assert_eq!(released(&honest.replace("convert(library::P", "convert(Q")), [Err(true); 2]);
    assert_eq!(released(&honest), [Ok(()); 2]);
}

/// Bug 276.
#[test]
fn the_compiler_says_which_function_a_conversion_calls() {
    let namesake = "pub fn pence(old: u64) -> u64 { old * 10 }";
    let library = format!(
        "{LIBRARY} pub mod other {{ {namesake} }} pub mod again {{ pub use crate::pence as renamed; }}"
    );
    let honest = calling_the_library("library::pence(old)");
    let builds = |body: &str, items: &str| {
        let source = honest.replace("library::pence(old)", body) + items;
        in_a_crate(&library, &source, |folder| tess_build::build_cell(folder))
            .map(drop)
            .map_err(|error| error.to_string().contains("nothing but call that"))
    };

    assert_eq!(
        builds("library::pence(old)", &format!("mod library {{ pub use ::library::P; {namesake} }}")),
        Err(true)
    );
    assert_eq!(builds("library::other::pence(old)", ""), Err(true));
    assert_eq!(builds("Into::into(old)", ""), Err(true));
    assert_eq!(builds("renamed(old)", "use library::again::renamed;"), Ok(()));
}

/// Bug 276. It runs from its kept module, whatever its source says now.
#[test]
fn a_caller_that_was_released_with_another_body_still_builds() {
    let source = calling_the_library("let new = library::pence(old); new");
    in_a_crate(LIBRARY, &source, |folder| {
        let build = || tess_build::build_cell_with_sources(folder).unwrap();
        let unchecked = tess_build::Built { false_claims: Vec::new(), ..build() };
        Release::of_crate(folder, unchecked).unwrap().record().unwrap();

        assert!(!build().false_claims.is_empty() && Release::of_crate(folder, build()).is_ok());
    });
}

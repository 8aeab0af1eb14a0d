//! Every guard on types must be able to fail. That of a family once compared two empty descriptions (bug 779).

use std::collections::BTreeSet;

use tess_cell::{Call, CellId, Family, Raw};
use tess_interface::{Plan, Schema};
use tess_kit::{Failure, Module, No, User};
use tess_protocol::manager::{DEPLOY, SET_FAMILY, SetFamily};
use tess_protocol::{SubnetId, catalog};

use crate::releases::*;

/// Each capital word in it stands for a type that one guard compares.
const SOURCE: &str = r#"#[data] struct Pounds(u64); #[data] struct Pence(u64);
    #[stored] const V: Value<VALUE> = Value::new("v");
    #[stored] const M: Map<KEY, ENTRY> = Map::new("m");
    #[init] fn init(_a: INIT) {}
    #[timer] fn wake(_a: TIMER) {}
    #[call] fn sell(_a: ARGS) -> Result<REPLY, REFUSAL> { panic!() }
    #[answer] fn sold(_a: CONTEXT, _b: Answer<GIVEN, DENIED>) -> Result<ENDS, DECLINES> { panic!() }"#;

const GUARDS: [(&str, &str); 13] = [
    ("VALUE", "the value `v` was"),
    ("KEY", "the key of the map `m` was"),
    ("ENTRY", "the map `m` was"),
    ("INIT", "init"),
    ("TIMER", "the timer `wake` was"),
    ("ARGS", "the argument list of `sell`"),
    ("REPLY", "the reply of `sell`"),
    ("REFUSAL", "the refusal of `sell`"),
    ("CONTEXT", "the argument list of `sold`"),
    ("GIVEN", "the awaited reply of `sold`"),
    ("DENIED", "the awaited refusal of `sold`"),
    ("ENDS", "the reply of `sold`"),
    ("DECLINES", "the refusal of `sold`"),
];

/// The changed type has the same size as before, so only its description differs.
fn schema(changed: &str) -> Schema {
    let source = GUARDS.iter().fold(SOURCE.to_owned(), |source, (word, _)| {
        let types = if *word == "KEY" { ["u64", "i64"] } else { ["Pounds", "Pence"] };
        source.replace(word, types[usize::from(*word == changed)])
    });
    Schema::of(&try_build("", &source).unwrap())
}

fn objections(old: &Schema, new: &Schema) -> Vec<String> {
    let obstacles = Vec::from_iter(Plan::new(old, "", new).unwrap().obstacles().map(|(_, why)| why));
    let method = new.method("sell").unwrap().change_from(old.method("sell").unwrap(), "sell");
    obstacles.into_iter().chain(method).chain((!new.has_init_of(old)).then(|| "init".into())).collect()
}

#[test]
fn each_guard_objects_to_a_change_of_its_own_type_and_to_no_other() {
    let old = schema("");
    assert!(objections(&old, &old).is_empty());

    for (word, expected) in GUARDS {
        let found = objections(&old, &schema(word));
        assert!(matches!(&found[..], [why] if why.starts_with(expected)), "{word}: {found:?}");
    }
}

#[test]
fn a_family_with_creators_takes_no_module_whose_init_would_misread_them() {
    let lot = |parameters, variants| {
        release(&format!(
            "#[data] enum Kind {{ {variants} }} #[init] fn open({parameters}, _kind: Kind) {{}}"
        ))
    };
    let (mut net, house) = start(&release("#[call] fn open() {}"));
    let mut set = |module| net.set_family(Family::new("lot"), &module, &[0], &[house]);
    set(lot("_price: u64, _days: u64", "Clock")).unwrap();

    let swapped = set(lot("_days: u64, _price: u64", "Clock"));

    assert!(
        matches!(&swapped, Err(No::Failed(Failure::Invalid(why))) if why.contains("other types")),
        "{swapped:?}"
    );
    set(lot("_price: u64, _days: u64", "Clock, Vase")).unwrap();
}

#[test]
fn a_creator_that_was_built_for_another_init_creates_nothing() {
    let [old, new] = ["price: u64, days: u64", "days: u64, price: u64"]
        .map(|parameters| format!("#[init] pub fn open({parameters}) {{ _ = (price, days) }}"));
    let creator = r#"#[answer] fn made(answer: Answer<Created, Raw>) -> bool { matches!(answer, Answer::Reply(_)) }
        #[call] fn make(name: String) -> Step<bool> { library::typed_open::create(Family::new("lot"), &name, &1, &2).forward(made::with()) }"#;
    let (mut net, house) = start(&with_library(&old, creator));
    net.set_family(Family::new("lot"), &release(&old), &[0, 1], &[house]).unwrap();
    // These have their homes on both subnets.
    let make =
        |net: &mut _, names: [&str; 4]| names.map(|name| try_call(net, house, "make", name) == Ok(true));
    assert_eq!(make(&mut net, ["a", "b", "c", "d"]), [true; 4]);

    net.upgrade(house, &with_library(&new, creator), &()).unwrap();

    assert_eq!(make(&mut net, ["e", "f", "g", "h"]), [false; 4]);
    let before = net.cells(1);
    assert_eq!(before.len(), 5);
    net.upgrade(house, &with_library(&old, creator), &()).unwrap();
    assert_eq!(make(&mut net, ["e", "f", "g", "h"]), [true; 4]);
    let added = net.cells(1).into_iter().filter(|cell| !before.contains(cell));
    assert_eq!(BTreeSet::from_iter(added.map(|cell| cell.subnet)).len(), 2);
}

/// Bug 779.
#[test]
fn a_creator_that_names_no_types_creates_only_while_init_has_its_first() {
    let [old, new] = ["price: u64, days: u64", "days: u64, price: u64"]
        .map(|parameters| format!("#[init] pub fn open({parameters}) {{ _ = (price, days) }}"));
    let creator = r#"#[answer] fn made(answer: Answer<Created, Raw>) -> bool { matches!(answer, Answer::Reply(_)) }
        #[call] fn untyped(name: String) -> Step<bool> { Family::new("lot").create(&name, &(5000u64, 3u64)).forward(made::with()) }
        #[call] fn typed(name: String) -> Step<bool> { library::typed_open::create(Family::new("lot"), &name, &3, &5000).forward(made::with()) }"#;
    let (mut net, house) = start(&with_library(&new, creator));
    let mut number = 0;
    let mut creations_with = |source: &str| {
        let wasm = try_build("", source).unwrap();
        for manager in [0, 1].map(|subnet| CellId { subnet, number: 0, ..house }) {
            let module =
                net.call(&User::owner(), Call::<_, Raw>::new(manager, DEPLOY, &Raw(wasm.clone()))).unwrap();
            let family = catalog::Family {
                subnets: vec![SubnetId(0), SubnetId(1)],
                module,
                creators: Vec::new(),
                earlier: Vec::new(),
            };
            let without_creators = SetFamily { name: "lot".into(), family: Some(family) };
            net.call(&User::owner(), Call::<(), Raw>::new(manager, SET_FAMILY, &without_creators)).unwrap();
        }
        net.set_family(Family::new("lot"), &Module::from_wasm(&wasm), &[0, 1], &[house]).unwrap();
        ["untyped", "typed"].map(|method| {
            number += 8;
            (number..number + 8)
                .filter(|it| try_call(&mut net, house, method, it.to_string()) == Ok(true))
                .count()
        })
    };

    assert_eq!(creations_with(&old), [8, 0]);
    assert_eq!(creations_with(&new), [0, 8]);
    assert_eq!(creations_with(&format!("{new} #[call] fn more() {{}}")), [0, 8]);
    assert_eq!(creations_with(&old), [8, 0]);
}

/// Bug 1705.
#[test]
fn an_init_may_have_the_name_of_a_module_or_a_crate() {
    for source in [
        "pub mod init { pub fn go() {} } #[init] pub fn init() { init::go() }",
        "#[init] pub fn library() { library::go() }",
    ] {
        assert_eq!(try_build("pub fn go() {}", source).err(), None);
    }
}

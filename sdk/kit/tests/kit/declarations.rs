//! Stored types that have one description, but other aliases or modules, over releases whose declarations differ.

use tess_cell::{CellId, Value};
use tess_kit::{Failure, Module, Net, No};

use crate::kept_modules::release_in;
use crate::releases::*;

const UNITS: &str = "#[data] type Pounds = u64; #[data] type Pence = u64;";

fn storing(kind: &str, more: &str) -> String {
    format!(
        r#"#[stored] const A: Value<{kind}> = Value::new("a"); {more}
        #[init] fn open() {{ store::put(b"a", &5u64.to_le_bytes()) }}"#
    )
}

/// The lines that the refusal of this upgrade says to add.
#[track_caller]
fn advised_lines(net: &mut Net, cell: CellId, module: &Module) -> String {
    let outcome = net.upgrade(cell, module, &());
    let Err(No::Failed(Failure::Invalid(why))) = outcome else { panic!("{outcome:?}") };
    let lines = String::from_iter(why.lines().filter(|line| line.starts_with("  tess_cell::")));
    assert!(!lines.is_empty(), "{why}");
    lines
}

/// Returns the net and its cell once that runs `new`, which it must take only with the lines that the refusal names.
#[track_caller]
fn upgrade_as_advised(old: &Module, new: &str) -> (Net, CellId, String) {
    let (mut net, cell) = start(old);
    let lines = advised_lines(&mut net, cell, &release(new));
    assert_eq!(net.upgrade(cell, &release(&[new, &lines].concat()), &()), Ok(()), "{lines}");
    (net, cell, lines)
}

/// Bug 786.
#[test]
fn an_alias_that_comes_to_stand_for_another_needs_a_conversion() {
    let source = |unit| storing("Price", &format!("{UNITS} #[data] type Price = {unit};"));
    let (mut net, cell) = start(&release(&source("Pounds")));

    assert_refused(
        &mut net,
        cell,
        &release(&source("Pence")),
        "was declared with `Pounds`, and now has `Pence`",
    );

    let converting = source("Pence") + "#[convert(A)] fn pence(old: u64) -> Pence { old * 100 }";
    net.upgrade(cell, &release(&converting), &()).unwrap();
    assert_eq!(net.get(cell, &Value::new("a")), Some(500u64));
}

/// Bugs 786 and 1708, as programs were written before aliases could be marked.
#[test]
fn an_unmarked_alias_is_refused_until_it_is_marked_and_vouched_for() {
    let units = "mod pounds { pub type Sum = u64; } mod pence { pub type Sum = u64; }";
    let source = |unit| storing("Price", &format!("{units} use {unit}::Sum; type Price = Sum;"));
    let first = release(&source("pounds"));
    let (mut net, cell) = start(&first);
    assert_refused(
        &mut net,
        cell,
        &release(&source("pence")),
        "is named `Price`, in libraries too:\n  #[tess_cell::data]\n",
    );

    let marked = |unit| {
        source(unit).replace("pub type", "#[tess_cell::data] pub type").replace("; type", "; #[data] type")
    };
    let (mut net, cell, lines) = upgrade_as_advised(&first, &marked("pounds"));

    assert!(lines.contains("replaces!"), "{lines}");
    assert_refused(
        &mut net,
        cell,
        &release(&(marked("pence") + &lines)),
        "`pounds::Sum`, and now has `pence::Sum`",
    );
    assert_eq!(net.upgrade(cell, &first, &()), Ok(()));
}

#[test]
fn an_alias_is_checked_wherever_stored_bytes_can_have_it() {
    let library = r#"#[data] pub type Pounds = u64; #[data] pub type Pence = u64;
        #[stored] pub const L: Value<UNIT> = Value::new("of_a_library");"#;
    let source = r#"use library::{Pence, Pounds};
        #[data] struct Both<T>(T, T); #[data] struct Turned<A, B>(ORDER); #[data] struct Preset<T = UNIT> { sum: T }
        #[data] enum Fee { Free, Of { sums: Option<[UNIT; 2]> } } #[data] struct Row<const N: usize>([u8; N]); const SEATS: usize = 2;
        #[data] enum Grown { GROWN } #[data] struct Plain<A, B>(ORDER);
        #[derive(tess_cell::borsh::BorshSerialize, tess_cell::borsh::BorshDeserialize)] #[borsh(crate = "tess_cell::borsh")] struct HandUNIT(u64);
        #[data] impl tess_cell::Describe for HandUNIT { const TYPE: tess_cell::Type = u64::TYPE; }
        #[derive(tess_cell::borsh::BorshSerialize, tess_cell::borsh::BorshDeserialize)] #[borsh(crate = "tess_cell::borsh")] struct Hash([u8; 4]);
        #[data] impl tess_cell::Describe for Hash { const TYPE: tess_cell::Type = tess_cell::Type::Array(&u8::TYPE, 4); }
        #[stored] const A: Value<Both<UNIT>> = Value::new("argument");
        #[stored] const B: Value<Turned<Pounds, Pence>> = Value::new("parameters");
        #[stored] const C: Value<Preset> = Value::new("default");
        #[stored] const D: Value<Vec<Fee>> = Value::new("deep");
        #[stored] const E: Map<UNIT, u8> = Map::new("key@1");
        #[stored] const F: Outbox<Sealed<UNIT>> = Outbox::new("outbox");
        #[stored] const G: Value<HandUNIT> = Value::new("by_hand");
        #[stored] const H: Value<UNIT> = Value::new("twice"); #[stored] const I: Value<u64> = Value::new("twice");
        #[stored] const J: Value<(Row<SEATS>, Hash, Pence, (PublicKey, Caller))> = Value::new("same");
        #[stored] const K: Value<Grown> = Value::new("grown"); #[stored] const M: Value<Plain<u64, u64>> = Value::new("plain");
        #[data] struct Swapped(SWAP); #[stored] const N: Value<Swapped> = Value::new("swapped");
        #[data] enum Variant { Of(SWAP) } #[stored] const O: Value<Variant> = Value::new("variant");
        type Whole<V> = Value<V>; #[stored] const P: Whole<UNIT> = Value::new("whole_value");
        type Table<V> = Map<u32, V>; #[stored] const Q: Table<UNIT> = Map::new("whole_values");
        #[timer] fn pay(_sum: UNIT) {} #[answer] fn paid(_sum: UNIT, _answer: Answer<(), ()>) {}
        #[init] fn open() { library::L.set(&5) }"#;
    let [old, new] = [["Pounds", "A, B", "Flat(Pence)"], ["Pence", "B, A", "Flat(u64), Daily(Pence)"]].map(
        |[unit, order, grown]| {
            let swap = order.replace('A', "Pounds").replace('B', "u64");
            let fill = |text: &str| {
                text.replace("UNIT", unit)
                    .replace("ORDER", order)
                    .replace("GROWN", grown)
                    .replace("SWAP", &swap)
            };
            tess_interface::Schema::of(&try_build(&fill(library), &fill(source)).unwrap())
        },
    );

    let plan = tess_interface::Plan::new(&old, "old", &new).unwrap();

    let refused = Vec::from_iter(plan.obstacles().map(|(_, why)| why.split('`').nth(1).unwrap().to_owned()));
    let expected = "argument by_hand deep default key of_a_library outbox parameters swapped twice variant whole_value whole_values pay paid";
    assert_eq!(refused.join(" "), expected);
}

/// Bugs 786 and 1700. Only the author knows whether the type has moved, or a namesake has replaced it.
#[test]
fn a_type_or_an_alias_at_another_path_is_refused_until_its_move_is_declared() {
    let source = |unit| {
        let types = "#[tess_cell::data] pub struct Id(u32); #[tess_cell::data] pub type Sum = u32;";
        storing("(Id, Sum)", &format!("mod {unit} {{ {types} }} use {unit}::*;"))
    };
    let first = release(&source("model"));
    let (mut net, cell) = start(&first);

    let of_type = advised_lines(&mut net, cell, &release(&source("r#type")));
    let of_alias = advised_lines(&mut net, cell, &release(&(source("r#type") + &of_type)));

    assert_eq!(of_type.trim(), "tess_cell::moved!(crate::model::Id => crate::r#type::Id);");
    let moved = release(&(source("r#type") + &of_type + &of_alias));
    assert_eq!(net.upgrade(cell, &moved, &()), Ok(()));
    assert_eq!(net.upgrade(cell, &first, &()), Ok(()));
    assert_eq!(net.upgrade(cell, &moved, &()), Ok(()));
    assert_eq!(net.upgrade(cell, &release(&source("r#type")), &()), Ok(()));
}

#[test]
fn a_library_declares_the_moves_of_its_own_types() {
    let source = storing("library::Id", "");
    let (mut net, cell) = start(&with_library("#[data] pub struct Id(u64);", &source));
    let moved = "mod ids { #[tess_cell::data] pub struct Id(u64); } pub use ids::Id;";

    let line = advised_lines(&mut net, cell, &with_library(moved, &source));

    let declared = moved.to_owned() + &line.replace("library::", "crate::");
    assert_eq!(net.upgrade(cell, &with_library(&declared, &source), &()), Ok(()));
}

/// Bugs 1701 and 1821. The successor is written just as the kept type is, and is not stored.
#[test]
fn a_type_that_has_moved_may_leave_its_name_to_a_successor_which_cannot_take_its_place() {
    let bill = "#[tess_cell::data] pub struct Bill { sum: u64 }";
    let both = format!("mod v1 {{ {bill} }} {bill} #[call] fn pay(_bill: Bill) {{}}");
    let first = release(&storing("Bill", bill));

    let (mut net, cell, line) = upgrade_as_advised(&first, &storing("v1::Bill", &both));

    let successor = release(&storing("Bill", &[&*both, &line].concat()));
    assert_refused(&mut net, cell, &successor, "`v1::Bill`, and now has `Bill`, which is another type");
    // This could as well be a release that has deleted `mod v1`.
    let back = advised_lines(&mut net, cell, &first);
    assert_eq!(net.upgrade(cell, &release(&storing("Bill", &[bill, &back].concat())), &()), Ok(()));

    let (mut net, cell) = start(&first);
    assert_refused(&mut net, cell, &successor, "which has moved to `v1::Bill`, and now has its successor");
    // The line says nothing of a release that had it already.
    let (mut net, cell) = start(&successor);
    assert_refused(&mut net, cell, &release(&storing("v1::Bill", &[&*both, &line].concat())), "another type");
}

/// Bug 2072.
#[test]
fn a_namesake_with_more_variants_replaces_no_type() {
    let source = |stored, taxes| {
        let fee = |unit, more| {
            format!("mod {unit} {{ #[tess_cell::data] pub enum Fee {{ Flat(u64, crate::Tax), {more} }} }}")
        };
        let pence = if stored == "pence" { fee("pence", "Free") } else { String::new() };
        let rest = format!(
            "#[data] enum Tax {{ {taxes} }} use {stored}::Fee; #[timer] fn pay(_fee: pounds::Fee) {{}}"
        );
        release(&storing("Fee", &[fee("pounds", ""), pence, rest].concat()))
    };
    let (mut net, cell) = start(&source("pounds", "Net"));

    for taxes in ["Net", "Net, Gross"] {
        assert_refused(&mut net, cell, &source("pence", taxes), "which is another type");
    }
}

/// Bug 1820.
#[test]
fn a_conversion_of_values_cannot_excuse_the_key_of_a_maps_alias() {
    let source = |kind: &str, more: &str| {
        format!(
            r#"{UNITS} type Counts<K> = Map<K, u8>; #[stored] const A: {kind} = Map::new("a");
            #[init] fn open() {{ A.insert(&5, &1) }} {more}"#
        )
    };
    let converting = "#[convert(A)] fn doubled(old: u8) -> u8 { old * 2 }";
    let first = release(&source("Counts<Pounds>", ""));

    let (_, _, vouch) = upgrade_as_advised(&first, &source("Map<Pounds, u8>", converting));

    assert!(vouch.contains("before = doubled"), "{vouch}");
    let (mut net, cell) = start(&first);
    for more in [converting, &[converting, &vouch].concat()] {
        let pence = release(&source("Counts<Pence>", more));
        assert_refused(&mut net, cell, &pence, "the key of the map `a` was declared with `Pounds`");
    }
}

/// Bug 786.
#[test]
fn an_alias_or_a_namesake_needs_a_vouch_after_a_module_of_version_13() {
    let sum = |unit| format!("mod {unit} {{ #[tess_cell::data] pub struct Sum(u64); }}");
    let (old, _) = older_release(&storing("gbp::Sum", &sum("gbp")), &["tess.declared"]);
    let (mut net, cell) = start(&old);
    assert_eq!(net.upgrade(cell, &release(&storing("gbp::Sum", &sum("gbp"))), &()), Ok(()));

    for new in [
        storing("gbx::Sum", &(sum("gbp") + &sum("gbx"))),
        storing("Pence", &(sum("gbp") + "#[data] type Pence = gbp::Sum;")),
    ] {
        let (mut net, cell, _) = upgrade_as_advised(&old, &new);
        assert_eq!(net.upgrade(cell, &old, &()), Ok(()));
    }
}

#[test]
fn one_vouch_serves_for_the_kept_modules_on_the_way_too() {
    let source = |mark: &str, more: &str| {
        let other = r#"#[stored] const B: Value<u8> = Value::new("b"); #[convert(B)] fn twice(old: u8) -> u8 { old * 2 }"#;
        storing("Pence", &format!("{mark} type Pence = u64; {other} {more}"))
    };
    let after_a_release = |lines: &str| {
        in_a_crate("", &source("", ""), |folder| {
            release_in(folder).record().unwrap();
            let text = std::fs::read_to_string(folder.join("src/lib.rs")).unwrap();
            std::fs::write(
                folder.join("src/lib.rs"),
                text.replace(&source("", ""), &source("#[data]", lines)),
            )
            .unwrap();
            Module::from_wasm(&release_in(folder).to_file())
        })
    };
    let first = storing("Pence", r#"type Pence = u64; #[stored] const B: Value<u8> = Value::new("b");"#);
    let (mut net, cell) = start(&release(&first));

    let lines = advised_lines(&mut net, cell, &after_a_release(""));

    assert_eq!(net.upgrade(cell, &after_a_release(&lines), &()), Ok(()));
}

#[test]
fn an_alias_with_parameters_cannot_be_marked() {
    let error = try_build("", "#[data] type List<T> = Vec<T>;").unwrap_err();
    assert!(error.contains("write its type out"), "{error}");
}

/// Bug 3030. The cell skips the release that had the type at its new path.
#[test]
fn a_successor_cannot_take_a_types_place_once_that_has_moved_again_or_gone() {
    let bill = "#[tess_cell::data] pub struct Bill { sum: u64 }";
    let (away, further, back) = (
        "tess_cell::moved!(crate::Bill => crate::v1::Bill);",
        "tess_cell::moved!(crate::v1::Bill => crate::old::Bill);",
        "tess_cell::moved!(crate::v1::Bill => crate::Bill);",
    );
    let first = release(&storing("Bill", bill));
    let (mut net, cell) = start(&first);
    let with_old = format!("{bill} mod old {{ {bill} }} {away} {further}");

    for more in [&with_old, &[bill, away].concat()] {
        assert_refused(&mut net, cell, &release(&storing("Bill", more)), "and now has its successor");
    }

    assert_eq!(net.upgrade(cell, &release(&storing("Bill", &[bill, away, back].concat())), &()), Ok(()));
    upgrade_as_advised(&first, &storing("old::Bill", &with_old));
}

/// Bug 3031.
#[test]
fn a_raw_identifier_may_name_a_type_an_item_or_a_handler() {
    release(
        r#"#[data] struct r#Sum(u8); #[data] type r#Total = r#Sum; #[stored] const r#A: Value<r#Total> = Value::new("a");
        #[timer] fn r#move(_sum: Sum) {} #[answer] fn r#match(_sum: Sum, _answer: Answer<(), ()>) {}"#,
    );
}

//! Bug 786: types that have one description, but other aliases or modules.

use tess_cell::Value;

use crate::releases::*;

const UNITS: &str = "type Pounds = u64; type Pence = u64; #[data] struct Both<T>(T, T);
    mod pounds { #[tess_cell::data] pub struct Sum(u64); } mod pence { #[tess_cell::data] pub struct Sum(u64); }";

fn storing(kind: &str, more: &str) -> String {
    format!(
        r#"#[stored] const A: Value<{kind}> = Value::new("a"); {more}
        #[init] fn open() {{ store::put(b"a", &5u64.to_le_bytes()) }}"#
    )
}

#[test]
fn an_item_whose_alias_changes_needs_a_conversion() {
    let (mut net, cell) = start(&release(&storing("Pounds", "type Pounds = u64;")));
    let pence = storing("Pence", "type Pence = u64;");

    assert_refused(&mut net, cell, &release(&pence), "the value `a` was");

    let converting = pence + "#[convert(A)] fn pence(old: u64) -> Pence { old * 100 }";
    net.upgrade(cell, &release(&converting), &()).unwrap();
    assert_eq!(net.get(cell, &Value::new("a")), Some(500u64));
}

#[test]
fn no_alias_or_namesake_takes_anothers_place_at_any_depth() {
    for [old, new] in [
        [("(Pounds, Pence)", ""), ("(Pence, Pounds)", "")],
        [("(Pounds, u64)", ""), ("(u64, Pounds)", "")],
        [("Both<Pounds>", ""), ("Both<Pence>", "")],
        [("pounds::Sum", ""), ("pence::Sum", "")],
        [("Vec<Sum>", "use pounds::Sum;"), ("Vec<Sum>", "use pence::Sum;")],
        [("Fee", "#[data] enum Fee { Of([Pounds; 2]) }"), ("Fee", "#[data] enum Fee { Of([Pence; 2]) }")],
    ] {
        let [old, new] = [old, new].map(|(kind, more)| release(&storing(kind, &[UNITS, more].concat())));
        let (mut net, cell) = start(&old);

        assert_refused(&mut net, cell, &new, "the value `a` was declared with");
    }
}

#[test]
fn keys_timers_and_a_librarys_items_keep_their_aliases_too() {
    let library = r#"#[stored] pub const L: Value<ITEM> = Value::new("l");"#;
    let source = r#"#[stored] const M: Map<KEY, u8> = Map::new("m@1"); #[timer] fn pay(_sum: TIMER) {}
        #[init] fn open() { M.insert(&5, &0); pay::at(u64::MAX / 2, &5); library::L.set(&5) }"#;
    let module = |changed| {
        let fill = |text: &str| {
            let text = [UNITS, text].concat().replace(changed, "Pence");
            ["ITEM", "KEY", "TIMER"].iter().fold(text, |text, word| text.replace(word, "Pounds"))
        };
        with_library(&fill(library), &fill(source))
    };
    let (mut net, cell) = start(&module("NOTHING"));

    for (word, part) in
        [("ITEM", "the value `l`"), ("KEY", "the key of the map `m`"), ("TIMER", "the timer `pay`")]
    {
        assert_refused(&mut net, cell, &module(word), &format!("{part} was declared with `Pounds`"));
    }
}

#[test]
fn a_type_may_move_and_an_alias_may_come_and_go() {
    let first = release(&storing("(Sum, u64)", "#[data] struct Sum(u64);"));
    let moved = "mod v1 { #[tess_cell::data] pub struct Sum(u64); } type Pence = u64; type Price = v1::Sum;";
    let successor = r#"#[data] struct Sum(u128); #[stored] const B: Value<Sum> = Value::new("b");"#;
    let (mut net, cell) = start(&first);

    for (kind, more) in
        [("(v1::Sum, u64)", ""), ("(Price, alloc::boxed::Box<Pence>)", ""), ("(v1::Sum, u64)", successor)]
    {
        assert_eq!(net.upgrade(cell, &release(&storing(kind, &[moved, more].concat())), &()), Ok(()));
        assert_eq!(net.upgrade(cell, &first, &()), Ok(()));
    }
}

#[test]
fn a_module_of_version_13_contradicts_no_alias() {
    let source = storing("(Pounds, pence::Sum)", UNITS);
    let (old, _) = older_release(&source, &["tess.declared"]);
    let (mut net, cell) = start(&old);

    assert_eq!(net.upgrade(cell, &release(&source), &()), Ok(()));
    assert_eq!(net.upgrade(cell, &old, &()), Ok(()));
}

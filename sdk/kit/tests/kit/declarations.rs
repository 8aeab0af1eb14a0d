//! Bug 786: types that have one description, but other aliases or modules.

use tess_cell::Value;

use crate::releases::*;

const UNITS: &str = "type Pounds = u64; type Pence = u64; #[data] struct Both<T>(T, T);
    mod pounds { #[tess_cell::data] pub struct Sum(u64); } mod pence { #[tess_cell::data] pub struct Sum(u64); }";

pub(crate) fn storing(kind: &str, more: &str) -> String {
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
        [("Fee", "#[data] struct Fee(Pounds, u64);"), ("Fee", "#[data] struct Fee(u64, Pounds);")],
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

#[track_caller]
fn assert_taken_both_ways(old: &str, new: &str) {
    let first = release(old);
    let (mut net, cell) = start(&first);
    assert_eq!(net.upgrade(cell, &release(new), &()), Ok(()), "{new}");
    assert_eq!(net.upgrade(cell, &first, &()), Ok(()), "back from {new}");
}

/// Bug 1700.
#[test]
fn the_path_of_a_type_may_follow_its_module() {
    let id = "#[tess_cell::data] pub struct Id(u64);";
    assert_taken_both_ways(
        &storing("model::Id", &format!("mod model {{ {id} }}")),
        &storing("types::ids::Id", &format!("mod types {{ pub mod ids {{ {id} }} }}")),
    );
}

/// Bug 1701.
#[test]
fn a_type_that_has_moved_may_leave_its_name_to_a_successor() {
    let types = "#[tess_cell::data] pub struct Sum(u64); #[tess_cell::data] pub struct Bill { sum: Sum }";
    for successor in [
        "#[data] struct Pence(u64); #[data] struct Bill { sum: Pence } #[timer] fn pay(_bill: Bill) {}",
        "#[data] struct Sum(u128); #[data] struct Bill { sum: Sum } #[call] fn add(_bill: Bill) {}",
    ] {
        let new = storing("v1::Bill", &format!("mod v1 {{ {types} }} {successor}"));
        assert_taken_both_ways(&storing("Bill", types), &new);
    }
}

/// Bug 1702.
#[test]
fn a_generic_alias_may_come_and_go() {
    let source = |value, map| {
        format!(
            r#"type Id = u32; type Pence = u64; type ById<T> = BTreeMap<Id, T>; type Balances<K> = Map<K, Pence>;
            #[stored] const A: Value<{value}> = Value::new("a"); #[stored] const M: {map} = Map::new("m");
            #[init] fn open() {{ A.set(&[(1, 5)].into()); M.insert(&1, &5) }}"#
        )
    };
    assert_taken_both_ways(
        &source("BTreeMap<Id, Pence>", "Map<Id, Pence>"),
        &source("ById<Pence>", "Balances<Id>"),
    );
}

/// Bug 1702.
#[test]
fn an_alias_may_leave_one_variant_as_another_takes_it() {
    let fee =
        |variants| release(&storing("Fee", &format!("type Pence = u64; #[data] enum Fee {{ {variants} }}")));
    let (mut net, cell) = start(&fee("Flat(Pence)"));

    assert_eq!(net.upgrade(cell, &fee("Flat(u64), Daily(Pence)"), &()), Ok(()));
}

/// Bug 1820.
#[test]
fn an_alias_of_a_whole_item_hides_no_change_of_its_arguments() {
    for (alias, kind, put) in [("Map<u32, V>", "Map", "insert(&1, &5)"), ("Value<V>", "Value", "set(&5)")] {
        let source = |unit| {
            format!(
                r#"{UNITS} type Item<V> = {alias}; #[stored] const A: Item<{unit}> = {kind}::new("a");
                #[init] fn open() {{ A.{put} }}"#
            )
        };
        let (mut net, cell) = start(&release(&source("Pounds")));

        assert_refused(&mut net, cell, &release(&source("Pence")), "was declared with `Pounds`");

        let converting = source("Pence") + "#[convert(A)] fn pence(old: u64) -> Pence { old * 100 }";
        assert_eq!(net.upgrade(cell, &release(&converting), &()), Ok(()));
    }
}

/// Two releases. The second widens `Sum`, keeps the old `Bill` in `mod v1`, and gives the new one to `handler`.
pub(crate) fn widening_a_bill(sum: &str, kept: &str, handler: &str) -> [String; 2] {
    let bill = "#[tess_cell::data] pub struct Bill { sum: Sum }";
    let wide = sum.replace("u64", "u128");
    let new = format!("mod v1 {{ {kept} {bill} }} {wide} {bill} #[{handler}] fn pay(_bill: Bill) {{}}");
    [storing("Bill", &[sum, bill].concat()), storing("v1::Bill", &new)]
}

/// Bug 1821.
#[test]
fn a_successor_may_be_written_just_as_the_type_that_is_kept() {
    let (alias, data) = ("type Sum = u64;", "#[tess_cell::data] pub struct Sum(u64);");
    for (sum, kept) in [(alias, alias), (&format!("mod money {{ {data} }} use money::Sum;"), data)] {
        let [old, new] = widening_a_bill(sum, kept, "timer");
        assert_taken_both_ways(&old, &new);
    }
}

#[test]
fn a_type_with_other_arguments_or_a_new_variant_within_is_no_successor() {
    for (sum, stored, other) in [("Sum<T>(T)", "Sum<u64>", "Sum<u8>"), ("Sum(u64, crate::Tax)", "Sum", "Sum")]
    {
        let module = |name| format!("mod {name} {{ #[tess_cell::data] pub struct {sum}; }}");
        let (pounds, pence) = (module("pounds"), module("pence"));
        let old = format!("{pounds} use pounds::Sum; #[data] enum Tax {{ Net }}");
        let new = format!(
            "{pounds} {pence} use pence::Sum; #[data] enum Tax {{ Net, Gross }} #[timer] fn pay(_sum: pounds::{other}) {{}}"
        );
        let (mut net, cell) = start(&release(&storing(stored, &old)));

        assert_refused(&mut net, cell, &release(&storing(stored, &new)), "which is another type");
    }
}

/// A release that stores `stored::Fee`, and has a timer that takes `timed::Fee`. `pence::Fee` has one variant more than `pounds::Fee`.
pub(crate) fn with_two_fees(stored: &str, timed: &str, taxes: &str) -> String {
    let mut more =
        format!("#[data] enum Tax {{ {taxes} }} use {stored}::Fee; #[timer] fn pay(_fee: {timed}::Fee) {{}}");
    for (unit, variant) in [("pounds", ""), ("pence", "Free")] {
        if [stored, timed].contains(&unit) {
            more += &format!(
                "mod {unit} {{ #[tess_cell::data] pub enum Fee {{ Flat(u64, crate::Tax), {variant} }} }}"
            );
        }
    }
    storing("Fee", &more)
}

/// Bug 2072.
#[test]
fn a_type_that_has_not_changed_is_no_successor() {
    for timed in ["pounds", "pence"] {
        let [old, new] = ["pounds", "pence"].map(|stored| release(&with_two_fees(stored, timed, "Net")));
        let (mut net, cell) = start(&old);

        assert_refused(&mut net, cell, &new, "which is another type");
    }
}

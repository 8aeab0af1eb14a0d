//! Rule `types.upgrade`: no upgrade gives a stored item's bytes another type.

use tess_cell::Value;

use crate::releases::*;

pub(crate) fn bank(fields: &str) -> String {
    format!(
        r#"#[data] pub struct Account {{ {fields} }} #[stored] pub const A: Value<Account> = Value::new("account");
        #[call] pub fn set(balance: u64, debt: u64) {{ A.set(&Account {{ balance, debt }}) }}
        #[call] pub fn balance() -> u64 {{ A.get().unwrap().balance }}"#
    )
}

pub(crate) const FIELDS: &str = "pub balance: u64, pub debt: u64";
pub(crate) const SWAPPED: &str = "pub debt: u64, pub balance: u64";

/// Bug 218.
#[test]
fn fields_may_not_change_places_whatever_other_handlers_the_module_has() {
    let (mut net, cell) = start(&release(&bank(FIELDS)));
    call(&mut net, cell, "set", (490u64, 0u64));

    for handler in ["", "#[upgrade] fn unrelated() {}", "#[upgrade] fn on_every_upgrade() {}"] {
        assert_refused(&mut net, cell, &release(&(bank(SWAPPED) + handler)), "the value `account` was");
    }

    assert_eq!(ask(&mut net, cell, "balance"), 490);
}

/// Bug 218.
#[test]
fn a_cell_with_an_item_that_is_not_marked_does_not_build() {
    for source in [
        &bank(FIELDS).replace("#[stored]", ""),
        r#"#[call] fn add() { Map::<u8, u8>::new("seats").insert(&1, &2) }"#,
    ] {
        let error = try_build("", source).map(drop).unwrap_err();
        assert!(error.contains("must be a constant that is marked #[stored]"), "{error}");
    }
}

/// Bugs 156, 185 and 186.
#[test]
fn an_item_with_data_keeps_its_name_and_type_but_its_enums_may_grow() {
    let old = r#"#[data] struct Balance(u64); #[data] struct Debt(u64); #[data] enum Seat { Free, Sold }
        #[stored] const A: Value<(Balance, Debt)> = Value::new("account");
        #[stored] const PAIRS: Value<BTreeSet<(u8, u8)>> = Value::new("pairs");
        #[stored] const SEATS: Map<u16, Seat> = Map::new("seats");
        #[init] fn fill() { for key in ["account", "pairs", "seats/12"] { store::put(key.as_bytes(), &[0]) } }"#;
    let (mut net, cell) = start(&release(old));

    for (was, is, words) in [
        ("(Balance, Debt)", "(Debt, Balance)", "the value `account` was ({Balance: u64}, {Debt: u64})"),
        ("Debt(u64)", "Debt(u64, bool)", "the value `account` was"),
        (r#"new("account")"#, r#"new("purse")"#, "the value `account` is gone"),
        ("BTreeSet<(u8, u8)>", "BTreeMap<u8, u8>", "the value `pairs` was {set of:"),
        ("BTreeSet", "Vec", "the value `pairs` was"),
        ("Map<u16", "Map<u32", "the key of the map `seats` was u16"),
        ("Free, Sold", "Held, Free, Sold", "the map `seats` was"),
        ("Free, Sold", "Free", "the map `seats` was"),
    ] {
        assert_refused(&mut net, cell, &release(&old.replace(was, is)), words);
    }

    net.upgrade(cell, &release(&old.replace("Free, Sold", "Free, Sold, Held(u8)")), &()).unwrap();
}

#[test]
fn items_methods_and_timers_come_and_go_freely_while_nothing_uses_them() {
    let more = r#"#[stored] const ACCOUNTS: Map<u8, u64> = Map::new("account"); #[stored] const N: Value<u64> = Value::new("a");
        #[timer] fn lapse(_n: u64) {} #[answer] fn paid(_n: u64, _answer: Answer<u64>) {} #[call] fn more() {}"#;
    let first = release(&bank(FIELDS));
    let (mut net, cell) = start(&first);
    call(&mut net, cell, "set", (490u64, 0u64));

    net.upgrade(cell, &release(&(bank(FIELDS) + more)), &()).unwrap();
    net.upgrade(cell, &release(&(bank(FIELDS) + &more.replace("u64", "i64"))), &()).unwrap();
    call(&mut net, cell, "more", ());
    net.upgrade(cell, &first, &()).unwrap();

    assert_eq!(ask(&mut net, cell, "balance"), 490);
}

/// Bug 144.
#[test]
fn an_item_gets_its_name_back_with_another_type_only_once_its_bytes_are_gone() {
    let (mut net, cell) = start(&release(&bank(FIELDS)));
    call(&mut net, cell, "set", (490u64, 0u64));
    let removal = r#"#[upgrade] fn remove() { store::delete(b"account") }"#;
    let revived = release(&(bank(SWAPPED) + removal));

    assert_refused(&mut net, cell, &release("#[upgrade] fn remove() {}"), "the value `account` is gone");
    assert_refused(&mut net, cell, &revived, "the value `account` was");
    let moved = with_library(&bank(SWAPPED), "#[call] fn balance() -> u64 { library::balance() }");
    assert_refused(&mut net, cell, &moved, "the value `account` was");

    net.upgrade(cell, &release(removal), &()).unwrap();
    net.upgrade(cell, &revived, &()).unwrap();
    assert_eq!(net.get(cell, &Value::<(u64, u64)>::new("account")), None);
}

#[test]
fn a_new_item_does_not_take_over_bytes_of_no_known_type_unless_it_converts_them() {
    let (mut net, cell) = start(&release(r#"#[init] fn fill() { store::put(b"count", &[7]) }"#));
    let item = r#"#[stored] const COUNT: Value<u64> = Value::new("count");"#;

    assert_refused(&mut net, cell, &release(item), "bytes of no known type");

    let converting = format!("{item} #[convert(COUNT)] fn widen(old: Raw) -> u64 {{ old.0[0].into() }}");
    net.upgrade(cell, &release(&converting), &()).unwrap();
    assert_eq!(net.get(cell, &Value::new("count")), Some(7u64));
}

/// Bug 219.
#[test]
fn a_caller_is_not_refused_for_its_callees_items_even_if_it_has_one_of_the_same_name() {
    let caller = r#"#[stored] const MINE: Value<u8> = Value::new("account"); #[init] fn fill() { MINE.set(&1) }
        #[call] fn open(to: CellId) { library::set::call(to, &490, &0).send().unwrap() }"#;
    let (mut net, cell) = start(&with_library(&bank(FIELDS), caller));
    let converting =
        bank(SWAPPED) + "#[convert(A)] fn swap(_old: Raw) -> Account { Account { debt: 0, balance: 0 } }";

    assert_eq!(net.upgrade(cell, &with_library(&converting, caller), &()), Ok(()));
}

/// Bugs 156 and 189.
#[test]
fn a_librarys_item_that_the_cell_uses_is_guarded_as_its_own_are() {
    let user = "#[init] fn fill() { library::set(490, 0) }";
    let (mut net, cell) = start(&with_library(&bank(FIELDS), user));

    assert_refused(&mut net, cell, &with_library(&bank(SWAPPED), user), "the value `account` was");
    let namesake = format!(r#"{user} #[stored] const MINE: Value<u8> = Value::new("account");"#);
    assert_refused(
        &mut net,
        cell,
        &with_library(&bank(FIELDS), &namesake),
        "two #[stored] items are named `account`",
    );

    let doubling = bank(FIELDS)
        + "#[convert(A)] pub fn double(old: Account) -> Account { Account { balance: 2 * old.balance, ..old } }";
    assert_refused(&mut net, cell, &with_library(&doubling, user), "a library has the conversion `double`");
    let same_as = advised_same_as(&mut net, cell, &with_library(&doubling, user));
    let user = format!(
        "{user} use library::Account; #[convert(library::A, {same_as})] fn double(old: Account) -> Account {{ library::double(old) }}"
    );
    net.upgrade(cell, &with_library(&doubling, &user), &()).unwrap();
    assert_eq!(net.get(cell, &Value::new("account")), Some((980u64, 0u64)));
}

/// Bug 186. The SDK of version 9 wrote no schema, that of version 8 no names either, and a raw module has no interface.
#[test]
fn a_cell_of_an_older_sdk_goes_on_running_and_takes_only_a_module_that_names_its_own() {
    let sections = ["tess.schema", "tess.named", "tess.interface"];
    for lacking in [&sections[..1], &sections[..2], &sections] {
        let (old, hash) = older_release(&bank(FIELDS), lacking);
        let (replaces, (mut net, cell)) = (format!(r#"tess_cell::replaces!("{hash}");"#), start(&old));
        call(&mut net, cell, "set", (490u64, 0u64));

        assert_refused(&mut net, cell, &release(&bank(FIELDS)), &replaces);
        if lacking != sections {
            assert_refused(&mut net, cell, &older_release(&bank(SWAPPED), lacking).0, "with the present SDK");
            assert_refused(&mut net, cell, &release(&(bank(SWAPPED) + &replaces)), "the value `account` was");
        }
        net.upgrade(cell, &release(&(bank(FIELDS) + &replaces)), &()).unwrap();

        assert_refused(&mut net, cell, &old, "with the present SDK");
        assert_eq!(ask(&mut net, cell, "balance"), 490);
    }
}

#[test]
fn a_raw_module_may_replace_another() {
    let raw = |fields| older_release(&bank(fields), &["tess.schema", "tess.named", "tess.interface"]).0;
    let (mut net, cell) = start(&raw(FIELDS));
    call(&mut net, cell, "set", (7u64, 7u64));

    net.upgrade(cell, &raw(SWAPPED), &()).unwrap();

    assert_eq!(ask(&mut net, cell, "balance"), 7);
}

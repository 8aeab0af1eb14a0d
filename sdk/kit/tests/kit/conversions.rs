//! Rule `types.upgrade`: each conversion runs exactly once in each cell, whatever is deployed in whatever order.

use tess_cell::{CellId, Map, Value};
use tess_kit::{Failure, Module, Net, No};

use crate::releases::*;
use crate::stored_types::{FIELDS, SWAPPED, bank};

const PRICE: &str =
    r#"#[stored] const P: Value<u64> = Value::new("price"); #[call] fn set(n: u64) { P.set(&n) }"#;
const TO_PENCE: &str = "#[upgrade] fn pounds_to_pence() { P.set(&(P.get().unwrap_or(0) * 100)) }";
const ADD_FEE: &str = "#[convert(P, after = pounds_to_pence)] fn add_fee(old: u64) -> u64 { old + 7 }";

fn shop(conversions: &[&str]) -> Module {
    release(&[PRICE, &conversions.concat()].concat())
}

fn price(net: &mut Net, cell: CellId) -> u64 {
    net.get(cell, &Value::new("price")).unwrap()
}

/// Bugs 187 and 218. Cells are created under each release, and then offered every series of three.
#[test]
fn no_order_of_releases_skips_a_conversion_or_repeats_one() {
    let later = "#[call] fn later() {}";
    let releases = [(&[][..], 5), (&[TO_PENCE], 500), (&[TO_PENCE, later], 500), (&[ADD_FEE, TO_PENCE], 507)];
    let (releases, mut net) = (releases.map(|(source, price)| (shop(source), price)), Net::new());

    for series in 0..4usize.pow(4) {
        let [first, offers @ ..] = [0, 2, 4, 6].map(|shift| &releases[series >> shift & 3]);
        let (cell, mut expected): (_, u64) = (net.create(&first.0, &()), first.1);
        call(&mut net, cell, "set", expected);
        for (module, its_price) in offers {
            assert_eq!(net.upgrade(cell, module, &()).is_ok(), *its_price >= expected, "series {series}");
            expected = expected.max(*its_price);
            assert_eq!(price(&mut net, cell), expected, "series {series}");
        }
    }
}

#[test]
fn a_list_of_conversions_may_only_grow_at_its_end() {
    let (mut net, cell) = start(&shop(&[TO_PENCE]));
    let (renamed, second) =
        (TO_PENCE.replace("pounds_to", "to"), TO_PENCE.replace("upgrade", "upgrade(after = first)"));

    for (conversions, words) in [
        (&[][..], "has had the conversion `pounds_to_pence`"),
        (&[&*renamed], "has had the conversion `pounds_to_pence`"),
        (&["#[upgrade] fn first() {}", &second], "has had the conversion `pounds_to_pence`"),
        (&[ADD_FEE], "A module keeps all of its conversions"),
        (&[TO_PENCE, &renamed], "Give the later one `after = `"),
    ] {
        assert_refused(&mut net, cell, &shop(conversions), words);
    }
}

/// Bug 258.
#[test]
fn a_conversions_name_is_not_given_to_other_code_unless_that_says_it_does_the_same() {
    let first = shop(&[TO_PENCE, ADD_FEE]);
    let (mut net, cell) = start(&first);
    call(&mut net, cell, "set", 507u64);
    assert_refused(
        &mut net,
        cell,
        &shop(&[TO_PENCE, &ADD_FEE.replace('7', "9")]),
        "`add_fee`, whose code is different",
    );

    let reworded = TO_PENCE.replace("unwrap_or(0)", "unwrap_or_default()");
    let same_as = advised_same_as(&mut net, cell, &shop(&[&reworded, ADD_FEE]));
    let reworded = reworded.replace("upgrade", &format!("upgrade({same_as})"));
    net.upgrade(cell, &shop(&[&reworded, ADD_FEE]), &()).unwrap();

    assert_refused(
        &mut net,
        cell,
        &shop(&[&reworded.replace("* 100", "+ 1"), ADD_FEE]),
        "whose code is different",
    );
    net.upgrade(cell, &first, &()).unwrap();
    assert_eq!(price(&mut net, cell), 507);
}

/// Bug 259. The cell has a conversion of its own with the name of the library's.
#[test]
fn no_conversion_of_a_library_is_skipped_by_a_cell_that_uses_its_items() {
    let library = PRICE.replace("] ", "] pub ");
    let user = "#[init] fn open() { library::set(5) } #[upgrade] fn migrate() {}";
    for (theirs, ours) in [
        (
            "#[upgrade] pub fn migrate() { set(P.get().unwrap() * 100) }",
            "#[upgrade(PLACE)] fn pence() { library::migrate() }",
        ),
        (
            "#[convert(P)] pub fn migrate(old: u64) -> u64 { old * 100 }",
            "#[convert(library::P, PLACE)] fn pence(old: u64) -> u64 { library::migrate(old) }",
        ),
    ] {
        let ((mut net, cell), library) =
            (start(&with_library(&library, user)), format!("{library} {theirs}"));
        let same_as = advised_same_as(&mut net, cell, &with_library(&library, user));
        let ours = ours.replace("PLACE", &format!("after = migrate, {same_as}"));
        net.upgrade(cell, &with_library(&library, &format!("{user} {ours}")), &()).unwrap();
        assert_eq!(price(&mut net, cell), 500);

        let caller = "#[call] fn open(to: CellId) { library::set::call(to, &5).send().unwrap() }";
        net.create(&with_library(&library, caller), &());
    }
}

/// Bug 275.
#[test]
fn a_librarys_conversions_are_asked_for_and_run_in_its_own_order() {
    let (library, user) = (PRICE.replace("] ", "] pub "), "#[init] fn open() { library::set(5) }");
    let (mut net, cell) = start(&with_library(&library, user));
    let library = format!(
        "{library} #[upgrade] pub fn pence() {{ set(P.get().unwrap() * 100) }}
         #[upgrade(after = pence)] pub fn fee() {{ set(P.get().unwrap() + 7) }}"
    );
    let release = |ours: &str| with_library(&library, &format!("{user} {ours}"));
    let calling =
        |name: &str, place: &str| format!("#[upgrade({place})] fn {name}() {{ library::{name}() }}");
    let pence = advised_same_as(&mut net, cell, &release(""));
    let fee = advised_same_as(&mut net, cell, &release(&calling("pence", &pence)));

    let swapped = calling("fee", &fee) + &calling("pence", &format!("after = fee, {pence}"));
    assert_refused(&mut net, cell, &release(&swapped), "in the other order");
    let in_order = calling("pence", &pence) + &calling("fee", &format!("after = pence, {fee}"));
    net.upgrade(cell, &release(&in_order), &()).unwrap();

    assert_eq!(price(&mut net, cell), 507);
}

/// Bug 187.
#[test]
fn a_cell_of_an_older_sdk_is_converted_only_from_where_its_replacement_says() {
    let (in_pounds, pounds) = older_release(PRICE, &["tess.schema"]);
    let (in_pence, pence) = older_release(&[PRICE, TO_PENCE].concat(), &["tess.schema"]);
    let (mut net, behind) = start(&in_pounds);
    let ahead = net.create(&in_pence, &());
    call(&mut net, behind, "set", 5u64);
    call(&mut net, ahead, "set", 500u64);
    let replaces = |hash, place| format!(r#"tess_cell::replaces!("{hash}", {place});"#);

    assert_refused(
        &mut net,
        behind,
        &shop(&[TO_PENCE, &replaces(&pounds, "")]),
        "must say which conversions",
    );
    let again = shop(&[TO_PENCE, &replaces(&pence, "before = pounds_to_pence")]);
    assert_refused(&mut net, ahead, &again, "would convert its store again");

    let both = replaces(&pounds, "before = pounds_to_pence") + &replaces(&pence, "after = pounds_to_pence");
    let both = shop(&[TO_PENCE, ADD_FEE, &both]);
    for cell in [behind, ahead] {
        net.upgrade(cell, &both, &()).unwrap();
        assert_eq!(price(&mut net, cell), 507);
    }
}

fn swapping(after: &str) -> String {
    format!(
        "{} mod v1 {{ #[tess_cell::data] pub struct Account {{ {FIELDS} }} }}
        #[convert(A, {after})] fn swap(old: v1::Account) -> Account {{ Account {{ balance: old.balance, debt: old.debt }} }}",
        bank(SWAPPED)
    )
}

#[test]
fn a_conversion_changes_a_type_only_from_the_one_that_is_stored() {
    let (mut net, cell) = start(&release(&bank(FIELDS)));
    call(&mut net, cell, "set", (490u64, 0u64));

    let idle = release(&(bank(SWAPPED) + "#[convert(A)] fn swap(old: Account) -> Account { old }"));
    assert_refused(&mut net, cell, &idle, "the value `account` was");
    let astray = release(
        &(bank(FIELDS) + "#[convert(A)] fn swap(old: Account) -> (u64, u64) { (old.debt, old.balance) }"),
    );
    assert_refused(&mut net, cell, &astray, "the conversion `swap` gives (u64, u64)");
    net.upgrade(cell, &release(&swapping("")), &()).unwrap();

    assert_eq!(ask(&mut net, cell, "balance"), 490);
}

/// The handler is compiled with the item's newest type, but would be given the bytes of its oldest.
#[test]
fn an_early_handler_may_not_use_an_item_that_has_yet_to_get_its_type() {
    let bonus = "#[upgrade] fn bonus() { let old = A.get().unwrap(); A.set(&Account { balance: old.balance + 10, ..old }) }";
    let (mut net, cell) = start(&release(&bank(FIELDS)));
    call(&mut net, cell, "set", (490u64, 0u64));
    let third = release(&(swapping("after = bonus") + bonus));

    assert_refused(&mut net, cell, &third, "First deploy a release from before that conversion");

    net.upgrade(cell, &release(&(bank(FIELDS) + bonus)), &()).unwrap();
    net.upgrade(cell, &third, &()).unwrap();
    assert_eq!(ask(&mut net, cell, "balance"), 500);
}

const ROWS: &str = r#"#[stored] const ROWS: Map<u32, u8> = Map::new("rows"); #[stored] const NEXT: Map<u32, i8> = Map::new("rows2");
    #[call] fn fill(from: u32, to: u32) { (from..to).for_each(|key| ROWS.insert(&key, &1)); NEXT.insert(&0, &1) }"#;

fn widening(body: &str) -> Module {
    let first = "#[convert(NEXT)] fn negate(old: i8) -> i8 { -old }";
    let second = format!(
        "#[convert(ROWS, after = negate)] fn widen(key: u32, old: u8) -> u64 {{ {body}; u64::from(key) + u64::from(old) }}"
    );
    release(&[&ROWS.replace("u8", "u64"), first, &second].concat())
}

#[test]
fn every_row_of_a_map_is_converted_or_none() {
    let (mut net, cell) = start(&release(ROWS));
    call(&mut net, cell, "fill", (0u32, 2_500u32));

    let trapped = net.upgrade(cell, &widening("assert!(key < 2_000)"), &());
    assert!(matches!(trapped, Err(No::Failed(Failure::Trapped(_)))), "{trapped:?}");
    assert_refused(&mut net, cell, &widening("ROWS.get(&(key + 1))"), "may see only its own row");
    net.upgrade(cell, &widening(""), &()).unwrap();

    let expected = Vec::from_iter((0..2_500u32).map(|key| (key, u64::from(key) + 1)));
    assert_eq!(net.entries(cell, &Map::new("rows")), expected);
    assert_eq!(net.entries(cell, &Map::new("rows2")), [(0u32, -1i8)]);
}

#[test]
fn a_map_that_is_too_large_for_one_message_is_left_as_it_was() {
    let (mut net, cell) = start(&release(ROWS));
    (0..4u32).for_each(|part| call(&mut net, cell, "fill", (part * 2_000, (part + 1) * 2_000)));

    assert_refused(&mut net, cell, &widening(""), "need more gas than one message has");

    assert_eq!(net.entries(cell, &Map::new("rows")), Vec::from_iter((0..8_000u32).map(|key| (key, 1u8))));
}

#[test]
fn a_conversion_takes_and_gives_values_of_the_largest_size() {
    let blob = r#"#[stored] const B: Value<Raw> = Value::new("b"); #[init] fn fill() { B.set(&Raw(vec![1; 65_536])) }"#;
    let (mut net, cell) = start(&release(blob));

    let doubling =
        "#[convert(B)] fn double(old: Raw) -> Raw { Raw(old.0.iter().map(|byte| 2 * byte).collect()) }";
    net.upgrade(cell, &release(&[blob, doubling].concat()), &()).unwrap();

    assert!(net.get(cell, &Value::new("b")) == Some(tess_cell::Raw(vec![2; 65_536])));
}

#[test]
fn an_upgrades_arguments_go_to_the_one_handler_that_will_run_and_takes_some() {
    let scale = "#[upgrade] fn scale(by: u64) { P.set(&(P.get().unwrap() * by)) } #[upgrade(after = scale)] fn idle() {}";
    let raise = "#[upgrade(after = idle)] fn raise(by: u64) { P.set(&(P.get().unwrap() + by)) }";
    let (mut net, cell) = start(&shop(&[]));
    call(&mut net, cell, "set", 5u64);
    let third = shop(&[scale, raise]);

    assert_refused(&mut net, cell, &third, "`scale` and `raise` both take arguments");
    net.upgrade(cell, &shop(&[scale]), &100u64).unwrap();
    net.upgrade(cell, &third, &7u64).unwrap();

    assert_eq!(price(&mut net, cell), 507);
}

/// Bug 775.
#[test]
fn the_handlers_of_one_upgrade_share_no_id_in_an_outbox() {
    let mail = r#"#[stored] const MAIL: Outbox<u8> = Outbox::new("mail"); #[call] fn push(n: u8) { MAIL.push(&("mail", n), &n); }"#;
    let handlers =
        "#[upgrade] fn first() { push(1); push(2) } #[upgrade(after = first)] fn second() { push(3) }
        #[upgrade] fn on_every_upgrade() { push(4) }";
    let (mut net, cell) = start(&release(mail));

    net.upgrade(cell, &release(&[mail, handlers].concat()), &()).unwrap();
    call(&mut net, cell, "push", 5u8);

    let entries = net.entries(cell, &Map::<u128, u8>::new("mail"));
    let mut entries = Vec::from_iter(entries.into_iter().map(|(_, entry)| entry));
    entries.sort();
    assert_eq!(entries, [1, 2, 3, 4, 5]);
}

//! Bugs 2005 and 2100. A restore from a backup gives no payment a second id, and no payment the id of another.
//!
//! Nets are deterministic, so two that begin alike stand for the history that was lost and the one that follows the restore.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use tess_cell::{Call, CellId, Family, Map};
use tess_kit::{Module, Net, User};

use crate::releases::{call, release, try_build, try_call};

const SOURCE: &str = r#"
    #[stored] const PLACED: Value<u64> = Value::new("placed");
    #[stored] const DUE: Map<String, ()> = Map::new("due");
    #[stored] const LIST: Value<Vec<String>> = Value::new("list");
    #[stored] const PAID: Outbox<(String, u64)> = Outbox::new("paid");
    fn far() -> CellId { CellId { subnet: 1, number: 1, ..cell::id() } }
    fn home() -> CellId { CellId { subnet: 0, number: 1, ..cell::id() } }
    fn soon() -> u64 { cell::time_us() + 1_000_000 }

    #[call] fn pay(who: String) { pay_as(cell::new_id(&who), who) }
    #[call] fn pay_as(name: u128, who: String) {
        let order = PLACED.get().unwrap_or(0) + 1;
        PLACED.set(&order);
        PAID.push(&name, &(who, order + cell::time_us()));
    }
    #[call] fn pay_twice(who: String) { pay(who.clone()); pay(who) }
    #[call] fn pay_later(who: String) { bill::at(soon(), &cell::new_id(&who), &who, &2) }
    #[timer] fn bill(id: u128, who: String, more: u8) {
        if more > 0 { bill::at(soon(), &id, &who, &(more - 1)) }
        PAID.push(&(id, more), &(who, cell::time_us()));
    }
    #[call] fn pay_by_sends(who: String) { for _ in 0..2 { pay_as::call(cell::id(), &cell::new_id(&who), &who).send().unwrap() } }
    #[call] fn pay_from_afar(who: String) -> Step<()> { pay_at_home::call(far(), &who).forward(done::with()) }
    #[call] fn pay_at_home(who: String) -> Step<()> { pay::call(home(), &who).forward(done::with()) }
    #[call] fn pay_after_detours(who: String) -> Step<()> { detour(who, PLACED.get().unwrap_or(0) as u8, Answer::Reply(())) }
    #[answer] fn detour(who: String, more: u8, _answer: Answer<()>) -> Step<()> {
        if more == 0 { return Ok(pay(who)) }
        nothing::call(far()).forward(detour::with(&who, &(more - 1)))
    }
    #[call] fn pay_for_a_basket(who: String) { let id = cell::new_id(&who); DUE.iter().count(); pay_as(id, who) }
    #[call] fn pay_after_a_failure(who: String) -> Step<()> { fail::call(far()).forward(detour::with(&who, &0)) }
    #[call] fn fail() { pay("nobody".into()); panic!() }
    #[call] fn nothing() {}
    #[answer] fn done(_answer: Answer<()>) {}

    #[call] fn owe(who: String) { DUE.insert(&who, &()); LIST.set(&[LIST.get().unwrap_or_default(), alloc::vec![who]].concat()) }
    #[call] fn pay_the_list() { LIST.get().unwrap().into_iter().for_each(pay) }
    #[call] fn rent(who: String, month: u64, pence: u64) { PAID.push(&(who.clone(), month), &(who, pence)); }

    #[call] fn ann() { pay("ann".into()) }
    #[call] fn in_a_send() { ann::call(cell::id()).send().unwrap() }
    #[call] fn in_a_timer() { tick::at(soon()) }
    #[timer] fn tick() { ann() }
    #[call] fn in_an_init() -> Step<()> { Family::new("lot").create("a", &true).forward(made::with()) }
    #[answer] fn made(answer: Answer<Created, Raw>) { assert!(matches!(answer, Answer::Reply(_))) }
    #[init] fn open(pays: bool) { if pays { ann() } }
    #[call] fn walk() { DUE.iter().count(); }
    #[call] fn take() { PAID.take(PAID.push(&0u128, &Default::default())); }
    #[call] fn make() { cell::new_id(&"ann"); }
    #[call] fn after_a_walk() { walk(); ann() }
    #[call] fn after_a_take() { take(); ann() }
    #[call] fn after_a_draw() -> Step<()> { tess_cell::random().forward(drawn::with()) }
    #[answer] fn drawn(_answer: Answer<[u8; 32]>) { ann() }
    #[call] fn after_a_callees(method: String) -> Step<()> { Call::new(far(), &method, &()).forward(detour::with(&"ann".into(), &0)) }
    #[call] fn after_a_callers(method: String) -> Step<()> {
        match &*method { "walk" => walk(), "take" => take(), "make" => make(), _ => () }
        pay_at_home::call(far(), &"ann".into()).forward(done::with())
    }"#;

static SHOP: LazyLock<Module> = LazyLock::new(|| release(SOURCE));

fn open_shop() -> (Net, CellId) {
    let mut net = Net::with_subnets(2);
    let shop = net.create(&SHOP, &false);
    net.create_at(CellId { subnet: 1, ..shop }, &SHOP, &false).unwrap();
    net.set_family(Family::new("lot"), &SHOP, &[1], &[shop]).unwrap();
    (net, shop)
}

/// The ids of that customer's entries, once all that has begun is done.
fn ids_of(net: &mut Net, shop: CellId, who: &str) -> BTreeSet<u128> {
    net.advance(Duration::from_secs(10));
    let entries = net.entries(shop, &Map::<u128, (String, u64)>::new("paid"));
    entries.into_iter().filter(|(_, entry)| entry.0 == who).map(|(id, _)| id).collect()
}

/// Another user's call, which moves the time, `seq` and the order's number.
fn interfere(net: &mut Net, shop: CellId, method: &str, who: &str) {
    net.call(&User::named("bob"), Call::<(), ()>::new(shop, method, &who)).unwrap();
    net.advance(Duration::from_secs(100));
}

const WAYS_TO_PAY: [(&str, usize); 8] = [
    ("pay", 1),
    ("pay_twice", 2),
    ("pay_later", 3),
    ("pay_by_sends", 2),
    ("pay_from_afar", 1),
    ("pay_after_detours", 1),
    ("pay_for_a_basket", 1),
    ("pay_after_a_failure", 1),
];

#[test]
fn a_payment_that_runs_again_keeps_its_id_whatever_has_come_between() {
    for (method, payments) in WAYS_TO_PAY {
        let [(mut lost, shop), (mut restored, _)] = [open_shop(), open_shop()];
        interfere(&mut restored, shop, "pay_twice", "bob");

        let [first, second] = [&mut lost, &mut restored].map(|net| {
            call(net, shop, method, "ann");
            ids_of(net, shop, "ann")
        });

        assert_eq!((first.len(), &first), (payments, &second), "{method}");
        assert!(first.is_disjoint(&ids_of(&mut restored, shop, "bob")), "{method}");
    }
}

#[test]
fn another_call_gets_other_ids_though_it_is_for_the_same() {
    for (method, payments) in WAYS_TO_PAY {
        let (mut net, shop) = open_shop();

        (0..2).for_each(|_| call(&mut net, shop, method, "ann"));

        assert_eq!(ids_of(&mut net, shop, "ann").len(), 2 * payments, "{method}");
    }
}

#[test]
fn a_call_that_finds_other_payers_in_a_row_gives_each_its_own_id() {
    let [lost, restored] = [&["bob", "cy"][..], &["al", "amy", "cy"]].map(|owing| {
        let (mut net, shop) = open_shop();
        owing.iter().for_each(|who| interfere(&mut net, shop, "owe", who));
        call(&mut net, shop, "pay_the_list", ());
        [owing[0], "cy"].map(|who| ids_of(&mut net, shop, who))
    });

    assert_eq!((lost[1].len(), &lost[1]), (1, &restored[1]), "cy pays twice");
    assert!(lost[0].len() == 1 && lost[0] != restored[0], "al has bob's key");
}

#[test]
fn no_id_is_made_where_it_would_be_a_guess() {
    let (mut net, shop) = open_shop();
    for method in ["after_a_walk", "after_a_take"] {
        let refusal = format!("{:?}", try_call::<()>(&mut net, shop, method, ()));
        assert!(refusal.contains("name the payment by what it is for"), "{method}: {refusal}");
    }
    for method in ["after_a_draw", "in_an_init"] {
        assert!(try_call::<()>(&mut net, shop, method, ()).is_err(), "{method}");
    }
    for method in ["in_a_send", "in_a_timer"] {
        call(&mut net, shop, method, ());
    }
    for method in ["walk", "take", "make"] {
        assert!(try_call::<()>(&mut net, shop, "after_a_callees", method).is_err(), "{method}");
        call(&mut net, shop, "after_a_callers", method);
    }
    assert!(
        net.upgrade(shop, &release(&[SOURCE, "#[upgrade] fn refund() { ann() }"].concat()), &()).is_err()
    );
    assert_eq!(ids_of(&mut net, shop, "ann").len(), 0);

    ["after_a_callees", "after_a_callers"].into_iter().for_each(|it| call(&mut net, shop, it, "nothing"));
    assert_eq!(ids_of(&mut net, shop, "ann").len(), 2);
}

#[test]
fn an_entry_has_one_id_whatever_pushes_it_and_another_with_its_name_is_refused() {
    let [(mut lost, shop), (mut restored, _)] = [open_shop(), open_shop()];
    call(&mut restored, shop, "nothing", ());
    for net in [&mut lost, &mut restored] {
        [1u64, 2].into_iter().for_each(|month| call(net, shop, "rent", ("ann", month, 500u64)));
    }
    let first = ids_of(&mut lost, shop, "ann");
    assert_eq!((first.len(), &first), (2, &ids_of(&mut restored, shop, "ann")));
    let paid = Map::<u128, (String, u64)>::new("paid");
    let before = lost.entries(shop, &paid);

    call(&mut lost, shop, "rent", ("ann", 1u64, 500u64));
    let other = try_call::<()>(&mut lost, shop, "rent", ("ann", 1u64, 600u64));

    assert!(format!("{other:?}").contains("another entry with this name is waiting"), "{other:?}");
    assert_eq!(lost.entries(shop, &paid), before);
}

#[test]
fn a_counter_names_no_entry() {
    let error = try_build(
        "",
        &[SOURCE, "fn by_number(order: u64) { PAID.push(&order, &Default::default()); }"].concat(),
    );

    assert!(format!("{:#}", error.unwrap_err()).contains("cannot name an outbox's entry"));
}

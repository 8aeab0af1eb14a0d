//! Bugs 2005 and 2100. A restore from a backup gives no payment a second id, and no payment the id of another.
//!
//! Nets are deterministic, so two that begin alike stand for the history that was lost and the one that follows the restore.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use tess_cell::{Call, CellId, Family, Map};
use tess_kit::{Module, Net, User};

use crate::releases::{call, release};

const SOURCE: &str = r#"
    #[stored] const PLACED: Value<u64> = Value::new("placed");
    #[stored] const DUE: Map<String, ()> = Map::new("due");
    #[stored] const PAID: Outbox<(String, u64)> = Outbox::new("paid");
    #[stored] const MAIL: Outbox<()> = Outbox::new("mail");
    fn far() -> CellId { CellId { subnet: 1, number: 1, ..cell::id() } }
    fn home() -> CellId { CellId { subnet: 0, number: 1, ..cell::id() } }
    fn soon() -> u64 { cell::time_us() + 1_000_000 }

    #[call] fn pay(who: String) {
        let order = PLACED.get().unwrap_or(0) + 1;
        PLACED.set(&order);
        PAID.push(&(who, order + cell::time_us()));
    }
    #[call] fn pay_twice(who: String) { pay(who.clone()); pay(who) }
    #[call] fn pay_later(who: String) { bill::at(soon(), &who, &2); bill::at(soon(), &who, &0) }
    #[timer] fn bill(who: String, more: u8) { if more > 0 { bill::at(soon(), &who, &(more - 1)) } pay(who) }
    #[call] fn pay_by_sends(who: String) { for _ in 0..2 { pay::call(cell::id(), &who).send().unwrap() } }
    #[call] fn pay_from_afar(who: String) -> Step<()> { pay_at_home::call(far(), &who).forward(again::with(&who, &0)) }
    #[call] fn pay_at_home(who: String) -> Step<()> { pay::call(home(), &who).forward(done::with()) }
    #[call] fn pay_in_steps(who: String) -> Step<()> { again(who, 40, Answer::Reply(())) }
    #[answer] fn again(who: String, more: u8, _answer: Answer<()>) -> Step<()> {
        pay(who.clone());
        if more == 0 { return Ok(()) }
        nothing::call(far()).forward(again::with(&who, &(more - 1)))
    }
    #[call] fn pay_after_detours(who: String) -> Step<()> {
        let detours = PLACED.get().unwrap_or(0) as u8;
        nothing::call(far()).forward(detour::with(&who, &detours))
    }
    #[answer] fn detour(who: String, more: u8, _answer: Answer<()>) -> Step<()> {
        if more == 0 { return Ok(pay(who)) }
        MAIL.push(&());
        nothing::call(far()).forward(detour::with(&who, &(more - 1)))
    }
    #[call] fn pay_by_members(who: String) {
        for name in ["a", "b"] { Family::new("lot").create(&[&who, name].concat(), &who).send().unwrap() }
    }
    #[init] fn open(who: String) { if !who.is_empty() { pay::call(home(), &who).send().unwrap() } }
    #[call] fn nothing() {}
    #[answer] fn done(_answer: Answer<()>) {}

    #[call] fn charged(id: u128) -> Step<()> {
        if PAID.take(id).is_none() { return Ok(()) }
        pay("seller".into());
        pay_later("seller".into());
        pay_from_afar("seller".into())
    }
    #[call] fn cancel(id: u128) { if PAID.take(id).is_some() { pay("seller".into()) } }
    #[call] fn take_again() { PAID.take(PAID.push_as(&0u8, &Default::default())); }
    #[call] fn take_again_and_pay(shop: CellId) { take_again(); pay::call(shop, &"ann".into()).send().unwrap() }
    #[call] fn ask_and_pay(other: CellId) -> Step<()> { take_again::call(other).forward(again::with(&"ann".into(), &0)) }

    #[call] fn owe(who: String) { DUE.insert(&who, &()) }
    #[call] fn charge(who: String) { PAID.push(&(who, 0)); }
    #[call] fn sweep() { DUE.iter().for_each(|(who, ())| charge(who)) }
    #[call] fn sweep_later() { tick::at(soon()) }
    #[timer] fn tick() { sweep() }
    #[call] fn sweep_by_sends() { DUE.iter().for_each(|(who, ())| charge::call(cell::id(), &who).send().unwrap()) }
    #[call] fn sweep_by_timers() { DUE.iter().for_each(|(who, ())| bill::at(soon(), &who, &0)) }
    #[call] fn sweep_in_steps() -> Step<()> {
        let all: Vec<String> = DUE.iter().map(|(who, ())| who).collect();
        nothing::call(far()).forward(found::with(&all))
    }
    #[answer] fn found(all: Vec<String>, _answer: Answer<()>) { all.into_iter().for_each(charge) }
    #[call] fn raffle() -> Step<()> { tess_cell::random().forward(drawn::with()) }
    #[answer] fn drawn(answer: Answer<[u8; 32]>) {
        if let Answer::Reply(bytes) = answer { charge(alloc::format!("{bytes:?}")) }
    }
    #[call] fn rent(who: String, month: u64) { PAID.push_as(&(who.clone(), month), &(who, cell::time_us())); }"#;

static SHOP: LazyLock<Module> = LazyLock::new(|| release(SOURCE));

fn open_shop() -> (Net, CellId) {
    let mut net = Net::with_subnets(2);
    let shop = net.create(&SHOP, &"");
    net.create_at(CellId { subnet: 1, ..shop }, &SHOP, &"").unwrap();
    net.set_family(Family::new("lot"), &SHOP, &[1], &[shop]).unwrap();
    (net, shop)
}

/// The ids of that customer's entries, once all that has begun is done.
fn ids_of(net: &mut Net, shop: CellId, who: &str) -> BTreeSet<u128> {
    net.advance(Duration::from_secs(10));
    let entries = net.entries(shop, &Map::<u128, (String, u64)>::new("paid"));
    entries.into_iter().filter(|(_, entry)| entry.0 == who).map(|(id, _)| id).collect()
}

/// Another user's call, which moves the time, `seq`, the order's number and the members' numbers.
fn interfere(net: &mut Net, shop: CellId, method: &str, who: &str) {
    net.call(&User::named("bob"), Call::<(), ()>::new(shop, method, &who)).unwrap();
    net.advance(Duration::from_secs(100));
}

#[test]
fn a_payment_that_runs_again_keeps_its_id_whatever_has_come_between() {
    for (method, payments) in [
        ("pay", 1),
        ("pay_twice", 2),
        ("pay_later", 4),
        ("pay_by_sends", 2),
        ("pay_from_afar", 2),
        ("pay_in_steps", 41),
        ("pay_after_detours", 1),
        ("pay_by_members", 2),
    ] {
        let [(mut lost, shop), (mut restored, _)] = [open_shop(), open_shop()];
        interfere(&mut restored, shop, "pay_by_members", "bob");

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
    for (method, payments) in [("pay", 1), ("pay_later", 4), ("pay_by_sends", 2), ("pay_in_steps", 41)] {
        let (mut net, shop) = open_shop();

        (0..2).for_each(|_| call(&mut net, shop, method, "ann"));

        assert_eq!(ids_of(&mut net, shop, "ann").len(), 2 * payments, "{method}");
    }
}

#[test]
fn what_follows_an_acknowledgement_keeps_its_ids_though_that_is_signed_anew() {
    let [lost, restored, cancelled] =
        [("bridge", "charged"), ("another bridge", "charged"), ("bridge", "cancel")].map(
            |(bridge, method)| {
                let (mut net, shop) = open_shop();
                call(&mut net, shop, "pay_twice", "ann");
                for id in ids_of(&mut net, shop, "ann") {
                    net.call(&User::named(bridge), Call::<(), ()>::new(shop, method, &id)).unwrap();
                }
                ids_of(&mut net, shop, "seller")
            },
        );

    assert_eq!((lost.len(), &lost), (14, &restored));
    assert!(cancelled.len() == 2 && cancelled.is_disjoint(&lost));
}

#[test]
fn a_cell_that_adopts_one_cause_twice_cannot_make_another_tenant_repeat_an_id() {
    let (mut net, shop) = open_shop();
    let rival = CellId { tenant: 2, ..shop };
    net.create_at(rival, &SHOP, &"").unwrap();

    for _ in 0..2 {
        call(&mut net, rival, "take_again_and_pay", shop);
        call(&mut net, shop, "ask_and_pay", rival);
    }

    assert_eq!(ids_of(&mut net, shop, "ann").len(), 4);
}

#[test]
fn a_sweep_that_meets_other_rows_gives_each_its_own_id() {
    for method in ["sweep", "sweep_later", "sweep_by_sends", "sweep_by_timers", "sweep_in_steps"] {
        let [lost, restored] = [["bob", "cy"], ["al", "cy"]].map(|owing| {
            let (mut net, shop) = open_shop();
            owing.into_iter().for_each(|who| interfere(&mut net, shop, "owe", who));
            interfere(&mut net, shop, "owe", if owing[0] == "al" { "amy" } else { "dee" });
            call(&mut net, shop, method, ());
            owing.map(|who| ids_of(&mut net, shop, who))
        });

        assert_eq!((lost[1].len(), &lost[1]), (1, &restored[1]), "{method}: cy pays twice");
        assert!(lost[0].len() == 1 && lost[0] != restored[0], "{method}: al has bob's key");
    }
}

#[test]
fn another_winner_of_a_lost_draw_does_not_get_the_first_ones_id() {
    let [lost, restored] = [1, 2].map(|seed| {
        let (net, shop) = open_shop();
        let mut net = net.seeded(seed);
        call(&mut net, shop, "raffle", ());
        net.entries(shop, &Map::<u128, (String, u64)>::new("paid")).remove(0)
    });

    assert!(lost.0 != restored.0 && lost.1 != restored.1);
}

#[test]
fn a_named_entry_has_one_id_whatever_pushes_it_and_the_first_stays() {
    let [(mut lost, shop), (mut restored, _)] = [open_shop(), open_shop()];
    call(&mut restored, shop, "nothing", ());
    for net in [&mut lost, &mut restored] {
        [1u64, 2].into_iter().for_each(|month| call(net, shop, "rent", ("ann", month)));
    }
    let first = ids_of(&mut lost, shop, "ann");
    assert_eq!((first.len(), &first), (2, &ids_of(&mut restored, shop, "ann")));
    let paid = Map::<u128, (String, u64)>::new("paid");
    let before = lost.entries(shop, &paid);

    call(&mut lost, shop, "rent", ("ann", 1u64));

    assert_eq!(lost.entries(shop, &paid), before);
}

#[test]
fn an_upgrade_that_runs_again_gives_the_same_ids_also_after_copying_a_map() {
    let handler = r#"#[upgrade] fn refund() { pay_twice("ann".into()) }"#;
    for due in ["\"due\"", "\"due@2\""] {
        let next = release(&[&SOURCE.replace("\"due\"", due), handler].concat());
        let [lost, restored, other] = [(0, 0), (3, 0), (0, 1)].map(|(others, earlier_calls)| {
            let (mut net, shop) = open_shop();
            (0..others).for_each(|_| interfere(&mut net, shop, "pay", "bob"));
            (0..earlier_calls).for_each(|_| _ = net.create(&SHOP, &""));
            net.upgrade(shop, &next, &()).unwrap();
            ids_of(&mut net, shop, "ann")
        });

        assert_eq!((lost.len(), &lost), (2, &restored), "{due}");
        assert!(lost.is_disjoint(&other), "{due}");
    }
}

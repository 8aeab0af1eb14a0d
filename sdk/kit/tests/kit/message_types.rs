//! Rules `types.messages` and `types.untyped`: no upgrade gives a call, an answer or a timer another meaning.

use std::time::Duration;

use tess_cell::{CellId, Value};
use tess_kit::{Failure, Module, Net, No, Quotas};

use crate::releases::*;
use crate::stored_types::{FIELDS, bank};

const FAR: CellId = CellId { subnet: 1, tenant: 1, number: 1 };

/// A net with a callee at [`FAR`], and its caller.
fn start_pair(callee: &Module, caller: &Module) -> (Net, CellId) {
    let (mut net, caller) = start(caller);
    net.create_at(FAR, callee, &()).unwrap();
    (net, caller)
}

fn swapped_bank() -> String {
    bank(FIELDS).replace("set(balance: u64, debt: u64)", "set(debt: u64, balance: u64)")
}

fn payer(bank: &str, args: &str) -> Module {
    with_library(
        bank,
        &format!("#[call] fn open(to: CellId) {{ library::set::call(to, {args}).send().unwrap() }}"),
    )
}

fn account(net: &mut Net, cell: CellId) -> Option<(u64, u64)> {
    net.get(cell, &Value::new("account"))
}

/// Bug 218.
#[test]
fn arguments_that_change_places_are_not_misread_whichever_cell_is_upgraded_first() {
    let old = (release(&bank(FIELDS)), payer(&bank(FIELDS), "&490, &0"));
    let new = (release(&swapped_bank()), payer(&swapped_bank(), "&0, &490"));
    for first in [0, 1] {
        let (mut net, caller) = start_pair(&old.0, &old.1);
        let upgrades = [(caller, &new.1), (FAR, &new.0)];

        net.upgrade(upgrades[first].0, upgrades[first].1, &()).unwrap();
        call(&mut net, caller, "open", FAR);
        assert_eq!(account(&mut net, FAR), None);
        assert!(net.logs(caller)[0].contains("does not take the type of arguments"));

        net.upgrade(upgrades[1 - first].0, upgrades[1 - first].1, &()).unwrap();
        call(&mut net, caller, "open", FAR);
        assert_eq!(account(&mut net, FAR), Some((490, 0)));
    }
}

#[test]
fn a_typed_call_reaches_a_callee_of_an_older_sdk_only_in_that_callees_types() {
    let (right, wrong) = (payer(&bank(FIELDS), "&490, &0"), payer(&swapped_bank(), "&0, &490"));
    for lacking in [&["tess.schema"][..], &["tess.schema", "tess.named"]] {
        let (mut net, caller) = start_pair(&older_release(&bank(FIELDS), lacking).0, &right);
        call(&mut net, caller, "open", FAR);

        net.upgrade(caller, &wrong, &()).unwrap();
        call(&mut net, caller, "open", FAR);

        assert_eq!(account(&mut net, FAR), Some((490, 0)));
    }
}

/// Bug 144.
#[test]
fn an_untyped_call_runs_only_while_its_method_has_its_first_types() {
    let (first, swapped) = (release(&bank(FIELDS)), release(&swapped_bank()));
    let renamed = release(&bank(FIELDS).replace("fn set", "fn set2"));
    for detour in [&[&swapped][..], &[&renamed, &swapped], &[&swapped, &renamed, &swapped, &swapped]] {
        let (mut net, cell) = start(&first);
        detour.iter().for_each(|module| net.upgrade(cell, module, &()).unwrap());

        assert_eq!(
            try_call::<()>(&mut net, cell, "set", (490u64, 0u64)),
            Err(No::Failed(Failure::needs_types()))
        );

        net.upgrade(cell, &first, &()).unwrap();
        call(&mut net, cell, "set", (490u64, 0u64));
        net.upgrade(cell, &swapped, &()).unwrap();
        assert_eq!(ask(&mut net, cell, "balance"), 490);
    }
}

/// Bug 144.
#[test]
fn a_full_tenant_can_upgrade_unless_a_method_would_have_to_be_forgotten() {
    let [first, wider, renamed] =
        [bank(FIELDS), bank(FIELDS) + "#[call] fn more() {}", bank(FIELDS).replace("fn set", "fn set2")]
            .map(|it| release(&it));
    let (mut net, cell) = start(&first);
    _ = [&wider, &renamed].map(|module| net.create(module, &()));
    net.set_quotas(1, Quotas { storage_bytes: 0, ..Quotas::default() });

    assert!(matches!(net.upgrade(cell, &renamed, &()), Err(No::Failed(Failure::OverQuota(_)))));
    assert_eq!(net.upgrade(cell, &wider, &()), Ok(()));
}

const DEALER: &str = r#"#[data] pub enum Tier { Free, Paid }
    #[stored] const CALLS: Value<u64> = Value::new("calls");
    #[call] pub fn swap(_given: Tier, wanted: u8) -> Tier { CALLS.set(&(CALLS.get().unwrap_or(0) + 1)); tess_cell::decode(&[wanted]).unwrap() }"#;

/// Its `trade` takes and gives tiers by their numbers. It gives 100 more than the number of a failure.
fn trader(dealer: &str) -> Module {
    let source = "#[call] fn trade(to: CellId, given: u8, wanted: u8) -> Step<u8> {
            library::swap::call(to, &tess_cell::decode(&[given]).unwrap(), &wanted).forward(traded::with(&100)) }
        #[answer] fn traded(base: u8, answer: Answer<library::Tier>) -> Step<u8> {
            Ok(match answer { Answer::Reply(tier) => tess_cell::encode(&tier)[0], Answer::Failed(why) => base as u8 + why as u8 }) }";
    with_library(dealer, source)
}

const INVALID: u8 = 100 + tess_cell::Failure::Invalid as u8;
const UNREADABLE: u8 = 100 + tess_cell::Failure::Unreadable as u8;

fn trade(net: &mut Net, trader: CellId, (given, wanted): (u8, u8)) -> u8 {
    try_call(net, trader, "trade", (FAR, given, wanted)).unwrap()
}

#[test]
fn cells_whose_enums_differ_at_the_end_exchange_exactly_the_variants_that_both_have() {
    let [gold, banned] = ["Gold", "Banned"].map(|last| DEALER.replace("Paid", &format!("Paid, {last}")));
    for (callee, caller) in [(DEALER, &*gold), (&gold, DEALER), (&gold, &banned)] {
        let (mut net, cell) = start_pair(&release(callee), &trader(caller));

        assert_eq!([(0, 1), (1, 0)].map(|tiers| trade(&mut net, cell, tiers)), [1, 0]);
        assert!(caller == DEALER || trade(&mut net, cell, (2, 0)) == INVALID);
        assert!(callee == DEALER || trade(&mut net, cell, (0, 2)) == UNREADABLE);
    }
}

/// If it ran, the callee would commit a deal that the caller could only take for failed.
/// Bug 261.
#[test]
fn untyped_calls_outlive_the_rollback_of_a_new_variant_but_not_the_reuse_of_its_number() {
    let [first, gold, banned] =
        ["", "Gold", "Banned"].map(|last| release(&DEALER.replace("Paid", &format!("Paid, {last}"))));
    let (mut net, cell) = start(&first);
    let series =
        [(&gold, true), (&first, true), (&first, true), (&banned, false), (&gold, true), (&first, true)];
    for (step, (module, runs)) in series.into_iter().enumerate() {
        net.upgrade(cell, module, &()).unwrap();
        let expected = if runs { Ok(1u8) } else { Err(No::Failed(Failure::needs_types())) };
        assert_eq!(try_call(&mut net, cell, "swap", (0u8, 1u8)), expected, "step {step}");
    }
}

#[test]
fn a_call_does_not_run_if_its_sender_awaits_another_type_of_reply() {
    let (mut net, cell) = start_pair(&release(&DEALER.replace("-> Tier", "-> u8")), &trader(DEALER));

    assert_eq!(trade(&mut net, cell, (0, 1)), INVALID);
    assert_eq!(net.get(FAR, &Value::<u64>::new("calls")), None);
}

/// Bug 144.
#[test]
fn an_answer_handler_keeps_its_types_until_the_cells_calls_have_been_answered() {
    let old = r#"#[stored] const SUM: Value<u64> = Value::new("sum");
        #[call] fn go(to: CellId) { Call::new(to, "absent", &()).send_then(paid::with(&490)).unwrap() }
        #[answer] fn paid(sum: u64, _answer: Answer<u16, u8>) -> Result<u32, u128> { SUM.set(&(sum as u64)); Ok(0) }"#;
    let (mut net, cell) = start(&release(old));
    net.cut_off(FAR.subnet);
    call(&mut net, cell, "go", FAR);

    let changed = [
        ("paid", "settled", "the answer handler `paid` is gone"),
        ("sum: u64", "sum: i64", "the argument list of `paid` was"),
        ("u16", "i16", "the awaited reply of `paid` was u16"),
        ("u8", "i8", "the awaited refusal of `paid` was u8"),
        ("u32", "i32", "the reply of `paid` was u32"),
        ("u128", "i128", "the refusal of `paid` was u128"),
    ]
    .map(|(was, is, words)| (release(&old.replace(was, is)), words));
    changed.iter().for_each(|(module, words)| assert_refused(&mut net, cell, module, words));

    net.heal(FAR.subnet);
    net.settle();
    assert_eq!(net.get(cell, &Value::new("sum")), Some(490u64));
    changed.iter().for_each(|(module, _)| net.upgrade(cell, module, &()).unwrap());
}

#[test]
fn a_timer_keeps_its_handler_and_types_until_the_last_that_was_set_has_run() {
    let old = r#"#[stored] const SUM: Value<u64> = Value::new("sum"); #[timer] fn idle() {}
        #[call] fn go(seconds: u64) { due::at(cell::time_us() + seconds * 1_000_000, &245) }
        #[timer] fn due(sum: u64) { SUM.set(&(SUM.get().unwrap_or(0) + sum as u64)) }"#;
    let (signed, renamed) =
        (release(&old.replace("sum: u64", "sum: i64")), release(&old.replace("due", "late")));
    let (mut net, cell) = start(&release(old));
    [10u64, 30].into_iter().for_each(|seconds| call(&mut net, cell, "go", seconds));
    net.advance(Duration::from_secs(20));

    assert_refused(&mut net, cell, &signed, "the timer `due` was {sum: u64}");
    assert_refused(&mut net, cell, &renamed, "the timer `due` is gone");
    net.upgrade(cell, &release(&old.replace("#[timer] fn idle() {}", "")), &()).unwrap();

    net.advance(Duration::from_secs(20));
    assert_eq!(net.get(cell, &Value::new("sum")), Some(490u64));
    net.upgrade(cell, &signed, &()).unwrap();
}

/// The cell's neighbour takes all of the tenant's room towards the far subnet, so the cell itself has no call in flight.
#[test]
fn a_timer_and_a_handler_for_randomness_keep_their_types_while_they_wait_for_room() {
    let old = r#"#[stored] const SUM: Value<u64> = Value::new("sum");
        fn send(to: CellId) -> Result<(), Busy> { Call::<()>::new(to, "absent", &()).send() }
        fn pay(to: CellId, sum: u64) { send(to).unwrap(); SUM.set(&(SUM.get().unwrap_or(0) + sum)) }
        #[call] fn flood(to: CellId) { while send(to).is_ok() {} }
        #[call] fn go(to: CellId) { due::at(0, &to, &400); tess_cell::random().send_then(drew::with(&to, &90)).unwrap() }
        #[timer] fn due(to: CellId, sum: u16) { pay(to, sum as u64) }
        #[answer] fn drew(to: CellId, sum: u32, _bytes: Answer<[u8; 32]>) { pay(to, sum as u64) }"#;
    let first = release(old);
    let (mut net, cell) = start(&first);
    let neighbour = net.create(&first, &());
    net.set_quotas(1, Quotas { calls_in_flight: 8, ..Quotas::default() });
    net.cut_off(FAR.subnet);
    call(&mut net, neighbour, "flood", FAR);
    call(&mut net, cell, "go", FAR);
    net.advance(Duration::from_secs(5));
    assert_eq!(net.logs(cell).iter().filter(|line| line.contains("waits for room")).count(), 2);

    assert_refused(&mut net, cell, &release(&old.replace("u16", "i16")), "the timer `due` was");
    assert_refused(&mut net, cell, &release(&old.replace("u32", "i32")), "the argument list of `drew` was");
    net.upgrade(cell, &release(&format!("{old} #[call] fn more() {{}}")), &()).unwrap();

    net.heal(FAR.subnet);
    net.advance(Duration::from_secs(5));
    assert_eq!(net.get(cell, &Value::new("sum")), Some(490u64));
}

/// Bug 777.
#[test]
fn a_call_that_names_a_missing_answer_handler_is_not_sent() {
    let (mut net, cell) = start(&release(
        r#"#[stored] const TAKEN: Value<u64> = Value::new("taken");
        #[call] fn taken() -> u64 { TAKEN.get().unwrap_or(0) }
        #[call] fn pay() { TAKEN.set(&100) }
        fn then() -> tess_cell::Then<Answer<()>, ()> { tess_cell::Then::new("payd", &()) }
        #[call] fn forward() -> Step<()> { pay::call(cell::id()).forward(then()) }
        #[call] fn send() { pay::call(cell::id()).send_then(then()).unwrap() }"#,
    ));

    for method in ["forward", "send"] {
        let outcome = try_call::<()>(&mut net, cell, method, ());
        assert!(
            matches!(&outcome, Err(No::Failed(Failure::Trapped(why))) if why.contains("`payd`")),
            "{outcome:?}"
        );
    }
    assert_eq!(ask(&mut net, cell, "taken"), 0);
}

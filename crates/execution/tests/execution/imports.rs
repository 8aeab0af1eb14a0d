//! Rules `import.once` and `import.closed`, and the rows by which an export knows that cells are idle.

use probe::{Message, Op, script};
use tess_crypto::Hash;
use tess_execution::export;
use tess_protocol::api::Rejection;
use tess_protocol::catalog::{CellEntry, CellName, FIRST_MEMBER_NUMBER, Family, Member};
use tess_protocol::import::{BeginImport, INSTALMENT_PARTS_MAX, Instalment, Part};
use tess_protocol::manager::*;
use tess_protocol::*;

use crate::net::*;

fn begin(net: &mut Net, subnet: u16) -> Verdict {
    let begin = BeginImport { export: Hash::of(b"export"), lineage: Default::default() };
    net.manage(manager(subnet, SHOP), BEGIN_IMPORT, &encode(&begin))
}

fn load(net: &mut Net, subnet: u16, first: u64, parts: &[Part]) -> Verdict {
    let instalment = Instalment { export: Hash::of(b"export"), first, parts: parts.into() };
    let call = net.call(OWNER, manager(subnet, SHOP), IMPORT, &encode(&instalment));
    net.settle();
    net.verdict(call)
}

/// Imports a probe as cell 1 with the other parts, and leaves only the import's end.
fn load_probe(net: &mut Net, subnet: u16, others: &[Part]) -> CellId {
    let entry = CellEntry { module: Hash::of(&PROBE), name: CellName::None, nth: 0, first_home: None };
    let cell = Part::Cell { number: 1, entry, seq: 0, knows_all_methods: true, typed_only: Vec::new() };
    assert_eq!(begin(net, subnet), replied(&()));
    assert_eq!(load(net, subnet, 0, &[&[cell], others, &[Part::End(None)]].concat()), replied(&()));
    CellId { number: 1, ..manager(subnet, SHOP) }
}

fn end(net: &mut Net, subnet: u16) -> Verdict {
    net.manage(manager(subnet, SHOP), END_IMPORT, &[])
}

fn family(home: u16) -> Family {
    let creators = vec![CellId { number: 1, ..manager(0, SHOP) }];
    Family { subnets: vec![SubnetId(home)], module: Hash::of(&PROBE), creators, earlier: Vec::new() }
}

#[track_caller]
fn assert_invalid(verdict: Verdict, words: &str) {
    assert!(matches!(&verdict, Verdict::Failed(Failure::Invalid(why)) if why.contains(words)), "{verdict:?}");
}

/// Bugs 811, 1043 and 1283.
#[test]
fn no_client_owner_or_other_tenant_reaches_a_cell_until_its_import_has_ended() {
    let mut net = Net::of(1);
    net.admit(RIVAL, Quotas::default());
    let (cell, rival) = (load_probe(&mut net, 0, &[]), net.probe(0, RIVAL, 1));
    let calls = [ALICE, OWNER].map(|client| net.sign(client, cell, 0, &[Op::Add(1)]));
    let call_from_all_sides = |net: &mut Net| {
        let ids = calls.each_ref().map(|call| net.submit(call));
        net.run(rival, &[Op::Forward(ask(cell, &[Op::Add(1)], 0))]);
        (ids.map(|id| net.rejection(id)), net.count(cell))
    };

    assert_eq!(call_from_all_sides(&mut net), ([Rejection::Importing, Rejection::Importing].map(Some), 0));
    let upgrade = Upgrade { number: 1, module: Hash::of(&PROBE), args: Vec::new() };
    let create = Create { number: 2, name: None, module: Hash::of(&PROBE), args: script(&[]) };
    for (method, args) in [(CREATE, encode(&create)), (DELETE, encode(&1u32)), (UPGRADE, encode(&upgrade))] {
        assert_invalid(net.manage(manager(0, SHOP), method, &args), "import has not ended");
    }
    assert_eq!(end(&mut net, 0), replied(&()));
    assert_eq!(call_from_all_sides(&mut net), ([None, None], 3));
}

/// Bug 812.
#[test]
fn an_overdue_timer_waits_for_the_end_and_can_then_create_on_a_subnet_that_has_yet_to_open() {
    let mut net = Net::of(2);
    let create = Message::new(at(manager(0, SHOP)), CREATE_MEMBER, encode(&("lot", "vase", script(&[]))), 7);
    let args = encode(&script(&[Op::Forward(create)]));
    let timer = Part::Timer { number: 1, at: Time(1), handler: "wake".into(), args };
    let lots = Part::Family("lot".into(), family(1));
    let house = load_probe(&mut net, 0, &[lots.clone(), timer]);
    load_probe(&mut net, 1, &[lots]);

    net.wait(3);
    assert_eq!((net.summary_of(house).unwrap().seq, net.subnets[0].summary.next_timer), (0, None));
    assert_eq!(end(&mut net, 0), replied(&()));
    net.wait(6);

    assert_eq!(net.tags(house), [7]);
    assert_eq!(net.values::<u32>(1, vase().key(SHOP)).len(), 1);
}

fn vase() -> Member {
    Member { family: "lot".into(), name: "vase".into() }
}

/// Bug 3073. Members that were deleted before version 17 have no row of their own.
#[test]
fn a_member_gets_no_number_that_the_counter_of_version_16_has_passed() {
    let mut net = Net::of(1);
    let counter = CellName::Member(vase()).numbers(1).next().unwrap() + 1;
    let house =
        load_probe(&mut net, 0, &[Part::NextMemberNumber(counter), Part::Family("lot".into(), family(0))]);
    end(&mut net, 0);
    let create = Message::new(at(manager(0, SHOP)), CREATE_MEMBER, encode(&("lot", "vase", script(&[]))), 7);

    net.run(house, &[Op::Forward(create)]);

    assert!(!(FIRST_MEMBER_NUMBER..counter).contains(&net.values::<u32>(0, vase().key(SHOP))[0]));
}

/// Bug 779.
#[test]
fn a_family_whose_init_has_changed_takes_no_untyped_creation_after_a_move() {
    let mut net = Net::of(1);
    let first_init = Part::FormerMethod { number: 0, method: "lot".into(), types: [1; 8] };
    let house = load_probe(&mut net, 0, &[first_init.clone(), Part::Family("lot".into(), family(0))]);
    end(&mut net, 0);
    let create = Message::new(at(manager(0, SHOP)), CREATE_MEMBER, encode(&("lot", "vase", script(&[]))), 7);

    assert_eq!(
        net.run(house, &[Op::Forward(create)]),
        Verdict::Refused(encode(&tess_cell::Failure::Invalid))
    );

    let [(key, row)] = &net.entries(0, tess_routing::layout::former_method(manager(0, SHOP), ""))[..] else {
        panic!()
    };
    assert_eq!(export::former_method(manager(0, SHOP), key, row).unwrap(), first_init);
}

/// Bug 2041.
#[test]
fn an_import_takes_a_timer_that_names_no_handler() {
    let mut net = Net::of(1);
    let cell = load_probe(
        &mut net,
        0,
        &[Part::Timer { number: 1, at: Time(1), handler: String::new(), args: Vec::new() }],
    );

    assert_eq!(end(&mut net, 0), replied(&()));
    net.wait(3);

    assert_eq!(net.summary_of(cell).unwrap().seq, 1);
}

/// Bugs 806 and 1045.
#[test]
fn a_half_abandoned_import_takes_nothing_more_and_leaves_only_the_owners_pass_policy() {
    let (mut net, shop) = (Net::of(1), manager(0, SHOP));
    let policy = PassPolicy { issuer: key(BOB).public(), guest_calls_per_s: 0, guest_nonce_bytes: 0 };
    net.manage(shop, SET_PASS_POLICY, &encode(&Some(policy)));
    begin(&mut net, 0);
    let row = |key: u32| Part::Row { number: 1, key: encode(&key), value: Vec::new() };
    let parts = Vec::from_iter((0..20_000).map(row).chain([Part::Family("lot".into(), family(0))]));
    for (parts, first) in parts.chunks(INSTALMENT_PARTS_MAX).zip((0..).step_by(INSTALMENT_PARTS_MAX)) {
        assert_eq!(load(&mut net, 0, first, parts), replied(&()));
    }

    assert_eq!(net.manage(shop, ABANDON_IMPORT, &[]), replied(&false));
    assert_invalid(load(&mut net, 0, parts.len() as u64, &[Part::End(None)]), "being abandoned");
    assert_invalid(begin(&mut net, 0), "being abandoned");
    assert_invalid(end(&mut net, 0), "last part");

    while net.manage(shop, ABANDON_IMPORT, &[]) == replied(&false) {}
    assert_eq!(net.values::<PassPolicy>(0, keys::pass_policy(SHOP)), [policy]);
    assert_invalid(load(&mut net, 0, 0, &parts[..1]), "no import");
    assert_eq!(begin(&mut net, 0), replied(&()));
}

/// Bug 818.
#[test]
fn a_tenant_that_has_a_family_takes_no_import() {
    let mut net = Net::of(1);
    net.manage(
        manager(0, SHOP),
        SET_FAMILY,
        &encode(&SetFamily { name: "lot".into(), family: Some(family(0)) }),
    );
    assert_invalid(begin(&mut net, 0), "has no family");
}

/// Bug 808.
#[test]
fn a_cell_is_not_idle_for_an_export_while_accepted_calls_wait_in_its_inbox() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let is_idle =
        |net: &mut Net| export::cell(1, None, &net.entries(0, keys::cell(cell).into())[0].1).unwrap().1;
    (0..100).for_each(|_| _ = net.run(cell, &[Op::Add(1)]));
    let calls = Vec::from_iter((0..30).map(|_| net.send(ALICE, cell, &[Op::Spin])));

    net.block(0);
    assert!(calls.iter().any(|call| matches!(net.outcomes(*call), [it] if it.verdict == Verdict::Accepted)));
    assert!(!is_idle(&mut net));
    net.settle();
    assert!(is_idle(&mut net));
}

/// Bug 814.
#[test]
fn an_imported_nonce_goes_on_and_a_guests_is_still_counted() {
    let mut net = Net::of(1);
    let nonce = |next| Part::Nonce { number: 1, client: key(ALICE).public(), next: Nonce(next) };
    let guests = |count| Part::GuestNonces { number: 1, count };
    let entry = CellEntry { module: Hash::of(&PROBE), name: CellName::None, nth: 0, first_home: None };
    let cell = Part::Cell { number: 1, entry, seq: 0, knows_all_methods: true, typed_only: Vec::new() };
    assert_eq!(begin(&mut net, 0), replied(&()));

    assert_invalid(load(&mut net, 0, 0, &[nonce(u64::MAX)]), "too large");
    assert_invalid(load(&mut net, 0, 0, &[nonce(7), cell, guests(u32::MAX)]), "malformed");
    assert_invalid(load(&mut net, 0, 2, &[nonce(0)]), "before the first cell");
    assert_eq!(load(&mut net, 0, 2, &[guests(1), Part::End(None)]), replied(&()));
    assert_eq!(end(&mut net, 0), replied(&()));

    let cell = CellId { number: 1, ..manager(0, SHOP) };
    let ids = [6, 7].map(|nonce| net.sign(ALICE, cell, nonce, &[Op::Add(1)])).map(|call| net.submit(&call));
    net.settle();
    assert_eq!((net.rejection(ids[0]).is_some(), net.count(cell)), (true, 1));
    assert_eq!(export::guest_nonces(&net.entries(0, keys::cell(cell).into())[0].1).unwrap().count(), 1);
}

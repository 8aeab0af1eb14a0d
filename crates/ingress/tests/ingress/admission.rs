//! Forgeries, passes and the sharing of a batch. Connections have names, which come back with their calls.

use std::time::Duration;

use tess_crypto::{BatchLibrary, SignatureBatch};
use tess_ingress::CallVerifier;
use tess_protocol::api::Rejection;
use tess_protocol::limits::{BATCH_BYTES_MAX, MODULE_BYTES_MAX};
use tess_protocol::{
    Batch, IssuedPass, NetworkId, Nonce, Pass, PassPolicy, PassSubject, SignedCall, TenantId, Time,
};

use crate::node::{ISSUER, Node, OWNER, count, forged, key, to_manager};
use crate::{START, call};

const HOUR: Duration = Duration::from_secs(3600);

/// So many different calls of one client.
fn calls_of(client: u8, count: u64) -> Vec<SignedCall> {
    (100..100 + count).map(|nonce| call(client, 1, nonce, 100)).collect()
}

#[test]
fn forgeries_in_the_owners_name_take_no_room_from_real_calls_on_the_same_socket() {
    let mut node = Node::new();
    let forgery = forged(&to_manager(OWNER, 1, 66_000));

    for nonce in 0..50 {
        node.offer("gateway", &forgery, 5);
        node.offer("gateway", &call(1, 1, nonce, 100), 10);

        assert_eq!(node.round(48 << 10).len(), 10);
        assert_eq!(node.refusals(), vec![("gateway", Rejection::BadSignature); 5]);
    }
}

#[test]
fn forgeries_do_not_count_against_the_client_that_they_name() {
    let mut node = Node::new();
    node.offer("forger", &forged(&call(1, 1, 0, 100)), 200);
    node.round(usize::MAX);
    node.admission.observe(&calls_of(2, 8));

    node.offer("has called eight times", &call(2, 1, 1, 100), 1);
    node.offer("victim", &call(1, 1, 0, 100), 1);

    assert_eq!(node.round(1)[0].1, "victim");
}

#[test]
fn a_thousand_forging_connections_take_only_half_of_the_checks() {
    let mut node = Node::new();
    node.offer("gateway", &call(1, 1, 0, 100), 1);
    node.round(usize::MAX);

    let forgery = forged(&call(2, 1, 0, 100));
    (0..1000).for_each(|number| node.offer(format!("forger {number}").leak(), &forgery, 10));
    node.offer("gateway", &call(1, 1, 1, 100), 500);
    node.check_once();

    assert_eq!(count(&node.take(usize::MAX), "gateway"), 128);
}

#[test]
fn connections_pay_for_their_forgeries_even_after_a_good_call() {
    let mut node = Node::new();
    let forgers: Vec<&str> = (0..4).map(|number| &*format!("forger {number}").leak()).collect();
    let flood =
        |node: &mut Node| forgers.iter().for_each(|it| node.offer(it, &forged(&call(2, 1, 0, 100)), 200));
    forgers.iter().chain(&["gateway"]).for_each(|name| node.offer(name, &call(1, 1, 0, 100), 1));
    flood(&mut node);
    node.round(usize::MAX);

    flood(&mut node);
    node.offer("gateway", &call(1, 1, 1, 100), 500);
    node.check_once();

    assert!(count(&node.take(usize::MAX), "gateway") > 200);
}

#[test]
fn too_many_unchecked_bytes_fall_on_the_connection_that_sent_most() {
    let mut node = Node::new();
    node.offer("person", &call(1, 1, 0, 100), 100);

    node.offer("forger", &forged(&to_manager(OWNER, 1, MODULE_BYTES_MAX)), 100);

    let refusals = node.refusals();
    assert!(refusals.len() >= 90 && refusals.iter().all(|it| *it == ("forger", Rejection::Overloaded)));
    assert_eq!(node.round(usize::MAX).len(), 100);
}

#[test]
fn the_unchecked_calls_of_a_closed_connection_are_dropped() {
    let mut node = Node::new();
    node.offer("gone", &call(1, 1, 0, 100), 100);
    node.offer("person", &call(2, 1, 0, 100), 1);

    let gone = node.connection("gone");
    node.admission.closed(gone);

    assert_eq!((node.admission.waiting_calls(), node.round(usize::MAX).len()), (1, 1));
}

#[test]
fn signatures_are_checked_once_a_round_just_before_the_batch() {
    let mut node = Node::new();
    node.offer("person", &call(1, 1, 0, 100), 1);
    node.check_once();
    let next_take = node.now + Duration::from_millis(50);

    node.offer("person", &call(1, 1, 1, 100), 10);
    assert!(node.admission.next_check(next_take) >= next_take - Duration::from_millis(10));
    assert!(node.admission.next_check(next_take) <= next_take);
    node.offer("person", &call(1, 1, 1, 100), 300);
    assert!(node.admission.next_check(next_take) <= node.now);
}

#[test]
fn calls_that_one_check_had_no_room_for_do_not_wait_for_the_next_round() {
    let mut node = Node::new();
    node.offer("gateway", &forged(&call(1, 1, 0, 100)), 1);
    node.check_once();
    node.offer("gateway", &call(1, 1, 0, 100), 70);

    node.check_once();

    assert!(node.take(usize::MAX).len() < 70);
    assert!(node.admission.next_check(node.now + Duration::from_millis(50)) <= node.now);
}

#[test]
fn a_node_of_the_widest_subnet_checks_four_times_as_many_calls_at_once() {
    let checked = [1, 8].map(|cores| {
        let mut node = Node::new();
        node.admission.set_width(tess_protocol::manager::Width { cores });
        node.offer("gateway", &call(1, 1, 0, 0), 1_500);
        node.check_once();
        node.take(usize::MAX).len()
    });

    assert_eq!(checked, [256, 1_024]);
}

#[test]
fn an_owners_old_calls_cannot_be_replayed_ahead_of_everyone() {
    let mut node = Node::with(|terms| terms.owner_nonce = Nonce(1));

    node.offer("replayer", &to_manager(OWNER, 1, 66_000), 1);

    assert_eq!(node.refusals(), [("replayer", Rejection::NonceUsed { next: Nonce(1) })]);
}

#[test]
fn copies_of_a_call_that_has_been_executed_meanwhile_take_no_room() {
    let (mut node, copied) = (Node::new(), to_manager(OWNER, 1, 66_000));
    node.offer("replayer", &copied, 100);
    node.offer("person", &call(1, 1, 0, 100), 1);
    node.check();

    let taken = node.admission.take(node.now, 1000, |call| call == copied.id());

    let calls = node.named(taken.calls);
    assert_eq!((count(&calls, "person"), calls.len(), taken.executed.len()), (1, 1, 100));
}

#[test]
fn one_address_gets_one_share_of_the_checks_and_many_get_half_beside_a_named_gateway() {
    for (victim, addresses) in [("person@1", 1), ("named gateway", 300)] {
        let (mut node, good) = (Node::new(), call(2, 1, 0, 100));
        let forgers =
            Vec::from_iter((0..300).map(|number| &*format!("{number}@{}", 2 + number % addresses).leak()));
        forgers.iter().chain(&[victim]).for_each(|name| node.offer(name, &good, 1));
        node.round(usize::MAX);

        forgers
            .iter()
            .for_each(|name| [&good, &forged(&good)].into_iter().for_each(|call| node.offer(name, call, 3)));
        node.offer(victim, &call(1, 1, 0, 100), 500);
        node.check_once();

        assert_eq!(count(&node.take(usize::MAX), victim), 128);
    }
}

#[test]
fn an_owners_call_is_checked_at_once_however_many_addresses_send_other_calls() {
    let mut node = Node::new();
    (1..2000).for_each(|address| node.offer(format!("@{address}").leak(), &call(2, 1, 0, 100), 1));
    node.offer("operator", &to_manager(OWNER, 0, 100), 1);

    node.check_once();

    assert_eq!(count(&node.take(usize::MAX), "operator"), 1);
}

#[test]
fn fresh_keys_with_large_calls_starve_neither_second_calls_nor_first_ones() {
    let (mut node, mut served) = (Node::new(), Vec::new());
    let stranger = |number: u32| {
        let key = tess_crypto::SecretKey::from_seed(tess_crypto::Hash::of(&number.to_le_bytes()).0);
        let (cell, args) = (call(1, 1, 0, 0).cell(), &[0; 16_000]);
        tess_protocol::Call { network: NetworkId([0; 8]), cell, nonce: Nonce(0), method: "x", args }
            .sign(&key)
            .unwrap()
    };

    for round in 1..=40 {
        (0..10).for_each(|number| node.offer("gateway", &stranger(10 * u32::from(round) + number), 1));
        node.offer("first", &call(round, 1, 0, 100), 1);
        node.offer("second", &call(round - 1, 1, 1, 100), 1);
        served.extend(node.round(48 << 10));
    }

    assert_eq!((count(&served, "first"), count(&served, "second")), (40, 40));
}

#[test]
fn fresh_keys_from_one_address_leave_half_of_the_first_calls_to_another() {
    let mut node = Node::new();
    (0..200).for_each(|client| node.offer("stranger@1", &call(client, 1, 0, 100), 1));
    (200..240).for_each(|client| node.offer("people@2", &call(client, 1, 0, 100), 1));

    assert_eq!(count(&node.round(40 * call(0, 1, 0, 100).bytes().len()), "people@2"), 20);
}

#[test]
fn a_suspended_tenant_and_the_operators_take_no_strangers_bytes() {
    let mut node = Node::with(|terms| terms.is_suspended = true);

    node.offer("owner", &to_manager(OWNER, 1, MODULE_BYTES_MAX), 1);
    node.offer("person", &call(1, 1, 0, 100), 1);
    node.offer("stranger", &call(1, 0, 0, 100), 1);

    let expected = [
        ("owner", Rejection::Suspended),
        ("person", Rejection::Suspended),
        ("stranger", Rejection::NotOwner),
    ];
    assert_eq!((node.refusals(), node.admission.waiting_calls()), (expected.into(), 0));
}

fn pass(issuer: u8, client: u8, tenant: u16, valid_until: Time) -> Pass {
    let subject =
        PassSubject { network: NetworkId([0; 8]), tenant: TenantId(tenant), client: key(client).public() };
    Pass::issue(&key(issuer), subject, START - HOUR, valid_until)
}

fn issued(pass: Pass) -> IssuedPass {
    IssuedPass { issuer: key(ISSUER).public(), pass }
}

fn policy(guest_calls_per_s: u32) -> PassPolicy {
    PassPolicy { issuer: key(ISSUER).public(), guest_calls_per_s, guest_nonce_bytes: 0 }
}

#[test]
fn only_the_issuers_current_pass_for_this_key_and_tenant_lets_a_call_in() {
    let mut node = Node::with(|terms| terms.pass_policy = Some(policy(0)));
    let (later, person) = (START + HOUR, call(1, 1, 0, 100));
    let extended = Pass { valid_until: later, ..pass(ISSUER, 1, 1, START) };
    let false_passes = [
        pass(1, 1, 1, later),
        pass(ISSUER, 2, 1, later),
        pass(ISSUER, 1, 2, later),
        pass(ISSUER, 1, 1, START),
        extended,
    ];

    false_passes.iter().for_each(|pass| node.offer_with_pass("cheat", &person, &pass.to_bytes()));
    node.offer_with_pass("cheat", &person, b"nonsense");
    node.offer_with_pass("holder", &person, &pass(ISSUER, 1, 1, later).to_bytes());
    node.offer_with_pass("thief", &forged(&person), &pass(ISSUER, 1, 1, later).to_bytes());
    node.offer("guest", &person, 1);

    assert_eq!(node.round(usize::MAX), [(person.with_pass(issued(pass(ISSUER, 1, 1, later))), "holder")]);
    let mut expected = vec![("cheat", Rejection::BadPass); 6];
    expected.extend([("guest", Rejection::PassRequired), ("thief", Rejection::BadSignature)]);
    assert_eq!(node.refusals(), expected);
}

/// Bug 1503.
#[test]
fn a_pass_is_not_called_bad_by_a_state_that_was_outdated_during_its_check() {
    let old = PassPolicy { issuer: key(9).public(), ..policy(0) };
    let mut node = Node::with(|terms| terms.pass_policy = Some(old));
    node.offer_with_pass("holder", &call(1, 1, 0, 100), &pass(ISSUER, 1, 1, START + HOUR).to_bytes());

    node.follow(|terms| terms.pass_policy = Some(policy(0)));
    node.check();

    assert_eq!(node.refusals(), [("holder", Rejection::Unavailable)]);
}

#[test]
fn guests_share_their_allowance_and_go_behind_the_holders() {
    let mut node = Node::with(|terms| terms.pass_policy = Some(policy(130)));
    let holder = call(1, 1, 0, 100);
    node.admission.observe(&calls_of(1, 200));
    let mut guests = 0;

    for round in 0..200 {
        node.offer("guest", &call(round + 2, 1, 0, 100), 5);
        node.offer("forger", &forged(&call(2, 1, 0, 100)), 5);
        node.offer_with_pass("holder", &holder, &pass(ISSUER, 1, 1, START + HOUR).to_bytes());
        let batch = node.round(usize::MAX);
        assert_eq!(batch[0].1, "holder");
        guests += count(&batch, "guest");
    }

    // One node of 13 takes 10 a second, and had a second's worth saved.
    assert!((100..=112).contains(&guests), "{guests}");
}

#[test]
fn a_batch_carries_its_calls_passes() {
    let calls = [call(2, 1, 0, 100).with_pass(issued(pass(ISSUER, 2, 1, START))), call(1, 1, 0, 100)];
    let sent = tess_protocol::encode(&Batch::seal(0, &calls, &[], &[]));

    assert_eq!(tess_protocol::decode::<Batch>(&sent).unwrap().calls(), calls);
    assert_eq!(tess_protocol::decode::<SignedCall>(&tess_protocol::encode(&calls[0])).unwrap().pass(), None);
}

/// Rule `batches.coordinates`.
#[test]
fn a_batch_is_taken_with_what_the_check_has_found_for_each_of_its_calls() {
    let mut node = Node::with(|terms| terms.pass_policy = Some(policy(0)));
    node.verifier = CallVerifier::with_library(BatchLibrary::Own);
    for client in 0..30 {
        node.offer_with_pass(
            "holder",
            &call(client, 1, 0, 100),
            &pass(ISSUER, client, 1, START + HOUR).to_bytes(),
        );
        node.offer("to another tenant", &call(client, 2, 1, 100), 1);
    }
    node.check();

    let taken = node.admission.take(node.now, usize::MAX, |_| false);

    let found = |key, namespace, message: &[u8], signature| {
        let mut copies = SignatureBatch::with_library(BatchLibrary::Own);
        (0..30).for_each(|_| copies.push(key, namespace, message, signature));
        copies.coordinates_or_forged().unwrap()[0]
    };
    let expected = taken.calls.iter().map(|(call, _)| {
        let own = found(call.sender(), SignedCall::NAMESPACE, &call.id().0.0, call.signature());
        let of_pass = call.pass().map(|IssuedPass { issuer, pass }| {
            found(*issuer, Pass::NAMESPACE, &pass.message(call.pass_subject()), pass.signature).r
        });
        [own.r, own.key, of_pass.unwrap_or_default()]
    });
    assert_eq!((taken.calls.len(), &taken.coordinates), (60, &Vec::from_iter(expected)));
}

#[test]
fn false_coordinates_change_no_verdict() {
    let mut calls =
        Vec::from_iter((0..30).map(|it| call(it, 1, 0, 100).with_pass(issued(pass(ISSUER, it, 1, START)))));
    let is_valid = |calls: &[SignedCall]| {
        let given = calls.iter().map(|call| (call, Some(&[[1; 32], [0xff; 32], [7; 32]])));
        CallVerifier::default().all_signed_with(SignatureBatch::with_library(BatchLibrary::Own), given)
    };

    assert!(is_valid(&calls));
    calls[7] = forged(&calls[7]);
    assert!(!is_valid(&calls));
}

#[test]
fn a_false_pass_makes_its_batch_invalid() {
    let is_valid = |pass| CallVerifier::default().all_signed([&call(1, 1, 0, 100).with_pass(issued(pass))]);
    let extended = Pass { valid_until: START + HOUR, ..pass(ISSUER, 1, 1, START) };
    let false_passes = [pass(1, 1, 1, START), pass(ISSUER, 2, 1, START), pass(ISSUER, 1, 2, START), extended];

    assert!(is_valid(pass(ISSUER, 1, 1, START)));
    assert_eq!(false_passes.map(is_valid), [false; 4]);
}

#[test]
fn tenants_share_a_batch_by_bytes_however_much_each_offers() {
    let mut node = Node::new();
    let (large, small) = (call(1, 1, 0, 876), call(2, 2, 0, 126));
    assert_eq!((large.bytes().len(), small.bytes().len()), (1000, 250));
    node.offer("greedy", &large, 1000);
    node.offer("modest", &small, 300);

    let batch = node.round(100_000);

    assert_eq!((count(&batch, "greedy"), count(&batch, "modest")), (50, 200));
}

#[test]
fn room_that_one_tenant_leaves_goes_to_another() {
    let mut node = Node::new();
    node.offer("greedy", &call(1, 1, 0, 876), 1000);
    node.offer("modest", &call(2, 2, 0, 876), 1);

    assert_eq!(count(&node.round(100_000), "greedy"), 99);
}

#[test]
fn a_person_goes_ahead_of_a_bot_that_came_first() {
    let mut node = Node::new();
    let bot = call(66, 1, 0, 100);
    node.admission.observe(&calls_of(66, 200));
    node.offer("bot", &bot, 500);
    node.offer("person", &call(1, 1, 0, 100), 1);

    assert_eq!(node.round(1000)[0].1, "person");
}

#[test]
fn an_overflow_falls_on_the_heaviest_client_of_the_fullest_tenant() {
    let mut node = Node::new();
    let bot = call(66, 1, 0, 16_000);
    node.offer("person", &call(1, 1, 0, 100), 10);
    node.offer("neighbour", &call(66, 2, 0, 100), 100);

    for _ in 0..10 {
        node.offer("bot", &bot, 100);
        node.check();
    }

    let refusals = node.refusals();
    assert!(refusals.iter().all(|(name, _)| *name == "bot"));
    assert_eq!(1000 - refusals.len(), ((8 << 20) - 110 * 224) / bot.bytes().len());
}

#[test]
fn a_call_that_finds_no_room_is_told_so_soon_unless_it_is_the_owners() {
    let mut node = Node::new();
    node.offer("person", &call(1, 1, 0, 100), 1);
    node.offer("owner", &to_manager(OWNER, 1, 100), 1);
    node.check();

    node.now = START + Duration::from_millis(300);
    assert!(node.refusals().is_empty());
    node.now = START + Duration::from_millis(500);
    assert_eq!(node.refusals(), [("person", Rejection::Overloaded)]);
    assert_eq!(count(&node.take(usize::MAX), "owner"), 1);
}

#[test]
fn the_largest_call_neither_starves_nor_holds_up_another_tenant() {
    let mut node = Node::new();
    node.offer("owner", &to_manager(OWNER, 1, MODULE_BYTES_MAX), 2);
    node.offer("person", &call(1, 2, 0, 0), 900);

    let batch = node.round(usize::MAX);

    assert_eq!((count(&batch, "person"), count(&batch, "owner")), (900, 1));
    let calls: Vec<_> = batch.into_iter().map(|(call, _)| call).collect();
    assert!(Batch::seal(0, &calls, &[], &[]).size() <= BATCH_BYTES_MAX);
    assert_eq!(node.take(1000).len(), 1);
}

/// Bug 245.
#[test]
fn a_call_from_a_key_of_zeros_is_refused_and_makes_a_liars_batch_invalid() {
    let (mut node, honest) = (Node::new(), call(1, 1, 0, 100));
    let mut bytes = honest.bytes().to_vec();
    bytes[..64 + 32].fill(0);
    let of_zeros = SignedCall::parse(bytes.into()).unwrap();

    node.offer("nobody", &of_zeros, 1);

    assert_eq!(node.round(usize::MAX).len(), 0);
    assert_eq!(node.refusals(), [("nobody", Rejection::BadSignature)]);
    for others in [0, 100] {
        assert!(!CallVerifier::default().all_signed(std::iter::repeat_n(&honest, others).chain([&of_zeros])));
    }
}

/// Rule `passes.remembered`. Every false pass has the good one's signature, and so its place.
#[test]
fn a_remembered_pass_saves_its_check_and_vouches_for_no_other() {
    let (holder, verifier) = (call(1, 1, 0, 100), CallVerifier::default());
    let pass = Pass::issue(&key(ISSUER), holder.pass_subject(), START, Time::NEVER);
    let good = IssuedPass { issuer: key(ISSUER).public(), pass };
    let checks = |call: SignedCall| {
        tess_crypto::meter::take().for_each(drop);
        let is_signed = verifier.all_signed([&call]);
        (is_signed, tess_crypto::meter::take().map(|(_, count)| count).sum::<u64>())
    };
    assert_eq!(checks(holder.clone().with_pass(good)), (true, 2));
    assert_eq!(checks(call(1, 1, 1, 100).with_pass(good)), (true, 1));

    let false_ones = [
        call(2, 1, 0, 100).with_pass(good),
        call(1, 2, 0, 100).with_pass(good),
        holder.clone().with_pass(IssuedPass { issuer: key(OWNER).public(), ..good }),
        holder.clone().with_pass(IssuedPass { pass: Pass { valid_from: Time(0), ..pass }, ..good }),
        forged(&holder).with_pass(good),
    ];
    assert!(false_ones.iter().cycle().take(10).all(|call| !checks(call.clone()).0));
    assert_eq!(checks(holder.with_pass(good)), (true, 1));
}

#[test]
fn an_owners_call_that_finds_no_room_for_two_minutes_is_told_so() {
    let mut node = Node::new();
    node.offer("owner", &to_manager(OWNER, 1, 100), 1);
    node.check();

    node.now = START + Duration::from_secs(120);

    assert_eq!(node.refusals().len(), 1, "bug 716");
}

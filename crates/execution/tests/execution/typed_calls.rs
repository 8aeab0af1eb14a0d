//! Rule `types.calls`, and bug 144: calls that name the type of their arguments, and upgrades that come while they are under way.

use probe::{Op, script};
use tess_crypto::Hash;
use tess_protocol::manager::{CREATE, Create, DEPLOY, UPGRADE, Upgrade};
use tess_protocol::*;

use crate::net::*;

const N: &str = r#"{"struct":[["n","u64"]]}"#;

fn sign(net: &Net, cell: CellId, nonce: u64, method: &str, args: &[u8], args_type: TypeDigest) -> SignedCall {
    let call = Call { network: net.network.id, cell, nonce: Nonce(nonce), method, args };
    call.sign_typed(&key(BOB), [0; 8], args_type).unwrap()
}

fn add(net: &mut Net, cell: CellId, nonce: u64) -> CallId {
    net.submit(&sign(net, cell, nonce, "add", &encode(&5u64), TypeDigest::of_json(N)))
}

fn run(net: &mut Net, cell: CellId, ops: &[Op]) -> CallId {
    let line = &PROBE[after(&["tess.interface", r#""name":"run","args":"#])..];
    let end = line.windows(9).position(|it| it == br#","reply":"#).unwrap();
    let args_type = TypeDigest::of_json(str::from_utf8(&line[..end]).unwrap());
    net.submit(&sign(net, cell, 0, "run", &script(ops), args_type))
}

fn typed(kind: &str, value: &[u8]) -> Vec<u8> {
    [&TypeDigest::of_json(kind).with_names(kind).0, value].concat()
}

/// The place in the probe that is reached by finding each text in turn.
fn after(texts: &[&str]) -> usize {
    texts.iter().fold(0, |from, text| {
        from + PROBE[from..].windows(text.len()).position(|it| it == text.as_bytes()).unwrap() + text.len()
    })
}

/// The probe, with the first `old` in a handler's description overwritten.
fn redescribed(handler: &str, old: &str, new: &str) -> Vec<u8> {
    let (mut wasm, end) = (PROBE.clone(), after(&["tess.interface", &format!(r#""name":"{handler}""#), old]));
    wasm[end - old.len()..end].copy_from_slice(new.as_bytes());
    wasm
}

fn upgrade(net: &mut Net, cell: CellId, wasm: &[u8]) {
    net.manage(manager(0, SHOP), DEPLOY, wasm);
    let upgrade = Upgrade { number: cell.number, module: Hash::of(wasm), args: Vec::new() };
    assert_eq!(net.manage(manager(0, SHOP), UPGRADE, &encode(&upgrade)), replied(&()));
}

fn create(net: &mut Net, wasm: &[u8]) -> CellId {
    net.manage(manager(0, SHOP), DEPLOY, wasm);
    let create = Create { number: 1, name: None, module: Hash::of(wasm), args: Vec::new() };
    assert_eq!(net.manage(manager(0, SHOP), CREATE, &encode(&create)), replied(&()));
    CellId { number: 1, ..manager(0, SHOP) }
}

/// Gives the cell a module that no upgrade could give it now, as restoring its subnet from a backup may.
fn restore_with(net: &mut Net, cell: CellId, wasm: &[u8]) {
    net.manage(manager(0, SHOP), DEPLOY, wasm);
    let host = &mut net.subnets[0];
    let mut row = host.state.get(&keys::cell(cell)).unwrap().to_vec();
    row[8..40].copy_from_slice(&Hash::of(wasm).0);
    host.state.put(&keys::cell(cell), &row);
    host.twin = None;
}

#[test]
fn a_reply_or_refusal_starts_with_its_type() {
    let mut net = Net::of(1);
    let [adder, refuser] = net.probes([0, 0]);

    let calls = [add(&mut net, adder, 0), run(&mut net, refuser, &[Op::Refuse(vec![7])])];
    net.settle();

    assert_eq!(net.verdict(calls[0]), Verdict::Replied(typed(r#""u64""#, &encode(&5u64))));
    assert_eq!(net.verdict(calls[1]), Verdict::Refused(typed(r#""raw""#, &[7])));
}

#[test]
fn a_call_is_not_run_by_a_module_that_takes_other_arguments_or_does_not_say() {
    let (mut undescribed, at) = (PROBE.clone(), after(&["tess.interface"]));
    undescribed[at - 1] = b'x';
    // Only a module without a schema may be deployed so.
    let mut unreadable = redescribed("add", r#""args":"#, r#""args"]"#);
    unreadable[after(&["tess.schema"]) - 1] = b'x';
    let renamed = redescribed("add", r#"["n""#, r#"["m""#);
    for wasm in [redescribed("add", "u64", "i64"), renamed, undescribed, unreadable] {
        let mut net = Net::of(1);
        let cell = create(&mut net, &wasm);

        let call = add(&mut net, cell, 0);
        net.settle();

        assert_eq!((net.verdict(call), net.count(cell)), (Verdict::Failed(Failure::other_types()), 0));
        let untyped = net.submit(&net.sign_call(BOB, cell, Nonce(1), "add", &encode(&5u64)));
        net.settle();
        assert_eq!(net.verdict(untyped), replied(&5u64));
    }
}

#[test]
fn the_names_of_types_are_compared_if_both_the_call_and_the_module_have_them() {
    let (mut nameless, at) = (PROBE.clone(), after(&["tess.named"]));
    nameless[at - 1] = b'x';
    let (plain, other) = (TypeDigest::of_json(N), r#"{"struct":[["n",{"struct":[["Debt","u64"]]}]]}"#);
    for (wasm, args_type, runs) in [
        (&*PROBE, plain, true),
        (&*PROBE, plain.with_names(N), true),
        (&*PROBE, plain.with_names(other), false),
        (&nameless, plain.with_names(other), true),
        (&nameless, TypeDigest::of_json(other).with_names(N), false),
    ] {
        let mut net = Net::of(1);
        let cell = create(&mut net, wasm);

        let call = net.submit(&sign(&net, cell, 0, "add", &encode(&5u64), args_type));
        net.settle();

        assert_eq!(net.verdict(call) != Verdict::Failed(Failure::other_types()), runs);
        assert_eq!(net.count(cell), if runs { 5 } else { 0 });
    }
}

#[test]
fn a_call_that_waits_in_an_inbox_is_checked_when_it_runs() {
    let mut net = Net::of(1);
    let ([cell], wasm) = (net.probes([0]), redescribed("add", "u64", "i64"));
    net.manage(manager(0, SHOP), DEPLOY, &wasm);
    net.gas = 2_000_000;
    (0..4).for_each(|_| _ = net.send(ALICE, cell, &[Op::Burn(4_000_000)]));
    let call = add(&mut net, cell, 0);
    net.block(0);
    assert_eq!(net.verdict(call), Verdict::Accepted);

    let upgrade = Upgrade { number: cell.number, module: Hash::of(&wasm), args: Vec::new() };
    net.call(OWNER, manager(0, SHOP), UPGRADE, &encode(&upgrade));
    net.settle();

    assert_eq!((net.verdict(call), net.count(cell)), (Verdict::Failed(Failure::other_types()), 0));
}

#[test]
fn an_upgrade_that_keeps_the_arguments_fails_no_call() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    upgrade(&mut net, cell, &redescribed("note", "u64", "i64"));

    let call = add(&mut net, cell, 0);
    net.settle();

    assert_eq!(net.verdict(call), Verdict::Replied(typed(r#""u64""#, &encode(&5u64))));
}

/// The answer handler must run whatever it replies with, or the chain would be left half done.
#[test]
fn a_chain_that_ends_in_another_module_than_it_began_in_says_which_type_ended_it() {
    let mut net = Net::of(2);
    let [cell, far] = net.probes([0, 1]);
    net.cut_off.insert(1);
    let call = run(&mut net, cell, &[Op::Forward(ask(far, &[Op::Add(5)], 9))]);
    net.block(0);

    restore_with(&mut net, cell, &redescribed("answered", r#""reply":"raw""#, r#""reply":"i64""#));
    net.cut_off.clear();
    net.settle();
    upgrade(&mut net, cell, &PROBE);

    let digest = TypeDigest::of_json(r#""i64""#).with_names(r#""raw""#);
    assert_eq!(net.verdict(call), Verdict::Replied([&digest.0[..], &encode(&5u64)].concat()));
    assert_eq!(net.tags(cell), [9]);
}

#[test]
fn a_context_is_not_given_to_an_answer_handler_that_takes_another_type() {
    let mut net = Net::of(2);
    let [cell, far] = net.probes([0, 1]);
    net.cut_off.insert(1);
    let call = run(&mut net, cell, &[Op::Forward(ask(far, &[], 9))]);
    net.block(0);

    restore_with(&mut net, cell, &redescribed("answered", "u64", "i64"));
    net.cut_off.clear();
    net.settle();

    let failure = Failure::Unfinished(Failure::other_context().cause().into());
    assert_eq!((net.verdict(call), net.tags(cell)), (Verdict::Failed(failure), vec![]));
}

#[test]
fn only_the_client_is_told_the_type_and_the_cells_of_its_chain_are_not() {
    let mut net = Net::of(2);
    let [cell, far] = net.probes([0, 1]);

    let back = Op::Forward(ask(cell, &[Op::Add(5)], 2));
    let call = run(&mut net, cell, &[Op::Forward(ask(far, &[back], 1))]);
    net.settle();

    assert_eq!(net.verdict(call), Verdict::Replied(typed(r#""raw""#, &encode(&5u64))));
}

#[test]
fn a_manager_obeys_no_typed_call() {
    let mut net = Net::of(1);
    let (network, cell) = (net.network.id, manager(0, SHOP));
    let call = Call { network, cell, nonce: Nonce(1), method: DEPLOY, args: &PROBE };

    let call = net.submit(&call.sign_typed(&key(OWNER), [0; 8], TypeDigest::of_json(r#""raw""#)).unwrap());
    net.settle();

    assert_eq!(net.verdict(call), Verdict::Failed(Failure::other_types()));
}

#[test]
fn the_type_is_part_of_the_id_and_leaves_the_longest_method_as_it_was() {
    let (net, cell, method) = (Net::of(1), CellId { number: 1, ..manager(0, SHOP) }, "m".repeat(64));
    let call = Call { network: net.network.id, cell, nonce: Nonce(0), method: &method, args: &[1] };
    let [one, other] =
        [N, r#""u8""#].map(|kind| sign(&net, cell, 0, &method, &[1], TypeDigest::of_json(kind)));
    let untyped = call.sign_salted(&key(BOB), [0; 8]).unwrap();

    assert!(one.id() != other.id() && one.id() != untyped.id());
    for (call, args_type) in [(&one, Some(TypeDigest::of_json(N))), (&untyped, None)] {
        let parsed = SignedCall::parse(call.bytes().clone()).unwrap();
        assert_eq!((parsed.method(), parsed.args(), parsed.args_type()), (&method[..], &[1][..], args_type));
        for len in 0..call.bytes().len() - 1 {
            assert!(SignedCall::parse(call.bytes().slice(..len)).is_err());
        }
    }
}

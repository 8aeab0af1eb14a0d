//! The part of a tenant's pass policy that execution enforces: whose passes count, and the cap on the nonces of callers without a pass.

use tess_crypto::{PublicKey, SecretKey};
use tess_protocol::api::Rejection;
use tess_protocol::manager::{ADMIT, Admit, SET_PASS_POLICY, Tenant};
use tess_protocol::{Call, CellId, Failure, Nonce, PassPolicy, SignedCall, TenantId, Time, Verdict, encode};

use crate::net::*;

const NONCE_BYTES: u64 = 64;

fn call(net: &Net, cell: CellId, seed: u8, nonce: u64) -> SignedCall {
    let network = net.sign(ALICE, cell, 0, &[]).network();
    let call = Call { network, cell, nonce: Nonce(nonce), method: "nonsense", args: &[] };
    call.sign(&SecretKey::from_seed([seed; 32])).unwrap()
}

#[test]
fn callers_without_a_pass_fill_only_their_own_part_of_the_storage() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let policy =
        PassPolicy { issuer: key(ALICE).public(), guest_calls_per_s: 1, guest_nonce_bytes: 2 * NONCE_BYTES };
    let set = |net: &mut Net, policy: Option<PassPolicy>| {
        net.manage(manager(0, SHOP), SET_PASS_POLICY, &encode(&policy))
    };
    assert_eq!(set(&mut net, Some(policy)), Verdict::Replied(Vec::new()));
    let rejection = |net: &mut Net, call: SignedCall| {
        net.submit(&call);
        net.block(0);
        net.rejection(call.id())
    };

    let guests = [101, 102, 103].map(|seed| call(&net, cell, seed, 0));
    let (known_guest, holder) =
        (call(&net, cell, 101, 1), with_pass(call(&net, cell, 104, 0), ALICE, Time::NEVER));
    let latecomer = call(&net, cell, 105, 0);

    assert_eq!(guests.map(|call| rejection(&mut net, call)), [None, None, Some(Rejection::PassRequired)]);
    assert_eq!([known_guest, holder].map(|call| rejection(&mut net, call)), [None, None]);
    set(&mut net, None);
    assert_eq!(rejection(&mut net, latecomer), None);
}

#[test]
fn keys_without_passes_cannot_keep_an_owner_from_deploying() {
    let mut net = Net::of(1);
    let storage_bytes = 5 * PROBE.len() as u64;
    net.admit(SHOP, tess_protocol::manager::Quotas { storage_bytes, ..Default::default() });
    let [cell] = net.probes([0]);

    let mut strangers = Vec::new();
    for first in (0..storage_bytes as u32 / 64).step_by(500) {
        strangers.extend((first..first + 500).map(|client| net.send(client, cell, &[])));
        net.settle();
    }

    assert!(strangers.iter().any(|call| net.rejection(*call) == Some(Rejection::TenantFull)));
    let another = [&PROBE[..], &[0, 1, 0]].concat();
    let verdict = net.manage(manager(0, SHOP), tess_protocol::manager::DEPLOY, &another);
    assert!(matches!(verdict, tess_protocol::Verdict::Replied(_)), "{verdict:?}");
}

/// Only a lying node would put any of these in a batch, once the first has run.
#[test]
fn a_tenant_that_takes_no_guests_runs_no_call_without_a_current_pass_from_its_issuer() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let policy =
        PassPolicy { issuer: key(ALICE).public(), guest_calls_per_s: 0, guest_nonce_bytes: u64::MAX };
    net.manage(manager(0, SHOP), SET_PASS_POLICY, &encode(&Some(policy)));
    let (first, second) = (call(&net, cell, 1, 0), call(&net, cell, 1, 1));
    let calls = [
        with_pass(first, ALICE, Time::NEVER),
        with_pass(second.clone(), ALICE, net.now),
        with_pass(second.clone(), BOB, Time::NEVER),
        second,
        call(&net, cell, 2, 0),
        call(&net, cell, 2, 1),
    ];

    let rejections = calls.map(|call| {
        net.submit(&call);
        net.block(0);
        net.rejection(call.id())
    });

    let [bad, missing] = [Rejection::BadPass, Rejection::PassRequired].map(Some);
    assert_eq!(rejections, [None, bad.clone(), bad, missing.clone(), missing.clone(), missing]);
}

/// A call's id does not cover its pass, so whoever waits for the true copy would be told what was wrong with the others.
#[test]
fn a_liars_copy_without_the_pass_does_not_get_a_holders_call_reported_as_refused() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let policy = PassPolicy { issuer: key(OWNER).public(), guest_calls_per_s: 0, guest_nonce_bytes: 0 };
    net.manage(manager(0, SHOP), SET_PASS_POLICY, &encode(&Some(policy)));
    let [first, early] = [0, 1].map(|nonce| net.sign(BOB, cell, nonce, &[]));

    net.submit(&early);
    net.submit(&with_pass(early.clone(), BOB, Time::NEVER));
    net.submit(&with_pass(early.clone(), OWNER, Time::NEVER));
    net.block(0);
    let told = net.rejection(early.id());
    net.submit(&with_pass(first, OWNER, Time::NEVER));
    net.block(0);

    assert_eq!((told, net.verdict(early.id())), (None, replied(&())));
}

/// Bug 245.
#[test]
fn a_key_of_small_order_can_be_neither_an_owner_nor_an_issuer() {
    let (mut net, zeros) = (Net::of(1), PublicKey([0; 32]));
    let tenant = Tenant { name: "shop".into(), owner: zeros, quotas: Default::default() };
    let policy = PassPolicy { issuer: zeros, guest_calls_per_s: 0, guest_nonce_bytes: 0 };

    let verdicts = [
        net.manage(manager(0, SHOP), SET_PASS_POLICY, &encode(&Some(policy))),
        net.manage(manager(0, TenantId::OPERATOR), ADMIT, &encode(&Admit { id: SHOP, tenant })),
    ];

    let refusal = |whose| Verdict::Failed(Failure::Invalid(format!("the {whose}'s key has small order")));
    assert_eq!(verdicts, ["issuer", "owner"].map(refusal));
}

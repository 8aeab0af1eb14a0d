use tess_client::Invalid;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::*;

use crate::model::{CELL, Chain, SUBNET};

/// A chain whose cell has this many entries of a kilobyte each, and the range of them all.
fn chain_with(entries: u32) -> (Chain, [KeyRange; 1]) {
    let mut chain = Chain::new();
    (0..entries).for_each(|key| chain.state.put(&keys::cell_data(CELL, &key.to_be_bytes()), &[7; 1000]));
    chain.certify(Time(1));
    (chain, [KeyRange::under(keys::cell_data(CELL, &[]))])
}

#[test]
fn no_byte_of_a_proof_can_be_changed() {
    let (mut chain, all) = chain_with(2);
    let proof = chain.prove(chain.height(), &all);
    assert_eq!(chain.verifier.reading(SUBNET, &proof, &all).unwrap().pages[0].entries.len(), 2);

    let bytes = encode(&proof);
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        if let Ok(altered) = decode(&altered) {
            assert!(chain.verifier.reading(SUBNET, &altered, &all).is_err(), "byte {index}");
        }
    }
}

#[test]
fn one_subnets_proof_says_nothing_of_another() {
    let (mut chain, all) = chain_with(2);
    let mut proof = chain.prove(chain.height(), &all);
    assert_eq!(chain.verifier.reading(SubnetId(1), &proof, &all), Err(Invalid::Subnet));

    proof.certificate.header.subnet = SubnetId(1);
    assert_eq!(chain.verifier.reading(SubnetId(1), &proof, &all), Err(Invalid::Signature));
    assert_eq!(chain.verifier.newest(SubnetId(1)), Height::GENESIS);
}

#[test]
fn a_true_proof_of_less_than_was_asked_is_refused() {
    let (mut chain, all) = chain_with(20);
    let first = KeyRange::only(keys::cell_data(CELL, &0u32.to_be_bytes()));
    let proof = chain.prove(chain.height(), &[first]);

    assert_eq!(chain.verifier.reading(SUBNET, &proof, &all), Err(Invalid::Incomplete));
}

#[test]
fn an_honest_witness_that_deep_keys_fill_with_branches_is_no_lie() {
    let mut chain = Chain::new();
    let deep = |first: u8| keys::cell_data(CELL, &[&[first][..], &[0; 255]].concat());
    for key in [deep(1), deep(2), deep(3)] {
        // A large neighbour at every bit puts a branch there.
        for (byte, bit) in (9..key.len()).flat_map(|byte| (0..8).map(move |bit| (byte, bit))) {
            chain.state.put(&[&key[..byte], &[1 << bit]].concat(), &[7; 1000]);
        }
        chain.state.put(&key, &[7]);
    }
    chain.certify(Time(1));

    let ranges = [1, 2, 3].map(|first| KeyRange::only(deep(first)));
    let proof = chain.prove(chain.height(), &ranges);
    let pages = chain.verifier.reading(SUBNET, &proof, &ranges).unwrap().pages;

    assert!(proof.witness.len() > limits::READ_BYTES_MAX && pages.iter().all(|page| page.entries.len() == 1));
}

#[test]
fn a_padded_witness_that_shows_nothing_of_the_first_range_is_refused() {
    let (mut chain, _) = chain_with(200);
    let key = |number: u32| keys::cell_data(CELL, &number.to_be_bytes());
    let proof = chain.prove(chain.height(), &[KeyRange::new(key(100), key(200))]);

    assert_eq!(chain.verifier.reading(SUBNET, &proof, &[KeyRange::only(key(0))]), Err(Invalid::Incomplete));
}

#[test]
fn a_true_proof_of_much_more_than_was_asked_is_refused() {
    let (mut chain, [all]) = chain_with(200);
    let key = |number: u32| keys::cell_data(CELL, &number.to_be_bytes());
    chain.state.put(&key(201), &[7; 60_000]);
    chain.certify(Time(2));
    let (one, large) = (KeyRange::only(key(0)), KeyRange::only(key(201)));
    let few =
        KeyRange { limit: keys::Limit { entries: 3, bytes: u32::MAX, is_backwards: false }, ..all.clone() };

    // Other keys, the value of a neighbour that shows a key to be absent, and entries past a limit.
    for (asked, proved) in [
        (&one, vec![one.clone(), large.clone()]),
        (&one, vec![all.clone()]),
        (&KeyRange::only(key(200)), vec![large.clone()]),
        (&few, vec![all.clone()]),
    ] {
        let (asked, padded) = ([asked.clone()], chain.prove(chain.height(), &proved));
        let honest = chain.prove(chain.height(), &asked);
        assert!(chain.verifier.reading(SUBNET, &honest, &asked).is_ok());
        assert_eq!(chain.verifier.reading(SUBNET, &padded, &asked).err(), Some(Invalid::Padded));
    }
}

#[test]
fn a_proof_may_stop_at_a_ranges_limit_and_no_sooner() {
    let (mut chain, [all]) = chain_with(200);
    let limited = |entries, bytes| {
        [KeyRange { limit: keys::Limit { entries, bytes, is_backwards: false }, ..all.clone() }]
    };
    assert_eq!(decode(&encode(&limited(3, 9))), Ok(limited(3, 9)));

    for (asked, more) in
        [(limited(3, u32::MAX), limited(9, u32::MAX)), (limited(99, 3000), limited(99, 9000))]
    {
        let proof = chain.prove(chain.height(), &asked);
        assert!(chain.verifier.reading(SUBNET, &proof, &asked).is_ok());
        assert_eq!(chain.verifier.reading(SUBNET, &proof, &more), Err(Invalid::Incomplete));
    }
}

#[test]
fn a_long_range_comes_in_pages_that_leave_nothing_out() {
    let (mut chain, [all]) = chain_with(500);
    let (mut unread, mut sizes) = (Some(all), Vec::new());
    while let Some(range) = unread {
        let ranges = [range];
        let proof = chain.prove(chain.height(), &ranges);
        let page = chain.verifier.reading(SUBNET, &proof, &ranges).unwrap().pages.remove(0);
        sizes.push(page.entries.len());
        unread = page.rest;
    }
    assert!(sizes.len() > 3 && sizes.iter().sum::<usize>() == 500, "{sizes:?}");
}

#[test]
fn an_outcome_cannot_be_turned_into_another_calls_or_another_verdict() {
    let mut chain = Chain::new();
    let outcomes = vec![Outcome { call: CallId::default(), seq: 1, verdict: Verdict::Replied(vec![1]) }];
    let key = keys::outcome_chunk(Height(2), 0);
    chain.state.put(&key, &encode(&OutcomeChunk { time: Time(1), provenance: None, outcomes }));
    chain.certify(Time(1));
    let bytes = encode(&chain.prove(chain.height(), &[KeyRange::only(key)]));
    let shown = |bytes: &[u8]| chain.verifier.receipts(SUBNET, &decode(bytes).ok()?, |_| true).ok()?.pop();
    assert!(shown(&bytes).is_some());

    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        assert_eq!(shown(&altered), None, "byte {index}");
    }
}

#[test]
fn a_cell_cannot_store_something_that_passes_for_an_outcome() {
    let mut chain = Chain::new();
    let outcomes = vec![Outcome { call: CallId::default(), seq: 1, verdict: Verdict::Replied(Vec::new()) }];
    let key = keys::cell_data(CELL, &keys::outcome_chunk(Height(2), 0));
    chain.state.put(&key, &encode(&OutcomeChunk { time: Time(1), provenance: None, outcomes }));
    chain.certify(Time(1));

    let proof = chain.prove(chain.height(), &[KeyRange::only(key)]);
    assert_eq!(chain.verifier.receipts(SUBNET, &proof, |_| true), Ok(Vec::new()));
}

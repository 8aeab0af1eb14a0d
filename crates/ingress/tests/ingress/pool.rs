use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tess_crypto::PublicKey;
use tess_ingress::{Holding, Pool, Salts};
use tess_protocol::{
    Addresses, Batch, BatchId, CertifiedSlice, Draw, Endorsement, Height, Network, NodeIndex, NodeSet, Time,
    decode, encode,
};

use crate::{START, call};

const LIAR: NodeIndex = NodeIndex(1);
const PEER: NodeIndex = NodeIndex(2);
const PATIENCE: Duration = Duration::from_millis(60);
const SHIFT_OF_PEER: Time = Time(2_500_000);

fn batch_of(salt: u64) -> Arc<Batch> {
    Arc::new(Batch::seal(salt, &[call(1, 1, 0, 0)], &[], &[]))
}

fn pool() -> Pool {
    let (network, _) = Network::deal([0; 32], PublicKey([0; 32]), 1, 4, |_| Addresses::default());
    Pool::new(NodeIndex(0), &network.subnets[0], PATIENCE)
}

/// Hands the pool that many good batches of about 16 kB times `calls`.
fn spread(pool: &mut Pool, from: NodeIndex, salts: std::ops::Range<u64>, calls: usize) -> Vec<BatchId> {
    let calls = vec![call(from.0, 1, 0, 16_000); calls];
    let receive = |salt| {
        let batch = Arc::new(Batch::seal(salt, &calls, &[], &[]));
        pool.receive(START, from, batch.clone());
        pool.verified(batch.id(), true);
        batch.id()
    };
    salts.map(receive).collect()
}

fn held_bytes(pool: &Pool, batches: &[BatchId]) -> usize {
    batches.iter().filter_map(|id| pool.get(*id)).map(|batch| batch.size()).sum()
}

#[test]
fn a_flood_of_batches_pushes_out_only_its_senders_own() {
    let mut pool = pool();
    let honest = spread(&mut pool, PEER, 0..1, 1);

    let flood = spread(&mut pool, LIAR, 0..100, 16);

    assert!(held_bytes(&pool, &flood) <= 6 << 20);
    assert!(pool.get(honest[0]).is_some());
}

#[test]
fn a_batch_that_was_voted_for_outlasts_a_flood_until_its_height_is_forgotten() {
    let mut pool = pool();
    let voted = spread(&mut pool, LIAR, 0..1, 1)[0];
    pool.keep(Height(7), voted);

    spread(&mut pool, LIAR, 1..100, 16);
    pool.forget_below(START + Duration::from_secs(60), Height(7));
    assert!(pool.get(voted).is_some());

    pool.forget_below(START + Duration::from_secs(60), Height(8));
    assert!(pool.get(voted).is_none());
}

#[test]
fn senders_take_turns_in_a_full_block() {
    let mut pool = pool();
    spread(&mut pool, LIAR, 0..200, 1);
    let honest = spread(&mut pool, PEER, 0..5, 1);

    let picked = pool.pick(&BTreeSet::new(), 170_000);

    assert_eq!(picked.len(), 10);
    assert!(honest.iter().all(|batch| picked.contains(batch)));
}

#[test]
fn with_room_for_one_batch_the_oldest_goes_whoever_sent_it() {
    let mut pool = pool();
    let oldest = spread(&mut pool, PEER, 0..1, 1);
    let newer = Arc::new(Batch::seal(1, &[call(0, 1, 0, 16_000)], &[], &[]));
    pool.add_own(START + Duration::from_millis(1), newer);

    assert_eq!(pool.pick(&BTreeSet::new(), 20_000), oldest);
}

#[test]
fn a_batch_too_large_for_a_shrunken_block_goes_alone() {
    let mut pool = pool();
    let batches = spread(&mut pool, PEER, 0..2, 1);

    assert_eq!(pool.pick(&BTreeSet::new(), 100), [batches[0]]);
}

#[test]
fn a_batch_in_the_chain_or_finalized_is_not_picked_again() {
    let mut pool = pool();
    let batches = spread(&mut pool, PEER, 0..3, 1);

    pool.retire(START, &batches[..1]);

    assert_eq!(pool.pick(&[batches[1]].into(), 1 << 20), [batches[2]]);
}

#[test]
fn a_block_that_is_too_large_or_names_a_bad_batch_deserves_no_vote() {
    let mut pool = pool();
    let large = spread(&mut pool, PEER, 0..9, 16);
    let bad = Arc::new(Batch::seal(9, &[], &[], &[]));
    pool.receive(START, LIAR, bad.clone());
    pool.verified(bad.id(), false);

    assert_eq!(pool.check(START, &large[..8], NodeSet::EMPTY), Holding::Verified);
    assert_eq!(pool.check(START, &large, NodeSet::EMPTY), Holding::Invalid);
    assert_eq!(pool.check(START, &[bad.id()], NodeSet::EMPTY), Holding::Invalid);
}

#[test]
fn a_missing_batch_is_asked_of_each_holder_in_turn_and_then_given_up() {
    let (mut pool, missing) = (pool(), [BatchId::default()]);
    assert_eq!(pool.check(START, &missing, [LIAR, PEER].into_iter().collect()), Holding::Pending);

    let mut asked = Vec::new();
    while pool.next_fetch() < START + Duration::from_secs(60) {
        asked.extend(pool.fetches(pool.next_fetch()).into_keys());
    }

    assert_eq!(asked[..2], [LIAR, PEER]);
    assert!(asked.len() < 20);
}

#[test]
fn a_batch_is_taken_on_the_word_of_f_plus_one_and_checked_here_if_that_is_late() {
    let mut pool = pool();
    let mut salts = Salts::new(LIAR);
    let [vouched, doubted] = [(); 2].map(|()| batch_of(salts.next(SHIFT_OF_PEER)));
    for batch in [&vouched, &doubted] {
        pool.receive(START, LIAR, batch.clone());
        pool.attested(LIAR, &[batch.id(), batch.id()]);
    }

    pool.attested(PEER, &[vouched.id()]);

    assert!(pool.get_valid(vouched.id()).is_some() && pool.get_valid(doubted.id()).is_none());
    assert!(pool.take_unverified(START + PATIENCE / 2).is_empty());
    let overdue = pool.take_unverified(START + PATIENCE);
    assert_eq!(overdue.iter().map(|(_, batch)| batch.id()).collect::<Vec<_>>(), [doubted.id()]);
}

#[test]
fn a_node_checks_all_the_batches_of_its_own_shift_and_no_others() {
    let checked = |second: u64| {
        let (mut pool, sealed) = (pool(), Time(second * 1_000_000 + 500_000));
        for author in [LIAR, PEER] {
            pool.receive(START, author, batch_of(Salts::new(author).next(sealed)));
        }
        pool.take_unverified(START + PATIENCE / 2).len()
    };

    assert_eq!([0, 1, 2, 3, 4].map(checked), [2, 0, 0, 0, 2]);
}

#[test]
fn a_flood_does_not_keep_another_senders_batch_from_being_checked() {
    let mut pool = pool();
    let calls = vec![call(1, 1, 0, 16_000); 17];
    for (from, salt) in (0..20).map(|salt| (LIAR, salt)).chain([(PEER, 20)]) {
        pool.receive(START, from, Arc::new(Batch::seal(salt, &calls, &[], &[])));
    }

    let mut turn =
        || Vec::from_iter(pool.take_unverified(START + PATIENCE).into_iter().map(|(from, _)| from.0));

    assert_eq!(BTreeSet::from_iter(turn()).len(), 2);
    (1..20).for_each(|_| assert_eq!(turn(), [LIAR.0]));
    assert_eq!(turn(), []);
}

#[test]
fn a_batch_of_many_parcels_or_draws_is_refused_before_any_is_checked() {
    let signature = tess_crypto::threshold::Signature([0; 48]);
    let header = decode(&[0; 82]).unwrap();
    let endorsement = Endorsement { header, signers: NodeSet::EMPTY, signatures: Vec::new() };
    let parcel = CertifiedSlice { endorsement, witness: Default::default() };
    let is_read = |parcels, draws| {
        let draws = vec![Draw { height: Height(1), signature }; draws];
        decode::<Batch>(&encode(&Batch::seal(0, &[], &vec![parcel.clone(); parcels], &draws))).is_ok()
    };

    assert_eq!([is_read(256, 1), is_read(257, 1), is_read(256, 2)], [true, false, false]);
}

#[test]
fn a_finalized_batch_is_not_asked_of_peers_that_have_fallen_silent() {
    let (mut pool, missing) = (pool(), [0, 1, 2, 3].map(|salt| Batch::seal(salt, &[], &[], &[]).id()));
    pool.heard(START - Duration::from_secs(1), LIAR);
    pool.heard(START, PEER);

    assert!(pool.gather(START, &missing).is_none());

    assert_eq!(pool.fetches(pool.next_fetch()), [(PEER, Vec::from_iter(BTreeSet::from(missing)))].into());
}

#[test]
fn a_fetch_that_proves_needless_makes_the_next_wait_longer() {
    let mut pool = pool();
    let mut patience = |salt| {
        let batch = Arc::new(Batch::seal(salt, &[call(1, 1, 0, 100)], &[], &[]));
        pool.check(START, &[batch.id()], NodeSet::only(PEER));
        let asked_at = pool.next_fetch();
        assert!(!pool.fetches(asked_at).is_empty());
        [LIAR, PEER].into_iter().for_each(|from| pool.receive(asked_at, from, batch.clone()));
        asked_at.since(START)
    };

    let waits: Vec<_> = (0..10).map(&mut patience).collect();

    assert!(waits.is_sorted() && waits[0] == Duration::from_millis(30), "{waits:?}");
    assert_eq!(waits[9], Duration::from_millis(400));
}

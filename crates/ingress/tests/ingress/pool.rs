//! Node 0 of four, and the batches that its peers send it.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tess_crypto::PublicKey;
use tess_ingress::{Availability, Pool};
use tess_peers::Peers;
use tess_protocol::limits::BLOCK_BYTES_MAX;
use tess_protocol::{
    Addresses, Batch, BatchId, Block, CertifiedSlice, Draw, Endorsement, Epoch, Height, Identity, Network,
    NodeIndex, NodeSet, Payload, SignedCall, Time, decode, encode,
};

use crate::{START, call};

pub(crate) const ME: NodeIndex = NodeIndex(0);
pub(crate) const LIAR: NodeIndex = NodeIndex(1);
pub(crate) const PEER: NodeIndex = NodeIndex(2);
pub(crate) const MAKER: NodeIndex = NodeIndex(3);
pub(crate) const SECOND: Duration = Duration::from_secs(1);

fn dealt() -> &'static (Network, Vec<Identity>) {
    static DEALT: OnceLock<(Network, Vec<Identity>)> = OnceLock::new();
    DEALT.get_or_init(|| Network::deal([0; 32], PublicKey([0; 32]), 1, 4, |_| Addresses::default()))
}

pub(crate) fn node() -> (Pool, Peers) {
    let subnet = &dealt().0.subnets[0];
    (Pool::new(ME, subnet, 0), Peers::default())
}

pub(crate) fn signed(author: NodeIndex, salt: u64, calls: &[SignedCall]) -> Arc<Batch> {
    Arc::new(Batch::seal(salt, calls, &[], &[]).signed_by(&dealt().1[usize::from(author.0)]))
}

/// It has no author.
fn batch_of(salt: u64) -> Arc<Batch> {
    Arc::new(Batch::seal(salt, &[call(1, 1, 0, 0)], &[], &[]))
}

/// At this height the duty of checking falls to the peer.
pub(crate) fn block_of(batches: &[BatchId]) -> Block {
    let payload = Payload { batches: batches.to_vec(), gas: 1 };
    Block { height: Height(2), maker: MAKER, payload, ..Block::default() }
}

/// Hands the pool that many batches of about 16 kB times `calls`.
pub(crate) fn spread(
    pool: &mut Pool,
    author: NodeIndex,
    salts: std::ops::Range<u64>,
    calls: usize,
) -> Vec<BatchId> {
    let calls = vec![call(author.0, 1, 0, 16_000); calls];
    let add = |salt| {
        let batch = signed(author, salt, &calls);
        pool.add(START, author, batch.clone());
        batch.id()
    };
    salts.map(add).collect()
}

/// The same, acknowledged by a quorum.
pub(crate) fn acknowledged(
    pool: &mut Pool,
    author: NodeIndex,
    salts: std::ops::Range<u64>,
    calls: usize,
) -> Vec<BatchId> {
    let batches = spread(pool, author, salts, calls);
    pool.acknowledged(MAKER, &batches);
    batches
}

pub(crate) fn unchecked(pool: &mut Pool, now: Time) -> Vec<BatchId> {
    pool.take_unchecked(now).iter().map(|batch| batch.id()).collect()
}

#[test]
fn a_flood_of_batches_pushes_out_only_its_senders_own_and_is_never_checked() {
    let (mut pool, _) = node();
    let honest = spread(&mut pool, PEER, 0..1, 1);

    let flood = spread(&mut pool, LIAR, 0..100, 16);

    assert!(flood.iter().filter_map(|id| pool.get(*id)).map(|batch| batch.size()).sum::<usize>() <= 6 << 20);
    assert!(pool.get(honest[0]).is_some());
    assert_eq!(unchecked(&mut pool, START + SECOND), []);
}

#[test]
fn an_author_cannot_take_back_one_batch_of_a_block_while_another_is_fetched() {
    let (mut pool, peers) = node();
    let (shown, hidden) = (spread(&mut pool, LIAR, 0..1, 1)[0], batch_of(1));
    let block = block_of(&[shown, hidden.id()]);
    assert_eq!(pool.check(START, &block, NodeSet::only(MAKER)), Availability::Pending);

    spread(&mut pool, LIAR, 2..100, 16);
    pool.served(START, MAKER, vec![hidden], &peers);

    assert_eq!(pool.check(START, &block, NodeSet::only(MAKER)), Availability::Held);
}

#[test]
fn a_batch_that_was_voted_for_outlasts_a_flood_until_its_height_is_forgotten() {
    let (mut pool, _) = node();
    let voted = spread(&mut pool, LIAR, 0..1, 1)[0];
    pool.pin(Height(7), voted);

    spread(&mut pool, LIAR, 1..100, 16);
    pool.expire(START + 60 * SECOND);
    pool.forget_below(Height(7));
    assert!(pool.get(voted).is_some());

    pool.forget_below(Height(8));
    assert!(pool.get(voted).is_none());
}

#[test]
fn unpinning_drops_a_finalized_batch_but_not_one_whose_block_lost() {
    let (mut pool, _) = node();
    let [won, lost] = spread(&mut pool, LIAR, 0..2, 1)[..] else { panic!("two were spread") };
    let payload = tess_protocol::Payload { batches: vec![won], ..Default::default() };
    pool.finalized(START, &tess_protocol::Block { height: Height(7), payload, ..Default::default() });
    [won, lost].into_iter().for_each(|batch| _ = pool.pin(Height(7), batch));

    pool.unpin_below(Height(7));
    assert!(pool.get(won).is_some());

    pool.unpin_below(Height(8));
    assert!(pool.get(won).is_none());
    assert_eq!(pool.pick(START, &[], 1 << 20), [lost]);
}

#[test]
fn senders_take_turns_in_a_full_block() {
    let (mut pool, _) = node();
    acknowledged(&mut pool, LIAR, 0..200, 1);
    let honest = acknowledged(&mut pool, PEER, 0..5, 1);

    let picked = pool.pick(START, &[], 170_000);

    assert_eq!(picked.len(), 10);
    assert!(honest.iter().all(|batch| picked.contains(batch)));
}

#[test]
fn the_oldest_batch_goes_first_however_large() {
    let (mut pool, _) = node();
    let oldest = acknowledged(&mut pool, PEER, 0..1, 10);
    pool.add(START + Duration::from_millis(1), ME, signed(ME, 1, &[call(0, 1, 0, 16_000)]));

    assert_eq!(pool.pick(START, &[], 170_000), oldest);
}

#[test]
fn only_a_little_of_each_authors_is_named_before_a_quorum_has_acknowledged_it() {
    let (mut pool, _) = node();
    let batches = spread(&mut pool, LIAR, 0..10, 1);
    assert_eq!(pool.pick(START, &[], BLOCK_BYTES_MAX), batches[..4]);
    assert_eq!(pool.unnamed(&[&block_of(&batches[..4])]), batches[4..]);

    pool.acknowledged(PEER, &batches);

    assert_eq!(pool.pick(START, &[], BLOCK_BYTES_MAX), batches);
}

#[test]
fn a_batch_in_the_chain_or_finalized_is_not_picked_again() {
    let (mut pool, _) = node();
    let batches = spread(&mut pool, PEER, 0..3, 1);

    pool.finalized(START, &block_of(&batches[..1]));

    assert_eq!(pool.pick(START, &[&block_of(&batches[1..2])], BLOCK_BYTES_MAX), [batches[2]]);
}

#[test]
fn a_maker_omits_calls_only_if_it_leaves_out_this_nodes_batch_and_most_others() {
    let (mut pool, _) = node();
    let [own, peers, liars] = [ME, PEER, LIAR].map(|author| spread(&mut pool, author, 0..1, 1)[0]);
    let omits = |named: &[BatchId], sealed_by| pool.is_omitted_from(&block_of(named), &[], sealed_by);

    assert!(omits(&[liars], START + SECOND));
    assert!(!omits(&[liars], START));
    assert!(!omits(&[liars, peers], START + SECOND));
    assert!(!omits(&[own], START + SECOND));
}

#[test]
fn a_block_that_is_too_large_or_has_a_false_draw_deserves_no_vote() {
    let (mut pool, mut peers) = node();
    let large = spread(&mut pool, PEER, 0..9, 16);
    let draw = Draw {
        height: Height(1),
        block: Default::default(),
        signature: tess_crypto::threshold::Signature([0; 48]),
    };
    let [bad, many] =
        [Batch::seal(9, &[], &[], &[draw]), Batch::seal(9, &vec![call(1, 1, 0, 0); 9601], &[], &[])].map(
            |batch| {
                pool.add(START, MAKER, Arc::new(batch.clone()));
                batch.id()
            },
        );
    assert_eq!(pool.check(START, &block_of(&[bad]), NodeSet::EMPTY), Availability::Pending);
    assert_eq!(unchecked(&mut pool, START), [bad]);
    pool.checked(START, bad, false, &mut peers.health);

    let mut check = |batches: &[BatchId]| pool.check(START, &block_of(batches), NodeSet::EMPTY);
    assert_eq!(check(&large[..8]), Availability::Held);
    assert_eq!([check(&large), check(&[many]), check(&[bad])], [Availability::Invalid; 3]);
}

#[test]
fn a_missing_batch_is_asked_of_the_maker_at_once_then_of_the_voters_until_a_rival_is_finalized() {
    let (mut pool, mut peers) = node();
    let block = block_of(&[BatchId::default()]);
    assert_eq!(pool.check(START, &block, [LIAR, PEER, MAKER].into_iter().collect()), Availability::Pending);

    assert_eq!(Vec::from_iter(pool.fetches(START, &mut peers).into_keys()), [MAKER]);
    let mut retry = || Vec::from_iter(pool.fetches(pool.deadline(), &mut peers).into_keys());
    let mut retries = [retry(), retry()];
    retries.sort();
    assert_eq!(retries, [[LIAR], [PEER]]);

    pool.finalized(START, &block_of(&[]));
    assert_eq!(pool.deadline(), Time::NEVER);
}

#[test]
fn a_long_wait_for_a_batch_ends_with_the_next_block_unless_the_links_are_busy_with_answers() {
    for is_busy in [false, true] {
        let (mut pool, mut peers) = node();
        let (lost, other) = (batch_of(0), signed(PEER, 1, &[call(1, 1, 0, 16_000)]));
        let block = block_of(&[lost.id(), other.id()]);
        assert!(pool.gather(START, &block, &peers).is_none());
        let mut now = START;
        while pool.deadline().since(now) < SECOND {
            now = pool.deadline();
            pool.fetches(now, &mut peers);
        }
        let now = now + SECOND * 3 / 4;
        pool.served(now, PEER, Vec::from_iter(is_busy.then_some(other)), &peers);
        assert!(pool.fetches(now, &mut peers).is_empty());

        pool.finalized(now, &Block { height: block.height.next(), ..block_of(&[]) });

        assert_eq!(pool.fetches(now, &mut peers).is_empty(), is_busy);
    }
}

#[test]
fn a_batch_is_taken_on_the_word_of_f_plus_one_and_checked_here_if_that_is_late() {
    let (mut pool, mut peers) = node();
    let batches = spread(&mut pool, LIAR, 0..2, 1);
    let (vouched, doubted) = (block_of(&batches[..1]), block_of(&batches[1..]));
    pool.attested(LIAR, &batches.repeat(2));
    pool.attested(PEER, &batches[..1]);

    assert!(pool.gather(START, &vouched, &peers).is_some() && pool.gather(START, &doubted, &peers).is_none());
    assert_eq!(unchecked(&mut pool, START), []);
    let overdue = pool.deadline();
    assert_eq!(unchecked(&mut pool, overdue), [batches[1]]);

    assert!(pool.checked(overdue, batches[1], true, &mut peers.health));
    assert_eq!(peers.health.suspects(overdue), NodeSet::only(PEER));
}

#[test]
fn coordinates_are_held_only_from_the_author_for_each_of_its_calls_and_until_they_are_of_no_use() {
    let held = |from, count: usize, then: fn(&mut Pool, BatchId)| {
        let (mut pool, _) = node();
        let batch = spread(&mut pool, PEER, 0..1, 2)[0];
        pool.add_coordinates(from, batch, vec![[[1; 32]; 3]; count]);
        then(&mut pool, batch);
        pool.take_coordinates(batch).len()
    };

    assert_eq!(
        [(PEER, 2), (PEER, 3), (LIAR, 2)].map(|(from, count)| held(from, count, |_, _| {})),
        [2, 0, 0]
    );
    assert_eq!(held(PEER, 2, |pool, batch| pool.executed(&block_of(&[batch]))), 0);
    let too_late = |pool: &mut Pool, batch| {
        pool.attested(MAKER, &[batch]);
        pool.add_coordinates(PEER, batch, vec![[[1; 32]; 3]; 2]);
    };
    assert_eq!(held(PEER, 0, too_late), 0);
}

#[test]
fn the_wait_for_attestations_shrinks_when_a_slow_spell_ends() {
    let (mut pool, peers) = node();
    let batches = spread(&mut pool, LIAR, 0..1, 1);
    pool.set_slack(Duration::from_secs(4), &peers);
    assert!(pool.gather(START, &block_of(&batches), &peers).is_none());
    assert!(pool.deadline() > START + Duration::from_secs(4));

    pool.set_slack(Duration::ZERO, &peers);

    assert_eq!(unchecked(&mut pool, START + Duration::from_millis(100)), batches);
}

#[test]
fn while_cpu_is_short_checkers_get_twice_the_time_that_this_nodes_own_check_took() {
    let (mut pool, mut peers) = node();
    pool.set_slack(Duration::from_millis(1), &peers);
    let batches = [0, 1].map(|salt| {
        let batch = signed(LIAR, salt, &vec![call(1, 1, 0, 8); 1_000]);
        pool.add(START, LIAR, batch.clone());
        batch.id()
    });
    assert!(pool.gather(START, &block_of(&batches[..1]), &peers).is_none());
    let began = pool.deadline();
    assert_eq!(unchecked(&mut pool, began), batches[..1]);
    let ended = began + SECOND / 4;
    pool.checked(ended, batches[0], true, &mut peers.health);

    assert!(pool.gather(ended, &block_of(&batches[1..]), &Peers::default()).is_none());

    assert_eq!(unchecked(&mut pool, ended + SECOND / 2), []);
    assert_eq!(unchecked(&mut pool, ended + SECOND * 6 / 10), batches[1..]);
}

/// Bug 340.
#[test]
fn a_node_does_not_take_over_the_checks_when_all_its_peers_seem_to_have_failed() {
    let (mut pool, mut peers) = node();
    let batches = spread(&mut pool, LIAR, 0..1, 1);
    [LIAR, PEER, MAKER].into_iter().for_each(|peer| peers.health.failed(START, peer));

    pool.validate(START, &block_of(&batches), &peers);

    assert_eq!(unchecked(&mut pool, START), []);
}

#[test]
fn a_node_checks_all_of_a_block_when_it_is_on_duty_and_otherwise_none() {
    let checked = |height: u64| {
        let (mut pool, peers) = node();
        let batches = [LIAR, PEER].map(|author| spread(&mut pool, author, 0..1, 1)[0]);
        pool.validate(START, &Block { height: Height(height), ..block_of(&batches) }, &peers);
        unchecked(&mut pool, START).len()
    };

    assert_eq!([0, 1, 2, 3, 4].map(checked), [2, 0, 0, 0, 2]);
}

#[test]
fn a_forged_batch_is_left_out_of_execution_whether_it_was_sent_fetched_or_logged() {
    let (mut pool, mut peers) = node();
    let [good, sent, fetched, logged] = [0, 1, 2, 3].map(batch_of);
    let block = block_of(&[&good, &sent, &fetched, &logged].map(|batch| batch.id()));
    pool.add_own(START, good.clone());
    pool.add(START, LIAR, sent);
    pool.restore(START, block.height, logged);
    assert!(pool.gather(START, &block, &peers).is_none());
    pool.served(START, PEER, vec![fetched], &peers);
    assert!(pool.gather(START, &block, &peers).is_none());

    for forged in unchecked(&mut pool, START + SECOND) {
        pool.checked(START, forged, false, &mut peers.health);
    }

    assert_eq!(pool.gather(START, &block, &peers), Some(vec![good]));
}

#[test]
fn a_forgers_batches_are_not_named_for_a_while() {
    let (mut pool, mut peers) = node();
    let batches = spread(&mut pool, LIAR, 0..2, 1);

    pool.checked(START, batches[0], false, &mut peers.health);

    assert_eq!(pool.pick(START, &[], BLOCK_BYTES_MAX), []);
    assert_eq!(pool.pick(START + 10 * SECOND, &[], BLOCK_BYTES_MAX), [batches[1]]);
}

#[test]
fn a_batch_of_many_parcels_or_draws_is_refused_before_any_is_checked() {
    let signature = tess_crypto::threshold::Signature([0; 48]);
    let header = decode(&[0; 82]).unwrap();
    let endorsement =
        Endorsement { epoch: Epoch::FIRST, header, signers: NodeSet::EMPTY, signatures: Vec::new() };
    let parcel = CertifiedSlice { endorsement, witness: Default::default() };
    let is_read = |parcels, draws| {
        let draws = vec![Draw { height: Height(1), block: Default::default(), signature }; draws];
        decode::<Batch>(&encode(&Batch::seal(0, &[], &vec![parcel.clone(); parcels], &draws))).is_ok()
    };

    assert_eq!([is_read(256, 1), is_read(257, 1), is_read(256, 2)], [true, false, false]);
}

#[test]
fn a_finalized_batch_is_not_asked_of_peers_that_have_failed() {
    let (mut pool, mut peers) = node();
    let missing = [0, 1, 2, 3].map(|salt| batch_of(salt).id());
    [LIAR, MAKER].into_iter().for_each(|peer| peers.health.failed(START, peer));

    assert!(pool.gather(START, &block_of(&missing), &peers).is_none());

    let asked =
        pool.fetches(START, &mut peers).into_iter().map(|(peer, ids)| (peer, BTreeSet::from_iter(ids)));
    assert_eq!(Vec::from_iter(asked), [(PEER, BTreeSet::from(missing))]);
}

#[test]
fn a_liar_that_names_a_batch_first_does_not_delay_asking_an_honest_maker_for_it() {
    let (mut pool, mut peers) = node();
    let block = block_of(&[BatchId::default()]);
    let liars_block = Block { maker: LIAR, ..block.clone() };
    pool.check(START, &liars_block, NodeSet::only(LIAR));
    pool.fetches(START, &mut peers);

    pool.check(START, &block, NodeSet::only(MAKER));
    pool.check(START, &liars_block, NodeSet::only(LIAR));

    assert_eq!(Vec::from_iter(pool.fetches(START, &mut peers).into_keys()), [MAKER]);
}

#[test]
fn the_stream_batch_of_a_block_that_lost_does_not_hold_up_its_makers_calls() {
    let (mut pool, _) = node();
    let draw = Draw {
        height: Height(1),
        block: Default::default(),
        signature: tess_crypto::threshold::Signature([0; 48]),
    };
    let calls = batch_of(0);

    pool.add_own(START, Arc::new(Batch::seal(1, &[], &[], &[draw])));
    pool.add_own(START, calls.clone());

    assert_eq!(pool.own_backlog(), calls.size());
}

#[test]
fn a_batch_of_another_epoch_is_dropped_spoils_a_block_and_cannot_be_relabelled() {
    let ((mut pool, peers), (network, keys)) = (node(), dealt());
    let batch = Arc::new(Batch::clone(&batch_of(0)).signed_with(Epoch(3), LIAR, &keys[1].link));
    let block = block_of(&[batch.id()]);

    pool.add(START, LIAR, batch.clone());
    assert_eq!(pool.check(START, &block, NodeSet::EMPTY), Availability::Pending);
    pool.served(START, MAKER, vec![batch.clone()], &peers);
    assert_eq!(pool.check(START, &block, NodeSet::EMPTY), Availability::Invalid);

    // The signature ends a batch.
    let (genuine, other) = (encode(&signed(LIAR, 0, batch.calls())), encode(&batch));
    let relabelled: Batch =
        decode(&[&genuine[..genuine.len() - 64], &other[other.len() - 64..]].concat()).unwrap();
    assert_eq!((relabelled.epoch(), relabelled.author()), (Epoch::FIRST, Some(LIAR)));
    assert_eq!([&relabelled, &*batch].map(|it| it.proven_author(&network.subnets[0])), [None; 2]);
}

#[test]
fn a_finalized_block_goes_unchecked_only_if_more_than_f_peers_left_nothing_out_of_it() {
    let is_gathered = |claims: &[(NodeIndex, u64, u64)]| {
        let (mut pool, peers) = node();
        let block = block_of(&spread(&mut pool, LIAR, 0..1, 1));
        claims.iter().for_each(|&(peer, first, last)| pool.executed_by(peer, Height(first)..=Height(last)));
        pool.gather(START, &block, &peers).is_some()
    };

    assert!(is_gathered(&[(LIAR, 0, 9), (PEER, 2, 2)]));
    assert!(!is_gathered(&[(LIAR, 0, 9), (LIAR, 1, 9)]));
    assert!(!is_gathered(&[(LIAR, 0, 9), (PEER, 3, 9), (MAKER, 0, 1)]));
}

//! What lying authors, makers and servers can and cannot do to node 0's pool.

use std::sync::Arc;
use std::time::Duration;

use tess_crypto::PublicKey;
use tess_ingress::{Availability, Pool};
use tess_protocol::limits::{BLOCK_BYTES_MAX, BLOCK_CALLS_MAX};
use tess_protocol::manager::Width;
use tess_protocol::{
    Addresses, Batch, BatchId, Block, Draw, Height, Network, NodeIndex, NodeSet, decode, encode,
};

use crate::pool::{LIAR, MAKER, ME, PEER, SECOND, acknowledged, block_of, node, signed, spread, unchecked};
use crate::{START, call};

const MILLISECOND: Duration = Duration::from_millis(1);

/// Makes and finalizes a block.
fn make(pool: &mut Pool, height: u64) -> Vec<Arc<Batch>> {
    let block = Block { height: Height(height), ..block_of(&pool.pick(START, &[], BLOCK_BYTES_MAX)) };
    pool.finalized(START, &block);
    block.payload.batches.iter().map(|id| pool.get(*id).unwrap().clone()).collect()
}

fn offer(pool: &mut Pool, author: NodeIndex, batch: Arc<Batch>) -> BatchId {
    pool.add(START, author, batch.clone());
    pool.acknowledged(if author == MAKER { PEER } else { MAKER }, &[batch.id()]);
    batch.id()
}

#[test]
fn a_lone_author_gets_a_quarter_of_the_places_the_calls_and_the_bytes() {
    // The calls in each batch, the size of each call, and how many such batches make a quarter of a block.
    for (calls, bytes, quarter) in [(1, 0, 64.0), (2_000, 0, 0.75), (13, 16_000, 2.5)] {
        let (mut pool, calls) = (node().0, vec![call(1, 1, 0, bytes); calls]);
        (0..(4.0 * quarter) as u64).for_each(|salt| _ = offer(&mut pool, LIAR, signed(LIAR, salt, &calls)));

        let named: usize = (1..=3).map(|height| make(&mut pool, height).len()).sum();

        assert!((named as f64 - 3.0 * quarter).abs() <= 1.0, "{named} batches of {} calls", calls.len());
    }
}

#[test]
fn one_author_of_thirteen_gets_as_much_as_two_three_or_four_together() {
    let (network, identities) = Network::deal([0; 32], PublicKey([0; 32]), 1, 13, |_| Addresses::default());
    let calls = vec![call(1, 1, 0, 0); 50];
    for authors in 1..=4 {
        let mut pool = Pool::new(ME, &network.subnets[0], 0);
        for (author, salt) in (1..=authors).flat_map(|author| (0..50).map(move |salt| (author, salt))) {
            let batch = Arc::new(Batch::seal(salt, &calls, &[], &[]).signed_by(&identities[author]));
            pool.add(START, NodeIndex(author as u8), batch.clone());
            (1..13).for_each(|peer| pool.acknowledged(NodeIndex(peer), &[batch.id()]));
        }

        // Four thirteenths of 6,000 calls are 37 batches, and each author may overdraw by one.
        let named = make(&mut pool, 1).len();
        assert!((37..=40).contains(&named), "{named} batches of {authors} authors");
    }
}

#[test]
fn two_busy_authors_of_four_may_fill_a_block() {
    let (mut pool, _) = node();
    [LIAR, PEER].into_iter().for_each(|author| _ = acknowledged(&mut pool, author, 0..10, 12));

    assert_eq!(make(&mut pool, 1).len(), 10);
}

#[test]
fn the_largest_batch_is_named_within_a_block_for_each_other_author() {
    let (mut pool, _) = node();
    let large = |author, salt| signed(author, salt, &vec![call(1, 1, 0, 16_000); 60]);
    for salt in 0..6 {
        [LIAR, MAKER, ME].into_iter().for_each(|author| _ = offer(&mut pool, author, large(author, salt)));
    }
    pool.add(START + MILLISECOND, PEER, large(PEER, 0));
    pool.acknowledged(MAKER, &[large(PEER, 0).id()]);

    assert!((1..=3).flat_map(|height| make(&mut pool, height)).any(|batch| batch.author() == Some(PEER)));
}

/// Bug 1101.
#[test]
fn large_batches_that_voters_lack_are_not_named_in_two_blocks_running() {
    let (network, identities) = Network::deal([0; 32], PublicKey([0; 32]), 1, 13, |_| Addresses::default());
    let calls = vec![call(1, 1, 0, 16_000); 60];
    for (holders, voters, expected) in [(9, 13, [1, 0, 1, 0]), (13, 13, [1; 4]), (9, 9, [1; 4])] {
        let mut pool = Pool::new(ME, &network.subnets[0], 0);
        pool.set_silent((voters..13).map(NodeIndex).collect());
        for author in &identities[1..=4] {
            let batch = Arc::new(Batch::seal(author.node.index.0.into(), &calls, &[], &[]).signed_by(author));
            pool.add(START, author.node.index, batch.clone());
            (1..holders).for_each(|peer| pool.acknowledged(NodeIndex(peer), &[batch.id()]));
        }

        let named = [1, 2, 3, 4].map(|height| make(&mut pool, height).len());

        assert_eq!(named, expected, "{holders} of {voters} voters hold them");
    }
}

#[test]
fn a_liar_cannot_take_an_honest_batch_into_its_own_queue_by_relaying_it_first() {
    let (mut pool, _) = node();
    let honest = signed(PEER, 0, &[call(2, 1, 0, 0)]);
    pool.add(START, LIAR, honest.clone());
    pool.add(START, PEER, honest.clone());

    spread(&mut pool, LIAR, 0..100, 16);

    assert!(make(&mut pool, 1).contains(&honest));
}

#[test]
fn an_author_cannot_take_back_a_batch_that_has_been_acknowledged() {
    let (mut pool, _) = node();
    let shown = acknowledged(&mut pool, LIAR, 0..1, 16)[0];

    spread(&mut pool, LIAR, 1..100, 16);

    assert!(pool.get(shown).is_some());
}

#[test]
fn the_stream_batches_of_blocks_that_lost_do_not_fill_their_makers_queue() {
    let (mut pool, _) = node();
    let draw = Draw {
        height: Height(1),
        block: Default::default(),
        signature: tess_crypto::threshold::Signature([0; 48]),
    };
    (0..300).for_each(|salt| pool.add(START, PEER, Arc::new(Batch::seal(salt, &[], &[], &[draw]))));

    let calls = spread(&mut pool, PEER, 0..1, 1);

    assert_eq!(pool.pick(START, &[], BLOCK_BYTES_MAX), calls);
}

#[test]
fn a_maker_names_no_batch_whose_author_is_not_proven() {
    let (mut pool, _) = node();
    let mut bytes = encode(&signed(LIAR, 0, &[call(1, 1, 0, 0)]));
    *bytes.iter_mut().nth_back(20).unwrap() ^= 1;
    pool.add(START, LIAR, decode(&bytes).unwrap());
    pool.add(START, PEER, Arc::new(Batch::seal(0, &[call(1, 1, 0, 0)], &[], &[])));

    assert_eq!(make(&mut pool, 1), []);
}

#[test]
fn a_forgery_that_was_only_served_on_request_convicts_its_author_or_else_the_maker() {
    let (mut pool, peers) = node();
    let forgeries =
        [signed(LIAR, 0, &[call(1, 1, 0, 0)]), Arc::new(Batch::seal(0, &[call(1, 1, 0, 0)], &[], &[]))];
    let block = block_of(&forgeries.each_ref().map(|batch| batch.id()));
    pool.check(START, &block, NodeSet::only(MAKER));
    pool.served(START, MAKER, forgeries.to_vec(), &peers);

    pool.validate(START, &block, &peers);

    assert_eq!(forgeries.map(|batch| pool.forger(batch.id())), [Some(LIAR), Some(MAKER)]);
}

#[test]
fn batches_that_only_a_liars_blocks_name_are_held_for_two_rounds() {
    let (mut pool, peers) = node();
    for height in 1..20 {
        let batch = |salt| signed(LIAR, 8 * height + salt, &vec![call(1, 1, 0, 16_000); 16]);
        let batches = Vec::from_iter((0..8).map(batch));
        let named = Vec::from_iter(batches.iter().map(|batch| batch.id()).chain([BatchId::default()]));
        pool.check(
            START,
            &Block { height: Height(height), maker: LIAR, ..block_of(&named) },
            NodeSet::only(LIAR),
        );
        pool.served(START, LIAR, batches, &peers);
    }

    assert!((6 << 20..=(6 << 20) + 2 * BLOCK_BYTES_MAX).contains(&pool.bytes()));
}

/// Consensus never again checks a block whose maker has equivocated, and a round without a quorum can last any time.
#[test]
fn a_block_that_is_not_checked_again_cannot_fill_the_pool() {
    let calls = vec![call(1, 1, 0, 16_000); 60];
    let batches = Vec::from_iter((0..50).map(|salt| signed(MAKER, salt, &calls)));
    let block = block_of(&Vec::from_iter(batches.iter().map(|batch| batch.id())));
    let ((mut served, peers), (mut sent, _)) = (node(), node());
    for pool in [&mut served, &mut sent] {
        pool.check(START, &block, NodeSet::EMPTY);
    }

    for batch in batches {
        served.served(START, LIAR, vec![batch.clone()], &peers);
        sent.add(START, MAKER, batch);
    }

    assert!(served.bytes() <= BLOCK_BYTES_MAX, "{} bytes", served.bytes());
    assert!(sent.bytes() <= 3 * BLOCK_BYTES_MAX, "{} bytes, for a queue of three blocks", sent.bytes());
}

#[test]
fn no_call_is_checked_before_a_vote() {
    let (mut pool, _) = node();
    let draw = Draw {
        height: Height(1),
        block: Default::default(),
        signature: tess_crypto::threshold::Signature([0; 48]),
    };
    let mixed = offer(&mut pool, LIAR, Arc::new(Batch::seal(0, &[call(1, 1, 0, 0)], &[], &[draw])));

    assert_eq!(pool.check(START, &block_of(&[mixed]), NodeSet::EMPTY), Availability::Invalid);
    assert_eq!(unchecked(&mut pool, START), []);
}

#[test]
fn the_verifier_gets_one_block_at_a_time_the_finalized_first_and_none_that_has_lost() {
    let (mut pool, mut peers) = node();
    let [later, rival, finalized] = [(0, 8), (1, 4), (2, 4)].map(|(salt, height)| {
        let batch = offer(&mut pool, LIAR, signed(LIAR, salt, &vec![call(1, 1, 0, 0); BLOCK_CALLS_MAX]));
        Block { height: Height(height), ..block_of(&[batch]) }
    });
    [&later, &rival, &finalized].into_iter().for_each(|block| pool.validate(START, block, &peers));
    pool.finalized(START, &finalized);

    for block in [finalized, later] {
        assert_eq!(unchecked(&mut pool, START), block.payload.batches);
        assert_eq!(unchecked(&mut pool, START), []);
        pool.checked(START, block.payload.batches[0], true, &mut peers.health);
    }
    assert_eq!(unchecked(&mut pool, START), []);
}

#[test]
fn a_fetch_is_repeated_only_when_nothing_arrives_and_then_split_between_the_peers() {
    let (mut pool, mut peers) = node();
    let batches: Vec<_> = (0..4).map(|salt| signed(LIAR, salt, &vec![call(1, 1, 0, 16_000); 31])).collect();
    let block = block_of(&Vec::from_iter(batches.iter().map(|batch| batch.id())));
    pool.check(START, &block, [LIAR, PEER, MAKER].into_iter().collect());
    pool.fetches(START, &mut peers);
    let mut now = pool.deadline() - MILLISECOND;

    for batch in &batches[..2] {
        pool.served(now, MAKER, vec![batch.clone()], &peers);
        now = now + 60 * MILLISECOND;
        assert!(pool.fetches(now, &mut peers).is_empty());
    }

    let retries = pool.fetches(now + SECOND, &mut peers).into_iter().map(|(peer, asked)| (peer, asked.len()));
    assert_eq!(Vec::from_iter(retries), [(LIAR, 1), (PEER, 1)]);
}

#[test]
fn a_peer_that_lacks_a_batch_costs_no_timeout_and_is_no_suspect() {
    let (mut pool, mut peers) = node();
    let missing = [BatchId::default()];
    pool.gather(START, &block_of(&missing), &peers);

    let mut asked = NodeSet::EMPTY;
    while let Some((peer, _)) = pool.fetches(START, &mut peers).pop_first() {
        assert!(asked.insert(peer));
        pool.declined(START, peer, &node().0.serve(&missing).1);
    }

    assert_eq!((asked.len(), peers.health.suspects(START)), (3, NodeSet::EMPTY));
}

#[test]
fn blocks_are_larger_only_in_the_widest_subnets_and_while_calls_that_run_fill_them() {
    let (mut pool, calls) = (node().0, vec![call(1, 1, 0, 50); 1_000]);
    let mut batches = Vec::new();
    for author in [LIAR, PEER, MAKER] {
        batches.extend((0..5).map(|salt| offer(&mut pool, author, signed(author, salt, &calls))));
    }
    let mut executed = Height(1);
    // After so many more blocks: how many thousand calls this node puts in a block, and how many it votes for.
    let mut limits_after = |blocks, cores, outcomes| {
        for _ in 0..blocks {
            executed = executed.next();
            pool.set_width(Width { cores });
            pool.note_outcomes(executed, outcomes);
        }
        let accepted = (1..=batches.len()).rfind(|count| {
            let block = Block { height: executed.plus(4), ..block_of(&batches[..*count]) };
            pool.check(START, &block, NodeSet::EMPTY) == Availability::Held
        });
        (pool.pick(START, &[], BLOCK_BYTES_MAX).len(), accepted.unwrap())
    };

    assert_eq!(limits_after(20, 4, 9_600), (9, 9));
    assert_eq!(limits_after(20, 8, 4_000), (9, 9));
    assert_eq!(limits_after(1, 8, 9_600), (9, 14));
    assert_eq!(limits_after(8, 8, 9_600), (14, 14));
    assert_eq!(limits_after(33, 8, 0), (9, 14));
    assert_eq!(limits_after(32, 8, 0), (9, 9));
}

#[test]
fn a_node_that_has_seen_no_crowd_still_fetches_a_large_block_that_is_final() {
    let (mut pool, peers) = node();
    let batches = Vec::from_iter((0..18).map(|salt| signed(PEER, salt, &vec![call(2, 1, 0, 16_000); 10])));
    let block = block_of(&Vec::from_iter(batches.iter().map(|batch| batch.id())));
    assert!(!pool.fetch_finalized(START, &block, Height::GENESIS));

    pool.served(START, PEER, batches, &peers);

    assert!(pool.bytes() > BLOCK_BYTES_MAX && pool.fetch_finalized(START, &block, Height::GENESIS));
}

#[test]
fn a_restarted_node_fetches_a_large_block_and_votes_for_it_once_an_honest_peer_has() {
    let (mut pool, peers) = node();
    pool.set_width(Width { cores: 8 });
    let batches = Vec::from_iter((0..18).map(|salt| signed(PEER, salt, &vec![call(2, 1, 0, 16_000); 10])));
    let block = block_of(&Vec::from_iter(batches.iter().map(|batch| batch.id())));
    assert_eq!(pool.check(START, &block, NodeSet::EMPTY), Availability::Pending);

    pool.served(START, MAKER, batches, &peers);

    assert_eq!(pool.check(START, &block, NodeSet::only(MAKER)), Availability::Pending);
    assert_eq!(pool.check(START, &block, [MAKER, PEER].into_iter().collect()), Availability::Held);
}

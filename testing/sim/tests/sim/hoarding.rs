//! Rules `batches.held` and `making.depth`: what a node keeps of blocks that had its vote and lost, while nothing is finalized.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tess_consensus::{Ballot, Message, Proposal, Step, UNFINALIZED_PAYLOADS_MAX};
use tess_protocol::limits::{BLOCK_BYTES_MAX, BLOCK_GAS_MAX};
use tess_protocol::{Batch, BatchId, Block, BlockHash, CellId, Epoch, Payload};
use tess_replica::PeerMessage;
use tess_sim::{Setup, Sim};

use crate::stories::SECOND;

const LIARS: usize = 4;
const VICTIMS: [usize; 7] = [4, 5, 6, 7, 8, 9, 10];
/// With only one down, a liar's own signature would complete the quorum for its block, and `making.depth` would hold.
const DOWN: [usize; 2] = [11, 12];

#[derive(Default)]
struct Overheard {
    blocks: BTreeMap<BlockHash, Block>,
    ballots: Vec<Ballot>,
    fetches: Vec<(usize, usize, Vec<BatchId>)>,
}

/// Four liars vote only for empty blocks, and never to finalize. When one is the first maker, it makes a full block.
/// Returns the most that one honest node held of batches, in bytes. That node may restart every few minutes.
fn most_held(are_two_down: bool, minutes: u32, restarts: bool) -> u64 {
    let mut sim = Sim::new(Setup { real_signatures: false, ..Setup::default() });
    let manager = CellId { number: 0, ..sim.install_probe(0, 1) };
    let keys: Vec<_> = (0..LIARS).map(|liar| sim.take_over(liar)).collect();
    let stranger = sim.new_client();
    let calls =
        [0; 2].map(|_| sim.sign(&stranger, manager, "deploy", &vec![0; (BLOCK_BYTES_MAX >> 2) - 1024]));

    let heard = Rc::new(RefCell::new(Overheard::default()));
    let overheard = heard.clone();
    sim.meddle(move |sending| {
        let (mut heard, from) = (overheard.borrow_mut(), sending.from);
        match &sending.message {
            PeerMessage::Consensus(_, Message::Proposal(Proposal { block, .. })) => {
                heard.blocks.insert(block.hash(), block.clone());
            }
            PeerMessage::Consensus(_, Message::Vote(vote)) if vote.ballot.step == Step::Notarize => {
                heard.ballots.push(vote.ballot)
            }
            PeerMessage::FetchBatches(ids) if VICTIMS.contains(&from) => {
                let liars = sending.to.iter().map(|it| usize::from(it.0)).filter(|it| *it < LIARS);
                heard.fetches.extend(liars.map(|liar| (liar, from, ids.clone())));
            }
            _ => {}
        }
    });
    sim.run_for(5 * SECOND);
    // The story speaks for the liars from here on.
    sim.kill((0..LIARS).chain(DOWN.into_iter().filter(|_| are_two_down)));
    heard.borrow_mut().ballots.clear();

    let (mut batches, mut voted, mut most) = (BTreeMap::new(), BTreeSet::new(), 0);
    let mut parent: Option<Block> = None;
    for minute in 1..=minutes {
        let end = sim.now() + 60 * SECOND;
        while sim.now() < end {
            sim.run_for(Duration::from_millis(10));
            let mut heard = heard.borrow_mut();
            let round = parent.as_ref().and_then(|_| sim.status(VICTIMS[0]).unwrap().rounds.pop());
            if let Some(round) = round.filter(|round| !round.ranking.is_empty())
                && let Some(parent) = parent.take_if(|parent| parent.height < round.height)
                && let Some(maker) = round.ranking.into_iter().find(|it| !DOWN.contains(&it.0.into()))
                && let Some(key) = keys.get(usize::from(maker.0))
            {
                let salt = 2 * parent.height.0;
                let full = [salt, salt + 1].map(|salt| Arc::new(Batch::seal(salt, &calls, &[], &[])));
                let payload =
                    Payload { batches: full.iter().map(|it| it.id()).collect(), gas: BLOCK_GAS_MAX };
                let mut block = Block { maker, time: sim.now(), payload, ..parent.skip_block() };
                block.opinions.retain(|it| it.maker != maker && parent.height.above(it.height) < 4 * 13);
                batches = full.into_iter().map(|batch| (batch.id(), batch)).collect();
                let proposal =
                    PeerMessage::Consensus(Epoch::FIRST, Message::Proposal(Proposal::sign(block, key)));
                VICTIMS.iter().for_each(|victim| sim.inject(maker.0.into(), *victim, &proposal));
            }
            for (liar, victim, ids) in std::mem::take(&mut heard.fetches) {
                for batch in ids.iter().filter_map(|id| batches.get(id)) {
                    sim.inject(liar, victim, &PeerMessage::Batches(vec![batch.clone()]));
                }
            }
            for ballot in
                std::mem::take(&mut heard.ballots).into_iter().filter(|ballot| voted.insert(*ballot))
            {
                heard.blocks.retain(|_, block| ballot.height.above(block.height) < 3);
                let known = heard.blocks.values().flat_map(|block| [block.clone(), block.skip_block()]);
                let Some(block) = Vec::from_iter(known).into_iter().find(|it| it.hash() == ballot.block)
                else {
                    continue;
                };
                if block.payload.is_empty() {
                    for (liar, key) in keys.iter().enumerate() {
                        let vote = PeerMessage::Consensus(Epoch::FIRST, Message::Vote(ballot.sign(key)));
                        (LIARS..13).for_each(|to| sim.inject(liar, to, &vote));
                    }
                }
                if block.payload.is_empty() || !are_two_down {
                    heard.blocks.insert(ballot.block, block.clone());
                    parent = Some(block);
                }
            }
        }
        let (status, held) =
            (sim.status(VICTIMS[0]).unwrap(), sim.metric(VICTIMS[0], "tess_batches_held_bytes"));
        most = most.max(held);
        if restarts && minute.is_multiple_of(3) {
            sim.kill([VICTIMS[0]]);
            sim.start([VICTIMS[0]]);
            (0..LIARS).for_each(|liar| sim.report_first_round(liar, VICTIMS[0]));
        }
        if minute.is_multiple_of(5) || minute == minutes {
            let (notarized, finalized, disk) =
                (status.notarized, status.finalized, sim.disk_bytes(VICTIMS[0]));
            println!(
                "minute {minute}: notarized {notarized}, finalized {finalized}, {} MiB held, {} MiB on disk",
                held >> 20,
                disk >> 20
            );
        }
    }

    sim.kill([VICTIMS[0]]);
    sim.start([VICTIMS[0]]);
    println!("after a restart: {} MiB held", sim.metric(VICTIMS[0], "tess_batches_held_bytes") >> 20);
    most
}

/// Four times what `making.depth` lets a chain carry.
const HELD_MAX: u64 = 4 * (UNFINALIZED_PAYLOADS_MAX * BLOCK_BYTES_MAX) as u64;

#[test]
fn control_lost_blocks_are_let_go_while_the_subnet_certifies() {
    assert!(most_held(false, 2, false) < HELD_MAX);
}

#[test]
fn lost_blocks_are_not_hoarded_while_nothing_is_finalized() {
    let most = most_held(true, 20, false);
    assert!(most < HELD_MAX, "{} MiB are held", most >> 20);
}

#[test]
fn lost_blocks_are_not_hoarded_by_a_node_that_keeps_restarting() {
    let most = most_held(true, 20, true);
    assert!(most < HELD_MAX, "{} MiB are held", most >> 20);
}

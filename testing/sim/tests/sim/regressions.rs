//! What seeds have found, told so that it does not depend on the mix of faults. See `journal/simulator.md`.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tess_client::{Error, Receipt};
use tess_consensus::{Ballot, Message, Step};
use tess_crypto::Hash;
use tess_protocol::api::Phase;
use tess_protocol::{BlockHash, CellId, Epoch, Height, NodeIndex, NodeSet, decode, encode};
use tess_replica::{PeerMessage, TestLimits};
use tess_sim::{Lie, LinkModel, Setup, Sim, Ticket, WorkerKind};

use crate::stories::{SECOND, add, add_at, comes_back, metric};

fn subnet_of(nodes: u8) -> Sim {
    seeded_subnet_of(nodes, 0)
}

fn seeded_subnet_of(nodes: u8, seed: u64) -> Sim {
    let test_limits = TestLimits { log_segment_bytes: Some(2 << 10), ..TestLimits::default() };
    Sim::new(Setup { seed, nodes, test_limits, real_signatures: false, ..Setup::default() })
}

fn finalizes_in_time(sim: &mut Sim, node: usize) {
    let begun = sim.status(node).unwrap().notarized;
    let has_finalized = |sim: &Sim| sim.status(node).unwrap().finalized > begun;
    assert!(sim.run_until(5 * SECOND, has_finalized), "{}", sim.describe());
}

fn tell_everyone(sim: &mut Sim, liar: usize, nodes: usize, ballot: Ballot) {
    let vote = PeerMessage::Consensus(Epoch::FIRST, Message::Vote(ballot.sign(&sim.take_over(liar))));
    (0..nodes).for_each(|node| sim.inject(liar, node, &vote));
}

#[test]
fn a_replica_that_miscomputes_is_put_right_though_no_certificate_can_be_made_without_it() {
    let mut sim = subnet_of(4);
    let cell = sim.install_probe(0, 1);
    sim.kill([3]);

    sim.miscompute([0]);

    assert_eq!(add(&mut sim, cell, 5), 5);
    assert_eq!(metric(&sim, 0, "tess_states_distrusted_total"), 1);
}

#[test]
fn a_replica_that_miscomputes_before_anything_was_certified_is_put_right() {
    let mut sim = subnet_of(4);
    sim.kill([3]);

    sim.miscompute([0]);

    let cell = sim.install_probe(0, 1);
    assert_eq!(add(&mut sim, cell, 5), 5);
}

#[test]
fn a_snapshot_older_than_the_checkpoint_is_joined_to_the_chain() {
    let mut sim = subnet_of(4);
    let cell = sim.install_probe(0, 1);
    while metric(&sim, 1, "tess_checkpoint_height") == 0 {
        add(&mut sim, cell, 0);
    }
    sim.kill([3]);

    sim.miscompute([1]);

    assert_eq!(add(&mut sim, cell, 5), 5);
}

#[test]
fn a_power_cut_between_a_snapshot_and_its_checkpoint_forgets_no_round() {
    let mut sim = subnet_of(4);
    sim.run_for(60 * SECOND);
    sim.slow([0], WorkerKind::Checkpoint, 60 * SECOND);
    sim.wipe([0]);
    let has_adopted = |sim: &Sim| metric(sim, 0, "tess_snapshots_fetched_total") == 1;
    assert!(sim.run_until(10 * SECOND, has_adopted), "{}", sim.describe());
    sim.run_for(10 * SECOND);
    assert_eq!(metric(&sim, 0, "tess_checkpoint_height"), 0);
    let before = sim.status(0).unwrap().notarized;

    sim.power_off([0]);
    sim.start([0]);

    assert!(sim.status(0).unwrap().notarized >= before.minus(1) && before > Height(40));
}

/// Leaves 150 calls of one client waiting, with two nodes of four down.
fn long_line(sim: &mut Sim) -> (CellId, Vec<Ticket<Receipt>>) {
    let (cell, client) = (sim.install_probe(0, 1), sim.new_client());
    sim.kill(0..2);
    sim.run_for(6 * SECOND);
    // Far more bytes than may wait in the state for an earlier nonce.
    let script = vec![probe::Op::Reply(vec![0; 8_000]), probe::Op::Add(1)];
    let calls = (0..150).map(|_| sim.begin_call(&client, cell, "run", &script)).collect();
    sim.run_for(20 * SECOND);
    (cell, calls)
}

#[test]
fn a_long_line_of_calls_moves_at_once_after_an_outage() {
    let mut sim = subnet_of(4);
    let (cell, calls) = long_line(&mut sim);

    sim.start(0..2);

    assert!(sim.run_until(15 * SECOND, |_| calls.iter().all(|call| call.answer().is_some())));
    assert_eq!(sim.read(cell, b"count"), Some(150u64));
}

#[test]
fn a_long_line_of_calls_moves_after_an_outage_though_the_favourite_replica_is_still_cut_off() {
    for cut_off in 0..4 {
        let mut sim = subnet_of(4);
        let (_, calls) = long_line(&mut sim);
        sim.partition([cut_off]);

        sim.start(0..2);

        assert!(sim.run_until(15 * SECOND, |_| calls.iter().all(|call| call.answer().is_some())));
    }
}

#[test]
fn streams_flow_after_every_node_has_had_its_turn_at_lying() {
    let mut sim = Sim::new(Setup { subnets: 2, nodes: 4, real_signatures: false, ..Setup::default() });
    let (here, there, client) = (sim.install_probe(0, 1), sim.install_probe(1, 1), sim.new_client());

    for liar in (0..4).cycle().take(16) {
        sim.lie([liar], Lie::Corrupt);
        for _ in 0..50 {
            sim.begin_call(&client, here, "run", &add_at(there));
            sim.run_for(SECOND / 10);
        }
        sim.heal([liar]);
        sim.run_for(2 * SECOND);
    }

    assert_eq!(sim.call::<u64>(here, "run", &add_at(there)), 801);
}

#[test]
fn a_draw_is_made_once_those_who_spoiled_it_are_repaired() {
    let mut sim = subnet_of(7);
    let cell = sim.install_probe(0, 1);
    sim.kill(5..7);
    sim.lie(0..2, Lie::Corrupt);
    let client = sim.new_client();
    sim.begin_call(&client, cell, "run", &vec![probe::Op::Random(7)]);
    sim.run_for(3 * SECOND);

    sim.heal(0..2);
    sim.run_for(5 * SECOND);

    assert_eq!(sim.read(cell, b"record_count"), Some(1u64));
}

#[test]
fn a_repaired_liar_makes_up_the_quorum_though_it_has_made_a_false_promise() {
    let mut sim = subnet_of(4);
    sim.run_for(2 * SECOND);
    sim.kill(2..4);
    sim.run_for(2 * SECOND);
    let round = sim.status(1).unwrap().notarized.plus(2);
    tell_everyone(&mut sim, 0, 4, Ballot::finalize(round, BlockHash::default()));
    sim.run_for(SECOND);
    sim.kill([0]);

    sim.start([0, 2]);

    finalizes_in_time(&mut sim, 1);
}

/// Seed 200543 of fa2037f. The repaired liar kept each such promise for a round timeout, three rounds in a row.
#[test]
fn it_does_so_too_after_a_false_promise_for_each_of_the_next_rounds() {
    let mut sim = subnet_of(4);
    sim.run_for(2 * SECOND);
    sim.kill(2..4);
    sim.run_for(2 * SECOND);
    let tip = sim.status(1).unwrap().notarized;
    for ahead in 1..=4 {
        tell_everyone(&mut sim, 0, 4, Ballot::finalize(tip.plus(ahead), BlockHash::default()));
    }
    sim.run_for(SECOND);
    sim.kill([0]);

    sim.start([0, 2]);

    finalizes_in_time(&mut sim, 1);
}

#[test]
fn repaired_liars_are_heard_in_a_round_that_they_flooded_with_votes() {
    let mut sim = subnet_of(7);
    sim.run_for(2 * SECOND);
    sim.kill(5..7);
    // Several rounds, since a liar that makes the block needs no room for its vote.
    let rounds = [2, 3, 4, 5].map(|ahead| sim.status(2).unwrap().notarized.plus(ahead));

    for (liar, junk) in (0..2).flat_map(|liar| (0..20).map(move |junk| (liar, junk))) {
        for round in rounds {
            tell_everyone(&mut sim, liar, 7, Ballot::notarize(round, BlockHash(Hash::of(&[junk]))));
        }
    }

    (0..6).for_each(|_| finalizes_in_time(&mut sim, 2));
}

#[test]
fn a_subnet_whose_clocks_were_an_hour_ahead_does_not_wait_an_hour() {
    let mut sim = subnet_of(4);
    let cell = sim.install_probe(0, 1);
    sim.skew(0..4, 3600 * SECOND);
    add(&mut sim, cell, 1);

    sim.unskew(0..4);

    finalizes_in_time(&mut sim, 0);
    assert_eq!(add(&mut sim, cell, 1), 2);
}

#[test]
fn a_snapshot_is_not_asked_of_one_dead_peer_after_another() {
    let mut sim = subnet_of(13);
    sim.install_probe(0, 1);
    sim.kill([12]);
    sim.run_for(60 * SECOND);
    sim.start([12]);
    assert!(sim.run_until(SECOND, |sim| sim.status(12).unwrap().phase == Phase::Syncing));

    sim.kill(0..4);

    finalizes_in_time(&mut sim, 4);
}

#[test]
fn a_snapshot_is_fetched_from_peers_that_have_each_sent_a_false_piece() {
    let mut sim = subnet_of(4);
    sim.install_probe(0, 1);
    sim.run_for(60 * SECOND);
    let mut yet_to_lie = vec![1, 2, 3];
    sim.meddle(move |sending| {
        if let PeerMessage::Piece(piece) = &mut sending.message
            && yet_to_lie.contains(&sending.from)
        {
            yet_to_lie.retain(|peer| *peer != sending.from);
            let mut bytes = encode(piece);
            *bytes.last_mut().unwrap() ^= 1;
            *piece = decode(&bytes).unwrap();
        }
    });

    sim.wipe([0]);

    comes_back(&mut sim, 0, 5 * SECOND);
}

#[test]
fn a_repaired_liar_never_takes_up_or_repeats_its_false_promises() {
    let mut sim = subnet_of(4);
    sim.run_for(2 * SECOND);
    sim.kill(2..4);
    let round = sim.status(1).unwrap().notarized.plus(2);
    (0..2)
        .for_each(|lie| tell_everyone(&mut sim, 0, 4, Ballot::finalize(round, BlockHash(Hash::of(&[lie])))));
    let votes = Rc::new(Cell::new(0));
    let counted = votes.clone();
    sim.meddle(move |sending| {
        if matches!(sending.message, PeerMessage::Consensus(_, Message::Vote(vote)) if vote.ballot.height == round) {
            counted.update(|votes| votes + 1);
        }
        // It would repeat them to a peer that asked for its round.
        if matches!(sending.message, PeerMessage::Consensus(_, Message::SyncRequest(_))) && sending.from != 0 {
            sending.to = sending.to.without(NodeIndex(0));
        }
    });

    for _ in 0..10 {
        sim.kill([0]);
        sim.start([0]);
        sim.run_for(SECOND / 5);
    }

    assert_eq!(votes.get(), 0);
}

/// Seeds 807036, 1007863 and 900571. The round could once end only with one of those blocks, so it lasted as long as the step.
/// Makers follow a step only once the heartbeats of a round's votes have borne it out, so the disks also slow down some rounds later.
#[test]
fn a_round_ends_though_every_maker_dated_its_block_by_a_clock_that_has_since_been_set_back() {
    for rounds_between in 0..3 {
        let mut sim = subnet_of(4);
        let cell = sim.install_probe(0, 1);
        sim.skew(0..4, 600 * SECOND);
        let height = sim.status(0).unwrap().notarized.0 + rounds_between;
        assert!(sim.run_until(5 * SECOND, |sim| sim.status(0).unwrap().notarized.0 >= height));
        sim.slow(0..4, WorkerKind::Log, 3 * SECOND);
        sim.run_for(2 * SECOND + SECOND / 2);

        sim.unskew(0..4);
        sim.heal(0..4);
        sim.run_for(3 * SECOND);

        finalizes_in_time(&mut sim, 0);
        assert_eq!(add(&mut sim, cell, 1), 1);
    }
    assert!(tess_sim::take_probe_counts().contains_key("consensus: a skip block ends a round"));
}

/// Seed 4107780. Each node took its own clock for the odd one out, and the next block was dated a minute ahead.
#[test]
fn clocks_that_are_set_back_together_in_an_idle_subnet_date_no_more_blocks_ahead() {
    let mut sim = subnet_of(13);
    let cell = sim.install_probe(0, 1);
    sim.skew(0..13, 60 * SECOND);
    add(&mut sim, cell, 1);
    sim.run_for(SECOND);
    let stepped_to = sim.now() + 60 * SECOND;

    sim.unskew(0..13);
    sim.run_for(5 * SECOND);

    assert!(sim.status(0).unwrap().certificate.unwrap().header.time < stepped_to);
}

/// Seed 134000105. Idle nodes did not notice that their clocks had been set right, so the others kept the old median.
#[test]
fn a_majority_of_fast_clocks_dates_no_more_blocks_once_it_has_ended_in_an_idle_subnet() {
    for set_right in [0..2, 2..4] {
        let mut sim = subnet_of(7);
        let cell = sim.install_probe(0, 1);
        sim.skew(0..4, 60 * SECOND);
        sim.run_for(3 * SECOND);
        add(&mut sim, cell, 1);
        sim.run_for(SECOND / 2);
        let dragged_to = sim.now() + 60 * SECOND;

        sim.unskew(set_right);
        sim.run_for(5 * SECOND);

        assert!(sim.status(6).unwrap().certificate.unwrap().header.time < dragged_to);
    }
}

/// Its votes would otherwise wait for over 6 s behind the flood, which its peers read only at the pace of its budget.
#[test]
fn a_liar_that_is_repaired_after_a_flood_is_soon_heard_again() {
    let mut sim = subnet_of(4);
    sim.install_probe(0, 1);
    sim.collude(&[3], tess_sim::Strategy::FLOOD);
    sim.run_for(SECOND);

    sim.heal([3]);
    sim.kill([2]);

    finalizes_in_time(&mut sim, 0);
}

/// Seed 6306948. Its faults ended just before the client gave up, which the trial took for a lost call.
#[test]
fn a_call_is_answered_soon_after_an_outage_that_lasts_as_long_as_a_client_waits() {
    let mut sim = subnet_of(13);
    let (cell, hasty, patient) = (sim.install_probe(0, 1), sim.new_client(), sim.new_client());
    sim.kill(0..13);
    let call = sim.sign(&hasty, cell, "add", &encode(&1u64));
    let given_up = sim.send(&hasty, call.clone());
    sim.let_client_give_up(false);
    let awaited = sim.begin_call(&patient, cell, "add", &1u64);
    sim.run_for(120 * SECOND - SECOND / 10);

    sim.start(0..9);

    assert!(sim.run_until(5 * SECOND, |_| matches!(awaited.answer(), Some(Ok(_)))), "{:?}", awaited.answer());
    assert!(matches!(given_up.answer(), Some(Err(Error::Unknown { .. }))));
    let again = sim.send(&hasty, call);
    sim.wait(&again);
    assert_eq!(sim.read(cell, b"count"), Some(2u64));
}

/// Seed 2101066. The simulator kept a link's backlog although the processes at both of its ends had ended.
#[test]
fn a_links_backlog_ends_with_the_processes_at_its_ends() {
    let link_model = LinkModel { link_mbit_s: 20, ..LinkModel::default() };
    let mut sim = Sim::new(Setup { nodes: 4, link_model, real_signatures: false, ..Setup::default() });
    sim.install_probe(0, 1);
    sim.kill([3]);
    // This takes over 10 s to send.
    let offers = PeerMessage::Snapshots(vec![sim.status(2).unwrap().certificate.unwrap(); 250_000]);
    sim.inject(0, 1, &offers);

    sim.kill(0..2);
    sim.start(0..2);

    finalizes_in_time(&mut sim, 2);
}

/// Seed 134001199. The simulator sent a link's backlog at the storm's speed after the healing.
#[test]
fn a_links_backlog_is_sent_at_the_speed_that_the_link_has_now() {
    let link_model = LinkModel { link_mbit_s: 2, ..LinkModel::default() };
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    sim.install_probe(0, 1);
    sim.kill([3]);
    sim.calm(link_model);
    // This takes over 10 s to send.
    let offers = PeerMessage::Snapshots(vec![sim.status(2).unwrap().certificate.unwrap(); 25_000]);
    sim.inject(0, 1, &offers);
    sim.run_for(SECOND / 2);
    let finalized = sim.status(2).unwrap().finalized;
    sim.run_for(3 * SECOND);
    assert_eq!(sim.status(2).unwrap().finalized, finalized, "the link is not held up");

    sim.calm(LinkModel::default());

    finalizes_in_time(&mut sim, 2);
}

/// Seed 5202657. The node waited for the piece as long as its longest round trips had taken.
#[test]
fn a_lost_request_for_a_piece_is_repeated_within_a_second_however_long_round_trips_have_been() {
    let mut sim = subnet_of(4);
    let cell = sim.install_probe(0, 1);
    sim.delay([0], 3 * SECOND);
    sim.run_for(60 * SECOND);
    sim.partition([0]);
    add(&mut sim, cell, 1);
    sim.run_for(60 * SECOND);
    let requests = Rc::new(RefCell::new(Vec::new()));
    let heard = requests.clone();
    sim.meddle(move |sending| match sending.message {
        PeerMessage::FetchPiece(_) => {
            heard.borrow_mut().push(sending.at);
            sending.to = if heard.borrow().len() == 1 { NodeSet::EMPTY } else { sending.to };
        }
        // These would give the node new round trips.
        PeerMessage::Consensus(_, Message::Heartbeat(_)) => sending.to = NodeSet::EMPTY,
        _ => {}
    });

    sim.heal([0]);

    comes_back(&mut sim, 0, 30 * SECOND);
    let [lost, repeated, ..] = requests.borrow()[..] else { panic!("the request was not repeated") };
    assert!(repeated.since(lost) < SECOND + SECOND / 100, "{:?}", repeated.since(lost));
}

/// Seed 8205116. The question's deadline was set while round trips were long, and stood after they had shortened.
#[test]
fn a_lost_question_is_repeated_soon_after_round_trips_have_shortened() {
    let mut sim = subnet_of(4);
    sim.delay([0], 6 * SECOND);
    sim.run_for(90 * SECOND);
    sim.meddle(|sending| sending.to = sending.to.without(NodeIndex(0)));
    sim.heal([0]);
    sim.run_for(8 * SECOND);
    let is_lost = Rc::new(Cell::new(false));
    let lost = is_lost.clone();
    sim.meddle(move |sending| match sending.message {
        // A snapshot would bring the node back by another way.
        PeerMessage::FetchSnapshots => sending.to = NodeSet::EMPTY,
        _ if lost.get() => {}
        PeerMessage::Consensus(_, Message::SyncRequest(ask)) if ask.wants_chain => {
            lost.set(true);
            sending.to = NodeSet::EMPTY;
        }
        PeerMessage::Consensus(_, Message::Heartbeat(_)) => sending.to = NodeSet::EMPTY,
        _ => {}
    });
    assert!(sim.run_until(30 * SECOND, |_| is_lost.get()));

    sim.kill([3]);

    finalizes_in_time(&mut sim, 1);
}

/// Seed 8209717. Every unfinalized round lengthened the rank delay, though no block had been late.
#[test]
fn rounds_that_only_lacked_votes_to_finalize_do_not_lengthen_the_wait_for_a_dead_maker() {
    for dead in 0..4 {
        let mut sim = subnet_of(4);
        let lost_through = Rc::new(Cell::new(Height(u64::MAX)));
        let through = lost_through.clone();
        sim.meddle(move |sending| {
            if let PeerMessage::Consensus(_, Message::Vote(vote)) = sending.message
                && vote.ballot.step == Step::Finalize
                && vote.ballot.height <= through.get()
            {
                sending.to = NodeSet::EMPTY;
            }
        });
        sim.run_for(20 * SECOND);
        let (alive, before) = ((dead + 1) % 4, sim.status(0).unwrap().notarized);
        assert!(sim.run_until(SECOND, |sim| sim.status(alive).unwrap().notarized > before));
        lost_through.set(sim.status(alive).unwrap().notarized);

        sim.kill([dead]);

        finalizes_in_time(&mut sim, alive);
    }
}

/// Nothing tells a clock that has jumped from a fast one, and block time cannot follow it back.
#[test]
fn a_brief_jump_beside_f_fast_clocks_drags_block_time_ahead_only_if_they_make_a_majority() {
    let lead_after = |jumping: Range<usize>| {
        let mut sim = subnet_of(7);
        let cell = sim.install_probe(0, 1);
        sim.skew(0..2, 60 * SECOND);
        sim.jump_clock(jumping.clone(), 60);
        (0..20).for_each(|_| _ = add(&mut sim, cell, 1));
        sim.heal(jumping);
        sim.run_for(10 * SECOND);
        sim.status(6).unwrap().certificate.unwrap().header.time.since(sim.now())
    };

    assert_eq!(lead_after(2..3), Duration::ZERO);
    assert!(lead_after(2..4) > 40 * SECOND);
}

/// The nodes with true clocks start beside f fast clocks and one that has jumped. The other nodes are heard a little later.
#[test]
fn clocks_that_are_heard_first_do_not_drag_block_time_ahead() {
    for nodes in [4, 7, 13] {
        start_the_fast_clocks_first(nodes, 0);
    }
}

/// Bug 1670. About one seed in thirteen showed it.
#[test]
fn clocks_that_are_heard_first_drag_block_time_ahead_in_no_seed() {
    (0..200).for_each(|seed| start_the_fast_clocks_first(7, seed));
}

fn start_the_fast_clocks_first(nodes: u8, seed: u64) {
    let (n, f) = (usize::from(nodes), usize::from(nodes - 1) / 3);
    let mut sim = seeded_subnet_of(nodes, seed);
    let cell = sim.install_probe(0, 1);
    sim.power_off(0..n);
    sim.skew(0..f, 60 * SECOND);
    sim.jump_clock([f], 3600);

    sim.start(0..n - f);
    sim.run_for(SECOND * 9 / 10);
    sim.start(n - f..n);
    sim.run_for(10 * SECOND);

    add(&mut sim, cell, 1);
    assert!(sim.status(n - 1).unwrap().certificate.unwrap().header.time <= sim.now());
}

/// After a power cut, one node of four stays down and one is a minute behind the other two. It may be slow or they may
/// be fast. No node can tell which, so the subnet does the same in both cases, and in the first it has to go on.
#[test]
fn a_bare_quorum_that_starts_with_two_opinions_of_the_time_follows_its_majority() {
    let first_date_after = |outage: Duration, clocks_ahead: [i64; 3]| {
        let mut sim = subnet_of(4);
        sim.install_probe(0, 1);
        sim.power_off(0..4);
        sim.run_for(outage);
        sim.skew([0], clocks_ahead[0] as u32 * SECOND);
        sim.jump_clock([1], clocks_ahead[1]);
        sim.jump_clock([2], clocks_ahead[2]);
        let shown_by_majority = sim.now() + clocks_ahead[0] as u32 * SECOND;

        sim.start(0..3);
        sim.run_for(5 * SECOND);

        let time = sim.status(2).unwrap().certificate.unwrap().header.time;
        assert!((shown_by_majority..shown_by_majority + 5 * SECOND).contains(&time), "{}", sim.describe());
        shown_by_majority
    };

    assert_eq!(first_date_after(180 * SECOND, [0, 0, -60]), first_date_after(120 * SECOND, [60, 60, 0]));
}

/// Seed 600590 of 74e583f. A node whose clock is far out goes by its readings of the others, and takes a round trip's
/// halves to be equal. While only its own messages are late, it reads every clock too fast by half of that.
#[test]
fn a_maker_whose_messages_are_late_dates_its_blocks_ahead_by_no_more_than_half_of_that() {
    let mut sim = subnet_of(4);
    sim.jump_clock([0], -2);
    sim.delay([0], Duration::from_millis(440));
    sim.run_for(5 * SECOND);
    let dates = Rc::new(RefCell::new(Vec::new()));
    let noted = dates.clone();
    sim.meddle(move |sending| {
        if let PeerMessage::Consensus(_, Message::Proposal(made)) = &sending.message {
            noted.borrow_mut().extend((made.block.maker == NodeIndex(0)).then_some(made.block.time));
        }
    });

    let mut lead = Duration::ZERO;
    for _ in 0..6000 {
        sim.run_for(SECOND / 100);
        lead = dates.take().into_iter().map(|date| date.since(sim.now())).fold(lead, Duration::max);
    }

    assert!((180..230).contains(&lead.as_millis()), "{lead:?}");
}

/// Seed 11300051 of ae5f673. The same reading also makes the node vote, and with a liar's vote that is f + 1. The block is
/// then further ahead than any clock, but by no more than the error of the reading and rule `time.window`'s 100 ms.
#[test]
fn with_a_liar_such_a_node_can_get_a_block_past_the_fastest_clock_by_that_much() {
    let lead_after = |jump_s: i64| {
        let link_model = LinkModel { reorders: true, ..LinkModel::default() };
        let mut sim = Sim::new(Setup { nodes: 4, link_model, real_signatures: false, ..Setup::default() });
        sim.jump_clock([0], jump_s);
        let dating = tess_liar::Dating::Shifted { ms: 400 };
        let heartbeats = tess_liar::Heartbeats::Clock { ms: 400 };
        sim.collude(
            &[1],
            tess_sim::Strategy { votes_on_sight: true, dating, heartbeats, ..tess_sim::Strategy::HONEST },
        );
        let mut lead = Duration::ZERO;
        for step in 0..12_000 {
            sim.delay([0], Duration::from_millis(if step % 230 < 150 { 800 } else { 0 }));
            sim.run_for(SECOND / 100);
            let certificate = sim.status(2).unwrap().certificate;
            lead = certificate.iter().map(|it| it.header.time.since(sim.now())).fold(lead, Duration::max);
        }
        lead.as_millis()
    };

    let (with_true_clock, with_wrong_clock) = (lead_after(0), lead_after(-2));
    assert!(
        with_true_clock <= 100 && (101..500).contains(&with_wrong_clock),
        "{with_true_clock}, {with_wrong_clock}"
    );
}

/// Bug 2281.
#[test]
fn a_slow_disk_may_date_a_block_past_the_last_reading_of_fast_clocks() {
    tess_sim::trial(150_404_594, None);
}

/// Bug 2281.
#[test]
fn a_maker_may_go_by_fast_clocks_until_it_hears_that_they_were_set_right() {
    tess_sim::trial(150_407_252, None);
}

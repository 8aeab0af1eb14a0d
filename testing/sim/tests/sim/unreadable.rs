//! Rules `start.unreadable` and `disk.retry` (bugs 191 and 201). Parts of a disk cannot be read, for a while or for good.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use probe::Op;
use tess_consensus::{Message, Record, SyncResponse};
use tess_disk::{Disk, Log};
use tess_protocol::api::Phase;
use tess_protocol::{CellId, Epoch, Height, NodeSet, encode};
use tess_replica::{Entry, PeerMessage};
use tess_signer::Mark;
use tess_sim::Sim;

use crate::cold_states::{flip, row, with_rows};
use crate::stories::{SECOND, add, comes_back};

#[derive(Clone, Copy, Debug)]
enum Part {
    EndOfLog,
    /// A byte in the middle of each segment.
    AllOverLog,
    Manifests,
    Root,
    Everything,
    TransientLog,
}

const PARTS: [Part; 5] = [Part::EndOfLog, Part::AllOverLog, Part::Manifests, Part::Root, Part::Everything];

fn make_unreadable(sim: &mut Sim, node: usize, part: Part) {
    let (prefix, files) = match part {
        Part::EndOfLog => ("log-", 1),
        Part::AllOverLog => ("log-", usize::MAX),
        Part::Manifests => ("state-manifest", 2),
        Part::Root => ("state-segment", 1),
        Part::TransientLog => ("transient-", 1),
        Part::Everything => return sim.fail_reads([node], true),
    };
    let disk = sim.disk(node);
    for name in disk.list().unwrap().iter().rev().filter(|name| name.starts_with(prefix)).take(files) {
        let size = disk.open(name).unwrap().size().unwrap();
        sim.make_unreadable(node, name, if matches!(part, Part::AllOverLog) { size / 2 } else { size - 1 });
    }
}

/// Ends the failures, and starts each node that asks for it, as its shell would.
fn heal(sim: &mut Sim, nodes: Range<usize>) {
    sim.fail_reads(nodes.clone(), false);
    sim.make_readable(nodes.clone());
    for _ in 0..3 {
        sim.run_for(SECOND);
        sim.start(nodes.clone());
    }
}

/// The count is 5, and the last calls are in no checkpoint.
fn with_saved_calls(nodes: u8) -> (Sim, CellId) {
    let (mut sim, cell) = with_rows(nodes);
    (0..5).for_each(|_| _ = add(&mut sim, cell, 1));
    (sim, cell)
}

/// Counts what these nodes send that a quorum or a start could rest on.
fn count_signatures(sim: &mut Sim, nodes: Range<usize>) -> Rc<Cell<usize>> {
    let signatures = Rc::new(Cell::new(0));
    let counted = signatures.clone();
    sim.meddle(move |sending| match &sending.message {
        PeerMessage::HeaderShare(_)
        | PeerMessage::Consensus(
            _,
            Message::Vote(_)
            | Message::Proposal(_)
            | Message::SyncResponse(SyncResponse { round: Some(_), .. }),
        ) if nodes.contains(&sending.from) => counted.update(|count| count + 1),
        _ => {}
    });
    signatures
}

#[test]
fn a_node_with_a_bad_sector_repairs_itself_and_then_needs_no_help_to_start() {
    for (nodes, part) in [4, 2].into_iter().flat_map(|nodes| PARTS[..4].iter().map(move |it| (nodes, *it))) {
        let (mut sim, cell) = with_saved_calls(nodes);
        sim.kill([0]);
        make_unreadable(&mut sim, 0, part);

        sim.start([0]);

        comes_back(&mut sim, 0, 10 * SECOND);
        assert_eq!(add(&mut sim, cell, 1), 6, "{part:?}");
        sim.run_for(90 * SECOND);
        sim.kill([0].into_iter().chain(3..nodes.into()));
        sim.start([0]);
        comes_back(&mut sim, 0, 10 * SECOND);
        assert_eq!(add(&mut sim, cell, 1), 7, "{part:?}");
    }
}

/// Without part of its log, node 0 may vote as one with an old disk may.
fn excuse_if_in_the_log(sim: &mut Sim, part: Part) {
    if !matches!(part, Part::Manifests | Part::Root) {
        sim.excuse_forgotten_votes(0);
    }
}

/// Where f is 0, the others need this node's report to start, and it needs their votes to serve. Going on would lose saved
/// calls if their disks were old, so such subnets are no longer founded, and those that exist wait.
#[test]
fn a_subnet_of_two_or_three_waits_for_a_bad_sector_and_loses_nothing() {
    for (nodes, part) in [2, 3].into_iter().flat_map(|nodes| PARTS[..4].iter().map(move |it| (nodes, *it))) {
        let ((mut sim, cell), all) = (with_saved_calls(nodes), 0..usize::from(nodes));
        sim.power_off(all.clone());
        make_unreadable(&mut sim, 0, part);
        excuse_if_in_the_log(&mut sim, part);

        sim.start(all.clone());

        let serves = |sim: &Sim, node| sim.status(node).is_some_and(|it| it.phase == Phase::Serving);
        assert!(
            !sim.run_until(10 * SECOND, |sim| all.clone().any(|node| serves(sim, node))),
            "{nodes} {part:?}"
        );
        // It may have fetched a new checkpoint meanwhile, and so have no read left to try again.
        sim.kill(matches!(part, Part::Manifests | Part::Root).then_some(0));
        heal(&mut sim, all.clone());
        all.for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
        assert_eq!(add(&mut sim, cell, 1), 6, "{nodes} {part:?}");
    }
}

/// What cannot be read is the only copy.
#[test]
fn a_pair_loses_nothing_if_one_disk_is_empty_and_the_other_cannot_be_read_for_a_while() {
    for part in PARTS {
        let (mut sim, cell) = with_saved_calls(2);
        sim.power_off(0..2);
        make_unreadable(&mut sim, 0, part);
        excuse_if_in_the_log(&mut sim, part);
        sim.wipe([1]);
        sim.start(0..2);
        sim.run_for(20 * SECOND);

        heal(&mut sim, 0..2);

        (0..2).for_each(|node| comes_back(&mut sim, node, 20 * SECOND));
        assert_eq!(add(&mut sim, cell, 1), 6, "{part:?}");
    }
}

/// Nodes 0 and 1 each repair a bad sector, one after the other. After the pause, all four restart.
fn starts_after_two_repairs(mut sim: Sim, cell: CellId, part: Part, pause: Duration) {
    for node in 0..2 {
        sim.kill([node]);
        make_unreadable(&mut sim, node, part);
        sim.start([node]);
        comes_back(&mut sim, node, 10 * SECOND);
    }
    let count = add(&mut sim, cell, 1);
    sim.run_for(pause);
    sim.power_off(0..4);

    sim.start(0..4);

    sim.run_for(10 * SECOND);
    let serves = |node| sim.status(node).is_some_and(|status| status.phase == Phase::Serving);
    assert!((0..4).all(serves), "sectors that were got over stop the subnet");
    assert_eq!(add(&mut sim, cell, 1), count + 1);
}

#[test]
fn a_bad_sector_in_the_transient_log_does_not_count_for_ever() {
    let (mut sim, cell) = with_saved_calls(4);
    sim.kill(0..2);
    for node in 0..2 {
        // A spare mark, as a spell of slow syncs leaves behind.
        let (mut log, _) = Log::open_transient(Arc::new(sim.disk(node))).unwrap();
        log.append(
            0,
            &encode(&Entry::Consensus(Epoch::FIRST, Box::new(Record::Mark(Mark::entering(Height(1)))))),
        );
        log.sync().unwrap();
    }
    sim.start(0..2);
    (0..4).for_each(|node| comes_back(&mut sim, node, 10 * SECOND));

    starts_after_two_repairs(sim, cell, Part::TransientLog, 90 * SECOND);
}

#[test]
fn a_bad_sector_stops_counting_once_its_node_serves() {
    let (sim, cell) = with_saved_calls(4);
    starts_after_two_repairs(sim, cell, Part::EndOfLog, Duration::ZERO);
}

/// Every node repairs a bad sector in turn, and the whole subnet loses power the moment that it serves. With `operations`,
/// it first loses power itself after so many writes of its repair. Returns whether that cut any repair short.
fn repair_all_in_turn(part: Part, operations: Option<u64>) -> bool {
    let ((mut sim, cell), mut was_cut) = (with_saved_calls(4), false);
    for node in 0..4 {
        sim.kill([node]);
        make_unreadable(&mut sim, node, part);
        sim.start([node]);
        if let Some(operations) = operations {
            sim.fill_disk([node], operations + node as u64);
            sim.run_until(10 * SECOND, |sim| sim.status(node).is_none_or(|it| it.phase == Phase::Serving));
            was_cut |= sim.status(node).is_none();
            sim.power_off([node]);
            sim.start([node]);
        }
        comes_back(&mut sim, node, 10 * SECOND);

        sim.power_off(0..4);

        // With a bare quorum up, a node that still counts a sector cannot start.
        let quorum = (0..4).filter(|other| *other != (node + 1) % 4);
        sim.start(quorum.clone());
        quorum.for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
        assert_eq!(add(&mut sim, cell, 1), 6 + node as u64, "{part:?} {operations:?}");
        sim.start(0..4);
        (0..4).for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
    }
    was_cut
}

#[test]
fn no_kind_of_bad_sector_counts_once_its_node_serves() {
    PARTS[..4].iter().for_each(|part| _ = repair_all_in_turn(*part, None));
}

#[test]
fn the_repair_of_a_bad_sector_survives_a_power_cut_at_each_write() {
    for part in &PARTS[..4] {
        let cuts =
            (0..).step_by(4).take_while(|operations| repair_all_in_turn(*part, Some(*operations))).count();
        assert!(cuts > 1, "{part:?}");
    }
}

/// They start after a power cut, and cannot read for a minute.
fn loses_nothing(nodes: u8, failing: Range<usize>) {
    for part in PARTS {
        let ((mut sim, cell), all) = (with_saved_calls(nodes), 0..usize::from(nodes));
        sim.power_off(all.clone());
        failing.clone().for_each(|node| make_unreadable(&mut sim, node, part));
        let files =
            |sim: &Sim| failing.clone().map(|node| sim.disk(node).list().unwrap()).collect::<Vec<_>>();
        let (signatures, before) = (count_signatures(&mut sim, failing.clone()), files(&sim));

        sim.start(all.clone());
        sim.run_for(60 * SECOND);

        assert_eq!(signatures.get(), 0, "{part:?}: a node has signed without what it could not read");
        for (before, after) in before.iter().zip(files(&sim)) {
            let mut logs = before.iter().filter(|name| name.starts_with("log-"));
            assert!(logs.all(|name| after.contains(name)), "{part:?}: the log was pruned");
        }
        heal(&mut sim, all.clone());
        all.for_each(|node| comes_back(&mut sim, node, 5 * SECOND));
        assert_eq!(add(&mut sim, cell, 1), 6, "{part:?}");
    }
}

#[test]
fn a_subnet_that_starts_while_its_reads_fail_loses_nothing() {
    loses_nothing(4, 0..4);
}

#[test]
fn a_subnet_loses_nothing_if_reads_fail_on_one_node_too_many() {
    loses_nothing(4, 0..2);
}

#[test]
fn a_lone_node_that_starts_while_its_reads_fail_loses_nothing() {
    loses_nothing(1, 0..1);
}

/// Node 3 has missed the last calls, and offers an older checkpoint than those which the others cannot read.
#[test]
fn a_peer_that_lags_does_not_lead_back_the_nodes_whose_reads_fail() {
    for part in PARTS {
        let (mut sim, cell) = with_rows(4);
        sim.kill([3]);
        for _ in 0..5 {
            add(&mut sim, cell, 1);
            sim.run_for(20 * SECOND);
        }
        sim.power_off(0..3);
        (0..3).for_each(|node| make_unreadable(&mut sim, node, part));

        sim.start(0..4);
        sim.run_for(90 * SECOND);
        heal(&mut sim, 0..4);

        (0..4).for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
        assert_eq!(add(&mut sim, cell, 1), 6, "{part:?}");
    }
}

/// Node 0 may go on, but gets no pieces. Node 1 must not follow it until it is repaired.
#[test]
fn no_more_than_f_nodes_do_without_what_they_cannot_read() {
    let (mut sim, cell) = with_saved_calls(4);
    let has_voted = Rc::new(Cell::new(false));
    let noted = has_voted.clone();
    sim.kill([0]);
    make_unreadable(&mut sim, 0, Part::Manifests);
    sim.meddle(move |sending| match (sending.from, &sending.message) {
        (0, PeerMessage::FetchPiece(_)) => sending.to = NodeSet::EMPTY,
        (1, PeerMessage::Consensus(_, Message::Vote(_))) => noted.set(true),
        _ => {}
    });
    sim.start([0]);
    sim.run_for(2 * SECOND);
    sim.kill([1]);
    make_unreadable(&mut sim, 1, Part::EndOfLog);
    has_voted.set(false);

    sim.start([1]);
    sim.run_for(20 * SECOND);

    assert!(!has_voted.get());
    sim.meddle(|_| {});
    heal(&mut sim, 0..2);
    (0..4).for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
    assert_eq!(add(&mut sim, cell, 1), 6);
}

/// Bug 191. Every node loses its state to rot, and cannot read its log's batches back until long after it has salvaged the
/// rest. Whether those are needed depends on how old the newest checkpoint is.
#[test]
fn batches_that_could_not_be_read_back_are_tried_again() {
    let mut were_needed = false;
    // Every fifth second is always played, and then those between, until one has needed the batches.
    let (always, between): (Vec<u32>, Vec<u32>) = (0..30).partition(|later| later % 5 == 0);
    for later in always.iter().chain(&between) {
        if were_needed && between.contains(later) {
            break;
        }
        let (mut sim, cell) = with_rows(4);
        sim.kill(0..4);
        sim.start(0..4);
        (0..4).for_each(|node| comes_back(&mut sim, node, 5 * SECOND));
        let (began, mut count) = (sim.now(), 0);
        while sim.now().since(began) < (30 + later) * SECOND {
            count = add(&mut sim, cell, 1);
        }
        for node in 0..4 {
            flip(&sim, node);
            make_unreadable(&mut sim, node, Part::AllOverLog);
        }
        let (client, script) = (sim.new_client(), Vec::from_iter((0..4).map(|it| Op::Get(row(555 + it).0))));
        let call = sim.begin_call(&client, cell, "run", &script);
        sim.run_for(10 * SECOND);
        were_needed |= call.answer().is_none();

        sim.make_readable(0..4);

        assert!(sim.run_until(10 * SECOND, |_| call.answer().is_some()), "{later}\n{}", sim.describe());
        (0..4).for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
        assert_eq!(add(&mut sim, cell, 1), count + 1);
    }
    assert!(were_needed, "the story needs the batches");
}

/// What is left of bug 201. To node 0, this is the same as if node 3 were cut off from it, and did without its own log too.
#[test]
#[should_panic(expected = "bug 201")]
fn a_node_with_a_bad_sector_makes_up_a_bare_quorum() {
    let (mut sim, _) = with_saved_calls(4);
    sim.kill([0, 3]);
    make_unreadable(&mut sim, 0, Part::EndOfLog);
    excuse_if_in_the_log(&mut sim, Part::EndOfLog);

    sim.start([0]);

    assert!(sim.run_until(60 * SECOND, |sim| sim.status(0).unwrap().phase == Phase::Serving), "bug 201");
}

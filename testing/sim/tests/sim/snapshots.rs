//! How snapshots are paced, and what a liar that offers one can do.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use tess_protocol::api::Phase;
use tess_protocol::{CellId, NodeSet, decode, encode};
use tess_replica::PeerMessage;
use tess_sim::{Failpoint, LinkModel, Setup, Sim, Snapshots, Strategy};

use crate::stories::{SECOND, add, assert_reached, comes_back, metric};

#[test]
fn a_source_sends_a_peer_no_more_than_its_share_however_often_it_asks() {
    let (mut sim, _) = with_a_state_of(12, 4);
    let (requests, largest) = (Rc::new(RefCell::new(BTreeMap::new())), Rc::new(Cell::new((0, 0))));
    let sent = Rc::new(Cell::new(0));
    let (seen, noted, counted) = (requests.clone(), largest.clone(), sent.clone());
    sim.meddle(move |sending| match &sending.message {
        PeerMessage::FetchPiece(request) => {
            _ = seen.borrow_mut().insert(request.id().1, sending.message.clone())
        }
        PeerMessage::Piece(piece) => {
            noted.update(|largest| largest.max((encode(piece).len(), piece.id().1)));
            counted.update(|bytes| bytes + encode(piece).len());
        }
        _ => {}
    });
    sim.wipe([0]);
    comes_back(&mut sim, 0, 5 * SECOND);
    assert!(metric(&sim, 0, "tess_snapshot_received_bytes_total") > 12_000_000);
    let costliest = requests.borrow()[&largest.get().1].clone();

    let mut most = 0;
    for _ in 0..8 {
        sent.set(0);
        for _ in 0..100 {
            sim.inject(0, 1, &costliest);
            sim.run_for(SECOND / 400);
        }
        most = most.max(sent.get());
    }

    // A quarter of 62.5 MB, and one response.
    assert!((12_000_000..16_000_000).contains(&most), "{most} bytes in a quarter of a second");
    assert_reached(&["catch-up: a source waits for its rate"]);
}

/// The liar offers the newest certificate, which no honest node has pinned, and serves nothing of it.
#[test]
fn a_liar_cannot_lure_a_node_that_is_needed_into_a_download_without_end() {
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    // The calls that node 0 misses come just after a pin.
    sim.run_for(10 * SECOND - sim.elapsed());
    add(&mut sim, cell, 1);
    sim.run_for(SECOND / 2);
    sim.kill([0]);
    (0..2).for_each(|_| _ = add(&mut sim, cell, 1));
    let lure = PeerMessage::Snapshots(vec![sim.status(1).unwrap().certificate.unwrap()]);
    sim.kill([3]);
    sim.meddle(|sending| sending.to = if sending.from == 0 { NodeSet::EMPTY } else { sending.to });
    sim.start([0]);
    let lure_for = |sim: &mut Sim, tenths| {
        for _ in 0..tenths {
            sim.inject(3, 0, &lure);
            sim.run_for(SECOND / 10);
        }
    };
    lure_for(&mut sim, 20);
    assert_eq!(sim.status(0).unwrap().phase, Phase::Syncing);

    sim.meddle(|_| {});
    lure_for(&mut sim, 80);

    assert_eq!(sim.status(0).unwrap().phase, Phase::Serving, "{}", sim.describe());
}

fn with_a_state_of(megabytes: u32, nodes: u8) -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { nodes, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    for _ in 0..megabytes * 5 / 2 {
        let client = sim.new_client();
        let ticket =
            sim.begin_call(&client, cell, "run", &vec![probe::Op::Fill { values: 200, bytes: 2_000 }]);
        sim.wait(&ticket);
    }
    sim.run_for(40 * SECOND);
    (sim, cell)
}

#[test]
fn a_download_fills_70_percent_of_a_link_and_hardly_a_piece_comes_twice() {
    for (link_mbit_s, megabytes) in [(20, 20), (100, 40), (300, 80)] {
        let (mut sim, _) = with_a_state_of(megabytes, 4);
        sim.calm(LinkModel { link_mbit_s, ..Setup::default().link_model });
        let (sent, first_at) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(None)));
        let (counted, noted) = (sent.clone(), first_at.clone());
        sim.meddle(move |sending| {
            if let PeerMessage::Piece(piece) = &sending.message {
                counted.update(|bytes| bytes + encode(piece).len() as u64);
                noted.update(|first| first.or(Some(sending.at)));
            }
        });

        sim.wipe([0]);

        assert!(sim.run_until(30 * SECOND, |sim| metric(sim, 0, "tess_snapshots_fetched_total") > 0));
        let used = metric(&sim, 0, "tess_snapshot_received_bytes_total");
        let mbit_s = used as f64 * 8e-6 / sim.now().since(first_at.get().unwrap()).as_secs_f64();
        let figures = format!("{mbit_s:.0} of {link_mbit_s} Mbit/s; {used} of {} bytes", sent.get());
        println!("{figures}");
        assert!(mbit_s > 0.7 * f64::from(link_mbit_s) && sent.get() < used * 11 / 10, "{figures}");
    }
}

/// Returns how many seconds node 12 takes to serve again, and how many bytes of pieces nodes 4 to 11 send it.
fn catch_up(sim: &mut Sim, cell: CellId, is_wiped: bool) -> (f64, usize) {
    sim.kill([12]);
    add(sim, cell, 1);
    sim.run_for(60 * SECOND);
    let sent = Rc::new(Cell::new(0));
    let counted = sent.clone();
    sim.meddle(move |sending| {
        if let (4.., PeerMessage::Piece(piece)) = (sending.from, &sending.message) {
            counted.update(|bytes| bytes + encode(piece).len());
        }
    });
    if is_wiped {
        sim.wipe([12])
    } else {
        sim.start([12])
    }
    let (start, client) = (sim.now(), sim.new_client());
    assert!(sim.run_until(30 * SECOND, |sim| metric(sim, 12, "tess_snapshots_fetched_total") > 0));
    // It needs a new certificate, and an idle subnet would add anything up to its pace for that.
    let call = sim.sign(&client, cell, "add", &encode(&1u64));
    sim.send_to(4, call);
    comes_back(sim, 12, 30 * SECOND);
    (sim.now().since(start).as_secs_f64(), sent.get())
}

#[test]
fn however_liars_serve_a_snapshot_they_add_little_time_and_nothing_is_fetched_twice() {
    let (mut sim, cell) = with_a_state_of(12, 13);
    for (is_wiped, bytes_max) in [(false, 10_000), (true, 15_000_000)] {
        sim.heal(0..4);
        let (seconds, _) = catch_up(&mut sim, cell, is_wiped);
        for snapshots in
            [Snapshots::Gone, Snapshots::Silent, Snapshots::Trickle { ms: 150 }, Snapshots::Oversized]
        {
            sim.collude(&[0, 1, 2, 3], Strategy { snapshots, ..Strategy::HONEST });

            let (hindered, bytes) = catch_up(&mut sim, cell, is_wiped);

            let figures = format!("{snapshots:?}: {hindered:.2} s against {seconds:.2} s, and {bytes} bytes");
            println!("{figures}");
            // Liars can add a few timeouts to any download, however small.
            assert!(hindered < 2.0 * seconds.max(0.75) && bytes < bytes_max, "{figures}");
            assert!(sim.disk_bytes(12) < 2 * sim.disk_bytes(11), "{figures}");
        }
    }
}

/// Nodes 0 and 1 answer every request with "I no longer hold that", and go on offering the snapshot.
#[test]
fn two_liars_cannot_pass_a_request_back_and_forth() {
    let comes_back_with = |nodes: u8, failpoint| {
        let mut sim = Sim::new(Setup { nodes, failpoint, real_signatures: false, ..Setup::default() });
        let cell = sim.install_probe(0, 1);
        sim.collude(&[0, 1], Strategy { snapshots: Snapshots::Gone, ..Strategy::HONEST });
        sim.kill([6]);
        add(&mut sim, cell, 1);
        sim.run_for(60 * SECOND);
        sim.start([6]);
        sim.run_until(5 * SECOND, |sim| sim.status(6).unwrap().phase == Phase::Serving)
    };

    for nodes in [7, 13] {
        assert!(comes_back_with(nodes, None));
        assert!(!comes_back_with(nodes, Some(Failpoint::SourcesDoNotTakeTurns)));
    }
}

/// While node 12 is away, the other eight honest nodes need a liar's share for every certificate. The liars give each
/// its first certificate of a span at another height, and serve no snapshot.
#[test]
fn liars_cannot_make_honest_nodes_pin_different_heights() {
    let seconds_to_serve = |groups: u64| {
        let (mut sim, cell) = with_a_state_of(24, 13);
        sim.kill([12]);
        sim.collude(&[0, 1, 2, 3], Strategy { snapshots: Snapshots::Silent, ..Strategy::HONEST });
        let mut firsts = BTreeMap::new();
        sim.meddle(move |sending| match &sending.message {
            PeerMessage::HeaderShare(share) if sending.from < 4 => {
                let first = *firsts.entry(share.header.time.0 / 5_000_000).or_insert(share.header.height);
                let is_due = |to: u64| to < 4 || to % groups <= share.header.height.above(first);
                sending.to = sending.to.iter().filter(|to| is_due(to.0.into())).collect();
            }
            PeerMessage::Certificate(_) if sending.from < 4 => sending.to = NodeSet::EMPTY,
            _ => {}
        });
        let run_busy = |sim: &mut Sim, is_done: &dyn Fn(&Sim) -> bool| {
            while !is_done(sim) {
                let client = sim.new_client();
                sim.begin_call(&client, cell, "add", &1u64);
                sim.run_for(SECOND / 40);
            }
        };
        let start = sim.now() + 20 * SECOND;
        run_busy(&mut sim, &|sim| sim.now() >= start);
        sim.wipe([12]);
        run_busy(&mut sim, &|sim| {
            sim.status(12).unwrap().phase == Phase::Serving || sim.now() >= start + 90 * SECOND
        });
        sim.now().since(start).as_secs_f64()
    };

    let (alike, apart) = (seconds_to_serve(1), seconds_to_serve(8));

    println!("{apart:.1} s against {alike:.1} s");
    assert!(apart < 2.0 * alike, "{apart:.1} s against {alike:.1} s");
}

/// A backup asks for offers once, and from then on only for pieces.
#[test]
fn a_pin_is_held_while_its_pieces_are_being_fetched() {
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    // Half way between two pins.
    sim.run_for(33 * SECOND - sim.elapsed());
    let offers = Rc::new(RefCell::new(Vec::new()));
    let seen = offers.clone();
    sim.meddle(move |sending| {
        if let PeerMessage::Snapshots(pins) = &sending.message {
            seen.replace(pins.clone());
        }
    });
    let ask = |sim: &mut Sim| {
        sim.inject(0, 1, &PeerMessage::FetchSnapshots);
        sim.run_for(SECOND / 10);
        offers.take()
    };
    let pin = *ask(&mut sim).last().unwrap();
    let request = (pin.header.height, pin.header.root, 0u64, vec![(Vec::<bool>::new(), false)]);
    let request = PeerMessage::FetchPiece(decode(&encode(&request)).unwrap());

    while sim.status(1).unwrap().certificate.unwrap().header.time < pin.header.time + 12 * SECOND {
        sim.inject(0, 1, &request);
        add(&mut sim, cell, 1);
    }

    assert!(ask(&mut sim).contains(&pin));
}

#[test]
fn a_wiped_node_yields_the_processors_until_the_quorum_needs_it() {
    let (mut sim, cell) = with_a_state_of(12, 4);
    sim.calm(LinkModel { link_mbit_s: 10, ..Setup::default().link_model });
    sim.wipe([0]);
    add(&mut sim, cell, 1);
    sim.run_for(2 * SECOND);
    assert_eq!([0, 1].map(|node| metric(&sim, node, "tess_yielding")), [1, 0]);

    sim.kill([3]);
    let client = sim.new_client();
    let call = sim.sign(&client, cell, "add", &encode(&1u64));
    sim.send_to(1, call);
    sim.run_for(2 * SECOND);

    assert_eq!((sim.status(0).unwrap().phase, metric(&sim, 0, "tess_yielding")), (Phase::Syncing, 0));
}

/// Bug 1100. While node 3 lied, it filled its sources' queues with requests for pieces. Its own download must overtake those.
#[test]
fn a_healed_liar_that_the_quorum_needs_does_not_wait_behind_its_own_flood() {
    (0..8).for_each(heal_a_liar_after_its_flood);
}

fn heal_a_liar_after_its_flood(seed: u64) {
    let mut sim = Sim::new(Setup { seed, nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    sim.call::<()>(cell, "run", &vec![probe::Op::Fill { values: 400, bytes: 1_000 }]);
    sim.run_for(50 * SECOND);
    let flood = Some(tess_liar::Flood { of: tess_liar::Junk::Requests, percent: 5 });
    sim.collude(&[3], tess_liar::Strategy { flood, ..tess_liar::Strategy::HONEST });
    sim.run_for(3 * SECOND);
    sim.delay([1], SECOND / 2);
    sim.delay([2], SECOND / 10);
    sim.run_for(8 * SECOND);
    sim.wipe([3]);
    sim.run_for(2 * SECOND);

    sim.heal(0..4);
    sim.kill([2]);
    let began = sim.now();
    add(&mut sim, cell, 1);

    let waited = sim.now().since(began);
    assert!(waited < 5 * SECOND, "old requests kept the subnet waiting for {waited:?}");
}

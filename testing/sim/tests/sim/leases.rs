//! Rules `snapshot.leases` and `snapshot.consensus-ahead`. Downloads that take longer than a pin lasts, of states that
//! change faster than they can be fetched.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tess_consensus::Message;
use tess_disk::Disk;
use tess_protocol::api::Phase;
use tess_protocol::{CellId, Height, NodeIndex, NodeSet, decode, encode};
use tess_replica::{PeerMessage, TestLimits};
use tess_sim::{LinkModel, Setup, Sim, WorkerKind};

use crate::stories::{SECOND, assert_reached, comes_back, with_and_without_a_write_buffer};

/// That is 56 MB, which is all rewritten every ten seconds, and takes twenty to fetch.
const ROWS: u32 = 60_000;

/// `write(first, count, length, suffix, stamp)` puts `count` rows of `length` bytes, under their numbers and `suffix`.
const CELL: &str = r#"(module
    (import "tess" "put" (func $put (param i32 i32 i32 i32)))
    (memory 1)
    (global (export "__heap_base") i32 (i32.const 4096))
    (func (export "call:write") (result i64) (local $done i32)
        (i32.store8 (i32.const 20) (i32.load (i32.const 4212)))
        (i32.store (i32.const 1024) (i32.load (i32.const 4216)))
        (loop
            (i32.store (i32.const 16) (i32.add (i32.load (i32.const 4200)) (local.get $done)))
            (call $put (i32.const 16) (i32.const 5) (i32.const 1024) (i32.load (i32.const 4208)))
            (br_if 0 (i32.ne (i32.load (i32.const 4204)) (local.tee $done (i32.add (local.get $done) (i32.const 1))))))
        (i64.const 1)))"#;

fn four_nodes() -> Setup {
    Setup { nodes: 4, ..Setup::default() }
}

/// A subnet whose tenant writes 6,000 small rows a second, each in a bucket of its own. Their links carry 3 MB a second.
struct Churn {
    sim: Sim,
    cell: CellId,
    rows: u32,
    written: u32,
}

impl Churn {
    fn new(rows: u32, setup: Setup) -> Self {
        Self::with_links_of(24, rows, setup)
    }

    /// Each large row is another stretch of random bytes, so it takes its whole size on the disk. Checkpoints would pack zeros away.
    fn with_links_of(link_mbit_s: u32, rows: u32, setup: Setup) -> Self {
        let mut rng = fastrand::Rng::with_seed(0);
        let noise = String::from_iter((1024..4096).map(|_| format!(r"\{:02x}", rng.u8(..))));
        let value =
            "(i32.add (i32.const 1024) (select (i32.const 0) (local.get $done) (i32.load (i32.const 4212))))";
        let cell = CELL
            .replace("(memory 1)", &format!(r#"(memory 1) (data (i32.const 1024) "{noise}")"#))
            .replace("(i32.const 5) (i32.const 1024)", &format!("(i32.const 5) {value}"));
        let link_model = LinkModel { link_mbit_s, ..LinkModel::default() };
        let mut sim = Sim::new(Setup { real_signatures: false, link_model, ..setup });
        let cell = sim.install(0, 1, &wat::parse_str(&cell).unwrap());
        (0..rows).step_by(2_000).for_each(|first| sim.call::<()>(cell, "write", &[first, 2_000, 900, 0, 0]));
        Self { sim, cell, rows, written: 0 }
    }

    fn run_until(&mut self, limit: Duration, mut is_done: impl FnMut(&mut Sim) -> bool) -> bool {
        let end = self.sim.now() + limit;
        while self.sim.now() < end && !is_done(&mut self.sim) {
            let (client, args) =
                (self.sim.new_client(), [self.written % self.rows, 1_200, 4, 1, self.written]);
            self.sim.begin_call(&client, self.cell, "write", &args);
            self.written += 1_200;
            self.sim.run_for(SECOND / 5);
        }
        is_done(&mut self.sim)
    }

    /// Node 3 is away for 40 s, and then has 90 s to serve. Returns the most memory that its state has taken.
    fn returns(&mut self, is_wiped: bool, mut meanwhile: impl FnMut(&mut Sim)) -> usize {
        self.sim.kill([3]);
        self.run_until(40 * SECOND, |_| false);
        if is_wiped {
            self.sim.wipe([3])
        } else {
            self.sim.start([3])
        }
        let (start, mut peak_bytes) = (self.sim.now(), 0);
        let serves = self.run_until(90 * SECOND, |sim| {
            meanwhile(sim);
            peak_bytes = peak_bytes.max(sim.resident_bytes(3));
            sim.status(3).unwrap().phase == Phase::Serving
        });
        let took = self.sim.now().since(start);
        println!("{took:.0?}, and {} bytes", self.sim.metric(3, "tess_snapshot_received_bytes_total"));
        assert!(serves, "the node is still catching up\n{}", self.sim.describe());
        assert!(took > 15 * SECOND, "the story needs a download that outlasts a pin");
        peak_bytes
    }
}

#[test]
fn a_node_returns_though_the_state_changes_faster_than_it_can_be_fetched() {
    let mut churn = Churn::new(ROWS, Setup { memory_budget_bytes: 256 << 20, ..four_nodes() });
    churn.returns(false, |_| {});
}

#[test]
fn a_wiped_node_returns_though_neither_it_nor_its_sources_have_the_memory_for_a_changing_state() {
    let memory_budget_bytes = 24 << 20;
    for (setup, _) in with_and_without_a_write_buffer(4, memory_budget_bytes) {
        let mut churn = Churn::new(ROWS, setup);

        let peak_bytes = churn.returns(true, |_| {});

        assert!(peak_bytes < 3 * memory_budget_bytes, "it took {} MiB", peak_bytes >> 20);
    }
}

/// Node 3 follows the chain from the start of its download, and a power cut in the middle does not make it forget that
/// it has no state. Once it has one, the subnet can do without another node.
#[test]
fn a_wiped_node_casts_no_vote_until_it_has_a_state() {
    let mut churn = Churn::new(ROWS / 3, four_nodes());
    churn.run_until(70 * SECOND, |_| false);
    churn.sim.wipe([3]);
    let votes = count_votes(&mut churn.sim, 3);
    let has_state = |sim: &mut Sim| sim.metric(3, "tess_snapshots_fetched_total") > 0;
    let follows_in_silence = |churn: &mut Churn| {
        let height = churn.sim.status(0).unwrap().finalized.plus(5);
        assert!(churn.run_until(10 * SECOND, |sim| sim.status(3).unwrap().finalized > height));
        assert!(!has_state(&mut churn.sim), "the story needs a longer download");
        assert_eq!(votes.get(), 0, "it has voted without a state");
    };

    follows_in_silence(&mut churn);
    churn.sim.power_off([3]);
    churn.sim.start([3]);
    follows_in_silence(&mut churn);

    assert!(churn.run_until(60 * SECOND, |sim| {
        assert!(has_state(sim) || votes.get() == 0, "it has voted without a state");
        sim.status(3).unwrap().phase == Phase::Serving
    }));
    churn.sim.kill([0]);
    churn.sim.call::<()>(churn.cell, "write", &[0u32, 1, 4, 1, 0]);
}

/// Counts the node's votes and blocks from now on.
fn count_votes(sim: &mut Sim, node: usize) -> Rc<Cell<usize>> {
    let votes = Rc::new(Cell::new(0));
    let counted = votes.clone();
    sim.meddle(move |sending| {
        let is_vote = match &sending.message {
            PeerMessage::Consensus(_, Message::Vote(_)) => true,
            PeerMessage::Consensus(_, Message::Proposal(it)) => usize::from(it.block.maker.0) == node,
            _ => false,
        };
        counted.update(|votes| votes + usize::from(is_vote && sending.from == node));
    });
    votes
}

/// Node 0 signs headers but casts no vote, so every block needs the vote of node 3, and its calls can be certified without it.
#[test]
fn the_batches_that_a_node_votes_for_during_a_download_are_bounded_too() {
    let test_limits = TestLimits { kept_batch_bytes: Some(1 << 20), ..TestLimits::default() };
    let mut churn = Churn::new(ROWS, Setup { test_limits, memory_budget_bytes: 256 << 20, ..four_nodes() });
    churn.run_until(35 * SECOND, |_| false);
    churn.sim.kill([3]);
    churn.run_until(40 * SECOND, |_| false);
    let Churn { mut sim, cell, .. } = churn;
    sim.let_client_give_up(false);
    sim.start([3]);
    sim.meddle(|sending| {
        if let (0, PeerMessage::Consensus(_, Message::Vote(_) | Message::Proposal(_) | Message::Chain(_))) =
            (sending.from, &sending.message)
        {
            sending.to = NodeSet::EMPTY;
        }
    });
    let (mut args, start) = ([0u32; 4_000], sim.now());
    args[..4].copy_from_slice(&[0, 1, 4, 1]);

    while sim.metric(3, "tess_snapshots_fetched_total") == 0 {
        let client = sim.new_client();
        let call = sim.sign(&client, cell, "write", &encode(&args));
        sim.send_to(1, call);
        sim.run_for(SECOND / 20);
        let held = sim.metric(3, "tess_batches_held_bytes");
        assert!(held < 3 << 20, "it holds {held} bytes of batches");
        assert!(sim.now().since(start) < 90 * SECOND, "{}", sim.describe());
    }

    assert!(sim.now().since(start) > 15 * SECOND, "the story needs a longer download");
    comes_back(&mut sim, 3, 20 * SECOND);
}

/// Node 6 is down, so three honest sources are left, where a node can usually count on four. Each newer pin has five.
#[test]
fn liars_that_offer_only_the_newest_pin_cannot_keep_a_download_turning() {
    let mut churn = Churn::new(ROWS, Setup { nodes: 7, memory_budget_bytes: 128 << 20, ..four_nodes() });
    churn.sim.kill([6]);
    (0..2).for_each(|liar| churn.sim.distrust(liar));
    churn.sim.meddle(|sending| {
        if let (0 | 1, PeerMessage::Snapshots(offers)) = (sending.from, &mut sending.message) {
            offers.drain(..offers.len().saturating_sub(1));
        }
    });

    churn.returns(false, |_| {});
}

#[test]
fn a_node_that_is_cut_off_now_and_then_goes_on_with_the_same_snapshot() {
    let mut churn = Churn::new(ROWS, Setup { memory_budget_bytes: 256 << 20, ..four_nodes() });

    churn.returns(false, |sim| match sim.elapsed().as_secs() % 12 {
        0..2 => sim.partition([3]),
        _ => sim.heal([3]),
    });
}

/// The subnet goes on with three nodes, and the fourth only ever asks them to keep one state.
#[test]
fn a_lease_lasts_while_it_is_renewed_and_its_state_goes_to_the_disk() {
    let mut churn = Churn::new(6_000, Setup { memory_budget_bytes: 40 << 20, ..four_nodes() });
    churn.sim.kill([3]);
    // The pin is then of a height that node 0 has in no checkpoint.
    churn.run_until(37 * SECOND, |_| false);
    let pin = *offers_of(&mut churn.sim).last().unwrap();

    churn.run_until(70 * SECOND, |sim| {
        sim.inject(3, 0, &PeerMessage::KeepSnapshot(pin));
        false
    });

    assert!(offers_of(&mut churn.sim).contains(&pin));
    assert_reached(&["checkpoint: an old version is spilled"]);
    churn.run_until(12 * SECOND, |_| false);
    assert!(!offers_of(&mut churn.sim).contains(&pin), "a lease that is not renewed lapses");
}

/// Rule `state.old`. No peer asks for anything at first, so the only old state is the pin. Each call rewrites the same rows, so
/// the pin has a copy of them that no checkpoint takes.
#[test]
fn a_pin_that_crowds_the_memory_is_spilled_and_can_still_be_fetched() {
    let [_, (setup, memory_budget_bytes)] = with_and_without_a_write_buffer(4, 3 << 20);
    let (mut churn, mut peak_bytes) = (Churn::new(1_200, setup), 0);
    churn.sim.slow(0..4, WorkerKind::Checkpoint, SECOND / 5);
    churn.run_until(6 * SECOND, |_| false);
    tess_sim::take_probe_counts();

    churn.run_until(16 * SECOND, |sim| {
        peak_bytes = peak_bytes.max(sim.resident_bytes(0));
        false
    });

    assert_reached(&["checkpoint: an old version is spilled"]);
    assert!(peak_bytes < 2 * memory_budget_bytes, "it took {} KiB", peak_bytes >> 10);
    churn.sim.wipe([3]);
    assert!(churn.run_until(30 * SECOND, |sim| sim.status(3).unwrap().phase == Phase::Serving));
    assert!(churn.sim.metric(3, "tess_snapshots_fetched_total") > 0);
}

#[test]
fn later_leases_cannot_end_that_of_the_peer_whose_turn_it_is() {
    assert_first_lease_lasts(|turn| turn);
}

/// What is left of bug 30. That is the lot of a peer before its hour, and of a download that outlasts it.
#[test]
#[should_panic(expected = "the first lease has ended")]
fn later_leases_cannot_end_that_of_a_peer_whose_turn_it_is_not() {
    assert_first_lease_lasts(|turn| turn % 12 + 1);
}

/// One peer leases a state, and then all the others lease later ones, until the source has no room for more.
fn assert_first_lease_lasts(first_by_turn: impl Fn(usize) -> usize) {
    let mut churn = Churn::new(10_000, Setup { nodes: 13, memory_budget_bytes: 8 << 20, ..four_nodes() });
    churn.sim.kill(9..13);
    let honest = first_by_turn((churn.sim.now().0 / 3_600_000_000 % 13).max(1) as usize);
    let mut leases = Vec::new();

    for peer in [honest].into_iter().chain((1..13).filter(|peer| *peer != honest)) {
        leases.push((peer, *offers_to(&mut churn.sim, peer).last().unwrap()));
        churn.run_until(5 * SECOND, |sim| {
            leases.iter().for_each(|(peer, pin)| sim.inject(*peer, 0, &PeerMessage::KeepSnapshot(*pin)));
            false
        });
    }

    assert_reached(&["catch-up: a lease costs too much, and ends"]);
    assert!(offers_to(&mut churn.sim, honest).contains(&leases[0].1), "the first lease has ended");
}

/// Bug 155. Backups ask in their source's own name. Six begin one after another, and each goes on asking for its own pin.
#[test]
fn backups_of_one_node_have_a_lease_each_up_to_a_bound() {
    let mut sim = Sim::new(Setup { real_signatures: false, ..four_nodes() });
    sim.run_for(10 * SECOND);
    let (newest, served) = (Rc::new(Cell::new(None)), Rc::new(Cell::new([false; 6])));
    let (offered, answered) = (newest.clone(), served.clone());
    sim.meddle(move |sending| match &sending.message {
        PeerMessage::Snapshots(offers) if sending.from == 0 => offered.set(offers.last().copied()),
        PeerMessage::Piece(piece) => {
            let (_, backup, pieces): ([u8; 32], u64, Vec<Vec<u8>>) = decode(&encode(piece)).unwrap();
            let mut all = answered.get();
            all[backup as usize] = !pieces.is_empty();
            answered.set(all);
        }
        _ => {}
    });
    let fetch = |sim: &mut Sim, requests: &[PeerMessage], seconds: usize| {
        for request in requests.iter().cycle().take(seconds * 2) {
            sim.inject(0, 0, request);
            sim.run_for(SECOND / 2);
        }
    };
    let begin = |sim: &mut Sim, backup: u64| {
        sim.inject(0, 0, &PeerMessage::FetchSnapshots);
        sim.run_for(SECOND / 10);
        let pin = newest.get().unwrap().header;
        let request = (pin.height, pin.root, backup, vec![(Vec::<bool>::new(), true)]);
        PeerMessage::FetchPiece(decode(&encode(&request)).unwrap())
    };

    let mut requests = Vec::new();
    for backup in 0..6 {
        requests.push(begin(&mut sim, backup));
        fetch(&mut sim, &requests, 7);
    }
    fetch(&mut sim, &requests, 40);
    assert_eq!(served.get(), [true, true, true, true, false, false]);

    // The first has ended, and the last turns to a newer pin.
    requests[5] = begin(&mut sim, 5);
    fetch(&mut sim, &requests[1..], 40);
    assert_eq!(served.get()[1..], [true, true, true, false, true]);
}

fn offers_of(sim: &mut Sim) -> Vec<Height> {
    offers_to(sim, 3)
}

/// The heights that node 0 offers `peer`.
fn offers_to(sim: &mut Sim, peer: usize) -> Vec<Height> {
    let heights = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let seen = heights.clone();
    sim.meddle(move |sending| {
        if let (0, PeerMessage::Snapshots(offers)) = (sending.from, &sending.message)
            && sending.to.iter().any(|node| usize::from(node.0) == peer)
        {
            seen.replace(offers.iter().map(|offer| offer.header.height).collect());
        }
    });
    sim.inject(peer, 0, &PeerMessage::FetchSnapshots);
    sim.run_for(SECOND / 10);
    heights.take()
}

/// Node 3 is still far behind once it has its snapshot, and its state worker then takes `step` for each job. Returns how many
/// further downloads were overtaken, given up and finished before it served.
fn further_downloads(rows: u32, step: Duration) -> [u64; 3] {
    let mut churn = Churn::with_links_of(8, rows, Setup { memory_budget_bytes: 256 << 20, ..four_nodes() });
    let fetched = |sim: &Sim| sim.metric(3, "tess_snapshots_fetched_total");
    churn.sim.kill([3]);
    churn.run_until(40 * SECOND, |_| false);
    churn.sim.start([3]);
    assert!(churn.run_until(120 * SECOND, |sim| fetched(sim) > 0));
    churn.sim.slow([3], WorkerKind::State, step);

    let serves = churn.run_until(150 * SECOND, |sim| sim.status(3).unwrap().phase == Phase::Serving);

    assert!(serves, "the node is still catching up\n{}", churn.sim.describe());
    let probes = tess_sim::take_probe_counts();
    let count = |probe| probes.get(probe).copied().unwrap_or(0);
    [
        count("catch-up: execution overtakes a download"),
        count("catch-up: a download is given up for the replay"),
        fetched(&churn.sim) - 1,
    ]
}

/// Rule `snapshot.when`. The node executes its way past the second snapshot before rule `snapshot.gains` gives that up, and is
/// then still over 20 s behind.
#[test]
fn a_node_whose_execution_has_overtaken_a_download_begins_no_other() {
    assert_eq!(further_downloads(ROWS, SECOND / 7), [1, 0, 0]);
}

/// Rule `snapshot.gains`. The replay needs more than half of the time that the second snapshot would save.
#[test]
fn a_node_that_is_far_behind_and_has_given_up_a_download_begins_no_other() {
    assert_eq!(further_downloads(ROWS / 2, SECOND / 4), [0, 1, 0]);
}

/// Bug 113. The first download was aimed from the empty state, whose time is decades back. The node then executes more
/// slowly than the subnet, so only snapshots can keep it near.
#[test]
fn a_node_that_overtook_a_download_begins_another_once_it_falls_further_behind() {
    let mut churn = Churn::new(2_000, four_nodes());
    churn.run_until(8 * SECOND, |_| false);
    churn.sim.meddle(|sending| {
        if matches!(sending.message, PeerMessage::FetchPiece(_)) {
            sending.to = NodeSet::EMPTY;
        }
    });
    churn.sim.slow([3], WorkerKind::State, 2 * SECOND);
    churn.sim.wipe([3]);
    let mut is_overtaken = false;
    assert!(churn.run_until(60 * SECOND, |_| {
        is_overtaken |=
            tess_sim::take_probe_counts().contains_key("catch-up: execution overtakes a download");
        is_overtaken
    }));
    churn.sim.meddle(|_| {});

    let fetches = churn.run_until(60 * SECOND, |sim| sim.metric(3, "tess_snapshots_fetched_total") > 0);

    assert!(fetches, "it only falls further behind\n{}", churn.sim.describe());
}

/// Bug 30. The bound is lowered so far that the calls of a few seconds pass it.
#[test]
fn a_node_returns_though_the_calls_during_one_download_outgrow_its_memory() {
    let test_limits = TestLimits { kept_batch_bytes: Some(4 << 10), ..TestLimits::default() };
    for withheld_for in [Duration::ZERO, 10 * SECOND] {
        let mut churn =
            Churn::new(ROWS, Setup { test_limits, memory_budget_bytes: 256 << 20, ..four_nodes() });
        // Batches stay in memory for 20 s, which is about as long as the download takes by itself.
        let mut first_piece_at = None;
        churn.sim.meddle(move |sending| {
            if matches!(sending.message, PeerMessage::Piece(_))
                && sending.at.since(*first_piece_at.get_or_insert(sending.at)) < withheld_for
            {
                sending.to = NodeSet::EMPTY;
            }
        });
        churn.returns(false, |_| {});
    }
    assert_reached(&["catch-up: a block's batches are read back from the disk"]);
}

#[test]
fn the_batches_of_a_long_download_wait_on_the_disk() {
    downloads_beside_large_calls(Churn::new(
        ROWS * 4 / 3,
        Setup { memory_budget_bytes: 256 << 20, ..four_nodes() },
    ));
}

#[test]
fn the_batches_of_a_download_over_a_thin_link_wait_on_the_disk() {
    downloads_beside_large_calls(Churn::with_links_of(
        16,
        ROWS,
        Setup { memory_budget_bytes: 256 << 20, ..four_nodes() },
    ));
}

/// Bug 4702. Early in its download, the node hears nothing of consensus for 12 s, as a thin link can bring about.
#[test]
#[should_panic(expected = "bytes of batches")]
fn they_do_so_though_the_node_is_late_to_see_them_finalized() {
    let mut churn = Churn::with_links_of(16, ROWS, Setup { memory_budget_bytes: 256 << 20, ..four_nodes() });
    let mut first_piece_at = None;
    churn.sim.meddle(move |sending| match sending.message {
        PeerMessage::Piece(_) => _ = first_piece_at.get_or_insert(sending.at),
        PeerMessage::Consensus(..) if first_piece_at.is_some_and(|at| sending.at.since(at) < 12 * SECOND) => {
            sending.to = sending.to.without(NodeIndex(3))
        }
        _ => {}
    });
    downloads_beside_large_calls(churn);
}

/// A wiped node fetches the state, and meanwhile the subnet takes 320 KB of calls a second. Once it is cut off for long
/// enough to be without sources, when the first of those calls are on its disk alone.
fn downloads_beside_large_calls(mut churn: Churn) {
    churn.run_until(70 * SECOND, |_| false);
    churn.sim.wipe([3]);
    let (mut args, cell, start) = ([0u32; 4_000], churn.cell, churn.sim.now());
    args[..4].copy_from_slice(&[0, 1, 4, 1]);

    let serves = churn.run_until(90 * SECOND, |sim| {
        match sim.now().since(start).as_secs() {
            25..27 => sim.partition([3]),
            _ => sim.heal([3]),
        }
        for _ in 0..4 {
            let client = sim.new_client();
            let call = sim.sign(&client, cell, "write", &encode(&args));
            sim.send_to(1, call);
        }
        // No node needs a batch in memory for more than 20 s, and one sweep.
        let held = sim.metric(3, "tess_batches_held_bytes");
        let has_state = sim.metric(3, "tess_snapshots_fetched_total") > 0;
        assert!(has_state || held < 23 * 330_000, "it holds {held} bytes of batches");
        sim.status(3).unwrap().phase == Phase::Serving
    });

    assert!(serves, "{}", churn.sim.describe());
    assert!(churn.sim.now().since(start) > 30 * SECOND, "the story needs a longer download");
    assert_eq!(churn.sim.metric(3, "tess_snapshots_fetched_total"), 1);
    assert_reached(&["catch-up: a block's batches are read back from the disk"]);
}

/// The peers have let go of the batches whose copies are damaged, so the node needs a second snapshot.
#[test]
fn a_node_returns_though_the_batches_that_wait_on_its_disk_have_rotted() {
    let test_limits = TestLimits { log_segment_bytes: Some(8 << 10), ..TestLimits::default() };
    let mut churn = Churn::with_links_of(6, ROWS / 2, Setup { test_limits, ..four_nodes() });
    churn.sim.kill([3]);
    churn.run_until(40 * SECOND, |_| false);
    // The node opens the same file, and takes its name away.
    let spool = churn.sim.disk(3).open("spool").unwrap();
    churn.sim.start([3]);
    churn.run_until(25 * SECOND, |_| false);

    for at in (0..spool.size().unwrap()).step_by(97) {
        let mut byte = [0];
        spool.read_at(at, &mut byte).and_then(|()| spool.write_at(at, &[byte[0] ^ 1])).unwrap();
    }

    let serves = churn.run_until(150 * SECOND, |sim| sim.status(3).unwrap().phase == Phase::Serving);
    assert!(serves, "{}", churn.sim.describe());
    assert!(churn.sim.metric(3, "tess_snapshots_fetched_total") > 1, "the rot has not been met");
}

/// Node 3 returns to a busy subnet, and may spool only 16 KiB without getting a piece.
fn returns_with_a_small_spool() -> Churn {
    let test_limits = TestLimits { spooled_in_vain_bytes: Some(16 << 10), ..TestLimits::default() };
    let mut churn = Churn::with_links_of(480, 2_000, Setup { test_limits, ..four_nodes() });
    churn.sim.kill([3]);
    churn.run_until(70 * SECOND, |_| false);
    churn
}

/// Sends four calls of 16 KB.
fn send_large_calls(sim: &mut Sim, cell: CellId) {
    let mut args = [0u32; 4_000];
    args[..4].copy_from_slice(&[0, 1, 4, 1]);
    for _ in 0..4 {
        let client = sim.new_client();
        let call = sim.sign(&client, cell, "write", &encode(&args));
        sim.send_to(1, call);
    }
}

fn lose_pieces(sim: &mut Sim) {
    sim.meddle(|sending| {
        if let PeerMessage::Piece(_) = sending.message {
            sending.to = NodeSet::EMPTY;
        }
    });
}

/// Bug 118. The calls after the newest pin are over the bound, and no newer pin can come without node 3.
#[test]
fn a_node_that_has_spooled_too_much_in_vain_still_finishes_its_download() {
    let mut churn = returns_with_a_small_spool();
    let cell = churn.cell;
    lose_pieces(&mut churn.sim);
    churn.sim.start([3]);
    let end = churn.sim.now() + 8 * SECOND;
    churn.run_until(20 * SECOND, |sim| {
        send_large_calls(sim, cell);
        sim.now() > end && sim.now().0 % 5_000_000 > 3_000_000
    });

    churn.sim.kill([0]);
    churn.sim.meddle(|_| {});

    comes_back(&mut churn.sim, 3, 5 * SECOND);
    churn.sim.call::<()>(cell, "write", &[0u32, 1, 4, 1, 0]);
}

/// By the time that pieces come, the peers have let go of calls that the node did not spool.
#[test]
fn a_node_that_gets_no_piece_stops_spooling_and_returns_once_it_does() {
    let mut churn = returns_with_a_small_spool();
    // The node opens the same file, and takes its name away.
    let (cell, spool) = (churn.cell, churn.sim.disk(3).open("spool").unwrap());
    lose_pieces(&mut churn.sim);
    churn.sim.start([3]);
    churn.run_until(90 * SECOND, |sim| {
        send_large_calls(sim, cell);
        false
    });
    let (spooled, held) = (spool.size().unwrap(), churn.sim.metric(3, "tess_batches_held_bytes"));
    assert!((16 << 10..2 << 20).contains(&spooled), "it has spooled {spooled} bytes");
    assert!(held < 23 * 330_000, "it holds {held} bytes of batches");

    churn.sim.meddle(|_| {});

    let serves = churn.run_until(10 * SECOND, |sim| sim.status(3).unwrap().phase == Phase::Serving);
    assert!(serves, "{}", churn.sim.describe());
}

/// What is left of bug 29. A certificate needs the returning node's share, and so its state, which takes its link 19 s to carry.
#[test]
#[should_panic(expected = "no call is answered until the download ends")]
fn a_subnet_that_needs_a_returning_node_answers_within_5_s() {
    answers_as_one_node_returns_and_another_crashes(24);
}

/// Rule `catch-up.stalled`. At the usual rate the same 56 MB would take nearly 5 s by themselves.
#[test]
fn a_subnet_answers_within_5_s_if_the_links_can_carry_what_a_needed_node_has_missed() {
    answers_as_one_node_returns_and_another_crashes(480);
}

fn answers_as_one_node_returns_and_another_crashes(link_mbit_s: u32) {
    let mut churn =
        Churn::with_links_of(link_mbit_s, ROWS, Setup { memory_budget_bytes: 256 << 20, ..four_nodes() });
    churn.sim.kill([3]);
    churn.run_until(40 * SECOND, |_| false);
    let Churn { mut sim, cell, .. } = churn;
    sim.start([3]);
    sim.kill([0]);

    let client = sim.new_client();
    let call = sim.begin_call(&client, cell, "write", &[0u32, 1, 4, 1, 0]);

    let is_answered = sim.run_until(5 * SECOND, |_| call.answer().is_some());
    assert!(is_answered, "no call is answered until the download ends");
}

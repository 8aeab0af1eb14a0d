//! A trial in which the ways of recovering meet: long outages, slow downloads, rot, restores and power cuts.
//!
//! The usual storm is too short for an outage (rule `vote.outage`), and its states are fetched at once. Here each fault is struck
//! at a moment that matters to some node, such as the start of a download or the end of an outage.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use probe::Op;
use tess_consensus::{Message, Step};
use tess_disk::{Disk, MemoryDisk};
use tess_failpoints::take_probe_counts;
use tess_protocol::api::{Phase, Query, ReadAt, Request};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{CellId, Height, NodeIndex, NodeSet, SubnetId};
use tess_replica::{PeerMessage, TestLimits};

use crate::audit::audit;
use crate::nemesis::faults;
use crate::search::in_parallel;
use crate::setup::pick;
use crate::trial::{Pulse, drain, recover};
use crate::workload::Workload;
use crate::{Finding, LinkModel, Passed, Sending, Setup, Sim, Strategy, WorkerKind, strategies};

const SECOND: Duration = Duration::from_secs(1);
const STRUCK: SubnetId = SubnetId(0);
const ROWS: usize = 200;
const DEPTH: usize = 400;
/// The healed quorum may have to mend its states, and to execute a long outage, before it votes.
const PAUSE_MAX: Duration = Duration::from_secs(15);

/// Like [`search`](crate::search), with ordeals.
pub fn search_ordeals(
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
    mut report: impl FnMut((u64, Result<Passed, Finding>)) -> ControlFlow<()>,
) {
    let finding = |seed| move |message| Finding { seed, message };
    in_parallel(seeds, threads, trial, |seed, result| report((seed, result.map_err(finding(seed)))));
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Outage,
    NoCertificates,
    NoPieces,
    NoBatches,
    Deafness,
    Absence,
    PowerCut,
    PowerCutInAWrite,
    PowerCutInAStart,
    Pause,
    Partition,
    Readers,
    AnyRot,
    Miscompute,
    SlowWorker,
    UpgradeStop,
    Rot,
    Wipe,
    Rewind,
    Restore,
    Damage,
}

const FAULTS: [Fault; 21] = {
    use Fault::*;
    [
        Outage,
        NoCertificates,
        NoPieces,
        NoBatches,
        Deafness,
        Absence,
        PowerCut,
        PowerCutInAWrite,
        PowerCutInAStart,
        Pause,
        Partition,
        Readers,
        AnyRot,
        Miscompute,
        SlowWorker,
        UpgradeStop,
        Rot,
        Wipe,
        Rewind,
        Restore,
        Damage,
    ]
};

/// What the network of the struck subnet loses or holds back.
#[derive(Default)]
struct Losses {
    votes: Option<Step>,
    header_shares: bool,
    batches_to: NodeSet,
    /// Throughout, since these states would otherwise be fetched before anything else can happen.
    pieces_late_by: Duration,
    loses_pieces: bool,
}

struct Ordeal {
    sim: Sim,
    workload: Workload,
    rng: Rng,
    size: usize,
    /// The cell with the rows that rot.
    archive: CellId,
    losses: Rc<RefCell<Losses>>,
    backup: MemoryDisk,
    /// The nodes that count among the f, each until it serves above that height.
    faulty: BTreeMap<usize, Height>,
    /// Those whose disks have ever been tampered with.
    rotten: BTreeSet<usize>,
    /// Those that a stranger asks to retain heights.
    readers: Vec<usize>,
    /// The faults that last, with the step at which each ends.
    lasting: Vec<(usize, Fault, Vec<usize>)>,
}

fn trial(seed: u64) -> Passed {
    take_probe_counts();
    let mut ordeal = Ordeal::new(Rng::with_seed(seed));
    let (share, steps) = (pick(&mut ordeal.rng, &[0.3, 0.5, 1.0]), ordeal.rng.usize(4..16));
    let mut kinds = Vec::from_iter(FAULTS.into_iter().filter(|_| ordeal.rng.f64() < share));
    kinds.push(pick(&mut ordeal.rng, &[Fault::PowerCut, Fault::PowerCutInAWrite, Fault::Rot]));
    kinds.push(pick(&mut ordeal.rng, &[Fault::Wipe, Fault::Restore, Fault::Deafness, Fault::NoBatches]));
    for step in 0..steps {
        let fault = pick(&mut ordeal.rng, &kinds);
        let nodes = ordeal.strike(fault);
        ordeal.lasting.push((step + ordeal.rng.usize(..4), fault, nodes));
        ordeal.await_a_moment();
        for (_, fault, nodes) in Vec::from_iter(ordeal.lasting.extract_if(.., |(end, ..)| *end <= step)) {
            ordeal.end(fault, nodes);
            if ordeal.rng.bool() {
                ordeal.await_a_moment();
            }
        }
    }

    let healed = ordeal.relent();
    let Ordeal { mut sim, mut workload, .. } = ordeal;
    workload.finish(&mut sim);
    sim.let_client_give_up(true);
    let mut pulse = Pulse::new(&sim);
    pulse.pause_max = PAUSE_MAX;
    let recovered_in = recover(&mut sim, &mut pulse, &healed, &workload);
    drain(&mut sim, &mut pulse, &healed);
    audit(&mut sim, &workload);
    Passed {
        digest: sim.digest,
        simulated: sim.elapsed(),
        calls: workload.calls.len(),
        longest_pause: pulse.longest_pause,
        recovered_in,
        probes: take_probe_counts(),
    }
}

fn row(number: usize) -> (Vec<u8>, Vec<u8>) {
    (format!("row {number:03}").into(), format!("the value of row {number:03}. ").repeat(100).into())
}

/// These keys make one path of the trie, and this one leaves it at that level.
fn deep_key(level: usize) -> Vec<u8> {
    [vec![0; level / 8], vec![0x80 >> (level % 8)]].concat()
}

/// Each node rots in a row of its own, so every row stays sound on most disks.
fn rotting_row(node: usize) -> (Vec<u8>, Vec<u8>) {
    row(node * 20)
}

impl Ordeal {
    fn new(mut rng: Rng) -> Self {
        let (subnets, nodes) = pick(
            &mut rng,
            &[(1, 2), (1, 3), (1, 4), (1, 4), (1, 4), (1, 4), (2, 4), (1, 5), (1, 6), (1, 7), (1, 8)],
        );
        let setup = Setup {
            seed: rng.u64(..),
            subnets,
            nodes,
            real_signatures: false,
            memory_budget_bytes: pick(&mut rng, &[0, 128 << 10, 1 << 20, 64 << 20]),
            test_limits: TestLimits {
                log_segment_bytes: pick(&mut rng, &[None, Some(2 << 10), Some(32 << 10)]),
                kept_batch_bytes: pick(&mut rng, &[None, None, Some(4 << 10)]),
                ..TestLimits::default()
            },
            ..Setup::default()
        };
        tracing::info!(?setup);
        let (mut sim, size) = (Sim::new(setup), usize::from(nodes));
        let mut workload = Workload::new(Rng::with_seed(rng.u64(..)), &mut sim);
        workload.gap_ms_max = pick(&mut rng, &[400, 1_000]);
        let archive = sim.install_probe(0, 9);
        for first in (0..ROWS).step_by(5) {
            let script = Vec::from_iter((first..first + 5).map(row).map(|(key, value)| Op::Put(key, value)));
            sim.call::<()>(archive, "run", &script);
        }
        let deep_keys = Vec::from_iter((0..DEPTH).map(|level| Op::Put(deep_key(level), Vec::new())));
        deep_keys.chunks(100).for_each(|script| sim.call::<()>(archive, "run", &script.to_vec()));
        sim.install_costly_cell(0);
        sim.run_for(40 * SECOND);
        sim.save_disk(0..size);
        sim.let_client_give_up(false);

        let backup = sim.backup(0);
        if rng.u8(0..8) == 0 {
            tracing::info!("restoring the whole subnet");
            sim.kill(0..size);
            sim.restart_on(0, backup.fork());
            sim.forget_history(STRUCK, sim.status(0).expect("it has started").executed.next());
            (1..size).for_each(|node| sim.restart_on(node, backup.fork()));
            sim.save_disk(0..size);
        }
        if rng.u8(0..4) == 0 {
            sim.setup.link_model = LinkModel::draw(&mut rng);
        }
        let mut liars = Vec::from_iter(0..size);
        rng.shuffle(&mut liars);
        liars.truncate(pick(&mut rng, &[0, 0, 1, size]).min(faults(&sim)));
        if !liars.is_empty() {
            // Floods and full batches take minutes to simulate for each minute that they last.
            let mut strategy = Strategy { flood: None, ..strategies::draw(&mut rng) };
            strategy.contents.count = strategy.contents.count.min(3);
            tracing::info!(?liars, "{}", strategies::describe(&strategy));
            sim.collude(&liars, strategy);
        }

        let pieces_late_by = pick(&mut rng, &[0, 3, 7]) * SECOND / 10;
        let losses = Rc::new(RefCell::new(Losses { pieces_late_by, ..Losses::default() }));
        let shared = losses.clone();
        sim.meddle(move |sending| {
            if sending.from < size {
                shared.borrow().apply(sending);
            }
        });
        let faulty = liars.into_iter().map(|liar| (liar, Height(u64::MAX))).collect();
        let (rotten, readers, lasting) = Default::default();
        Self { sim, workload, rng, size, archive, losses, backup, faulty, rotten, readers, lasting }
    }

    /// Returns the victims.
    fn strike(&mut self, fault: Fault) -> Vec<usize> {
        let nodes = self.victims(fault);
        let Self { sim, rng, losses, .. } = self;
        tracing::info!(now = ?sim.elapsed(), ?nodes, "{fault:?}");
        let victims = nodes.iter().copied();
        if matches!(fault, Fault::Rot | Fault::AnyRot | Fault::Damage) {
            self.rotten.extend(victims.clone());
        }
        match fault {
            Fault::Outage => {
                losses.borrow_mut().votes = Some(pick(rng, &[Step::Finalize, Step::Finalize, Step::Confirm]));
                let rounds = pick(rng, &[20, 315, 330, 640]);
                let end = sim.observer.finalized(STRUCK).plus(rounds);
                self.run_until(240 * SECOND, |sim| sim.observer.notarized(STRUCK) >= end);
            }
            Fault::NoCertificates => losses.borrow_mut().header_shares = true,
            Fault::NoPieces => losses.borrow_mut().loses_pieces = true,
            Fault::NoBatches => {
                losses.borrow_mut().batches_to = victims.map(|node| NodeIndex(node as u8)).collect()
            }
            Fault::Deafness => sim.deafen(victims, true),
            Fault::Absence => sim.kill(victims),
            Fault::PowerCut => {
                sim.power_off(victims.clone());
                sim.start(victims);
            }
            Fault::PowerCutInAWrite => victims.for_each(|node| sim.fill_disk([node], rng.u64(0..30))),
            Fault::PowerCutInAStart => {
                for node in victims {
                    sim.power_off([node]);
                    let disk = sim.nodes[node].disk.clone();
                    disk.fail_after(rng.u64(0..10));
                    _ = tess_replica::open(sim.config(node), Arc::new(disk), sim.now());
                    sim.power_off([node]);
                    sim.start([node]);
                }
            }
            Fault::Pause => sim.pause(victims),
            Fault::Partition => sim.partition(victims),
            Fault::Readers => self.readers = nodes.clone(),
            Fault::AnyRot => victims.for_each(|node| flip_anywhere(&sim.nodes[node].disk, rng)),
            Fault::Miscompute => sim.miscompute(victims),
            Fault::SlowWorker => {
                let (lane, ms) = pick(
                    rng,
                    &[
                        (WorkerKind::Checkpoint, 600_000),
                        (WorkerKind::Checkpoint, 2_000),
                        (WorkerKind::Log, 300),
                        (WorkerKind::State, 200),
                    ],
                );
                sim.slow(victims, lane, Duration::from_millis(ms));
            }
            Fault::UpgradeStop => sim.stop_for_upgrade(victims, Some(sim.now() + 11 * SECOND)),
            Fault::Rot => {
                victims.for_each(|node| flip(&sim.nodes[node].disk, &rotting_row(node).1));
                let script = Vec::from_iter((0..self.size).map(|node| Op::Get(rotting_row(node).0)));
                let client = sim.new_client();
                sim.begin_call(&client, self.archive, "run", &script);
            }
            Fault::Wipe => sim.wipe(victims),
            Fault::Rewind => sim.rewind(victims),
            Fault::Restore => sim.restore(victims, &self.backup),
            Fault::Damage => sim.damage(victims),
        }
        nodes
    }

    fn victims(&mut self, fault: Fault) -> Vec<usize> {
        let (sim, all, faults) = (&self.sim, self.size, faults(&self.sim));
        let mut nodes = Vec::from_iter(0..all);
        self.rng.shuffle(&mut nodes);
        if self.rng.bool() {
            nodes.sort_by_key(|node| sim.status(*node).is_none_or(|status| status.phase == Phase::Serving));
        }
        if !matches!(
            fault,
            Fault::Wipe | Fault::Rewind | Fault::Restore | Fault::Damage | Fault::AnyRot | Fault::Miscompute
        ) {
            let any = self.rng.usize(1..=all);
            let count = pick(&mut self.rng, &[1, faults, any, all]);
            nodes.truncate(if fault == Fault::UpgradeStop { all } else { count });
            return nodes;
        }
        self.faulty.retain(|node, height| {
            let serving = sim.status(*node).filter(|status| status.phase == Phase::Serving);
            serving.and_then(|status| status.certificate).is_none_or(|it| it.header.height <= *height)
        });
        // Damage may lie unread on a disk for any time.
        let until = if matches!(fault, Fault::Damage | Fault::AnyRot) {
            Height(u64::MAX)
        } else {
            sim.observer.notarized(STRUCK).plus(6)
        };
        nodes.retain(|node| {
            let may_fail = self.faulty.contains_key(node) || self.faulty.len() < faults;
            if may_fail {
                self.faulty.entry(*node).and_modify(|height| *height = until.max(*height)).or_insert(until);
            }
            may_fail
        });
        nodes
    }

    fn end(&mut self, fault: Fault, nodes: Vec<usize>) {
        let Self { sim, losses, .. } = self;
        tracing::info!(now = ?sim.elapsed(), ?nodes, "{fault:?} ends");
        match fault {
            Fault::Outage => losses.borrow_mut().votes = None,
            Fault::NoCertificates => losses.borrow_mut().header_shares = false,
            Fault::NoPieces => losses.borrow_mut().loses_pieces = false,
            Fault::NoBatches => losses.borrow_mut().batches_to = NodeSet::EMPTY,
            Fault::Deafness => sim.deafen(nodes, false),
            Fault::Absence => sim.start(nodes),
            Fault::Pause => sim.resume(nodes),
            Fault::Partition => nodes.into_iter().for_each(|node| sim.nodes[node].side = 0),
            Fault::Readers => self.readers.clear(),
            // A checkpoint that has been put off would otherwise outlast the trial.
            Fault::PowerCutInAWrite | Fault::SlowWorker => {
                let is_struck = |node: &usize| {
                    let node = &sim.nodes[*node];
                    node.disk_fails || node.slowness.get(&WorkerKind::Checkpoint) > Some(&(10 * SECOND))
                };
                let struck = Vec::from_iter(nodes.iter().copied().filter(is_struck));
                nodes.iter().for_each(|node| sim.nodes[*node].slowness.clear());
                sim.power_off(struck.iter().copied());
                sim.start(struck);
            }
            Fault::UpgradeStop => sim.stop_for_upgrade(nodes, None),
            _ => {}
        }
    }

    /// Runs until something happens to a node's recovery, and then for a little longer.
    fn await_a_moment(&mut self) {
        let signs = [
            "tess_snapshot_target_height",
            "tess_snapshot_received_bytes_total",
            "tess_snapshots_fetched_total",
            "tess_states_distrusted_total",
            "tess_checkpoint_height",
            "tess_finalized_bytes_total",
            "no sign at all",
        ];
        let (sign, size) = (pick(&mut self.rng, &signs), self.size);
        let sum = |sim: &Sim| (0..size).map(|node| sim.metric(node, sign)).sum::<u64>();
        let (before, limit) = (sum(&self.sim), pick(&mut self.rng, &[2, 8, 25]) * SECOND);
        self.run_until(limit, |sim| sum(sim) != before);
        let longer = (pick(&mut self.rng, &[0, 1, 10, 30]) * SECOND / 10).mul_f64(self.rng.f64());
        self.run_until(longer, |_| false);
        for node in (0..size).filter(|node| !self.rotten.contains(node)) {
            let [distrusted, wrong] = ["tess_states_distrusted_total", "tess_wrong_roots_total"]
                .map(|name| self.sim.metric(node, name));
            assert!(distrusted == wrong, "restart: node {node} has found damage on a sound disk");
        }
    }

    fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Sim) -> bool) {
        let end = self.sim.elapsed() + limit;
        while self.sim.elapsed() < end && !is_done(&self.sim) {
            self.workload.act(&mut self.sim);
            if self.rng.u8(..40) == 0 {
                let put = Op::Put(deep_key(self.rng.usize(..DEPTH)), vec![self.rng.u8(..); 1_500]);
                let client = self.sim.new_client();
                self.sim.begin_call(&client, self.archive, "run", &vec![put]);
            }
            if let Some(node) = self.rng.choice(&self.readers) {
                let ranges =
                    vec![KeyRange::only(keys::cell_data(self.archive, &row(self.rng.usize(..ROWS)).0))];
                let query = Query { subnet: STRUCK, at: ReadAt::Retained { min: Height::GENESIS }, ranges };
                self.sim.ask_as_stranger(*node, Request::Query(Default::default(), query));
            }
            self.sim.run_for(Duration::from_micros(self.rng.u64(1..100_000)));
        }
    }

    /// Ends every fault, but leaves up to f nodes lying or down. Returns the others.
    fn relent(&mut self) -> Vec<usize> {
        for (_, fault, nodes) in std::mem::take(&mut self.lasting) {
            self.end(fault, nodes);
        }
        let sim = &mut self.sim;
        sim.calm(LinkModel::default());
        sim.meddler = None;
        let mut healed = Vec::from_iter(0..self.size);
        self.rng.shuffle(&mut healed);
        healed.sort_by_key(|node| sim.nodes[*node].lie.is_some());
        let left = healed.split_off(self.size - faults(sim));
        let stopped = Vec::from_iter(left.into_iter().filter(|_| self.rng.bool()));
        tracing::info!(now = ?sim.elapsed(), ?healed, ?stopped, "relenting");
        sim.kill(stopped);
        healed.extend(self.size..sim.nodes.len());
        sim.start(healed.iter().copied());
        healed
    }
}

impl Losses {
    fn apply(&self, sending: &mut Sending) {
        if self.votes == Some(Step::Confirm) {
            sending.break_unanimity();
        }
        match &sending.message {
            PeerMessage::Consensus(_, Message::Vote(vote)) if Some(vote.ballot.step) == self.votes => {
                sending.to = NodeSet::EMPTY
            }
            PeerMessage::HeaderShare(_) if self.header_shares => sending.to = NodeSet::EMPTY,
            PeerMessage::Batch(_) | PeerMessage::Batches(_) => sending.to = sending.to.minus(self.batches_to),
            PeerMessage::Piece(_) if self.loses_pieces => sending.to = NodeSet::EMPTY,
            PeerMessage::Piece(_) => sending.held_for = self.pieces_late_by,
            _ => {}
        }
    }
}

/// Flips a bit in each copy of `value` that a checkpoint has written.
fn flip(disk: &MemoryDisk, value: &[u8]) {
    for name in disk.list().into_iter().flatten().filter(|name| name.starts_with("state-segment")) {
        let file = disk.open(&name).expect("it exists");
        let mut bytes = vec![0; file.size().expect("it is open") as usize];
        file.read_at(0, &mut bytes).expect("it is that long");
        for (at, _) in bytes.windows(value.len()).enumerate().filter(|(_, bytes)| *bytes == value) {
            // The disk may be failing.
            _ = file.write_at(at as u64, &[bytes[at] ^ 1]).and_then(|()| file.sync());
        }
    }
}

/// Flips a bit in any record of the state, be it a branch or a leaf, in use or not.
fn flip_anywhere(disk: &MemoryDisk, rng: &mut Rng) {
    let mut names = disk.list().into_iter().flatten().filter(|name| name.starts_with("state-segment"));
    let Some(file) = names.next_back().map(|name| disk.open(&name).expect("it exists")) else { return };
    let (size, mut byte) = (file.size().expect("it is open"), [0]);
    let at = size.saturating_sub(rng.u64(1..=size.clamp(1, 30_000)));
    _ = file
        .read_at(at, &mut byte)
        .and_then(|()| file.write_at(at, &[byte[0] ^ 1]))
        .and_then(|()| file.sync());
}

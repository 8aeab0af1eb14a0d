//! A whole subnet goes back to a backup, while the subnet beside it remembers what has happened since (rule `slices.stamps`).

use std::collections::BTreeSet;
use std::time::Duration;

use probe::{Event, Message, Op, Record};
use tess_client::{Reading, Receipt};
use tess_consensus::Message::Vote;
use tess_consensus::Step;
use tess_disk::Disk;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::manager::{ANSWER_REALIGN, REALIGN, Realign};
use tess_protocol::{CellId, NodeSet, Proof, SubnetId, TenantId, Verdict, decode, encode};
use tess_replica::PeerMessage;
use tess_sim::{Setup, Sim, Ticket};

use crate::stories::{SECOND, add_at, comes_back, metric};

const RESTORED: SubnetId = SubnetId(0);
const OTHER: SubnetId = SubnetId(1);

/// Subnet 0 is restored, and loses what `meanwhile` did. Returns a counter of each subnet, which stood at 0 and 1 at the backup.
fn restored(meanwhile: impl FnOnce(&mut Sim, CellId, CellId)) -> (Sim, CellId, CellId) {
    restored_in(Setup { real_signatures: false, ..Setup::default() }, meanwhile)
}

fn restored_in(setup: Setup, meanwhile: impl FnOnce(&mut Sim, CellId, CellId)) -> (Sim, CellId, CellId) {
    let mut sim = Sim::new(Setup { subnets: 2, nodes: 4, ..setup });
    let (here, there) = (sim.install_probe(0, 1), sim.install_probe(1, 1));
    sim.call::<u64>(here, "run", &add_at(there));
    sim.run_for(5 * SECOND);
    sim.save_disk(0..4);
    let backup = sim.status(0).unwrap().finalized;
    meanwhile(&mut sim, here, there);
    sim.run_for(5 * SECOND);

    sim.kill(0..4);
    sim.run_for(60 * SECOND);
    sim.forget_history(RESTORED, backup.next());
    sim.rewind(0..4);
    (0..4).for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
    // Until the chain has passed the heights that clients saw.
    sim.run_for(120 * SECOND);
    (sim, here, there)
}

fn three_each_way(sim: &mut Sim, here: CellId, there: CellId) {
    for _ in 0..3 {
        sim.call::<u64>(here, "run", &add_at(there));
        sim.call::<u64>(there, "run", &add_at(here));
    }
}

/// Begins calls that cross, each in a slice of its own.
fn cross(sim: &mut Sim, from: CellId, to: CellId, calls: usize) -> Vec<Ticket<Receipt>> {
    let begin = |_| {
        let client = sim.new_client();
        let call = sim.begin_call(&client, from, "run", &add_at(to));
        sim.run_for(SECOND);
        call
    };
    (0..calls).map(begin).collect()
}

/// Returns whether the streams moved.
pub(crate) fn realign(sim: &mut Sim) -> bool {
    let (operator, manager) = (sim.operator(), CellId::manager(RESTORED, TenantId::OPERATOR));
    let call = sim.begin_call(
        &operator,
        manager,
        REALIGN,
        &Realign { peer: OTHER, head: None, backup_height: None },
    );
    let Verdict::Replied(question) = sim.wait(&call).verdict else { panic!("no question was asked") };
    let (peers, question) =
        (CellId { subnet: OTHER, ..manager }, decode::<(u64, Vec<(u8, u64)>)>(&question).unwrap());
    let call = sim.begin_call(&operator, peers, ANSWER_REALIGN, &(RESTORED, question));
    sim.wait(&call);
    let read = sim.begin_read(&operator, OTHER, vec![KeyRange::only(keys::realign_answer(RESTORED))]);
    let Reading { certificate, witness, .. } = sim.wait(&read);
    let head = Some(Proof { certificate, witness });
    let call =
        sim.begin_call(&operator, manager, REALIGN, &Realign { peer: OTHER, head, backup_height: None });
    match sim.wait(&call).verdict {
        Verdict::Replied(has_moved) => decode(&has_moved).unwrap(),
        other => panic!("{other:?}"),
    }
}

fn replies(sim: &mut Sim, calls: &[Ticket<Receipt>]) -> Vec<u64> {
    sim.run_for(15 * SECOND);
    let reply = |call: &Ticket<Receipt>| match call.answer() {
        Some(Ok(Receipt { verdict: Verdict::Replied(reply), .. })) => decode(reply).unwrap(),
        other => panic!("a call after the restore neither ran nor failed: {other:?}"),
    };
    calls.iter().map(reply).collect()
}

/// Six slices were lost, and the subnet sends fewer than that before the operator acts, or more.
#[test]
fn a_restored_subnet_drops_no_message() {
    for calls in [0, 2, 6, 9] {
        let (mut sim, here, there) = restored(three_each_way);
        let (mut out, mut back) = (cross(&mut sim, here, there, calls), cross(&mut sim, there, here, 2));
        sim.run_for(5 * SECOND);
        assert_eq!((sim.read(there, b"count"), sim.read::<u64>(here, b"count")), (Some(4u64), None));
        assert_eq!(metric(&sim, 0, r#"tess_stream_stopped{from="1"}"#), 1);

        assert!(realign(&mut sim));
        out.extend(cross(&mut sim, here, there, 1));
        back.extend(cross(&mut sim, there, here, 1));

        assert_eq!(replies(&mut sim, &out), Vec::from_iter(5..6 + calls as u64));
        assert_eq!(replies(&mut sim, &back), [1, 2, 3]);
        assert!((0..8).all(|node| metric(
            &sim,
            node,
            &format!(r#"tess_stream_stopped{{from="{}"}}"#, 1 - node / 4)
        ) == 0));
        assert!(!realign(&mut sim));
    }
}

/// Rule `streams.carriers`. Carriers hold slices whose numbers the realignment gives to others.
#[test]
fn a_restored_subnet_drops_no_message_that_carriers_bring() {
    let (mut sim, here, there) = restored_in(crate::many_streams::setup(0), three_each_way);
    let (mut out, mut back) = (cross(&mut sim, here, there, 9), cross(&mut sim, there, here, 2));
    tess_sim::take_probe_counts();

    assert!(realign(&mut sim));
    for _ in 0..20 {
        let client = sim.new_client();
        out.push(sim.begin_call(&client, here, "run", &add_at(there)));
        back.push(sim.begin_call(&client, there, "run", &add_at(here)));
        sim.run_for(SECOND / 4);
    }

    let sorted = |replies: Vec<u64>| Vec::from_iter(BTreeSet::from_iter(replies));
    assert_eq!(sorted(replies(&mut sim, &out)), Vec::from_iter(5..34));
    assert_eq!(sorted(replies(&mut sim, &back)), Vec::from_iter(1..23));
    assert!(tess_sim::take_probe_counts()["streams: a carrier seals slices"] > 20);
}

#[test]
fn a_restored_subnet_that_had_only_begun_to_answer_drops_no_message() {
    let (mut sim, here, there) = restored(|sim, here, there| {
        let send = Op::Send(Message::new(decode(&encode(&here)).unwrap(), "add", encode(&1u64), 0));
        let client = sim.new_client();
        let call = sim.begin_call(&client, there, "run", &vec![send]);
        sim.wait(&call);
    });
    let back = cross(&mut sim, there, here, 2);

    assert!(realign(&mut sim));

    assert_eq!(replies(&mut sim, &back), [1, 2]);
}

#[test]
fn streams_that_did_not_move_since_the_backup_need_no_operator() {
    let (mut sim, here, there) = restored(|_, _, _| {});

    let (out, back) = (cross(&mut sim, here, there, 2), cross(&mut sim, there, here, 2));

    assert_eq!((replies(&mut sim, &out), replies(&mut sim, &back)), (vec![2, 3], vec![1, 2]));
    assert!(!realign(&mut sim));
}

/// Calls that cross both ways, each of which has the far cell note its tag.
struct Traffic {
    cells: [CellId; 2],
    dice: fastrand::Rng,
    /// By tag.
    calls: Vec<Ticket<Receipt>>,
}

impl Traffic {
    fn run_for_up_to(&mut self, sim: &mut Sim, seconds: u32) {
        let end = sim.now() + (seconds * SECOND).mul_f64(self.dice.f64());
        while sim.now() < end {
            let (from, tag, client) = (self.dice.usize(..2), self.calls.len() as u64, sim.new_client());
            let to = decode(&encode(&self.cells[1 - from])).unwrap();
            let script = vec![Op::Forward(Message::run(to, &[Op::Note(tag)], tag))];
            self.calls.push(sim.begin_call(&client, self.cells[from], "run", &script));
            sim.run_for(SECOND.mul_f64(self.dice.f64()));
        }
    }

    /// Strikes either subnet, within the fault assumption.
    fn strike(&mut self, sim: &mut Sim) {
        let first = 4 * self.dice.usize(..2);
        match self.dice.u8(..6) {
            0 => sim.power_off(first..first + 4),
            1 => sim.power_off([first + self.dice.usize(..4)]),
            2 => sim.isolate(first..first + 4),
            3 => sim.meddle(move |sending| {
                let is_to_finalize =
                    matches!(&sending.message, PeerMessage::Consensus(_, Vote(it)) if it.ballot.step == Step::Finalize);
                if is_to_finalize && sending.from / 4 == first / 4 {
                    sending.to = NodeSet::EMPTY;
                }
            }),
            _ => {}
        }
        sim.start(0..8);
    }
}

fn heal(sim: &mut Sim) {
    sim.heal(0..8);
    sim.meddle(|_| {});
}

/// What `tess backup` keeps: a checkpoint, and no log.
fn checkpoint_files(disk: &impl Disk) -> Vec<(String, Vec<u8>)> {
    let read = |name: String| {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        (name, bytes)
    };
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("state-")).map(read).collect()
}

fn restore_amid_traffic(seed: u64) {
    let mut sim = Sim::new(Setup { seed, subnets: 2, nodes: 4, real_signatures: false, ..Setup::default() });
    let cells = [0, 1].map(|subnet| sim.install_probe(subnet, 1));
    let mut traffic = Traffic { cells, dice: fastrand::Rng::with_seed(seed), calls: Vec::new() };
    sim.let_client_give_up(false);
    let installed = sim.status(0).unwrap().finalized.0;
    while sim.metric(0, "tess_checkpoint_height") < installed {
        traffic.run_for_up_to(&mut sim, 2);
    }
    let backup = checkpoint_files(&sim.disk(0));
    for seconds in [10, 70] {
        traffic.run_for_up_to(&mut sim, seconds / 10);
        traffic.strike(&mut sim);
        traffic.run_for_up_to(&mut sim, seconds);
    }
    let lost_height = sim.status(0).unwrap().notarized;

    sim.kill(0..4);
    sim.run_for(2 * SECOND);
    for disk in (0..4).map(|node| sim.disk(node)) {
        disk.list().unwrap().iter().for_each(|name| disk.remove(name).unwrap());
        for (name, bytes) in &backup {
            disk.open(name).and_then(|file| file.write_at(0, bytes).and_then(|()| file.sync())).unwrap();
        }
    }
    sim.start(0..4);
    sim.forget_history(RESTORED, sim.status(0).unwrap().executed.next());
    let first_new = traffic.calls.len();
    for _ in 0..3 {
        traffic.run_for_up_to(&mut sim, 4);
        heal(&mut sim);
        (0..8).for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
        realign(&mut sim);
        traffic.strike(&mut sim);
    }
    heal(&mut sim);

    sim.run_for(20 * SECOND);
    let mut expected = Vec::new();
    for (tag, call) in traffic.calls.iter().enumerate().skip(first_new) {
        match call.answer() {
            Some(Ok(Receipt { verdict: Verdict::Replied(_), .. })) => expected.push(tag as u64),
            other => panic!("with seed {seed}, call {tag} ended in {other:?}\n{}", sim.describe()),
        }
    }
    // The client has seen those heights.
    while sim.status(0).unwrap().finalized <= lost_height {
        sim.run_for(10 * SECOND);
    }
    let mut noted = Vec::new();
    for cell in cells {
        let mut rest = Some(KeyRange::under(keys::cell_data(cell, b"records")));
        while let Some(range) = rest {
            let read = sim.begin_read(&sim.operator(), cell.subnet, vec![range]);
            let page = sim.wait(&read).pages.remove(0);
            let records = page.entries.iter().map(|(_, value)| decode::<Record>(value).unwrap());
            noted.extend(records.filter(|it| it.event == Event::Noted).map(|it| it.tag));
            rest = page.rest;
        }
    }
    noted.retain(|tag| *tag >= first_new as u64);
    noted.sort_unstable();
    assert_eq!(noted, expected, "with seed {seed}");
}

/// Slices are under way at the backup and at the loss, and either subnet may be in an outage or cut off when the other is restored.
#[test]
fn every_call_after_a_restore_amid_traffic_and_outages_runs_once() {
    (0..6).for_each(restore_amid_traffic);
}

/// Has the cell ask for randomness at uneven times, and returns all that it has been given.
fn draws(sim: &mut Sim, cell: CellId, settling: Duration) -> BTreeSet<Vec<u8>> {
    let mut dice = fastrand::Rng::with_seed(cell.number.into());
    for _ in 0..150 {
        let client = sim.new_client();
        sim.begin_call(&client, cell, "run", &vec![Op::Random(0)]);
        sim.run_for(Duration::from_millis(dice.u64(..1000)));
    }
    sim.run_for(settling);
    let read = sim.begin_read(
        &sim.operator(),
        cell.subnet,
        vec![KeyRange::under(keys::cell_data(cell, b"records"))],
    );
    let drawn = |record: &[u8]| match decode::<Record>(record).unwrap().event {
        Event::Replied(bytes) => bytes,
        other => panic!("{other:?}"),
    };
    sim.wait(&read).pages[0].entries.iter().map(|(_, record)| drawn(record)).collect()
}

/// Bug 735.
#[test]
fn randomness_does_not_repeat_after_a_restore() {
    let mut sim = Sim::subnet_of(4);
    let (dice, lottery) = (sim.install_probe(0, 1), sim.install_probe(0, 2));
    sim.run_for(5 * SECOND);
    sim.save_disk(0..4);
    let backup = sim.status(0).unwrap().finalized;
    let known = draws(&mut sim, dice, 2 * SECOND);

    sim.kill(0..4);
    sim.run_for(60 * SECOND);
    sim.forget_history(SubnetId(0), backup.next());
    sim.rewind(0..4);
    (0..4).for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
    // It settles until the chain has passed the heights that clients saw.
    let drawn = draws(&mut sim, lottery, 300 * SECOND);

    assert_eq!((known.len(), drawn.len()), (150, 150));
    assert_eq!(known.intersection(&drawn).count(), 0);
}

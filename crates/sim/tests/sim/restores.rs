//! A whole subnet goes back to a backup, while the subnet beside it remembers what has happened since (rule S8).

use probe::{Message, Op};
use tess_client::Receipt;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::manager::{REALIGN, Realign};
use tess_protocol::{CellId, SubnetId, TenantId, Verdict, decode, encode};
use tess_sim::{Setup, Sim, Ticket};

use crate::stories::{SECOND, add_at, comes_back, metric};

const RESTORED: SubnetId = SubnetId(0);
const OTHER: SubnetId = SubnetId(1);

/// Subnet 0 is restored, and loses what `meanwhile` did. Returns a counter of each subnet, which stood at 0 and 1 at the backup.
fn restored(meanwhile: impl FnOnce(&mut Sim, CellId, CellId)) -> (Sim, CellId, CellId) {
    let mut sim = Sim::new(Setup { subnets: 2, nodes: 4, real_signatures: false, ..Setup::default() });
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
fn realign(sim: &mut Sim) -> bool {
    let operator = sim.operator();
    let read = sim.begin_read(&operator, OTHER, vec![KeyRange::only(keys::stream_head(RESTORED))]);
    let head = sim.wait(&read).pages[0].entries[0].1.to_vec();
    let manager = CellId::manager(RESTORED, TenantId::OPERATOR);
    let call = sim.begin_call(&operator, manager, REALIGN, &Realign { peer: OTHER, head });
    sim.wait(&call).verdict == Verdict::Replied(encode(&true))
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

#[test]
fn nor_does_one_that_had_only_begun_to_answer() {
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

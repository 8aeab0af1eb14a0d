//! Rule `start.restored` (bug 4002). Restored nodes that are a quorum by themselves outvote no member that has not been named as gone.

use std::ops::Range;

use tess_disk::Disk;
use tess_protocol::api::Phase;
use tess_protocol::{CellId, NodeSet};
use tess_replica::PeerMessage;
use tess_sim::{Setup, Sim};

use crate::stories::{SECOND, add, comes_back};

const SURVIVOR: usize = 0;
const RESTORED: Range<usize> = 1..6;

/// Node 6 is gone. The survivor holds 501, which the others can get only by a snapshot. They have yet to start, with these files changed.
fn restored(seed: u64, added: &[&str], removed: &[&str]) -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { seed, nodes: 7, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    add(&mut sim, cell, 1);
    sim.run_for(70 * SECOND);
    let backup = sim.backup(0);
    add(&mut sim, cell, 500);
    sim.run_for(200 * SECOND);
    sim.kill(1..7);
    sim.restore(RESTORED, &backup);
    sim.kill(RESTORED);
    for disk in RESTORED.map(|node| sim.disk(node)) {
        added.iter().for_each(|name| drop(disk.open(name).unwrap()));
        removed.iter().for_each(|name| disk.remove(name).unwrap());
    }
    (sim, cell)
}

fn assert_waiting(sim: &mut Sim) {
    sim.start(RESTORED);
    let serves = |sim: &Sim| RESTORED.into_iter().any(|it| sim.status(it).unwrap().phase == Phase::Serving);
    assert!(!sim.run_until(30 * SECOND, serves), "{}", sim.describe());
}

#[test]
fn restored_nodes_wait_for_a_survivor_that_is_slow_or_cut_off_or_down() {
    for seed in 0..3 {
        let (mut sim, cell) = restored(seed, &["do-not-wait-for-0.6"], &[]);
        match seed {
            0 => sim.meddle(|sending| {
                if matches!(sending.message, PeerMessage::Piece(_) | PeerMessage::Blocks(_)) {
                    sending.to = NodeSet::EMPTY;
                }
            }),
            1 => sim.partition([SURVIVOR]),
            _ => sim.kill([SURVIVOR]),
        }
        assert_waiting(&mut sim);

        sim.meddle(|_| {});
        sim.heal(0..7);
        sim.start([SURVIVOR]);

        (0..6).for_each(|node| comes_back(&mut sim, node, 30 * SECOND));
        assert_eq!(add(&mut sim, cell, 1), 502);
        assert!(!sim.disk(1).list().unwrap().iter().any(|name| name.starts_with("do-not-wait")));
    }
}

#[test]
fn removing_the_mark_of_a_restore_ends_no_wait() {
    let (mut sim, _) = restored(0, &[], &["restored"]);
    sim.kill([SURVIVOR]);

    assert_waiting(&mut sim);
}

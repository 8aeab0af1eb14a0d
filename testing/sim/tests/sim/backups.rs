//! Rule `backup.complete` (bug 209). The height that a backup must reach covers every saved call.

use tess_crypto::SecretKey;
use tess_protocol::api::{Phase, Status};
use tess_protocol::{Addresses, Height, Network};
use tess_sim::{Setup, Sim};

use crate::stories::{SECOND, comes_back};

/// The last f nodes miss a call, and the first f lie about their heights or lose their disks. Any may then lose power.
#[test]
fn no_quorum_of_statuses_lets_a_backup_leave_out_a_saved_call() {
    let mut bounds = 0;
    for seed in 0..48 {
        let (mut dice, nodes) = (fastrand::Rng::with_seed(seed), [4, 7][seed as usize % 2]);
        let operator = SecretKey::from_seed([1; 32]).public();
        let subnet = Network::deal([2; 32], operator, 1, nodes, |_| Addresses::default()).0.subnets.remove(0);
        let (all, faults) = (0..usize::from(nodes), subnet.faults());
        let mut sim = Sim::new(Setup { seed, nodes, real_signatures: false, ..Setup::default() });
        let (cell, client) = (sim.install_probe(0, 1), sim.new_client());
        sim.partition(subnet.quorum()..all.end);
        let call = sim.begin_call(&client, cell, "add", &1u64);
        let saved = sim.wait(&call).height;

        let claim = [None, Some(Height(0)), Some(Height(u64::MAX))][dice.usize(..3)];
        if claim.is_none() {
            sim.wipe(0..faults);
        }
        sim.power_off(all.clone().filter(|_| dice.u8(..4) == 0));
        sim.start(all.clone());

        let bound = |sim: &Sim| {
            let status = |node| match (sim.status(node).unwrap(), claim.filter(|_| node < faults)) {
                (status, Some(finalized)) => Status { finalized, phase: Phase::Serving, ..status },
                (status, None) => status,
            };
            subnet.saved_height_bound(&Vec::from_iter(all.clone().map(status)))
        };
        for step in 0..100 {
            assert!(bound(&sim).is_none_or(|bound| bound >= saved), "seed {seed}\n{}", sim.describe());
            bounds += usize::from(step <= 50 && bound(&sim).is_some());
            if step == 50 {
                sim.heal(all.clone());
            }
            sim.run_for(SECOND / 50);
        }
        all.clone().for_each(|node| comes_back(&mut sim, node, 10 * SECOND));
        assert!((Some(saved)..Some(Height(u64::MAX))).contains(&bound(&sim)), "seed {seed}");
    }
    assert!(bounds > 100, "only {bounds} were given while nodes were cut off");
}

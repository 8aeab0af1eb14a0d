//! Rule `epoch.named`. These networks have been handed over to a later epoch.

use std::sync::Arc;

use tess_consensus::Record;
use tess_disk::Log;
use tess_protocol::api::Phase;
use tess_protocol::manager::{ADMIT, Admit, Quotas, Tenant};
use tess_protocol::{CellId, Epoch, Height, SubnetId, TenantId, encode};
use tess_replica::{Entry, PeerMessage};
use tess_signer::Mark;
use tess_sim::{Setup, Sim};

use crate::stories::{SECOND, add, add_at};

const EPOCH: Epoch = Epoch(7);

fn network(subnets: u16) -> Sim {
    let mut sim = Sim::new(Setup { subnets, nodes: 4, ..Setup::default() });
    (0..subnets).for_each(|subnet| while sim.hand_over(subnet, None) < EPOCH {});
    sim
}

/// Restarts node 0 with a mark that no round of the test will reach.
fn restart_with_mark(sim: &mut Sim, epoch: Epoch) {
    sim.kill([0]);
    let (mut log, _) = Log::open(Arc::new(sim.disk(0))).unwrap();
    let mark = Record::Mark(Mark::entering(Height(1_000_000)));
    log.append(mark.height().0, &encode(&Entry::Consensus(epoch, Box::new(mark))));
    log.sync().unwrap();
    sim.start([0]);
}

#[test]
fn a_later_epoch_skips_rounds_restarts_and_carries_calls_between_subnets() {
    let mut sim = network(2);
    let (here, there) = (sim.install_probe(0, 1), sim.install_probe(1, 1));
    sim.meddle(|sending| {
        if let PeerMessage::Consensus(_, tess_consensus::Message::Proposal(_)) = sending.message {
            sending.to = Default::default();
        }
    });
    sim.run_for(5 * SECOND);
    assert!(tess_sim::take_probe_counts().contains_key("consensus: a skip block ends a round"));
    sim.meddle(|_| {});
    sim.call::<u64>(here, "run", &add_at(there));

    sim.power_off(0..8);
    sim.start(0..8);

    assert_eq!(add(&mut sim, there, 1), 2);
}

#[test]
fn messages_that_name_another_epoch_do_not_make_a_quorum() {
    for (other, of_shares) in [(Epoch(6), false), (Epoch(8), false), (Epoch(6), true), (Epoch(8), true)] {
        let mut sim = network(1);
        let cell = sim.install_probe(0, 1);
        sim.kill([3]);
        sim.meddle(move |sending| match &mut sending.message {
            PeerMessage::Consensus(epoch, _) if !of_shares => *epoch = other,
            PeerMessage::HeaderShare(share) if of_shares => share.epoch = other,
            _ => {}
        });
        sim.run_for(SECOND);
        let before = sim.status(1).unwrap().certificate;

        sim.run_for(10 * SECOND);

        assert_eq!(sim.status(1).unwrap().certificate, before);
        sim.meddle(|_| {});
        assert_eq!(add(&mut sim, cell, 1), 1);
    }
}

#[test]
fn a_mark_of_an_earlier_epoch_does_not_keep_a_node_from_voting() {
    let mut sim = network(1);
    let cell = sim.install_probe(0, 1);
    sim.kill([3]);

    restart_with_mark(&mut sim, Epoch(6));

    assert_eq!(add(&mut sim, cell, 1), 1);
}

#[test]
#[should_panic(expected = "has reached epoch 8")]
fn a_node_whose_log_is_of_a_later_epoch_does_not_start() {
    let mut sim = network(1);
    sim.install_probe(0, 1);

    restart_with_mark(&mut sim, Epoch(8));
}

/// Bug 1503. Node 0's checkpoint is from before the tenant was admitted.
#[test]
fn a_node_that_starts_from_an_epochs_last_block_rejects_no_call_by_that_state() {
    let mut sim = Sim::subnet_of(4);
    sim.install_probe(0, 1);
    // The last block's certificate is held up until a checkpoint is due.
    sim.meddle(|sending| {
        if matches!(sending.message, PeerMessage::ComputedHeader(_)) {
            sending.to = Default::default();
        }
    });
    sim.begin_handover(0, None);
    sim.run_for(70 * SECOND);
    let last = sim.status(0).unwrap().executed;
    sim.meddle(|_| {});
    assert!(sim.run_until(10 * SECOND, |sim| sim.metric(0, "tess_checkpoint_height") == last.0));
    sim.kill([0]);
    let (operator, owner, id) = (sim.operator(), sim.new_client(), TenantId(2));
    let manager = |tenant| CellId::manager(SubnetId(0), tenant);
    let tenant = Tenant { name: "late".into(), owner: owner.public(), quotas: Quotas::default() };
    let admission = sim.begin_call(&operator, manager(TenantId::OPERATOR), ADMIT, &Admit { id, tenant });
    sim.wait(&admission);

    sim.partition([0]);
    sim.start([0]);
    sim.send_as_stranger(0, vec![sim.sign(&owner, manager(id), "barrier", &[])]);
    sim.run_for(SECOND);

    let status = sim.status(0).unwrap();
    let refused = |why| status.metric(&format!(r#"tess_refusals_total{{request="call",reason="{why}"}}"#));
    assert_eq!(status.phase, Phase::Behind);
    assert_eq!(["unknown_cell", "unavailable"].map(|why| refused(why).unwrap_or(0)), [0, 1]);
}

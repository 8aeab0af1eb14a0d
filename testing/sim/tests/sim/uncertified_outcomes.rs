//! Promises P9 and P11, while a subnet finalizes but cannot certify.

use tess_protocol::{Verdict, encode};
use tess_sim::{Setup, Sim, WorkerKind};

use crate::stories::SECOND;

/// Four nodes are down. The execution of a fifth stands still for that long, though it goes on voting. Nobody lies. A call
/// runs just as that begins, and its client never stops asking.
fn outcome_survives(seconds: u32) {
    let mut sim = Sim::new(Setup { real_signatures: false, ..Setup::default() });
    let (cell, client) = (sim.install_probe(0, 1), sim.new_client());
    sim.let_client_give_up(false);
    sim.kill(0..4);
    sim.slow([4], WorkerKind::State, seconds * SECOND);
    let signed = sim.sign(&client, cell, "add", &encode(&1u64));
    sim.send_to(12, signed.clone());
    let call = sim.send(&client, signed);

    sim.run_for((seconds - 1) * SECOND);
    assert!(call.answer().is_none());
    sim.heal(0..13);
    sim.start(0..13);
    sim.run_for(60 * SECOND);

    assert_eq!(sim.read(cell, b"count"), Some(1u64), "the call has run");
    let verdict = call.answer().map(|answer| answer.as_ref().map(|receipt| &receipt.verdict));
    assert!(
        matches!(verdict, Some(Ok(Verdict::Replied(_)))),
        "the call has run, and its client got {verdict:?}"
    );
}

#[test]
fn control_an_outcome_outlasts_a_minute_without_certificates() {
    outcome_survives(60);
}

#[test]
fn an_outcome_is_not_pruned_before_it_has_been_certified() {
    outcome_survives(100);
}

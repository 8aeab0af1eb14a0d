//! The operator's way in (rule `admission.operator`).

use tess_protocol::api::Phase;
use tess_protocol::manager::{ADMIT, Admit, Quotas, SUSPEND, Suspend, Tenant};
use tess_protocol::{CellId, SubnetId, TenantId, Verdict};
use tess_sim::{Sim, WorkerKind};

use crate::stories::SECOND;

#[test]
fn a_tenant_can_be_suspended_while_every_replica_lags() {
    let mut sim = Sim::subnet_of(4);
    let cell = sim.install_probe(0, 1);
    let (operator, manager) = (sim.operator(), CellId::manager(SubnetId(0), TenantId::OPERATOR));
    let tenant =
        Tenant { name: "hostile".into(), owner: sim.new_client().public(), quotas: Quotas::default() };
    let admission = sim.begin_call(&operator, manager, ADMIT, &Admit { id: TenantId(2), tenant });
    sim.wait(&admission);
    // Certificates now come too rarely for any replica to serve between them.
    sim.slow(0..4, WorkerKind::State, 7 * SECOND);
    let is_behind = |sim: &Sim| (0..4).all(|node| sim.status(node).unwrap().phase == Phase::Behind);
    assert!(sim.run_until(20 * SECOND, is_behind));

    let (user, refused_before) = (sim.new_client(), calls_refused_as_unavailable(&sim));
    let suspend = Suspend { id: TenantId(2), grace_gas: 0 };
    let suspension = sim.begin_call(&operator, manager, SUSPEND, &suspend);
    sim.run_for(SECOND / 4);
    assert!(is_behind(&sim));
    assert_eq!(calls_refused_as_unavailable(&sim), refused_before);

    sim.begin_call(&user, cell, "add", &1u64);
    sim.run_for(SECOND / 4);
    assert!(calls_refused_as_unavailable(&sim) > refused_before);
    assert_eq!(sim.wait(&suspension).verdict, Verdict::Replied(Vec::new()));
}

fn calls_refused_as_unavailable(sim: &Sim) -> u64 {
    let metrics = (0..4).flat_map(|node| sim.status(node).unwrap().metrics);
    let refusals =
        metrics.filter(|(name, _)| name == r#"tess_refusals_total{request="call",reason="unavailable"}"#);
    refusals.map(|(_, count)| count).sum()
}

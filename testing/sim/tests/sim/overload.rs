//! More calls than execution can run.

use tess_protocol::TenantId;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::Quotas;
use tess_sim::{Setup, Sim};

use crate::neighbours::move_in;
use crate::stories::SECOND;

/// `burn` takes about two million gas.
pub(crate) const CELL: &str = r#"(module (memory 1) (global (export "__heap_base") i32 (i32.const 1024))
    (func (export "call:nothing") (result i64) (i64.const 1))
    (func (export "call:burn") (result i64) (local $turns i32)
      (loop (drop (memory.grow (i32.const -1)))
        (br_if 0 (i32.ne (i32.const 400) (local.tee $turns (i32.add (local.get $turns) (i32.const 1))))))
      (i64.const 1)))"#;

/// Rule `admission.window`. The load of `drill slow-execution`, on a clock that no neighbour disturbs.
#[test]
fn three_times_too_many_costly_calls_beside_a_modest_tenant_keep_execution_steadily_busy() {
    let mut sim = Sim::new(Setup { nodes: 7, real_signatures: false, ..Setup::default() });
    let quotas = Quotas { assured_gas: BLOCK_GAS_MAX, ..Quotas::default() };
    let module = wat::parse_str(CELL).unwrap();
    let [[cheap, _], [costly, _]] = [1, 2].map(|id| move_in(&mut sim, 0, TenantId(id), quotas, &module));

    let gas_in_5_s = [(); 5].map(|()| {
        let before = sim.metric(0, "tess_gas_total");
        for node in (0..7).cycle().take(7_500) {
            let (flooder, client) = (sim.new_client(), sim.new_client());
            sim.send_to(node, sim.sign(&flooder, costly, "burn", &[]));
            sim.send_to(node, sim.sign(&client, cheap, "nothing", &[]));
            sim.run_for(SECOND / 1_500);
        }
        (sim.metric(0, "tess_gas_total") - before) / 1_000_000
    });

    // A unit of gas takes a nanosecond here.
    assert!(gas_in_5_s.iter().all(|millions| *millions >= 4_000), "{gas_in_5_s:?}");
}

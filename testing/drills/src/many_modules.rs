//! An honest neighbour with a thousand different modules of 100 KB, which are called in turn.

use anyhow::Result;
use tess_protocol::TenantId;
use tess_protocol::manager::Quotas;

use crate::flood::Flood;
use crate::hostile_tenant::HostileTenant;
use crate::neighbour::Neighbour;
use crate::{Drill, Figures};

const TENANT: TenantId = TenantId(10);

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let mut attack = tess_hostile::thousand_modules();
    let modules = drill.pick(attack.modules.len(), 4);
    attack.modules.truncate(modules);
    attack.calls.truncate(modules);
    let (seconds, per_s) = (drill.pick(60.0, 2.0), drill.pick(attack.calls_per_s.into(), 10.0));

    let (script, stage) = drill.stage(drill.standard(1, seconds as u64).trace()?, |_| {})?;
    let neighbour = Neighbour::move_in(&stage, Quotas::default(), &[])?;
    drill.progress.show("deploying the modules");
    let tenant = neighbour.runtime.block_on(HostileTenant::admit(&stage, &neighbour.pool, TENANT, attack))?;
    neighbour.runtime.block_on(tenant.install())?;

    let mut heard = Default::default();
    stage.play(&script, &drill.sale_options(), |clock| {
        let flood = Flood { patience_s: 30.0, ..Flood::new("modules", tenant.load(), 0.0..seconds, per_s) };
        neighbour.runtime.block_on(flood.pour(neighbour.pool.verifier().clone(), clock)).map(|it| heard = it)
    })?;

    let mut figures = drill.figures();
    let report = drill.conclude(stage, &mut figures)?;
    figures.waits(&report, 1);
    figures.add("most memory", report.measured.node_peak_rss_mib, "MiB");
    figures
        .add("the neighbour: offered", heard.sent as f64 / seconds, "calls/s")
        .in_full()
        .at_least(0.99 * per_s);
    figures
        .add("the neighbour: replies", heard.replies.len() as f64 / seconds, "calls/s")
        .at_least(drill.pick(0.99 * per_s, 0.1));
    figures.add("the neighbour: told to send it again later", heard.deferred as f64, "");
    figures
        .add("the neighbour: failed or rejected", (heard.failures + heard.rejected) as f64, "")
        .at_most(0.0);
    Ok(figures)
}

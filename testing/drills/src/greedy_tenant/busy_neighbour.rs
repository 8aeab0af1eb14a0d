//! The line Neighbour of the second target: in each subnet, another tenant takes all the gas that it may and rewrites 10 MB/s.

use anyhow::Result;
use futures_util::future::try_join_all;
use gatehouse_onsale::Standard;
use probe::Op;
use tess_protocol::SubnetId;
use tess_protocol::manager::Quotas;

use crate::drill::LAUNCH_SCALE_A_SUBNET;
use crate::flood::{Flood, Load};
use crate::neighbour::Neighbour;
use crate::{Drill, Figures};

const SUBNETS: u16 = 2;
/// A tenant's `assured_gas` is for each eighth of a second.
const ASSURED_PERIODS_PER_S: f64 = 8.0;

/// Calls that all do the same, to eight of the neighbour's cells.
struct Work {
    name: &'static str,
    op: Op,
    first_cell: u64,
    calls_per_s: f64,
    /// What one call comes to, and the rate that is the neighbour's own, both in `unit`.
    each: f64,
    own_rate: f64,
    unit: &'static str,
}

fn works() -> [Work; 2] {
    let assured = Quotas::default().assured_gas as f64 * ASSURED_PERIODS_PER_S / 1e6;
    let (rewrite, burn) = (Op::Rewrite { values: 25, bytes: 4_000 }, Op::Burn(2_000_000));
    [
        Work {
            name: "rewritten",
            op: rewrite,
            first_cell: 0,
            calls_per_s: 100.0,
            each: 0.1,
            own_rate: 10.0,
            unit: "MB/s",
        },
        // That asks for more than a whole subnet has.
        Work {
            name: "burnt",
            op: burn,
            first_cell: 8,
            calls_per_s: 1_500.0,
            each: 2.0,
            own_rate: assured,
            unit: "Mgas/s",
        },
    ]
}

pub(super) fn play(drill: &Drill) -> Result<Figures> {
    let usual = drill.standard(SUBNETS, drill.pick(60, 3));
    let (during, works) = (0.0..usual.seconds as f64, works());
    let scale = drill.pick(f64::from(SUBNETS) * LAUNCH_SCALE_A_SUBNET, usual.scale);
    let (script, stage) = drill.stage(Standard { scale, ..usual }.trace()?, |_| {})?;
    let neighbour = Neighbour::move_in(&stage, Quotas::default(), &[])?;

    let places = || (0..SUBNETS).flat_map(|subnet| works.iter().map(move |work| (SubnetId(subnet), work)));
    let mut heard = Vec::new();
    stage.play(&script, &drill.sale_options(), |clock| {
        let floods = places().map(|(subnet, work)| {
            let per_s = work.calls_per_s * drill.pick(1.0, 0.05);
            let flood = Flood::new(work.name, Load::Calls(vec![work.op.clone()]), during.clone(), per_s);
            let flood = Flood { subnet, cells: work.first_cell..work.first_cell + 8, ..flood };
            flood.pour(neighbour.pool.verifier().clone(), clock)
        });
        neighbour.runtime.block_on(try_join_all(floods)).map(|all| heard = all)
    })?;
    drop(neighbour);

    let mut figures = drill.figures();
    let report = drill.conclude(stage, &mut figures)?;
    figures.waits(&report, 2);
    for ((subnet, work), heard) in places().zip(&heard) {
        let rate = heard.replies.len() as f64 * work.each / during.end;
        let added = figures.add(format!("{} on subnet {subnet}", work.name), rate, work.unit);
        added.in_full().at_least(work.own_rate / 2.0);
    }
    figures
        .add("the neighbour's failed calls", heard.iter().map(|it| it.failures as f64).sum(), "")
        .at_most(0.0);
    Ok(figures)
}

//! Every way of coming back, under load and against the clock: start, resume and heal after a short absence and
//! after a long one; then wipe, rewind and a download cut short, while three peers lie about snapshots.

use anyhow::Result;
use gatehouse_onsale::trace::World;
use tess_cluster::{Fault, Lie};

use crate::{Drill, Figures};

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let pace = drill.pick(1.0, 0.1);
    let at = |second: f64, nodes: &[u8], fault| Drill::fault(second * pace, 0, nodes.to_vec(), fault);
    let away = |from, until| {
        let leave =
            [at(from, &[1], Fault::Kill), at(from, &[2], Fault::Pause), at(from, &[3], Fault::Partition)];
        leave.into_iter().chain([
            at(until, &[1], Fault::Start),
            at(until, &[2], Fault::Resume),
            at(until, &[3], Fault::Heal),
        ])
    };
    let disks = [
        at(70.0, &[7, 8, 9], Fault::Lie { how: Lie::Corrupt }),
        at(71.0, &[5], Fault::Wipe),
        at(86.0, &[4], Fault::Rewind),
        at(101.0, &[6], Fault::Wipe),
        at(103.0, &[6], Fault::PowerOff),
        at(104.0, &[6], Fault::Start),
    ];
    let standard = drill.standard(1, (120.0 * pace) as u64);
    // The second absence outlasts the blocks that peers keep.
    let trace = (standard.trace_in(World { nodes: 13, ..standard.world() })?)
        .with(away(3.0, 8.0).chain(away(20.0, 58.0)).collect::<Vec<_>>())
        .with([at(3.0, &[4], Fault::Kill), at(4.0, &[4], Fault::SaveDisk), at(8.0, &[4], Fault::Start)])
        .with(disks);

    let mut figures = drill.figures();
    let report = drill.play(trace, &mut figures)?;
    figures.catch_ups(&report);
    figures.waits(&report, 2);
    Ok(figures)
}

//! Four nodes start under load with something wrong. Each must say what it is, and mend it from its peers. Then
//! four others are killed, so that the sale can end only if all four have.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use gatehouse_onsale::trace::World;
use tess_cluster::{Binary, Fault};

use crate::archive::Archive;
use crate::nodes::{self, node};
use crate::{Drill, Figures};

/// What a node's log must say of each trouble. The node that miscomputes has a torn write too, which is no damage.
/// It contradicts a header that it signed before, or a certificate if its log has no such header.
const COMPLAINTS: [&[&str]; 4] = [
    &["has given another result than before", "differs from the certified one"],
    &[LOG_DAMAGE],
    &["of state-segment-"],
    &["state-manifest-"],
];
const LOG_DAMAGE: &str = "the log is damaged";

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let turn_s = drill.pick(15.0, 3.0);
    let standard = drill.standard(1, 3 * turn_s as u64);
    let trace = standard.trace_in(World { nodes: 13, ..standard.world() })?.with([
        Drill::fault(0.0, 0, 0..4, Fault::Kill),
        Drill::fault(1.0, 0, 0..4, Fault::Start),
        Drill::fault(2.0 * turn_s, 0, 4..8, Fault::Kill),
    ]);
    let rogue = Binary::Rogue.build()?;
    // Short of memory, a node does not wait for its turn to write a checkpoint.
    let (script, stage) = drill.stage(trace, |options| {
        (options.binary, options.memory_budget_mib) = (rogue, Some(drill.pick(512, 2)));
    })?;
    let (cluster, folder) = (&stage.cluster, stage.cluster.folder());
    Archive::lay_out(&stage, 3_000_000, drill.progress)?;
    for index in 0..4 {
        nodes::eventually("a checkpoint", || {
            Ok(nodes::metric(cluster, index, "tess_checkpoint_height")? > 0)
        })?;
    }
    (0..4).try_for_each(|index| nodes::strike(cluster, index, Fault::Kill))?;

    nodes::strike(cluster, 0, Fault::Miscompute)?;
    spoil(&folder.data(node(0)), "log-", 1, |bytes| bytes.extend([0xa5; 700]))?;
    spoil(&folder.data(node(1)), "log-", usize::MAX, |bytes| flip_bits(bytes, 5_000))?;
    spoil(&folder.data(node(2)), "state-segment-", usize::MAX, |bytes| flip_bits(bytes, 500))?;
    spoil(&folder.data(node(3)), "state-manifest-", usize::MAX, |bytes| flip_bits(bytes, 50))?;
    stage.play(&script, &drill.sale_options(), |_| Ok(()))?;

    let mut figures = drill.figures();
    let logs =
        (0..4).map(|index| fs::read_to_string(folder.log(node(index)))).collect::<Result<Vec<_>, _>>()?;
    let silent =
        COMPLAINTS.iter().zip(&logs).filter(|(ways, log)| !ways.iter().any(|words| log.contains(words)));
    figures.none_of("troubles not reported", silent.map(|(ways, _)| ways.join(", or ")));
    figures.add("torn writes taken for damage", logs[0].matches(LOG_DAMAGE).count() as f64, "").at_most(0.0);
    let report = drill.conclude_after_damage(stage, &mut figures)?;

    figures.catch_ups(&report);
    figures.waits(&report, 2);
    Ok(figures)
}

/// Changes the newest `count` files whose names begin so.
fn spoil(folder: &Path, prefix: &str, count: usize, change: impl Fn(&mut Vec<u8>)) -> Result<()> {
    let mut names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()?;
    names.retain(|name| name.to_string_lossy().starts_with(prefix));
    ensure!(!names.is_empty(), "{} has no {prefix} files", folder.display());
    names.sort();
    for path in names.iter().rev().take(count).map(|name| folder.join(name)) {
        let mut bytes = fs::read(&path)?;
        change(&mut bytes);
        fs::write(path, bytes)?;
    }
    Ok(())
}

fn flip_bits(bytes: &mut [u8], bytes_apart: usize) {
    bytes.iter_mut().skip(bytes_apart).step_by(bytes_apart).for_each(|byte| *byte ^= 4);
}

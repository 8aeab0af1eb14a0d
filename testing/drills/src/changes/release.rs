//! The network moves to a second build, whose formats differ. `next-release.sh` says how.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use gatehouse_onsale::Stage;
use tess_cluster::{Binary, Fault};
use tess_protocol::PROTOCOL_VERSION;

use super::governors::{FOUNDER, order};
use super::{add_longest_waits, output_of, sale, tess, wait_for};
use crate::nodes::{node, strike};
use crate::{Drill, Figures};

const NEXT_VERSION: u16 = PROTOCOL_VERSION + 1;

/// One node is down during the switch. Afterwards it starts the old release, and so does one that has switched.
pub(super) fn run(drill: &Drill, figures: &mut Figures) -> Result<()> {
    drill.progress.show("building the next release");
    let next_release = build()?;
    let report = sale(drill, 40, figures, |Stage { cluster, .. }, _, figures| {
        let folder = cluster.folder();
        strike(cluster, 1, Fault::Kill)?;
        order(folder, &[FOUNDER], &["release", &NEXT_VERSION.to_string()])?;
        let refuses =
            |words: &[&str]| tess(folder, words).is_err_and(|why| why.to_string().contains("Yet to stage"));
        ensure!(refuses(&["govern", "activate", "--quorum"]), "a release that nobody has was not refused");
        fs::create_dir_all(folder.releases())?;
        symlink(&next_release, folder.releases().join(format!("tess-protocol-{NEXT_VERSION}")))?;
        let others = || cluster.network().nodes().filter(|other| *other != node(1));
        wait_for(cluster, others(), &format!(r#"tess_release_staged{{version="{NEXT_VERSION}"}}"#), 1)?;
        let status = tess(folder, ["status"])?;
        ensure!(
            status.contains(&format!("Yet to stage tess-protocol-{NEXT_VERSION}: 0.1\n")),
            "the status is {status}"
        );
        ensure!(refuses(&["govern", "activate"]), "the node that is down was not waited for");

        sleep(Duration::from_secs(drill.pick(10, 0)));
        tess(folder, ["govern", "activate", "--quorum"])?;
        wait_for(cluster, others(), "tess_protocol_version", NEXT_VERSION.into())?;
        for (name, index, seconds_max) in [("that was down", 1, 30.0), ("that restarts", 2, 10.0)] {
            strike(cluster, index, Fault::Kill)?;
            let began = Instant::now();
            strike(cluster, index, Fault::Start)?;
            wait_for(cluster, [node(index)].into_iter(), "tess_protocol_version", NEXT_VERSION.into())?;
            figures
                .add(format!("the node {name} serves after"), began.elapsed().as_secs_f64(), "s")
                .in_full()
                .at_most(seconds_max);
        }
        Ok(())
    })?;
    add_longest_waits(&report, figures);
    Ok(())
}

/// Programs that are not in one of cargo's folders must come with a ready-made next release.
fn build() -> Result<PathBuf> {
    let tess = Binary::Tess.build()?.canonicalize()?;
    if tess.with_file_name("deps").exists() {
        output_of(Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/next-release.sh")).args(tess.parent()))?;
    }
    let next = tess.with_file_name("tess-next");
    ensure!(next.exists(), "there is no {}; testing/drills/next-release.sh builds it", next.display());
    Ok(next)
}

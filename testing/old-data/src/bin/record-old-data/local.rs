//! Uses an old release's `tess up` as a developer does, and ends it straight after the last call.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use probe::Op;
use tempfile::TempDir;
use tess_client::ConnectionPool;
use tess_cluster::Folder;
use tess_old_data::{ORDINARY, Up, cell, remove_checkpoints, run, whole_state};
use tess_protocol::{Time, encode};
use tokio::time::{sleep, timeout};

use crate::Release;
use crate::driver::Driver;
use crate::network::{TIMEOUT, first_node};
use crate::workload::{message, timer};

pub(crate) const KILLED: &str = "killed";
pub(crate) const UNSAVED: &str = "unsaved";

pub(crate) async fn record(release: &Release, kind: &str) -> Result<()> {
    let out = TempDir::new()?;
    let dir = out.path().join("network");
    let tess = |words: &str| {
        let mut tess = release.tess();
        tess.current_dir(&release.folder).env("TESS_DIR", &dir).args(words.split(' '));
        tess
    };
    let up = Up::start(&mut tess("up --subnets 2"))?;
    run(&mut tess("deploy counter.wasm"))?;
    run(&mut tess("call counter add 40"))?;
    let folder = Folder::open(&dir)?;
    let pool = ConnectionPool::new(folder.network().clone(), Default::default())?;
    let mut driver = Driver::new(pool.clone(), folder.operator()?);
    let probes = [cell(0, ORDINARY, 1), cell(1, ORDINARY, 1)];
    for probe in probes {
        driver.admit(probe.subnet.0, ORDINARY, Default::default()).await?;
        driver.create(probe, None, &fs::read(release.folder.join("probe.wasm"))?).await?;
    }
    driver.run(probes[0], &[Op::Forward(message(probes[1], &[Op::Note(1)], 2))]).await?;
    sleep(Duration::from_secs(3)).await;
    timeout(TIMEOUT, next_checkpoints(&folder)).await?;

    for (here, there) in [(probes[0], probes[1]), (probes[1], probes[0])] {
        let forward = Op::Forward(message(there, &[Op::Note(5), Op::Inspect], 6));
        driver.run(here, &[Op::Random(3), timer(Time(0), &[Op::Note(4)]), forward]).await?;
    }
    // An empty custom section makes it another module.
    let edited = out.path().join("counter.wasm");
    fs::write(&edited, [fs::read(release.folder.join("counter.wasm"))?, vec![0, 2, 1, b'2']].concat())?;
    run(tess("deploy").arg(edited))?;
    sleep(Duration::from_secs(1)).await;
    run(&mut tess("call counter add 1"))?;
    for node in [0, 1].map(first_node) {
        let newest = pool.newest_certificate(node.subnet).await?.header.height;
        driver.expected.states.push(whole_state(&pool, node, newest).await?);
    }
    if kind == KILLED {
        up.kill()?;
        sleep(Duration::from_secs(1)).await;
    } else {
        drop(up);
    }
    fs::write(out.path().join("expected.bin"), encode(&driver.expected))?;
    release.pack(kind, out.path())
}

/// Has the old release bring that archive's network to a stop, as it does for today's `tess up`, and keeps the data folders.
pub(crate) fn record_stop(release: &Release, kind: &str) -> Result<()> {
    let (unpacked, out) = (TempDir::new()?, TempDir::new()?);
    let source = release.archive(if kind == UNSAVED { "local" } else { kind });
    run(Command::new("tar").arg("-xoJf").arg(source).arg("-C").arg(unpacked.path()))?;
    let folder = Folder::open(unpacked.path().join("network"))?;
    if kind == UNSAVED {
        remove_checkpoints(&folder)?;
    }
    run(Command::new("install")
        .arg("-D")
        .arg(release.folder.join("tess"))
        .arg(folder.program(release.version)))?;
    if release.version > 1 {
        folder.prepare_for(release.version + 1, |_| ())?;
    } else {
        // It has no `stop_at`, so the manual has it rest until its checkpoints hold everything.
        let _up = Up::start(release.tess().arg("up").env("TESS_DIR", folder.path()))?;
        std::thread::sleep(Duration::from_secs(60));
    }
    for node in folder.members() {
        fs::rename(folder.data(node), out.path().join(node.to_string()))?;
    }
    release.pack(&format!("stopped-{kind}"), out.path())
}

/// Returns once some node of each subnet has written a checkpoint.
async fn next_checkpoints(folder: &Folder) {
    let began = std::time::SystemTime::now();
    let has_written = |node| {
        let modified = |name| folder.data(node).join(name).metadata()?.modified();
        ["state-manifest-0", "state-manifest-1"].into_iter().flat_map(modified).any(|at| at > began)
    };
    for subnet in folder.network().subnet_ids() {
        while !folder.network().nodes().any(|node| node.subnet == subnet && has_written(node)) {
            sleep(Duration::from_millis(50)).await;
        }
    }
}

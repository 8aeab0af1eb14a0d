//! Uses an old release's `tess up` as a developer does, and presses Ctrl-C straight after the last call.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use probe::Op;
use tempfile::TempDir;
use tess_client::ConnectionPool;
use tess_cluster::Folder;
use tess_old_data::{ORDINARY, Up, cell, run, whole_state};
use tess_protocol::{Time, encode};
use tokio::time::{sleep, timeout};

use crate::Release;
use crate::driver::Driver;
use crate::network::{TIMEOUT, first_node};
use crate::workload::{message, timer};

/// Before it, `tess up` cannot upgrade a folder whose last blocks sent messages between subnets.
const FIRST_WITH_STAMPS: u16 = 6;

pub(crate) async fn record(release: &Release) -> Result<()> {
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
        let callee = if release.version >= FIRST_WITH_STAMPS { there } else { here };
        let forward = Op::Forward(message(callee, &[Op::Note(5), Op::Inspect], 6));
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
    drop(up);
    fs::write(out.path().join("expected.bin"), encode(&driver.expected))?;
    release.pack("local", out.path())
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

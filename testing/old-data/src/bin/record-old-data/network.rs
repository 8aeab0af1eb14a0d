//! Runs an old release's nodes up to a stop, and keeps their folders, their backups and what they serve.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use serde_json::Value;
use tempfile::TempDir;
use tess_client::ConnectionPool;
use tess_cluster::{Cluster, Fault, Lie, Options};
use tess_old_data::{AT_REST, Row, run, whole_state};
use tess_protocol::{Height, NodeId, NodeIndex, SubnetId, Time, encode};
use tokio::time::sleep;

use crate::driver::Driver;
use crate::{Release, workload};

pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);
const LIAR: NodeId = NodeId { subnet: SubnetId(1), index: NodeIndex(3) };
const STOP_NOTICE_S: u64 = 16;
/// Under the 5 s after which a subnet counts as in trouble, and calls no longer wait for it.
const CUT_OFF_FOR: Duration = Duration::from_secs(4);

pub(crate) fn now() -> Result<Time> {
    Ok(Time(0) + SystemTime::now().duration_since(UNIX_EPOCH)?)
}

pub(crate) fn first_node(subnet: u16) -> NodeId {
    NodeId { subnet: SubnetId(subnet), index: NodeIndex(0) }
}

pub(crate) async fn record(release: &Release) -> Result<()> {
    let out = TempDir::new()?;
    let mut options = Options { subnets: 2, admin: true, ..Options::new(release.folder.join("tess-rogue")) };
    let cluster = Cluster::create(out.path().join("network"), options.clone())?;
    cluster.wait_ready(TIMEOUT, |_, _| ())?;
    let pool = ConnectionPool::new(cluster.network().clone(), Default::default())?;
    let mut driver = Driver::new(pool.clone(), cluster.folder().operator()?);
    // Version 1 has no `stop_at`. Its data reaches a later release only as backups, which hold no proofs against liars.
    let can_stop = release.version > 1;
    if can_stop {
        catch_liar(&cluster, &mut driver).await?;
    }
    workload::store(&mut driver, release).await?;

    // A second before a multiple of 5 s, which is when nodes choose the state that they offer to backups.
    let stop_s = (now()?.since(Time(0)).as_secs() + STOP_NOTICE_S).next_multiple_of(5) - 1;
    let stop = Time(0) + Duration::from_secs(stop_s);
    options.stop_at = can_stop.then_some(stop_s);
    cluster.retune(&options)?;
    cluster.wait_ready(TIMEOUT, |_, _| ())?;
    workload::set_timers(&mut driver, release, stop).await?;
    sleep((stop - CUT_OFF_FOR).since(now()?)).await;
    cluster.apply(SubnetId(1), cluster.network().subnets[1].everyone(), Fault::Isolate)?;
    sleep(Duration::from_millis(300)).await;
    workload::begin_calls(&mut driver, release).await?;

    // A network that cannot stop has come to rest a second later.
    let end = if can_stop { stop } else { stop + Duration::from_secs(1) };
    let states = tokio::try_join!(state_at(&pool, first_node(0), end), state_at(&pool, first_node(1), end))?;
    driver.expected.states = vec![states.0, states.1];
    if can_stop {
        restart_at_the_stop(&cluster, &options, stop).await?;
    }
    for (subnet, (_, rows)) in (0..).zip(&driver.expected.states) {
        print_tables(subnet, rows);
        let backup = out.path().join(format!("backups/{subnet}"));
        let tess = |command| {
            let mut tess = release.tess();
            tess.args([command, "--json", "--timeout=1", "--dir"]).arg(cluster.folder().path()).arg(&backup);
            tess
        };
        // It reports a failure if the node has stopped serving, but copies the state all the same.
        tess("backup").arg("--from").arg(cluster.folder().admin_address(first_node(subnet))?).output()?;
        let verified: Value = serde_json::from_str(&run(&mut tess("verify"))?)?;
        ensure!(verified["certificate"]["header"]["time"].as_u64() >= Some(end.0), "too old: {verified}");
    }
    drop(cluster);
    fs::write(out.path().join("expected.bin"), encode(&driver.expected))?;
    release.pack("network", out.path())
}

async fn restart_at_the_stop(cluster: &Cluster, options: &Options, stop: Time) -> Result<()> {
    for node in cluster.network().nodes() {
        while cluster.metrics(node)?["tess_stopped_for_upgrade"] == 0 {
            ensure!(now()? < stop + TIMEOUT, "node {node} has not stopped");
            sleep(Duration::from_millis(50)).await;
        }
    }
    // A node may offer backups an earlier state, unless it has just started from its checkpoint.
    cluster.retune(options)?;
    cluster.settle();
    sleep(Duration::from_secs(3)).await;
    Ok(())
}

async fn catch_liar(cluster: &Cluster, driver: &mut Driver) -> Result<()> {
    let (liars, began) = ([LIAR.index].into_iter().collect(), Instant::now());
    cluster.apply(LIAR.subnet, liars, Fault::Lie { how: Lie::Equivocate })?;
    let has_proof = |node| node != LIAR && cluster.folder().data(node).join("liar-3").exists();
    while !cluster.network().nodes().any(has_proof) {
        ensure!(began.elapsed() < TIMEOUT, "no node has caught the liar");
        // Calls make rounds quick.
        driver.admit(1, AT_REST, Default::default()).await?;
    }
    driver.expected.liar = Some(LIAR);
    cluster.apply(LIAR.subnet, liars, Fault::Heal)
}

/// A node serves its last state for only a few seconds.
async fn state_at(pool: &ConnectionPool, node: NodeId, stop: Time) -> Result<(Height, Vec<Row>)> {
    loop {
        ensure!(now()? < stop + TIMEOUT, "node {node} has not reached the stop");
        if let Some(last) = pool.certificate(node, None).await?.filter(|it| it.header.time >= stop) {
            return whole_state(pool, node, last.header.height).await;
        }
        sleep(Duration::from_millis(50)).await;
    }
}

/// Shows whoever records which tables have rows. Their tags are in `tess_protocol::keys` and `tess_routing::layout`.
pub(crate) fn print_tables(subnet: u16, rows: &[Row]) {
    let mut tables = BTreeMap::<_, usize>::new();
    for (key, _) in rows {
        let part = match key[0] {
            2 => key[7],
            3 => key[3],
            4 => 0,
            _ => key[1],
        };
        *tables.entry((key[0], part)).or_default() += 1;
    }
    println!("Rows of subnet {subnet}, by table: {tables:?}");
}

//! Has an old release change its governors, a member and its subnets, and leaves it with other changes half done.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use probe::Op;
use tempfile::TempDir;
use tess_client::ConnectionPool;
use tess_cluster::{Cluster, Options};
use tess_crypto::Hash;
use tess_old_data::{
    CONVERTING, IMPORTING, ORDINARY, OWNER, Operators, TWO_GOVERNORS, Up, cell, key, whole_state,
};
use tess_protocol::epoch::{EpochConfig, PendingChange};
use tess_protocol::import::{BeginImport, Instalment, Part};
use tess_protocol::manager::Quotas;
use tess_protocol::migration::Migration;
use tess_protocol::{NodeId, NodeIndex, SubnetId, Time, decode, encode};
use tokio::time::sleep;

use crate::Release;
use crate::driver::Driver;
use crate::network::{TIMEOUT, first_node, now, print_tables};
use crate::workload::message;

const STOP_AFTER: Duration = Duration::from_secs(100);
/// With this many rows and such slow links, a suspension can overtake their conversion.
const ORDERS: u64 = 12_500;
const ROUND_TRIP: Duration = Duration::from_millis(100);
/// In later versions a suspension fails a conversion, so the whole of it is left to the next release.
const LAST_TO_PAUSE_CONVERSIONS: u16 = 13;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Ending {
    /// At `stop_at`, with a resharing of subnet 1 that waits to be activated.
    Stop,
    /// By a handover to the next protocol version.
    Release,
}

pub(crate) async fn record(release: &Release, kind: &str, ending: Ending) -> Result<()> {
    let out = TempDir::new()?;
    let tess = Operators { tess: release.folder.join("tess"), root: out.path().into() };
    let stop_at = (ending == Ending::Stop).then_some((now()? + STOP_AFTER).since(Time(0)).as_secs());
    let options = Options {
        subnets: 2,
        admin: true,
        stop_at,
        rtt: ROUND_TRIP,
        ..Options::new(release.folder.join("tess-rogue"))
    };
    let cluster = Cluster::create(out.path().join("network"), options)?;
    cluster.wait_ready(TIMEOUT, |_, _| ())?;
    let pool = ConnectionPool::new(cluster.network().clone(), Default::default())?;
    let mut driver = Driver::new(pool.clone(), cluster.folder().operator()?);

    leave_work_half_done(&mut driver, release).await?;
    share_out_control(&tess, release)?;
    tess.replace(&cluster, NodeId { index: NodeIndex(3), ..first_node(0) }, &TWO_GOVERNORS)?;
    let added = add_subnet(&tess, &cluster, stop_at)?;
    let next = release.version + 1;
    match ending {
        Ending::Stop => {
            tess.order("members --subnet 1", &TWO_GOVERNORS)?;
            fs::copy(out.path().join(tess.reshare(SubnetId(1))?), out.path().join("resharing.json"))?;
            tess.run(&format!("backup backups/0 --from {}", cluster.folder().admin_address(first_node(0))?))?;
        }
        Ending::Release => tess.order(&format!("release {next}"), &TWO_GOVERNORS)?,
    }
    for subnet in [0, 1] {
        let newest = pool.newest_certificate(SubnetId(subnet)).await?.header.height;
        let (height, mut rows) = whole_state(&pool, first_node(subnet), newest).await?;
        print_tables(subnet, &rows);
        if ending == Ending::Release {
            rows.retain(|(key, _)| *key != EpochConfig::KEY && *key != PendingChange::KEY);
        }
        driver.expected.states.push((height, rows));
    }
    if release.version <= LAST_TO_PAUSE_CONVERSIONS {
        let conversion = Migration::key(cell(0, CONVERTING, 1));
        let (_, row) =
            driver.expected.states[0].1.iter().find(|it| it.0 == conversion).context("no conversion")?;
        ensure!(
            matches!(decode(row)?, Migration::Copying { rows: 1.., .. }),
            "the conversion is not half done"
        );
    }

    let nodes = || cluster.network().nodes();
    if ending == Ending::Stop {
        let has_stopped = |node| cluster.metrics(node).is_ok_and(|it| it["tess_stopped_for_upgrade"] == 1);
        wait_until(|| nodes().all(has_stopped)).await?;
    } else {
        stage_stand_in(&cluster, next)?;
        sleep(Duration::from_secs(3)).await;
        // It fails, since no node of the next version answers.
        tess.command("govern activate --timeout 5").output()?;
        let is_handed = |node| cluster.folder().data(node).join(format!("handed-to-{next}")).exists();
        wait_until(|| nodes().all(is_handed)).await?;
    }
    // The added subnet ends at about the same time.
    sleep(Duration::from_secs(3)).await;
    drop((cluster, added));
    _ = fs::remove_dir_all(out.path().join("network/releases"));
    fs::write(out.path().join("expected.bin"), encode(&driver.expected))?;
    release.pack(kind, out.path())
}

async fn wait_until(holds: impl Fn() -> bool) -> Result<()> {
    let began = Instant::now();
    while !holds() {
        ensure!(began.elapsed() < TIMEOUT, "not every node has come to its end");
        sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

/// An import, a watch for a call, and the conversion of a large map. The probes have used their streams.
async fn leave_work_half_done(driver: &mut Driver, release: &Release) -> Result<()> {
    let probes = [cell(0, ORDINARY, 1), cell(1, ORDINARY, 1)];
    for probe in probes {
        driver.admit(probe.subnet.0, ORDINARY, Quotas::default()).await?;
        driver.create(probe, None, &release.module("probe")?).await?;
    }
    driver.run(probes[0], &[Op::Forward(message(probes[1], &[Op::Note(1)], 2))]).await?;
    driver.manage(probes[0], "trace", &[7; 32]).await?;

    let parts = vec![Part::Row { number: 1, key: b"key".into(), value: b"value".into() }];
    let instalment = Instalment { export: Hash::of(b"export"), first: 0, parts };
    driver.admit(0, IMPORTING, Quotas::default()).await?;
    if release.version >= 14 {
        let begin = BeginImport { export: instalment.export, lineage: Default::default() };
        driver.manage(cell(0, IMPORTING, 0), "begin_import", &encode(&begin)).await?;
    }
    driver.manage(cell(0, IMPORTING, 0), "import", &encode(&instalment)).await?;

    let (orders, successor) = (cell(0, CONVERTING, 1), release.module("orders-v2")?);
    let first = release.module("orders-v1")?;
    driver.admit(0, CONVERTING, Quotas::default()).await?;
    for module in [&first, &successor] {
        driver.manage(orders, "deploy", module).await?;
    }
    driver
        .manage(orders, "create", &encode(&(1u32, None::<&str>, Hash::of(&first), encode(&ORDERS))))
        .await?;
    sleep(Duration::from_secs(3)).await;
    let upgrade = encode(&(1u32, Hash::of(&successor), Vec::<u8>::new()));
    let upgrade = driver.sign(&key(OWNER), cell(0, CONVERTING, 0), "upgrade", &upgrade)?;
    if release.version > LAST_TO_PAUSE_CONVERSIONS {
        driver.expected.unanswered_calls.push(upgrade.bytes().to_vec());
    } else {
        driver.leave_unanswered(upgrade);
        for payer in 100..110 {
            let payment = driver.sign(&key(payer), orders, "pay", &encode(&(u64::from(payer), 0u64)))?;
            driver.pool.send_once(payment);
            sleep(Duration::from_millis(20)).await;
        }
    }
    driver.operate(0, "suspend", (CONVERTING, 0u64)).await
}

/// Tenant 1 gets a counter and a family with one member left. Then it and the network each go to several keys.
fn share_out_control(tess: &Operators, release: &Release) -> Result<()> {
    let (user, modules) = (tess.field("whoami", "key")?, release.folder.display());
    for words in [
        &format!("admit 1 --name shop --owner {user}"),
        &format!("deploy {modules}/counter.wasm"),
        "call counter add 41",
        &format!("deploy {modules}/lots.wasm"),
        &format!("family {modules}/lot.wasm --creator lots"),
        "call lots open clock",
        "call lots open vase",
        "call lot/vase close",
        "call lot/clock bid 7",
    ] {
        tess.run(words)?;
    }
    let key_in = |folder| tess.field(&format!("keygen --operator --dir {folder}"), "operator");
    let (founder, second, third) = (key_in("network")?, key_in("second")?, key_in("third")?);
    let owners = format!("owners {user} {second} --delegate {user}");
    tess.order(&owners, &["network/user.key", TWO_GOVERNORS[1]])?;
    tess.order(&format!("governors {founder} {second} {third} --delegate {founder}"), &TWO_GOVERNORS)?;
    tess.order("width 2", &TWO_GOVERNORS)
}

fn add_subnet(tess: &Operators, cluster: &Cluster, stop_at: Option<u64>) -> Result<Up> {
    let (host, _) =
        cluster.network().subnets[0].members[0].addresses.api.split_once(':').context("no port")?;
    let keygen = format!("keygen --dir added --name added --subnet 2 --peer {host}:7500 --api {host}:7501");
    fs::write(tess.root.join("roster.toml"), tess.run(&keygen)?)?;
    fs::copy(cluster.folder().network_file(), tess.root.join("added/network.json"))?;
    tess.run("ceremony roster.toml --add-subnet --dir added")?;
    let mut settings =
        "network = 'network.json'\nidentity = 'identity.json'\ndata = 'data'\nreleases = '../network/releases'\n"
            .to_owned();
    settings.extend(stop_at.map(|at| format!("stop_at = {at}\n")));
    fs::write(tess.root.join("added/node.toml"), settings)?;
    let node = Up::node(&mut tess.command("node --config added/node.toml"))?;
    tess.order("subnet added/subnet.json", &TWO_GOVERNORS)?;
    Ok(node)
}

/// The next release does not exist yet. This passes the nodes' check, and then leaves their folders as they were handed over.
fn stage_stand_in(cluster: &Cluster, version: u16) -> Result<()> {
    let file = cluster.folder().releases().join(format!("tess-protocol-{version}"));
    let verdict = format!("This release runs protocol version {version}, and can use the node's files.");
    fs::create_dir_all(cluster.folder().releases())?;
    fs::write(
        &file,
        format!("#!/bin/sh\ncase $* in *--check) echo \"{verdict}\" ;; *) exec sleep 600 ;; esac\n"),
    )?;
    Ok(fs::set_permissions(file, fs::Permissions::from_mode(0o755))?)
}

//! A step on etcd. A seat is a key, and a hold is a transaction that puts it if it is absent.

mod grpc;
mod members;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use grpc::Connection;
use members::Members;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::load::WORLD;
use crate::{Cores, Fate, Hold, Load, Step};

const READY_WITHIN: Duration = Duration::from_secs(60);
/// etcd sheds load with an error when it is behind. The hold is sent again, and its clock runs on.
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// After the last hold is due. One that is not answered by then has long missed the target.
const GRACE: Duration = Duration::from_secs(2);
/// Holds are sent together this often, as the subnet's driver sends them. It spares etcd reads and wake-ups.
const TICK_US: u64 = 10_000;
const CONNECTIONS_TO_LEADER: usize = 8;

/// Where the holds are sent. Either may be the faster.
#[derive(Clone, Copy, Debug)]
pub enum Route {
    /// Nothing is forwarded, but the leader alone does the work of serving clients.
    Leader,
    AllMembers,
}

/// Unpacks Debian's package into `dir`, unless it is there already, and returns the program.
pub fn install(dir: &Path) -> Result<PathBuf> {
    let program = dir.join("usr/bin/etcd");
    if !program.exists() {
        tess_build::unpack_debian(&["etcd-server"], dir).context("cannot fetch Debian's etcd-server")?;
    }
    Ok(program)
}

/// `dir` is deleted afterwards, unless something went wrong.
pub fn step(program: &Path, route: Route, load: Load, cores: &Cores, dir: &Path) -> Result<Step> {
    let mut members = cores.for_members(|| Members::start(program, dir))?;
    let played = tokio::runtime::Runtime::new()?.block_on(async {
        let connections = timeout(READY_WITHIN, connect(&members.client_addresses, route)).await;
        play(load, &connections.context("etcd did not get ready")??, &members).await
    });
    let (fates, cpu) = members.check_alive().and(played).with_context(|| format!("in {}", dir.display()))?;
    drop(members);
    fs::remove_dir_all(dir)?;
    Ok(Step::of(load, fates, cpu))
}

async fn connect(addresses: &[String], route: Route) -> Result<Vec<Connection>> {
    let mut connections = Vec::new();
    for address in addresses {
        let serving = || async {
            let connection = Connection::open(address).await?;
            connection.put_if_absent(b"ready", b"").await.map(|_| connection)
        };
        while serving().await.map(|connection| connections.push(connection)).is_err() {
            sleep(RETRY_PAUSE).await;
        }
    }
    if let Route::AllMembers = route {
        return Ok(connections);
    }
    let leads = try_join_all(connections.iter().map(Connection::is_to_leader)).await?;
    let leader = &addresses[leads.iter().position(|leads| *leads).context("etcd has no leader")?];
    try_join_all((0..CONNECTIONS_TO_LEADER).map(|_| Connection::open(leader))).await
}

async fn play(load: Load, connections: &[Connection], members: &Members) -> Result<(Vec<Fate>, Duration)> {
    let (start, measured) = (Instant::now(), load.measured_us());
    let at = |us| start + Duration::from_micros(us);
    let send = async {
        let mut sent = Vec::new();
        for (hold, connection) in load.holds().zip(connections.iter().cycle()) {
            let tick = at(hold.at_us.next_multiple_of(TICK_US));
            if Instant::now() < tick {
                sleep_until(tick).await;
            }
            let answer = timeout_at(at(measured.end) + GRACE, insist(connection.clone(), hold, start));
            sent.push((hold, start.elapsed().as_micros() as u64, tokio::spawn(answer)));
        }
        sent
    };
    let cpu = async {
        sleep_until(at(measured.start)).await;
        let before = members.cpu();
        sleep_until(at(measured.end)).await;
        members.cpu().saturating_sub(before)
    };
    let (sent, cpu) = futures_util::future::join(send, cpu).await;

    let (mut fates, mut holders) = (Vec::new(), BTreeMap::new());
    for (hold, sent_us, answer) in sent {
        let answer = answer.await?.ok();
        if let Some((_, true)) = answer {
            let rival = holders.insert((hold.section, hold.seat), hold.user);
            ensure!(rival.is_none(), "etcd gave one seat twice, the second time to {hold:?}");
        }
        fates.push(Fate { due_us: hold.at_us, sent_us, answer });
    }
    Ok((fates, cpu))
}

/// Returns when the answer came, and whether the seat was had.
async fn insist(connection: Connection, hold: Hold, start: Instant) -> (u64, bool) {
    let key = [hold.section.to_be_bytes(), hold.seat.to_be_bytes()].concat();
    let value =
        [u64::from(hold.user).to_be_bytes(), (hold.at_us + WORLD.hold_ms * 1_000).to_be_bytes()].concat();
    loop {
        match connection.put_if_absent(&key, &value).await {
            Ok(is_held) => return (start.elapsed().as_micros() as u64, is_held),
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}

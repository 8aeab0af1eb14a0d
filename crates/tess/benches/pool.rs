//! What the client library costs: one pool on one thread, open loop, against one subnet of 13 processes.
//!
//!     cargo bench -p tess --bench pool -- [CALLS_PER_S] [LINGER_MS] [FAULT]
//!
//! Each call comes with two reads of a 2 KiB value. FAULT is `kill` or `pause`, for four nodes after two seconds.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, Result};
use probe::{Op, script};
use tess_client::{Client, ConnectionPool, Error, Keys, Options};
use tess_cluster::{Cluster, Fault};
use tess_crypto::{Hash, SecretKey};
use tess_protocol::manager::{Create, Quotas, Tenant};
use tess_protocol::*;

/// With the system allocator, a fifth of the time went to it.
#[global_allocator]
static ALLOCATOR: tess_allocator::Allocator = tess_allocator::Allocator;

const SUBNET: SubnetId = SubnetId(0);
const TENANT: TenantId = TenantId(1);
const CELLS: u32 = 1000;
const USERS: u32 = 100_000;
const RUN: Duration = Duration::from_secs(10);
const FAULT_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
struct Waits(Arc<Mutex<Vec<Duration>>>);

impl Waits {
    fn timer<T>(&self, due: Instant) -> impl FnOnce(Result<T, Error>) + use<T> {
        let waits = self.clone();
        move |result| waits.0.lock().unwrap().push(result.map_or(Duration::MAX, |_| due.elapsed()))
    }

    async fn summary(&self, count: u32) -> String {
        while self.0.lock().unwrap().len() < count as usize {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let mut waits = self.0.lock().unwrap();
        waits.sort();
        let at = |percent: usize| waits[(waits.len() - 1) * percent / 100];
        format!("p50 {:.0?}, p99 {:.0?}, max {:.0?}", at(50), at(99), at(100))
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args: Vec<_> = env::args().skip(1).filter(|arg| arg != "--bench").collect();
    let arg = |index: usize, default| args.get(index).map_or(default, String::as_str);
    let (rate, linger): (u32, _) = (arg(0, "7500").parse()?, Duration::from_millis(arg(1, "2").parse()?));
    let mut fault: Option<Fault> =
        args.get(2).map(|fault| serde_json::from_value(serde_json::json!({ "fault": fault }))).transpose()?;

    let dir = tempfile::TempDir::new()?;
    let mut options = tess_cluster::Options::new(env!("CARGO_BIN_EXE_tess"));
    (options.nodes, options.rtt) = (13, Duration::from_millis(30));
    let cluster = Cluster::create(&dir, options)?;
    cluster.wait_ready(Duration::from_secs(60), |_, _| {})?;
    let pool = ConnectionPool::new(cluster.network().clone(), Options { linger, ..Options::default() })?;
    lay_out(&cluster, &pool).await?;
    let users: Vec<_> = (0..USERS).map(|user| Client::newcomer(key(user))).collect();

    let (calls, reads) = (Waits::default(), Waits::default());
    let (count, started, cpu_before) = (rate * RUN.as_secs() as u32, Instant::now(), cpu()?);
    for turn in 0..count {
        let due = started + Duration::from_secs(1) * turn / rate;
        if due > Instant::now() {
            tokio::time::sleep_until(due.into()).await;
        }
        if let Some(fault) = fault.take_if(|_| started.elapsed() > FAULT_AFTER) {
            cluster.apply(SUBNET, (0..4).map(NodeIndex).collect(), fault)?;
        }
        let pick = |salt: u32, among: u32| turn.wrapping_mul(0x9e37_79b9).rotate_left(salt) % among;
        let user = |salt| &users[pick(salt, USERS) as usize];
        let cell = |salt| CellId { subnet: SUBNET, tenant: TENANT, number: 1 + pick(salt, CELLS) };
        let call = user(3).sign(pool.network().id, cell(5), "add", &encode(&1u64))?;
        pool.send_then(user(3), call, calls.timer(due));
        for salt in [7, 13] {
            pool.read_cell_then(user(salt), cell(salt + 2), &[Keys::One(b"map")], reads.timer(due));
        }
    }
    let (calls, reads) = (calls.summary(count).await, reads.summary(2 * count).await);
    let [spent, starved] = cpu()?;
    let (spent, starved) = (spent - cpu_before[0], starved - cpu_before[1]);
    println!("calls: {calls}\nreads: {reads}");
    println!("{:.2} cores; {:.1?} for a call and two reads", spent.div_duration_f64(RUN), spent / count);
    println!("this thread waited {starved:.1?} for a core");
    Ok(())
}

async fn lay_out(cluster: &Cluster, pool: &ConnectionPool) -> Result<()> {
    let (operator, owner) = (Client::new(cluster.folder().operator()?), Client::new(key(USERS)));
    let tenant = Tenant { name: "bench".into(), owner: owner.public(), quotas: Quotas::default() };
    pool.manager(&operator, SUBNET, TenantId::OPERATOR).admit(TENANT, tenant).await?;
    let manager = pool.manager(&owner, SUBNET, TENANT);
    let probe = tess_build::build_cell(concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/cells/probe"))?;
    let module = manager.deploy(&probe).await?;
    let args = script(&[Op::Put(b"map".into(), vec![7; 2048])]);
    let creates = (1..=CELLS).map(|number| Create { number, name: None, module, args: args.clone() });
    Ok(manager.create_all(creates, drop).await?)
}

fn key(user: u32) -> SecretKey {
    SecretKey::from_seed(Hash::of(&user.to_le_bytes()).0)
}

/// This thread's time on a processor, in the kernel too, and its time in line for one.
fn cpu() -> Result<[Duration; 2]> {
    let stats = fs::read_to_string("/proc/thread-self/schedstat")?;
    let mut times = stats.split(' ').filter_map(|nanos| nanos.parse().ok()).map(Duration::from_nanos);
    times.next().zip(times.next()).map(Into::into).context("no times in schedstat")
}

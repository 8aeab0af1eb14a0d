//! One node with many rows of 64 bytes, of which each call changes one at random and each read proves one.
//!
//! It gives the figures of journal/cold-reads.md and journal/write-amplification.md.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use gatehouse_archive::small_key;
use gatehouse_drills::{disk_reads, probe_disk};
use tess_client::{Client, ConnectionPool, Keys, Options};
use tess_cluster::{Binary, Cluster, Fault};
use tess_crypto::{Hash, SecretKey};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{Create, Quotas, Tenant};
use tess_protocol::{CellId, NodeId, NodeIndex, SubnetId, TenantId, Verdict, encode};

#[global_allocator]
static ALLOCATOR: tess_allocator::Allocator = tess_allocator::Allocator;

const NODE: NodeId = NodeId { subnet: SubnetId(0), index: NodeIndex(0) };
const TENANT: TenantId = TenantId(7);
const CELLS: u32 = 100;
/// Each keeps to one cell, so that nonces take no room to speak of.
const USERS: u32 = 10_000;
/// One connection carries only about 31,000 reads a second at this round trip.
const READ_POOLS: usize = 8;
const ROWS_A_FILL: u32 = 500;
const SETUP_TIMEOUT: Duration = Duration::from_secs(420);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Parser)]
struct Args {
    /// A new folder on the disk to be measured. It is removed afterwards.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 100_000_000)]
    rows: u32,
    #[arg(long, default_value_t = 512)]
    memory_mib: usize,
    /// In order: `CALLS:READS:SECONDS` for so many a second, `cold` to keep the files out of the page cache from then on,
    /// or `restart`.
    steps: Vec<String>,
}

struct Bench<'a> {
    cluster: &'a Cluster,
    dir: &'a Path,
    pool: ConnectionPool,
    read_pools: Vec<ConnectionPool>,
    rows_a_cell: u32,
    /// How many users the steps so far have had. Each step has new ones, so none is stuck behind a call that timed out.
    users: u32,
}

/// How one request ended.
struct Ended {
    is_call: bool,
    is_ok: bool,
    due: Instant,
    at: Instant,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut options = tess_cluster::Options::new(Binary::Tess.build()?);
    (options.nodes, options.admin, options.memory_budget_mib) = (1, true, Some(args.memory_mib));
    options.rtt = Duration::from_millis(30);
    let cluster = Cluster::create(&args.dir, options)?;
    let ended = run(&cluster, &args);
    cluster.stop();
    fs::remove_dir_all(&args.dir)?;
    ended
}

fn run(cluster: &Cluster, args: &Args) -> Result<()> {
    cluster.wait_ready(SETUP_TIMEOUT, |_, _| {})?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(READ_POOLS).enable_all().build()?;
    let connect = |timeout| {
        runtime.block_on(async {
            ConnectionPool::new(cluster.network().clone(), Options { timeout, ..Options::default() })
        })
    };
    let read_pools = (0..READ_POOLS).map(|_| connect(REQUEST_TIMEOUT)).collect::<Result<_, _>>()?;
    let mut bench = Bench {
        cluster,
        dir: &args.dir,
        pool: connect(SETUP_TIMEOUT)?,
        read_pools,
        rows_a_cell: args.rows / CELLS,
        users: 0,
    };
    println!("the disk can make {:.0} reads/s", probe_disk(&args.dir)?);
    let began = Instant::now();
    runtime.block_on(bench.fill())?;
    println!("filled in {:.0?}; {} MB on disk", began.elapsed(), cluster.disk_bytes(NODE) / 1_000_000);

    let mut evictor = None;
    for step in &args.steps {
        match step.as_str() {
            "cold" => _ = evictor.insert(cluster.keep_cold()),
            "restart" => bench.restart()?,
            load => {
                let numbers = load.split(':').map(str::parse).collect::<Result<Vec<u32>, _>>().ok();
                let numbers = numbers.and_then(|numbers| numbers.try_into().ok());
                bench.load(numbers.with_context(|| format!("there is no step `{step}`"))?)?;
            }
        }
    }
    Ok(())
}

fn user(number: u32) -> Client {
    Client::newcomer(SecretKey::from_seed(Hash::of(&encode(&("rows", number))).0))
}

fn cell_of(user: u32) -> CellId {
    CellId { subnet: NODE.subnet, tenant: TENANT, number: 1 + user % CELLS }
}

impl Bench<'_> {
    fn new_users(&mut self) -> Vec<Client> {
        self.users += USERS;
        (self.users - USERS..self.users).map(user).collect()
    }

    async fn fill(&mut self) -> Result<()> {
        let module = gatehouse_onsale::shop::module("gatehouse_archive", "gatehouse/cells/archive")?;
        let (operator, owner, users) =
            (Client::new(self.cluster.folder().operator()?), user(u32::MAX), self.new_users());
        let quotas = Quotas { assured_gas: BLOCK_GAS_MAX, ..Quotas::default() };
        let (pool, tenant) = (&self.pool, Tenant { name: "rows".into(), owner: owner.public(), quotas });
        pool.manager(&operator, NODE.subnet, TenantId::OPERATOR).admit(TENANT, tenant).await?;
        let manager = pool.manager(&owner, NODE.subnet, TENANT);
        let module = manager.deploy(&module).await?;
        let create = |number| Create { number, name: None, module, args: Vec::new() };
        manager.create_all((1..=CELLS).map(create), |_| {}).await?;

        let firsts =
            |cell| (0..self.rows_a_cell).step_by(ROWS_A_FILL as usize).map(move |first| (cell, first));
        let calls = stream::iter((0..CELLS).flat_map(firsts)).map(async |(cell, first)| {
            let user = &users[((cell + first / ROWS_A_FILL * CELLS) % USERS) as usize];
            let call = user.sign(pool.network().id, cell_of(cell), "fill", &encode(&(first, ROWS_A_FILL)))?;
            let verdict = pool.send(user, call).await?.verdict;
            ensure!(matches!(verdict, Verdict::Replied(_)), "{verdict:?}");
            Ok(())
        });
        calls.buffer_unordered(256).try_collect().await
    }

    fn restart(&self) -> Result<()> {
        let began = Instant::now();
        for fault in [Fault::Kill, Fault::Start] {
            self.cluster.apply(NODE.subnet, [NODE.index].into_iter().collect(), fault)?;
            self.cluster.settle();
        }
        self.cluster.wait_ready(SETUP_TIMEOUT, |_, _| {})?;
        println!("restarted in {:.1?}", began.elapsed());
        Ok(())
    }

    /// Sends at random times, whatever the answers, and prints what came of it.
    fn load(&mut self, [calls, reads, seconds]: [u32; 3]) -> Result<()> {
        let (users, pool) = (self.new_users(), self.pool.with_timeout(REQUEST_TIMEOUT));
        let (before, began, (sender, ended)) = (self.counters()?, Instant::now(), mpsc::channel());
        let (mut rng, mut due, end) =
            (fastrand::Rng::new(), began, began + Duration::from_secs(seconds.into()));
        while due < end {
            due += Duration::from_secs_f64(-(1.0 - rng.f64()).ln() / f64::from(calls + reads));
            if due > Instant::now() {
                thread::sleep(Duration::from_millis(2));
            }
            let (number, row, sender) = (rng.u32(..USERS), rng.u32(..self.rows_a_cell), sender.clone());
            let (user, is_call) = (&users[number as usize], rng.u32(..calls + reads) < calls);
            let report = move |is_ok| _ = sender.send(Ended { is_call, is_ok, due, at: Instant::now() });
            if is_call {
                let call = user.sign(pool.network().id, cell_of(number), "touch", &encode(&row))?;
                pool.send_then(user, call, move |it| {
                    report(it.is_ok_and(|it| matches!(it.verdict, Verdict::Replied(_))))
                });
            } else {
                let key = small_key(row);
                let keys = [Keys::One(&key)];
                self.read_pools[number as usize % READ_POOLS].read_cell_then(
                    user,
                    cell_of(number),
                    &keys,
                    move |it| report(it.is_ok_and(|it| it.get(&key).is_some())),
                );
            }
        }
        let after = self.counters()?;
        drop(sender);
        let ended = Vec::from_iter(ended);
        print!("{calls}:{reads}:{seconds}");
        for (name, is_call) in [("calls", true), ("reads", false)] {
            let all = || ended.iter().filter(|it| it.is_call == is_call);
            let mut waits = Vec::from_iter(all().map(|it| it.at.duration_since(it.due).as_millis()));
            waits.sort_unstable();
            let Some((p50, p99)) = waits.get(waits.len() / 2).zip(waits.get(waits.len() * 99 / 100)) else {
                continue;
            };
            let timely = all().filter(|it| it.is_ok && it.at < end).count() / seconds as usize;
            print!(
                " | {name} {timely}/s, p50 {p50}, p99 {p99} ms, {} failed",
                all().filter(|it| !it.is_ok).count()
            );
        }
        let [messages, written, reads, fetched, records, waited_for] =
            std::array::from_fn(|index| after[index] - before[index]);
        let rate = |count: u64| count / u64::from(seconds);
        println!(
            " | {} B written a call, {} MB on disk | {} reads/s of the disk, {} MB/s, {} records/s, {} by execution",
            written.checked_div(messages).unwrap_or(0),
            self.cluster.disk_bytes(NODE) / 1_000_000,
            rate(reads),
            rate(fetched) / 1_000_000,
            rate(records),
            rate(waited_for),
        );
        Ok(())
    }

    fn counters(&self) -> Result<[u64; 6]> {
        let io =
            fs::read_to_string(format!("/proc/{}/io", self.cluster.pid(NODE).context("the node is down")?))?;
        let of_io = |name: &str| {
            io.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap_or(0)
        };
        let metrics = self.cluster.metrics(NODE)?;
        let metric = |name: &str| metrics.get(name).copied().unwrap_or(0);
        Ok([
            metric("tess_messages_total"),
            of_io("write_bytes:"),
            disk_reads(self.dir).unwrap_or(0),
            of_io("read_bytes:"),
            metric("tess_state_records_read_total"),
            metric("tess_state_records_waited_for_total"),
        ])
    }
}

//! What the standard on-sale costs to execute: routing, the cells and the trie.
//!
//! `cargo bench -p gatehouse-onsale --bench execution -- [SCALE [SECONDS [BLOCK_MS [COPIES [CELL_KIB [WIDTH [THREADS [HOT_CELL]]]]]]]]`
//!
//! All cells are on one subnet, whose state stays in memory. There are no reads or checkpoints. Each copy of the subnet
//! runs on a thread of its own. With more copies than cores, every block finds the caches cold, as on a full machine.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Barrier};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use gatehouse_onsale::shop::{Request, TENANT, module};
use gatehouse_onsale::trace::{Action, Event, Line};
use gatehouse_onsale::{Shop, Standard};
use rustix::time::{ClockId, clock_gettime};
use tess_client::Client;
use tess_cluster::{Folder, Options};
use tess_crypto::Hash;
use tess_execution::{Executed, Executor};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{ADMIT, Admit, CREATE, DEPLOY, SET_WIDTH, Tenant, Width};
use tess_protocol::*;
use tess_state::{State, Version};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HERE: SubnetId = SubnetId(0);
/// About how many versions a node holds at a time.
const VERSIONS_HELD: usize = 4;
const CALLS_A_BATCH: usize = 200;

/// An executor and its state.
struct Subnet {
    executor: Executor,
    state: State,
    held: VecDeque<Version>,
    last: Block,
}

fn main() -> Result<()> {
    let mut numbers = std::env::args().filter_map(|word| word.parse::<f64>().ok());
    let [scale, seconds, block_ms, copies, cell_kib, width, threads, hot_cell] =
        [0.125, 30.0, 50.0, 1.0, 50.0, 1.0, 8.0, 0.0].map(|default| numbers.next().unwrap_or(default));
    let (seconds, cell_kib) = (seconds as u64, cell_kib as u32);
    let hot_cell = (hot_cell > 0.0).then_some(hot_cell);
    let trace = Standard { scale, subnets: 1, nodes: 1, seconds, cell_kib, hot_cell, ..Standard::default() }
        .trace()?;
    let home = tempfile::tempdir()?;
    let folder = Folder::create(&home, &Options { subnets: 1, nodes: 1, ..Options::new("tess") })?;
    let shop = Shop::new(&folder, trace.world)?;
    let first_blocks = lay_out(&shop, &Client::newcomer(folder.operator()?), Width { cores: width as u8 })?;
    let threads = (threads as usize).try_into()?;

    let (block_us, mut blocks) = (block_ms as u64 * 1_000, BTreeMap::<u64, Vec<_>>::new());
    for line in trace.lines {
        if let Line::Event(Event { at_us, user, action: Action::Call(op), .. }) = line? {
            let Request { cell, method, args } = shop.request(user, &op);
            let call = shop.user(user).sign(shop.network().id, cell, method, &args)?;
            blocks.entry(at_us / block_us).or_default().push(call);
        }
    }
    let start = Barrier::new(copies as usize);
    let play = || {
        let executor = Executor::new(shop.network().clone(), HERE, None).with_threads(threads);
        let mut subnet =
            Subnet { executor, state: State::in_memory(), held: VecDeque::new(), last: Block::default() };
        first_blocks.iter().for_each(|calls| subnet.settle(calls));
        start.wait();
        let began = process_time();
        let block = |calls: &Vec<_>| {
            thread::yield_now();
            let (time, executed) = subnet.block(calls, Duration::from_micros(block_us));
            let answered = executed.outcomes.iter().filter(|(.., is_last)| *is_last).count();
            (time, executed.gas_used, executed.messages, answered)
        };
        let played: Vec<_> = blocks.values().map(block).collect();
        start.wait();
        (played, process_time() - began)
    };
    let (played, cpu): (Vec<_>, Vec<_>) = thread::scope(|scope| {
        let threads: Vec<_> = (0..copies as usize).map(|_| scope.spawn(play)).collect();
        threads.into_iter().map(|thread| thread.join().expect("no copy panics")).collect()
    });
    let played = played.concat();

    // A call that a full block turns away costs little, so only those that were answered are counted.
    let calls = played.iter().map(|block| block.3).sum::<usize>() as f64;
    let (gas, messages) = played.iter().fold((0, 0), |sum, block| (sum.0 + block.1, sum.1 + block.2));
    let mut times: Vec<_> = played.iter().map(|(time, ..)| *time).collect();
    let total: Duration = times.iter().sum();
    times.sort();
    println!(
        "{:.2} µs, {:.2} µs of CPU, {:.0} gas and {:.2} messages for each of {calls} calls answered; blocks of {:.0} calls take {:.2?} (p99 {:.2?})",
        total.as_secs_f64() * 1e6 / calls,
        cpu[0].as_secs_f64() * 1e6 / calls,
        gas as f64 / calls,
        messages as f64 / calls,
        calls / times.len() as f64,
        times[times.len() / 2],
        times[times.len() * 99 / 100],
    );
    Ok(())
}

/// The CPU time of all threads.
fn process_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it starts at zero")
}

/// The calls that open the shop, block by block.
fn lay_out(shop: &Shop, operator: &Client, width: Width) -> Result<Vec<Vec<SignedCall>>> {
    let (network, manager) = (shop.network().id, CellId::manager(HERE, TENANT));
    let tenant = Tenant { name: "gatehouse".into(), owner: shop.owner().public(), quotas: shop.quotas() };
    let admit = encode(&Admit { id: TENANT, tenant });
    let order =
        |method, args| operator.sign(network, CellId::manager(HERE, TenantId::OPERATOR), method, args);
    let width = encode(&width);
    let mut blocks = vec![vec![order(ADMIT, &admit)?, order(SET_WIDTH, &width)?]];

    let section = module("gatehouse_section", "gatehouse/cells/section")?;
    let wallet = module("gatehouse_wallet", "gatehouse/cells/wallet")?;
    for wasm in [&section, &wallet] {
        blocks.push(vec![shop.owner().sign(network, manager, DEPLOY, wasm)?]);
    }
    let creates = shop.world.cells().map(|cell| shop.creation(cell, Hash::of(&section), Hash::of(&wallet)));
    let creates = creates.map(|create| shop.owner().sign(network, manager, CREATE, &encode(&create)));
    blocks.extend(creates.collect::<Result<Vec<_>, _>>()?.chunks(CALLS_A_BATCH).map(<[_]>::to_vec));
    Ok(blocks)
}

impl Subnet {
    fn settle(&mut self, mut calls: &[SignedCall]) {
        while self.block(std::mem::take(&mut calls), Duration::from_secs(1)).1.summary.has_backlog {}
    }

    /// Returns how long it took to execute the block and to free an old version.
    fn block(&mut self, calls: &[SignedCall], after: Duration) -> (Duration, Executed) {
        let batches =
            calls.chunks(CALLS_A_BATCH).map(|calls| Arc::new(Batch::seal(0, calls, &[], &[]))).collect();
        let (height, parent, time) = (self.last.height.next(), self.last.hash(), self.last.time + after);
        let payload = Payload { gas: BLOCK_GAS_MAX, ..Payload::default() };
        let finalized = FinalizedBlock {
            block: Block { height, parent, time, payload, incarnation: Time(1), ..Block::default() },
            batches,
        };
        let began = Instant::now();
        let executed = self.executor.execute(&mut self.state, &finalized).expect("the state is in memory");
        self.held.push_front(self.state.version(height.0).expect("it is the newest"));
        self.held.truncate(VERSIONS_HELD);
        self.last = finalized.block;
        (began.elapsed(), executed)
    }
}

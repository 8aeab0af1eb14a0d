//! What the standard on-sale costs the thread that executes it: routing, the cells and the trie.
//!
//! `cargo bench -p gatehouse-onsale --bench execution -- [SCALE [SECONDS [BLOCK_MS]]]`
//!
//! All cells are on one subnet, whose state stays in memory. There are no reads, checkpoints or other threads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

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
use tess_protocol::manager::{ADMIT, Admit, CREATE, DEPLOY, Tenant};
use tess_protocol::*;
use tess_state::State;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HERE: SubnetId = SubnetId(0);
/// About how many versions a node holds at a time.
const VERSIONS_HELD: u64 = 4;
const CALLS_A_BATCH: usize = 200;

/// An executor and its state.
struct Subnet {
    executor: Executor,
    state: State,
    last: Block,
}

fn main() -> Result<()> {
    let mut numbers = std::env::args().filter_map(|word| word.parse::<f64>().ok());
    let [scale, seconds, block_ms] = [0.125, 30.0, 50.0].map(|default| numbers.next().unwrap_or(default));
    let trace =
        Standard { scale, subnets: 1, nodes: 1, seconds: seconds as u64, ..Standard::default() }.trace()?;
    let home = tempfile::tempdir()?;
    let folder = Folder::create(&home, &Options { subnets: 1, nodes: 1, ..Options::new("tess") })?;
    let shop = Shop::new(&folder, trace.world)?;
    let mut subnet = lay_out(&shop, &Client::newcomer(folder.operator()?))?;

    let (block_us, mut blocks) = (block_ms as u64 * 1_000, BTreeMap::<u64, Vec<_>>::new());
    for line in trace.lines {
        if let Line::Event(Event { at_us, user, action: Action::Call(op), .. }) = line? {
            let Request { cell, method, args } = shop.request(user, &op);
            let call = shop.user(user).sign(shop.network().id, cell, method, &args)?;
            blocks.entry(at_us / block_us).or_default().push(call);
        }
    }
    let (calls, mut gas, mut messages) = (blocks.values().map(Vec::len).sum::<usize>() as f64, 0, 0);
    let mut times = Vec::new();
    for calls in blocks.into_values() {
        let (time, executed) = subnet.block(&calls, Duration::from_micros(block_us));
        (gas, messages) = (gas + executed.gas_used, messages + executed.messages);
        times.push(time);
    }
    let total: Duration = times.iter().sum();
    times.sort();
    println!(
        "{:.2} µs of CPU, {:.0} gas and {:.2} messages a call; blocks of {:.0} calls take {:.2?} (p99 {:.2?})",
        total.as_secs_f64() * 1e6 / calls,
        gas as f64 / calls,
        messages as f64 / calls,
        calls / times.len() as f64,
        times[times.len() / 2],
        times[times.len() * 99 / 100],
    );
    Ok(())
}

fn lay_out(shop: &Shop, operator: &Client) -> Result<Subnet> {
    let executor = Executor::new(shop.network().clone(), HERE, None);
    let mut subnet = Subnet { executor, state: State::in_memory(), last: Block::default() };
    let (network, manager) = (shop.network().id, CellId::manager(HERE, TENANT));
    let tenant = Tenant { name: "gatehouse".into(), owner: shop.owner().public(), quotas: shop.quotas() };
    let admit = encode(&Admit { id: TENANT, tenant });
    subnet.settle(&[operator.sign(network, CellId::manager(HERE, TenantId::OPERATOR), ADMIT, &admit)?]);

    let section = module("gatehouse_section", "gatehouse/cells/section")?;
    let wallet = module("gatehouse_wallet", "gatehouse/cells/wallet")?;
    for wasm in [&section, &wallet] {
        subnet.settle(&[shop.owner().sign(network, manager, DEPLOY, wasm)?]);
    }
    let creates = shop.world.cells().map(|cell| shop.creation(cell, Hash::of(&section), Hash::of(&wallet)));
    let creates = creates.map(|create| shop.owner().sign(network, manager, CREATE, &encode(&create)));
    creates.collect::<Result<Vec<_>, _>>()?.chunks(CALLS_A_BATCH).for_each(|calls| subnet.settle(calls));
    Ok(subnet)
}

impl Subnet {
    fn settle(&mut self, mut calls: &[SignedCall]) {
        while self.block(std::mem::take(&mut calls), Duration::from_secs(1)).1.summary.has_backlog {}
    }

    /// Returns the CPU time of executing the block and of freeing an old version.
    fn block(&mut self, calls: &[SignedCall], after: Duration) -> (Duration, Executed) {
        let batches =
            calls.chunks(CALLS_A_BATCH).map(|calls| Arc::new(Batch::seal(0, calls, &[], &[]))).collect();
        let (height, parent, time) = (self.last.height.next(), self.last.hash(), self.last.time + after);
        let payload = Payload { gas: BLOCK_GAS_MAX, ..Payload::default() };
        let finalized =
            FinalizedBlock { block: Block { height, parent, time, payload, ..Block::default() }, batches };
        let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it starts at zero");
        let began = cpu();
        let executed = self.executor.execute(&mut self.state, &finalized).expect("the state is in memory");
        self.state.release(height.minus(VERSIONS_HELD).0);
        self.last = finalized.block;
        (cpu() - began, executed)
    }
}

//! What the standard on-sale costs to execute: routing, the cells and the trie.
//!
//! `cargo bench -p gatehouse-onsale --bench execution -- [SCALE [SECONDS [BLOCK_MS [COPIES [CELL_KIB [WIDTH [THREADS [HOT_CELL [SUBNETS]]]]]]]]]`
//!
//! The state stays in memory, and there are no reads or checkpoints. Each copy of the network runs on a thread of its own, on which
//! its subnets take turns. With several subnets, or more copies than cores, every block finds the caches cold, as on a full machine.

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
use tess_crypto::{Hash, SecretKey};
use tess_execution::{Executed, Executor};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{ADMIT, Admit, CREATE, DEPLOY, SET_PASS_POLICY, SET_WIDTH, Tenant, Width};
use tess_protocol::*;
use tess_routing::StreamHead;
use tess_state::{State, Version};

#[global_allocator]
static ALLOCATOR: tess_allocator::Allocator = tess_allocator::Allocator;

/// About how many versions a node holds at a time.
const VERSIONS_HELD: usize = 4;
const CALLS_A_BATCH: usize = 200;

/// A subnet's calls, block by block.
type Blocks = Vec<Vec<SignedCall>>;

/// An executor and its state.
struct Subnet {
    id: SubnetId,
    executor: Executor,
    state: State,
    /// The newest first.
    held: VecDeque<Version>,
    last: Block,
    streams: BTreeMap<SubnetId, StreamHead>,
}

fn main() -> Result<()> {
    let mut numbers = std::env::args().filter_map(|word| word.parse::<f64>().ok());
    let [scale, seconds, block_ms, copies, cell_kib, width, threads, hot_cell, subnets] =
        [0.125, 30.0, 50.0, 1.0, 50.0, 1.0, 8.0, 0.0, 1.0].map(|default| numbers.next().unwrap_or(default));
    let (seconds, cell_kib, subnets) = (seconds as u64, cell_kib as u32, subnets as u16);
    let hot_cell = (hot_cell > 0.0).then_some(hot_cell);
    let (threads, block_us) = ((threads as usize).try_into()?, block_ms as u64 * 1_000);
    let trace =
        Standard { scale, subnets, nodes: 1, seconds, cell_kib, hot_cell, ..Standard::default() }.trace()?;
    let home = tempfile::tempdir()?;
    let folder = Folder::create(&home, &Options { subnets, nodes: 1, ..Options::new("tess") })?;
    let (network, shop) = (folder.network(), Shop::new(&folder, trace.world)?);
    let (operator, issuer) = (Client::newcomer(folder.operator()?), SecretKey::from_seed([1; 32]));
    let openings = network.subnet_ids().map(|it| lay_out(&shop, it, &operator, &issuer, width as u8));
    let openings = openings.collect::<Result<Vec<_>>>()?;

    let mut blocks = BTreeMap::<u64, Vec<Vec<_>>>::new();
    for line in trace.lines {
        if let Line::Event(Event { at_us, user, action: Action::Call(op), .. }) = line? {
            let Request { cell, method, args } = shop.request(user, &op);
            let call = shop.user(user).sign(network.id, cell, method, &args)?;
            let pass = Pass::issue(&issuer, call.pass_subject(), Time::default(), Time::NEVER);
            let round = blocks.entry(at_us / block_us).or_insert_with(|| vec![Vec::new(); subnets.into()]);
            round[usize::from(cell.subnet.0)]
                .push(call.with_pass(IssuedPass { issuer: issuer.public(), pass }));
        }
    }
    let start = Barrier::new(copies as usize);
    let play = || {
        let open = |id| {
            let executor = Executor::new(network.clone(), id, None).with_threads(threads);
            let (held, last, streams) = Default::default();
            Subnet { id, executor, state: State::in_memory(), held, last, streams }
        };
        let mut subnets = Vec::from_iter(network.subnet_ids().map(open));
        for (index, opening) in openings.iter().enumerate() {
            opening.iter().for_each(|calls| settle(&mut subnets, index, calls));
        }
        start.wait();
        let mut played = Vec::new();
        for round in blocks.values() {
            let batches = subnets.iter().zip(round).map(|(subnet, calls)| subnet.input(calls, &subnets));
            for (batches, subnet) in Vec::from_iter(batches).into_iter().zip(&mut subnets) {
                thread::yield_now();
                let began = process_time();
                let (time, executed) = subnet.block(batches, Duration::from_micros(block_us));
                let cpu = process_time() - began;
                played.push((time, executed.gas_used, executed.messages, answered(&executed), cpu));
            }
        }
        start.wait();
        played
    };
    let played: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..copies as usize).map(|_| scope.spawn(play)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("no copy panics")).collect()
    });

    // A call that a full block turns away costs little, so only those that were answered are counted.
    let calls = played.iter().map(|block| block.3).sum::<usize>() as f64;
    let (gas, messages) = played.iter().fold((0, 0), |sum, block| (sum.0 + block.1, sum.1 + block.2));
    let mut times: Vec<_> = played.iter().map(|(time, ..)| *time).collect();
    let total: Duration = times.iter().sum();
    // Each copy has counted the time of all.
    let cpu = played.iter().map(|block| block.4).sum::<Duration>() / copies as u32;
    times.sort();
    println!(
        "{:.2} µs, {:.2} µs of CPU, {:.0} gas and {:.2} messages for each of {calls} calls answered; blocks of {:.0} calls take {:.2?} (p99 {:.2?})",
        total.as_secs_f64() * 1e6 / calls,
        cpu.as_secs_f64() * 1e6 / calls,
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

/// The calls that open the shop on one subnet.
fn lay_out(shop: &Shop, here: SubnetId, operator: &Client, issuer: &SecretKey, cores: u8) -> Result<Blocks> {
    let (network, manager) = (shop.network().id, CellId::manager(here, TENANT));
    let tenant = Tenant { name: "gatehouse".into(), owner: shop.owner().public(), quotas: shop.quotas() };
    let admit = encode(&Admit { id: TENANT, tenant });
    let order =
        |method, args| operator.sign(network, CellId::manager(here, TenantId::OPERATOR), method, args);
    let width = encode(&Width { cores });
    let mut blocks = vec![vec![order(ADMIT, &admit)?, order(SET_WIDTH, &width)?]];

    let policy = PassPolicy { issuer: issuer.public(), guest_calls_per_s: 0, guest_nonce_bytes: 0 };
    blocks.push(vec![shop.owner().sign(network, manager, SET_PASS_POLICY, &encode(&Some(policy)))?]);
    let section = module("gatehouse_section", "gatehouse/cells/section")?;
    let wallet = module("gatehouse_wallet", "gatehouse/cells/wallet")?;
    for wasm in [&section, &wallet] {
        blocks.push(vec![shop.owner().sign(network, manager, DEPLOY, wasm)?]);
    }
    let cells = shop.world.cells().filter(|cell| shop.world.subnet_of(*cell) == here);
    let creates = cells.map(|cell| shop.creation(cell, Hash::of(&section), Hash::of(&wallet)));
    let creates = creates.map(|create| shop.owner().sign(network, manager, CREATE, &encode(&create)));
    blocks.extend(creates.collect::<Result<Vec<_>, _>>()?.chunks(CALLS_A_BATCH).map(<[_]>::to_vec));
    Ok(blocks)
}

/// Runs blocks on all subnets until the one of that index has answered the calls.
fn settle(subnets: &mut [Subnet], index: usize, mut calls: &[SignedCall]) {
    let mut unanswered = calls.len();
    while unanswered > 0 {
        for turn in 0..subnets.len() {
            let calls = if turn == index { std::mem::take(&mut calls) } else { &[] };
            let batches = subnets[turn].input(calls, subnets);
            let (_, executed) = subnets[turn].block(batches, Duration::from_millis(100));
            assert_eq!(executed.rejected, []);
            unanswered -= answered(&executed);
        }
    }
}

fn answered(executed: &Executed) -> usize {
    executed.outcomes.iter().filter(|(.., is_last)| *is_last).count()
}

impl Subnet {
    /// The calls, and whatever the other subnets have for this one, as they would come from the network.
    fn input(&self, calls: &[SignedCall], all: &[Self]) -> Vec<Arc<Batch>> {
        let slice = |source: &Self| {
            let version = source.held.front().filter(|_| source.streams.contains_key(&self.id))?;
            let next = self.streams.get(&source.id).map_or(0, |head| head.received);
            let (witness, _) = tess_routing::pack(version, self.id, next).expect("the state is in memory");
            let Block { height, time, .. } = source.last;
            let header =
                Header { subnet: source.id, height, time, block: source.last.hash(), root: version.root() };
            let (epoch, signers, signatures) = (Epoch::FIRST, NodeSet::default(), Vec::new());
            let endorsement = Endorsement { header, epoch, signers, signatures };
            Some(CertifiedSlice { endorsement, witness: witness.into() })
        };
        let slices = Vec::from_iter(all.iter().filter_map(slice));
        let slices = slices.chunks(1).map(|slice| Batch::seal(0, &[], slice, &[]));
        let batches = slices.chain(calls.chunks(CALLS_A_BATCH).map(|calls| Batch::seal(0, calls, &[], &[])));
        batches.map(|batch| Arc::new(decode(&encode(&batch)).expect("it is well formed"))).collect()
    }

    /// Returns how long it took to execute the block and to free an old version.
    fn block(&mut self, batches: Vec<Arc<Batch>>, after: Duration) -> (Duration, Executed) {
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
        self.state.collect();
        let took = began.elapsed();
        (self.last, self.streams) = (finalized.block, executed.summary.streams.iter().copied().collect());
        (took, executed)
    }
}

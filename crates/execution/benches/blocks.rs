//! What whole blocks cost: routing, the sandbox and the trie together.
//!
//! `cargo bench -p tess-execution --bench blocks`

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it reads the clock")]

#[allow(dead_code, reason = "the tests use more of it")]
#[path = "../tests/execution/net.rs"]
mod net;

use std::time::{Duration, Instant};

use net::{ALICE, BOB, Client, Net, RIVAL, SHOP, ask};
use probe::Op::{Add, Flood, Forward, Send, Spin};
use tess_crypto::Hash;
use tess_execution::Executed;
use tess_protocol::{CellId, encode};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CELLS: u32 = 5_000;
const CALLS_A_BLOCK: u32 = 1_500;

fn main() {
    idle();
    surge();
    gaps();
    beside("nobody", |_, _, _| {});
    beside("a spinner", |net, _, [rival, _]| (0..8).for_each(|_| _ = net.send(BOB, rival, &[Spin])));
    beside("endless ping-pong", |net, _, [a, b]| _ = net.call(BOB, a, "ping", &encode(&(b, u64::MAX))));
    beside("a flood of its cell", |net, shop, [rival, _]| {
        (0..40).for_each(|_| _ = net.send(BOB, rival, &[Flood(ask(shop, &[], 0), 100)]));
    });
}

fn net_of(subnets: u16) -> Net {
    let mut net = Net::of(subnets);
    net.subnets.iter_mut().for_each(|host| host.twin = None);
    net
}

fn timed_block(net: &mut Net, subnet: u16) -> (Duration, Executed) {
    let block = net.make_block(subnet);
    let host = &mut net.subnets[usize::from(subnet)];
    let start = Instant::now();
    let executed = host.executor.execute(&mut host.state, &block).unwrap();
    let took = start.elapsed();
    host.summary = executed.summary.clone();
    (took, executed)
}

fn report(name: &str, mut blocks: Vec<(Duration, Executed)>, calls: u32) {
    blocks.sort_by_key(|(took, _)| *took);
    let mean = |of: fn(&Executed) -> u64| {
        blocks.iter().map(|(_, block)| of(block)).sum::<u64>() / blocks.len() as u64
    };
    let (median, worst) = (blocks[blocks.len() / 2].0, blocks[blocks.len() - 1].0);
    print!("{name}: median block {median:.1?}, worst {worst:.1?}, {} gas, ", mean(|block| block.gas_used));
    println!("{} messages, {:.1?} a call", mean(|block| block.messages), median / calls);
}

fn idle() {
    let mut net = net_of(76);
    let cells = net.probes(std::array::from_fn::<_, 76, _>(|subnet| subnet as u16));
    net.run(cells[0], &cells.map(|cell| Send(ask(cell, &[], 0))));
    report("idle, with streams to 75 subnets", (0..1_000).map(|_| timed_block(&mut net, 0)).collect(), 1);
}

/// Every caller is new to its cell, a tenth of the calls go to one cell, and a third cross to the other subnet.
fn surge() {
    let mut net = net_of(2);
    let cells =
        [0, 1].map(|subnet| Vec::from_iter((1..=CELLS).map(|number| net.probe(subnet, SHOP, number))));
    let (mut client, mut blocks): (Client, _) = (0, Vec::new());
    for round in 0..200 {
        for subnet in [0, 1] {
            for _ in 0..CALLS_A_BLOCK {
                client += 1;
                let dice = u32::from_le_bytes(*Hash::of(&client.to_le_bytes()).0.first_chunk().unwrap());
                let number = if client % 10 == 0 { 0 } else { (dice % CELLS) as usize };
                let [here, there] = [cells[subnet][number], cells[1 - subnet][number]];
                match client % 3 {
                    0 => net.send(client, here, &[Add(1), Forward(ask(there, &[Add(1)], 0))]),
                    _ => net.send(client, here, &[Add(1)]),
                };
            }
            blocks.extend(Some(timed_block(&mut net, subnet as u16)).filter(|_| round >= 100));
        }
    }
    report("surge", blocks, CALLS_A_BLOCK);
}

/// Every call is early and its gap is never filled, so each pushes out an older one.
fn gaps() {
    let mut net = net_of(1);
    let [cell] = net.probes([0]);
    let blocks = (0..60).map(|block| {
        for client in block * CALLS_A_BLOCK..(block + 1) * CALLS_A_BLOCK {
            net.submit(&net.sign(client, cell, 1, &[Add(1)]));
        }
        timed_block(&mut net, 0)
    });
    report("gaps", blocks.skip(20).collect(), CALLS_A_BLOCK);
}

fn beside(greed: &str, indulge: impl Fn(&mut Net, CellId, [CellId; 2])) {
    let mut net = net_of(1);
    net.admit(RIVAL, Default::default());
    let (shop, rivals) = (net.probe(0, SHOP, 1), [1, 2].map(|number| net.probe(0, RIVAL, number)));
    let blocks = (0..60).map(|_| {
        indulge(&mut net, shop, rivals);
        (0..300).for_each(|_| _ = net.send(ALICE, shop, &[Add(1)]));
        timed_block(&mut net, 0)
    });
    report(&format!("300 calls beside {greed}"), blocks.skip(10).collect(), 300);
}

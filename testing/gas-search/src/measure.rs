//! Plays one attack, and notes the time and the gas of each stage.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tess_crypto::{Hash, SecretKey};
use tess_execution::sandbox::{COMPILE_GAS_MAX, validate};
use tess_hostile::Attack;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{CREATE, Create, DEPLOY};
use tess_protocol::{Addresses, Network, encode};

use crate::subnet::{Storage, Subnet};

/// About how much gas a measured block of calls has.
const SAMPLE_GAS: u64 = 10_000_000;
const SAMPLE_CALLS_MAX: u64 = 2_000;
/// Less gas than this is counted as this much. Every block takes a few microseconds, whatever is in it.
const GAS_MIN: u64 = 100_000;

/// A part of an attack's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Deploy,
    /// Creating each module's cell, which compiles the module.
    Create,
    Setup,
    Run,
    /// Loading the resident modules before the first block. Its gas is what was paid to compile them.
    Restart,
    /// The first block of calls after the restart.
    RunCold,
}

/// What one stage took.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub time: Duration,
    pub gas: u64,
}

/// The stages that an attack got as far as.
pub type Costs = BTreeMap<Stage, Cost>;

impl Cost {
    pub fn ns_per_gas(&self) -> f64 {
        self.time.as_nanos() as f64 / self.gas.max(GAS_MIN) as f64
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:7.2} ns/gas ({:.1?} for {} gas)", self.ns_per_gas(), self.time, self.gas)
    }
}

pub fn measure(attack: &Attack, storage: Storage) -> Costs {
    let owner = || SecretKey::from_seed([1; 32]);
    static NETWORK: LazyLock<Arc<Network>> = LazyLock::new(|| {
        let operator = SecretKey::from_seed([1; 32]).public();
        Arc::new(Network::deal([7; 32], operator, 2, 1, |_| Addresses::default()).0)
    });
    let (mut subnet, mut costs) = (Subnet::new(NETWORK.clone(), owner(), storage), Costs::new());

    attack.modules.iter().for_each(|wasm| subnet.call(0, DEPLOY, wasm));
    costs.insert(Stage::Deploy, run_all(&mut subnet));
    // No block compiles a large module.
    let price = |wasm: &Vec<u8>| validate(wasm).ok().filter(|gas| *gas <= COMPILE_GAS_MAX);
    let Some(compile_gas) = attack.modules.iter().map(price).sum() else { return costs };
    for (wasm, number) in attack.modules.iter().zip(1..) {
        subnet.call(
            0,
            CREATE,
            &encode(&Create { number, name: None, module: Hash::of(wasm), args: Vec::new() }),
        );
    }
    costs.insert(Stage::Create, run_all(&mut subnet));
    if !attack.setup.is_empty() {
        attack.setup.iter().for_each(|call| subnet.call(call.cell, call.method, &call.args));
        costs.insert(Stage::Setup, run_all(&mut subnet));
    }

    let mut calls = attack.calls.iter().cycle();
    let mut sample = |subnet: &mut Subnet, count: u64| {
        calls.by_ref().take(count as usize).for_each(|call| subnet.call(call.cell, call.method, &call.args));
        subnet.block(SAMPLE_GAS)
    };
    let first = sample(&mut subnet, 4);
    let count = (4 * SAMPLE_GAS / first.gas).clamp(1, SAMPLE_CALLS_MAX);
    let blocks = [first, sample(&mut subnet, count), sample(&mut subnet, count)];
    let slowest = blocks.into_iter().max_by(|a, b| a.ns_per_gas().total_cmp(&b.ns_per_gas()));
    costs.extend(slowest.map(|cost| (Stage::Run, cost)));
    costs.insert(Stage::Restart, Cost { time: subnet.restart(), gas: compile_gas });
    costs.insert(Stage::RunCold, sample(&mut subnet, count));
    costs
}

/// Makes blocks until no message is left.
fn run_all(subnet: &mut Subnet) -> Cost {
    let mut total = subnet.block(BLOCK_GAS_MAX);
    while subnet.has_backlog {
        let Cost { time, gas } = subnet.block(BLOCK_GAS_MAX);
        total = Cost { time: total.time + time, gas: total.gas + gas };
    }
    total
}

//! One executor with one tenant, and a clock around each block.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;
use tess_crypto::SecretKey;
use tess_disk::Disk;
use tess_execution::Executor;
use tess_node::DataFolder;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{ADMIT, Admit, Quotas, Tenant};
use tess_protocol::*;
use tess_state::{Progress, State};

use crate::Cost;

const HERE: SubnetId = SubnetId(0);
const TENANT: TenantId = TenantId(1);
const BLOCK_INTERVAL: Duration = Duration::from_millis(50);
const MEMORY_BUDGET_BYTES: usize = 512 << 20;

/// Where the state and the machine code are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Storage {
    /// Both are in memory, and a restart loses all machine code. What is measured is CPU time.
    Memory,
    /// Both are in files, and a restart finds none of the state in memory, not even the system's. What is measured
    /// is elapsed time.
    Disk,
}

/// The first of two subnets. Nothing ever comes from the second.
pub(crate) struct Subnet {
    network: Arc<Network>,
    owner: SecretKey,
    /// Absent only during a restart.
    executor: Option<Executor>,
    state: State,
    files: Option<(TempDir, Arc<DataFolder>)>,
    last: Block,
    nonces: BTreeMap<CellId, Nonce>,
    /// For the next block.
    calls: Vec<SignedCall>,
    /// Whether the last block left messages in an inbox.
    pub(crate) has_backlog: bool,
}

impl Subnet {
    pub(crate) fn new(network: Arc<Network>, owner: SecretKey, storage: Storage) -> Self {
        let files = (storage == Storage::Disk).then(|| {
            let folder = tempfile::tempdir().expect("a temporary folder");
            let node = NodeId { subnet: HERE, index: NodeIndex(0) };
            let disk = DataFolder::open(folder.path(), network.id, node).expect("an empty folder");
            (folder, Arc::new(disk))
        });
        let state = files.as_ref().map_or_else(State::in_memory, |(_, disk)| open(disk));
        // Such a tenant pays least for its streams (rule `gas.streams`), and is soonest out of debt (rule `gas.debt`).
        let quotas = Quotas { assured_gas: BLOCK_GAS_MAX, ..Quotas::default() };
        let tenant = Tenant { name: "hostile".into(), owner: owner.public(), quotas };
        let (last, nonces, calls) = Default::default();
        let mut subnet =
            Self { network, owner, executor: None, state, files, last, nonces, calls, has_backlog: false };
        subnet.start();
        subnet.call_cell(
            CellId::manager(HERE, TenantId::OPERATOR),
            ADMIT,
            &encode(&Admit { id: TENANT, tenant }),
        );
        subnet.block(BLOCK_GAS_MAX);
        subnet
    }

    /// Puts a call to one of the tenant's cells in the next block.
    pub(crate) fn call(&mut self, number: u32, method: &str, args: &[u8]) {
        self.call_cell(CellId { subnet: HERE, tenant: TENANT, number }, method, args);
    }

    /// A call that is too large to sign is left out.
    fn call_cell(&mut self, cell: CellId, method: &str, args: &[u8]) {
        let nonce = self.nonces.entry(cell).or_default();
        if let Ok(call) =
            (Call { network: self.network.id, cell, nonce: *nonce, method, args }).sign(&self.owner)
        {
            *nonce = nonce.next();
            self.calls.push(call);
        }
    }

    /// Executes a block, and frees the version before it.
    pub(crate) fn block(&mut self, gas: u64) -> Cost {
        let calls = std::mem::take(&mut self.calls);
        let batches: Vec<_> = calls.chunks(1).map(|call| Arc::new(Batch::seal(0, call, &[], &[]))).collect();
        let (height, parent, time) =
            (self.last.height.next(), self.last.hash(), self.last.time + BLOCK_INTERVAL);
        let block = Block {
            height,
            parent,
            time,
            payload: Payload { gas, ..Payload::default() },
            ..Block::default()
        };
        let finalized = FinalizedBlock { block, batches };

        let clock = self.clock(ClockId::ThreadCPUTime);
        let began = now(clock);
        let executor = self.executor.as_mut().expect("it has started");
        let executed = executor.execute(&mut self.state, &finalized).expect("the state is sound");
        let time = now(clock) - began;
        (self.last, self.has_backlog) = (finalized.block, executed.summary.has_backlog);
        Cost { time, gas: executed.gas_used }
    }

    /// Replaces the executor with one that has nothing loaded, and returns how long that one took to start.
    pub(crate) fn restart(&mut self) -> Duration {
        self.executor = None;
        if let Some((_, disk)) = &self.files {
            let version = self.state.version(self.last.height.0).expect("it is the newest");
            let mut part = self.state.checkpoint(&version, Vec::new()).expect("the version is held");
            while let Ok(Progress::More(next)) =
                self.state.checkpointed(part.write().expect("room on the disk"))
            {
                part = next;
            }
            self.state = open(disk);
            let names = disk.list().expect("the folder is there");
            names.iter().filter_map(|name| disk.open(name).ok()).for_each(|file| file.shelve());
        }
        let clock = self.clock(ClockId::ProcessCPUTime);
        let began = now(clock);
        self.start();
        now(clock) - began
    }

    fn start(&mut self) {
        let module_cache = self.files.as_ref().map(|(folder, _)| folder.path().join("modules"));
        self.executor
            .insert(Executor::new(self.network.clone(), HERE, module_cache))
            .summary(&mut self.state);
    }

    fn clock(&self, cpu: ClockId) -> ClockId {
        if self.files.is_some() { ClockId::Monotonic } else { cpu }
    }
}

fn open(disk: &Arc<DataFolder>) -> State {
    State::open(disk.clone(), MEMORY_BUDGET_BYTES).expect("the folder is sound").0
}

fn now(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("these clocks start at zero")
}

//! Runs calls' handlers on another thread and throws the results away, so that the rows which they use are in memory when
//! their block runs. A handler may compute its keys in any way, so nothing else could name them.
//!
//! No result depends on this, and nobody pays for it, so it is held to a small amount of gas.

use std::collections::{BTreeMap, VecDeque};

use tess_crypto::{Hash, PublicKey};
use tess_protocol::keys::{self, CellSummary, KeyRange};
use tess_protocol::{Caller, CellId, Failure, Height, SignedCall, SubnetId, Time};
use tess_routing::{Body, Message};
use tess_state::{Reader, Version};

use crate::runner::borrow;
use crate::sandbox::{Access, Ending, Entry, Host, Invocation, Outgoing, Sandbox, Timer};

/// The calls of one [`DryRunner::run`] share this much for each of them. A usual call takes a quarter of it.
const CALL_GAS: u64 = 100_000;
/// What finding a cell and its module counts as.
const MESSAGE_GAS: u64 = 5_000;
/// What the instances of one runner may hold. A node has a runner for each of its reading threads.
const INSTANCE_BYTES_MAX: usize = 8 << 20;
const MODULES_MAX: usize = 8;

/// Dry-runs calls, on one thread at a time.
pub struct DryRunner {
    sandbox: Sandbox<Box<DryHost>>,
    /// The time and height that handlers see.
    clock: (Time, Height),
    gas_left: u64,
}

/// Reads a version, and keeps a handler's changes only until it ends.
struct DryHost {
    reader: Reader,
    cell: CellId,
    /// By their keys within the cell. `None` is a deleted row.
    changes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// The calls that handlers have made to other cells of this subnet, each with its sender.
    sent: VecDeque<(CellId, Outgoing)>,
    found: (Vec<u8>, Vec<u8>),
}

impl Default for DryRunner {
    fn default() -> Self {
        Self { sandbox: Sandbox::new(None), clock: Default::default(), gas_left: 0 }
    }
}

impl DryRunner {
    /// Loads the rows that these calls would use in `version`, and those of the calls that they would make within their
    /// subnet. Returns how many records that took from the disk.
    pub fn run(&mut self, version: Version, time: Time, calls: &[SignedCall]) -> u64 {
        let Some(cell) = calls.first().map(SignedCall::cell) else { return 0 };
        let mut host = self.begin(version, time, cell, calls.len());
        for call in calls {
            host.reader.get(&keys::nonce(call.cell(), &call.sender()));
            host = self.deliver(
                host,
                call.cell(),
                Caller::Client(call.sender()),
                Entry::Call(call.method()),
                call.args(),
            );
        }
        self.finish(host)
    }

    /// The same for calls and answers from another subnet.
    pub fn run_messages(&mut self, version: Version, time: Time, messages: &[Message]) -> u64 {
        let Some(first) = messages.first() else { return 0 };
        let mut host = self.begin(version, time, first.to, messages.len());
        for Message { to, body, .. } in messages {
            let (from, entry, args) = match body {
                Body::Call { from, method, args } => (from, Entry::Call(method), &args[..]),
                Body::Answer { from, handler, context, answer } => {
                    (from, Entry::Answer { handler, context, answer: borrow(answer) }, &[][..])
                }
                Body::Client(_) | Body::Timer { .. } => continue,
            };
            host = self.deliver(host, *to, Caller::Cell(*from), entry, args);
        }
        self.finish(host)
    }

    fn begin(&mut self, version: Version, time: Time, cell: CellId, messages: usize) -> Box<DryHost> {
        (self.clock, self.gas_left) = ((time, Height(version.height() + 1)), CALL_GAS * messages as u64);
        let (changes, sent, found) = Default::default();
        Box::new(DryHost { reader: Reader::new(version), cell, changes, sent, found })
    }

    fn finish(&mut self, mut host: Box<DryHost>) -> u64 {
        while let Some((from, call)) = host.sent.pop_front().filter(|_| self.gas_left > 0) {
            host = self.deliver(host, call.to, Caller::Cell(from), Entry::Call(&call.method), &call.args);
        }
        host.reader.records_read()
    }

    fn deliver(
        &mut self,
        mut host: Box<DryHost>,
        cell: CellId,
        caller: Caller,
        entry: Entry,
        args: &[u8],
    ) -> Box<DryHost> {
        self.gas_left = self.gas_left.saturating_sub(MESSAGE_GAS);
        let row = host.reader.get(&keys::cell(cell));
        let summary = row.and_then(|mut row| borsh::BorshDeserialize::deserialize(&mut row).ok());
        let Some(CellSummary { seq, module }) = summary else { return host };
        let has_no_handler = cell.is_manager() || matches!(entry, Entry::Answer { handler: "", .. });
        if has_no_handler || self.gas_left == 0 || !self.prepare(module) {
            return host;
        }
        let ((time, height), gas_max) = (self.clock, self.gas_left);
        // The owner's own calls are few, so they are not worth a read of the tenant's row for every call.
        let owner = PublicKey([0; 32]);
        host.cell = cell;
        host.changes.clear();
        let invocation = Invocation { entry, args, cell, caller, owner, time, height, seq, gas_max };
        let (mut host, run) = self.sandbox.run(module, &invocation, host);
        self.gas_left = self.gas_left.saturating_sub(run.gas);
        if let Ending::Forward(call) = run.ending {
            host.send(call);
        }
        host
    }

    /// Makes an instance ready, if the executor has compiled the module and some gas is left after paying for that.
    fn prepare(&mut self, module: Hash) -> bool {
        if self.sandbox.is_ready(module) {
            return true;
        }
        let Some(bytes) = self.sandbox.load_if_compiled(module) else { return false };
        if bytes > INSTANCE_BYTES_MAX {
            self.sandbox.unload(module);
            return false;
        }
        let others = Vec::from_iter(self.sandbox.modules().filter(|other| *other != module));
        if others.len() >= MODULES_MAX || self.sandbox.instance_bytes() + bytes > INSTANCE_BYTES_MAX {
            others.into_iter().for_each(|other| self.sandbox.unload(other));
        }
        self.gas_left = self.gas_left.saturating_sub(self.sandbox.instantiate(module));
        self.gas_left > 0
    }
}

impl Host for Box<DryHost> {
    fn get(&mut self, key: &[u8]) -> Option<&[u8]> {
        match self.changes.get(key) {
            Some(changed) => changed.as_deref(),
            None => self.reader.get(&keys::cell_data(self.cell, key)),
        }
    }

    /// It finds none of the handler's new rows, since those need no loading. Each deleted one that it passes has cost a write.
    fn next(&mut self, from: &[u8]) -> Option<(&[u8], &[u8])> {
        let store = KeyRange::under(keys::cell_store(self.cell).into());
        let mut from = from.to_vec();
        loop {
            let (key, value) = self.reader.next(&[&store.start[..], &from].concat(), &store.end)?;
            let key = &key[store.start.len()..];
            match self.changes.get(key).map_or(Some(value), Option::as_deref) {
                Some(value) => self.found = (key.into(), value.into()),
                None => {
                    from = [key, &[0]].concat();
                    continue;
                }
            }
            return Some((&self.found.0, &self.found.1));
        }
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), Failure> {
        self.change(key, Some(value.into()));
        Ok(())
    }

    fn delete(&mut self, key: &[u8]) {
        self.change(key, None);
    }

    fn send(&mut self, call: Outgoing) -> bool {
        if call.to.subnet == self.cell.subnet {
            self.sent.push_back((self.cell, call));
        }
        true
    }

    fn has_room(&mut self, _: SubnetId) -> bool {
        true
    }

    fn set_timer(&mut self, _: Timer) -> Result<(), Failure> {
        Ok(())
    }

    /// An id is new, so it leads to no row that could be loaded.
    fn new_id(&mut self, _: &[u8]) -> Result<[u8; 16], Failure> {
        Ok([0; 16])
    }

    fn forget_call(&mut self) {}

    fn log(&mut self, _: &str) {}

    fn last_access(&self) -> Access {
        Access { levels: self.reader.levels(), replaced_bytes: 0 }
    }
}

impl DryHost {
    /// A write needs the row's leaf too.
    fn change(&mut self, key: &[u8], value: Option<Vec<u8>>) {
        if self.changes.insert(key.into(), value).is_none() {
            self.reader.get(&keys::cell_data(self.cell, key));
        }
    }
}

//! One cell on the bare sandbox, with its store in memory.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use tess_crypto::{Hash, PublicKey};
use tess_execution::sandbox::{Access, Entry, Host, Invocation, Outgoing, Run, Sandbox, Timer};
use tess_protocol::limits::MESSAGE_GAS_MAX;
use tess_protocol::{Caller, CellId, Failure, Height, SubnetId, TenantId, Time};

pub(crate) const CELL: CellId = CellId { subnet: SubnetId(1), tenant: TenantId(2), number: 3 };
pub(crate) const FULL_SUBNET: SubnetId = SubnetId(9);

pub(crate) static PROBE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    tess_build::build_cell_once(concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/cells/probe")).unwrap()
});

/// Keeps everything, however the handler ends: undoing is not the sandbox's job.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct World {
    pub(crate) store: BTreeMap<Vec<u8>, Vec<u8>>,
    pub(crate) sent: Vec<Outgoing>,
    pub(crate) timers: Vec<Timer>,
    pub(crate) log: Vec<String>,
}

impl Host for World {
    fn get(&mut self, key: &[u8]) -> Option<&[u8]> {
        self.store.get(key).map(Vec::as_slice)
    }

    fn seek(&mut self, start: &[u8], end: &[u8], is_backwards: bool) -> Option<(&[u8], &[u8])> {
        let mut inside = self.store.range(start.to_vec()..end.max(start).to_vec());
        (if is_backwards { inside.next_back() } else { inside.next() })
            .map(|(key, value)| (&key[..], &value[..]))
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), Failure> {
        match self.store.get_mut(key) {
            Some(old) => value.clone_into(old),
            None if key == b"too much" => return Err(Failure::OverQuota("storage".into())),
            None => _ = self.store.insert(key.into(), value.into()),
        }
        Ok(())
    }

    fn delete(&mut self, key: &[u8]) {
        self.store.remove(key);
    }

    fn send(&mut self, call: Outgoing) -> bool {
        let has_room = self.has_room(call.to.subnet);
        self.sent.extend(has_room.then_some(call));
        has_room
    }

    fn has_room(&mut self, subnet: SubnetId) -> bool {
        subnet != FULL_SUBNET
    }

    fn set_timer(&mut self, timer: Timer) -> Result<(), Failure> {
        self.timers.push(timer);
        Ok(())
    }

    fn new_id(&mut self, _: &[u8]) -> Result<[u8; 16], Failure> {
        Ok([0; 16])
    }

    fn forget_call(&mut self) {}

    fn log(&mut self, text: &str) {
        self.log.push(text.into());
    }

    fn last_access(&self) -> Access {
        Access::default()
    }
}

pub(crate) struct Rig {
    sandbox: Sandbox<World>,
    module: Hash,
    pub(crate) world: World,
    pub(crate) gas_max: u64,
}

impl Rig {
    pub(crate) fn new(wasm: &[u8]) -> Self {
        let (mut sandbox, module) = (Sandbox::new(None), Hash::of(wasm));
        sandbox.load(module, wasm).unwrap();
        Self { sandbox, module, world: World::default(), gas_max: MESSAGE_GAS_MAX }
    }

    pub(crate) fn call(&mut self, method: &str, args: &[u8]) -> Run {
        self.enter(Entry::Call(method), args)
    }

    pub(crate) fn enter(&mut self, entry: Entry, args: &[u8]) -> Run {
        let invocation = Invocation {
            entry,
            args,
            cell: CELL,
            caller: Caller::Client(PublicKey([4; 32])),
            owner: PublicKey([5; 32]),
            time: Time(6),
            height: Height(7),
            seq: 8,
            gas_max: self.gas_max,
        };
        if !self.sandbox.is_ready(self.module) {
            self.sandbox.instantiate(self.module);
        }
        let (world, run) = self.sandbox.run(self.module, &invocation, std::mem::take(&mut self.world));
        self.world = world;
        run
    }
}

/// A module with a page of memory, the given fields, and a handler `go` that runs `body` and replies nothing.
pub(crate) fn module(fields: &str, body: &str) -> Vec<u8> {
    let memory = if fields.contains("(memory ") { "" } else { "(memory 1)" };
    let text = format!(
        r#"(module {fields} {memory}
             (global (export "__heap_base") i32 (i32.const 1024))
             (func (export "call:go") (result i64) (local $a i32) (local $b i64) (local $f f64)
               {body} (i64.const 1)))"#
    );
    wat::parse_str(text).unwrap()
}

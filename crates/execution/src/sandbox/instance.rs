//! One instance serves every cell of a module, and is made as good as new after each message.

use std::sync::Arc;

use tess_protocol::Failure;
use wasmtime::{Global, Linker, Memory, Store, Trap, TypedFunc, Val};

use super::compile::{Compiled, engine};
use super::counters::Counter;
use super::dirty::Dirty;
use super::gas;
use super::host::{self, Host, Limiter, State};
use super::instrument::{COUNTERS, MEMORY, STACK_BYTES, global_export, handler_export};
use super::message::{Ending, Entry, Invocation, Run, trapped};
use super::validate::{Handler, Outline, PAGE_BYTES, PAGES_MAX};

pub(super) struct Loaded<H: Host> {
    module: Arc<Compiled>,
    /// Made when first needed.
    instance: Option<Box<Instance<H>>>,
}

impl<H: Host> Loaded<H> {
    pub(super) fn new(module: Arc<Compiled>) -> Self {
        Self { module, instance: None }
    }

    pub(super) fn has_entry(&self, entry: Entry) -> bool {
        self.handler(entry).is_some()
    }

    fn handler(&self, entry: Entry) -> Option<usize> {
        let handlers = &self.module.outline.handlers;
        let (kind, name) = entry.export();
        handlers.binary_search_by_key(&(name.len(), kind.len(), name, kind), Handler::key).ok()
    }

    pub(super) fn run(&mut self, linker: &Linker<State<H>>, invocation: &Invocation, host: H) -> (H, Run) {
        let gas_max = invocation.gas_max;
        let Some(handler) = self.handler(invocation.entry) else {
            return (
                host,
                Run { ending: Ending::Failed(Failure::UnknownMethod), gas: gas::MESSAGE.min(gas_max) },
            );
        };
        let outline = &self.module.outline;
        let mut instance = self.instance.take().unwrap_or_else(|| {
            Box::new(
                Instance::new(linker, &self.module).expect("a valid module lacks only this machine's memory"),
            )
        });

        instance.store.data_mut().host = Some(host);
        let (ending, mut gas) = instance.run(handler, invocation, outline);
        let host = instance.store.data_mut().host.take().expect("it was put there above");

        let memory_bytes = instance.memory.data_size(&instance.store);
        if memory_bytes == outline.memory_bytes {
            gas += instance.reset();
            self.instance = Some(instance);
        } else {
            gas += gas::NEW_INSTANCE + gas::PAGE * (memory_bytes / PAGE_BYTES) as u64;
        }
        let ending = if gas > gas_max { Err(Failure::OutOfGas) } else { ending };
        (host, Run { ending: ending.unwrap_or_else(Ending::Failed), gas: gas.min(gas_max) })
    }
}

struct Instance<H: Host> {
    store: Store<State<H>>,
    memory: Memory,
    counters: Memory,
    handlers: Vec<TypedFunc<(), u64>>,
    clean_memory: Vec<u8>,
    clean_globals: Vec<(Global, Val)>,
}

impl<H: Host> Instance<H> {
    fn new(linker: &Linker<State<H>>, module: &Compiled) -> wasmtime::Result<Self> {
        let dirty = Dirty::none(module.outline.memory_bytes);
        let mut store = Store::new(engine(), State { host: None, exports: None, dirty, limiter: Limiter });
        store.limiter(|state| &mut state.limiter);
        let instance = linker.instantiate(&mut store, &module.code)?;
        let handlers = (0..module.outline.handlers.len())
            .map(|index| instance.get_typed_func(&mut store, &handler_export(index)))
            .collect::<Result<_, _>>()?;
        let memory = instance.get_memory(&mut store, MEMORY).expect("exported by `instrument`");
        let clean_globals = module.outline.mutable_globals.iter().map(|index| {
            let global =
                instance.get_global(&mut store, &global_export(*index)).expect("exported by `instrument`");
            (global, global.get(&mut store))
        });
        let clean_globals = clean_globals.collect();
        let counters = instance.get_memory(&mut store, COUNTERS).expect("exported by `instrument`");
        Counter::Stack.set(counters.data_mut(&mut store), STACK_BYTES);
        store.data_mut().exports = Some((memory, counters));
        let clean_memory = memory.data(&store).to_vec();
        Ok(Self { store, memory, counters, handlers, clean_memory, clean_globals })
    }

    /// The ending, and the gas used so far, which may be more than there was.
    fn run(
        &mut self,
        handler: usize,
        invocation: &Invocation,
        outline: &Outline,
    ) -> (Result<Ending, Failure>, u64) {
        let entry_gas = gas::MESSAGE + gas::BYTE * invocation.len() as u64;
        if let Err(failure) = self.deliver(invocation, outline.heap_base) {
            return (Err(failure), entry_gas);
        }
        // Half the range, so that no subtraction can wrap.
        let gas_max = invocation.gas_max.min(i64::MAX as u64 / 2) as i64;
        Counter::Gas.set(self.counters.data_mut(&mut self.store), gas_max - entry_gas as i64);
        let returned = self.handlers[handler].call(&mut self.store, ());
        let used = (gas_max - Counter::Gas.get(self.counters.data(&self.store))) as u64;
        match returned {
            Ok(place) => {
                let bytes = host::read(self.memory.data(&self.store), (place >> 32) as u32, place as u32);
                let len = bytes.as_ref().map_or(0, |bytes| bytes.len() as u64);
                let ending = bytes.and_then(Ending::parse);
                let send_gas = if matches!(ending, Ok(Ending::Forward(_))) { gas::SEND } else { 0 };
                (ending, used + send_gas + gas::WRITTEN_BYTE * len)
            }
            Err(error) => (Err(self.failure(error)), used + gas::ABORT),
        }
    }

    fn deliver(&mut self, invocation: &Invocation, heap_base: usize) -> Result<(), Failure> {
        let place = heap_base..heap_base + invocation.len();
        let lacking = place.end.saturating_sub(self.clean_memory.len()).div_ceil(PAGE_BYTES);
        if lacking > 0 {
            let pages_max = self.memory.ty(&self.store).maximum().unwrap_or(u64::MAX).min(PAGES_MAX as u64);
            if place.end as u64 > pages_max * PAGE_BYTES as u64 {
                return Err(trapped("the arguments do not fit in its memory"));
            }
            self.memory.grow(&mut self.store, lacking as u64).expect("this machine has memory for a cell");
        }
        self.store.data_mut().dirty.mark(place.clone());
        invocation.write(&mut self.memory.data_mut(&mut self.store)[place]);
        Ok(())
    }

    /// The words are ours, not the engine's, because they are certified.
    fn failure(&mut self, error: wasmtime::Error) -> Failure {
        let overflowed = Counter::Stack.get(self.counters.data(&self.store)) < 0;
        Counter::Stack.set(self.counters.data_mut(&mut self.store), STACK_BYTES);
        if let Some(failure) = error.downcast_ref::<Failure>() {
            return failure.clone();
        }
        let Some(trap) = error.downcast_ref::<Trap>() else {
            panic!("this machine could not run a cell: {error:#}");
        };
        trapped(match trap {
            _ if overflowed => "it called too deep",
            Trap::StackOverflow => "it called too deep",
            Trap::MemoryOutOfBounds => "it reached outside its memory",
            Trap::IntegerDivisionByZero | Trap::IntegerOverflow | Trap::BadConversionToInteger => {
                "its arithmetic had no result"
            }
            Trap::TableOutOfBounds | Trap::IndirectCallToNull | Trap::BadSignature => {
                "it called a function that is not there"
            }
            _ => "it reached code marked unreachable",
        })
    }

    /// Returns the gas for it.
    fn reset(&mut self) -> u64 {
        for (global, value) in &self.clean_globals {
            global.set(&mut self.store, *value).expect("the value came from that global");
        }
        let written = Counter::Dirty.get(self.counters.data(&self.store)) as u64;
        Counter::Dirty.set(self.counters.data_mut(&mut self.store), 0);
        let (memory, state) = self.memory.data_and_store_mut(&mut self.store);
        state.dirty.bits |= written;
        state.dirty.restore(memory, &self.clean_memory) as u64 / gas::BULK_BYTES_PER_GAS
    }
}

//! One instance serves every cell of a module, and is made as good as new after each message.

use std::sync::Arc;

use tess_protocol::Failure;
use wasmtime::{Global, Linker, Memory, Store, Trap, TypedFunc};

use super::compile::{Compiled, engine};
use super::counters::Counter;
use super::dirty::{Dirty, Image};
use super::host::{self, Host, Limiter, State};
use super::instrument::{ENTER, MEMORY};
use super::message::{Ending, Invocation, Run, trapped};
use super::validate::{Outline, PAGE_BYTES, PAGES_MAX};
use super::{gas, local_failure};

/// The memory and globals in which a module's handlers run.
pub(super) struct Instance<H: Host> {
    module: Arc<Compiled>,
    store: Store<State<H>>,
    memory: Memory,
    /// In the order of [`Counter::ALL`].
    counters: [Global; 3],
    enter: TypedFunc<(u32, i64), (u64, i64, u64)>,
    image: Image,
    /// Memory cannot shrink, so an instance whose memory has grown cannot be used again.
    pub(super) has_grown: bool,
}

impl Outline {
    /// How much memory an instance can come to hold.
    pub(super) fn instance_bytes(&self) -> usize {
        self.memory_bytes + self.data_end + self.table_slots * size_of::<u64>()
    }

    /// The price of making an instance, touching all of it and freeing it.
    pub(super) fn instance_gas(&self) -> u64 {
        let bytes = (self.memory_bytes + self.data_end) as u64;
        let filling =
            self.data_bytes as u64 / gas::BULK_BYTES_PER_GAS + gas::TABLE_SLOT * self.table_slots as u64;
        gas::INSTANCE + gas::PAGE * bytes / PAGE_BYTES as u64 + filling
    }
}

impl<H: Host> Instance<H> {
    pub(super) fn new(linker: &Linker<State<H>>, module: Arc<Compiled>) -> wasmtime::Result<Self> {
        let dirty = Dirty::none(module.outline.memory_bytes);
        let mut store =
            Store::new(engine(), State { host: None, exports: None, dirty, host_gas: 0, limiter: Limiter });
        store.limiter(|state| &mut state.limiter);
        let instance = linker.instantiate(&mut store, &module.code)?;
        let enter = instance.get_typed_func(&mut store, ENTER)?;
        let memory = instance.get_memory(&mut store, MEMORY).expect("exported by `instrument`");
        let counters = Counter::ALL.map(|counter| {
            instance.get_global(&mut store, counter.name()).expect("exported by `instrument`")
        });
        store.data_mut().exports = Some((memory, counters[Counter::Gas as usize]));
        let image = Image::of(&memory.data(&store)[..module.outline.data_end]);
        Ok(Self { module, store, memory, counters, enter, image, has_grown: false })
    }

    pub(super) fn run(&mut self, invocation: &Invocation, host: H) -> (H, Run) {
        let gas_max = invocation.gas_max;
        let Some(handler) = self.module.outline.handler(invocation.entry) else {
            let ending = Ending::Failed(Failure::UnknownMethod);
            return (host, Run { ending, gas: gas::MESSAGE.min(gas_max) });
        };
        self.store.data_mut().host = Some(host);
        let (ending, mut gas) = self.call(handler, invocation);
        let host = self.store.data_mut().host.take().expect("it was put there above");

        let (memory, state) = self.memory.data_and_store_mut(&mut self.store);
        gas += std::mem::take(&mut state.host_gas);
        self.has_grown = memory.len() != self.module.outline.memory_bytes;
        gas += match (memory.len() - self.module.outline.memory_bytes) / PAGE_BYTES {
            0 => state.dirty.restore(memory, &self.image) as u64 / gas::BULK_BYTES_PER_GAS,
            new_pages => gas::PAGE * new_pages as u64,
        };
        let ending = if gas > gas_max { Err(Failure::OutOfGas) } else { ending };
        (host, Run { ending: ending.unwrap_or_else(Ending::Failed), gas: gas.min(gas_max) })
    }

    /// The ending, and the gas used so far, which may be more than there was.
    fn call(&mut self, handler: usize, invocation: &Invocation) -> (Result<Ending, Failure>, u64) {
        let entry_gas = gas::MESSAGE + gas::BYTE * invocation.len() as u64;
        if let Err(failure) = self.deliver(invocation) {
            return (Err(failure), entry_gas);
        }
        // Half the range, so that no subtraction can wrap.
        let gas_max = invocation.gas_max.min(i64::MAX as u64 / 2) as i64;
        match self.enter.call(&mut self.store, (handler as u32, gas_max - entry_gas as i64)) {
            Ok((place, gas_left, written)) => {
                self.store.data_mut().dirty.bits |= written;
                let bytes = host::read(self.memory.data(&self.store), (place >> 32) as u32, place as u32);
                let len = bytes.as_ref().map_or(0, |bytes| bytes.len() as u64);
                let ending = bytes.and_then(|bytes| Ending::parse(bytes, &invocation.entry));
                let send_gas = if matches!(ending, Ok(Ending::Forward(_))) { gas::SEND } else { 0 };
                (ending, (gas_max - gas_left) as u64 + send_gas + gas::WRITTEN_BYTE * len)
            }
            Err(error) => {
                let [gas_left, stack_left, written] =
                    self.counters.map(|counter| counter.get(&mut self.store).unwrap_i64());
                self.store.data_mut().dirty.bits |= written as u64;
                (Err(failure(error, stack_left)), (gas_max - gas_left) as u64 + gas::ABORT)
            }
        }
    }

    fn deliver(&mut self, invocation: &Invocation) -> Result<(), Failure> {
        let Outline { heap_base, memory_bytes, .. } = self.module.outline;
        let place = heap_base..heap_base + invocation.len();
        let lacking = place.end.saturating_sub(memory_bytes).div_ceil(PAGE_BYTES);
        if lacking > 0 {
            let pages_max = self.memory.ty(&self.store).maximum().unwrap_or(u64::MAX).min(PAGES_MAX as u64);
            if place.end as u64 > pages_max * PAGE_BYTES as u64 {
                return Err(trapped("the arguments do not fit in its memory"));
            }
            if let Err(error) = self.memory.grow(&mut self.store, lacking as u64) {
                local_failure("grow a cell's memory", error);
            }
        }
        self.store.data_mut().dirty.mark(place.clone());
        invocation.write(&mut self.memory.data_mut(&mut self.store)[place]);
        Ok(())
    }
}

/// Only the traps that WebAssembly itself defines become outcomes, and in our words, not the engine's. Any other
/// error may be this machine's alone. That includes the end of its stack, which our own count should have preceded.
fn failure(error: wasmtime::Error, stack_left: i64) -> Failure {
    if let Some(failure) = error.downcast_ref::<Failure>() {
        return failure.clone();
    }
    trapped(match error.downcast_ref() {
        Some(Trap::UnreachableCodeReached) if stack_left < 0 => "it called too deep",
        Some(Trap::UnreachableCodeReached) => "it reached code marked unreachable",
        Some(Trap::MemoryOutOfBounds) => "it reached outside its memory",
        Some(Trap::IntegerDivisionByZero | Trap::IntegerOverflow | Trap::BadConversionToInteger) => {
            "its arithmetic had no result"
        }
        Some(Trap::TableOutOfBounds | Trap::IndirectCallToNull | Trap::BadSignature) => {
            "it called a function that is not there"
        }
        _ => local_failure("run a cell", error),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "this machine could not run a cell")]
    fn the_end_of_the_machines_stack_is_no_outcome() {
        failure(Trap::StackOverflow.into(), 1);
    }

    #[test]
    #[should_panic(expected = "this machine could not run a cell")]
    fn an_error_that_is_no_trap_is_no_outcome() {
        failure(wasmtime::Error::msg("cannot allocate memory"), 1);
    }
}

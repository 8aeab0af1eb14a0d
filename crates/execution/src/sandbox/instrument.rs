//! Rewrites a valid module so that it counts its own gas and stack, and notes where it writes. An engine's own
//! counts change with its version and the processor; these depend on the module alone.
//!
//! The counters are in a new memory and the scratch space is new locals, all after the module's own. No index
//! moves, and validation has shown that the module cannot name them.

use wasm_encoder::reencode::{self, Reencode, RoundtripReencoder};
use wasm_encoder::{
    BlockType, CodeSection, ExportKind, ExportSection, Function, InstructionSink, MemorySection, Module,
    RawSection, ValType,
};
use wasmparser::{FuncType, FunctionBody, MemArg, Operator, Parser, Payload};

use super::counters::{self, Counter};
use super::dirty::Dirty;
use super::gas;
use super::validate::{Outline, PAGES_MAX};

pub(super) const MEMORY: &str = "memory";
pub(super) const COUNTERS: &str = "counters";
pub(super) const STACK_BYTES: i64 = 256 << 10;

/// Three for addresses and lengths, then one of each type for a value being stored.
const SCRATCH: [(u32, ValType); 4] =
    [(3, ValType::I32), (1, ValType::I64), (1, ValType::F32), (1, ValType::F64)];

pub(super) fn handler_export(index: usize) -> String {
    format!("handler {index}")
}

pub(super) fn global_export(index: u32) -> String {
    format!("global {index}")
}

pub(super) fn instrument(wasm: &[u8], outline: &Outline) -> Result<Vec<u8>, reencode::Error> {
    let mut module = Module::new();
    let mut code = CodeSection::new();
    for payload in Parser::new(0).parse_all(wasm) {
        match payload? {
            Payload::MemorySection(own) => {
                let mut memories = MemorySection::new();
                RoundtripReencoder.parse_memory_section(&mut memories, own)?;
                module.section(memories.memory(counters::MEMORY_TYPE));
            }
            Payload::ExportSection(_) => _ = module.section(&exports(outline)),
            Payload::CodeSectionEntry(body) => {
                code.function(&function(&body, &outline.functions[code.len() as usize], outline)?);
                if code.len() as usize == outline.functions.len() {
                    module.section(&code);
                }
            }
            Payload::CodeSectionStart { .. } | Payload::CustomSection(_) => {}
            other => {
                if let Some((id, range)) = other.as_section() {
                    module.section(&RawSection { id, data: &wasm[range] });
                }
            }
        }
    }
    Ok(module.finish())
}

/// The module's own exports are dropped, so its names cannot clash with ours.
fn exports(outline: &Outline) -> ExportSection {
    let mut exports = ExportSection::new();
    exports.export(MEMORY, ExportKind::Memory, 0);
    exports.export(COUNTERS, ExportKind::Memory, counters::MEMORY_INDEX);
    for &index in &outline.mutable_globals {
        exports.export(&global_export(index), ExportKind::Global, index);
    }
    for (index, handler) in outline.handlers.iter().enumerate() {
        exports.export(&handler_export(index), ExportKind::Func, handler.function);
    }
    exports
}

fn function(
    body: &FunctionBody,
    signature: &FuncType,
    outline: &Outline,
) -> Result<Function, reencode::Error> {
    let mut locals = Vec::new();
    for group in body.get_locals_reader()? {
        let (count, kind) = group?;
        locals.push((count, RoundtripReencoder.val_type(kind)?));
    }
    let own_locals = signature.params().len() as u32 + locals.iter().map(|(count, _)| count).sum::<u32>();
    locals.extend(SCRATCH);
    let operators = body.get_operators_reader()?.into_iter().collect::<Result<Vec<_>, _>>()?;
    let frame = frame_bytes(own_locals, &operators);
    let mut out = Rewrite {
        function: Function::new(locals),
        chunk_bytes_log2: Dirty::none(outline.memory_bytes).chunk_bytes_log2.into(),
        address: own_locals,
        len: own_locals + 1,
        values: [2, 3, 4, 5].map(|index| own_locals + index),
        depth: 0,
    };

    out.subtract(Counter::Stack, frame);
    out.trap_if_negative(Counter::Stack);
    // The body goes in a block, closed by its own last `end`, so that every way out passes the epilogue.
    out.emit().block(match signature.results() {
        [result] => BlockType::Result(RoundtripReencoder.val_type(*result)?),
        _ => BlockType::Empty,
    });
    // Gas is taken for every run, but looked at only where control can come round again: on entry, on exit
    // and at the head of a loop. A handler overshoots by one pass through one function at most.
    let mut look = true;
    let mut passing = u64::from(own_locals) / 4;
    for run in operators.split_inclusive(ends_run) {
        let price = gas::RUN + std::mem::take(&mut passing) + run.iter().map(gas::of).sum::<u64>();
        out.subtract(Counter::Gas, price as i64);
        if look {
            out.trap_if_negative(Counter::Gas);
        }
        look = matches!(run.last(), Some(Operator::Loop { .. }));
        run.iter().try_for_each(|operator| out.operator(operator))?;
    }
    out.trap_if_negative(Counter::Gas);
    out.subtract(Counter::Stack, -frame);
    out.emit().end();
    Ok(out.function)
}

/// Whether the next instruction can be skipped, or reached from elsewhere.
fn ends_run(operator: &Operator) -> bool {
    use Operator::*;
    matches!(operator, Loop { .. } | If { .. } | Else | End | BrIf { .. })
}

/// Our estimate of a function's frame. The height of the operand stack is not enough: an optimiser may keep
/// any value it has computed, for later. So every instruction that computes one is given a slot.
fn frame_bytes(locals: u32, operators: &[Operator]) -> i64 {
    use Operator::*;
    let computes = |operator: &&Operator| {
        let moves = matches!(operator, LocalGet { .. } | LocalSet { .. } | LocalTee { .. } | Drop | Nop);
        let steers =
            matches!(operator, Block { .. } | Br { .. } | Return | Unreachable) || ends_run(operator);
        !moves && !steers && !matches!(operator, I32Const { .. })
    };
    128 + 8 * (i64::from(locals) + operators.iter().filter(computes).count() as i64)
}

struct Rewrite {
    function: Function,
    chunk_bytes_log2: i64,
    // Scratch locals.
    address: u32,
    len: u32,
    /// An i32, an i64, an f32 and an f64.
    values: [u32; 4],
    /// How many of the function's own blocks are open.
    depth: u32,
}

impl Rewrite {
    fn emit(&mut self) -> InstructionSink<'_> {
        self.function.instructions()
    }

    fn operator(&mut self, operator: &Operator) -> Result<(), reencode::Error> {
        use Operator::*;
        let [int, long, float, double] = self.values;
        match operator {
            Block { .. } | Loop { .. } | If { .. } => self.depth += 1,
            End => self.depth = self.depth.saturating_sub(1),
            I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => {
                self.mark_store(memarg, int)
            }
            I64Store { memarg } | I64Store8 { memarg } | I64Store16 { memarg } | I64Store32 { memarg } => {
                self.mark_store(memarg, long)
            }
            F32Store { memarg } => self.mark_store(memarg, float),
            F64Store { memarg } => self.mark_store(memarg, double),
            MemoryCopy { .. } | MemoryFill { .. } => {
                self.charge_for_len();
                self.mark_range();
            }
            MemoryGrow { .. } => self.limit_growth(),
            Return => {
                self.function.instructions().br(self.depth);
                return Ok(());
            }
            _ => {}
        }
        self.function.instruction(&RoundtripReencoder.instruction(operator.clone())?);
        Ok(())
    }

    /// Emits a load of the counter, then `change`, then a store.
    fn update(&mut self, counter: Counter, change: impl FnOnce(&mut InstructionSink)) {
        let mut code = self.emit();
        change(code.i32_const(0).i32_const(0).i64_load(counter.place()));
        code.i64_store(counter.place());
    }

    fn subtract(&mut self, counter: Counter, amount: i64) {
        self.update(counter, |code| _ = code.i64_const(amount).i64_sub());
    }

    fn trap_if_negative(&mut self, counter: Counter) {
        self.emit().i32_const(0).i64_load(counter.place()).i64_const(0).i64_lt_s();
        self.emit().if_(BlockType::Empty).unreachable().end();
    }

    /// `dirty |= 1 << chunk`. The store's address and value are on the stack, and stay there.
    fn mark_store(&mut self, place: &MemArg, value: u32) {
        let Self { address, chunk_bytes_log2, .. } = *self;
        self.emit().local_set(value).local_tee(address).local_get(value);
        self.update(Counter::Dirty, |code| {
            code.i64_const(1).local_get(address).i64_extend_i32_u().i64_const(place.offset as i64).i64_add();
            code.i64_const(chunk_bytes_log2).i64_shr_u().i64_shl().i64_or();
        });
    }

    /// `dirty |= ((2 << (last - first)) - 1).rotate_left(first)`, for the chunks of a bulk operation's first
    /// and last bytes. Its three operands are on the stack, and stay there.
    fn mark_range(&mut self) {
        let Self { address, len, values: [source, first, ..], chunk_bytes_log2, .. } = *self;
        let mut code = self.emit();
        code.local_set(len).local_set(source).local_tee(address).local_get(source).local_get(len);
        code.local_get(address).i64_extend_i32_u().i64_const(chunk_bytes_log2).i64_shr_u().local_set(first);
        self.update(Counter::Dirty, |code| {
            code.i64_const(2);
            code.local_get(address).local_get(len).i32_add().local_get(len).i32_const(0).i32_ne().i32_sub();
            code.i64_extend_i32_u().i64_const(chunk_bytes_log2).i64_shr_u().local_get(first).i64_sub();
            code.i64_shl().i64_const(1).i64_sub().local_get(first).i64_rotl().i64_or();
        });
    }

    /// Turns an absurd request into one that merely fails, since wasmtime reports the first just as it does
    /// a machine that is out of memory.
    fn limit_growth(&mut self) {
        let (pages, too_many) = (self.len, PAGES_MAX as i32 + 1);
        self.emit()
            .local_tee(pages)
            .i32_const(too_many)
            .local_get(pages)
            .i32_const(too_many)
            .i32_lt_u()
            .select();
        self.trap_if_negative(Counter::Gas);
    }

    /// The length of a bulk operation is on top of the stack, and stays there.
    fn charge_for_len(&mut self) {
        let (len, bytes_log2) = (self.len, gas::BULK_BYTES_PER_GAS.ilog2().into());
        self.emit().local_tee(len);
        self.update(Counter::Gas, |code| {
            code.local_get(len).i64_extend_i32_u().i64_const(bytes_log2).i64_shr_u().i64_sub();
        });
        self.trap_if_negative(Counter::Gas);
    }
}

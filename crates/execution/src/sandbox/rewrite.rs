//! Adds to one function the instructions that count gas and stack, and that mark what it writes.

use wasm_encoder::reencode::{self, Reencode, RoundtripReencoder};
use wasm_encoder::{BlockType, Encode, InstructionSink, ValType};
use wasmparser::{MemArg, Operator};

use super::counters::Counter;
use super::dirty::NEAR_OFFSET_MAX;
use super::gas;
use super::validate::{Function, PAGES_MAX};

/// What the frames of one handler may add up to, by [`frame_bytes`].
pub(super) const STACK_BYTES: i64 = 256 << 10;

/// How many locals are remembered as marked.
const MARKED_MAX: usize = 8;

/// What the added instructions need to know about the module.
#[derive(Clone, Copy)]
pub(super) struct Layout {
    pub(super) first_counter: u32,
    pub(super) chunk_bytes_log2: u32,
}

impl Layout {
    pub(super) fn global(self, counter: Counter) -> u32 {
        self.first_counter + counter as u32
    }
}

pub(super) fn function(
    function: &Function,
    layout: Layout,
) -> Result<wasm_encoder::Function, reencode::Error> {
    let Function { body, signature, heights } = function;
    let mut locals = Vec::new();
    let mut is_address: Vec<_> =
        signature.params().iter().map(|kind| *kind == wasmparser::ValType::I32).collect();
    for group in body.get_locals_reader()? {
        let (count, kind) = group?;
        locals.push((count, RoundtripReencoder.val_type(kind)?));
        is_address.resize(is_address.len() + count as usize, kind == wasmparser::ValType::I32);
    }
    let own_locals = is_address.len() as u32;
    let operators = body.get_operators_reader()?.into_iter().zip(heights);
    let operators = operators.map(|(operator, height)| operator.map(|operator| (operator, *height)));
    let operators = operators.collect::<Result<Vec<_>, _>>()?;
    let mut out = Rewrite {
        code: Vec::with_capacity(2 * body.as_bytes().len()),
        layout,
        is_address,
        scratch: Vec::new(),
        depth: 0,
        operands: Vec::new(),
        marked: Vec::new(),
    };

    // A function that calls no other is the last frame on the stack, and the engine's limit has room for it.
    let calls = |(operator, _): &_| matches!(operator, Operator::Call { .. } | Operator::CallIndirect { .. });
    let frame = operators.iter().any(calls).then(|| frame_bytes(own_locals, heights));
    if let Some(frame) = frame {
        out.subtract(Counter::Stack, frame);
        out.trap_if_negative(Counter::Stack);
    }
    // The body goes in a block, closed by its own last `end`, so that every way out passes the epilogue.
    out.emit().block(match signature.results() {
        [result] => BlockType::Result(RoundtripReencoder.val_type(*result)?),
        _ => BlockType::Empty,
    });
    // Gas is taken for every run, but checked only where control can come round again: on entry, at the head of a
    // loop, and on leaving a counted frame. So a handler overshoots by one pass through two functions at most.
    let (mut is_checked, mut entry_price) = (true, u64::from(own_locals) / 4);
    for run in operators.split_inclusive(|(operator, _)| ends_run(operator)) {
        let prices = run.iter().map(|(operator, height)| gas::of(operator, *height));
        let price = std::mem::take(&mut entry_price) + prices.sum::<u64>();
        if price > 0 || is_checked {
            out.subtract(Counter::Gas, (gas::RUN + price) as i64);
        }
        if is_checked {
            out.trap_if_negative(Counter::Gas);
        }
        is_checked = matches!(run.last(), Some((Operator::Loop { .. }, _)));
        for (operator, height) in run {
            out.operator(operator)?;
            out.follow(operator, *height);
        }
    }
    if let Some(frame) = frame {
        out.trap_if_negative(Counter::Gas);
        out.subtract(Counter::Stack, -frame);
    }
    out.emit().end();

    locals.extend(out.scratch.iter().map(|scratch| (1, scratch.kind())));
    let mut rewritten = wasm_encoder::Function::new(locals);
    rewritten.raw(out.code);
    Ok(rewritten)
}

/// Whether the next instruction can be skipped, or reached from elsewhere.
fn ends_run(operator: &Operator) -> bool {
    use Operator::*;
    matches!(operator, Loop { .. } | If { .. } | Else | End | BrIf { .. })
}

/// Our count of a function's frame. The compiler does not optimise, so on any processor a frame holds only the
/// locals, the operand stack, a copy of the operands that are a call's arguments, and a few words more. It is
/// therefore at most twice this.
fn frame_bytes(locals: u32, heights: &[u16]) -> i64 {
    128 + 8 * (i64::from(locals) + heights.iter().max().map_or(0, |height| i64::from(*height)))
}

/// Where a store writes, and the type of its value.
pub(super) fn store_of<'a>(operator: &'a Operator) -> Option<(&'a MemArg, ValType)> {
    use Operator::*;
    match operator {
        I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => Some((memarg, ValType::I32)),
        I64Store { memarg } | I64Store8 { memarg } | I64Store16 { memarg } | I64Store32 { memarg } => {
            Some((memarg, ValType::I64))
        }
        F32Store { memarg } => Some((memarg, ValType::F32)),
        F64Store { memarg } => Some((memarg, ValType::F64)),
        _ => None,
    }
}

/// A local that the added instructions use.
#[derive(Clone, Copy, PartialEq)]
enum Scratch {
    Address,
    Len,
    Value(ValType),
}

impl Scratch {
    fn kind(self) -> ValType {
        if let Self::Value(kind) = self { kind } else { ValType::I32 }
    }
}

/// Where else a value on the operand stack can be had.
#[derive(Clone, Copy, PartialEq)]
enum Operand {
    Unknown,
    Local(u32),
    Constant(u32),
}

/// One function, part of the way through being rewritten.
struct Rewrite {
    code: Vec<u8>,
    layout: Layout,
    /// For each of the function's own locals, whether it has the type of an address.
    is_address: Vec<bool>,
    /// The locals that follow the function's own. Each costs time on every entry, so they are added as needed.
    scratch: Vec<Scratch>,
    /// How many of the function's own blocks are open.
    depth: u32,
    /// What is known of each value on the operand stack.
    operands: Vec<Operand>,
    /// Locals that hold an address whose chunk has been marked on every path to this point.
    marked: Vec<u32>,
}

impl Rewrite {
    fn emit(&mut self) -> InstructionSink<'_> {
        InstructionSink::new(&mut self.code)
    }

    fn local(&mut self, scratch: Scratch) -> u32 {
        let index = self.scratch.iter().position(|known| *known == scratch).unwrap_or_else(|| {
            self.scratch.push(scratch);
            self.scratch.len() - 1
        });
        (self.is_address.len() + index) as u32
    }

    fn operator(&mut self, operator: &Operator) -> Result<(), reencode::Error> {
        use Operator::*;
        match operator {
            Block { .. } | Loop { .. } | If { .. } => self.depth += 1,
            End => self.depth = self.depth.saturating_sub(1),
            MemoryCopy { .. } | MemoryFill { .. } => {
                self.charge_for_len();
                self.mark_range();
            }
            MemoryGrow { .. } => self.limit_growth(),
            Return => {
                InstructionSink::new(&mut self.code).br(self.depth);
                return Ok(());
            }
            _ => store_of(operator).into_iter().for_each(|(place, kind)| self.mark_store(place, kind)),
        }
        RoundtripReencoder.instruction(operator.clone())?.encode(&mut self.code);
        Ok(())
    }

    /// Brings `operands` and `marked` up to date with an instruction that leaves `height` operands. No
    /// instruction makes more than one value, so only the top operand can be new.
    fn follow(&mut self, operator: &Operator, height: u16) {
        use Operator::*;
        match *operator {
            LocalSet { local_index } | LocalTee { local_index } => {
                self.marked.retain(|local| *local != local_index);
                let copies = self.operands.iter_mut().filter(|it| **it == Operand::Local(local_index));
                copies.for_each(|operand| *operand = Operand::Unknown);
            }
            Loop { .. } | Else | End => self.marked.clear(),
            _ => {}
        }
        self.operands.resize(height.into(), Operand::Unknown);
        if let Some(top) = self.operands.last_mut() {
            *top = match *operator {
                LocalGet { local_index } | LocalTee { local_index } => Operand::Local(local_index),
                I32Const { value } => Operand::Constant(value as u32),
                _ => Operand::Unknown,
            };
        }
    }

    /// Emits a read of the counter, then `change`, then a write.
    fn update(&mut self, counter: Counter, change: impl FnOnce(&mut InstructionSink)) {
        let global = self.layout.global(counter);
        let mut code = self.emit();
        change(code.global_get(global));
        code.global_set(global);
    }

    fn subtract(&mut self, counter: Counter, amount: i64) {
        self.update(counter, |code| _ = code.i64_const(amount).i64_sub());
    }

    fn trap_if_negative(&mut self, counter: Counter) {
        let global = self.layout.global(counter);
        self.emit().global_get(global).i64_const(0).i64_lt_s().if_(BlockType::Empty).unreachable().end();
    }

    /// `dirty |= 1 << chunk`. The store's address and value are on the stack, and stay there.
    fn mark_store(&mut self, place: &MemArg, kind: ValType) {
        let is_near = place.offset <= NEAR_OFFSET_MAX;
        // In unreachable code the operand in the address's place may belong to an outer block, and have any type.
        let operand = self.operands.iter().nth_back(1).copied().unwrap_or(Operand::Unknown);
        // If the sum of address and offset wraps round, the store traps.
        let (offset, chunk_bytes_log2) =
            (if is_near { 0 } else { place.offset as u32 }, self.layout.chunk_bytes_log2);
        let address = match operand {
            Operand::Constant(address) => {
                let bit = 1i64.rotate_left(address.wrapping_add(offset) >> chunk_bytes_log2);
                return self.update(Counter::Dirty, |code| _ = code.i64_const(bit).i64_or());
            }
            Operand::Local(local) if is_near && self.marked.contains(&local) => return,
            Operand::Local(local) if self.is_address[local as usize] => {
                self.marked.extend((is_near && self.marked.len() < MARKED_MAX).then_some(local));
                local
            }
            _ => {
                let (address, value) = (self.local(Scratch::Address), self.local(Scratch::Value(kind)));
                self.emit().local_set(value).local_tee(address).local_get(value);
                address
            }
        };
        let (dirty, mut code) = (self.layout.global(Counter::Dirty), self.emit());
        code.i64_const(1).local_get(address);
        if offset > 0 {
            code.i32_const(offset as i32).i32_add();
        }
        // The counter is read last. Otherwise it often takes the register that a shift needs, and all operands are spilled.
        code.i32_const(chunk_bytes_log2 as i32).i32_shr_u().i64_extend_i32_u().i64_shl();
        code.global_get(dirty).i64_or().global_set(dirty);
    }

    /// `dirty |= ((2 << (last - first)) - 1).rotate_left(first)`, for the chunks of a bulk operation's first
    /// and last bytes. Its three operands are on the stack, and stay there.
    fn mark_range(&mut self) {
        let [address, len, source, first] =
            [Scratch::Address, Scratch::Len, Scratch::Value(ValType::I32), Scratch::Value(ValType::I64)]
                .map(|scratch| self.local(scratch));
        let chunk_bytes_log2 = self.layout.chunk_bytes_log2.into();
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
        let (pages, too_many) = (self.local(Scratch::Len), PAGES_MAX as i32 + 1);
        let mut code = self.emit();
        code.local_tee(pages).i32_const(too_many).local_get(pages).i32_const(too_many).i32_lt_u().select();
        self.trap_if_negative(Counter::Gas);
    }

    /// The length of a bulk operation is on top of the stack, and stays there.
    fn charge_for_len(&mut self) {
        let (len, bytes_log2) = (self.local(Scratch::Len), gas::BULK_BYTES_PER_GAS.ilog2().into());
        self.emit().local_tee(len);
        self.update(Counter::Gas, |code| {
            code.local_get(len).i64_extend_i32_u().i64_const(bytes_log2).i64_shr_u().i64_sub();
        });
        self.trap_if_negative(Counter::Gas);
    }
}

//! Rewrites a valid module so that it counts its own gas and stack, and notes where it writes. An engine's own
//! counts change with its version and the processor; these depend on the module alone.
//!
//! What is added (the counters, one function and its type) comes after the module's own. No index moves, and
//! validation has shown that the module cannot name what is added.

use std::collections::BTreeMap;

use wasm_encoder::reencode::{self, Reencode, RoundtripReencoder};
use wasm_encoder::{
    BlockType, CodeSection, ConstExpr, ExportKind, ExportSection, Function, FunctionSection, GlobalSection,
    GlobalType, Instruction, Module, RawSection, SectionId, TypeSection, ValType,
};
use wasmparser::{Parser, Payload};

use super::counters::Counter;
use super::dirty::Dirty;
use super::rewrite::{self, Layout, STACK_BYTES};
use super::validate::{Handler, Valid};

pub(super) const MEMORY: &str = "memory";
/// The one exported function. It takes a handler's index and its gas, and returns the handler's result, the gas
/// that is left and the dirty bits.
pub(super) const ENTER: &str = "enter";

pub(super) fn instrument(valid: &Valid) -> Result<Vec<u8>, reencode::Error> {
    let (mut types, mut functions, mut globals) =
        (TypeSection::new(), FunctionSection::new(), GlobalSection::new());
    let (mut unchanged, mut first_values) = (BTreeMap::new(), Vec::new());
    for payload in Parser::new(0).parse_all(valid.wasm) {
        match payload? {
            Payload::TypeSection(own) => RoundtripReencoder.parse_type_section(&mut types, own)?,
            Payload::FunctionSection(own) => {
                RoundtripReencoder.parse_function_section(&mut functions, own)?
            }
            Payload::GlobalSection(own) => {
                for global in own {
                    let global = global?;
                    if global.ty.mutable {
                        let value = global.init_expr.get_operators_reader().read()?;
                        first_values.push((globals.len(), RoundtripReencoder.instruction(value)?));
                    }
                    RoundtripReencoder.parse_global(&mut globals, global)?;
                }
            }
            other => unchanged.extend(other.as_section()),
        }
    }

    let chunk_bytes_log2 = Dirty::none(valid.outline.memory_bytes).chunk_bytes_log2;
    let layout = Layout { first_counter: globals.len(), chunk_bytes_log2 };
    // The module's own exports are dropped, so its names cannot clash with ours.
    let mut exports = ExportSection::new();
    exports.export(MEMORY, ExportKind::Memory, 0).export(ENTER, ExportKind::Func, valid.function_count);
    for counter in Counter::ALL {
        let kind = GlobalType { val_type: ValType::I64, mutable: true, shared: false };
        globals.global(kind, &ConstExpr::i64_const(0));
        exports.export(counter.name(), ExportKind::Global, layout.global(counter));
    }
    let mut code = CodeSection::new();
    for function in &valid.functions {
        code.function(&rewrite::function(function, layout)?);
    }
    code.function(&enter(&valid.outline.handlers, &first_values, layout));
    functions.function(types.len());
    types.ty().function([ValType::I32, ValType::I64], [ValType::I64; 3]);

    let copy = |module: &mut Module, ids: &[SectionId]| {
        for (id, range) in ids.iter().filter_map(|id| unchanged.get_key_value(&(*id as u8))) {
            module.section(&RawSection { id: *id, data: &valid.wasm[range.clone()] });
        }
    };
    let mut module = Module::new();
    copy(module.section(&types), &[SectionId::Import]);
    copy(module.section(&functions), &[SectionId::Table, SectionId::Memory]);
    copy(module.section(&globals).section(&exports), &[SectionId::Element]);
    copy(module.section(&code), &[SectionId::Data]);
    Ok(module.finish())
}

/// The body of [`ENTER`]. It resets every global before it calls the handler, which is far cheaper here than
/// through the engine's interface.
fn enter(handlers: &[Handler], first_values: &[(u32, Instruction)], layout: Layout) -> Function {
    let mut function = Function::new([]);
    for (global, value) in first_values {
        function.instruction(value).instructions().global_set(*global);
    }
    let [gas, stack, dirty] = Counter::ALL.map(|counter| layout.global(counter));
    let mut code = function.instructions();
    code.local_get(1).global_set(gas).i64_const(STACK_BYTES).global_set(stack).i64_const(0).global_set(dirty);

    let count = handlers.len() as u32;
    code.block(BlockType::Result(ValType::I64));
    (0..=count).for_each(|_| _ = code.block(BlockType::Empty));
    code.local_get(0).br_table(0..count, count).end();
    for (handler, open_blocks) in handlers.iter().zip((1..=count).rev()) {
        code.call(handler.function).br(open_blocks).end();
    }
    code.unreachable().end().global_get(gas).global_get(dirty).end();
    function
}

//! Which modules may be deployed. One that passes has a known price for compiling, is instantiated without
//! running any of its code, and is returned to its first state by resetting its memory and globals.

use std::collections::BTreeSet;

use tess_interface::Schema;
use tess_protocol::limits::{LARGE_MODULE_BYTES_MAX, MODULE_BYTES_MAX, NAME_BYTES_MAX};
use wasmparser::ValType::I64;
use wasmparser::types::{EntityType, Types, TypesRef};
use wasmparser::{
    BinaryReaderError, ConstExpr, DataKind, ElementItems, ElementKind, Export, ExternalKind, FuncToValidate,
    FuncType, FunctionBody, Import, Operator, Parser, Payload, TypeRef, ValType, ValidPayload, Validator,
    ValidatorResources, WasmFeatures,
};

use super::compile_gas;
use super::host::IMPORTS;
use super::message::Entry;

pub(super) const PAGE_BYTES: usize = 1 << 16;
pub(super) const PAGES_MAX: usize = 32;

const CODE_BYTES_MAX: usize = 2 << 20;
const FUNCTION_BYTES_MAX: usize = 64 << 10;
const LOCALS_MAX: usize = 512;
const OPERANDS_MAX: usize = 256;
const FUNCTIONS_MAX: usize = 16_384;
const TYPES_MAX: usize = 256;
const PARAMETERS_MAX: usize = 32;
const IMPORTS_MAX: usize = 32;
const EXPORTS_MAX: usize = 256;
const GLOBALS_MAX: usize = 32;
const SEGMENTS_MAX: usize = 256;
const TABLE_SLOTS_MAX: usize = 4_096;

/// What Rust and Clang emit by default. None of it can change a table or drop a segment.
const FEATURES: WasmFeatures = WasmFeatures::WASM1
    .union(WasmFeatures::SIGN_EXTENSION)
    .union(WasmFeatures::SATURATING_FLOAT_TO_INT)
    .union(WasmFeatures::BULK_MEMORY_OPT)
    .union(WasmFeatures::CALL_INDIRECT_OVERLONG);

const GUESS_SLOTS: usize = 256;

/// Why a module may not be deployed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidModule {
    /// The parser refused it. The text is the parser's, and may change with its version.
    #[error("the module is not valid: {0}")]
    Malformed(String),
    /// It is WebAssembly, but breaks a rule of the platform.
    #[error("the module is not valid: {0}")]
    BreaksRule(String),
}

impl InvalidModule {
    /// The text for an outcome. All replicas must give the same, so it has none of a library's words.
    pub fn certified_text(&self) -> String {
        match self {
            Self::Malformed(_) => {
                "the module is not valid: it is malformed, or uses a feature that cells may not".into()
            }
            Self::BreaksRule(_) => self.to_string(),
        }
    }
}

impl From<BinaryReaderError> for InvalidModule {
    fn from(error: BinaryReaderError) -> Self {
        Self::Malformed(error.to_string())
    }
}

type Checked = Result<(), InvalidModule>;

/// A module that has passed validation.
pub(super) struct Valid<'a> {
    pub(super) wasm: &'a [u8],
    pub(super) outline: Outline,
    /// The functions that have bodies, in order.
    pub(super) functions: Vec<Function<'a>>,
    /// How many functions it has, imported ones included.
    pub(super) function_count: u32,
}

/// One function of a [`Valid`] module.
pub(super) struct Function<'a> {
    pub(super) body: FunctionBody<'a>,
    pub(super) signature: FuncType,
    /// The height of the operand stack after each instruction.
    pub(super) heights: Vec<u16>,
}

/// What must be known about a module to run it.
#[derive(Default)]
pub(super) struct Outline {
    /// In order of [`Handler::key`].
    pub(super) handlers: Vec<Handler>,
    /// For each [slot](slot_of), the index of a handler that has it, if any does. That saves most messages a search.
    handler_guesses: Vec<u8>,
    pub(super) memory_bytes: usize,
    /// A new memory is all zeros from this address on.
    pub(super) data_end: usize,
    /// The sum of its data segments, which may overlap.
    pub(super) data_bytes: usize,
    pub(super) table_slots: usize,
    /// Where invocations are written.
    pub(super) heap_base: usize,
    /// The price of validating, rewriting and compiling it.
    pub(super) compile_gas: u64,
}

impl Outline {
    /// The index of the handler for this way in.
    pub(super) fn handler(&self, entry: Entry) -> Option<usize> {
        let (kind, name) = entry.export();
        self.handler_named(kind, name)
    }

    pub(super) fn handler_named(&self, kind: &str, name: &str) -> Option<usize> {
        let guess = self.handler_guesses.get(slot_of(kind, name)).map_or(0, |index| usize::from(*index));
        if self.handlers.get(guess).is_some_and(|it| it.key() == (name, kind)) {
            return Some(guess);
        }
        self.handlers.binary_search_by_key(&(name, kind), Handler::key).ok()
    }
}

/// An exported function that a message can name.
pub(super) struct Handler {
    pub(super) kind: String,
    pub(super) name: String,
    pub(super) function: u32,
}

impl Handler {
    fn key(&self) -> (&str, &str) {
        (&self.name, &self.kind)
    }
}

/// A number below [`GUESS_SLOTS`] that tells most handlers apart.
#[inline]
fn slot_of(kind: &str, name: &str) -> usize {
    let [first, last] = [name.as_bytes().first(), name.as_bytes().last()].map(|it| it.copied().unwrap_or(0));
    let word = u32::from_le_bytes([kind.len() as u8, name.len() as u8, first, last]);
    (word.wrapping_mul(0x9e37_79b1) >> (u32::BITS - GUESS_SLOTS.ilog2())) as usize
}

pub(super) fn validate(wasm: &[u8]) -> Result<Valid<'_>, InvalidModule> {
    at_most(LARGE_MODULE_BYTES_MAX, "bytes", wasm.len())?;
    require(wasm.starts_with(b"\0asm"), "it is not WebAssembly")?;
    // Sizes are checked first, because checking types is slow on a module of absurd proportions.
    for payload in Parser::new(0).parse_all(wasm) {
        check_size(&payload?)?;
    }
    let (types, bodies) = check_sections(wasm)?;
    let types = types.as_ref();

    require(types.memory_count() == 1, "it needs a memory")?;
    let pages = types.memory_at(0).initial as usize;
    at_most(PAGES_MAX, "pages of memory", pages)?;
    let table_slots = if types.table_count() > 0 { types.table_at(0).initial as usize } else { 0 };
    at_most(TABLE_SLOTS_MAX, "slots in its table", table_slots)?;

    let compile_gas = compile_gas::of_module(wasm.len());
    let outline =
        Outline { memory_bytes: pages * PAGE_BYTES, table_slots, compile_gas, ..Outline::default() };
    let mut survey = Survey { types, constants: Vec::new(), heap_base: None, outline };
    let functions = bodies.into_iter().map(|body| survey.function(body)).collect::<Result<_, _>>()?;
    for payload in Parser::new(0).parse_all(wasm) {
        survey.section(payload?)?;
    }
    Ok(Valid { wasm, outline: survey.finish(wasm)?, functions, function_count: types.function_count() })
}

/// A function's body whose instructions have yet to be checked.
type UncheckedBody<'a> = (FuncToValidate<ValidatorResources>, FunctionBody<'a>);

/// Checks all but the functions' bodies, which it returns.
fn check_sections(wasm: &[u8]) -> Result<(Types, Vec<UncheckedBody<'_>>), InvalidModule> {
    let (mut validator, mut parser) = (Validator::new_with_features(FEATURES), Parser::new(0));
    parser.set_features(FEATURES);
    let mut bodies = Vec::new();
    for payload in parser.parse_all(wasm) {
        match validator.payload(&payload?)? {
            ValidPayload::Func(function, body) => bodies.push((function, body)),
            ValidPayload::End(types) => return Ok((types, bodies)),
            _ => {}
        }
    }
    Err(InvalidModule::Malformed("it has no end".into()))
}

fn check_size(payload: &Payload) -> Checked {
    match payload {
        Payload::TypeSection(types) => {
            at_most(TYPES_MAX, "types", types.count() as usize)?;
            types.clone().into_iter_err_on_gc_types().try_for_each(|signature| {
                let signature = signature?;
                at_most(1, "results from one function", signature.results().len())?;
                at_most(PARAMETERS_MAX, "parameters to one function", signature.params().len())
            })
        }
        Payload::ImportSection(imports) => at_most(IMPORTS_MAX, "imports", imports.count() as usize),
        Payload::GlobalSection(globals) => at_most(GLOBALS_MAX, "globals", globals.count() as usize),
        Payload::ExportSection(exports) => at_most(EXPORTS_MAX, "exports", exports.count() as usize),
        Payload::ElementSection(elements) => {
            at_most(1, "element segments", elements.count() as usize)?;
            // An element takes one to five bytes.
            at_most(8 * TABLE_SLOTS_MAX, "bytes of elements", elements.range().len())
        }
        Payload::DataSection(data) => at_most(SEGMENTS_MAX, "data segments", data.count() as usize),
        Payload::StartSection { .. } => require(false, "it has a start function; use an `init` handler"),
        Payload::CodeSectionStart { count, size, .. } => {
            at_most(FUNCTIONS_MAX, "functions", *count as usize)?;
            at_most(CODE_BYTES_MAX, "bytes of code", *size as usize)
        }
        Payload::CodeSectionEntry(body) => {
            at_most(FUNCTION_BYTES_MAX, "bytes in one function", body.as_bytes().len())?;
            at_most(LOCALS_MAX, "locals in one function", count_locals(body)?)
        }
        _ => Ok(()),
    }
}

fn count_locals(body: &FunctionBody) -> Result<usize, InvalidModule> {
    body.get_locals_reader()?.into_iter().map(|group| Ok(group?.0 as usize)).sum()
}

/// One pass over a module whose types are sound.
struct Survey<'a> {
    types: TypesRef<'a>,
    /// For each global, its value if it is a constant address.
    constants: Vec<Option<usize>>,
    heap_base: Option<usize>,
    outline: Outline,
}

impl Survey<'_> {
    /// Checks a function's instructions, and adds up what compiling them costs.
    fn function<'a>(&mut self, (function, body): UncheckedBody<'a>) -> Result<Function<'a>, InvalidModule> {
        let signature = self.signature(function.index).clone();
        let mut validator = function.into_validator(Default::default());
        validator.read_locals(&mut body.get_binary_reader())?;
        self.outline.compile_gas += compile_gas::of_function(validator.len_locals());
        let (mut operators, mut heights) = (body.get_operators_reader()?, Vec::new());
        while !operators.eof() {
            let (operator, offset) = operators.read_with_offset()?;
            validator.op(offset, &operator)?;
            let height = validator.operand_stack_height();
            at_most(OPERANDS_MAX, "values on the operand stack", height as usize)?;
            self.outline.compile_gas += compile_gas::of_instruction(&operator, height);
            heights.push(height as u16);
        }
        operators.finish()?;
        Ok(Function { body, signature, heights })
    }

    fn section(&mut self, payload: Payload) -> Checked {
        match payload {
            Payload::TypeSection(types) => {
                for signature in types.into_iter_err_on_gc_types() {
                    self.outline.compile_gas += compile_gas::of_adapter(&signature?);
                }
            }
            Payload::ImportSection(imports) => {
                imports.into_imports().try_for_each(|import| self.import(&import?))?;
            }
            Payload::GlobalSection(globals) => {
                for global in globals {
                    let global = global?;
                    self.constants.push(address(&global.init_expr).filter(|_| !global.ty.mutable));
                }
            }
            Payload::ExportSection(exports) => {
                exports.into_iter().try_for_each(|export| self.export(export?))?
            }
            Payload::ElementSection(elements) => {
                for element in elements {
                    let element = element?;
                    let fits = match (element.kind, element.items) {
                        (ElementKind::Active { offset_expr, .. }, ElementItems::Functions(items)) => {
                            for function in items.clone().into_iter().collect::<Result<BTreeSet<_>, _>>()? {
                                self.outline.compile_gas += compile_gas::of_adapter(self.signature(function));
                            }
                            end_of(&offset_expr, items.count() as usize, self.outline.table_slots).is_some()
                        }
                        _ => false,
                    };
                    require(fits, "an element segment does not lie at a fixed place in the table")?;
                }
            }
            Payload::DataSection(segments) => {
                for segment in segments {
                    let segment = segment?;
                    let end = match &segment.kind {
                        DataKind::Active { offset_expr, .. } => {
                            end_of(offset_expr, segment.data.len(), self.outline.memory_bytes)
                        }
                        DataKind::Passive => None,
                    };
                    require(end.is_some(), "a data segment does not lie at a fixed place in memory")?;
                    self.outline.data_end = self.outline.data_end.max(end.unwrap_or(0));
                    self.outline.data_bytes += segment.data.len();
                    self.outline.compile_gas += compile_gas::DATA_SEGMENT;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn signature(&self, function: u32) -> &FuncType {
        self.types[self.types.core_function_at(function)].unwrap_func()
    }

    fn import(&self, import: &Import) -> Checked {
        let known = IMPORTS.iter().any(|(name, parameters, results)| {
            (import.module, import.name) == ("tess", name)
                && matches!(import.ty, TypeRef::Func(_))
                && self.is_function(self.types.entity_type_from_import(import), parameters, results)
        });
        let name = format!("{:.64}.{:.64}", import.module, import.name);
        require(known, &format!("it imports `{name}`, and the platform has nothing of that name and type"))
    }

    fn export(&mut self, export: Export) -> Checked {
        if (export.name, export.kind) == ("__heap_base", ExternalKind::Global) {
            self.heap_base = self.constants[export.index as usize];
        }
        let is_handler = self.is_function(self.types.entity_type_from_export(&export), &[], &[I64]);
        let (kind, name) = match export.name.split_once(':') {
            // Before version 10 these names meant nothing, so a stored module may use them for anything.
            Some((kind @ ("upgrade" | "convert"), name))
                if is_handler && (1..=NAME_BYTES_MAX).contains(&name.len()) =>
            {
                (kind, name)
            }
            Some((kind @ ("call" | "answer" | "timer"), name)) => (kind, name),
            None if matches!(export.name, "init" | "upgrade") => (export.name, ""),
            _ => return Ok(()),
        };
        at_most(NAME_BYTES_MAX, "bytes in a handler's name", name.len())?;
        require(is_handler, &format!("`{}` must be a function from nothing to i64", export.name))?;
        self.outline.handlers.push(Handler { kind: kind.into(), name: name.into(), function: export.index });
        Ok(())
    }

    fn is_function(&self, entity: Option<EntityType>, parameters: &[ValType], results: &[ValType]) -> bool {
        let Some(EntityType::Func(id)) = entity else { return false };
        let signature = self.types[id].unwrap_func();
        signature.params() == parameters && signature.results() == results
    }

    fn finish(self, wasm: &[u8]) -> Result<Outline, InvalidModule> {
        let mut outline = self.outline;
        outline.heap_base = self.heap_base.filter(|base| *base <= outline.memory_bytes).ok_or_else(|| {
            InvalidModule::BreaksRule(
                "it must export `__heap_base`, a constant i32 address within its memory".into(),
            )
        })?;
        outline.compile_gas += compile_gas::HANDLER * outline.handlers.len() as u64;
        // A block reads these whenever it checks an upgrade.
        let described = Schema::text_bytes(wasm);
        if wasm.len() > MODULE_BYTES_MAX {
            at_most(MODULE_BYTES_MAX, "bytes of descriptions", described)?;
        }
        outline.compile_gas = compile_gas::with_descriptions(outline.compile_gas, wasm.len(), described);
        at_most(compile_gas::LARGE_MODULE_MAX as usize, "gas of compiling", outline.compile_gas as usize)?;
        outline.handlers.sort_by(|a, b| a.key().cmp(&b.key()));
        outline.handler_guesses = vec![0; GUESS_SLOTS];
        for (Handler { kind, name, .. }, index) in outline.handlers.iter().zip(0..=u8::MAX) {
            outline.handler_guesses[slot_of(kind, name)] = index;
        }
        Ok(outline)
    }
}

fn address(expression: &ConstExpr) -> Option<usize> {
    match expression.get_operators_reader().read() {
        Ok(Operator::I32Const { value }) => Some(value as u32 as usize),
        _ => None,
    }
}

/// Where a segment ends, if it has a fixed place within `room`.
fn end_of(offset: &ConstExpr, len: usize, room: usize) -> Option<usize> {
    address(offset).map(|offset| offset + len).filter(|end| *end <= room)
}

fn at_most(max: usize, what: &str, count: usize) -> Checked {
    if count <= max {
        Ok(())
    } else {
        Err(InvalidModule::BreaksRule(format!("it has {count} {what}; {max} is the most")))
    }
}

fn require(condition: bool, otherwise: &str) -> Checked {
    if condition { Ok(()) } else { Err(InvalidModule::BreaksRule(otherwise.into())) }
}

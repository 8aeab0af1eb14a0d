//! Which modules may be deployed. One that passes can be compiled in bounded time, instantiated without
//! running any of its code, and returned to its first state by resetting its memory and globals.

use tess_protocol::limits::{MODULE_BYTES_MAX, NAME_BYTES_MAX};
use wasmparser::ValType::{I32, I64};
use wasmparser::types::{EntityType, TypesRef};
use wasmparser::{
    BinaryReaderError, ConstExpr, DataKind, ElementItems, ElementKind, Export, ExternalKind, FuncType,
    FunctionBody, Import, Operator, Parser, Payload, TypeRef, ValType, Validator, WasmFeatures,
};

use super::gas;
use super::host::IMPORTS;

pub(super) const PAGE_BYTES: usize = 1 << 16;
pub(super) const PAGES_MAX: usize = 32;

// These keep the slowest module we could write to about a second in the compiler.
const CODE_BYTES_MAX: usize = 256 << 10;
const FUNCTION_BYTES_MAX: usize = 64 << 10;
const LOCALS_MAX: usize = 512;
const TANGLE_MAX: usize = 1 << 25;
const FUNCTIONS_MAX: usize = 2_048;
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

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the module is not valid: {0}")]
pub struct InvalidModule(pub String);

impl From<BinaryReaderError> for InvalidModule {
    fn from(error: BinaryReaderError) -> Self {
        Self(error.to_string())
    }
}

type Checked = Result<(), InvalidModule>;

/// What validation has learnt about a module.
#[derive(Default)]
pub(super) struct Outline {
    /// In order of [`Handler::key`].
    pub(super) handlers: Vec<Handler>,
    /// The types of the functions that have bodies, in order.
    pub(super) functions: Vec<FuncType>,
    pub(super) mutable_globals: Vec<u32>,
    pub(super) memory_bytes: usize,
    /// Where invocations are written.
    pub(super) heap_base: usize,
}

pub(super) struct Handler {
    pub(super) kind: String,
    pub(super) name: String,
    pub(super) function: u32,
}

impl Handler {
    /// The lengths come first, because they mostly decide.
    pub(super) fn key(&self) -> (usize, usize, &str, &str) {
        (self.name.len(), self.kind.len(), &self.name, &self.kind)
    }
}

pub(super) fn validate(wasm: &[u8]) -> Result<Outline, InvalidModule> {
    at_most(MODULE_BYTES_MAX, "bytes", wasm.len())?;
    require(wasm.starts_with(b"\0asm"), "it is not WebAssembly")?;
    // Sizes first: checking types is itself slow on a module of absurd proportions.
    let mut tangle = 0;
    for payload in Parser::new(0).parse_all(wasm) {
        check_size(&payload?, &mut tangle)?;
    }
    let types = Validator::new_with_features(FEATURES).validate_all(wasm)?;
    let types = types.as_ref();

    require(types.memory_count() == 1, "it needs a memory")?;
    let pages = types.memory_at(0).initial as usize;
    at_most(PAGES_MAX, "pages of memory", pages)?;
    let table_slots = if types.table_count() > 0 { types.table_at(0).initial as usize } else { 0 };
    at_most(TABLE_SLOTS_MAX, "slots in its table", table_slots)?;

    let outline = Outline { memory_bytes: pages * PAGE_BYTES, ..Outline::default() };
    let mut survey = Survey { types, table_slots, constants: Vec::new(), heap_base: None, outline };
    for payload in Parser::new(0).parse_all(wasm) {
        survey.section(payload?)?;
    }
    survey.finish()
}

fn check_size(payload: &Payload, tangle: &mut usize) -> Checked {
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
        Payload::ElementSection(elements) => at_most(1, "element segments", elements.count() as usize),
        Payload::DataSection(data) => at_most(SEGMENTS_MAX, "data segments", data.count() as usize),
        Payload::StartSection { .. } => require(false, "it has a start function; use an `init` handler"),
        Payload::CodeSectionStart { count, size, .. } => {
            at_most(FUNCTIONS_MAX, "functions", *count as usize)?;
            at_most(CODE_BYTES_MAX, "bytes of code", *size as usize)
        }
        Payload::CodeSectionEntry(body) => {
            at_most(FUNCTION_BYTES_MAX, "bytes in one function", body.as_bytes().len())?;
            let locals = count_locals(body)?;
            at_most(LOCALS_MAX, "locals in one function", locals)?;
            // Compiling is quadratic in a function's branches, and each local may need a move at each.
            let branches = count_branches(body)?;
            *tangle += branches * (1_024 + branches + 16 * locals);
            require(
                *tangle <= TANGLE_MAX,
                "it has too many branches to compile quickly; split its largest functions",
            )
        }
        _ => Ok(()),
    }
}

fn count_locals(body: &FunctionBody) -> Result<usize, InvalidModule> {
    body.get_locals_reader()?.into_iter().map(|group| Ok(group?.0 as usize)).sum()
}

fn count_branches(body: &FunctionBody) -> Result<usize, InvalidModule> {
    let branches = |operator| match operator {
        Operator::BrTable { targets } => targets.len() as usize + 1,
        Operator::If { .. } | Operator::Loop { .. } | Operator::Block { .. } | Operator::BrIf { .. } => 1,
        // The rest are given branches, by us or by the compiler.
        Operator::MemoryCopy { .. }
        | Operator::MemoryFill { .. }
        | Operator::MemoryGrow { .. }
        | Operator::CallIndirect { .. } => 2,
        _ => gas::converts_float(&operator).into(),
    };
    body.get_operators_reader()?.into_iter().map(|operator| Ok(branches(operator?))).sum()
}

/// One pass over a module whose types are sound.
struct Survey<'a> {
    types: TypesRef<'a>,
    table_slots: usize,
    /// For each global, its value if it is a constant address.
    constants: Vec<Option<usize>>,
    heap_base: Option<usize>,
    outline: Outline,
}

impl Survey<'_> {
    fn section(&mut self, payload: Payload) -> Checked {
        match payload {
            Payload::ImportSection(imports) => {
                imports.into_imports().try_for_each(|import| self.import(&import?))?;
            }
            Payload::FunctionSection(functions) => {
                for index in functions {
                    let signature = self.types[self.types.core_type_at_in_module(index?)].unwrap_func();
                    self.outline.functions.push(signature.clone());
                }
            }
            Payload::GlobalSection(globals) => {
                for global in globals {
                    let global = global?;
                    self.outline
                        .mutable_globals
                        .extend(global.ty.mutable.then_some(self.constants.len() as u32));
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
                            fits(&offset_expr, items.count() as usize, self.table_slots)
                        }
                        _ => false,
                    };
                    require(fits, "an element segment does not lie at a fixed place in the table")?;
                }
            }
            Payload::DataSection(segments) => {
                for segment in segments {
                    let segment = segment?;
                    let fits = matches!(segment.kind, DataKind::Active { offset_expr, .. }
                        if fits(&offset_expr, segment.data.len(), self.outline.memory_bytes));
                    require(fits, "a data segment does not lie at a fixed place in memory")?;
                }
            }
            _ => {}
        }
        Ok(())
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
        let (kind, name) = match export.name.split_once(':') {
            Some((kind @ ("call" | "answer" | "timer"), name)) => (kind, name),
            None if matches!(export.name, "init" | "upgrade") => (export.name, ""),
            _ => return Ok(()),
        };
        at_most(NAME_BYTES_MAX, "bytes in a handler's name", name.len())?;
        let is_handler = self.is_function(self.types.entity_type_from_export(&export), &[], &[I64]);
        require(is_handler, &format!("`{}` must be a function from nothing to i64", export.name))?;
        self.outline.handlers.push(Handler { kind: kind.into(), name: name.into(), function: export.index });
        Ok(())
    }

    fn is_function(&self, entity: Option<EntityType>, parameters: &[ValType], results: &[ValType]) -> bool {
        let Some(EntityType::Func(id)) = entity else { return false };
        let signature = self.types[id].unwrap_func();
        signature.params() == parameters && signature.results() == results
    }

    fn finish(self) -> Result<Outline, InvalidModule> {
        let mut outline = self.outline;
        outline.heap_base = self.heap_base.filter(|base| *base <= outline.memory_bytes).ok_or_else(|| {
            InvalidModule(format!("it must export `__heap_base`, a constant {I32} address within its memory"))
        })?;
        outline.handlers.sort_by(|a, b| a.key().cmp(&b.key()));
        Ok(outline)
    }
}

fn address(expression: &ConstExpr) -> Option<usize> {
    match expression.get_operators_reader().read() {
        Ok(Operator::I32Const { value }) => Some(value as u32 as usize),
        _ => None,
    }
}

fn fits(offset: &ConstExpr, len: usize, room: usize) -> bool {
    address(offset).is_some_and(|offset| offset + len <= room)
}

fn at_most(max: usize, what: &str, count: usize) -> Checked {
    if count <= max {
        Ok(())
    } else {
        Err(InvalidModule(format!("it has {count} {what}; {max} is the most")))
    }
}

fn require(condition: bool, otherwise: &str) -> Checked {
    if condition { Ok(()) } else { Err(InvalidModule(otherwise.into())) }
}

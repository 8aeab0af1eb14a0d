//! From a module to machine code (rule `gas.compile`).
//!
//! Whether a module compiles is part of a block's result, so it must depend on the module alone. Every replica runs one
//! version of the compiler, for one model of processor, and keeps nothing of it from one module to the next.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::env::consts::ARCH;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError, Weak};

use tess_crypto::Hash;
use tess_failpoints::Failpoint;
use wasmtime::{Config, Engine, Module, OutOfMemory, Strategy};

use super::code_cache::CodeCache;
use super::handler_types::Types;
use super::instrument::instrument;
use super::local_failure;
use super::rewrite::STACK_BYTES;
use super::validate::{InvalidModule, Outline, Valid, validate};

#[cfg(panic = "abort")]
compile_error!("a panic of the compiler must be caught, or one module could stop every node of its subnet");

/// The extensions of x86-64-v2, which every server since 2011 has. No other is used, whatever this processor has.
const X86_EXTENSIONS: [&str; 5] = ["has_sse3", "has_ssse3", "has_sse41", "has_sse42", "has_popcnt"];

thread_local! {
    static IS_COMPILING: Cell<bool> = const { Cell::new(false) };
}

/// A valid module's machine code.
pub(super) struct Compiled {
    pub(super) code: Module,
    pub(super) outline: Outline,
    pub(super) types: Types,
}

/// Whether a panic of this thread would be caught, and count as the refusal of a module. A panic hook must then return.
pub fn is_compiling() -> bool {
    IS_COMPILING.get()
}

/// The engine in which all machine code runs.
pub(super) fn engine() -> &'static Engine {
    static ENGINE: LazyLock<Engine> = LazyLock::new(new_engine);
    &ENGINE
}

fn new_engine() -> Engine {
    Engine::new(&config()).expect("wasmtime supports this machine")
}

#[allow(unsafe_code, reason = "the engine loads no code that needs an extension which this processor lacks")]
fn config() -> Config {
    let mut config = Config::new();
    // Winch makes one pass and does not optimise. So its time and its frames both follow from the module, and
    // can be counted. An optimiser took 54 s on one module of 39 KB, and made frames that differed by processor.
    config.strategy(Strategy::Winch);
    // With a target named, the engine does not ask the processor which extensions it has.
    let library = if cfg!(target_env = "musl") { "musl" } else { "gnu" };
    config.target(&format!("{ARCH}-unknown-linux-{library}")).expect("wasmtime supports this machine");
    for extension in X86_EXTENSIONS.into_iter().filter(|_| ARCH == "x86_64") {
        // SAFETY: these flags only choose instructions, and the engine checks them against the processor.
        unsafe { config.cranelift_flag_enable(extension) };
    }
    // Processors disagree about the bits of a NaN.
    config.cranelift_nan_canonicalization(true);
    // Twice what our own count can come to in real frames, and within a thread's 2 MiB.
    config.max_wasm_stack(4 * STACK_BYTES as usize);
    // Nobody reads a trap's frames, and walking a deep stack is work that no gas has paid for.
    config.wasm_backtrace_max_frames(None).generate_address_map(false).native_unwind_info(false);
    // Copy-on-write images would cost a file descriptor for each module.
    config.memory_init_cow(false);
    config
}

/// Validates and compiles the module with that hash, unless another sandbox of this process has it loaded.
pub(super) fn compiled(
    hash: Hash,
    wasm: &[u8],
    cache: Option<&CodeCache>,
) -> Result<Arc<Compiled>, InvalidModule> {
    if let Some(compiled) = already_compiled(hash) {
        return Ok(compiled);
    }
    let valid = validated(wasm)?;
    let metered = contain(|| instrument(&valid).map_err(wasmtime::Error::msg))?;
    let types = Types::of(wasm, &valid.outline);
    let compiled = Arc::new(Compiled { code: machine_code(&metered, cache)?, outline: valid.outline, types });
    let mut loaded = loaded();
    // Another thread may have compiled it meanwhile. Only one copy may live, or the table could lose a module that is in use.
    if let Some(first) = loaded.get(&hash).and_then(Weak::upgrade) {
        return Ok(first);
    }
    loaded.retain(|_, compiled| compiled.strong_count() > 0);
    loaded.insert(hash, Arc::downgrade(&compiled));
    Ok(compiled)
}

/// The module, if some sandbox of this process has it.
pub(super) fn already_compiled(hash: Hash) -> Option<Arc<Compiled>> {
    loaded().get(&hash).and_then(Weak::upgrade)
}

fn loaded() -> MutexGuard<'static, BTreeMap<Hash, Weak<Compiled>>> {
    static LOADED: Mutex<BTreeMap<Hash, Weak<Compiled>>> = Mutex::new(BTreeMap::new());
    LOADED.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The parser is the compiler's first stage, so a panic of it is a refusal too.
pub(super) fn validated(wasm: &[u8]) -> Result<Valid<'_>, InvalidModule> {
    contain(|| Ok(validate(wasm)))?
}

#[allow(unsafe_code, reason = "the code is compiled to bytes first, so that it can be saved")]
fn machine_code(metered: &[u8], cache: Option<&CodeCache>) -> Result<Module, InvalidModule> {
    let name = CodeCache::name(engine(), metered);
    if let Some(code) = cache.and_then(|cache| cache.get(name)) {
        return Ok(code);
    }
    // An engine reuses its compiler's buffers, and one that has failed may leave them in any state.
    let compiler = new_engine();
    let bytes = contain(move || {
        assert!(!Failpoint::CompilerPanics.is_set(), "a bug in the compiler");
        compiler.precompile_module(metered)
    })?;
    Ok(cache.and_then(|cache| cache.put(name, &bytes)).unwrap_or_else(|| {
        // SAFETY: an engine with these settings has just made these bytes.
        unsafe { Module::deserialize(engine(), bytes) }
            .unwrap_or_else(|error| local_failure("load a module", error))
    }))
}

/// Runs a stage that turns bytes into bytes, and asks nothing of the machine but memory. So any other error or panic
/// happens on every replica, and is a refusal in fixed words.
fn contain<T>(stage: impl FnOnce() -> wasmtime::Result<T>) -> Result<T, InvalidModule> {
    IS_COMPILING.set(true);
    let result = catch_unwind(AssertUnwindSafe(stage));
    IS_COMPILING.set(false);
    match result {
        Ok(Ok(output)) => return Ok(output),
        Ok(Err(error)) if error.is::<OutOfMemory>() => local_failure("compile a module", error),
        Ok(Err(_)) => {}
        // Rust aborts when it has no memory, but in places the compiler panics instead, with these words.
        Err(panic) => match panic.downcast_ref::<String>() {
            Some(text) if text.starts_with("unhandled out-of-memory error") => {
                local_failure("compile a module", text)
            }
            _ => {}
        },
    }
    Err(InvalidModule::BreaksRule("the compiler refused it".into()))
}

#[cfg(test)]
mod tests {
    use wasmtime::ModuleVersionStrategy;
    use wasmtime::error::Context;

    use super::*;

    /// Bug 228. Another module's code stands for what a flawed compiler made of this one.
    #[test]
    fn code_that_another_patch_of_the_compiler_left_in_the_cache_is_not_run() {
        let [wasm, miscompiled] = ["right", "wrong"]
            .map(|name| wat::parse_str(format!(r#"(module (func (export "{name}")))"#)).unwrap());
        let folder = tempfile::tempdir().unwrap();
        let cache = CodeCache::new(folder.path().into());
        let version = ModuleVersionStrategy::Custom("an earlier patch".into());
        let earlier = Engine::new(config().module_version(version).unwrap()).unwrap();
        let old_code = engine().precompile_module(&miscompiled).unwrap();
        assert!(cache.put(CodeCache::name(&earlier, &wasm), &old_code).is_some(), "wasmtime would load it");

        let code = machine_code(&wasm, Some(&cache)).unwrap();

        assert!(code.get_export("right").is_some());
    }

    /// Bug 1001.
    #[test]
    fn code_that_is_loaded_does_not_change_with_its_file() {
        let wasm = wat::parse_str(r#"(module (func (export "price") (result i64) (i64.const 7)))"#).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let cache = CodeCache::new(folder.path().into());
        let compiled_and_cached = [(); 2].map(|()| machine_code(&wasm, Some(&cache)).unwrap());
        let text = compiled_and_cached[0].text().to_vec();

        let path = std::fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
        let rotten = Vec::from_iter(std::fs::read(&path).unwrap().iter().map(|byte| byte ^ 1));
        std::fs::write(path, rotten).unwrap();

        assert!(compiled_and_cached.iter().all(|code| code.text() == text));
    }

    #[test]
    #[should_panic(expected = "this machine could not compile a module")]
    fn want_of_memory_is_no_refusal() {
        _ = contain::<()>(|| Err(OutOfMemory::new(1)).context("in function 3"));
    }

    #[test]
    #[should_panic(expected = "this machine could not compile a module")]
    fn a_panic_for_want_of_memory_is_no_refusal() {
        _ = contain::<()>(|| panic!("unhandled out-of-memory error: {}", OutOfMemory::new(1)));
    }
}

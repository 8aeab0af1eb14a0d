//! From a module to machine code.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Mutex, PoisonError, Weak};

use tess_crypto::Hash;
use wasmtime::{Config, Engine, Module, Strategy};

use super::code_cache::CodeCache;
use super::instrument::instrument;
use super::local_failure;
use super::rewrite::STACK_BYTES;
use super::validate::{InvalidModule, Outline, validate};

/// A valid module's machine code.
pub(super) struct Compiled {
    pub(super) code: Module,
    pub(super) outline: Outline,
}

pub(super) fn engine() -> &'static Engine {
    static ENGINE: LazyLock<Engine> = LazyLock::new(|| {
        let mut config = Config::new();
        // Winch makes one pass and does not optimise. So its time and its frames both follow from the module, and
        // can be counted. An optimiser took 54 s on one module of 39 KB, and made frames that differed by processor.
        config.strategy(Strategy::Winch);
        // Processors disagree about the bits of a NaN.
        config.cranelift_nan_canonicalization(true);
        // Twice what our own count can come to in real frames, and within a thread's 2 MiB.
        config.max_wasm_stack(4 * STACK_BYTES as usize);
        // Nobody reads a trap's frames, and walking a deep stack is work that no gas has paid for.
        config.wasm_backtrace_max_frames(None).generate_address_map(false).native_unwind_info(false);
        // Copy-on-write images would cost a file descriptor for each module.
        config.memory_init_cow(false);
        Engine::new(&config).expect("wasmtime supports this machine")
    });
    &ENGINE
}

/// Validates and compiles the module with that hash, unless another sandbox of this process has it loaded.
pub(super) fn compiled(
    hash: Hash,
    wasm: &[u8],
    cache: Option<&CodeCache>,
) -> Result<Arc<Compiled>, InvalidModule> {
    static LOADED: Mutex<BTreeMap<Hash, Weak<Compiled>>> = Mutex::new(BTreeMap::new());
    let loaded = || LOADED.lock().unwrap_or_else(PoisonError::into_inner);

    if let Some(compiled) = loaded().get(&hash).and_then(Weak::upgrade) {
        return Ok(compiled);
    }
    let valid = validate(wasm)?;
    let metered = instrument(&valid).unwrap_or_else(|error| local_failure("rewrite a module", error));
    let code = machine_code(&metered, cache).unwrap_or_else(|error| local_failure("compile a module", error));
    let compiled = Arc::new(Compiled { code, outline: valid.outline });
    let mut loaded = loaded();
    loaded.retain(|_, compiled| compiled.strong_count() > 0);
    loaded.insert(hash, Arc::downgrade(&compiled));
    Ok(compiled)
}

#[allow(unsafe_code, reason = "the code is compiled to bytes first, so that it can be saved")]
fn machine_code(metered: &[u8], cache: Option<&CodeCache>) -> wasmtime::Result<Module> {
    // The name is that of the rewritten module, so that a change of prices cannot find old code.
    let name = Hash::of(metered);
    if let Some(code) = cache.and_then(|cache| cache.get(name)) {
        return Ok(code);
    }
    let bytes = engine().precompile_module(metered)?;
    match cache.and_then(|cache| cache.put(name, &bytes)) {
        Some(code) => Ok(code),
        // SAFETY: this engine has just made these bytes.
        None => unsafe { Module::deserialize(engine(), bytes) },
    }
}

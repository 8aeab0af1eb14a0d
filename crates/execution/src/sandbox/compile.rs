//! From a module to machine code, as rarely as possible: once a process, or once a machine.

use std::io::Write;
use std::path::Path;
use std::sync::{Arc, LazyLock, Mutex, OnceLock, PoisonError};
use std::{fs, io};

use tess_crypto::Hash;
use wasmtime::{Config, Engine, Module};

use super::instrument::{STACK_BYTES, instrument};
use super::recent::Recent;
use super::validate::{InvalidModule, Outline, validate};

const COMPILED_MAX: usize = 512;

pub(super) struct Compiled {
    pub(super) code: Module,
    pub(super) outline: Outline,
}

pub(super) fn engine() -> &'static Engine {
    static ENGINE: LazyLock<Engine> = LazyLock::new(|| {
        let mut config = Config::new();
        // Processors disagree about the bits of a NaN.
        config.cranelift_nan_canonicalization(true);
        // Far enough beyond our own count that it is never what stops a handler, and within a thread's 2 MiB.
        config.max_wasm_stack(4 * STACK_BYTES as usize);
        // Nobody reads a trap's frames, and walking a deep stack is work that no gas has paid for.
        config.wasm_backtrace_max_frames(None).generate_address_map(false).native_unwind_info(false);
        // Copy-on-write images would cost a file descriptor for each module, and instances are rare.
        config.memory_init_cow(false);
        Engine::new(&config).expect("wasmtime supports this machine")
    });
    &ENGINE
}

pub(super) fn compiled(
    hash: Hash,
    wasm: &[u8],
    cache_dir: Option<&Path>,
) -> Result<Arc<Compiled>, InvalidModule> {
    /// Whoever wants a module that is being compiled waits for it, and for no other.
    type Place = Arc<OnceLock<Result<Arc<Compiled>, InvalidModule>>>;
    static COMPILED: Mutex<Recent<Place>> = Mutex::new(Recent::new(COMPILED_MAX));

    let mut known = COMPILED.lock().unwrap_or_else(PoisonError::into_inner);
    let place = known.get(hash).cloned().unwrap_or_else(|| {
        let place = Place::default();
        known.insert(hash, place.clone());
        place
    });
    drop(known);
    let compile = || {
        let outline = validate(wasm)?;
        let metered = instrument(wasm, &outline).map_err(|error| InvalidModule(error.to_string()))?;
        Ok(Arc::new(Compiled { code: machine_code(&metered, cache_dir)?, outline }))
    };
    place.get_or_init(compile).clone()
}

/// The folder is only ever a shortcut. There is no lock on it, which a paused process could hold for ever.
#[allow(unsafe_code, reason = "mapping one file, not compiling in each, saves most of a small node's memory")]
fn machine_code(metered: &[u8], cache_dir: Option<&Path>) -> Result<Module, InvalidModule> {
    // Named after the rewritten module, so that a change of prices cannot find old code.
    let path = cache_dir.map(|folder| folder.join(format!("{}.cwasm", Hash::of(metered))));
    // SAFETY: files there come from `save`, whole, and are replaced but never changed. Wasmtime refuses those
    // of another version, configuration or processor.
    let map = || unsafe { Module::deserialize_file(engine(), path.as_ref()?) }.ok();
    if let Some(code) = map() {
        return Ok(code);
    }
    let bytes = engine().precompile_module(metered).map_err(|error| InvalidModule(format!("{error:#}")))?;
    let shared = path.as_deref().and_then(|path| save(path, &bytes).ok()).and_then(|()| map());
    // SAFETY: this engine has just made these bytes.
    Ok(shared.unwrap_or_else(|| unsafe { Module::deserialize(engine(), bytes) }.expect("memory for code")))
}

fn save(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let folder = path.parent().ok_or(io::ErrorKind::NotFound)?;
    fs::create_dir_all(folder)?;
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.write_all(bytes)?;
    // Or a power cut could leave the name on half a file, which we would then run.
    file.as_file().sync_data()?;
    file.persist(path)?;
    Ok(())
}

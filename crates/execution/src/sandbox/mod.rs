//! Runs one handler of one cell, with the same ending and the same gas on every replica.
//!
//! The sandbox knows modules and messages. What a handler reads, writes and sends goes to a [`Host`], which
//! decides what to keep. `docs/cells.md` describes the ABI.

mod compile;
mod counters;
mod dirty;
mod gas;
mod host;
mod instance;
mod instrument;
mod message;
mod recent;
mod validate;

use std::path::{Path, PathBuf};

use tess_crypto::Hash;
use wasmtime::Linker;

pub use self::host::Host;
use self::host::State;
use self::instance::Loaded;
pub use self::message::{Answer, Continuation, Ending, Entry, Invocation, Outgoing, Run, Timer};
use self::recent::Recent;
pub use self::validate::InvalidModule;

/// Each holds one instance, and with it a memory of at most [`validate::PAGES_MAX`].
const LOADED_MAX: usize = 128;

/// Which modules are loaded differs between replicas, and never shows in a [`Run`].
pub struct Sandbox<H: Host> {
    cache_dir: Option<PathBuf>,
    linker: Linker<State<H>>,
    loaded: Recent<Loaded<H>>,
}

/// Whether these bytes may be deployed. The answer is the same on every machine, and takes linear time.
pub fn validate(wasm: &[u8]) -> Result<(), InvalidModule> {
    validate::validate(wasm).map(drop)
}

/// Does the slow part of [`Sandbox::load`] ahead of time, on any thread, for every sandbox of this process.
pub fn precompile(wasm: &[u8], cache_dir: Option<&Path>) {
    // A failure is for `load` to report.
    let _ = compile::compiled(Hash::of(wasm), wasm, cache_dir);
}

impl<H: Host> Sandbox<H> {
    /// Processes that share `cache_dir` share machine code through it, so only the node's own user may be
    /// able to write there. Sandboxes in one process always share theirs.
    pub fn new(cache_dir: Option<PathBuf>) -> Self {
        Self { cache_dir, linker: host::linker(compile::engine()), loaded: Recent::new(LOADED_MAX) }
    }

    pub fn is_loaded(&self, module: Hash) -> bool {
        self.loaded.peek(module).is_some()
    }

    /// Validates and compiles the module with that hash, unless that has been done. May unload another.
    pub fn load(&mut self, module: Hash, wasm: &[u8]) -> Result<(), InvalidModule> {
        if !self.is_loaded(module) {
            let compiled = compile::compiled(module, wasm, self.cache_dir.as_deref())?;
            self.loaded.insert(module, Loaded::new(compiled));
        }
        Ok(())
    }

    /// # Panics
    /// If the module is not loaded.
    pub fn has_entry(&self, module: Hash, entry: Entry) -> bool {
        self.loaded.peek(module).expect("the module is loaded first").has_entry(entry)
    }

    /// Runs a handler on clean memory. The host is moved in and out, so keep it small, or box it.
    ///
    /// # Panics
    /// If the module is not loaded, or this machine has no memory for it. To report that as the handler's
    /// failure would be to disagree with the other replicas.
    pub fn run(&mut self, module: Hash, invocation: &Invocation, host: H) -> (H, Run) {
        self.loaded.get(module).expect("the module is loaded first").run(&self.linker, invocation, host)
    }
}

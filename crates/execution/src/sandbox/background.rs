//! Compiles modules on other threads, ahead of their use. Whoever needs one sooner compiles it, or waits for the thread that is
//! doing so. So no result depends on those threads.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

use tess_crypto::Hash;
use tess_failpoints::Failpoint;
use tess_interface::Schema;

use super::code_cache::CodeCache;
use super::compile::{Compiled, compiled};
use super::validate::InvalidModule;

/// A module that is being compiled, or has been.
pub(super) struct Pending {
    hash: Hash,
    /// It is freed once there is a result.
    wasm: Mutex<Vec<u8>>,
    cache: Option<Arc<CodeCache>>,
    /// Whether it has yet to be deployed, so that its descriptions must be checked too.
    is_new: bool,
    result: OnceLock<Result<Arc<Compiled>, InvalidModule>>,
}

impl Pending {
    pub(super) fn new(hash: Hash, wasm: Vec<u8>, cache: Option<Arc<CodeCache>>, is_new: bool) -> Arc<Self> {
        Arc::new(Self { hash, wasm: Mutex::new(wasm), cache, is_new, result: OnceLock::new() })
    }

    /// If this machine fails to compile it, the panic leaves no result, and so is repeated for the next caller.
    pub(super) fn finish(&self) -> Result<Arc<Compiled>, InvalidModule> {
        let compile = || {
            let mut wasm = self.wasm.lock().unwrap_or_else(PoisonError::into_inner);
            let result = compiled(self.hash, &wasm, self.cache.as_deref()).and_then(|compiled| {
                match self.is_new.then(|| Schema::of(&wasm).flaw).flatten() {
                    Some(flaw) => Err(InvalidModule::BreaksRule(flaw.to_string())),
                    None => Ok(compiled),
                }
            });
            *wasm = Vec::new();
            result
        };
        self.result.get_or_init(compile).clone()
    }
}

/// Compiles them in order, on all cores but one. It passes over any that has been dropped.
#[allow(clippy::disallowed_types, reason = "no result depends on the threads")]
pub(super) fn begin(modules: Vec<Weak<Pending>>) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = if Failpoint::NoCompilerThreads.is_set() { 0 } else { modules.len().min(1.max(cores - 1)) };
    let queue = Arc::new((modules, AtomicUsize::new(0)));
    for _ in 0..threads {
        let queue = queue.clone();
        _ = std::thread::Builder::new().name("compiler".into()).spawn(move || {
            while let Some(module) = queue.0.get(queue.1.fetch_add(1, Ordering::Relaxed)) {
                _ = module.upgrade().map(|it| it.finish());
            }
        });
    }
}

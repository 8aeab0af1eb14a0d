//! Machine code in files, which outlive the process.

use std::cmp::Reverse;
use std::hash::{DefaultHasher, Hash as _, Hasher};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io};

use tess_crypto::Hash;
use tess_protocol::{PROTOCOL_VERSION, encode};
use wasmtime::{Engine, Module};

use super::compile::engine;

const SUFFIX: &str = ".cwasm";
/// A resident module whose file has been deleted is compiled again at the next start.
const BYTES_MAX: u64 = 2 << 30;
/// The folder is pruned each time that this part of its limit has been written.
const PRUNING_DIVISOR: u64 = 32;

/// A folder of machine code, of bounded size. It is only ever a shortcut, so its errors are ignored.
///
/// Each file ends with the hash of its code. So no file needs a sync, which would hold up execution: one that a
/// power cut has torn is found out, and compiled again. There is no lock, which a paused process could hold for ever.
pub struct CodeCache {
    folder: PathBuf,
    bytes_max: u64,
    unpruned_bytes: AtomicU64,
}

impl CodeCache {
    /// Processes may share a folder. What it holds is run, so only the node's own user may be able to write there.
    pub fn new(folder: PathBuf) -> Self {
        Self::with_limit(folder, BYTES_MAX)
    }

    /// Past `bytes_max`, the oldest files are deleted.
    pub fn with_limit(folder: PathBuf, bytes_max: u64) -> Self {
        // An earlier process may have left the folder over its limit, so the first write prunes it.
        Self { folder, bytes_max, unpruned_bytes: AtomicU64::new(bytes_max) }
    }

    /// The name of what `compiler` makes of a rewritten module, which has the prices in it.
    ///
    /// Wasmtime loads the code of any release with its major version, so the name covers the whole version and every setting.
    /// It covers the protocol's version too, since that fixes the versions of the libraries under Wasmtime.
    pub(super) fn name(compiler: &Engine, metered: &[u8]) -> Hash {
        let mut settings = DefaultHasher::new();
        compiler.precompile_compatibility_hash().hash(&mut settings);
        Hash::of(&encode(&(PROTOCOL_VERSION, settings.finish(), Hash::of(metered))))
    }

    /// The code that runs is the copy that was checked. A mapped file could go bad later, for all who share it at once.
    #[allow(unsafe_code, reason = "loading saved code spares a node compiling every module at each start")]
    pub(super) fn get(&self, name: Hash) -> Option<Module> {
        let path = self.path(name);
        let bytes = fs::read(&path).ok()?;
        let whole = bytes.split_last_chunk().filter(|(code, hash)| Hash::of(code).0 == **hash);
        // SAFETY: these bytes are what `save` wrote, whole. Their name shows that this compiler made them, with these settings.
        let code = whole.and_then(|(code, _)| unsafe { Module::deserialize(engine(), code) }.ok());
        if code.is_none() {
            _ = fs::remove_file(path);
        }
        code
    }

    /// Saves the code, and returns it as read back from its file.
    pub(super) fn put(&self, name: Hash, code: &[u8]) -> Option<Module> {
        // If another process was first, its file is used.
        _ = self.save(name, code);
        let saved = self.get(name);
        let written = code.len() as u64;
        if self.unpruned_bytes.fetch_add(written, Ordering::Relaxed) >= self.bytes_max / PRUNING_DIVISOR {
            self.unpruned_bytes.store(0, Ordering::Relaxed);
            _ = self.prune();
        }
        saved
    }

    fn path(&self, name: Hash) -> PathBuf {
        self.folder.join(format!("{name}{SUFFIX}"))
    }

    fn save(&self, name: Hash, code: &[u8]) -> io::Result<()> {
        fs::create_dir_all(&self.folder)?;
        let mut file = tempfile::Builder::new().suffix(SUFFIX).tempfile_in(&self.folder)?;
        file.write_all(code)?;
        file.write_all(&Hash::of(code).0)?;
        file.persist_noclobber(self.path(name))?;
        Ok(())
    }

    fn prune(&self) -> io::Result<()> {
        let entries = fs::read_dir(&self.folder)?.flatten();
        let ours = entries.filter(|entry| entry.file_name().to_string_lossy().ends_with(SUFFIX));
        let mut files: Vec<_> =
            ours.filter_map(|entry| Some((entry.metadata().ok()?, entry.path()))).collect();
        files.sort_by_key(|(file, _)| Reverse((file.mtime(), file.mtime_nsec())));
        let mut bytes = 0;
        for (file, path) in files {
            bytes += file.len();
            if bytes > self.bytes_max {
                _ = fs::remove_file(path);
            }
        }
        Ok(())
    }
}

//! Machine code in files, which outlive the process.

use std::cmp::Reverse;
use std::hash::{DefaultHasher, Hash as _, Hasher};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io};

use tess_crypto::Hash;
use tess_protocol::{PROTOCOL_VERSION, encode};
use wasmtime::{Engine, Module};

use super::compile::engine;

const SUFFIX: &str = ".cwasm";
/// A resident module whose file has been deleted is compiled again at the next start.
const BYTES_MAX: u64 = 2 << 30;
/// Rule `disk.space`. The folder takes at most this part of what is free beside it, which is an eighth of the room. The node's data
/// may be on the same disk, and nothing else frees machine code.
const FREE_DIVISOR: u64 = 7;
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
    free_bytes: fn(&Path) -> Option<u64>,
}

impl CodeCache {
    /// Processes may share a folder. What it holds is run, so only the node's own user may be able to write there.
    pub fn new(folder: PathBuf) -> Self {
        Self::with_limit(folder, BYTES_MAX)
    }

    /// Past `bytes_max`, or its share of a small disk, the oldest files are deleted.
    pub fn with_limit(folder: PathBuf, bytes_max: u64) -> Self {
        // An earlier process may have left the folder over its limit, so the first write prunes it.
        Self { folder, bytes_max, unpruned_bytes: AtomicU64::new(bytes_max), free_bytes }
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

    /// Saves the code if there is room, and returns it as read back from its file.
    pub(super) fn put(&self, name: Hash, code: &[u8]) -> Option<Module> {
        fs::create_dir_all(&self.folder).ok()?;
        let share = (self.free_bytes)(&self.folder).map_or(u64::MAX, |free| free / FREE_DIVISOR);
        let (bytes, bytes_max) = (code.len() as u64, self.bytes_max.min(share));
        if self.unpruned_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes >= bytes_max / PRUNING_DIVISOR {
            self.unpruned_bytes.store(0, Ordering::Relaxed);
            _ = self.prune(bytes_max.saturating_sub(bytes));
        }
        if bytes <= bytes_max {
            // If another process was first, its file is used.
            _ = self.save(name, code);
        }
        self.get(name)
    }

    fn path(&self, name: Hash) -> PathBuf {
        self.folder.join(format!("{name}{SUFFIX}"))
    }

    fn save(&self, name: Hash, code: &[u8]) -> io::Result<()> {
        let mut file = tempfile::Builder::new().suffix(SUFFIX).tempfile_in(&self.folder)?;
        file.write_all(code)?;
        file.write_all(&Hash::of(code).0)?;
        file.persist_noclobber(self.path(name))?;
        Ok(())
    }

    fn prune(&self, bytes_max: u64) -> io::Result<()> {
        let entries = fs::read_dir(&self.folder)?.flatten();
        let ours = entries.filter(|entry| entry.file_name().to_string_lossy().ends_with(SUFFIX));
        let mut files: Vec<_> =
            ours.filter_map(|entry| Some((entry.metadata().ok()?, entry.path()))).collect();
        files.sort_by_key(|(file, _)| Reverse((file.mtime(), file.mtime_nsec())));
        let mut bytes = 0;
        for (file, path) in files {
            bytes += file.len();
            if bytes > bytes_max {
                _ = fs::remove_file(path);
            }
        }
        Ok(())
    }
}

/// A file system without a fixed size reports no blocks.
fn free_bytes(folder: &Path) -> Option<u64> {
    let system = rustix::fs::statvfs(folder).ok()?;
    (system.f_blocks > 0).then(|| system.f_bavail.saturating_mul(system.f_frsize))
}

#[cfg(test)]
mod tests {
    use super::*;

    const DISK_BYTES: u64 = 1_000_000;

    fn used_bytes(folder: &Path) -> u64 {
        fs::read_dir(folder).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum()
    }

    #[test]
    fn old_machine_code_takes_only_an_eighth_of_a_small_disk() {
        let folder = tempfile::tempdir().unwrap();
        let free_bytes = |folder: &Path| Some(DISK_BYTES.saturating_sub(used_bytes(folder)));
        let cache = CodeCache { free_bytes, ..CodeCache::new(folder.path().into()) };
        let code = engine().precompile_module(&wat::parse_str("(module)").unwrap()).unwrap();

        for release in 0..2 * DISK_BYTES / code.len() as u64 {
            assert!(cache.put(Hash::of(&release.to_le_bytes()), &code).is_some());
            assert!(used_bytes(folder.path()) < DISK_BYTES / 7);
        }

        assert!(used_bytes(folder.path()) > DISK_BYTES / 10);
    }

    #[test]
    fn a_disk_that_has_run_short_gets_its_room_back_and_no_new_code() {
        let folder = tempfile::tempdir().unwrap();
        let code = engine().precompile_module(&wat::parse_str("(module)").unwrap()).unwrap();
        let cache = CodeCache::new(folder.path().into());
        assert!(cache.put(Hash::of(b"old"), &code).is_some());

        let cache = CodeCache { free_bytes: |_| Some(100), ..cache };

        assert!(cache.put(Hash::of(b"new"), &code).is_none());
        assert_eq!(used_bytes(folder.path()), 0);
    }
}

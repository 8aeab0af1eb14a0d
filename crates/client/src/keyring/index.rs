//! The ids of each person's keys. It only saves a search, so it is neither synced nor trusted.
//!
//! An entry is a salted hash of the person, and then an id. It is appended to the file that the hash's first three digits name.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use super::{KeyId, Keyring, Salt, id_of, name_of, unless_missing};

pub(super) const INDEX: &str = "index";

impl Keyring {
    /// Oldest first.
    pub(super) fn indexed(&self, salt: Salt, person: &str) -> io::Result<Vec<KeyId>> {
        let mut ids = Vec::new();
        // Before version 17, each entry was a file.
        for at in 0u64.. {
            let slot = self.folder.join(INDEX).join(name_of(id_of(&(salt, person, self.tenant, at))));
            let Some(id) = unless_missing(fs::read(slot))? else { break };
            ids.extend(KeyId::try_from(id));
        }
        let (hash, file) = self.entry_of(salt, person);
        let entries = unless_missing(fs::read(file))?.unwrap_or_default();
        // A crash or a full disk may have cut an entry short, so one can begin anywhere.
        let found = entries.windows(2 * hash.len()).filter(|it| it[0] == hash[0] && it.starts_with(&hash));
        ids.extend(found.filter_map(|entry| entry.last_chunk()));
        Ok(ids)
    }

    pub(super) fn add_to_index(&self, salt: Salt, person: &str, id: KeyId) -> io::Result<()> {
        let (hash, file) = self.entry_of(salt, person);
        let open = || File::options().create(true).append(true).mode(0o600).open(&file);
        let mut file =
            open().or_else(|_| fs::create_dir_all(self.folder.join(INDEX)).and_then(|()| open()))?;
        file.write_all(&[hash, id].concat())
    }

    fn entry_of(&self, salt: Salt, person: &str) -> ([u8; 16], PathBuf) {
        let hash = id_of(&(salt, person, self.tenant));
        (hash, self.folder.join(INDEX).join(&name_of(hash)[..3]))
    }
}

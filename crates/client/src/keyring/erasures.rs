//! When each person was destroyed. That erases their earlier keys, even one of which the folder has no trace until a backup is restored.
//!
//! Each time is an empty file, `erasures/SALT/PERSON/MICROSECONDS`, so merging two folders loses none. `PERSON` is a hash under that
//! salt, which is not the keyring's own, since a backup may replace that.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::UNIX_EPOCH;

use tess_protocol::TenantId;

use super::{Keyring, id_of, name_of, unless_missing};

pub(super) const ERASURES: &str = "erasures";

impl Keyring {
    pub(super) fn note_erasure(&self, person: &str) -> io::Result<()> {
        let mut fresh = [0; 16];
        getrandom::fill(&mut fresh)?;
        let salt = numbers_in(&self.folder.join(ERASURES))?.pop().unwrap_or(u128::from_le_bytes(fresh));
        let times = self.folder_of_times(salt, person, self.tenant);
        self.create_folder()?;
        fs::create_dir_all(&times)?;
        File::create(times.join(self.time_after_erasures(person)?.to_string()))?;
        times.ancestors().take(4).try_for_each(|folder| File::open(folder)?.sync_all())
    }

    pub(super) fn last_erasure(&self, person: &str, tenant: TenantId) -> io::Result<Option<u64>> {
        let mut times = Vec::new();
        for salt in numbers_in(&self.folder.join(ERASURES))? {
            times.extend(numbers_in::<u64>(&self.folder_of_times(salt, person, tenant))?);
        }
        Ok(times.into_iter().max())
    }

    /// The present time in microseconds, unless the clock has gone back since the person was last destroyed.
    pub(super) fn time_after_erasures(&self, person: &str) -> io::Result<u64> {
        let now_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Ok(now_us.max(self.last_erasure(person, self.tenant)?.map_or(0, |it| it.saturating_add(1))))
    }

    fn folder_of_times(&self, salt: u128, person: &str, tenant: TenantId) -> PathBuf {
        self.folder.join(ERASURES).join(salt.to_string()).join(name_of(id_of(&(salt, person, tenant))))
    }
}

/// Those of the folder's names that are numbers.
pub(super) fn numbers_in<T: FromStr>(folder: &Path) -> io::Result<Vec<T>> {
    let mut numbers = Vec::new();
    for entry in unless_missing(fs::read_dir(folder))?.into_iter().flatten() {
        numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<T>().ok()));
    }
    Ok(numbers)
}

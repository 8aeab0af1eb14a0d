//! Whose the keys from before version 14 are. Their files name no tenant, and tenants that shared a folder shared their persons.
//!
//! A claim is an empty file, `claims/TENANT`. It holds only while it is the only one, so merging two tenants' folders voids both.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};

use tess_protocol::TenantId;

use super::erasures::numbers_in;
use super::{KeyId, Keyring, StoredKey, name_of};

const CLAIMS: &str = "claims";

impl Keyring {
    /// Records that no other tenant has sealed anything with the folder's keys from before version 14.
    pub fn claim_old_keys(&self) -> io::Result<()> {
        let claims = self.folder.join(CLAIMS);
        if let Some(other) = numbers_in::<u16>(&claims)?.into_iter().find(|it| *it != self.tenant.0) {
            let why =
                format!("tenant {other} has claimed those keys, as {}/{other} records", claims.display());
            return Err(io::Error::new(ErrorKind::InvalidInput, why));
        }
        self.create_folder()?;
        fs::create_dir_all(&claims)?;
        File::create(claims.join(self.tenant.0.to_string()))?;
        File::open(claims)?.sync_all().and(self.sync())
    }

    pub(super) fn tenant_of(&self, file: &StoredKey) -> io::Result<Option<TenantId>> {
        if file.tenant.is_some() { Ok(file.tenant) } else { self.claimant() }
    }

    /// Those of a person's keys from before version 14 that this tenant may destroy. It fails if that is not known.
    pub(super) fn own_among_old(&self, ids: BTreeSet<KeyId>) -> io::Result<Vec<KeyId>> {
        if let Some(claimant) = self.claimant()? {
            return Ok(ids.into_iter().filter(|_| claimant == self.tenant).collect());
        }
        let mut erased = Vec::new();
        for id in ids {
            if !self.marker_of(id).try_exists()? {
                let why = format!(
                    "nothing was destroyed: the person's key {0} is from before version 14, so other tenants of this folder may use it too. \
                     If only tenant {1} sealed fields here then, run `tess sealing claim --tenant {1}` once. To destroy the key for \
                     all of them, run `tess sealing destroy --id {0} --confirm`. Then repeat this",
                    name_of(id),
                    self.tenant
                );
                return Err(io::Error::new(ErrorKind::InvalidInput, why));
            }
            erased.push(id);
        }
        Ok(erased)
    }

    fn claimant(&self) -> io::Result<Option<TenantId>> {
        let claims = numbers_in(&self.folder.join(CLAIMS))?;
        Ok(<[u16; 1]>::try_from(claims).ok().map(|[tenant]| TenantId(tenant)))
    }
}

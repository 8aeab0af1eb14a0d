//! Whose payments an outbox's entries are. Two cells may give one name to different payments, so each key names its cell.
//!
//! A restore can lose a cell's creation, and the cell may then get another number. So a key has the cell's name, and which
//! cell of that name it is.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tess_crypto::Hash;
use tess_protocol::catalog::CellEntry;
use tess_protocol::{CellId, NetworkId, encode};
use tess_session::home::sync_name;

use crate::config::OutboxConfig;

/// In `DIR/client`. It has a folder for each name, with a file for each cell of that name that has been served.
/// That is empty only if version 17 made it.
const SERVED: &str = "outbox-cells";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Payer {
    /// The first network that the cell was on.
    pub(super) origin: NetworkId,
    pub(super) cell: CellId,
    /// Covers the origin, the name's first subnet, the tenant and the cell's name, if it has one.
    name: Option<Hash>,
    /// As [`CellEntry::nth`].
    nth: u32,
}

impl Payer {
    pub(super) fn new(origin: NetworkId, cell: CellId, entry: &CellEntry) -> Self {
        let name = (origin, entry.first_home.unwrap_or(cell.subnet), cell.tenant, entry.name.digest());
        Self { origin, cell, name: entry.name.text().map(|_| Hash::of(&encode(&name))), nth: entry.nth }
    }

    /// Whether the catalog's entry for this number still stands for the same cell.
    pub(super) fn has(&self, entry: &CellEntry) -> bool {
        Self::new(self.origin, self.cell, entry) == *self
    }

    /// The `Idempotency-Key` of an entry. It does not cover the value, which an upgrade may convert between two posts.
    pub(super) fn key(&self, outbox: &str, id: Option<&str>) -> Hash {
        Hash::of(&match self.name.filter(|_| self.nth > 0) {
            Some(name) => encode(&(b"tess/payer", name, self.nth, outbox, id)),
            None => encode(&(self.origin, self.cell, outbox, id)),
        })
    }

    /// It is the same for two cells if their keys are, or if [`Self::claim`] tells them apart.
    pub(super) fn identity(&self) -> Hash {
        self.name.filter(|_| self.nth > 0).unwrap_or_else(|| self.key("", None))
    }

    /// Whether bridges from before version 17 give this cell's entries other keys, and none of version 17 has served it from the
    /// folder. The cell must have been claimed.
    pub(super) fn may_have_had_other_keys(&self, client_folder: &Path) -> Result<bool> {
        let Self { name: Some(name), nth: nth @ 1.., .. } = *self else { return Ok(false) };
        let note = client_folder.join(SERVED).join(name.to_string()).join(nth.to_string());
        Ok(fs::metadata(&note).with_context(|| format!("cannot read {}", note.display()))?.len() > 0)
    }

    /// Notes that this cell is served, unless a later one of its name has been. A restore has then lost that one, and
    /// nothing in the network says whether this cell stands for it.
    pub(super) fn claim(&self, client_folder: &Path, config: &OutboxConfig) -> Result<()> {
        let Self { name: Some(name), nth, .. } = *self else { return Ok(()) };
        let folder = client_folder.join(SERVED).join(name.to_string());
        let latest = note(&folder, nth).with_context(|| format!("cannot write in {}", folder.display()))?;
        ensure!(
            latest == nth || config.nth == Some(nth),
            "nothing is posted. This is cell {nth} of its name, but cell {latest} has been served, so a restore has lost that one. \
             To go on with cell {latest}'s keys, deploy it with `--nth {latest}` and that cell's `--number`, and delete it first only if it has \
             another number. To go on with this cell's, \
             add `nth = {nth}` to the outbox's settings"
        );
        Ok(())
    }
}

/// Returns the highest count that the folder has.
fn note(folder: &Path, nth: u32) -> std::io::Result<u32> {
    let file = folder.join(nth.to_string());
    if !file.exists() {
        fs::create_dir_all(folder)?;
        let draft = file.with_extension(format!("draft-{}", std::process::id()));
        File::create(&draft).and_then(|mut it| it.write_all(b"served\n").and_then(|()| it.sync_all()))?;
        fs::rename(draft, &file)?;
        file.ancestors().take(3).try_for_each(sync_name)?;
    }
    fs::read_dir(folder)?.try_fold(nth, |latest, file| {
        Ok(latest.max(file?.file_name().to_str().and_then(|name| name.parse().ok()).unwrap_or(0)))
    })
}

#[cfg(test)]
mod tests {
    use tess_protocol::catalog::CellName;
    use tess_protocol::decode;

    use super::*;

    fn key(cell: &str, entry: &CellEntry) -> Hash {
        Payer::new(NetworkId::default(), cell.parse().unwrap(), entry).key("charges", Some("7"))
    }

    #[test]
    fn a_cell_that_version_16_created_keeps_its_keys() {
        let stored = decode(&encode(&(Hash::default(), CellName::Plain("shop".into())))).unwrap();
        let cell: CellId = "0.1.2".parse().unwrap();

        assert_eq!(
            key("0.1.2", &stored),
            Hash::of(&encode(&(NetworkId::default(), cell, "charges", Some("7"))))
        );
    }

    #[test]
    fn a_later_cells_keys_never_change_and_differ_from_its_namesakes_on_other_subnets_and_of_other_tenants() {
        let shop = CellEntry {
            module: Hash::default(),
            name: CellName::Plain("shop".into()),
            nth: 1,
            first_home: None,
        };

        assert_eq!(
            key("0.1.2", &shop).to_string(),
            "c9178d8f11d9ae50390c76bf11fbfe5706ed1e1e8e26ad53c61dd8c448c5643b"
        );
        assert_eq!(
            ["0.1.3", "1.1.2", "0.2.2"].map(|it| key(it, &shop) == key("0.1.2", &shop)),
            [true, false, false]
        );
    }
}

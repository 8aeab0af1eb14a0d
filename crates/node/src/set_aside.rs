//! Rule `catch-up.same-chain`. Moves a data folder's files into a folder within it, since it may be a mount point.
//!
//! The files go into `set-aside.new`, which then becomes `set-aside-N`, a data folder like any other. A start finishes that first,
//! so no replica runs on a part of the files.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tess_disk::Disk;

use crate::DataFolder;
use crate::folder::MARKER;

const DRAFT: &str = "set-aside.new";
const PREFIX: &str = "set-aside-";

/// The next start does the rest.
pub(crate) fn begin(data: &Path) -> Result<()> {
    let begin = || fs::create_dir(data.join(DRAFT)).and_then(|()| File::open(data)?.sync_all());
    begin().with_context(|| format!("cannot set the files of {} aside", data.display()))
}

/// `folder` is the one at `data`, and holds its lock.
pub(crate) fn finish(data: &Path, folder: &DataFolder) -> Result<()> {
    let draft = data.join(DRAFT);
    let finish = || {
        if !draft.try_exists()? {
            return Ok(());
        }
        folder.list()?.iter().try_for_each(|name| fs::rename(data.join(name), draft.join(name)))?;
        fs::copy(data.join(MARKER), draft.join(MARKER))?;
        [&draft.join(MARKER), &draft, data].into_iter().try_for_each(|path| File::open(path)?.sync_all())?;
        let mut places = (1..).map(|number| data.join(format!("{PREFIX}{number}")));
        fs::rename(&draft, places.find(|place| !place.exists()).unwrap_or_default())?;
        File::open(data)?.sync_all()
    };
    finish().with_context(|| format!("cannot move the data folder's files into {}", draft.display()))?;
    for aside in list(data) {
        tracing::error!(
            "{} was set aside, since nothing showed that the peers' chain has its blocks. It may be the last copy of saved calls. \
             See FolderSetAside in docs/alerts.md",
            aside.display()
        );
    }
    Ok(())
}

pub(crate) fn list(data: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(data).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(PREFIX)).map(|entry| entry.path())
}

#[cfg(test)]
mod tests {
    use tess_protocol::{NetworkId, NodeId, NodeIndex, SubnetId};

    use super::*;

    #[test]
    fn all_files_end_up_in_one_data_folder_wherever_the_move_was_cut() {
        let (dir, names) = (tempfile::tempdir().unwrap(), ["log-0", "protocol-16", "state-manifest-0"]);
        let node = NodeId { subnet: SubnetId(0), index: NodeIndex(3) };
        let (data, open) =
            (dir.path(), |path: &Path| DataFolder::open(path, NetworkId([7; 8]), node).unwrap());
        let folder = open(data);
        for moved in 0..=names.len() {
            names.iter().for_each(|name| fs::write(data.join(name), name).unwrap());
            finish(data, &folder).unwrap();
            assert_eq!(folder.list().unwrap(), names);

            begin(data).unwrap();
            names[..moved]
                .iter()
                .for_each(|it| fs::rename(data.join(it), data.join(DRAFT).join(it)).unwrap());
            finish(data, &folder).unwrap();

            assert_eq!((folder.list().unwrap().len(), list(data).count()), (0, moved + 1));
            assert!(list(data).all(|aside| open(&aside).list().unwrap() == names));
        }
    }
}

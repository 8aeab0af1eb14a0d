//! Rule `catch-up.same-chain`. Moves a data folder's files into a folder within it, since it may be a mount point.
//!
//! The files go into `set-aside.new`, which then becomes `set-aside-N`, a data folder like any other. A start finishes that first,
//! so no replica runs on a part of the files. An older release knows nothing of this, so the mark of the version stays behind too.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tess_disk::Disk;
use tess_replica::DiskVersion;

use crate::DataFolder;
use crate::folder::MARKER;

const DRAFT: &str = "set-aside.new";
const PREFIX: &str = "set-aside-";
/// Keeps the data folder from looking empty until the draft has its name, or `tess restore` could add files that would join it.
const UNDER_WAY: &str = "setting-aside";

/// The next start does the rest.
pub(crate) fn begin(data: &Path) -> Result<()> {
    let begin = || fs::create_dir(data.join(DRAFT)).and_then(|()| File::open(data)?.sync_all());
    begin().with_context(|| format!("cannot set the files of {} aside", data.display()))
}

/// `folder` is the one at `data`, and holds its lock.
pub(crate) fn finish(data: &Path, folder: &DataFolder) -> Result<()> {
    let draft = data.join(DRAFT);
    let finish = || {
        if draft.try_exists()? {
            fill(&draft, data, folder)?;
            name(&draft, data)?;
        }
        if data.join(UNDER_WAY).try_exists()? { folder.remove(UNDER_WAY) } else { Ok(()) }
    };
    finish().with_context(|| format!("cannot move the data folder's files into {}", draft.display()))?;
    list(data).for_each(|aside| warn_of(&aside));
    Ok(())
}

pub(crate) fn warn_of(aside: &Path) {
    tracing::error!(
        "{} was set aside, since nothing showed that the peers' chain has its blocks. It may be the last copy of saved calls. \
         See FolderSetAside in docs/operate/alerts.md",
        aside.display()
    );
}

/// Gives a complete `draft` the next free number.
pub(crate) fn name(draft: &Path, data: &Path) -> io::Result<()> {
    let mut places = (1..).map(|number| data.join(format!("{PREFIX}{number}")));
    fs::rename(draft, places.find(|place| !place.exists()).unwrap_or_default())?;
    File::open(data)?.sync_all()
}

fn fill(draft: &Path, data: &Path, folder: &DataFolder) -> io::Result<()> {
    folder.open(UNDER_WAY)?;
    for name in folder.list()?.iter().filter(|name| *name != UNDER_WAY) {
        if DiskVersion::is_mark_of_version(name) {
            File::create(draft.join(name))?;
        } else {
            fs::rename(data.join(name), draft.join(name))?;
        }
    }
    fs::copy(data.join(MARKER), draft.join(MARKER))?;
    [&draft.join(MARKER), draft, data].into_iter().try_for_each(|path| File::open(path)?.sync_all())
}

pub(crate) fn list(data: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(data).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(PREFIX)).map(|entry| entry.path())
}

#[cfg(test)]
mod tests {
    use tess_protocol::{NetworkId, NodeId, NodeIndex, SubnetId};

    use super::*;

    const NAMES: [&str; 4] = ["log-0", "protocol-16", "state-manifest-0", "state-segment-0"];

    fn open(data: &Path) -> DataFolder {
        DataFolder::open(data, NetworkId([7; 8]), NodeId { subnet: SubnetId(0), index: NodeIndex(3) })
            .unwrap()
    }

    /// Bug 3010. A folder in the way of each file in turn cuts the move there.
    #[test]
    fn a_move_that_is_cut_leaves_nothing_for_another_program_to_use_and_is_finished_whole() {
        let dir = tempfile::tempdir().unwrap();
        let (data, folder) = (dir.path(), open(dir.path()));
        for (earlier, cut_at) in NAMES.into_iter().chain([MARKER]).enumerate() {
            NAMES.iter().for_each(|name| fs::write(data.join(name), name).unwrap());
            finish(data, &folder).unwrap();
            assert_eq!(folder.list().unwrap(), NAMES);
            begin(data).unwrap();
            let obstacle = data.join(DRAFT).join(cut_at);
            fs::create_dir(&obstacle).unwrap();

            finish(data, &folder).unwrap_err();

            let left = folder.list().unwrap();
            assert!(left.contains(&"protocol-16".into()), "an older release would run on {left:?}");
            assert!(left.contains(&UNDER_WAY.into()), "a restore would add to {left:?}");
            fs::remove_dir(obstacle).unwrap();
            finish(data, &folder).unwrap();
            assert_eq!(folder.list().unwrap(), ["protocol-16"]);
            assert_eq!(list(data).count(), earlier + 1);
            assert!(list(data).all(|aside| open(&aside).list().unwrap() == NAMES));
        }
    }

    #[test]
    fn a_move_that_lacks_only_its_last_step_sets_nothing_more_aside() {
        let dir = tempfile::tempdir().unwrap();
        let folder = open(dir.path());
        folder.open(UNDER_WAY).unwrap();

        finish(dir.path(), &folder).unwrap();

        assert_eq!((folder.list().unwrap().len(), list(dir.path()).count()), (0, 0));
    }
}

//! Rule `epoch.left-behind`. Keeps a data folder as the release before has handed it over, until the replica says that it is needless.
//!
//! The files get second names in a folder `set-aside-N`, so that takes no room and next to no time.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use tess_disk::Disk;
use tess_protocol::PROTOCOL_VERSION;
use tess_replica::{DiskVersion, LEFT_BEHIND, LOST_NOTHING};

use crate::folder::MARKER;
use crate::{DataFolder, set_aside};

const DRAFT: &str = "left-behind.new";
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The file by which the folder that this release has kept is known.
fn label() -> String {
    format!("kept-by-{PROTOCOL_VERSION}")
}

fn find(data: &Path) -> Option<PathBuf> {
    set_aside::list(data).find(|folder| folder.join(label()).exists())
}

/// To be called before the replica opens `folder`, which is the one at `data`.
pub(crate) fn keep(data: &Path, folder: &DataFolder) -> io::Result<()> {
    if !DiskVersion::find(folder)?.is_handed_over_with_log() || find(data).is_some() {
        return Ok(());
    }
    let draft = data.join(DRAFT);
    _ = fs::remove_dir_all(&draft);
    fs::create_dir(&draft)?;
    let names = folder.list()?.into_iter().filter(|name| !DiskVersion::is_mark_of_handover(name));
    for name in names.chain([MARKER.into()]) {
        let (from, to) = (data.join(&name), draft.join(&name));
        // Of the state's files, only segments are never written over.
        let may_change = name.starts_with("state-") && !name.starts_with("state-segment-");
        if may_change || fs::hard_link(&from, &to).is_err() {
            fs::copy(&from, &to).and_then(|_| File::open(&to)?.sync_all())?;
        }
    }
    File::create(draft.join(label()))?;
    File::open(&draft)?.sync_all()?;
    set_aside::name(&draft, data)
}

/// To be called once the replica has opened the folder. Removing large files takes time, so it has a thread of its own.
pub(crate) fn discard_once_needless(data: &Path) {
    let data = data.to_owned();
    let has = |data: &Path, mark| data.join(mark).exists();
    if !has(&data, LEFT_BEHIND) && !has(&data, LOST_NOTHING) {
        return;
    }
    let discard = move || {
        while has(&data, LEFT_BEHIND) && !has(&data, LOST_NOTHING) {
            thread::sleep(LOOK_EVERY);
        }
        if !has(&data, LOST_NOTHING) {
            return find(&data).iter().for_each(|kept| set_aside::warn_of(kept));
        }
        // What is half removed must not pass for a data folder.
        let draft = data.join(DRAFT);
        let renamed = find(&data).map_or(Ok(()), |kept| fs::rename(kept, &draft));
        _ = fs::remove_dir_all(&draft);
        if let Err(error) = renamed.and_then(|()| fs::remove_file(data.join(LOST_NOTHING))) {
            tracing::warn!("cannot remove the files from before the upgrade: {error}");
        }
    };
    // Without a thread, the next start does it.
    _ = thread::Builder::new().name("discard".into()).spawn(discard);
}

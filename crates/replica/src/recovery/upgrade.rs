//! Keeps a release from replaying a log that another wrote, and lets it take over a disk that was stopped for it.
//!
//! A disk says what it is by the names of empty files, since a file's name is durable whole or not at all.
//! `protocol-N` names the version that wrote the log, or the restored state. `stop-at-T` promises that this node has executed no block after
//! the first that is dated `T` or later.
//! The headers of the log overrule `protocol-N`.
//! `handed-to-N` says that the release which wrote the log has given it up to version N (rule `epoch.release`).
//! `upgrading` says that a later release has begun to discard the log, so that a disk without one is not taken for a restore.
//!
//! If the checkpoint is of the stop's block, the node signed no later header. When n - f nodes have stopped so, nothing in
//! their logs above it was ever certified, and the next release may discard those blocks. By rule `final.stop` none of them is
//! final either, unless the log is of version 6 or older.

use std::io;
use std::time::Duration;

use tess_disk::{Disk, Log};
use tess_protocol::{Block, Height, PROTOCOL_VERSION, Time};

use crate::recovery::founding::{self, FROM_BACKUP, GONE, PERMITTED, RESTORED};

const VERSION_PREFIX: &str = "protocol-";
const STOP_PREFIX: &str = "stop-at-";
const HANDED_PREFIX: &str = "handed-to-";
const UPGRADING: &str = "upgrading";
/// The first version whose logs name their writer.
const NAMED_IN_LOG_SINCE: u64 = 14;
/// A block may be dated a little ahead of the clock, so a stop that is nearer than this may have been passed already.
const STOP_NOTICE: Duration = Duration::from_secs(10);

/// Why a release will not start on a disk. Its log and its checkpoint are unchanged.
#[derive(Debug, thiserror::Error)]
pub enum UpgradeError {
    #[error(
        "the data folder is of protocol version {0}, and this release runs the older version {ours}. \
         Its log and checkpoint are unchanged. Run the release that wrote it",
        ours = PROTOCOL_VERSION
    )]
    Downgrade(u64),
    #[error(
        "the data folder is of protocol version {0}, and this release runs version {ours}. The node did \
         not reach a `stop_at` or a handover, so its log would be replayed under other rules. Its log and checkpoint are unchanged. Run the release \
         that wrote it, and see docs/operate/upgrading.md",
        ours = PROTOCOL_VERSION
    )]
    NotStopped(u64),
    #[error("`stop_at` is past, or less than {STOP_NOTICE:?} away. Remove it, or name a later time")]
    StopTooSoon,
    #[error("cannot read or write the data folder's version: {0}")]
    Io(#[from] io::Error),
}

/// What a disk says of itself.
pub struct DiskVersion {
    /// Absent on a disk that no replica has run on, unless it was restored.
    version: Option<u64>,
    stop_at: Option<Time>,
    handed_to: Option<u64>,
    is_fresh_restore: bool,
    is_upgrading: bool,
}

impl DiskVersion {
    /// Only looks, and refuses no version.
    pub fn find(disk: &dyn Disk) -> io::Result<Self> {
        let names = disk.list()?;
        let number = |prefix| names.iter().filter_map(|name| number_after(prefix, name)).max();
        let (has, has_log) = (|mark| names.iter().any(|name| name == mark), Log::exists(disk)?);
        // The first version left no mark.
        let (version, handed_to) =
            (stated_version(disk, &names)?.or(has_log.then_some(1)), number(HANDED_PREFIX));
        // Up to version 13, a restore left a state alone. A node of that release adds its version as it hands the disk over.
        let is_bare_state = (version.is_none() || handed_to.is_some())
            && !has(UPGRADING)
            && names.iter().any(|name| tess_state::is_own_file(name));
        Ok(Self {
            version,
            stop_at: number(STOP_PREFIX).map(Time),
            handed_to,
            is_fresh_restore: !has_log && (has(RESTORED) || is_bare_state),
            is_upgrading: has(UPGRADING),
        })
    }

    pub fn version(&self) -> Option<u64> {
        self.version
    }

    pub fn stop_at(&self) -> Option<Time> {
        self.stop_at
    }

    pub fn handed_to(&self) -> Option<u64> {
        self.handed_to
    }

    /// Whether the disk was restored, and has no log yet. Any later release can take it over.
    pub fn is_fresh_restore(&self) -> bool {
        self.is_fresh_restore
    }

    /// Rule `start.restored`. To be called before a state of that version is put on a disk without a log. Older releases then refuse
    /// the disk, or switch to the staged one.
    pub fn mark_restored(disk: &dyn Disk, version: u16) -> io::Result<()> {
        disk.open(RESTORED)?;
        disk.open(FROM_BACKUP)?;
        // An earlier restore's state stays until this one is complete, so its mark is never lowered.
        let earlier = Self::find(disk)?.version;
        if earlier < Some(version.into()) {
            disk.open(&format!("{VERSION_PREFIX}{version}"))?;
            earlier.into_iter().try_for_each(|earlier| disk.remove(&format!("{VERSION_PREFIX}{earlier}")))?;
        }
        Ok(())
    }

    /// Whether [`Self::mark_restored`] writes such a file, or the operator may add it.
    pub fn is_mark_of_restore(name: &str) -> bool {
        [RESTORED, FROM_BACKUP].contains(&name) || name.starts_with(GONE) || Self::is_mark_of_version(name)
    }

    pub fn is_mark_of_version(name: &str) -> bool {
        number_after(VERSION_PREFIX, name).is_some()
    }

    pub fn is_mark_of_stop(name: &str) -> bool {
        number_after(STOP_PREFIX, name).is_some()
    }

    pub fn is_mark_of_handover(name: &str) -> bool {
        number_after(HANDED_PREFIX, name).is_some()
    }

    /// Whether an older release has given this one the disk, and this one has not begun to discard the log.
    pub fn is_handed_over_with_log(&self) -> bool {
        self.is_handed_to_us() && self.older().is_some() && !self.is_fresh_restore && !self.is_upgrading
    }

    /// Lets a release of that version discard the log. To be called only on an [`Effect::Switch`](crate::Effect::Switch).
    pub fn hand_to(disk: &dyn Disk, version: u16) -> io::Result<()> {
        disk.open(&handed_to(version)).map(drop)
    }

    /// To be called before anything else on the disk is read.
    pub(crate) fn read(disk: &dyn Disk) -> Result<Self, UpgradeError> {
        let found = Self::find(disk)?;
        match found.version {
            Some(version) if version > PROTOCOL_VERSION.into() => Err(UpgradeError::Downgrade(version)),
            _ if found.stop_at.is_none() && found.may_need_its_log() => {
                found.older().map_or(Ok(found), |it| Err(UpgradeError::NotStopped(it)))
            }
            _ => Ok(found),
        }
    }

    /// Whether this is a stop that the disk has not promised, on a log that this release wrote and will keep.
    pub(crate) fn is_new_stop(&self, stop_at: Option<Time>) -> bool {
        stop_at.is_some() && stop_at != self.stop_at && self.version == Some(PROTOCOL_VERSION.into())
    }

    /// Marks the disk as this release's, with the stop that is now configured. `checkpointed` is the
    /// checkpoint's block. The steps are in an order that a crash may cut anywhere.
    pub(crate) fn claim(
        self,
        disk: &dyn Disk,
        checkpointed: &Block,
        stop_at: Option<Time>,
        now: Time,
    ) -> Result<(), UpgradeError> {
        if let Some(older) = self.older()
            && self.may_need_its_log()
            && self.stop_at.is_none_or(|stop_at| checkpointed.time < stop_at)
        {
            return Err(UpgradeError::NotStopped(older));
        }
        let keeps_stop = stop_at == self.stop_at && self.older().is_none();
        if !keeps_stop && stop_at.is_some_and(|stop_at| stop_at < now.max(checkpointed.time) + STOP_NOTICE) {
            return Err(UpgradeError::StopTooSoon);
        }

        // Stray marks go while there is still a log to overrule them.
        for name in disk.list()? {
            if number_after(VERSION_PREFIX, &name).is_some_and(|stated| Some(stated) != self.version) {
                tracing::warn!(name, "removing a stray file from the data folder");
                disk.remove(&name)?;
            }
        }
        self.settle_marks(disk, checkpointed)?;
        if let Some(older) = self.older() {
            tracing::warn!(
                from = older,
                to = PROTOCOL_VERSION,
                "upgrading the data folder at its checkpoint"
            );
            disk.open(UPGRADING)?;
            Log::remove(disk)?;
            disk.remove(&format!("{VERSION_PREFIX}{older}"))?;
        }
        if let Some(Time(old)) = self.stop_at.filter(|_| !keeps_stop) {
            disk.remove(&format!("{STOP_PREFIX}{old}"))?;
        }
        disk.open(&format!("{VERSION_PREFIX}{PROTOCOL_VERSION}"))?;
        if self.is_handed_to_us() {
            disk.remove(&handed_to(PROTOCOL_VERSION))?;
        }
        if let Some(Time(new)) = stop_at {
            disk.open(&format!("{STOP_PREFIX}{new}"))?;
        }
        Ok(founding::remove(disk, &[UPGRADING])?)
    }

    /// Rule `start.restored`. Releases up to version 13 neither write its marks nor remove them, so what they did with the disk decides.
    fn settle_marks(&self, disk: &dyn Disk, checkpointed: &Block) -> io::Result<()> {
        let is_handed = self.is_handed_to_us();
        // An older release can have come by a state of this version only through a restore.
        if self.is_fresh_restore
            || is_handed && checkpointed.version == PROTOCOL_VERSION && checkpointed.height > Height::GENESIS
        {
            disk.open(RESTORED)?;
        } else if self.older().is_some() && (!is_handed || checkpointed.end.is_reached()) {
            // It has followed the chain to the last block of its version.
            founding::remove(disk, &[FROM_BACKUP, RESTORED, PERMITTED])?;
        }
        Ok(())
    }

    fn may_need_its_log(&self) -> bool {
        !self.is_handed_to_us() && !self.is_fresh_restore
    }

    fn is_handed_to_us(&self) -> bool {
        self.handed_to == Some(PROTOCOL_VERSION.into())
    }

    fn older(&self) -> Option<u64> {
        self.version.filter(|version| *version < PROTOCOL_VERSION.into())
    }
}

fn stated_version(disk: &dyn Disk, names: &[String]) -> io::Result<Option<u64>> {
    let marks = names.iter().filter_map(|name| number_after(VERSION_PREFIX, name));
    Ok(match Log::writer(disk)? {
        None => marks.max(),
        Some(0) => marks.filter(|version| *version < NAMED_IN_LOG_SINCE).max(),
        Some(writer) => Some(writer.into()),
    })
}

pub(crate) fn handed_to(version: u16) -> String {
    format!("{HANDED_PREFIX}{version}")
}

/// Only the very name that a release would write counts.
fn number_after(prefix: &str, name: &str) -> Option<u64> {
    let digits = name.strip_prefix(prefix)?;
    digits.parse().ok().filter(|number: &u64| number.to_string() == digits)
}

#[cfg(test)]
mod tests;

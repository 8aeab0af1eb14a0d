use crate::{KEY_BYTES_MAX, VALUE_BYTES_MAX, VersionNumber};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the state at version {0} is not held")]
    NotHeld(VersionNumber),
    #[error("the read needs nodes that are only on disk")]
    NotInMemory,
    #[error("version {version} cannot come after version {newest}")]
    OutOfOrder { version: VersionNumber, newest: VersionNumber },
    #[error(
        "a key of {key} bytes with a value of {value} was not stored: \
         the limits are {KEY_BYTES_MAX} and {VALUE_BYTES_MAX}"
    )]
    TooLarge { key: usize, value: usize },
    #[error("the state on disk is damaged ({0}); it must be fetched again from peers")]
    Damaged(String),
    #[error("the state's disk failed: {0}")]
    Disk(String),
    #[error("the state on disk has format {found}, and this program knows only format {known}")]
    UnknownFormat { found: u32, known: u32 },
    #[error("{0} is intact, but this release cannot decode it; run the release that wrote it")]
    Undecodable(String),
    #[error(
        "the state stays in its old format for now, because converting it needs {} MiB of the disk and {} MiB are free",
        .needed >> 20,
        .free >> 20
    )]
    NoRoomToConvert { needed: u64, free: u64 },
    #[error("this state has no disk to save to")]
    NoDisk,
    #[error("a checkpoint is under way already")]
    Checkpointing,
    #[error("the snapshot of version {0} has not all been fetched")]
    Incomplete(VersionNumber),
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Disk(error.to_string())
    }
}

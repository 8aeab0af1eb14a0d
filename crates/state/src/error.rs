use crate::{KEY_BYTES_MAX, VALUE_BYTES_MAX, Version};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the state at version {0} is not held")]
    NotHeld(Version),
    #[error("version {version} cannot be committed after version {newest}")]
    OutOfOrder { version: Version, newest: Version },
    #[error(
        "a key of {key} bytes with a value of {value} was not stored: \
         the limits are {KEY_BYTES_MAX} and {VALUE_BYTES_MAX}"
    )]
    TooLarge { key: usize, value: usize },
    #[error("the state on disk is damaged ({0}); it must be fetched again from peers")]
    Damaged(String),
}

//! The protocol version that this process runs.

pub const fn running_version() -> u16 {
    crate::PROTOCOL_VERSION
}

//! What a user's programs share: the folder with the keys, a connection to the network, cells' names, and values as JSON.
//!
//! Nothing here prints. What a user should hear in the course of a task goes to [`Session::remark`].

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod default_dir;
mod heights;
pub mod home;
pub mod names;
mod outages;
pub mod outcomes;
pub mod sealing;
pub mod secrets;
mod session;
pub mod text;
pub mod upgraded;
pub mod values;

use std::path::PathBuf;

pub use self::heights::SavedHeights;
pub use self::session::{NOT_ADMITTED, Session, on_each};

/// Who the user is, and how to reach the network.
#[derive(Clone)]
pub struct Settings {
    /// The folder with `network.json` and the keys. The default is the nearest `.tess`.
    pub dir: Option<PathBuf>,
    /// The file with the key to sign with. The default is in the folder.
    pub key: Option<PathBuf>,
    pub tenant: u16,
    /// For how many seconds to keep trying each request.
    pub timeout: u32,
    /// Whether to use the gateways even if the nodes can be reached.
    pub via_gateways: bool,
}

//! Orders, which k of n governors, or k of a tenant's n owners, sign on their own machines: drafting, signing and submitting them.
//! `docs/operate/governance.md` is the manual.
//!
//! A subnet that is down holds up no other. So a task that spans subnets reports each one's result to a callback as it comes, and
//! returns the errors of all.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod begin;
pub mod delegate;
pub mod differences;
pub mod directory;
mod draft;
pub mod epochs;
pub mod file;
mod new_subnet;
pub mod owners;
pub mod realign;
pub mod recovery;
mod sign;
mod submit;
pub mod words;

use anyhow::Result;
use tess_cluster::Folder;
use tess_crypto::SecretKey;
use tess_protocol::TenantId;
use tess_session::Settings;

pub use self::draft::draft;
pub use self::sign::sign;
pub use self::submit::{Submission, Taken, submit};

/// Unless `--key` names another, a governor signs with `operator.key` and a tenant's owner with `user.key`.
pub fn key_for(tenant: TenantId, settings: &Settings) -> Result<SecretKey> {
    if tenant == TenantId::OPERATOR && settings.key.is_none() {
        Folder::open(settings.dir()?)?.operator()
    } else {
        settings.existing_key()
    }
}

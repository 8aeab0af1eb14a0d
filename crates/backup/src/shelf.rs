//! A backup at rest.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use tess_node::DataFolder;
use tess_protocol::{Certificate, Network, NodeId, decode};
use tess_state::{SnapshotRequest, SnapshotResponse, State};

use crate::copy::{MEMORY_BUDGET_BYTES, Source};

pub(crate) struct Shelf {
    state: State,
    certificate: Certificate,
}

impl Shelf {
    /// Also returns the node that the folder is marked with.
    pub(crate) fn open(path: &Path, network: &Network) -> Result<(Self, NodeId)> {
        let (folder, owner) = DataFolder::borrow(path, network.id)?;
        let (state, saved) = State::open(Arc::new(folder), MEMORY_BUDGET_BYTES)?;
        // What cannot be read may be the newest backup, and may be readable at the next try.
        if let Some(unread) = state.unread_at_open().first() {
            anyhow::bail!("the backup is damaged, unless another try reads it: {unread}");
        }
        // A backup that was interrupted may leave a torn manifest beside the last whole one.
        let saved = saved.with_context(|| match state.damage_at_open().first() {
            Some(damage) => format!("the backup is damaged: {damage}"),
            None => format!("{} holds no finished backup", path.display()),
        })?;
        Ok((Self { state, certificate: decode(&saved.note)? }, owner))
    }
}

impl Source for Shelf {
    fn certificate(&mut self) -> Result<Certificate> {
        Ok(self.certificate)
    }

    fn serve(&mut self, request: SnapshotRequest) -> Result<SnapshotResponse> {
        let response = self.state.serve(&request);
        self.state.health().context("the backup is damaged")?;
        Ok(response)
    }

    fn passed_over(&self) -> Option<String> {
        self.state.damage_at_open().first().cloned()
    }
}

//! The heights that a session has verified are saved in the user's folder, so that no later run can show an older state.

use std::cell::RefCell;
use std::sync::Arc;

use anyhow::{Context, Result};
use tess_client::Verifier;
use tess_protocol::Height;

use crate::home::Home;

/// Saves a verifier's heights on request, and again when it is dropped, which is before an error is shown.
pub struct SavedHeights {
    verifier: Arc<Verifier>,
    home: Home,
    saved: RefCell<Vec<Height>>,
}

impl SavedHeights {
    pub(crate) fn new(verifier: Arc<Verifier>, home: Home) -> Self {
        Self { verifier, home, saved: RefCell::default() }
    }

    pub fn save(&self) -> Result<()> {
        let verified: Vec<_> =
            self.verifier.network().subnet_ids().map(|subnet| self.verifier.newest(subnet)).collect();
        if verified != *self.saved.borrow() {
            self.home.raise_seen(verified.clone()).context("cannot save the heights seen")?;
            self.saved.replace(verified);
        }
        self.home.note_directory(&self.verifier);
        Ok(())
    }
}

impl Drop for SavedHeights {
    fn drop(&mut self) {
        _ = self.save();
    }
}

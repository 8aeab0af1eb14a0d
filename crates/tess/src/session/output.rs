use std::fmt::Display;
use std::ops::Deref;
use std::rc::Rc;

use serde_json::Value;
use tess_session::SavedHeights;

use crate::output::{Exit, Output};

/// Saves every height that the run has verified before it shows a result, so that no later run can show an older state.
pub(crate) struct SessionOutput {
    pub(super) output: Output,
    pub(super) heights: Rc<SavedHeights>,
}

impl SessionOutput {
    /// A call may have run, and the user must hear of that whatever else fails. So a failure to save is only a warning.
    pub(crate) fn result(&self, mut json: Value, text: impl Display) {
        if let Err(error) = self.heights.save() {
            self.output.remark(format!("warning: {error:#}"));
            if let Some(fields) = json.as_object_mut() {
                fields.insert("warning".into(), format!("{error:#}").into());
            }
        }
        self.output.result(json, text);
    }

    /// Ends a command that has several parts. It shows every error, and exits as after the one that leaves most in doubt.
    pub(crate) fn errors(&self, errors: impl IntoIterator<Item = anyhow::Error>) -> Exit {
        _ = self.heights.save();
        let exits: Vec<_> = errors.into_iter().map(|error| self.output.error(&error)).collect();
        let by_doubt = [Exit::Unknown, Exit::Pending, Exit::Error, Exit::CertifiedNo];
        by_doubt.into_iter().find(|exit| exits.contains(exit)).unwrap_or(Exit::Done)
    }
}

impl Deref for SessionOutput {
    type Target = Output;

    fn deref(&self) -> &Output {
        &self.output
    }
}

//! What every command that talks to a network starts from.

mod output;
mod without;

use std::ops::Deref;

use anyhow::Result;

use self::output::SessionOutput;
pub(crate) use self::without::Without;
use crate::Globals;

/// A [`tess_session::Session`] whose results and remarks are printed.
pub(crate) struct Session {
    inner: tess_session::Session,
    pub(crate) output: SessionOutput,
}

impl Session {
    pub(crate) async fn open(globals: &Globals) -> Result<Self> {
        Ok(Self::new(tess_session::Session::open(globals).await?, globals))
    }

    /// For a command that signs nothing.
    pub(crate) async fn open_to_look(globals: &Globals) -> Result<Self> {
        Ok(Self::new(tess_session::Session::open_to_look(globals).await?, globals))
    }

    pub(crate) async fn open_to_query(globals: &Globals) -> Result<Self> {
        Ok(Self::new(tess_session::Session::open_to_query(globals).await?, globals))
    }

    fn new(inner: tess_session::Session, globals: &Globals) -> Self {
        let (output, heights) = (globals.output(), inner.heights.clone());
        Self {
            inner: inner.with_remarks_to(move |text| output.remark(text)),
            output: SessionOutput { output, heights },
        }
    }
}

impl Deref for Session {
    type Target = tess_session::Session;

    fn deref(&self) -> &Self::Target {
        &self.inner
    }
}

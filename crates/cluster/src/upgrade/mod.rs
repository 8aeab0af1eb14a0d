//! Prepares a local network that an older release left, however it was stopped, for a later protocol version.
//!
//! A block may run only under the rules that it was certified under, so only the older program can replay its logs. This takes the
//! steps of "Upgrading by hand" in docs/operate/upgrading.md: it runs that program up to a `stop_at`, and keeps copies to go back to. The new nodes
//! then take over their own folders, as on any other network. Nothing here executes a block, gives a node another's state or signs.

mod aside;
mod last_run;
mod programs;
mod survey;
mod unfinished;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tess_protocol::NodeId;

use self::aside::{copy_aside, move_aside};
use self::survey::Survey;
use crate::{Folder, limits};

/// How far ahead the stop is set, at each try. A node refuses a stop that is under 10 s away when it starts, as it may be on a
/// slow machine, or if the node first switches to the release that an order has activated.
const NOTICES: [Duration; 2] = [Duration::from_secs(13), Duration::from_secs(40)];

/// What [`Folder::prepare_for`] tells the user of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UpgradeStep {
    /// The older program is about to run, for about this long.
    RunsOlderProgram(Duration),
    /// A quorum has stopped without this node. It will fetch their state, and its folder has been moved here.
    SetAside(NodeId, PathBuf),
}

impl Folder {
    /// Returns once nodes of protocol `version` can take over the data folders. It may be killed at any point, and run again.
    pub fn prepare_for(&self, version: u16, mut tell: impl FnMut(UpgradeStep)) -> Result<()> {
        let turn = File::open(self.path())?;
        turn.lock()?;
        self.members().try_for_each(|node| limits::check_ports(self, node, false))?;
        unfinished::finish(self)?;
        let (mut notices, mut trouble) = (NOTICES.into_iter(), None);
        loop {
            let survey = Survey::take(self, version)?;
            let unready = survey.unready();
            if unready.is_empty() {
                survey.taken_over().try_for_each(|node| copy_aside(&self.data(node), version))?;
                for node in survey.left_behind() {
                    tell(UpgradeStep::SetAside(node, move_aside(&self.data(node), version)?));
                }
                return Ok(());
            }
            let path = self.path().display();
            survey.programs_needed().try_for_each(|older| self.check_program(older)).with_context(|| {
                let effect = if trouble.is_none() { "nothing in it has changed" } else { "nothing is lost" };
                format!("cannot upgrade {path} yet, and {effect}")
            })?;
            ensure!(
                !self.has_added_subnets() || survey.awaits_staged_release(),
                "{path} has an added subnet, which runs elsewhere and would be left behind. Run the older `tess up`, and \
                 upgrade by an order: see docs/operate/upgrading.md"
            );
            let Some(notice) = notices.next() else {
                bail!(
                    "cannot upgrade {path}, since the older release did not come to a stop. Nothing is lost. Check that its \
                     own `tess up` resumes the network, and try again. {}",
                    trouble.unwrap_or_default()
                );
            };
            if survey.awaits_staged_release() {
                self.keep_program()?;
            }
            tell(UpgradeStep::RunsOlderProgram(notice));
            trouble = Some(last_run::run_to_stop(self, &unready, version, notice)?);
        }
    }
}

fn rename_durably(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to).with_context(|| format!("cannot move {} to {}", from.display(), to.display()))?;
    Ok(File::open(to.with_file_name("."))?.sync_all()?)
}

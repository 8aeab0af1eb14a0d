//! **`epoch.release`.** When a replica gives way to a release of the next protocol version.
//!
//! A release runs one protocol version. Before a new version, a node writes a checkpoint, and only then makes
//! a last block. It switches to the staged release once its checkpoint is of the last block, since that
//! release discards the log. If it cannot reach that block, it switches once f + 1 peers have, and fetches a
//! snapshot from them (`epoch.left-behind`). Both releases take calls meanwhile, since each refusal lengthens a client's pause.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::{Height, NextEpoch, NodeIndex, PROTOCOL_VERSION, Time};

use super::Replica;
use crate::Preparations;
use crate::job::StateTask;
use crate::recovery::left_behind::LeftBehind;

/// A replica whose execution has had nothing to do for this long will not get the blocks or batches that it lacks.
const STUCK_AFTER: Duration = Duration::from_secs(2);

/// What decides the moment of the switch.
#[derive(Default)]
pub(super) struct Release {
    pub(super) prepared: Preparations,
    /// Of the peers that could not be linked to.
    pub(super) peer_versions: BTreeMap<NodeIndex, u16>,
    /// Around its switch a replica takes calls though it does not serve, since each refusal doubles a client's pause.
    pub(super) takes_calls_until: Time,
    /// When it last served. One that is behind must not judge calls by its old state.
    pub(super) served_at: Time,
    /// Rule `epoch.left-behind`.
    pub(super) left_behind: Option<LeftBehind>,
    /// Whether the last block of this version is known.
    has_ended: bool,
}

impl Replica {
    /// Calls will wait for the checkpoint of the last block, so before a new version the replica first writes what has changed up
    /// to the activation at this `height`.
    pub(super) fn checkpoint_before(&mut self, next: NextEpoch, height: Height) {
        if next.version > PROTOCOL_VERSION {
            self.out.state(StateTask::Checkpoint(height));
        }
    }

    /// The next release discards the log. So a replica waits for its checkpoint of the last block, unless it cannot reach that block
    /// and some honest peer has switched.
    pub(super) fn switch_release_if_due(&mut self, now: Time) {
        let change =
            self.directory.change_of(self.me.subnet).filter(|it| it.config.version > PROTOCOL_VERSION);
        let Some(change) = change.filter(|it| it.config.epoch == self.directory.subnet().epoch) else {
            return;
        };
        let (version, last) = (change.config.version, change.certificate.header.height);
        let is_staged = self.release.prepared.versions.contains(&version);
        if !std::mem::replace(&mut self.release.has_ended, true) {
            tracing::warn!(
                version,
                is_staged,
                "the subnet has moved to another protocol version. This node serves nobody until it has switched to a staged \
                 release of that version; see docs/operate/upgrading.md"
            );
            self.retention.need_checkpoint(last, &mut self.out);
            if is_staged {
                self.release.takes_calls_until = self.release.served_at + STUCK_AFTER;
            }
        }
        let switched = self.release.peer_versions.values().filter(|it| **it >= version).count();
        let is_left_behind = switched > self.certifier.faults()
            && self.store.executed_height() < last
            && self.flow.starved_for(now, &self.store) >= STUCK_AFTER;
        if is_staged && (self.retention.durable() >= last || is_left_behind) {
            self.out.switch(version, self.retention.durable() < last);
        }
    }

    pub(super) fn release_metrics(&self) -> impl Iterator<Item = (String, u64)> {
        let Preparations { versions, shares, memberships, cannot_keep_epochs } = &self.release.prepared;
        let staged =
            versions.iter().map(|version| (format!(r#"tess_release_staged{{version="{version}"}}"#), 1));
        let held = memberships.iter().map(|it| (format!(r#"tess_shares_held{{membership="{it}"}}"#), 1));
        let epochs = shares.iter().map(|epoch| (format!(r#"tess_shares_for{{epoch="{epoch}"}}"#), 1));
        staged.chain(held).chain(epochs).chain([
            ("tess_shares_epoch".into(), shares.last().map_or(0, |epoch| epoch.0.into())),
            ("tess_key_folder_unwritable".into(), (*cannot_keep_epochs).into()),
        ])
    }
}

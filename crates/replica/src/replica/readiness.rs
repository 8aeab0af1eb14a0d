//! **`epoch.ready`.** An epoch ends only once n - f seats are ready for the next.
//!
//! Any one governor can activate a change. If too few members then had its shares or its release, the subnet would stop. So a member
//! that has executed the activation, and has both, says so each second. A node neither makes a last block, nor is among the first f + 1
//! to vote for one, until it has lately heard that for n - f seats. A seat that changes hands counts, since its newcomer cannot be asked.
//! Meanwhile the subnet goes on in its epoch.
//!
//! A member that replays or trails may have yet to come upon a cancellation (`epoch.called-off`). So before each word it executes all
//! that was final when it found the shares.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_crypto::Hash;
use tess_execution::Summary;
use tess_protocol::{Height, NextEpoch, NodeIndex, NodeSet, PROTOCOL_VERSION, Subnet, Time};

use super::Replica;
use crate::PeerMessage;
use crate::key_store::KeyTask;

const SAY_EVERY: Duration = Duration::from_secs(1);
const BELIEVED_FOR: Duration = Duration::from_secs(5);
const WARN_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Readiness {
    activated: Option<Activated>,
    /// Each member's last word, this replica's too: the hash of the configuration that it is ready for, and when that came.
    words: BTreeMap<NodeIndex, (Hash, Time)>,
}

/// The epoch whose activation the replica has executed.
struct Activated {
    next: NextEpoch,
    subnet: Subnet,
    /// Of the first state in which the replica found it.
    height: Height,
    /// When to look for the shares again. It is never while the key store is looking.
    look_at: Time,
    /// Once the shares have been found, the height to execute before saying so.
    say_after: Option<Height>,
    warn_at: Time,
}

impl Replica {
    /// To be called with each state that the replica comes to.
    pub(super) fn follow_activation(&mut self, now: Time, Summary { epoch_rows, block, .. }: &Summary) {
        let activated = &mut self.readiness.activated;
        activated.take_if(|it| epoch_rows.called_off.iter().any(|config| config.epoch == it.next.epoch));
        if let Some(config) = &epoch_rows.next
            && activated.as_ref().is_none_or(|it| it.next != config.announcement())
        {
            let (next, subnet) = (config.announcement(), config.subnet(self.directory.subnet()));
            *activated = Some(Activated {
                next,
                subnet,
                height: block.height,
                look_at: now,
                say_after: None,
                warn_at: now + WARN_EVERY,
            });
        }
        if let Some(Activated { next, height, .. }) = *activated
            && epoch_rows.next.is_some()
        {
            self.checkpoint_before(next, height);
        }
    }

    /// To be called before consensus is polled. It needs no timer of its own, since a member is polled for each heartbeat.
    pub(super) fn review_readiness(&mut self, now: Time) {
        self.say_ready(now);
        let Readiness { activated, words } = &mut self.readiness;
        // A replay comes upon the activations of epochs that have begun.
        activated.take_if(|it| it.next.epoch <= self.consensus.epoch());
        let Some(Activated { next, subnet, height, look_at, warn_at, .. }) = activated else {
            return self.consensus.set_next_epoch(None, false);
        };
        let (present, next) = (self.consensus.signer().committee().subnet(), *next);
        let ready =
            words.iter().filter(|(_, (config, at))| *config == next.config && now.since(*at) < BELIEVED_FOR);
        let ready = NodeSet::from_iter(ready.map(|(member, _)| *member))
            .union(present.seats_replaced_by(&subnet.members));
        let is_agreed = ready.len() >= present.quorum();
        if !is_agreed && now >= *warn_at {
            *warn_at = now + WARN_EVERY;
            tracing::warn!(
                epoch = %next.epoch, version = next.version, unready = ?present.everyone().minus(ready),
                "a change has been activated, and waits until n - f members have its shares and have staged its release"
            );
        }
        let has_checkpoint = next.version <= PROTOCOL_VERSION || self.retention.durable() >= *height;
        self.consensus.set_next_epoch(is_agreed.then_some(next), has_checkpoint);
        if now >= *look_at {
            *look_at = Time::NEVER;
            let task = KeyTask::CheckShares(next, Box::new(subnet.clone()));
            self.work_on_keys(task);
        }
    }

    /// Takes the key store's answer.
    pub(super) fn on_shares_checked(&mut self, now: Time, next: NextEpoch, has_shares: bool) {
        let Some(activated) = self.readiness.activated.as_mut().filter(|it| it.next == next) else { return };
        activated.look_at = now + SAY_EVERY;
        let prepared = &self.release.prepared;
        let has_release = next.version <= PROTOCOL_VERSION || prepared.versions.contains(&next.version);
        let is_ready = has_shares && has_release && !prepared.cannot_keep_epochs;
        // The height stays until it is reached, or a member that always trails would never speak.
        activated.say_after = is_ready.then(|| activated.say_after.unwrap_or(self.consensus.finalized()));
    }

    fn say_ready(&mut self, now: Time) {
        let executed = self.store.executed_height();
        if let Some(Activated { next, say_after, .. }) = &mut self.readiness.activated
            && next.epoch > self.consensus.epoch()
            && say_after.take_if(|height| *height <= executed).is_some()
        {
            let config = next.config;
            self.on_ready(now, self.me.index, config);
            self.out.broadcast(PeerMessage::Ready(config));
        }
    }

    pub(super) fn on_ready(&mut self, now: Time, from: NodeIndex, config: Hash) {
        self.readiness.words.insert(from, (config, now));
    }
}

//! **`epoch.checked`.** When a replica believes another's proof that its own subnet has a later epoch.
//!
//! A subnet may have been restored from before a handover, and have gone on in the old epoch. The lost chain's
//! proof is then still genuine, and anyone may hold it. A node that entered that epoch could never come back.
//!
//! So a node refuses a proof whose last block does not fit its own final blocks, whoever shows it. It takes one
//! at once if it holds that block, if over f members show the same, or if it has no seat to lose.
//!
//! Any other proof may be all that a node has, since it may know none of the present members. It takes that one
//! once it has neither served nor finalized anything for 3 s, which is time enough to hear from a chain that
//! goes on. There are three exceptions. A node that is joining needs its shares for that epoch. A node of a
//! restored chain waits for the handover's date, since its clocks may have been set back. And one that has just
//! been restored first hears each member that keeps its place in that epoch, since that may hold another chain.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tess_failpoints::probe;
use tess_protocol::api::Phase;
use tess_protocol::epoch::EpochChange;
use tess_protocol::{Epoch, Height, NodeId, NodeIndex, Time};

use super::Replica;
use crate::key_store::KeyTask;
use crate::recovery::founding::Joining;

const QUIET_FOR: Duration = Duration::from_secs(3);

/// The genuine proofs that the replica has neither taken nor refused.
#[derive(Default)]
pub(super) struct ShownEpochs {
    /// Each member's last. The highest from anyone else is under the replica's own index.
    proofs: BTreeMap<NodeIndex, Arc<EpochChange>>,
    /// The newest final height, and since when the replica has waited there.
    quiet: Option<(Height, Time)>,
    /// Whether the key store has shares for these epochs, or `None` until it has said.
    has_shares: BTreeMap<Epoch, Option<bool>>,
    /// The epochs whose refusal has been logged.
    refused: BTreeSet<Epoch>,
}

impl ShownEpochs {
    /// The proof that the replica will take if nothing else happens.
    pub(super) fn best(&self) -> Option<&Arc<EpochChange>> {
        self.proofs.values().filter(|it| !self.lacks_shares(it)).max_by_key(|it| it.config.epoch)
    }

    fn lacks_shares(&self, change: &EpochChange) -> bool {
        self.has_shares.get(&change.config.epoch) == Some(&Some(false))
    }

    pub(super) fn found_shares(&mut self, epoch: Epoch, are_found: Option<bool>) {
        let Some(are_found) = are_found else {
            // The key store is asked again after another wait.
            self.has_shares.remove(&epoch);
            self.quiet = None;
            return;
        };
        self.has_shares.insert(epoch, Some(are_found));
        if !are_found {
            tracing::error!(
                %epoch,
                "the subnet has entered an epoch for which this node has no shares. Put back the safe copies from that resharing, \
                 and restart it. See \"If the backup is older than a resharing or an upgrade\" in docs/operate/backups.md"
            );
        }
    }
}

impl Replica {
    /// Takes a proof for this replica's own subnet, which is news.
    pub(super) fn on_own_epoch_shown(&mut self, from: NodeId, change: Arc<EpochChange>) {
        let (epoch, fits) = (change.config.epoch, self.fits_own_chain(&change));
        let shown = &mut self.shown_epochs;
        let is_checked = shown.proofs.values().any(|it| *it == change);
        if !fits && shown.refused.contains(&epoch)
            || !is_checked && !change.is_genuine(self.directory.network())
        {
            return;
        }
        let seat = if from.subnet == self.me.subnet { from.index } else { self.me.index };
        let is_outranked = |kept: &Arc<EpochChange>| kept.config.epoch > epoch && !shown.lacks_shares(kept);
        if !fits {
            self.refuse(&change);
        } else if seat != self.me.index || !shown.proofs.get(&seat).is_some_and(is_outranked) {
            shown.proofs.insert(seat, change.clone());
        }
        if fits && self.is_confirmed(&change) {
            probe!("epochs: a peer shows the end of a node's epoch");
            self.learn(change);
        }
    }

    /// It needs no timer of its own, since a member is polled for each heartbeat.
    pub(super) fn review_shown_epochs(&mut self, now: Time) {
        for (seat, change) in std::mem::take(&mut self.shown_epochs.proofs) {
            if !self.fits_own_chain(&change) {
                self.refuse(&change);
            } else if self.directory.lacks(self.me.subnet, change.config.epoch) {
                self.shown_epochs.proofs.insert(seat, change);
            }
        }
        let Some(change) = self.shown_epochs.best().cloned() else {
            self.shown_epochs.quiet = None;
            return;
        };
        if self.is_confirmed(&change)
            || self.has_waited_for(now, &change) && self.may_take_unconfirmed(&change)
        {
            self.shown_epochs.quiet = None;
            self.learn(change);
        }
    }

    pub(super) fn fits_own_chain(&self, change: &EpochChange) -> bool {
        let own = [self.store.block(change.certificate.header.height), self.store.newest_block()];
        own.into_iter().flatten().all(|block| change.fits(block))
    }

    fn refuse(&mut self, change: &EpochChange) {
        probe!("epochs: the proof of a lost chain's epoch is refused");
        if self.shown_epochs.refused.insert(change.config.epoch) {
            tracing::warn!(
                epoch = %change.config.epoch, after = %change.certificate.header.height,
                "someone has shown the proof of an epoch that began on another chain of this subnet. This node keeps its own chain. \
                 See \"If the backup is older than a resharing or an upgrade\" in docs/operate/backups.md"
            );
        }
    }

    fn is_confirmed(&self, change: &Arc<EpochChange>) -> bool {
        let last = change.certificate.header;
        let notarized = self.consensus.unfinalized().into_iter().filter(|block| block.height == last.height);
        let members =
            self.shown_epochs.proofs.iter().filter(|(seat, it)| **seat != self.me.index && *it == change);
        notarized.chain(self.store.block(last.height)).any(|block| block.hash() == last.block)
            || members.count() > self.certifier.faults()
            || change.config.epoch == self.directory.subnet().epoch
            || !self.has_seat()
    }

    fn has_waited_for(&mut self, now: Time, change: &EpochChange) -> bool {
        let finalized = self.consensus.finalized();
        let quiet = self
            .shown_epochs
            .quiet
            .filter(|(height, _)| *height == finalized && self.phase != Phase::Serving);
        let (_, since) = *self.shown_epochs.quiet.insert(quiet.unwrap_or((finalized, now)));
        let is_early = self.consensus.first_height() > Some(Height::GENESIS)
            && change.certificate.header.time > self.consensus.time(now);
        now.since(since) >= QUIET_FOR && !is_early
    }

    /// Whether a member that this replica has yet to catch up with is the same in that epoch, and has not shown that it has left this one.
    fn awaits_a_stayer(&self, change: &EpochChange) -> bool {
        let present = self.directory.subnet();
        let next = change.config.subnet(present);
        self.awaited_members().iter().any(|seat| {
            let index = usize::from(seat.0);
            present.members.get(index) == next.members.get(index)
                && !self.shown_epochs.proofs.contains_key(&seat)
        })
    }

    fn may_take_unconfirmed(&mut self, change: &EpochChange) -> bool {
        if self.joining.is_none() {
            return true;
        }
        let epoch = change.config.epoch;
        if let Entry::Vacant(unasked) = self.shown_epochs.has_shares.entry(epoch) {
            unasked.insert(None);
            self.work_on_keys(KeyTask::FindShares(Box::new(change.config.subnet(self.directory.subnet()))));
        }
        self.shown_epochs.has_shares[&epoch] == Some(true)
            && !(self.joining == Some(Joining::Restored) && self.awaits_a_stayer(change))
    }
}

//! How a replica learns that a subnet has changed its epoch, and how it enters the next epoch of its own. See
//! docs/design/epochs.md.
//!
//! **`epoch.entered`.** A node syncs an epoch change outside the data folder, and tries again each second if
//! that fails. Then it starts a new signer on the first block, under `start.ask-marks`, `start.no-finalize`
//! and `start.repaired`. It never signs for an earlier epoch again, whatever the data folder holds. If it was
//! serving, it goes on meanwhile.
//!
//! A node may pass over whole epochs, and fetch their blocks or a snapshot first (`epoch.linked`). It starts in
//! the epoch of its checkpoint, if that is later. Without a seat, it takes no part except to show the change.
//!
//! **`epoch.leavers`.** A node that has lost its seat answers every waiting call with `Unavailable`. It still
//! proves the epoch's row at exactly its last height, so that clients can find the newcomers.
//!
//! **`epoch.erased`.** Once a node is repaired in an epoch, or knows that it has no seat in it, it erases the
//! shares of earlier ones.
//!
//! **`epoch.spread`.** A node sends its peers each change that is news to it, and sends a change of its own
//! subnet to its share of every other. It tells a peer that is behind, or that asks in an earlier epoch, which
//! epochs it can prove. It asks whoever names a later epoch to prove it. After its first epoch, it names its
//! own to those nodes every 5 s, since their subnet may know none of the members' addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tess_consensus::{Message, SyncRequest};
use tess_crypto::PublicKey;
use tess_execution::Summary;
use tess_failpoints::probe;
use tess_protocol::api::Phase;
use tess_protocol::epoch::{EpochChange, Membership};
use tess_protocol::{
    Block, Certificate, CertifiedSlice, Epoch, Height, Identity, NodeId, NodeIndex, PROTOCOL_VERSION,
    SubnetId, Time,
};
use tess_signer::{Finalized, Signer};
use tess_streams::Endorser;

use super::Replica;
use crate::job::Task;
use crate::key_store::{KeptChange, KeyTask};
use crate::{KeyStore, PeerMessage, Timing};

/// Rule `epoch.spread`. A subnet that has missed a change may know none of the present members' addresses, and so cannot ask.
const REMIND_EVERY: Duration = Duration::from_secs(5);
/// Rule `epoch.entered`. How long after a failure the key store is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// How far a replica is on its way from one epoch into the next.
pub(super) struct Handover {
    key_store: Option<Arc<dyn KeyStore>>,
    timing: Timing,
    /// An epoch that does not list this key has no seat for the node.
    voting: PublicKey,
    /// Whether the replica has the secrets and the release for its epoch. Otherwise it takes no part in consensus.
    is_member: bool,
    /// Rule `epoch.leavers`. Whether it has lost its seat while it ran, and so will never answer the calls that it has taken.
    has_left: bool,
    /// To be entered at the next poll.
    pub(super) kept: Option<Box<KeptChange>>,
    /// When to try the key store again, if it has failed since an epoch was last entered. It is never while a try is under way.
    retry_at: Option<Time>,
    /// Each peer's last question for a later epoch. The answers to this replica's own bring all else that it has dropped.
    early_asks: BTreeMap<NodeIndex, (Epoch, SyncRequest)>,
    /// Rule `epoch.entered`. It had recovered in the epoch before, and has yet to be repaired in this one.
    pub(super) goes_on_serving: bool,
    /// The newest epoch for which older shares have been erased since the start.
    erased_before: Epoch,
    pub(super) keeps_old_shares: bool,
    /// When the other subnets were last told this one's epoch.
    reminded_at: Option<Time>,
    /// The subnets that the key store has been told to replace.
    replaced_subnets: BTreeSet<SubnetId>,
}

impl Handover {
    pub(super) fn new(
        key_store: Option<Arc<dyn KeyStore>>,
        timing: Timing,
        voting: PublicKey,
        is_member: bool,
    ) -> Self {
        Self {
            key_store,
            timing,
            voting,
            is_member,
            has_left: false,
            kept: None,
            retry_at: None,
            early_asks: BTreeMap::new(),
            goes_on_serving: false,
            erased_before: Epoch::FIRST,
            keeps_old_shares: false,
            reminded_at: None,
            replaced_subnets: BTreeSet::new(),
        }
    }

    /// To the rest of the replica, a key store that fails is only one that is slow.
    pub(super) fn not_kept(&mut self, now: Time, error: &io::Error) {
        if self.retry_at.replace(now + RETRY_AFTER).is_none() {
            tracing::error!(
                "cannot enter the subnet's new epoch: {error}. Repair the key folder, and the node will go on by itself"
            );
        }
    }
}

impl Replica {
    pub(super) fn is_member(&self) -> bool {
        self.handover.is_member && self.consensus.is_in_epoch()
    }

    /// Whether this node has the secrets for the epoch that it has taken up, even if a snapshot has carried it past that.
    pub(super) fn has_seat(&self) -> bool {
        self.handover.is_member
    }

    /// Rule `epoch.spread`. Takes the three messages about epochs, from a node of any subnet.
    pub(super) fn on_epoch_message(&mut self, from: NodeId, message: PeerMessage) {
        match message {
            PeerMessage::Epochs(epochs) => {
                let listed = epochs.into_iter().take(self.directory.network().subnets.len());
                for (subnet, epoch) in listed {
                    self.fetch_change(from, subnet, epoch);
                    if subnet == self.me.subnet {
                        self.on_own_epoch_named(from, epoch, None);
                    }
                }
            }
            PeerMessage::FetchEpochChange(subnet) => {
                let answer = match self.directory.change_of(subnet) {
                    Some(change) => PeerMessage::EpochChange(change.clone()),
                    // Rule `start.other-subnets`.
                    None => PeerMessage::Epochs(vec![(subnet, Epoch::FIRST)]),
                };
                self.out.tell_node(from, answer);
            }
            PeerMessage::EpochChange(change) => {
                let is_news = self.directory.lacks(change.subnet(), change.config.epoch);
                if change.subnet() == self.me.subnet {
                    self.on_own_epoch_named(from, change.config.epoch, Some(&change));
                    if is_news {
                        self.on_own_epoch_shown(from, change);
                    }
                } else if is_news && change.is_genuine(self.directory.network()) {
                    self.learn(change)
                }
            }
            _ => {}
        }
    }

    /// For a peer that may have missed a change.
    pub(super) fn show_epochs(&mut self, peer: NodeIndex) {
        let epochs = self.directory.proven_epochs();
        if !epochs.is_empty() && peer != self.me.index {
            self.out.tell(peer, PeerMessage::Epochs(epochs));
        }
    }

    /// Whoever sends a slice of a later epoch can prove that epoch.
    pub(super) fn fetch_changes_for(&mut self, from: NodeId, slices: &[CertifiedSlice]) {
        let mut named = slices.iter().map(|slice| (slice.endorsement.header.subnet, slice.endorsement.epoch));
        if let Some((subnet, epoch)) = named.find(|(subnet, epoch)| self.directory.lacks(*subnet, *epoch)) {
            self.fetch_change(from, subnet, epoch);
        }
    }

    fn fetch_change(&mut self, from: NodeId, subnet: SubnetId, epoch: Epoch) {
        if self.directory.lacks(subnet, epoch) {
            self.out.tell_node(from, PeerMessage::FetchEpochChange(subnet));
        }
    }

    /// A peer that is stuck in another epoch asks at least once a second (`sync.stalled`), so only its questions need an answer.
    pub(super) fn on_other_epoch(&mut self, from: NodeIndex, message: &PeerMessage) {
        let PeerMessage::Consensus(epoch, Message::SyncRequest(ask)) = *message else { return };
        if epoch < self.directory.subnet().epoch {
            return self.show_epochs(from);
        }
        self.handover.early_asks.insert(from, (epoch, ask));
        self.fetch_change(NodeId { index: from, ..self.me }, self.me.subnet, epoch);
    }

    /// To be called with each state that the replica comes to.
    pub(super) fn follow_directory(&mut self, summary: &Summary) {
        let first = self.directory.network().founding_subnets() as u16;
        for (subnet, membership) in (first..).map(SubnetId).zip(&summary.epoch_rows.added) {
            match self.directory.network().subnet(subnet) {
                None => self.add_subnet(membership),
                Some(known)
                    if known.certifying.key == membership.certifying.key || subnet == self.me.subnet => {}
                Some(_) => self.replace_subnet(subnet, membership),
            }
        }
        self.stranded.skipped_to = summary.epoch_rows.skipped_to;
        for config in summary.epoch_rows.next.iter().chain(&summary.epoch_rows.called_off) {
            Arc::make_mut(&mut self.directory).note(config);
        }
    }

    /// To be called with each certificate of a state that the replica holds.
    pub(super) fn end_epoch_if_last(&mut self, certificate: Certificate) {
        let block = self.store.block(certificate.header.height);
        if let Some(change) = block.and_then(|block| self.directory.change_by(block, certificate)) {
            self.learn(Arc::new(change));
        }
    }

    /// After a subnet has been restored from a backup, no node may have the proof of its epoch. A start takes the epoch from the
    /// checkpoint instead, so this is to be called with the height of each.
    pub(super) fn restart_if_past_epoch(&mut self, checkpointed: Height) {
        let Some(&Block { epoch, .. }) = self.store.block(checkpointed) else { return };
        if epoch > self.directory.subnet().epoch && self.directory.lacks(self.me.subnet, epoch) {
            tracing::warn!(%epoch, "the state is of a later epoch, which no peer has proven; starting again in that one");
            self.out.restart();
        }
    }

    pub(super) fn learn(&mut self, change: Arc<EpochChange>) {
        let subnet = change.subnet();
        tracing::info!(%subnet, epoch = %change.config.epoch, after = %change.certificate.header.height, "a subnet has a new epoch");
        Arc::make_mut(&mut self.directory).record(change.clone());
        self.out.broadcast(PeerMessage::EpochChange(change.clone()));
        if subnet != self.me.subnet {
            self.take_up(&change);
            return self.work_on_keys(KeyTask::Keep(change));
        }
        self.stream_sender.change_epoch(change.config.epoch);
        self.directory
            .network()
            .subnet_ids()
            .filter(|other| *other != subnet)
            .for_each(|other| self.show_own_epoch(other));
        self.keep_own_change(change);
    }

    fn keep_own_change(&mut self, change: Arc<EpochChange>) {
        let next = Box::new(change.config.subnet(self.directory.subnet()));
        self.work_on_keys(KeyTask::Enter(change, next));
    }

    fn show_own_epoch(&mut self, subnet: SubnetId) {
        if let Some(change) = self.directory.change_of(self.me.subnet) {
            self.tell_subnet(subnet, PeerMessage::EpochChange(change.clone()));
        }
    }

    fn tell_subnet(&mut self, subnet: SubnetId, message: PeerMessage) {
        if let Some(other) = self.directory.network().subnet(subnet).filter(|_| subnet != self.me.subnet) {
            for index in
                counterparts(self.me.index, self.directory.subnet().members.len(), other.members.len())
            {
                self.out.tell_node(NodeId { subnet, index }, message.clone());
            }
        }
    }

    /// It needs no timer of its own, since a member is polled for each heartbeat.
    fn remind_subnets(&mut self, now: Time) {
        let Some(change) = self.directory.change_of(self.me.subnet) else { return };
        if self.is_member() && self.handover.reminded_at.is_none_or(|at| now.since(at) >= REMIND_EVERY) {
            self.handover.reminded_at = Some(now);
            let own = (self.me.subnet, change.config.epoch);
            for other in self.directory.network().subnet_ids() {
                self.tell_subnet(other, PeerMessage::Epochs(vec![own]));
            }
        }
    }

    /// Rule `subnet.added`. The new subnet may know this one only as it was founded.
    fn add_subnet(&mut self, membership: &Membership) {
        let subnet = SubnetId(self.directory.network().subnets.len() as u16);
        tracing::info!(%subnet, "a subnet has been added");
        Arc::make_mut(&mut self.directory).add_subnet(subnet, membership.clone());
        self.stream_receiver.change_epoch(self.directory.network().clone(), subnet);
        self.out.show_directory(&self.directory);
        self.show_own_epoch(subnet);
        self.work_on_keys(KeyTask::KeepSubnet(subnet, Box::new(membership.clone())));
    }

    /// Rule `subnet.added`. The key folder outlasts a restore, so it may have a subnet whose number the governors have since given to
    /// another. The state decides. All that the replica knows of the former must go, so it then starts again.
    fn replace_subnet(&mut self, subnet: SubnetId, membership: &Membership) {
        if self.handover.replaced_subnets.insert(subnet) {
            tracing::warn!(%subnet, "another subnet has been added under the number of a lost one; starting again with its keys");
            self.work_on_keys(KeyTask::ReplaceSubnet(subnet, Box::new(membership.clone())));
        }
    }

    /// From now on, only the new epoch's keys are believed. Returns whether they are news.
    fn take_up(&mut self, change: &EpochChange) -> bool {
        let is_later = Arc::make_mut(&mut self.directory).advance(change.subnet(), &change.config);
        self.stream_receiver.change_epoch(self.directory.network().clone(), change.subnet());
        self.batches.pool.drop_waiting(|batch| !self.stream_receiver.has_current_keys(batch));
        self.out.show_directory(&self.directory);
        is_later
    }

    pub(super) fn work_on_keys(&mut self, task: KeyTask) {
        match self.handover.key_store.clone() {
            Some(store) => self.out.work(Task::Keys(store, task)),
            None => self.out.halt("it has no key store, and so cannot follow a change of epoch".into()),
        }
    }

    /// To be called just after consensus has been polled, so that it has no outputs to lose.
    pub(super) fn run_handover(&mut self, now: Time) {
        if let Some(kept) = self.handover.kept.take().filter(|kept| self.take_up(&kept.change)) {
            self.handover.retry_at.take_if(|at| *at == Time::NEVER);
            self.enter(now, *kept);
            self.run_consensus(now);
        }
        if self.handover.retry_at.is_some_and(|at| now >= at) {
            // A later change may have come meanwhile, and must not be written over.
            let newest = self.directory.change_of(self.me.subnet).cloned();
            let unentered = newest.filter(|it| it.config.epoch > self.directory.subnet().epoch);
            self.handover.retry_at = unentered.is_some().then_some(Time::NEVER);
            unentered.into_iter().for_each(|change| self.keep_own_change(change));
        }
        self.remind_subnets(now);
        if self.handover.has_left {
            self.pending.give_up_all(now, &mut self.out);
        }
        let epoch = self.consensus.epoch();
        let is_repaired = self.is_member() && self.unlinked.is_none() && self.consensus.is_repaired();
        if self.handover.erased_before < epoch && is_repaired {
            self.handover.goes_on_serving = false;
            self.erase_shares_before(epoch);
        }
        let subnet = self.directory.subnet();
        if self.handover.erased_before < subnet.epoch
            && subnet.members.iter().all(|it| it.voting != self.handover.voting)
        {
            self.erase_shares_before(subnet.epoch);
        }
    }

    /// Rule `epoch.erased`.
    fn erase_shares_before(&mut self, epoch: Epoch) {
        (self.handover.erased_before, self.handover.keeps_old_shares) = (epoch, false);
        self.work_on_keys(KeyTask::EraseBefore(Box::new(self.directory.subnet().clone())));
    }

    /// Rule `epoch.entered`.
    fn enter(&mut self, now: Time, KeptChange { change, identity }: KeptChange) {
        let (certificate, last) = (change.certificate, change.last_block());
        let committee = self.consensus.signer().committee();
        let first = last.as_ref().and_then(|last| committee.check_handover(last, &certificate));
        let is_next = last.as_ref().is_some_and(|last| last.epoch == self.consensus.epoch());
        self.handover.goes_on_serving = is_next && self.has_recovered();
        self.handover.is_member = false;
        self.stranded.newest_final = self.consensus.newest_final().or(self.stranded.newest_final.take());
        let asks_peers =
            self.phase != Phase::Serving && identity.is_some() && change.config.version <= PROTOCOL_VERSION;
        last.into_iter().for_each(|last| self.finalize_last(now, last, certificate, asks_peers));
        match identity.zip(first) {
            _ if change.config.version > PROTOCOL_VERSION => {}
            Some((identity, first)) => self.join(now, identity, first),
            None => log_no_seat(change.config.epoch),
        }
        self.handover.has_left = !self.handover.is_member && change.config.version <= PROTOCOL_VERSION;
        self.certifier.offer(certificate);
    }

    /// The certificate may have come before consensus had finalized the block, or long before.
    fn finalize_last(&mut self, now: Time, last: Block, certificate: Certificate, asks_peers: bool) {
        let (height, own) = (last.height, self.store.newest_block().cloned().unwrap_or_default());
        if height <= self.store.executed_height() {
            return self.log_handover(own, last, certificate, asks_peers);
        }
        self.store.finalized(last.clone());
        self.log_handover(own, last, certificate, asks_peers);
        self.retention.expect(certificate);
        self.lacks_state_of = self.lacks_state_of.map(|lacked| lacked.max(height));
        let (unseen, log_from) = (self.consensus.finalized().next(), self.store.unbroken_from());
        if log_from > unseen {
            probe!("epochs: a node enters an epoch across a gap in its log");
            self.retention.need_checkpoint(log_from, &mut self.out);
        }
        for block in self.store.blocks_from(unseen) {
            self.flow.finalized(now, block);
            self.batches.pool.finalized(now, block);
        }
    }

    fn join(&mut self, now: Time, identity: Identity, first: (Block, Finalized)) {
        let subnet = self.directory.subnet();
        probe!("epochs: a node enters the next epoch");
        if let Err(error) = self.certifier.change_epoch(subnet) {
            return self.out.halt(format!("epoch {} has a bad threshold key: {error}", subnet.epoch));
        }
        self.handover.is_member = true;
        self.endorser = Endorser::new(self.network, subnet, self.me.index);
        self.batches.change_epoch(subnet);
        self.draws.change_epoch(now);
        self.catch_up.forget_offers_of(
            self.consensus.signer().committee().subnet().seats_replaced_by(&subnet.members),
        );
        if first.0.height > self.store.executed_height() {
            self.store.finalized(first.0.clone());
        }

        let mut signer = Signer::new(self.directory.network().clone(), &identity, None, now);
        signer.set_has_unread(!self.consensus.signer().may_report());
        self.consensus.hand_over(now, signer, identity.beacon, self.handover.timing, first);
        for (peer, (epoch, ask)) in std::mem::take(&mut self.handover.early_asks) {
            if epoch == subnet.epoch {
                self.consensus.handle(now, peer, Message::SyncRequest(ask));
            }
        }
    }
}

/// Rule `epoch.spread`. The nodes that a member of a subnet of `own` nodes tells in one of `other` nodes. Each of those has a teller.
fn counterparts(me: NodeIndex, own: usize, other: usize) -> impl Iterator<Item = NodeIndex> {
    (usize::from(me.0) % other..other).step_by(own).map(|index| NodeIndex(index as u8))
}

pub(super) fn log_no_seat(epoch: Epoch) {
    tracing::warn!(
        %epoch,
        "this node has no seat in its subnet's epoch, or no shares for it, and serves nobody. See NodeHasNoSeat in docs/operate/alerts.md"
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 4203.
    #[test]
    fn a_running_node_is_told_whichever_f_tellers_and_f_nodes_are_down() {
        for (own, other) in [1, 4, 7, 13].into_iter().flat_map(|own| [1, 4, 7, 13].map(|other| (own, other)))
        {
            let faults = |nodes: usize| (nodes - 1) / 3;
            for down in (0..1u32 << own).filter(|down| down.count_ones() as usize == faults(own)) {
                let tellers = (0..own as u8).filter(|me| down >> me & 1 == 0);
                let told =
                    BTreeSet::from_iter(tellers.flat_map(|me| counterparts(NodeIndex(me), own, other)));
                assert!(told.len() > faults(other), "{own} nodes tell only {told:?} of {other}");
            }
        }
    }
}

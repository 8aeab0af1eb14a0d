//! Whom a replica that began on a backup or with a permit waits for, unless it catches up with over f peers that hold the chain.
//!
//! **`start.other-subnets`.** Another subnet that knows a later epoch of this one would never hear a chain that
//! went on in the old epoch. So once a restored node has caught up with the members, it asks the other subnets
//! for its own subnet's epoch. It goes on when n - f nodes of each have named none that is later. If one proves
//! a later epoch, the node enters that (`epoch.checked`), and the subnet skips to it (`epoch.skipped`).
//!
//! A proof that the node's own final blocks contradict counts as no later epoch, since no wait could lead into it.
//! A member that it waits for may have left in a later epoch, so it also asks every 10 s meanwhile. Those answers end no wait.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::epoch::EpochChange;
use tess_protocol::{Epoch, NodeId, NodeSet, SubnetId, Time};

use super::Replica;
use crate::PeerMessage;
use crate::recovery::founding::{Gone, Joining};

/// The question costs a node of another subnet under half of what it allows this one in that time.
const ASK_EVERY: Duration = Duration::from_secs(1);
const LOG_EVERY: Duration = Duration::from_secs(10);

pub(super) struct Awaiting {
    gone: Gone,
    /// The nodes of each other subnet that know no later epoch of this one than the replica is in.
    answered: BTreeMap<SubnetId, NodeSet>,
    ask_at: Time,
    log_at: Time,
}

impl Awaiting {
    pub(super) fn new(now: Time, gone: Gone) -> Self {
        Self { gone, answered: BTreeMap::new(), ask_at: now, log_at: now + LOG_EVERY }
    }
}

impl Replica {
    /// Rules `start.joining` and `start.restored`. It needs no timer of its own, since a replica that joins asks its peers each second.
    pub(super) fn join_if_caught_up(&mut self, now: Time, awaits_word: bool) {
        let Some(why) = self.joining else { return };
        if self.consensus.has_reached_honest_peer()
            || why.awaits_members() && !awaits_word && self.awaits_nobody(now, why)
        {
            self.joining = None;
            self.consensus.settle_first_height(None);
        }
    }

    /// A node of another subnet knows this as the newest epoch of the replica's own.
    pub(super) fn on_own_epoch_named(&mut self, from: NodeId, epoch: Epoch, proof: Option<&EpochChange>) {
        if self.joining.is_some()
            && from.subnet != self.me.subnet
            && (epoch <= self.directory.subnet().epoch || proof.is_some_and(|it| !self.fits_own_chain(it)))
        {
            self.awaiting.answered.entry(from.subnet).or_default().insert(from.index);
        }
    }

    pub(super) fn awaited_members(&self) -> NodeSet {
        self.consensus.unreached_peers().minus(self.awaiting.gone.members)
    }

    fn awaits_nobody(&mut self, now: Time, why: Joining) -> bool {
        let members = self.awaited_members();
        if !members.is_empty() {
            self.awaiting.answered.clear();
        }
        let subnets =
            if why == Joining::Restored && members.is_empty() { self.ask_subnets(now) } else { Vec::new() };
        let is_complete = members.is_empty() && subnets.is_empty();
        if !is_complete && why == Joining::Restored && now >= self.awaiting.log_at {
            self.awaiting.log_at = now + LOG_EVERY;
            if !members.is_empty() {
                self.ask_subnets(now);
            }
            let members = members.iter().map(|index| format!("node {}", NodeId { index, ..self.me }));
            let awaited = Vec::from_iter(members.chain(subnets.iter().map(|it| format!("subnet {it}"))));
            tracing::warn!(
                "this restored node is waiting for {}. See \"If the restored nodes wait\" in docs/operate/backups.md",
                awaited.join(", ")
            );
        }
        // A chain that began now could lose its first blocks, if some nodes took that proof just as others finalized them.
        is_complete && self.shown_epochs.best().is_none()
    }

    /// Returns the subnets that have yet to answer.
    fn ask_subnets(&mut self, now: Time) -> Vec<SubnetId> {
        let Awaiting { gone, answered, ask_at, .. } = &mut self.awaiting;
        let (network, is_due, mut awaited) = (self.directory.network(), now >= *ask_at, Vec::new());
        for (id, subnet) in network.subnet_ids().zip(&network.subnets) {
            let answered = answered.get(&id).copied().unwrap_or_default();
            if id != self.me.subnet && !gone.subnets.contains(&id) && answered.len() < subnet.quorum() {
                awaited.push(id);
                for index in subnet.everyone().minus(answered).iter().filter(|_| is_due) {
                    self.out.tell_node(
                        NodeId { subnet: id, index },
                        PeerMessage::FetchEpochChange(self.me.subnet),
                    );
                }
            }
        }
        if is_due {
            *ask_at = now + ASK_EVERY;
        }
        awaited
    }
}

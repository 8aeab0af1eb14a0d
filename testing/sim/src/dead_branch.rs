//! A hostile network that leads one node down a notarized branch which will lose, and then gives it a snapshot of the
//! winning branch from below its tip. It only delays and drops messages, so it is within the promises.
//!
//! 1. It drops the shares of headers for 5 s, so that the next certified height will be a pin.
//! 2. For a few rounds it delays votes past the round timeout. Both a maker's block and a skip block are notarized in
//!    each, and the victim hears only of the skip blocks.
//! 3. It lets one of those heights be certified, and the victim fetches that snapshot.
//! 4. It gives the victim all that was withheld, in order, to tempt it to vote in those rounds again.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tess_consensus::{Message, Step};
use tess_protocol::{BlockHash, Height, NodeIndex, NodeSet, Time};
use tess_replica::PeerMessage;

use crate::nemesis::members;
use crate::{Sending, Sim};

const UNCERTIFIED_FOR: Duration = Duration::from_secs(5);
const VOTE_DELAY: Duration = Duration::from_millis(1500);
/// The victim may never take the snapshot, and is given its messages after this long anyway.
const DEAF_FOR_MAX: Duration = Duration::from_secs(12);

pub(crate) struct DeadBranch {
    victim: usize,
    /// How many rounds have two notarized blocks.
    rounds: u64,
    /// Whether the victim is to be restarted once it has the snapshot.
    restarts: bool,
    began: Time,
    network: Rc<RefCell<Network>>,
}

#[derive(Default)]
struct Network {
    /// The heights of those rounds, once they have begun.
    split: Option<Range<Height>>,
    proposed: BTreeSet<BlockHash>,
    /// What the victim has yet to be given, and who sent it.
    withheld: VecDeque<(usize, PeerMessage)>,
}

impl DeadBranch {
    pub(crate) fn begin(sim: &mut Sim, victim: usize, rounds: u64) -> Self {
        let (network, id) = (Rc::new(RefCell::new(Network::default())), sim.nodes[victim].identity.node);
        let (meddled, subnet) = (network.clone(), members(sim, id.subnet.0));
        sim.meddle(move |sending| {
            if subnet.contains(&sending.from) {
                meddled.borrow_mut().meddle(id.index, sending);
            }
        });
        Self { victim, rounds, restarts: sim.rng.u8(..3) == 0, began: sim.now(), network }
    }

    /// Takes the next step if it is due. Returns false once there is none left.
    pub(crate) fn act(&mut self, sim: &mut Sim) -> bool {
        let (mut network, age) = (self.network.borrow_mut(), sim.now().since(self.began));
        if age < UNCERTIFIED_FOR {
            return true;
        }
        let first = sim.observer.notarized(sim.nodes[self.victim].identity.node.subnet).plus(2);
        let first = network.split.get_or_insert(first..first.plus(self.rounds)).start;
        let has_snapshot = sim.status(self.victim).is_some_and(|status| status.finalized >= first);
        if !has_snapshot && age < UNCERTIFIED_FOR + DEAF_FOR_MAX {
            return true;
        }
        // A restart must not undo what the snapshot could not.
        if has_snapshot && std::mem::take(&mut self.restarts) {
            sim.kill([self.victim]);
            sim.start([self.victim]);
        }
        let due = network.withheld.len().min(8);
        for (from, message) in network.withheld.drain(..due) {
            sim.deliver_withheld(from, self.victim, &message);
        }
        due > 0
    }
}

impl Network {
    fn meddle(&mut self, victim: NodeIndex, sending: &mut Sending) {
        let first = self.split.as_ref().map(|split| split.start);
        let ballot = match &sending.message {
            PeerMessage::HeaderShare(share) if Some(share.header.height) != first => {
                return sending.to = NodeSet::EMPTY;
            }
            PeerMessage::Consensus(_, Message::Proposal(proposal)) => {
                self.proposed.insert(proposal.block.hash());
                proposal.vote().ballot
            }
            PeerMessage::Consensus(_, Message::Vote(vote)) => {
                let is_split = self.split.as_ref().is_some_and(|split| split.contains(&vote.ballot.height));
                sending.held_for = if is_split { VOTE_DELAY } else { Duration::ZERO };
                vote.ballot
            }
            PeerMessage::Consensus(_, Message::Chain(chain)) => chain.quorum.ballot,
            _ => return,
        };
        let is_for_skip_block = ballot.step == Step::Notarize && !self.proposed.contains(&ballot.block);
        if first.is_some_and(|first| ballot.height >= first)
            && !is_for_skip_block
            && sending.to.contains(victim)
        {
            sending.to = sending.to.without(victim);
            self.withheld.push_back((sending.from, sending.message.clone()));
        }
    }
}

//! Rounds in which everyone must speak once, and what happens when someone does not.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_protocol::NodeId;
use tokio::time::{Instant, timeout_at};

use crate::{Message, Post, Roster};

/// An honest participant is at most one round ahead of another, but the rounds of other subnets do not wait for ours.
const MESSAGES_AHEAD_MAX: usize = 3;
const FAULT_CHARS_MAX: usize = 300;

#[derive(Clone, Copy, Debug)]
pub struct Patience {
    /// For everyone to turn up.
    pub roll_call: Duration,
    /// For each round after that.
    pub round: Duration,
}

/// Why a ceremony ended without a network. No share has been revealed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the ceremony has stopped: {account}")]
pub struct Stop {
    pub culprits: Vec<NodeId>,
    /// Who says so. Unless that is this participant, the witness may be lying, and so may whoever passed its word on.
    pub witness: NodeId,
    account: String,
}

/// One participant's side of a ceremony.
pub struct Rounds<'a, P> {
    pub(crate) roster: &'a Roster,
    pub(crate) me: NodeId,
    post: &'a mut P,
    patience: Patience,
    /// When the roll call ended, and how many rounds have begun since.
    clock: Option<(Instant, u32)>,
    unread: BTreeMap<NodeId, VecDeque<Message>>,
}

impl<'a, P: Post> Rounds<'a, P> {
    pub fn new(roster: &'a Roster, me: NodeId, post: &'a mut P, patience: Patience) -> Self {
        Self { roster, me, post, patience, clock: None, unread: BTreeMap::new() }
    }

    /// Sends one message to each of `peers`, and returns what each of them sent, in their order.
    pub(crate) async fn exchange<T>(
        &mut self,
        what: &str,
        peers: &[NodeId],
        messages: impl IntoIterator<Item = Message>,
        expected: impl Fn(Message) -> Option<T>,
    ) -> Result<Vec<(NodeId, T)>, Stop> {
        for (&peer, message) in peers.iter().zip(messages) {
            if peer == self.me {
                self.unread.entry(peer).or_default().push_back(message);
            } else {
                self.post.send(peer, message);
            }
        }
        let deadline = self.next_deadline();
        while self.silent(peers).next().is_some() {
            match timeout_at(deadline, self.post.receive()).await {
                Ok((from, message)) => self.hear(from, message)?,
                Err(_) => return Err(self.blame_silent(what, peers)),
            }
        }
        self.clock.get_or_insert((Instant::now(), 0));

        let read = |&peer: &NodeId| match self.unread.entry(peer).or_default().pop_front().and_then(&expected)
        {
            Some(content) => Ok((peer, content)),
            None => Err(self.blame(vec![peer], &format!("sent something else in place of its {what}"))),
        };
        peers.iter().map(read).collect()
    }

    /// Tells everyone, so that they stop too, and name the same culprits.
    pub(crate) fn blame(&mut self, culprits: Vec<NodeId>, fault: &str) -> Stop {
        self.announce_stop(self.me, &culprits, fault);
        Stop { account: format!("{} {fault}", self.names(&culprits)), culprits, witness: self.me }
    }

    fn announce_stop(&mut self, witness: NodeId, culprits: &[NodeId], fault: &str) {
        for peer in self.roster.everyone().into_iter().filter(|peer| *peer != self.me) {
            self.post
                .send(peer, Message::Blame { witness, culprits: culprits.to_vec(), fault: fault.into() });
        }
    }

    /// Deadlines are counted from the roll call, not from each round's start. So whoever a culprit has held up runs
    /// out of time a whole round before those who wait for it in turn, and they hear the right name.
    fn next_deadline(&mut self) -> Instant {
        let Some((began, rounds)) = &mut self.clock else { return Instant::now() + self.patience.roll_call };
        *rounds += 1;
        *began + self.patience.round * *rounds
    }

    fn hear(&mut self, from: NodeId, message: Message) -> Result<(), Stop> {
        if let Message::Blame { witness, culprits, fault } = message {
            // It is another's text, and is about to reach a terminal.
            let fault: String = fault.chars().filter(|it| !it.is_control()).take(FAULT_CHARS_MAX).collect();
            // The others may not have been told, and would then blame this participant for its silence.
            self.announce_stop(witness, &culprits, &fault);
            let mut account =
                format!("{} says that {} {fault}", self.roster.name(witness), self.names(&culprits));
            if from != witness {
                account = format!("{} reports that {account}", self.roster.name(from));
            }
            return Err(Stop { culprits, witness, account });
        }
        let unread = self.unread.entry(from).or_default();
        unread.push_back(message);
        if unread.len() > MESSAGES_AHEAD_MAX {
            Err(self.blame(vec![from], "spoke out of turn"))
        } else {
            Ok(())
        }
    }

    fn silent(&self, peers: &[NodeId]) -> impl Iterator<Item = NodeId> {
        peers.iter().copied().filter(|peer| self.unread.get(peer).is_none_or(VecDeque::is_empty))
    }

    fn blame_silent(&mut self, what: &str, peers: &[NodeId]) -> Stop {
        let silent: Vec<_> = self.silent(peers).collect();
        let trouble = silent.iter().find_map(|peer| self.post.trouble(*peer));
        let trouble = trouble.map_or(String::new(), |trouble| format!(" ({trouble})"));
        self.blame(silent, &format!("sent no {what} in time{trouble}"))
    }

    fn names(&self, nodes: &[NodeId]) -> String {
        Vec::from_iter(nodes.iter().map(|node| self.roster.name(*node))).join(", ")
    }
}

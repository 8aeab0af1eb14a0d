//! Rounds in which everyone must speak once, and what happens when someone does not.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_crypto::{Hash, Signature};
use tess_protocol::NodeId;
use tokio::time::{Instant, timeout_at};

use crate::{Keys, Message, Post, Report, Roster};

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
    /// Who has signed the report. Unless that is this participant, it may be lying.
    pub witness: NodeId,
    account: String,
}

/// One participant's side of a ceremony.
pub struct Rounds<'a, P> {
    pub(crate) roster: &'a Roster,
    pub(crate) me: NodeId,
    keys: &'a Keys,
    post: &'a mut P,
    patience: Patience,
    /// When the roll call ended, and how many rounds have begun since.
    clock: Option<(Instant, u32)>,
    unread: BTreeMap<NodeId, VecDeque<Message>>,
    greetings: BTreeMap<NodeId, Hash>,
    /// Reports that cannot be checked until their witness's greeting has come, by who passed them on.
    early_reports: BTreeMap<NodeId, (Box<Report>, Signature)>,
}

impl<'a, P: Post> Rounds<'a, P> {
    pub fn new(roster: &'a Roster, me: NodeId, keys: &'a Keys, post: &'a mut P, patience: Patience) -> Self {
        let (unread, greetings, early_reports) = Default::default();
        Self { roster, me, keys, post, patience, clock: None, unread, greetings, early_reports }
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
                self.hear(peer, message)?;
            } else {
                self.post.send(peer, message);
            }
        }
        let mut deadline = self.next_deadline();
        while self.silent(peers).next().is_some() {
            // Its clock is running. If our roll call ended a round later, it would blame us for a greeting that was withheld from us.
            if self.past_roll_call().is_some() {
                deadline = deadline.min(Instant::now() + self.patience.round / 2);
            }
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
        let greeting = self.greetings.get(&self.me).copied().unwrap_or_default();
        let report = Report { witness: self.me, greeting, culprits: culprits.clone(), fault: fault.into() };
        self.announce(report.sign(self.roster, self.keys));
        Stop { account: format!("{} {fault}", self.names(&culprits)), culprits, witness: self.me }
    }

    fn announce(&mut self, message: Message) {
        for peer in self.roster.everyone().into_iter().filter(|peer| *peer != self.me) {
            self.post.send(peer, message.clone());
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
        match message {
            Message::Blame { report, signature } => return self.hear_report(from, report, signature),
            Message::Present(greeting) => {
                self.greetings.entry(from).or_insert(greeting);
                for (sender, (report, signature)) in std::mem::take(&mut self.early_reports) {
                    self.hear_report(sender, report, signature)?;
                }
            }
            _ => {}
        }
        let unread = self.unread.entry(from).or_default();
        unread.push_back(message);
        if unread.len() > MESSAGES_AHEAD_MAX {
            Err(self.blame(vec![from], "spoke out of turn"))
        } else {
            Ok(())
        }
    }

    /// An honest participant passes on only what it has checked, so a forgery is the sender's fault.
    fn hear_report(&mut self, from: NodeId, report: Box<Report>, signature: Signature) -> Result<(), Stop> {
        if !report.is_signed(self.roster, &signature) {
            return Err(self.blame(vec![from], "forged a report"));
        }
        let Some(greeting) = self.greetings.get(&report.witness) else {
            self.early_reports.insert(from, (report, signature));
            return Ok(());
        };
        let (witness, name) = (report.witness, self.roster.name(report.witness));
        if *greeting != report.greeting {
            let fault =
                format!("replayed a report of another attempt, unless {name} sent different greetings");
            return Err(self.blame(vec![from], &fault));
        }
        // It is another's text, and is about to reach a terminal.
        let fault: String =
            report.fault.chars().filter(|it| !it.is_control()).take(FAULT_CHARS_MAX).collect();
        let culprits = report.culprits.clone();
        let account =
            format!("{name} says that {} {fault}. If that is false, {name} has lied", self.names(&culprits));
        // The others may not have been told, and would then blame this participant for its silence.
        self.announce(Message::Blame { report, signature });
        Err(Stop { culprits, witness, account })
    }

    /// A participant that has ended its roll call, while ours goes on.
    fn past_roll_call(&self) -> Option<NodeId> {
        let mut ahead = self.unread.iter().filter(|(_, unread)| self.clock.is_none() && unread.len() > 1);
        ahead.next().map(|(peer, _)| *peer)
    }

    fn silent(&self, peers: &[NodeId]) -> impl Iterator<Item = NodeId> {
        peers.iter().copied().filter(|peer| self.unread.get(peer).is_none_or(VecDeque::is_empty))
    }

    fn blame_silent(&mut self, what: &str, peers: &[NodeId]) -> Stop {
        let silent: Vec<_> = self.silent(peers).collect();
        let trouble = silent.iter().find_map(|peer| self.post.trouble(*peer));
        let trouble = trouble.map_or(String::new(), |trouble| format!(" ({trouble})"));
        // That claim has cut the wait short, and may be false.
        let claim = self.past_roll_call().map_or(String::new(), |peer| {
            format!(", though {} claims to have heard everyone", self.roster.name(peer))
        });
        self.blame(silent, &format!("sent no {what} in time{claim}{trouble}"))
    }

    fn names(&self, nodes: &[NodeId]) -> String {
        Vec::from_iter(nodes.iter().map(|node| self.roster.name(*node))).join(", ")
    }
}

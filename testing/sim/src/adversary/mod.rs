//! An adversary with no script, after Twins and ByzzFuzz. It owns the network of subnet 0 and the keys of f nodes.
//!
//! Each liar is one honest replica or two. In every round a few [rules] are drawn, which drop, delay, hold back or
//! [change](forgery) messages, answer them with invented ones, or strike their senders. All that a turn sends to one
//! peer arrives in one read, as from a socket.

mod forgery;
mod rules;
mod trial;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tess_consensus::Message;
use tess_failpoints::probe;
use tess_protocol::{Epoch, Height, NodeIndex, NodeSet, SubnetId, Time, encode};
use tess_replica::PeerMessage;

use self::forgery::Forger;
use self::rules::{Action, Blow, Kind, Rule, Sort, is_among};
pub use self::trial::{Unscripted, search_unscripted};
use crate::Sim;

pub(crate) struct Adversary {
    rng: Rng,
    honest: Vec<usize>,
    /// With their twins. The first are in the order of the forger's keys.
    liars: Vec<usize>,
    /// The honest nodes that may lose their disks.
    frail: Vec<usize>,
    forger: Forger,
    sorts: Vec<Sort>,
    /// How many rules are drawn in a round, on average.
    rate: f64,
    rules: Vec<Rule>,
    drawn: usize,
    left_out: BTreeSet<usize>,
    round: (Height, Time),
    /// Rules age by a round at least this often, or one that stops all rounds would never end.
    round_max: Duration,
    /// What each link will carry at the end of this turn, by its delay.
    writes: BTreeMap<(usize, usize, Duration), Frames>,
    held: BTreeMap<(usize, usize), Held>,
    blows: Vec<(Blow, usize, Duration)>,
}

type Frames = Vec<Arc<Vec<u8>>>;

struct Held {
    messages: Vec<Arc<Vec<u8>>>,
    until: Vec<Kind>,
    due: Time,
}

impl Adversary {
    fn draw(&mut self, rounds: Option<u32>) {
        let (sort, rng) = (self.rng.choice(&self.sorts).copied(), self.rng.fork());
        let Some(sort) = sort else { return };
        let mut rule = Rule::draw(self.drawn, rng, sort, [&self.honest, &self.liars, &self.frail]);
        rule.rounds = rounds.unwrap_or(rule.rounds);
        self.drawn += 1;
        if !self.left_out.contains(&rule.number) {
            let Rule { number, action, from, to, kinds, chance, rounds, .. } = &rule;
            tracing::info!(round = %self.round.0.next(), ?from, ?to, ?kinds, chance, rounds, "rule {number}: {action:?}");
            self.rules.push(rule);
        }
    }

    /// After every turn. Draws the rules of a new round, and sends what is not held, or has been for too long.
    pub(crate) fn tick(&mut self, sim: &mut Sim) {
        let notarized = sim.observer.notarized(SubnetId(0));
        if notarized > self.round.0 || sim.now.since(self.round.1) > self.round_max {
            self.round = (notarized, sim.now);
            self.rules.retain_mut(|rule| {
                rule.rounds -= 1;
                rule.rounds > 0
            });
            for _ in 0..4 {
                if self.rng.f64() < self.rate / 4.0 {
                    self.draw(None);
                }
            }
        }
        for ((from, to), held) in self.held.extract_if(.., |_, held| held.due <= sim.now) {
            self.writes.entry((from, to, Duration::ZERO)).or_default().extend(held.messages);
        }
        for ((from, to, delay), messages) in take(&mut self.writes) {
            sim.write(from, to, delay, messages);
        }
    }

    /// Takes a message that a replica has sent within subnet 0.
    pub(crate) fn route(&mut self, sim: &mut Sim, from: usize, to: NodeSet, message: PeerMessage) {
        let (kind, sender) = (Kind::of(&message), sim.nodes[from].identity.node.index);
        let mut machines: Vec<_> = to.iter().map(|index| usize::from(index.0)).collect();
        machines.extend(machines.clone().into_iter().filter_map(|number| sim.nodes[number].twin));

        if let Some(liar) = self.forger.keys.iter().position(|key| key.node.index == sender) {
            for place in 0..self.rules.len() {
                let rule = &mut self.rules[place];
                if rule.action == Action::Mutate && rule.fires(from, kind) {
                    let mut mutant = message.clone();
                    self.forger.mutate(&mut rule.rng, liar, &mut mutant);
                    let victims: Vec<_> = machines.extract_if(.., |it| rule.to.contains(it)).collect();
                    self.send(sim, from, &victims, mutant);
                }
            }
        }
        self.send(sim, from, &machines, message.clone());

        if let PeerMessage::FetchBatches(wanted) = &message
            && let Some(&liar) = self.liars.iter().find(|liar| to.contains(NodeIndex(**liar as u8)))
            && let batches @ [_, ..] = &self.forger.memory.serve(sender, wanted)[..]
        {
            probe!("adversary: a secret batch is served");
            self.send(sim, liar, &[from], PeerMessage::Batches(batches.to_vec()));
        }
        self.react(sim, from, &message);
    }

    fn react(&mut self, sim: &mut Sim, from: usize, seen: &PeerMessage) {
        let mut inventions = Vec::new();
        for rule in &mut self.rules {
            let reacts = matches!(rule.action, Action::Invent(_) | Action::Strike(..));
            match (reacts && rule.fires(from, Kind::of(seen))).then_some(&rule.action) {
                Some(Action::Invent(series)) => {
                    let liar = rule.rng.usize(..self.forger.keys.len());
                    let said =
                        series.iter().map(|it| self.forger.invent(&mut rule.rng, sim.now, liar, *it, seen));
                    inventions.extend(said.flatten().flatten().map(|said| (rule.to.clone(), said)));
                }
                Some(&Action::Strike(blow, span)) => {
                    self.blows.push((blow, from, span));
                    rule.chance = 0.0;
                }
                _ => {}
            }
        }
        for (to, (liar, message)) in inventions {
            let liar = self.liars[liar];
            let to: Vec<_> =
                to.into_iter().filter(|to| *to != liar && Some(*to) != sim.nodes[liar].twin).collect();
            self.send(sim, liar, &to, message);
        }
    }

    fn send(&mut self, sim: &mut Sim, from: usize, machines: &[usize], mut message: PeerMessage) {
        if machines.is_empty() {
            return;
        }
        let (sender, conduct) = (sim.nodes[from].identity.node, sim.nodes[from].conduct());
        if self.liars.contains(&from) {
            // The observer must count every vote that a liar signs, wherever it is hidden.
            match &mut message {
                PeerMessage::Consensus(_, Message::Proposal(proposal)) => self.forger.show(proposal),
                PeerMessage::Consensus(_, Message::Chain(chain)) => {
                    for key in &self.forger.keys {
                        let vote = PeerMessage::Consensus(
                            Epoch::FIRST,
                            Message::Vote(chain.quorum.ballot.sign(key)),
                        );
                        sim.observer.sent(sim.now, key.node, conduct, &vote);
                    }
                }
                _ => {}
            }
            sim.observer.sent(sim.now, sender, conduct, &message);
            tracing::debug!("liar {from} to {machines:?}: {:.400}", format!("{message:?}"));
        }
        if let PeerMessage::Attest(batches) = &message {
            let is_sound = self.liars.contains(&from) || !batches.iter().any(|id| self.forger.is_forged(*id));
            assert!(is_sound, "votes: node {sender} attests to a forged call");
        }
        if let PeerMessage::HeaderShare(share) = &message {
            probe!("adversary: a changed block is executed", self.forger.has_changed(share.header.block));
        }
        self.forger.memory.note(sender.index, &message);
        let (kind, bytes) = (Kind::of(&message), Arc::new(encode(&message)));
        let hears = |to: &&usize| !(sim.nodes[**to].is_deaf && matches!(message, PeerMessage::Consensus(..)));
        machines.iter().filter(hears).for_each(|to| self.carry(sim.now, from, *to, kind, bytes.clone()));
    }

    fn carry(&mut self, now: Time, from: usize, to: usize, kind: Kind, bytes: Arc<Vec<u8>>) {
        let (mut delay, mut hold) = (Duration::ZERO, None);
        for rule in &mut self.rules {
            let is_concerned = match rule.action {
                Action::Drop | Action::Delay(_) | Action::Hold { .. } => rule.to.contains(&to),
                Action::Split(_) => rule.to.contains(&to) != rule.to.contains(&from),
                _ => false,
            };
            match (is_concerned && rule.fires(from, kind)).then_some(&rule.action) {
                Some(Action::Drop | Action::Split(None)) => return,
                Some(Action::Delay(by) | Action::Split(Some(by))) => delay += *by,
                Some(Action::Hold { until, longest }) => {
                    hold = Some(Held { messages: Vec::new(), until: until.clone(), due: now + *longest })
                }
                _ => {}
            }
        }
        let write = match self.held.get_mut(&(from, to)) {
            Some(held) if is_among(kind, &held.until) => {
                self.held.remove(&(from, to)).map(|held| held.messages)
            }
            // An honest link keeps its order.
            Some(held) if hold.is_some() || self.honest.contains(&from) => return held.messages.push(bytes),
            Some(_) => None,
            None => match hold {
                Some(hold) => return self.held.entry((from, to)).or_insert(hold).messages.push(bytes),
                None => None,
            },
        };
        probe!("adversary: held messages arrive in one read", write.is_some());
        self.writes.entry((from, to, delay)).or_default().extend(write.into_iter().flatten().chain([bytes]));
    }
}

impl Sim {
    /// Does nothing unless the trial has an adversary. No replica may take a turn within `act`.
    pub(crate) fn with_adversary<T>(
        &mut self,
        act: impl FnOnce(&mut Adversary, &mut Self) -> T,
    ) -> Option<T> {
        let mut adversary = self.adversary.take()?;
        let result = act(&mut adversary, self);
        self.adversary = Some(adversary);
        Some(result)
    }
}

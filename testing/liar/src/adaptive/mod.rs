//! A liar that follows a [`Strategy`] together with the rest of its coalition, and reacts to what honest nodes send.

mod batches;
mod blocks;
mod contents;
mod flood;
mod member;
mod rules;
mod snapshots;
mod streams;
mod view;

use std::time::Duration;

use tess_consensus::{Heartbeat, Message};
use tess_protocol::api::{Request, Status};
use tess_protocol::{Height, Identity, NodeIndex, NodeSet, Time};
use tess_replica::{Effect, Input, PeerMessage};

use self::batches::Spreader;
use self::blocks::Maker;
use self::flood::Flooder;
use self::member::Member;
use self::snapshots::SnapshotSource;
use self::streams::StreamSpoiler;
use crate::{Coalition, Cycle, Heartbeats, Strategy, Tamper, Victims};

/// How often a liar acts of its own accord, floods aside.
const TICK: Duration = Duration::from_millis(60);

/// Routes inputs and effects to the parts that carry out a strategy.
pub(crate) struct Adaptive {
    strategy: Strategy,
    member: Member,
    spreader: Spreader,
    maker: Maker,
    flooder: Flooder,
    snapshots: SnapshotSource,
    streams: StreamSpoiler,
    next_tick: Time,
    /// The height after which the ranks were last looked up.
    ranked_at: Height,
}

impl Adaptive {
    pub(crate) fn new(coalition: Coalition, identity: Identity, peers: NodeSet) -> Self {
        Self {
            strategy: coalition.strategy,
            member: Member::new(coalition, identity, peers),
            spreader: Spreader::default(),
            maker: Maker::default(),
            flooder: Flooder::default(),
            snapshots: SnapshotSource::default(),
            streams: StreamSpoiler::default(),
            next_tick: Time(0),
            ranked_at: Height::GENESIS,
        }
    }

    /// Returns whether the honest replica inside may see the message.
    fn on_peer(&mut self, from: NodeIndex, message: &PeerMessage) -> bool {
        let member = &mut self.member;
        if member.honest.contains(from) {
            member.view.learn(from, message);
        }
        match message {
            PeerMessage::Batch(batch) if batch.is_for_any_block() => member.vouch_for(batch),
            PeerMessage::FetchBatches(wanted) if member.strategy.refuses_fetches => {
                self.maker.serve(member, from, wanted);
                return false;
            }
            PeerMessage::Consensus(_, Message::Chain(chain)) => {
                chain.blocks.iter().for_each(|block| _ = self.maker.note(block))
            }
            PeerMessage::Consensus(_, Message::Proposal(proposal)) => {
                self.spreader.on_block(member, &proposal.block);
                return self.maker.on_proposal(member, proposal);
            }
            _ => {}
        }
        true
    }
}

impl Tamper for Adaptive {
    fn input(&mut self, mut input: Input, _: &mut Vec<Effect>) -> Option<Input> {
        let is_shown = match &mut input {
            Input::Requests(_, requests) if self.member.strategy.drops_calls => {
                requests.retain(|request| !matches!(request, Request::Call(_)));
                true
            }
            Input::Peer(from, message) if from.subnet == self.member.subnet() => {
                self.on_peer(from.index, message)
                    && self.snapshots.input(&mut self.member, from.index, message)
            }
            _ => true,
        };
        is_shown.then_some(input)
    }

    fn effect(&mut self, effect: Effect, effects: &mut Vec<Effect>) {
        let Some(effect) = self.streams.output(&mut self.member, effect) else {
            return effects.append(&mut self.member.effects);
        };
        match effect {
            Effect::Send { subnet, mut to, mut message } if subnet == self.member.subnet() => {
                if let PeerMessage::Consensus(_, message) = &mut message {
                    let original = message.clone();
                    self.maker.rewrite(&mut self.member, message);
                    if let Message::Heartbeat(heartbeat) = message {
                        falsify(&mut self.member, heartbeat);
                    }
                    if *message != original && !matches!(original, Message::Heartbeat(_)) {
                        self.member.disclose(PeerMessage::Consensus(self.member.identity.epoch, original));
                    }
                    to = self.maker.equivocate(&mut self.member, to, message);
                }
                if self.snapshots.output(&mut self.member, to, &message) {
                    self.member.send_by_rules(to, message);
                }
                effects.append(&mut self.member.effects);
            }
            effect => effects.push(effect),
        }
    }

    fn tick(&mut self, now: Time, status: &dyn Fn() -> Status, effects: &mut Vec<Effect>) -> Vec<Input> {
        let member = &mut self.member;
        member.advance(now);
        if let Some(Cycle { lying_ms, behaving_ms }) = self.strategy.cycle {
            let is_lying =
                now.0 / 1000 % (u64::from(lying_ms) + u64::from(behaving_ms)).max(1) < lying_ms.into();
            member.strategy = if is_lying { self.strategy } else { Strategy::HONEST };
        }
        if member.strategy.victims == Victims::BestRanked && self.ranked_at != member.view.height {
            // The ranks of the next round are known as soon as the replica inside has entered it.
            let round = status().rounds.pop().filter(|round| round.height > member.view.height);
            if let Some(round) = round {
                (member.view.ranking, self.ranked_at) = (round.ranking, member.view.height);
            }
        }
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.spreader.tick(member);
            self.maker.tick(member);
        }
        self.maker.make_out_of_turn(member);
        self.flooder.tick(member);
        self.snapshots.tick(member);
        self.streams.tick(member);
        effects.append(&mut member.effects);
        std::mem::take(&mut member.inputs)
    }

    fn deadline(&self) -> Time {
        let delayed = self.member.deadline().min(self.snapshots.deadline()).min(self.streams.deadline());
        self.next_tick.min(delayed).min(self.flooder.deadline(&self.member))
    }
}

/// An echo that is older makes the round trip seem longer.
fn falsify(member: &mut Member, heartbeat: &mut Heartbeat) {
    let shift = |time: Time, ms: i64| Time(time.0.saturating_add_signed(ms * 1000));
    let further_ms = match member.strategy.heartbeats {
        Heartbeats::Honest => return,
        Heartbeats::Clock { ms } => return heartbeat.wall = shift(heartbeat.wall, ms.into()),
        Heartbeats::Distance { ms } => ms.into(),
        Heartbeats::Jitter if member.view.height.0.is_multiple_of(2) => -25,
        Heartbeats::Jitter => 25,
    };
    heartbeat.echoes.iter_mut().for_each(|echo| *echo = shift(*echo, -further_ms));
}

//! Replicas that lie. Each is an honest replica whose inputs and effects are tampered with, so the real node
//! holds none of this code.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod adaptive;
mod catalog;
mod corrupt;
mod corrupt_proofs;
mod echo;
mod equivocate;
mod forge;
mod miscompute;
mod mute;
mod strategy;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tess_protocol::api::Status;
use tess_protocol::{CellId, Identity, Network, NodeId, NodeSet, Time};
use tess_replica::{Core, Effect, Input, KeyStore, Proofs};

pub use miscompute::{follow_other_rules_from, miscompute_from};
pub use strategy::{
    Action, Audience, Calls, Contents, Cycle, Dating, Flood, Heartbeats, Junk, Kind, OwnPayload, RULES_MAX,
    Rule, Snapshots, Spread, Strategy, Streams, Victims,
};

/// A way of lying.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// Makes conflicting blocks for different peers, and signs every block it sees.
    Equivocate,
    /// Accepts calls and drops them, and makes empty blocks.
    Mute,
    /// Alters the shares, snapshots, stream messages and replies that it serves, or serves old ones.
    Corrupt,
    /// Spreads calls that their clients never signed, names them in its blocks, and attests to every batch unchecked.
    Forge,
    /// Repeats node 0's header shares in place of its own.
    Echo,
    /// Follows a strategy together with the other nodes of a coalition.
    Adaptive(Coalition),
}

/// The liars of one subnet, and what they have agreed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coalition {
    pub members: NodeSet,
    pub strategy: Strategy,
    pub costly_call: Option<CostlyCall>,
}

/// A handler without arguments that anyone may call, and that uses much gas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CostlyCall {
    pub cell: CellId,
    pub method: &'static str,
}

/// Stands between an honest replica and its shell.
trait Tamper: Send {
    /// What the honest replica gets to see of an input, if anything.
    fn input(&mut self, input: Input, effects: &mut Vec<Effect>) -> Option<Input>;

    /// What the world gets to see of an effect.
    fn effect(&mut self, effect: Effect, effects: &mut Vec<Effect>);

    /// Acts on the time, before each poll. Returns inputs of its own for the honest replica.
    fn tick(&mut self, _now: Time, _status: &dyn Fn() -> Status, _effects: &mut Vec<Effect>) -> Vec<Input> {
        Vec::new()
    }

    /// When it next wants to act, if no input comes sooner.
    fn deadline(&self) -> Time {
        Time::NEVER
    }
}

/// Honest until it is told to lie.
pub struct Liar<C> {
    core: C,
    identity: Identity,
    key_store: Option<Arc<dyn KeyStore>>,
    peers: NodeSet,
    tamper: Option<(Lie, Box<dyn Tamper>)>,
    /// Shared with the proofs, if the shell has taken them.
    corrupts_proofs: Arc<AtomicBool>,
    effects: Vec<Effect>,
}

impl<C> Liar<C> {
    pub fn new(core: C, network: &Network, identity: Identity, key_store: Option<Arc<dyn KeyStore>>) -> Self {
        let everyone =
            network.subnet(identity.node.subnet).map(|subnet| subnet.everyone()).unwrap_or_default();
        Self {
            core,
            peers: everyone.without(identity.node.index),
            identity,
            key_store,
            tamper: None,
            corrupts_proofs: Arc::default(),
            effects: Vec::new(),
        }
    }

    /// Goes on lying with the keys of the node's new epoch.
    fn follow(&mut self, network: &Network) {
        let later = network.subnet(self.identity.node.subnet).filter(|it| it.epoch > self.identity.epoch);
        if let Some(identity) = later.and_then(|subnet| self.key_store.as_ref()?.identity(subnet).ok()?) {
            self.identity = identity;
            let lie = self.tamper.take().map(|(lie, _)| lie);
            self.lie(lie);
        }
    }

    /// The core whose messages it tampers with.
    pub fn inner(&self) -> &C {
        &self.core
    }

    pub fn lie(&mut self, lie: Option<Lie>) {
        if self.tamper.as_ref().map(|(current, _)| *current) == lie {
            return;
        }
        self.corrupts_proofs.store(lie == Some(Lie::Corrupt), Ordering::Relaxed);
        let identity = self.identity.clone();
        self.tamper = lie.map(|lie| -> (Lie, Box<dyn Tamper>) {
            match lie {
                Lie::Equivocate => (lie, Box::new(equivocate::Equivocate::new(identity, self.peers))),
                Lie::Forge => (lie, Box::new(forge::Forge::new(identity, self.peers))),
                Lie::Adaptive(coalition) => {
                    (lie, Box::new(adaptive::Adaptive::new(coalition, identity, self.peers)))
                }
                Lie::Echo => (lie, Box::new(echo::Echo { peers: self.peers })),
                Lie::Mute => (lie, Box::new(mute::Mute { identity })),
                Lie::Corrupt => (lie, Box::new(corrupt::Corrupt::default())),
            }
        });
    }
}

impl<C: Core> Core for Liar<C> {
    fn poll_delay(&self, input: &Input) -> std::time::Duration {
        if self.tamper.is_none() { self.core.poll_delay(input) } else { std::time::Duration::ZERO }
    }

    fn is_yielding(&self) -> bool {
        self.core.is_yielding()
    }

    fn tick(&self) -> std::time::Duration {
        self.core.tick()
    }

    fn handle(&mut self, now: Time, input: Input) {
        let input = match &mut self.tamper {
            Some((_, tamper)) => tamper.input(input, &mut self.effects),
            None => Some(input),
        };
        input.into_iter().for_each(|input| self.core.handle(now, input));
    }

    fn poll(&mut self, now: Time) -> Vec<Effect> {
        if let Some((_, tamper)) = &mut self.tamper {
            let inputs = tamper.tick(now, &|| self.core.status(now), &mut self.effects);
            inputs.into_iter().for_each(|input| self.core.handle(now, input));
        }
        for effect in self.core.poll(now) {
            if let Effect::Directory(network, _) = &effect {
                self.follow(network);
            }
            match &mut self.tamper {
                Some((_, tamper)) => tamper.effect(effect, &mut self.effects),
                None => self.effects.push(effect),
            }
        }
        std::mem::take(&mut self.effects)
    }

    fn deadline(&self) -> Time {
        self.core.deadline().min(self.tamper.as_ref().map_or(Time::NEVER, |(_, tamper)| tamper.deadline()))
    }

    fn ready_for(&self, peer: NodeId) -> Time {
        self.core.ready_for(peer)
    }

    fn status(&self, now: Time) -> Status {
        self.core.status(now)
    }

    fn take_proofs(&mut self) -> Option<Box<dyn Proofs>> {
        let (honest, is_lying) = (self.core.take_proofs()?, self.corrupts_proofs.clone());
        Some(Box::new(corrupt_proofs::CorruptProofs { honest, is_lying, corrupt: Default::default() }))
    }
}

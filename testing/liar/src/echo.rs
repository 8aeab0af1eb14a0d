//! A liar that sides with node 0 about the state, right or wrong.

use tess_protocol::{NodeIndex, NodeSet};
use tess_replica::{Effect, Input, PeerMessage};

use crate::Tamper;

/// Sends node 0's header shares as its own, and none that it made itself.
pub(crate) struct Echo {
    pub(crate) peers: NodeSet,
}

impl Tamper for Echo {
    fn input(&mut self, input: Input, effects: &mut Vec<Effect>) -> Option<Input> {
        if let Input::Peer(from, message @ PeerMessage::HeaderShare(_)) = &input
            && from.index == NodeIndex(0)
        {
            effects.push(Effect::Send { subnet: from.subnet, to: self.peers, message: message.clone() });
        }
        Some(input)
    }

    fn effect(&mut self, effect: Effect, effects: &mut Vec<Effect>) {
        if !matches!(effect, Effect::Send { message: PeerMessage::HeaderShare(_), .. }) {
            effects.push(effect);
        }
    }
}

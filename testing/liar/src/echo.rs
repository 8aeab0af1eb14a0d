//! A liar that sides with node 0 about the state, right or wrong.

use tess_protocol::{NodeIndex, NodeSet};
use tess_replica::{Effect, Input, PeerMessage};

use crate::Tamper;

/// Sends node 0's headers and shares as its own, and none that it made itself.
pub(crate) struct Echo {
    pub(crate) peers: NodeSet,
}

fn shows_header(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::HeaderShare(_) | PeerMessage::ComputedHeader(_))
}

impl Tamper for Echo {
    fn input(&mut self, input: Input, effects: &mut Vec<Effect>) -> Option<Input> {
        if let Input::Peer(from, message) = &input
            && shows_header(message)
            && from.index == NodeIndex(0)
        {
            effects.push(Effect::Send { subnet: from.subnet, to: self.peers, message: message.clone() });
        }
        Some(input)
    }

    fn effect(&mut self, effect: Effect, effects: &mut Vec<Effect>) {
        if !matches!(&effect, Effect::Send { message, .. } if shows_header(message)) {
            effects.push(effect);
        }
    }
}

//! Randomness for cells: a threshold signature on the height that asked, made only once that height is final.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_crypto::threshold::Share;
use tess_crypto::threshold::Shares;
use tess_protocol::{Draw, Height, Identity, NetworkId, NodeId, NodeIndex, Time};

use crate::PeerMessage;
use crate::certifier::Certifier;
use crate::outbox::Outbox;

/// Signing the heights after the oldest that asked lets cells ask at every height without falling behind.
const HEIGHTS_AT_ONCE: u64 = 8;
const AHEAD_MAX: u64 = 32;
const RESEND: Duration = Duration::from_millis(500);

pub(crate) struct Draws {
    network: NetworkId,
    me: NodeId,
    executed: Height,
    wanted: Option<Height>,
    drawings: BTreeMap<Height, Drawing>,
}

#[derive(Default)]
struct Drawing {
    shares: Shares,
    own: Option<(Share, Time)>,
    draw: Option<Draw>,
}

impl Draws {
    pub(crate) fn new(identity: &Identity) -> Self {
        let (network, me) = (identity.network, identity.node);
        Self { network, me, executed: Height::GENESIS, wanted: None, drawings: BTreeMap::new() }
    }

    pub(crate) fn executed(&mut self, executed: Height, wanted: Option<Height>) {
        (self.executed, self.wanted) = (executed, wanted);
        self.drawings = self.drawings.split_off(&self.lowest());
    }

    fn lowest(&self) -> Height {
        self.wanted.unwrap_or(self.executed.next())
    }

    pub(crate) fn receive(&mut self, from: NodeIndex, height: Height, share: Share) {
        if (self.lowest()..self.lowest().plus(AHEAD_MAX)).contains(&height) {
            self.drawings.entry(height).or_default().shares.add(from.0.into(), share);
        }
    }

    /// Idle subnets make blocks too, so this needs no deadline of its own to resend by.
    pub(crate) fn poll(&mut self, now: Time, certifier: &mut Certifier, out: &mut Outbox) {
        let Some(wanted) = self.wanted else { return };
        for height in (wanted.0..=self.executed.0).take(HEIGHTS_AT_ONCE as usize).map(Height) {
            let message = Draw::message(self.network, self.me.subnet, height);
            let drawing = self.drawings.entry(height).or_default();
            let (share, send_at) = drawing.own.get_or_insert_with(|| (certifier.sign(&message), now));
            if now >= *send_at {
                drawing.shares.add(self.me.index.0.into(), *share);
                out.broadcast(PeerMessage::DrawShare(height, *share));
                *send_at = now + RESEND;
            }
            if drawing.draw.is_none() {
                let signature = certifier.combine(&message, &mut drawing.shares);
                drawing.draw = signature.map(|signature| Draw { height, signature });
            }
        }
    }

    pub(crate) fn ready(&self) -> impl Iterator<Item = Draw> {
        self.drawings.values().filter_map(|drawing| drawing.draw)
    }
}

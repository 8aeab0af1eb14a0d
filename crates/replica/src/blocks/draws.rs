//! Randomness for cells: a threshold signature on the height that asked, made only once that height is final.

use std::collections::BTreeMap;

use tess_crypto::threshold::{Share, Shares};
use tess_peers::RoundTrip;
use tess_protocol::{BlockHash, Draw, Height, NetworkId, NodeId, NodeIndex, Time};
use tess_signer::Signer;

use crate::PeerMessage;
use crate::certification::share_combiner::ShareCombiner;
use crate::outbox::Outbox;

/// Gathers the shares of the draw that the state is waiting for.
pub(crate) struct Draws {
    network: NetworkId,
    me: NodeId,
    /// Each peer's latest share, which may be for a height that this replica has yet to execute.
    offered: BTreeMap<NodeIndex, (Height, Share)>,
    wanted: Option<Drawing>,
}

struct Drawing {
    height: Height,
    block: BlockHash,
    shares: Shares,
    send_at: Time,
    times_sent: u32,
    draw: Option<Draw>,
}

impl Draws {
    pub(crate) fn new(network: NetworkId, me: NodeId) -> Self {
        Self { network, me, offered: BTreeMap::new(), wanted: None }
    }

    pub(crate) fn want(&mut self, now: Time, wanted: Option<(Height, BlockHash)>) {
        if self.wanted.as_ref().map(|drawing| (drawing.height, drawing.block)) != wanted {
            self.wanted = wanted.map(|(height, block)| {
                let shares = Shares::new(&Draw::message(self.network, self.me.subnet, height, block));
                Drawing { height, block, shares, send_at: now, times_sent: 0, draw: None }
            });
        }
    }

    /// The shares so far are of keys that no longer count.
    pub(crate) fn change_epoch(&mut self, now: Time) {
        self.offered.clear();
        let wanted = self.wanted.take().map(|drawing| (drawing.height, drawing.block));
        self.want(now, wanted);
    }

    pub(crate) fn receive(&mut self, from: NodeIndex, height: Height, share: Share) {
        self.offered.insert(from, (height, share));
    }

    /// Idle subnets make blocks too, so this needs no deadline of its own to resend by.
    pub(crate) fn poll(
        &mut self,
        now: Time,
        round_trip: RoundTrip,
        signer: &Signer,
        combiner: &mut ShareCombiner,
        out: &mut Outbox,
    ) {
        let Some(Drawing { height, block, shares, send_at, times_sent, draw }) = &mut self.wanted else {
            return;
        };
        if now >= *send_at
            && let Some(share) = signer.sign_draw(*height, *block)
        {
            // Only a peer's first share counts, and one that sent a bad one may have been repaired.
            *shares = Shares::new(&Draw::message(self.network, self.me.subnet, *height, *block));
            self.offered.insert(self.me.index, (*height, share));
            out.broadcast(PeerMessage::DrawShare(*height, share));
            *times_sent = times_sent.saturating_add(1);
            *send_at = now + round_trip.backoff(*times_sent);
        }
        for (peer, (_, share)) in self.offered.iter().filter(|(_, (offered, _))| offered == height) {
            shares.add(peer.0.into(), *share);
        }
        if draw.is_none() {
            *draw = combiner.combine(now, shares, *times_sent > 1).map(|signature| Draw {
                height: *height,
                block: *block,
                signature,
            });
        }
    }

    pub(crate) fn ready(&self) -> Option<Draw> {
        self.wanted.as_ref()?.draw
    }
}

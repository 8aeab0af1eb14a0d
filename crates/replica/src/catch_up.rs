//! Deciding that the chain will not bring this replica up to date, and which snapshot will.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_peers::Peers;
use tess_protocol::{Certificate, Height, NodeIndex, NodeSet, Subnet, SubnetId, Time};
use tess_state::{Received, SnapshotRequest, SnapshotResponse};

use crate::PeerMessage;
use crate::certifier::Certifier;
use crate::job::StateTask;
use crate::ledger::Ledger;
use crate::outbox::Outbox;
use crate::piece_fetcher::PieceFetcher;
use crate::retention::{PIN_SPAN, PINS_MAX};
use crate::snapshot_server::REQUESTS_PER_SOURCE;

/// What has not come in this long is not coming: a block from peers who are ahead, a piece, or a peer's offers.
const TIMEOUT: Duration = Duration::from_secs(1);
/// A replica that is not current asks for offers this often, so that a few may be lost.
const OFFER_INTERVAL: Duration = TIMEOUT.checked_div(4).unwrap();
/// Peers keep no blocks that are older than this.
const HISTORY: Duration = PIN_SPAN.saturating_mul(PINS_MAX as u32 + 1);

/// Chooses a snapshot for a replica that is not current, and has it fetched. Execution waits meanwhile.
///
/// A snapshot that f + 1 peers offer has an honest source, and is fetched to the end. Any other may have only liars
/// for sources, who can serve true pieces very slowly. So each peer that offers one gets a turn of limited length, and
/// between turns the replica executes what blocks it has. What was fetched is kept throughout.
pub(crate) struct CatchUp {
    subnet: SubnetId,
    faults: usize,
    quorum: usize,
    /// What each peer last said it can serve, and when. A certificate is checked only when it is chosen.
    offers: BTreeMap<NodeIndex, (Time, Vec<Certificate>)>,
    ask_at: Time,
    turns: usize,
    target: Option<Target>,
    /// The state is wrong, so there is no going on from it.
    needs_snapshot: bool,
}

/// The snapshot being fetched.
struct Target {
    certificate: Certificate,
    turn_ends: Time,
    pieces: PieceFetcher,
}

impl CatchUp {
    pub(crate) fn new(now: Time, id: SubnetId, subnet: &Subnet) -> Self {
        let (faults, quorum) = (subnet.faults(), subnet.quorum());
        Self {
            subnet: id,
            faults,
            quorum,
            offers: BTreeMap::new(),
            ask_at: now,
            turns: 0,
            target: None,
            needs_snapshot: false,
        }
    }

    pub(crate) fn is_syncing(&self) -> bool {
        self.target.is_some() || self.needs_snapshot
    }

    pub(crate) fn need_snapshot(&mut self) {
        self.needs_snapshot = true;
    }

    /// The height of the snapshot being fetched, or 0.
    pub(crate) fn target(&self) -> Height {
        self.target.as_ref().map_or(Height::GENESIS, |target| target.certificate.header.height)
    }

    /// The replica has adopted a state, by whatever means.
    pub(crate) fn finished(&mut self) {
        (self.target, self.needs_snapshot) = (None, false);
    }

    pub(crate) fn receive_offers(&mut self, now: Time, from: NodeIndex, mut offers: Vec<Certificate>) {
        offers.retain(|offer| offer.header.subnet == self.subnet);
        offers.truncate(PINS_MAX);
        self.offers.insert(from, (now, offers));
    }

    pub(crate) fn want_pieces(&mut self, requests: Vec<SnapshotRequest>) {
        if let Some(target) = &mut self.target {
            target.pieces.want(requests);
        }
    }

    pub(crate) fn receive_piece(&mut self, from: NodeIndex, piece: SnapshotResponse, out: &mut Outbox) {
        if let Some(target) = &mut self.target
            && target.pieces.accept(from, &piece)
        {
            let certificate = target.certificate;
            out.state(StateTask::ReceivePiece { from, piece, window: self.window(&certificate) });
        }
    }

    /// A peer that has not served what it offered is no source until it offers again.
    pub(crate) fn piece_checked(
        &mut self,
        now: Time,
        from: NodeIndex,
        received: Received,
        bytes: usize,
        peers: &mut Peers,
    ) {
        match received {
            Received::True => self.target.iter_mut().for_each(|target| target.pieces.took(now, bytes)),
            Received::False | Received::Gone => _ = self.offers.remove(&from),
            Received::Ignored => {}
        }
        if received == Received::False {
            peers.health.failed(now, from);
        }
    }

    /// To be called only while the replica is not current.
    pub(crate) fn poll(
        &mut self,
        now: Time,
        ledger: &Ledger,
        certifier: &mut Certifier,
        peers: &mut Peers,
        out: &mut Outbox,
    ) {
        if now >= self.ask_at {
            self.ask_at = now + OFFER_INTERVAL;
            self.offers.retain(|_, (heard, _)| now.since(*heard) < TIMEOUT);
            out.broadcast(PeerMessage::FetchSnapshots);
            if let Some(height) = ledger.gap_below().filter(|_| !self.is_syncing()) {
                out.broadcast(PeerMessage::FetchBlocks(height));
            }
            self.review_target(now, ledger, certifier, peers, out);
        }
        let sources = self.target.as_ref().map_or(NodeSet::EMPTY, |target| self.sources(&target.certificate));
        if let Some(target) = &mut self.target {
            for (peer, request) in target.pieces.poll(now, sources, TIMEOUT, peers) {
                out.tell(peer, PeerMessage::FetchPiece(request));
            }
        }
    }

    fn review_target(
        &mut self,
        now: Time,
        ledger: &Ledger,
        certifier: &mut Certifier,
        peers: &Peers,
        out: &mut Outbox,
    ) {
        let current =
            self.target.as_ref().map(|target| (self.sources(&target.certificate).len(), target.turn_ends));
        if current.is_some_and(|(sources, _)| sources > self.faults) {
            return;
        }
        let is_stalled = ledger.idle_since().is_some_and(|since| now.since(since) >= TIMEOUT);
        let is_useful = |Certificate { header, .. }: &&Certificate| {
            let is_far = header.time.since(ledger.executed_time()) > HISTORY;
            header.height > ledger.executed_height() && (self.is_syncing() || is_stalled || is_far)
        };
        let newest = |offers: &mut dyn Iterator<Item = &Certificate>| {
            offers.filter(is_useful).max_by_key(|offer| offer.header.height).copied()
        };
        let offered = self.offers.values().flat_map(|(_, offers)| offers);
        let trusted = newest(&mut offered.filter(|offer| self.sources(offer).len() > self.faults));
        let candidates: Vec<_> = match (trusted, current) {
            (Some(trusted), _) => vec![trusted],
            (None, Some((sources, turn_ends))) => {
                self.target.take_if(|_| sources == 0 || now >= turn_ends);
                return;
            }
            (None, None) => {
                let useful =
                    self.offers.iter().filter(|(_, (_, offers))| newest(&mut offers.iter()).is_some());
                let in_turn =
                    peers.health.best_first(now, useful.map(|(peer, _)| *peer).collect(), self.turns);
                in_turn.iter().filter_map(|peer| newest(&mut self.offers[peer].1.iter())).collect()
            }
        };
        for certificate in candidates {
            if certifier.verify(now, self.sources(&certificate), &certificate) {
                let (from, to) = (ledger.executed_height(), certificate.header.height);
                tracing::info!(%from, %to, "fetching a snapshot");
                // Peers that can make a quorum agree on a new pin within this time.
                let turn_ends = now + PIN_SPAN;
                let pieces = PieceFetcher::new(certificate.header.root, self.quorum);
                (self.target, self.turns) = (Some(Target { certificate, turn_ends, pieces }), self.turns + 1);
                return out.state(StateTask::Download { certificate, window: self.window(&certificate) });
            }
        }
    }

    /// How many requests the state worker should keep open.
    fn window(&self, certificate: &Certificate) -> usize {
        self.sources(certificate).len().max(1) * REQUESTS_PER_SOURCE
    }

    fn sources(&self, certificate: &Certificate) -> NodeSet {
        let holding = self.offers.iter().filter(|(_, (_, offers))| offers.contains(certificate));
        holding.map(|(peer, _)| *peer).collect()
    }

    pub(crate) fn deadline(&self) -> Time {
        self.ask_at.min(self.target.as_ref().map_or(Time::NEVER, |target| target.pieces.deadline()))
    }
}

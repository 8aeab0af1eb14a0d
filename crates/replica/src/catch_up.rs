//! Deciding that the chain will not bring this replica up to date, and which snapshot will.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_protocol::{Certificate, Height, NodeIndex, NodeSet, SubnetId, Time};
use tess_state::SnapshotResponse;

use crate::PeerMessage;
use crate::certifier::Certifier;
use crate::job::StateTask;
use crate::ledger::Ledger;
use crate::outbox::Outbox;
use crate::retention::PINS_MAX;

const ASK_PACE: Duration = Duration::from_millis(250);
/// If no block has come for this long while peers are ahead, they no longer have it.
const STALL: Duration = Duration::from_secs(1);
/// Further behind than this, a snapshot is quicker than the blocks.
const REPLAY_MAX: Duration = Duration::from_secs(20);
/// A peer that leaves this many questions in a row unanswered is taken for dead, and its offers with it.
const UNANSWERED_MAX: u32 = 4;
const FAILURES_REMEMBERED: usize = 16;
/// One peer's pieces that wait for the state worker. A download asks it for two at a time.
const PIECES_MAX: usize = 8;
/// How long peers that may all be liars have to serve a snapshot, before others get a turn.
const TURN: Duration = Duration::from_secs(10);

pub(crate) struct CatchUp {
    subnet: SubnetId,
    faults: usize,
    /// What each peer last said it can serve. Checked only when chosen.
    offers: BTreeMap<NodeIndex, Vec<Certificate>>,
    unanswered: BTreeMap<NodeIndex, u32>,
    /// The latest snapshots that could not be fetched. They are tried again only if there is no other.
    failed: VecDeque<Height>,
    /// The last f peers that had a turn and did not finish, so that liars cannot take every turn.
    doubted: VecDeque<NodeIndex>,
    turn_ends: Time,
    ask_at: Time,
    mode: Mode,
    pieces: BTreeMap<NodeIndex, usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Following,
    Fetching(Certificate),
}

impl CatchUp {
    pub(crate) fn new(now: Time, subnet: SubnetId, faults: usize) -> Self {
        Self {
            subnet,
            faults,
            offers: BTreeMap::new(),
            unanswered: BTreeMap::new(),
            failed: VecDeque::new(),
            doubted: VecDeque::new(),
            turn_ends: now,
            ask_at: now,
            mode: Mode::Following,
            pieces: BTreeMap::new(),
        }
    }

    pub(crate) fn is_syncing(&self) -> bool {
        self.mode != Mode::Following
    }

    /// Those who offered the snapshot have not served it. They may be dead, so every offer must be made anew.
    pub(crate) fn stranded(&mut self) {
        if let Mode::Fetching(target) = self.mode {
            self.failed.truncate(FAILURES_REMEMBERED - 1);
            self.failed.push_front(target.header.height);
            self.doubt_holders(&target);
            self.finished();
        }
    }

    /// The height of the snapshot being fetched, or 0.
    pub(crate) fn target(&self) -> Height {
        if let Mode::Fetching(target) = self.mode { target.header.height } else { Height::GENESIS }
    }

    pub(crate) fn finished(&mut self) {
        self.mode = Mode::Following;
        self.offers.clear();
    }

    pub(crate) fn receive_offers(&mut self, from: NodeIndex, mut offers: Vec<Certificate>) {
        offers.retain(|offer| offer.header.subnet == self.subnet);
        offers.truncate(PINS_MAX);
        self.offers.insert(from, offers);
        self.unanswered.insert(from, 0);
    }

    pub(crate) fn receive_piece(
        &mut self,
        now: Time,
        from: NodeIndex,
        piece: SnapshotResponse,
        out: &mut Outbox,
    ) {
        let waiting = self.pieces.entry(from).or_default();
        if self.mode != Mode::Following && *waiting < PIECES_MAX {
            *waiting += 1;
            out.state(StateTask::ReceivePiece { now, from, piece });
        }
    }

    pub(crate) fn piece_taken(&mut self, from: NodeIndex) {
        self.pieces.entry(from).and_modify(|waiting| *waiting -= 1);
    }

    /// To be called only while the replica is not current.
    pub(crate) fn poll(&mut self, now: Time, ledger: &Ledger, certifier: &Certifier, out: &mut Outbox) {
        if now < self.ask_at {
            return;
        }
        self.ask_at = now + ASK_PACE;
        self.unanswered.retain(|_, questions| *questions < UNANSWERED_MAX);
        self.offers.retain(|peer, _| self.unanswered.contains_key(peer));
        self.unanswered.values_mut().for_each(|questions| *questions += 1);
        out.broadcast(PeerMessage::FetchSnapshots);
        if let Some(height) = ledger.gap_below().filter(|_| !self.is_syncing()) {
            out.broadcast(PeerMessage::FetchBlocks(height));
        }

        let stalled = ledger.idle_since().is_some_and(|since| now.since(since) >= STALL);
        let target = match self.mode {
            Mode::Fetching(target) => Some(self.reconsider(now, target, ledger.executed_height(), certifier)),
            Mode::Following => self.choose(certifier, |offer| {
                let far = offer.header.time.since(ledger.executed_time()) > REPLAY_MAX;
                offer.header.height > ledger.executed_height() && (stalled || far)
            }),
        };
        if let Some(certificate) = target {
            if self.mode != Mode::Fetching(certificate) {
                self.turn_ends = now + TURN;
                tracing::info!(from = %ledger.executed_height(), to = %certificate.header.height, "fetching a snapshot");
            }
            self.mode = Mode::Fetching(certificate);
            out.state(StateTask::Download { now, certificate, peers: self.holders(&certificate) });
        }
    }

    /// Liars can serve true pieces just fast enough not to be dropped, so a snapshot that only they may hold is
    /// given up for one that an honest peer does, or else when their turn is over. What was fetched is kept.
    fn reconsider(
        &mut self,
        now: Time,
        target: Certificate,
        executed: Height,
        certifier: &Certifier,
    ) -> Certificate {
        if self.has_honest_holder(&target) {
            return target;
        }
        let is_over = now >= self.turn_ends;
        if is_over {
            self.doubt_holders(&target);
            self.turn_ends = now + TURN;
        }
        let may_leave = is_over || self.support(&target) == 0;
        let best = self.choose(certifier, |offer| offer.header.height > executed);
        best.filter(|best| self.has_honest_holder(best) || may_leave && self.support(best) > 0)
            .unwrap_or(target)
    }

    fn doubt_holders(&mut self, certificate: &Certificate) {
        if !self.has_honest_holder(certificate) {
            let holders = self.holders(certificate);
            self.doubted.retain(|peer| !holders.contains(*peer));
            holders.iter().for_each(|peer| self.doubted.push_front(peer));
            self.doubted.truncate(self.faults);
        }
    }

    fn has_honest_holder(&self, certificate: &Certificate) -> bool {
        self.holders(certificate).len() > self.faults
    }

    /// How many peers stand behind an offer. f + 1 are as good as all.
    fn support(&self, offer: &Certificate) -> usize {
        if self.has_honest_holder(offer) {
            return self.faults + 1;
        }
        self.holders(offer).iter().filter(|peer| !self.doubted.contains(peer)).count()
    }

    /// The newest of the genuine offers with most support.
    fn choose(
        &mut self,
        certifier: &Certifier,
        is_useful: impl Fn(&Certificate) -> bool,
    ) -> Option<Certificate> {
        loop {
            let offers = self.offers.values().flatten().filter(|offer| is_useful(offer));
            let best = *offers.max_by_key(|offer| {
                let (support, height) = (self.support(offer), offer.header.height);
                (support > 0, !self.failed.contains(&height), support, height)
            })?;
            if certifier.verifies(&best) {
                return Some(best);
            }
            self.offers.retain(|_, offers| !offers.contains(&best));
        }
    }

    fn holders(&self, certificate: &Certificate) -> NodeSet {
        self.offers.iter().filter(|(_, offers)| offers.contains(certificate)).map(|(peer, _)| *peer).collect()
    }

    pub(crate) fn deadline(&self) -> Time {
        self.ask_at
    }
}

//! Deciding that the chain will not bring this replica up to date, and which snapshot will.
//!
//! **`snapshot.when`.** A node that is not current asks for offers four times a second, and after each
//! snapshot. Each peer may answer once, and its offer lapses after a second or when it fails to serve it. The
//! node fetches a snapshot in three cases. It goes on executing meanwhile, and takes whichever gets there
//! first.
//!
//! - It is over 20 s behind. Once execution has won a race, a snapshot must be 5 s further ahead than the
//!   loser was, or 25 s further than the fetching took.
//! - Its waits for blocks add up to a second, less an eighth of the block time that they gained.
//! - f + 1 peers offer a snapshot that saves 2 billion gas, as `checkpoint.when` counts it, since a full
//!   subnet goes on as fast as a replay. This case lapses once execution has won, or while `flow.checkpoint`
//!   stops execution. While f + 1 peers are stalled, 1 billion always suffices, and each nanosecond of a slow
//!   node's replay (`flow.speed`) counts as a unit.
//!
//! Pieces wait for the node's own blocks. So blocks that are over half full are handed to execution singly,
//! and others in twos. While the snapshot has f + 1 sources, the replay also *pauses* once, for half of what
//! it would take beyond its first billion gas, and at most 5 s. That is all that liars or a slow link can
//! make it lose.
//!
//! **`snapshot.cold`.** Suppose that the state is larger than the memory budget, and that blocks read a
//! record for each 80,000 of their gas. If they also rewrite what they read, fetching their changes takes as
//! long as executing them, up to the time of a whole copy. So a node whose blocks come fetches only if that
//! halves the gap: when it is over 20 s and two whole copies behind. A copy is taken to go at 30 MB/s, or to
//! last as long as the node's last download if that is longer.
//!
//! If the blocks only read, it replays a gap of up to 20 s, unless f + 1 peers are stalled.
//!
//! **`snapshot.gains`.** A node that has adopted a snapshot has kept the blocks after it, and a further
//! download shares the state worker with their replay. So it gives that download up once it has taken 2 s,
//! half the block time that it would save, and as long as its pause and the replay alone would have, as
//! `checkpoint.when` counts that. The next snapshot must then be twice as far ahead, and at least 20 s. This
//! lapses while blocks do not come, or f + 1 peers are stalled.
//!
//! **`snapshot.which`.** Of the pins that f + 1 peers offer, a node takes the one with most sources, counting
//! up to n - f - 1, and among those the newest. After two seconds it keeps to that pin.
//!
//! Any other pin may have only liars for sources. So without such a pin, peers take turns by index: a second
//! each, and one second more after every f + 1 turns. The download goes on if the peer whose turn it is
//! offers that pin, and otherwise turns to the peer's newest.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tess_failpoints::{Failpoint, probe};
use tess_peers::Peers;
use tess_protocol::{Certificate, Height, NodeIndex, NodeSet, Subnet, SubnetId, Time};
use tess_state::{Received, SnapshotRequest, SnapshotResponse};

use crate::PeerMessage;
use crate::blocks::block_store::BlockStore;
use crate::blocks::flow_control::FlowControl;
use crate::certification::certifier::{Certifier, UNCERTIFIED_MAX};
use crate::job::{DiskUse, StateTask};
use crate::outbox::Outbox;
use crate::recovery::ancestry::AncestryCheck;
use crate::recovery::old_states::{OFFERS_MAX, PIN_SPAN, PINS_MAX};
use crate::recovery::piece_fetcher::{PLACES_MIN, PieceFetcher};

/// What has not come in this long is not coming: a block from peers who are ahead, a piece, or a peer's offers.
const TIMEOUT: Duration = Duration::from_secs(1);
/// A replica that is not current asks for offers this often, so that a few may be lost.
const OFFER_INTERVAL: Duration = TIMEOUT.checked_div(4).unwrap();
/// Rule `snapshot.consensus-ahead`. A download that ends sooner than this is not worth going ahead of.
const SHORT_DOWNLOAD: Duration = Duration::from_millis(500);
/// Rule `snapshot.which`. Long enough to hear every peer's offers, and shorter than the time to the next pin.
const SETTLING: Duration = Duration::from_secs(2);
/// Rule `snapshot.when`. A snapshot is worth fetching if it saves a replay of this much gas, which takes about two seconds.
const REPLAY_GAS_MAX: u64 = 2_000_000_000;
/// The same while the subnet is stalled. It is more than rule `making.room` lets a node lag whose share is needed.
const URGENT_REPLAY_GAS_MAX: u64 = 1_000_000_000;
/// Rule `snapshot.when`. A replay pauses for a download for at most this long, since its cost is only an estimate.
const PAUSE_MAX: Duration = Duration::from_secs(5);
/// Rule `snapshot.cold`. About how fast a cold state is copied, over a link of 300 Mbit/s.
const COPY_BYTES_PER_MS: u64 = 30_000;
/// Peers need not keep blocks that are older than this.
const HISTORY: Duration = PIN_SPAN.saturating_mul(PINS_MAX as u32 + 1);

/// Rules `snapshot.when` and `snapshot.which`. Chooses a snapshot for a replica that is not current, and has it fetched. Execution goes on
/// meanwhile, after a bounded pause, and whichever of the two reaches the snapshot's height first wins.
///
/// A snapshot that f + 1 peers offer has an honest source. Any other may have only liars for sources, who can serve
/// true pieces very slowly, so those peers take turns. What was fetched is kept throughout.
pub(crate) struct CatchUp {
    subnet: SubnetId,
    faults: usize,
    quorum: usize,
    /// What each peer last said it can serve, and when. A certificate is checked only when it is chosen.
    offers: BTreeMap<NodeIndex, (Time, Vec<Certificate>)>,
    ask_at: Time,
    /// Rule `catch-up.stalled`. When each peer that is stalled last said so.
    stalled: BTreeMap<NodeIndex, Time>,
    /// The peers that have answered the last question. Each may answer once.
    answered: NodeSet,
    /// How many turns there have been since the replica was last current, and who had the last.
    turns: usize,
    last_turn: NodeIndex,
    target: Option<Target>,
    pub(crate) ancestry: AncestryCheck,
    /// The last snapshot that was turned to, and when. It outlasts a moment without sources.
    chosen: Option<(Certificate, Time)>,
    /// Since when there has been a target without a break.
    fetching_since: Time,
    /// How far ahead of execution the target was when it was turned to.
    target_lead: Duration,
    /// The same in heights.
    target_heights: u64,
    /// Rule `snapshot.gains`. How long the download took, if a snapshot has been adopted since the replica was last current. It has
    /// kept the blocks after that.
    fetched_in: Option<Duration>,
    pub(crate) disk_use: DiskUse,
    /// Whether the replica has found itself behind since it was last current, or adopted a state.
    is_replaying: bool,
    /// Rule `snapshot.when`. Once execution has won a race, only a snapshot that is further ahead than this is worth fetching.
    lead_min: Option<Duration>,
    /// Rule `snapshot.when`. When the replay's pause began, and its length. There is only one until a state is adopted or the replica is
    /// current, so liars gain nothing by making a download begin again.
    pause: Option<(Time, Duration)>,
    /// The state is wrong, so there is no going on without a snapshot of at least this height.
    needed: Option<Height>,
}

/// The snapshot being fetched.
struct Target {
    certificate: Certificate,
    /// Until then it is given up only for want of sources, so liars cannot keep the download changing direction.
    kept_until: Time,
    pieces: PieceFetcher,
    /// The answers to open requests that wait for the proof of the state's ancestry.
    held: Vec<(NodeIndex, SnapshotResponse)>,
}

impl CatchUp {
    pub(crate) fn new(now: Time, id: SubnetId, subnet: &Subnet) -> Self {
        Self {
            subnet: id,
            faults: subnet.faults(),
            quorum: subnet.quorum(),
            offers: BTreeMap::new(),
            ask_at: now,
            stalled: BTreeMap::new(),
            answered: NodeSet::EMPTY,
            turns: 0,
            last_turn: NodeIndex(0),
            target: None,
            ancestry: AncestryCheck::default(),
            chosen: None,
            fetching_since: now,
            target_lead: Duration::ZERO,
            target_heights: 0,
            fetched_in: None,
            disk_use: DiskUse::Little,
            is_replaying: false,
            lead_min: None,
            pause: None,
            needed: None,
        }
    }

    pub(crate) fn is_syncing(&self) -> bool {
        self.target.is_some() || self.needed.is_some()
    }

    /// Whether execution must wait for a snapshot.
    pub(crate) fn needs_snapshot(&self) -> bool {
        self.needed.is_some() || (Failpoint::SourcesDoNotTakeTurns.is_set() && self.target.is_some())
    }

    pub(crate) fn need_snapshot(&mut self, at_least: Height) {
        self.needed = Some(at_least);
    }

    /// See [`AncestryCheck::has_diverged`].
    pub(crate) fn doubt_own_chain(&mut self) {
        self.ancestry.has_diverged = true;
    }

    /// The height of the snapshot being fetched, or 0.
    pub(crate) fn target(&self) -> Height {
        self.target.as_ref().map_or(Height::GENESIS, |target| target.certificate.header.height)
    }

    /// Rule `snapshot.consensus-ahead`. The snapshot being fetched, if it is above `finalized` and some honest peer can lead
    /// consensus on from it.
    pub(crate) fn target_ahead_of(&self, finalized: Height) -> Option<Certificate> {
        let certificate = self.target.as_ref().map(|target| target.certificate);
        let certificate = certificate.filter(|it| self.ancestry.allows(&it.header));
        certificate.filter(|it| it.header.height > finalized && self.sources(it).len() > self.faults)
    }

    /// The replica has adopted a state, by whatever means.
    pub(crate) fn finished(&mut self, now: Time, is_snapshot: bool) {
        (self.fetched_in, self.is_replaying) = (is_snapshot.then(|| now.since(self.fetching_since)), false);
        (self.target, self.chosen, self.pause, self.needed) = (None, None, None, None);
        // A later snapshot may be worth fetching too, so the offers are looked at again at once.
        self.ask_at = self.ask_at - OFFER_INTERVAL;
    }

    /// Rule `snapshot.when`. Until when execution should leave the state worker to the download.
    pub(crate) fn pauses_replay_until(&self) -> Option<Time> {
        self.pause.filter(|_| self.has_honest_source()).map(|(began, length)| began + length)
    }

    fn has_honest_source(&self) -> bool {
        self.target.as_ref().is_some_and(|target| self.sources(&target.certificate).len() > self.faults)
    }

    /// Rule `snapshot.when`. Each round of pieces waits for the block that is being executed, so a long replay slows the download
    /// that would save it. The pause is half of what the replay takes beyond the first second, in case the download loses.
    fn review_pause(&mut self, now: Time, store: &BlockStore, flow: &FlowControl) {
        let gas = self.gas_to_reach(self.target(), store, flow).saturating_sub(URGENT_REPLAY_GAS_MAX);
        if gas > 0 && self.has_honest_source() {
            self.pause.get_or_insert((now, Duration::ZERO)).1 = Duration::from_nanos(gas / 2).min(PAUSE_MAX);
        }
    }

    fn gas_to_reach(&self, height: Height, store: &BlockStore, flow: &FlowControl) -> u64 {
        if self.is_urgent() {
            flow.urgent_gas_to_reach(height, store)
        } else {
            flow.gas_to_reach(height, store)
        }
    }

    pub(crate) fn executed(&mut self, height: Height) {
        let overtaken = self.target.take_if(|target| target.certificate.header.height <= height);
        probe!("catch-up: execution overtakes a download", overtaken.is_some());
        if overtaken.is_some() {
            // Another download that saves no more would lose too, and only take the state's thread from execution.
            // The node is no further behind now than the snapshot is old, however far back it began.
            let lag_max = HISTORY + self.ask_at.since(self.fetching_since);
            self.lead_min = self.lead_min.max(Some(HISTORY.max(self.target_lead.min(lag_max) + PIN_SPAN)));
        }
    }

    /// Rule `snapshot.gains`. A download shares the state worker with the replay, so one that is too slow can keep both from
    /// ending. It is given up once it can neither halve the gap nor beat a replay that had the worker to itself.
    fn give_up_if_too_slow(&mut self, now: Time, store: &BlockStore, flow: &FlowControl) {
        let replay_gas = flow.gas_to_reach(store.executed_height().plus(self.target_heights), store);
        // A pause cannot be won back, and a download that ends before the paused replay still gains.
        let replay =
            Duration::from_nanos(replay_gas) + self.pause.map_or(Duration::ZERO, |(_, length)| length);
        let allowed = (self.target_lead / 2).max(replay).max(SETTLING);
        let has_blocks =
            self.fetched_in.is_some() && self.needed.is_none() && flow.starved_for(now, store) < TIMEOUT;
        if self.target.is_some()
            && has_blocks
            && !self.is_urgent()
            && now.since(self.fetching_since) > allowed
        {
            probe!("catch-up: a download is given up for the replay");
            tracing::info!(to = %self.target(), "the snapshot comes too slowly; replaying its blocks instead");
            (self.target, self.chosen) = (None, None);
            self.lead_min = self.lead_min.max(Some(HISTORY.max(2 * self.target_lead)));
        }
    }

    /// Rule `snapshot.cold`. To be called while the replica is not current. Returns true once, if the peers should get a new chance
    /// to send blocks: the wait so far may have been the replica's own pause.
    pub(crate) fn begin_replay(&mut self) -> bool {
        !std::mem::replace(&mut self.is_replaying, true) && self.disk_use != DiskUse::Little
    }

    pub(crate) fn caught_up(&mut self) {
        (self.turns, self.lead_min, self.pause, self.fetched_in) = (0, None, None, None);
        self.is_replaying = false;
    }

    pub(crate) fn receive_offers(&mut self, now: Time, from: NodeIndex, mut offers: Vec<Certificate>) {
        if self.answered.insert(from) || Failpoint::SourcesDoNotTakeTurns.is_set() {
            offers.retain(|offer| offer.header.subnet == self.subnet);
            offers.truncate(OFFERS_MAX);
            self.offers.insert(from, (now, offers));
        }
    }

    /// The liars of two epochs must not add up to f + 1 sources.
    pub(crate) fn forget_offers_of(&mut self, replaced: NodeSet) {
        self.offers.retain(|peer, _| !replaced.contains(*peer));
    }

    pub(crate) fn receive_stalled(&mut self, now: Time, from: NodeIndex) {
        let was_urgent = self.is_urgent();
        self.stalled.insert(from, now);
        // Calls are waiting, so the offers that came with this word are looked at now, and not at the next question.
        if self.is_urgent() && !was_urgent {
            self.ask_at = now;
        }
    }

    /// Rule `catch-up.stalled`. Whether an honest peer is waiting for a certificate, which may need this replica's share.
    fn is_urgent(&self) -> bool {
        self.stalled.len() > self.faults && !Failpoint::SourcesDoNotTakeTurns.is_set()
    }

    /// Rule `flow.certificates`. Whether the next certificate may need this replica's share.
    pub(crate) fn may_be_needed(&self) -> bool {
        self.stalled.len() > self.faults || self.quorum == 1
    }

    pub(crate) fn awaits(&self, from: NodeIndex, piece: &SnapshotResponse) -> bool {
        self.target.as_ref().is_some_and(|target| target.pieces.awaits(from, piece))
    }

    pub(crate) fn want_pieces(&mut self, requests: Vec<SnapshotRequest>) {
        if let Some(target) = &mut self.target {
            target.pieces.want(requests);
        }
    }

    pub(crate) fn receive_piece(
        &mut self,
        now: Time,
        from: NodeIndex,
        piece: SnapshotResponse,
        out: &mut Outbox,
    ) {
        if let Some(target) = &mut self.target
            && target.pieces.accept(now, from, &piece)
        {
            target.held.push((from, piece));
            self.release_pieces(now, out);
        }
    }

    pub(crate) fn receive_ancestry(
        &mut self,
        now: Time,
        from: NodeIndex,
        witness: &[u8],
        store: &BlockStore,
        is_restored: bool,
        out: &mut Outbox,
    ) {
        if let Some(target) = &self.target {
            self.ancestry.receive(from, target.certificate.header, witness, store, self.faults, is_restored);
            self.release_pieces(now, out);
        }
    }

    fn release_pieces(&mut self, now: Time, out: &mut Outbox) {
        let Some(target) = self.target.as_mut().filter(|it| self.ancestry.allows(&it.certificate.header))
        else {
            return;
        };
        let certificate = target.certificate;
        for (from, piece) in std::mem::take(&mut target.held) {
            let (window, has_honest_source) = (self.window(now, &certificate), self.has_honest_source());
            out.state(StateTask::ReceivePiece { from, has_honest_source, piece, window });
        }
    }

    /// A peer that has not served what it offered is no source until it has been asked for offers again.
    pub(crate) fn piece_checked(
        &mut self,
        now: Time,
        from: NodeIndex,
        received: Received,
        bytes: usize,
        peers: &mut Peers,
    ) {
        probe!("catch-up: a source no longer holds the snapshot", received == Received::Gone);
        probe!("catch-up: a source sends a false piece", received == Received::False);
        match received {
            Received::True => self.target.iter_mut().for_each(|target| target.pieces.took(now, from, bytes)),
            Received::False | Received::Gone => _ = self.offers.remove(&from),
            Received::Ignored => {}
        }
        if received == Received::False {
            peers.health.failed(now, from);
        }
    }

    /// To be called only while the replica is not current. Returns certificates that execution is too far
    /// behind to get from the certifier (rule `pins.restart`). An honest peer has offered each, so they need no check.
    pub(crate) fn poll(
        &mut self,
        now: Time,
        (store, flow): (&BlockStore, &FlowControl),
        finalized: Height,
        certifier: &mut Certifier,
        peers: &mut Peers,
        out: &mut Outbox,
    ) -> Vec<Certificate> {
        let mut ahead = Vec::new();
        if now >= self.ask_at {
            (self.ask_at, self.answered) = (now + OFFER_INTERVAL, NodeSet::EMPTY);
            self.offers.retain(|_, (heard, _)| now.since(*heard) < TIMEOUT);
            self.stalled.retain(|_, heard| now.since(*heard) < TIMEOUT / 2);
            out.broadcast(PeerMessage::FetchSnapshots);
            if let Some(height) = store.gap_below() {
                out.broadcast(PeerMessage::FetchBlocks(height));
            }
            // Rule `flow.certificates`. The peers may have no certificate for any height that this replica has executed since its last.
            if flow.awaits_certificate() {
                out.broadcast(PeerMessage::FetchCertificate(finalized));
            }
            self.ancestry.remove_forked(now, &mut self.offers, store, certifier, self.faults, out);
            self.give_up_if_too_slow(now, store, flow);
            self.review_target(now, store, flow, certifier, out);
            if let Some(Target { certificate, .. }) = &self.target {
                self.ancestry.ask(certificate.header, self.sources(certificate), store, out);
                self.release_pieces(now, out);
            }
            self.review_pause(now, store, flow);
            if self.target.is_some() && !Failpoint::SourcesDoNotTakeTurns.is_set() {
                out.broadcast(PeerMessage::KeepSnapshot(self.target()));
            }
            if let Some(target) = self.target_ahead_of(finalized)
                && now.since(self.fetching_since) >= SHORT_DOWNLOAD
            {
                out.send(self.sources(&target), PeerMessage::FetchBlocks(target.header.height.next()));
            }
            let near = store.executed_height().plus(UNCERTIFIED_MAX as u64);
            let offers = self.offers.values().flat_map(|(_, offers)| offers);
            ahead.extend(offers.filter(|it| it.header.height > near && self.sources(it).len() > self.faults));
        }
        let sources = self.target.as_ref().map_or(NodeSet::EMPTY, |target| self.sources(&target.certificate));
        if let Some(target) = &mut self.target {
            for (peer, request) in target.pieces.poll(now, sources, TIMEOUT, peers) {
                out.tell(peer, PeerMessage::FetchPiece(request));
            }
        }
        ahead
    }

    fn review_target(
        &mut self,
        now: Time,
        store: &BlockStore,
        flow: &FlowControl,
        certifier: &mut Certifier,
        out: &mut Outbox,
    ) {
        let current = self.target.as_ref().map(|target| target.certificate);
        let offers = self.useful_offers(now, store, flow, current);
        // More sources than a node can count on are no better, so a snapshot that has that many is fetched to the end.
        let support =
            |offer: &Certificate| self.sources(offer).len().min((self.quorum - 1).max(self.faults + 1));
        let trusted = offers.iter().map(|(_, offer)| *offer).filter(|offer| support(offer) > self.faults);
        // One that has been fetched for a while is left only for want of an honest source. By then a newer one differs in
        // much, and liars choose which has more sources whenever an honest peer is away.
        let settled = self.chosen.filter(|(_, since)| now.since(*since) >= SETTLING).map(|(it, _)| it);
        let settled = settled.filter(|_| !Failpoint::SourcesDoNotTakeTurns.is_set());
        let best = trusted.max_by_key(|offer| {
            (Some(*offer) == settled, support(offer), Some(*offer) == current, offer.header.height)
        });

        let sources_needed = if best.is_some() { self.faults + 1 } else { 1 };
        let is_kept =
            |target: &Target| now < target.kept_until && support(&target.certificate) >= sources_needed;
        if self.target.as_ref().is_some_and(is_kept) {
            return;
        }
        let mut is_genuine = |offer: &Certificate| {
            let is_genuine = Some(*offer) == current || certifier.verify(now, self.sources(offer), offer);
            probe!("catch-up: an offer's certificate is not believed", !is_genuine);
            is_genuine
        };
        if let Some(best) = best.filter(&mut is_genuine) {
            self.turn_to(now, best, store, out);
        } else if let Some((peer, offer)) = offers.into_iter().find(|(_, offer)| is_genuine(offer)) {
            probe!("catch-up: a peer gets a turn with a snapshot of few sources");
            (self.last_turn, self.turns) = (peer, self.turns + 1);
            self.turn_to(now, offer, store, out);
        } else {
            probe!("catch-up: a download is left without sources", self.target.is_some());
            self.target = None;
        }
    }

    /// The offers that are worth fetching: by whose turn is next, then the one under way, and then the newest first.
    fn useful_offers(
        &self,
        now: Time,
        store: &BlockStore,
        flow: &FlowControl,
        current: Option<Certificate>,
    ) -> Vec<(NodeIndex, Certificate)> {
        let is_stalled = self.needed.is_some() || flow.starved_for(now, store) >= TIMEOUT;
        // A subnet whose execution is full goes on as fast as this replica replays, so the replay alone would never end.
        // That is no reason to fetch once execution has won a race, or while it waits for a checkpoint.
        let replay_gas_max = match self.is_urgent() {
            true => URGENT_REPLAY_GAS_MAX,
            false if self.lead_min.is_none() && !flow.is_held() => REPLAY_GAS_MAX,
            false => u64::MAX,
        };
        let is_useful = |offer: &&Certificate| {
            let saves_replay = self.gas_to_reach(offer.header.height, store, flow) > replay_gas_max
                && self.sources(offer).len() > self.faults;
            let is_far = offer.header.time.since(store.executed_time()) > self.lead_min.unwrap_or(HISTORY);
            let is_quicker = (is_far || saves_replay) && !self.prefers_replay(offer, store);
            offer.header.height > store.executed_height()
                && Some(offer.header.height) >= self.needed
                && (is_stalled || is_quicker || Some(**offer) == current)
        };
        let mut useful = Vec::new();
        for (peer, (_, offers)) in &self.offers {
            useful.extend(offers.iter().filter(is_useful).map(|offer| (*peer, *offer)));
        }
        // On a thin link offers wait behind pieces and lapse, which must not cost all that has been fetched.
        useful.sort_by_key(|(peer, offer)| {
            (*peer <= self.last_turn, *peer, Some(*offer) != current, Reverse(offer.header.height))
        });
        useful
    }

    /// Rule `snapshot.cold`. Fetching the cold pages that blocks have rewritten takes as long as executing those, until that is
    /// the whole state. So a download halves the gap only if that is two whole copies long, and a race with one slows the replay.
    fn prefers_replay(&self, offer: &Certificate, store: &BlockStore) -> bool {
        let lead = offer.header.time.since(store.executed_time());
        let is_near = lead <= HISTORY && !self.is_urgent();
        match self.disk_use {
            DiskUse::Little => false,
            DiskUse::Reads => is_near,
            DiskUse::Rewrites { state_bytes } => {
                let copy = Duration::from_millis(state_bytes / COPY_BYTES_PER_MS);
                is_near || lead <= 2 * copy.max(self.fetched_in.unwrap_or_default())
            }
        }
    }

    fn turn_to(&mut self, now: Time, certificate: Certificate, store: &BlockStore, out: &mut Outbox) {
        // Turns grow, so that in the end an honest source's is long enough, however slow the network.
        let kept_until = now + TIMEOUT * (1 + self.turns / (self.faults + 1)) as u32;
        match &mut self.target {
            Some(target) if target.certificate == certificate => target.kept_until = kept_until,
            target => {
                tracing::info!(to = %certificate.header.height, "fetching a snapshot");
                probe!("catch-up: a download turns to another snapshot", target.is_some());
                self.fetching_since = if target.is_some() { self.fetching_since } else { now };
                self.chosen = self.chosen.filter(|(it, _)| *it == certificate).or(Some((certificate, now)));
                self.target_lead = certificate.header.time.since(store.executed_time());
                self.target_heights = certificate.header.height.above(store.executed_height());
                let pieces = PieceFetcher::new(certificate.header.root, self.faults);
                *target = Some(Target { certificate, kept_until, pieces, held: Vec::new() });
                out.state(StateTask::Download { certificate, window: self.window(now, &certificate) });
            }
        }
    }

    /// How many requests the state worker should keep open.
    fn window(&self, now: Time, certificate: &Certificate) -> usize {
        let sources = self.sources(certificate);
        let places = |source| self.target.as_ref().map_or(0, |target| target.pieces.places(now, source));
        sources.iter().map(places).sum::<usize>().max(PLACES_MIN)
    }

    fn sources(&self, certificate: &Certificate) -> NodeSet {
        let holding = self.offers.iter().filter(|(_, (_, offers))| offers.contains(certificate));
        holding.map(|(peer, _)| *peer).collect()
    }

    pub(crate) fn deadline(&self) -> Time {
        self.ask_at.min(self.target.as_ref().map_or(Time::NEVER, |target| target.pieces.deadline()))
    }
}

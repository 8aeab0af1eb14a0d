//! The certified states that peers and backups can fetch, and the blocks that must be kept to lead on from them.
//!
//! Every replica *pins* the first state in each 5 s of block time. It also pins one after 256 to 512 heights
//! without a pin, so that a wrong block time cannot stop pruning. It keeps its last three pins while anyone
//! has asked for one within 5 s, and otherwise only the newest. A checkpoint holds its state's certificate,
//! so a restarted node has a pin too. On a small disk pins go sooner (`disk.space`).
//!
//! **`pins.converge`.** Liars can choose which heights a node gets certificates for. So a node also keeps the
//! states that it passed over just before a pin, and asks for offers meanwhile: with that pin's certificate, and
//! then with later ones after waits that double up to a second. If a peer offers one of those states, of the
//! same 5 s, that becomes its pin.
//!
//! **`snapshot.leases`.** A source keeps and offers the one state that a peer is fetching, until 10 s after
//! that peer's last word. The peer may lie, so the cost is bounded: the oldest leases end while old states
//! pass their budget on the disk (`state.old`). Peers take turns of an hour at having their lease spared, so
//! that liars cannot end every download. Backups may lease four states, of which none displaces another.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_failpoints::probe;
use tess_protocol::{Certificate, Header, Height, NodeIndex, Time};
use tess_state::{Version, VersionTable};

use crate::certification::certifier::UNCERTIFIED_MAX;
use crate::workers::CertifiedVersion;

/// The first height in each such span of block time is pinned. All replicas pick the same ones, so a snapshot
/// can be fetched from many at once.
pub(crate) const PIN_SPAN: Duration = Duration::from_secs(5);
/// A pin is also taken once a whole span of this many heights has had none. Old blocks are freed only when the pins
/// move, and that must not depend on block time being right.
const PIN_SPAN_HEIGHTS: u64 = 256;
pub(crate) const PINS_MAX: usize = 3;
/// The pins, the newest certified state, a lease and a salvaged checkpoint.
pub(crate) const OFFERS_MAX: usize = PINS_MAX + 3;
/// Rule `pins.converge`. A busy subnet passes heights over without any liar, and each question costs a third of a round's messages.
const ASK_INTERVAL_MAX: Duration = Duration::from_secs(1);
/// Rule `snapshot.leases`. A lease lapses unless it is renewed within this time.
const LEASE: Duration = Duration::from_secs(10);
/// Rule `snapshot.leases`. How many states are kept for backups at once.
const BACKUP_LEASES_MAX: usize = 4;
/// Rule `snapshot.leases`. Peers take turns of this much block time at having a lease that does not end for its cost.
const LEASE_TURN: Duration = Duration::from_secs(3600);

/// Holds a handle on each state that it offers, so it never offers one that has been freed. Dropping a handle frees its state.
pub(crate) struct OldStates {
    versions: VersionTable,
    /// The newest certified state that was still held when its certificate came (rule `flow.versions`).
    newest: Option<CertifiedVersion>,
    /// Oldest first.
    pins: VecDeque<Pin>,
    /// Until then a peer may be fetching any pin. Otherwise only the newest is worth its memory.
    pins_wanted_until: Time,
    /// Rule `pins.converge`. When the last pin that passed states over was taken, and when the peers may next be asked for theirs.
    passed_over_at: Time,
    ask_at: Time,
    /// The pin dropped last. A peer that has only just fetched it still needs the blocks after it.
    unpinned: Height,
    /// The bytes of all batches that have been executed since the start, and the same as of that pin.
    pub(crate) logged_bytes: u64,
    unpinned_logged_bytes: u64,
    /// Rule `snapshot.leases`. The states that are being fetched, and until when each is kept. A peer has one lease. Backups all ask in
    /// this node's own name, which may have several.
    leases: BTreeMap<(NodeIndex, Height), (CertifiedVersion, Time)>,
    /// Rule `disk.scrub`. A damaged checkpoint, of which most can still be served.
    pub(crate) salvaged: Option<Certificate>,
    me: NodeIndex,
    nodes: u64,
}

struct Pin {
    header: Header,
    logged_bytes: u64,
    /// Absent once nobody wants it. Its blocks are kept all the same.
    state: Option<CertifiedVersion>,
    /// Rule `pins.converge`. The states just below, which got no certificate here, newest first. Liars can choose which heights
    /// those are, so a peer may have pinned one.
    passed_over: Vec<Version>,
}

impl OldStates {
    pub(crate) fn new(now: Time, versions: VersionTable, me: NodeIndex, nodes: usize) -> Self {
        Self {
            versions,
            newest: None,
            pins: VecDeque::new(),
            pins_wanted_until: now + PIN_SPAN,
            passed_over_at: now,
            ask_at: now,
            unpinned: Height::GENESIS,
            logged_bytes: 0,
            unpinned_logged_bytes: 0,
            leases: BTreeMap::new(),
            salvaged: None,
            me,
            nodes: nodes as u64,
        }
    }

    /// Goes on from a state that replaces all earlier ones.
    pub(crate) fn restart_from(&mut self, certificate: Option<Certificate>) {
        self.newest = certificate.and_then(|it| CertifiedVersion::find(&self.versions, it));
        let pin = |it: Certificate| Pin {
            header: it.header,
            logged_bytes: self.logged_bytes,
            state: self.newest.clone(),
            passed_over: Vec::new(),
        };
        self.pins = certificate.into_iter().map(pin).collect();
        self.unpinned = certificate.map_or(Height::GENESIS, |it| it.header.height);
        self.unpinned_logged_bytes = self.logged_bytes;
        self.leases.clear();
    }

    /// Goes back to a certified state of this replica's own. The pins up to it are as good as before.
    pub(crate) fn roll_back(&mut self, certificate: Option<Certificate>) {
        let height = certificate.map_or(Height::GENESIS, |it| it.header.height);
        self.newest = certificate.and_then(|it| CertifiedVersion::find(&self.versions, it));
        self.pins.retain(|pin| pin.header.height <= height);
        self.leases.retain(|(_, leased), _| *leased <= height);
    }

    /// Takes the next certificate. The one before it was at the height `previous`. It is pinned if that is due, or if it `must_pin`.
    pub(crate) fn certified(
        &mut self,
        now: Time,
        certificate: Certificate,
        previous: Height,
        must_pin: bool,
    ) {
        let header = certificate.header;
        let found = CertifiedVersion::find(&self.versions, certificate);
        let is_gone = found.is_none();
        self.newest = found.or(self.newest.take());
        while !self.pins.is_empty()
            && self.versions.old_versions_exceed(1, self.logged_bytes - self.unpinned_logged_bytes)
        {
            self.unpin_oldest();
        }
        if must_pin || self.pins.back().is_none_or(|newest| is_next_pin(&newest.header, &header)) {
            if now >= self.pins_wanted_until {
                self.pins.iter_mut().for_each(|older| (older.state, older.passed_over) = (None, Vec::new()));
            }
            let lowest = previous.next().max(header.height.minus(UNCERTIFIED_MAX as u64));
            let below = (lowest.0..header.height.0).rev().filter(|_| !is_gone && !must_pin);
            let passed_over = Vec::from_iter(below.map_while(|height| self.versions.get(height).ok()));
            if !passed_over.is_empty() {
                (self.passed_over_at, self.ask_at) = (now, now);
            }
            // Rule `flow.versions`. The subnet may certify nothing more without a peer that needs some state from here.
            self.pins.push_back(Pin {
                header: self.newest.as_ref().map_or(header, |newest| newest.certificate.header),
                logged_bytes: self.logged_bytes,
                state: self.newest.clone(),
                passed_over,
            });
        }
        if self.pins.len() > PINS_MAX {
            self.unpin_oldest();
        }
        self.leases.retain(|_, (_, until)| now < *until);
        self.end_costly_leases(header.time);
    }

    fn unpin_oldest(&mut self) {
        if let Some(pin) = self.pins.pop_front() {
            (self.unpinned, self.unpinned_logged_bytes) = (pin.header.height, pin.logged_bytes);
        }
    }

    /// Rule `snapshot.leases`. A lessee may be a liar that never finishes, so the oldest leases end while old states take too much
    /// of the disk.
    ///
    /// That of the peer whose turn it is, or of the next that has one, is spared. Turns go by block time, so that a peer has its
    /// turn at all its sources at once, whatever liars ask of each.
    fn end_costly_leases(&mut self, time: Time) {
        let turn = NodeIndex((time.0 / LEASE_TURN.as_micros() as u64 % self.nodes) as u8);
        let mut in_line = self.leases.range((turn, Height::GENESIS)..).chain(&self.leases);
        let Some(spared) = in_line.next().map(|((_, height), _)| *height) else { return };
        while self.versions.is_short_of_disk() {
            let frees_a_state =
                |height: &Height| *height != spared && self.offered().all(|it| it.height() != *height);
            let Some(oldest) = self.leases.keys().map(|(_, height)| *height).filter(frees_a_state).min()
            else {
                break;
            };
            probe!("catch-up: a lease costs too much, and ends");
            self.leases.retain(|(_, height), _| *height != oldest);
        }
        // Rule `disk.space`.
        if self.versions.old_versions_exceed(2, 0) {
            self.leases.clear();
        }
    }

    /// Rule `pins.converge`. Whether to ask peers for their pins now.
    pub(crate) fn take_question(&mut self, now: Time) -> bool {
        let is_due = now >= self.ask_at && self.pins.iter().any(|pin| !pin.passed_over.is_empty());
        if is_due {
            self.ask_at = now + now.since(self.passed_over_at).min(ASK_INTERVAL_MAX);
        }
        is_due
    }

    /// Rule `pins.converge`. Moves each pin down to a peer's, if that is of the same span and this replica has passed it over.
    pub(crate) fn lower_pins(
        &mut self,
        offers: &[Certificate],
        mut is_genuine: impl FnMut(&Certificate) -> bool,
    ) {
        for Pin { header, state, passed_over, .. } in &mut self.pins {
            let is_earlier = |offer: &&Certificate| {
                passed_over.iter().any(|version| version.height() == offer.header.height.0)
                    && offer.header.subnet == header.subnet
                    && span_of(&offer.header) == span_of(header)
            };
            if let Some(offer) = offers.iter().find(is_earlier).filter(|offer| is_genuine(offer))
                && let Some(earlier) = CertifiedVersion::find(&self.versions, *offer)
            {
                probe!("catch-up: a pin moves down to a peer's");
                (*header, *state) = (offer.header, Some(earlier));
                passed_over.retain(|version| version.height() < offer.header.height.0);
            }
        }
    }

    /// A peer or a backup has asked for offers or a piece. It goes on asking for as long as it may need the pins.
    pub(crate) fn note_wanted(&mut self, now: Time) {
        self.pins_wanted_until = now + PIN_SPAN;
    }

    /// The states that a peer can fetch, oldest first.
    ///
    /// Rule `catch-up.stalled`. While this replica `is_stalled`, its newest certified state stands still, and is likely its
    /// peers' newest too.
    pub(crate) fn offer(&mut self, now: Time, peer: NodeIndex, is_stalled: bool) -> Vec<Certificate> {
        self.note_wanted(now);
        let newest = self.newest.as_ref().filter(|_| is_stalled);
        let states = self.pinned().chain(newest).chain(self.leased_to(peer).last());
        let mut offers = Vec::from_iter(states.map(|state| state.certificate).chain(self.salvaged));
        offers.sort_by_key(|offer| offer.header.height);
        offers.dedup();
        offers
    }

    fn pinned(&self) -> impl Iterator<Item = &CertifiedVersion> {
        self.pins.iter().flat_map(|pin| &pin.state)
    }

    /// Those that anyone may lease.
    fn offered(&self) -> impl Iterator<Item = &CertifiedVersion> {
        self.pinned().chain(&self.newest)
    }

    fn leased_to(&self, peer: NodeIndex) -> impl Iterator<Item = &CertifiedVersion> {
        self.leases.range((peer, Height::GENESIS)..=(peer, Height(u64::MAX))).map(|(_, (state, _))| state)
    }

    /// Rule `snapshot.leases`. Keeps the state of `height` for `peer`, in place of any other, if it is pinned, the newest,
    /// or that peer's already.
    ///
    /// A backup displaces no other. If too many states are kept for them, it gets no lease until one has lapsed.
    pub(crate) fn lease(&mut self, now: Time, peer: NodeIndex, height: Height) {
        let state = self.offered().chain(self.leased_to(peer)).find(|it| it.height() == height).cloned();
        self.leases.retain(|lease, _| lease.0 != peer || (peer == self.me && lease.1 != height));
        if self.leased_to(peer).count() < BACKUP_LEASES_MAX {
            self.leases.extend(state.map(|state| ((peer, height), (state, now + LEASE))));
        }
    }

    /// Rule `backup.complete`. Keeps a state of at least `height` for a backup, if there is one yet. The oldest is taken, since
    /// it may be kept already.
    pub(crate) fn lease_for_backup(&mut self, now: Time, height: Height) {
        let held = self.offered().chain(self.leased_to(self.me)).map(CertifiedVersion::height);
        if let Some(oldest) = held.filter(|held| *held >= height).min() {
            self.lease(now, self.me, oldest);
        }
    }

    /// Rule `catch-up.log`. A peer may need the blocks from this height on.
    pub(crate) fn blocks_needed_from(&self) -> Height {
        self.unpinned
    }

    /// Rule `catch-up.log`. The height below which batches can leave the memory, given the height that every node says it has
    /// executed. A peer that turns out to need them after all can fetch a pin instead, which may have to be the newest state.
    pub(crate) fn batches_needed_from(&self, now: Time, executed_by_all: Height) -> Height {
        let oldest = self.pins.iter().find(|pin| pin.state.is_some());
        let oldest =
            oldest.map(|pin| pin.passed_over.last().map_or(pin.header.height, |it| Height(it.height())));
        let is_unwanted = |pin: &Height| now >= self.pins_wanted_until && *pin <= executed_by_all;
        let newest = self.newest.as_ref().map_or(Height::GENESIS, CertifiedVersion::height);
        oldest.filter(is_unwanted).unwrap_or(self.unpinned).min(newest)
    }
}

fn span_of(header: &Header) -> u128 {
    u128::from(header.time.0) / PIN_SPAN.as_micros()
}

fn is_next_pin(newest: &Header, header: &Header) -> bool {
    let is_overdue = header.height.0 / PIN_SPAN_HEIGHTS > newest.height.0 / PIN_SPAN_HEIGHTS + 1;
    probe!(
        "pruning: a pin is taken while block time stands still",
        is_overdue && span_of(header) <= span_of(newest)
    );
    span_of(header) > span_of(newest) || is_overdue
}

//! Rules `headers.logged` and `headers.binding`. Keeps a replica from signing a state that contradicts a header which a client may hold.
//!
//! Execution must be deterministic, and this is the check that it was. n - f nodes have logged each certified header, so a
//! replay that differs from one cannot gather a quorum.
//!
//! **`headers.binding`.** A node compares each header that it computes with the one that it signed at that
//! height, and with its highest certificate. If they differ, it is *contradicted*: it logs that, sets
//! `tess_replay_contradicted`, and signs no header. It goes on executing, and sends its headers unsigned,
//! which count as dissent under `headers.wrong`. After a start, it first executes the blocks once more.
//!
//! The old header may be the wrong one, so the node asks its peers about it ten times a second. That header
//! stops binding it in any of three ways:
//!
//! - Its state matches a certificate of that height or a later one, or it adopts such a snapshot.
//! - Its state matches a later header that it has signed. So a restart does not bind it again.
//! - More than 2f peers *deny* the header, which shows that it was never certified. A peer denies a header
//!   that it has not signed, if the height is between the first and the last that its log has held, and is
//!   not below its highest certificate. It sends that certificate too.
//!
//! So if every node replays wrongly, the subnet stops and no reply changes, though f liars or rewound disks deny
//! falsely. A wiped node denies nothing from before the wipe, and one whose log is damaged denies only where it
//! holds another header. A bare quorum cannot free one of its nodes, so `headers.compared` keeps it from signing
//! a wrong header.
//!
//! **`headers.disowned`.** An empty file `disown-headers-through-H` in the data folder makes a start ignore
//! its logged headers up to height H, if one of them is at H. It is the operator's last resort.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use tess_disk::Disk;
use tess_protocol::{Certificate, Header, Height, NodeIndex, NodeSet, Time};

use crate::PeerMessage;
use crate::job::{Entry, LogTask};
use crate::outbox::Outbox;

/// Rule `headers.disowned`. The name of an empty file, which ends in a height.
const DISOWN_PREFIX: &str = "disown-headers-through-";
const ASK_INTERVAL: Duration = Duration::from_millis(100);
/// About 20 KiB. The headers of an hour's dispute take ten questions.
const ASKED_MAX: usize = 256;

/// The headers that this replica has signed, and which of them its present state contradicts.
pub(crate) struct SignedHeaders {
    faults: usize,
    /// The highest certificate that this replica has had for a block of its chain. It outlasts repairs.
    certificate: Option<Certificate>,
    /// What it has signed above that.
    signed: BTreeMap<Height, Header>,
    /// From the first to the last header that this disk knows to be signed. An earlier disk, or a damaged log, may have had lower ones.
    remembered: Option<RangeInclusive<Height>>,
    /// The last height that an earlier life signed, until a replay has first contradicted that life.
    signed_before_start: Height,
    /// The heights whose headers are contradicted, each with the peers that deny having signed that header.
    contradicted: BTreeMap<Height, NodeSet>,
    /// What has been computed since the first of those. A peer's certificate may be for any of it.
    computed: BTreeMap<Height, Header>,
    ask_at: Time,
    /// The peers whose certificates have been looked at since the last question.
    answered: NodeSet,
    /// Whether the operator has been told that only the fear of a lie keeps this replica bound.
    has_told_of_denials: bool,
}

impl SignedHeaders {
    pub(crate) fn new(faults: usize, logged: Vec<Header>, certificate: Option<Certificate>) -> Self {
        let signed = BTreeMap::from_iter(logged.into_iter().map(|header| (header.height, header)));
        let (first, last) = (signed.keys().next().copied(), signed.keys().next_back().copied());
        let mut headers = Self {
            faults,
            certificate: None,
            signed,
            remembered: first.zip(last).map(|(first, last)| first..=last),
            signed_before_start: last.unwrap_or_default(),
            contradicted: BTreeMap::new(),
            computed: BTreeMap::new(),
            ask_at: Time(0),
            answered: NodeSet::EMPTY,
            has_told_of_denials: false,
        };
        certificate.into_iter().for_each(|certificate| headers.certified(certificate));
        headers
    }

    /// The log is damaged, so this replica may have signed a header at any height for which it holds none.
    pub(crate) fn doubt_log(&mut self) {
        self.remembered = None;
    }

    /// Rule `headers.logged`. No signature on this header may leave until the log has reported its height.
    pub(crate) fn log(&mut self, header: Header, out: &mut Outbox) {
        self.signed.insert(header.height, header);
        let first = self.remembered.as_ref().map_or(header.height, |it| *it.start());
        self.remembered = Some(first..=header.height);
        out.append(Entry::Header(header));
        out.sync(LogTask::SyncHeader(header.height));
    }

    /// Whether the replica must sign nothing.
    pub(crate) fn is_contradicted(&self) -> bool {
        !self.contradicted.is_empty()
    }

    /// Whether it is bound, and has logged that over f peers deny its headers.
    pub(crate) fn is_bound_despite_denials(&self) -> bool {
        self.is_contradicted() && self.has_told_of_denials
    }

    /// The header that execution must come to at this height, if one is known.
    pub(crate) fn binding_at(&self, height: Height) -> Option<Header> {
        let certified = self.certificate.map(|it| it.header).filter(|header| header.height == height);
        certified.or(self.signed.get(&height).copied())
    }

    /// Takes each header that is computed. Returns true for the first that contradicts an earlier life, which is worth a second try.
    pub(crate) fn executed(&mut self, ours: Header) -> bool {
        let other = self.binding_at(ours.height).filter(|earlier| *earlier != ours);
        if let Some(earlier) = other {
            if !self.is_contradicted() {
                self.has_told_of_denials = false;
                let last_signed = self.last_signed();
                tracing::error!(
                    height = %ours.height, ours = %ours.root, earlier = %earlier.root, %last_signed,
                    "executing a block again has given another result than before; signing nothing unless the earlier one turns out \
                     never to have been certified. Wipe nothing: see ReplayContradicted in docs/operate/alerts.md"
                );
            }
            self.contradicted.entry(ours.height).or_default();
        } else if self.signed.contains_key(&ours.height) {
            // It has signed this very state, so it was free of its lower headers then. A certificate still binds.
            let certified = self.certificate.map(|it| it.header.height);
            self.release(|height, _| Some(height) > certified);
        }
        self.computed.extend(self.is_contradicted().then_some((ours.height, ours)));
        other.is_some() && ours.height <= std::mem::take(&mut self.signed_before_start)
    }

    fn last_signed(&self) -> Height {
        let remembered = self.remembered.as_ref().map(|it| it.end());
        remembered.max(self.signed.keys().next_back()).copied().unwrap_or_default()
    }

    /// The present state has come through another header at this height than the subnet has certified. No denial undoes that.
    pub(crate) fn contradict(&mut self, certificate: Certificate) {
        self.keep(certificate);
        self.contradicted.insert(certificate.header.height, NodeSet::EMPTY);
    }

    fn keep(&mut self, certificate: Certificate) {
        if self.certificate.is_none_or(|newest| newest.header.height <= certificate.header.height) {
            self.certificate = Some(certificate);
            self.signed = self.signed.split_off(&certificate.header.height.next());
        }
    }

    /// The present state has come through this certified one, so nothing up to it binds any more.
    pub(crate) fn certified(&mut self, certificate: Certificate) {
        self.keep(certificate);
        self.release(|height, _| height <= certificate.header.height);
    }

    /// The state has been replaced, and what follows it will be compared again.
    pub(crate) fn restart_from(&mut self, certificate: Option<Certificate>) {
        (self.contradicted, self.computed) = Default::default();
        certificate.into_iter().for_each(|certificate| self.certified(certificate));
    }

    fn release(&mut self, is_released: impl Fn(Height, NodeSet) -> bool) {
        let was_contradicted = self.is_contradicted();
        self.contradicted.retain(|height, denying| !is_released(*height, *denying));
        if was_contradicted && !self.is_contradicted() {
            tracing::info!("the headers that this replica contradicted were never certified; signing again");
            self.computed.clear();
        }
    }

    pub(crate) fn ask_if_due(&mut self, now: Time, out: &mut Outbox) {
        if now >= self.deadline() {
            (self.ask_at, self.answered) = (now + ASK_INTERVAL, NodeSet::EMPTY);
            // Headers that wait only for absent peers must not keep the others from being asked about.
            let unanswered = self.contradicted.iter().filter(|(_, denying)| denying.len() <= self.faults);
            let denied = self.contradicted.iter().filter(|(_, denying)| denying.len() > self.faults);
            let doubted = unanswered.chain(denied).filter_map(|(height, _)| self.signed.get(height).copied());
            out.broadcast(PeerMessage::DoubtedHeaders(doubted.take(ASKED_MAX).collect()));
            self.tell_of_denials();
        }
    }

    /// Over f denials of every header prove nothing if a peer lies, but an operator may know that none does.
    fn tell_of_denials(&mut self) {
        let denials = self.contradicted.values().map(|denying| denying.len()).min().unwrap_or(0);
        if denials > self.faults && !std::mem::replace(&mut self.has_told_of_denials, true) {
            tracing::warn!(
                denials, needed = 2 * self.faults + 1, last_signed = %self.last_signed(),
                "unless a peer lies, the headers that this replica contradicts were never certified. But one may lie, so \
                 disown nothing yet: follow ReplayContradicted in docs/operate/alerts.md from its first step"
            );
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        if self.is_contradicted() { self.ask_at } else { Time::NEVER }
    }

    /// Denies those of a peer's headers that this replica has not signed, and by rule `signer.one-header` never will.
    pub(crate) fn answer(&self, mut doubted: Vec<Header>) -> PeerMessage {
        doubted.truncate(ASKED_MAX);
        doubted.retain(|header| {
            let is_remembered = self.remembered.as_ref().is_some_and(|it| it.contains(&header.height));
            (is_remembered || self.signed.contains_key(&header.height))
                && self.certificate.is_none_or(|it| it.header.height <= header.height)
                && self.binding_at(header.height) != Some(*header)
        });
        PeerMessage::DeniedHeaders(doubted, self.certificate)
    }

    /// A header that more than f nodes have not signed has neither a certificate nor an endorsement. But f may deny it falsely.
    pub(crate) fn receive_denials(&mut self, from: NodeIndex, denied: &[Header]) {
        for header in denied.iter().filter(|header| self.signed.get(&header.height) == Some(header)) {
            self.contradicted.entry(header.height).and_modify(|denying| _ = denying.insert(from));
        }
        let faults = self.faults;
        self.release(|_, denying| denying.len() > 2 * faults);
    }

    /// This replica's header for the height of a certificate that a peer has answered with, if that is worth a check.
    pub(crate) fn computed_for(&mut self, from: NodeIndex, height: Height) -> Option<Header> {
        self.computed.get(&height).copied().filter(|_| self.answered.insert(from))
    }

    /// A genuine certificate for this height has been compared, and need not be again.
    pub(crate) fn compared(&mut self, height: Height) {
        self.computed.remove(&height);
    }
}

/// Rule `headers.disowned`. Leaves out the headers that the operator has given up. The file must name a logged height, so none can
/// cover headers that are signed later.
pub(crate) fn drop_disowned(disk: &dyn Disk, entries: &mut Vec<Entry>) -> io::Result<()> {
    let names = disk.list()?;
    let named = Vec::from_iter(names.iter().filter_map(|name| name.strip_prefix(DISOWN_PREFIX)));
    let height_of =
        |entry: &Entry| if let Entry::Header(header) = entry { Some(header.height) } else { None };
    for name in named {
        match entries.iter().filter_map(height_of).find(|height| name.parse() == Ok(height.0)) {
            Some(through) => {
                tracing::warn!(%through, "the operator has disowned this node's headers, so saved replies may change");
                entries.retain(|entry| height_of(entry).is_none_or(|height| height > through));
            }
            None => tracing::warn!("`{DISOWN_PREFIX}{name}` names no header in the log, and is ignored"),
        }
    }
    Ok(())
}

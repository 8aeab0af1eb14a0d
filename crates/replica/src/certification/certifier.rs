//! Turns the replicas' shares on a header into a certificate. It also notices when
//! this replica's header is not its peers'.
//!
//! **`headers.sign`.** After executing a block, a node signs a share of its header (height, time, block hash,
//! state root) and sends it to all. n - f shares make the certificate. A node that is far behind the others
//! skips the signing, and one with over 256 finalized blocks to execute signs every 16th. No node signs a
//! height twice (`signer.one-header`), so after a restart or a repair it signs only later ones.
//!
//! The certificate is checked with a pairing, unless all n shares are here and lie on one polynomial: n - f
//! of them are honest, and that many fix it. So while every peer has signed the height before, a node waits
//! for the last shares, for 3 ms and a third of the slack.
//!
//! A node that has no certificate after two round-trip timeouts sends its share again, and asks all peers for
//! the whole certificate. Each executed block restarts that wait, so a node with over four headers waiting
//! also asks as it executes, up to ten times a second. It names its newest height, and a peer answers with
//! its newest certificate at or below that.
//!
//! The node checks each peer's first answer for one of its last 48 uncertified headers, and nothing that it
//! did not ask for. So a liar's old certificate displaces no other. For 8 to 16 seconds after a peer has sent
//! a bad share or certificate, its certificates are ignored, and its shares are looked at only for a height
//! that is overdue. So liars cost about one pairing each in that time.
//!
//! **`headers.wrong`.** A node's header can never be certified if there is a certificate for another, or if
//! more than f peers sign others. Liars alone can cause neither. The node then stops answering, goes back to
//! its newest certified state, and executes the blocks since then again. If that gives the same header, there
//! are two cases. Neither touches the disk. See journal/disagreement.md.
//!
//! - The node is the faulty one if a certificate says otherwise, or if more than f peers sign one rival and
//!   at most f nodes sign its own. It forgets the state in memory, and fetches a snapshot. If a certificate
//!   contradicts it even then, it goes on showing its roots until a peer offers a snapshot of that height or
//!   above. Then it goes back to its newest certified state, and executes nothing until it has such a
//!   snapshot.
//! - Otherwise the root is *disputed*. The node logs that, sets `tess_root_disputed`, and goes on executing
//!   and signing. Nothing is certified, so nothing is answered, checkpointed or pruned, and `making.room`
//!   makes the blocks empty. The dispute ends when n - f nodes agree on a later height, whose certificate
//!   covers the disputed ones.
//!
//! The peers first get four heights to repair themselves, or 2 s, since no height follows a stop. A fault may
//! also strike again during a repair. So while over f peers differ, the node executes the blocks again after
//! 4 s, and then at intervals that double.
//!
//! **`epoch.compared`.** A node sends everyone its header of the last block, or of any other stop, unsigned.
//! It chooses that header under `signer.stop` only once a quorum has computed the same. A node that has
//! computed wrongly can so repair itself first.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tess_crypto::Signature;
use tess_crypto::threshold::{self, Share, Shares};
use tess_failpoints::probe;
use tess_peers::RoundTrip;
use tess_protocol::{
    Certificate, Epoch, FinalizedBlock, Header, Height, NetworkId, NodeIndex, NodeSet, Subnet, Time,
};

use crate::certification::share_combiner::ShareCombiner;
use crate::certification::signed_headers::SignedHeaders;
use crate::certification::withheld_shares::WithheldShares;
use crate::outbox::Outbox;
use crate::{HeaderShare, PeerMessage, Speed};

/// How many executed heights may wait for a certificate. Older ones are certified through their successors.
/// Shares are kept for as many heights ahead, and a replica that is further behind than this signs nothing.
pub(crate) const UNCERTIFIED_MAX: usize = 48;
/// A certificate normally follows execution within a height or two. With more than this many waiting, the replica is
/// catching up or the subnet is in trouble.
pub(crate) const UNCERTIFIED_TOLERATED: u64 = 4;
/// Rule `catch-up.slack`. A replica stops serving at 12 (`serve.current`). One that is beyond this range may be dead.
const TRAILING_HEIGHTS: std::ops::Range<u64> = 8..32;
/// Rule `catch-up.slack`. A peer that is catching up asks for offers four times within this time.
const CATCHING_UP_FOR: Duration = Duration::from_secs(1);
/// Rule `headers.sign`. A replay executes thousands of heights in a second, and must not use up its peers' budgets for questions.
const ASK_INTERVAL_MIN: Duration = Duration::from_millis(100);
/// Rule `headers.sign`. When all nodes have CPU to spare, the last share comes within this time of a quorum's.
const LAST_SHARES_WAIT: Duration = Duration::from_millis(3);
/// Rule `headers.wrong`. The peers' time to repair themselves, if too few heights follow.
const DISSENT_WAIT: Duration = Duration::from_secs(2);
/// Rule `headers.wrong`. The wait between repeated repairs doubles up to about an hour.
const REPAIR_DOUBLINGS_MAX: u32 = 10;
/// For clients and peers that ask for a recent height: nearly a minute of the quickest rounds.
const CERTIFICATES_KEPT: usize = 1024;
/// Rule `serve.current`. The limit on staleness follows the slowest of so many rounds.
const PERIODS_RECENT: usize = 4;

/// Has this replica's headers signed, and gathers a certificate for each.
pub(crate) struct Certifier {
    network: NetworkId,
    epoch: Epoch,
    me: NodeIndex,
    quorum: usize,
    pub(crate) combiner: ShareCombiner,
    executed: Height,
    /// Rule `batches.executed`. The latest unbroken run of blocks that went to execution with all of their batches.
    valid: Range<Height>,
    /// This replica's own headers that have no certificate yet.
    uncertified: BTreeMap<Height, Header>,
    tallies: BTreeMap<Height, Tally>,
    /// The newest height that each node says it has executed.
    reached: Vec<Height>,
    /// Rule `catch-up.slack`. Until then some peer that is far behind counts as catching up.
    peer_catches_up_until: Time,
    reached_by_quorum: Height,
    reached_by_peers: Height,
    certificates: VecDeque<Certificate>,
    pub(crate) signed: SignedHeaders,
    pub(crate) withheld: WithheldShares,
    /// Rule `headers.logged`. The shares that wait for the disk, oldest first.
    unsynced: VecDeque<HeaderShare>,
    own_share: Option<HeaderShare>,
    /// Rule `flow.speed`. What this replica's next share says.
    pub(crate) speed: Speed,
    /// A repair that was begun since the last poll.
    diverged: Option<CertifierEvent>,
    /// Rule `epoch.compared`. This replica's header of a stop, until a quorum has computed the same.
    last_header: Option<Header>,
    /// When the newest header was executed or last asked about, and how often that has been.
    sent: (Time, u32),
    round_trip: RoundTrip,
    asked: Question,
    /// Whether the newest certificate came whole from a peer, so that no shares need have shown how far the subnet is.
    is_newest_fetched: bool,
    divergence: Divergence,
    /// How long the last shares are waited for, as of the last poll, and when that ends for some header.
    last_shares_wait: Duration,
    waits_until: Time,
    /// Rule `hints.unhurried`. The nodes whose last shares said that they are.
    unhurried: NodeSet,
}

/// Rule `hints.unhurried`. When this replica needs its peers' shares, and when its own must leave.
#[derive(Clone, Copy)]
pub(crate) struct ShareTiming {
    pub(crate) is_unhurried: bool,
    /// Until when a share may wait for this replica's next vote, if that is near.
    pub(crate) vote_due: Option<Time>,
}

/// The last request for a certificate. Each peer's first useful answer is worth a pairing, and no other.
#[derive(Default)]
struct Question {
    height: Height,
    at: Time,
    answered: NodeSet,
}

/// What has been heard of one height.
#[derive(Default)]
struct Tally {
    /// The header of each node's first share, unchecked. An honest node signs no second header (rule `signer.one-header`).
    signed: BTreeMap<NodeIndex, Header>,
    /// The header that each node last said it has computed, without signing it.
    computed: BTreeMap<NodeIndex, Header>,
    /// The shares, by header.
    shares: BTreeMap<Header, Shares>,
    /// Whole certificates, yet to be checked, and who sent each.
    offered: Vec<(NodeIndex, Certificate)>,
    /// Since when a quorum's shares and this replica's own header have been here.
    has_quorum_since: Option<Time>,
}

impl Tally {
    fn shares_of(&mut self, network: NetworkId, header: Header) -> &mut Shares {
        self.shares.entry(header).or_insert_with(|| Shares::new(&header.message(network)))
    }

    fn add(&mut self, network: NetworkId, from: NodeIndex, signed: HeaderShare) {
        if *self.signed.entry(from).or_insert(signed.header) == signed.header {
            self.shares_of(network, signed.header).add(from.0.into(), signed.share);
        }
    }

    /// How many of the nodes other than `me` have signed a header that passes `test`, or else have computed one.
    fn peers_signing(&self, me: NodeIndex, test: impl Fn(&Header) -> bool) -> usize {
        let unsigned = self.computed.iter().filter(|(node, _)| !self.signed.contains_key(node));
        self.signed.iter().chain(unsigned).filter(|(node, header)| **node != me && test(header)).count()
    }
}

/// Whether every node has signed the height before this one, by the heights that they have `reached`.
fn may_all_sign(reached: &[Height], height: Height) -> bool {
    reached.iter().all(|reached| height.above(*reached) <= 1)
}

/// What this replica has done about headers that differ from its own, since its last certificate.
#[derive(Default)]
struct Divergence {
    /// The dearest repair that was begun.
    tried: Option<Repair>,
    /// How many were begun only because the dissent had lasted.
    repeats: u32,
    /// While more than f peers differ from the present state: since when, and when that next calls for a step.
    dissent: Option<(Time, Time)>,
    /// From when a repair is asked for until the state has been replaced. Nothing is signed meanwhile.
    is_repairing: bool,
    is_disputed: bool,
    /// A certified height that execution has got wrong even since the state was forgotten, so that only a snapshot leads past it.
    impassable: Option<Height>,
}

/// Rule `headers.wrong`. The ways to put a state right, the cheaper first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Repair {
    /// Execute the blocks since the newest certified state again.
    Reexecute,
    /// Forget the state in memory, and fetch all of it from peers.
    Refetch,
    /// Go back to the newest certified state, and fetch a snapshot past a block that this replica cannot execute as the subnet did.
    Skip,
}

/// What a poll of the certifier found.
pub(crate) enum CertifierEvent {
    Certified(Box<Certificate>),
    /// This replica's header can never be certified. The certifier waits for [`Certifier::restart_from`].
    Diverged(Repair),
}

impl Certifier {
    pub(crate) fn new(
        network: NetworkId,
        subnet: &Subnet,
        me: NodeIndex,
        signed: SignedHeaders,
    ) -> Result<Self, threshold::Error> {
        Ok(Self {
            network,
            epoch: subnet.epoch,
            me,
            quorum: subnet.quorum(),
            combiner: ShareCombiner::new(subnet)?,
            executed: Height::GENESIS,
            valid: Range::default(),
            uncertified: BTreeMap::new(),
            tallies: BTreeMap::new(),
            reached: vec![Height::GENESIS; subnet.members.len()],
            peer_catches_up_until: Time::default(),
            reached_by_quorum: Height::GENESIS,
            reached_by_peers: Height::GENESIS,
            certificates: VecDeque::new(),
            signed,
            withheld: WithheldShares::new(subnet.members.len(), subnet.quorum()),
            unsynced: VecDeque::new(),
            own_share: None,
            speed: Speed::default(),
            diverged: None,
            last_header: None,
            sent: Default::default(),
            round_trip: RoundTrip::default(),
            asked: Question::default(),
            is_newest_fetched: false,
            divergence: Divergence::default(),
            last_shares_wait: LAST_SHARES_WAIT,
            waits_until: Time::NEVER,
            unhurried: NodeSet::EMPTY,
        })
    }

    /// The shares so far are of keys that no longer count.
    pub(crate) fn change_epoch(&mut self, subnet: &Subnet) -> Result<(), threshold::Error> {
        (self.epoch, self.combiner, self.own_share) = (subnet.epoch, ShareCombiner::new(subnet)?, None);
        self.last_header = None;
        self.withheld.clear();
        self.unsynced.clear();
        self.tallies.clear();
        Ok(())
    }

    /// Takes the certificate of an epoch's last block, for which no more shares will come.
    pub(crate) fn offer(&mut self, certificate: Certificate) {
        if certificate.header.height > self.height() {
            self.tallies.entry(certificate.header.height).or_default().offered.push((self.me, certificate));
        }
    }

    /// Goes on from a state that this replica did not execute.
    pub(crate) fn restart_from(&mut self, certificate: Option<Certificate>) {
        self.executed = certificate.map_or(Height::GENESIS, |certificate| certificate.header.height);
        self.uncertified.clear();
        self.tallies.retain(|height, _| *height > self.executed);
        self.certificates.retain(|older| older.header.height < self.executed);
        self.certificates.extend(certificate);
        (self.own_share, self.last_header) = (None, None);
        self.withheld.clear();
        self.asked.height = self.asked.height.min(self.executed);
        (self.divergence.is_repairing, self.diverged) = (false, None);
        self.divergence.impassable = None;
        self.signed.restart_from(certificate);
    }

    /// Rule `pins.restart`. Takes a genuine certificate from elsewhere. If it is for this header, an older one would only undo that.
    pub(crate) fn compare(&mut self, ours: Header, certificate: Certificate) {
        if certificate.header == ours {
            self.uncertified = self.uncertified.split_off(&ours.height);
            self.signed.certified(certificate);
        } else if !self.divergence.is_repairing {
            self.diverged = self.yield_to(certificate, ours);
        }
    }

    /// Rule `headers.binding`. Takes a peer's answer about the headers that this replica contradicts.
    pub(crate) fn receive_denials(
        &mut self,
        now: Time,
        from: NodeIndex,
        denied: &[Header],
        newest: Option<Certificate>,
    ) {
        if let Some(certificate) = newest
            && let Some(ours) = self.signed.computed_for(from, certificate.header.height)
            && self.verify(now, NodeSet::only(from), &certificate)
        {
            self.signed.compared(ours.height);
            self.compare(ours, certificate);
        }
        self.signed.receive_denials(from, denied);
    }

    /// Rule `headers.wrong`. The certified height that no replay has come through, if the present state has not either.
    pub(crate) fn impassable(&self) -> Option<Height> {
        self.divergence.impassable
    }

    /// Rule `headers.wrong`. Gives up the present state if one of these snapshots leads past that height.
    pub(crate) fn consider_offers(&mut self, now: Time, from: NodeIndex, offers: &[Certificate]) {
        if let Some(height) = self.divergence.impassable.filter(|_| !self.divergence.is_repairing)
            && let Some(offer) = offers.iter().find(|offer| offer.header.height >= height)
            && self.verify(now, NodeSet::only(from), offer)
        {
            self.diverged = Some(self.begin(Repair::Skip));
        }
    }

    /// Whether more than f peers disagree with this replica's root, though it has executed the blocks twice.
    pub(crate) fn is_disputed(&self) -> bool {
        self.divergence.is_disputed
    }

    pub(crate) fn faults(&self) -> usize {
        self.reached.len() - self.quorum
    }

    pub(crate) fn newest(&self) -> Option<&Certificate> {
        self.certificates.back()
    }

    pub(crate) fn height(&self) -> Height {
        self.newest().map_or(Height::GENESIS, |certificate| certificate.header.height)
    }

    pub(crate) fn at(&self, height: Height) -> Option<&Certificate> {
        let found = self.certificates.binary_search_by_key(&height, |certificate| certificate.header.height);
        self.certificates.get(found.ok()?)
    }

    /// Rule `headers.sign`. Liars can choose which heights a replica gets certificates for, so it may lack the very one asked for.
    pub(crate) fn newest_through(&self, height: Height) -> Option<&Certificate> {
        let later = self.certificates.partition_point(|certificate| certificate.header.height <= height);
        self.certificates.get(later.checked_sub(1)?)
    }

    /// The longest time that a round has taken among the last few certificates, by their blocks' dates.
    pub(crate) fn longest_recent_period(&self) -> Duration {
        let headers = self.certificates.iter().rev().take(PERIODS_RECENT + 1).map(|it| &it.header);
        let periods = headers.clone().zip(headers.skip(1)).map(|(newer, older)| {
            newer.time.since(older.time).div_f64(newer.height.above(older.height).max(1) as f64)
        });
        periods.max().unwrap_or_default()
    }

    /// The height that a quorum says it has executed. Liars cannot push it past what an honest node has done.
    pub(crate) fn frontier(&self) -> Height {
        self.reached_by_quorum.max(self.height())
    }

    /// The same if this replica were not behind. One that has just started has signed nothing and has yet to hear from
    /// some peers, and together they would hide how far the rest have come. One that gets too few shares to make a
    /// certificate knows no better than what it has executed itself.
    pub(crate) fn frontier_of_peers(&self) -> Height {
        let own = if self.is_newest_fetched { self.executed } else { Height::GENESIS };
        self.reached_by_peers.max(self.frontier()).max(own)
    }

    /// Rule `catch-up.slack`. A peer that is far behind signs no header, so only its questions show that it is running.
    pub(crate) fn asked_for_offers(&mut self, now: Time, peer: NodeIndex) {
        if peer != self.me && self.executed.above(self.executed_by(peer)) >= TRAILING_HEIGHTS.end {
            self.peer_catches_up_until = now + CATCHING_UP_FOR;
        }
    }

    /// Rule `catch-up.slack`. Whether some peer that is running says that it is so far behind that it can hardly serve.
    pub(crate) fn has_trailing_peer(&self, now: Time) -> bool {
        let of_peers = self.reached.iter().enumerate().filter(|(node, _)| *node != usize::from(self.me.0));
        now < self.peer_catches_up_until
            || of_peers
                .map(|(_, height)| self.executed.above(*height))
                .any(|lag| TRAILING_HEIGHTS.contains(&lag))
    }

    /// The height that every peer says it has executed, and this replica too.
    pub(crate) fn executed_by_all(&self) -> Height {
        let of_peers = self.reached.iter().enumerate().filter(|(node, _)| *node != usize::from(self.me.0));
        of_peers.map(|(_, height)| *height).fold(self.executed, Height::min)
    }

    pub(crate) fn handed_over(&mut self, FinalizedBlock { block, batches }: &FinalizedBlock) {
        let start = if self.valid.end == block.height { self.valid.start } else { block.height };
        let end = block.height.next();
        self.valid = if batches.len() == block.payload.batches.len() { start..end } else { end..end };
    }

    /// Whether a certificate that these peers sent is the subnet's.
    pub(crate) fn verify(&mut self, now: Time, from: NodeSet, certificate: &Certificate) -> bool {
        self.combiner.verify(now, from, &certificate.header.message(self.network), &certificate.signature)
    }

    /// Rule `headers.sign`. Asks `sign` to sign the header of every block executed, unless the subnet is long past it. The signer
    /// refuses heights that it may have signed before. Returns whether a share now waits for [`Self::take_synced`].
    pub(crate) fn executed(
        &mut self,
        now: Time,
        header: Header,
        sign: impl FnOnce(&Shares) -> Option<(Share, Signature)>,
        out: &mut Outbox,
    ) -> bool {
        if self.divergence.is_repairing {
            return false;
        }
        if self.signed.executed(header) && self.divergence.tried.is_none() {
            self.diverged = Some(self.begin(Repair::Reexecute));
            return false;
        }
        self.executed = header.height;
        self.uncertified.insert(header.height, header);
        if self.uncertified.len() > UNCERTIFIED_MAX {
            self.uncertified.pop_first();
            self.tallies.retain(|height, _| *height >= header.height.minus(UNCERTIFIED_MAX as u64));
        }
        if self.frontier().above(header.height) >= UNCERTIFIED_MAX as u64 {
            return false;
        }
        self.sent = (now, 1);
        if self.signed.is_contradicted() {
            // The peers can tell why the subnet has stopped only if they see this root.
            out.broadcast(PeerMessage::ComputedHeader(header));
            return false;
        }
        let tally = self.tallies.entry(header.height).or_default();
        for (peer, _) in tally.signed.iter().filter(|(node, theirs)| **node != self.me && **theirs == header)
        {
            self.withheld.note_agreement(*peer, header.height);
        }
        let Some((share, signature)) = sign(tally.shares_of(self.network, header)) else { return false };
        let valid_from =
            if self.valid.contains(&header.height) { self.valid.start } else { header.height.next() };
        let (epoch, is_unhurried, speed) = (self.epoch, false, self.speed);
        self.withheld.push(HeaderShare { epoch, header, share, signature, valid_from, is_unhurried, speed });
        // Once over f peers have shown this header, each of them has the f that it waits for.
        if !self.withheld.is_spare_at(header.height, self.height())
            && self.peers_computing(&header) <= self.faults()
        {
            probe!("certifier: a header is compared before it is signed");
            out.broadcast(PeerMessage::ComputedHeader(header));
        }
        self.log_compared(out);
        true
    }

    fn peers_computing(&self, header: &Header) -> usize {
        self.tallies.get(&header.height).map_or(0, |it| it.peers_signing(self.me, |theirs| theirs == header))
    }

    /// Rule `headers.compared`. Logs the headers whose shares need no longer be withheld.
    fn log_compared(&mut self, out: &mut Outbox) {
        let (me, faults, certified) = (self.me, self.faults(), self.height());
        let is_confirmed = |header: &Header| {
            let tally = self.tallies.get(&header.height);
            tally.map_or(0, |it| it.peers_signing(me, |theirs| theirs == header)) >= faults
        };
        while !self.signed.is_contradicted()
            && let Some(share) = self.withheld.take(certified, is_confirmed)
        {
            self.unsynced.push_back(share);
            self.signed.log(share.header, out);
        }
    }

    /// The lowest height whose share has yet to leave.
    pub(crate) fn first_unsent(&self) -> Option<Height> {
        self.unsent().next().map(|header| header.height)
    }

    fn unsent(&self) -> impl Iterator<Item = Header> {
        self.unsynced.iter().map(|share| share.header).chain(self.withheld.headers())
    }

    /// Whether one more peer that shows this header may let this replica sign it.
    pub(crate) fn awaits(&self, header: &Header) -> bool {
        self.last_header == Some(*header)
            || self.withheld.headers().any(|ours| ours == *header)
                && self.peers_computing(header) + 1 >= self.faults()
    }

    /// Only for the design of `replica/unexecuted.rs`. The share vouches for no batch, and asks nobody to wait for this replica.
    pub(crate) fn sign_unexecuted(
        &mut self,
        header: Header,
        sign: impl FnOnce(&Shares) -> Option<(Share, Signature)>,
        out: &mut Outbox,
    ) {
        if let Some((share, signature)) = sign(&Shares::new(&header.message(self.network))) {
            let (epoch, valid_from, is_unhurried) = (self.epoch, header.height.next(), false);
            let speed = Speed { micros_per_million_gas: 0, asks_for_relief: true };
            self.unsynced.push_back(HeaderShare {
                epoch,
                header,
                share,
                signature,
                valid_from,
                is_unhurried,
                speed,
            });
            self.signed.log(header, out);
        }
    }

    /// Rule `headers.logged`. Counts and sends the next share that is on disk, now that those up to `synced` are.
    pub(crate) fn take_synced(
        &mut self,
        now: Time,
        synced: Height,
        timing: ShareTiming,
        out: &mut Outbox,
    ) -> Option<HeaderShare> {
        let share = self.unsynced.pop_front_if(|share| share.header.height <= synced)?;
        let share = HeaderShare { is_unhurried: timing.is_unhurried, ..share };
        self.receive_share(now, self.me, share);
        match timing.vote_due {
            Some(until) => out.broadcast_by(until, self.unhurried, PeerMessage::HeaderShare(share)),
            None => out.broadcast(PeerMessage::HeaderShare(share)),
        }
        (self.own_share, self.sent) = (Some(share), (now, 1));
        Some(share)
    }

    /// Rule `epoch.compared`. A wrong share for a stop could never be taken back, so its header is first compared unsigned.
    /// To be called after [`Self::executed`].
    pub(crate) fn compare_last_header(&mut self, header: Header, out: &mut Outbox) {
        if self.is_unsigned(&header) {
            self.last_header = Some(header);
            out.broadcast(PeerMessage::ComputedHeader(header));
        }
    }

    /// Rule `headers.compared`. A peer that was far behind has kept none of the shares that it now waits for, so it is told once more.
    pub(crate) fn receive_computed_header(&mut self, from: NodeIndex, header: Header, out: &mut Outbox) {
        let me = self.me;
        if let Some(tally) = self.tally(header.height)
            && tally.computed.insert(from, header).is_none()
            && let Some(ours) = tally.signed.get(&me)
        {
            out.tell(from, PeerMessage::ComputedHeader(*ours));
        }
    }

    /// Returns that header once, when a quorum has computed the same.
    pub(crate) fn take_agreed_last_header(&mut self) -> Option<Header> {
        let agreeing = self.peers_computing(self.last_header.as_ref()?);
        self.last_header.take_if(|_| 1 + agreeing >= self.quorum && !self.signed.is_contradicted())
    }

    /// Whether this header is the newest of this replica's, and has neither its share nor a certificate.
    pub(crate) fn is_unsigned(&self, header: &Header) -> bool {
        self.uncertified.get(&self.executed) == Some(header)
            && self.own_share.iter().map(|share| share.header).chain(self.unsent()).all(|it| it != *header)
    }

    /// For how long the poll for a share may be put off: for ever if it comes too early or too late to complete anything.
    /// A quorum's shares complete the endorsement, which others may be waiting for.
    pub(crate) fn poll_delay(
        &self,
        share: &HeaderShare,
        is_endorsement_awaited: impl Fn() -> bool,
    ) -> Duration {
        let height = share.header.height;
        let signers = 1 + self.tallies.get(&height).map_or(0, |tally| tally.signed.len());
        let is_waiting = self.waits_until != Time::NEVER && signers < self.reached.len();
        if self.withheld.headers().len() > 0 && self.awaits(&share.header) {
            Duration::ZERO
        } else if self.begins_wait(height, signers) {
            if is_endorsement_awaited() { Duration::ZERO } else { self.last_shares_wait }
        } else if signers < self.quorum || is_waiting || signers > self.quorum && height > self.executed {
            Duration::MAX
        } else {
            Duration::ZERO
        }
    }

    /// Rule `headers.sign`. Whether the last shares are waited for from when there are so many `signers`.
    fn begins_wait(&self, height: Height, signers: usize) -> bool {
        signers == self.quorum
            && signers < self.reached.len()
            && self.uncertified.contains_key(&height)
            && may_all_sign(&self.reached, height)
    }

    /// How many further shares would complete the endorsement or the certificate of this replica's newest header.
    pub(crate) fn shares_missing(&self) -> Option<usize> {
        let tally =
            self.tallies.get(&self.executed).filter(|_| self.uncertified.contains_key(&self.executed))?;
        let awaited = if self.waits_until == Time::NEVER { self.quorum } else { self.reached.len() };
        awaited.checked_sub(tally.signed.len()).filter(|missing| *missing > 0)
    }

    /// The height of the last share that `peer` has sent.
    pub(crate) fn executed_by(&self, peer: NodeIndex) -> Height {
        self.reached.get(usize::from(peer.0)).copied().unwrap_or_default()
    }

    pub(crate) fn receive_share(&mut self, now: Time, from: NodeIndex, signed: HeaderShare) {
        let (height, faults) = (signed.header.height, self.faults());
        self.reached[usize::from(from.0)] = height;
        self.unhurried =
            self.unhurried.without(from).union(signed.is_unhurried.then_some(from).into_iter().collect());
        let mut lowest_first = self.reached.clone();
        lowest_first.sort_unstable();
        self.reached_by_quorum = lowest_first[faults];
        let is_own_among_lowest = self.reached[usize::from(self.me.0)] <= self.reached_by_quorum;
        self.reached_by_peers =
            lowest_first.get(faults + usize::from(is_own_among_lowest)).copied().unwrap_or_default();
        let ours = self.uncertified.get(&height).or_else(|| self.at(height).map(|it| &it.header));
        if from != self.me && ours == Some(&signed.header) {
            self.withheld.note_agreement(from, height.max(self.height()));
        }
        let network = self.network;
        let Some(tally) = self.tally(height) else { return };
        tally.add(network, from, signed);
        let signers = tally.signed.len();
        if self.begins_wait(height, signers)
            && let Some(tally) = self.tallies.get_mut(&height).filter(|it| it.has_quorum_since.is_none())
        {
            tally.has_quorum_since = Some(now);
            self.waits_until = self.waits_until.min(now + self.last_shares_wait);
        }
    }

    pub(crate) fn receive_certificate(&mut self, from: NodeIndex, certificate: Certificate) {
        let height = certificate.header.height;
        if height <= self.asked.height
            && self.uncertified.contains_key(&height)
            && self.asked.answered.insert(from)
        {
            self.tallies.entry(height).or_default().offered.push((from, certificate));
        }
    }

    fn tally(&mut self, height: Height) -> Option<&mut Tally> {
        let lowest = self.height().max(self.executed.minus(UNCERTIFIED_MAX as u64)).next();
        (lowest..=self.executed.plus(UNCERTIFIED_MAX as u64))
            .contains(&height)
            .then(|| self.tallies.entry(height).or_default())
    }

    /// Rule `headers.sign`. The shares of all nodes need no pairing, so the last are waited for, the longer the more `slack` there is.
    /// An unhurried replica adds the time by which they may be delayed.
    pub(crate) fn poll(
        &mut self,
        now: Time,
        round_trip: RoundTrip,
        (slack, share_delay): (Duration, Duration),
        out: &mut Outbox,
    ) -> Vec<CertifierEvent> {
        (self.round_trip, self.waits_until) = (round_trip, Time::NEVER);
        let delay = if self.unhurried.contains(self.me) { share_delay } else { Duration::ZERO };
        self.last_shares_wait = LAST_SHARES_WAIT + slack / 3 + delay;
        self.signed.ask_if_due(now, out);
        self.resend_if_due(now, out);
        self.ask_if_far_ahead(now, out);
        let mut ripe = Vec::new();
        for (height, header) in &self.uncertified {
            let Some(tally) = self.tallies.get_mut(height) else { continue };
            if tally.signed.len() < self.quorum && tally.offered.is_empty() {
                continue;
            }
            let until = *tally.has_quorum_since.get_or_insert(now) + self.last_shares_wait;
            if may_all_sign(&self.reached, *height) && tally.signed.len() < self.reached.len() && now < until
            {
                self.waits_until = self.waits_until.min(until);
            } else {
                ripe.push(*header);
            }
        }
        let mut events: Vec<_> = if ripe.len() as u64 > UNCERTIFIED_TOLERATED {
            ripe.into_iter().rev().find_map(|header| self.certify(now, header)).into_iter().collect()
        } else {
            ripe.into_iter().filter_map(|header| self.certify(now, header)).collect()
        };
        events.extend(self.diverged.take().or_else(|| self.heed_dissent(now)));
        self.log_compared(out);
        events
    }

    /// Every peer's share may be needed, so this goes to all, and their silence is held against none.
    fn resend_if_due(&mut self, now: Time, out: &mut Outbox) {
        if now >= self.resend_at() {
            self.own_share.into_iter().for_each(|share| out.broadcast(PeerMessage::HeaderShare(share)));
            if let Some(header) = self.last_header.or(self.withheld.headers().next_back()) {
                out.broadcast(PeerMessage::ComputedHeader(header));
            }
            self.ask(now, out);
            self.sent = (now, self.sent.1.saturating_add(1));
        }
    }

    /// Rule `headers.sign`. Each executed block restarts the wait for shares, so on a busy subnet that wait never ends.
    fn ask_if_far_ahead(&mut self, now: Time, out: &mut Outbox) {
        if self.uncertified.len() as u64 > UNCERTIFIED_TOLERATED
            && self.executed > self.asked.height
            && now >= self.asked.at + ASK_INTERVAL_MIN
        {
            probe!("certifier: a node that is executing asks for a certificate");
            self.ask(now, out);
        }
    }

    fn ask(&mut self, now: Time, out: &mut Outbox) {
        out.broadcast(PeerMessage::FetchCertificate(self.executed));
        self.asked = Question { height: self.executed, at: now, answered: NodeSet::EMPTY };
    }

    fn certify(&mut self, now: Time, ours: Header) -> Option<CertifierEvent> {
        // The peers' shares wait for their disks as this replica's do, so a later height counts only once its share has left.
        let is_passed = self.executed.above(ours.height) > self.unsent().count() as u64;
        let is_overdue = is_passed || self.sent.1 > 1;
        let tally = self.tallies.get_mut(&ours.height).filter(|_| !self.divergence.is_repairing)?;
        let combined = tally.shares.iter_mut().find_map(|(header, shares)| {
            Some(Certificate { header: *header, signature: self.combiner.combine(now, shares, is_overdue)? })
        });
        let mut offered = std::mem::take(&mut tally.offered).into_iter();
        let is_true =
            |(from, offer): &(NodeIndex, Certificate)| self.verify(now, NodeSet::only(*from), offer);
        let certificate = combined.or_else(|| Some(offered.find(is_true)?.1))?;
        if certificate.header != ours {
            return self.yield_to(certificate, ours);
        }

        if std::mem::take(&mut self.divergence).is_disputed {
            tracing::info!(height = %ours.height, "the replicas agree on the state again");
        }
        self.tallies.remove(&ours.height);
        self.uncertified.retain(|height, _| *height > ours.height);
        self.tallies = self.tallies.split_off(&ours.height);
        if self.certificates.len() == CERTIFICATES_KEPT {
            self.certificates.pop_front();
        }
        self.certificates.push_back(certificate);
        self.signed.certified(certificate);
        self.is_newest_fetched = combined.is_none();
        Some(CertifierEvent::Certified(Box::new(certificate)))
    }

    /// Rule `headers.wrong`. A certificate is believed over this replica's own execution.
    fn yield_to(&mut self, certificate: Certificate, ours: Header) -> Option<CertifierEvent> {
        // Rule `catch-up.same-chain`. A certificate of another chain says nothing of this replica's execution.
        if certificate.header.block != ours.block {
            return None;
        }
        self.signed.contradict(certificate);
        let repair = match self.divergence.tried {
            None => Repair::Reexecute,
            Some(Repair::Reexecute) => Repair::Refetch,
            Some(Repair::Refetch | Repair::Skip) => Repair::Skip,
        };
        // The subnet may have stopped there. It can tell why only if this replica goes on showing its roots, so it does
        // until a peer offers a way past.
        if repair == Repair::Skip {
            self.uncertified.retain(|height, _| *height > ours.height);
            if self.divergence.impassable.is_some() {
                return None;
            }
            self.divergence.impassable = Some(ours.height);
        }
        tracing::error!(
            height = %ours.height, ours = %ours.root, certified = %certificate.header.root, ?repair,
            "this replica's state differs from the certified one; answering nothing until it is repaired"
        );
        (repair != Repair::Skip).then(|| self.begin(repair))
    }

    /// Rule `headers.wrong`. If more than f peers sign other headers, this replica's cannot be certified, and one of them is no
    /// liar. With a bare quorum up there will be no certificate at all until the wrong replica is repaired. Any
    /// replica may be that one, so each executes the blocks again.
    fn heed_dissent(&mut self, now: Time) -> Option<CertifierEvent> {
        let (me, faults) = (self.me, self.faults());
        let since = self.divergence.dissent.take().map_or(now, |(since, _)| since);
        let (ours, tally) = self.uncertified.values().find_map(|ours| {
            let tally = self.tallies.get(&ours.height)?;
            (tally.peers_signing(me, |header| header != ours) > faults).then_some((*ours, tally))
        })?;
        let (height, agreeing) = (ours.height, 1 + tally.peers_signing(me, |header| *header == ours));
        let rivals = tally.shares.keys().chain(tally.computed.values()).filter(|header| **header != ours);
        let (rivals, theirs) =
            rivals.map(|header| (tally.peers_signing(me, |it| it == header), header.root)).max()?;
        let Some(tried) = self.divergence.tried else {
            tracing::error!(
                %height, ours = %ours.root, agreeing, %theirs, rivals,
                "this replica's state differs from that of more than f peers; executing the blocks again"
            );
            return Some(self.begin(Repair::Reexecute));
        };
        // The peers need time to repair themselves too, and to sign a later height.
        let repeat_at = match self.divergence.impassable {
            Some(_) => Time::NEVER,
            None => since + DISSENT_WAIT * (2 << self.divergence.repeats.min(REPAIR_DOUBLINGS_MAX)),
        };
        let is_early = now < since + DISSENT_WAIT;
        self.divergence.dissent = Some((since, if is_early { since + DISSENT_WAIT } else { repeat_at }));
        if is_early && self.executed.above(height) < UNCERTIFIED_TOLERATED {
            return None;
        }
        if !std::mem::replace(&mut self.divergence.is_disputed, true) {
            tracing::error!(
                %height, ours = %ours.root, agreeing, %theirs, rivals,
                "the replicas disagree about the state, and no quorum agrees; nothing more is certified or answered. \
                 The certified state is kept. Wipe nothing: see RootDisputed in docs/operate/alerts.md"
            );
        }
        // Except at a stop, peers that leave their root unsigned doubt it themselves, and may need this replica's state.
        let is_upheld = self.last_header.is_some() || tally.shares.keys().any(|header| header.root == theirs);
        let is_outvoted = agreeing <= faults && rivals > faults && is_upheld;
        if is_outvoted && tried == Repair::Reexecute {
            return Some(self.begin(Repair::Refetch));
        }
        (now >= repeat_at).then(|| {
            probe!("recovery: a repair is repeated");
            self.divergence.repeats += 1;
            self.begin(Repair::Reexecute)
        })
    }

    fn begin(&mut self, repair: Repair) -> CertifierEvent {
        let Divergence { tried, is_repairing, dissent, .. } = &mut self.divergence;
        (*tried, *is_repairing, *dissent) = ((*tried).max(Some(repair)), true, None);
        self.uncertified.clear();
        (self.own_share, self.last_header) = (None, None);
        self.withheld.clear();
        CertifierEvent::Diverged(repair)
    }

    pub(crate) fn deadline(&self) -> Time {
        let dissent = self.divergence.dissent.map_or(Time::NEVER, |(_, step_at)| step_at);
        self.resend_at().min(self.waits_until).min(self.signed.deadline()).min(dissent)
    }

    fn resend_at(&self) -> Time {
        let waiting = !self.uncertified.is_empty() && self.sent.1 > 0;
        let (sent_at, times) = self.sent;
        if waiting { sent_at + self.round_trip.backoff(times) } else { Time::NEVER }
    }
}

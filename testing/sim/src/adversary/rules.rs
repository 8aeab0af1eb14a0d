//! What the adversary may do. A rule is drawn blindly, and knows nothing of any attack.

use std::time::Duration;

use fastrand::Rng;
use tess_consensus::{Message, Step};
use tess_replica::{PeerMessage, WorkerKind};

use crate::setup::pick;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Proposal,
    Notarize,
    Finalize,
    Chain,
    Beacon,
    Sync,
    Heartbeat,
    Batch,
    Word,
    Fetch,
    Served,
    Share,
    CatchUp,
}

/// The kinds that decide a round come up more often.
const KINDS: [Kind; 20] = {
    use Kind::*;
    [
        Proposal, Proposal, Proposal, Notarize, Notarize, Notarize, Finalize, Finalize, Finalize, Chain,
        Chain, Beacon, Sync, Heartbeat, Batch, Word, Fetch, Served, Share, CatchUp,
    ]
};

impl Kind {
    pub(super) fn of(message: &PeerMessage) -> Self {
        match message {
            PeerMessage::Consensus(_, message) => match message {
                Message::Proposal(_) => Self::Proposal,
                Message::Vote(vote) if vote.ballot.step == Step::Notarize => Self::Notarize,
                Message::Vote(_) => Self::Finalize,
                Message::Chain(_) => Self::Chain,
                Message::BeaconShare(..) | Message::Beacon(..) => Self::Beacon,
                Message::SyncRequest(_) | Message::SyncResponse(_) => Self::Sync,
                Message::Heartbeat(_) => Self::Heartbeat,
            },
            PeerMessage::Batch(_) => Self::Batch,
            PeerMessage::Acknowledge(_) | PeerMessage::Attest(_) => Self::Word,
            PeerMessage::FetchBatches(_) => Self::Fetch,
            PeerMessage::Batches(_) | PeerMessage::LacksBatches(_) => Self::Served,
            PeerMessage::HeaderShare(_) | PeerMessage::DrawShare(..) => Self::Share,
            _ => Self::CatchUp,
        }
    }
}

/// For some rounds, does something about some kinds of message from some machines to some others.
#[derive(Clone, Debug)]
pub(super) struct Rule {
    pub(super) number: usize,
    pub(super) action: Action,
    pub(super) from: Vec<usize>,
    pub(super) to: Vec<usize>,
    /// Empty for all.
    pub(super) kinds: Vec<Kind>,
    pub(super) chance: f64,
    pub(super) rounds: u32,
    /// Each rule has its own, so that leaving one out changes the others little.
    pub(super) rng: Rng,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Action {
    Drop,
    Delay(Duration),
    /// Keeps the message back, and sends it in one write with the next of these kinds.
    Hold {
        until: Vec<Kind>,
        longest: Duration,
    },
    /// Delays what passes between `to` and the rest, either way, or drops it. Twins may be on different sides.
    Split(Option<Duration>),
    /// A liar changes its message a little, and signs it again.
    Mutate,
    /// On seeing the message, whoever sent it, a liar sends these of its own to `to`.
    Invent(Vec<Invention>),
    /// Strikes the sender just after the message, for so long.
    Strike(Blow, Duration),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Invention {
    Block,
    /// The same vote, from every liar.
    Second,
    Vote,
    Chain,
    Batch,
    Word,
    Replay,
    Answer,
    /// More batches than a node will queue.
    Flood,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Blow {
    Kill,
    PowerCut,
    /// Of every honest node.
    Blackout,
    Pause,
    /// To consensus alone.
    Deafness,
    Slow(WorkerKind),
    /// After so many more writes and syncs.
    FullDisk(u64),
    /// This and the rest strike only the nodes that count among the f faults.
    Wipe,
    SaveDisk,
    Rewind,
    Damage,
    Miscompute,
    ClockJump(i64),
}

/// The sorts of rule. Each seed has only some, since a bug that needs one often is hidden by the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sort {
    LiarDrops,
    LiarDelays,
    LiarHolds,
    LiarMutates,
    LiarInvents,
    NetworkDrops,
    NetworkDelays,
    NetworkHolds,
    Split,
    Strike,
}

impl Sort {
    pub(super) fn is_of_liars(self) -> bool {
        use Sort::*;
        matches!(self, LiarDrops | LiarDelays | LiarHolds | LiarMutates | LiarInvents)
    }
}

pub(super) const SORTS: [Sort; 14] = {
    use Sort::*;
    [
        LiarDrops,
        LiarDelays,
        LiarHolds,
        LiarHolds,
        LiarMutates,
        LiarInvents,
        LiarInvents,
        LiarInvents,
        NetworkDrops,
        NetworkDelays,
        NetworkDelays,
        NetworkHolds,
        Split,
        Strike,
    ]
};

impl Rule {
    pub(super) fn draw(
        number: usize,
        mut rng: Rng,
        sort: Sort,
        [honest, liars, frail]: [&[usize]; 3],
    ) -> Self {
        let all = [honest, liars].concat();
        let (mut kinds, mut to) = (draw_kinds(&mut rng), some(&mut rng, &all));
        let (mut chance, mut rounds) =
            (pick(&mut rng, &[0.2, 0.5, 1.0, 1.0]), pick(&mut rng, &[1, 1, 1, 2, 2, 2, 4, 4, 8, 8, 30, 200]));
        let mut from = match sort {
            Sort::LiarDrops | Sort::LiarDelays | Sort::LiarHolds | Sort::LiarMutates => liars.to_vec(),
            Sort::LiarInvents | Sort::Split => all.clone(),
            _ => some(&mut rng, honest),
        };
        let action = match sort {
            Sort::LiarDrops | Sort::NetworkDrops => Action::Drop,
            Sort::LiarDelays | Sort::NetworkDelays => Action::Delay(span(&mut rng)),
            Sort::LiarHolds | Sort::NetworkHolds => {
                Action::Hold { until: draw_kinds(&mut rng), longest: 2 * span(&mut rng) }
            }
            Sort::LiarMutates => {
                kinds.extend((!kinds.is_empty() && rng.bool()).then_some(Kind::Proposal));
                Action::Mutate
            }
            Sort::LiarInvents => {
                use Invention::*;
                let choices =
                    [Block, Block, Block, Second, Second, Vote, Chain, Chain, Batch, Word, Replay, Answer];
                let floods = rng.u8(0..40) == 0;
                (chance, rounds) = if floods { (0.2, 1) } else { (chance, rounds) };
                let choices = if floods { &[Flood, Block] } else { &choices[..] };
                from = if rng.bool() { from } else { some(&mut rng, &all) };
                kinds.extend(kinds.is_empty().then(|| pick(&mut rng, &KINDS)));
                Action::Invent((0..rng.u8(1..=3)).map(|_| pick(&mut rng, choices)).collect())
            }
            Sort::Split => {
                (to, chance) = (all.iter().copied().filter(|_| rng.bool()).collect(), 1.0);
                kinds.retain(|_| rng.bool());
                Action::Split(rng.bool().then(|| span(&mut rng)))
            }
            Sort::Strike => {
                use Blow::*;
                let lane = pick(
                    &mut rng,
                    &[WorkerKind::Log, WorkerKind::Verifier, WorkerKind::State, WorkerKind::Checkpoint],
                );
                let full = FullDisk(rng.u64(0..8));
                let mut blow = pick(
                    &mut rng,
                    &[Kill, PowerCut, PowerCut, Blackout, Pause, Pause, Deafness, Deafness, Slow(lane), full],
                );
                if rng.u8(0..8) < if frail.is_empty() { 1 } else { 4 } {
                    let jump = ClockJump(pick(&mut rng, &[-3_600, -2, 2, 3_600]));
                    blow = pick(&mut rng, &[Wipe, Wipe, SaveDisk, Rewind, Rewind, Damage, Miscompute, jump]);
                    from = [frail, liars].concat();
                }
                rounds = rounds.min(4);
                Action::Strike(blow, span(&mut rng) * pick(&mut rng, &[1, 1, 1, 10]))
            }
        };
        Self { number, action, from, to, kinds, chance, rounds, rng }
    }

    /// Whether it acts on a message of this kind from this machine, this time.
    pub(super) fn fires(&mut self, from: usize, kind: Kind) -> bool {
        self.from.contains(&from) && is_among(kind, &self.kinds) && self.rng.f64() < self.chance
    }

    pub(super) fn is_of_liars(&self, liars: &[usize]) -> bool {
        matches!(self.action, Action::Invent(_))
            || self.from == liars && !matches!(self.action, Action::Strike(..))
    }
}

pub(super) fn is_among(kind: Kind, kinds: &[Kind]) -> bool {
    kinds.is_empty() || kinds.contains(&kind)
}

fn draw_kinds(rng: &mut Rng) -> Vec<Kind> {
    (0..pick(rng, &[0, 1, 1, 2, 3, 5])).map(|_| pick(rng, &KINDS)).collect()
}

/// One, all, all but one, or any.
fn some(rng: &mut Rng, machines: &[usize]) -> Vec<usize> {
    let (mut chosen, all) = (machines.to_vec(), machines.len());
    rng.shuffle(&mut chosen);
    let any = rng.usize(1..=all);
    chosen.truncate(pick(rng, &[1, all, all, all - 1, any]));
    chosen.sort_unstable();
    chosen
}

/// From a fraction of a round trip to several rank delays, and now and then longer than any timer.
fn span(rng: &mut Rng) -> Duration {
    let longest = pick(rng, &[1_200, 1_200, 6_000]);
    Duration::from_millis(pick(rng, &[10, 40, 100, 100, 300, longest])).mul_f64(0.25 + 0.75 * rng.f64())
}

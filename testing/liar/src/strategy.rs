//! What a coalition of adaptive liars does, as plain data that a seed can draw and a search can vary.

/// One plan that all liars of a subnet follow. Each field is independent of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Strategy {
    /// Accepts clients' calls and drops them.
    pub drops_calls: bool,
    /// Answers no request for a batch, unless its own block needs that to win.
    pub refuses_fetches: bool,
    /// Votes for every block on sight, without its data, and at once to finalize the coalition's blocks.
    pub votes_on_sight: bool,
    /// Acknowledges every batch on sight and attests to it, forged or not.
    pub attests_on_sight: bool,
    /// Sends the victims another block than the rest.
    pub equivocates: bool,
    /// Says in its blocks that the victims should rank last.
    pub slanders: bool,
    /// Sends a block in every round, out of turn and on no parent. It names one batch, of `contents` and a false draw.
    pub makes_out_of_turn: bool,
    pub heartbeats: Heartbeats,
    pub victims: Victims,
    pub spread: Spread,
    pub payload: OwnPayload,
    /// What is in the batches of `spread` and `payload`.
    pub contents: Contents,
    pub dating: Dating,
    pub flood: Option<Flood>,
    pub snapshots: Snapshots,
    pub streams: Streams,
    /// The first rule that matches a message and a recipient decides what becomes of it.
    pub rules: [Option<Rule>; RULES_MAX],
    /// Lies and behaves by turns, so as to win back its reputation. `None` lies all the time.
    pub cycle: Option<Cycle>,
}

/// How many rules a strategy may have.
pub const RULES_MAX: usize = 3;

/// What a liar's heartbeats claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heartbeats {
    Honest,
    /// That it is this much further away than it is, or nearer.
    Distance {
        ms: i16,
    },
    /// That it is next door and far away by turns.
    Jitter,
    /// That its wall clock is this far ahead, or behind.
    Clock {
        ms: i32,
    },
}

/// How the coalition chooses the f honest nodes that it singles out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victims {
    /// Those with the lowest indices.
    Fixed,
    /// Others every few heights.
    Rotating,
    /// Those whose votes have been arriving last.
    Slowest,
    /// Those whose votes have been arriving first.
    Fastest,
    /// Those who rank best in the current round.
    BestRanked,
}

/// Who is shown the batches that the coalition makes up, in the hope that honest makers name them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spread {
    /// It makes up none.
    Nothing,
    /// Each honest maker gets a batch that nobody else has, and a new one as soon as it has named that.
    OnePerMaker,
    /// A steady stream, to these nodes. The others must fetch them.
    To(Audience),
    /// The same, but only as fast as blocks name them, so that this many always wait and none is pushed out.
    Waiting(Audience, u8),
    /// Each liar keeps 170 batches waiting, to take all of a block's places. But the last keeps 250 of one large call,
    /// so that the oldest batch is always its own.
    Ageing,
}

/// What a liar's own blocks name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnPayload {
    Honest,
    /// The honest batches, but no gas to run them with.
    WithoutGas,
    Empty,
    /// One batch that everyone holds and no client wants, so that the maker does not look mute.
    Worthless,
    /// Batches that it makes up with the block. Only this audience is sent them. The others must ask.
    MadeUp(Audience),
    /// The same, ahead of the honest batches, so that the maker does not seem to leave calls out.
    Padded(Audience),
}

/// What a made-up batch holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contents {
    pub calls: Calls,
    pub count: u16,
}

/// The calls in a made-up batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Calls {
    /// Well signed, and to a cell that does not exist.
    Idle,
    /// Idle, with 16,000 bytes of arguments. A batch has at most 64.
    Large,
    /// Idle but for the last, which is forged in the name of a real client, with that client's next nonce.
    OneForged,
    AllForged,
    /// Well signed, from a new key, and to the coalition's [`crate::CostlyCall`].
    Costly,
}

/// The time that a liar gives its own blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dating {
    Honest,
    /// A microsecond after the parent.
    Earliest,
    /// This much later than is true, or earlier.
    Shifted {
        ms: i16,
    },
}

/// Messages that a liar sends only to make work for the honest nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flood {
    pub of: Junk,
    /// Of the full rate that [`Junk`] gives.
    pub percent: u8,
}

/// What a flood is made of, and how much of it each liar sends each honest node at the full rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Junk {
    /// 40,000 a second, of 28 bytes each.
    EmptyBatches,
    /// Ten valid batches of 1 MB a second.
    LargeBatches,
    /// 4,000 well-signed votes a second, for blocks that do not exist.
    Votes,
    /// 400 a second of each kind of request: for batches, blocks, certificates, snapshots and their pieces.
    Requests,
}

/// How a liar answers requests for the pieces of a snapshot. Unless it is honest, it also offers the newest snapshots
/// that it has heard of, again and again, whether or not it holds them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Snapshots {
    Honest,
    /// It says at once that it no longer holds the snapshot.
    Gone,
    /// It does not answer.
    Silent,
    /// It sends as little as counts as an answer, this late.
    Trickle {
        ms: u16,
    },
    /// It sends whole subtrees where their hashes were asked for.
    Oversized,
}

/// What a liar does about the streams to and from other subnets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Streams {
    Honest,
    /// It asks for no slices, so its blocks carry none. It spoils its part of each endorsement, and sends slices late.
    Starve {
        late_ms: u16,
    },
    /// It alters the slices that it carries, so that a stream which took one would stop for good, and names them in its own blocks too.
    Forge {
        /// If so, it signs for all the endorsers, and the batch says so. If not, the keys are true and the signatures false.
        under_own_key: bool,
    },
}

/// What to do with some kinds of message on their way to some honest nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rule {
    pub kinds: &'static [Kind],
    pub to: Audience,
    pub action: Action,
}

/// The kinds of message that a [`Rule`] tells apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Proposal,
    NotarizeVote,
    FinalizeVote,
    Beacon,
    /// Chains of blocks, and the questions and answers by which nodes compare their positions.
    Sync,
    Heartbeat,
    /// Spread or served.
    Batch,
    Acknowledgement,
    Attestation,
    /// Requests for batches.
    Fetch,
    /// Header shares and certificates.
    Certification,
    Other,
}

/// Some of the honest nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    All,
    Nobody,
    OneVictim,
    Victims,
    /// With the liars, these just make a quorum.
    AllButVictims,
}

/// What becomes of a message that a [`Rule`] matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Withhold,
    Delay {
        ms: u16,
    },
    Repeat {
        copies: u8,
    },
    /// Sends copies in its place, each with one bit changed. Most then have a false signature.
    Garble {
        copies: u8,
    },
}

/// The lengths of a strategy's turns at lying and at behaving.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cycle {
    pub lying_ms: u16,
    pub behaving_ms: u16,
}

//! The strategies that have names, because each once made clients wait. Real nodes play these.

use crate::{
    Action, Audience, Calls, Contents, Dating, Flood, Heartbeats, Junk, Kind, OwnPayload, RULES_MAX, Rule,
    Snapshots, Spread, Strategy, Streams, Victims,
};

/// The largest batches that a maker names before a quorum has acknowledged them, and the largest that it names at all.
const LARGEST_UNACKNOWLEDGED: Contents = Contents { calls: Calls::Idle, count: 480 };
const LARGEST_NAMED: Contents = Contents { calls: Calls::Idle, count: 2_000 };

const fn withhold(kinds: &'static [Kind]) -> Option<Rule> {
    Some(Rule { kinds, to: Audience::All, action: Action::Withhold })
}

impl Strategy {
    /// Does what an honest node does. The others are written as changes to it.
    pub const HONEST: Self = Self {
        drops_calls: false,
        refuses_fetches: false,
        votes_on_sight: false,
        attests_on_sight: false,
        equivocates: false,
        slanders: false,
        makes_out_of_turn: false,
        heartbeats: Heartbeats::Honest,
        victims: Victims::Fixed,
        spread: Spread::Nothing,
        payload: OwnPayload::Honest,
        contents: Contents { calls: Calls::Idle, count: 1 },
        dating: Dating::Honest,
        flood: None,
        snapshots: Snapshots::Honest,
        streams: Streams::Honest,
        rules: [None; RULES_MAX],
        cycle: None,
    };

    /// Makes honest makers lose their rounds, by having them name batches that their voters cannot get. The liars'
    /// blocks win instead, and carry no client's call.
    pub const CAPTURE: Self = Self {
        drops_calls: true,
        refuses_fetches: true,
        votes_on_sight: true,
        spread: Spread::OnePerMaker,
        payload: OwnPayload::Worthless,
        contents: LARGEST_UNACKNOWLEDGED,
        rules: [withhold(&[Kind::Fetch, Kind::Attestation]), None, None],
        ..Self::HONEST
    };

    /// Hinders honest makers as [`Self::CAPTURE`] does, but makes no blocks and finalizes nothing.
    pub const STALL: Self = Self {
        payload: OwnPayload::Honest,
        rules: [
            withhold(&[Kind::Fetch, Kind::Attestation]),
            withhold(&[Kind::Proposal, Kind::FinalizeVote, Kind::Beacon, Kind::Sync]),
            None,
        ],
        ..Self::CAPTURE
    };

    /// [`Self::CAPTURE`], with blocks that do not advance block time.
    pub const FREEZE: Self = Self { dating: Dating::Earliest, ..Self::CAPTURE };

    /// Signs no headers, so that a certificate needs every honest node, and hides batches from f of those.
    pub const WITHHOLD: Self = Self {
        refuses_fetches: true,
        spread: Spread::To(Audience::AllButVictims),
        contents: LARGEST_UNACKNOWLEDGED,
        rules: [withhold(&[Kind::Certification]), None, None],
        ..Self::HONEST
    };

    /// Keeps the thread that votes busy with tiny messages.
    pub const FLOOD: Self =
        Self { flood: Some(Flood { of: Junk::EmptyBatches, percent: 100 }), ..Self::HONEST };

    /// Fills links, pools and blocks with valid calls that do nothing.
    pub const STUFF: Self = Self {
        flood: Some(Flood { of: Junk::LargeBatches, percent: 100 }),
        spread: Spread::To(Audience::All),
        contents: LARGEST_NAMED,
        ..Self::HONEST
    };

    /// Does nothing wrong but to ignore the limits on its own batches (rules `admission.window` and `batches.seal`), so that
    /// blocks are full.
    pub const BRIM: Self = Self {
        spread: Spread::Waiting(Audience::All, 8),
        contents: Contents { calls: Calls::Large, count: 3 },
        ..Self::HONEST
    };

    /// Fills execution, with calls that have not been through admission.
    pub const FILL: Self = Self {
        spread: Spread::To(Audience::All),
        payload: OwnPayload::Padded(Audience::All),
        contents: Contents { calls: Calls::Costly, count: 480 },
        ..Self::HONEST
    };

    /// Pads its own blocks with forged calls. Nobody attests to those, so every node must check them for itself.
    pub const PAD: Self = Self {
        payload: OwnPayload::Padded(Audience::All),
        contents: Contents { calls: Calls::AllForged, count: 3_000 },
        ..Self::HONEST
    };

    /// Gets large batches acknowledged that the victims lack, and casts no votes, so every maker must send them.
    pub const CHOKE: Self = Self {
        spread: Spread::To(Audience::AllButVictims),
        contents: LARGEST_NAMED,
        rules: [
            withhold(&[Kind::NotarizeVote, Kind::FinalizeVote, Kind::Attestation, Kind::Certification]),
            None,
            None,
        ],
        ..Self::HONEST
    };

    /// Takes all the places in honest makers' blocks with valid batches of one call, and makes no blocks itself.
    pub const CRUMBS: Self = Self {
        drops_calls: true,
        spread: Spread::Waiting(Audience::All, 128),
        rules: [withhold(&[Kind::Proposal]), None, None],
        ..Self::HONEST
    };

    /// [`Self::CRUMBS`], aimed at an honest batch that is large and has waited long.
    pub const CENSOR: Self = Self { spread: Spread::Ageing, ..Self::CRUMBS };

    /// Gives the honest nodes' verifiers more work than they can do, with blocks that cannot win.
    pub const CLOG: Self = Self {
        makes_out_of_turn: true,
        contents: Contents { calls: Calls::OneForged, count: 6_000 },
        spread: Spread::Nothing,
        ..Self::CRUMBS
    };

    /// Makes honest nodes flood each other. It gets batches of 500 KB acknowledged that the victims lack, and sends
    /// nothing else that is of use.
    pub const BULK: Self = Self {
        drops_calls: true,
        spread: Spread::Waiting(Audience::AllButVictims, 3),
        contents: Contents { calls: Calls::Large, count: 31 },
        rules: [
            withhold(&[Kind::Proposal, Kind::NotarizeVote, Kind::FinalizeVote, Kind::Beacon, Kind::Sync]),
            withhold(&[Kind::Batch, Kind::Attestation, Kind::Certification, Kind::Other]),
            None,
        ],
        ..Self::HONEST
    };

    /// Gets honest makers ranked last. It accuses them, and has them name many small batches that nobody else holds.
    pub const SLANDER: Self = Self {
        refuses_fetches: true,
        slanders: true,
        victims: Victims::Slowest,
        spread: Spread::To(Audience::OneVictim),
        rules: [
            Some(Rule {
                kinds: &[Kind::NotarizeVote, Kind::FinalizeVote],
                to: Audience::All,
                action: Action::Delay { ms: 256 },
            }),
            Some(Rule { kinds: &[Kind::Heartbeat], to: Audience::AllButVictims, action: Action::Withhold }),
            None,
        ],
        ..Self::HONEST
    };

    /// Lets the subnet fall idle while a stream holds messages for it, by making blocks that take none of them.
    pub const STARVE: Self = Self { streams: Streams::Starve { late_ms: 100 }, ..Self::HONEST };

    /// Slows the rounds. It seems far away, accuses honest makers, and sends its blocks just in time.
    pub const DAWDLE: Self = Self {
        slanders: true,
        heartbeats: Heartbeats::Distance { ms: 900 },
        rules: [
            Some(Rule { kinds: &[Kind::Proposal], to: Audience::All, action: Action::Delay { ms: 60 } }),
            None,
            None,
        ],
        ..Self::HONEST
    };
}

//! What a coalition of adaptive liars does, as plain data that a seed can draw and a search can vary.

/// One plan that all liars of a subnet follow. Each field is independent of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Strategy {
    /// Accepts clients' calls and drops them.
    pub drops_calls: bool,
    /// Answers no request for a batch, except to send a duplicate that makes the asker slower to ask.
    pub refuses_fetches: bool,
    /// Votes for every block on sight, without its data, and at once to finalize the coalition's blocks.
    pub votes_on_sight: bool,
    pub spread: Spread,
    pub payload: OwnPayload,
    pub dating: Dating,
    pub flood: Option<Flood>,
    /// The first rule that matches a message and a recipient decides what becomes of it.
    pub rules: [Option<Rule>; RULES_MAX],
}

/// How many rules a strategy may have.
pub const RULES_MAX: usize = 3;

/// Who is shown the batches that the coalition makes up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spread {
    /// It makes up none.
    Nothing,
    /// Each honest maker gets batches that nobody else has, and new ones as soon as it has named those.
    OnePerMaker,
    /// Everyone gets them but the victims, who must fetch them once they are finalized.
    AllButVictims,
}

/// What a liar's own blocks name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnPayload {
    Honest,
    /// One batch that everyone holds and no client wants, so that the maker does not look mute.
    Worthless,
}

/// The time that a liar gives its own blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dating {
    Honest,
    /// A microsecond after the parent.
    Earliest,
}

/// Messages that a liar sends only to make work for the honest nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flood {
    /// 40,000 empty batches a second, of 27 bytes each.
    EmptyBatches,
    /// Ten valid batches of 1 MB a second, each of which repeats one call.
    LargeBatches,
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
    Batch,
    Attestation,
    /// Requests for batches.
    Fetch,
    /// Header shares and certificates.
    Certification,
    Other,
}

/// Some of the honest nodes. The victims are f of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    All,
    Victims,
    AllButVictims,
}

/// What becomes of a message that a [`Rule`] matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Withhold,
    Delay { ms: u16 },
    Repeat { copies: u16 },
}

const fn withhold(kinds: &'static [Kind]) -> Option<Rule> {
    Some(Rule { kinds, to: Audience::All, action: Action::Withhold })
}

impl Strategy {
    /// Does what an honest node does. The others are written as changes to it.
    pub const HONEST: Self = Self {
        drops_calls: false,
        refuses_fetches: false,
        votes_on_sight: false,
        spread: Spread::Nothing,
        payload: OwnPayload::Honest,
        dating: Dating::Honest,
        flood: None,
        rules: [None; RULES_MAX],
    };

    /// Makes honest makers lose their rounds, by having them name batches that their voters cannot get. The liars'
    /// blocks win instead, and carry no client's call.
    pub const CAPTURE: Self = Self {
        drops_calls: true,
        refuses_fetches: true,
        votes_on_sight: true,
        spread: Spread::OnePerMaker,
        payload: OwnPayload::Worthless,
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
        spread: Spread::AllButVictims,
        rules: [withhold(&[Kind::Certification]), None, None],
        ..Self::HONEST
    };

    /// Keeps the thread that votes busy with tiny messages.
    pub const FLOOD: Self = Self { flood: Some(Flood::EmptyBatches), ..Self::HONEST };

    /// Fills links, pools and blocks with valid calls that do nothing.
    pub const STUFF: Self = Self { flood: Some(Flood::LargeBatches), ..Self::HONEST };
}

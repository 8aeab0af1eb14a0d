//! Drawing the liars' strategies at random, and varying them one field at a time.

use fastrand::Rng;
use tess_liar::{
    Action, Audience, Calls, Contents, Cycle, Dating, Flood, Heartbeats, Junk, Kind, OwnPayload, Rule,
    Snapshots, Spread, Strategy, Streams, Victims,
};

use crate::setup::pick;

/// One field of a [`Strategy`], or one of its rules.
pub(crate) struct Field {
    /// Gives it the value that it has in another strategy.
    pub(crate) copy: fn(&mut Strategy, &Strategy),
    show: fn(&Strategy) -> String,
}

macro_rules! fields {
    ($($name:ident $([$index:literal])?),*) => {
        [$(Field {
            copy: |to, from| to.$name $([$index])? = from.$name $([$index])?,
            show: |strategy| format!("{}: {:?}", stringify!($name), strategy.$name $([$index])?),
        }),*]
    };
}

pub(crate) const FIELDS: [Field; 20] = fields![
    drops_calls,
    refuses_fetches,
    votes_on_sight,
    attests_on_sight,
    equivocates,
    slanders,
    makes_out_of_turn,
    heartbeats,
    victims,
    spread,
    payload,
    contents,
    dating,
    flood,
    snapshots,
    streams,
    rules[0],
    rules[1],
    rules[2],
    cycle
];

const AUDIENCES: [Audience; 5] =
    [Audience::All, Audience::All, Audience::OneVictim, Audience::Victims, Audience::AllButVictims];

const HEARTBEATS: [Heartbeats; 7] = {
    use Heartbeats::*;
    [
        Distance { ms: -28 },
        Distance { ms: 20 },
        Distance { ms: 900 },
        Jitter,
        Clock { ms: 450 },
        Clock { ms: 86_400_000 },
        Clock { ms: -86_400_000 },
    ]
};

pub(crate) const SNAPSHOTS: [Snapshots; 5] = {
    use Snapshots::*;
    [Gone, Silent, Trickle { ms: 100 }, Trickle { ms: 900 }, Oversized]
};

const KINDS: [&[Kind]; 16] = {
    use Kind::*;
    [
        &[Proposal],
        &[NotarizeVote],
        &[FinalizeVote],
        &[Beacon],
        &[Sync],
        &[Batch],
        &[Attestation],
        &[Fetch],
        &[Certification],
        &[Heartbeat],
        &[Acknowledgement],
        &[NotarizeVote, FinalizeVote],
        &[Proposal, Batch],
        &[Attestation, Certification],
        &[NotarizeVote, FinalizeVote, Attestation, Certification],
        &[
            Proposal,
            NotarizeVote,
            FinalizeVote,
            Beacon,
            Sync,
            Heartbeat,
            Batch,
            Acknowledgement,
            Attestation,
            Fetch,
            Certification,
            Other,
        ],
    ]
};

/// The fields in which a strategy differs from honest behaviour.
pub fn describe(strategy: &Strategy) -> String {
    let differences = FIELDS.iter().filter(|field| (field.show)(strategy) != (field.show)(&Strategy::HONEST));
    differences.map(|field| (field.show)(strategy)).collect::<Vec<_>>().join(", ")
}

/// About half of its fields are those of an honest node.
pub(crate) fn draw(rng: &mut Rng) -> Strategy {
    let (mut strategy, lies) = (Strategy::HONEST, draw_every_lie(rng));
    FIELDS.iter().filter(|_| rng.bool()).for_each(|field| (field.copy)(&mut strategy, &lies));
    strategy
}

/// Changes a field or two: to a new lie, to what `other` does, or back to honest behaviour.
pub(crate) fn vary(rng: &mut Rng, mut strategy: Strategy, other: &Strategy) -> Strategy {
    for _ in 0..rng.u8(1..=3) {
        let lies = draw_every_lie(rng);
        let source = pick(rng, &[&lies, &lies, &lies, other, &Strategy::HONEST]);
        (FIELDS[rng.usize(..FIELDS.len())].copy)(&mut strategy, source);
    }
    strategy
}

fn draw_every_lie(rng: &mut Rng) -> Strategy {
    use {Calls::*, Junk::*, OwnPayload::*, Victims::*};
    let (audience, shift_ms) = (pick(rng, &AUDIENCES), pick(rng, &[-900, -200, 40, 95, 900, 30_000]));
    let junk = pick(rng, &[EmptyBatches, LargeBatches, Votes, Requests]);
    // Empty batches at the full rate take a minute to simulate. Real nodes play that.
    let flood =
        Flood { of: junk, percent: pick(rng, &[5, 25, 100]) / if junk == EmptyBatches { 5 } else { 1 } };
    let cycle =
        Cycle { lying_ms: pick(rng, &[300, 1_000, 2_500]), behaving_ms: pick(rng, &[100, 500, 1_500]) };
    Strategy {
        drops_calls: true,
        refuses_fetches: true,
        votes_on_sight: true,
        attests_on_sight: true,
        equivocates: rng.bool(),
        slanders: true,
        makes_out_of_turn: rng.u8(0..4) == 0,
        heartbeats: pick(rng, &HEARTBEATS),
        victims: pick(rng, &[Rotating, Slowest, Fastest, BestRanked]),
        spread: match rng.u8(0..8) {
            0..3 => Spread::OnePerMaker,
            3..6 => Spread::To(pick(rng, &AUDIENCES)),
            6 => Spread::Waiting(pick(rng, &AUDIENCES), pick(rng, &[3, 128])),
            _ => Spread::Ageing,
        },
        payload: pick(
            rng,
            &[
                WithoutGas,
                Empty,
                Worthless,
                MadeUp(audience),
                Padded(audience),
                Padded(Audience::All),
                Padded(Audience::Nobody),
            ],
        ),
        contents: Contents {
            calls: pick(rng, &[Idle, Large, OneForged, AllForged, Costly]),
            count: pick(rng, &[1, 100, 460, 480, 2_000, 3_000]),
        },
        dating: pick(rng, &[Dating::Earliest, Dating::Shifted { ms: shift_ms }]),
        // Floods are slow to simulate.
        flood: (rng.u8(0..3) == 0).then_some(flood),
        snapshots: pick(rng, &SNAPSHOTS),
        streams: Streams::Starve { late_ms: pick(rng, &[0, 40, 100, 5_000]) },
        rules: std::array::from_fn(|_| Some(draw_rule(rng))),
        cycle: rng.bool().then_some(cycle),
    }
}

fn draw_rule(rng: &mut Rng) -> Rule {
    let action = match rng.u8(0..8) {
        0..3 => Action::Withhold,
        // Each doubling of the delay, from 8 ms to a second, is as likely as any other.
        3..6 => Action::Delay { ms: rng.u16(8..16) << rng.u8(0..7) },
        6 => Action::Repeat { copies: pick(rng, &[2, 20]) },
        _ => Action::Garble { copies: pick(rng, &[1, 20]) },
    };
    Rule { kinds: pick(rng, &KINDS), to: pick(rng, &AUDIENCES), action }
}

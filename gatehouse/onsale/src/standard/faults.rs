//! The standard schedules of faults. Only the nodes first drawn are ever struck, so no schedule can make more
//! of them faulty at once than a subnet tolerates, however long a wiped node takes to catch up.

use std::ops::Range;

use fastrand::Rng;
use serde::{Deserialize, Serialize};
use tess_cluster::{Fault, Lie, Scheduled};
use tess_protocol::SubnetId;

use crate::trace::World;

const SECOND_US: u64 = 1_000_000;
const LIES: [Lie; 3] = [Lie::Equivocate, Lie::Mute, Lie::Corrupt];
/// The strategies that made waits longest. One is never dropped or weakened, even once it does no more harm.
const STRATEGIES: &[Lie] = {
    use Lie::*;
    &[
        Capture, Stall, Freeze, Withhold, Flood, Stuff, Pad, Choke, Slander, Fill, Crumbs, Censor, Clog,
        Bulk, Starve,
    ]
};
/// A strategy is played for at least this long, which is as long as the checker lets a subnet stall.
const TURN_US_MIN: u64 = 5 * SECOND_US;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Schedule {
    /// Kill, then start.
    Crash,
    /// Delay by 200 ms, and throttle to 25%.
    Slow,
    /// The three lies, mixed.
    Lie,
    /// Every kind of fault, at random.
    Chaos,
    /// Liars that work together, with as many of their worst strategies in turn as fit at 5 s each.
    Adaptive,
}

impl Schedule {
    /// When the faults of a trace that ends at `end_us` happen.
    pub(super) fn span(end_us: u64) -> Range<u64> {
        // A run too short for the usual margins keeps their proportions.
        if end_us > 25 * SECOND_US {
            10 * SECOND_US..end_us - 15 * SECOND_US
        } else {
            end_us / 6..end_us / 4 * 3
        }
    }

    /// Adaptive liars play only `strategy`, if there is one.
    pub(super) fn draw(
        self,
        world: &World,
        during: Range<u64>,
        strategy: Option<Lie>,
        rng: &mut Rng,
    ) -> Vec<Scheduled> {
        let strategies = strategy.as_ref().map_or(STRATEGIES, std::slice::from_ref);
        let mut faults = Vec::new();
        for subnet in (0..world.subnets).map(SubnetId) {
            let mut victims: Vec<u8> = (0..world.nodes).collect();
            rng.shuffle(&mut victims);
            victims.truncate(world.faults_tolerated());
            for (nodes, script) in self.scripts(&victims, &during, strategies, rng) {
                let scheduled = |(at_us, fault)| Scheduled { at_us, subnet, nodes: nodes.to_vec(), fault };
                faults.extend(script.into_iter().map(scheduled));
            }
        }
        faults.retain(|fault| !fault.nodes.is_empty());
        faults.sort_by_key(|fault| fault.at_us);
        faults
    }

    /// Groups of victims, each with what befalls it and when.
    fn scripts<'a>(
        self,
        victims: &'a [u8],
        during: &Range<u64>,
        strategies: &[Lie],
        rng: &mut Rng,
    ) -> Vec<(&'a [u8], Script)> {
        let Range { start, end } = *during;
        match self {
            Self::Crash => vec![(victims, vec![(start, Fault::Kill), (end, Fault::Start)])],
            Self::Slow => {
                let (delay, throttle) = (Fault::Delay { ms: 200 }, Fault::Throttle { cpu_percent: 25 });
                vec![(victims, vec![(start, delay), (start, throttle), (end, Fault::Heal)])]
            }
            Self::Lie => {
                let lies = LIES.into_iter().cycle().skip(rng.usize(..LIES.len()));
                let script = |how| vec![(start, Fault::Lie { how }), (end, Fault::Heal)];
                victims.chunks(1).zip(lies.map(script)).collect()
            }
            Self::Adaptive => {
                // The first strategy meets nodes that suspect nothing yet, so each subnet has an order of its own.
                let mut strategies = strategies.to_vec();
                rng.shuffle(&mut strategies);
                strategies.truncate(((end - start) / TURN_US_MIN).max(1) as usize);
                let turn_us = (end - start) / strategies.len() as u64;
                let turns =
                    (0..).zip(strategies).map(|(turn, how)| (start + turn * turn_us, Fault::Lie { how }));
                vec![(victims, turns.chain([(end, Fault::Heal)]).collect())]
            }
            Self::Chaos => {
                victims.chunks(rng.usize(1..=2)).map(|nodes| (nodes, chaos(during, rng))).collect()
            }
        }
    }
}

type Script = Vec<(u64, Fault)>;

/// One mishap after another, dealt from a shuffled deck so that a short run still meets many kinds.
fn chaos(during: &Range<u64>, rng: &mut Rng) -> Script {
    let (mut script, mut deck, mut at_us) = (Vec::new(), Vec::new(), during.start);
    while at_us < during.end {
        if deck.is_empty() {
            deck = mishaps(rng);
            rng.shuffle(&mut deck);
        }
        let (onset, repair) = deck.pop().expect("the deck was just filled");
        let repaired_us = (at_us + rng.u64(SECOND_US..6 * SECOND_US)).min(during.end);
        script.extend(onset.into_iter().map(|fault| (at_us, fault)));
        script.push((repaired_us, repair));
        at_us = repaired_us + rng.u64(SECOND_US / 2..3 * SECOND_US);
    }
    script
}

fn mishaps(rng: &mut Rng) -> Vec<(Vec<Fault>, Fault)> {
    let mut mishaps = vec![
        (vec![Fault::Kill], Fault::Start),
        (vec![Fault::PowerOff], Fault::Start),
        (vec![Fault::Kill], Fault::Wipe),
        (vec![Fault::Kill, Fault::SaveDisk, Fault::Start], Fault::Rewind),
        (vec![Fault::Pause], Fault::Resume),
        (vec![Fault::Partition], Fault::Heal),
        (vec![Fault::Isolate], Fault::Heal),
        (vec![Fault::Delay { ms: rng.u64(20..=500) }], Fault::Heal),
        (vec![Fault::Throttle { cpu_percent: rng.u8(10..=50) }], Fault::Heal),
    ];
    mishaps.extend(LIES.map(|how| (vec![Fault::Lie { how }], Fault::Heal)));
    mishaps
}

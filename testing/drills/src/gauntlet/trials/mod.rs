//! The trials. None has more than f nodes of a subnet lying or forgetful at once, so every promise applies.

mod second;

use clap::ValueEnum;
use serde_json::json;

use crate::gauntlet::script::{Script, World};

#[derive(Clone, Copy, ValueEnum)]
pub enum Trial {
    /// Everyone wants 14C and holds lapse at once, among equivocators who never stop
    #[value(name = "seat-14c")]
    Seat14c,
    /// Twelve users, in bursts longer than the window for early nonces, while nodes lose power in turn
    LongChains,
    /// One wallet for everybody, while every node is wiped or rewound in turn
    HotWallet,
    /// Tickets go round in circles, while whole subnets lose power or are cut off
    GiftChains,
    /// Resends come up to 59 s late, when no node has the disk that it had
    LateResends,
    /// Forgers race the users that they imitate, beside bots and all three kinds of liar
    Impostors,
    /// One subnet of three loses its quorum in every way, and the others must not notice
    NoQuorum,
    /// One wallet fills its stream to a subnet that is cut off, which loses power as the stream drains
    Backlog,
    /// Liars at both ends of a stream and isolation leave it one honest lane, for good
    LastLane,
    /// Exactly a quorum is up, and its members keep changing
    BareQuorum,
    /// Subnets of one node, with no delay and no padding, lose power again and again
    Hermits,
    /// Subnets of four, 200 ms apart, split in half and slowed
    FarApart,
    /// Sixteen subnets of two, so many that lanes rest, lose power and are cut off in turn
    Archipelago,
    /// Subnets of six, which is not 3f + 1, are split down the middle with a liar among them
    Sixes,
    /// Overlapping faults of every kind, drawn from the seed, on any number of nodes
    Storm,
    /// Timers fall due while their subnets are without power, cut off, wiped or rewound
    Alarms,
    /// Cells are upgraded again and again with calls and timers in flight, while nodes crash and forget
    Editions,
    /// The operator tightens and loosens each quota, while nodes crash and forget
    Quotas,
    /// The operator lowers a second Gatehouse's quotas, and suspends it past its grace, amid buys and gifts
    Squeeze,
    /// Downloads of a snapshot are cut short in every way, at either end
    CutDownloads,
    /// The same faults come so early that wiped nodes are replaying their peers' logs
    CutReplays,
    /// Beside three liars, each node is wiped the instant that the one before it answers
    WipeRelay,
    /// Four nodes are always down: others every second, or else for so long that their return needs a snapshot
    ChangingGuard,
    /// A tenant asks for more gas than honest nodes can run, while liars have whole processors
    Furnace,
    /// 300,000 calls in one second, half of them for one section, and then nodes lose power
    Stampede,
    /// With no fault, everyone buys in one section at the launch's rate, and nobody may be told `busy`
    Rush,
    /// Bots besiege one section, while nodes and then whole subnets fail
    Siege,
    /// One seat, three users and cells of 4 MiB, on subnets of ten that are 120 ms apart
    OneSeat,
}

const TOWN: World = World {
    subnets: 2,
    nodes: 13,
    rtt_ms: 30,
    users: 20_000,
    wallets: 60,
    sections: 120,
    rows: 20,
    letters: 25,
    price: 50,
    balance: 300,
    limit: 6,
    hold_ms: 3_000,
    cell_kib: 8,
};

impl Trial {
    pub fn name(self) -> String {
        self.to_possible_value().expect("no trial is hidden").get_name().to_owned()
    }

    pub(crate) fn script(self, seed: u64, load: u32) -> Script {
        let (world, write): (World, fn(&mut Script)) = match self {
            Self::Seat14c => (
                World { users: 300, wallets: 3, sections: 16, rows: 14, letters: 3, hold_ms: 150, ..TOWN },
                seat_14c,
            ),
            Self::LongChains => {
                (World { users: 12, wallets: 2, sections: 2, limit: 60, ..TOWN }, long_chains)
            }
            Self::HotWallet => (World { wallets: 1, cell_kib: 200, ..TOWN }, hot_wallet),
            Self::GiftChains => (World { subnets: 3, nodes: 7, rtt_ms: 60, ..TOWN }, gift_chains),
            Self::LateResends => (World { nodes: 7, ..TOWN }, late_resends),
            Self::Impostors => (World { users: 3_030, ..TOWN }, impostors),
            Self::NoQuorum => (World { subnets: 3, ..TOWN }, no_quorum),
            Self::Backlog => (World { subnets: 3, nodes: 7, users: 200_000, wallets: 1, ..TOWN }, backlog),
            Self::LastLane => (TOWN, last_lane),
            Self::BareQuorum => (TOWN, bare_quorum),
            Self::Hermits => {
                (World { subnets: 5, nodes: 1, rtt_ms: 0, cell_kib: 0, hold_ms: 1, ..TOWN }, hermits)
            }
            Self::FarApart => (World { subnets: 3, nodes: 4, rtt_ms: 200, cell_kib: 0, ..TOWN }, far_apart),
            Self::Archipelago => (World { subnets: 16, nodes: 2, wallets: 64, ..TOWN }, archipelago),
            Self::Sixes => (World { subnets: 3, nodes: 6, ..TOWN }, sixes),
            Self::Storm => (World { subnets: 3, nodes: 7, rtt_ms: 10, users: 2_000, ..TOWN }, storm),
            Self::Alarms => (World { nodes: 7, ..TOWN }, second::alarms),
            Self::Editions => (World { subnets: 3, nodes: 4, rtt_ms: 80, ..TOWN }, second::editions),
            Self::Quotas => (World { subnets: 3, nodes: 4, rtt_ms: 5, ..TOWN }, second::quotas),
            Self::Squeeze => (World { subnets: 3, nodes: 4, ..TOWN }, second::squeeze),
            Self::CutDownloads => {
                (World { subnets: 1, nodes: 7, cell_kib: 400, ..TOWN }, second::cut_downloads)
            }
            Self::CutReplays => (World { subnets: 1, nodes: 7, cell_kib: 400, ..TOWN }, second::cut_replays),
            Self::WipeRelay => (TOWN, second::wipe_relay),
            Self::ChangingGuard => (TOWN, second::changing_guard),
            Self::Furnace => (World { subnets: 1, nodes: 7, ..TOWN }, second::furnace),
            Self::Stampede => (World { nodes: 4, users: 200_000, wallets: 200, ..TOWN }, second::stampede),
            Self::Rush => {
                let shop =
                    World { users: 320_004, wallets: 4, sections: 4, balance: 1_000, limit: 8, ..TOWN };
                (World { subnets: 4, nodes: 4, hold_ms: 120_000, cell_kib: 1, ..shop }, second::rush)
            }
            Self::Siege => (World { nodes: 7, ..TOWN }, second::siege),
            Self::OneSeat => {
                let shop = World { users: 3, wallets: 3, sections: 1, rows: 1, letters: 1, limit: 1, ..TOWN };
                (World { nodes: 10, rtt_ms: 120, hold_ms: 40, cell_kib: 4_096, ..shop }, second::one_seat)
            }
        };
        let mut script = Script::new(world, seed, load);
        write(&mut script);
        script
    }
}

/// A crowd and some gifts, for trials whose point is their faults.
fn business(s: &mut Script, seconds: f64, per_second: u32) {
    let everyone = 0..s.world.users;
    s.crowd(0.0..seconds, per_second, everyone.clone());
    s.gifts(0.0..seconds, 100, 1.5, everyone);
}

fn seat_14c(s: &mut Script) {
    // A sale ends the fight, so it moves to a new section every two seconds, and buyers join it late.
    for at in s.arrivals(0.0..32.0, 1_500) {
        let (user, section) = (s.rng.u32(..s.world.users), at as u32 / 2);
        let event = match s.rng.u32(..10) {
            0..3 => json!({"op": "look", "section": section}),
            3 => json!({"op": "release", "section": section, "seats": ["14C"]}),
            4..7 if at % 2.0 > 1.3 => json!({"op": "buy", "section": section, "seats": ["14C"]}),
            4 => json!({"op": "hold", "section": section, "seats": ["14B", "14C"]}),
            _ => json!({"op": "hold", "section": section, "seats": ["14C"]}),
        };
        s.event(at, user, event);
    }
    for subnet in 0..2 {
        s.fault(1.0, "lie equivocate", subnet, 0..4);
    }
    // Each side has the most that it can of what a fork needs: two liars, and honest nodes that hear no others.
    s.fault(8.0, "partition", 0, [0, 1, 4, 5, 6, 7]);
    s.fault(12.0, "heal", 0, 0..13);
    s.fault(12.0, "lie equivocate", 0, 0..4);
    s.spell(16.0..24.0, "delay 140", 1, 4..8);
    s.spell(20.0..22.0, "power_off", 0, 4..13);
}

fn long_chains(s: &mut Script) {
    s.crowd(0.0..30.0, 600, 0..12);
    for burst in 0..12 {
        let at = f64::from(burst) * 2.5;
        for amount in 1..=700 {
            s.event(at, burst, json!({"op": "topup", "amount": amount}));
        }
        let first = burst * 4 % 12;
        s.spell(at + 0.1..at + 1.6, "power_off", burst % 2, first..first + 4);
    }
}

fn hot_wallet(s: &mut Script) {
    business(s, 45.0, 1_500);
    for subnet in 0..2 {
        s.fault(2.0, "power_off", subnet, 4..8);
        s.fault(2.3, "save_disk", subnet, 4..8);
        s.fault(3.5, "start", subnet, 4..8);
        s.fault(8.0, "wipe", subnet, 0..4);
        s.fault(17.0, "rewind", subnet, 4..8);
        // Struck again in the middle of fetching a snapshot.
        s.fault(26.0, "wipe", subnet, 8..12);
        s.spell(27.2..27.5, "power_off", subnet, 8..12);
        s.fault(37.0, "wipe", subnet, [12]);
        s.fault(37.0, "rewind", subnet, 4..7);
    }
}

fn gift_chains(s: &mut Script) {
    s.gifts(0.0..40.0, 500, 1.5, 0..600);
    s.crowd(0.0..40.0, 300, 0..600);
    s.spell(5.0..6.0, "power_off", 0, 0..7);
    s.spell(10.0..17.0, "isolate", 1, 0..7);
    s.spell(16.5..18.0, "power_off", 2, 0..7);
    s.spell(17.3..19.0, "power_off", 1, 0..7);
    for subnet in 0..3 {
        s.spell(26.0..27.0 + f64::from(subnet), "power_off", subnet, 0..7);
    }
}

fn late_resends(s: &mut Script) {
    for user in 0..3_000 {
        let at = s.rng.f64() * 4.0;
        let (section, seats) = (user % s.world.sections, s.party());
        s.event(
            at,
            user,
            json!({"op": if user % 3 == 0 { "hold" } else { "buy" }, "section": section, "seats": seats}),
        );
        for delay in [0.0, s.rng.f64() * 59.0, 59.0] {
            s.event(at + delay, user, json!({"op": "resend"}));
        }
    }
    s.crowd(0.0..63.0, 400, 3_000..20_000);
    for subnet in 0..2 {
        s.spell(2.0..3.0, "power_off", subnet, 0..7);
        for (at, nodes) in [(10.0, 0..2), (20.0, 2..4), (30.0, 4..6), (40.0, 6..7)] {
            s.fault(at, "wipe", subnet, nodes);
        }
        s.spell(50.0..52.0, "power_off", subnet, 0..7);
    }
}

fn impostors(s: &mut Script) {
    s.crowd(0.0..30.0, 1_000, 0..3_000);
    s.pests("forged", 0.0..30.0, 2_000, 0..3_030);
    s.pests("bot", 0.0..30.0, 3_000, 3_000..3_030);
    for (turn, how) in (0..).zip(["lie mute", "lie corrupt", "lie equivocate"]) {
        let at = 2.0 + 9.0 * f64::from(turn);
        s.spell(at..at + 8.0, how, 0, turn * 4..turn * 4 + 4);
        s.fault(at, how, 1, 3..7);
    }
}

fn no_quorum(s: &mut Script) {
    business(s, 62.0, 1_000);
    s.spell(3.0..9.0, "partition", 2, 0..6);
    s.spell(12.0..17.0, "pause", 2, 8..13);
    s.spell(20.0..25.0, "kill", 2, 2..11);
    s.spell(27.0..31.0, "pause", 2, 0..13);
    s.spell(30.0..36.0, "isolate", 2, 0..13);
}

fn backlog(s: &mut Script) {
    business(s, 50.0, 1_000);
    for at in s.arrivals(2.0..16.0, 5_000) {
        let (user, section) = (s.rng.u32(..s.world.users), 1 + 3 * s.rng.u32(..s.world.sections / 3));
        let seats = s.party();
        s.event(at, user, json!({"op": "buy", "section": section, "seats": seats}));
    }
    s.spell(2.0..18.0, "isolate", 1, 0..7);
    s.fault(17.0, "wipe", 1, 0..2);
    s.spell(19.0..20.0, "power_off", 1, 2..7);
}

fn last_lane(s: &mut Script) {
    business(s, 40.0, 1_200);
    s.fault(2.0, "lie corrupt", 0, 0..4);
    s.fault(2.0, "lie corrupt", 1, 4..6);
    s.fault(2.0, "lie mute", 1, 6..8);
    s.fault(14.0, "isolate", 0, 8..10);
    s.fault(14.0, "isolate", 1, 10..12);
    s.spell(26.0..28.0, "kill", 1, 12..13);
}

fn bare_quorum(s: &mut Script) {
    business(s, 42.0, 1_000);
    // Those who return are needed at once, since as many others leave in the same instant.
    for (turn, fault) in (0..).zip(["kill", "pause", "power_off", "partition", "pause", "kill"]) {
        let (at, first) = (2.0 + 6.0 * f64::from(turn), turn * 4 % 12);
        s.spell(at..at + 6.0, fault, 0, first..first + 4);
    }
    // Here a wiped node is the ninth, and its only sources include liars.
    s.fault(2.0, "lie corrupt", 1, 0..2);
    s.fault(2.0, "kill", 1, [2]);
    for (at, node) in [(8.0, 3), (20.0, 4), (32.0, 5)] {
        s.fault(at, "wipe", 1, [node]);
    }
}

fn hermits(s: &mut Script) {
    business(s, 25.0, 2_000);
    for subnet in 0..5 {
        let mut at = 1.0 + s.rng.f64();
        while at < 22.0 {
            s.spell(at..at + 0.2, "power_off", subnet, 0..1);
            at += 0.4 + 4.0 * s.rng.f64();
        }
    }
}

fn far_apart(s: &mut Script) {
    business(s, 40.0, 800);
    s.spell(4.0..10.0, "partition", 0, 0..2);
    s.spell(6.0..20.0, "delay 900", 1, 0..2);
    s.spell(12.0..24.0, "throttle 5", 2, 0..4);
    s.fault(14.0, "wipe", 0, [3]);
    s.fault(26.0, "lie equivocate", 1, [1]);
    s.fault(28.0, "kill", 2, [0]);
    s.fault(30.0, "pause", 0, [1]);
}

fn archipelago(s: &mut Script) {
    business(s, 36.0, 3_000);
    for (subnet, fault) in (0..10).zip(["power_off", "isolate", "pause"].into_iter().cycle()) {
        let (at, first) = (3.0 + f64::from(subnet), subnet % 2);
        s.spell(at..at + 3.0, fault, subnet, first..2);
    }
}

fn sixes(s: &mut Script) {
    business(s, 30.0, 1_000);
    s.fault(1.0, "lie equivocate", 0, [0]);
    s.fault(1.0, "lie corrupt", 1, [5]);
    s.spell(5.0..9.0, "partition", 0, 3..6);
    s.spell(13.0..17.0, "partition", 0, 4..6);
    s.spell(11.0..12.0, "power_off", 1, 0..6);
    s.fault(8.0, "wipe", 2, [1]);
    s.fault(20.0, "kill", 2, [2]);
}

fn storm(s: &mut Script) {
    const ANYONE: [&str; 7] =
        ["kill", "power_off", "pause", "partition", "isolate", "delay 300", "throttle 15"];
    const LIES: [&str; 3] = ["lie equivocate", "lie mute", "lie corrupt"];
    business(s, 45.0, 1_000);
    s.pests("forged", 0.0..45.0, 100, 0..2_000);
    for subnet in 0..3 {
        // Nodes 0 and 1 are the f that may lie and forget. The others keep their word and their disks.
        s.spell(1.0..2.0, "kill", subnet, 0..2);
        s.fault(1.3, "save_disk", subnet, 0..2);
        for at in s.arrivals(3.0..40.0, 1).into_iter().step_by(3) {
            let (fault, node) = ([&LIES[..], &["wipe", "rewind"]].concat()[s.rng.usize(..5)], s.rng.u32(..2));
            s.fault(at, fault, subnet, [node]);
        }
        // Two teams, so that spells overlap in a subnet but never on a node.
        for team in [2..4, 4..7] {
            let mut at = 2.0 + 4.0 * s.rng.f64();
            while at < 38.0 {
                let (fault, end) = (ANYONE[s.rng.usize(..ANYONE.len())], at + 0.2 + 3.0 * s.rng.f64());
                let nodes = s.rng.u32(team.clone())..team.end;
                s.spell(at..end, fault, subnet, nodes);
                at = end + 0.1 + 4.0 * s.rng.f64();
            }
        }
    }
}

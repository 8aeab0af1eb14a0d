//! The trials of the second check, which went for what the first had left untried.

use gatehouse_diary::Errand;
use serde_json::json;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::Quotas;

use super::business;
use crate::gauntlet::lodger::{Act, DIARIES, Who, cell};
use crate::gauntlet::script::Script;
use crate::gauntlet::squeeze::Measure::{Grant, Resume, Suspend};

pub(super) fn alarms(s: &mut Script) {
    business(s, 44.0, 500);
    s.errands(0.0..38.0, 500);
    // More than a block releases, all for one time, which comes while subnet 0 is dark or just before.
    for at in s.arrivals(3.0..4.0, 4_000) {
        let (home, to) = (cell(0, s.rng.u32(1..=DIARIES)), s.diary());
        s.errand(at, home, Errand::Wake(to, 5_000_000));
    }
    s.spell(4.5..10.0, "power_off", 0, 0..7);
    s.spell(11.6..12.0, "power_off", 0, 0..7);
    s.spell(1.0..2.0, "power_off", 1, 0..2);
    s.fault(1.5, "save_disk", 1, 0..2);
    s.spell(13.0..19.0, "isolate", 1, 0..7);
    s.fault(15.0, "wipe", 1, 2..4);
    s.spell(18.0..21.0, "pause", 0, 2..7);
    s.fault(23.0, "wipe", 0, 5..7);
    s.fault(24.0, "rewind", 1, 0..2);
    // From here on each subnet needs the nodes that have their timers from a snapshot.
    s.spell(30.0..40.0, "kill", 0, 0..2);
    s.spell(31.0..40.0, "kill", 1, 5..7);
    s.spell(34.0..34.3, "power_off", 1, 0..5);
}

pub(super) fn editions(s: &mut Script) {
    business(s, 44.0, 500);
    s.errands(0.0..38.0, 500);
    for edition in 1..=18 {
        let at = 2.0 * f64::from(edition);
        for subnet in 0..3 {
            s.order(at, Who::Owner, cell(subnet, 0), Act::Deploy { edition });
        }
        // Any edition so far, so a cell often goes back to a module that a node has not run in this life.
        for at in s.arrivals(at..at + 2.0, 8) {
            let (diary, edition, refuses) = (s.diary(), s.rng.u8(..=edition), s.rng.u8(..5) == 0);
            let who = if s.rng.u8(..10) == 0 { Who::Client(0) } else { Who::Owner };
            s.order(at, who, diary, Act::Upgrade { edition, refuses });
        }
    }
    // Each whole subnet loses power a moment after a deployment, while the module is being compiled.
    for (subnet, at) in (0..).zip([4.3, 8.45, 12.6]) {
        s.spell(at..at + 0.7, "power_off", subnet, 0..4);
        s.spell(1.0..1.6, "kill", subnet, 0..1);
        s.fault(1.3, "save_disk", subnet, [0]);
        s.fault(18.1, "wipe", subnet, [1]);
        s.fault(26.2, "rewind", subnet, [0]);
        s.spell(33.0..41.0, "kill", subnet, 2..3);
    }
    s.spell(14.0..23.0, "isolate", 2, 0..4);
}

/// Subnet 0 runs out of calls in flight, subnet 1 of cells, and subnet 2 of storage.
pub(super) fn quotas(s: &mut Script) {
    business(s, 40.0, 500);
    let usual = Quotas::default();
    let flights = |each, all| Quotas { cell_calls_in_flight: each, calls_in_flight: all, ..usual };
    let grants = [
        (0, [flights(100, 1_000), flights(400, 700), flights(400, 1_200)]),
        (1, [30, 10, 70].map(|cells| Quotas { cells, ..usual })),
        (2, [2, 1, 4].map(|mib| Quotas { storage_bytes: mib << 20, ..usual })),
    ];
    for (subnet, grants) in grants {
        for (at, quotas) in [0.0, 11.0, 20.0].into_iter().zip(grants) {
            s.order(at, Who::Operator, cell(subnet, 0), Act::Admit(quotas));
            s.order(at + 4.0, Who::Owner, cell(subnet, 0), Act::Admit(usual));
        }
        s.spell(11.1..12.0, "power_off", subnet, 0..4);
        s.fault(16.0, "wipe", subnet, [subnet]);
        s.spell(24.0..34.0, "kill", subnet, 3..4);
    }
    s.spell(3.0..29.0, "isolate", 1, 0..4);

    for at in s.arrivals(1.0..36.0, 300) {
        let (home, to) = (cell(0, s.rng.u32(1..=DIARIES)), cell(s.rng.u32(..2), s.rng.u32(1..=DIARIES)));
        let errand = if s.rng.bool() { Errand::Send(to) } else { Errand::Forward(to) };
        s.errand(at, home, errand);
    }
    for (number, at) in (DIARIES + 1..).zip(s.arrivals(1.0..36.0, 6)) {
        s.order(at, Who::Owner, cell(1, number), Act::Create);
    }
    // A full tenant turns new clients away, so these two are known before it fills.
    for at in s.arrivals(1.0..36.0, 60) {
        let (who, bytes) = (Who::Client(s.rng.u32(..2)), s.rng.u32(4_000..12_000));
        s.order(at, who, cell(2, 1), Act::Errand(Errand::Store(bytes)));
    }
}

pub(super) fn squeeze(s: &mut Script) {
    business(s, 48.0, 200);
    let usual = Quotas { assured_gas: BLOCK_GAS_MAX, ..Quotas::default() };
    // Its store is then full, and then so far past its quota that no chain starts.
    s.measure(3.0, 1..2, Grant(Quotas { storage_bytes: 2 << 20, ..usual }));
    s.measure(6.0, 0..3, Grant(Quotas { storage_bytes: 0, ..usual }));
    s.measure(9.0, 0..3, Grant(usual));
    // The first suspension has no grace, and that of the second runs out after a few messages.
    s.measure(13.0, 0..1, Suspend { grace_gas: 0 });
    s.spell(14.0..15.0, "power_off", 0, 0..4);
    s.measure(18.0, 0..1, Resume);
    s.measure(24.0, 1..3, Suspend { grace_gas: 200_000 });
    s.measure(25.0, 1..3, Grant(Quotas { storage_bytes: 1 << 20, ..usual }));
    s.fault(25.0, "wipe", 1, [0]);
    s.measure(29.0, 1..3, Resume);
    s.measure(32.0, 0..3, Grant(usual));
    let least =
        Quotas { cells: 0, storage_bytes: 0, cell_calls_in_flight: 1, calls_in_flight: 1, assured_gas: 0 };
    s.measure(37.0, 0..3, Grant(least));
    s.measure(41.0, 0..3, Grant(usual));
}

/// Until the first blocks are 20 s old, a wiped node replays its peers' logs.
pub(super) fn cut_replays(s: &mut Script) {
    cut_catching_up(s, 0.0);
}

/// After that it fetches a snapshot.
pub(super) fn cut_downloads(s: &mut Script) {
    cut_catching_up(s, 20.0);
}

fn cut_catching_up(s: &mut Script, start: f64) {
    business(s, start + 46.0, 800);
    // Slow questions make a long download.
    s.fault(start + 1.0, "delay 400", 0, 0..2);
    s.fault(start + 2.0, "wipe", 0, 0..2);
    s.spell(start + 4.0..start + 4.2, "power_off", 0, 0..1);
    s.spell(start + 5.0..start + 5.2, "kill", 0, 1..2);
    // The half-made copy is kept, to be started on when it is long out of date.
    s.fault(start + 7.0, "wipe", 0, 0..2);
    s.spell(start + 10.0..start + 11.5, "power_off", 0, 0..2);
    s.fault(start + 10.3, "save_disk", 0, 0..2);
    s.fault(start + 13.0, "wipe", 0, 0..2);
    s.spell(start + 15.0..start + 16.5, "pause", 0, 0..1);
    // The sources go, and with them every snapshot that was on offer.
    s.spell(start + 16.0..start + 16.5, "power_off", 0, 2..7);
    s.fault(start + 20.0, "wipe", 0, [0]);
    s.spell(start + 22.0..start + 25.0, "partition", 0, 0..2);
    // They must have the right state, since nothing is certified without them.
    s.spell(start + 32.0..start + 37.0, "kill", 0, 5..7);
    s.fault(start + 38.0, "rewind", 0, 0..2);
}

pub(super) fn wipe_relay(s: &mut Script) {
    business(s, 42.0, 800);
    s.errands(0.0..36.0, 100);
    s.fault(1.0, "lie equivocate", 0, 0..3);
    s.fault(1.0, "lie corrupt", 1, 10..12);
    s.fault(1.0, "lie mute", 1, [12]);
    s.relay(2.0..38.0, 0, 3..13);
    s.relay(2.0..38.0, 1, 0..10);
}

pub(super) fn changing_guard(s: &mut Script) {
    business(s, 46.0, 800);
    // For a moment between watches there is no quorum, so only safety is promised until the last has begun.
    let (mut at, mut first) = (2.0, 0);
    while at < 30.0 {
        let (end, fault) = (at + 0.3 + 2.0 * s.rng.f64(), ["power_off", "kill", "pause"][s.rng.usize(..3)]);
        s.spell(at..end + 0.05, fault, 0, first..first + 4);
        (at, first) = (end, (first + 4) % 12);
    }
    s.spell(at..45.0, "kill", 0, first..first + 4);
    // Those who return are needed at once, and have missed more blocks than their peers keep.
    s.spell(1.0..33.0, "power_off", 1, 9..13);
    s.spell(33.0..45.0, "power_off", 1, 0..4);
}

pub(super) fn furnace(s: &mut Script) {
    business(s, 46.0, 400);
    s.errands(0.0..38.0, 50);
    s.order(
        0.0,
        Who::Operator,
        cell(0, 0),
        Act::Admit(Quotas { assured_gas: BLOCK_GAS_MAX, ..Quotas::default() }),
    );
    for at in s.arrivals(4.0..18.0, 700) {
        let diary = s.diary();
        s.errand(at, diary, Errand::Burn(2_000_000));
    }
    s.fault(2.0, "lie corrupt", 0, [0]);
    s.fault(2.0, "lie equivocate", 0, [1]);
    s.spell(6.0..20.0, "throttle 12", 0, 2..7);
    s.spell(22.0..22.5, "power_off", 0, 2..4);
}

pub(super) fn stampede(s: &mut Script) {
    business(s, 45.0, 300);
    // Three whims in ten are reads.
    for at in s.arrivals(3.0..4.0, 215_000) {
        let (user, whim) = (s.rng.u32(..s.world.users), s.whim());
        s.event(at, user, whim);
    }
    // Far more for one cell than its inbox holds.
    for at in s.arrivals(3.0..4.0, 150_000) {
        let (user, seats, op) = (s.rng.u32(..s.world.users), s.party(), ["hold", "buy"][s.rng.usize(..2)]);
        s.event(at, user, json!({"op": op, "section": 1, "seats": seats}));
    }
    // With them go the calls that they had queued.
    s.spell(4.5..6.0, "power_off", 0, 0..1);
    s.spell(5.0..9.0, "power_off", 1, 3..4);
}

pub(super) fn rush(s: &mut Script) {
    const PER_SECOND: u32 = 60_000;
    // Their wallets are on the three other subnets, which together send far more than the section can run.
    let (wallets, subnets) = (s.world.wallets, s.world.subnets);
    let buyers = (0..s.world.users).filter(|user| user % wallets % subnets != 0);
    for (index, user) in (0..4 * PER_SECOND).zip(buyers) {
        let (at, seat) = (f64::from(index) / f64::from(PER_SECOND), s.seat());
        s.event(at, user, json!({"op": "buy", "section": 0, "seats": [seat]}));
    }
    // Every trial must move a ticket.
    s.gifts(14.0..20.0, 100, 1.5, 0..s.world.users);
}

pub(super) fn siege(s: &mut Script) {
    s.crowd(0.0..44.0, 600, 0..19_800);
    s.gifts(0.0..44.0, 100, 1.5, 0..19_800);
    // Each call that a dying node takes with it leaves a gap, behind which that bot's later calls pile up.
    for at in s.arrivals(1.0..36.0, 6_000 * s.load) {
        let (bot, seats) = (s.rng.u32(19_800..20_000), s.party());
        let mut event = match s.rng.u32(..3) {
            0 => json!({"op": "hold", "section": 0, "seats": seats}),
            1 => json!({"op": "buy", "section": 0, "seats": seats}),
            _ => json!({"op": "topup", "amount": 1}),
        };
        event["bot"] = true.into();
        s.event(at, bot, event);
    }
    s.spell(8.0..12.0, "power_off", 0, 0..2);
    s.spell(10.0..20.0, "lie mute", 1, 0..2);
    s.fault(16.0, "wipe", 0, 3..5);
    s.spell(24.0..25.0, "power_off", 1, 0..7);
    s.spell(28.0..29.0, "power_off", 0, 0..7);
}

pub(super) fn one_seat(s: &mut Script) {
    for at in s.arrivals(0.0..38.0, 400) {
        let (user, to) = (s.rng.u32(..3), s.rng.u32(..3));
        // Once it is sold, it can only be passed round.
        let event = match s.rng.u32(..10) {
            0..2 => json!({"op": "hold", "section": 0, "seats": ["1A"]}),
            2 => json!({"op": "release", "section": 0, "seats": ["1A"]}),
            3 if at > 8.0 => json!({"op": "buy", "section": 0, "seats": ["1A"]}),
            3..7 => json!({"op": "give", "section": 0, "seat": "1A", "to": to}),
            7 => json!({"op": "tickets"}),
            _ => json!({"op": "look", "section": 0}),
        };
        s.event(at, user, event);
    }
    s.fault(1.0, "lie equivocate", 0, 0..3);
    s.spell(8.2..9.0, "power_off", 0, 3..10);
    s.spell(14.0..17.0, "partition", 0, 7..10);
    s.fault(12.0, "wipe", 1, 0..3);
    s.spell(21.0..30.0, "delay 500", 1, 3..7);
    s.spell(25.0..26.0, "power_off", 1, 0..10);
}

//! Random sales, with many calls under way at once: the checker must pass them, and miss no change to them.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;
use gatehouse_checker::Promise;
use gatehouse_checker::record::*;

use crate::papers::Papers;
use crate::shop::{SMALL, Shop};

/// The calls whose next message is on its way, in order, for each pair of cells.
type Streams = BTreeMap<(Cell, Cell), VecDeque<usize>>;

fn sale(world: World, seed: u64, blocks: usize, calls_a_block: usize) -> Papers {
    let (mut rng, mut shop, mut streams) = (Rng::with_seed(seed), Shop::new(world), Streams::new());
    let (users, sections) = (shop.world.users, shop.world.sections);
    for block in 0.. {
        let mut running = Vec::new();
        streams.retain(|_, stream| {
            running.extend(stream.drain(..rng.usize(..=stream.len())));
            !stream.is_empty()
        });
        if block < blocks {
            for _ in 0..calls_a_block {
                let user = rng.u32(..users);
                let op = random_op(&mut rng, &shop, user);
                match rng.u8(..50) {
                    0 => _ = shop.send(Sender::Forger, user, op),
                    1 => _ = shop.resend(user),
                    _ => running.push(shop.send(Sender::Person, user, op)),
                }
            }
        } else if running.is_empty() && streams.is_empty() {
            break;
        }
        for event in running {
            if let Some(pair) = shop.step(event) {
                streams.entry(pair).or_default().push_back(event);
            }
        }
        for _ in 0..2 * calls_a_block {
            shop.read_now(rng.u32(..users), (rng.u8(..5) > 0).then(|| rng.u32(..sections)));
        }
        shop.next_block();
    }
    shop.close()
}

fn random_op(rng: &mut Rng, shop: &Shop, user: u32) -> Op {
    let world = &shop.world;
    // A user keeps to one section and a few rows of it, and so meets its own holds and the limit.
    let section = if rng.u8(..10) == 0 { 0 } else { user % world.sections };
    let (first, count) = (user + rng.u32(..8), rng.u32(1..=3));
    let seats: Vec<Seat> = (first..first + count).map(|seat| seat % (world.rows * world.letters)).collect();
    match rng.u8(..20) {
        0..8 => Op::Hold { section, seats },
        8..13 => Op::Buy { section, seats },
        13..15 => Op::Topup { amount: rng.u64(..100) },
        15..17 => Op::Release { section, seats },
        _ => {
            let (section, seat) = *shop.tickets_of(user).first().unwrap_or(&(section, seats[0]));
            Op::Give { section, seat, to: if rng.u8(..4) == 0 { user } else { rng.u32(..world.users) } }
        }
    }
}

/// The events whose calls have outcomes.
fn finished(papers: &Papers) -> impl Iterator<Item = (usize, Kind, &Outcome)> {
    papers.entries.iter().enumerate().filter_map(|(event, entry)| match entry {
        Entry::Call(call) => Some((event, call.op.kind(), call.outcome.as_ref()?)),
        _ => None,
    })
}

#[test]
fn honest_crowds_pass() {
    for seed in 0..8 {
        sale(SMALL, seed, 600, 5).passes();
    }
}

#[test]
fn a_record_of_many_chunks_passes() {
    let papers = sale(World { users: 20_000, sections: 200, wallets: 300, ..SMALL }, 0, 400, 100);
    assert!(papers.save().path().join("0.rec").metadata().unwrap().len() > 1 << 20);
    papers.passes();
}

#[test]
fn every_undeserved_refusal_is_caught() {
    let good = sale(SMALL, 1, 600, 5);
    for (kind, was, now) in [
        (Kind::Hold, Verdict::Done, Verdict::Taken),
        (Kind::Hold, Verdict::Done, Verdict::Limit),
        (Kind::Hold, Verdict::Limit, Verdict::Taken),
        (Kind::Release, Verdict::Done, Verdict::Taken),
        (Kind::Buy, Verdict::Done, Verdict::Taken),
        (Kind::Buy, Verdict::Done, Verdict::Limit),
        (Kind::Buy, Verdict::Done, Verdict::Funds),
        (Kind::Buy, Verdict::Funds, Verdict::Limit),
        (Kind::Buy, Verdict::Limit, Verdict::Busy),
        (Kind::Give, Verdict::Done, Verdict::NotOwner),
        (Kind::Give, Verdict::NotOwner, Verdict::Busy),
    ] {
        let (event, ..) =
            finished(&good).find(|(_, k, outcome)| (*k, &outcome.verdict) == (kind, &was)).unwrap();
        let mut papers = good.clone();
        let outcome = papers.outcome(event);
        if now != Verdict::Taken {
            outcome.steps.truncate(1);
        }
        outcome.verdict = now;
        papers.breaks(Promise::Refusals);
    }
}

#[test]
fn no_change_to_any_step_goes_unnoticed() {
    let good = sale(SMALL, 2, 40, 2);
    let changes: [fn(&mut Step); 5] = [
        |step| step.seq += 1,
        |step| step.seq -= 1,
        |step| step.seq = u64::MAX,
        |step| step.time = 0,
        |step| step.cell = Cell::Wallet(u32::MAX),
    ];
    for (event, _, outcome) in finished(&good) {
        for (index, change) in
            (0..outcome.steps.len()).flat_map(|index| changes.map(|change| (index, change)))
        {
            let mut papers = good.clone();
            change(&mut papers.outcome(event).steps[index]);
            assert_ne!(papers.violations(), [], "{:?}", papers.call(event));
        }
    }
}

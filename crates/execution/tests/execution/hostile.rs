//! Seeded runs in which makers replay, shuffle and starve, and subnets come and go, with quotas of a few calls.

use probe::Op::{Forward, Note, Send, Trap};
use probe::{Event, Op};
use tess_crypto::Hash;
use tess_protocol::api::Rejection;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::Quotas;
use tess_protocol::{CellId, SignedCall, Verdict, encode, keys};

use crate::net::*;

const CALLS: u64 = 240;
const CLIENTS: u64 = 3;

pub(crate) struct Dice(pub(crate) u64, pub(crate) u64);

impl Dice {
    pub(crate) fn below(&mut self, bound: usize) -> usize {
        self.1 += 1;
        usize::from_le_bytes(*Hash::of(&encode(&(self.0, self.1))).0.first_chunk().unwrap()) % bound
    }

    pub(crate) fn pick<T: Clone>(&mut self, among: &[T]) -> T {
        among[self.below(among.len())].clone()
    }
}

/// Call `n` notes `n` in its own cell and in a second one, and its answer is recorded as `CALLS + n`.
fn random_call(dice: &mut Dice, n: u64, [second, third]: [CellId; 2]) -> [Op; 2] {
    let onwards = Forward(ask(third, &dice.pick(&[vec![], vec![Trap]]), u64::MAX));
    let message = ask(second, &dice.pick(&[vec![Note(n)], vec![Note(n), onwards]]), CALLS + n);
    [Note(2 * CALLS + n), dice.pick(&[Send(message.clone()), Forward(message)])]
}

fn storm(seed: u64) {
    let (mut net, mut dice) = (Net::of(3), Dice(seed, 0));
    net.admit(SHOP, Quotas { cell_calls_in_flight: 12, calls_in_flight: 20, ..Quotas::default() });
    let cells = net.probes([0, 0, 1, 1, 2]);
    let mut calls: Vec<(SignedCall, CellId)> = Vec::new();
    for n in 0..CALLS {
        let (client, [first, second, third]) = ((n % CLIENTS) as Client, [(); 3].map(|()| dice.pick(&cells)));
        let sender = key(client).public();
        let nonce = calls.iter().filter(|(call, _)| (call.sender(), call.cell()) == (sender, first)).count();
        calls.push((
            net.sign(client, first, nonce as u64, &random_call(&mut dice, n, [second, third])),
            second,
        ));
    }

    let mut old_parcels = Vec::new();
    for step in 0..CALLS as usize {
        for _ in 0..4 {
            net.submit(&dice.pick(&calls[step.saturating_sub(20)..=step]).0);
        }
        let subnet = dice.below(3) as u16;
        net.cut_off = dice.pick(&[vec![], vec![0], vec![1], vec![2]]).into_iter().collect();
        net.gas = dice.pick(&[0, 1, 300_000, u64::MAX]);
        let block = net.make_block(subnet);
        old_parcels.extend_from_slice(block.batches[0].parcels());
        let host = &mut net.subnets[usize::from(subnet)];
        host.calls.extend_from_slice(block.batches[0].calls());
        host.parcels.extend((0..old_parcels.len().min(3)).map(|_| dice.pick(&old_parcels)));
        net.block(subnet);
    }
    net.cut_off.clear();
    net.gas = BLOCK_GAS_MAX;
    calls.iter().for_each(|(call, _)| _ = net.submit(call));
    net.settle();
    // A cell for which many calls wait turns others away (rule `quota.trial`), and the early calls behind those may be
    // dropped (`nonces.expiry`). Only a call whose sender was told so is sent again, so one that was lost in silence stays
    // lost.
    for (call, _) in &calls {
        if matches!(net.rejection(call.id()), Some(Rejection::Overloaded | Rejection::NonceEarly { .. })) {
            net.submit(call);
        }
    }
    net.settle();

    check(&mut net, &cells, &calls);
}

fn check(net: &mut Net, cells: &[CellId], calls: &[(SignedCall, CellId)]) {
    assert!(calls.iter().all(|(call, _)| net.verdict(call.id()) != Verdict::Accepted));
    let was_busy = |n: &u64| matches!(net.verdict(calls[*n as usize].0.id()), Verdict::Failed(_));
    let committed: Vec<_> = (0..CALLS).filter(|n| !was_busy(n)).collect();
    assert!(committed.len() > CALLS as usize / 2);

    for &first in cells {
        let records = net.records(first);
        let started = records.iter().filter(|record| record.event == Event::Noted);
        let started: Vec<_> = started.filter_map(|record| record.tag.checked_sub(2 * CALLS)).collect();
        let is_ours = |n: &u64| calls[*n as usize].0.cell() == first;
        for client in 0..CLIENTS {
            let of_client = |calls: &[u64]| {
                Vec::from_iter(calls.iter().copied().filter(|n| is_ours(n) && n % CLIENTS == client))
            };
            assert_eq!(of_client(&started), of_client(&committed), "once, and in nonce order");
        }
        for &second in cells {
            let sent: Vec<_> = started.iter().copied().filter(|n| calls[*n as usize].1 == second).collect();
            let arrived: Vec<_> = net.tags(second).into_iter().filter(|n| *n < CALLS && is_ours(n)).collect();
            assert_eq!(arrived, sent, "once, and in send order");
        }
        for n in started {
            assert_eq!(records.iter().filter(|record| record.tag == CALLS + n).count(), 1, "one answer");
        }
        // A row of this length has no unanswered calls in it.
        let rows = [first, manager(first.subnet.0, SHOP)]
            .map(|cell| net.entries(first.subnet.0, keys::cell(cell).into()));
        assert_eq!(rows[0][0].1.len(), rows[1][0].1.len(), "all room is given back");
    }
}

#[test]
fn no_storm_loses_repeats_or_reorders_anything() {
    (0..12).for_each(storm);
}

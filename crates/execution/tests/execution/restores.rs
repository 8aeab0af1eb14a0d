//! Rule `slices.stamps` against old parcels and old heads, with and without subnets that go back to a backup.

use probe::Op::{Add, Flood, Forward, Get, Note, Put, Send};
use tess_crypto::Hash;
use tess_execution::Executor;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{ANSWER_REALIGN, DELETE, Quotas, REALIGN, Realign};
use tess_protocol::{
    CellId, Certificate, CertifiedSlice, Failure, Header, Proof, SubnetId, TenantId, Verdict, decode, encode,
    keys,
};
use tess_routing::bounds::{WAITING_MAX, WRITTEN_OFF_CELLS_MAX};
use tess_routing::{Stamps, StreamHead, layout};
use tess_state::State;

use crate::hostile::Dice;
use crate::net::*;
use crate::progress::draw;

pub(crate) const SEEDS: u32 = 100;
const MINUTE: std::time::Duration = std::time::Duration::from_secs(60);

pub(crate) type Rows = Vec<(Vec<u8>, Vec<u8>)>;

pub(crate) fn backup(net: &mut Net, subnet: u16) -> Rows {
    (0..u8::MAX).flat_map(|table| net.entries(subnet, vec![table])).collect()
}

pub(crate) fn restore(net: &mut Net, subnet: u16, rows: &Rows) {
    let mut executor = Executor::new(net.network.clone(), SubnetId(subnet), None);
    let (host, mut state) = (&mut net.subnets[usize::from(subnet)], State::in_memory());
    rows.iter().for_each(|(key, value)| state.put(key, value));
    host.summary = executor.summary(&mut state);
    state.commit(host.summary.block.height.0).unwrap();
    (host.executor, host.state, host.twin) = (executor, state, None);
    host.incarnation.0 += 1;
    net.outcomes.clear();
}

fn call_operator(net: &mut Net, subnet: u16, method: &str, args: &[u8]) -> Verdict {
    let (manager, operator) = (manager(subnet, TenantId::OPERATOR), key(OWNER).public());
    let nonce = net.values(subnet, keys::nonce(manager, &operator).into())[0];
    let call = net.submit(&net.sign_call(OWNER, manager, nonce, method, args));
    net.block(subnet);
    net.verdict(call)
}

pub(crate) fn call_realign(net: &mut Net, subnet: u16, head: Option<Proof>) -> Verdict {
    call_operator(
        net,
        subnet,
        REALIGN,
        &encode(&Realign { peer: SubnetId(1 - subnet), head, backup_height: None }),
    )
}

/// Makes the first call, and returns the subnet's number and its question.
fn question(net: &mut Net, subnet: u16) -> Vec<u8> {
    let Verdict::Replied(question) = call_realign(net, subnet, None) else { panic!("no question was asked") };
    [encode(&subnet), question].concat()
}

/// Has a subnet answer a question, and proves its answer.
fn answer(net: &mut Net, peer: u16, question: &[u8]) -> Proof {
    let verdict = call_operator(net, peer, ANSWER_REALIGN, question);
    assert!(matches!(verdict, Verdict::Replied(_)), "{verdict:?}");
    net.prove(peer, [keys::realign_answer(decode(&question[..2]).unwrap())])
}

/// What the other subnet now has of its streams with this one.
pub(crate) fn peers_head(net: &mut Net, subnet: u16) -> Proof {
    let question = question(net, subnet);
    answer(net, 1 - subnet, &question)
}

/// Makes both calls. `head` gets the question.
pub(crate) fn realign(net: &mut Net, subnet: u16, head: impl FnOnce(&mut Net, &[u8]) -> Proof) -> Verdict {
    let question = question(net, subnet);
    let head = head(net, &question);
    call_realign(net, subnet, Some(head))
}

/// Returns whether the streams moved.
pub(crate) fn realign_now(net: &mut Net, subnet: u16) -> bool {
    let verdict = realign(net, subnet, |net, question| answer(net, 1 - subnet, question));
    assert!(matches!(verdict, Verdict::Replied(_)), "{verdict:?}");
    verdict == replied(&true)
}

/// Sends a note in a slice of its own. Each has its own client, since a restore takes nonces back.
pub(crate) fn note(net: &mut Net, from: CellId, to: CellId, tag: u32) {
    net.send(tag, from, &[Send(ask(to, &[Note(tag.into())], u64::MAX))]);
    net.block(from.subnet.0);
}

pub(crate) fn notes(net: &mut Net, cell: CellId, from: u32) -> Vec<u32> {
    net.tags(cell).into_iter().filter_map(|tag| tag.try_into().ok()).filter(|tag| *tag >= from).collect()
}

/// Rewrites the subnet's head and slices as version 5 had them.
fn strip_stamps(net: &mut Net, subnet: u16) {
    let (peer, mut rows) = (SubnetId(1 - subnet), backup(net, subnet));
    for (key, value) in &mut rows {
        if *key == keys::stream_head(peer) {
            value.truncate(3 * size_of::<u64>());
        } else if key.starts_with(&layout::slices(peer)) {
            *value = Stamps::split(value).1.to_vec();
        }
    }
    restore(net, subnet, &rows);
}

/// Notes go both ways, while makers bring any parcel that there ever was, and the operator any head.
pub(crate) struct Story {
    pub(crate) net: Net,
    pub(crate) cells: [CellId; 2],
    random: Hash,
    /// By the subnet that they are for.
    parcels: [Vec<CertifiedSlice>; 2],
    heads: [Vec<Proof>; 2],
    pub(crate) sent: [Vec<u32>; 2],
    pub(crate) next_tag: u32,
    /// Whether a parcel has been refused, or the operator has moved a stream.
    is_disturbed: bool,
}

impl Story {
    pub(crate) fn new(seed: u32) -> Self {
        let mut net = Net::of(2);
        let cells = net.probes([0, 1]);
        net.cut_off.insert(0);
        let (parcels, heads, sent) = Default::default();
        let random = Hash::of(&seed.to_le_bytes());
        Self { net, cells, random, parcels, heads, sent, next_tag: 0, is_disturbed: false }
    }

    pub(crate) fn below(&mut self, end: usize) -> usize {
        self.random = Hash::of(&self.random.0);
        usize::from(u16::from_le_bytes([self.random.0[0], self.random.0[1]])) % end
    }

    pub(crate) fn play(&mut self, steps: usize) {
        for _ in 0..self.below(steps) {
            let here = self.below(2);
            let (subnet, peer) = (here as u16, 1 - here as u16);
            let head = self.net.head(peer, subnet);
            if head != StreamHead::default() {
                let next = self.net.head(subnet, peer).received.max(head.acknowledged);
                self.parcels[here].push(self.net.parcel(peer, subnet, next));
            }
            let (parcels, heads) = (self.parcels[here].len(), self.heads[here].len());
            match self.below(8) {
                0..3 => {
                    note(&mut self.net, self.cells[here], self.cells[1 - here], self.next_tag);
                    self.sent[1 - here].push(self.next_tag);
                    self.next_tag += 1;
                }
                choice @ 3..7 if parcels > 0 => {
                    let place = if choice < 5 { parcels - 1 } else { self.below(parcels) };
                    self.net.subnets[here].parcels.push(self.parcels[here][place].clone());
                    self.is_disturbed |= !self.net.block(subnet).out_of_line.is_empty();
                }
                _ => {
                    // The answer of the operator's last turn is taken, however old it is by now, and it begins anew for its next.
                    if heads > 0 {
                        let place = if self.below(3) > 0 { heads - 1 } else { self.below(heads) };
                        let verdict =
                            call_realign(&mut self.net, subnet, Some(self.heads[here][place].clone()));
                        self.is_disturbed |= verdict == replied(&true);
                    }
                    self.heads[here].push(peers_head(&mut self.net, subnet));
                }
            }
        }
    }

    /// Every note that was sent from `first_tag` on must run once, in order.
    pub(crate) fn end(mut self, first_tag: u32, seed: u32) {
        self.net.cut_off.clear();
        self.net.settle();
        for (here, mut sent) in self.sent.into_iter().enumerate() {
            sent.retain(|tag| *tag >= first_tag);
            assert_eq!(notes(&mut self.net, self.cells[here], first_tag), sent, "seed {seed}");
            let head = self.net.head(here as u16, 1 - here as u16);
            assert_eq!(head.acknowledged, head.sent, "seed {seed}");
        }
    }
}

#[test]
fn nothing_stops_or_moves_the_streams_of_subnets_that_were_not_restored() {
    for seed in 0..SEEDS {
        let mut story = Story::new(seed);
        story.play(30);
        (0..2).for_each(|subnet| strip_stamps(&mut story.net, subnet));
        (story.parcels, story.heads) = Default::default();
        story.play(80);

        assert!(!story.is_disturbed, "seed {seed}");
        story.end(0, seed);
    }
}

#[test]
fn every_message_that_is_sent_after_a_restore_runs_once() {
    for seed in 0..SEEDS {
        let mut story = Story::new(seed);
        story.play(20);
        let saved = backup(&mut story.net, 0);
        let mut first_tag = 0;
        for _ in 0..=seed % 2 {
            story.play(40);
            restore(&mut story.net, 0, &saved);
            first_tag = story.next_tag;
        }
        story.play(60);

        realign_now(&mut story.net, 0);
        story.end(first_tag, seed);
    }
}

#[test]
fn every_new_message_runs_once_if_both_subnets_are_restored() {
    for (seed, stop) in (0..SEEDS).flat_map(|seed| [(seed, MINUTE), (seed, std::time::Duration::ZERO)]) {
        let mut story = Story::new(seed);
        let saved = [0, 1].map(|subnet| {
            story.play(30);
            backup(&mut story.net, subnet)
        });
        story.play(30);
        (0..2).for_each(|subnet| restore(&mut story.net, subnet, &saved[usize::from(subnet)]));
        let first_tag = story.next_tag;
        // The operator keeps the heads of the lost time.
        story.net.now = story.net.now + stop;
        story.play(60);

        (0..2).for_each(|subnet| _ = realign_now(&mut story.net, subnet));
        story.end(first_tag, seed);
    }
}

#[track_caller]
pub(crate) fn assert_invalid(verdict: Verdict, words: &str) {
    assert!(matches!(&verdict, Verdict::Failed(Failure::Invalid(why)) if why.contains(words)), "{verdict:?}");
}

/// Bug 229. The false head says that the note has been taken and freed.
#[test]
fn a_head_that_the_peer_has_not_certified_drops_no_message() {
    let mut net = Net::of(3);
    let [here, there, third] = net.probes([0, 1, 2]);
    note(&mut net, third, here, 0);
    net.settle();
    net.cut_off.insert(0);
    note(&mut net, there, here, 1);
    let forgeries: [fn(Proof, Proof, Proof) -> Proof; 4] = [
        |_, of_third, _| of_third,
        |genuine, of_third, _| Proof { witness: of_third.witness, ..genuine },
        |genuine, mut of_third, _| {
            let header = Header { root: of_third.certificate.header.root, ..genuine.certificate.header };
            of_third.certificate = Certificate { header, ..genuine.certificate };
            of_third
        },
        |_, _, of_another_row| of_another_row,
    ];

    for forge in forgeries {
        let verdict = realign(&mut net, 0, |net, question| {
            let of_third = answer(net, 2, question);
            forge(answer(net, 1, question), of_third, net.prove(1, [keys::ledger()]))
        });
        assert_invalid(verdict, "no proof");
    }

    net.cut_off.clear();
    net.settle();
    assert_eq!(notes(&mut net, here, 0), [0, 1]);
}

/// Bug 229. The head is genuine, and says that a slice has been freed whose number the peer has since used again.
#[test]
fn a_head_from_a_time_that_the_peer_has_lost_drops_no_message() {
    let mut net = Net::of(2);
    let [here, there] = net.probes([0, 1]);
    let saved = [0, 1].map(|subnet| backup(&mut net, subnet));
    note(&mut net, there, here, 0);
    net.settle();
    let lost = peers_head(&mut net, 0);
    net.now = net.now + MINUTE;
    (0..2).for_each(|subnet| restore(&mut net, subnet, &saved[usize::from(subnet)]));
    net.cut_off.insert(0);
    note(&mut net, there, here, 1);

    assert_invalid(call_realign(&mut net, 0, Some(lost.clone())), "must first be called");
    assert_invalid(realign(&mut net, 0, |_, _| lost), "older than the first call");

    net.cut_off.clear();
    net.settle();
    assert_eq!(notes(&mut net, here, 0), [1]);
}

#[test]
fn a_subnet_that_was_realigned_notices_when_its_peer_is_restored_too() {
    let mut net = Net::of(2);
    let [here, there] = net.probes([0, 1]);
    let saved = [0, 1].map(|subnet| backup(&mut net, subnet));
    note(&mut net, there, here, 0);
    net.settle();
    restore(&mut net, 0, &saved[0]);
    assert!(realign_now(&mut net, 0));

    restore(&mut net, 1, &saved[1]);
    net.cut_off.insert(0);
    (1..4).for_each(|tag| note(&mut net, there, here, tag));
    net.cut_off.clear();
    net.settle();
    realign_now(&mut net, 1);
    net.settle();

    assert_eq!(notes(&mut net, here, 1), [1, 2, 3]);
}

/// Bug 229. The peer has a slice on its way when it proves its head, and is restored before that proof is used.
#[test]
fn a_peer_that_is_restored_around_a_realign_loses_no_new_message() {
    let mut net = Net::of(2);
    let [here, there] = net.probes([0, 1]);
    let saved = [0, 1].map(|subnet| backup(&mut net, subnet));
    note(&mut net, there, here, 0);
    net.settle();
    restore(&mut net, 0, &saved[0]);
    net.cut_off.insert(0);
    let question = question(&mut net, 0);
    note(&mut net, there, here, 1);
    let head = answer(&mut net, 1, &question);

    restore(&mut net, 1, &saved[1]);
    assert_eq!(call_realign(&mut net, 0, Some(head)), replied(&true));
    (10..14).for_each(|tag| note(&mut net, there, here, tag));
    net.cut_off.clear();
    net.settle();
    realign_now(&mut net, 1);
    net.settle();

    assert_eq!(notes(&mut net, here, 10), [10, 11, 12, 13]);
}

/// Bugs 1040 and 1041. The disk that turns up has one slice that the peer took, and some that it never got.
#[test]
fn a_subnet_that_goes_back_to_a_disk_of_another_history_delivers_all_that_the_peer_lacks() {
    for (waiting, meanwhile) in [(2, 6), (5, 1), (3, 3)] {
        let mut net = Net::of(2);
        let [here, there] = net.probes([0, 1]);
        note(&mut net, here, there, 1);
        let saved = backup(&mut net, 0);
        net.block(1);
        net.cut_off.insert(0);
        (10..10 + waiting).for_each(|tag| note(&mut net, here, there, tag));
        let found = backup(&mut net, 0);
        net.now = net.now + std::time::Duration::from_secs(3);
        restore(&mut net, 0, &saved);
        net.cut_off.clear();
        (20..20 + meanwhile).for_each(|tag| note(&mut net, here, there, tag));
        net.settle();

        restore(&mut net, 0, &found);
        assert!(realign_now(&mut net, 0));
        note(&mut net, here, there, 30);
        net.settle();

        let sent = [1].into_iter().chain(20..20 + meanwhile).chain(10..10 + waiting).chain([30]);
        assert_eq!(notes(&mut net, there, 1), Vec::from_iter(sent));
    }
}

#[test]
fn the_answer_to_a_lost_call_does_not_take_the_place_of_a_new_calls_outcome() {
    let mut net = Net::of(2);
    let [here, first, second, there] = net.probes([0, 0, 0, 1]);
    let saved = backup(&mut net, 0);
    // The operator's call will have this one's number, and Bob's that of the next.
    net.send(0, here, &[Add(1)]);
    net.send(ALICE, first, &[Forward(ask(second, &[Forward(ask(there, &[], 0))], 0))]);
    net.block(0);
    net.block(1);
    restore(&mut net, 0, &saved);
    assert!(realign_now(&mut net, 0));

    let call = net.send(BOB, here, &[Add(1)]);
    net.settle();

    assert_eq!((net.count(here), net.verdict(call)), (1, replied(&1u64)));
}

/// Two tenants crowd tiny quotas, so the backup has calls that wait or are paced.
fn crowded_restore(seed: u64) {
    let (mut net, mut dice) = (Net::with_nodes(2, 4), Dice(seed, 0));
    for tenant in [SHOP, RIVAL] {
        let (cell_calls_in_flight, calls_in_flight) = (dice.pick(&[2, 8, 100]), dice.pick(&[8, 100]));
        let storage_bytes = 16 << 20;
        net.admit(
            tenant,
            Quotas { cell_calls_in_flight, calls_in_flight, storage_bytes, ..Quotas::default() },
        );
    }
    let places = [(0, SHOP, 1), (0, SHOP, 2), (1, SHOP, 3), (0, RIVAL, 1), (1, RIVAL, 2)];
    let cells = places.map(|(subnet, tenant, number)| net.probe(subnet, tenant, number));
    cells.iter().for_each(|cell| _ = net.run(*cell, &[Put(vec![1], vec![0; 16_000])]));
    if seed.is_multiple_of(2) {
        for first in (1_000..).step_by(20).take(54) {
            (first..first + 20).for_each(|client| _ = net.send(client, cells[0], &[Get(vec![1])]));
            net.settle();
        }
    }
    let mut clients = 10_000..;
    let mut play = |net: &mut Net, rounds| {
        let mut calls = Vec::new();
        for _ in 0..1 + dice.below(rounds) {
            for client in clients.by_ref().take(20) {
                let [near, far] = [(); 2].map(|()| ask(dice.pick(&cells), &[], 0));
                let long = ask(dice.pick(&cells), &[Forward(far.clone())], 0);
                let scripts = [
                    vec![Send(near.clone()), Send(far.clone())],
                    vec![Forward(near.clone().then(&[Get(vec![1])]))],
                    vec![Forward(near.then(&[Forward(far)]))],
                    vec![Forward(long.clone())],
                    vec![Flood(long, 40)],
                ];
                let cell = dice.pick(&cells);
                calls.extend([dice.pick(&scripts), vec![]].map(|ops| net.send(client, cell, &ops)));
            }
            net.gas = dice.pick(&[0, 1, 3_000_000, BLOCK_GAS_MAX, BLOCK_GAS_MAX]);
            net.round();
        }
        net.gas = BLOCK_GAS_MAX;
        calls
    };
    play(&mut net, 15);
    let saved = backup(&mut net, 0);
    play(&mut net, 10);
    restore(&mut net, 0, &saved);
    let twin = std::mem::replace(&mut net.subnets[0].state, State::in_memory());
    restore(&mut net, 0, &saved);
    net.subnets[0].twin = Some((Executor::new(net.network.clone(), SubnetId(0), None), twin));
    net.may_answer_twice = true;
    play(&mut net, 10);
    realign_now(&mut net, 0);
    let calls = play(&mut net, 10);
    net.settle();
    net.wait(WAITING_MAX.as_secs() + 100);
    net.settle();

    for call in calls {
        let verdict = net.outcomes(call).last().map(|outcome| &outcome.verdict);
        assert_ne!(verdict, Some(&Verdict::Accepted), "seed {seed}");
    }
    assert!(
        net.subnets.iter().all(|host| host.summary.next_timer.is_none()),
        "seed {seed}: calls still wait"
    );
}

#[test]
fn every_call_that_is_accepted_after_a_restore_ends_though_lost_answers_hold_room() {
    crate::stories::seeds().for_each(crowded_restore);
}

/// Bug 74. The answer is taken and freed in the time that is lost.
#[test]
fn a_call_whose_answer_a_restore_lost_gives_back_its_place() {
    let mut net = Net::of(2);
    net.admit(SHOP, Quotas { cell_calls_in_flight: 1, ..Quotas::default() });
    let [here, there] = net.probes([0, 1]);
    note(&mut net, here, there, 1);
    let saved = backup(&mut net, 0);
    net.settle();
    restore(&mut net, 0, &saved);
    assert!(realign_now(&mut net, 0));
    net.wait(WAITING_MAX.as_secs() + 100);
    net.settle();

    note(&mut net, here, there, 2);
    net.settle();

    assert_eq!(notes(&mut net, there, 1), [1, 2], "the lost call still has its place");
}

/// Bug 74. The lost chain holds places on a subnet that has never dealt with the restored one, behind more cells than a block visits.
#[test]
fn a_lost_chain_gives_back_its_places_on_every_subnet() {
    let mut net = Net::of(3);
    net.admit(SHOP, Quotas { cell_calls_in_flight: 1, calls_in_flight: 1, ..Quotas::default() });
    let [restored, middle] = net.probes([0, 1]);
    let first = (0..=WRITTEN_OFF_CELLS_MAX as u32).fold(middle, |_, it| net.probe(2, SHOP, it + 1));
    let saved = backup(&mut net, 0);
    let endless = ask(restored, &[Forward(draw(restored, 0))], 0);
    assert_eq!(net.run(first, &[Forward(ask(middle, &[Forward(endless)], 0))]), Verdict::Accepted);

    restore(&mut net, 0, &saved);
    assert!(realign_now(&mut net, 0));
    net.settle();

    for (from, to) in [(first, middle), (middle, restored)].repeat(2) {
        assert_eq!(net.run(from, &[Flood(ask(to, &[], 0), 9)]), replied(&1u32));
    }
}

#[test]
fn a_deleted_cell_still_awaits_a_call_that_was_written_off_but_not_lost() {
    let mut net = Net::of(3);
    let [restored, cell, slow] = net.probes([0, 1, 2]);
    net.cut_off.insert(2);
    let saved = backup(&mut net, 0);
    let call = net.send(ALICE, cell, &[Send(ask(restored, &[], 0)), Forward(ask(slow, &[Add(1)], 0))]);
    net.settle();
    restore(&mut net, 0, &saved);
    assert!(realign_now(&mut net, 0));
    net.settle();

    assert_eq!(net.manage(manager(1, SHOP), DELETE, &encode(&cell.number)), replied(&()));
    net.settle();
    net.cut_off.clear();
    net.settle();

    assert_eq!((net.verdict(call), net.summary_of(cell)), (replied(&1u64), None));
}

/// What is left of bug 74.
#[test]
#[should_panic(expected = "it still awaits the lost answer")]
fn a_deleted_cell_goes_though_a_restore_lost_its_call() {
    let mut net = Net::of(2);
    let [restored, cell] = net.probes([0, 1]);
    let saved = backup(&mut net, 0);
    net.run(cell, &[Send(ask(restored, &[Forward(draw(restored, 0))], 0))]);
    restore(&mut net, 0, &saved);
    assert!(realign_now(&mut net, 0));

    assert_eq!(net.manage(manager(1, SHOP), DELETE, &encode(&cell.number)), replied(&()));
    net.wait(WAITING_MAX.as_secs() + 100);

    assert_eq!(net.summary_of(cell), None, "it still awaits the lost answer");
}

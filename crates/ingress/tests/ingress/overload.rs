//! The controller for overload, in a closed loop with a model of the subnet: twelve peers admit what this node does,
//! a batch is finalized three rounds later, and blocks wait for one executor.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_ingress::BlockReport;
use tess_protocol::{SignedCall, TenantId, TenantLoad, Time};

use crate::call;
use crate::node::{NODES, Name, Node, OWNER, ROUND, count, to_manager};

/// So the subnet runs 260 calls a round, of which 20 are this node's.
const CALL_TIME: Duration = Duration::from_nanos(ROUND.as_nanos() as u64 / 260);
const ROUNDS_TO_FINALIZE: u32 = 3;

struct Subnet {
    node: Node,
    /// The blocks on their way: when each is finalized, when it will have run, and what it will then report.
    blocks: VecDeque<(Time, Time, BlockReport)>,
    /// How much longer than usual a block takes to be finalized.
    slowness: Duration,
    busy_until: Time,
    /// Work that every block has without any call of this node's, as calls of tenant 1 or as messages of tenant 2.
    liars_calls: u64,
    endless_messages: u64,
}

impl Subnet {
    fn new() -> Self {
        let node = Node::new();
        let (blocks, slowness, busy_until) = Default::default();
        Self { node, blocks, slowness, busy_until, liars_calls: 0, endless_messages: 0 }
    }

    /// Plays some rounds with the same offers. Returns what the last second admitted in each round, on average.
    fn play<const N: usize>(&mut self, rounds: usize, offers: [(Name, &SignedCall, usize); N]) -> [f64; N] {
        let batches: Vec<_> = (0..rounds).map(|_| self.round(&offers)).collect();
        let last = &batches[rounds.saturating_sub(20)..];
        offers.map(|(name, ..)| {
            last.iter().map(|batch| count(batch, name)).sum::<usize>() as f64 / last.len() as f64
        })
    }

    fn round(&mut self, offers: &[(Name, &SignedCall, usize)]) -> Vec<(SignedCall, Name)> {
        offers.iter().for_each(|(name, call, copies)| self.node.offer(name, call, *copies));
        let batch = self.node.round(usize::MAX);
        let calls: Vec<_> = batch.iter().map(|(call, _)| call.clone()).collect();
        (1..NODES).for_each(|_| self.node.admission.observe(&calls));

        let mut loads = BTreeMap::<TenantId, TenantLoad>::new();
        let mut add = |tenant, messages: u64, calls: u64, bytes: usize| {
            let load = loads.entry(tenant).or_default();
            load.gas += messages * 1000;
            load.calls += calls;
            load.call_bytes += calls * bytes as u64;
        };
        calls.iter().for_each(|call| add(call.cell().tenant, NODES as u64, NODES as u64, call.bytes().len()));
        add(TenantId(1), self.liars_calls, self.liars_calls, 0);
        add(TenantId(2), self.endless_messages, 0, 0);
        let took = CALL_TIME * (loads.values().map(|load| load.gas).sum::<u64>() / 1000) as u32;
        let finalized = self.node.now + ROUND * ROUNDS_TO_FINALIZE + self.slowness;
        self.busy_until = self.busy_until.max(finalized) + took;
        let span = ROUND * ROUNDS_TO_FINALIZE + self.slowness;
        self.blocks.push_back((
            finalized,
            self.busy_until,
            BlockReport { span, took, loads, ..sealed_at(self.node.now) },
        ));

        while let Some((_, _, report)) = self.blocks.pop_front_if(|block| block.1 <= self.node.now) {
            self.node.admission.executed(self.node.now, &report);
        }
        batch
    }

    /// How long the newest block will take from finalization to execution.
    fn delay(&self) -> Duration {
        self.blocks.back().map_or(Duration::ZERO, |(finalized, done, ..)| done.since(*finalized))
    }
}

/// A block with the batch that was sealed then.
fn sealed_at(time: Time) -> BlockReport {
    BlockReport { sealed_through: Some(time), round_trip: ROUND, ..BlockReport::default() }
}

fn person() -> SignedCall {
    call(1, 1, 0, 100)
}

#[test]
fn a_subnet_that_keeps_up_limits_nobody() {
    let mut subnet = Subnet::new();

    assert_eq!(subnet.play(100, [("person", &person(), 19)]), [19.0]);
    assert!(!subnet.node.admission.is_overloaded() && subnet.node.refusals().is_empty());
}

#[test]
fn at_three_times_its_capacity_the_subnet_stays_busy_with_a_short_backlog_and_then_recovers() {
    let mut subnet = Subnet::new();
    subnet.play(80, [("person", &person(), 60)]);

    for _ in 0..5 {
        let [admitted] = subnet.play(20, [("person", &person(), 60)]);
        assert!((18.0..22.0).contains(&admitted), "{admitted}");
        assert!(subnet.delay() < Duration::from_millis(200), "{:?}", subnet.delay());
        assert!(subnet.node.admission.waiting_calls() < 200);
    }

    assert_eq!(subnet.play(80, [("person", &person(), 10)]), [10.0]);
    assert!(!subnet.node.admission.is_overloaded());
}

#[test]
fn bots_get_only_what_people_leave() {
    let mut subnet = Subnet::new();
    let (bot, mut admitted) = (call(255, 1, 0, 100), (0, 0));

    for round in 0..200 {
        let batch = subnet.round(&[("bot", &bot, 50), ("person", &call(round, 1, 0, 100), 15)]);
        if round >= 100 {
            admitted = (admitted.0 + count(&batch, "person"), admitted.1 + count(&batch, "bot"));
        }
    }

    assert!(admitted.0 >= 1490 && (400..600).contains(&admitted.1), "{admitted:?}");
}

#[test]
fn tenants_that_both_want_too_much_share_by_weight() {
    let mut subnet = Subnet::new();
    subnet.node = Node::with(|terms| terms.weight *= 3);

    let [heavy, light] = subnet.play(200, [("heavy", &person(), 30), ("light", &call(2, 2, 0, 100), 60)]);

    assert!((14.0..16.0).contains(&heavy) && (4.0..6.0).contains(&light), "{heavy} and {light}");
}

#[test]
fn a_flood_gets_what_another_tenant_leaves_of_its_share() {
    let mut subnet = Subnet::new();

    let [modest, flood] = subnet.play(200, [("modest", &person(), 4), ("flood", &call(2, 2, 0, 100), 60)]);

    assert!(modest == 4.0 && (15.0..17.0).contains(&flood), "{modest} and {flood}");
}

#[test]
fn a_flood_of_bytes_is_limited_although_it_is_cheap_to_execute() {
    let mut subnet = Subnet::new();

    let [modest, flood] = subnet.play(200, [("modest", &person(), 4), ("flood", &call(2, 2, 0, 16_000), 12)]);

    // 16 MB a second would be 3.7 of them a round.
    assert!(modest == 4.0 && (2.5..4.0).contains(&flood), "{modest} and {flood}");
}

#[test]
fn a_tenant_that_fills_execution_without_calls_leaves_others_half_of_their_share_and_its_owner_a_way_in() {
    let mut subnet = Subnet::new();
    subnet.endless_messages = 260;
    subnet.play(40, [("modest", &person(), 4)]);
    let (owner, operator) = (to_manager(OWNER, 2, 100), to_manager(OWNER, 0, 100));

    let admitted =
        subnet.play(40, [("modest", &person(), 3), ("owner", &owner, 1), ("operator", &operator, 1)]);

    assert!(subnet.node.admission.is_overloaded());
    assert_eq!(admitted, [3.0, 1.0, 1.0]);
}

#[test]
fn liars_who_fill_execution_leave_an_honest_node_half_of_its_share() {
    let mut subnet = Subnet::new();
    subnet.liars_calls = 260;

    let [admitted] = subnet.play(100, [("person", &person(), 60)]);

    assert!(admitted >= 9.5, "{admitted}");
}

#[test]
fn a_pause_of_execution_holds_back_no_call_of_a_modest_load() {
    let mut subnet = Subnet::new();
    subnet.play(20, [("person", &person(), 8)]);

    subnet.busy_until = subnet.node.now + Duration::from_millis(600);

    assert!((0..60).all(|_| subnet.round(&[("person", &person(), 8)]).len() == 8));
}

/// Bug 351.
#[test]
fn slow_blocks_hold_back_no_tenant_within_its_fair_share_but_cut_one_that_is_over_it() {
    let [mut mostly_its_own, mut subnet] = [1_000, 1].map(|weight| {
        let node = Node::with(|terms| terms.weight *= weight);
        Subnet { node, slowness: Duration::from_millis(300), ..Subnet::new() }
    });

    let [alone] = mostly_its_own.play(100, [("person", &person(), 18)]);
    let [modest, flood] = subnet.play(200, [("modest", &person(), 4), ("flood", &call(2, 2, 0, 100), 60)]);

    assert!(alone == 18.0 && modest == 4.0 && (9.5..13.0).contains(&flood), "{alone}, {modest} and {flood}");
}

fn with_excess(sealed: Time, calls: usize) -> BlockReport {
    BlockReport {
        excess: (calls > 0).then_some((TenantId(1), calls)).into_iter().collect(),
        ..sealed_at(sealed)
    }
}

/// Rule `admission.pace`. Blocks are quick, and come two rounds after their batches. Each has gas for so many of this node's calls.
/// Returns how many were accepted and how many turned away in the last 100 blocks.
fn play_short_of_gas(node: &mut Node, gas_for: usize, offered: usize) -> (usize, usize) {
    let (mut on_their_way, mut counts, person) = (VecDeque::from([(node.now, 0); 2]), (0, 0), person());
    for round in 0..120 {
        node.offer("person", &person, offered);
        node.offer("neighbour", &call(2, 2, 0, 100), 5);
        let batch = node.round(usize::MAX);
        assert_eq!(count(&batch, "neighbour"), 5);
        on_their_way.push_back((node.now, count(&batch, "person")));
        let (sealed, ordered) = on_their_way.pop_front().unwrap();
        let (accepted, turned_away) = (ordered.min(gas_for), ordered.saturating_sub(gas_for));
        node.admission.executed(node.now, &with_excess(sealed, turned_away));
        if round >= 20 {
            counts = (counts.0 + accepted, counts.1 + turned_away);
        }
    }
    counts
}

#[test]
fn a_tenant_that_is_short_of_gas_has_little_more_ordered_than_can_run_until_the_shortage_ends() {
    let mut node = Node::new();

    let (accepted, turned_away) = play_short_of_gas(&mut node, 100, 300);

    assert!(accepted >= 9_700 && turned_away <= 600, "{accepted} accepted, {turned_away} turned away");
    assert_eq!(play_short_of_gas(&mut node, 100, 50), (5_000, 0));
    assert!(!node.admission.is_overloaded());
}

/// Blocks accept all that is ordered, and finish 300 of this node's calls. Each of the rest waits in a cell of its own.
#[test]
fn a_backlog_drains_and_blocks_stay_nearly_full_though_none_turns_a_call_away() {
    let (mut node, person) = (Node::new(), person());
    let (mut on_their_way, mut backlog, mut finished) = (VecDeque::from([(node.now, 0); 2]), 0, 0);
    for round in 0..70 {
        node.offer("person", &person, 390);
        let calls = node.round(usize::MAX).len();
        on_their_way.push_back((node.now, calls));
        let (sealed, accepted) = on_their_way.pop_front().unwrap();
        let ran = (backlog + accepted).min(300);
        backlog = backlog + accepted - ran;
        node.admission.executed(
            node.now,
            &with_excess(sealed, BlockReport::excess_for_backlog(accepted, backlog, accepted as u64)),
        );
        if round >= 30 {
            assert!(backlog < 150, "{backlog} wait in round {round}");
            finished += ran;
        }
    }

    assert!(finished >= 40 * 270, "{finished}");
}

#[test]
fn calls_that_blocks_always_turn_away_do_not_close_a_tenant() {
    let (_, ordered) = play_short_of_gas(&mut Node::new(), 0, 100);

    assert!((5_500..6_000).contains(&ordered), "{ordered}");
}

/// Execution is a third busy, and every other batch misses a block.
#[test]
fn long_rounds_are_not_taken_for_overload() {
    let (mut node, round) = (Node::new(), Duration::from_millis(370));
    node.admission.set_period(Duration::from_millis(300));
    let load = TenantLoad { gas: 1_000, calls: 50 * NODES as u64, ..TenantLoad::default() };

    let mut sealed = Vec::new();

    for number in 0..40_usize {
        node.offer("person", &person(), 50);
        node.check();
        node.now = node.now + round;
        let batch = Vec::from_iter(node.take(usize::MAX).into_iter().map(|(call, _)| call));
        assert_eq!((batch.len(), node.refusals()), (50, vec![]), "in round {number}");
        (1..NODES).for_each(|_| node.admission.observe(&batch));
        sealed.push(node.now);
        // Blocks that are late several times in a row turn the limit on.
        let behind = if (20..26).contains(&number) { 4 } else { 1 + number % 2 };
        let report = BlockReport {
            sealed_through: number.checked_sub(behind).map(|number| sealed[number]),
            round_trip: Duration::from_millis(300),
            span: 3 * round,
            took: round / 3,
            loads: [(TenantId(1), load)].into(),
            ..BlockReport::default()
        };
        node.admission.executed(node.now, &report);
        assert!(number >= 20 || !node.admission.is_overloaded());
    }
}

/// Rounds last 90 ms, and blocks have room for all that is sealed. Each call counts for as much work as eight of a sale's.
#[test]
fn the_round_in_which_large_batches_are_acknowledged_is_not_taken_for_a_queue() {
    let (mut node, round, call) = (Node::new(), Duration::from_millis(90), call(1, 1, 0, 2_000));
    let (mut sealed, mut taken) = (Vec::new(), 0);

    for number in 0..60_usize {
        node.offer("person", &call, 130);
        node.check();
        node.now = node.now + round;
        taken = node.take(usize::MAX).len() + node.take(usize::MAX).len();
        sealed.push(node.now);
        // Every other batch misses the votes that would have acknowledged it.
        let report = BlockReport {
            sealed_through: number.checked_sub(3 + number % 2).map(|number| sealed[number]),
            round_trip: Duration::from_millis(40),
            span: round * 5 / 2,
            acknowledging: round,
            ..BlockReport::default()
        };
        node.admission.executed(node.now, &report);
    }

    assert!(taken >= 130 && node.admission.waiting_calls() < 130, "{taken}");
}

/// Four sites fail. Two rounds last three times as long as usual, and their users come to the other nodes.
#[test]
fn failed_rounds_over_long_distances_hold_back_no_calls() {
    let (mut node, round_trip) = (Node::new(), Duration::from_millis(180));
    node.admission.set_period(round_trip);
    let (mut sealed, mut executed) = (Vec::new(), 0);
    let call_bytes = 1_300 * person().size() as u64;
    let load = TenantLoad { gas: 1_000, calls: 1_300, call_bytes, ..TenantLoad::default() };

    for number in 0..36_usize {
        let calls = if number < 20 { 100 } else { 240 };
        node.offer("person", &person(), calls);
        node.check();
        node.now = node.now + round_trip;
        assert_eq!((node.take(usize::MAX).len(), node.refusals()), (calls, vec![]), "in round {number}");
        sealed.push(node.now);
        if number >= 3 && ![21, 22, 24, 25].contains(&number) {
            let behind = if number < 21 { 3 } else { 4 };
            let span = node.now.since(sealed[executed]);
            executed = number - behind;
            let (sealed_through, loads) = (Some(sealed[executed]), [(TenantId(1), load)].into());
            let report = BlockReport { sealed_through, round_trip, span, loads, ..BlockReport::default() };
            node.admission.executed(node.now, &report);
        }
    }
}

/// Execution is nearly idle, and something else carries only 30 of this node's calls a round.
/// Every person's call is also in five of the peers' batches.
#[test]
fn bots_do_not_keep_a_crowd_waiting_when_something_other_than_execution_is_short() {
    let (mut node, mut backlog, bot) = (Node::new(), 0.0, call(255, 1, 0, 100));
    let person = |number: u32| {
        let key = tess_crypto::SecretKey::from_seed(tess_crypto::Hash::of(&number.to_le_bytes()).0);
        let (network, cell) = (bot.network(), bot.cell());
        tess_protocol::Call { network, cell, nonce: bot.nonce(), method: "", args: &[] }.sign(&key).unwrap()
    };
    let (mut people, mut bots, mut longest, mut blocks) = (0, 0, Duration::ZERO, VecDeque::new());
    for round in 0..160 {
        let calls = Vec::from_iter((round * 40..).take(40).map(person));
        (0..5).for_each(|_| node.admission.observe(&calls));
        calls[..20].iter().for_each(|call| node.offer("person", call, 1));
        node.offer("bot", &bot, 40);
        let batch = node.round(usize::MAX);
        backlog = (backlog + batch.len() as f64 / 30.0 - 1.0).max(0.0);
        blocks.push_back((node.now + ROUND * ROUNDS_TO_FINALIZE + ROUND.mul_f64(backlog), node.now));
        while let Some((done, sealed)) = blocks.pop_front_if(|block| block.0 <= node.now + ROUND) {
            node.admission.executed(done, &sealed_at(sealed));
        }
        if round >= 80 {
            (people, bots) = (people + count(&batch, "person"), bots + count(&batch, "bot"));
            longest = longest.max(ROUND.mul_f64(backlog));
        }
    }

    assert!(people == 1_600 && (600..900).contains(&bots), "{people} people, {bots} bots");
    assert!(longest < Duration::from_millis(150), "{longest:?}");
}

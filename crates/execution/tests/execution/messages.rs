//! Cells call cells. Each story is told twice: on one subnet, and across two.

use probe::Op::{self, *};
use probe::{Event, Message};
use tess_cell::Failure::{OutOfGas, Trapped, UnknownCell, UnknownMethod};
use tess_protocol::{CellId, Failure, SubnetId, Verdict, keys};
use tess_routing::bounds::RETURN_STACK_STEPS_MAX;

use crate::net::*;

fn near_and_far(story: impl Fn(&mut Net, CellId, CellId)) {
    for subnet in [0, 1] {
        let mut net = Net::of(2);
        let [caller, callee] = net.probes([0, subnet]);
        story(&mut net, caller, callee);
    }
}

#[test]
fn every_call_gets_exactly_one_answer() {
    near_and_far(|net, caller, callee| {
        let calls = [
            ask(callee, &[Reply(vec![1])], 0),
            ask(callee, &[Refuse(vec![2])], 1),
            ask(callee, &[Trap], 2),
            ask(callee, &[Spin], 3),
            Message::new(at(callee), "absent", vec![], 4),
            ask(CellId { number: 99, ..callee }, &[], 5),
            ask(CellId { tenant: RIVAL, ..callee }, &[], 6),
            ask(CellId { subnet: SubnetId(99), ..callee }, &[], 7),
            ask(CellId { number: 0, ..callee }, &[], 8),
        ];
        net.run(caller, &calls.map(Send));

        let mut records = net.records(caller);
        records.sort_by_key(|record| record.tag);
        let events: Vec<_> = records.into_iter().map(|record| record.event).collect();
        assert_eq!(events[..2], [Event::Replied(vec![1]), Event::Refused(vec![2])]);
        let failures =
            [Trapped, OutOfGas, UnknownMethod, UnknownCell, UnknownCell, UnknownCell, UnknownMethod];
        assert_eq!(events[2..], failures.map(Event::Failed));
    });
}

#[test]
fn a_pair_of_cells_keeps_its_order_answers_included() {
    near_and_far(|net, caller, callee| {
        net.gas = 150_000;
        for n in 0..20 {
            let call_back = Send(Message::new(at(caller), "note", tess_cell::encode(&(2 * n)), 1_000));
            net.send(ALICE, caller, &[Send(ask(callee, &[Note(n), call_back], 2 * n + 1))]);
        }
        net.settle();

        assert_eq!(net.tags(caller), Vec::from_iter(0..40));
        let notes: Vec<_> = net.tags(callee).into_iter().filter(|tag| *tag < 1_000).collect();
        assert_eq!(notes, Vec::from_iter(0..20));
    });
}

#[test]
fn a_handler_that_does_not_commit_leaves_no_trace() {
    near_and_far(|net, caller, callee| {
        net.run(caller, &[Put(b"kept".into(), b"old".into()), Put(b"other".into(), vec![])]);
        let before = net.entries(0, keys::cell_data(caller, &[]));
        let doings = [
            Put(b"kept".into(), b"new".into()),
            Put(b"kept".into(), b"newer".into()),
            Delete(b"other".into()),
            Add(1),
            Send(ask(callee, &[Add(1)], 0)),
            SetTimer { at_us: 0, script: probe::script(&[Add(1)]) },
        ];

        for ending in [Trap, Spin, Refuse(vec![]), Busy] {
            net.run(caller, &[&doings[..], &[ending]].concat());
        }

        assert_eq!(net.entries(0, keys::cell_data(caller, &[])), before);
        assert_eq!((net.count(callee), net.subnets[0].summary.next_timer), (0, None));
    });
}

#[test]
fn a_cell_sees_its_own_store_and_no_other() {
    let mut net = Net::of(1);
    let [first, second] = net.probes([0, 0]);
    net.run(second, &[Put(b"a".into(), b"theirs".into())]);

    let ops = [Log("not data".into()), Put(b"b".into(), b"ours".into()), Range { from: vec![], limit: 9 }];
    net.run(first, &ops);

    assert_eq!(net.run(first, &ops), replied(&vec![(b"b".to_vec(), b"ours".to_vec())]));
}

#[test]
fn an_answer_handler_that_traps_still_answers() {
    near_and_far(|net, caller, callee| {
        let verdict = net.run(caller, &[Add(1), Forward(ask(callee, &[Add(1)], 0).then(&[Add(1), Trap]))]);

        let Verdict::Failed(Failure::Trapped(trap)) = net.run(caller, &[Trap]) else { panic!("no trap") };
        assert_eq!(verdict, Verdict::Failed(Failure::Unfinished(trap)));
        assert_eq!((net.count(caller), net.count(callee)), (1, 1));
    });
}

#[test]
fn an_answer_handler_can_refund_and_then_refuse() {
    near_and_far(|net, caller, callee| {
        let sale = ask(callee, &[Refuse(vec![])], 0).then(&[Add(5), CommitThenRefuse(b"taken".into())]);

        assert_eq!(net.run(caller, &[Forward(sale)]), Verdict::Refused(b"taken".into()));
        assert_eq!(net.count(caller), 5);
    });
}

#[test]
fn the_way_back_is_only_so_long() {
    near_and_far(|net, caller, callee| {
        let chain = |forwards: usize| -> Vec<Op> {
            let next = |step: usize| [callee, caller][step % 2];
            (0..forwards)
                .rev()
                .fold(vec![Reply(vec![7])], |ops, step| vec![Forward(ask(next(step), &ops, 0))])
        };

        assert_eq!(net.run(caller, &chain(RETURN_STACK_STEPS_MAX)), Verdict::Replied(vec![7]));
        assert!(matches!(net.run(caller, &chain(RETURN_STACK_STEPS_MAX + 1)), Verdict::Refused(_)));
        assert!(net.records(callee).iter().any(|record| matches!(record.event, Event::Failed(_))));
    });
}

/// Bug 316.
#[test]
fn a_panic_that_is_answered_to_a_cell_is_in_the_log_of_the_cell_that_panicked() {
    let mut net = Net::of(2);
    let [front, back] = net.probes([0, 1]);

    net.run(front, &[probe::Op::Forward(ask(back, &[probe::Op::Panic("no such lot".into())], 1))]);

    let lines = net.values::<tess_protocol::keys::LogLine>(1, tess_protocol::keys::cell_logs(back));
    assert!(
        matches!(&lines[..], [line] if line.text.contains("no such lot") && line.text.contains("lib.rs")),
        "{lines:?}"
    );
}

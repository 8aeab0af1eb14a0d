//! The SDK and the sandbox agree about the ABI.

use probe::{Event, Message, Op, RECORDS, Record, script};
use tess_cell::{decode, encode};
use tess_execution::sandbox::{Answer, Ending, Entry};
use tess_protocol::Failure;

use super::rig::{FULL_SUBNET, PROBE, Rig};

const PEER: tess_cell::CellId = tess_cell::CellId { subnet: 4, tenant: 2, number: 77 };

fn run(cell: &mut Rig, ops: &[Op]) -> Ending {
    cell.call("run", &script(ops)).ending
}

fn put(key: &[u8], value: &[u8]) -> Op {
    Op::Put(key.into(), value.into())
}

#[track_caller]
fn assert_trapped(ending: Ending, words: &str) {
    assert!(matches!(&ending, Ending::Failed(Failure::Trapped(why)) if why.contains(words)), "{ending:?}");
}

#[test]
fn a_handler_knows_its_cell_its_caller_and_its_place() {
    let me = tess_cell::CellId { subnet: 1, tenant: 2, number: 3 };
    let expected = (me, tess_cell::Caller::Client([4; 32]), [5u8; 32], 6u64, 7u64, 8u64);
    assert_eq!(run(&mut Rig::new(&PROBE), &[Op::Inspect]), Ending::Reply(encode(&expected)));
}

#[test]
fn a_range_gives_keys_in_order_and_goes_on_past_the_longest() {
    let mut cell = Rig::new(&PROBE);
    let long = [b'b'; 256];
    run(&mut cell, &[put(b"c", b"3"), put(&long, b"2"), put(b"a", b"1"), put(b"d", b""), put(b"e", b"5")]);

    let ending = run(&mut cell, &[Op::Delete(b"c".into()), Op::Range { from: b"b".into(), limit: 2 }]);

    let expected = vec![(long.to_vec(), b"2".to_vec()), (b"d".to_vec(), vec![])];
    assert_eq!(ending, Ending::Reply(encode(&expected)));
}

#[test]
fn values_larger_than_the_free_memory_arrive_whole() {
    let mut cell = Rig::new(&PROBE);
    let value: Vec<u8> = (0..65_536u32).map(|index| (index % 251) as u8).collect();
    cell.world.store.insert(b"big".into(), value.clone());
    let args = script(&[put(b"copy", &value), Op::Get(b"big".into()), Op::Reply(vec![])]);
    assert_eq!(cell.enter(Entry::Init, &args).ending, Ending::Reply(vec![]));
    assert_eq!(cell.world.store[&b"copy"[..]], value);

    cell.world.store.insert(b"part".into(), value[..16_000].into());
    for held in (50_000..100_000).step_by(10_000) {
        let args = script(&[Op::Log("x".repeat(held)), Op::Get(b"part".into())]);
        assert_eq!(cell.enter(Entry::Init, &args).ending, Ending::Reply(encode(&Some(&value[..16_000]))));
    }
}

#[test]
fn every_ending_comes_out_as_itself() {
    let cell = &mut Rig::new(&PROBE);
    assert_eq!(run(cell, &[Op::Reply(vec![1])]), Ending::Reply(vec![1]));
    assert_eq!(run(cell, &[Op::Refuse(vec![2])]), Ending::Refuse(vec![2]));
    assert_eq!(run(cell, &[Op::CommitThenRefuse(vec![3])]), Ending::CommitThenRefuse(vec![3]));
    assert_eq!(run(cell, &[Op::Busy]), Ending::Failed(Failure::Busy));
    assert_eq!(run(cell, &[put(b"too much", b"")]), Ending::Failed(Failure::OverQuota("storage".into())));
    assert_eq!(run(cell, &[Op::Spin]), Ending::Failed(Failure::OutOfGas));
    assert_trapped(run(cell, &[Op::Trap]), "unreachable");
    assert_trapped(run(cell, &[Op::Recurse(1_000_000)]), "too deep");
    assert_trapped(run(cell, &[Op::Allocate(3 << 20)]), "memory allocation");
    assert_trapped(cell.call("add", b"odd").ending, "arguments");
}

#[test]
fn a_panic_gives_its_message_file_and_line() {
    let source = include_str!("../../../../../testing/cells/probe/src/lib.rs");
    let line = 1 + source.lines().position(|line| line.contains("panic!")).unwrap();
    let ending = run(&mut Rig::new(&PROBE), &[Op::Panic("14C is gone".into())]);
    assert_trapped(ending, &format!("probe/src/lib.rs:{line}: 14C is gone"));
}

#[test]
fn what_is_too_large_fails_the_handler() {
    let cell = &mut Rig::new(&PROBE);
    let call = Message::new(PEER, "add", vec![], 0);
    assert_trapped(run(cell, &[put(&[0; 257], b"")]), "a key may have 256 bytes");
    assert_trapped(run(cell, &[Op::Fill { values: 1, bytes: 65_537 }]), "a value");
    assert_trapped(run(cell, &[Op::Reply(vec![0; 16_385])]), "a reply");
    assert_trapped(run(cell, &[Op::Send(Message { then: vec![0; 1024], ..call.clone() })]), "context");
    assert_trapped(run(cell, &[Op::Forward(Message { args: vec![0; 16_385], ..call })]), "arguments");
    assert!(cell.world.store.is_empty() && cell.world.sent.is_empty());
}

#[test]
fn an_answer_reaches_its_handler_with_the_saved_context() {
    let mut cell = Rig::new(&PROBE);
    let Ending::Forward(call) = run(&mut cell, &[Op::Forward(Message::new(PEER, "add", vec![9], 41))]) else {
        panic!("it did not forward");
    };
    assert_eq!((call.to.to_string(), &call.method[..], &call.args[..]), ("4.2.77".into(), "add", &[9][..]));

    let then = call.then.unwrap();
    let quota = Failure::OverQuota(String::new());
    let answers = [
        (Answer::Replied(b"yes"), Event::Replied(b"yes".into())),
        (Answer::Refused(b"no"), Event::Refused(b"no".into())),
        (Answer::Failed(&Failure::UnknownCell), Event::Failed(tess_cell::Failure::UnknownCell)),
        (Answer::Failed(&quota), Event::Failed(tess_cell::Failure::OverQuota)),
    ];
    for (index, (answer, event)) in (0..).zip(answers) {
        cell.enter(Entry::Answer { handler: &then.handler, context: &then.context, answer }, &[]);
        let record: Record = decode(&cell.world.store[&RECORDS.key(&index)]).unwrap();
        assert_eq!((record.tag, record.event), (41, event));
    }
}

#[test]
fn an_answer_of_the_wrong_type_still_runs_its_handler() {
    let mut cell = Rig::new(&PROBE);
    run(&mut cell, &[Op::Random(5)]);
    let call = cell.world.sent.pop().unwrap();
    assert_eq!((call.to.to_string(), &call.method[..]), ("1.2.0".into(), "random"));

    let then = call.then.unwrap();
    let answer = Answer::Replied(b"not 32 bytes");
    cell.enter(Entry::Answer { handler: &then.handler, context: &then.context, answer }, &[]);

    let record: Record = decode(&cell.world.store[&RECORDS.key(&0)]).unwrap();
    assert_eq!(record.event, Event::Failed(tess_cell::Failure::Unreadable));
}

#[test]
fn a_send_fails_at_once_where_there_is_no_room() {
    let mut cell = Rig::new(&PROBE);
    let to_the_full = Message::new(tess_cell::CellId { subnet: FULL_SUBNET.0, ..PEER }, "add", vec![], 0);
    assert_eq!(run(&mut cell, &[Op::HasRoom(FULL_SUBNET.0)]), Ending::Reply(encode(&false)));
    assert_eq!(run(&mut cell, &[Op::Send(to_the_full)]), Ending::Failed(Failure::Busy));
    assert!(cell.world.sent.is_empty());
}

#[test]
fn a_timer_runs_with_what_was_set() {
    let mut cell = Rig::new(&PROBE);
    run(&mut cell, &[Op::SetTimer { at_us: 99, script: script(&[Op::Log("awake".into())]) }]);
    let timer = cell.world.timers.pop().unwrap();

    cell.enter(Entry::Timer(&timer.handler), &timer.args);

    assert_eq!((timer.at.0, &cell.world.log[..]), (99, &["awake".to_owned()][..]));
}

#[test]
fn a_call_cannot_reach_a_handler_of_another_kind() {
    let mut cell = Rig::new(&PROBE);
    for method in ["init", "upgrade", "wake", "timer:wake", "answered", "answer:answered", "", "memory"] {
        assert_eq!(cell.call(method, &[]).ending, Ending::Failed(Failure::UnknownMethod), "{method}");
    }
}

#[test]
fn burning_gas_burns_about_that_much() {
    let gas = Rig::new(&PROBE).call("run", &script(&[Op::Burn(5_000_000)])).gas;
    assert!((4_500_000..5_500_000).contains(&gas), "{gas}");
}

fn scanner() -> Rig {
    Rig::new(
        &tess_build::build_cell_once(concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/cells/scanner"))
            .unwrap(),
    )
}

#[test]
fn a_scan_may_pass_more_than_memory_holds() {
    for (rows, bytes) in [(2_500u32, 1_000), (100, 60_000)] {
        let mut cell = scanner();
        for row in 0..rows {
            let key = [&b"rows/"[..], &row.to_be_bytes()].concat();
            cell.world.store.insert(key, encode(&vec![row as u8; bytes]));
        }
        let sum: u32 = (0..rows).map(|row| row % 256).sum();
        assert_eq!(cell.call("scan", &[]).ending, Ending::Reply(encode(&sum)), "{rows} rows");
    }
}

#[test]
fn what_a_loop_frees_can_be_used_again_in_one_piece() {
    assert_eq!(scanner().call("churn", &encode(&5_000u32)).ending, Ending::Reply(vec![]));
}

//! Loading a block's rows before it runs.

use std::sync::Arc;

use probe::Op;
use tess_disk::{Deferred, MemoryDisk};
use tess_execution::{DryRun, DryRunner};
use tess_protocol::{CellId, Height, SignedCall, Time, Verdict};
use tess_state::{Progress, State, Version};

use crate::net::*;

fn row(number: u32) -> Vec<u8> {
    format!("row{number:04}").into()
}

/// Two cells of 2,000 rows each, none of which is in memory.
fn cold_cells() -> (Net, [CellId; 2]) {
    let mut net = Net::of(2);
    let cells = net.probes([0, 0]);
    for (cell, first) in
        cells.into_iter().flat_map(|cell| (0..2_000).step_by(20).map(move |first| (cell, first)))
    {
        net.send(ALICE, cell, &Vec::from_iter((first..first + 20).map(|it| Op::Put(row(it), vec![7; 400]))));
        net.settle();
    }
    let (host, disk) = (&mut net.subnets[0], Arc::new(MemoryDisk::new()));
    let mut saved = State::open(disk.clone(), usize::MAX).unwrap().0;
    host.state.scan(&[], &[0xff], |key, value| {
        saved.put(key, value);
        true
    });
    let version = saved.commit(host.summary.block.height.0).unwrap();
    let mut part = saved.checkpoint(&version, Vec::new()).unwrap();
    while let Progress::More(next) = saved.checkpointed(part.write().unwrap()).unwrap() {
        part = next;
    }
    host.state = State::open(disk, usize::MAX).unwrap().0;
    // The platform's own rows.
    cells.iter().for_each(|cell| _ = net.run(*cell, &[Op::Add(1)]));
    (net, cells)
}

/// Runs it to its end as a node would, and returns how many records it has read.
fn load(net: &Net, begin: impl FnOnce(Version, (Time, Height)) -> DryRun) -> u64 {
    let (host, reads, mut runner) = (&net.subnets[0], Arc::<Deferred>::default(), DryRunner::default());
    let height = host.summary.block.height;
    let mut run =
        begin(host.state.version(height.0).unwrap().deferring(reads.clone()), (net.now, height.next()));
    for _ in 0..12 {
        if runner.advance(&mut run) {
            return run.records_read();
        }
        Deferred::fetch([&*reads]);
    }
    reads.stop_deferring();
    assert!(runner.advance(&mut run));
    run.records_read()
}

fn dry_run(net: &Net, calls: &[SignedCall]) -> u64 {
    load(net, |version, clock| DryRun::of_calls(version, clock, calls.to_vec()))
}

/// The twin, which has everything in memory, checks that the block's result is the same.
fn records_waited_for(is_dry_run: bool) -> u64 {
    let (mut net, [near, far]) = cold_cells();
    let calls = Vec::from_iter((0..40).map(|it| {
        let ops = [
            Op::Get(row(50 * it)),
            Op::Put(row(50 * it + 10), vec![8; 400]),
            Op::Range { from: row(50 * it + 20), limit: 5 },
            Op::Send(ask(far, &[Op::Get(row(50 * it))], 0)),
        ];
        net.sign(BOB, near, it.into(), &ops)
    }));
    if is_dry_run {
        assert!(dry_run(&net, &calls) > 0);
    }

    let before = net.subnets[0].state.records_waited_for();
    let ids = Vec::from_iter(calls.iter().map(|call| net.submit(call)));
    net.settle();

    assert!(ids.iter().all(|id| matches!(net.verdict(*id), Verdict::Replied(_))));
    net.subnets[0].state.records_waited_for() - before
}

#[test]
fn a_block_hardly_waits_for_the_disk_after_a_dry_run_of_its_calls() {
    let [without, with] = [false, true].map(records_waited_for);
    assert!(without > 250 && with < without / 20, "{with} records, against {without}");
}

#[test]
fn a_dry_run_stops_at_its_gas_however_much_a_handler_would_read() {
    let (net, [cell, _]) = cold_cells();
    let scan = Vec::from_iter((0..400).map(|it| Op::Get(row(5 * it))));
    let mut calls = vec![net.sign(BOB, cell, 0, &[Op::Add(1)]); 7];
    calls.push(net.sign(BOB, cell, 0, &scan));

    let some = dry_run(&net, &calls);
    calls.insert(0, net.sign(BOB, cell, 0, &[Op::Spin]));

    assert!(some > 0);
    assert!(dry_run(&net, &calls) < some / 10, "the endless handler leaves no gas for the scan");
}

#[test]
fn a_dry_run_loads_the_rows_of_another_subnets_calls_and_answers() {
    let [unaided, aided] = [false, true].map(|is_dry_run| {
        let (mut net, [called, answered]) = cold_cells();
        let far = net.probe(1, SHOP, 3);
        for get in (0..40).map(|it| [Op::Get(row(50 * it))]) {
            net.send(BOB, far, &[Op::Send(ask(called, &get, 0))]);
            net.send(BOB, answered, &[Op::Forward(ask(far, &[], 0).then(&get))]);
        }
        net.round();
        let (block, host) = (net.make_block(0), &net.subnets[0]);
        let messages = tess_routing::messages_in(&block.batches[0].parcels()[0], called.subnet);
        assert_eq!(messages.len(), 80);
        if is_dry_run {
            load(&net, |version, clock| DryRun::of_messages(version, clock, messages));
        }

        let before = host.state.records_waited_for();
        net.execute(0, block);
        net.subnets[0].state.records_waited_for() - before
    });

    assert!(unaided > 160 && aided < unaided / 10, "{aided} of {unaided}");
}

#[test]
fn a_dry_run_follows_a_call_to_the_handler_of_its_answer() {
    let (mut net, [near, far]) = cold_cells();
    let forward = |it: u32| [Op::Forward(ask(far, &[], 0).then(&[Op::Get(row(50 * it))]))];
    let calls = Vec::from_iter((0..40).map(|it| net.sign(BOB, near, it.into(), &forward(it))));

    assert!(dry_run(&net, &calls) >= 40);

    let before = net.subnets[0].state.records_waited_for();
    calls.iter().for_each(|call| _ = net.submit(call));
    net.settle();
    assert!(net.subnets[0].state.records_waited_for() - before < 10);
}

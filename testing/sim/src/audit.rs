//! Compares what clients were told with what the cells have recorded, once all is quiet.

use std::collections::BTreeMap;
use std::time::Duration;

use probe::{Event, Record};
use tess_client::Receipt;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Caller, CellId, Failure, SubnetId, Verdict, decode, encode};

use crate::Sim;
use crate::workload::{Call, Errand, Read, Workload};

/// Sender, receiver, and the tags of the messages or answers between them, in order.
type Traffic = BTreeMap<(CellId, CellId), Vec<u64>>;

pub(crate) fn audit(sim: &mut Sim, workload: &Workload) {
    // Long enough for the dispatcher to insist on every height that it has seen so far.
    sim.run_for(Duration::from_millis(500));
    let records: BTreeMap<_, _> = workload.cells.iter().map(|cell| (*cell, records(sim, *cell))).collect();
    let calls: BTreeMap<_, _> =
        workload.calls.iter().map(|call| (call.tag, (call, outcome(sim, call)))).collect();

    check_calls(&calls, &records);
    check_messages(&calls, &records);
    workload.reads.iter().for_each(|read| check_read(sim, read, &records[&read.cell]));
    check_streams_are_empty(sim);
}

fn entries(sim: &mut Sim, subnet: SubnetId, prefix: Vec<u8>) -> Vec<Vec<u8>> {
    let (client, mut rest, mut values) = (sim.new_client(), Some(KeyRange::under(prefix)), Vec::new());
    while let Some(range) = rest {
        let ticket = sim.begin_read(&client, subnet, vec![range]);
        let page = sim.wait(&ticket).pages.remove(0);
        values.extend(page.entries.iter().map(|(_, value)| value.to_vec()));
        rest = page.rest;
    }
    values
}

fn records(sim: &mut Sim, cell: CellId) -> Vec<Record> {
    let values = entries(sim, cell.subnet, keys::cell_data(cell, b"records"));
    let mut records: Vec<Record> = values.iter().map(|value| decode(value).expect("a record")).collect();
    records.sort_by_key(|record| record.seq);
    records
}

fn sender(record: &Record) -> Caller {
    decode(&encode(&record.from)).expect("cells and the platform encode a caller alike")
}

/// However often a call was sent, it has one outcome, under a header that honest nodes agree with.
fn outcome(sim: &mut Sim, call: &Call) -> Receipt {
    let mut receipts = call.tickets.iter().map(|ticket| match ticket.answer() {
        Some(Ok(receipt)) => {
            sim.observer.executed(receipt.certificate.header);
            receipt
        }
        other => panic!("outcomes: {:?} ended in {other:?}", call.signed),
    });
    let first = receipts.next().expect("every call is sent");
    for again in receipts {
        let essence =
            |receipt: &Receipt| (receipt.height, receipt.time, receipt.seq, receipt.verdict.clone());
        assert_eq!(essence(first), essence(again), "outcomes: {:?} has two", call.signed);
    }
    first.clone()
}

/// Each cell ran exactly the calls that were saved, and each client's in the order of their nonces.
fn check_calls(calls: &BTreeMap<u64, (&Call, Receipt)>, records: &BTreeMap<CellId, Vec<Record>>) {
    let (mut saved, mut ran) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for (call, receipt) in calls.values() {
        match (&receipt.verdict, call.errand) {
            (Verdict::Failed(Failure::Trapped(_)), Errand::Trap) => {}
            (Verdict::Failed(Failure::Busy), Errand::Forward(_) | Errand::Random) => {}
            (Verdict::Replied(_), errand) if errand != Errand::Trap => {
                saved.entry((call.signed.cell(), call.client.public())).or_default().push(call.tag);
                let is_last_step = |record: &&Record| record.seq == receipt.seq;
                let step = records[&call.signed.cell()].iter().find(is_last_step);
                let step = step.map(|record| (record.tag, record.time_us));
                assert_eq!(
                    step,
                    Some((call.tag, receipt.time.0)),
                    "saved: {:?} is not as certified",
                    call.signed
                );
            }
            (verdict, _) => panic!("outcomes: {:?} ended in {verdict:?}", call.signed),
        }
    }
    for (cell, records) in records {
        for record in records.iter().filter(|record| record.event == Event::Noted) {
            if let Caller::Client(client) = sender(record) {
                ran.entry((*cell, client)).or_default().push(record.tag);
            }
        }
    }
    assert_eq!(ran, saved, "nonces: the calls that ran are not those that were saved, in order");
}

/// Between each pair of cells, every message and every answer ran once, in the order of sending.
fn check_messages(calls: &BTreeMap<u64, (&Call, Receipt)>, records: &BTreeMap<CellId, Vec<Record>>) {
    let [mut sent, mut arrived, mut owed, mut answered] = <[Traffic; 4]>::default();
    let (mut draws_asked, mut draws) = (Vec::new(), Vec::new());
    for (&cell, records) in records {
        for record in records {
            let (call, receipt) = calls.range(..=record.tag).next_back().expect("a known tag").1;
            let (to, copies) = match (call.errand, &receipt.verdict) {
                (Errand::Forward(to), _) => (to, 1),
                (Errand::Flood { to, .. }, Verdict::Replied(copies)) => {
                    (to, decode::<u32>(copies).expect("a count"))
                }
                (Errand::Random, _) if record.event == Event::Noted => {
                    draws_asked.push(record.tag);
                    continue;
                }
                (Errand::Random, _) => {
                    draws.push(record.tag);
                    continue;
                }
                _ => continue,
            };
            match (&record.event, sender(record)) {
                (Event::Noted, Caller::Client(_)) => {
                    for copy in 0..copies {
                        sent.entry((cell, to)).or_default().push(record.tag);
                        owed.entry((to, cell)).or_default().push(record.tag + u64::from(copy));
                    }
                }
                (Event::Noted, Caller::Cell(from)) => {
                    arrived.entry((from, cell)).or_default().push(record.tag)
                }
                (Event::Replied(_), _) => answered.entry((to, cell)).or_default().push(record.tag),
                (event, _) => panic!("messages: cell {cell} was answered {event:?}"),
            }
        }
    }
    assert_eq!(arrived, sent, "messages: those that ran are not those that were sent, in order");
    assert_eq!(answered, owed, "messages: the answers that ran are not those that were owed, in order");
    draws.sort_unstable();
    draws_asked.sort_unstable();
    assert_eq!(draws, draws_asked, "messages: each draw is answered once");
}

/// Block time rises strictly, so the records' times tell how many there were at any height.
fn check_read(sim: &mut Sim, read: &Read, records: &[Record]) {
    let Some(Ok(reading)) = read.ticket.answer() else {
        panic!("reads: one of {} ended in {:?}", read.cell, read.ticket.answer());
    };
    let header = reading.certificate.header;
    sim.observer.executed(header);
    assert!(header.height >= read.seen, "reads: one is at {} after {} was seen", header.height, read.seen);
    let count =
        reading.pages[0].entries.first().map_or(0, |(_, value)| decode::<u64>(value).expect("a count"));
    let expected = records.iter().filter(|record| record.time_us <= header.time.0).count();
    assert_eq!(count, expected as u64, "reads: cell {} at height {}", read.cell, header.height);
}

/// Acknowledged slices are freed, which leaves each stream its head alone.
fn check_streams_are_empty(sim: &mut Sim) {
    for here in (0..sim.setup.subnets).map(SubnetId) {
        for there in (0..sim.setup.subnets).map(SubnetId).filter(|there| *there != here) {
            let rows = entries(sim, here, keys::stream(there)).len();
            assert!(rows <= 1, "bounds: the stream from {here} to {there} still has {rows} rows");
        }
    }
}

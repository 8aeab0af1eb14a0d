//! A long job ends, whatever its rows cost and whichever of its steps fail.

use std::time::Duration;

use tess_cell::{CellId, Map, Value};
use tess_kit::Net;

use crate::releases::*;

/// Each row says how many hashes it costs. One of `u32::MAX` fails its step.
const JOB: &str = r#"
    use tess_cell::Pace;
    #[stored] const ROWS: Map<u32, u32> = Map::new("rows");
    #[stored] const DONE_TO: Value<u32> = Value::new("done_to");
    #[call] fn set(from: u32, to: u32, cost: u32) { (from..to).for_each(|key| ROWS.insert(&key, &cost)) }
    #[call] fn begin() { DONE_TO.set(&0); pace::at(cell::time_us(), &Pace::up_to(400)) }
    #[timer] fn pace(last: Pace) { last.go_on(DONE_TO.get(), step::at, pace::at) }
    #[timer] fn step(rows: u32) {
        let Some(from) = DONE_TO.get() else { return };
        let mut left = ROWS.range(from..);
        for (key, cost) in left.by_ref().take(rows as usize) {
            assert!(cost != u32::MAX);
            (0..cost).for_each(|_| _ = core::hint::black_box(tess_cell::crypto::sha256(&[0; 1024])));
            ROWS.remove(&key);
        }
        match left.next() { Some((key, _)) => DONE_TO.set(&key), None => DONE_TO.clear() }
    }"#;
const ROWS: Map<u32, u32> = Map::new("rows");
const DONE_TO: Value<u32> = Value::new("done_to");

fn begun(rows: &[(u32, u32, u32)]) -> (Net, CellId) {
    let (mut net, cell) = start(&release(JOB));
    rows.iter().for_each(|rows| call(&mut net, cell, "set", *rows));
    call(&mut net, cell, "begin", ());
    net.advance(Duration::from_secs(10));
    (net, cell)
}

#[test]
fn a_job_gets_past_rows_that_cost_far_more_than_the_others() {
    let (mut net, cell) = begun(&[(0, 500, 0), (500, 600, 500), (600, 1_100, 0)]);

    assert!(net.logs(cell).iter().any(|line| line.contains("out of gas")));
    assert_eq!((net.entries(cell, &ROWS), net.get(cell, &DONE_TO)), (vec![], None));
}

#[test]
fn a_job_waits_at_a_row_that_fails_and_goes_on_once_that_is_mended() {
    let (mut net, cell) = begun(&[(0, 500, 0), (450, 451, u32::MAX)]);
    assert_eq!(net.get(cell, &DONE_TO), Some(450));

    call(&mut net, cell, "set", (450u32, 451u32, 0u32));
    net.advance(Duration::from_secs(61));

    assert_eq!((net.entries(cell, &ROWS), net.get(cell, &DONE_TO)), (vec![], None));
}

//! Rule `calls.paused`.

use std::time::Duration;

use tess_cell::{Call, CellId, Value};
use tess_kit::{Failure, Net, No, Quotas, User};
use tess_protocol::api::Rejection;
use tess_protocol::pause::{PAUSE_SECONDS_MAX, PAUSES_MAX};

use crate::releases::*;

const COUNT: Value<u64> = Value::new("count");

fn two_cells() -> (Net, [CellId; 2]) {
    let module = release(
        r#"#[stored] const COUNT: Value<u64> = Value::new("count");
        #[call] fn add() { COUNT.set(&(COUNT.get().unwrap_or(0) + 1)) }
        #[call] fn relay(to: CellId) -> Step<()> { add::call(to).forward(relayed::with()) }
        #[answer] fn relayed(_answer: Answer<()>) { add() }
        #[call] fn later() { ring::at(cell::time_us() + 1_000_000) }
        #[timer] fn ring() { add() }"#,
    );
    let (mut net, cell) = start(&module);
    let far = CellId { subnet: 1, ..cell };
    net.create_at(far, &module, &()).unwrap();
    (net, [cell, far])
}

fn is_paused(net: &mut Net, cell: CellId) -> bool {
    try_call::<()>(net, cell, "add", ()) == Err(No::TurnedAway(Rejection::Paused))
}

#[test]
fn a_pause_stops_only_clients_calls_takes_no_nonce_and_ends_by_itself() {
    let (mut net, [cell, far]) = two_cells();
    call(&mut net, cell, "later", ());
    net.cut_off(1);
    let under_way = net.send(&User::named("bob"), Call::<()>::new(cell, "relay", &far));
    net.step();
    net.pause(cell, 60).unwrap();
    net.heal(1);

    assert!(is_paused(&mut net, cell));
    assert_eq!(net.wait(under_way), Ok(()));
    call(&mut net, far, "relay", cell);
    net.advance(Duration::from_secs(58));
    assert!(is_paused(&mut net, cell));
    assert_eq!(net.get(cell, &COUNT), Some(3), "an answer, another cell's call and a timer");

    net.advance(Duration::from_secs(3));
    assert!(!is_paused(&mut net, cell));
    assert_eq!(net.get(cell, &COUNT), Some(4));
}

#[test]
fn a_full_tenant_can_pause_and_end_that_but_not_without_limit() {
    let (mut net, [cell, _]) = two_cells();
    let module = release("");
    let others = Vec::from_iter((0..PAUSES_MAX).map(|_| net.create(&module, &())));
    call(&mut net, cell, "add", ());
    net.set_quotas(1, Quotas { storage_bytes: 0, ..Quotas::default() });
    assert!(matches!(net.pause(cell, PAUSE_SECONDS_MAX + 1), Err(No::Failed(Failure::Invalid(_)))));
    assert!(matches!(net.pause(CellId { number: 0, ..cell }, 1), Err(No::Failed(Failure::Invalid(_)))));
    assert_eq!(net.pause(CellId { number: 999, ..cell }, 1), Err(No::Failed(Failure::UnknownCell)));

    others.iter().for_each(|other| net.pause(*other, 10).unwrap());
    assert!(matches!(net.pause(cell, 10), Err(No::Failed(Failure::OverQuota(_)))));
    assert!(!is_paused(&mut net, cell));
    net.advance(Duration::from_secs(11));
    net.pause(cell, 10).unwrap();
    assert!(is_paused(&mut net, cell));
    net.pause(cell, 0).unwrap();
    assert!(!is_paused(&mut net, cell));
}

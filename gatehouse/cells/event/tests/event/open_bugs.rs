//! Each test states what should hold, and is expected to fail while its bug is open.

use std::time::Duration;

use gatehouse_event::gates::admit;
use gatehouse_event::refunds::cancel;
use tess_kit::{Quotas, User};

use crate::festival::{FIELD, Festival, code, with_a_ticket};

#[test]
#[should_panic(expected = "bug 890")]
fn a_full_store_stops_neither_the_gates_nor_a_cancellation() {
    let (Festival { mut net, cell, .. }, gate) = with_a_ticket();
    let storage_bytes = net.usage(cell.subnet, cell.tenant).levels.storage_bytes;
    net.set_quotas(cell.tenant, Quotas { storage_bytes, ..Quotas::default() });

    let admitted = net.send(&gate, admit::call(cell, &code(0, 0)));
    net.advance(Duration::from_secs(10));
    let (admitted, cancelled) = (net.outcome(&admitted), net.call(&User::owner(), cancel::call(cell)));

    assert_eq!((admitted, cancelled), (Some(Ok((FIELD, None))), Ok(())), "bug 890");
}

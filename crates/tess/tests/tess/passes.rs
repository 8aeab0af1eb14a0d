//! A tenant that requires passes, from the command line to the nodes and back.

use std::fs;

use crate::desk::Desk;
use crate::net::{REGISTRY, room};

#[tokio::test]
async fn only_holders_and_a_few_guests_can_call_a_tenant_that_requires_passes() {
    let (desk, _room) = (Desk::new(), room().await);
    fs::write(desk.path("seats.wasm"), &*REGISTRY).unwrap();
    let _up = desk.start("up --nodes 4");
    desk.json("deploy seats.wasm");
    let text = |line: &str, field: &str| desk.json(line)[field].as_str().unwrap().to_owned();
    let (issuer, bob) = (text("whoami --key issuer.key", "key"), text("whoami --key bob.key", "key"));
    let pass = text(&format!("passes issue {bob} --key issuer.key"), "pass");
    let own_work = text(&format!("passes issue {bob} --key bob.key"), "pass");

    desk.expect(&format!("passes require --issuer {issuer}"), 0, "requires passes signed by");
    desk.expect("call seats claim 1A --key ann.key", 4, "requires a pass");
    desk.expect(&format!("call seats claim 1B --key eve.key --pass {pass}"), 4, "get a new one");
    desk.expect(&format!("call seats claim 1C --key bob.key --pass {own_work}"), 4, "get a new one");
    desk.expect(&format!("call seats claim 1C --key bob.key --pass {pass}"), 0, "done");

    // Guests now have a rate, but no room for their nonces. A holder needs none of that room.
    desk.json(&format!("passes require --issuer {issuer} --guest-calls-per-s 100 --guest-nonce-kib 0"));
    desk.expect("call seats claim 2A --key cat.key", 4, "requires a pass");
    let dan = text("whoami --key dan.key", "key");
    let pass = text(&format!("passes issue {dan} --key issuer.key"), "pass");
    desk.expect(&format!("call seats claim 2B --key dan.key --pass {pass}"), 0, "done");
    desk.json(&format!("passes require --issuer {issuer} --guest-calls-per-s 100"));
    desk.expect("call seats claim 2C --key fay.key", 0, "done");

    desk.expect("passes waive --key bob.key", 4, "only the tenant's owner");
    desk.expect("passes waive", 0, "requires no passes");
    desk.expect("call seats claim 3A --key gus.key", 0, "done");
}

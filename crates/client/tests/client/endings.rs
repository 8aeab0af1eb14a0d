//! Rule `end.one-way`: a call that never reaches its subnet ends as unknown, and does not block the next.

use std::sync::Arc;

use tess_client::{Client, ConnectionPool, Error, Options};
use tess_protocol::{CellId, Network, Nonce, SubnetId};
use tokio::runtime::Builder;

use crate::model::{CELL, Chain, ms, user};

const ADDED: CellId = CellId { subnet: SubnetId(9), ..CELL };

/// Its replicas are one socket, which never answers.
fn silent_network() -> (Arc<Network>, std::net::TcpListener) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut network = (**Chain::new().verifier.network()).clone();
    for member in network.subnets.iter_mut().flat_map(|subnet| &mut subnet.members) {
        member.addresses.api = listener.local_addr().unwrap().to_string();
    }
    (network.into(), listener)
}

/// Only such a call is sent ahead of the next.
fn is_given_up(client: &Client) -> bool {
    format!("{client:?}").contains("standing: GivenUp")
}

/// Bug 826.
#[tokio::test]
async fn a_call_whose_subnet_is_not_found_is_unsigned_or_else_unknown_and_given_up() {
    let (network, _listener) = silent_network();
    let pool =
        ConnectionPool::new(network.clone(), Options { timeout: ms(50), ..Options::default() }).unwrap();
    for is_resent in [false, true] {
        let alice = user(1);
        let unsigned = pool.call(&alice, ADDED, "pay", &[]).await;
        assert!(matches!(unsigned, Err(Error::ReadTimedOut { .. })), "{unsigned:?}");
        assert_eq!(alice.next_nonce(ADDED), Some(Nonce(0)));

        let call = alice.sign(network.id, ADDED, "pay", &[]).unwrap();
        let ending = if is_resent { pool.resend(&alice, call) } else { pool.send(&alice, call) }.await;

        assert!(matches!(ending, Err(Error::Unknown { .. })), "{ending:?}");
        assert!(is_given_up(&alice));
    }
}

#[test]
fn a_call_is_given_up_when_its_pools_runtime_ends() {
    let ((network, _listener), alice) = (silent_network(), user(1));
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let pool = runtime.block_on(async { ConnectionPool::new(network.clone(), Options::default()).unwrap() });
    let _answer = pool.send(&alice, alice.sign(network.id, CELL, "pay", &[]).unwrap());
    assert!(!is_given_up(&alice));

    drop((runtime, pool));

    assert!(is_given_up(&alice));
}

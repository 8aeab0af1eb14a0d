//! Each gets a clear error, changes nothing, and stops no node.

use std::net::TcpListener;
use std::process::Command;

use futures_util::{SinkExt, StreamExt};
use tess_client::{Client, Error, Trouble};
use tess_protocol::api::Rejection;
use tess_protocol::limits::FRAME_BYTES_MAX;
use tess_protocol::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;

use crate::net::*;

#[tokio::test]
async fn bad_calls_are_turned_away_and_use_up_no_nonce() {
    let (net, alice) = (Net::of_13().await, user(1));
    let good =
        Call { network: net.id(), cell: net.counter, nonce: Nonce(0), method: "add", args: &encode(&9u64) };
    let rejection = async |call| match net.pool.send(&alice, call).await {
        Err(Error::Rejected(rejection)) => rejection,
        other => panic!("{other:?}"),
    };
    // A call that is well formed might yet run, once the subnet's state has changed.
    let not_accepted = async |call| match net.pool.send(&alice, call).await {
        Err(Error::Unknown { trouble: Trouble::NotAccepted(rejection), .. }) => rejection,
        other => panic!("{other:?}"),
    };

    let mut forged = good.sign(&key(1)).unwrap().bytes().to_vec();
    forged[..64].copy_from_slice(&good.sign(&key(2)).unwrap().signature().0);
    assert_eq!(rejection(SignedCall::parse(forged.into()).unwrap()).await, Rejection::BadSignature);

    let foreign = Call { network: NetworkId([7; 8]), ..good };
    assert_eq!(rejection(foreign.sign(&key(1)).unwrap()).await, Rejection::WrongNetwork);

    let nowhere = net.manager.cell(404);
    let astray = Call { cell: nowhere, ..good };
    assert_eq!(not_accepted(astray.sign(&key(1)).unwrap()).await, Rejection::UnknownCell(nowhere));
    let proven = net.pool.call(&Client::new(key(1)), nowhere, "add", &[]).await;
    assert!(matches!(proven, Err(Error::UnknownCell { .. })), "{proven:?}");

    let usurping = Call { cell: net.manager.cell(0), method: manager::DEPLOY, args: &PROBE, ..good };
    assert_eq!(not_accepted(usurping.sign(&key(1)).unwrap()).await, Rejection::NotOwner);

    let first = net.add(&alice, 1).await;
    assert_eq!((sum(&first), first.seq), (1, 1));
    net.expect_unharmed(1).await;
}

#[tokio::test]
async fn an_unknown_method_and_an_invalid_module_get_certified_errors() {
    let net = Net::of_13().await;

    let receipt = net.pool.call(&user(1), net.counter, "subtract", &[]).await.unwrap();
    assert_eq!(receipt.verdict, Verdict::Failed(Failure::UnknownMethod));

    for module in [&b"not WebAssembly"[..], &PROBE[..PROBE.len() / 2]] {
        let denied = net.manager.deploy(module).await.unwrap_err();
        assert!(matches!(denied, Error::ManagerDenied(Verdict::Failed(Failure::Invalid(_)))), "{denied:?}");
        assert_eq!(net.manager.module(&tess_crypto::Hash::of(module)).await, Ok(None));
    }
    net.expect_unharmed(0).await;
}

#[tokio::test]
async fn an_oversized_or_malformed_frame_closes_its_socket_with_the_reason() {
    let net = Net::of_13().await;
    let mut half_good = encode(&vec![api::Request::Call(net.sign_add(&user(1), 1))]);
    half_good[0] = 2;
    let frames = [
        (Message::binary(vec![0; FRAME_BYTES_MAX + 1]), "at most"),
        (Message::binary(u32::MAX.to_le_bytes().to_vec()), "malformed"),
        (Message::binary(half_good), "malformed"),
        (Message::text("hello"), "binary"),
    ];

    for (index, (frame, reason)) in ALL.zip(frames.iter().cycle()) {
        let url = format!("ws://{}/v1/socket", net.addresses(index).api);
        let (mut socket, _) = tokio_tungstenite::connect_async(url).await.unwrap();
        socket.send(frame.clone()).await.unwrap();
        let farewell = timeout(TIMEOUT, socket.next()).await.unwrap();
        let Some(Ok(Message::Close(Some(farewell)))) = farewell else { panic!("{farewell:?}") };
        assert!(farewell.reason.contains(reason), "{farewell}");
    }
    net.expect_unharmed(0).await;
}

#[tokio::test]
async fn strangers_on_the_peer_port_are_shown_out() {
    let net = Net::of_13().await;

    for index in ALL {
        let mut stranger = TcpStream::connect(&net.addresses(index).peer).await.unwrap();
        stranger.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        let _closed_or_reset = timeout(TIMEOUT, stranger.read_to_end(&mut Vec::new())).await.unwrap();
    }

    // A real node that speaks the real protocol to these addresses, with keys of its own making.
    let dir = tempfile::TempDir::new().unwrap();
    let options = tess_cluster::Options { nodes: 13, ..tess_cluster::Options::new(TESS) };
    let folder = tess_cluster::Folder::create(&dir, &options).unwrap();
    let (mut network, impostor) = (Network::clone(folder.network()), 6);
    for index in ALL.filter(|index| *index != impostor) {
        network.subnets[0].members[usize::from(index)] =
            net.pool.network().member(node(index)).unwrap().clone();
    }
    std::fs::write(folder.network_file(), serde_json::to_vec(&network).unwrap()).unwrap();
    let only_host =
        folder.network().member(node(impostor)).unwrap().addresses.peer.split(':').next().map(Into::into);
    let _impostor =
        tess_cluster::Cluster::open(&dir, tess_cluster::Options { only_host, ..options }).unwrap();
    let has_been_refused =
        || std::fs::read_to_string(folder.log(node(impostor))).is_ok_and(|log| log.contains("WARN"));
    eventually("the impostor to be refused", async || has_been_refused().then_some(())).await;

    net.expect_unharmed(0).await;
}

#[tokio::test]
async fn a_node_whose_port_is_in_use_says_so_and_starts_once_it_is_free() {
    let net = Net::of_13().await;
    net.kill(4..5);
    let squatter = TcpListener::bind(&net.addresses(4).api).unwrap();

    let config = net.cluster.folder().config_file(node(4));
    let output = Command::new(TESS).arg("node").arg("--config").arg(config).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && said.contains(&format!("{} is in use", net.addresses(4).api)),
        "{said}"
    );

    drop(squatter);
    net.start(4..5);
    net.expect_unharmed(0).await;
}

/// Bug 245.
#[test]
fn a_key_of_zeros_is_refused_before_any_network_is_opened() {
    for line in ["admit 2 --name frozen --owner", "passes require --issuer", "passes issue"] {
        let mut tess = Command::new(env!("CARGO_BIN_EXE_tess"));
        let nowhere = ["--dir", "/nonexistent"];
        let output = tess.args(line.split(' ')).arg("0".repeat(64)).args(nowhere).output().unwrap();

        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("small order"), "{said}");
    }
}

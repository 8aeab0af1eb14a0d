//! Rule `peers.budget`, beneath TLS: what a peer can make a link do without sending any data.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::{ClientConnection, DigitallySignedStruct, Error, SignatureScheme, StreamOwned};
use tess_protocol::{NodeId, PROTOCOL_VERSION, encode};
use tess_replica::LinkWork;

use crate::rig::{Net, connect, eventually, id, note};

#[derive(Debug)]
struct Anyone;

impl ServerCertVerifier for Anyone {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        unreachable!()
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

fn greet(net: &Net, from: NodeId, to: NodeId) -> TcpStream {
    let mut socket = connect(&net.addresses(to).peer);
    socket.set_nodelay(true).unwrap();
    socket.write_all(&encode(&(b"tess", PROTOCOL_VERSION, net.network.id, from))).unwrap();
    socket.read_exact(&mut [0; 17]).unwrap();
    socket
}

type Link = StreamOwned<ClientConnection, TcpStream>;

/// Dials with the true link key of `from`.
fn dial(net: &Net, from: NodeId, to: NodeId, names_network: bool) -> Link {
    let link = &net.identities.iter().find(|identity| identity.node == from).unwrap().link;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let secret = [&b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20"[..], &link.seed()];
    let secret = provider.key_provider.load_private_key(PrivatePkcs8KeyDer::from(secret.concat()).into());
    let public = [&b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00"[..], &link.public().0].concat();
    let key = Arc::new(rustls::sign::CertifiedKey::new(vec![public.into()], secret.unwrap()));
    let groups = vec![rustls::crypto::aws_lc_rs::kx_group::X25519];
    let provider = rustls::crypto::CryptoProvider { kx_groups: groups, ..(*provider).clone() };
    let mut config = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Anyone))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key)));
    config.alpn_protocols.extend(names_network.then(|| encode(&(b"tess", PROTOCOL_VERSION, net.network.id))));
    let tls = ClientConnection::new(config.into(), "node".try_into().unwrap()).unwrap();
    StreamOwned::new(tls, greet(net, from, to))
}

/// Sends one note, in a record of its own.
fn send_note(link: &mut Link, number: u64) -> std::io::Result<()> {
    let message = encode(&note(number));
    link.write_all(&[encode(&((1 << 14) + message.len() as u16)), message].concat())?;
    link.flush()
}

#[test]
fn a_peer_that_dials_may_update_its_key_now_and_then_but_not_all_the_time() {
    let net = Net::new();
    let (node, liar) = (net.start(id(0, 0)), id(1, 0));
    let mut link = dial(&net, liar, node.id, true);

    for number in 0..10_000 {
        send_note(&mut link, number).unwrap();
        if number % 100 == 0 {
            link.conn.refresh_traffic_keys().unwrap();
        }
    }
    (0..10_000).for_each(|number| assert_eq!(node.next_note(), (liar, number)));

    // The library itself allows 32 updates between two records of data.
    for number in 0..100 {
        (0..30).for_each(|_| _ = link.conn.refresh_traffic_keys());
        _ = send_note(&mut link, number);
    }
    eventually(|| node.metric("tess_peer_connections") == 0);
    assert!(node.metric("tess_peer_received_messages_total") < 10_010);
}

#[test]
fn a_handshake_that_comes_a_byte_at_a_time_is_given_up() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let mut socket = greet(&net, id(0, 1), node.id);
    socket.write_all(&[22, 3, 1, 0x40, 0]).unwrap();

    let is_cut_off = (0..2000).any(|_| {
        thread::sleep(Duration::from_millis(2));
        socket.write_all(&[0]).is_err()
    });

    assert!(is_cut_off);
}

#[test]
fn a_peer_pays_for_a_handshake_that_it_breaks_off_when_it_is_dialled() {
    let net = Net::new();
    let liar = TcpListener::bind(&net.addresses(id(0, 1)).peer).unwrap();
    let node = net.start(id(0, 0));

    drop(liar.accept().unwrap());

    assert_eq!(node.next_link_work(), (id(0, 1), LinkWork::Handshake));
}

/// Versions before 6 name none, and their hellos can be rewritten to claim any version.
#[test]
fn a_peer_that_names_no_network_within_tls_is_refused() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let mut link = dial(&net, id(1, 0), node.id, false);

    _ = send_note(&mut link, 14);

    eventually(|| {
        assert!(!node.has_received_note(14));
        node.metric("tess_peer_refused_connections_total") == 1
    });
}

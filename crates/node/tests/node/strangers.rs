//! What someone without a key can do at each of a node's ports.

use std::fs;
use std::io::Write;
use std::net::TcpStream;

use tess_crypto::{Hash, SecretKey};
use tess_node::raise_open_files;
use tess_protocol::api::{Rejection, Request, Response};
use tess_protocol::limits::ARGS_BYTES_MAX;
use tess_protocol::{Call, CallId, CellId, Nonce, SubnetId, TenantId, decode, encode};
use tokio_tungstenite::tungstenite::Message;

use crate::clients::{is_served, receive};
use crate::rig::{Net, Node, connect, eventually, http, http_over, id};

/// A WebSocket frame from a client, masked with zeros.
fn frame(first_byte: u8, payload: &[u8]) -> Vec<u8> {
    let length = match payload.len() {
        short @ ..126 => vec![0x80 | short as u8],
        long => [&[0xfe][..], &u16::try_from(long).unwrap().to_be_bytes()].concat(),
    };
    [&[first_byte][..], &length, &[0; 4], payload].concat()
}

const PING: u8 = 0x89;

/// The most memory that this process, and so the node in it, has had. Each test has a process of its own.
fn peak_mib() -> usize {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() / 1024
}

fn small_node(net: &Net, clients_max: usize) -> Node {
    let mut config = net.config(id(0, 0));
    config.listen.clients_max = clients_max.try_into().unwrap();
    Node::start(config).unwrap()
}

#[test]
fn pings_whose_pongs_are_never_read_take_no_memory() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let (mut deaf, mebibyte) = (node.socket(), frame(PING, &[0; 125]).repeat(8004));
    let before = peak_mib();

    (0..128).for_each(|_| deaf.get_mut().write_all(&mebibyte).unwrap());

    assert!(peak_mib() < before + 32, "from {before} to {} MiB", peak_mib());
    assert!(is_served(&mut node.socket()));
}

#[test]
fn a_ping_is_answered() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let mut socket = node.socket();

    socket.send(Message::Ping("there?".into())).unwrap();

    assert_eq!(socket.read().unwrap(), Message::Pong("there?".into()));
}

#[test]
fn pings_between_fragments_do_not_hide_an_unfinished_message() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let part = [0; 16_000];
    let unfinished =
        [frame(0x02, &part), [frame(PING, b""), frame(0x00, &part)].concat().repeat(259)].concat();
    let mut regular = node.socket();
    assert!(is_served(&mut regular));

    let mut hoarders: Vec<_> = (0..100).map(|_| node.socket()).collect();
    hoarders.iter_mut().for_each(|hoarder| _ = hoarder.get_mut().write_all(&unfinished));

    eventually(|| node.metric("tess_client_evicted_connections_total") >= 35);
    assert!(is_served(&mut regular));
}

#[test]
fn unfinished_http_bodies_cannot_fill_the_nodes_memory() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let unfinished =
        [&b"POST /v1/call HTTP/1.1\r\ncontent-length: 1048576\r\n\r\n"[..], &[0; 1_000_000]].concat();

    let mut hoarders: Vec<_> = (0..300).map(|_| connect(&node.api)).collect();
    hoarders.iter_mut().for_each(|hoarder| _ = hoarder.write_all(&unfinished));

    eventually(|| node.metric("tess_client_evicted_connections_total") >= 30);
    assert!(node.metric("tess_client_memory_bytes") <= 256 << 20);
}

#[test]
fn connections_that_hold_every_place_cannot_lock_out_a_slow_newcomer() {
    let net = Net::new();
    let node = small_node(&net, 64);
    let mut squatters: Vec<_> = (0..64).map(|_| node.socket()).collect();
    squatters.iter_mut().for_each(|squatter| assert!(is_served(squatter)));
    let mut arrivals: Vec<TcpStream> = Vec::new();

    for _ in 0..20 {
        let newcomer = connect(&node.api);
        arrivals.extend((0..6).map(|_| connect(&node.api)));
        // Connections are accepted in order, so all of those have been once this one is answered.
        http(&node.api, "OPTIONS /", b"");
        assert!(http_over(newcomer, "GET /v1/status", b"").0.contains("200"));
    }
}

#[test]
fn a_named_gateway_keeps_its_connections_whatever_others_open() {
    let net = Net::new();
    let mut config = net.config(id(0, 0));
    config.listen.clients_max = 4.try_into().unwrap();
    config.listen.gateways = vec![[127, 0, 0, 9].into()];
    let node = Node::start(config).unwrap();
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket.bind(&std::net::SocketAddr::from(([127, 0, 0, 9], 0)).into()).unwrap();
    socket.connect(&node.api.parse::<std::net::SocketAddr>().unwrap().into()).unwrap();

    let _strangers: Vec<_> = (0..20).map(|_| node.socket()).map(|mut it| (is_served(&mut it), it)).collect();

    assert!(http_over(TcpStream::from(socket), "GET /v1/status", b"").0.contains("200"));
}

#[test]
fn only_a_listed_proxy_can_say_whose_connection_it_passes_on() {
    let net = Net::new();
    let mut config = net.config(id(0, 0));
    config.listen.clients_max = 4.try_into().unwrap();
    config.listen.gateways = vec!["10.4.0.0/16".to_owned().try_into().unwrap()];
    config.listen.proxies = vec![[127, 0, 0, 9].into()];
    let node = Node::start(config).unwrap();
    let open = |from: u8, client: &str| {
        let mut socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        socket.bind(&std::net::SocketAddr::from(([127, 0, 0, from], 0)).into()).unwrap();
        socket.connect(&node.api.parse::<std::net::SocketAddr>().unwrap().into()).unwrap();
        socket.write_all(format!("PROXY TCP4 {client} 10.0.0.1 5000 443\r\n").as_bytes()).unwrap();
        tokio_tungstenite::tungstenite::client(
            format!("ws://{}/v1/socket", node.api),
            TcpStream::from(socket),
        )
        .ok()
        .map(|it| it.0)
    };
    let [mut gateway, mut other] = ["10.4.7.7", "10.5.7.7"].map(|client| open(9, client).unwrap());
    assert!(is_served(&mut gateway) && is_served(&mut other));

    let strangers = (0..20).map(|host| open(9, &format!("192.0.2.{host}")).unwrap());
    let _strangers = Vec::from_iter(strangers.map(|mut it| (is_served(&mut it), it)));

    other.get_ref().set_nonblocking(true).unwrap();
    assert!(is_served(&mut gateway) && other.get_ref().peek(&mut [0]).is_ok_and(|bytes| bytes == 0));
    assert!(open(8, "10.4.7.7").is_none());
}

#[test]
fn an_oversize_call_is_rejected_and_the_others_in_its_frame_go_on() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let cell = CellId { subnet: SubnetId(0), tenant: TenantId(1), number: 1 };
    let good =
        Call { network: net.network.id, cell, nonce: Nonce(0), method: "add", args: &[0; ARGS_BYTES_MAX] };
    let good = good.sign(&SecretKey::from_seed([1; 32])).unwrap();
    let oversize = [good.bytes(), &b"!"[..]].concat();
    let rejection = Response::NotAccepted(CallId(Hash::of(&oversize[64..])), Rejection::ReadTooLarge);
    let mut socket = node.socket();

    socket.send(Message::binary(encode(&vec![(0u8, &oversize[..]), (0, good.bytes())]))).unwrap();

    assert_eq!(receive(&mut socket), std::slice::from_ref(&rejection));
    assert_eq!(node.next_requests().1, [Request::Call(good)]);
    assert!(is_served(&mut socket));
    assert_eq!(decode(&http(&node.api, "POST /v1/call", &oversize).1), Ok(rejection));
}

#[test]
fn idle_strangers_at_the_peer_and_admin_ports_keep_nobody_out() {
    raise_open_files();
    let net = Net::new();
    let node = net.start(id(0, 0));
    let ports = [&net.addresses(node.id).peer, &node.admin];

    let _strangers: Vec<_> = (0..700).flat_map(|_| ports.map(|port| connect(port))).collect();

    net.start(id(0, 1)).reach(&node);
    assert!(http(&node.admin, "GET /livez", b"").0.contains("200"));
}

use std::io::{Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tess_crypto::{Hash, SecretKey, threshold};
use tess_node::{ApiTls, Conditions};
use tess_protocol::api::{self, Rejection, Request, Response, Status};
use tess_protocol::limits::FRAME_BYTES_MAX;
use tess_protocol::{
    Call, CallId, CellId, Certificate, Header, Height, Nonce, Outcome, OutcomeChunk, Proof, SubnetId,
    TenantId, Time, Verdict, decode, encode, keys,
};
use tess_replica::{Effect, Input};
use tess_state::State;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use tokio_tungstenite::tungstenite::{Message, WebSocket};

use crate::rig::{Net, Node, connect, eventually, http, http_over, id, read_until_closed};

pub(crate) fn send(socket: &mut WebSocket<impl Read + Write>, requests: &[Request]) {
    socket.send(Message::binary(encode(requests))).unwrap();
}

pub(crate) fn receive(socket: &mut WebSocket<impl Read + Write>) -> Vec<Response> {
    decode(&socket.read().unwrap().into_data()).unwrap()
}

pub(crate) fn is_served(socket: &mut WebSocket<impl Read + Write>) -> bool {
    send(socket, &[Request::Status(1)]);
    matches!(receive(socket)[..], [Response::Status(1, _)])
}

pub(crate) fn proof(witness: Vec<u8>) -> Proof {
    let (block, root) = Default::default();
    let header = Header { subnet: SubnetId(0), height: Height(1), time: Time(0), block, root };
    let signature = decode(&[0; size_of::<threshold::Signature>()]).unwrap();
    Proof { certificate: Certificate { header, signature }, witness: witness.into() }
}

fn outcome(call: CallId, verdict: Verdict) -> Response {
    let chunk =
        OutcomeChunk { time: Time(0), provenance: None, outcomes: vec![Outcome { call, seq: 1, verdict }] };
    let mut state = State::in_memory();
    state.put(&keys::outcome_chunk(Height(1), 0), &encode(&chunk));
    state.commit(1).unwrap();
    Response::Outcomes(proof(state.version(1).unwrap().witness(&[(&[0], &[255])], 1 << 20).unwrap()))
}

#[test]
fn the_responses_of_one_poll_share_a_frame_and_the_core_hears_when_the_client_leaves() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let mut socket = node.socket();
    let asked = [Request::Certificate(1, None), Request::Certificate(2, Some(Height(5)))];

    send(&mut socket, &asked);
    let (connection, heard) = node.next_requests();
    let answers = [Response::Certificate(1, None), Response::Certificate(2, None)];
    node.act(answers.clone().map(|answer| Effect::Respond(connection, answer)));

    assert_eq!(heard, asked);
    assert_eq!(receive(&mut socket), answers);
    drop(socket);
    assert!(matches!(node.next_input(), Input::Closed(closed) if closed == connection));
}

#[test]
fn a_bad_frame_closes_its_own_socket_with_the_reason() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let mut bystander = node.socket();
    let offences = [
        (Message::binary(vec![1, 0, 0, 0, 255]), CloseCode::Invalid, "malformed"),
        (
            Message::binary(encode(&vec![Request::Certificate(0, None); 4097])),
            CloseCode::Size,
            "4096 requests",
        ),
        (Message::binary(encode(&vec![Request::Status(0); 17])), CloseCode::Size, "for the status"),
        (Message::binary(vec![0; FRAME_BYTES_MAX + 1]), CloseCode::Size, "at most"),
        (Message::text("hello"), CloseCode::Unsupported, "binary"),
    ];

    for (frame, code, reason) in offences {
        let mut socket = node.socket();
        socket.send(frame).unwrap();
        let Message::Close(Some(close)) = socket.read().unwrap() else { panic!("expected a reason") };
        assert!(close.code == code && close.reason.contains(reason), "{close}");
    }

    assert!(is_served(&mut bystander));
}

#[test]
fn a_long_burst_arrives_whole_and_in_order() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let frame = |tag| vec![Request::Certificate(tag, Some(Height(1))); 4096];
    let mut socket = node.socket();

    (0..100).for_each(|tag| send(&mut socket, &frame(tag)));

    (0..100).for_each(|tag| assert!(node.next_requests().1 == frame(tag)));
}

#[test]
fn a_posted_call_waits_past_acceptance_for_its_last_verdict() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let cell = CellId { subnet: SubnetId(0), tenant: TenantId(1), number: 1 };
    let call = Call { network: net.network.id, cell, nonce: Nonce(0), method: "add", args: b"" };
    let call = call.sign(&SecretKey::from_seed([1; 32])).unwrap();
    let (api, bytes) = (node.api.clone(), call.bytes().clone());

    let posted = thread::spawn(move || http(&api, "POST /v1/call", &bytes));
    let (connection, _) = node.next_requests();
    let others = outcome(CallId(Hash::of(b"another call")), Verdict::Replied(vec![1]));
    let last = outcome(call.id(), Verdict::Replied(vec![2]));
    let responses = [outcome(call.id(), Verdict::Accepted), others, last.clone()];
    node.act(responses.map(|response| Effect::Respond(connection, response)));

    assert_eq!(decode(&posted.join().unwrap().1), Ok(last));
}

#[test]
fn a_posted_read_gets_the_replicas_answer() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let read = api::Read { height_min: Height(9), ranges: Vec::new() };
    let (api, bytes) = (node.api.clone(), encode(&read));

    let posted = thread::spawn(move || http(&api, "POST /v1/read", &bytes));
    let (connection, heard) = node.next_requests();
    let stale = Response::Read(0, Err(Rejection::Stale { at: Height(7), seen: Height(9) }));
    node.act([Effect::Respond(connection, stale.clone())]);

    assert_eq!(heard, [Request::Read(0, read)]);
    assert_eq!(decode(&posted.join().unwrap().1), Ok(stale));
}

#[test]
fn bad_http_requests_are_told_what_is_wrong_and_any_page_may_read_it() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let cases = [
        ("POST /v1/call", vec![0; 10], "400", "cut short"),
        ("POST /v1/call", vec![0; (1 << 20) + 1], "413", "at most"),
        ("POST /v1/read", vec![1], "400", "malformed"),
        ("GET /v1/certificate?height=tall", vec![], "400", "whole number"),
        ("GET /v1/socket", vec![], "400", "WebSocket"),
        ("GET /metrics", vec![], "404", "/v1/status"),
        ("OPTIONS /v1/call", vec![], "204", ""),
    ];

    for (line, body, status, reason) in cases {
        let (head, body) = http(&node.api, line, &body);
        assert!(head.contains(status) && head.contains("access-control-allow-origin: *"), "{line}: {head}");
        assert!(String::from_utf8(body).unwrap().contains(reason), "{line}");
    }
}

#[test]
fn idle_connections_make_way_for_working_ones() {
    let net = Net::new();
    let mut config = net.config(id(0, 0));
    config.listen.clients_max = 8.try_into().unwrap();
    let node = Node::start(config).unwrap();
    let mut regular = node.socket();
    assert!(is_served(&mut regular));

    let mut idlers: Vec<_> = (0..50).map(|_| connect(&node.api)).collect();
    read_until_closed(&mut idlers[0]);

    assert!(is_served(&mut node.socket()));
    assert!(is_served(&mut regular));
    assert!(node.metric("tess_client_connections") <= 8);
}

#[test]
fn a_client_that_does_not_read_is_closed() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let mut deaf = node.socket();
    send(&mut deaf, &[Request::Certificate(1, None)]);
    let (connection, _) = node.next_requests();

    let large = Response::Outcomes(proof(vec![0; 1 << 20]));
    node.act((0..40).map(|_| Effect::Respond(connection, large.clone())));

    assert!(matches!(node.next_input(), Input::Closed(closed) if closed == connection));
    assert!(is_served(&mut node.socket()));
}

#[test]
fn unfinished_frames_cannot_fill_the_nodes_memory() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let mut regular = node.socket();
    assert!(is_served(&mut regular));
    let masked_header = [&[0x82, 0xff][..], &(FRAME_BYTES_MAX as u64).to_be_bytes(), &[0; 4]].concat();
    let unfinished = [masked_header, vec![0; FRAME_BYTES_MAX - 1]].concat();

    let mut hoarders: Vec<_> = (0..70).map(|_| node.socket()).collect();
    // Those that are closed part of the way through make their writes fail.
    hoarders.iter_mut().for_each(|hoarder| _ = hoarder.get_mut().write_all(&unfinished));

    eventually(|| node.metric("tess_client_evicted_connections_total") >= 6);
    assert!(is_served(&mut regular));
}

#[test]
fn a_client_waits_a_whole_round_trip_and_its_last_words_still_arrive() {
    let net = Net::new();
    let mut node = net.start(id(0, 0));
    node.impose(Conditions { rtt_us: 200_000, ..Conditions::default() });
    let mut socket = node.socket();

    let sent = Instant::now();
    assert!(is_served(&mut socket));
    assert!(sent.elapsed() >= Duration::from_millis(199));

    send(&mut socket, &[Request::Certificate(1, None)]);
    drop(socket);
    assert_eq!(node.next_requests().1, [Request::Certificate(1, None)]);
}

/// A node whose API uses TLS, and what a client needs to trust it.
fn tls_node(net: &Net) -> (Node, ClientConfig) {
    tls_node_for(net, &rustls::version::TLS13)
}

fn tls_node_for(net: &Net, version: &'static rustls::SupportedProtocolVersion) -> (Node, ClientConfig) {
    let issued = rcgen::generate_simple_self_signed(["node.test".into()]).unwrap();
    let files = ApiTls { certificate: net.dir.path().join("chain.pem"), key: net.dir.path().join("key.pem") };
    fs::write(&files.certificate, issued.cert.pem()).unwrap();
    fs::write(&files.key, issued.signing_key.serialize_pem()).unwrap();
    let node = Node::start(tess_node::Config { api_tls: Some(files), ..net.config(id(0, 0)) }).unwrap();

    let mut roots = RootCertStore::empty();
    roots.add(issued.cert.der().clone()).unwrap();
    let config = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    let config = config.with_protocol_versions(&[version]).unwrap().with_root_certificates(roots);
    (node, config.with_no_client_auth())
}

#[test]
fn the_api_can_use_tls() {
    for version in [&rustls::version::TLS12, &rustls::version::TLS13] {
        let net = Net::new();
        let (node, config) = tls_node_for(&net, version);

        let tls = ClientConnection::new(Arc::new(config), "node.test".try_into().unwrap());
        let (_, body) = http_over(StreamOwned::new(tls.unwrap(), connect(&node.api)), "GET /v1/status", b"");

        assert_eq!(serde_json::from_slice::<Status>(&body).unwrap().node, node.id);
    }
}

#[test]
fn the_admin_port_shows_metrics_and_tells_alive_from_ready() {
    let net = Net::new();
    let node = net.start(id(0, 0));

    let metrics = String::from_utf8(http(&node.admin, "GET /metrics", b"").1).unwrap();

    assert!(metrics.contains("# TYPE tess_calls counter\ntess_calls_total{verdict=\"replied\"} 5\n"));
    assert!(metrics.contains("# TYPE tess_finalized_height gauge\ntess_finalized_height 8\n"));
    assert!(metrics.contains("tess_stream_backlog_slices{to=\"1\"} 3\n"));
    assert!(http(&node.admin, "GET /livez", b"").0.contains("200"));
    assert!(http(&node.admin, "GET /readyz", b"").0.contains("503"));
}

#[test]
fn a_client_that_offers_http2_gets_it_and_may_have_many_requests_open() {
    let net = Net::new();
    let (node, mut config) = tls_node(&net);
    config.alpn_protocols = vec![b"h2".to_vec()];
    let read = api::Read { height_min: Height(9), ranges: Vec::new() };
    let (api, body) = (node.api.clone(), encode(&read));

    let posted = thread::spawn(move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let socket = tokio::net::TcpStream::connect(api).await.unwrap();
            let tls = tokio_rustls::TlsConnector::from(Arc::new(config));
            let socket = tls.connect("node.test".try_into().unwrap(), socket).await.unwrap();
            let (mut client, connection) = h2::client::handshake(socket).await.unwrap();
            tokio::spawn(connection);
            let replies = [0, 1].map(|_| {
                let request = hyper::Request::post("https://node.test/v1/read").body(()).unwrap();
                let (reply, mut stream) = client.send_request(request, false).unwrap();
                stream.send_data(body.clone().into(), true).unwrap();
                async { reply.await.unwrap().into_body().data().await.unwrap().unwrap() }
            });
            let [first, second] = replies;
            [first.await, second.await]
        })
    });
    let connections = [node.next_requests().0, node.next_requests().0];
    let answer = Response::Read(0, Ok(proof(vec![7; 1000])));
    node.act(connections.map(|connection| Effect::Respond(connection, answer.clone())));

    assert_eq!(posted.join().unwrap(), [encode(&answer), encode(&answer)]);
}

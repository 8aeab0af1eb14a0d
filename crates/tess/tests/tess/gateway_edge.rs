//! A gateway's threads and workers, and the proxies and balancers in front of it.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::num::NonZeroU16;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{SinkExt, StreamExt};
use rustix::process::{Pid, Signal, kill_process};
use tess_protocol::api::{Rejection, Request, Response, Subscription};
use tess_protocol::keys::KeyRange;
use tess_protocol::{Height, decode, encode};
use tokio::io::AsyncWriteExt;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{MaybeTlsStream, client_async};

use crate::gateway::{Front, Socket, read_row};
use crate::hoards::{FILES, limited_launcher};
use crate::net::*;

pub(crate) async fn one_node() -> Net {
    Net::of_any_size(tess_cluster::Options { nodes: 1, ..tess_cluster::Options::new(TESS) }).await
}

pub(crate) fn watch(tag: u32) -> Request {
    let ranges = vec![KeyRange::only(tag.to_be_bytes())];
    Request::Subscribe(
        tag,
        Subscription { subnet: SUBNET, height_min: Height::GENESIS, interval_ms: 2000, ranges },
    )
}

/// The status line of the answer to these bytes, after which the client closes its side.
fn status_of(address: &str, request: &str) -> String {
    let (mut socket, mut answer) = (TcpStream::connect(address).unwrap(), Vec::new());
    socket.write_all(request.as_bytes()).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    socket.read_to_end(&mut answer).unwrap();
    String::from_utf8_lossy(&answer).lines().next().unwrap_or_default().to_owned()
}

/// With ten places on each of four threads, 36 addresses need them all.
#[tokio::test]
async fn clients_on_every_thread_share_one_feed_and_read_their_own_writes() {
    let net = one_node().await;
    let front = Front::start(&net, |it| (it.threads, it.limits.connections) = (NonZeroU16::new(4), Some(40)));
    share_one_feed_and_read_own_writes(&net, &front).await;
}

#[tokio::test]
async fn clients_of_every_worker_share_one_feed_and_read_their_own_writes() {
    tess_cluster::raise_open_files();
    let (net, dir) = (one_node().await, tempfile::tempdir().unwrap());
    // Each has 250 places, and takes newcomers until it is half full.
    let front = Front::start_as(&limited_launcher(&dir), &net, |it| {
        (it.threads, it.limits.connections) = (NonZeroU16::new(4), Some(1000))
    });
    let mut others = Vec::new();
    for host in 100..104 {
        others.extend(
            join_all((0..125).map(|_| Socket::from_host(host, front.upgrade(), &front.address))).await,
        );
    }

    share_one_feed_and_read_own_writes(&net, &front).await;

    assert_eq!(front.process.worker_pids().len(), 4);
}

async fn share_one_feed_and_read_own_writes(net: &Net, front: &Front) {
    let (mut sockets, others) = (Vec::new(), front.metric("connections"));
    for host in 10..46 {
        sockets.push(Socket::from_host(host, front.upgrade(), &front.address).await);
    }

    let visits = (0..).zip(&mut sockets).map(async |(number, socket)| {
        socket.send(&[read_row(net, 0, Height::GENESIS)]).await;
        assert!(matches!(socket.receive(1).await[..], [Response::Read(0, Ok(_))]));
        socket.send(&[Request::Call(net.sign_add(&user(number), 1))]).await;
        let [Response::Outcomes(outcome)] = &socket.receive(1).await[..] else { panic!("no outcome") };
        socket.send(&[read_row(net, 1, Height::GENESIS)]).await;
        let [Response::Read(1, Ok(read))] = &socket.receive(1).await[..] else { panic!("no proof") };
        assert!(read.certificate.header.height >= outcome.certificate.header.height);
        socket.send(&[watch(7)]).await;
        assert!(matches!(socket.receive(1).await[..], [Response::Update(7, Ok(_)), ..]));
    });
    join_all(visits).await;

    let metrics = ["threads", "connections", "subscribers", "feeds", "refused_dials_total"];
    assert_eq!(metrics.map(|name| front.metric(name)), [4, others + 36, 36, 1, 0]);
}

#[tokio::test]
async fn one_address_can_use_the_places_of_every_thread() {
    let net = one_node().await;
    let front = Front::start(&net, |it| (it.threads, it.limits.connections) = (NonZeroU16::new(4), Some(40)));

    let sockets = join_all((0..40).map(|_| Socket::from_host(9, front.upgrade(), &front.address))).await;

    assert_eq!([front.metric("connections"), front.metric("refused_dials_total")], [sockets.len() as u64, 0]);
}

#[tokio::test]
async fn workers_hold_more_connections_than_a_process_has_files_and_get_their_places_back() {
    tess_cluster::raise_open_files();
    let (net, dir) = (one_node().await, tempfile::tempdir().unwrap());
    let front = Front::start_as(&limited_launcher(&dir), &net, |it| it.limits.connections = Some(1200));
    let visit = async |host: usize| {
        let mut socket = Socket::from_host(10 + host as u8, front.upgrade(), &front.address).await;
        socket.send(&[read_row(&net, 0, Height::GENESIS)]).await;
        assert!(matches!(socket.receive(1).await[..], [Response::Read(0, Ok(_))]));
        socket
    };

    for _ in 0..2 {
        let mut sockets = Vec::new();
        for _ in 0..FILES / 100 + 1 {
            sockets.extend(join_all((0..100).map(visit)).await);
        }
        assert_eq!([front.metric("connections"), front.metric("refused_dials_total")], [1100, 0]);
        drop(sockets);
        eventually("all to close", async || (front.metric("connections") == 0).then_some(())).await;
    }
}

pub(crate) fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

fn has_ended(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).map_or(true, |stat| stat.contains(") Z "))
}

#[tokio::test]
async fn workers_end_with_their_gateway_and_only_the_gateway_heeds_sigterm() {
    let (net, dir) = (one_node().await, tempfile::tempdir().unwrap());
    for case in ["the gateway is killed", "all are told to stop"] {
        let mut front =
            Front::start_as(&limited_launcher(&dir), &net, |it| it.limits.connections = Some(600));
        let mut socket = Socket::from_host(9, front.upgrade(), &front.address).await;
        let (gateway, workers) = (front.process.pid().unwrap(), front.process.worker_pids());

        match case {
            "the gateway is killed" => signal(gateway, Signal::KILL),
            _ => workers.iter().chain([&gateway]).for_each(|pid| signal(*pid, Signal::TERM)),
        }

        eventually(case, async || front.process.exit()).await;
        eventually(case, async || workers.iter().copied().all(has_ended).then_some(())).await;
        let was_told = matches!(socket.0.next().await, Some(Ok(Message::Close(_))));
        assert_eq!(was_told, case == "all are told to stop");
    }
}

/// One address fills a worker's 200 places, and then the next worker's.
#[tokio::test]
async fn a_worker_that_dies_or_stops_is_replaced_and_only_its_own_clients_are_lost() {
    tess_cluster::raise_open_files();
    let (net, dir) = (one_node().await, tempfile::tempdir().unwrap());
    let front = Front::start_as(&limited_launcher(&dir), &net, |it| {
        (it.threads, it.limits.connections) = (NonZeroU16::new(3), Some(600))
    });
    let watcher = async |_| {
        let mut socket = Socket::from_host(9, front.upgrade(), &front.address).await;
        socket.send(&[watch(7)]).await;
        assert!(matches!(socket.receive(1).await[..], [Response::Update(7, Ok(_)), ..]));
        socket
    };
    let mut sockets = Vec::new();

    for (lost, fault) in [(1, Signal::KILL), (2, Signal::STOP)] {
        while sockets.len() < 600 {
            sockets.extend(join_all((0..100).map(watcher)).await);
        }
        let (victim, handshakes) = (front.process.worker_pids()[0], front.metric("handshakes_total"));

        signal(victim, fault);

        eventually("its loss", async || (front.metric("lost_workers_total") == lost).then_some(())).await;
        eventually("another", async || (front.metric("threads") == 3).then_some(())).await;
        let metrics = ["connections", "subscribers", "refused_dials_total", "handshakes_total"];
        assert_eq!(metrics.map(|name| front.metric(name)), [400, 400, 0, handshakes]);
        assert!(has_ended(victim));
        sockets = join_all(sockets.into_iter().map(|it| if_it_reads(&net, it)))
            .await
            .into_iter()
            .flatten()
            .collect();
        assert_eq!(sockets.len(), 400);
    }
    // The places of both replacements are free, or the others would have to refuse these.
    sockets.extend(join_all((0..200).map(watcher)).await);
}

async fn if_it_reads(net: &Net, mut socket: Socket) -> Option<Socket> {
    socket.0.send(Message::Binary(encode(&[read_row(net, 0, Height::GENESIS)][..]).into())).await.ok()?;
    loop {
        let responses: Vec<Response> = decode(&socket.0.next().await?.ok()?.into_data()).unwrap();
        if responses.iter().any(|it| matches!(it, Response::Read(0, Ok(_)))) {
            return Some(socket);
        }
    }
}

/// Each address may have one of the 16 feeds. Proxies' connections that stay silent outnumber the places for them.
#[tokio::test]
async fn a_balancer_gets_a_share_for_each_client_that_it_names_however_many_of_its_connections_are_silent() {
    tess_cluster::raise_open_files();
    let (net, dir) = (one_node().await, tempfile::tempdir().unwrap());
    let front = Front::start_as(&limited_launcher(&dir), &net, |it| {
        it.listen.proxies = vec![[127, 0, 0, 1].into()];
        (it.limits.connections, it.limits.feeds) = (Some(600), Some(16));
    });
    let _silent = Vec::from_iter((0..600).map(|_| TcpStream::connect(&front.address).unwrap()));
    let (mut sockets, mut are_served) = (Vec::new(), Vec::new());

    for (tag, client) in (0..).zip([1, 2, 1]) {
        let mut stream = tokio::net::TcpStream::connect(&front.address).await.unwrap();
        stream
            .write_all(format!("PROXY TCP4 192.0.2.{client} 10.0.0.1 99 443\r\n").as_bytes())
            .await
            .unwrap();
        let mut socket =
            Socket(client_async(front.upgrade(), MaybeTlsStream::Plain(stream)).await.unwrap().0);
        socket.send(&[watch(tag)]).await;
        are_served.push(matches!(socket.receive(1).await[0], Response::Update(_, Ok(_))));
        sockets.push(socket);
    }

    assert_eq!(are_served, [true, true, false]);
}

/// Each address may have one of the 16 feeds. All three connections come from 127.0.0.9.
#[tokio::test]
async fn only_a_listed_http_proxy_gets_a_share_for_each_client_that_it_names() {
    let net = one_node().await;
    for (listed, feeds) in [([127, 0, 0, 9], 2), ([127, 0, 0, 8], 1)] {
        let front = Front::start(&net, |it| {
            (it.listen.http_proxies, it.limits.feeds) = (vec![listed.into()], Some(16))
        });
        let (mut sockets, mut refused) = (Vec::new(), 0);
        let headers = [
            ("x-forwarded-for", "192.0.2.1"),
            ("forwarded", "for=192.0.2.2"),
            ("x-forwarded-for", "192.0.2.3, 192.0.2.1"),
        ];
        for (tag, (name, value)) in (0..).zip(headers) {
            let mut request = front.upgrade();
            request.headers_mut().insert(name, value.parse().unwrap());
            let mut socket = Socket::from_host(9, request, &front.address).await;
            socket.send(&[watch(tag)]).await;
            refused +=
                u64::from(socket.receive(1).await[0] == Response::Update(tag, Err(Rejection::Overloaded)));
            sockets.push(socket);
        }
        assert_eq!((front.metric("feeds"), refused), (feeds, 3 - feeds));
    }
}

#[tokio::test]
async fn a_stopping_gateway_serves_on_while_its_balancer_finds_out() {
    let net = one_node().await;
    let mut front = Front::start(&net, |config| config.notice_s = 3600);
    let admin = front.address.replace(":7200", ":7201");
    let check = || status_of(&admin, "PROXY TCP4 192.0.2.7 10.0.0.1 99 443\r\nGET /readyz HTTP/1.1\r\n\r\n");
    assert_eq!(check(), "HTTP/1.1 200 OK");

    front.process.terminate().unwrap();

    eventually("the check to fail", async || check().contains("503").then_some(())).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_eq!(status_of(&front.address, "GET /v1/certificate HTTP/1.1\r\n\r\n"), "HTTP/1.1 200 OK");
}

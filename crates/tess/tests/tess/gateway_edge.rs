//! A gateway's threads, and the proxies and balancers in front of it.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::num::NonZeroU16;
use std::time::Duration;

use futures_util::future::join_all;
use tess_protocol::Height;
use tess_protocol::api::{Rejection, Request, Response, Subscription};
use tess_protocol::keys::KeyRange;

use crate::gateway::{Front, Socket, read_row};
use crate::net::*;

async fn one_node() -> Net {
    Net::of_any_size(tess_cluster::Options { nodes: 1, ..tess_cluster::Options::new(TESS) }).await
}

fn watch(tag: u32) -> Request {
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
    let mut sockets = Vec::new();
    for host in 10..46 {
        sockets.push(Socket::from_host(host, front.upgrade(), &front.address).await);
    }

    let visits = (0..).zip(&mut sockets).map(async |(number, socket)| {
        socket.send(&[read_row(&net, 0, Height::GENESIS)]).await;
        assert!(matches!(socket.receive(1).await[..], [Response::Read(0, Ok(_))]));
        socket.send(&[Request::Call(net.sign_add(&user(number), 1))]).await;
        let [Response::Outcomes(outcome)] = &socket.receive(1).await[..] else { panic!("no outcome") };
        socket.send(&[read_row(&net, 1, Height::GENESIS)]).await;
        let [Response::Read(1, Ok(read))] = &socket.receive(1).await[..] else { panic!("no proof") };
        assert!(read.certificate.header.height >= outcome.certificate.header.height);
        socket.send(&[watch(7)]).await;
        assert!(matches!(socket.receive(1).await[..], [Response::Update(7, Ok(_)), ..]));
    });
    join_all(visits).await;

    let metrics = ["threads", "connections", "subscribers", "feeds", "refused_dials_total"];
    assert_eq!(metrics.map(|name| front.metric(name)), [4, 36, 36, 1, 0]);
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

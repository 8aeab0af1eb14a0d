//! Reads of several pages through a gateway, which a replica sees as one address.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use futures_util::{SinkExt, StreamExt};
use tess_cluster::Gateway;
use tess_fair::Origin;
use tess_protocol::api::{Query, ReadAt, Rejection, Request, Response};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Height, decode, encode};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::sleep;
use tokio_tungstenite::{WebSocketStream, client_async};

use crate::net::{SUBNET, TESS, TIMEOUT, eventually};
use crate::site::{Site, options};

/// As many as a replica renews.
const HEIGHTS: usize = 16;

/// Someone with an address of their own.
struct Reader(WebSocketStream<TcpStream>);

fn query(at: ReadAt) -> Query {
    Query { subnet: SUBNET, at, ranges: vec![KeyRange::only(keys::last_block())] }
}

impl Reader {
    async fn at(address: Ipv4Addr, gateway: &str) -> Self {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((address, 0).into()).unwrap();
        let socket = socket.connect(gateway.parse().unwrap()).await.unwrap();
        Self(client_async("ws://gateway/v1/socket", socket).await.unwrap().0)
    }

    async fn read(&mut self, at: ReadAt) -> Result<Height, Rejection> {
        self.ask(Request::Query(0, query(at))).await
    }

    async fn ask(&mut self, request: Request) -> Result<Height, Rejection> {
        self.0.send(encode(&vec![request]).into()).await.unwrap();
        match decode::<Vec<_>>(&self.0.next().await.unwrap().unwrap().into_data()).unwrap().pop() {
            Some(Response::Read(_, answer)) => answer.map(|proof| proof.certificate.header.height),
            other => panic!("{other:?}"),
        }
    }

    async fn retain_above(&mut self, height: Height) -> Height {
        eventually("a height", async || self.read(ReadAt::Retained { min: height.next() }).await.ok()).await
    }

    /// Reads a page of each height, and forgets those that are gone.
    async fn renew(&mut self, heights: &mut Vec<Height>) {
        for height in std::mem::take(heights) {
            let is_gone =
                matches!(self.read(ReadAt::Exactly(height)).await, Err(Rejection::HeightNotRetained(_)));
            heights.extend((!is_gone).then_some(height));
        }
    }
}

/// Bug 68.
#[tokio::test]
async fn one_address_behind_a_gateway_cannot_hold_all_the_heights_that_are_renewed() {
    let site = Site::new(tess_cluster::Options { nodes: 1, gateways: 1, ..options() }).await;
    let _gateways = Gateway::start_listed(TESS.as_ref(), site.cluster.folder(), TIMEOUT).unwrap();
    let gateway = &site.cluster.network().gateways[0];
    let mut stranger = Reader::at(Ipv4Addr::new(127, 9, 1, 1), gateway).await;
    let mut honest = Reader::at(Ipv4Addr::new(127, 9, 2, 1), gateway).await;
    let (mut hoard, mut newest) = (Vec::new(), Height::GENESIS);

    // A second try is for a machine so busy that the stranger has lost some of its own.
    for _ in 0..2 {
        let began = Instant::now();
        while hoard.len() < HEIGHTS && began.elapsed() < TIMEOUT {
            newest = stranger.retain_above(newest).await;
            hoard.push(newest);
            stranger.renew(&mut hoard).await;
        }
        newest = honest.retain_above(newest).await;
        let (began, mut wanted) = (Instant::now(), vec![newest]);
        while began.elapsed() < Duration::from_secs(15) {
            sleep(Duration::from_secs(1)).await;
            stranger.renew(&mut hoard).await;
            honest.renew(&mut wanted).await;
            assert!(
                !wanted.is_empty(),
                "a stranger has cost another reader its height, after {:?}",
                began.elapsed()
            );
        }
    }
}

/// Bug 68. The stranger renews eight heights at the replica itself. It renews six through a named gateway, and at the replica
/// for invented readers and in the honest reader's name.
#[tokio::test]
async fn an_address_that_also_comes_directly_takes_no_height_from_a_reader_with_three() {
    let named_gateways = vec![Ipv4Addr::LOCALHOST.into()];
    let site = Site::new(tess_cluster::Options { nodes: 1, gateways: 1, named_gateways, ..options() }).await;
    let _gateways = Gateway::start_listed(TESS.as_ref(), site.cluster.folder(), TIMEOUT).unwrap();
    let (gateway, replica) = (&site.cluster.network().gateways[0], &site.addresses(0).api);
    let (strangers_address, honest_address) = (Ipv4Addr::new(127, 9, 1, 1), Ipv4Addr::new(127, 9, 2, 1));
    let mut direct = Reader::at(strangers_address, replica).await;
    let mut relayed = Reader::at(strangers_address, gateway).await;
    let mut honest = Reader::at(honest_address, gateway).await;
    let victim = Origin::new(honest_address.into(), false).digest();
    let (mut hoard, mut wanted, mut newest) = (Vec::new(), Vec::new(), Height::GENESIS);
    let mut renew = async |hoard: &[Height], relayed: &mut Reader| {
        for (number, &height) in (0..).zip(hoard) {
            let at = ReadAt::Exactly(height);
            let names = match number {
                0..8 => vec![0],
                8..11 => vec![victim, number],
                _ => vec![number],
            };
            for name in names {
                _ = direct.ask(Request::QueryFor(0, query(at), name)).await;
            }
            if number >= 8 {
                _ = relayed.read(at).await;
            }
        }
    };

    while wanted.len() < 3 {
        if hoard.len() < HEIGHTS - 2 {
            newest = relayed.retain_above(newest).await;
            hoard.push(newest);
        } else {
            newest = honest.retain_above(newest).await;
            wanted.push(newest);
        }
        renew(&hoard, &mut relayed).await;
    }
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(15) {
        honest.renew(&mut wanted).await;
        assert_eq!(
            wanted.len(),
            3,
            "a stranger has cost another reader a height, after {:?}",
            began.elapsed()
        );
        renew(&hoard, &mut relayed).await;
        sleep(Duration::from_secs(1)).await;
    }
}

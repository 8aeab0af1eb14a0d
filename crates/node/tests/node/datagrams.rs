//! Rule `links.datagrams`. The link goes through a relay, which delays its datagrams and may lose or alter them.

use std::net::{TcpListener, TcpStream, UdpSocket};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use tess_crypto::Hash;
use tess_node::Conditions;
use tess_protocol::{BatchId, encode};
use tess_replica::PeerMessage;

use crate::rig::{Net, Node, eventually, id};

const ONE_WAY: Duration = Duration::from_millis(30);

/// What the relay sends on for each datagram.
type Treatment = Box<dyn FnMut(&[u8]) -> Vec<Vec<u8>> + Send>;

struct Path {
    sender: Node,
    receiver: Node,
    /// For the sender's datagrams.
    treatment: Arc<Mutex<Treatment>>,
    /// While it is set, the sender's stream is held up, as it is behind a lost packet.
    is_stream_held: Arc<AtomicBool>,
    _net: Net,
}

fn relay_datagrams(from: &UdpSocket, to: &UdpSocket, treatment: Arc<Mutex<Treatment>>) {
    let ([from, to], (sender, on_the_way)) = ([from, to].map(|it| it.try_clone().unwrap()), mpsc::channel());
    thread::spawn(move || {
        let mut buffer = [0; 2_000];
        loop {
            let Ok(length) = from.recv(&mut buffer) else { continue };
            assert!(length <= 1_232);
            treatment.lock().unwrap()(&buffer[..length])
                .into_iter()
                .for_each(|it| _ = sender.send((Instant::now(), it)));
        }
    });
    thread::spawn(move || {
        for (sent, datagram) in on_the_way {
            thread::sleep(ONE_WAY.saturating_sub(sent.elapsed()));
            _ = to.send(&datagram);
        }
    });
}

impl Path {
    fn new() -> Self {
        let mut net = Net::new();
        let (relay, target) =
            (TcpListener::bind((net.host.as_str(), 0)).unwrap(), net.addresses(id(0, 0)).peer.clone());
        // The receiver must not dial the sender, past the relay.
        let own = std::mem::replace(
            &mut net.network.subnets[0].members[1].addresses.peer,
            format!("{}:7998", net.host),
        );
        let receiver = net.start(id(0, 0));
        net.network.subnets[0].members[1].addresses.peer = own;
        net.network.subnets[0].members[0].addresses.peer = relay.local_addr().unwrap().to_string();
        let sender = net.start(id(0, 1));

        let (near, far) = (relay.accept().unwrap().0, TcpStream::connect(target).unwrap());
        let [near_udp, far_udp] = [&near, &far].map(|stream| {
            let socket = UdpSocket::bind(stream.local_addr().unwrap()).unwrap();
            socket.connect(stream.peer_addr().unwrap()).unwrap();
            socket
        });
        let pass = || Arc::new(Mutex::new(Box::new(|it: &[u8]| vec![it.to_vec()]) as Treatment));
        let (treatment, is_stream_held) = (pass(), Arc::new(AtomicBool::new(false)));
        relay_datagrams(&near_udp, &far_udp, treatment.clone());
        relay_datagrams(&far_udp, &near_udp, pass());
        for (from, to, is_held) in [(&near, &far, is_stream_held.clone()), (&far, &near, Arc::default())] {
            let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
            thread::spawn(move || {
                let mut buffer = [0; 1 << 14];
                while let Ok(length @ 1..) = io::Read::read(&mut from, &mut buffer) {
                    eventually(|| !is_held.load(Relaxed));
                    _ = io::Write::write_all(&mut to, &buffer[..length]);
                }
            });
        }
        let path = Self { sender, receiver, treatment, is_stream_held, _net: net };
        path.talk_until_links_are(1);
        path
    }

    fn talk_until_links_are(&self, count: u64) {
        eventually(|| {
            self.sender.send(&self.receiver, [timely(0)]);
            self.sender.metric("tess_peer_datagram_links") == count
        });
    }

    fn treat(&self, treatment: impl FnMut(&[u8]) -> Vec<Vec<u8>> + Send + 'static) {
        *self.treatment.lock().unwrap() = Box::new(treatment);
    }

    /// The next message that [`Self::talk_until_links_are`] did not send.
    fn next(&self) -> Vec<u8> {
        std::iter::repeat_with(|| encode(&self.receiver.next_message().1))
            .find(|it| *it != encode(&timely(0)))
            .unwrap()
    }
}

/// A message of a round, of 32 bytes for each id.
fn timely(ids: u32) -> PeerMessage {
    PeerMessage::Acknowledge((0..ids).map(|number| BatchId(Hash::of(&number.to_le_bytes()))).collect())
}

#[test]
fn a_rounds_message_waits_for_neither_a_lost_datagram_nor_a_stream_that_is_held_up() {
    let (path, full_ones) = (Path::new(), Arc::new(AtomicU64::new(0)));
    path.is_stream_held.store(true, Relaxed);
    let seen = full_ones.clone();
    path.treat(
        move |it| {
            if it.len() > 1_000 && seen.fetch_add(1, Relaxed) == 5 { vec![] } else { vec![it.to_vec()] }
        },
    );

    path.sender.send(&path.receiver, [timely(1_000)]);

    assert!(path.next() == encode(&timely(1_000)) && full_ones.load(Relaxed) > 5);
}

#[test]
fn datagrams_that_are_altered_or_repeated_deliver_nothing() {
    let path = Path::new();
    path.treat(|it| {
        let mut altered = it.to_vec();
        altered[it.len() / 2] ^= u8::from(it.len() > 1_000);
        vec![altered, it.to_vec(), it.to_vec()]
    });

    for ids in [100, 101] {
        path.sender.send(&path.receiver, [timely(ids)]);
        assert!(path.next() == encode(&timely(ids)));
    }
}

#[test]
fn a_link_goes_back_to_tcp_when_a_firewall_closes_or_someone_floods_it_with_forgeries() {
    for forgeries in [0, 40] {
        let path = Path::new();
        path.treat(move |it| vec![vec![7; it.len()]; forgeries]);

        path.talk_until_links_are(0);
        path.sender.send(&path.receiver, [timely(1_000)]);

        assert!(path.next() == encode(&timely(1_000)));
    }
}

#[test]
fn a_link_goes_back_to_tcp_when_its_path_drops_only_long_datagrams() {
    let path = Path::new();

    path.treat(|datagram| Vec::from_iter((datagram.len() < 1_200).then(|| datagram.to_vec())));

    path.talk_until_links_are(0);
}

#[test]
fn only_links_with_a_long_round_trip_use_datagrams() {
    let net = Net::new();
    let [mut node, near, far] = [0, 1, 2].map(|index| net.start(id(0, index)));
    node.impose(Conditions { peer_rtt_us: vec![0, 0, 200_000], ..Conditions::default() });

    eventually(|| {
        [&near, &far].into_iter().for_each(|peer| node.send(peer, [timely(1)]));
        node.metric("tess_peer_datagram_links") == 1 && far.metric("tess_peer_sent_datagrams_total") > 3
    });

    assert!(near.metric("tess_peer_sent_datagrams_total") < far.metric("tess_peer_sent_datagrams_total"));
}

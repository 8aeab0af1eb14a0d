use std::net::UdpSocket;

use tess_crypto::SecretKey;
use tess_protocol::{NetworkId, NodeId, NodeIndex, SubnetId};

use super::merger::HELD_MAX;
use super::*;
use crate::link::Handshaker;

const MS: Duration = Duration::from_millis(1);
const CALM: Reading = Reading {
    round_trip: Duration::from_millis(210),
    least_round_trip: Duration::from_millis(200),
    packets: 0,
    resent: 0,
};

/// Two ends, whose TCP is the test. Loopback delivers a datagram before `send` returns.
struct Link {
    ends: [Copies; 2],
    now: Instant,
    counts: Counts,
}

impl Link {
    fn new(keys: [Keys; 2]) -> Self {
        let now = Instant::now();
        // These hold the ports until both ends have them.
        let holders = [(); 2].map(|()| {
            let socket = Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
            socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
            socket.set_reuse_address(true).unwrap();
            UdpSocket::from(socket)
        });
        let [a, b] = holders.each_ref().map(|it| it.local_addr().unwrap());
        let open = |ends, keys, (read, written)| {
            Copies::open(ends, keys, Offsets { read, written }, Path::if_long(now, CALM).unwrap(), now)
                .unwrap()
        };
        let ends = [open((a, b), keys[0], (700, 900)), open((b, a), keys[1], (900, 700))];
        Self { ends, now, counts: Counts::default() }
    }

    /// After the first write, which only greets.
    fn greeted() -> Self {
        let mut link = Self::new([[[1; 32], [2; 32]], [[2; 32], [1; 32]]]);
        link.write(b"first");
        assert_eq!((link.read(1, b"first"), link.read(0, b"")), (b"first".to_vec(), vec![]));
        link
    }

    fn write(&mut self, bytes: &[u8]) {
        self.ends[0].written(self.now, bytes, &mut self.counts);
    }

    fn read(&mut self, end: usize, carried: &[u8]) -> Vec<u8> {
        let mut stream = Vec::new();
        self.ends[end].is_readable = true;
        self.ends[end].merge(self.now, carried, &mut stream, &mut self.counts);
        stream
    }

    fn is_copying(&mut self) -> bool {
        let before = self.counts.sent_bytes;
        self.write(b"x");
        self.read(1, b"x");
        self.read(0, b"");
        self.counts.sent_bytes > before
    }
}

#[tokio::test]
async fn both_ends_of_a_handshake_agree_on_the_keys_and_the_offsets() {
    let node = |index| NodeId { subnet: SubnetId(0), index: NodeIndex(index) };
    let key = |node: NodeId| SecretKey::from_seed([node.index.0; 32]);
    let [caller, answerer] = [node(0), node(1)].map(|me| {
        Handshaker::new(NetworkId::default(), me, &key(me), move |it| Some(key(it).public())).unwrap()
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let dialled = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let accepted = listener.accept().await.unwrap().0;

    let (called, answered) =
        tokio::join!(caller.call(dialled, node(1)), answerer.answer(accepted, async |_| ()));

    let [(tcp, a, _, at_a), (_, b, _, at_b)] =
        [called.unwrap(), answered.unwrap().1].map(|it| it.into_parts().unwrap());
    let [[a_sends, a_reads], [b_sends, b_reads]] = [&a, &b].map(|tls| keys_of(tls).unwrap());
    assert!(a_sends == b_reads && b_sends == a_reads && a_sends != a_reads);
    assert!(at_a.written == at_b.read && at_b.written == at_a.read && at_a.read.min(at_b.read) > 0);
    assert!(Copies::beside(&tcp, &a, at_a, Instant::now()).unwrap().is_none(), "loopback is short");
}

#[test]
fn bytes_that_tcp_holds_up_come_by_datagram_and_only_once() {
    let (mut link, bytes) = (Link::greeted(), Vec::from_iter((0..5_000).map(|it| (it % 251) as u8)));

    link.write(&bytes);

    assert_eq!(link.read(1, b""), bytes);
    assert_eq!(link.read(1, &bytes), b"");
    assert_eq!(link.counts.early_bytes, 5_000);
}

#[test]
fn a_peer_that_never_answers_or_has_other_keys_gets_only_greetings() {
    let mut link = Link::new([[[1; 32], [2; 32]], [[2; 32], [3; 32]]]);
    for _ in 0..20 {
        assert!(!link.is_copying());
        link.now += 300 * MS;
    }
}

#[test]
fn a_forged_datagram_and_one_sent_back_to_its_sender_add_nothing() {
    let mut link = Link::greeted();
    let [own, peers] = link.ends[0].keys;
    for key in [[9; 32], peers] {
        link.ends[0].keys[0] = key;
        assert!(link.ends[0].send(link.now, 905, b"wrong"));
    }
    link.ends[0].socket.send(&[0; 7]).unwrap();
    assert_eq!(link.read(1, b""), b"");

    link.ends[0].keys[0] = own;
    link.write(b"right");
    assert_eq!(link.read(1, b""), b"right");
}

#[test]
fn copies_stop_when_the_peer_falls_silent_and_return_when_it_answers() {
    let mut link = Link::greeted();
    link.now += HEARD_FOR;

    assert!(!link.is_copying());
    assert!(link.is_copying());
}

#[test]
fn copies_give_way_to_a_snapshot_to_a_queue_and_to_heavy_loss() {
    type Trouble = fn(&mut Link);
    let troubles: [(Trouble, u32); 4] = [
        (|link| link.ends[0].note_bulk(link.now), 1),
        (
            |link| {
                link.ends[0].path.review(link.now, || Ok(Reading { round_trip: 310 * MS, ..CALM })).unwrap()
            },
            10,
        ),
        (
            |link| {
                link.ends[0]
                    .path
                    .review(link.now, || Ok(Reading { packets: 100, resent: 6, ..CALM }))
                    .unwrap()
            },
            10,
        ),
        (
            |link| {
                link.ends[0]
                    .path
                    .review(link.now, || Ok(Reading { packets: 100, resent: 2, ..CALM }))
                    .unwrap()
            },
            0,
        ),
    ];
    for (trouble, seconds) in troubles {
        let mut link = Link::greeted();
        trouble(&mut link);
        for _ in 0..seconds {
            assert!(!link.is_copying());
            link.now += 1_000 * MS;
        }
        assert!(link.is_copying());
    }
}

#[test]
fn a_short_link_has_no_copies() {
    assert!(Path::if_long(Instant::now(), Reading { least_round_trip: 30 * MS, ..CALM }).is_none());
}

#[test]
fn a_flood_is_read_only_up_to_the_seconds_allowance() {
    let mut link = Link::greeted();
    for _ in 0..READ_A_SECOND_MAX {
        link.ends[0].socket.send(b"noise").unwrap();
        link.read(1, b"");
    }

    assert_eq!(link.ends[1].read_at(link.now), Some(link.now + 1_000 * MS));
    assert_eq!(link.read(1, b"TCP still flows"), b"TCP still flows");
}

#[test]
fn the_stream_is_whole_whatever_is_lost_repeated_or_out_of_order() {
    for seed in 0..200_u64 {
        let mut noise = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
        let mut bytes = vec![0; 20_000];
        noise.fill(&mut bytes);
        let mut below = |bound: usize| {
            let mut word = [0; 8];
            noise.fill(&mut word);
            usize::from_le_bytes(word) % bound
        };
        let (mut merger, mut carried, mut all, mut next) = (Merger::new(0), 0, Vec::new(), Vec::new());
        while carried < bytes.len() {
            for _ in 0..below(6) {
                let from = (carried + below(3_000)).saturating_sub(500).min(bytes.len());
                merger.hold(from as u64, &bytes[from..(from + below(1_200)).min(bytes.len())]);
            }
            let end = (carried + below(3) * below(900)).min(bytes.len());
            merger.merge(&bytes[carried..end], &mut next);
            all.extend_from_slice(&next);
            carried = end;
            assert!(all.len() >= carried);
        }
        assert_eq!(all, bytes, "seed {seed}");
    }
}

#[test]
fn copies_past_a_gap_are_held_only_up_to_a_bound() {
    let (mut merger, mut stream) = (Merger::new(0), Vec::new());
    merger.hold(u64::MAX, b"far");
    (1..3 * HELD_MAX as u64).for_each(|offset| merger.hold(offset, b"x"));

    assert_eq!(merger.merge(b"x", &mut stream), HELD_MAX);
}

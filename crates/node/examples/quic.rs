//! An experiment: how long a round's messages wait to leave as QUIC datagrams, on one link with a round trip of 170 ms that loses one packet
//! in 1,000. Time is simulated. Parity is counted in the bytes, and is taken to repair every loss. See journal/datagrams.md.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use quinn_proto::congestion::{BbrConfig, ControllerFactory, CubicConfig};
use quinn_proto::{ClientConfig, Connection, DatagramEvent, Endpoint, ServerConfig, TransportConfig};

fn main() {
    for (kb_per_s, link_kb_per_s) in [(110, 37_500), (300, 37_500), (300, 200)] {
        for (name, controller) in [
            ("CUBIC", Arc::new(CubicConfig::default()) as Arc<dyn ControllerFactory + Send + Sync>),
            ("BBR", Arc::new(BbrConfig::default())),
        ] {
            let (mut all, mut opening, mut packets) = (Vec::new(), Vec::new(), [0; 3]);
            for seed in 1..=10 {
                let waits = play(controller.clone(), (kb_per_s, link_kb_per_s), seed, &mut packets);
                opening.extend_from_slice(&waits[..34]);
                all.extend(waits);
            }
            let [all, opening] = [all, opening].map(|mut waits| {
                waits.sort();
                let late = waits.iter().filter(|it| **it > Duration::from_millis(20)).count();
                (100 * late / waits.len(), waits[waits.len() / 2], waits[waits.len() * 99 / 100])
            });
            println!(
                "{kb_per_s} KB/s of {link_kb_per_s}, {name}: (% over 20 ms, median, p99) {all:?}; first 2 s {opening:?}; packets out, back and dropped by a full link {packets:?}"
            );
        }
    }
}

fn play(
    controller: Arc<dyn ControllerFactory + Send + Sync>,
    (kb_per_s, link_kb_per_s): (usize, usize),
    mut seed: u64,
    packets: &mut [u64; 3],
) -> Vec<Duration> {
    let key = rcgen::generate_simple_self_signed(["node".to_string()]).unwrap();
    let mut transport = TransportConfig::default();
    transport.congestion_controller_factory(controller).datagram_send_buffer_size(1 << 30);
    let secret = rustls::pki_types::PrivatePkcs8KeyDer::from(key.signing_key.serialize_der());
    let server = ServerConfig::with_single_cert(vec![key.cert.der().clone()], secret.into()).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(key.cert.der().clone()).unwrap();
    let mut client = ClientConfig::with_root_certificates(Arc::new(roots)).unwrap();
    client.transport_config(Arc::new(transport));
    let addresses = ["127.0.0.1:1", "127.0.0.1:2"].map(|it| it.parse().unwrap());
    let mut endpoints =
        [None, Some(Arc::new(server))].map(|it| Endpoint::new(Default::default(), it, false, None));
    let began = Instant::now();
    let mut ends: [Option<Connection>; 2] =
        [Some(endpoints[0].connect(began, client, addresses[1], "node").unwrap().1), None];
    let (mut wires, mut waits, mut buffer) = ([VecDeque::new(), VecDeque::new()], Vec::new(), Vec::new());
    // The link queues 50 ms, and drops the rest.
    let mut free_at_us = 0;
    let mut unanswered = VecDeque::new();
    for ms in 0..40_000_u64 {
        let now = began + Duration::from_millis(ms);
        if (2_000..32_000).contains(&ms) && ms % 60 == 0 {
            let count = (kb_per_s * 60 * 17 / 16).div_ceil(1_100);
            for _ in 0..count {
                let bytes = Bytes::from([&ms.to_le_bytes()[..], &[0; 1_100]].concat());
                ends[0].as_mut().unwrap().datagrams().send(bytes, false).unwrap();
            }
            unanswered.push_back((ms, count));
        }
        for side in 0..2 {
            while let Some((_, packet)) =
                wires[side].pop_front_if(|(due, _): &mut (u64, BytesMut)| *due <= ms)
            {
                match endpoints[side].handle(now, addresses[1 - side], None, None, packet, &mut buffer) {
                    Some(DatagramEvent::ConnectionEvent(_, event)) => {
                        ends[side].as_mut().unwrap().handle_event(event)
                    }
                    Some(DatagramEvent::NewConnection(it)) => {
                        ends[side] = Some(endpoints[side].accept(it, now, &mut buffer, None).unwrap().1)
                    }
                    _ => {}
                }
            }
            let Some(end) = &mut ends[side] else { continue };
            end.handle_timeout(now);
            while end.datagrams().recv().is_some() {}
            let before = end.stats().frame_tx.datagram;
            buffer.clear();
            while let Some(transmit) = end.poll_transmit(now, 1, &mut buffer) {
                seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
                packets[side] += 1;
                let queued_us = if side == 0 { free_at_us - free_at_us.min(ms * 1_000) } else { 0 };
                if queued_us > 50_000 {
                    packets[2] += 1;
                } else if !(seed >> 33).is_multiple_of(1_000) {
                    if side == 0 {
                        free_at_us = ms * 1_000 + queued_us + (transmit.size * 1_000 / link_kb_per_s) as u64;
                    }
                    wires[1 - side]
                        .push_back((ms + 85 + queued_us / 1_000, BytesMut::from(&buffer[..transmit.size])));
                }
                buffer.clear();
            }
            for _ in before..end.stats().frame_tx.datagram {
                unanswered[0].1 -= 1;
                waits.extend(
                    unanswered.pop_front_if(|it| it.1 == 0).map(|it| Duration::from_millis(ms - it.0)),
                );
            }
        }
    }
    waits.extend(unanswered.iter().map(|it| Duration::from_millis(40_000 - it.0)));
    waits
}

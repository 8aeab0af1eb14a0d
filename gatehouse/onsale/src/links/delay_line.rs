//! Carries IP packets from one host to the others, late, and loses some. It is below TCP, so windows, retransmissions and
//! congestion control meet the real round trip. It needs no netem, which some kernels lack.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, ppoll};
use parking_lot::Mutex;

use super::host::{self, Host, MTU};
use crate::cost;

/// One packet in this many is lost, between any two hosts and in each direction.
const LOSS_ONE_IN: u32 = 1_000;
/// Deliveries wait for the next multiple of this, so that they share wake-ups. That wait counts as lateness.
pub(super) const TICK_US: u64 = 200;
/// A real network does not queue behind the nodes for a processor.
const NICENESS: i32 = -15;
const PACKETS_A_TURN: usize = 64;
/// How often a thread looks whether it should stop, and notes its CPU time.
const UPKEEP_US: u64 = 50_000;

/// What one host's thread has done so far.
#[derive(Default)]
pub(super) struct Counters {
    pub(super) lost: AtomicU64,
    pub(super) cpu_us: AtomicU64,
    /// How many packets were delivered, by how many ticks late they were at most.
    pub(super) delivered: Mutex<BTreeMap<u64, u64>>,
}

/// Serves the host `from` on this thread until `is_over`. `one_way` has its delay to each host.
pub(super) fn run(
    hosts: &[Host],
    from: usize,
    one_way: &[Duration],
    counters: &Counters,
    is_over: &AtomicBool,
) -> io::Result<()> {
    _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
    let (tun, began, mut rng) = (&hosts[from].tun, Instant::now(), fastrand::Rng::with_seed(from as u64));
    let now_us = || began.elapsed().as_micros() as u64;
    // By when each packet is due, and then in the order of arrival.
    let mut in_flight = BTreeMap::<(u64, u64), (usize, Vec<u8>)>::new();
    let (mut buffer, mut arrivals, mut upkeep_us) = ([0; MTU], 0, 0);
    while !is_over.load(Relaxed) {
        for _ in 0..PACKETS_A_TURN {
            let packet = match tun.recv(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                length => &buffer[..length?],
            };
            let Some(to) = destination(packet).filter(|to| *to < hosts.len()) else { continue };
            if rng.u32(..LOSS_ONE_IN) == 0 {
                counters.lost.fetch_add(1, Relaxed);
            } else {
                arrivals += 1;
                in_flight
                    .insert((now_us() + one_way[to].as_micros() as u64, arrivals), (to, packet.to_vec()));
            }
        }
        let turn_us = now_us();
        while let Some(first) = in_flight.first_entry().filter(|first| first.key().0 <= turn_us) {
            let ((due_us, _), (to, packet)) = first.remove_entry();
            *counters.delivered.lock().entry((now_us() - due_us).div_ceil(TICK_US)).or_default() += 1;
            hosts[to].tun.send(&packet)?;
        }
        if turn_us >= upkeep_us {
            counters.cpu_us.store(cost::thread_cpu().as_micros() as u64, Relaxed);
            upkeep_us = turn_us + UPKEEP_US;
        }
        let wake_us = in_flight
            .keys()
            .next()
            .map_or(upkeep_us, |(due_us, _)| due_us.next_multiple_of(TICK_US).min(upkeep_us));
        let pause = Duration::from_micros(wake_us.saturating_sub(now_us()));
        // An interruption only begins the next turn early.
        _ = ppoll(&mut [PollFd::new(tun.as_fd(), PollFlags::POLLIN)], Some(pause.into()), None);
    }
    Ok(())
}

/// `None` for what is not IPv4, such as the kernel's search for IPv6 routers.
fn destination(packet: &[u8]) -> Option<usize> {
    let address: [u8; 4] = *packet.get(16..)?.first_chunk()?;
    (packet[0] >> 4 == 4).then(|| host::number(address.into()))
}

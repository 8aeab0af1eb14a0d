//! Measures one emulated link from its two ends, with ordinary sockets, to compare it with what was asked for.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nix::sys::socket::{setsockopt, sockopt};

use super::emulator::{Emulator, LinksUsage};
use super::host::{MTU, address};

const PINGS: u8 = 21;
/// So that about 100 are lost.
const DATAGRAMS: u32 = 100_000;
/// The headers of IP and TCP, with timestamps. The link carries Ethernet's too.
const TCP_HEADER_BYTES: usize = 52;
const ETHERNET_BYTES: usize = 14;

#[derive(Debug)]
pub struct Calibration {
    pub least_rtt: Duration,
    pub median_rtt: Duration,
    pub loss_percent: f64,
    /// What one TCP connection carried, with its headers, from the limited host and to it.
    pub uplink_mbit: f64,
    pub downlink_mbit: f64,
    /// During those two transfers.
    pub usage: LinksUsage,
}

impl Calibration {
    /// Each transfer lasts for `transfer`, and its second half is measured.
    pub fn of(mbit: u32, rtt: Duration, transfer: Duration) -> Result<Self> {
        let emulator = Emulator::start(&[Some(mbit), None], |_, _| rtt)?;
        let bind = |host: usize| {
            let socket = emulator.hosts()[host].namespace.run(|| Ok(UdpSocket::bind((address(host), 9))?))?;
            socket.connect((address(1 - host), 9))?;
            socket.set_read_timeout(Some(rtt + Duration::from_secs(1)))?;
            anyhow::Ok(socket)
        };
        let (near, far) = (bind(0)?, bind(1)?);
        let (round_trips, loss_percent) = (round_trips(&near, &far)?, loss_percent(&near, &far)?);
        let before = emulator.totals()?;
        Ok(Self {
            least_rtt: round_trips[0],
            median_rtt: round_trips[round_trips.len() / 2],
            loss_percent,
            uplink_mbit: tcp_mbit(&emulator, 0, transfer)?,
            downlink_mbit: tcp_mbit(&emulator, 1, transfer)?,
            usage: emulator.usage_since(&before)?,
        })
    }
}

/// Sorted, and without those that were lost.
fn round_trips(near: &UdpSocket, far: &UdpSocket) -> Result<Vec<Duration>> {
    let ping = |number| {
        let (sent, mut byte) = (Instant::now(), [number]);
        for (from, to) in [(near, far), (far, near)] {
            from.send(&byte).and_then(|_| to.recv(&mut byte)).ok()?;
        }
        (byte == [number]).then(|| sent.elapsed())
    };
    let mut round_trips: Vec<_> = (0..PINGS).filter_map(ping).collect();
    ensure!(!round_trips.is_empty(), "nothing passes over the link");
    round_trips.sort_unstable();
    Ok(round_trips)
}

fn loss_percent(from: &UdpSocket, to: &UdpSocket) -> Result<f64> {
    // The sender blocks before its link's queue is full, and the receiver has room for all, so no queue drops any.
    setsockopt(from, sockopt::SndBuf, &(16 << 10))?;
    setsockopt(to, sockopt::RcvBufForce, &(DATAGRAMS as usize * 1_024))?;
    (0..DATAGRAMS).try_for_each(|_| from.send(&[0]).map(drop))?;
    let received = std::iter::from_fn(|| to.recv(&mut [0]).ok()).count();
    Ok(100.0 - 100.0 * received as f64 / f64::from(DATAGRAMS))
}

fn tcp_mbit(emulator: &Emulator, from: usize, transfer: Duration) -> Result<f64> {
    let listener =
        emulator.hosts()[1 - from].namespace.run(|| Ok(TcpListener::bind((address(1 - from), 0))?))?;
    let mut sender =
        emulator.hosts()[from].namespace.run(|| Ok(TcpStream::connect(listener.local_addr()?)?))?;
    let (mut receiver, _) = listener.accept()?;
    // It ends when the receiver is closed, or at the latest when the link is gone.
    sender.set_write_timeout(Some(transfer))?;
    thread::spawn(move || while sender.write_all(&[0; 1 << 16]).is_ok() {});
    let mut half = || {
        let (began, mut bytes, mut buffer) = (Instant::now(), 0, vec![0; 4 << 20]);
        while began.elapsed() < transfer / 2 {
            bytes += receiver.read(&mut buffer)?;
        }
        anyhow::Ok(8.0 * bytes as f64 / began.elapsed().as_micros() as f64)
    };
    half()?;
    Ok(half()? * (MTU + ETHERNET_BYTES) as f64 / (MTU - TCP_HEADER_BYTES) as f64)
}

//! Links whose round trip takes seconds.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use crate::rig::{Net, TIMEOUT, id};

const ONE_WAY: Duration = Duration::from_millis(1500);

/// Passes on the bytes, and then their end, [`ONE_WAY`] late.
fn relay(from: &TcpStream, to: &TcpStream) {
    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
    let (sender, on_the_way) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = [0; 1 << 14];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            _ = sender.send((Instant::now(), buffer[..length].to_vec()));
        }
        _ = sender.send((Instant::now(), Vec::new()));
    });
    thread::spawn(move || {
        for (sent, bytes) in on_the_way {
            thread::sleep(ONE_WAY.saturating_sub(sent.elapsed()));
            _ = to.write_all(&bytes);
        }
        _ = to.shutdown(Shutdown::Write);
    });
}

/// Lets both ends' dials through at one moment. Returns whether either has to dial again.
fn dials_again() -> bool {
    let (mut net, (sender, dials)) = (Net::new(), mpsc::channel());
    let _nodes = [0, 1].map(|index| {
        let (listener, other) = (TcpListener::bind((net.host.as_str(), 0)).unwrap(), usize::from(1 - index));
        let address = &mut net.network.subnets[0].members[other].addresses.peer;
        let target = std::mem::replace(address, listener.local_addr().unwrap().to_string());
        let (node, sender) = (net.start(id(0, index)), sender.clone());
        net.network.subnets[0].members[other].addresses.peer = target.clone();
        thread::spawn(move || {
            listener.incoming().try_for_each(|near| sender.send((near.unwrap(), target.clone())))
        });
        node
    });
    for (near, target) in [(); 2].map(|()| dials.recv_timeout(TIMEOUT).unwrap()) {
        let far = TcpStream::connect(target).unwrap();
        relay(&near, &far);
        relay(&far, &near);
    }
    dials.recv_timeout(20 * ONE_WAY).is_ok()
}

/// Bug 711. A stall of the machine can bring the two handshakes' ends close enough to settle the race, so it is run several times.
#[test]
fn two_far_nodes_that_dial_each_other_at_once_keep_one_connection() {
    let runs = [(); 8].map(|()| thread::spawn(dials_again));
    assert_eq!(runs.map(|run| run.join().unwrap()), [false; 8]);
}

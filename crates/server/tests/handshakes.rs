//! A gateway's thread sleeps until its next burst whenever it has nothing to run, so each pause is part of a new client's wait.

use std::io::Write;
use std::net::TcpStream;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use hyper::Uri;
use tess_net::Listener;
use tess_protocol::api::Request;
use tess_server::{ADMIN_LIMITS, Acceptor, Limits, Proxies, Server, Service, SessionId};
use tokio::sync::mpsc;
use tokio::{runtime, task};

const UPGRADE: &str = "GET /v1/socket HTTP/1.1\r\nHost: gateway\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
    Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";

/// Tells how often the thread had paused when each socket opened.
struct Openings(Arc<AtomicUsize>, mpsc::UnboundedSender<usize>);

impl Service for Openings {
    fn opened(&self, _: SessionId, _: &Uri) {
        self.1.send(self.0.load(Ordering::Relaxed)).unwrap();
    }

    fn requests(&self, _: SessionId, _: Vec<Request>) {}

    fn closed(&self, _: SessionId) {}
}

#[test]
fn a_handshake_begins_in_the_burst_that_takes_its_dial() {
    let pauses = Arc::new(AtomicUsize::new(0));
    let (counter, mut builder) = (pauses.clone(), runtime::Builder::new_current_thread());
    builder.enable_all().on_thread_park(move || _ = counter.fetch_add(1, Ordering::Relaxed));

    let pauses_before = builder.build_local(Default::default()).unwrap().block_on(async {
        let (listener, limits) = (
            Listener::bind("127.0.0.1:0").await.unwrap(),
            Limits { queues_handshakes: true, ..ADMIN_LIMITS },
        );
        let mut client = TcpStream::connect(listener.addresses()[0]).unwrap();
        client.write_all(UPGRADE.as_bytes()).unwrap();
        // The kernel may deliver it after `write` has returned.
        std::thread::sleep(std::time::Duration::from_millis(200));
        let (acceptor, mut dials) = Acceptor::new((1, 1), 1, &limits, Proxies::default());
        let (opened, mut openings) = mpsc::unbounded_channel();
        pauses.store(0, Ordering::Relaxed);
        task::spawn_local(acceptor.accept(listener, 1, false));
        task::spawn_local(Server::new(limits).serve_dials(
            dials.remove(0),
            None,
            Rc::new(Openings(pauses, opened)),
        ));
        openings.recv().await.unwrap()
    });

    assert!(pauses_before <= 1, "only the dial itself may wait for a burst, but there were {pauses_before}");
}

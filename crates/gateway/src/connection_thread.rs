//! A thread that serves some of the clients' sockets. It does all that concerns one connection: TLS, frames, and decoding and
//! encoding. What the connections share is on the main thread, with which it exchanges batches.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use hyper::Uri;
use tess_client::clock;
use tess_protocol::SubnetId;
use tess_protocol::api::{Request, Response};
use tess_server::{
    CertificateBytes, Dials, Limits, Proxies, Server, ServerCertificate, Service, SessionId, TlsAcceptor,
    parameter,
};
use tokio::sync::{Notify, mpsc};
use tokio::{task, time};

use crate::late_states::LateStates;
use crate::metrics::{self, Samples};
use crate::pacer::Pacer;

/// While this much of its requests waits for the main thread, a thread reads no socket.
const WAITING_BYTES_MAX: usize = 2 << 20;
const PAUSE_POLL: Duration = Duration::from_millis(1);

/// What a connection thread tells the main thread.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Input {
    /// With the subnet of those requests that name none.
    Opened(SessionId, SubnetId),
    Requests(SessionId, Vec<Request>),
    /// The client does not keep up with its updates, until [`Input::Drained`].
    Full(SessionId),
    Drained(SessionId),
    Closed(SessionId),
    /// The answer to [`Output::Sample`].
    Samples(Question, Samples),
    /// The process of this thread has ended, and all its sessions with it.
    Lost(usize),
}

/// What the main thread tells a connection thread.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Output {
    Respond(SessionId, Response),
    /// Asks for [`Input::Drained`], once the session has room.
    AwaitRoom(SessionId),
    /// Ends a session, or all of them, once what is queued has been written, and tells the clients why.
    Close(Option<SessionId>, String),
    Sample(Question),
    /// The gateway's new certificate, for a worker. Threads share the gateway's own.
    Certificate(CertificateBytes),
}

/// One request for one thread's samples.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Question {
    pub(crate) number: u64,
    pub(crate) thread: usize,
}

/// Messages between threads, whose bytes count towards a total until they are dropped.
pub(crate) struct Batch<T> {
    pub(crate) messages: Vec<T>,
    /// By [`clock::now`].
    pub(crate) made_at: Instant,
    pub(crate) bytes: usize,
    total: Unhandled,
}

/// The bytes of the batches that one side has made, and that have not yet been dropped.
#[derive(Clone, Default)]
pub(crate) struct Unhandled(Arc<AtomicUsize>);

/// All that a connection thread needs.
pub(crate) struct ConnectionThread {
    pub(crate) limits: Limits,
    pub(crate) proxies: Proxies,
    pub(crate) tls: Option<Tls>,
    pub(crate) dials: Dials,
    pub(crate) inputs: mpsc::UnboundedSender<Batch<Input>>,
    pub(crate) outputs: mpsc::UnboundedReceiver<Batch<Output>>,
}

/// A certificate, and the acceptor that presents it.
#[derive(Clone)]
pub(crate) struct Tls {
    pub(crate) certificate: Arc<ServerCertificate>,
    acceptor: TlsAcceptor,
}

impl Tls {
    pub(crate) fn new(certificate: Arc<ServerCertificate>) -> anyhow::Result<Self> {
        Ok(Self { acceptor: certificate.clone().acceptor()?, certificate })
    }
}

/// Gathers the inputs of one burst.
struct Inbox {
    server: Rc<Server>,
    certificate: Option<Arc<ServerCertificate>>,
    inputs: RefCell<Vec<Input>>,
    bytes: Cell<usize>,
    /// The server's count of received bytes when requests last came.
    counted_bytes: Cell<u64>,
    sent_bytes: Unhandled,
    has_inputs: Notify,
    late_states: RefCell<LateStates>,
}

impl Unhandled {
    pub(crate) fn bytes(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }

    pub(crate) async fn until_few(&self) {
        while self.bytes() > WAITING_BYTES_MAX {
            time::sleep(PAUSE_POLL).await;
        }
    }
}

impl<T> Batch<T> {
    pub(crate) fn new(made_at: Instant, messages: Vec<T>, bytes: usize, total: &Unhandled) -> Self {
        total.0.fetch_add(bytes, Ordering::Relaxed);
        Self { messages, made_at, bytes, total: total.clone() }
    }
}

impl<T> Drop for Batch<T> {
    fn drop(&mut self) {
        self.total.0.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

impl ConnectionThread {
    /// Runs in a local runtime, and returns when the main thread has ended.
    pub(crate) async fn run(mut self, pacer: Arc<Pacer>) {
        let server = Server::new(self.limits);
        server.expect_proxies(self.proxies);
        let (inputs, bytes, counted_bytes, sent_bytes, has_inputs, late_states) = Default::default();
        let (certificate, acceptor) = self.tls.map(|tls| (tls.certificate, tls.acceptor)).unzip();
        let inbox = Rc::new(Inbox {
            server: server.clone(),
            certificate,
            inputs,
            bytes,
            counted_bytes,
            sent_bytes,
            has_inputs,
            late_states,
        });
        task::spawn_local(server.serve_dials(self.dials, acceptor, inbox.clone()));
        task::spawn_local(inbox.clone().send_batches(self.inputs, pacer));
        while let Some(mut batch) = self.outputs.recv().await {
            let waited = clock::now().saturating_duration_since(batch.made_at);
            batch.messages.drain(..).for_each(|output| inbox.perform(output, waited));
        }
    }
}

impl Inbox {
    async fn send_batches(
        self: Rc<Self>,
        main_thread: mpsc::UnboundedSender<Batch<Input>>,
        pacer: Arc<Pacer>,
    ) {
        loop {
            self.has_inputs.notified().await;
            pacer.others_have_run().await;
            _ = main_thread.send(Batch::new(
                clock::now(),
                self.inputs.take(),
                self.bytes.take(),
                &self.sent_bytes,
            ));
            self.sent_bytes.until_few().await;
            self.pause_if_behind();
        }
    }

    fn pause_if_behind(&self) {
        self.server.set_paused(self.bytes.get() + self.sent_bytes.bytes() > WAITING_BYTES_MAX);
    }

    fn push(&self, input: Input) {
        let mut inputs = self.inputs.borrow_mut();
        if inputs.is_empty() {
            self.has_inputs.notify_one();
        }
        inputs.push(input);
    }

    fn perform(&self, output: Output, waited: Duration) {
        match output {
            Output::Respond(session, _) if !self.server.is_open(session) => {}
            Output::Respond(session, response) => {
                let tell = |request| self.push(Input::Requests(session, vec![request]));
                let screened = self.late_states.borrow_mut().screen(session, response, waited, tell);
                let Some(response) = screened else { return };
                self.server.respond(session, &response);
                if matches!(response, Response::Update(..)) && !self.server.has_room(session) {
                    self.push(Input::Full(session));
                }
            }
            Output::AwaitRoom(session) if self.server.has_room(session) => self.push(Input::Drained(session)),
            Output::AwaitRoom(_) => {}
            Output::Close(Some(session), reason) => self.server.close(session, &reason),
            Output::Close(None, reason) => self.server.close_all(&reason),
            Output::Sample(question) => self.push(Input::Samples(question, metrics::of_thread(&self.server))),
            // The gateway has found it usable.
            Output::Certificate(bytes) => _ = self.certificate.as_ref().map(|own| own.replace(bytes)),
        }
    }
}

impl Service for Inbox {
    fn opened(&self, session: SessionId, uri: &Uri) {
        // A number that does not parse names no subnet, so that its requests are rejected and not misrouted.
        let subnet = parameter(uri, "subnet").map_or(0, |number| number.parse().unwrap_or(u16::MAX));
        self.push(Input::Opened(session, SubnetId(subnet)));
    }

    fn requests(&self, session: SessionId, requests: Vec<Request>) {
        let received = self.server.traffic().received_bytes;
        let encoded = (received - self.counted_bytes.replace(received)) as usize;
        self.bytes.update(|bytes| bytes + encoded + size_of_val(&requests[..]));
        self.late_states.borrow_mut().requested(session, &requests);
        self.push(Input::Requests(session, requests));
        self.pause_if_behind();
    }

    fn drained(&self, session: SessionId) {
        self.push(Input::Drained(session));
    }

    fn closed(&self, session: SessionId) {
        self.late_states.borrow_mut().closed(session);
        self.push(Input::Closed(session));
    }
}

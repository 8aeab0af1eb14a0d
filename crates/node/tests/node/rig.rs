use std::io::{self, PipeWriter, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, mem};

use anyhow::Result;
use tempfile::TempDir;
use tess_crypto::{Hash, SecretKey};
use tess_disk::Disk;
use tess_node::{Build, Conditions, Config, ControlMessage, Opened, Sabotage};
use tess_protocol::api::{Phase, Request, Response, Status};
use tess_protocol::{
    Addresses, Height, Identity, Network, NodeId, NodeIndex, NodeSet, SubnetId, Time, decode, encode,
};
use tess_replica::{ConnectionId, Core, Effect, Input, LinkWork, PeerMessage};
use tokio_tungstenite::tungstenite::{self, WebSocket};

/// Only ever waited out by a test that is failing.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);

/// The peer that every node holds back.
pub(crate) const OVER_BUDGET: NodeId = id(1, 3);

pub(crate) const fn id(subnet: u16, index: u8) -> NodeId {
    NodeId { subnet: SubnetId(subnet), index: NodeIndex(index) }
}

pub(crate) fn eventually(mut happened: impl FnMut() -> bool) {
    let began = Instant::now();
    while !happened() {
        assert!(began.elapsed() < TIMEOUT, "it never happened");
        thread::sleep(Duration::from_millis(5));
    }
}

/// Two subnets of four, on a loopback address of their own. No node runs until it is started.
pub(crate) struct Net {
    pub(crate) dir: TempDir,
    pub(crate) host: String,
    pub(crate) network: Network,
    pub(crate) identities: Vec<Identity>,
}

impl Net {
    pub(crate) fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let seed = Hash::of(dir.path().as_os_str().as_encoded_bytes()).0;
        let host = format!("127.{}.{}.{}", 1 + seed[0] % 254, seed[1], 1 + seed[2] % 254);
        let address = |base: u16, node: NodeId| {
            format!("{host}:{}", base + node.subnet.0 * 10 + u16::from(node.index.0))
        };
        let addresses = |node| Addresses { peer: address(7100, node), api: address(7200, node) };
        let (network, identities) = Network::deal(seed, SecretKey::from_seed(seed).public(), 2, 4, addresses);
        Self { dir, host, network, identities }
    }

    pub(crate) fn addresses(&self, node: NodeId) -> &Addresses {
        &self.network.member(node).unwrap().addresses
    }

    /// Writes the node's files, as they stand in `self` now.
    pub(crate) fn config(&self, node: NodeId) -> Config {
        let path = |name: &str| self.dir.path().join(format!("{name}-{node}"));
        let identity = self.identities.iter().find(|identity| identity.node == node).unwrap();
        fs::write(path("network"), serde_json::to_vec(&self.network).unwrap()).unwrap();
        fs::write(path("identity"), serde_json::to_vec(identity).unwrap()).unwrap();
        fs::set_permissions(path("identity"), fs::Permissions::from_mode(0o600)).unwrap();
        let mut config = Config::new(path("network"), path("identity"), path("data"));
        config.listen.admin =
            Some(format!("{}:{}", self.host, 7300 + node.subnet.0 * 10 + u16::from(node.index.0)));
        config
    }

    pub(crate) fn start(&self, node: NodeId) -> Node {
        Node::start(self.config(node)).unwrap()
    }
}

pub(crate) struct Node {
    pub(crate) id: NodeId,
    pub(crate) api: String,
    pub(crate) admin: String,
    effects: Arc<Mutex<Vec<Effect>>>,
    inputs: Receiver<Input>,
    obeyed: Receiver<()>,
    orders: Option<PipeWriter>,
    thread: Option<JoinHandle<Result<()>>>,
}

impl Node {
    /// Returns once it listens, or with the reason why it never will.
    pub(crate) fn start(config: Config) -> Result<Self> {
        let replica = config.replica()?;
        let id = replica.identity.node;
        let api =
            config.listen.api.clone().unwrap_or(replica.network.member(id).unwrap().addresses.api.clone());
        let admin = config.listen.admin.clone().unwrap();
        let ((seen, inputs), (obeying, obeyed), (pipe, orders)) =
            (mpsc::channel(), mpsc::channel(), io::pipe()?);
        let puppet = Puppet { id, effects: Arc::default(), seen, obeying };
        let effects = puppet.effects.clone();
        let thread = Some(thread::spawn(move || tess_node::serve(&config, &puppet, pipe.into())));
        let mut node = Self { id, api, admin, effects, inputs, obeyed, orders: Some(orders), thread };
        // The first line is read before the node starts, and the second only once it has.
        for _ in 0..2 {
            if node.try_impose(Conditions::default()).is_err() {
                return Err(node.wait().unwrap_err());
            }
        }
        Ok(node)
    }

    pub(crate) fn impose(&mut self, conditions: Conditions) {
        self.try_impose(conditions).unwrap();
    }

    fn try_impose(&mut self, conditions: Conditions) -> Result<()> {
        let line = serde_json::to_string(&ControlMessage { conditions, ..ControlMessage::default() })?;
        writeln!(self.orders.as_ref().unwrap(), "{line}")?;
        Ok(self.obeyed.recv_timeout(TIMEOUT)?)
    }

    /// Waits for it to stop by itself.
    pub(crate) fn wait(&mut self) -> Result<()> {
        self.thread.take().unwrap().join().unwrap()
    }

    /// The effects come out of one poll.
    pub(crate) fn act(&self, effects: impl IntoIterator<Item = Effect>) {
        self.effects.lock().unwrap().extend(effects);
    }

    pub(crate) fn send(&self, to: &Node, messages: impl IntoIterator<Item = PeerMessage>) {
        let (subnet, to) = (to.id.subnet, NodeSet::only(to.id.index));
        self.act(messages.into_iter().map(|message| Effect::Send { subnet, to, message }));
    }

    /// Sends until something gets through, as a replica would, and then until all of that has.
    pub(crate) fn reach(&self, to: &Node) {
        let mut sent = 0;
        eventually(|| {
            sent += 1;
            self.send(to, [note(sent)]);
            to.inputs.recv_timeout(Duration::from_millis(100)).is_ok_and(
                |input| matches!(input, Input::Peer(from, PeerMessage::FetchBlocks(_)) if from == self.id),
            )
        });
        self.send(to, [note(u64::MAX)]);
        while to.next_note() != (self.id, u64::MAX) {}
    }

    pub(crate) fn next_input(&self) -> Input {
        self.inputs.recv_timeout(TIMEOUT).unwrap()
    }

    pub(crate) fn next_message(&self) -> (NodeId, PeerMessage) {
        loop {
            if let Input::Peer(from, message) = self.next_input() {
                return (from, message);
            }
        }
    }

    pub(crate) fn next_note(&self) -> (NodeId, u64) {
        match self.next_message() {
            (from, PeerMessage::FetchBlocks(Height(number))) => (from, number),
            _ => panic!("expected a note"),
        }
    }

    /// Takes the inputs so far, and tells whether this note is among them.
    pub(crate) fn has_received_note(&self, number: u64) -> bool {
        let is_it =
            |input| matches!(input, Input::Peer(_, PeerMessage::FetchBlocks(it)) if it == Height(number));
        self.inputs.try_iter().any(is_it)
    }

    pub(crate) fn next_link_work(&self) -> (NodeId, LinkWork) {
        loop {
            if let Input::LinkWork(peer, work) = self.next_input() {
                return (peer, work);
            }
        }
    }

    pub(crate) fn next_requests(&self) -> (ConnectionId, Vec<Request>) {
        loop {
            if let Input::Requests(connection, requests) = self.next_input() {
                return (connection, requests);
            }
        }
    }

    pub(crate) fn metric(&self, name: &str) -> u64 {
        let (_, text) = http(&self.admin, "GET /metrics", b"");
        let text = String::from_utf8(text).unwrap();
        text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
    }

    pub(crate) fn socket(&self) -> WebSocket<TcpStream> {
        tungstenite::client(format!("ws://{}/v1/socket", self.api), connect(&self.api)).unwrap().0
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.orders = None;
        if self.thread.is_some() && !thread::panicking() {
            self.wait().unwrap();
        }
    }
}

/// A small urgent message that tests can tell from others.
pub(crate) fn note(number: u64) -> PeerMessage {
    PeerMessage::FetchBlocks(Height(number))
}

pub(crate) fn bulk(bytes: usize) -> PeerMessage {
    let filling: Vec<u8> = (0..bytes).map(|at| (at % 251) as u8).collect();
    let pieces = vec![filling];
    PeerMessage::Piece(decode(&encode(&(Hash::default(), 0u64, pieces))).unwrap())
}

pub(crate) fn connect(address: &str) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

/// Reads until the other end closes the connection, politely or not.
pub(crate) fn read_until_closed(socket: &mut impl Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    if let Err(error) = socket.read_to_end(&mut bytes) {
        assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
    }
    bytes
}

/// The head and the body of the reply.
pub(crate) fn http(address: &str, line: &str, body: &[u8]) -> (String, Vec<u8>) {
    http_over(connect(address), line, body)
}

pub(crate) fn http_over(mut socket: impl Read + Write, line: &str, body: &[u8]) -> (String, Vec<u8>) {
    let head = format!("{line} HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
    socket.write_all(&[head.as_bytes(), body].concat()).unwrap();
    let mut reply = read_until_closed(&mut socket);
    let body = reply.split_off(reply.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4);
    (String::from_utf8(reply).unwrap(), body)
}

/// Answers for its status by itself. It shows the test all other inputs, and does what the test says.
#[derive(Clone)]
struct Puppet {
    id: NodeId,
    effects: Arc<Mutex<Vec<Effect>>>,
    seen: Sender<Input>,
    obeying: Sender<()>,
}

impl Build for Puppet {
    fn open(&self, _: tess_replica::Config, _: Arc<dyn Disk>, now: Time) -> Result<Opened> {
        Ok((Box::new(Polled { puppet: self.clone(), last: now }), Vec::new()))
    }

    fn sabotage(&self, _: Sabotage) -> Result<()> {
        Ok(self.obeying.send(())?)
    }
}

struct Polled {
    puppet: Puppet,
    last: Time,
}

impl Core for Polled {
    fn handle(&mut self, now: Time, input: Input) {
        match input {
            Input::MayBegin
            | Input::WallClock(_)
            | Input::CpuTime(_)
            | Input::Prepared(_)
            | Input::PeerVersion(..) => {}
            Input::Requests(connection, requests) if let [Request::Status(tag)] = requests[..] => {
                let status = Response::Status(tag, Box::new(self.status(now)));
                self.puppet.effects.lock().unwrap().push(Effect::Respond(connection, status));
            }
            input => _ = self.puppet.seen.send(input),
        }
    }

    fn poll(&mut self, now: Time) -> Vec<Effect> {
        self.last = now;
        mem::take(&mut self.puppet.effects.lock().unwrap())
    }

    fn deadline(&self) -> Time {
        self.last + Duration::from_millis(2)
    }

    fn ready_for(&self, peer: NodeId) -> Time {
        if peer == OVER_BUDGET { self.last + Duration::from_millis(200) } else { Time(0) }
    }

    fn status(&self, _: Time) -> Status {
        Status {
            node: self.puppet.id,
            phase: Phase::Behind,
            notarized: Height(9),
            finalized: Height(8),
            executed: Height(7),
            certificate: None,
            rounds: Vec::new(),
            backlogs: vec![(SubnetId(1), 3)],
            busiest: Vec::new(),
            liars: Vec::new(),
            evidence: Vec::new(),
            metrics: vec![("tess_calls_total{verdict=\"replied\"}".into(), 5)],
        }
    }
}

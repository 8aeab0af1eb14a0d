//! Two subnets of four real replicas on one thread, to draw samples from and to feed mutants to.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use fastrand::Rng;
use probe::{Message, Op, script};
use tess_crypto::{Hash, SecretKey};
use tess_disk::MemoryDisk;
use tess_protocol::api::{Read, Request, Response};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::manager::{CREATE, Create, DEPLOY};
use tess_protocol::*;
use tess_replica::{
    Config, ConnectionId, Core, Effect, Input, PeerMessage, Replica, StreamMessage, StreamRequest, Worker,
    WorkerKind,
};
use tess_state::Download;

pub(crate) static PROBE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../cells/probe");
    tess_build::build_cell_once(source).expect("the probe cell builds")
});

/// Node numbers: four of subnet 0, then four of subnet 1.
pub(crate) const VICTIM: usize = 0;
pub(crate) const LIAR: usize = 3;
pub(crate) const FOREIGN_LIAR: usize = 4;

const TICK: Duration = Duration::from_millis(20);
const SAMPLES_OF_A_KIND_MAX: usize = 8;
const SAMPLE_BYTES_MAX: usize = 8 << 10;

type Node = (Replica, BTreeMap<WorkerKind, Box<dyn Worker>>);

pub(crate) struct Bench {
    pub(crate) network: Arc<Network>,
    pub(crate) identities: Vec<Identity>,
    pub(crate) messages: Samples,
    pub(crate) requests: Samples,
    pub(crate) responses: Samples,
    nodes: Vec<Node>,
    now: Time,
    in_flight: Vec<(usize, Input)>,
    clients: u64,
}

/// The newest few of each kind, so that rare kinds are drawn as often as common ones.
#[derive(Default)]
pub(crate) struct Samples(BTreeMap<[u8; 2], VecDeque<Vec<u8>>>);

impl Samples {
    fn keep(&mut self, kind: [u8; 2], bytes: Vec<u8>) {
        if bytes.len() <= SAMPLE_BYTES_MAX {
            let kept = self.0.entry(kind).or_default();
            kept.push_front(bytes);
            kept.truncate(SAMPLES_OF_A_KIND_MAX);
        }
    }

    pub(crate) fn draw(&self, rng: &mut Rng) -> Vec<u8> {
        rng.choice(self.0.values()).and_then(|kept| rng.choice(kept)).expect("the bench has run").clone()
    }

    pub(crate) fn all(&self) -> Vec<Vec<u8>> {
        self.0.values().flatten().cloned().collect()
    }
}

pub(crate) fn key(client: u64) -> SecretKey {
    SecretKey::from_seed(Hash::of(&client.to_le_bytes()).0)
}

pub(crate) fn probe(subnet: u16) -> CellId {
    CellId { subnet: SubnetId(subnet), tenant: TenantId::OPERATOR, number: 1 }
}

impl Bench {
    /// With a probe on each subnet, and samples of everything.
    pub(crate) fn new() -> Self {
        tess_failpoints::set_only([tess_failpoints::Failpoint::ForgeableSignatures]);
        let (network, identities) = Network::deal([3; 32], key(0).public(), 2, 4, |_| Addresses::default());
        let (network, now) = (Arc::new(network), Time(1_800_000_000_000_000));
        let open = |identity: &Identity| {
            let config = Config {
                network: network.clone(),
                identity: identity.clone(),
                memory_budget_bytes: 64 << 20,
                module_cache: None,
                disk_readers: None,
                stopwatch: None,
                stop_at: None,
                timing: Default::default(),
                test_limits: Default::default(),
                key_store: None,
            };
            let disk = MemoryDisk::new();
            tess_replica::mark_founder(&disk).expect("a new disk has room");
            let (replica, workers) =
                tess_replica::open(config, Arc::new(disk), now).expect("an empty disk opens");
            (replica, workers.into_iter().collect())
        };
        let nodes = identities.iter().map(open).collect();
        let (messages, requests, responses, in_flight) = Default::default();
        let mut bench =
            Self { network, identities, messages, requests, responses, nodes, now, in_flight, clients: 0 };

        bench.run(150);
        let create = encode(&Create { number: 1, name: None, module: Hash::of(&PROBE), args: Vec::new() });
        for (nonce, method, args) in [(0, DEPLOY, &*PROBE), (1, CREATE, &create)] {
            for (subnet, node) in [(0, VICTIM), (1, FOREIGN_LIAR)] {
                let manager = CellId::manager(SubnetId(subnet), TenantId::OPERATOR);
                let call = bench.sign(&key(0), manager, Nonce(nonce), method, args);
                bench.ask(node, Request::Call(call));
            }
            bench.run(50);
        }
        for _ in 0..3 {
            bench.stir();
            bench.run(50);
        }
        bench
    }

    pub(crate) fn sign(
        &self,
        key: &SecretKey,
        cell: CellId,
        nonce: Nonce,
        method: &str,
        args: &[u8],
    ) -> SignedCall {
        Call { network: self.network.id, cell, nonce, method, args }
            .sign(key)
            .expect("it is within the limits")
    }

    pub(crate) fn new_client(&mut self) -> SecretKey {
        self.clients += 1;
        key(self.clients)
    }

    /// Sends one of each request, and the messages that a healthy network has no need of.
    pub(crate) fn stir(&mut self) {
        let address = |cell: CellId| decode(&encode(&cell)).expect("the SDK has the same addresses");
        let manager = CellId::manager(SubnetId(0), TenantId::OPERATOR);
        let onward = Message::run(address(probe(1)), &[Op::Add(1), Op::Log("hello".into())], 1);
        let random = Message::new(address(manager), "random", Vec::new(), 2);
        let ops = [Op::Put(vec![1], vec![2; 9]), Op::Send(random), Op::Forward(onward)];
        for (cell, ops) in [(probe(0), &ops[..]), (probe(0), &ops[..1]), (probe(1), &[])] {
            let client = self.new_client();
            self.ask(VICTIM, Request::Call(self.sign(&client, cell, Nonce(0), "run", &script(ops))));
        }
        let ranges =
            vec![KeyRange::only(keys::cell(probe(0))), KeyRange::under(keys::cell_data(probe(0), b"c"))];
        self.ask(VICTIM, Request::Read(1, Read { height_min: Height(1), ranges }));
        self.ask(VICTIM, Request::Certificate(2, Some(self.certified().height)));
        self.ask(VICTIM, Request::Status(3));

        let Header { height, root, .. } = self.certified();
        let pieces = Download::new(height.0, root).requests(&mut tess_state::State::in_memory(), 2);
        let batches = self.messages.all().into_iter().filter_map(|bytes| match decode(&bytes) {
            Ok(PeerMessage::Batch(batch)) => Some(batch.id()),
            _ => None,
        });
        let rare = [
            PeerMessage::FetchBatches(batches.take(2).collect()),
            PeerMessage::FetchCertificate(height),
            PeerMessage::FetchBlocks(Height(4)),
            PeerMessage::FetchSnapshots,
        ];
        for message in rare.into_iter().chain(pieces.into_iter().map(PeerMessage::FetchPiece)) {
            self.send(LIAR, VICTIM, message);
        }
        let request = StreamRequest { next_slice: Some(0), acknowledged: 0, credit: 3 };
        self.send(FOREIGN_LIAR, VICTIM, PeerMessage::Stream(StreamMessage::Request(request)));
        self.send(FOREIGN_LIAR, VICTIM, PeerMessage::Stream(StreamMessage::Probe));
    }

    /// The victim's newest.
    pub(crate) fn certified(&self) -> Header {
        self.nodes[VICTIM].0.status(self.now).certificate.expect("the subnet has started").header
    }

    pub(crate) fn run(&mut self, ticks: u32) {
        for _ in 0..ticks {
            self.now = self.now + TICK;
            for (node, input) in std::mem::take(&mut self.in_flight) {
                self.nodes[node].0.handle(self.now, input);
            }
            (0..self.nodes.len()).for_each(|node| self.poll(node));
        }
    }

    /// Has the victim act on this at once, workers and all.
    pub(crate) fn feed(&mut self, input: Input) {
        self.nodes[VICTIM].0.handle(self.now, input);
        self.poll(VICTIM);
    }

    fn poll(&mut self, node: usize) {
        let mut has_worked = true;
        while std::mem::take(&mut has_worked) {
            for effect in self.nodes[node].0.poll(self.now) {
                match effect {
                    Effect::Send { subnet, to, message } => {
                        for index in to.iter() {
                            self.send(
                                node,
                                usize::from(subnet.0) * 4 + usize::from(index.0),
                                message.clone(),
                            );
                        }
                    }
                    Effect::Respond(_, response) => self.hear(&response),
                    Effect::Notice(_) => {}
                    Effect::Work(job) => {
                        let (replica, workers) = &mut self.nodes[node];
                        let worker = workers.get_mut(&job.lane()).expect("every lane has a worker");
                        for done in worker.run(vec![job]) {
                            replica.handle(self.now, Input::Done(done));
                        }
                        has_worked = true;
                    }
                    Effect::Halt(why) => panic!("node {node} halted: {why}"),
                    Effect::Directory(..) | Effect::Switch(..) => {
                        panic!("node {node} changes its epoch without an order")
                    }
                    Effect::SetAside => panic!("node {node} doubts its peers' chain"),
                    Effect::Restart => panic!("node {node} restarts, though no read has failed"),
                }
            }
        }
    }

    fn send(&mut self, from: usize, to: usize, message: PeerMessage) {
        if to == VICTIM || from == VICTIM {
            let bytes = encode(&message);
            let inner = match &message {
                PeerMessage::Consensus(_, inner) => encode(inner)[0],
                PeerMessage::Stream(inner) => encode(inner)[0],
                PeerMessage::Batch(batch) => batch.is_for_any_block().into(),
                _ => 0,
            };
            self.messages.keep([bytes[0], inner], bytes);
        }
        self.in_flight.push((to, Input::Peer(self.identities[from].node, message)));
    }

    fn ask(&mut self, node: usize, request: Request) {
        self.requests.keep([encode(&request)[0], 0], encode(&vec![&request]));
        self.in_flight.push((node, Input::Requests(ConnectionId::local(0), vec![request])));
    }

    fn hear(&mut self, response: &Response) {
        self.responses.keep([encode(response)[0], 0], encode(&vec![response]));
    }
}

//! What a story does as a client. Everything goes through the real client's dispatcher, so all of it is verified.

use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_client::dispatch::{Done, Job, Question};
use tess_client::{Client, Error, Reading, Receipt};
use tess_crypto::{Hash, SecretKey};
use tess_liar::CostlyCall;
use tess_protocol::api::{ReadAt, Response, Status};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::manager::{self, Create};
use tess_protocol::time_proof::TimeProof;
use tess_protocol::{CellId, Header, NodeId, SignedCall, SubnetId, TenantId, Time, Verdict, decode, encode};
use tess_replica::Core;

use crate::{Setup, Sim};

/// How long a client goes on asking.
const TIMEOUT: Duration = Duration::from_secs(120);

static PROBE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../cells/probe");
    tess_build::build_cell_once(source).expect("the probe cell builds")
});

/// Uses about a million gas. A `memory.grow` that fails costs far more gas than time, which keeps the simulator quick.
const COSTLY_CELL: &str = r#"(module (memory 1)
    (global (export "__heap_base") i32 (i32.const 1024))
    (func (export "call:burn") (result i64) (local $turns i32)
        (loop
            (drop (memory.grow (i32.const -1)))
            (br_if 0 (i32.ne (i32.const 200) (local.tee $turns (i32.add (local.get $turns) (i32.const 1))))))
        (i64.const 1)))"#;

/// An answer that may not have come yet.
pub struct Ticket<T>(Arc<OnceLock<Result<T, Error>>>);

impl<T: Send + Sync + 'static> Ticket<T> {
    pub(crate) fn new() -> (Self, Done<T>) {
        let answer = Arc::new(OnceLock::new());
        (Self(answer.clone()), Box::new(move |result| _ = answer.set(result)))
    }

    pub fn answer(&self) -> Option<&Result<T, Error>> {
        self.0.get()
    }
}

impl Sim {
    pub fn subnet_of(nodes: u8) -> Self {
        Self::new(Setup { nodes, ..Setup::default() })
    }

    pub fn subnets(subnets: u16, nodes: u8) -> Self {
        Self::new(Setup { subnets, nodes, ..Setup::default() })
    }

    pub fn operator(&self) -> Client {
        self.operator.clone()
    }

    pub fn new_client(&mut self) -> Client {
        Client::newcomer(SecretKey::from_seed(Hash::of(&self.rng.u64(..).to_le_bytes()).0)).with_salts_from(0)
    }

    /// Creates a probe, the cell that does whatever it is told.
    pub fn install_probe(&mut self, subnet: u16, number: u32) -> CellId {
        self.install(subnet, number, &PROBE)
    }

    /// Creates a cell whose method `burn` lets liars or clients fill the subnet's execution.
    pub fn install_costly_cell(&mut self, subnet: u16) -> CellId {
        let cell = self.install(subnet, 99, &wat::parse_str(COSTLY_CELL).expect("the text is a module"));
        // Routing goes by what a cell's messages have cost so far.
        self.call::<()>(cell, "burn", &());
        self.costly_calls.insert(cell.subnet, CostlyCall { cell, method: "burn" });
        cell
    }

    pub fn set_width(&mut self, subnet: u16, width: manager::Width) {
        let (operator, cell) = (self.operator.clone(), CellId::manager(SubnetId(subnet), TenantId::OPERATOR));
        let ticket = self.send(&operator, self.sign(&operator, cell, manager::SET_WIDTH, &encode(&width)));
        assert!(matches!(self.wait(&ticket).verdict, Verdict::Replied(_)), "{:?}", ticket.answer());
    }

    pub fn install(&mut self, subnet: u16, number: u32, module: &[u8]) -> CellId {
        let (operator, manager) =
            (self.operator.clone(), CellId::manager(SubnetId(subnet), TenantId::OPERATOR));
        let create = Create { number, name: None, module: Hash::of(module), args: Vec::new() };
        for (method, args) in [(manager::DEPLOY, module.to_vec()), (manager::CREATE, encode(&create))] {
            let call = self.sign(&operator, manager, method, &args);
            let ticket = self.send(&operator, call);
            assert!(matches!(self.wait(&ticket).verdict, Verdict::Replied(_)), "{:?}", ticket.answer());
        }
        CellId { number, ..manager }
    }

    pub fn sign(&self, client: &Client, cell: CellId, method: &str, args: &[u8]) -> SignedCall {
        client
            .sign_without_keeping(self.network.id, cell, method, args)
            .expect("the call is within the limits")
    }

    pub fn send(&mut self, client: &Client, call: SignedCall) -> Ticket<Receipt> {
        let (ticket, done) = Ticket::new();
        self.submit(call.cell().subnet, Job::Call { client: client.clone(), call, done });
        ticket
    }

    pub fn begin_call(
        &mut self,
        client: &Client,
        cell: CellId,
        method: &str,
        args: &impl BorshSerialize,
    ) -> Ticket<Receipt> {
        self.send(client, self.sign(client, cell, method, &encode(args)))
    }

    /// Calls as a new client, and waits for the reply.
    pub fn call<R: BorshDeserialize>(&mut self, cell: CellId, method: &str, args: &impl BorshSerialize) -> R {
        let client = self.new_client();
        let ticket = self.begin_call(&client, cell, method, args);
        match self.wait(&ticket).verdict {
            Verdict::Replied(reply) => decode(&reply).expect("the reply has that type"),
            other => panic!("{method} on {cell} ended in {other:?}"),
        }
    }

    pub fn begin_read(
        &mut self,
        client: &Client,
        subnet: SubnetId,
        ranges: Vec<KeyRange>,
    ) -> Ticket<Reading> {
        let (ticket, done) = Ticket::new();
        self.submit(subnet, Job::Read { client: Some(client.clone()), ranges, done });
        ticket
    }

    pub fn begin_query(&mut self, subnet: SubnetId, at: ReadAt, ranges: Vec<KeyRange>) -> Ticket<Reading> {
        let (ticket, done) = Ticket::new();
        self.submit(subnet, Job::Query { client: None, at, ranges, done });
        ticket
    }

    /// Asks one node of the subnet once, and gives its response as it came.
    pub fn begin_query_at(&mut self, node: NodeId, at: ReadAt) -> Ticket<Response> {
        let (ticket, done) = Ticket::new();
        let question = Question::Read(at, Vec::new());
        self.submit(node.subnet, Job::Ask { replica: Some(node.index), question, done });
        ticket
    }

    /// Asks the subnet for a certificate that is newer than this moment.
    pub fn begin_time_request(&mut self, subnet: SubnetId) -> Ticket<TimeProof> {
        let (ticket, done) = Ticket::new();
        self.submit(subnet, Job::Time { salt: None, done });
        ticket
    }

    pub fn read<R: BorshDeserialize>(&mut self, cell: CellId, key: &[u8]) -> Option<R> {
        // Long enough for the dispatcher to insist on every height that it has seen so far.
        self.run_for(Duration::from_millis(500));
        let client = self.new_client();
        let ticket = self.begin_read(&client, cell.subnet, vec![KeyRange::only(keys::cell_data(cell, key))]);
        let reading = self.wait(&ticket);
        reading.pages[0].entries.first().map(|(_, value)| decode(value).expect("the value has that type"))
    }

    /// # Panics
    /// If the client gives up.
    pub fn wait<T: Clone + Send + Sync + 'static>(&mut self, ticket: &Ticket<T>) -> T {
        self.run_until(TIMEOUT * 2, |_| ticket.answer().is_some());
        match ticket.answer() {
            Some(Ok(answer)) => answer.clone(),
            Some(Err(error)) => panic!("progress: {error}\n{}", self.describe()),
            None => panic!("the client neither got an answer nor gave up"),
        }
    }

    /// The headers that a node has computed. After a restart it signs none that it may have signed before.
    pub fn executed_headers(&self, number: usize) -> impl Iterator<Item = Header> {
        self.executed.iter().filter(move |(node, _)| *node == number).map(|(_, header)| *header)
    }

    /// `None` if the node is not running.
    pub fn status(&self, number: usize) -> Option<Status> {
        Some(self.nodes[number].process.as_ref()?.core.status(self.now))
    }

    /// Zero if the node is not running, or has not counted that yet.
    pub fn metric(&self, number: usize, name: &str) -> u64 {
        let mut metrics = self.status(number).into_iter().flat_map(|status| status.metrics);
        metrics.find_map(|(known, value)| (known == name).then_some(value)).unwrap_or(0)
    }

    /// What a running node's state takes up in memory.
    pub fn resident_bytes(&mut self, number: usize) -> usize {
        let lanes = self.nodes[number].process.iter_mut().flat_map(|process| process.lanes.values_mut());
        let mut bytes = 0;
        lanes.for_each(|lane| lane.worker.with_state(&mut |state| bytes = state.resident_bytes()));
        bytes
    }

    /// A line for each running node.
    pub fn describe(&self) -> String {
        let line = |Status { node, phase, notarized, finalized, executed, certificate, backlogs, .. }| {
            let certified = certificate.map(|certificate| certificate.header.height);
            format!(
                "{node} {phase:?}: notarized {notarized}, finalized {finalized}, executed {executed}, certified {certified:?}, backlogs {backlogs:?}\n"
            )
        };
        (0..self.nodes.len()).filter_map(|number| self.status(number)).map(line).collect()
    }

    /// Whether the client gives up on the calls and reads that it begins from now on, after two minutes. At first it does.
    pub fn let_client_give_up(&mut self, gives_up: bool) {
        self.client_gives_up = gives_up;
    }

    pub(crate) fn submit(&mut self, subnet: SubnetId, job: Job) {
        let deadline = if self.client_gives_up { self.now + TIMEOUT } else { Time::NEVER };
        self.dispatchers[usize::from(subnet.0)].submit(self.now, job, deadline);
    }
}

//! Clients that keep many calls and reads in flight, and remember all that they asked.
//!
//! Every call is a probe's script that starts by noting the call's tag, so the cells' records tell what ran.

use std::time::Duration;

use fastrand::Rng;
use probe::{Message, Op};
use tess_client::dispatch::Job;
use tess_client::{Client, Reading, Receipt};
use tess_protocol::api::Request;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{CellId, Height, SignedCall, decode, encode};

use crate::setup::pick;
use crate::{Failpoint, Sim, Ticket};

/// Tags are this far apart, which leaves one for the answer to each copy of a flood.
const TAG_STEP: u64 = 1000;
const CELLS_PER_SUBNET: u32 = 2;
const CELLS_PER_WIDE_SUBNET: u32 = 4;

pub(crate) struct Workload {
    rng: Rng,
    pub(crate) cells: Vec<CellId>,
    clients: Vec<Client>,
    pub(crate) gap_ms_max: u64,
    acts_at: Duration,
    /// In the order in which they were signed.
    pub(crate) calls: Vec<Call>,
    pub(crate) reads: Vec<Read>,
    /// Calls that are signed, and held back so that later nonces overtake them.
    late: Vec<(Duration, usize)>,
    tags: u64,
}

pub(crate) struct Call {
    pub(crate) client: Client,
    pub(crate) signed: SignedCall,
    pub(crate) tag: u64,
    pub(crate) errand: Errand,
    /// One for each time that it was sent.
    pub(crate) tickets: Vec<Ticket<Receipt>>,
}

/// What a call does after noting its tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Errand {
    Nothing,
    Trap,
    Fill { values: u32, bytes: u32 },
    Random,
    Forward(CellId),
    Flood { to: CellId, copies: u32, padding_bytes: usize },
}

pub(crate) struct Read {
    pub(crate) cell: CellId,
    /// What its client had seen when it asked.
    pub(crate) seen: Height,
    pub(crate) ticket: Ticket<Reading>,
}

impl Workload {
    pub(crate) fn new(mut rng: Rng, sim: &mut Sim) -> Self {
        let has_groups = sim.setup.failpoint == Some(Failpoint::TinyGroups);
        let cells = if has_groups { CELLS_PER_WIDE_SUBNET } else { CELLS_PER_SUBNET };
        let places = (0..sim.setup.subnets).flat_map(|subnet| (1..=cells).map(move |n| (subnet, n)));
        Self {
            cells: places.map(|(subnet, number)| sim.install_probe(subnet, number)).collect(),
            clients: (0..rng.u8(1..=8)).map(|_| sim.new_client()).collect(),
            gap_ms_max: pick(&mut rng, &[100, 400, 400, 4_000]),
            acts_at: sim.elapsed(),
            calls: Vec::new(),
            reads: Vec::new(),
            late: Vec::new(),
            tags: 0,
            rng,
        }
    }

    pub(crate) fn act(&mut self, sim: &mut Sim) {
        let now = sim.elapsed();
        self.send_late(sim, now);
        if now < self.acts_at {
            return;
        }
        self.acts_at = now + Duration::from_millis(self.rng.u64(0..=self.gap_ms_max));
        let (client, cell) = (pick(&mut self.rng, &self.clients), pick(&mut self.rng, &self.cells));
        match self.rng.u8(0..10) {
            0..3 => self.read(sim, &client, cell),
            3 => self.forge(sim, &client, cell),
            4 if !self.calls.is_empty() => {
                let recent = self.rng.usize(self.calls.len().saturating_sub(20)..self.calls.len());
                self.send(sim, recent);
            }
            _ => {
                for _ in 0..pick(&mut self.rng, &[1, 1, 1, 2, 5]) {
                    let errand = self.errand();
                    let call = self.sign(sim, &client, cell, errand);
                    let held_back = Duration::from_millis(pick(&mut self.rng, &[0, 0, 0, 50, 900]));
                    self.late.push((now + held_back, call));
                }
                self.send_late(sim, now);
            }
        }
    }

    /// Sends what was held back, and a last call from each cell to every other.
    pub(crate) fn finish(&mut self, sim: &mut Sim) {
        self.send_late(sim, Duration::MAX);
        let client = sim.new_client();
        for from in self.cells.clone() {
            for to in self.cells.clone() {
                let call = self.sign(sim, &client, from, Errand::Forward(to));
                self.send(sim, call);
            }
        }
    }

    pub(crate) fn unanswered(&self) -> impl Iterator<Item = String> {
        let calls =
            self.calls.iter().filter(|call| call.tickets.iter().any(|ticket| ticket.answer().is_none()));
        let reads = self.reads.iter().filter(|read| read.ticket.answer().is_none());
        let calls = calls.map(|call| format!("{:?} ({:?})", call.signed, call.errand));
        calls.chain(reads.map(|read| format!("a read of {} from height {}", read.cell, read.seen)))
    }

    fn errand(&mut self) -> Errand {
        let (rng, to) = (&mut self.rng, &self.cells);
        match rng.u8(0..20) {
            0 => Errand::Trap,
            1 => Errand::Random,
            2..4 => Errand::Fill { values: rng.u32(1..30), bytes: pick(rng, &[10, 300, 2_000]) },
            4..10 => Errand::Forward(pick(rng, to)),
            10..12 => {
                let (copies, padding_bytes) = pick(rng, &[(3, 0), (3, 0), (8, 0), (40, 0), (12, 8_000)]);
                Errand::Flood { to: pick(rng, to), copies, padding_bytes }
            }
            _ => Errand::Nothing,
        }
    }

    fn sign(&mut self, sim: &Sim, client: &Client, cell: CellId, errand: Errand) -> usize {
        let tag = self.tag();
        let signed = sim.sign(client, cell, "run", &errand.script(tag));
        self.calls.push(Call { client: client.clone(), signed, tag, errand, tickets: Vec::new() });
        self.calls.len() - 1
    }

    fn tag(&mut self) -> u64 {
        self.tags += TAG_STEP;
        self.tags
    }

    fn send_late(&mut self, sim: &mut Sim, now: Duration) {
        let due: Vec<_> = self.late.extract_if(.., |(at, _)| *at <= now).collect();
        due.into_iter().for_each(|(_, call)| self.send(sim, call));
    }

    fn send(&mut self, sim: &mut Sim, call: usize) {
        let Call { client, signed, tickets, .. } = &mut self.calls[call];
        let ((ticket, done), client, call) = (Ticket::new(), client.clone(), signed.clone());
        let subnet = call.cell().subnet;
        if self.rng.u8(0..4) == 0 {
            sim.submit(subnet, Job::SendOnce(Request::Call(call.clone())));
        }
        let job = if tickets.is_empty() {
            Job::Call { client, call, done }
        } else {
            Job::Resend { client, call, done }
        };
        sim.submit(subnet, job);
        tickets.push(ticket);
    }

    /// A call with the client's next nonce, under another's signature. Its tag must never be recorded.
    fn forge(&mut self, sim: &mut Sim, client: &Client, cell: CellId) {
        let forger =
            Client::restore(tess_crypto::SecretKey::from_seed([9; 32]), client.save()).with_salts_from(0);
        let call = sim.sign(&forger, cell, "run", &Errand::Nothing.script(self.tag()));
        let (signature, rest) = call.bytes().split_at(size_of_val(&call.signature()));
        let bytes = [signature, &client.public().0, &rest[size_of_val(&call.sender())..]].concat();
        sim.submit(
            cell.subnet,
            Job::SendOnce(Request::Call(SignedCall::parse(bytes.into()).expect("it is well formed"))),
        );
    }

    fn read(&mut self, sim: &mut Sim, client: &Client, cell: CellId) {
        let ranges = vec![KeyRange::only(keys::cell_data(cell, b"record_count"))];
        let seen = client.seen(cell.subnet);
        self.reads.push(Read { cell, seen, ticket: sim.begin_read(client, cell.subnet, ranges) });
    }
}

impl Errand {
    fn script(self, tag: u64) -> Vec<u8> {
        let message = |to: CellId, padding_bytes| {
            let to = decode(&encode(&to)).expect("cells and the platform encode an id alike");
            Message::run(to, &[Op::Reply(vec![0; padding_bytes]), Op::Note(tag)], tag)
        };
        let op = match self {
            Self::Nothing => Op::Reply(Vec::new()),
            Self::Trap => Op::Trap,
            Self::Fill { values, bytes } => Op::Fill { values, bytes },
            Self::Random => Op::Random(tag),
            Self::Forward(to) => Op::Forward(message(to, 0)),
            Self::Flood { to, copies, padding_bytes } => Op::Flood(message(to, padding_bytes), copies),
        };
        probe::script(&[Op::Note(tag), op])
    }
}

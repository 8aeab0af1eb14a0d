//! The clock, the network, and the loop that runs everything on them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tess_client::dispatch::{Dispatcher, Job};
use tess_client::{Client, Verifier};
use tess_crypto::{Hash, SecretKey};
use tess_disk::MemoryDisk;
use tess_failpoints::Failpoint;
use tess_liar::{CostlyCall, Liar};
use tess_protocol::api::Response;
use tess_protocol::{Addresses, Epoch, Header, Identity, Network, NodeId, SubnetId, Time, decode, encode};
use tess_replica::{Config, ConnectionId, Core, Effect, OpenError, PeerMessage, UpgradeError};

use crate::adversary::Adversary;
use crate::bandwidth::{Bandwidth, Transfer};
use crate::handovers::Orders;
use crate::logged::Logged;
use crate::meddling::{Meddler, Sending};
use crate::node::{Node, Process, Queue};
use crate::observer::{Conduct, Observer};
use crate::single_tries::{SINGLE_TRIES_ADDRESS, SingleTries};
use crate::threads::{Happening, Inbox};
use crate::{Counts, LinkModel, Setup};

/// Some time in 2027.
const EPOCH: Time = Time(1_800_000_000_000_000);
pub(crate) const OPERATOR_SEED: [u8; 32] = [1; 32];

pub struct Sim {
    /// Every header that a node has computed, whether or not it signed it.
    pub(crate) executed: Vec<(usize, Header)>,
    pub(crate) setup: Setup,
    pub(crate) now: Time,
    pub(crate) rng: Rng,
    pub(crate) network: Arc<Network>,
    pub(crate) nodes: Vec<Node>,
    pub(crate) operator: Client,
    pub(crate) orders: Orders,
    pub(crate) dispatchers: Vec<Dispatcher>,
    pub(crate) client_gives_up: bool,
    pub(crate) single_tries: SingleTries,
    /// What each subnet's liars may call to fill its execution.
    pub(crate) costly_calls: BTreeMap<SubnetId, CostlyCall>,
    pub(crate) observer: Observer,
    pub(crate) meddler: Option<Meddler>,
    pub(crate) adversary: Option<Adversary>,
    /// By time, then by order of scheduling.
    agenda: BTreeMap<(Time, u64), Event>,
    scheduled: u64,
    /// Of every message between nodes, and when it was sent.
    pub(crate) digest: Hash,
    /// When the last message on each link arrives.
    links: BTreeMap<Link, Time>,
    bandwidth: Bandwidth,
    pub(crate) counts: Counts,
}

/// From whom, to whom, and whether it is the lane for bulk. The client is `None`.
type Link = (Option<usize>, Option<usize>, bool);

enum Event {
    /// Dropped if that life of the node has ended.
    Node(usize, ConnectionId, Happening),
    Client(NodeId, Response),
    Entered(SubnetId, Epoch),
}

impl Sim {
    pub fn new(setup: Setup) -> Self {
        // With the same keys in every run, each beacon is paid for once.
        tess_crypto::memo::enable();
        let stand_in = (!setup.real_signatures).then_some(Failpoint::ForgeableSignatures);
        tess_failpoints::set_only(stand_in.into_iter().chain(setup.failpoint));
        let operator = SecretKey::from_seed(OPERATOR_SEED);
        let (network, identities) =
            Network::deal([2; 32], operator.public(), setup.subnets, setup.nodes, |_| Addresses::default());
        let network = Arc::new(network);
        let verifier = Arc::new(Verifier::new(network.clone()).expect("dealt keys are valid"));
        let dispatcher = |subnet| {
            let mut dispatcher = Dispatcher::new(verifier.clone(), subnet)?.with_salts_from(setup.seed);
            // Reads must reach replicas that make no blocks, so that the observer can judge their answers.
            if !setup.asks_for_time {
                dispatcher.submit(EPOCH, Job::TrustTime(Time(0)), Time::NEVER);
            }
            Some(dispatcher)
        };

        let mut sim = Self {
            now: EPOCH,
            rng: Rng::with_seed(setup.seed),
            nodes: identities.into_iter().map(Node::new).collect(),
            operator: Client::newcomer(operator).with_salts_from(0),
            dispatchers: network.subnet_ids().filter_map(dispatcher).collect(),
            orders: Orders::new(),
            client_gives_up: true,
            single_tries: SingleTries::new(verifier.clone()),
            executed: Vec::new(),
            observer: Observer::new(&network),
            costly_calls: BTreeMap::new(),
            meddler: None,
            adversary: None,
            digest: Hash::default(),
            agenda: BTreeMap::new(),
            scheduled: 0,
            links: BTreeMap::new(),
            bandwidth: Bandwidth::default(),
            counts: Counts::default(),
            network,
            setup,
        };
        sim.found(0..sim.nodes.len());
        sim
    }

    /// Starts nodes that are not running, on the disks of a network that has never run.
    pub fn found(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for number in nodes {
            self.nodes[number].disk = MemoryDisk::new();
            tess_replica::mark_founder(&self.nodes[number].disk).expect("a new disk has room");
            self.boot(number);
        }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    /// Since the simulation began.
    pub fn elapsed(&self) -> Duration {
        self.now.since(EPOCH)
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Returns whether `is_done` came true in time.
    pub fn run_until(&mut self, limit: Duration, mut is_done: impl FnMut(&Self) -> bool) -> bool {
        let end = self.now + limit;
        while !is_done(self) {
            self.send_requests();
            let client_wakes = self.dispatchers.iter().map(Dispatcher::deadline).min().unwrap_or(Time::NEVER);
            let next = self.agenda.first_key_value().map_or(Time::NEVER, |((time, _), _)| *time);
            self.now = next.min(client_wakes).clamp(self.now, end);
            if client_wakes <= self.now {
                self.dispatchers.iter_mut().for_each(|dispatcher| dispatcher.tick(self.now));
            } else if next > end {
                return false;
            } else if let Some((_, event)) = self.agenda.pop_first() {
                match event {
                    Event::Node(node, life, happening) => self.happen(node, life, happening),
                    Event::Entered(subnet, epoch) => self.seat_newcomers(subnet, epoch),
                    Event::Client(from, response) => {
                        self.dispatchers[usize::from(from.subnet.0)].receive(self.now, from.index, response);
                    }
                }
            }
        }
        true
    }

    /// Nodes are numbered through all subnets: with 13 to a subnet, 13 is the first of subnet 1.
    pub(crate) fn number(&self, node: NodeId) -> usize {
        usize::from(node.subnet.0) * usize::from(self.setup.nodes) + usize::from(node.index.0)
    }

    pub(crate) fn config(&self, number: usize) -> Config {
        Config {
            network: self.network_known_to(number),
            identity: self.nodes[number].identity.clone(),
            key_store: Some(self.nodes[number].keys.clone()),
            memory_budget_bytes: self.setup.memory_budget_bytes,
            module_cache: None,
            disk_readers: None,
            stopwatch: None,
            stop_at: self.nodes[number].stop_at,
            timing: self.setup.timing,
            test_limits: self.setup.test_limits,
        }
    }

    pub(crate) fn boot(&mut self, number: usize) {
        let _span = self.span(number).entered();
        let config = self.config(number);
        let node = &mut self.nodes[number];
        node.disk.repair();
        node.disk_fails = false;
        let opened = tess_replica::open(config, Arc::new(node.disk.clone()), self.now);
        // A disk that was wiped or rewound does not know of the stop. The operator does as the error says.
        if let Err(OpenError::Upgrade(UpgradeError::StopTooSoon)) = opened {
            node.stop_at = None;
            return self.boot(number);
        }
        let (replica, mut workers) =
            opened.unwrap_or_else(|error| panic!("restart: node {number} would not start: {error}"));
        if let Some((height, times)) = node.miscomputes_from.take() {
            workers = tess_liar::miscompute_from(height, times, workers);
        }
        if let Some(height) = node.other_rules_from.take() {
            workers = tess_liar::follow_other_rules_from(height, workers);
        }
        let mut logged = Logged::read(&node.disk, replica.status(self.now).executed);
        logged.read_key_store(&node.keys, node.identity.node.subnet);
        let mut core = Liar::new(
            replica,
            &self.network,
            Identity { epoch: Epoch::FIRST, ..node.identity.clone() },
            Some(node.keys.clone()),
        );
        core.lie(node.lie);
        let mut network = self.network.clone();
        for (subnet, change) in &node.keys.contents().changes {
            Arc::make_mut(&mut network).advance(*subnet, &change.config);
        }

        let lanes = workers
            .into_iter()
            .map(|(lane, worker)| (lane, Queue { worker, jobs: Vec::new(), is_busy: false }))
            .collect();
        let life = ConnectionId::local(self.scheduled);
        node.process = Some(Process {
            life,
            core,
            network,
            lanes,
            inbox: Inbox::default(),
            logged,
            hearing: Default::default(),
            has_new_claim: false,
            speakers: None,
            is_busy: false,
            wake_at: Time::NEVER,
            spins: 0,
            unpaid: Duration::ZERO,
            frozen: None,
        });
        let id = node.identity.node;
        if self.number(id) == number {
            self.dispatchers[usize::from(id.subnet.0)].connected(id.index);
        }
        self.schedule_for(number, self.now, Happening::Wake);
    }

    pub(crate) fn close_links_of(&mut self, node: usize) {
        self.bandwidth.close_links_of(node);
        self.links.retain(|(from, to, _), _| ![*from, *to].contains(&Some(node)));
    }

    pub(crate) fn span(&self, node: usize) -> tracing::Span {
        tracing::error_span!("at", time = ?self.elapsed(), node)
    }

    /// A lie may have begun or ended since the effect was made, so the node is held to the lesser standard.
    pub(crate) fn perform(&mut self, number: usize, made_under: Conduct, effect: Effect) {
        let node = &mut self.nodes[number];
        let (id, conduct) = (node.identity.node, node.conduct().and(made_under));
        let Some(process) = &mut node.process else { return };
        match effect {
            Effect::Send { subnet, to, message } => {
                if let PeerMessage::HeaderShare(share) = &message
                    && conduct.keeps_promises
                {
                    self.observer.signed_header(id, share.header);
                }
                assert!(
                    !conduct.keeps_promises || !process.logged.lacks_header_of(&message),
                    "votes: node {id} sent {message:?} without the header in its log"
                );
                if conduct.keeps_promises
                    && let Some((ballot, block)) = self.observer.new_vote(id, &message)
                    && let Some(what) = process.logged.lacks(id.index, ballot, block)
                {
                    let maker = block.maker;
                    panic!(
                        "votes: node {id} cast {ballot:?}, for a block of node {maker}, without the {what} in its log"
                    );
                }
                let mut sending =
                    Sending { at: self.now, from: number, to, message, held_for: Duration::ZERO };
                self.meddler.iter_mut().for_each(|meddler| meddler(&mut sending));
                let Sending { to, message, held_for, .. } = sending;
                tracing::trace!("to {to:?} of {subnet}: {:.400}", format!("{message:?}"));
                self.observer.sent(self.now, id, conduct, &message);
                let bytes = Arc::new(encode(&message));
                self.digest = Hash::of(&encode(&(self.digest, self.now, Hash::of(&bytes))));
                if self.adversary.is_some() && (id.subnet, subnet) == (SubnetId(0), SubnetId(0)) {
                    self.with_adversary(|adversary, sim| adversary.route(sim, number, to, message));
                    return;
                }
                let (is_bulk, is_sender_unlimited) = (message.is_bulk(), !self.nodes[number].pays());
                for index in to.iter() {
                    let peer = self.number(NodeId { subnet, index });
                    if self.nodes[peer].is_deaf && matches!(message, PeerMessage::Consensus(..)) {
                        continue;
                    }
                    for peer in [peer]
                        .into_iter()
                        .chain(self.nodes[peer].twin)
                        .chain(self.nodes[peer].leavers.clone())
                    {
                        let transfer = Transfer {
                            from: number,
                            to: peer,
                            bytes: bytes.len(),
                            is_bulk,
                            copies: to.len(),
                            is_sender_unlimited,
                        };
                        self.transmit(transfer, &bytes, held_for, Happening::Peer);
                    }
                }
            }
            Effect::Respond(connection, response) if connection.origin.address == SINGLE_TRIES_ADDRESS => {
                self.single_tries.hear(self.now, id.subnet, response)
            }
            Effect::Respond(connection, _) if connection.origin.address != 0 => {}
            Effect::Respond(_, response) => {
                tracing::debug!("to the client: {:.200}", format!("{response:?}"));
                let arrival = self.arrival(self.now, (Some(number), None, false));
                self.schedule(arrival, Event::Client(id, response));
            }
            Effect::Notice(_) => {}
            Effect::Directory(network, _) => {
                let epoch = network.subnets[usize::from(id.subnet.0)].epoch;
                process.network = network;
                self.schedule(self.now, Event::Entered(id.subnet, epoch));
            }
            Effect::Work(job) => {
                let lane = job.lane();
                process.lanes.get_mut(&lane).expect("every lane has a worker").jobs.push(job);
                self.start_worker(number, lane);
            }
            Effect::Restart if !self.orders.is_empty() => {
                self.kill([number]);
                self.start([number]);
            }
            // Whoever has made its reads fail starts it again.
            Effect::Restart => self.kill([number]),
            Effect::SetAside => panic!("restart: node {number} doubts that its peers' chain has its blocks"),
            Effect::Switch(version, _) => {
                panic!("restart: node {number} has no release of version {version}")
            }
            Effect::Halt(why) => {
                assert!(
                    node.disk_fails || node.halts.is_some(),
                    "restart: node {number} stopped on a healthy disk: {why}"
                );
                node.halts.iter_mut().for_each(|halts| halts.push(why.clone()));
                tracing::info!("halts: {why}");
                // The power may go too, which is how a crash gets into the middle of a worker's job.
                if self.rng.bool() { self.power_off([number]) } else { self.kill([number]) }
            }
        }
    }

    pub(crate) fn transmit(
        &mut self,
        transfer: Transfer,
        bytes: &Arc<Vec<u8>>,
        held_for: Duration,
        happening: fn(NodeId, Arc<Vec<u8>>) -> Happening,
    ) {
        let Transfer { from, to, .. } = transfer;
        let is_lost = self.rng.u32(0..1000) < self.setup.link_model.loss_per_mille;
        if !is_lost
            && self.nodes[from].reaches(&self.nodes[to])
            && self.shake_hands([from, to])
            && let Some(sent) = self.bandwidth.carry(self.now, self.setup.link_model.link_mbit_s, transfer)
        {
            let arrival = self.arrival(sent, (Some(from), Some(to), transfer.is_bulk)) + held_for;
            self.schedule_for(to, arrival, happening(self.nodes[from].identity.node, bytes.clone()));
        }
    }

    /// Changes the link model. If the links get faster, what still waits on each is sent at the new speed. No message arrives
    /// before its link's whole backlog can have, and none overtakes another.
    pub fn calm(&mut self, link_model: LinkModel) {
        let old = std::mem::replace(&mut self.setup.link_model, link_model);
        let latency = Duration::from_micros(*old.latency_us.end());
        for (link, was, idle_at) in
            self.bandwidth.speed_up(self.now, old.link_mbit_s, self.setup.link_model.link_mbit_s)
        {
            let (from, to, is_bulk) = link;
            let sooner = |arrival: Time| arrival.min((arrival - was.since(idle_at)).max(idle_at + latency));
            let sender = self.nodes[from].identity.node;
            let is_on_link = |_: &_, event: &mut Event| match event {
                Event::Node(node, _, Happening::Peer(peer, bytes)) if (*peer, *node) == (sender, to) => {
                    decode::<PeerMessage>(bytes).is_ok_and(|message| message.is_bulk() == is_bulk)
                }
                _ => false,
            };
            let on_link: Vec<_> = self.agenda.extract_if(.., is_on_link).collect();
            on_link.into_iter().for_each(|((arrival, _), event)| self.schedule(sooner(arrival), event));
            self.links.entry((Some(from), Some(to), is_bulk)).and_modify(|last| *last = sooner(*last));
        }
    }

    /// When all that is now on its way over a link that keeps its order will have arrived.
    pub(crate) fn last_arrival(&self) -> Time {
        self.links.values().copied().fold(self.now, Time::max)
    }

    /// Messages that arrive in one read. Only a liar's may be overtaken while they are delayed.
    pub(crate) fn write(&mut self, from: usize, to: usize, delay: Duration, messages: Vec<Arc<Vec<u8>>>) {
        let link = (Some(from), Some(to), false);
        let arrival = match self.nodes[from].is_two_faced {
            true => self.arrival(self.now, link) + delay,
            false => self.arrival(self.now + delay, link),
        };
        self.schedule_for(to, arrival, Happening::Write(self.nodes[from].identity.node, messages));
    }

    fn send_requests(&mut self) {
        let mut frames = Vec::new();
        for (subnet, dispatcher) in (0..).map(SubnetId).zip(&mut self.dispatchers) {
            let outboxes = dispatcher.outboxes();
            frames.extend(
                outboxes.map(|(index, requests)| (NodeId { subnet, index }, std::mem::take(requests))),
            );
        }
        for (node, requests) in frames {
            let number = self.number(node);
            let arrival = self.arrival(self.now, (None, Some(number), false));
            self.schedule_for(number, arrival, Happening::Requests(requests));
        }
    }

    fn arrival(&mut self, sent: Time, link: Link) -> Time {
        let latency = Duration::from_micros(self.rng.u64(self.setup.link_model.latency_us.clone()));
        let arrival = sent + latency + link.0.map_or(Duration::ZERO, |from| self.nodes[from].delay);
        let last = self.links.entry(link).or_default();
        *last = if self.setup.link_model.reorders { arrival } else { arrival.max(*last) };
        *last
    }

    pub(crate) fn schedule_for(&mut self, number: usize, time: Time, happening: Happening) {
        if let Some(process) = &self.nodes[number].process {
            self.schedule(time, Event::Node(number, process.life, happening));
        }
    }

    fn schedule(&mut self, time: Time, event: Event) {
        self.scheduled += 1;
        self.agenda.insert((time, self.scheduled), event);
    }
}

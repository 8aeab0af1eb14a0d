//! A subnet on a seeded clock, network and disk, with a 30 ms round trip.

mod audit;
mod liar;
mod process;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tess_consensus::{Consensus, Message, Output, Step, SyncToken, Timing};
use tess_crypto::{SecretKey, memo};
use tess_protocol::{Addresses, Identity, Network, NodeIndex, NodeSet, Time, encode};

pub(crate) use self::audit::{Audit, Violation};
pub(crate) use self::liar::Lie;
pub(crate) use self::process::Disk;
use self::process::{Calls, Process};

pub(crate) const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub(crate) const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Says whether to lose a message from one process to another.
type Censor = Box<dyn Fn(usize, usize, &Message) -> bool>;

pub(crate) struct Net {
    pub(crate) now: Time,
    pub(crate) rng: fastrand::Rng,
    pub(crate) audit: Audit,
    pub(crate) traffic: Traffic,
    /// One for each node, in order, and then the twins.
    pub(crate) processes: Vec<Process>,
    pub(crate) identities: Vec<Identity>,
    /// Whether the nodes break a rule on purpose.
    pub(crate) tolerates_violations: bool,
    pub(crate) loss_percent: u8,
    pub(crate) jitter: Duration,
    /// A call arrives this often, if at all.
    load: Option<Duration>,
    censor: Option<Censor>,
    pub(crate) network: Arc<Network>,
    timing: Timing,
    events: BTreeMap<(Time, u64), Event>,
    scheduled: u64,
}

/// A frame is all that one poll sends to one peer.
#[derive(Debug, Default)]
pub(crate) struct Traffic {
    pub(crate) frames: usize,
    /// Those of them that hold only votes to confirm.
    pub(crate) confirming: usize,
    pub(crate) bytes: usize,
}

enum Event {
    Frame { from: NodeIndex, to: usize, messages: Vec<Message> },
    Synced { process: usize, life: u32, token: SyncToken, records: usize },
    Call,
}

impl Net {
    /// Started, and past its first rounds.
    pub(crate) fn subnet_of(nodes: u8) -> Self {
        let mut net = Self::new(nodes, 0, Timing::default());
        net.run(secs(2));
        net
    }

    /// The same, with 50 calls a second.
    pub(crate) fn busy(nodes: u8) -> Self {
        Self::busy_with(nodes, Timing::default())
    }

    pub(crate) fn busy_with(nodes: u8, timing: Timing) -> Self {
        let mut net = Self::new(nodes, 0, timing);
        net.run(secs(2));
        net.load(ms(20));
        net.run(secs(1));
        net
    }

    pub(crate) fn new(nodes: u8, seed: u64, timing: Timing) -> Self {
        memo::enable();
        let operator = SecretKey::from_seed([1; 32]).public();
        let (network, identities) = Network::deal([2; 32], operator, 1, nodes, |_| Addresses::default());
        let mut net = Self {
            now: Time(0) + secs(1_000_000),
            rng: fastrand::Rng::with_seed(seed),
            audit: Audit::new(usize::from(nodes - (nodes - 1) / 3)),
            traffic: Traffic::default(),
            processes: (0..nodes).map(|node| Process::new(NodeIndex(node))).collect(),
            identities,
            tolerates_violations: false,
            loss_percent: 0,
            jitter: ms(2),
            load: None,
            censor: None,
            network: Arc::new(network),
            timing,
            events: BTreeMap::new(),
            scheduled: 0,
        };
        net.start(0..nodes.into());
        net
    }

    pub(crate) fn node(&mut self, process: usize) -> &mut Consensus {
        self.processes[process].consensus.as_mut().expect("the node is running")
    }

    pub(crate) fn load(&mut self, interval: Duration) {
        if self.load.replace(interval).is_none() {
            self.schedule(self.now, Event::Call);
        }
    }

    pub(crate) fn call(&mut self) {
        self.audit.calls.push(self.now);
        self.processes.iter_mut().for_each(|process| process.wake(self.now));
    }

    /// Starts those of `processes` that are stopped.
    pub(crate) fn start(&mut self, processes: impl IntoIterator<Item = usize>) {
        for process in processes {
            self.processes[process].start(self.network.clone(), &self.identities, self.timing, self.now);
        }
    }

    /// Some of what was not synced is lost.
    pub(crate) fn power_off(&mut self, processes: impl IntoIterator<Item = usize>) {
        processes.into_iter().for_each(|process| self.processes[process].power_off(&mut self.rng));
    }

    pub(crate) fn restart_on(&mut self, process: usize, disk: Disk) {
        self.power_off([process]);
        self.processes[process].disk = disk;
        self.start([process]);
    }

    /// Starts a second, honest process with the keys of `node`.
    pub(crate) fn twin(&mut self, node: usize) {
        self.audit.excused.insert(NodeIndex(node as u8));
        self.processes.push(Process::new(NodeIndex(node as u8)));
        self.start([self.processes.len() - 1]);
    }

    pub(crate) fn lie(&mut self, nodes: impl IntoIterator<Item = usize>, lie: Lie) {
        for node in nodes {
            self.audit.excused.insert(NodeIndex(node as u8));
            self.processes[node].lie = Some(lie);
        }
    }

    pub(crate) fn censor(&mut self, loses: impl Fn(usize, usize, &Message) -> bool + 'static) {
        self.censor = Some(Box::new(loses));
    }

    pub(crate) fn partition(&mut self, side: impl IntoIterator<Item = usize>) {
        let side: Vec<_> = side.into_iter().collect();
        self.censor(move |from, to, _| side.contains(&from) != side.contains(&to));
    }

    pub(crate) fn heal(&mut self) {
        (self.censor, self.loss_percent, self.jitter) = (None, 0, ms(2));
        self.processes.iter_mut().for_each(Process::heal);
    }

    /// Delivers a message that no node sent.
    pub(crate) fn inject(&mut self, from: u8, to: usize, message: Message) {
        self.schedule(self.now, Event::Frame { from: NodeIndex(from), to, messages: vec![message] });
    }

    pub(crate) fn run(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Returns how long it took until a block made from now on was finalized.
    #[track_caller]
    pub(crate) fn expect_progress(&mut self, limit: Duration) -> Duration {
        let (start, made) = (self.now, self.audit.highest_vote);
        assert!(
            self.run_until(limit, |net| net.audit.height() > made),
            "nothing new was finalized in {limit:?}"
        );
        self.now.since(start)
    }

    /// Returns whether `done` came true in time. Fails on any violation, unless the nodes are flawed on purpose.
    pub(crate) fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&mut Self) -> bool) -> bool {
        let end = self.now + limit;
        while !done(self) {
            let wakes = self.processes.iter().enumerate().map(|(index, process)| (process.wakes_at, index));
            let (wake, sleeper) = wakes.min().expect("a subnet has nodes");
            let event = self.events.first_key_value().map_or(Time::NEVER, |((time, _), _)| *time);
            self.now = wake.min(event).clamp(self.now, end);
            if self.now == end {
                return false;
            } else if wake < event {
                self.poll(sleeper);
            } else if let Some((_, event)) = self.events.pop_first() {
                self.deliver(event);
            }
            assert!(
                self.tolerates_violations || self.audit.violations.is_empty(),
                "{:?}",
                self.audit.violations
            );
        }
        true
    }

    fn deliver(&mut self, event: Event) {
        match event {
            Event::Frame { from, to, messages } => {
                for message in messages {
                    let process = &mut self.processes[to];
                    let identity = &self.identities[usize::from(process.node.0)];
                    let votes = process.lie.filter(|_| process.consensus.is_some());
                    let votes = votes.map_or(Vec::new(), |lie| lie.on_seeing(&message, identity));
                    process.handle(self.now, from, message);
                    self.send(to, votes);
                }
            }
            Event::Synced { process, life, token, records } => {
                self.processes[process].synced(self.now, life, token, records);
            }
            Event::Call => {
                self.call();
                self.schedule(self.now + self.load.unwrap_or_default(), Event::Call);
            }
        }
    }

    fn poll(&mut self, index: usize) {
        let mut sends = Vec::new();
        for output in self.processes[index].poll(self.now, Calls(&self.audit.calls)) {
            let process = &mut self.processes[index];
            match output {
                Output::Send { to, message } => {
                    self.audit.sent(process, &message);
                    let identity = &self.identities[usize::from(process.node.0)];
                    match process.lie {
                        Some(lie) => sends.extend(lie.distort(to, message, identity, &self.audit)),
                        None => sends.push((to, message)),
                    }
                }
                Output::Voting(_) => {}
                Output::Log(record) => process.log(record),
                Output::Sync(token) => {
                    let (life, records) = (process.life, process.disk.log.len());
                    let done =
                        self.now + process.sync_delay + Duration::from_micros(self.rng.u64(1000..4000));
                    self.schedule(done, Event::Synced { process: index, life, token, records });
                }
                Output::Finalized(block) => {
                    self.audit.finalized(self.now, process, &block);
                    process.apply(block);
                }
            }
        }
        self.send(index, sends);
    }

    fn send(&mut self, from: usize, sends: Vec<(NodeSet, Message)>) {
        sends.iter().for_each(|(_, message)| self.audit.count(self.now, self.processes[from].node, message));
        for to in (0..self.processes.len()).filter(|to| *to != from && !sends.is_empty()) {
            let is_lost = |message| self.censor.as_ref().is_some_and(|loses| loses(from, to, message));
            let addressed =
                sends.iter().filter(|(set, m)| set.contains(self.processes[to].node) && !is_lost(m));
            let messages: Vec<_> = addressed.map(|(_, message)| message.clone()).collect();
            if messages.is_empty() {
                continue;
            }
            self.traffic.frames += 1;
            let confirms =
                |it: &Message| matches!(it, Message::Vote(vote) if vote.ballot.step == Step::Confirm);
            self.traffic.confirming += usize::from(messages.iter().all(confirms));
            self.traffic.bytes += encode(&messages).len();
            let jitter = Duration::from_micros(self.rng.u64(..=self.jitter.as_micros() as u64));
            let sender = &self.processes[from];
            let (arrives, from) = (self.now + ms(14) + sender.delay + jitter, sender.node);
            if self.rng.u8(..100) >= self.loss_percent {
                self.schedule(arrives, Event::Frame { from, to, messages });
            }
        }
    }

    fn schedule(&mut self, time: Time, event: Event) {
        self.scheduled += 1;
        self.events.insert((time, self.scheduled), event);
    }
}

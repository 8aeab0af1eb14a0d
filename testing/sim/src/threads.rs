//! A node's threads: the one that runs the replica, and one for each worker.
//!
//! A thread does a turn's work at once, and is then busy for as long as that [costs]. What it has done is seen only
//! when the turn ends, and what arrives meanwhile waits for the next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tess_consensus::Message;
use tess_protocol::api::Request;
use tess_protocol::{NodeId, NodeSet, Time, decode};
use tess_replica::{ConnectionId, Core, CpuTime, Done, Effect, Input, Job, PeerMessage, WorkerKind};

use crate::adversary::Adversary;
use crate::node::Process;
use crate::observer::Conduct;
use crate::{Count, Counts, Sim, costs};

/// A replica may ask to be polled again at once, but not this often in a row with nothing coming in.
const SPINS_MAX: u32 = 3;
/// How much of one peer's the replica reads in a turn, as a real node does.
const TURN_BYTES: usize = 64 << 10;
const UNREAD_MESSAGES_MAX: usize = 10_000;
/// Rule `peers.budget`. A real node closes a connection that it has held back for this long, and so drops what waits there.
const HELD_BACK_MAX: Duration = Duration::from_secs(2);

/// What can happen to one process.
pub(crate) enum Happening {
    Peer(NodeId, Arc<Vec<u8>>),
    /// Several messages in one read.
    Write(NodeId, Vec<Arc<Vec<u8>>>),
    /// Fed to the replica even if its sender is over budget.
    Injected(NodeId, Arc<Vec<u8>>),
    Requests(Vec<Request>),
    /// On another connection than the client's.
    StrangersRequests(ConnectionId, Vec<Request>),
    Wake,
    /// With what the node could be held to when the turn began.
    TurnEnded(Conduct, Vec<Effect>),
    WorkBegins(WorkerKind),
    WorkEnded(WorkerKind, Vec<Done>),
}

/// What waits for the replica's next turn.
#[derive(Default)]
pub(crate) struct Inbox {
    peers: BTreeMap<NodeId, VecDeque<Arc<Vec<u8>>>>,
    /// The peers that are over their budgets with messages still waiting, and since when.
    held_back: BTreeMap<NodeId, Time>,
    /// The peers from which a story has injected messages that still wait.
    forced: BTreeSet<NodeId>,
    requests: Vec<(ConnectionId, Vec<Request>)>,
    done: Vec<Done>,
    is_alarm_due: bool,
}

impl Inbox {
    /// When the replica will next read from one of the peers whose messages wait.
    fn readable_at(&self, core: &impl Core) -> Time {
        self.peers
            .keys()
            .map(|peer| if self.forced.contains(peer) { Time(0) } else { core.ready_for(*peer) })
            .min()
            .unwrap_or(Time::NEVER)
    }

    /// A sender whose messages are not being read drops the oldest once too many wait.
    fn receive(&mut self, from: NodeId, bytes: Arc<Vec<u8>>) {
        let messages = self.peers.entry(from).or_default();
        messages.push_back(bytes);
        if messages.len() > UNREAD_MESSAGES_MAX {
            messages.pop_front();
        }
    }
}

impl Sim {
    pub(crate) fn happen(&mut self, number: usize, life: ConnectionId, happening: Happening) {
        let _span = self.span(number).entered();
        let Some(process) = self.nodes[number].process.as_mut().filter(|it| it.life == life) else { return };
        if let Some(frozen) = &mut process.frozen {
            return frozen.push(happening);
        }
        match happening {
            Happening::Peer(from, bytes) => process.inbox.receive(from, bytes),
            Happening::Write(from, all) => {
                all.into_iter().for_each(|bytes| process.inbox.receive(from, bytes))
            }
            Happening::Injected(from, bytes) => {
                process.inbox.forced.insert(from);
                process.inbox.peers.entry(from).or_default().push_back(bytes);
            }
            Happening::Requests(requests) => process.inbox.requests.push((life, requests)),
            Happening::StrangersRequests(from, requests) => process.inbox.requests.push((from, requests)),
            Happening::Wake if self.now < process.wake_at && process.wake_at != Time::NEVER => return,
            Happening::Wake => (process.wake_at, process.inbox.is_alarm_due) = (Time::NEVER, true),
            Happening::TurnEnded(conduct, effects) => {
                process.is_busy = false;
                let mut brief = Vec::new();
                for effect in effects {
                    let is_slowed = |job: &Job| self.nodes[number].slowness.contains_key(&job.lane());
                    match effect {
                        Effect::Work(job) if job.is_brief() && !is_slowed(&job) => brief.push(job),
                        effect => self.perform(number, conduct, effect),
                    }
                }
                self.run_brief_jobs(number, conduct, brief);
                self.with_adversary(Adversary::tick);
            }
            Happening::WorkBegins(lane) => return self.work(number, lane),
            Happening::WorkEnded(lane, done) => {
                process.inbox.done.extend(done);
                process.lanes.get_mut(&lane).expect("every lane has a worker").is_busy = false;
                self.start_worker(number, lane);
            }
        }
        self.take_turn(number);
    }

    /// How many times as long as it runs a node says that it waits for a processor. That only stretches the pace.
    fn contention(&self, number: usize) -> u32 {
        let spell = self.setup.seed ^ (self.elapsed().as_secs() / 3);
        if self.setup.is_crowded { Rng::with_seed(spell).u32(0..8) + number as u32 % 4 } else { 0 }
    }

    /// Feeds the replica what has come, and polls it once unless all of that can wait.
    fn take_turn(&mut self, number: usize) {
        let contention = self.contention(number);
        let (size, faults) = (usize::from(self.setup.nodes), crate::nemesis::faults(self));
        let me = self.nodes[number].identity.node;
        let liars = self.nodes.iter().filter(|it| it.lie.is_some() && it.identity.node.subnet == me.subnet);
        let liars: NodeSet = liars.map(|liar| liar.identity.node.index).collect();
        let node = &mut self.nodes[number];
        let (now, wall, factor) = (self.now, node.wall_clock(self.now), node.cost_factor());
        let Some(process) = node.process.as_mut().filter(|process| !process.is_busy) else { return };
        let inbox = &mut process.inbox;
        if inbox.readable_at(&process.core) <= now || !inbox.requests.is_empty() || !inbox.done.is_empty() {
            process.spins = 0;
        } else if !inbox.is_alarm_due {
            let readable_at = inbox.readable_at(&process.core);
            return self.wake_by(number, readable_at);
        }
        let can_wait =
            !std::mem::take(&mut inbox.is_alarm_due) && inbox.requests.is_empty() && inbox.done.is_empty();
        let mut poll_delay = if can_wait { Duration::MAX } else { Duration::ZERO };
        // The client and the other nodes share this thread, and so its count of signatures.
        costs::of_signatures(&mut Counts::default());

        let mut cost = costs::TURN;
        let mut heard = NodeSet::only(me.index);
        inbox.peers.retain(|from, messages| {
            let mut read = 0;
            while let Some(bytes) = messages.pop_front_if(|_| {
                read < TURN_BYTES && (inbox.forced.contains(from) || process.core.ready_for(*from) <= now)
            }) {
                cost += if read == 0 { costs::SYSTEM_CALL } else { Duration::ZERO };
                read += bytes.len();
                cost += costs::of_message(bytes.len());
                let input = Input::Peer(*from, decode(&bytes).expect("a node decodes what another encodes"));
                if let Input::Peer(_, PeerMessage::Consensus(_, Message::Heartbeat(heartbeat))) = &input
                    && from.subnet == me.subnet
                {
                    heard.insert(from.index);
                    process.has_new_claim |= process.hearing.note_claim(now, from.index, heartbeat);
                    if !liars.contains(from.index) && !liars.contains(me.index) {
                        process.hearing.note_reading(now, me.index, from.index, heartbeat);
                    }
                }
                poll_delay = poll_delay.min(process.core.poll_delay(&input));
                process.core.handle(now, input);
            }
            let is_held_back = !inbox.forced.contains(from) && process.core.ready_for(*from) > now;
            if is_held_back && now.since(*inbox.held_back.entry(*from).or_insert(now)) > HELD_BACK_MAX {
                tracing::info!(%from, dropped = messages.len(), "closes the link of a peer that is over its budget");
                tess_failpoints::probe!("peers: a link is closed for being over its budget");
                messages.clear();
            }
            !messages.is_empty()
        });
        inbox.held_back.retain(|peer, _| inbox.peers.contains_key(peer));
        inbox.forced.retain(|peer| inbox.peers.contains_key(peer));
        for (connection, requests) in inbox.requests.drain(..) {
            cost += costs::SYSTEM_CALL + costs::of_message(0) * requests.len() as u32;
            process.core.handle(now, Input::Requests(connection, requests));
        }
        inbox.done.drain(..).for_each(|done| process.core.handle(now, Input::Done(done)));
        process.hearing.heard(now, heard, size - faults);

        if !poll_delay.is_zero() && inbox.peers.is_empty() {
            process.unpaid += cost - costs::TURN;
            return self.wake_by(number, now + poll_delay);
        }

        cost += std::mem::take(&mut process.unpaid);
        process.core.handle(now, Input::CpuTime(CpuTime { running: cost, waiting: cost * contention }));
        process.core.handle(now, Input::WallClock(wall));
        process.hearing.read_clock(now, wall);
        process.hearing.overruling_readings().for_each(|it| self.observer.note_reading(now, me.subnet, it));
        let heard_lead = process.hearing.heard_lead(now);
        let speakers = process.hearing.all_that_speak(now);
        let hears_others = std::mem::replace(&mut process.speakers, speakers) != speakers;
        let has_new_claim = std::mem::take(&mut process.has_new_claim);
        let effects = process.core.poll(now);
        cost += cost_of_sending(&effects) + costs::of_signatures(&mut self.counts);
        count_poll(&effects, &mut self.counts);
        process.is_busy = true;
        let ends = self.now + cost * factor;
        self.schedule_for(number, ends, Happening::TurnEnded(self.nodes[number].conduct(), effects));
        self.set_alarm(number);
        if !liars.contains(me.index) {
            self.observer.note_turn(now, me, heard_lead, self.nodes[number].sync_time);
        }
        if hears_others || has_new_claim {
            self.excuse_lead(me.subnet);
        }
    }

    fn set_alarm(&mut self, number: usize) {
        let node = &mut self.nodes[number];
        let Some(process) = &mut node.process else { return };
        let wake_at = process.core.deadline().max(self.now);
        process.spins = if wake_at == self.now { process.spins + 1 } else { 0 };
        assert!(process.spins <= SPINS_MAX, "rest: node {number} keeps naming a deadline that has passed");
        self.wake_by(number, wake_at);
    }

    fn wake_by(&mut self, number: usize, wake_at: Time) {
        if let Some(process) = self.nodes[number].process.as_mut().filter(|process| wake_at < process.wake_at)
        {
            process.wake_at = wake_at;
            self.schedule_for(number, wake_at, Happening::Wake);
        }
    }

    /// Rule `verify.brief`. They prolong the replica's own turn, as on a real node.
    fn run_brief_jobs(&mut self, number: usize, conduct: Conduct, jobs: Vec<Job>) {
        let node = &mut self.nodes[number];
        let factor = node.cost_factor();
        let Some(process) = node.process.as_mut().filter(|_| !jobs.is_empty()) else { return };
        costs::of_signatures(&mut Counts::default());
        for job in jobs {
            let queue = process.lanes.get_mut(&job.lane()).expect("every lane has a worker");
            process.inbox.done.extend(queue.worker.run(vec![job]));
        }
        process.is_busy = true;
        let cost = costs::of_signatures(&mut self.counts);
        let ends = self.now + cost * factor;
        self.schedule_for(number, ends, Happening::TurnEnded(conduct, Vec::new()));
    }

    /// A worker with jobs begins after a seeded delay, which stands for the scheduler and the disk.
    pub(crate) fn start_worker(&mut self, number: usize, lane: WorkerKind) {
        let node = &mut self.nodes[number];
        let queue = node.process.as_mut().and_then(|process| process.lanes.get_mut(&lane));
        let Some(queue) = queue.filter(|queue| !queue.is_busy && !queue.jobs.is_empty()) else { return };
        queue.is_busy = true;
        let usual = Duration::from_micros(self.rng.u64(self.setup.link_model.work_us.clone()));
        let delay = usual + node.slowness.get(&lane).copied().unwrap_or_default();
        if lane == WorkerKind::Log {
            node.sync_time = delay + self.setup.sync_time;
        }
        self.schedule_for(number, self.now + delay, Happening::WorkBegins(lane));
    }

    /// Work is done after the delay, so that a crash before then loses it.
    fn work(&mut self, number: usize, lane: WorkerKind) {
        let node = &mut self.nodes[number];
        let factor = node.cost_factor();
        let Some(Process { lanes, logged, .. }) = &mut node.process else { return };
        let Some(queue) = lanes.get_mut(&lane) else { return };
        costs::of_signatures(&mut Counts::default());
        logged.appending(&queue.jobs);
        let done = queue.worker.run(take(&mut queue.jobs));
        // The log reports only after a sync.
        let mut waited = Duration::ZERO;
        if lane == WorkerKind::Log && !done.is_empty() {
            waited = self.setup.sync_time;
            logged.synced();
            logged.read_key_store(&node.keys, node.identity.node.subnet);
        }
        let cost = costs::TURN
            + costs::of_signatures(&mut self.counts)
            + costs::of_gas(done.iter().map(Done::gas_used).sum());
        let ends = self.now + cost * factor;
        self.executed.extend(done.iter().filter_map(Done::header).map(|header| (number, header)));
        self.schedule_for(number, ends + waited, Happening::WorkEnded(lane, done));
    }
}

/// All that a turn sends to one peer goes in one write.
fn cost_of_sending(effects: &[Effect]) -> Duration {
    let (mut cost, mut writes) = (Duration::ZERO, 0);
    for effect in effects {
        let (recipients, bytes) = match effect {
            Effect::Send { to, message, .. } => (to.len() as u32, borsh::object_length(message)),
            Effect::Respond(_, response) => (1, borsh::object_length(response)),
            _ => continue,
        };
        cost += costs::of_message(bytes.unwrap_or(0) / 2) * recipients;
        writes = writes.max(recipients);
    }
    cost + costs::SYSTEM_CALL * writes
}

fn count_poll(effects: &[Effect], counts: &mut Counts) {
    let mut recipients = BTreeSet::new();
    for effect in effects {
        if let Effect::Send { subnet, to, message } = effect {
            counts[Count::Messages] += to.len() as u64;
            counts[Count::Bytes] += (to.len() * borsh::object_length(message).unwrap_or(0)) as u64;
            recipients.extend(to.iter().map(|index| (*subnet, index)));
        }
    }
    counts[Count::Writes] += recipients.len() as u64;
    counts[Count::Polls] += 1;
}

//! One simulated machine: a disk that outlasts the process on it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tess_consensus::Heartbeat;
use tess_disk::MemoryDisk;
use tess_liar::{Liar, Lie};
use tess_protocol::{Height, Identity, Network, NodeIndex, NodeSet, Time};
use tess_replica::{ConnectionId, Job, Replica, Worker, WorkerKind};

use crate::dating::READINGS_LAST;
use crate::key_store::MemoryKeyStore;
use crate::logged::Logged;
use crate::observer::{CLOCK_READING_ERROR, Conduct, Reading};
use crate::threads::{Happening, Inbox};

pub(crate) struct Node {
    pub(crate) identity: Identity,
    pub(crate) keys: Arc<MemoryKeyStore>,
    pub(crate) disk: MemoryDisk,
    pub(crate) saved_disk: Option<MemoryDisk>,
    /// The newest epoch that the node knew of when its disk was saved.
    pub(crate) saved_in: tess_protocol::Epoch,
    pub(crate) disk_fails: bool,
    /// Why it has halted each time, if the story lets it do so on a healthy disk.
    pub(crate) halts: Option<Vec<String>>,
    pub(crate) stop_at: Option<Time>,
    pub(crate) process: Option<Process>,
    pub(crate) lie: Option<Lie>,
    /// Whether it has ever lied or had a twin, so that its key has signed what its log does not know.
    pub(crate) is_two_faced: bool,
    /// Another machine that runs with its key.
    pub(crate) twin: Option<usize>,
    /// The machines that had its seat before it.
    pub(crate) leavers: Vec<usize>,
    /// For its next start.
    pub(crate) miscomputes_from: Option<(Height, u32)>,
    /// For its next start.
    pub(crate) other_rules_from: Option<Height>,
    pub(crate) has_miscomputed: bool,
    /// From being made to miscompute until it has been seen to recover.
    pub(crate) may_diverge: bool,
    /// Added to each job of a worker.
    pub(crate) slowness: BTreeMap<WorkerKind, Duration>,
    /// All that its threads compute takes so many times as long.
    pub(crate) cpu_slowdown: u32,
    /// How long the log's last job was to wait and sync.
    pub(crate) sync_time: Duration,
    /// Nodes of a subnet reach each other only on the same side.
    pub(crate) side: u32,
    /// Cut off from other subnets.
    pub(crate) isolated: bool,
    /// No message of consensus reaches it.
    pub(crate) is_deaf: bool,
    pub(crate) delay: Duration,
    /// How far its clock is ahead.
    pub(crate) skew: Duration,
    /// How far its wall clock has jumped besides, either way, in microseconds.
    pub(crate) jump_us: i64,
}

pub(crate) struct Process {
    /// Differs for each start. It doubles as the client's connection.
    pub(crate) life: ConnectionId,
    pub(crate) core: Liar<Replica>,
    /// What its links go by.
    pub(crate) network: Arc<Network>,
    pub(crate) lanes: BTreeMap<WorkerKind, Queue>,
    pub(crate) inbox: Inbox,
    pub(crate) logged: Logged,
    pub(crate) hearing: Hearing,
    /// Whether a peer has claimed another lead since the last poll.
    pub(crate) has_new_claim: bool,
    /// What that came to at the last poll.
    pub(crate) speakers: Option<NodeSet>,
    /// Whether the replica's thread is in the middle of a turn.
    pub(crate) is_busy: bool,
    pub(crate) wake_at: Time,
    /// Polls in a row, without input, after which it was due again at once.
    pub(crate) spins: u32,
    /// What it has cost to read the messages that still wait for a poll.
    pub(crate) unpaid: Duration,
    /// While it is paused: what has happened to it meanwhile.
    pub(crate) frozen: Option<Vec<Happening>>,
}

/// Whose heartbeats a process has been handed since it started, or since its wall clock was last set back.
#[derive(Default)]
pub(crate) struct Hearing {
    /// The node itself is one.
    nodes: NodeSet,
    /// Since when those have been a quorum.
    quorum_since: Option<Time>,
    /// How far the wall clock was ahead when the process last read it, in microseconds.
    offset: i128,
    /// How many whole seconds ahead of the true time each peer's last heartbeat said that it was.
    claimed_leads: BTreeMap<NodeIndex, u64>,
    fast_readings: BTreeMap<NodeIndex, Reading>,
    last_clocks: BTreeMap<NodeIndex, LastClock>,
}

/// A peer's clock that has been outvoted stops counting after so long a silence.
const LAPSES_AFTER: Duration = Duration::from_secs(4);

/// The wall clock in a peer's last heartbeat.
struct LastClock {
    heard_at: Time,
    /// How far it was ahead, in microseconds.
    offset: i128,
    /// Whether it has been far from the median at some time since.
    is_outvoted: bool,
}

impl Hearing {
    /// Returns whether the claim has changed.
    pub(crate) fn note_claim(&mut self, now: Time, from: NodeIndex, heartbeat: &Heartbeat) -> bool {
        let (lead, offset) =
            (heartbeat.wall.since(now), i128::from(heartbeat.wall.0) - i128::from(heartbeat.sent.0));
        self.last_clocks.insert(from, LastClock { heard_at: now, offset, is_outvoted: false });
        self.claimed_leads.insert(from, lead.as_secs()).unwrap_or(0) != lead.as_secs()
    }

    pub(crate) fn claimed_lead(&self, of: NodeIndex) -> Duration {
        Duration::from_secs(self.claimed_leads.get(&of).copied().unwrap_or(0))
    }

    /// Takes the heartbeat of an honest peer. One that shows no round trip, or a long one, gives no new reading.
    pub(crate) fn note_reading(&mut self, now: Time, me: NodeIndex, from: NodeIndex, heartbeat: &Heartbeat) {
        let echo = heartbeat.echoes.get(usize::from(me.0)).filter(|echo| (Time(1)..=now).contains(echo));
        let travel = echo.map(|echo| now.since(*echo) / 2).filter(|travel| *travel < CLOCK_READING_ERROR);
        let Some(travel) = travel else { return };
        let (lead, error) = ((heartbeat.wall + travel).since(now), (heartbeat.sent + travel).since(now));
        self.fast_readings.remove(&from);
        self.fast_readings.extend((!error.is_zero()).then_some((from, Reading { lead, error })));
    }

    /// Those that are so far from the process's own clock that they can overrule it.
    pub(crate) fn overruling_readings(&self) -> impl Iterator<Item = Reading> {
        let is_far = |it: &Reading| {
            self.offset.abs_diff(it.lead.as_micros() as i128) > CLOCK_READING_ERROR.as_micros()
        };
        self.fast_readings.values().copied().filter(is_far)
    }

    pub(crate) fn heard(&mut self, now: Time, nodes: NodeSet, quorum: usize) {
        self.nodes = self.nodes.union(nodes);
        self.quorum_since = self.quorum_since.or((self.nodes.len() >= quorum).then_some(now));
    }

    pub(crate) fn read_clock(&mut self, now: Time, wall: Time) {
        let offset = i128::from(wall.0) - i128::from(now.0);
        if offset < self.offset - 500_000 {
            *self = Self::default();
        }
        self.offset = offset;
        self.drop_lapsed_clocks(now);
    }

    fn drop_lapsed_clocks(&mut self, now: Time) {
        let has_lapsed =
            |_: &NodeIndex, it: &mut LastClock| it.is_outvoted && now.since(it.heard_at) > LAPSES_AFTER;
        self.nodes =
            self.nodes.minus(self.last_clocks.extract_if(.., has_lapsed).map(|(peer, _)| peer).collect());
        let mut offsets = Vec::from_iter(self.last_clocks.values().map(|it| it.offset).chain([self.offset]));
        offsets.sort_unstable();
        let median = offsets[(offsets.len() - 1) / 2];
        for clock in self.last_clocks.values_mut() {
            clock.is_outvoted |= clock.offset.abs_diff(median) > CLOCK_READING_ERROR.as_micros();
        }
    }

    /// How far ahead the median is of its own clock and those that it has heard lately.
    pub(crate) fn heard_lead(&self, now: Time) -> Duration {
        let current = self.last_clocks.values().filter(|it| now.since(it.heard_at) <= READINGS_LAST);
        let mut offsets = Vec::from_iter(current.map(|it| it.offset).chain([self.offset]));
        offsets.sort_unstable();
        Duration::from_micros(offsets[(offsets.len() - 1) / 2].try_into().unwrap_or(0))
    }

    /// Rule `time.clocks`. The nodes that have been heard and have not lapsed, once the rest have had a second longer than a quorum.
    pub(crate) fn all_that_speak(&self, now: Time) -> Option<NodeSet> {
        (now.since(self.quorum_since?) >= Duration::from_secs(1)).then_some(self.nodes)
    }
}

pub(crate) struct Queue {
    pub(crate) worker: Box<dyn Worker>,
    pub(crate) jobs: Vec<Job>,
    /// From when it is woken until its results are in.
    pub(crate) is_busy: bool,
}

impl Node {
    pub(crate) fn new(identity: Identity) -> Self {
        Self {
            keys: Arc::new(MemoryKeyStore::new(identity.clone())),
            identity,
            disk: MemoryDisk::new(),
            saved_disk: None,
            saved_in: tess_protocol::Epoch::FIRST,
            disk_fails: false,
            halts: None,
            stop_at: None,
            process: None,
            lie: None,
            is_two_faced: false,
            twin: None,
            leavers: Vec::new(),
            miscomputes_from: None,
            other_rules_from: None,
            has_miscomputed: false,
            may_diverge: false,
            slowness: BTreeMap::new(),
            sync_time: Duration::ZERO,
            side: 0,
            isolated: false,
            is_deaf: false,
            cpu_slowdown: 1,
            delay: Duration::ZERO,
            skew: Duration::ZERO,
            jump_us: 0,
        }
    }

    pub(crate) fn conduct(&self) -> Conduct {
        Conduct {
            keeps_promises: !self.is_two_faced,
            computes_truly: !matches!(self.lie, Some(Lie::Corrupt | Lie::Echo | Lie::Adaptive(_)))
                && !self.may_diverge,
        }
    }

    /// An adaptive liar may have any machine and any link, so it is charged for neither.
    pub(crate) fn pays(&self) -> bool {
        !matches!(self.lie, Some(Lie::Adaptive(_)))
    }

    /// What each nanosecond of [`costs`](crate::costs) takes on its machine.
    pub(crate) fn cost_factor(&self) -> u32 {
        if self.pays() { self.cpu_slowdown } else { 0 }
    }

    pub(crate) fn wall_clock(&self, now: Time) -> Time {
        Time((now + self.skew).0.saturating_add_signed(self.jump_us))
    }

    pub(crate) fn reaches(&self, other: &Self) -> bool {
        if self.identity.node.subnet == other.identity.node.subnet {
            self.side == other.side
        } else {
            !self.isolated && !other.isolated
        }
    }
}

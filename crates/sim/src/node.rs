//! One simulated machine: a disk that outlasts the process on it.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_disk::MemoryDisk;
use tess_liar::{Liar, Lie};
use tess_protocol::{Identity, Time};
use tess_replica::{ConnectionId, Job, Lane, Replica, Worker};

use crate::world::Happening;

pub(crate) struct Node {
    pub(crate) identity: Identity,
    pub(crate) disk: MemoryDisk,
    pub(crate) saved_disk: Option<MemoryDisk>,
    pub(crate) process: Option<Process>,
    pub(crate) lie: Option<Lie>,
    /// Whether it has ever lied. What such a node says is no evidence against the others.
    pub(crate) has_lied: bool,
    /// Nodes of a subnet reach each other only on the same side.
    pub(crate) side: u32,
    /// Cut off from other subnets.
    pub(crate) isolated: bool,
    pub(crate) delay: Duration,
    /// How far its clock is ahead.
    pub(crate) skew: Duration,
}

pub(crate) struct Process {
    /// Differs for each start. It doubles as the client's connection.
    pub(crate) life: ConnectionId,
    pub(crate) core: Liar<Replica>,
    pub(crate) lanes: BTreeMap<Lane, Queue>,
    pub(crate) wake_at: Time,
    /// While it is paused: what has happened to it meanwhile.
    pub(crate) frozen: Option<Vec<Happening>>,
}

pub(crate) struct Queue {
    pub(crate) worker: Box<dyn Worker>,
    pub(crate) jobs: Vec<Job>,
}

impl Node {
    pub(crate) fn new(identity: Identity) -> Self {
        Self {
            identity,
            disk: MemoryDisk::new(),
            saved_disk: None,
            process: None,
            lie: None,
            has_lied: false,
            side: 0,
            isolated: false,
            delay: Duration::ZERO,
            skew: Duration::ZERO,
        }
    }

    pub(crate) fn reaches(&self, other: &Self) -> bool {
        if self.identity.node.subnet == other.identity.node.subnet {
            self.side == other.side
        } else {
            !self.isolated && !other.isolated
        }
    }
}

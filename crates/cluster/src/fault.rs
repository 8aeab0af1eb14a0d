//! The faults of a trace, and how they add up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tess_node::{Conditions, ControlMessage, Lie, Sabotage};
use tess_protocol::{Network, NodeId, NodeSet, SubnetId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "fault", rename_all = "snake_case")]
pub enum Fault {
    Kill,
    /// Kills, and unsynced writes are lost.
    PowerOff,
    /// Starts a stopped node on the same disk.
    Start,
    /// Kills if running, then starts on an empty disk.
    Wipe,
    /// Copies a stopped node's disk. One that is running is frozen meanwhile.
    SaveDisk,
    /// Kills if running, then starts on the saved copy.
    Rewind,
    Pause,
    Resume,
    /// These nodes reach each other, but not the rest of their subnet.
    Partition,
    /// These nodes and other subnets cannot reach each other.
    Isolate,
    /// Added to all that these nodes send.
    Delay {
        ms: u64,
    },
    /// Each runs for only this share of every 100 ms.
    Throttle {
        cpu_percent: u8,
    },
    Lie {
        how: Lie,
    },
    /// After each start, the node gets the state wrong in the first block that it executes.
    Miscompute,
    /// After each start, the node gets every block wrong, in the same way as all others with this fault.
    OtherRules,
    /// Every sync fails from now on, so the node should stop by itself.
    FailSyncs,
    /// Ends all from `Partition` to `FailSyncs`. Until then they outlast restarts.
    Heal,
}

/// Whether only [`crate::Binary::Rogue`] can suffer it.
pub fn needs_rogue(fault: &Fault) -> bool {
    matches!(
        fault,
        Fault::PowerOff | Fault::Lie { .. } | Fault::Miscompute | Fault::OtherRules | Fault::FailSyncs
    )
}

/// A fault's line in a trace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scheduled {
    pub at_us: u64,
    pub subnet: SubnetId,
    pub nodes: Vec<u8>,
    #[serde(flatten)]
    pub fault: Fault,
}

/// The lasting faults of one node. A second of any kind replaces the first.
#[derive(Clone, Copy, Default)]
struct Ailment {
    /// Nodes of a subnet reach each other if this is equal. Each partition makes a new side.
    side: u64,
    isolated: bool,
    delay_ms: u32,
    cpu_percent: Option<u8>,
    sabotage: Sabotage,
}

/// The lasting faults of every node, on whichever host.
#[derive(Default)]
pub(crate) struct Ailments {
    of: BTreeMap<NodeId, Ailment>,
    partitions: u64,
}

impl Ailments {
    pub(crate) fn add(&mut self, subnet: SubnetId, nodes: NodeSet, fault: Fault) {
        self.partitions += u64::from(fault == Fault::Partition);
        for index in nodes.iter() {
            let ailment = self.of.entry(NodeId { subnet, index }).or_default();
            match fault {
                Fault::Partition => ailment.side = self.partitions,
                Fault::Isolate => ailment.isolated = true,
                Fault::Delay { ms } => ailment.delay_ms = ms.try_into().unwrap_or(u32::MAX),
                Fault::Throttle { cpu_percent } => ailment.cpu_percent = Some(cpu_percent),
                Fault::Lie { how } => ailment.sabotage.lie = Some(how),
                Fault::Miscompute => ailment.sabotage.miscompute = true,
                Fault::OtherRules => ailment.sabotage.other_rules = true,
                Fault::FailSyncs => ailment.sabotage.fail_syncs = true,
                Fault::Heal => *ailment = Ailment::default(),
                Fault::Kill | Fault::PowerOff | Fault::Start | Fault::Pause | Fault::Resume => {}
                Fault::Wipe | Fault::SaveDisk | Fault::Rewind => {}
            }
        }
    }

    /// What a node must be told, given the conditions of a healthy link.
    pub(crate) fn orders(&self, network: &Network, node: NodeId, healthy: &Conditions) -> ControlMessage {
        let Ailment { side, isolated, delay_ms, mut sabotage, .. } = self.get(node);
        let everyone = network.subnet(node.subnet).map_or(NodeSet::EMPTY, |subnet| subnet.everyone());
        let cut_off =
            everyone.iter().filter(|&index| self.get(NodeId { index, ..node }).side != side).collect();
        if sabotage.lie.is_some() {
            let lies_alike = |&index: &_| self.get(NodeId { index, ..node }).sabotage.lie == sabotage.lie;
            sabotage.coalition = everyone.iter().filter(lies_alike).collect();
        }
        ControlMessage { conditions: Conditions { delay_ms, cut_off, isolated, ..healthy.clone() }, sabotage }
    }

    pub(crate) fn miscomputes(&self, node: NodeId) -> bool {
        self.get(node).sabotage.miscompute
    }

    pub(crate) fn cpu_percent(&self, node: NodeId) -> u8 {
        self.get(node).cpu_percent.map_or(100, |percent| percent.min(100))
    }

    fn get(&self, node: NodeId) -> Ailment {
        self.of.get(&node).copied().unwrap_or_default()
    }
}

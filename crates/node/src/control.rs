//! What a launcher tells a node that it supervises: one line of JSON on standard input, at the start and
//! whenever something changes. Each line replaces the last.

use serde::{Deserialize, Serialize};
use tess_protocol::{CellId, NodeIndex, NodeSet, SubnetId, TenantId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ControlMessage {
    pub conditions: Conditions,
    /// It is left out if there is none, since `tess up` also starts older releases, which know fewer kinds.
    #[serde(skip_serializing_if = "Sabotage::is_none")]
    pub sabotage: Sabotage,
}

/// How to make loopback behave like a real network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Conditions {
    /// Half is added to all that the node sends, and half to what clients send it.
    pub rtt_us: u32,
    /// A further round trip to the peers with each index, in whichever subnet. Half is added to all that the node sends them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub peer_rtt_us: Vec<u32>,
    /// Added to all that the node sends.
    pub delay_ms: u32,
    /// Nothing passes between the node and these members of its subnet, and neither end is told.
    pub cut_off: Vec<NodeIndex>,
    /// The same for every node of every other subnet.
    pub isolated: bool,
    /// A cap on all that the node sends.
    pub bandwidth_mbit_s: Option<u32>,
}

/// What only the test build can do. A real node that is asked for any of it stops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Sabotage {
    pub lie: Option<Lie>,
    /// The nodes of its subnet that tell the same lie, and so can work together.
    pub coalition: NodeSet,
    pub fail_syncs: bool,
    /// Gets the state wrong in the first block after a start.
    pub miscompute: bool,
    /// Gets every block wrong after a start, as a node of another release might.
    pub other_rules: bool,
}

impl Sabotage {
    fn is_none(&self) -> bool {
        *self == Self::default()
    }
}

/// The names of the lies. From `Capture` on, each is the strategy of that name in `tess-liar`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Lie {
    /// Makes conflicting blocks for different peers, and signs every block it sees.
    Equivocate,
    /// Accepts calls and drops them, and makes empty blocks.
    Mute,
    /// Alters the shares, snapshots, stream messages and replies that it serves, or serves old ones.
    Corrupt,
    /// Repeats node 0's header shares in place of its own.
    Echo,
    Capture,
    Stall,
    Freeze,
    Withhold,
    Flood,
    Stuff,
    Pad,
    Choke,
    Slander,
    Fill,
    Crumbs,
    Censor,
    Clog,
    Bulk,
    Starve,
    Brim,
}

impl Lie {
    /// The cell whose method `burn` the liars of [`Lie::Fill`] call. The on-sale creates it among the shop's own.
    pub fn costly_cell(subnet: SubnetId) -> CellId {
        CellId { subnet, tenant: TenantId(1_000), number: 999_999_999 }
    }
}

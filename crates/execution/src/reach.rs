//! Rule G12. Bounds how many different nodes of the trie one message reaches, since each can be a read of the disk.
//!
//! The count follows the keys and the state's contents, and not what is in memory or which nodes are warm.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use tess_protocol::TenantId;
use tess_routing::Traffic;

/// Evenly spread keys cannot reach so many with a message's gas, unless the cell stores terabytes.
const NODES_MAX: u64 = 230_000;
/// Most messages pass fewer levels than this in all. Each of those counts as a node, which spares naming them.
const UNNAMED_LEVELS: u64 = 5_000;
/// Naming a node and remembering it. The tenant pays, apart from the message's own gas.
const NAMING_GAS: u64 = 200;

/// Of one message.
#[derive(Default)]
pub(crate) struct Reach {
    unnamed: u64,
    named: BTreeSet<u64>,
}

impl Reach {
    pub(crate) fn is_naming(&self) -> bool {
        self.unnamed >= UNNAMED_LEVELS
    }

    /// Call it before the key is read or written.
    pub(crate) fn note_key(&mut self, traffic: &mut Traffic, tenant: TenantId, key: &[u8]) {
        let before = self.named.len();
        traffic.state.visit_path(key, |name| {
            if self.named.insert(name.0) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        traffic.charge(tenant, (self.named.len() - before) as u64 * NAMING_GAS);
    }

    /// Call it after each read or write.
    pub(crate) fn note_levels(&mut self, levels: u64) {
        if !self.is_naming() {
            self.unnamed += levels;
        }
    }

    pub(crate) fn is_too_wide(&self) -> bool {
        self.unnamed + self.named.len() as u64 > NODES_MAX
    }
}

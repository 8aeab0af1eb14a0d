//! The one case in which a healed quorum may need its operator: see "A node that stays bound" in docs/operate/repairs.md.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::Time;

use crate::Sim;
use crate::nemesis::members;

/// Twenty times as long as a node waits between its questions about the headers that bind it.
const BOUND_FOR: Duration = Duration::from_secs(2);

/// Watches for nodes that stay bound by wrong headers of their own.
#[derive(Default)]
pub(crate) struct Operator {
    bound_since: BTreeMap<usize, Time>,
}

impl Operator {
    /// Only for a node that was made to miscompute and has logged the line that the manual demands, in a subnet with others that stay
    /// broken. No limit on the recovery is extended.
    pub(crate) fn free_bound_nodes(&mut self, sim: &mut Sim, healed: &[usize]) {
        for &number in healed {
            let node = &sim.nodes[number];
            let is_bare = members(sim, node.identity.node.subnet.0).any(|other| !healed.contains(&other));
            let is_bound = node.process.as_ref().is_some_and(|it| it.core.inner().is_bound_despite_denials());
            if !(node.has_miscomputed && is_bare && is_bound) {
                self.bound_since.remove(&number);
            } else if sim.now().since(*self.bound_since.entry(number).or_insert(sim.now())) >= BOUND_FOR {
                tracing::info!(now = ?sim.elapsed(), number, "the operator disowns a node's headers");
                tess_failpoints::probe!("trial: the operator frees a node that has signed a wrong header");
                self.bound_since.remove(&number);
                sim.disown_headers([number]);
            }
        }
    }
}

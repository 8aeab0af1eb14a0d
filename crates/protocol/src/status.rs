//! What can be concluded from nodes' statuses.

use crate::api::Status;

impl Status {
    /// The first value of that name, however many a faulty node lists.
    pub fn metric(&self, name: &str) -> Option<u64> {
        self.metrics.iter().find_map(|(known, value)| (known == name).then_some(*value))
    }

    /// Whether the node has reached its `stop_at`, and has that state on disk.
    pub fn has_stopped(&self) -> bool {
        self.metric("tess_stopped_for_upgrade") == Some(1)
    }
}

//! What can be concluded from nodes' statuses.

use crate::api::{Phase, Status};
use crate::{Height, Subnet, Time};

impl Status {
    /// The first value of that name, however many a faulty node lists.
    pub fn metric(&self, name: &str) -> Option<u64> {
        self.metrics.iter().find_map(|(known, value)| (known == name).then_some(*value))
    }

    /// Whether the node has reached its `stop_at`, and has that state on disk.
    pub fn has_stopped(&self) -> bool {
        self.metric("tess_stopped_for_upgrade") == Some(1)
    }

    /// Whether the node's heights cover all that it has signed. Any other node may have started on an old or empty disk.
    pub fn has_recovered(&self) -> bool {
        self.phase == Phase::Serving || self.has_stopped()
    }
}

impl Subnet {
    /// Rule `backup.complete`. A height whose state holds every call that was saved before any of these statuses, each of
    /// another node, was asked for. There is none until a quorum [has recovered](Status::has_recovered).
    ///
    /// A quorum has signed each certificate, and shares an honest node with any other. So the lowest quorum will do,
    /// and a node that claims too much is only left out.
    pub fn saved_height_bound<'a>(&self, statuses: impl IntoIterator<Item = &'a Status>) -> Option<Height> {
        let counted = statuses.into_iter().filter(|status| status.has_recovered());
        let mut heights = Vec::from_iter(counted.map(|status| status.finalized));
        heights.sort_unstable();
        heights.get(self.quorum() - 1).copied()
    }

    /// Rule `backup.complete`. A block time that the members' own chain had reached by this height. More than f of the statuses
    /// show it, since a liar may keep the certificates of a chain that a restore has left.
    pub fn time_reached_by(&self, height: Height, statuses: &[Status]) -> Time {
        let headers = statuses.iter().filter_map(|status| Some(status.certificate?.header));
        let mut times = Vec::from_iter(headers.filter(|it| it.height <= height).map(|it| it.time));
        times.sort_unstable();
        times.into_iter().nth_back(self.faults()).unwrap_or_default()
    }
}

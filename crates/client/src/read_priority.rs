//! Rule `reads.never-overtaken`. A user's new requests wait while a long read that they would overtake is tried again.

use std::fmt;
use std::time::Duration;

use parking_lot::Mutex;
use tess_protocol::SubnetId;
use tokio::sync::oneshot;

use crate::dispatch::Job;
use crate::{Client, ConnectionPool};

/// The longest that one read keeps its user's other requests waiting. A subscription counts as stale after 5 s.
pub(crate) const PRIORITY_MAX: Duration = Duration::from_secs(4);

/// One user's requests that wait for a long read, by subnet.
#[derive(Default)]
pub(crate) struct ReadPriority(Mutex<Vec<Waiting>>);

struct Waiting {
    subnet: SubnetId,
    /// How many reads have priority. It cannot stay above 0 for ever, since new reads wait too.
    reads: usize,
    jobs: Vec<(ConnectionPool, Job)>,
}

/// A read has priority until this is dropped, or for [`PRIORITY_MAX`].
pub(crate) type PriorityGuard = oneshot::Sender<()>;

impl ReadPriority {
    pub(crate) fn claim(client: &Client, subnet: SubnetId) -> PriorityGuard {
        let mut subnets = client.read_priority().0.lock();
        match subnets.iter_mut().find(|it| it.subnet == subnet) {
            Some(waiting) => waiting.reads += 1,
            None => subnets.push(Waiting { subnet, reads: 1, jobs: Vec::new() }),
        }
        let ((guard, dropped), client) = (oneshot::channel(), client.clone());
        tokio::spawn(async move {
            _ = tokio::time::timeout(PRIORITY_MAX, dropped).await;
            client.read_priority().release(subnet);
        });
        guard
    }

    /// The jobs start under the lock, so that no later call gets ahead of them.
    fn release(&self, subnet: SubnetId) {
        let mut subnets = self.0.lock();
        subnets.iter_mut().filter(|it| it.subnet == subnet).for_each(|it| it.reads -= 1);
        for (pool, job) in subnets.extract_if(.., |it| it.reads == 0).flat_map(|it| it.jobs) {
            pool.start(subnet, job);
        }
    }

    pub(crate) fn is_claimed(&self, subnet: SubnetId) -> bool {
        self.0.lock().iter().any(|it| it.subnet == subnet)
    }

    /// Returns the job if it need not wait.
    pub(crate) fn defer(&self, pool: &ConnectionPool, subnet: SubnetId, job: Job) -> Option<Job> {
        let mut subnets = self.0.lock();
        let Some(waiting) = subnets.iter_mut().find(|it| it.subnet == subnet) else { return Some(job) };
        waiting.jobs.push((pool.clone(), job));
        None
    }
}

impl fmt::Debug for ReadPriority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ReadPriority").finish_non_exhaustive()
    }
}

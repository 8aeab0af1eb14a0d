//! Follows a subnet's members as the governors replace them, so that the founding file stays usable.

use std::sync::Arc;
use std::time::Duration;

use tess_protocol::epoch::EpochConfig;
use tess_protocol::keys::KeyRange;
use tess_protocol::{Member, SubnetId, decode};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::connection_driver::Order;
use crate::dispatch::Job;
use crate::{Answer, Reading, SourceState, Verifier};

/// The time between two reads of the directory, while a replica is failing and while none is.
const LOOK_GAP_MIN: Duration = Duration::from_secs(5);
const LOOK_GAP_MAX: Duration = Duration::from_secs(60);
const LOOK_TIMEOUT: Duration = Duration::from_secs(3);

/// Where the holder of one of a subnet's seats can be reached.
#[derive(Debug)]
pub(crate) struct Seat {
    pub(crate) index: usize,
    /// Its holder in the network file.
    pub(crate) listed: Member,
    pub(crate) epoch: watch::Receiver<Option<EpochConfig>>,
    /// Wakes [`follow`].
    pub(crate) failures: Arc<Notify>,
}

impl Seat {
    /// A copy of the network file may have addresses of its own, so a listed member keeps that one beside the directory's.
    /// A leaver's is never used, since any number of leavers may lie.
    pub(crate) fn addresses(&self) -> Vec<String> {
        self.addresses_in(self.epoch.borrow().as_ref())
    }

    /// Returns once this address is no longer the seat's.
    pub(crate) async fn has_left(&self, address: &String) {
        _ = self.epoch.clone().wait_for(|epoch| !self.addresses_in(epoch.as_ref()).contains(address)).await;
    }

    fn addresses_in(&self, epoch: Option<&EpochConfig>) -> Vec<String> {
        let holder = epoch.and_then(|it| it.membership.as_ref()?.members.get(self.index));
        let listed = Some(&self.listed).filter(|listed| holder.is_none_or(|it| it.voting == listed.voting));
        listed.into_iter().chain(holder).map(|member| member.addresses.api.clone()).collect()
    }
}

/// Reads the subnet's present epoch now and then, from the pool's first use of the subnet until the pool is dropped.
pub(crate) async fn follow(
    verifier: Arc<Verifier>,
    subnet: SubnetId,
    orders: mpsc::WeakUnboundedSender<Order>,
    states: Arc<[SourceState]>,
    failures: Arc<Notify>,
) {
    while orders.strong_count() > 0 {
        let has_failed = timeout(LOOK_GAP_MAX - LOOK_GAP_MIN, failures.notified()).await.is_ok();
        if !has_failed && !states.iter().any(SourceState::has_answered) {
            continue;
        }
        let (done, answer) = Answer::<Reading>::pair();
        let job =
            Job::Read { client: None, ranges: vec![KeyRange::only(EpochConfig::KEY)], done: Box::new(done) };
        _ = orders.upgrade().map(|orders| orders.send(Order { job, timeout: LOOK_TIMEOUT }).is_ok());
        if let Some(config) = answer.await.ok().and_then(|it| decode(&it.pages[0].entries.first()?.1).ok()) {
            verifier.enter(subnet, config);
        }
        sleep(LOOK_GAP_MIN).await;
    }
}

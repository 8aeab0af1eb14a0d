//! Follows a subnet's members as the governors replace them, so that the founding file stays usable.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tess_crypto::PublicKey;
use tess_protocol::api::{ReadAt, Rejection, Response};
use tess_protocol::epoch::EpochConfig;
use tess_protocol::keys::KeyRange;
use tess_protocol::{NodeIndex, SubnetId, decode};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::connection_driver::Order;
use crate::dispatch::{Job, Question};
use crate::{Answer, Reading, SourceState, Verifier};

/// The time between two reads of the directory, while a replica is failing and while none is.
const LOOK_GAP_MIN: Duration = Duration::from_secs(5);
const LOOK_GAP_MAX: Duration = Duration::from_secs(60);
const LOOK_TIMEOUT: Duration = Duration::from_secs(3);

/// Where the holder of one of a subnet's seats can be reached.
#[derive(Debug)]
pub(crate) struct Seat {
    pub(crate) index: usize,
    /// The voting key of its first holder, and what the network file gives for that node.
    pub(crate) founder: PublicKey,
    pub(crate) listed: Vec<String>,
    pub(crate) epoch: watch::Receiver<Option<EpochConfig>>,
    /// Wakes [`follow`].
    pub(crate) failures: Arc<Notify>,
}

impl Seat {
    /// A copy of the network file may have addresses of its own, so a listed member keeps those beside the directory's.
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
        let listed = self.listed.iter().filter(|_| holder.is_none_or(|it| it.voting == self.founder));
        listed.chain(holder.map(|member| &member.addresses.api)).cloned().collect()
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
        let order =
            |job| _ = orders.upgrade().map(|it| it.send(Order { job, timeout: LOOK_TIMEOUT }).is_ok());
        look(&verifier, subnet, states.len(), order).await;
        sleep(LOOK_GAP_MIN).await;
    }
}

/// Asks one source, and all of them if that brings no fresh state. Any number of leavers may lie, so the usual f + 1 are not enough.
async fn look(verifier: &Verifier, subnet: SubnetId, sources: usize, order: impl Fn(Job)) {
    let (at, ranges) =
        (ReadAt::AnyAge { min: verifier.newest(subnet) }, vec![KeyRange::only(EpochConfig::KEY)]);
    let enter = |reading: &Reading| {
        if let Some(Ok(config)) = reading.pages[0].entries.first().map(|(_, row)| decode(row)) {
            verifier.enter(subnet, config);
        }
    };
    let (done, answer) = Answer::<Reading>::pair();
    order(Job::Query { client: None, at, ranges: ranges.clone(), done: Box::new(done) });
    if answer.await.inspect(enter).is_ok_and(|reading| !reading.is_stale) {
        return;
    }
    let (order, ranges) = (&order, &ranges);
    let mut answers = FuturesUnordered::from_iter((0..sources as u8).map(|index| async move {
        let ask = |question| {
            let (done, answer) = Answer::pair();
            order(Job::Ask { replica: Some(NodeIndex(index)), question, done: Box::new(done) });
            answer
        };
        let answer = ask(Question::Read(at, ranges.clone())).await;
        // Rule `epoch.leavers`. A leaver's last state names those who came after it.
        if answer.as_ref().is_ok_and(is_unavailable)
            && let Ok(Response::Certificate(_, Some(last))) = ask(Question::Certificate(None)).await
        {
            return ask(Question::Read(ReadAt::Exactly(last.header.height), ranges.clone())).await;
        }
        answer
    }));
    while let Some(answer) = answers.next().await {
        if let Ok(Response::Read(_, Ok(proof))) = answer {
            verifier.reading(subnet, &proof, ranges).iter().for_each(enter);
        }
    }
}

/// Whether this is what a leaver says to every call, read and subscription.
pub(crate) fn is_unavailable(response: &Response) -> bool {
    use Rejection::Unavailable;
    matches!(
        response,
        Response::NotAccepted(_, Unavailable)
            | Response::Read(_, Err(Unavailable))
            | Response::Update(_, Err(Unavailable))
            | Response::Time(_, Err(Unavailable))
    )
}

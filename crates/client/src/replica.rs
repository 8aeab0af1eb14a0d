//! Questions for one replica in particular.

use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tess_protocol::api::{ReadAt, Response, Status};
use tess_protocol::keys::KeyRange;
use tess_protocol::{Certificate, Height, NodeId, NodeIndex, SubnetId};
use tokio::time::{Instant, sleep, timeout};

use crate::dispatch::{Job, Question};
use crate::{Answer, ConnectionPool, Error, Invalid, Reading, SourceState, Trouble};

pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// How long a second gateway has to show its certificate, after the first.
const SECOND_GATEWAY_WAIT: Duration = Duration::from_secs(2);
/// How long the gateways that have places are waited for, before those that have been given places since are asked too.
const ROUND_WITH_SPARES: Duration = Duration::from_secs(4);
/// Replicas that show no certificate for this long may have been replaced.
const DOUBT_SEATS_AFTER: Duration = Duration::from_secs(1);

impl ConnectionPool {
    /// The node's certificate of a recent height, or its newest, verified. `None` if it says it has none.
    pub async fn certificate(
        &self,
        node: NodeId,
        height: Option<Height>,
    ) -> Result<Option<Certificate>, Error> {
        let Response::Certificate(_, certificate) = self.ask(node, Question::Certificate(height)).await?
        else {
            return Err(Error::Lie(node, Invalid::Answer));
        };
        if let Some(certificate) = &certificate {
            self.check(node, certificate)?;
            if height.is_some_and(|height| height != certificate.header.height) {
                return Err(Error::Lie(node, Invalid::Height));
            }
        }
        Ok(certificate)
    }

    /// How the node sees itself. Its certificate is verified; the rest is its word.
    pub async fn status(&self, node: NodeId) -> Result<Status, Error> {
        let Response::Status(_, status) = self.ask(node, Question::Status).await? else {
            return Err(Error::Lie(node, Invalid::Answer));
        };
        // A mistyped address may lead to another member, which must not be counted twice.
        if status.node != node && self.sources(node.subnet).is_some_and(|it| !it.are_gateways) {
            return Err(Error::Lie(node, Invalid::Node(status.node)));
        }
        if let Some(certificate) = &status.certificate {
            self.check(node, certificate)?;
        }
        Ok(*status)
    }

    /// Those of the subnet's members that are heard within the timeout. A gateway passes on that of a random member, so it is
    /// asked until it has shown all.
    pub async fn statuses(&self, subnet: SubnetId) -> Vec<Status> {
        let nodes = self.network().nodes().filter(|node| node.subnet == subnet);
        if self.sources(subnet).is_none_or(|it| !it.are_gateways) {
            let answers = futures_util::future::join_all(nodes.map(|node| self.status(node))).await;
            return answers.into_iter().flatten().collect();
        }
        let (members, mut heard) = (nodes.count(), std::collections::BTreeMap::new());
        let hear_all = async {
            while heard.len() < members {
                let (done, answer) = Answer::pair();
                self.order(
                    subnet,
                    Job::Ask { replica: None, question: Question::Status, done: Box::new(done) },
                );
                if let Ok(Response::Status(_, status)) = answer.await
                    && status.node.subnet == subnet
                {
                    heard.insert(status.node, *status);
                }
                tokio::time::sleep(RETRY_PAUSE / members as u32).await;
            }
        };
        _ = tokio::time::timeout(self.timeout(), hear_all).await;
        heard.into_values().collect()
    }

    /// Asks the node once for a verified read at `height_min` or later.
    pub async fn read_from(
        &self,
        node: NodeId,
        height_min: Height,
        ranges: Vec<KeyRange>,
    ) -> Result<Reading, Error> {
        self.query_from(node, ReadAt::Newest { min: height_min }, ranges).await
    }

    /// The same with a choice of height.
    pub async fn query_from(
        &self,
        node: NodeId,
        at: ReadAt,
        ranges: Vec<KeyRange>,
    ) -> Result<Reading, Error> {
        match self.ask(node, Question::Read(at, ranges.clone())).await? {
            Response::Read(_, Ok(proof)) if !at.admits(proof.certificate.header.height) => {
                Err(Error::Lie(node, Invalid::Height))
            }
            Response::Read(_, Ok(proof)) => self
                .verifier()
                .reading(node.subnet, &proof, &ranges)
                .map_err(|invalid| Error::Lie(node, invalid)),
            Response::Read(_, Err(rejection)) => Err(Error::Declined(node, rejection)),
            _ => Err(Error::Lie(node, Invalid::Answer)),
        }
    }

    /// The newest certificate of the first 2f + 1 replicas (or two gateways) to show one. If the others fail, f + 1 replicas will
    /// do, of which one is honest but may be behind. Fewer may all be liars. One gateway will do if no second answers in time, since it may be the only good one.
    ///
    /// It needs no new block, so a subnet that has stalled shows one too. All who show it may have left the subnet, or be lying gateways,
    /// so only [`Self::present`] proves that a certificate is recent.
    pub async fn newest_certificate(&self, subnet: SubnetId) -> Result<Certificate, Error> {
        self.find_subnet(subnet).await?;
        self.newest_certificate_of_known(subnet).await
    }

    pub(crate) async fn newest_certificate_of_known(&self, subnet: SubnetId) -> Result<Certificate, Error> {
        let mut newest = pin!(self.newest_of_witnesses(subnet));
        loop {
            match timeout(DOUBT_SEATS_AFTER, &mut newest).await {
                Ok(newest) => return newest,
                Err(_) => {
                    self.source_states().filter(|it| it.subnet == subnet).for_each(SourceState::doubt_seat)
                }
            }
        }
    }

    async fn newest_of_witnesses(&self, subnet: SubnetId) -> Result<Certificate, Error> {
        let (sources, started) = (self.sources(subnet).ok_or(Error::UnknownSubnet(subnet))?, Instant::now());
        let needed = sources.witnesses_min();
        let (mut too_few, cause) = (None, parking_lot::Mutex::default());
        let note_cause = |error: &Error| {
            if let Error::ReadTimedOut { trouble: Trouble::Unreachable(_, its), .. } = error {
                *cause.lock() = its.clone();
            }
        };
        loop {
            let left = self.timeout().saturating_sub(started.elapsed());
            let pool = self.with_timeout(if sources.has_spares { left.min(ROUND_WITH_SPARES) } else { left });
            let ask = |index| pool.certificate(NodeId { subnet, index }, None);
            let answers: FuturesUnordered<_> = (0..sources.count as u8).map(NodeIndex).map(ask).collect();
            let mut answers =
                pin!(answers.filter_map(async |answer| answer.inspect_err(note_cause).ok().flatten()).fuse());
            let mut shown = Vec::from_iter(answers.next().await);
            let others = answers.as_mut().take(sources.witnesses() - 1).collect::<Vec<_>>();
            shown.extend(match sources.are_gateways {
                true => timeout(SECOND_GATEWAY_WAIT, others).await.unwrap_or_default(),
                false => others.await,
            });
            match shown.iter().max_by_key(|certificate| certificate.header.height) {
                Some(newest) if shown.len() >= needed => return Ok(*newest),
                Some(_) => too_few = Some(Trouble::TooFew { subnet, shown: shown.len(), needed }),
                None => {}
            }
            if started.elapsed() + RETRY_PAUSE >= self.timeout() {
                let trouble = too_few.unwrap_or_else(|| Trouble::NoReplica(subnet, cause.lock().clone()));
                return Err(Error::ReadTimedOut { waited: started.elapsed(), trouble });
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn ask(&self, node: NodeId, question: Question) -> Result<Response, Error> {
        // The dispatcher checks the number, since there may be more gateways than members.
        self.network().subnet(node.subnet).ok_or(Error::UnknownNode(node))?;
        let (done, answer) = Answer::pair();
        self.order(node.subnet, Job::Ask { replica: Some(node.index), question, done: Box::new(done) });
        answer.await
    }

    fn check(&self, node: NodeId, certificate: &Certificate) -> Result<(), Error> {
        self.verifier().certificate(node.subnet, certificate).map_err(|invalid| Error::Lie(node, invalid))
    }
}

//! Proves which subnets the network has now, and who their members are. The network file lists only those of the founding.
//!
//! **`sources.every-subnet`.** A subnet that missed an order has a short list. So the client says that a
//! subnet or a family does not exist, or that all subnets are done, only after a proof from every subnet that
//! any of them lists. A proof that is known to be stale shows no absence, and is an error.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use futures_util::future::{join, ready};
use futures_util::stream::{FuturesUnordered, poll_fn};
use futures_util::{Stream, StreamExt};
use tess_protocol::api::ReadAt;
use tess_protocol::epoch::{EpochConfig, Membership};
use tess_protocol::keys::KeyRange;
use tess_protocol::{Network, SubnetId, decode};
use tokio::time::{Instant, sleep};

use crate::dispatch::Job;
use crate::replica::RETRY_PAUSE;
use crate::{Answer, ConnectionPool, Error, Reading, Trouble, Verifier};

/// A subnet has not shown which subnets have been added.
#[derive(Debug, thiserror::Error)]
#[error("its list of subnets was not read, so an added one may have been missed")]
pub struct ListUnread(#[source] pub Error);

impl From<ListUnread> for Error {
    fn from(ListUnread(error): ListUnread) -> Self {
        error
    }
}

impl Verifier {
    /// [`Self::network`], with each subnet in the newest epoch that has been verified.
    pub fn present_network(&self) -> Arc<Network> {
        let mut present = Network::clone(self.network());
        for subnet in present.subnet_ids() {
            self.epoch(subnet).inspect(|config| _ = present.advance(subnet, config));
        }
        present.into()
    }
}

impl ConnectionPool {
    /// Rule `sources.every-subnet`. Runs `ask` on every subnet at once, and on each added one as soon as any subnet lists it.
    ///
    /// A subnet's item is `Ok` only if it has also shown its list of subnets, at a height no lower than any that `ask` saw. So if
    /// all items are, no subnet was left out. A subnet that missed an order has a short list, which is why one list is not enough.
    pub fn on_every_subnet<T, E: From<ListUnread>, F: Future<Output = Result<T, E>>>(
        &self,
        ask: impl Fn(SubnetId) -> F,
    ) -> impl Stream<Item = (SubnetId, Result<T, E>)> {
        self.on_every_subnet_but(Vec::new(), ask)
    }

    /// The same without the `left_out` subnets, and so without any added one that only they list.
    pub fn on_every_subnet_but<T, E: From<ListUnread>, F: Future<Output = Result<T, E>>>(
        &self,
        left_out: Vec<SubnetId>,
        ask: impl Fn(SubnetId) -> F,
    ) -> impl Stream<Item = (SubnetId, Result<T, E>)> {
        let (mut asked, mut answers) = (0, FuturesUnordered::new());
        poll_fn(move |context| {
            loop {
                for subnet in self.network().subnet_ids().skip(asked) {
                    asked += 1;
                    if !left_out.contains(&subnet) {
                        let answer = ask(subnet);
                        answers.push(async move { (subnet, self.with_directory(subnet, answer).await) });
                    }
                }
                let next = answers.poll_next_unpin(context);
                if matches!(next, Poll::Ready(Some(_))) || asked == self.network().subnets.len() {
                    return next;
                }
            }
        })
    }

    async fn with_directory<T, E: From<ListUnread>>(
        &self,
        subnet: SubnetId,
        answer: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let (learned, answer) = join(self.learn_directory(subnet), answer).await;
        let answer = answer?;
        learned.map_err(ListUnread)?;
        self.read_subnet_list(subnet, false).await.map_err(ListUnread)?;
        Ok(answer)
    }

    /// Learns the present members of a known subnet, and the subnets that it lists, from the newest state that a quorum shows.
    pub async fn learn_directory(&self, known: SubnetId) -> Result<(), Error> {
        loop {
            let epoch = self.verifier().epoch(known);
            self.newest_certificate_of_known(known).await?;
            self.learn_subnets_from(known).await?;
            // Otherwise that quorum may have been of leavers.
            if self.verifier().epoch(known) == epoch {
                return Ok(());
            }
        }
    }

    /// The same from a fresh state. The added subnets' keys are taken on that subnet's certified word.
    pub async fn learn_subnets_from(&self, known: SubnetId) -> Result<(), Error> {
        self.read_subnet_list(known, true).await
    }

    /// The state is never below one that has been verified.
    async fn read_subnet_list(&self, known: SubnetId, must_be_fresh: bool) -> Result<(), Error> {
        let mut epoch = Some(KeyRange::only(EpochConfig::KEY));
        loop {
            let next = self.network().subnets.len() as u16;
            let unknown = KeyRange {
                start: Membership::added_key(SubnetId(next)),
                ..KeyRange::under(Membership::ADDED_PREFIX.into())
            };
            let at = ReadAt::AnyAge { min: self.verifier().newest(known) };
            let ranges = Vec::from_iter(epoch.take().into_iter().chain([unknown]));
            let read = |pool: &Self| pool.query(None, known, at, ranges.clone());
            let mut pages = if must_be_fresh { self.read_fresh(read).await } else { read(self).await }?.pages;
            let added = pages.remove(ranges.len() - 1);
            for (_, row) in pages.iter().flat_map(|page| &page.entries) {
                self.verifier().enter(known, decode(row)?);
            }
            for (id, (_, row)) in (next..).map(SubnetId).zip(&added.entries) {
                self.verifier().add_subnet(id, decode(row)?)?;
            }
            if added.rest.is_none() {
                return Ok(());
            }
        }
    }

    /// For results that cannot be marked as stale, such as "there is none". A stale read is made again, above a block that is newer than it.
    pub(crate) async fn read_fresh(&self, read: impl Fn(&Self) -> Answer<Reading>) -> Result<Reading, Error> {
        let (began, first) = (Instant::now(), read(self).await?);
        if !first.is_stale {
            return Ok(first);
        }
        let pool = || self.with_timeout(self.timeout().saturating_sub(began.elapsed()));
        pool().present(first.certificate.header.subnet).await?;
        read(&pool()).await
    }

    /// The same for a read that may be at any height. It is repeated while it is stale.
    pub(crate) async fn until_fresh(
        &self,
        read: impl Fn(&Self) -> Answer<Reading>,
    ) -> Result<Reading, Error> {
        let began = Instant::now();
        loop {
            let reading = read(&self.with_timeout(self.timeout().saturating_sub(began.elapsed()))).await?;
            if !reading.is_stale {
                return Ok(reading);
            } else if began.elapsed() + RETRY_PAUSE >= self.timeout() {
                let trouble = Trouble::OldState(reading.certificate.header.subnet);
                return Err(Error::ReadTimedOut { waited: began.elapsed(), trouble });
            }
            self.order(reading.certificate.header.subnet, Job::KeepTime);
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Returns once [`Self::network`] has this subnet. The error is [`Error::UnknownSubnet`] only if every subnet has shown that.
    pub async fn find_subnet(&self, subnet: SubnetId) -> Result<(), Error> {
        let mut answers = pin!(self.on_every_subnet(|_| ready(Ok(()))));
        let mut failure = Error::UnknownSubnet(subnet);
        while self.network().subnet(subnet).is_none() {
            match answers.next().await {
                Some((_, answer)) => failure = answer.err().unwrap_or(failure),
                None => return Err(failure),
            }
        }
        Ok(())
    }
}

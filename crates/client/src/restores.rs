//! Tells a subnet's present chain from one that a restore has lost. Both have certificates, and they may have the same heights.

use std::time::Duration;

use tess_protocol::api::ReadAt;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Ancestry, BlockMark, Header, Height, Malformed, Provenance, SubnetId};

use crate::dispatch::Job;
use crate::{Answer, ConnectionPool, Error, Page, Reading};

/// A chain forgets none of its time gaps within this time.
const GAPS_KEPT: Duration = Duration::from_secs(60);

/// The block in which a call was accepted. [`ConnectionPool::has_block`] tells whether a restore has lost it.
pub type Acceptance = BlockMark;

impl ConnectionPool {
    /// Whether the subnet's present chain has this block.
    pub async fn has_block(&self, subnet: SubnetId, block: BlockMark) -> Result<bool, Error> {
        let (Header { height, time, .. }, ancestry) = self.ancestry_for(subnet, block).await?;
        Ok(block.leads_to(height, time, &ancestry))
    }

    /// The header of the subnet's present state, and as much of its ancestry as concerns this block. Unlike any other read, this one
    /// may be below a height that has been seen.
    pub async fn ancestry_for(
        &self,
        subnet: SubnetId,
        block: BlockMark,
    ) -> Result<(Header, Ancestry), Error> {
        let makers_rows =
            |it: Provenance| [keys::latest_incarnation, keys::earlier_incarnations].map(|key| key(it.maker));
        let rows = [keys::time_gaps()].into_iter().chain(block.provenance.into_iter().flat_map(makers_rows));
        let ranges = Vec::from_iter(rows.map(KeyRange::only));
        let read_from = async |lowest: Height| {
            let cannot_tell = move |Reading { certificate, pages, .. }: &Reading| {
                certificate.header.height < lowest || pages.iter().any(|page| page.rest.is_some())
            };
            let read = |pool: &Self| {
                let (done, answer) = Answer::pair();
                let done = move |reading: Result<Reading, Error>| {
                    done(reading.map(|it| Reading { is_stale: it.is_stale || cannot_tell(&it), ..it }));
                };
                pool.order(subnet, Job::ReadAnyHeight { ranges: ranges.clone(), done: Box::new(done) });
                answer
            };
            self.until_fresh(read).await
        };
        let mut reading = read_from(Height::GENESIS).await?;
        // A state that is lower and earlier may only lag. If the present one is lower too, the block has been lost.
        let Header { height, time, .. } = reading.certificate.header;
        if height < block.height && time < block.time {
            reading = read_from(self.present(subnet).await?.header.height.min(block.height)).await?;
        }
        let Reading { certificate, pages, .. } = reading;
        Ok((certificate.header, ancestry_in(&pages)?))
    }

    /// Further pages of the state that has this header, whose height must be retained.
    pub async fn pages_at(&self, header: Header, ranges: Vec<KeyRange>) -> Result<Vec<Page>, Error> {
        self.query(None, header.subnet, ReadAt::Exactly(header.height), ranges).await?.pages_of(header)
    }
}

impl Reading {
    /// Its pages, unless they are of another chain's block of that height.
    pub fn pages_of(self, header: Header) -> Result<Vec<Page>, Error> {
        (self.certificate.header == header).then_some(self.pages).ok_or(Error::HeightExpired(header.height))
    }
}

/// As much of it as the pages show.
fn ancestry_in(pages: &[Page]) -> Result<Ancestry, Malformed> {
    let entries = || pages.iter().flat_map(|page| &page.entries);
    Ancestry::read(|key| Ok(entries().find(|(found, _)| found == key).map(|(_, row)| row.to_vec())))
}

/// What the state with this header shows under [`keys::recent_ancestry`].
pub struct RecentAncestry {
    header: Header,
    ancestry: Ancestry,
}

impl RecentAncestry {
    /// `None` if the page breaks off.
    pub(crate) fn of(header: Header, page: Page) -> Result<Option<Self>, Malformed> {
        page.rest.is_none().then(|| Ok(Self { header, ancestry: ancestry_in(&[page])? })).transpose()
    }

    /// Whether this state is shown to descend from that one. It is not if that one's maker has started again since.
    pub(crate) fn descends_from(&self, Self { header, ancestry }: &Self) -> bool {
        let last = ancestry.latest().max_by_key(|(_, made)| made.height);
        let provenance = last.map(|(maker, made)| Provenance::new(maker, made));
        self.header.time.since(header.time) <= GAPS_KEPT
            && BlockMark { height: header.height, time: header.time, provenance }.leads_to(
                self.header.height,
                self.header.time,
                &self.ancestry,
            )
    }
}

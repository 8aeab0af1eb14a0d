//! Tells a subnet's present chain from one that a restore has lost. Both have certificates, and they may have the same heights.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::api::ReadAt;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Header, Height, Malformed, SubnetId, Time, TimeGaps, decode};

use crate::dispatch::Job;
use crate::{Answer, ConnectionPool, Error, Page, Reading};

/// The block in which a call was accepted. Its time tells whether a restore has lost it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acceptance {
    pub height: Height,
    pub time: Time,
}

impl ConnectionPool {
    /// The date of the subnet's present state, which is not before `until`, and the spans in which its chain has no block. A block that
    /// is dated within one of those has been lost. Unlike any other read, this one may be below a height that has been seen.
    pub async fn time_gaps(&self, subnet: SubnetId, until: Time) -> Result<(Time, TimeGaps), Error> {
        let read = |pool: &Self| {
            let (done, answer) = Answer::pair();
            let done =
                move |reading: Result<Reading, Error>| {
                    done(reading.map(|it| Reading {
                        is_stale: it.is_stale || it.certificate.header.time < until,
                        ..it
                    }));
                };
            pool.order(subnet, Job::ReadAnyHeight { ranges: vec![time_gaps_range()], done: Box::new(done) });
            answer
        };
        let Reading { certificate, pages, .. } = self.until_fresh(read).await?;
        Ok((certificate.header.time, time_gaps_in(&pages[0])?))
    }

    /// Further pages of the state that has this header, whose height must be retained.
    pub(crate) async fn pages_at(&self, header: Header, ranges: Vec<KeyRange>) -> Result<Vec<Page>, Error> {
        self.query(None, header.subnet, ReadAt::Exactly(header.height), ranges).await?.pages_of(header)
    }
}

impl Reading {
    /// Its pages, unless they are of another chain's block of that height.
    pub(crate) fn pages_of(self, header: Header) -> Result<Vec<Page>, Error> {
        (self.certificate.header == header).then_some(self.pages).ok_or(Error::HeightExpired(header.height))
    }
}

pub(crate) fn time_gaps_range() -> KeyRange {
    KeyRange::only(keys::time_gaps())
}

pub(crate) fn time_gaps_in(page: &Page) -> Result<TimeGaps, Malformed> {
    page.entries.first().map_or(Ok(TimeGaps::default()), |(_, row)| decode(row))
}

//! Every outcome of a subnet, whoever asked for it.

use std::ops::Range;

use tess_protocol::api::ReadAt;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::OUTCOME_LIFETIME;
use tess_protocol::{Header, Height, Malformed, SubnetId, Time};

use crate::verifier::receipts_in;
use crate::{ConnectionPool, Error, Reading, Receipt};

/// A place in a subnet's outcomes. Those older than [`OUTCOME_LIFETIME`] are gone, so a reader has to keep up.
/// It gets one page for each round trip; to go faster, give each of several logs a part of the heights.
#[derive(Clone, Debug)]
pub struct OutcomeLog {
    subnet: SubnetId,
    unread: KeyRange,
    read_below: Height,
    /// No unread outcome is from before this block time.
    unread_since: Option<Time>,
    is_caught_up: bool,
}

impl OutcomeLog {
    /// From this height on, without end.
    pub fn new(subnet: SubnetId, from: Height) -> Self {
        Self::between(subnet, from..Height(u64::MAX))
    }

    pub fn between(subnet: SubnetId, heights: Range<Height>) -> Self {
        let [start, end] = [heights.start, heights.end].map(|height| keys::outcome_chunk(height, 0));
        Self {
            subnet,
            unread: KeyRange::new(start, end),
            read_below: heights.start,
            unread_since: None,
            is_caught_up: false,
        }
    }

    /// The next outcomes, in order and without gaps, `Accepted` ones included. An error leaves the log as it was,
    /// so just ask again. Only [`Error::OutcomesPruned`] lasts, until [`OutcomeLog::next_with_gap`] passes over the gap.
    pub async fn next(&mut self, pool: &ConnectionPool) -> Result<Vec<Receipt>, Error> {
        let mut ahead = self.clone();
        let (receipts, gap) = ahead.next_with_gap(pool).await?;
        if let Some(gap) = gap {
            return Err(Error::OutcomesPruned(gap));
        }
        *self = ahead;
        Ok(receipts)
    }

    /// The next outcomes that are still kept, and the unread heights whose outcomes may have been pruned, if any.
    pub async fn next_with_gap(
        &mut self,
        pool: &ConnectionPool,
    ) -> Result<(Vec<Receipt>, Option<Range<Height>>), Error> {
        let Reading { certificate, mut pages, .. } =
            pool.read(None, self.subnet, vec![self.unread.clone()]).await?;
        let gap = self.gap_at(pool, certificate.header).await?;
        let page = pages.remove(0);
        let last = page.entries.last().and_then(|(key, _)| keys::parse_outcome_chunk(key));
        self.is_caught_up = page.rest.is_none();

        // A height's outcomes never change, so pages need not agree on their height, or even rise.
        let (start, read_below) = match page.rest {
            Some(rest) => (rest.start, last.map_or(self.read_below, |(height, _)| height)),
            None => {
                let next = certificate.header.height.next();
                (keys::outcome_chunk(next, 0), next)
            }
        };
        self.unread.start = start.max(self.unread.start.clone()).min(self.unread.end.clone());
        self.read_below = self.read_below.max(read_below);
        let receipts: Vec<_> = page
            .entries
            .iter()
            .filter_map(|(key, value)| receipts_in(certificate, key, value))
            .flatten()
            .collect();
        let since =
            if self.is_caught_up { Some(certificate.header.time) } else { receipts.last().map(|it| it.time) };
        self.unread_since = self.unread_since.max(since);
        Ok((receipts, gap))
    }

    /// The unread heights that a page with this header may lack. A proof shows a pruned height as it does one with no outcomes.
    async fn gap_at(&self, pool: &ConnectionPool, header: Header) -> Result<Option<Range<Height>>, Error> {
        // Running time is never faster than block time (rule `outcomes.pruned`), so a reader that keeps up need not ask.
        let keeps_up = self.unread_since.is_some_and(|since| header.time < since + OUTCOME_LIFETIME / 2);
        if keeps_up || self.unread.start >= self.unread.end {
            return Ok(None);
        }
        // A later state has pruned no less than the page's.
        let (at, ranges) = (ReadAt::Newest { min: header.height }, vec![KeyRange::only(keys::ledger())]);
        let reading = pool.query(None, self.subnet, at, ranges).await?;
        let Some((_, ledger)) = reading.pages[0].entries.first() else { return Ok(None) };
        let kept_from = keys::parse_outcomes_from(ledger)
            .ok_or_else(|| Malformed("the subnet's ledger is too short".into()))?;
        Ok((self.read_below < kept_from).then_some(self.read_below..kept_from))
    }

    /// Every outcome that this log covers below this height has been returned, or lies in a gap that has.
    pub fn read_below(&self) -> Height {
        self.read_below
    }

    /// The same holds for every outcome from before this block time.
    pub fn read_until(&self) -> Time {
        self.unread_since.unwrap_or_default()
    }

    /// Whether the last page held all that its replica had. If so, pause before asking again.
    pub fn is_caught_up(&self) -> bool {
        self.is_caught_up
    }
}

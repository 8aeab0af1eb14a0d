//! Every outcome of a subnet, whoever asked for it.

use std::ops::Range;

use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Height, SubnetId};

use crate::verifier::receipts_in;
use crate::{ConnectionPool, Error, Reading, Receipt};

/// A place in a subnet's outcomes. Those older than [`OUTCOME_LIFETIME`] are gone, so a reader has to keep up.
/// It gets one page for each round trip; to go faster, give each of several logs a part of the heights.
///
/// [`OUTCOME_LIFETIME`]: tess_protocol::limits::OUTCOME_LIFETIME
#[derive(Clone, Debug)]
pub struct OutcomeLog {
    subnet: SubnetId,
    unread: KeyRange,
    read_below: Height,
    is_caught_up: bool,
}

impl OutcomeLog {
    /// From this height on, without end.
    pub fn new(subnet: SubnetId, from: Height) -> Self {
        Self::between(subnet, from..Height(u64::MAX))
    }

    pub fn between(subnet: SubnetId, heights: Range<Height>) -> Self {
        let [start, end] = [heights.start, heights.end].map(|height| keys::outcome_chunk(height, 0));
        Self { subnet, unread: KeyRange::new(start, end), read_below: heights.start, is_caught_up: false }
    }

    /// The next outcomes, in order and without gaps, `Accepted` ones included. After an error, just ask again.
    pub async fn next(&mut self, pool: &ConnectionPool) -> Result<Vec<Receipt>, Error> {
        let Reading { certificate, mut pages, .. } =
            pool.read(None, self.subnet, vec![self.unread.clone()]).await?;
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
        Ok(page
            .entries
            .iter()
            .filter_map(|(key, value)| receipts_in(certificate, key, value))
            .flatten()
            .collect())
    }

    /// Every outcome that this log covers below this height has been returned.
    pub fn read_below(&self) -> Height {
        self.read_below
    }

    /// Whether the last page held all that its replica had. If so, pause before asking again.
    pub fn is_caught_up(&self) -> bool {
        self.is_caught_up
    }
}

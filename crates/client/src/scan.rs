//! Reads a large range at one height, many pages at a time.

use std::time::Duration;

use futures_util::future::{BoxFuture, select_ok};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tess_protocol::api::ReadAt;
use tess_protocol::keys::{KeyRange, Limit};
use tess_protocol::limits::PAGE_BYTES_MIN;
use tess_protocol::{Header, SubnetId};
use tokio::time::{Instant, sleep};

use crate::dispatch::Job;
use crate::{Answer, Client, ConnectionPool, Error, Page, Reading};

/// A request earns its link's budget an answer of this size. With larger pages, the pool would hold its own source back.
const PAGE: Limit = Limit { bytes: PAGE_BYTES_MIN as u32, ..Limit::NONE };
/// How many pages may be under way. At a round trip of 30 ms, the most bring 130 MB a second.
const WINDOW_MIN: usize = 4;
const WINDOW_MAX: usize = 256;
/// A page that takes longer narrows the window, so that on a thin link the pool never takes the source for silent.
const PAGE_TIME_MAX: Duration = Duration::from_millis(500);
/// The rest of a range is cut so many times, at equal distances. Each cut may cost a read that finds nothing.
const CUTS: usize = 8;
/// That distance in pages. The scan advances by the last cut in a round trip, so that must exceed the window.
const STRIDE_MAX: u128 = (2 * WINDOW_MAX / CUTS) as u128;
/// Each part ends with a page that is not full, so parts are shorter than this only while half of the window is unused.
const BUSY_STRIDE_MIN: u128 = 8;
/// So many sources are asked to retain a height, and after the first answer the others have so long.
const RETAINERS: usize = 8;
const RETAINERS_WAIT: Duration = Duration::from_millis(50);

/// The pages of a range, in no order. A page tells only where the next begins, so the rest of the range is cut where the page
/// suggests that more keys lie.
pub struct Scan {
    pool: ConnectionPool,
    subnet: SubnetId,
    at: ReadAt,
    /// For a scan of one height, once that is known. After a restore, another block has the same height.
    header: Option<Header>,
    unasked: Vec<KeyRange>,
    /// Each gives its page, and when that was asked for.
    under_way: FuturesUnordered<BoxFuture<'static, (Result<Reading, Error>, Instant)>>,
    window: usize,
}

impl ConnectionPool {
    /// Reads at [`ReadAt::Retained`] from several sources at once, and returns the reading at the height that most of them chose.
    /// A scan then shares its pages among those, so that one link does not bound it, and one failure does not end it.
    pub async fn retain(
        &self,
        client: &Client,
        subnet: SubnetId,
        ranges: Vec<KeyRange>,
    ) -> Result<Reading, Error> {
        let ask = |turn| {
            // With one client for all, each answer would have the lower ones asked for again.
            let ((done, answer), reader) = (Answer::pair(), client.stand_in(subnet));
            self.order(
                subnet,
                Job::Retain { client: reader, turn, ranges: ranges.clone(), done: Box::new(done) },
            );
            answer
        };
        let (first, others) = select_ok((0..RETAINERS).map(ask)).await?;
        let others: Vec<_> =
            FuturesUnordered::from_iter(others).take_until(sleep(RETAINERS_WAIT)).collect().await;
        let readings = Vec::from_iter(others.into_iter().flatten().chain([first]));
        let heights = Vec::from_iter(readings.iter().map(|it| it.certificate.header.height));
        let retainers =
            |it: &Reading| heights.iter().filter(|height| **height == it.certificate.header.height).count();
        let reading = readings.into_iter().max_by_key(retainers).expect("there is the first");
        client.see(subnet, reading.certificate.header.height);
        Ok(reading)
    }

    /// `header` must be from [`ConnectionPool::retain`]. A replica keeps that height for two minutes at most.
    pub fn scan(&self, header: Header, range: KeyRange) -> Scan {
        Scan { header: Some(header), ..self.scan_at(header.subnet, ReadAt::Exactly(header.height), range) }
    }

    /// Unless `at` names one height, the pages fit together only if the range does not change meanwhile.
    pub fn scan_at(&self, subnet: SubnetId, at: ReadAt, range: KeyRange) -> Scan {
        let (unasked, under_way) = (vec![range], FuturesUnordered::new());
        Scan { pool: self.clone(), subnet, at, header: None, unasked, under_way, window: WINDOW_MIN }
    }
}

impl Scan {
    /// `skip` is given the key at which a page broke off, and may name a later one from which to go on.
    pub async fn next(&mut self, skip: impl FnOnce(&[u8]) -> Option<Vec<u8>>) -> Result<Option<Page>, Error> {
        while self.under_way.len() < self.window
            && let Some(range) = self.unasked.pop()
        {
            let (ranges, asked) = (vec![KeyRange { limit: PAGE, ..range }], Instant::now());
            let reading = self.pool.query(None, self.subnet, self.at, ranges);
            self.under_way.push(reading.map(move |reading| (reading, asked)).boxed());
        }
        let Some((reading, asked)) = self.under_way.next().await else { return Ok(None) };
        let window = match asked.elapsed() {
            took if took < PAGE_TIME_MAX / 4 => self.window + 3,
            took if took < PAGE_TIME_MAX => self.window + 1,
            _ => self.window - 1,
        };
        self.window = window.clamp(WINDOW_MIN, WINDOW_MAX);

        let reading = reading?;
        let header = match self.at {
            ReadAt::Exactly(_) => *self.header.get_or_insert(reading.certificate.header),
            _ => reading.certificate.header,
        };
        let mut page = reading.pages_of(header)?.remove(0);
        if let Some(KeyRange { mut start, end, .. }) = page.rest.take() {
            start = skip(&start).unwrap_or_default().max(start);
            let parts = self.under_way.len() + self.unasked.len();
            let stride_min = if 2 * parts < self.window { 1 } else { BUSY_STRIDE_MIN };
            let cuts = cuts_after(&page, &end, stride_min).filter(|_| parts < self.window);
            for cut in cuts.into_iter().flatten().chain([end.clone()]) {
                if start < cut && cut <= end {
                    self.unasked.push(KeyRange::new(std::mem::replace(&mut start, cut.clone()), cut));
                }
            }
        }
        Ok(Some(page))
    }
}

/// Where later pages would begin, if keys went on as densely as in this one. The bytes around the first that differs are taken for a number.
fn cuts_after(page: &Page, end: &[u8], stride_min: u128) -> Option<[Vec<u8>; CUTS]> {
    let ((first, _), (last, _)) = (page.entries.first()?, page.entries.last()?);
    let kept = first.iter().zip(last).take_while(|(a, b)| a == b).count().saturating_sub(8);
    let number =
        |key: &[u8]| u128::from_be_bytes(std::array::from_fn(|at| key.get(kept + at).copied().unwrap_or(0)));
    // A page of one large value spans nothing, so its key is taken to count upwards.
    let span = if first == last { 1 << 64 } else { number(last) - number(first) };
    let end = if end.starts_with(&last[..kept]) { number(end) } else { u128::MAX };
    let stride = end
        .saturating_sub(number(last))
        .checked_div(span)?
        .div_ceil(CUTS as u128)
        .clamp(stride_min, STRIDE_MAX);
    Some(std::array::from_fn(|cut| {
        let pages = stride * (cut as u128 + 1);
        [&last[..kept], &number(last).saturating_add(span.saturating_mul(pages)).to_be_bytes()[..]].concat()
    }))
}

//! Reads of the newest state. Equal ones share a fetch, and its proof serves others from the cache.

use std::sync::Arc;
use std::time::Instant;

use tess_protocol::api::{Rejection, Tag};
use tess_protocol::{Height, Proof};
use tess_server::SessionId;

use crate::Map;
use crate::budget::Permit;
use crate::cache::{Cache, SHARING_TIME};
use crate::metrics::Counters;
use crate::upstream::{READ_TIMEOUT, Selection, Upstream};
use crate::window::Slot;

/// A reader who has seen a height that the gateway has not gets this many fetches, and then `Stale`.
const FETCHES_MAX: u8 = 4;

/// Someone who waits for a proof.
pub(crate) struct Reader {
    pub(crate) session: SessionId,
    pub(crate) tag: Tag,
    pub(crate) purpose: Purpose,
    pub(crate) height_min: Height,
    /// When its request came.
    pub(crate) since: Instant,
    pub(crate) permit: Permit,
}

impl Reader {
    fn can_share(&self, fetch_sent: Instant) -> bool {
        self.since <= fetch_sent + SHARING_TIME
    }
}

/// Which request a reader made.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Read,
    NewestCertificate,
    FirstUpdate,
}

/// A reader, what it asked for, and what to tell it.
pub(crate) type Served = (Reader, Arc<Selection>, Result<Proof, Rejection>);

/// Those who wait for one fetch, each with the number of fetches that were too old for it.
type Readers = Vec<(Reader, u8)>;

/// The fetches that are under way, with when each was sent, and the proofs that recent ones brought.
pub(crate) struct Reads {
    fetching: Map<Arc<Selection>, (Instant, Slot, Readers)>,
    pub(crate) cache: Cache,
    served: Vec<Served>,
}

impl Reads {
    pub(crate) fn new(cache_bytes: usize) -> Self {
        Self { fetching: Map::default(), cache: Cache::new(cache_bytes), served: Vec::new() }
    }

    /// Calls `occupy` if the read needs a fetch of its own.
    pub(crate) fn read(
        &mut self,
        now: Instant,
        selection: Arc<Selection>,
        mut reader: Reader,
        occupy: impl FnOnce() -> Slot,
        upstream: &Upstream,
        counters: &mut Counters,
    ) {
        // Such a read is of a nonce or of the newest certificate, for which an old state is of little use.
        let newest =
            if selection.allows_any_age { upstream.newest(selection.subnet) } else { Height::GENESIS };
        reader.height_min =
            self.cache.floor(reader.session.origin, selection.subnet, reader.height_min.max(newest));
        if let Some(proof) = self.cache.get(now, &selection, reader.height_min) {
            self.served.push((reader, selection, Ok(proof.clone())));
        } else if let Some((_, _, readers)) = self.fetching.get_mut(&selection) {
            readers.push((reader, 0));
        } else {
            self.fetch(now, selection, occupy(), vec![(reader, 0)], upstream, counters);
        }
    }

    /// Returns the fetch's slot, unless some readers need it for another.
    pub(crate) fn fetched(
        &mut self,
        now: Instant,
        selection: Arc<Selection>,
        result: Result<Proof, Rejection>,
        upstream: &Upstream,
        counters: &mut Counters,
    ) -> Option<Slot> {
        let ((fetch_sent, slot, readers), mut unserved) = (self.fetching.remove(&selection)?, Vec::new());
        // The state may have been old when it came, or have been held up here, as by a pause.
        let until = result
            .as_ref()
            .ok()
            .filter(|_| !selection.allows_any_age)
            .map(|proof| upstream.current_until(now, proof));
        let is_late = until == Some(now) || now >= fetch_sent + READ_TIMEOUT;
        let result = if is_late { Err(Rejection::Unavailable) } else { result };
        for (reader, fetches) in readers {
            match result.as_ref().map(|proof| proof.certificate.header.height) {
                Ok(_) if !reader.can_share(fetch_sent) => unserved.push((reader, fetches)),
                Ok(at) if at < reader.height_min && fetches + 1 < FETCHES_MAX => {
                    unserved.push((reader, fetches + 1))
                }
                Ok(at) if at < reader.height_min => {
                    let stale = Rejection::Stale { at, seen: reader.height_min };
                    self.served.push((reader, selection.clone(), Err(stale)));
                }
                _ => self.served.push((reader, selection.clone(), result.clone())),
            }
        }
        if let Ok(proof) = result {
            let shared_until = fetch_sent + SHARING_TIME;
            self.cache.insert(
                selection.clone(),
                proof,
                until.map_or(shared_until, |it| it.min(shared_until)),
            );
        }
        if unserved.is_empty() {
            return Some(slot);
        }
        self.fetch(now, selection, slot, unserved, upstream, counters);
        None
    }

    /// The readers whose answers have come.
    pub(crate) fn drain_served(&mut self) -> impl Iterator<Item = Served> {
        self.served.drain(..)
    }

    /// It never asks for a height that the gateway has not seen. A reader can name any, and replicas that had not
    /// reached it would be taken for stale.
    fn fetch(
        &mut self,
        now: Instant,
        selection: Arc<Selection>,
        slot: Slot,
        readers: Readers,
        upstream: &Upstream,
        counters: &mut Counters,
    ) {
        let wanted = readers.iter().map(|(reader, _)| reader.height_min).max().unwrap_or_default();
        counters.fetches += 1;
        upstream.fetch(selection.clone(), wanted.min(upstream.newest(selection.subnet)));
        self.fetching.insert(selection, (now, slot, readers));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tess_crypto::SecretKey;
    use tess_protocol::{Addresses, Network, SubnetId, decode};

    use super::*;
    use crate::UpstreamConfig;
    use crate::budget::Budget;
    use crate::window::Window;

    fn upstream() -> Upstream {
        let addresses = |_| Addresses { peer: "127.0.0.1:1".into(), api: "127.0.0.1:1".into() };
        let (network, _) = Network::deal([1; 32], SecretKey::from_seed([1; 32]).public(), 1, 1, addresses);
        Upstream::new(Arc::new(network), &UpstreamConfig::default()).unwrap().0
    }

    fn proof(height: u64) -> Proof {
        let mut proof = Proof { certificate: decode(&[0; 130]).unwrap(), witness: Default::default() };
        proof.certificate.header.height = Height(height);
        proof
    }

    fn reader(since: Instant) -> Reader {
        let session = SessionId::local(0);
        let permit =
            Budget::new(1, 100, 10).take(session.origin, &Default::default(), SubnetId(0), 1).unwrap();
        Reader { session, tag: 0, purpose: Purpose::FirstUpdate, height_min: Height::GENESIS, since, permit }
    }

    /// The gateway is paused after the pool has taken the answer, so the pool's timer does not end the fetch.
    #[tokio::test]
    async fn an_answer_that_is_held_up_past_its_timeout_is_not_a_first_update() {
        let (upstream, session, now) = (upstream(), SessionId::local(0), Instant::now());
        let selection = Arc::new(Selection::new(SubnetId(0), Vec::new(), true));

        let answers = [4, 7].map(|seconds| {
            let (mut reads, mut counters) = (Reads::new(0), Counters::default());
            let occupy = || Window::<()>::new().occupy(session.origin, 0, 0);
            reads.read(now, selection.clone(), reader(now), occupy, &upstream, &mut counters);
            let later = now + Duration::from_secs(seconds);
            reads.fetched(later, selection.clone(), Ok(proof(0)), &upstream, &mut counters);
            reads.drain_served().next().unwrap().2.map(drop)
        });

        assert_eq!(answers, [Ok(()), Err(Rejection::Unavailable)]);
    }

    /// Bug 4008. The first reader starts the fetch, and the second joins it. Neither names a height.
    #[tokio::test]
    async fn a_fetch_serves_nobody_below_their_own_call_or_a_height_that_has_long_been_known() {
        let (upstream, subnet, now) = (upstream(), SubnetId(0), Instant::now());
        let (session, selection) = (SessionId::local(0), Arc::new(Selection::new(subnet, Vec::new(), true)));
        for is_own_call in [true, false] {
            let (mut reads, mut counters) = (Reads::new(1 << 20), Counters::default());
            if is_own_call {
                reads.cache.note_outcome(session.origin, subnet, Height(31));
            } else {
                for at in [now - SHARING_TIME, now] {
                    reads.cache.advance(at, [Height(31)].into_iter());
                }
            }
            for _ in 0..2 {
                let occupy = || Window::<()>::new().occupy(session.origin, 0, 0);
                reads.read(now, selection.clone(), reader(now), occupy, &upstream, &mut counters);
            }

            let served = [30, 31].map(|height| {
                reads.fetched(now, selection.clone(), Ok(proof(height)), &upstream, &mut counters);
                reads.drain_served().filter(|(.., answer)| answer.is_ok()).count()
            });

            assert_eq!(served, [0, 2]);
        }
    }
}

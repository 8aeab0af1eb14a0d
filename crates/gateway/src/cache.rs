//! The proofs that recent fetches brought, and whom they may serve.
//!
//! A proof may be given to a reader if it was asked for at most [`SHARING_TIME`] before the read came, and is at the reader's
//! *floor*. That holds for a proof from the cache, from a shared fetch and from the reader's own. The floor is the highest of these:
//!
//! - The height that the reader names.
//! - The newest height that the gateway had seen [`SHARING_TIME`] before. So gateways in a row do not add up their ages.
//! - The height of the last outcome that the gateway has given the reader's address. So even a caller that keeps no floor
//!   reads its own writes.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tess_fair::Origin;
use tess_protocol::{Height, Proof, SubnetId};

use crate::Map;
use crate::upstream::Selection;

/// However long a fetch is held up, as when the gateway is paused, a read gets a state that was current (rule `serve.current`)
/// at most this long before it came.
pub(crate) const SHARING_TIME: Duration = Duration::from_millis(400);

/// What an entry is counted as, besides its witness and its ranges' keys.
const ENTRY_BYTES: usize = 512;

/// Proofs by what they show. When they take too much memory, the oldest go.
pub(crate) struct Cache {
    proofs: Map<Arc<Selection>, Cached>,
    /// In order of arrival: when each stops serving, and its bytes.
    expiries: VecDeque<(Instant, Arc<Selection>, usize)>,
    bytes: usize,
    bytes_max: usize,
    /// For each subnet, when each of its recent heights was first seen. The first is old enough to be required.
    heights: Vec<VecDeque<(Instant, Height)>>,
    /// The height of each address's last outcome, until every reader is held to that.
    written: Map<(Origin, SubnetId), Height>,
}

struct Cached {
    proof: Proof,
    until: Instant,
}

impl Cache {
    pub(crate) fn new(bytes_max: usize) -> Self {
        let (proofs, expiries, heights, written) = Default::default();
        Self { proofs, expiries, bytes: 0, bytes_max, heights, written }
    }

    /// Must be called before [`Cache::floor`] whenever time has passed, with each subnet's newest height.
    pub(crate) fn advance(&mut self, now: Instant, newest: impl Iterator<Item = Height>) {
        while self.expiries.front().is_some_and(|(until, ..)| *until <= now) {
            self.drop_oldest();
        }
        for (subnet, newest) in newest.enumerate() {
            if subnet == self.heights.len() {
                self.heights.push([(now, Height::GENESIS)].into());
            }
            let heights = &mut self.heights[subnet];
            if heights.back().is_none_or(|(_, height)| *height < newest) {
                heights.push_back((now, newest));
            }
            while heights.get(1).is_some_and(|(seen, _)| *seen + SHARING_TIME <= now) {
                heights.pop_front();
            }
        }
    }

    /// The floor of a reader who names that height.
    pub(crate) fn floor(&self, reader: Origin, subnet: SubnetId, named: Height) -> Height {
        let written = self.written.get(&(reader, subnet)).copied().unwrap_or_default();
        named.max(written).max(Self::required(&self.heights, subnet))
    }

    pub(crate) fn get(&self, now: Instant, selection: &Selection, floor: Height) -> Option<&Proof> {
        let Cached { proof, until } = self.proofs.get(selection)?;
        (now < *until && proof.certificate.header.height >= floor).then_some(proof)
    }

    /// `until` is [`SHARING_TIME`] after it was asked for, or sooner.
    pub(crate) fn insert(&mut self, selection: Arc<Selection>, proof: Proof, until: Instant) {
        let keys =
            selection.ranges.iter().map(|range| size_of_val(range) + range.start.len() + range.end.len());
        let bytes = ENTRY_BYTES + proof.witness.len() + keys.sum::<usize>();
        self.bytes += bytes;
        self.expiries.push_back((until, selection.clone(), bytes));
        self.proofs.insert(selection, Cached { proof, until });
        while self.bytes > self.bytes_max {
            self.drop_oldest();
        }
    }

    pub(crate) fn note_outcome(&mut self, caller: Origin, subnet: SubnetId, height: Height) {
        let written = self.written.entry((caller, subnet)).or_default();
        *written = height.max(*written);
    }

    /// To be called once a second.
    pub(crate) fn sweep(&mut self) {
        self.written.retain(|(_, subnet), height| *height > Self::required(&self.heights, *subnet));
    }

    fn required(heights: &[VecDeque<(Instant, Height)>], subnet: SubnetId) -> Height {
        heights.get(usize::from(subnet.0)).and_then(VecDeque::front).map_or(Height::GENESIS, |it| it.1)
    }

    fn drop_oldest(&mut self) {
        let Some((until, selection, bytes)) = self.expiries.pop_front() else { return };
        self.bytes -= bytes;
        if let Entry::Occupied(entry) = self.proofs.entry(selection)
            && entry.get().until == until
        {
            entry.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use tess_protocol::keys::KeyRange;
    use tess_protocol::{Certificate, decode};

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const SUBNET: SubnetId = SubnetId(0);

    fn selection(key: u8) -> Arc<Selection> {
        Arc::new(Selection::new(SUBNET, vec![KeyRange::only([key])], false))
    }

    fn proof(height: u64, bytes: usize) -> Proof {
        let mut certificate: Certificate = decode(&[0; 130]).unwrap();
        certificate.header.height = Height(height);
        Proof { certificate, witness: vec![0; bytes].into() }
    }

    fn serves(cache: &mut Cache, now: Instant, newest: u64, address: u64, floor: u64) -> bool {
        cache.advance(now, [Height(newest)].into_iter());
        cache.sweep();
        let floor = cache.floor(Origin { address, is_named: false }, SUBNET, Height(floor));
        cache.get(now, &selection(0), floor).is_some()
    }

    #[test]
    fn a_proof_outlives_newer_heights_but_not_its_time_nor_a_readers_floor_nor_the_readers_own_call() {
        let (mut cache, start) = (Cache::new(usize::MAX), Instant::now());
        cache.insert(selection(0), proof(10, 100), start + SHARING_TIME);
        cache.note_outcome(Origin { address: 2, is_named: false }, SUBNET, Height(11));

        assert!(serves(&mut cache, start + 50 * MS, 11, 1, 10));
        assert!(!serves(&mut cache, start + 100 * MS, 12, 1, 11));
        assert!(!serves(&mut cache, start + 390 * MS, 17, 2, 0));
        assert!(serves(&mut cache, start + 399 * MS, 17, 1, 0));
        assert!(!serves(&mut cache, start + 400 * MS, 17, 1, 0));
    }

    #[test]
    fn a_proof_that_was_old_when_it_came_serves_only_until_a_newer_height_has_been_known_for_that_time() {
        let (mut cache, start) = (Cache::new(usize::MAX), Instant::now());
        cache.advance(start, [Height(11)].into_iter());
        cache.insert(selection(0), proof(10, 100), start + 300 * MS + SHARING_TIME);

        assert!(serves(&mut cache, start + 399 * MS, 18, 1, 0));
        assert!(!serves(&mut cache, start + 400 * MS, 18, 1, 0));
    }

    #[test]
    fn the_oldest_proofs_go_when_memory_is_short() {
        let (mut cache, now) = (Cache::new(100_000), Instant::now());

        (0..20).for_each(|key| cache.insert(selection(key), proof(1, 9_000), now + SHARING_TIME));

        assert!(
            cache.proofs.len() == 10
                && cache.proofs.contains_key(&selection(19))
                && !serves(&mut cache, now, 1, 1, 0)
        );
    }
}

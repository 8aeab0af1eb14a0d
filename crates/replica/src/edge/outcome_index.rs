use std::hash::BuildHasher;

use tess_crypto::Hash;
use tess_ingress::{CallMap, call_map, fingerprint};
use tess_protocol::{CallId, Height, Identity};

/// At 150,000 calls a second each has about 50,000, and so takes about a millisecond to grow or to sweep.
const PARTS: usize = 256;
/// Each new outcome pays for looking at so many old ones. Those that have left the state are then an eighth of all.
const SWEPT_FOR_EACH: usize = 4;

/// Where in the state each recent call's outcome is. Not replicated: it is rebuilt from the state.
pub(crate) struct OutcomeIndex {
    seed: u64,
    /// A call is in one table, which its id decides. So a search costs the same however many there are.
    parts: Vec<CallMap<PackedPlace>>,
    newest: Height,
    pruned_below: Height,
    /// The part to sweep next, and how many entries have been paid for.
    next_swept: usize,
    sweep_credit: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub(crate) height: Height,
    pub(crate) chunk: u32,
    /// Whether this is the call's last verdict.
    pub(crate) last: bool,
}

/// Half the size of a [`Place`]. The index spans far fewer than 2^32 heights, and a block has far fewer than 2^31 chunks.
#[derive(Clone, Copy)]
struct PackedPlace {
    low_height: u32,
    chunk_and_last: u32,
}

impl PackedPlace {
    fn of(Place { height, chunk, last }: Place) -> Self {
        Self { low_height: height.0 as u32, chunk_and_last: chunk << 1 | u32::from(last) }
    }

    fn unpack(self, newest: Height) -> Place {
        let height = newest.minus((newest.0 as u32).wrapping_sub(self.low_height).into());
        Place { height, chunk: self.chunk_and_last >> 1, last: self.chunk_and_last & 1 == 1 }
    }
}

/// It is secret, so that clients cannot choose ids that collide in this node's tables.
pub(crate) fn seed_of(identity: &Identity) -> u64 {
    fingerprint(CallId(Hash::of(&identity.link.seed())))
}

impl OutcomeIndex {
    pub(crate) fn new(seed: u64) -> Self {
        let (newest, pruned_below, next_swept, sweep_credit) = Default::default();
        Self { seed, parts: vec![call_map(seed); PARTS], newest, pruned_below, next_swept, sweep_credit }
    }

    /// The index of all that `list` adds, oldest first. A restart after a rush has millions, so they are first sorted out by part, in
    /// 16 bytes each. Each table is then made at its final size, while it is in the processor's cache.
    pub(crate) fn of(seed: u64, list: impl FnOnce(&mut dyn FnMut(CallId, Place))) -> Self {
        let (mut index, mut entries) = (Self::new(seed), vec![Vec::new(); PARTS]);
        list(&mut |call, place| {
            entries[index.part_of(call)].push((fingerprint(call), PackedPlace::of(place)));
            index.newest = index.newest.max(place.height);
        });
        index.parts.iter_mut().zip(entries).for_each(|(part, entries)| part.extend(entries));
        index
    }

    /// The last part gets twice as many calls as the first. Parts of one size would all have to grow in the same few blocks.
    fn part_of(&self, call: CallId) -> usize {
        let drawn = u64::from((self.parts[0].hasher().hash_one(fingerprint(call)) >> 32) as u16);
        ((drawn * ((4 << 16) - drawn) / 3 * PARTS as u64) >> 32) as usize
    }

    pub(crate) fn insert(&mut self, call: CallId, place: Place) {
        let part = self.part_of(call);
        self.parts[part].insert(fingerprint(call), PackedPlace::of(place));
        self.newest = self.newest.max(place.height);
        self.sweep_credit += SWEPT_FOR_EACH;
    }

    pub(crate) fn find(&self, call: CallId) -> Option<Place> {
        let place = self.parts[self.part_of(call)].get(&fingerprint(call))?.unpack(self.newest);
        (place.height >= self.pruned_below).then_some(place)
    }

    /// Sweeps as many parts as have been paid for, but at least one and at most a 16th.
    pub(crate) fn prune_below(&mut self, height: Height) {
        if std::mem::replace(&mut self.pruned_below, height) == height {
            return;
        }
        for _ in 0..PARTS / 16 {
            let part = &mut self.parts[self.next_swept];
            self.sweep_credit = self.sweep_credit.saturating_sub(part.len());
            part.retain(|_, place| place.unpack(self.newest).height >= height);
            // Removed entries leave tombstones, for which a table that is only half full sooner or later doubles.
            part.shrink_to(part.len() * 5 / 4);
            self.next_swept = (self.next_swept + 1) % PARTS;
            if self.sweep_credit == 0 {
                break;
            }
        }
        self.sweep_credit = 0;
        if height > self.newest {
            self.parts.fill(call_map(self.seed));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_that_is_made_at_once_has_each_calls_newest_place() {
        let call = |number: u64| CallId(Hash::of(&(number % 30_000).to_le_bytes()));
        let place = |number| Place { height: Height(number), chunk: 0, last: number >= 30_000 };

        let index =
            OutcomeIndex::of(7, |add| (0..40_000).for_each(|number| add(call(number), place(number))));

        assert!((10_000..40_000).all(|it| index.find(call(it)).unwrap().height == Height(it)));
    }

    #[test]
    fn places_come_back_whole_where_heights_pass_32_bits() {
        let mut index = OutcomeIndex::new(0);
        let places = [(0, (1 << 32) - 1, 0, true), (1, 1 << 32, 70_000, false), (2, (1 << 32) + 9, 1, true)];
        for (call, height, chunk, last) in places {
            index.insert(CallId(Hash([call; 32])), Place { height: Height(height), chunk, last });
        }

        for expected @ (call, ..) in places {
            let Place { height, chunk, last } = index.find(CallId(Hash([call; 32]))).unwrap();
            assert_eq!((call, height.0, chunk, last), expected);
        }
    }

    #[test]
    fn a_steady_load_keeps_every_live_outcome_and_few_others_and_an_idle_index_empties() {
        let (mut index, call) = (OutcomeIndex::new(7), |number: u64| CallId(Hash::of(&number.to_le_bytes())));
        let held = |index: &OutcomeIndex| index.parts.iter().map(|part| part.len()).sum::<usize>();
        for height in (1..=1_500).map(Height) {
            (0..100).for_each(|it| {
                index.insert(call(height.0 * 100 + it), Place { height, chunk: 0, last: true })
            });
            index.prune_below(height.minus(360));
        }

        assert!(
            (100..150_100)
                .all(|it| index.find(call(it)).map(|it| it.height.0)
                    == Some(it / 100).filter(|it| *it >= 1_140))
        );
        assert!(held(&index) < 36_100 * 5 / 4, "{}", held(&index));
        index.prune_below(Height(1_501));
        assert_eq!(held(&index), 0);
    }

    #[test]
    fn the_tables_stop_growing_under_a_steady_load() {
        let (mut index, mut capacities) = (OutcomeIndex::new(7), Vec::new());
        for height in (1..=3_000).map(Height) {
            for number in height.0 * 1_000..(height.0 + 1) * 1_000 {
                index.insert(CallId(Hash::of(&number.to_le_bytes())), Place { height, chunk: 0, last: true });
            }
            index.prune_below(height.minus(200));
            capacities
                .push(index.parts.iter().map(|part| part.capacity().next_power_of_two()).sum::<usize>());
        }

        let (early, late) = (capacities[300], capacities[2_999]);
        assert!(late <= early * 11 / 10, "they grew from {early} to {late}");
    }
}

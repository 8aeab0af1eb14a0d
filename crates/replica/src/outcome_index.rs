use std::collections::VecDeque;

use tess_ingress::{CallMap, call_map, fingerprint};
use tess_protocol::{CallId, Height};

/// Small enough that the table being filled stays in cache, and large enough that there are few to search.
const GENERATION_CALLS_MAX: usize = 56_000;

/// Where in the state each recent call's outcome is. Not replicated: it is rebuilt from the state.
pub(crate) struct OutcomeIndex {
    seed: u64,
    /// Each with the newest height in it, oldest first. They are dropped whole, so no call is ever removed.
    generations: VecDeque<(Height, CallMap<PackedPlace>)>,
    pruned_below: Height,
}

#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub(crate) height: Height,
    pub(crate) chunk: u32,
    /// Whether this is the call's last verdict.
    pub(crate) last: bool,
}

/// Half the size of a [`Place`]. A generation spans far fewer than 2^32 heights, and a block has far fewer than 2^31 chunks.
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

impl OutcomeIndex {
    pub(crate) fn new(seed: u64) -> Self {
        Self { seed, generations: VecDeque::new(), pruned_below: Height::GENESIS }
    }

    pub(crate) fn clear(&mut self) {
        *self = Self::new(self.seed);
    }

    pub(crate) fn insert(&mut self, call: CallId, place: Place) {
        if self.generations.back().is_none_or(|(_, calls)| calls.len() >= GENERATION_CALLS_MAX) {
            let mut calls = call_map(self.seed);
            calls.reserve(self.generations.back().map_or(0, |(_, full)| full.len()));
            self.generations.push_back((place.height, calls));
        }
        let (newest, calls) = self.generations.back_mut().expect("there is one now");
        *newest = place.height;
        calls.insert(fingerprint(call), PackedPlace::of(place));
    }

    pub(crate) fn find(&self, call: CallId) -> Option<Place> {
        let mut newest_first = self.generations.iter().rev();
        let place =
            newest_first.find_map(|(newest, calls)| Some(calls.get(&fingerprint(call))?.unpack(*newest)))?;
        (place.height >= self.pruned_below).then_some(place)
    }

    pub(crate) fn prune_below(&mut self, height: Height) {
        self.pruned_below = height;
        while self.generations.pop_front_if(|(newest, _)| *newest < height).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use tess_crypto::Hash;

    use super::*;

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
}

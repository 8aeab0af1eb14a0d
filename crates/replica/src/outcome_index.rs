use std::collections::VecDeque;

use tess_ingress::{CallMap, call_map, fingerprint};
use tess_protocol::{CallId, Height};

/// Small enough that the table being filled stays in cache, and large enough that there are few to search.
const GENERATION_CALLS_MAX: usize = 56_000;

/// Where in the state each recent call's outcome is. Not replicated: it is rebuilt from the state.
pub(crate) struct OutcomeIndex {
    seed: u64,
    /// Each with the newest height in it, oldest first. They are dropped whole, so no call is ever removed.
    generations: VecDeque<(Height, CallMap<Place>)>,
    pruned_below: Height,
}

#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub(crate) height: Height,
    pub(crate) chunk: u32,
    /// Whether this is the call's last verdict.
    pub(crate) last: bool,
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
        calls.insert(fingerprint(call), place);
    }

    pub(crate) fn find(&self, call: CallId) -> Option<Place> {
        let place = self.generations.iter().rev().find_map(|(_, calls)| calls.get(&fingerprint(call)))?;
        (place.height >= self.pruned_below).then_some(*place)
    }

    pub(crate) fn prune_below(&mut self, height: Height) {
        self.pruned_below = height;
        while self.generations.pop_front_if(|(newest, _)| *newest < height).is_some() {}
    }
}

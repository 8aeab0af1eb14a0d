//! Finding the live records, by a walk of the twigs under every root that the store has.
//!
//! Nothing counts bytes as they die, so nothing can count them wrongly. The twigs are a thirtieth of the store and are mostly in
//! memory. The first survey after a start is also what fills the index.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use super::place::{Address, Kind, Place};
use super::segments::Segments;
use super::twig::Twig;
use crate::slots::Body;
use crate::{Error, Version};

/// Live bytes are estimated from about so many evenly spaced addresses. They only guide the choice of segments.
const SAMPLES: u64 = 1 << 18;

pub(super) struct Survey<'a> {
    segments: &'a Segments,
    /// The twigs that have been reached. Those that the index has no room for are read again if they are needed.
    twigs: BTreeMap<Address, (Place, Option<Arc<Twig>>)>,
    /// The pages that are roots themselves.
    pages: Vec<Place>,
    /// The sampled addresses are the multiples of this, which is a power of two.
    stride: u64,
    sampled: BTreeSet<Address>,
    /// By the segments' order.
    pub(super) live_bytes: Vec<u64>,
}

impl<'a> Survey<'a> {
    pub(super) fn new(segments: &'a Segments) -> Self {
        let (twigs, pages, sampled) = Default::default();
        let (stride, live_bytes) =
            ((segments.bytes() / SAMPLES).next_power_of_two(), vec![0; segments.list.len()]);
        Self { segments, twigs, pages, stride, sampled, live_bytes }
    }

    /// Counts all that is under these places as live, and returns about how many bytes that adds. The index is offered the twigs
    /// that it lacks, if they `are_newest`.
    pub(super) fn add(&mut self, mut level: Vec<Place>, are_newest: bool) -> Result<u64, Error> {
        let before: u64 = self.live_bytes.iter().sum();
        for page in level.extract_if(.., |place| !place.is_twig()) {
            self.sample(page);
            self.pages.push(page);
        }
        while !level.is_empty() {
            level.sort_unstable_by_key(|place| place.address());
            level.dedup();
            level.retain(|place| !self.twigs.contains_key(&place.address()));
            let (segments, mut absent, mut below) = (self.segments, Vec::new(), Vec::new());
            let mut reach = |twig: Arc<Twig>, is_cached: bool| {
                records_of(&twig).for_each(|place| self.sample(place));
                below.extend(twig.entries.iter().map(|entry| entry.place).filter(|place| place.is_twig()));
                self.twigs.insert(twig.place.address(), (twig.place, is_cached.then_some(twig)));
            };
            for place in level {
                match segments.index.get(place) {
                    Some(twig) => reach(twig, true),
                    None => absent.push(place),
                }
            }
            segments
                .read_twigs(&absent, |twig| reach(twig.clone(), are_newest && segments.index.offer(&twig)))?;
            level = below;
        }
        Ok(self.live_bytes.iter().sum::<u64>() - before)
    }

    #[inline]
    fn sample(&mut self, place: Place) {
        let (Some(Range { start, end }), shift) = (addresses(place), self.stride.ilog2()) else { return };
        let bytes = ((end >> shift) - (start >> shift)) << shift;
        if bytes > 0
            && self.sampled.insert(start)
            && let Some(segment) = self.segments.position(start)
        {
            self.live_bytes[segment] += bytes;
        }
    }

    pub(super) fn has_reached(&self, twig: Address) -> bool {
        self.twigs.contains_key(&twig)
    }

    /// Exactly the live records of the chosen segments, for each in order.
    pub(super) fn live_records(self, is_chosen: &[bool]) -> Result<Vec<Vec<Range<Address>>>, Error> {
        let mut records = vec![Vec::new(); is_chosen.len()];
        let mut add = |place: Place| {
            if let Some(record) = addresses(place)
                && let Some(segment) = self.segments.position(record.start).filter(|it| is_chosen[*it])
            {
                records[segment].push(record);
            }
        };
        self.pages.iter().copied().for_each(&mut add);
        let mut absent = Vec::new();
        for (place, twig) in self.twigs.into_values() {
            match twig {
                Some(twig) => records_of(&twig).for_each(&mut add),
                None => absent.push(place),
            }
        }
        self.segments.read_twigs(&absent, |twig| records_of(&twig).for_each(&mut add))?;
        for own in &mut records {
            own.sort_unstable_by_key(|record| record.start);
            own.dedup();
        }
        Ok(records)
    }
}

/// A twig's own records, and those of its pages.
fn records_of(twig: &Twig) -> impl Iterator<Item = Place> {
    let pages = twig.entries.iter().map(|entry| entry.place).filter(|place| !place.is_twig());
    pages.chain([twig.place]).chain(twig.base())
}

#[inline]
fn addresses(place: Place) -> Option<Range<Address>> {
    (place.kind() != Kind::Old && place != Place::MISSING)
        .then(|| place.address()..place.address() + place.length() as u64)
}

/// For each version, the highest records that it has nodes in, as far as an earlier one does not share the unsaved nodes above.
pub(super) fn places_in_memory(versions: &[Version]) -> Vec<Vec<Place>> {
    let mut passed = BTreeSet::new();
    let places_of = |version: &Version| {
        let (pin, mut pending, mut places) = (version.pin(), Vec::from_iter(version.top()), Vec::new());
        while let Some(id) = pending.pop() {
            match (pin.nodes().body(id), pin.nodes().stored(id)) {
                (_, Some(stored)) => places.extend(stored.places()),
                // The slot of a node that is saved may be freed between two versions, and used again.
                (Body::Branch(branch), None) if pin.nodes().is_saved(id) || passed.insert(id) => {
                    pending.extend(branch.children)
                }
                _ => {}
            }
        }
        places
    };
    versions.iter().map(places_of).collect()
}

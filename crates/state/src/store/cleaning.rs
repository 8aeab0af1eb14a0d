//! Choosing the segments whose live nodes the next checkpoint should write again, to be rid of
//! their garbage.
//!
//! Nothing counts live bytes as nodes die. Each place knows the size of its subtree, so a walk to
//! evenly spaced bytes of the saved trie shows which segments it lives in. A poor estimate costs
//! only work: a segment is removed when the root's own record says that nothing is left in it.

use std::ops::RangeInclusive;

use super::record::{Place, Record, SLOTS};
use super::segments::Segments;

/// Cleaning begins when the segments come to so much of the live data, as near to the top as the checkpoints' size allows.
const DISK_PERCENT: RangeInclusive<u64> = 150..=180;
/// What a state has beyond this may take its size once more on the disk. Most of it is cold, and moving a cold leaf takes many reads.
const SMALL_STATE_BYTES: u64 = 256 << 20;
/// A checkpoint moves at most so many times as much as has changed, so that cleaning does not make one take much longer.
/// In the steady state it needs to move about as much.
const MOVED_PER_CHANGED: usize = 2;
const MOVED_BYTES_MIN: usize = 4 << 20;
/// It may move so many times more once the disk has twice the live data.
const URGENCY: usize = 8;
/// What the disk grows by for each live byte of a segment before that is gone: the byte, its path, and the changes meanwhile.
const WRITTEN_PER_MOVED: u64 = 2;
const SAMPLES: u64 = 1024;
/// Each takes a few reads, one after another, and a node that starts answers nobody meanwhile.
const SAMPLES_AT_OPEN: u64 = 32;
/// Past this many segments, the tiny ones are emptied for the sake of their slots.
const CROWDED: usize = SLOTS / 2;
/// They may be all live, so a checkpoint spends only this fraction of its moves on them. It doubles with each segment
/// past [`NEARLY_FULL`].
const CROWDED_MOVES_DIVISOR: u64 = 32;
const NEARLY_FULL: usize = SLOTS * 5 / 8;

/// What the files may take beyond twice the live data.
fn spare_bytes(root: Place) -> u64 {
    root.subtree_bytes.saturating_sub(SMALL_STATE_BYTES)
}

/// How much a checkpoint may move, if what has changed since the last takes so much memory.
pub(super) fn bytes_to_move(changed_bytes: usize, segments: &Segments, root: Place) -> usize {
    let is_urgent = segments.bytes() >= 2 * root.subtree_bytes + spare_bytes(root);
    MOVED_BYTES_MIN.max(MOVED_PER_CHANGED * changed_bytes) * if is_urgent { URGENCY } else { 1 }
}

/// Chooses for a checkpoint that has just been opened. The choice that was made when it was written is lost, and the next
/// checkpoint may be the only one of this life.
pub(super) fn choose_victims_at_open(segments: &Segments, root: Place) -> u64 {
    // The others hold partial tries, which would pass for garbage.
    let mut own = segments.clone();
    own.retire(root.segments(), 0);
    choose_by(SAMPLES_AT_OPEN, &own, root, MOVED_BYTES_MIN)
}

/// The last checkpoint was allowed to move `moved_bytes_max`.
pub(super) fn choose_victims(segments: &Segments, root: Place, moved_bytes_max: usize) -> u64 {
    choose_by(SAMPLES, segments, root, moved_bytes_max)
}

fn choose_by(samples: u64, segments: &Segments, root: Place, moved_bytes_max: usize) -> u64 {
    let disk_bytes = segments.bytes();
    let mut sealed: Vec<_> =
        segments.live().filter(|(slot, _)| !segments.active.contains(&Some(*slot))).collect();
    let sizes = Vec::from_iter(sealed.iter().map(|(slot, segment)| (segment.bytes, *slot)));
    let mut victims = choose_for_slots(sizes, disk_bytes, moved_bytes_max as u64);

    let disk_bytes = disk_bytes.saturating_sub(spare_bytes(root));
    // The disk should stay under twice the live data through two more checkpoints like the last.
    let [least, most] =
        [DISK_PERCENT.start(), DISK_PERCENT.end()].map(|percent| root.subtree_bytes * percent / 100);
    let allowed_bytes =
        (2 * root.subtree_bytes).saturating_sub(3 * moved_bytes_max as u64).clamp(least, most);
    let mut excess_bytes = disk_bytes.saturating_sub(allowed_bytes);
    if excess_bytes == 0 {
        return victims;
    }
    let live_bytes = estimate_live_bytes(samples, segments, root);
    sealed.sort_by_key(|(slot, segment)| live_bytes[*slot] * 1024 / segment.bytes.max(1));
    // Leaves that move together share the branches above them, so it takes as many segments as there is room to move.
    let mut room_bytes = (2 * root.subtree_bytes).saturating_sub(disk_bytes + moved_bytes_max as u64);
    for (slot, segment) in sealed {
        let garbage_bytes = segment.bytes.saturating_sub(live_bytes[slot]);
        room_bytes = room_bytes.saturating_sub(WRITTEN_PER_MOVED * live_bytes[slot]);
        if (excess_bytes == 0 && room_bytes == 0) || garbage_bytes < segment.bytes / 4 {
            break;
        }
        victims |= 1 << slot;
        excess_bytes = excess_bytes.saturating_sub(garbage_bytes);
    }
    victims
}

/// Of the sealed segments, each given as its size and slot, those that are emptied only to free their slots.
fn choose_for_slots(mut sealed: Vec<(u64, usize)>, disk_bytes: u64, moved_bytes_max: u64) -> u64 {
    let divisor = CROWDED_MOVES_DIVISOR >> sealed.len().saturating_sub(NEARLY_FULL);
    let mut bytes_left = moved_bytes_max.checked_div(divisor).unwrap_or(u64::MAX);
    let mut is_affordable = |bytes| bytes_left.checked_sub(bytes).map(|left| bytes_left = left).is_some();
    sealed.sort_unstable();
    let smallest = sealed.iter().take(sealed.len().saturating_sub(CROWDED));
    let tiny = smallest.take_while(|(bytes, _)| *bytes < disk_bytes / 128 && is_affordable(*bytes));
    tiny.fold(0, |set, (_, slot)| set | 1 << slot)
}

fn estimate_live_bytes(samples: u64, segments: &Segments, root: Place) -> [u64; SLOTS + 1] {
    let stride = root.subtree_bytes / samples + 1;
    let samples_in = |start: u64, bytes: u64| (start + bytes) / stride - start / stride;
    let mut live_bytes = [0; SLOTS + 1];
    let mut pending = vec![(0, root)];
    while let Some((start, place)) = pending.pop() {
        let samples = samples_in(start, place.subtree_bytes);
        if samples == 0 || place.segments().is_power_of_two() {
            live_bytes[place.slot()] += samples * stride;
        } else if let Ok(Record::Branch(_, [(_, left), (_, right)])) = segments.read(place) {
            let own_bytes = place.subtree_bytes.saturating_sub(left.subtree_bytes + right.subtree_bytes);
            live_bytes[place.slot()] += samples_in(start, own_bytes) * stride;
            pending.push((start + own_bytes, left));
            pending.push((start + own_bytes + left.subtree_bytes, right));
        }
    }
    live_bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn live_segments_are_moved_for_their_slots_only_as_fast_as_slots_run_short() {
        let chosen = |segments: usize| {
            let sealed = Vec::from_iter((0..segments).map(|slot| (4 << 20, slot)));
            choose_for_slots(sealed, 1 << 30, 64 << 20).count_ones()
        };
        assert_eq!([31, 39, 40, 42, 45].map(chosen), [0, 0, 1, 4, 14]);
    }
}

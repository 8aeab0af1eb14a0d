//! Making a witness: mark the nodes that it must show, then write them out in order.

use std::cell::Cell;
use std::ops::ControlFlow;

use crate::Error;
use crate::view::{SeenId, Show, View};
use crate::walk::Walk;
use crate::wire::{self, Tip};

/// A branch, and the hash of the side not taken.
const STEP_BYTES: usize = 3 + 33;

/// Where a witness stops.
#[derive(Clone, Copy)]
pub struct PageLimits<'a> {
    /// It stops with the leaf that takes it past this size, but not before the first range is proven up to and including its
    /// first entry.
    pub bytes_max: usize,
    /// Nor does it stop before it shows this much of the ranges' keys and values. Deep paths can take it past `bytes_max`, by
    /// at most two for each range.
    pub entry_bytes_min: usize,
    /// It goes on to the next range once this holds of a range's number, and of the entries and bytes shown of it.
    pub is_enough: &'a dyn Fn(usize, usize, usize) -> bool,
    /// Whether the range of that number is proven from its end towards its start.
    pub is_backwards: &'a dyn Fn(usize) -> bool,
}

impl View<'_> {
    pub(crate) fn witness(
        &mut self,
        ranges: &[(&[u8], &[u8])],
        limits: PageLimits,
    ) -> Result<Vec<u8>, Error> {
        let bytes = self.mark(ranges, limits)?;
        Ok(self.write_marked(bytes))
    }

    /// Returns about how large the witness will be.
    fn mark(&mut self, ranges: &[(&[u8], &[u8])], limits: PageLimits) -> Result<usize, Error> {
        let (bytes, entry_bytes) = (Cell::new(0), Cell::new(0));
        let is_full = || bytes.get() >= limits.bytes_max && entry_bytes.get() >= limits.entry_bytes_min;
        // A witness shows at least one key, even if nothing is asked.
        let nothing = [(&[][..], &[][..])];
        for (number, &(start, end)) in if ranges.is_empty() { &nothing } else { ranges }.iter().enumerate() {
            let shown = Cell::new((0, 0));
            let pass = |view: &mut Self, leaf| {
                for depth in 0..view.path().len() {
                    let is_new = view.raise(view.path()[depth].id, Show::Keys);
                    bytes.set(bytes.get() + if is_new { STEP_BYTES } else { 0 });
                }
                bytes.set(bytes.get() + view.show_leaf(leaf, Show::Keys));
            };
            let visit = |view: &mut Self, leaf| {
                let inside = view.leaf(leaf).entries().skip_while(|(key, _)| *key < start);
                let sizes =
                    inside.take_while(|(key, _)| *key < end).map(|(key, value)| key.len() + value.len());
                let (count, size) = sizes.fold((0, 0), |(count, sum), size| (count + 1, sum + size));
                if count == 0 {
                    return ControlFlow::Continue(());
                }
                shown.update(|(entries, bytes)| (entries + count, bytes + size));
                entry_bytes.set(entry_bytes.get() + size);
                bytes.set(bytes.get() + view.show_leaf(leaf, Show::Values));
                let is_done = is_full() || (limits.is_enough)(number, shown.get().0, shown.get().1);
                if is_done { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            };
            let is_backwards = !ranges.is_empty() && (limits.is_backwards)(number);
            self.walk_either_way(Self::ROOT, (start, end), is_backwards, pass, visit)?;
            if is_full() && start < end {
                break;
            }
        }
        Ok(bytes.get())
    }

    /// Marks a node, and returns whether it was to show less until now.
    fn raise(&mut self, id: SeenId, show: Show) -> bool {
        let shown = self.show_mut(id);
        std::mem::replace(shown, show.max(*shown)) < show
    }

    /// Marks a leaf, and returns about how many bytes that adds to the witness.
    fn show_leaf(&mut self, id: SeenId, show: Show) -> usize {
        if !self.raise(id, show) {
            return 0;
        }
        match (Tip::whole(self.leaf(id)), show) {
            (Tip::Bucket(run), Show::Keys) => 3 + run.len(),
            (Tip::Blob((key, _)), Show::Keys) => 35 + key.len(),
            (Tip::Blob((_, value)), _) => value.len(),
            _ => 0,
        }
    }

    fn write_marked(&mut self, bytes: usize) -> Vec<u8> {
        let (mut out, mut pending) = (Vec::with_capacity(bytes), Vec::with_capacity(48));
        pending.push(Self::ROOT);
        while let Some(id) = pending.pop() {
            let show = *self.show_mut(id);
            if show == Show::Hash {
                Tip::Pruned(self.hash(id)).write(&mut out);
            } else if let Some(branch) = self.branch(id) {
                wire::write_branch(branch.position, &mut out);
                pending.extend(branch.children.iter().rev());
            } else if let (leaf, Show::Keys) = (self.leaf(id), show)
                && leaf.run().is_none()
            {
                Tip::BlobKey(leaf.first_key(), leaf.value_hash()).write(&mut out);
            } else {
                Tip::whole(self.leaf(id)).write(&mut out);
            }
        }
        out
    }
}

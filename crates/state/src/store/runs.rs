//! The order of branches on the disk, which lets a deep path take few reads.
//!
//! A *run* is a branch, its larger child, that one's larger child and so on, with their records end to end. One read
//! fetches a run. A step that leaves a run costs another, but it also leaves at least two fifths of the subtree's
//! bytes behind, unless the run was a long one. So only the size of a trie can make a path costly, and not its shape.

use super::draft::Draft;
use super::record::BRANCH_BYTES_MAX;
use crate::view::SeenId;

const RUN_BRANCHES_MAX: usize = 16;
/// What a change leaves of a run is written again with the branch above it, unless it is this long.
const RUN_BRANCHES_MIN: usize = 8;
/// How far before a branch's record the rest of its run can lie.
pub(super) const RUN_BYTES_BEFORE: u64 = ((RUN_BRANCHES_MAX - 1) * BRANCH_BYTES_MAX) as u64;

/// The branches whose records are put off until their runs are complete.
#[derive(Default)]
pub(super) struct OpenRuns {
    /// The runs in the order of their keys, each from its lowest branch up.
    branches: Vec<Waiting>,
}

#[derive(Clone, Copy)]
struct Waiting {
    id: SeenId,
    /// How many branches its run has from it down.
    length: usize,
    /// About what its subtree will take on the disk.
    bytes: u64,
}

impl OpenRuns {
    /// Takes a branch whose children are written or are the tops of open runs. It adds to `ready` the branches that must
    /// be written now, in order. Saved nodes are written again only if they `may_move`.
    pub(super) fn add(
        &mut self,
        draft: &mut Draft,
        (id, children): (SeenId, [SeenId; 2]),
        may_move: bool,
        ready: &mut Vec<SeenId>,
    ) {
        let top_of = |end: usize, child| self.branches[..end].last().copied().filter(|top| top.id == child);
        let length_of = |top: Option<Waiting>| top.map_or(0, |top| top.length);
        let end = self.branches.len();
        let right = top_of(end, children[1]);
        let middle = end - length_of(right);
        let tops = [top_of(middle, children[0]), right];
        let start = middle - length_of(tops[0]);
        let bytes = [0, 1].map(|side| {
            tops[side].map_or_else(|| draft.written_place(children[side]).subtree_bytes, |top| top.bytes)
        });

        let smaller = if bytes[0] < bytes[1] { start..middle } else { middle..end };
        ready.extend(self.branches.drain(smaller).map(|branch| branch.id));
        if let Some(side) = dominant(bytes).filter(|side| may_move && tops[*side].is_none()) {
            for (index, id) in short_run(draft, children[side]).into_iter().rev().enumerate() {
                self.branches.push(Waiting { id, length: index + 1, bytes: 0 });
            }
        }
        let length = self.branches.len() - start + 1;
        self.branches.push(Waiting { id, length, bytes: bytes[0] + bytes[1] + BRANCH_BYTES_MAX as u64 });
        if length == RUN_BRANCHES_MAX {
            ready.extend(self.branches.drain(start..).map(|branch| branch.id));
        }
    }

    /// Ends all runs, and returns their branches in the order in which they must be written.
    pub(super) fn close(self) -> impl Iterator<Item = SeenId> {
        self.branches.into_iter().map(|branch| branch.id)
    }
}

/// The side that has three fifths of the bytes, if one does.
fn dominant(bytes: [u64; 2]) -> Option<usize> {
    (0..2).find(|side| 2 * bytes[*side] >= 3 * bytes[1 - side])
}

/// The saved run from `top` down, as far as its children are dominant, if that is short. Otherwise nothing.
///
/// Nothing depends on moving it, so one that cannot be read is left for whoever needs it to find the damage.
fn short_run(draft: &mut Draft, top: SeenId) -> Vec<SeenId> {
    let (mut run, mut next) = (Vec::new(), Some(top));
    while let Some(id) = next.filter(|id| !draft.is_written(*id) && !draft.view.is_leaf(*id)) {
        let Ok(Some(branch)) = draft.view.open(id) else { return Vec::new() };
        run.push(id);
        if run.len() == RUN_BRANCHES_MIN {
            return Vec::new();
        }
        let places = branch.children.map(|child| draft.written_place(child));
        let side = dominant(places.map(|place| place.subtree_bytes));
        let is_adjacent = |side: &usize| places[*side].is_just_before(draft.written_place(id));
        next = side.filter(is_adjacent).map(|side| branch.children[side]);
    }
    run
}

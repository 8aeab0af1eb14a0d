//! One cell's part of its tenant's list of warm nodes. A cell's messages use no other part.

use std::collections::VecDeque;

use foldhash::fast::RandomState;
use hashbrown::HashSet;
use prefetch_index::prefetch_index;
use tess_state::NodeName;

/// Up to so many names are searched in turn, since their few cache lines can all be asked for before the cell runs.
const SCANNED_NAMES_MAX: usize = 48;
const NAMES_A_CACHE_LINE: usize = 4;

#[derive(Default)]
pub(super) struct WarmCell {
    /// Oldest first, as in the list.
    names: VecDeque<NodeName>,
    /// The same names, while they are too many to scan. Only ever looked up, so its order cannot matter.
    index: Option<Box<HashSet<NodeName, RandomState>>>,
    /// How many of the newest have no row yet.
    unsaved: usize,
}

/// Whether there is an index depends on how many names there have been, and changes no result.
impl PartialEq for WarmCell {
    fn eq(&self, other: &Self) -> bool {
        (&self.names, self.unsaved) == (&other.names, other.unsaved)
    }
}

impl WarmCell {
    #[inline]
    pub(super) fn contains(&self, name: NodeName) -> bool {
        self.index.as_ref().map_or_else(|| self.names.contains(&name), |it| it.contains(&name))
    }

    /// Returns whether the name is new.
    #[inline]
    pub(super) fn insert(&mut self, name: NodeName) -> bool {
        let is_listed = self.contains(name);
        if !is_listed {
            self.push(name);
            self.unsaved += 1;
        }
        !is_listed
    }

    /// Adds a name that is not listed yet.
    pub(super) fn push(&mut self, name: NodeName) {
        self.names.push_back(name);
        if let Some(index) = &mut self.index {
            index.insert(name);
        } else if self.names.len() > SCANNED_NAMES_MAX {
            self.index = Some(Box::new(self.names.iter().copied().collect()));
        }
    }

    /// Drops the oldest name, and returns how many are left.
    pub(super) fn pop(&mut self) -> usize {
        if let (Some(name), Some(index)) = (self.names.pop_front(), &mut self.index) {
            index.remove(&name);
        }
        // Otherwise cells that fill the share in turn would each keep room for all of it.
        let left = self.names.len();
        if self.names.capacity() > 4 * left.max(SCANNED_NAMES_MAX / 4) {
            self.names.shrink_to(2 * left);
            self.index.take_if(|_| left <= SCANNED_NAMES_MAX);
            self.index.iter_mut().for_each(|index| index.shrink_to(2 * left));
        }
        left
    }

    pub(super) fn unsaved(&self) -> usize {
        self.unsaved
    }

    pub(super) fn take_unsaved(&mut self) -> impl Iterator<Item = NodeName> {
        self.names.range(self.names.len() - std::mem::take(&mut self.unsaved)..).copied()
    }

    pub(super) fn prefetch(&self) {
        if self.index.is_none() {
            for names in <[_; 2]>::from(self.names.as_slices()) {
                (0..names.len()).step_by(NAMES_A_CACHE_LINE).for_each(|at| prefetch_index(names, at));
            }
        }
    }
}

//! Walking a range of keys, which the owner and the readers do alike. No walk recurses: hostile keys can make a path 2,880 deep.

use std::ops::ControlFlow;

use crate::leaf::Leaf;
use crate::position::{Position, Span};
use crate::slots::{Branch, NodeId};
use crate::{Entry, Error, KEY_BYTES_MAX};

#[derive(Clone, Copy)]
pub(crate) struct Step<Id = NodeId> {
    pub(crate) id: Id,
    pub(crate) branch: Branch<Id>,
    pub(crate) side: usize,
}

impl<Id: Copy> Step<Id> {
    pub(crate) fn child(&self) -> Id {
        self.branch.children[self.side]
    }

    pub(crate) fn sibling(&self) -> Id {
        self.branch.children[1 - self.side]
    }
}

/// A trie that can be descended.
pub(crate) trait Walk {
    type Id: Copy;

    /// The only leaf under `top` that could hold `key`.
    fn descend(&mut self, top: Self::Id, key: &[u8]) -> Result<Self::Id, Error>;

    /// The way that the last descent took.
    fn path(&self) -> &[Step<Self::Id>];

    /// A leaf that a descent has ended at.
    fn leaf(&self, id: Self::Id) -> Leaf<'_>;

    /// Visits, in order, leaves that hold all of `start..end`; some may hold none of it. `pass`
    /// sees each leaf while the path leads to it, and also one that had to be looked at out of order.
    #[inline]
    fn walk(
        &mut self,
        root: Self::Id,
        range: (&[u8], &[u8]),
        pass: impl FnMut(&mut Self, Self::Id),
        visit: impl FnMut(&mut Self, Self::Id) -> ControlFlow<()>,
    ) -> Result<(), Error> {
        self.walk_either_way(root, range, false, pass, visit)
    }

    /// The same, or in the opposite order.
    fn walk_either_way(
        &mut self,
        root: Self::Id,
        (start, end): (&[u8], &[u8]),
        is_backwards: bool,
        mut pass: impl FnMut(&mut Self, Self::Id),
        mut visit: impl FnMut(&mut Self, Self::Id) -> ControlFlow<()>,
    ) -> Result<(), Error> {
        // Where the walk begins, the key that leads to where it enters a subtree, and the side of a branch that it visits first.
        let (origin, outermost, near_side) =
            if is_backwards { (end, &[u8::MAX; KEY_BYTES_MAX][..], 1) } else { (start, &[][..], 0) };
        let mut pending = Vec::new();
        let widens_at = Position::parting(start, end);
        let mut leaf = self.descend(root, origin)?;
        loop {
            pass(self, leaf);
            // Only a leaf tells which keys the branches above it stand for.
            let anchor = self.leaf(leaf).first_key();
            let parting = Position::parting(anchor, origin);
            let lies_ahead = |step: &&Step<Self::Id>| {
                let position = step.branch.position;
                let span = Span { anchor, position, side: 1 - step.side };
                let parted = parting.is_some_and(|parting| parting < position);
                (if parted { (anchor < origin) == is_backwards } else { step.side == near_side })
                    && if is_backwards { span.compare(start).is_ge() } else { span.starts_before(end) }
            };
            // As far down as the leaf and both ends of the range agree, all of the range goes the leaf's way.
            let agreed = parting.map_or(widens_at, |parting| widens_at.min(Some(parting)));
            let forks = self.path().iter().skip_while(|step| Some(step.branch.position) < agreed);
            // `pending` is a stack, so what comes before this leaf goes on top.
            let mut earlier = 0;
            for step in forks.filter(lies_ahead) {
                pending.insert(pending.len() - earlier, step.sibling());
                earlier += step.side ^ near_side;
            }
            if earlier > 0 {
                pending.insert(pending.len() - earlier, leaf);
            } else if visit(self, leaf).is_break() {
                return Ok(());
            }
            let Some(next) = pending.pop() else { return Ok(()) };
            leaf = self.descend(next, outermost)?;
        }
    }

    /// The first leaf that a walk finds with an entry in `start..end`.
    fn first_leaf(
        &mut self,
        root: Option<Self::Id>,
        (start, end): (&[u8], &[u8]),
        is_backwards: bool,
    ) -> Result<Option<Self::Id>, Error> {
        let Some(root) = root else { return Ok(None) };
        let mut found = None;
        let visit = |nodes: &mut Self, id| {
            let inside = nodes.leaf(id).entries().any(|(key, _)| (start..end).contains(&key));
            found = inside.then_some(id);
            if inside { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        self.walk_either_way(root, (start, end), is_backwards, |_, _| {}, visit)?;
        Ok(found)
    }
}

/// The entry of `start..end` that a walk finds first in this leaf.
pub(crate) fn first_entry<'a>(
    leaf: Leaf<'a>,
    (start, end): (&[u8], &[u8]),
    is_backwards: bool,
) -> Option<Entry<'a>> {
    let mut inside = leaf.entries().skip_while(|(key, _)| *key < start).take_while(|(key, _)| *key < end);
    if is_backwards { inside.last() } else { inside.next() }
}

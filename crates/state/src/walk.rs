//! Walking a range of keys, which the owner and the readers do alike. No walk recurses: hostile keys can make a path 2,880 deep.

use std::ops::ControlFlow;

use crate::Error;
use crate::leaf::Leaf;
use crate::position::{Position, Span};
use crate::slots::{Branch, NodeId};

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
    fn walk(
        &mut self,
        root: Self::Id,
        (start, end): (&[u8], &[u8]),
        mut pass: impl FnMut(&mut Self, Self::Id),
        mut visit: impl FnMut(&mut Self, Self::Id) -> ControlFlow<()>,
    ) -> Result<(), Error> {
        let mut pending = Vec::new();
        let widens_at = Position::parting(start, end);
        let mut leaf = self.descend(root, start)?;
        loop {
            pass(self, leaf);
            // Only a leaf tells which keys the branches above it stand for.
            let anchor = self.leaf(leaf).first_key();
            let parting = Position::parting(anchor, start);
            let lies_ahead = |step: &&Step<Self::Id>| {
                let position = step.branch.position;
                let span = Span { anchor, position, side: 1 - step.side };
                let parted = parting.is_some_and(|parting| parting < position);
                (if parted { start < anchor } else { step.side == 0 }) && span.starts_before(end)
            };
            // As far down as the leaf and both ends of the range agree, all of the range goes the leaf's way.
            let agreed = parting.map_or(widens_at, |parting| widens_at.min(Some(parting)));
            let forks = self.path().iter().skip_while(|step| Some(step.branch.position) < agreed);
            // `pending` is a stack, so what lies to the left of this leaf goes on top.
            let mut to_the_left = 0;
            for step in forks.filter(lies_ahead) {
                pending.insert(pending.len() - to_the_left, step.sibling());
                to_the_left += step.side;
            }
            if to_the_left > 0 {
                pending.insert(pending.len() - to_the_left, leaf);
            } else if visit(self, leaf).is_break() {
                return Ok(());
            }
            let Some(next) = pending.pop() else { return Ok(()) };
            leaf = self.descend(next, &[])?;
        }
    }

    /// The first leaf that has an entry in `start..end`.
    fn first_leaf(
        &mut self,
        root: Option<Self::Id>,
        (start, end): (&[u8], &[u8]),
    ) -> Result<Option<Self::Id>, Error> {
        let Some(root) = root else { return Ok(None) };
        let mut found = None;
        let visit = |nodes: &mut Self, id| {
            let inside = nodes.leaf(id).entries().any(|(key, _)| (start..end).contains(&key));
            found = inside.then_some(id);
            if inside { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        self.walk(root, (start, end), |_, _| {}, visit)?;
        Ok(found)
    }
}

//! The writer's picture of one trie: the nodes that it has opened, and the places that it has given them.
//!
//! The encoder goes depth first, so by itself it would wait for one cache miss, or one read of the disk, after another. A second
//! walk therefore opens many subtrees side by side, just ahead of it.

use std::collections::BTreeMap;

use arrayvec::ArrayVec;

use super::record::Place;
use crate::Error;
use crate::cold::{Mark, Source};
use crate::slots::{NodeId, Nodes, Pin};
use crate::view::{SeenId, View};

/// So many subtrees are opened side by side.
const WIDTH: usize = 32;
/// How many nodes the second walk stays ahead. Some of those lie far to the right, beside each level of the path.
const LEAD_NODES: usize = 1024;
/// About what a draft takes for each node that it has seen: in its view, in its own notes, and in the list of new places.
const SEEN_BYTES: usize = 112;

pub(super) struct Draft<'a> {
    pub(super) view: View<'a>,
    nodes: Nodes<'a>,
    /// The nodes that this part has written for earlier roots.
    shared: &'a BTreeMap<NodeId, Place>,
    /// By [`SeenId`].
    written: Vec<Written>,
    /// The subtrees that the second walk has yet to open, the leftmost last, and whether the disk has been asked for each.
    unopened: Vec<(SeenId, bool)>,
    lead: usize,
}

#[derive(Clone, Copy)]
enum Written {
    No,
    First(Place),
    Again(Place),
}

impl<'a> Draft<'a> {
    pub(super) fn new(pin: &'a Pin, root: NodeId, shared: &'a BTreeMap<NodeId, Place>) -> Self {
        let (view, unopened) = (View::new(pin, root, true, Mark::NONE), vec![(View::ROOT, false)]);
        Self { view, nodes: pin.nodes(), shared, written: Vec::new(), unopened, lead: 0 }
    }

    /// The newest place of a node, if it has any.
    #[inline]
    pub(super) fn place(&self, id: SeenId) -> Option<Place> {
        match (self.written.get(id.index()), self.view.source(id)) {
            (Some(Written::First(place) | Written::Again(place)), _) => Some(*place),
            (_, Source::InTable(node)) => {
                self.view.saved_place(id).or_else(|| self.shared.get(&node).copied())
            }
            _ => self.view.saved_place(id),
        }
    }

    #[inline]
    pub(super) fn written_place(&self, id: SeenId) -> Place {
        self.place(id).expect("children are written before their parent")
    }

    #[inline]
    pub(super) fn set_place(&mut self, id: SeenId, place: Place) {
        let written = if self.place(id).is_some() { Written::Again(place) } else { Written::First(place) };
        self.written.resize(self.view.ids().len(), Written::No);
        self.written[id.index()] = written;
    }

    /// About what it takes, with the records that it has loaded.
    #[inline]
    pub(super) fn memory_bytes(&self) -> usize {
        self.view.ids().len() * SEEN_BYTES + self.view.loaded_bytes
    }

    /// Whether this part has written it.
    pub(super) fn is_written(&self, id: SeenId) -> bool {
        matches!(self.written.get(id.index()), Some(Written::First(_) | Written::Again(_)))
    }

    #[inline]
    pub(super) fn must_write(&self, id: SeenId, victims: u64) -> bool {
        self.place(id).is_none_or(|place| place.segments() & victims != 0)
    }

    /// To be called for each node that the encoder enters.
    #[inline]
    pub(super) fn look_ahead(&mut self, victims: u64) -> Result<(), Error> {
        self.lead = self.lead.saturating_sub(1);
        while self.lead < LEAD_NODES && !self.unopened.is_empty() {
            self.open_next(victims)?;
        }
        Ok(())
    }

    fn open_next(&mut self, victims: u64) -> Result<(), Error> {
        let tops: ArrayVec<_, WIDTH> =
            self.unopened.drain(self.unopened.len().saturating_sub(WIDTH)..).collect();
        let mut cold = ArrayVec::<_, WIDTH>::new();
        for (id, is_requested) in tops {
            if !self.must_write(id, victims) {
                continue;
            }
            if !is_requested && self.view.cold_place(id).is_some() {
                cold.push(id);
                // A leaf waits in the page cache until the encoder comes to it.
                self.unopened.extend((!self.view.is_leaf(id)).then_some((id, true)));
                self.lead += usize::from(self.view.is_leaf(id));
                continue;
            }
            self.lead += 1;
            for child in self.view.open(id)?.iter().flat_map(|branch| branch.children).rev() {
                if let Source::InTable(node) = self.view.source(child) {
                    self.nodes.prefetch_place(node);
                }
                self.unopened.push((child, false));
            }
        }
        self.view.request(&cold);
        Ok(())
    }

    /// Appends them, each after its parent's.
    pub(super) fn list_new_places(&self, places: &mut Vec<(Source, Place)>) {
        let mut sources = Vec::from_iter(self.view.ids().map(|id| self.view.source(id)));
        for (id, written) in self.view.ids().zip(&self.written) {
            let (Written::First(place) | Written::Again(place)) = *written else { continue };
            if let (Written::Again(_), Some(branch)) = (written, self.view.branch(id)) {
                for (side, child) in (0..).zip(branch.children) {
                    sources[child.index()] = Source::Child { parent: places.len() as u32, side };
                }
            }
            places.push((sources[id.index()], place));
        }
    }
}

//! Turning the unsaved nodes of frozen tries into records, children first, on the writer's thread.
//!
//! It only reads the trie, as any other reader does, and keeps no place in it between two parts. Each part begins at the
//! roots again, and passes by what earlier ones have saved.

use std::collections::BTreeMap;

use super::draft::Draft;
use super::record::{Place, Record};
use super::runs::OpenRuns;
use crate::cold::Source;
use crate::slots::{NodeId, Pin};
use crate::view::{SeenId, View};
use crate::walk::Walk;
use crate::{Error, VALUE_BYTES_MAX};

/// A record that has to be read counts as a move of so many bytes more, so that cleaning cannot make a checkpoint long.
const READ_BYTES: usize = 512;

/// The records that a part adds to one segment.
pub(super) struct Append {
    pub(super) slot: usize,
    pub(super) offset: u64,
    pub(super) bytes: Vec<u8>,
}

impl Append {
    pub(super) fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

/// Which saved nodes a checkpoint writes again, to empty their segments.
#[derive(Clone, Copy)]
pub(super) struct Cleaning {
    pub(super) victims: u64,
    /// Cleaning stops once it has moved this much, and the next checkpoint goes on with it.
    pub(super) bytes_left: usize,
}

impl Cleaning {
    fn current_victims(self) -> u64 {
        if self.bytes_left > 0 { self.victims } else { 0 }
    }
}

/// Makes the records of one part.
pub(super) struct Encoder {
    /// Leaves go to the first, and branches to the last.
    pub(super) appends: Vec<Append>,
    pub(super) bytes_max: usize,
    /// For the records together with the draft, which can be many times as large.
    pub(super) memory_bytes_max: usize,
    pub(super) cleaning: Cleaning,
    pub(super) may_move_nodes: bool,
    pub(super) may_pack: bool,
}

/// What the owner must learn of an encoded part.
#[derive(Default)]
pub(super) struct Encoded {
    /// The new places. A node that was saved before may be evicted and loaded again meanwhile, so its children are named by it.
    pub(super) places: Vec<(Source, Place)>,
    /// Those of the first roots, as far as nothing under them is left to write.
    pub(super) roots: Vec<Place>,
    pub(super) records_read: usize,
}

enum Visit {
    Enter(SeenId),
    /// Its children have places by now, or are in open runs.
    Write(SeenId, [SeenId; 2]),
}

impl Encoder {
    pub(super) fn encode(&mut self, pin: &Pin, roots: &[NodeId]) -> Result<Encoded, Error> {
        let (mut encoded, mut shared) = (Encoded::default(), BTreeMap::new());
        // Growing by doubling would touch three times the memory.
        self.appends[0].bytes.reserve(self.bytes_max + 2 * VALUE_BYTES_MAX);
        for root in roots {
            // Only unsaved nodes are written where there are several roots, and those are all named by their slots.
            shared.extend(encoded.places[shared.len()..].iter().filter_map(|(node, place)| match node {
                Source::InTable(id) => Some((*id, *place)),
                Source::Child { .. } => None,
            }));
            let mut draft = Draft::new(pin, *root, &shared);
            let place = self.encode_trie(&mut draft)?;
            encoded.records_read += draft.view.loads.len();
            draft.list_new_places(&mut encoded.places);
            let Some(place) = place else { break };
            encoded.roots.push(place);
        }
        Ok(encoded)
    }

    /// An empty part is never full, so every part brings its checkpoint forward.
    fn is_full(&self, draft: &Draft) -> bool {
        let bytes: usize = self.appends.iter().map(|append| append.bytes.len()).sum();
        bytes >= self.bytes_max || (bytes > 0 && bytes + draft.memory_bytes() >= self.memory_bytes_max)
    }

    /// Returns the root's place, unless the part is full before the trie is done.
    fn encode_trie(&mut self, draft: &mut Draft) -> Result<Option<Place>, Error> {
        let (mut pending, mut runs, mut ready) =
            (vec![Visit::Enter(View::ROOT)], OpenRuns::default(), Vec::new());
        let mut reads = 0;
        while let Some(visit) = pending.pop() {
            match visit {
                // The saved branches above a moved node must be written in the same part, since only they can name it.
                Visit::Enter(id) if self.is_full(draft) && draft.place(id).is_some() => {}
                Visit::Enter(_) if self.is_full(draft) => break,
                Visit::Enter(id) if draft.must_write(id, self.cleaning.current_victims()) => {
                    draft.look_ahead(self.cleaning.current_victims())?;
                    let children = draft.view.open(id)?.map(|branch| branch.children);
                    let read_bytes = READ_BYTES
                        * (draft.view.loads.len() - std::mem::replace(&mut reads, draft.view.loads.len()));
                    let moved_bytes = draft.place(id).map_or(0, Place::own_bytes) + read_bytes;
                    self.cleaning.bytes_left = self.cleaning.bytes_left.saturating_sub(moved_bytes);
                    match children {
                        Some(children @ [left, right]) => pending.extend([
                            Visit::Write(id, children),
                            Visit::Enter(right),
                            Visit::Enter(left),
                        ]),
                        None => ready.push(id),
                    }
                }
                Visit::Enter(_) => {}
                Visit::Write(id, children) => {
                    runs.add(draft, (id, children), self.may_move_nodes, &mut ready)
                }
            }
            ready.drain(..).try_for_each(|id| self.append(draft, id))?;
        }
        runs.close().try_for_each(|id| self.append(draft, id))?;
        Ok(draft
            .place(View::ROOT)
            .filter(|root| !self.is_full(draft) || root.segments() & self.cleaning.current_victims() == 0))
    }

    fn append(&mut self, draft: &mut Draft, id: SeenId) -> Result<(), Error> {
        let branch = draft.view.branch(id);
        let index = branch.map_or(0, |_| self.appends.len() - 1);
        let append = &mut self.appends[index];
        let at = (append.slot, append.end());
        let place = match branch {
            Some(branch) => {
                let children =
                    branch.children.map(|child| (draft.view.hash(child), draft.written_place(child)));
                Record::write_branch(at, branch.position, &children, &mut append.bytes)
            }
            None => Record::write_leaf(at, draft.view.leaf(id), self.may_pack, &mut append.bytes),
        };
        draft.set_place(id, place.ok_or_else(|| Error::Disk("its last segment is full".into()))?);
        Ok(())
    }
}

//! The names of slots. The table grows by chunks that never move, so a name is a chunk and an offset.

/// So many slots are added at a time. It is also the size of the first chunk, and each later one is twice as large.
pub(super) const GROWTH_NODES: u32 = 1024;
const OFFSET_BITS: u32 = 27;
pub(super) const CHUNKS: usize = 1 << (u32::BITS - OFFSET_BITS);
/// After so many, each chunk has as many slots as there are offsets.
const DOUBLING_CHUNKS: usize = (OFFSET_BITS - GROWTH_NODES.ilog2()) as usize;

/// Names a slot by its chunk and its offset there. It means nothing in another [`super::Table`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NodeId(pub(super) u32);

impl NodeId {
    pub(crate) const FIRST: Self = Self(0);

    #[inline]
    pub(crate) fn chunk(self) -> usize {
        (self.0 >> OFFSET_BITS) as usize
    }

    #[inline]
    pub(crate) fn offset(self) -> usize {
        (self.0 % (1 << OFFSET_BITS)) as usize
    }

    /// Its number among all slots.
    #[inline]
    pub(super) fn index(self) -> usize {
        first_index_of(self.chunk()) + self.offset()
    }

    pub(super) fn at_index(index: usize) -> Self {
        let doubling = (index / GROWTH_NODES as usize + 1).ilog2() as usize;
        let chunk = doubling.min(DOUBLING_CHUNKS)
            + (index.saturating_sub(first_index_of(DOUBLING_CHUNKS)) >> OFFSET_BITS);
        Self(((chunk << OFFSET_BITS) + index - first_index_of(chunk)) as u32)
    }

    pub(super) fn next(self) -> Self {
        let is_last = self.offset() + 1 == chunk_nodes(self.chunk());
        Self(if is_last { (self.chunk() as u32 + 1) << OFFSET_BITS } else { self.0 + 1 })
    }
}

pub(super) fn chunk_nodes(chunk: usize) -> usize {
    ((GROWTH_NODES as usize) << chunk).min(1 << OFFSET_BITS)
}

#[inline]
pub(super) fn first_index_of(chunk: usize) -> usize {
    let doubling = chunk.min(DOUBLING_CHUNKS);
    GROWTH_NODES as usize * ((1 << doubling) - 1) + ((chunk - doubling) << OFFSET_BITS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_are_numbered_without_a_gap_through_all_chunks() {
        for chunk in 0..CHUNKS - 1 {
            let last = NodeId(((chunk << OFFSET_BITS) + chunk_nodes(chunk) - 1) as u32);
            assert_eq!(last.next().index(), last.index() + 1);
            assert_eq!([last, last.next()].map(|id| NodeId::at_index(id.index())), [last, last.next()]);
        }
    }
}

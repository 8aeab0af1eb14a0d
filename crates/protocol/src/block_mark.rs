//! Rule `outcomes.maker`. What a client keeps of a block, so that it can later ask whether a restore has lost it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Ancestry, Height, Incarnation, NodeIndex, Presence, Time};

/// The bit of a mark's height which says that its provenance follows. Version 15 stored only a height and a time.
const HAS_PROVENANCE: u64 = 1 << 63;

/// Names a block by the run of the process that made it, which needs no clock. See [`Incarnation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Provenance {
    pub maker: NodeIndex,
    /// See [`crate::Block::incarnation`].
    pub incarnation: Time,
    pub height: Height,
}

impl Provenance {
    pub fn new(maker: NodeIndex, Incarnation { id, height }: Incarnation) -> Self {
        Self { maker, incarnation: id, height }
    }
}

/// One block of a subnet, as an outcome or a read has shown it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockMark {
    pub height: Height,
    pub time: Time,
    /// That of the block or, if no maker proposed it, of the last one before it that a maker did. Outcomes of version 15 and older have none.
    pub provenance: Option<Provenance>,
}

impl BlockMark {
    /// Whether the block is on the chain of a state that has this height, time and ancestry.
    ///
    /// Dates can only add proof that it is not. They alone speak for a block without a provenance, and for one whose maker lies or
    /// has been forgotten. A liar can make a state forget its blocks, which must not put them in doubt.
    pub fn leads_to(&self, height: Height, time: Time, ancestry: &Ancestry) -> bool {
        let is_disowned = |Provenance { maker, incarnation, height }| {
            ancestry.presence(maker, Incarnation { id: incarnation, height }) == Presence::Absent
        };
        self.height <= height
            && !self.provenance.is_some_and(is_disowned)
            && self.time.cmp(&time) == self.height.cmp(&height)
            && !ancestry.gaps.contains(self.time)
    }
}

impl BorshSerialize for BlockMark {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let height = self.height.0 | self.provenance.map_or(0, |_| HAS_PROVENANCE);
        BorshSerialize::serialize(&(height, self.time), writer)?;
        self.provenance.map_or(Ok(()), |provenance| BorshSerialize::serialize(&provenance, writer))
    }
}

impl BorshDeserialize for BlockMark {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (height, time) = <(u64, Time)>::deserialize_reader(reader)?;
        let provenance = (height & HAS_PROVENANCE != 0).then(|| Provenance::deserialize_reader(reader));
        Ok(Self { height: Height(height & !HAS_PROVENANCE), time, provenance: provenance.transpose()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    /// Bridges' stores, clients' saved states and `tess`'s notes all hold marks, some with other fields behind them.
    #[test]
    fn a_mark_that_version_15_stored_is_read_like_a_new_one() {
        let (height, time) = (Height(9), Time(70));
        let old = BlockMark { height, time, provenance: None };
        let new = BlockMark {
            provenance: Some(Provenance { maker: NodeIndex(3), incarnation: Time(5), height }),
            ..old
        };

        assert_eq!(decode(&encode(&((height, time), new, 7u8))), Ok((old, new, 7u8)));
    }
}

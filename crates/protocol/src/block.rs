use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;

use crate::{Batch, BatchId, BlockHash, Epoch, Height, NodeIndex, NodeSet, PROTOCOL_VERSION, Time, encode};

/// What a block asks the subnet to do.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payload {
    pub batches: Vec<BatchId>,
    /// How much execution may spend on this block.
    pub gas: u64,
}

impl Payload {
    /// An empty payload costs nothing to hold or to execute.
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.gas == 0
    }
}

/// What a maker said, in its latest block, about the other makers. It counts only where f + 1 makers agree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Opinion {
    pub maker: NodeIndex,
    /// The height of that block.
    pub height: Height,
    /// At most f nodes that the maker would rank last. It may name itself, which needs nobody's agreement.
    pub suspects: NodeSet,
}

/// What the last block of an epoch says of the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NextEpoch {
    pub epoch: Epoch,
    pub version: u16,
    /// The hash of its [`crate::epoch::EpochConfig`].
    pub config: Hash,
}

impl NextEpoch {
    /// The hash of a last block has a form that no version may change, so that any release can check a later one's handover.
    pub(crate) fn hash_of_last_block(&self, encoded: &[u8]) -> BlockHash {
        BlockHash(Hash::of(&encode(&(b"tess/last-block", self, encoded))))
    }
}

/// Where a block stands to the end of its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EpochEnd {
    #[default]
    NotReached,
    /// If this block becomes final, the epoch ends with it.
    Last(NextEpoch),
    /// It descends from a last block. It is empty and never final, and serves only to get that block finalized.
    AfterLast,
}

impl EpochEnd {
    pub fn is_reached(self) -> bool {
        self != Self::NotReached
    }

    /// What a child in the same epoch has, unless that is a last block.
    pub fn of_child(self) -> Self {
        if self.is_reached() { Self::AfterLast } else { Self::NotReached }
    }
}

/// The default block is the genesis of every subnet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub height: Height,
    pub parent: BlockHash,
    pub maker: NodeIndex,
    pub time: Time,
    /// The recent opinions in this chain, oldest first, so that a block alone is enough to schedule the next round.
    pub opinions: Vec<Opinion>,
    pub payload: Payload,
    /// The [`crate::PROTOCOL_VERSION`] whose rules it is executed by.
    pub version: u16,
    pub epoch: Epoch,
    pub end: EpochEnd,
    /// Rule `catch-up.same-chain`. When its maker last started or entered an epoch, by its own clock, or 0 if no maker proposed it.
    pub incarnation: Time,
    /// Rules `start.first-height` and `restore.suspected`. The height since which its maker knows that the chain has lost nothing.
    pub maker_since: Height,
}

impl Default for Block {
    fn default() -> Self {
        let (height, parent, maker, time, opinions, payload) = Default::default();
        Self {
            height,
            parent,
            maker,
            time,
            opinions,
            payload,
            version: PROTOCOL_VERSION,
            epoch: Epoch::FIRST,
            end: EpochEnd::NotReached,
            incarnation: Time::default(),
            maker_since: Height::GENESIS,
        }
    }
}

impl BorshSerialize for Block {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            height,
            parent,
            maker,
            time,
            opinions,
            payload,
            version,
            epoch,
            end,
            incarnation,
            maker_since,
        } = self;
        (height, parent, maker, time, opinions, payload, version).serialize(writer)?;
        if self.names_epoch() {
            epoch.serialize(writer)?;
        }
        if self.names_end() {
            end.serialize(writer)?;
        }
        if self.names_incarnation() {
            incarnation.serialize(writer)?;
        }
        if self.names_maker_since() { maker_since.serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (height, parent, maker, time, opinions, payload, version) =
            BorshDeserialize::deserialize_reader(reader)?;
        let mut block = Self { height, parent, maker, time, opinions, payload, version, ..Self::default() };
        if block.names_epoch() {
            block.epoch = Epoch::deserialize_reader(reader)?;
        }
        if block.names_end() {
            block.end = EpochEnd::deserialize_reader(reader)?;
        }
        if block.names_incarnation() {
            block.incarnation = Time::deserialize_reader(reader)?;
        }
        if block.names_maker_since() {
            block.maker_since = Height::deserialize_reader(reader)?;
        }
        Ok(block)
    }
}

impl Block {
    /// The least by which a block's time follows its parent's.
    pub const TICK: Duration = Duration::from_micros(1);
    /// What a skip block has in place of a maker. No subnet has a node of this index.
    const NO_MAKER: NodeIndex = NodeIndex(u8::MAX);

    /// The empty child that ends a round in which no maker's block wins. Every node builds the same one.
    pub fn skip_block(&self) -> Self {
        Self {
            height: self.height.next(),
            parent: self.hash(),
            maker: Self::NO_MAKER,
            time: self.time + Self::TICK,
            opinions: self.opinions.clone(),
            epoch: self.epoch,
            end: self.end.of_child(),
            ..Self::default()
        }
    }

    /// Rule `epoch.first-block`. The empty block with which the next epoch begins, if this is a last block. Every node builds the
    /// same one. It keeps this block's maker, so that nothing takes it for a skip block.
    pub fn first_of_next_epoch(&self) -> Option<Self> {
        let EpochEnd::Last(NextEpoch { epoch, version, .. }) = self.end else { return None };
        // An upgrade by hand may have come between the activation and this block.
        let version = version.max(self.version);
        Some(Self { maker: self.maker, version, epoch, end: EpochEnd::NotReached, ..self.skip_block() })
    }

    /// Rule `signer.after-last`. Whether this block is in `parent`'s epoch, and says truly whether it comes after a last block.
    pub fn continues_epoch_of(&self, parent: &Self) -> bool {
        let is_after_last = self.end == EpochEnd::AfterLast;
        self.epoch == parent.epoch
            && is_after_last == parent.end.is_reached()
            && (!is_after_last || self.payload.is_empty())
    }

    fn names_maker_since(&self) -> bool {
        self.version >= 17
    }

    fn names_incarnation(&self) -> bool {
        self.version >= 14
    }

    fn names_end(&self) -> bool {
        self.version >= 11
    }

    /// Whether its encoding and its votes hold the epoch. Older blocks are in stored states and in proofs against liars, so
    /// they must keep their bytes and their hashes.
    pub fn names_epoch(&self) -> bool {
        self.version >= 10
    }

    pub fn is_skip_block(&self) -> bool {
        self.maker == Self::NO_MAKER
    }

    pub fn hash(&self) -> BlockHash {
        if let EpochEnd::Last(next) = &self.end {
            return next.hash_of_last_block(&encode(self));
        }
        BlockHash(Hash::of(&match self.old_encoding() {
            Some(old) => [b"tess/block", &old[..]].concat(),
            None => encode(&(b"tess/block", self)),
        }))
    }
}

/// A block whose place in the chain is final, with the valid batches among those that it names, in that order.
#[derive(Clone, Debug)]
pub struct FinalizedBlock {
    pub block: Block,
    pub batches: Vec<Arc<Batch>>,
}

/// How much of one block was for one tenant. Admission shares the subnet by it, and the tenant is billed by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TenantLoad {
    pub gas: u64,
    /// What its other groups used beside the costliest. That took cores, but none of the block's time.
    pub parallel_gas: u64,
    pub messages: u64,
    /// Clients' calls, whether they were accepted or not.
    pub calls: u64,
    pub call_bytes: u64,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decode;

    /// Bug 1242. A node reads its state's last block before it changes or serves anything.
    #[test]
    fn version_13_can_read_its_own_blocks_but_no_later_one() {
        type OfVersion13 = (Height, BlockHash, NodeIndex, Time, Vec<Opinion>, Payload, u16, Epoch, EpochEnd);
        let is_read =
            |version| decode::<OfVersion13>(&encode(&Block { version, ..Block::default() })).is_ok();
        assert!(is_read(13) && !is_read(PROTOCOL_VERSION));
    }
}

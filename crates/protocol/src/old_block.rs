//! Blocks of protocol versions 1 and 2, which had a list of failing makers in place of opinions.
//!
//! A state holds its last block, and its certificate names that block's hash. So such a block is read into a [`Block`] without
//! loss, and keeps its hash.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Block, BlockHash, Height, NodeIndex, Opinion, Payload, Time, encode};

#[derive(BorshSerialize, BorshDeserialize)]
struct OldBlock {
    height: Height,
    parent: BlockHash,
    maker: NodeIndex,
    time: Time,
    failing: Vec<NodeIndex>,
    busy_at: u64,
    payload: Payload,
}

impl OldBlock {
    /// The first opinion holds `busy_at`, and each other one a failing maker.
    fn opinions(&self) -> Vec<Opinion> {
        let failing = self.failing.iter().map(|&maker| Opinion { maker, ..Opinion::default() });
        [Opinion { height: Height(self.busy_at), ..Opinion::default() }].into_iter().chain(failing).collect()
    }
}

impl Block {
    /// Reads a block as that protocol version wrote it.
    pub fn read_as(version: u16, bytes: &mut &[u8]) -> io::Result<Self> {
        if version > 2 {
            return Self::deserialize(bytes);
        }
        let old = OldBlock::deserialize(bytes)?;
        let version = if version == 2 { u16::deserialize(bytes)? } else { 1 };
        let (opinions, OldBlock { height, parent, maker, time, payload, .. }) = (old.opinions(), old);
        Ok(Self { height, parent, maker, time, opinions, payload, version, ..Self::default() })
    }

    /// The bytes from which [`Self::read_as`] made this block of version 1 or 2. Any other block has none, so no two blocks
    /// share a hash. Nor can these bytes be a later block's, since their lengths differ modulo 16.
    pub(crate) fn old_encoding(&self) -> Option<Vec<u8>> {
        let Self { height, parent, maker, time, version: version @ (1 | 2), .. } = *self else { return None };
        let (first, others) = self.opinions.split_first()?;
        let (failing, payload) = (others.iter().map(|opinion| opinion.maker).collect(), self.payload.clone());
        let old = OldBlock { height, parent, maker, time, failing, busy_at: first.height.0, payload };
        (old.opinions() == self.opinions)
            .then(|| if version == 1 { encode(&old) } else { encode(&(old, version)) })
    }
}

#[cfg(test)]
mod tests {
    use tess_crypto::Hash;

    use super::*;

    #[test]
    fn an_old_block_keeps_its_hash_and_no_altered_copy_has_it() {
        let fields = encode(&(7u64, [1u8; 32], 2u8, 9u64, vec![3u8, 0], 8u64, vec![[5u8; 32]], 100u64));
        for (version, bytes) in [(1, fields.clone()), (2, [&fields[..], &[2, 0]].concat())] {
            let mut block = Block::read_as(version, &mut &bytes[..]).unwrap();
            let hash = BlockHash(Hash::of(&[b"tess/block", &bytes[..]].concat()));
            assert_eq!((block.hash(), block.version, block.payload.gas), (hash, version, 100));
            block.opinions[1].height = Height(1);
            assert_ne!(block.hash(), hash);
        }
    }
}

//! Reads the blocks and batches in logs of protocol versions 1 to 10. Their signatures are not checked again, since all nodes
//! of a local network are one user's.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use tess_crypto::{Hash, Signature};
use tess_protocol::{
    Batch, BatchId, Block, BlockHash, CertifiedSlice, Draw, Endorsement, Epoch, FinalizedBlock, Header,
    Height, Identity, IssuedPass, NodeIndex, Pass, SignedCall, encode,
};

/// How the records of consensus begin, those among them that hold a chain of notarized blocks, and those of a batch.
const CONSENSUS: &[u8] = &[0];
const CHAIN: &[u8] = &[2];
const BATCH: &[u8] = &[1];
/// The flags in the length before a call: a pass follows it, less the issuer or the times of the pass before.
const HAS_PASS: u32 = 1 << 30;
const SAME_ISSUER: u32 = 1 << 29;
const SAME_TIMES: u32 = 1 << 28;
const FLAGS: u32 = 15 << 28;
const FIRST_WITH_AUTHORS: u16 = 4;
const FIRST_WITH_EPOCHS: u16 = 10;

/// What the logs of one subnet's nodes hold between them.
pub(super) struct OldLog<'a> {
    version: u16,
    members: &'a [Identity],
    blocks: BTreeMap<BlockHash, Block>,
    /// By their old ids, in today's encoding.
    batches: BTreeMap<BatchId, Arc<Batch>>,
}

fn take<T: BorshDeserialize>(bytes: &mut &[u8]) -> io::Result<T> {
    T::deserialize(bytes)
}

fn take_calls(rest: &mut &[u8]) -> Result<Vec<SignedCall>> {
    let (mut calls, mut last) = (Vec::new(), None::<IssuedPass>);
    for _ in 0..take::<u32>(rest)? {
        let word: u32 = take(rest)?;
        let call = rest.split_off(..(word & !FLAGS) as usize).context("a batch is cut short")?;
        let mut call = SignedCall::parse(call.to_vec().into())?;
        if word & HAS_PASS != 0 {
            let shared = |flag| last.filter(|_| word & flag != 0);
            let issuer = shared(SAME_ISSUER).map_or_else(|| take(rest), |last| Ok(last.issuer))?;
            let pass = match shared(SAME_TIMES) {
                Some(last) => Pass { signature: take(rest)?, ..last.pass },
                None => take(rest)?,
            };
            call = call.with_pass(*last.insert(IssuedPass { issuer, pass }));
        }
        calls.push(call);
    }
    Ok(calls)
}

impl<'a> OldLog<'a> {
    pub(super) fn new(version: u16, members: &'a [Identity]) -> Self {
        Self { version, members, blocks: BTreeMap::new(), batches: BTreeMap::new() }
    }

    pub(super) fn add(&mut self, record: &[u8]) -> Result<()> {
        if let Some(mut rest) = record.strip_prefix(CONSENSUS) {
            self.take_epoch(&mut rest)?;
            rest.strip_prefix(CHAIN).map_or(Ok(()), |chain| self.add_chain(chain))?;
        } else if let Some(mut rest) = record.strip_prefix(BATCH) {
            let (_, bytes): (Height, Vec<u8>) = take(&mut rest)?;
            self.add_batch(&bytes)?;
        }
        Ok(())
    }

    fn add_chain(&mut self, mut rest: &[u8]) -> Result<()> {
        let mut chain = Vec::<Block>::new();
        for _ in 0..take::<u32>(&mut rest)? {
            let block = Block::read_as(self.version, &mut rest)?;
            // A long chain leaves out its skip blocks.
            while let Some(last) = chain.last().filter(|last| last.height.next() < block.height) {
                chain.push(Block { version: self.version, ..last.skip_block() });
            }
            chain.push(block);
        }
        self.blocks.extend(chain.into_iter().map(|block| (block.hash(), block)));
        Ok(())
    }

    fn take_epoch(&self, rest: &mut &[u8]) -> io::Result<Epoch> {
        if self.version >= FIRST_WITH_EPOCHS { take(rest) } else { Ok(Epoch::FIRST) }
    }

    fn take_slice(&self, rest: &mut &[u8]) -> io::Result<CertifiedSlice> {
        let (header, epoch) = (take(rest)?, self.take_epoch(rest)?);
        let (signers, signatures, witness) = take(rest)?;
        Ok(CertifiedSlice { endorsement: Endorsement { header, epoch, signers, signatures }, witness })
    }

    fn add_batch(&mut self, bytes: &[u8]) -> Result<()> {
        let rest = &mut &*bytes;
        let (calls, salt) = (take_calls(rest)?, take(rest)?);
        let slices: Vec<_> =
            (0..take::<u32>(rest)?).map(|_| self.take_slice(rest)).collect::<io::Result<_>>()?;
        let mut batch = Batch::seal(salt, &calls, &slices, &take::<Vec<Draw>>(rest)?);
        let mut id = Hash::of(&bytes[..bytes.len() - rest.len()]);
        if self.version >= FIRST_WITH_AUTHORS {
            id = Hash::of(&[&encode(&("tess/batch", id)), *rest].concat());
            self.take_epoch(rest)?;
            if let Some((NodeIndex(author), _)) = take::<Option<(_, Signature)>>(rest)? {
                batch = batch.signed_by(self.members.get(usize::from(author)).context("no such author")?);
            }
        }
        self.batches.insert(BatchId(id), batch.into());
        Ok(())
    }

    /// The blocks after a checkpoint, oldest first, up to the highest that was notarized. Every finalized block is its ancestor,
    /// even one whose finalization reached no disk.
    pub(super) fn blocks_after(&self, checkpoint: Option<Header>) -> Result<Vec<FinalizedBlock>> {
        let base = checkpoint.map_or(Height::GENESIS, |header| header.height);
        let mut next =
            self.blocks.values().filter(|block| block.height > base).max_by_key(|block| block.height);
        let mut chain = Vec::new();
        while let Some(block @ Block { height, parent, payload, .. }) = next.take() {
            let batches =
                payload.batches.iter().map(|id| self.batches.get(id).cloned()).collect::<Option<_>>();
            let batches = batches.with_context(|| format!("the logs lack a batch of block {height}"))?;
            chain.push(FinalizedBlock { block: block.clone(), batches });
            if *height > base.next() {
                let lacking = || format!("the logs lack the parent of block {height}");
                next = Some(self.blocks.get(parent).with_context(lacking)?);
            } else {
                ensure!(
                    checkpoint.is_none_or(|it| it.block == *parent),
                    "the logs do not follow the checkpoint"
                );
            }
        }
        chain.reverse();
        Ok(chain)
    }
}

//! A liar's own blocks, and its votes for blocks that it has not checked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tess_consensus::{Ballot, Message, Proposal};
use tess_protocol::{Batch, BatchId, Block, BlockHash, Height, NodeIndex, NodeSet, Time};
use tess_replica::PeerMessage;

use super::member::Member;
use crate::{Dating, OwnPayload};

/// How many blocks are remembered, of others' and of this liar's own.
const BLOCKS_MAX: usize = 256;
/// A batch that has waited this long for a block is replaced, since honest nodes may have dropped it.
const RENEWAL: Duration = Duration::from_secs(5);

/// Carries out a strategy's [`OwnPayload`] and [`Dating`], by replacing each block that the replica inside makes.
#[derive(Default)]
pub(super) struct Maker {
    times: BTreeMap<(Height, BlockHash), Time>,
    made: BTreeMap<Height, Replacement>,
    /// The batch for the next block, and when it was spread.
    prepared: Option<(Time, Arc<Batch>)>,
}

/// A block that is sent in place of another.
struct Replacement {
    original: BlockHash,
    proposal: Proposal,
    batches: Vec<Arc<Batch>>,
}

impl Maker {
    pub(super) fn tick(&mut self, member: &mut Member) {
        let is_prepared = self.prepared.as_ref().is_some_and(|(at, _)| member.now.since(*at) < RENEWAL);
        if member.strategy.payload == OwnPayload::Worthless && !is_prepared {
            let batch = member.seal_worthless();
            member.show(member.everyone(), &batch);
            self.prepared = Some((member.now, batch));
        }
    }

    /// Returns whether the block is new to this liar.
    pub(super) fn note(&mut self, block: &Block) -> bool {
        if self.times.len() > BLOCKS_MAX {
            self.times.pop_first();
        }
        self.times.insert((block.height, block.hash()), block.time).is_none()
    }

    /// Returns whether the replica inside may see it. Shown a replacement, that would denounce itself.
    pub(super) fn on_proposal(&mut self, member: &mut Member, proposal: &Proposal) -> bool {
        let block = &proposal.block;
        if self.note(block) && member.strategy.votes_on_sight {
            member.vote(proposal.vote().ballot);
            if member.coalition.contains(block.maker) {
                member.vote(Ballot::finalize(block.height, block.hash()));
            }
        }
        block.maker != member.me() || !self.made.contains_key(&block.height)
    }

    /// Puts the replacement, or a vote for it, in the place of this liar's own block or a vote for that.
    pub(super) fn rewrite(&mut self, member: &mut Member, message: &mut Message) {
        let strategy = member.strategy;
        match message {
            Message::Proposal(proposal) if proposal.block.maker == member.me() => {
                if (strategy.payload, strategy.dating) != (OwnPayload::Honest, Dating::Honest) {
                    *proposal = self.replace(member, &proposal.block);
                }
                self.note(&proposal.block);
            }
            Message::Vote(vote) => {
                let made = self.made.get(&vote.ballot.height);
                if let Some(made) = made.filter(|made| made.original == vote.ballot.block) {
                    *vote =
                        Ballot { block: made.proposal.block.hash(), ..vote.ballot }.sign(&member.identity);
                }
            }
            _ => {}
        }
    }

    /// A liar wants its own blocks to win, so it serves what they name even if it serves nothing else.
    pub(super) fn serve(&self, member: &mut Member, to: NodeIndex, wanted: &[BatchId]) {
        let named = self.made.values().flat_map(|made| &made.batches);
        for batch in named.filter(|batch| wanted.contains(&batch.id())) {
            member.send(NodeSet::only(to), PeerMessage::Batch(batch.clone()));
        }
    }

    fn replace(&mut self, member: &mut Member, original: &Block) -> Proposal {
        if let Some(made) = self.made.get(&original.height) {
            return made.proposal.clone();
        }
        let (mut block, mut batches) = (original.clone(), Vec::new());
        if member.strategy.payload == OwnPayload::Worthless {
            self.tick(member);
            batches.extend(self.prepared.take().map(|(_, batch)| batch));
            block.payload.batches = batches.iter().map(|batch| batch.id()).collect();
        }
        let parent_time = self.times.get(&(block.height.minus(1), block.parent));
        if let (Dating::Earliest, Some(parent_time)) = (member.strategy.dating, parent_time) {
            block.time = *parent_time + Duration::from_micros(1);
        }
        if member.strategy.votes_on_sight {
            member.vote(Ballot::finalize(block.height, block.hash()));
        }
        let proposal = Proposal::sign(block, &member.identity);
        let made = Replacement { original: original.hash(), proposal: proposal.clone(), batches };
        self.made.insert(original.height, made);
        if self.made.len() > BLOCKS_MAX {
            self.made.pop_first();
        }
        proposal
    }
}

//! A liar's own blocks, and its votes for blocks that it has not checked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tess_consensus::{Ballot, Message, Proposal};
use tess_crypto::threshold;
use tess_protocol::limits::{BLOCK_CALLS_MAX, BLOCK_GAS_MAX};
use tess_protocol::{
    Batch, BatchId, Block, BlockHash, Draw, Height, NodeIndex, NodeSet, Opinion, Payload, Time,
};
use tess_replica::PeerMessage;

use super::member::Member;
use crate::{Audience, Calls, Contents, Dating, OwnPayload};

/// How many blocks are remembered, and how many of this liar's own with their batches.
const BLOCKS_MAX: usize = 256;
const OWN_BLOCKS_MAX: usize = 16;
/// A batch that has waited this long for a block is replaced, since honest nodes may have dropped it.
const RENEWAL: Duration = Duration::from_secs(5);

/// Carries out a strategy's [`OwnPayload`] and [`Dating`], by replacing each block that the replica inside makes.
#[derive(Default)]
pub(super) struct Maker {
    times: BTreeMap<(Height, BlockHash), Time>,
    made: BTreeMap<Height, Replacement>,
    /// The batch for the next block, and when it was spread.
    prepared: Option<(Time, Arc<Batch>)>,
    /// The height of the last block that was made out of turn.
    made_out_of_turn: Height,
}

/// A block that is sent in place of another.
struct Replacement {
    original: BlockHash,
    proposal: Proposal,
    /// The made-up batches that it names, and who may have them.
    batches: Vec<Arc<Batch>>,
    served_to: NodeSet,
}

impl Maker {
    pub(super) fn tick(&mut self, member: &mut Member) {
        let is_prepared = self.prepared.as_ref().is_some_and(|(at, _)| member.now.since(*at) < RENEWAL);
        if member.strategy.payload == OwnPayload::Worthless && !is_prepared {
            let batch = member.make_up(Contents { calls: Calls::Idle, count: 1 });
            member.show(member.everyone(), &batch);
            self.prepared = Some((member.now, batch));
        }
    }

    /// Keeps two rounds ahead of the honest votes, so that its block is the first that they hold in each round.
    pub(super) fn make_out_of_turn(&mut self, member: &mut Member) {
        let last = member.view.height.plus(2);
        if !member.strategy.makes_out_of_turn || member.view.height == Height::GENESIS {
            return;
        }
        for height in (self.made_out_of_turn.max(member.view.height).0 + 1..=last.0).map(Height) {
            let draw = Draw { height, block: BlockHash::default(), signature: threshold::Signature([0; 48]) };
            let calls = member.make_up_calls(member.strategy.contents);
            let batch =
                Arc::new(Batch::seal(member.unique(), &calls, &[], &[draw]).signed_by(&member.identity));
            let payload = Payload { batches: vec![batch.id()], gas: BLOCK_GAS_MAX };
            let block = Block { height, maker: member.me(), payload, ..Block::default() };
            let proposal = Message::Proposal(Proposal::sign(block, &member.identity));
            member.send(member.honest, PeerMessage::Batch(batch));
            member.send(member.honest, PeerMessage::Consensus(member.identity.epoch, proposal));
        }
        self.made_out_of_turn = last;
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
                member.vote(Ballot::confirm(block.height, block.hash()));
            }
        }
        block.maker != member.me() || !self.made.contains_key(&block.height)
    }

    /// Puts the replacement, or a vote for it, in the place of this liar's own block or a vote for that.
    pub(super) fn rewrite(&mut self, member: &mut Member, message: &mut Message) {
        let strategy = member.strategy;
        match message {
            Message::Proposal(proposal) if proposal.block.maker == member.me() => {
                let is_honest = (strategy.payload, strategy.dating) == (OwnPayload::Honest, Dating::Honest)
                    && !strategy.slanders
                    && member.forged_slices.is_none();
                if !is_honest || self.made.contains_key(&proposal.block.height) {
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
        let is_wanted = |batch: &&Arc<Batch>| wanted.contains(&batch.id());
        let made = self.made.values().find(|made| made.batches.iter().any(|batch| is_wanted(&batch)));
        if let Some(made) = made.filter(|made| made.served_to.contains(to)) {
            let batches = made.batches.iter().filter(is_wanted).cloned().collect();
            member.send(NodeSet::only(to), PeerMessage::Batches(batches));
        }
    }

    fn replace(&mut self, member: &mut Member, original: &Block) -> Proposal {
        if let Some(made) = self.made.get(&original.height) {
            return made.proposal.clone();
        }
        let mut block = original.clone();
        let (batches, served_to) = self.change_payload(member, &mut block.payload);
        let parent_time = self.times.get(&(block.height.minus(1), block.parent));
        if let Some(earliest) = parent_time.map(|time| *time + Duration::from_micros(1)) {
            block.time = match member.strategy.dating {
                Dating::Honest => block.time,
                Dating::Earliest => earliest,
                Dating::Shifted { ms } => {
                    earliest.max(Time(block.time.0.saturating_add_signed(i64::from(ms) * 1000)))
                }
            };
        }
        if member.strategy.slanders {
            let (maker, suspects) = (member.me(), member.audience(Audience::Victims));
            block.opinions.retain(|opinion| opinion.maker != maker);
            block.opinions.push(Opinion { maker, height: block.height, suspects });
        }
        if member.strategy.votes_on_sight {
            member.vote(Ballot::finalize(block.height, block.hash()));
            member.vote(Ballot::confirm(block.height, block.hash()));
        }
        let proposal = Proposal::sign(block, &member.identity);
        let made = Replacement { original: original.hash(), proposal: proposal.clone(), batches, served_to };
        self.made.insert(original.height, made);
        if self.made.len() > OWN_BLOCKS_MAX {
            self.made.pop_first();
        }
        proposal
    }

    /// Returns the batches that it has made up for the payload, and who may have them.
    fn change_payload(&mut self, member: &mut Member, payload: &mut Payload) -> (Vec<Arc<Batch>>, NodeSet) {
        let (mut batches, mut shown_to) = (Vec::new(), member.everyone());
        match member.strategy.payload {
            OwnPayload::Honest => {}
            OwnPayload::WithoutGas => payload.gas = 0,
            OwnPayload::Empty => *payload = Payload::default(),
            OwnPayload::Worthless => {
                self.tick(member);
                batches.extend(self.prepared.take().map(|(_, batch)| batch));
            }
            OwnPayload::MadeUp(audience) | OwnPayload::Padded(audience) => {
                // Two of the largest fill a block, but for some room for the honest batches.
                let Contents { calls, count } = member.strategy.contents;
                let count = count.min((BLOCK_CALLS_MAX * 9 / 20) as u16);
                batches.extend([(); 2].map(|()| member.make_up(Contents { calls, count })));
                shown_to = member.audience(audience).union(member.coalition);
                batches.iter().for_each(|batch| member.show(shown_to, batch));
            }
        }
        if !batches.is_empty() {
            if !matches!(member.strategy.payload, OwnPayload::Padded(_)) {
                payload.batches.clear();
            }
            payload.batches.splice(..0, batches.iter().map(|batch| batch.id()));
            payload.gas = BLOCK_GAS_MAX;
        }
        if let Some(forged) = member.forged_slices.take() {
            payload.batches.insert(0, forged.id());
            payload.gas = payload.gas.max(BLOCK_GAS_MAX);
            member.show(shown_to, &forged);
            batches.push(forged);
        }
        (batches, shown_to)
    }

    /// Sends the victims a rival to this liar's own block, and returns who is left to get the block itself.
    pub(super) fn equivocate(&self, member: &mut Member, to: NodeSet, message: &Message) -> NodeSet {
        let Message::Proposal(Proposal { block, .. }) = message else { return to };
        if !member.strategy.equivocates || block.maker != member.me() {
            return to;
        }
        let rest = to.minus(member.audience(Audience::Victims));
        let rival = Block { time: block.time + Duration::from_micros(1), ..block.clone() };
        let rival = Message::Proposal(Proposal::sign(rival, &member.identity));
        member.send_by_rules(to.minus(rest), PeerMessage::Consensus(member.identity.epoch, rival));
        rest
    }
}

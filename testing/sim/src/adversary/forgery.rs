//! What liars can make of their keys and of all that they have overheard. They never sign for an honest node.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tess_consensus::{Ballot, Chain, Message, Position, Proposal, Quorum, Step, SyncRequest};
use tess_crypto::{Hash, Signature};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::{
    Batch, BatchId, Block, BlockHash, Certificate, Endorsement, Epoch, Height, Identity, NodeIndex, NodeSet,
    Opinion, SignedCall, Time, decode, encode,
};
use tess_replica::{HeaderShare, PeerMessage, Speed};

use super::rules::Invention;
use crate::setup::pick;

const REMEMBERED: usize = 256;

pub(super) struct Forger {
    pub(super) keys: Vec<Identity>,
    pub(super) nodes: usize,
    pub(super) quorum: usize,
    /// Whether a liar will show two blocks at one height, for which it is soon ranked last.
    pub(super) equivocates: bool,
    /// Valid calls of the liars' own.
    pub(super) calls: Vec<SignedCall>,
    pub(super) large: SignedCall,
    /// Its signature is wrong.
    pub(super) forged: SignedCall,
    pub(super) memory: Memory,
}

#[derive(Default)]
pub(super) struct Memory {
    blocks: VecDeque<(BlockHash, Block)>,
    votes: BTreeMap<(Height, Ballot), BTreeMap<NodeIndex, Signature>>,
    batches: VecDeque<Arc<Batch>>,
    certificates: VecDeque<Certificate>,
    messages: VecDeque<PeerMessage>,
    /// The batches that only the adversary has, and to whom it will serve each, once.
    secrets: BTreeMap<BatchId, (Arc<Batch>, NodeSet)>,
    /// The first block that each liar has shown at each height.
    shown: BTreeMap<(Height, NodeIndex), Proposal>,
    changed: BTreeSet<BlockHash>,
    /// A flood is slow to simulate, so there are few.
    floods: usize,
}

impl Memory {
    pub(super) fn note(&mut self, from: NodeIndex, message: &PeerMessage) {
        match message {
            PeerMessage::Consensus(_, Message::Proposal(proposal)) => {
                let vote = proposal.vote();
                self.note_vote(proposal.block.maker, vote.ballot, vote.signature);
                self.note_block(vote.ballot.block, &proposal.block);
            }
            PeerMessage::Consensus(_, Message::Vote(vote)) => {
                self.note_vote(from, vote.ballot, vote.signature);
                if self.block(vote.ballot.block).is_none() {
                    let parents = self.blocks.iter().filter(|(_, it)| it.height.next() == vote.ballot.height);
                    let mut skips = parents.map(|(_, parent)| parent.skip_block());
                    if let Some(skip) = skips.find(|skip| skip.hash() == vote.ballot.block) {
                        self.note_block(vote.ballot.block, &skip);
                    }
                }
            }
            PeerMessage::Batch(batch) => remember(&mut self.batches, batch.clone()),
            PeerMessage::Certificate(certificate) => remember(&mut self.certificates, *certificate),
            PeerMessage::Snapshots(offers) => {
                offers.iter().for_each(|offer| remember(&mut self.certificates, *offer))
            }
            _ => {}
        }
        remember(&mut self.messages, message.clone());
    }

    fn note_vote(&mut self, voter: NodeIndex, ballot: Ballot, signature: Signature) {
        self.votes.entry((ballot.height, ballot)).or_default().entry(voter).or_insert(signature);
    }

    fn note_block(&mut self, hash: BlockHash, block: &Block) {
        if self.block(hash).is_none() {
            remember(&mut self.blocks, (hash, block.clone()));
        }
    }

    fn block(&self, hash: BlockHash) -> Option<&Block> {
        self.blocks.iter().rev().find(|(known, _)| *known == hash).map(|(_, block)| block)
    }

    /// Those of the liars' secret batches that `asker` may have.
    pub(super) fn serve(&mut self, asker: NodeIndex, wanted: &[BatchId]) -> Vec<Arc<Batch>> {
        let serve = |id| {
            let (batch, audience) = self.secrets.get_mut(id).filter(|(_, to)| to.contains(asker))?;
            *audience = audience.without(asker);
            Some(batch.clone())
        };
        wanted.iter().filter_map(serve).collect()
    }
}

impl Forger {
    /// The ballots that have a quorum once the liars sign, oldest first.
    fn within_reach(&self) -> impl DoubleEndedIterator<Item = Ballot> {
        let is_honest = |voter: &&NodeIndex| self.keys.iter().all(|key| key.node.index != **voter);
        let has_quorum = move |votes: &BTreeMap<NodeIndex, _>| {
            votes.keys().filter(is_honest).count() + self.keys.len() >= self.quorum
        };
        self.memory.votes.iter().filter(move |(_, votes)| has_quorum(votes)).map(|((_, ballot), _)| *ballot)
    }

    pub(super) fn has_changed(&self, block: BlockHash) -> bool {
        self.memory.changed.contains(&block)
    }

    pub(super) fn is_forged(&self, batch: BatchId) -> bool {
        self.memory.secrets.get(&batch).is_some_and(|(batch, _)| batch.calls().contains(&self.forged))
    }

    /// Keeps a liar that does not equivocate to the first block that it has shown.
    pub(super) fn show(&mut self, proposal: &mut Proposal) {
        let place = (proposal.block.height, proposal.block.maker);
        if !self.equivocates && self.keys.iter().any(|key| key.node.index == place.1) {
            *proposal = self.memory.shown.entry(place).or_insert(proposal.clone()).clone();
        }
    }

    /// What `liar` says on seeing `seen`. Votes of other liars come with their senders' places in `keys`.
    pub(super) fn invent(
        &mut self,
        rng: &mut Rng,
        now: Time,
        liar: usize,
        what: Invention,
        seen: &PeerMessage,
    ) -> Option<Vec<(usize, PeerMessage)>> {
        let key = self.keys[liar].clone();
        let from_all = |ballot: Ballot, keys: &[Identity]| {
            let vote = |key| PeerMessage::Consensus(Epoch::FIRST, Message::Vote(ballot.sign(key)));
            Some(keys.iter().map(vote).enumerate().collect())
        };
        let message = match what {
            Invention::Block => {
                let skipped = pick(rng, &[0, 0, 0, 0, 0, 1, 2, 4]);
                let parent = self.memory.block(self.within_reach().nth_back(skipped)?.block)?;
                let parent = if rng.u8(0..16) == 0 { parent.skip_block() } else { parent.clone() };
                let (maker, lifetime) = (key.node.index, 4 * self.nodes as u64);
                let is_kept = |it: &&Opinion| it.maker != maker && parent.height.above(it.height) < lifetime;
                let mut block = Block {
                    maker,
                    time: now.max(parent.time + Block::TICK),
                    opinions: parent.opinions.iter().filter(is_kept).copied().collect(),
                    ..parent.skip_block()
                };
                self.mutate_block(rng, &key, &mut block);
                PeerMessage::Consensus(Epoch::FIRST, Message::Proposal(Proposal::sign(block, &key)))
            }
            Invention::Second => match seen {
                PeerMessage::Consensus(_, Message::Vote(vote)) => return from_all(vote.ballot, &self.keys),
                PeerMessage::Consensus(_, Message::Proposal(it)) => {
                    return from_all(it.vote().ballot, &self.keys);
                }
                _ => return None,
            },
            Invention::Vote => return from_all(self.any_ballot(rng)?, &self.keys),
            Invention::Chain => {
                let ballot = self.within_reach().nth_back(pick(rng, &[0, 0, 0, 0, 1, 1, 2, 3, 8]))?;
                let mut signatures = self.memory.votes[&(ballot.height, ballot)].clone();
                signatures.extend(self.keys.iter().map(|key| (key.node.index, ballot.sign(key).signature)));
                let ancestry =
                    std::iter::successors(self.memory.block(ballot.block), |it| self.memory.block(it.parent));
                let mut blocks: Vec<_> = ancestry.take(pick(rng, &[0, 1, 1, 2, 20])).cloned().collect();
                blocks.reverse();
                // Every vote to finalize that they hold, in case that makes all n.
                let votes =
                    if ballot.step == Step::Finalize && rng.bool() { usize::MAX } else { self.quorum };
                let quorum = Quorum { ballot, signatures: signatures.into_iter().take(votes).collect() };
                PeerMessage::Consensus(Epoch::FIRST, Message::Chain(Chain { blocks, quorum }))
            }
            Invention::Batch => {
                let old = recent(rng, &self.memory.batches).cloned().filter(|_| rng.bool());
                let batch = old.unwrap_or_else(|| self.mint(rng, &key));
                if rng.bool() { PeerMessage::Batch(batch) } else { PeerMessage::Batches(vec![batch]) }
            }
            Invention::Flood if self.memory.floods >= 3 => return None,
            Invention::Flood => {
                self.memory.floods += 1;
                let (count, calls) = pick(rng, &[(260, 0), (8, 60)]);
                let calls = vec![self.large.clone(); calls];
                let batch = |_| Arc::new(Batch::seal(rng.u64(..), &calls, &[], &[]).signed_by(&key));
                return Some((0..count).map(batch).map(|batch| (liar, PeerMessage::Batch(batch))).collect());
            }
            Invention::Word => {
                use PeerMessage::{Acknowledge, Attest, FetchBatches, LacksBatches};
                let ids = (0..rng.u8(1..=4)).filter_map(|_| self.any_batch(rng)).collect();
                pick::<fn(_) -> _>(rng, &[Acknowledge, Attest, Attest, FetchBatches, LacksBatches])(ids)
            }
            Invention::Replay => {
                let mut message = self.memory.messages[rng.usize(..self.memory.messages.len())].clone();
                if rng.bool() {
                    self.mutate(rng, liar, &mut message);
                }
                message
            }
            Invention::Answer => {
                let old = |rng: &mut Rng| recent(rng, &self.memory.certificates).copied();
                match rng.u8(0..6) {
                    0 => PeerMessage::Certificate(old(rng)?),
                    1 => PeerMessage::Snapshots((0..2).filter_map(|_| old(rng)).collect()),
                    2 => PeerMessage::Blocks((0..8).filter_map(|_| self.any_block(rng)).collect()),
                    3 => PeerMessage::FetchSnapshots,
                    4 => PeerMessage::FetchCertificate(self.any_ballot(rng)?.height),
                    _ => {
                        let (forgotten, Ballot { height, block: tip, .. }) =
                            (Height::GENESIS, self.any_ballot(rng)?);
                        let position =
                            Position { forgotten, finalized: nudge(rng, height), notarized: height, tip };
                        PeerMessage::Consensus(
                            Epoch::FIRST,
                            Message::SyncRequest(SyncRequest {
                                position,
                                wants_chain: true,
                                received: Default::default(),
                                nonce: None,
                            }),
                        )
                    }
                }
            }
        };
        Some(vec![(liar, message)])
    }

    pub(super) fn mutate(&mut self, rng: &mut Rng, liar: usize, message: &mut PeerMessage) {
        let key = self.keys[liar].clone();
        match message {
            PeerMessage::Consensus(_, Message::Proposal(proposal))
                if proposal.block.maker == key.node.index =>
            {
                let mut block = proposal.block.clone();
                self.mutate_block(rng, &key, &mut block);
                *proposal = Proposal::sign(block, &key);
            }
            PeerMessage::Consensus(_, Message::Proposal(_)) => {}
            _ if rng.u8(0..8) == 0 => {
                let mut bytes = encode(message);
                let place = rng.usize(..bytes.len());
                bytes[place] ^= 1 << rng.u8(0..8);
                decode(&bytes).into_iter().for_each(|flipped| *message = flipped);
            }
            PeerMessage::Consensus(_, Message::Vote(vote)) => {
                let Ballot { height, block, .. } = vote.ballot;
                let ballot = match rng.u8(0..4) {
                    0 => Ballot::finalize(height, block),
                    1 => Ballot { height: nudge(rng, height), ..vote.ballot },
                    _ => self.any_ballot(rng).unwrap_or(vote.ballot),
                };
                *vote = ballot.sign(&key);
            }
            PeerMessage::Consensus(_, Message::Chain(Chain { blocks, quorum })) => match rng.u8(0..5) {
                0 => thin(rng, blocks),
                1 => blocks.insert(0, self.any_block(rng).unwrap_or_default()),
                2 => blocks.extend(self.any_block(rng)),
                3 => quorum.ballot.step = pick(rng, &[Step::Notarize, Step::Finalize, Step::Confirm]),
                _ => thin(rng, &mut quorum.signatures),
            },
            PeerMessage::Consensus(_, Message::SyncRequest(SyncRequest { position, .. })) => {
                nudge_position(rng, position)
            }
            PeerMessage::Consensus(_, Message::SyncResponse(report)) => {
                nudge_position(rng, &mut report.position)
            }
            PeerMessage::Consensus(_, Message::Heartbeat(heartbeat)) => match rng.u8(0..5) {
                0 => heartbeat.sent = shift(rng, heartbeat.sent),
                1 => heartbeat.wall = shift(rng, heartbeat.wall),
                2 => {
                    heartbeat.echoes.iter_mut().for_each(|echo| *echo = shift(rng, *echo));
                    heartbeat.sync_ms = heartbeat.sent.0 as u16;
                }
                3 => (heartbeat.stretch.wish_ms, heartbeat.stretch.supported_ms) = (rng.u8(..), rng.u8(..)),
                _ => heartbeat.ready_at = nudge(rng, heartbeat.ready_at),
            },
            PeerMessage::Batch(batch) => *batch = self.mint(rng, &key),
            PeerMessage::Batches(batches) => thin(rng, batches),
            PeerMessage::Acknowledge(ids)
            | PeerMessage::Attest(ids)
            | PeerMessage::FetchBatches(ids)
            | PeerMessage::LacksBatches(ids) => {
                thin(rng, ids);
                ids.extend(self.any_batch(rng));
            }
            PeerMessage::HeaderShare(HeaderShare {
                epoch,
                header,
                share,
                signature,
                valid_from,
                speed,
                ..
            }) => {
                *valid_from = Height::GENESIS;
                *speed = Speed { micros_per_million_gas: u32::MAX, asks_for_relief: true };
                match rng.u8(0..3) {
                    0 => header.root = Hash::default(),
                    _ => header.height = nudge(rng, header.height),
                }
                let signed = header.message(key.network);
                *signature = key
                    .voting
                    .sign(Endorsement::NAMESPACE, &Endorsement::message(key.network, *epoch, header));
                if rng.bool() {
                    *share = key.certifying.sign(&signed);
                }
            }
            PeerMessage::DrawShare(height, _)
            | PeerMessage::FetchCertificate(height)
            | PeerMessage::FetchBlocks(height) => *height = nudge(rng, *height),
            PeerMessage::Blocks(blocks) => {
                thin(rng, blocks);
                blocks.extend(self.any_block(rng));
            }
            PeerMessage::Snapshots(offers) => {
                thin(rng, offers);
                offers.extend(recent(rng, &self.memory.certificates));
            }
            _ => {}
        }
    }

    fn mutate_block(&mut self, rng: &mut Rng, key: &Identity, block: &mut Block) {
        for _ in 0..rng.u8(1..=3) {
            let batches = &mut block.payload.batches;
            match rng.u8(0..16) {
                0..6 => batches.push(self.mint(rng, key).id()),
                6..11 => batches.extend(self.any_batch(rng)),
                11 => thin(rng, batches),
                12 => batches.reverse(),
                13 => batches.extend(batches.first().copied()),
                14 => block.time = shift(rng, block.time),
                _ => {
                    let (maker, height) = (block.maker, block.height);
                    let suspects = NodeSet::only(NodeIndex(rng.u8(..self.nodes as u8)));
                    block.opinions.retain(|opinion| opinion.maker != maker);
                    block.opinions.push(Opinion { maker, height, suspects });
                }
            }
        }
        block.payload.gas = if block.payload.batches.is_empty() { 0 } else { BLOCK_GAS_MAX };
        self.memory.changed.insert(block.hash());
    }

    /// A new batch, of the liars' calls or of pieces of other batches. It is served to all, some or none.
    fn mint(&mut self, rng: &mut Rng, key: &Identity) -> Arc<Batch> {
        let (salt, own) = (rng.u64(..), pick(rng, &self.calls));
        let old = recent(rng, &self.memory.batches).filter(|old| old.size() < self.large.bytes().len());
        let slices = self.memory.batches.iter().rev().filter(|batch| !batch.is_for_any_block());
        let slices: Vec<_> = slices.take(pick(rng, &[1, 2, 8])).collect();
        let batch = match (rng.u8(0..12), old) {
            (0, _) => Batch::seal(salt, &[], &[], &[]),
            (1, _) => Batch::seal(salt, &[own, self.forged.clone()], &[], &[]),
            (2..6, Some(old)) => {
                let mut calls = [old.calls(), old.calls(), &[own]].concat();
                rng.shuffle(&mut calls);
                calls.truncate(rng.usize(1..=calls.len().min(16)));
                Batch::seal(salt, &calls, &[], &[])
            }
            (6..9, _) if !slices.is_empty() => {
                let mut parcels: Vec<_> =
                    slices.iter().flat_map(|it| it.parcels()).take(8).cloned().collect();
                rng.shuffle(&mut parcels);
                parcels.truncate(rng.usize(..=parcels.len()));
                let calls = Vec::from_iter((rng.u8(0..8) == 0).then_some(own));
                Batch::seal(salt, &calls, &parcels, pick(rng, &slices).draws())
            }
            _ => Batch::seal(salt, &[own], &[], &[]),
        };
        let batch = Arc::new(match rng.u8(0..8) {
            0..3 => batch,
            3 => batch.signed_with(Epoch::FIRST, NodeIndex(rng.u8(..self.nodes as u8)), &key.link),
            _ => batch.signed_by(key),
        });
        let share = pick(rng, &[0.0, 0.5, 1.0, 1.0]);
        let audience = (0..self.nodes as u8).map(NodeIndex).filter(|_| rng.f64() < share).collect();
        self.memory.secrets.insert(batch.id(), (batch.clone(), audience));
        remember(&mut self.memory.batches, batch.clone());
        batch
    }

    fn any_block(&self, rng: &mut Rng) -> Option<Block> {
        recent(rng, &self.memory.blocks).map(|(_, block)| block.clone())
    }

    fn any_ballot(&self, rng: &mut Rng) -> Option<Ballot> {
        let block = self.any_block(rng)?;
        let block = if rng.u8(0..6) == 0 { block.skip_block() } else { block };
        let step = pick(rng, &[Step::Notarize, Step::Finalize, Step::Confirm]);
        Some(Ballot { step, height: block.height, block: block.hash() })
    }

    /// One that was spread, or that some block has named, whether that won or lost.
    fn any_batch(&self, rng: &mut Rng) -> Option<BatchId> {
        let named = self.any_block(rng).and_then(|block| rng.choice(block.payload.batches));
        named.filter(|_| rng.bool()).or_else(|| recent(rng, &self.memory.batches).map(|batch| batch.id()))
    }
}

fn remember<T>(memory: &mut VecDeque<T>, item: T) {
    memory.push_back(item);
    if memory.len() > REMEMBERED {
        memory.pop_front();
    }
}

/// Mostly one of the last few.
fn recent<'a, T>(rng: &mut Rng, memory: &'a VecDeque<T>) -> Option<&'a T> {
    let depth = pick(rng, &[2, 3, 3, 8, REMEMBERED]).min(memory.len()).max(1);
    memory.iter().nth_back(rng.usize(..depth))
}

fn thin<T>(rng: &mut Rng, items: &mut Vec<T>) {
    items.retain(|_| rng.bool());
}

fn nudge(rng: &mut Rng, height: Height) -> Height {
    let by = pick(rng, &[1, 1, 1, 2, 5, 20, 1_000, u64::MAX]);
    Height(if rng.bool() { height.0.saturating_add(by) } else { height.0.saturating_sub(by) })
}

fn nudge_position(rng: &mut Rng, position: &mut Position) {
    for height in [&mut position.forgotten, &mut position.finalized, &mut position.notarized] {
        *height = if rng.bool() { nudge(rng, *height) } else { *height };
    }
}

fn shift(rng: &mut Rng, time: Time) -> Time {
    let by = Duration::from_millis(pick(rng, &[1, 20, 95, 400, 990, 5_000])).as_micros() as u64;
    Time(if rng.bool() { time.0.saturating_add(by) } else { time.0.saturating_sub(by) })
}

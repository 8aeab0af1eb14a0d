//! Watches all that nodes say, and panics at the first broken promise.
//!
//! It counts the votes itself, so it knows of a quorum that exists even if no node has gathered it.

use std::collections::BTreeMap;
use std::iter;
use std::ops::Range;
use std::time::Duration;

use tess_consensus::{Ballot, Message, Step, UNFINALIZED_PAYLOADS_MAX};
use tess_crypto::Hash;
use tess_protocol::{
    Block, BlockHash, Epoch, EpochEnd, Header, Height, Network, NodeId, NodeIndex, NodeSet, SubnetId, Time,
};
use tess_replica::PeerMessage;

use crate::dating::Dating;

/// Rule `time.window`.
const BLOCK_AHEAD_MAX: Duration = Duration::from_millis(100);
/// Rule `time.clocks`. A node whose own clock is far out goes by its readings of the others, which may be this far off.
pub(crate) const CLOCK_READING_ERROR: Duration = Duration::from_millis(500);

/// What a node can be held to.
#[derive(Clone, Copy)]
pub(crate) struct Conduct {
    pub(crate) keeps_promises: bool,
    pub(crate) computes_truly: bool,
}

/// Rule `time.clocks`. What a node makes of a peer's clock, if that is too fast because the heartbeat took under half of its round trip.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    /// How far it is ahead of the true time.
    pub(crate) lead: Duration,
    /// How much of that is not the clock's.
    pub(crate) error: Duration,
}

pub(crate) struct Observer {
    /// Each subnet's newest epoch.
    chains: Vec<Chain>,
    /// The earlier ones, in which nodes that lag go on voting.
    ended: BTreeMap<(SubnetId, Epoch), Chain>,
    signed: BTreeMap<(NodeId, Height), Vec<Signed>>,
    roots: BTreeMap<(NodeId, Height), Hash>,
    /// The furthest that any clock has been moved forward.
    skew_max: Duration,
    counts_votes: bool,
}

#[derive(Clone, Default)]
struct Chain {
    epoch: Epoch,
    quorum: usize,
    size: usize,
    /// How far ahead of the true time block time may now run.
    lead: Duration,
    /// How far earlier leads may have taken block time, which cannot go back with clocks that are set right.
    dragged_to: Time,
    dating: Dating,
    /// The latest time that an honest node has had to believe, by its reading of an honest peer's clock.
    misread_to: Time,
    blocks: BTreeMap<BlockHash, Block>,
    voters: BTreeMap<Ballot, NodeSet>,
    notarized: BTreeMap<Height, Vec<BlockHash>>,
    /// The blocks that a finalization leads to. Without a later liar even these form one chain.
    finalized: BTreeMap<Height, BlockHash>,
    /// They are final up to here.
    confirmed: Height,
    headers: BTreeMap<Height, Header>,
}

#[derive(Clone, Copy, Debug)]
struct Signed {
    epoch: Epoch,
    ballot: Ballot,
    is_own_block: bool,
    /// The node has lost its disk since.
    is_forgotten: bool,
}

impl Conduct {
    /// What holds under both.
    pub(crate) fn and(self, other: Self) -> Self {
        Self {
            keeps_promises: self.keeps_promises && other.keeps_promises,
            computes_truly: self.computes_truly && other.computes_truly,
        }
    }
}

impl Observer {
    pub(crate) fn new(network: &Network) -> Self {
        let chains = network.subnets.iter().map(|subnet| Chain {
            quorum: subnet.quorum(),
            size: subnet.members.len(),
            ..Chain::default()
        });
        Self {
            chains: chains.collect(),
            ended: BTreeMap::new(),
            signed: BTreeMap::new(),
            roots: BTreeMap::new(),
            skew_max: Duration::ZERO,
            counts_votes: true,
        }
    }

    pub(crate) fn note_skew(&mut self, skew: Duration) {
        self.skew_max = self.skew_max.max(skew);
    }

    /// Rule `time.clocks`. A reading can be past the fastest clock, but only by the error that uneven delays have put in it.
    pub(crate) fn note_reading(&mut self, now: Time, subnet: SubnetId, reading: Reading) {
        let chain = &mut self.chains[usize::from(subnet.0)];
        chain.misread_to = chain.misread_to.max(now + reading.lead.min(self.skew_max + reading.error));
    }

    /// From now on, the subnet's block time may run this far ahead.
    pub(crate) fn allow_lead(&mut self, now: Time, subnet: SubnetId, lead: Duration) {
        let chain = &mut self.chains[usize::from(subnet.0)];
        (chain.dragged_to, chain.lead) = (chain.excused_time(now), lead);
        chain.dating.allow_lead(now, lead);
    }

    /// See [`Dating::note_turn`]. The only node of a subnet sends no proposals, and makes every block.
    pub(crate) fn note_turn(&mut self, now: Time, node: NodeId, heard: Duration, sync: Duration) {
        let chain = &mut self.chains[usize::from(node.subnet.0)];
        chain.dating.note_turn(now, node.index, heard, sync);
        if chain.size == 1 {
            chain.dating.note_block(node.index, Time::NEVER);
        }
    }

    pub(crate) fn dating(&mut self, subnet: SubnetId) -> &mut Dating {
        &mut self.chains[usize::from(subnet.0)].dating
    }

    /// The latest block time that wrong clocks excuse so far.
    pub(crate) fn excused_time(&self, now: Time, subnet: SubnetId) -> Time {
        self.chains[usize::from(subnet.0)].excused_time(now)
    }

    /// Votes are no longer counted or judged. Headers still are.
    pub(crate) fn allow_second_final_block(&mut self) {
        self.counts_votes = false;
    }

    pub(crate) fn epoch(&self, subnet: SubnetId) -> Epoch {
        self.chains[usize::from(subnet.0)].epoch
    }

    pub(crate) fn notarized(&self, subnet: SubnetId) -> Height {
        last_height(&self.chains[usize::from(subnet.0)].notarized)
    }

    /// Whether the subnet's newest notarized block ends the epoch, or follows one that does.
    pub(crate) fn has_notarized_last_block(&self, subnet: SubnetId) -> bool {
        let chain = &self.chains[usize::from(subnet.0)];
        let newest = chain.notarized.values().next_back().into_iter().flatten();
        newest.filter_map(|hash| chain.blocks.get(hash)).any(|block| block.end.is_reached())
    }

    pub(crate) fn finalized(&self, subnet: SubnetId) -> Height {
        self.chains[usize::from(subnet.0)].confirmed
    }

    pub(crate) fn sent(&mut self, now: Time, from: NodeId, conduct: Conduct, message: &PeerMessage) {
        let epoch = match message {
            PeerMessage::HeaderShare(share) if conduct.computes_truly => return self.executed(share.header),
            PeerMessage::Consensus(epoch, _) => *epoch,
            _ => return,
        };
        let newest = &mut self.chains[usize::from(from.subnet.0)];
        let fastest = newest.misread_to.max(now + self.skew_max);
        let excused = (newest.excused_time(now) + CLOCK_READING_ERROR).min(fastest);
        if let PeerMessage::Consensus(_, Message::Proposal(proposal)) = message {
            newest.dating.note_block(proposal.block.maker, proposal.block.time);
        }
        let chain = self.ended.get_mut(&(from.subnet, epoch)).unwrap_or(newest);
        let (ballot, is_own_block) = match message {
            PeerMessage::Consensus(_, Message::Vote(vote)) => {
                chain.learn_skip_block(vote.ballot);
                (vote.ballot, false)
            }
            PeerMessage::Consensus(_, Message::Proposal(proposal)) if proposal.block.maker == from.index => {
                let ballot = proposal.vote().ballot;
                chain.blocks.insert(ballot.block, proposal.block.clone());
                (ballot, true)
            }
            _ => return,
        };
        if !self.counts_votes {
            return;
        }
        chain.count(from.index, ballot, excused + BLOCK_AHEAD_MAX);
        if conduct.keeps_promises && ballot.step == Step::Confirm {
            assert!(
                chain.is_confirmable(ballot),
                "votes: node {from} signed {ballot:?} without a finalization"
            );
        } else if conduct.keeps_promises {
            self.hold_to_promises(from, Signed { epoch, ballot, is_own_block, is_forgotten: false });
        }
        self.end_epoch_if_final(from.subnet);
    }

    fn end_epoch_if_final(&mut self, subnet: SubnetId) {
        let chain = &mut self.chains[usize::from(subnet.0)];
        let newest = chain.finalized.get(&chain.confirmed).and_then(|hash| chain.blocks.get(hash));
        let Some(first) = newest.and_then(Block::first_of_next_epoch) else { return };
        self.ended.insert((subnet, chain.epoch), chain.clone());
        chain.forget_from(first.height);
        (chain.epoch, chain.confirmed) = (first.epoch, first.height);
        chain.notarized.insert(first.height, vec![first.hash()]);
        chain.finalized.insert(first.height, first.hash());
        chain.blocks.insert(first.hash(), first);
    }

    /// The vote in `message` and its block, if the observer has not heard of it before.
    pub(crate) fn new_vote<'a>(
        &'a self,
        from: NodeId,
        message: &'a PeerMessage,
    ) -> Option<(Ballot, &'a Block)> {
        let PeerMessage::Consensus(epoch, _) = message else { return None };
        let chain =
            self.ended.get(&(from.subnet, *epoch)).unwrap_or(&self.chains[usize::from(from.subnet.0)]);
        let (ballot, block) = match message {
            PeerMessage::Consensus(_, Message::Vote(vote)) => {
                (vote.ballot, chain.blocks.get(&vote.ballot.block)?)
            }
            PeerMessage::Consensus(_, Message::Proposal(proposal)) if proposal.block.maker == from.index => {
                (proposal.vote().ballot, &proposal.block)
            }
            _ => return None,
        };
        let is_new = chain.voters.get(&ballot).is_none_or(|voters| !voters.contains(from.index));
        (self.counts_votes && is_new).then_some((ballot, block))
    }

    /// Rule `signer.one-header`. Even a node that computes a wrong root signs only one header at each height.
    pub(crate) fn signed_header(&mut self, signer: NodeId, header: Header) {
        let first = *self.roots.entry((signer, header.height)).or_insert(header.root);
        assert_eq!(first, header.root, "votes: node {signer} signed two headers at height {}", header.height);
    }

    /// A header that an honest node has signed, or that a client has seen certified.
    pub(crate) fn executed(&mut self, header: Header) {
        let (chain, Header { subnet, height, .. }) = (&mut self.chains[usize::from(header.subnet.0)], header);
        let first = *chain.headers.entry(height).or_insert(header);
        assert_eq!(first, header, "agreement: subnet {subnet} has two headers at height {height}");
        // A node that is alone shows its votes to nobody.
        let is_final = chain.quorum == 1
            || !self.counts_votes
            || height <= chain.confirmed && chain.finalized.get(&height) == Some(&header.block);
        assert!(is_final, "agreement: subnet {subnet} executed a block at height {height} that is not final");
    }

    /// Rules `signer.finalize`, `signer.next-round` and `making.turn`. A node that lost its disk is let off only as far as
    /// `docs/design/safety.md` says: it may vote for or make a rival to what it has forgotten, but it may never vote to finalize
    /// one.
    fn hold_to_promises(&mut self, voter: NodeId, new: Signed) {
        let earlier = self.signed.entry((voter, new.ballot.height)).or_default();
        if earlier.iter().any(|old| old.ballot == new.ballot && old.is_own_block >= new.is_own_block) {
            return;
        }
        for old in earlier.iter().filter(|old| old.epoch == new.epoch && old.ballot.block != new.ballot.block)
        {
            let binds = old.ballot.step.is_to_finalize() || old.is_own_block && new.is_own_block;
            let conflicts = new.ballot.step.is_to_finalize() || binds && !old.is_forgotten;
            assert!(!conflicts, "votes: node {voter} signed {new:?} after {old:?}");
        }
        earlier.push(new);
    }

    /// The whole subnet goes back to a backup, and will finalize other blocks above it.
    pub(crate) fn forget_history(&mut self, subnet: SubnetId, from: Height) {
        let chain = &mut self.chains[usize::from(subnet.0)];
        chain.forget_from(from);
        chain.confirmed = chain.confirmed.min(from.minus(1));
        chain.headers.split_off(&from);
        self.signed.retain(|(node, height), _| node.subnet != subnet || *height < from);
        self.roots.retain(|(node, height), _| node.subnet != subnet || *height < from);
    }

    pub(crate) fn forgot(&mut self, node: NodeId) {
        let all = self.signed.range_mut((node, Height::GENESIS)..=(node, Height(u64::MAX)));
        all.flat_map(|(_, signed)| signed).for_each(|signed| signed.is_forgotten = true);
    }
}

impl Chain {
    fn forget_from(&mut self, from: Height) {
        self.voters.retain(|ballot, _| ballot.height < from);
        self.notarized.split_off(&from);
        self.finalized.split_off(&from);
    }

    fn confirm(&mut self, Ballot { height, block, .. }: Ballot) {
        let is_after_last = self.blocks.get(&block).is_some_and(|block| block.end == EpochEnd::AfterLast);
        assert!(!is_after_last, "agreement: a block after the last of its epoch is final at height {height}");
        self.confirmed = self.confirmed.max(height);
    }

    fn excused_time(&self, now: Time) -> Time {
        self.dragged_to.max(now + self.lead)
    }

    /// A skip block is never sent, so it is built here as the nodes build it.
    fn learn_skip_block(&mut self, ballot: Ballot) {
        if self.blocks.contains_key(&ballot.block) {
            return;
        }
        let parents = self.notarized.get(&ballot.height.minus(1)).into_iter().flatten();
        let genesis = Block::default();
        let parents = parents.filter_map(|hash| self.blocks.get(hash)).chain([&genesis]);
        let block = parents.map(Block::skip_block).find(|block| block.hash() == ballot.block);
        self.blocks.extend(block.map(|block| (ballot.block, block)));
    }

    fn count(&mut self, voter: NodeIndex, ballot: Ballot, time_max: Time) {
        let voters = self.voters.entry(ballot).or_default();
        let (is_new, voters) = (voters.insert(voter), voters.len());
        if ballot.step == Step::Finalize && voters == self.size {
            self.confirm(ballot);
        }
        if !is_new || voters != self.quorum {
            return;
        }
        let unfinalized: Vec<_> =
            self.ancestry(ballot.block).map(|(hash, block)| (block.height, hash)).collect();
        match ballot.step {
            Step::Notarize => {
                self.check_block(ballot.block, time_max);
                self.notarized.entry(ballot.height).or_default().push(ballot.block);
                self.check_alone(ballot.height);
            }
            Step::Confirm => self.confirm(ballot),
            Step::Finalize | Step::FinalizePastStop => {
                for (height, hash) in unfinalized {
                    let other = self.finalized.insert(height, hash);
                    assert!(other.is_none(), "agreement: two blocks are final at height {height}");
                }
                self.check_alone(ballot.height);
            }
        }
    }

    /// A block and its ancestors, down to the first that is final.
    fn ancestry(&self, hash: BlockHash) -> impl Iterator<Item = (BlockHash, &Block)> {
        let with_block = |hash| Some((hash, self.blocks.get(&hash)?));
        iter::successors(with_block(hash), move |(_, block)| with_block(block.parent))
            .take_while(|(hash, block)| self.finalized.get(&block.height) != Some(hash))
    }

    /// Rules `vote.valid`, `time.window` and `making.depth`, of which some honest voter has made sure.
    fn check_block(&self, hash: BlockHash, time_max: Time) {
        let Some(Block { height, parent, time, .. }) = self.blocks.get(&hash) else { return };
        let follows = self.blocks.get(parent).is_none_or(|parent| parent.time < *time);
        assert!(follows && *time <= time_max, "time: a block at height {height} is dated {time:?}");
        let finalized = last_height(&self.finalized);
        let payloads =
            self.ancestry(hash).filter(|(_, block)| block.height > finalized && !block.payload.is_empty());
        assert!(
            payloads.count() <= UNFINALIZED_PAYLOADS_MAX,
            "bounds: too many payloads up to height {height}"
        );
    }

    /// A block with a finalization of its own has no notarized rival.
    fn check_alone(&self, height: Height) {
        for block in self.finalizations_at(height..height.next()).map(|it| it.block) {
            let has_rival =
                self.notarized.get(&height).is_some_and(|all| all.iter().any(|other| *other != block));
            assert!(!has_rival, "agreement: the finalization at height {height} has a notarized rival");
        }
    }

    /// Rule `signer.confirm`. Whether the block or a descendant has a finalization.
    fn is_confirmable(&self, Ballot { height, block, .. }: Ballot) -> bool {
        self.finalizations_at(height..Height(u64::MAX)).any(|it| {
            iter::successors(Some(it.block), |hash| Some(self.blocks.get(hash)?.parent))
                .nth(it.height.above(height) as usize)
                == Some(block)
        })
    }

    fn finalizations_at(&self, heights: Range<Height>) -> impl Iterator<Item = Ballot> {
        let votes = [Step::Finalize, Step::FinalizePastStop].into_iter().flat_map(move |step| {
            let first_at = |height| Ballot { step, height, block: BlockHash::default() };
            self.voters.range(first_at(heights.start)..first_at(heights.end))
        });
        votes.filter(|(_, voters)| voters.len() >= self.quorum).map(|(ballot, _)| *ballot)
    }
}

fn last_height<T>(by_height: &BTreeMap<Height, T>) -> Height {
    by_height.last_key_value().map_or(Height::GENESIS, |(height, _)| *height)
}

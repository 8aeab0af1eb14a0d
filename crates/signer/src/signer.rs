//! The keys, and the only code that uses them.
//!
//! **`start.unreadable`.** A node that could not read part of its disk at its start does not count itself in
//! `start.ask-marks`, and reports to no peer until it serves again. Reads can fail on any number of nodes at
//! once, and this lets at most f of them go on without what they have saved. Where f is 0, the reports of all
//! the other nodes are enough, if there are any. But if those have restarted too, they need this node's
//! report, and so all wait.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::threshold::{SecretShare, Share, Shares};
use tess_crypto::{SecretKey, Signature};
use tess_failpoints::Failpoint;
use tess_protocol::{
    Block, BlockHash, Draw, Endorsement, EpochEnd, Header, Height, Identity, Network, NodeIndex,
    PROTOCOL_VERSION, Time, encode,
};

use crate::{
    Ballot, CheckedVote, Committee, Confirmable, Finalized, HeaderRule, Mark, Notarized, Step, StopRule,
    Vote, VoteRules, vote,
};

const REPORT_NAMESPACE: &[u8] = b"tess/report";

/// Signs a node's votes, headers and draws. Each method returns `None` if a rule forbids what it is asked.
pub struct Signer {
    committee: Committee,
    voting: SecretKey,
    certifying: SecretShare,
    stage: Stage,
    /// The greatest mark that has been synced since the start.
    durable: Option<Mark>,
    /// Rule `start.repaired`. The mark that shows the node to be repaired, once it is on disk.
    repaired: Option<Mark>,
    finalized: Height,
    stop: StopRule<Header>,
    /// Rule `signer.stop`. The stop's header, once it is on disk.
    durable_stop: Option<Header>,
    /// Rule `signer.last-header`. Whether the header of this epoch's last block has been chosen, in this life or an earlier one.
    has_ended: bool,
    /// See [`Signer::set_has_unread`].
    has_unread: bool,
}

enum Stage {
    /// Rule `start.ask-marks`. No vote or header is signed yet.
    Starting {
        mark: Mark,
        /// This node's own report: its mark when the first peer's came. The log has been replayed by then.
        own_report: Option<Mark>,
        nonce: Time,
        reports: BTreeMap<NodeIndex, Height>,
    },
    Started(VoteRules, HeaderRule),
}

/// A vote that the rules allow. [`Signer::sign`] turns it into a signature once its mark is on disk.
#[derive(Debug)]
pub struct Permit {
    ballot: Ballot,
    mark: Mark,
}

impl Permit {
    pub fn ballot(&self) -> Ballot {
        self.ballot
    }
}

/// Rule `start.ask-marks`. The round of a signer's mark, signed for one start of one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundReport {
    pub round: Height,
    pub signature: Signature,
}

impl Signer {
    /// `on_disk` is the greatest mark of this epoch in the log, if there is any. `nonce` must differ from that of every earlier start.
    ///
    /// # Panics
    /// If `identity` is not of a subnet of `network`.
    pub fn new(network: Arc<Network>, identity: &Identity, on_disk: Option<Mark>, nonce: Time) -> Self {
        let mark = on_disk.unwrap_or(Mark::entering(Height::GENESIS.next()));
        Self {
            committee: Committee::new(network, identity.node),
            voting: identity.voting.clone(),
            certifying: identity.certifying.clone(),
            stage: Stage::Starting { mark, own_report: None, nonce, reports: BTreeMap::new() },
            durable: None,
            repaired: None,
            finalized: Height::GENESIS,
            stop: StopRule::start(None),
            durable_stop: None,
            has_ended: false,
            has_unread: false,
        }
    }

    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// What to write to the log after a [`Permit`] has been given, or when [`Self::note_final`] asks for it.
    pub fn mark(&self) -> Mark {
        match &self.stage {
            Stage::Starting { mark, .. } => *mark,
            Stage::Started(votes, _) => votes.mark(),
        }
    }

    /// The log has been synced, with this mark in it.
    pub fn synced(&mut self, mark: Mark) {
        assert!(
            mark <= self.mark() || Failpoint::SnapshotLowersMark.is_set(),
            "the mark is below one that was logged"
        );
        self.durable = self.durable.max(Some(mark));
    }

    /// What peers must sign their reports for, until enough of them have.
    pub fn nonce(&self) -> Option<Time> {
        match self.stage {
            Stage::Starting { nonce, .. } => Some(nonce),
            Stage::Started(..) => None,
        }
    }

    /// The round that each peer has reported, until this signer has started.
    pub fn reported_rounds(&self) -> Option<impl Iterator<Item = Height>> {
        let Stage::Starting { reports, .. } = &self.stage else { return None };
        Some(reports.values().copied())
    }

    /// Rule `start.unreadable`. Whether the node is doing without part of its disk, which it could not read at its start.
    pub fn set_has_unread(&mut self, has_unread: bool) {
        self.has_unread = has_unread;
    }

    /// Rule `start.unreadable`. Whether peers may be given a [`Self::report`].
    pub fn may_report(&self) -> bool {
        !self.has_unread
    }

    /// Rule `start.unreadable`. Whether too few peers have reported for this node to do without what it could not read.
    pub fn awaits_peers(&self) -> bool {
        matches!(&self.stage, Stage::Starting { reports, .. } if !self.are_enough_for_unread(reports.len()))
    }

    /// Rule `start.unreadable`. Reads can fail on any number of nodes at once, so such a node does not count itself. Where f is 0, every
    /// quorum has all nodes, so the others are enough if there are any.
    fn are_enough_for_unread(&self, reports: usize) -> bool {
        !self.has_unread || reports >= self.committee.quorum().min(self.committee.size - 1).max(1)
    }

    /// Rule `start.ask-marks`. This signer's round, for a peer that is starting.
    pub fn report(&self, asker: NodeIndex, nonce: Time) -> RoundReport {
        let round = self.mark().round;
        let message = report_message(&self.committee, asker, nonce, round);
        RoundReport { round, signature: self.voting.sign(REPORT_NAMESPACE, &message) }
    }

    /// Rule `start.ask-marks`. Keeps a peer's lowest report, if that peer has signed it for this start.
    pub fn hear(&mut self, peer: NodeIndex, RoundReport { round, signature }: RoundReport) {
        let committee = &self.committee;
        if let Stage::Starting { mark, own_report, nonce, reports } = &mut self.stage
            && let Some(member) = committee.subnet().member(peer).filter(|_| peer != committee.me)
            && reports.get(&peer).is_none_or(|lowest| round < *lowest)
        {
            let message = report_message(committee, committee.me, *nonce, round);
            if member.voting.verify(REPORT_NAMESPACE, &message, &signature) {
                reports.insert(peer, round);
                own_report.get_or_insert(*mark);
            }
        }
    }

    /// Rule `start.ask-marks`. Starts if a quorum has reported rounds no higher than `reached`, and returns whether it did so just now.
    /// Any quorum is safe. Leaving out higher rounds keeps a liar from sending the node to one that will never come.
    ///
    /// Blocks that the node has seen become final since its own report do not raise W, since they say nothing of what it
    /// signed in an earlier life. They count for rule `start.repaired`, so see [`Self::is_repaired_once_synced`].
    pub fn try_start(&mut self, reached: Height) -> bool {
        let Stage::Starting { mark, own_report, reports, .. } = &self.stage else { return false };
        let reports: Vec<_> = reports.values().copied().filter(|round| *round <= reached).collect();
        if !self.are_enough_for_unread(reports.len()) {
            return false;
        }
        let own = own_report.unwrap_or(*mark);
        let Some((mut votes, headers)) = VoteRules::start(own, &reports, self.committee.quorum()) else {
            return false;
        };
        if *mark > own {
            votes.note_final(self.finalized);
        }
        assert!(votes.mark() >= *mark, "a start has lowered the mark");
        self.repaired = votes.is_repaired().then(|| votes.mark());
        self.stage = Stage::Started(votes, headers);
        true
    }

    /// Rule `start.repaired`. Whether only a sync of the mark is missing.
    pub fn is_repaired_once_synced(&self) -> bool {
        self.repaired > self.durable
    }

    /// Rule `signer.mark`. Whether a vote to notarize would be allowed at `height`.
    pub fn is_open(&self, height: Height) -> bool {
        !self.has_ended && matches!(&self.stage, Stage::Started(votes, _) if votes.is_open(height))
    }

    /// Rules `signer.parent`, `signer.one-epoch` and `signer.after-last`. The block may be this node's own, another maker's,
    /// or a skip block.
    pub fn vote_to_notarize(&mut self, block: &Block, parent: &Block, proof: Notarized) -> Option<Permit> {
        let Stage::Started(votes, _) = &mut self.stage else { return None };
        let ballot = Ballot::notarize(block.height, block.hash());
        let is_child =
            (block.height, block.parent) == (proof.height.next(), proof.block) && proof.is_of(parent);
        (is_child
            && !self.has_ended
            && block.continues_epoch_of(parent)
            && block.epoch == self.committee.epoch()
            && votes.vote_to_notarize(ballot.height, ballot.block))
        .then(|| Permit { ballot, mark: votes.mark() })
    }

    /// Rules `signer.finalize` and `signer.after-last`.
    pub fn vote_to_finalize(&mut self, block: &Block, proof: Notarized) -> Option<Permit> {
        let Stage::Started(votes, _) = &mut self.stage else { return None };
        let step = if block.end == EpochEnd::AfterLast { Step::FinalizePastStop } else { Step::Finalize };
        let ballot = Ballot { step, height: proof.height, block: proof.block };
        // This is asked at every poll, so the hash comes last. A mark that rises without a vote does no harm to safety.
        (!self.has_ended && votes.vote_to_finalize(proof.height, proof.block) && proof.is_of(block))
            .then(|| Permit { ballot, mark: votes.mark() })
    }

    /// Rules `signer.finalize` and `final.stop`. For a descendant of the block at which this node stops, which its vote must
    /// not make final.
    pub fn vote_to_finalize_past_stop(&mut self, block: &Block, proof: Notarized) -> Option<Permit> {
        let Permit { ballot, mark } = self.vote_to_finalize(block, proof)?;
        Some(Permit { ballot: Ballot { step: Step::FinalizePastStop, ..ballot }, mark })
    }

    /// Rule `signer.sync-first`. No signature exists until a restart could no longer forget the vote.
    pub fn sign(&self, Permit { ballot, mark }: Permit) -> Option<CheckedVote> {
        let leaves_round = ballot.step != Step::Notarize && !Failpoint::FinalizingKeepsRound.is_set();
        let promised = if leaves_round { ballot.height.next() } else { ballot.height };
        assert!(mark.round >= promised, "the mark that was synced would not remember this vote");
        (Some(mark) <= self.durable).then(|| self.vote_on(ballot))
    }

    /// Rules `signer.confirm` and `signer.after-last`. This vote promises nothing, so it needs no disk.
    pub fn confirm(&self, block: &Block, proof: Confirmable) -> Option<CheckedVote> {
        let Stage::Started(_, headers) = &self.stage else { return None };
        let may_be_final = block.end != EpochEnd::AfterLast && proof.block.is_of(block);
        (!self.has_ended && may_be_final && headers.may_confirm(proof.voted_at))
            .then(|| self.vote_on(proof.ballot()))
    }

    fn vote_on(&self, ballot: Ballot) -> CheckedVote {
        let message =
            ballot.message(self.committee.network(), self.committee.subnet_id, self.committee.epoch());
        let signature = self.voting.sign(vote::NAMESPACE, &message);
        CheckedVote { voter: self.committee.me, vote: Vote { ballot, signature } }
    }

    /// Rule `start.repaired`. Returns true if this block repairs the node, and the mark should therefore be synced.
    #[must_use]
    pub fn note_final(&mut self, Finalized(Notarized { height, .. }): Finalized) -> bool {
        self.finalized = self.finalized.max(height);
        match &mut self.stage {
            Stage::Starting { mark, .. } => mark.raise(height.next()),
            Stage::Started(votes, _) => {
                votes.note_final(height);
                if votes.is_repaired() && self.repaired.is_none() {
                    self.repaired = Some(votes.mark());
                    return true;
                }
            }
        }
        false
    }

    /// See [`VoteRules::note_lower_tip`].
    pub fn note_lower_tip(&mut self, height: Height) {
        if let Stage::Started(votes, _) = &mut self.stage {
            votes.note_lower_tip(height);
        }
    }

    /// Rule `start.repaired`. Whether no vote that this node may have forgotten can matter any longer.
    pub fn is_repaired(&self) -> bool {
        self.repaired.is_some() && self.durable >= self.repaired
    }

    /// Rule `signer.one-header`. Returns this node's share of the certificate, and its signature for the endorsement. `shares` must be
    /// those of the header's message, which is then hashed to the curve once for signing and combining alike.
    pub fn sign_header(
        &mut self,
        header: &Header,
        proof: Finalized,
        shares: &Shares,
    ) -> Option<(Share, Signature)> {
        let Stage::Started(_, headers) = &mut self.stage else { return None };
        let is_allowed = is_final(&self.committee, header, proof)
            && shares.message() == header.message(self.committee.network())
            && self.stop.leaves(header.height)
            && headers.sign(header.height);
        is_allowed.then(|| self.signatures_on(header, shares))
    }

    /// Rule `signer.stop`. The log holds this header from an earlier life. To be called for each before any header is signed.
    pub fn restore_stop_header(&mut self, header: Header) {
        _ = self.stop.choose(header.height, header);
    }

    /// Rule `signer.stop`. Returns true if this may be the header of an upgrade's stop, and should therefore be synced.
    ///
    /// The caller must never have offered [`Self::sign_header`] that height, in any life.
    #[must_use]
    pub fn choose_stop_header(&mut self, header: Header, block: &Block, proof: Finalized) -> bool {
        let is_chosen = is_final(&self.committee, &header, proof)
            && proof.0.is_of(block)
            && self.stop.choose(header.height, header);
        self.has_ended |= is_chosen && block.end.is_reached();
        is_chosen
    }

    /// Rule `signer.last-header`. The log holds the header of this epoch's last block, so no further vote is cast.
    pub fn end_epoch(&mut self) {
        self.has_ended = true;
    }

    /// The log has been synced, with this header in it.
    pub fn synced_stop_header(&mut self, header: Header) {
        self.durable_stop =
            Some(header).filter(|_| self.stop == StopRule::start(Some((header.height, header))));
    }

    /// Rule `signer.stop`. The header that [`Self::sign_stop_header`] would sign.
    pub fn stop_header(&self) -> Option<Header> {
        self.durable_stop
    }

    /// Rule `signer.stop`. Like [`Self::sign_header`].
    pub fn sign_stop_header(&self, shares: &Shares) -> Option<(Share, Signature)> {
        let header =
            self.durable_stop.filter(|it| shares.message() == it.message(self.committee.network()))?;
        Some(self.signatures_on(&header, shares))
    }

    fn signatures_on(&self, header: &Header, shares: &Shares) -> (Share, Signature) {
        let message = Endorsement::message(self.committee.network(), self.committee.epoch(), header);
        (shares.sign(&self.certifying), self.voting.sign(Endorsement::NAMESPACE, &message))
    }

    /// Rule `signer.one-header`. A draw is signed only once its height is final, so that no maker can know it when choosing a block.
    pub fn sign_draw(&self, height: Height, block: BlockHash) -> Option<Share> {
        let message = Draw::message(self.committee.network(), self.committee.subnet_id, height, block);
        (height <= self.finalized).then(|| self.certifying.sign(&message))
    }
}

fn is_final(committee: &Committee, header: &Header, Finalized(proof): Finalized) -> bool {
    header.subnet == committee.subnet_id && (header.height, header.block) == (proof.height, proof.block)
}

fn report_message(committee: &Committee, asker: NodeIndex, nonce: Time, round: Height) -> Vec<u8> {
    encode(&(
        PROTOCOL_VERSION,
        committee.network(),
        committee.subnet_id,
        committee.epoch(),
        asker,
        nonce,
        round,
    ))
}

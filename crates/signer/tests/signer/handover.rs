//! Four signers that end their epoch at a *last* block, and hand over to three of themselves and a newcomer.
//!
//! This checks the handover's design, which `journal/handover-model.md` describes, on the shipped
//! [`VoteRules`]. The signer has these rules besides, and `keys.rs` tests its code for them:
//!
//! - `signer.one-epoch`: a vote or a report counts only in the epoch that it was signed for.
//! - `signer.after-last`: confirm no descendant of your epoch's last block, and cast no vote that could make one unanimous.
//! - `signer.last-header`: cast no vote in an epoch once its last header is on your disk.
//! - `signer.next-epoch`: enter the next epoch only with the last block's certificate, and begin it with rules `start.ask-marks`, `start.no-finalize` and `start.repaired`.
//!
//! It makes the choices of [`crate::model`], and one more to stay small. One epoch is *contested*: it has two chains, which
//! part at its first height, and its votes come one by one. The other has one chain, on which a whole quorum votes together.

use stateright::{Model, Property};
use tess_protocol::Height;
use tess_signer::{Mark, VoteRules};

use crate::model::{BASE, Kind, QUORUM, settled_rules};
use crate::rules::search;

const OLD: usize = 0;
const NEW: usize = 1;
/// By rule `start.no-finalize`, an epoch's first finalization is at its third height.
const NEW_HEIGHTS: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    VotesOmitEpoch,
    ConfirmsAfterLast,
    /// The votes of all four to finalize make a descendant of the last block final.
    UnanimousAfterLast,
    VotesAfterLastHeader,
    /// A notarization of the last block is enough to enter the next epoch.
    EntersWithoutCertificate,
    /// A node that comes from the old epoch takes it that it has never voted in the new, and skips rules `start.ask-marks`,
    /// `start.no-finalize` and `start.repaired`.
    EntersAsRepaired,
    /// The leaver stops counting among the f once the last block is certified, though others have yet to follow.
    RetiredAtCertificate,
    /// Somebody believes the old epoch's quorums after every node that does not lie has left it.
    OldQuorumsLast,
}

#[derive(Clone, Copy, Debug)]
struct Handover {
    contested: usize,
    /// The height of the last block, which is on chain 0. The old epoch's other chain has none.
    last: u64,
    /// The old epoch's rounds go on to this height.
    old_top: u64,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Block {
    epoch: usize,
    height: u64,
    chain: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    Stayer,
    Leaver,
    Newcomer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    role: Role,
    lies: bool,
    is_forgetful: bool,
    /// This and the next two are on disk.
    epoch: usize,
    round: u64,
    has_last_header: bool,
    /// Absent until it has started in its epoch.
    votes: Option<VoteRules<u8>>,
    /// Rules `signer.confirm` and `final.confirm`. For each chain, the lowest finalization that it would confirm.
    confirms_from: [u8; 2],
    /// Its signatures, of all its lives, that may yet go into a quorum.
    signed: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// What each epoch's committee takes for a quorum.
    quorums: [u64; 2],
    nodes: [Node; 5],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Sign(usize, Kind, Block),
    /// This set of nodes casts every vote that it may in the new epoch.
    NewRounds(u8),
    NoteFinal(usize, Block),
    /// The disk may be from before the handover.
    LoseDisk {
        node: usize,
        epoch: usize,
        round: u64,
    },
    Start {
        node: usize,
        hears: u8,
    },
    Enter(usize),
    Lie(usize),
}

impl Node {
    fn is_member(&self, epoch: usize) -> bool {
        self.role != [Role::Newcomer, Role::Leaver][epoch]
    }

    /// Whether it gives reports and votes for that epoch.
    fn answers(&self, epoch: usize) -> bool {
        self.is_member(epoch) && (self.lies || self.epoch == epoch)
    }

    /// The same node with another disk, before its start.
    fn stopped(self, epoch: usize, round: u64) -> Self {
        Self { epoch, round, has_last_header: false, votes: None, confirms_from: [0; 2], ..self }
    }
}

fn members(set: u8) -> impl Iterator<Item = usize> {
    (0..5).filter(move |node| set >> node & 1 == 1)
}

impl Handover {
    fn new(contested: usize) -> Self {
        Self { contested, last: BASE + 1, old_top: BASE + 2, flaw: None }
    }

    fn last_block(&self) -> Block {
        Block { epoch: OLD, height: self.last, chain: 0 }
    }

    fn first_height(&self, epoch: usize) -> u64 {
        [BASE, self.last][epoch] + 1
    }

    fn blocks(&self, epoch: usize) -> impl Iterator<Item = Block> + Clone + use<> {
        let (top, rival) =
            ([self.old_top, self.last + NEW_HEIGHTS][epoch], u8::from(epoch == self.contested));
        (self.first_height(epoch)..=top)
            .flat_map(move |height| (0..=rival).map(move |chain| Block { epoch, height, chain }))
    }

    fn bit(&self, kind: Kind, Block { epoch, height, chain }: Block) -> u64 {
        1 << (epoch as u64 * 32
            + kind as u64 * 8
            + (height - self.first_height(epoch)) * 2
            + u64::from(chain))
    }

    /// The blocks on which that epoch's committee sees a quorum of this kind.
    fn with_quorum(
        &self,
        state: &State,
        epoch: usize,
        kind: Kind,
    ) -> impl Iterator<Item = Block> + Clone + use<> {
        let (model, quorums) = (*self, state.quorums[epoch]);
        self.blocks(OLD).chain(self.blocks(NEW)).filter(move |it| quorums & model.bit(kind, *it) != 0)
    }

    /// Whether `block` is `tip` or one of its ancestors.
    fn leads_to(&self, block: Block, tip: Block) -> bool {
        let tip = if tip.epoch > block.epoch { self.last_block() } else { tip };
        (block.epoch, block.chain) == (tip.epoch, tip.chain) && block.height <= tip.height
    }

    fn is_proven(&self, state: &State, kind: Kind, block: Block) -> bool {
        block.height < self.first_height(block.epoch)
            || self.with_quorum(state, block.epoch, kind).any(|tip| self.leads_to(block, tip))
    }

    fn sign(&self, state: &mut State, index: usize, kind: Kind, block: Block) -> Option<()> {
        let (proof, of) = match kind {
            Kind::Notarize => (Kind::Notarize, Block { height: block.height - 1, ..block }),
            Kind::Finalize => (Kind::Notarize, block),
            _ => (Kind::Confirm, block),
        };
        self.is_proven(state, proof, of).then_some(())?;
        let (node, height) = (&mut state.nodes[index], Height(block.height));
        match kind {
            Kind::Notarize => node.votes.as_mut()?.vote_to_notarize(height, block.chain).then_some(())?,
            Kind::Finalize => {
                node.votes.as_mut()?.vote_to_finalize(height, block.chain).then_some(())?;
                node.confirms_from[usize::from(1 - block.chain)] = block.height as u8 + 1;
            }
            _ if self.flaw == Some(Flaw::VotesAfterLastHeader) => {}
            _ => *node = Node { has_last_header: true, ..node.stopped(OLD, node.round) },
        }
        node.round = node.votes.map_or(node.round, |votes| votes.mark().round.0);
        node.signed |= self.bit(kind, block);
        Some(())
    }

    fn run_rounds(&self, state: &mut State, epoch: usize, voters: u8) {
        for block in self.blocks(epoch) {
            for kind in [Kind::Notarize, Kind::Finalize] {
                members(voters).for_each(|index| _ = self.sign(state, index, kind, block));
                self.settle(state);
            }
        }
    }

    fn start(&self, state: &State, node: &mut Node, hears: u8) -> Option<()> {
        let report = |peer: Node| {
            if peer.lies || peer.is_forgetful { self.first_height(node.epoch) } else { peer.round }
        };
        let reports = Vec::from_iter(members(hears).map(|peer| Height(report(state.nodes[peer]))));
        let (votes, headers) = VoteRules::start(Mark::entering(Height(node.round)), &reports, QUORUM)?;
        node.votes = Some(votes);
        node.confirms_from = [(0..u8::MAX).find(|it| headers.may_confirm(Height((*it).into())))?; 2];
        if node.is_forgetful {
            node.round = votes.mark().round.0;
        }
        Some(())
    }

    /// Counts the votes, has every node confirm what it may, and counts again.
    fn settle(&self, state: &mut State) {
        self.count(state);
        for epoch in [OLD, NEW] {
            for tip in self.with_quorum(state, epoch, Kind::Finalize) {
                let is_capped = epoch == OLD
                    && self.leads_to(self.last_block(), tip)
                    && self.flaw != Some(Flaw::ConfirmsAfterLast);
                let newest = if is_capped { self.last_block() } else { tip };
                let blocks = self.blocks(tip.epoch).filter(|it| self.leads_to(*it, newest));
                let votes: u64 = blocks.map(|it| self.bit(Kind::Confirm, it)).sum();
                for node in state.nodes.iter_mut().filter(|node| node.epoch == epoch && node.votes.is_some())
                {
                    if tip.height >= node.confirms_from[usize::from(tip.chain)].into() {
                        node.signed |= votes;
                    }
                }
            }
        }
        self.count(state);
    }

    fn count(&self, state: &mut State) {
        /// From the bit of a vote to finalize to that of the vote to confirm.
        const TO_CONFIRM: u64 = (Kind::Confirm as u64 - Kind::Finalize as u64) * 8;
        let is_after_last = |it: &Block| {
            it.epoch == OLD
                && it.chain == 0
                && it.height > self.last
                && self.flaw != Some(Flaw::UnanimousAfterLast)
        };
        let blocks = self.blocks(OLD).chain(self.blocks(NEW)).filter(|it| !is_after_last(it));
        let may_be_unanimous: u64 = blocks.map(|it| self.bit(Kind::Finalize, it)).sum();
        let mut open = 0;
        for epoch in [OLD, NEW] {
            let counted = if self.flaw == Some(Flaw::VotesOmitEpoch) {
                u64::MAX
            } else {
                u64::from(u32::MAX) << (32 * epoch)
            };
            let [a, b, c, d] = [0, 1, 2, 3 + epoch]
                .map(|it| state.nodes[it])
                .map(|node| if node.lies { u64::MAX } else { node.signed });
            let is_heard = state.nodes.iter().any(|node| !node.lies && node.epoch == epoch);
            if is_heard || epoch == NEW || self.flaw == Some(Flaw::OldQuorumsLast) {
                state.quorums[epoch] |= (a & b & (c | d) | (a | b) & c & d) & counted;
                state.quorums[epoch] |= (a & b & c & d & counted & may_be_unanimous) << TO_CONFIRM;
            }
            open |=
                counted & (!state.quorums[epoch] | may_be_unanimous & !(state.quorums[epoch] >> TO_CONFIRM));
        }
        state.nodes.iter_mut().for_each(|node| node.signed &= open);
    }

    /// The fault assumption: each committee has one fault at most. The leaver counts until all the others have left its epoch.
    fn may_fail(&self, state: &State, index: usize) -> bool {
        let is_retired = match self.flaw {
            Some(Flaw::RetiredAtCertificate) => self.is_proven(state, Kind::Header, self.last_block()),
            _ => state.nodes[..3].iter().all(|node| node.lies || node.epoch == NEW),
        };
        [OLD, NEW].into_iter().skip(is_retired.into()).all(|epoch| {
            let members = state.nodes.iter().enumerate().filter(|(_, node)| node.is_member(epoch));
            members.filter(|(other, node)| *other == index || node.lies || node.is_forgetful).count() <= 1
        })
    }

    fn forks(self) -> bool {
        search(self, self.flaw.is_some(), None).is_some()
    }
}

impl Model for Handover {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let stayer = Node {
            role: Role::Stayer,
            lies: false,
            is_forgetful: false,
            epoch: OLD,
            round: BASE + 1,
            has_last_header: false,
            votes: Some(settled_rules().0),
            confirms_from: [BASE as u8 + 1; 2],
            signed: 0,
        };
        let newcomer = Node { role: Role::Newcomer, ..stayer.stopped(NEW, self.first_height(NEW)) };
        let nodes = [stayer, stayer, stayer, Node { role: Role::Leaver, ..stayer }, newcomer];
        let mut state = State { quorums: [0; 2], nodes };
        if self.contested == NEW {
            self.run_rounds(&mut state, OLD, 0b1111);
            (0..4).for_each(|index| self.sign(&mut state, index, Kind::Header, self.last_block()).unwrap());
            self.count(&mut state);
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let sets = |size: usize, epoch| {
            (0..32u8).filter(move |set| {
                set.count_ones() as usize == size && members(*set).all(|it| state.nodes[it].answers(epoch))
            })
        };
        if self.contested == OLD {
            let have_started =
                |set: &u8| members(*set).all(|it| state.nodes[it].lies || state.nodes[it].votes.is_some());
            actions.extend(sets(QUORUM, NEW).filter(have_started).map(Action::NewRounds));
        }
        for (index, node) in state.nodes.iter().enumerate() {
            // The leaver has no say in the new epoch.
            let is_done = self.contested == NEW && node.role == Role::Leaver;
            if node.lies || is_done || index > 0 && state.nodes[index - 1] == *node {
                continue;
            }
            for block in self.blocks(node.epoch).filter(|_| node.votes.is_some()) {
                if node.epoch == self.contested {
                    actions.extend(
                        [Kind::Notarize, Kind::Finalize].map(|kind| Action::Sign(index, kind, block)),
                    );
                }
                actions.extend(node.is_forgetful.then_some(Action::NoteFinal(index, block)));
            }
            if node.epoch == OLD {
                actions.push(Action::Sign(index, Kind::Header, self.last_block()));
                actions.extend(node.is_member(NEW).then_some(Action::Enter(index)));
            }
            if node.votes.is_none() && !node.has_last_header {
                let peers = sets(QUORUM - 1, node.epoch).filter(|set| set >> index & 1 == 0);
                actions.extend(peers.map(|hears| Action::Start { node: index, hears }));
            }
            if self.may_fail(state, index) {
                actions.push(Action::Lie(index));
                for epoch in (OLD..=node.epoch).filter(|epoch| node.is_member(*epoch)) {
                    let newest = if epoch == node.epoch { node.round } else { self.old_top + 1 };
                    actions.extend((self.first_height(epoch)..=newest).map(|round| Action::LoseDisk {
                        node: index,
                        epoch,
                        round,
                    }));
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Sign(index, kind, block) => self.sign(&mut next, index, kind, block)?,
            Action::NewRounds(set) => self.run_rounds(&mut next, NEW, set),
            Action::NoteFinal(index, block) => {
                self.is_proven(state, Kind::Confirm, block).then_some(())?;
                let node = &mut next.nodes[index];
                let votes = node.votes.as_mut()?;
                votes.note_final(Height(block.height));
                (node.round, node.is_forgetful) = (votes.mark().round.0, !votes.is_repaired());
            }
            Action::LoseDisk { node, epoch, round } => {
                next.nodes[node] = Node { is_forgetful: true, ..state.nodes[node].stopped(epoch, round) }
            }
            Action::Start { node, hears } => self.start(state, &mut next.nodes[node], hears)?,
            Action::Enter(index) => {
                let proof = if self.flaw == Some(Flaw::EntersWithoutCertificate) {
                    Kind::Notarize
                } else {
                    Kind::Header
                };
                self.is_proven(state, proof, self.last_block()).then_some(())?;
                next.nodes[index] = state.nodes[index].stopped(NEW, self.first_height(NEW));
                if self.flaw == Some(Flaw::EntersAsRepaired) {
                    let mut votes = settled_rules().0;
                    votes.note_final(Height(self.last));
                    next.nodes[index] = Node { votes: Some(votes), is_forgetful: false, ..next.nodes[index] };
                }
            }
            Action::Lie(index) => {
                next.nodes[index] =
                    Node { lies: true, is_forgetful: false, signed: 0, ..state.nodes[index].stopped(OLD, 0) }
            }
        }
        self.settle(&mut next);
        next.nodes.sort();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::<Self>::always("the final blocks of both epochs form one chain", |model, state| {
            let blocks = model.with_quorum(state, OLD, Kind::Confirm).chain(model.with_quorum(
                state,
                NEW,
                Kind::Confirm,
            ));
            blocks.clone().all(|a| blocks.clone().all(|b| model.leads_to(a, b) || model.leads_to(b, a)))
        })]
    }
}

fn forks_with(contested: usize, flaw: Flaw) -> bool {
    Handover { flaw: Some(flaw), ..Handover::new(contested) }.forks()
}

#[test]
fn old_disks_and_a_later_liar_cannot_fork_the_end_of_an_epoch() {
    assert!(!Handover::new(OLD).forks());
}

#[test]
fn old_disks_and_a_later_liar_cannot_fork_the_start_of_an_epoch() {
    assert!(!Handover::new(NEW).forks());
}

#[test]
#[ignore = "takes minutes; `cargo xtask model` runs it"]
fn the_end_of_an_epoch_cannot_be_forked_over_three_heights() {
    for last in [BASE + 1, BASE + 2] {
        assert!(!Handover { last, old_top: BASE + 3, ..Handover::new(OLD) }.forks());
    }
}

#[test]
#[ignore = "takes minutes; `cargo xtask model` runs it"]
fn a_replaced_liar_and_a_new_one_can_complete_a_second_confirmation_of_an_epoch_that_all_have_left() {
    let model = Handover { old_top: BASE + 3, flaw: Some(Flaw::OldQuorumsLast), ..Handover::new(OLD) };
    assert!(search(model, false, None).is_some());
}

#[test]
fn a_handover_forks_if_votes_omit_the_epoch() {
    assert!(forks_with(OLD, Flaw::VotesOmitEpoch));
}

#[test]
fn a_handover_forks_if_a_descendant_of_the_last_block_may_be_confirmed() {
    assert!(forks_with(OLD, Flaw::ConfirmsAfterLast));
}

#[test]
fn a_handover_forks_if_a_descendant_of_the_last_block_may_be_unanimous() {
    assert!(forks_with(OLD, Flaw::UnanimousAfterLast));
}

#[test]
fn a_handover_forks_if_an_epoch_begins_without_the_rules_for_old_disks() {
    assert!(forks_with(NEW, Flaw::EntersAsRepaired));
}

#[test]
fn a_handover_forks_if_signers_vote_after_their_last_header() {
    assert!(forks_with(OLD, Flaw::VotesAfterLastHeader));
}

#[test]
fn a_handover_forks_if_it_needs_no_certificate() {
    assert!(forks_with(OLD, Flaw::EntersWithoutCertificate));
}

#[test]
fn a_replaced_liar_and_a_new_one_can_mislead_a_node_that_is_still_in_the_old_epoch() {
    assert!(forks_with(OLD, Flaw::RetiredAtCertificate));
}

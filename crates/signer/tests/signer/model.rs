//! A subnet of four signers, whose callers may ask for anything in any order.
//!
//! The model runs the shipped rules. It stands in for the keys and the proofs: a signature is a bit, and a request is
//! made only if a proof for it could exist. These choices keep it small, and each favours the adversary or costs it nothing:
//!
//! - There are two chains, since a fork needs no more. They may part at any height.
//! - Everyone knows of a quorum as soon as its last vote is signed, and a liar has signed everything.
//! - A vote and its sync are one step, since a vote that a crash withholds is one that the adversary may ignore.
//! - A start takes all its reports at once, when they are lowest.
//! - Only a later liar is held to rule `signer.confirm`. With other faults a finalization counts as final at once, which asks more.
//! - A node confirms all that it may as soon as it may, ancestors too, and knows only of rivals that it voted to finalize.
//! - Nodes are sorted, and who voted is dropped once no more votes can matter, so that like states are visited once.

use stateright::{Model, Property};
use tess_failpoints::Failpoint;
use tess_protocol::Height;
use tess_signer::{HeaderRule, Mark, StopRule, VoteRules};

pub(crate) const QUORUM: usize = 3;
/// All nodes have finalized this height, and are past the rounds that their first start made them wary of.
pub(crate) const BASE: u64 = 2;

/// The rules of a node that has just signed the header at [`BASE`].
pub(crate) fn settled_rules() -> (VoteRules<u8>, HeaderRule) {
    let (mut votes, mut headers) =
        VoteRules::start(Mark::entering(Height(1)), &[Height(1); 2], QUORUM).unwrap();
    votes.note_final(Height(BASE));
    assert!(headers.sign(Height(BASE)));
    (votes, headers)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Fault {
    /// One node lies from the beginning. The others restart and take snapshots.
    Liar,
    /// Any node may be wiped or rewound, as often as it likes, while all others are repaired.
    OldDisks,
    /// The same, and then one node begins to lie while all are repaired.
    OldDisksThenLiar,
}

/// A rule that is taken out. The first kind is in the shipped code, and the rest are what its types and keys enforce.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Flaw {
    Set(Failpoint),
    /// This kind of signature needs no proof.
    NoProof(Kind),
    /// A vote is signed before its mark is on disk.
    NoSync,
    /// Reports that were made for an earlier start count.
    NoNonce,
    /// The header of a stop is signed without being on disk.
    StopNotLogged,
    /// A finalization is final without a confirmation.
    NoConfirmation,
    /// A node confirms a block though it knows of a notarized rival.
    ConfirmsBesideRival,
    /// A final block in the very round of its start repairs a node. Another rule may be taken out with that.
    RepairedInStartRound(Option<Failpoint>),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Subnet {
    pub(crate) fault: Fault,
    pub(crate) heights: u64,
    /// Whether headers are signed too, each with either of two roots.
    pub(crate) signs_headers: bool,
    pub(crate) flaw: Option<Flaw>,
    /// Whether the first height is an upgrade's stop. Each node may call that off, for good, at any time.
    pub(crate) has_stop: bool,
    /// Whether only certificates count as a fork, since they are all that a client sees.
    pub(crate) judges_only_certificates: bool,
    /// How many heights the chains share, if not every number is tried. A long search goes in such parts.
    pub(crate) shared_heights: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    Notarize,
    Finalize,
    Confirm,
    Header,
    HeaderOfOtherRoot,
    /// No signature, but the votes of all four to finalize.
    Unanimous,
}

const KINDS: [Kind; 4] = [Kind::Notarize, Kind::Finalize, Kind::Header, Kind::HeaderOfOtherRoot];
const CERTIFIED: [Kind; 2] = [Kind::Header, Kind::HeaderOfOtherRoot];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Block {
    height: u64,
    chain: u8,
}

const KIND_BITS: u64 = 10;

/// The place of a signature, or of a quorum of them, in a set of bits.
fn bit(kind: Kind, block: Block) -> u64 {
    1 << (kind as u64 * KIND_BITS + (block.height - BASE - 1) * 2 + u64::from(block.chain))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    lies: bool,
    /// From when it loses its disk until its rules say that it is repaired.
    is_forgetful: bool,
    votes: VoteRules<u8>,
    headers: Option<HeaderRule>,
    /// What it has chosen is on disk too.
    stop: StopRule<bool>,
    stops: bool,
    disk: Mark<u8>,
    /// Rules `signer.confirm` and `final.confirm`. For each chain, the lowest finalization that it would confirm.
    confirms_from: [u8; 2],
    /// Its signatures, of all its lives, that are not yet in a quorum.
    signed: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State {
    /// The first height at which the chains differ.
    split: u64,
    quorums: u64,
    /// Counted only where a fork is expected. Two are enough for one, and the search is shorter.
    disks_lost: u8,
    nodes: [Node; 4],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Sign(usize, Kind, Block),
    /// A finalization or a snapshot reaches the node.
    NoteFinal(usize, Block),
    /// The node starts from its own disk, or from one of an earlier round. `hears` is the set of peers that report.
    Start {
        node: usize,
        old_disk: Option<u64>,
        hears: u8,
    },
    Lie(usize),
    CallOff(usize),
}

impl Subnet {
    /// Without headers, flaws or a stop.
    pub(crate) fn new(fault: Fault, heights: u64) -> Self {
        Self {
            fault,
            heights,
            signs_headers: false,
            flaw: None,
            has_stop: false,
            judges_only_certificates: false,
            shared_heights: None,
        }
    }

    pub(crate) fn failpoint(&self) -> Option<Failpoint> {
        match self.flaw? {
            Flaw::Set(failpoint) => Some(failpoint),
            Flaw::RepairedInStartRound(failpoint) => failpoint,
            _ => None,
        }
    }

    fn has_confirmations(&self) -> bool {
        self.fault == Fault::OldDisksThenLiar && self.flaw != Some(Flaw::NoConfirmation)
    }

    /// The quorums that show a block to be final.
    fn final_kinds(&self) -> [Kind; 4] {
        let vote = if self.has_confirmations() { Kind::Confirm } else { Kind::Finalize };
        [vote, Kind::Unanimous, Kind::Header, Kind::HeaderOfOtherRoot]
    }

    /// Has every node confirm what it may. That changes nothing else in a node, so the adversary loses nothing by it.
    fn confirm(&self, state: &mut State) {
        let (split, quorums) = (state.split, state.quorums);
        for block in self.blocks(state).filter(|it| quorums & bit(Kind::Finalize, *it) != 0) {
            let ancestor = |height| Block { height, chain: if height < split { 0 } else { block.chain } };
            let votes: u64 = (BASE + 1..=block.height).map(|it| bit(Kind::Confirm, ancestor(it))).sum();
            for node in state.nodes.iter_mut().filter(|node| !node.lies) {
                if block.height < split || block.height >= node.confirms_from[usize::from(block.chain)].into()
                {
                    node.signed |= votes;
                }
            }
        }
    }

    fn blocks(&self, state: &State) -> impl Iterator<Item = Block> + use<> {
        let split = state.split;
        let at = move |height| (0..=u8::from(height >= split)).map(move |chain| Block { height, chain });
        (BASE + 1..=BASE + self.heights).flat_map(at)
    }

    /// Whether there is a quorum of one of these kinds on `block` or on a descendant.
    fn is_proven(&self, state: &State, kinds: &[Kind], block: Block) -> bool {
        let descends =
            |it: &Block| it.height >= block.height && (block.height < state.split || it.chain == block.chain);
        let has_quorum = |it: Block| kinds.iter().any(|kind| state.quorums & bit(*kind, it) != 0);
        block.height <= BASE || self.blocks(state).filter(descends).any(has_quorum)
    }

    fn has_proof_for(&self, state: &State, kind: Kind, block: Block) -> bool {
        match kind {
            Kind::Notarize => self.is_proven(state, &KINDS, Block { height: block.height - 1, ..block }),
            Kind::Finalize => self.is_proven(state, &KINDS, block),
            Kind::Confirm | Kind::Unanimous => self.is_proven(state, &[Kind::Finalize], block),
            Kind::Header | Kind::HeaderOfOtherRoot => self.is_proven(state, &self.final_kinds(), block),
        }
    }

    fn proves_both_chains(&self, state: &State, kinds: &[Kind]) -> bool {
        [0, 1].into_iter().all(|chain| self.is_proven(state, kinds, Block { height: state.split, chain }))
    }

    /// Whether some block with a quorum of this kind has a notarized rival.
    fn has_rival_of(&self, state: &State, kind: Kind) -> bool {
        let has_quorum = |it: &Block| it.height >= state.split && state.quorums & bit(kind, *it) != 0;
        let has_rival = |it: Block| self.is_proven(state, &KINDS, Block { chain: 1 - it.chain, ..it });
        self.blocks(state).filter(has_quorum).any(has_rival)
    }

    fn settled_node(&self) -> Node {
        let (votes, headers) = settled_rules();
        let headers = self.signs_headers.then_some(headers);
        Node {
            lies: false,
            is_forgetful: false,
            votes,
            headers,
            stop: StopRule::start(None),
            stops: self.has_stop,
            disk: votes.mark(),
            confirms_from: [BASE as u8 + 1; 2],
            signed: 0,
        }
    }

    fn sign(&self, state: &State, node: &mut Node, kind: Kind, block: Block) -> Option<()> {
        (self.has_proof_for(state, kind, block) || self.flaw == Some(Flaw::NoProof(kind))).then_some(())?;
        let is_allowed = match kind {
            Kind::Notarize => node.votes.vote_to_notarize(Height(block.height), block.chain),
            Kind::Finalize => node.votes.vote_to_finalize(Height(block.height), block.chain),
            Kind::Confirm | Kind::Unanimous => unreachable!("nodes confirm unasked"),
            _ if node.stops => {
                block.height == BASE + 1 && node.stop.choose(Height(block.height), kind == Kind::Header)
            }
            Kind::Header | Kind::HeaderOfOtherRoot => {
                node.stop.leaves(Height(block.height)) && node.headers.as_mut()?.sign(Height(block.height))
            }
        };
        is_allowed.then_some(())?;
        node.signed |= bit(kind, block);
        let holds_rival = kind == Kind::Finalize && block.height >= state.split;
        if holds_rival && self.has_confirmations() && self.flaw != Some(Flaw::ConfirmsBesideRival) {
            node.confirms_from[usize::from(1 - block.chain)] = block.height as u8 + 1;
        }
        if matches!(kind, Kind::Notarize | Kind::Finalize) && self.flaw != Some(Flaw::NoSync) {
            node.disk = node.votes.mark();
        }
        Some(())
    }

    fn start(&self, state: &State, node: &mut Node, old_disk: Option<u64>, hears: u8) -> Option<()> {
        let (mut reports, mut count) = ([Height::GENESIS; 3], 0);
        for peer in (0..4).filter(|peer| hears >> peer & 1 == 1).map(|peer| &state.nodes[peer]) {
            let is_false = peer.lies || peer.is_forgetful || self.flaw == Some(Flaw::NoNonce);
            reports[count] = if is_false { Height(BASE + 1) } else { peer.disk.round };
            count += 1;
        }
        if let Some(round) = old_disk {
            (node.is_forgetful, node.disk) = (true, Mark::entering(Height(round)));
        }
        if old_disk.is_some() || self.flaw == Some(Flaw::StopNotLogged) {
            node.stop = StopRule::start(None);
        }
        let (votes, headers) = VoteRules::start(node.disk, &reports[..count], QUORUM)?;
        (node.votes, node.headers) = (votes, self.signs_headers.then_some(headers));
        if self.has_confirmations() {
            node.confirms_from =
                [(BASE as u8 + 1..u8::MAX).find(|it| headers.may_confirm(Height((*it).into())))?; 2];
        }
        if node.is_forgetful {
            // It may be rewound again at any time, and its reports are taken to be the lowest.
            node.disk = votes.mark();
        }
        Some(())
    }
}

impl State {
    /// Where a finalization is final anyway, it does not matter whether it is unanimous.
    fn count(&mut self, counts_unanimity: bool) {
        let [a, b, c, d] = self.nodes.map(|node| if node.lies { u64::MAX } else { node.signed });
        self.quorums |= (a & b & (c | d) | (a | b) & c & d) & !of_kind(Kind::Unanimous);
        let mut settled = self.quorums;
        if counts_unanimity {
            let shift = (Kind::Unanimous as u64 - Kind::Finalize as u64) * KIND_BITS;
            self.quorums |= (a & b & c & d & of_kind(Kind::Finalize)) << shift;
            settled = settled & !of_kind(Kind::Finalize) | self.quorums >> shift & of_kind(Kind::Finalize);
        }
        self.nodes.iter_mut().for_each(|node| node.signed &= !settled);
    }
}

fn of_kind(kind: Kind) -> u64 {
    ((1 << KIND_BITS) - 1) << (kind as u64 * KIND_BITS)
}

impl Model for Subnet {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut nodes = [self.settled_node(); 4];
        nodes[3].lies = self.fault == Fault::Liar;
        (BASE + 1..=BASE + self.heights)
            .filter(|split| self.shared_heights.is_none_or(|shared| *split == BASE + 1 + shared))
            .map(|split| State { split, quorums: 0, disks_lost: 0, nodes })
            .collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // Failpoints belong to a thread, and the checker has several.
        tess_failpoints::set_only(self.failpoint());
        for (index, node) in state.nodes.iter().enumerate() {
            if node.lies || index > 0 && state.nodes[index - 1] == *node {
                continue;
            }
            // A restart or a snapshot only narrows what a sound node will vote for. The liar's model has them all.
            let is_disturbed = self.fault == Fault::Liar || self.signs_headers || node.is_forgetful;
            for block in self.blocks(state) {
                let kinds = &KINDS[..if self.signs_headers { 4 } else { 2 }];
                actions.extend(kinds.iter().map(|kind| Action::Sign(index, *kind, block)));
                actions.extend(is_disturbed.then_some(Action::NoteFinal(index, block)));
            }
            actions
                .extend(is_disturbed.then_some(Action::NoteFinal(index, Block { height: BASE, chain: 0 })));
            let is_faulty = |other: usize| state.nodes[other].lies || state.nodes[other].is_forgetful;
            let others_are_sound = (0..4).all(|other| other == index || !is_faulty(other));
            for hears in (0..16u8).filter(|peers| peers >> index & 1 == 0) {
                let start = |old_disk| Action::Start { node: index, old_disk, hears };
                actions.extend(is_disturbed.then(|| start(None)));
                if others_are_sound && state.disks_lost < 2 {
                    actions.extend((BASE + 1..=node.disk.round.0).chain([1]).map(|round| start(Some(round))));
                }
            }
            actions.extend(node.stops.then_some(Action::CallOff(index)));
            if self.fault == Fault::OldDisksThenLiar && others_are_sound {
                actions.push(Action::Lie(index));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Sign(index, kind, block) => self.sign(state, &mut next.nodes[index], kind, block)?,
            Action::NoteFinal(index, block) => {
                self.is_proven(state, &self.final_kinds(), block).then_some(())?;
                let node = &mut next.nodes[index];
                node.votes.note_lower_tip(Height(block.height));
                node.votes.note_final(Height(block.height));
                node.disk = node.votes.mark();
                if matches!(self.flaw, Some(Flaw::RepairedInStartRound(_))) {
                    let mut later = node.votes;
                    later.note_final(Height(block.height + 1));
                    node.is_forgetful &= !later.is_repaired();
                }
                node.is_forgetful &= !node.votes.is_repaired();
            }
            Action::Start { node, old_disk, hears } => {
                next.disks_lost += u8::from(self.flaw.is_some() && old_disk.is_some());
                self.start(state, &mut next.nodes[node], old_disk, hears)?;
            }
            Action::CallOff(index) => next.nodes[index].stops = false,
            Action::Lie(index) => next.nodes[index] = Node { lies: true, ..self.settled_node() },
        }
        next.count(self.has_confirmations());
        if self.has_confirmations() {
            self.confirm(&mut next);
            next.count(true);
        }
        next.nodes.sort();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always("final and certified blocks form one chain", |subnet, state| {
                let kinds = subnet.final_kinds();
                !subnet.proves_both_chains(
                    state,
                    if subnet.judges_only_certificates { &CERTIFIED } else { &kinds },
                )
            }),
            Property::always("a block has one certified root", |subnet, state| {
                let both = |block| bit(Kind::Header, block) | bit(Kind::HeaderOfOtherRoot, block);
                subnet.blocks(state).all(|block| state.quorums & both(block) != both(block))
            }),
        ];
        if self.flaw.is_none() {
            properties.push(Property::<Self>::always(
                "a unanimous finalization has no notarized rival",
                |subnet, state| !subnet.has_rival_of(state, Kind::Unanimous),
            ));
        }
        // A control must lead to a fork, so these two weaker signs of trouble would end its search too soon.
        if self.flaw.is_none() && self.fault != Fault::OldDisksThenLiar {
            properties
                .push(Property::<Self>::always("a finalization has no notarized rival", |subnet, state| {
                    !subnet.has_rival_of(state, Kind::Finalize)
                }));
            properties.push(Property::<Self>::always(
                "no signer keeps the newest round from ending",
                |subnet, state| {
                    let notarized = subnet.blocks(state).filter(|it| subnet.is_proven(state, &KINDS, *it));
                    let round = Height(notarized.map(|it| it.height).max().unwrap_or(BASE) + 1);
                    state.nodes.iter().all(|node| node.lies || node.votes.is_open(round))
                },
            ));
        }
        properties
    }
}

//! Two of four nodes are wiped in turn, within one round that a hostile network holds open.
//! See "Old disks" in `docs/design/safety.md`.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tess_consensus::{Ballot, Chain, Message, Quorum, Step};
use tess_protocol::api::Phase;
use tess_protocol::{BlockHash, Epoch, Height, NodeIndex, NodeSet};
use tess_replica::{PeerMessage, Timing};
use tess_sim::{Sending, Setup, Sim, WorkerKind};

use crate::stories::{SECOND, add, comes_back};

const MOMENT: Duration = Duration::from_millis(50);
/// Long enough for a node to hear a quorum, and too short for the others to vote for a skip block meanwhile.
const START: Duration = Duration::from_millis(200);

/// From `round` on, blocks, votes and quorums reach only those whom the story shows them to.
struct Plot {
    sim: Sim,
    round: Height,
    withheld: Rc<RefCell<Vec<(usize, Message)>>>,
    /// The nodes by rank. The first two make `block` and `rival`.
    nodes: [usize; 4],
    block: BlockHash,
    rival: BlockHash,
}

fn ballot_of(message: &Message) -> Option<Ballot> {
    match message {
        Message::Proposal(proposal) => Some(proposal.vote().ballot),
        Message::Vote(vote) => Some(vote.ballot),
        Message::Chain(chain) => Some(chain.quorum.ballot),
        _ => None,
    }
}

/// Returns whether this is a vote to confirm `block`, and if so notes its voter.
fn note_confirming(voters: &RefCell<NodeSet>, sending: &Sending, block: BlockHash) -> bool {
    let PeerMessage::Consensus(_, Message::Vote(vote)) = &sending.message else { return false };
    let is_confirming = (vote.ballot.step, vote.ballot.block) == (Step::Confirm, block);
    if is_confirming {
        voters.borrow_mut().insert(NodeIndex(sending.from as u8));
    }
    is_confirming
}

fn withhold_from(sim: &mut Sim, round: Height, kept: Rc<RefCell<Vec<(usize, Message)>>>) {
    sim.meddle(move |sending| {
        let PeerMessage::Consensus(_, message) = &sending.message else { return };
        if ballot_of(message).is_some_and(|ballot| ballot.height >= round) {
            kept.borrow_mut().push((sending.from, message.clone()));
            sending.to = NodeSet::EMPTY;
        }
    });
}

impl Plot {
    /// All but rank 1 have backed `block`, and none of them knows that it is notarized.
    fn new() -> Self {
        // The story's steps are timed to fit between turns this far apart.
        let timing = Timing { rank_delay: Duration::from_millis(150), ..Timing::default() };
        let mut sim = Sim::new(Setup { nodes: 4, timing, real_signatures: false, ..Setup::default() });
        sim.run_for(3 * SECOND);
        let round = sim.status(0).unwrap().notarized.plus(2);
        let withheld = Rc::new(RefCell::new(Vec::new()));
        withhold_from(&mut sim, round, withheld.clone());
        let made = |nth: usize| {
            let block = |(_, message): &(usize, Message)| match message {
                Message::Proposal(proposal) => Some(proposal.block.hash()),
                _ => None,
            };
            withheld.borrow().iter().filter_map(block).nth(nth)
        };
        assert!(sim.run_until(5 * SECOND, |_| made(0).is_some()));
        let ranking = sim.status(0).unwrap().rounds.pop().unwrap().ranking;
        let nodes = [0, 1, 2, 3].map(|rank| usize::from(ranking[rank].0));

        let block = made(0).unwrap();
        let mut plot = Self { sim, round, withheld: withheld.clone(), nodes, block, rival: block };
        plot.show(Step::Notarize, block, &nodes[2..]);
        assert!(plot.sim.run_until(SECOND, |_| made(1).is_some()));
        plot.rival = made(1).unwrap();
        plot
    }

    /// Delivers all that has been sent so far on that step of that block.
    fn show(&mut self, step: Step, block: BlockHash, nodes: &[usize]) {
        let ballot = Ballot { step, height: self.round, block };
        let withheld = self.withheld.borrow().clone();
        for (from, message) in withheld.into_iter().filter(|(_, message)| ballot_of(message) == Some(ballot))
        {
            let message = PeerMessage::Consensus(Epoch::FIRST, message);
            nodes.iter().filter(|to| **to != from).for_each(|to| self.sim.inject(from, *to, &message));
        }
        self.sim.run_for(MOMENT);
    }

    fn serves_soon(&mut self, node: usize) -> bool {
        self.sim.run_until(2 * SECOND, |sim| sim.status(node).unwrap().phase == Phase::Serving)
    }

    /// The observer panics if that notarizes it beside a final block.
    fn press_the_rival(&mut self) {
        let [_, others @ ..] = self.nodes;
        for _ in 0..40 {
            self.show(Step::Notarize, self.rival, &others);
        }
    }

    fn heal(mut self) {
        self.sim.meddle(|_| {});
        self.sim.heal(0..4);
        (0..4).for_each(|node| comes_back(&mut self.sim, node, 10 * SECOND));
    }
}

/// Each of the two votes to finalize, and forgets it.
fn wipe_in_turn(waits_for_service: bool) {
    let mut plot = Plot::new();
    let [maker, _, first, second] = plot.nodes;
    plot.show(Step::Notarize, plot.block, &[first]);
    plot.sim.wipe([first]);
    plot.sim.run_for(START);

    plot.show(Step::Notarize, plot.block, &[maker, second]);
    let first_serves = plot.serves_soon(first);
    plot.sim.partition([maker]);
    if first_serves || !waits_for_service {
        plot.sim.wipe([second]);
    }

    plot.press_the_rival();
    plot.heal();
}

#[test]
fn nodes_that_are_wiped_in_turn_cannot_fork_if_each_serves_before_the_next_goes() {
    wipe_in_turn(true);
}

#[test]
#[should_panic(expected = "has a notarized rival")]
fn they_can_if_the_next_goes_sooner() {
    wipe_in_turn(false);
}

#[test]
fn a_node_that_has_served_is_not_made_forgetful_again_by_a_power_cut() {
    let mut plot = Plot::new();
    let [maker, other, first, second] = plot.nodes;
    plot.show(Step::Notarize, plot.block, &[first]);
    plot.sim.wipe([first]);
    plot.sim.run_for(START);
    for step in [Step::Notarize, Step::Finalize, Step::Confirm] {
        plot.show(step, plot.block, &[maker, other, second]);
    }

    // Rule `start.repaired` needs the next block too. The wiped node learns of both only when they are final, and so casts no vote.
    let (round, withheld) = (plot.round, plot.withheld.clone());
    plot.sim.meddle(move |sending| {
        let PeerMessage::Consensus(_, message) = &sending.message else { return };
        let Some(ballot) = ballot_of(message) else { return };
        withheld.borrow_mut().push((sending.from, message.clone()));
        if !matches!(message, Message::Chain(_)) || ballot.step != Step::Confirm || ballot.height <= round {
            sending.to = sending.to.without(NodeIndex(first as u8));
        }
    });
    assert!(plot.sim.run_until(5 * SECOND, |sim| sim.status(maker).unwrap().finalized > round));
    assert!(plot.serves_soon(first), "{}", plot.sim.describe());

    plot.sim.partition([maker]);
    withhold_from(&mut plot.sim, round, plot.withheld.clone());
    let is_later = |(from, sent): &(usize, Message)| {
        *from == first && !matches!(sent, Message::Chain(_)) && ballot_of(sent).unwrap().height > round
    };
    assert!(!plot.withheld.borrow().iter().any(is_later), "a later vote has synced the log anyway");
    plot.sim.power_off([first]);
    plot.sim.start([first]);
    plot.sim.wipe([second]);

    plot.press_the_rival();
    plot.heal();
}

/// Never is more than one node lying or forgetful, but the liar signs for a height at which the other was forgetful.
/// That gives the node which was cut off a finalization of a second block, but no confirmation (bug 28).
#[test]
fn a_later_liar_cannot_mislead_a_node_that_was_cut_off() {
    let mut plot = Plot::new();
    let [misled, other, wiped, liar] = plot.nodes;
    plot.show(Step::Notarize, plot.block, &[wiped, misled]);
    plot.show(Step::Finalize, plot.block, &[misled]);
    plot.sim.partition([misled]);
    plot.sim.wipe([wiped]);
    plot.press_the_rival();
    let Plot { mut sim, round, block, .. } = plot;
    sim.meddle(|_| {});
    [other, wiped, liar].into_iter().for_each(|node| comes_back(&mut sim, node, 20 * SECOND));
    sim.run_for(60 * SECOND);

    // Only the liar gets through to the node that was cut off.
    let confirming = Rc::new(RefCell::new(NodeSet::EMPTY));
    let heard = confirming.clone();
    sim.meddle(move |sending| {
        note_confirming(&heard, sending, block);
        sending.to = sending.to.without(NodeIndex(misled as u8));
    });
    sim.allow_second_final_block();
    sim.heal([misled]);
    let key = sim.take_over(liar);
    for ballot in [Ballot::finalize(round, block), Ballot::confirm(round, block)] {
        sim.inject(liar, misled, &PeerMessage::Consensus(Epoch::FIRST, Message::Vote(ballot.sign(&key))));
    }
    sim.run_for(10 * SECOND);

    assert!(sim.status(misled).unwrap().finalized < round, "a second block is final");
    assert_eq!(*confirming.borrow(), NodeSet::only(NodeIndex(misled as u8)));
    assert!(sim.status(misled).unwrap().certificate.unwrap().header.height < round);
    assert_ne!(sim.status(misled).unwrap().phase, Phase::Serving);
    sim.meddle(|_| {});
    comes_back(&mut sim, misled, 10 * SECOND);
    sim.power_off([misled, liar]);
    sim.start([misled]);
    comes_back(&mut sim, misled, 10 * SECOND);
}

/// The same liar turns to a node that has helped to finalize the rival's chain, but has not seen that succeed. If that
/// node confirmed the first block, the one that was cut off would take it as final.
#[test]
fn a_later_liar_gets_no_help_from_a_node_that_has_yet_to_see_the_rival_finalized() {
    let mut plot = Plot::new();
    let [misled, other, wiped, liar] = plot.nodes;
    plot.show(Step::Notarize, plot.block, &[wiped, misled]);
    plot.sim.partition([misled]);
    plot.sim.wipe([wiped]);
    plot.press_the_rival();
    let Plot { mut sim, round, block, withheld, .. } = plot;
    sim.meddle(move |sending| {
        if let PeerMessage::Consensus(_, message) = &sending.message
            && ballot_of(message).is_some_and(|ballot| ballot.step == Step::Confirm)
        {
            sending.to = sending.to.without(NodeIndex(other as u8));
        }
    });
    assert!(sim.run_until(20 * SECOND, |sim| sim.status(wiped).unwrap().finalized > round.plus(2)));
    sim.run_for(MOMENT);
    assert!(sim.status(other).unwrap().finalized < round);

    sim.allow_second_final_block();
    let ballot = Ballot::finalize(round, block);
    let mut signatures = vec![(NodeIndex(liar as u8), ballot.sign(&sim.take_over(liar)).signature)];
    let mut blocks = Vec::new();
    for (from, message) in withheld.take() {
        match message {
            Message::Vote(vote) if vote.ballot == ballot => {
                signatures.push((NodeIndex(from as u8), vote.signature))
            }
            Message::Proposal(made) if made.block.hash() == block => blocks = vec![made.block],
            _ => {}
        }
    }
    signatures.sort_by_key(|(voter, _)| *voter);
    signatures.dedup_by_key(|(voter, _)| *voter);
    let finalization = Message::Chain(Chain { blocks, quorum: Quorum { ballot, signatures } });
    let confirming = Rc::new(RefCell::new(NodeSet::EMPTY));
    let heard = confirming.clone();
    // Only the votes to confirm that block get through, to the node that was cut off.
    sim.meddle(move |sending| {
        let to = NodeSet::only(NodeIndex(misled as u8)).without(NodeIndex(sending.from as u8));
        sending.to = if note_confirming(&heard, sending, block) { to } else { NodeSet::EMPTY };
    });
    sim.run_for(MOMENT);
    sim.heal([misled]);
    sim.slow([other], WorkerKind::Log, 10 * SECOND);
    for node in [misled, other] {
        sim.inject(liar, node, &PeerMessage::Consensus(Epoch::FIRST, finalization.clone()));
    }
    sim.run_for(START);
    let vote = Ballot::confirm(round, block).sign(&sim.take_over(liar));
    sim.inject(liar, misled, &PeerMessage::Consensus(Epoch::FIRST, Message::Vote(vote)));
    sim.run_for(START);
    assert!(sim.status(misled).unwrap().finalized < round, "a second block is final");
    assert_eq!(*confirming.borrow(), NodeSet::only(NodeIndex(misled as u8)));
    let certified = sim.status(misled).unwrap().certificate.unwrap().header;

    sim.partition([misled]);
    sim.power_off([other]);
    sim.heal([other]);
    sim.meddle(|_| {});
    sim.start([other]);
    [other, wiped].into_iter().for_each(|node| comes_back(&mut sim, node, 20 * SECOND));
    assert_ne!(certified.block, block, "both chains have a certificate");
}

/// Rules `start.ask-marks` and `start.repaired`. The node hears its peers' rounds at once, and gets their chain only when
/// that is well past them.
#[test]
fn blocks_that_became_final_while_a_node_caught_up_count_for_its_repair() {
    for seed in 0..8 {
        let mut sim = Sim::new(Setup { seed, nodes: 4, real_signatures: false, ..Setup::default() });
        let cell = sim.install_probe(0, 1);
        sim.kill([0]);
        add(&mut sim, cell, 1);
        sim.meddle(|sending| {
            if !matches!(sending.message, PeerMessage::Consensus(_, Message::SyncResponse(_))) {
                sending.to = sending.to.without(NodeIndex(0));
            }
        });
        sim.start([0]);
        sim.run_for(SECOND);
        (0..3).for_each(|_| _ = add(&mut sim, cell, 1));
        sim.run_for(SECOND / 2);
        let finalized = sim.status(1).unwrap().finalized;

        sim.meddle(|_| {});
        comes_back(&mut sim, 0, 10 * SECOND);

        // The idle subnet may happen to make one block meanwhile.
        let waited_for = sim.status(0).unwrap().finalized.above(finalized);
        assert!(waited_for < 2, "seed {seed}: it waited for {waited_for} more blocks");
    }
}

//! Four liars, who also control the network's timing, try to get two buyers a receipt for the same thing.
//!
//!     A ---- B ---- ... F      finalized; buyer 1 is in B
//!      `---- B'                four honest nodes vote to finalize it; buyer 2 is in it
//!     D ---- D+1 ... D+17      a rival of A, which only X is shown to its end
//!
//! X votes for B and goes up D's branch, until a snapshot of A takes it back. Its vote to finalize B' would be the ninth.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tess_consensus::{Ballot, Chain, Heartbeat, Message, Proposal, Quorum};
use tess_crypto::Signature;
use tess_protocol::{Block, Epoch, Height, Identity, NodeIndex, NodeSet, Time, Verdict, encode};
use tess_replica::{HeaderShare, PeerMessage};
use tess_sim::{Failpoint, Sending, Setup, Sim};

use crate::stories::SECOND;

const LIARS: [usize; 4] = [0, 1, 2, 3];
const P: [usize; 4] = [4, 5, 6, 7];
const Q: [usize; 4] = [8, 9, 10, 11];
const X: usize = 12;
const MS: Duration = Duration::from_millis(1);

/// What the liars have overheard, and which nodes can hear each other. Only the liars gather votes.
#[derive(Default)]
struct Network {
    side: [u8; 13],
    proposals: Vec<Proposal>,
    votes: BTreeMap<Ballot, BTreeMap<usize, Signature>>,
    shares: BTreeMap<(usize, Height), HeaderShare>,
    /// Each honest node's last heartbeat, until the liars have answered it.
    heartbeats: BTreeMap<usize, (Time, Heartbeat)>,
}

impl Network {
    fn meddle(&mut self, sending: &mut Sending) {
        let from = sending.from;
        match &sending.message {
            PeerMessage::Consensus(_, Message::Proposal(made)) if usize::from(made.block.maker.0) == from => {
                self.votes.entry(made.vote().ballot).or_default().insert(from, made.signature);
                self.proposals.push(made.clone());
            }
            PeerMessage::Consensus(_, Message::Vote(vote)) => {
                self.votes.entry(vote.ballot).or_default().insert(from, vote.signature);
                sending.to = NodeSet::EMPTY;
            }
            PeerMessage::Consensus(_, Message::Heartbeat(heartbeat)) => {
                self.heartbeats.insert(from, (sending.at, heartbeat.clone()));
            }
            PeerMessage::Consensus(_, Message::Beacon(..) | Message::BeaconShare(..)) => return,
            PeerMessage::HeaderShare(share) => _ = self.shares.insert((from, share.header.height), *share),
            PeerMessage::Consensus(..) | PeerMessage::Batch(_) | PeerMessage::Certificate(_) => {}
            PeerMessage::FetchSnapshots if from != X => {}
            _ => return,
        }
        sending.to = sending.to.iter().filter(|to| self.side[usize::from(to.0)] == self.side[from]).collect();
    }

    fn have_voted(&self, voters: &[usize], ballot: Ballot) -> bool {
        self.votes.get(&ballot).is_some_and(|votes| voters.iter().all(|voter| votes.contains_key(voter)))
    }
}

struct Story {
    sim: Sim,
    network: Rc<RefCell<Network>>,
    keys: [Identity; 4],
}

impl Story {
    #[track_caller]
    fn until(&mut self, test: impl Fn(&Network) -> bool) {
        let has_come = (0..60).any(|_| {
            self.answer_heartbeats();
            self.sim.run_until(SECOND, |_| test(&self.network.borrow()))
        });
        assert!(has_come, "{}", self.sim.describe());
    }

    /// The liars tell the true time. Without f peers' clocks, a node would soon be slow to cast a first vote (rule `time.doubt`).
    fn answer_heartbeats(&mut self) {
        let (now, overheard) = (self.sim.now(), std::mem::take(&mut self.network.borrow_mut().heartbeats));
        for (node, (at, heard)) in overheard {
            let echoes = vec![heard.sent + now.since(at); heard.echoes.len()];
            let answer = Heartbeat { sent: now, wall: now, echoes, making: None, ..heard };
            LIARS.into_iter().for_each(|liar| self.tell(liar, &[node], Message::Heartbeat(answer.clone())));
        }
    }

    fn tell(&mut self, from: usize, to: &[usize], message: Message) {
        to.iter().for_each(|node| {
            self.sim.inject(from, *node, &PeerMessage::Consensus(Epoch::FIRST, message.clone()))
        });
    }

    /// Waits for the block that these nodes make by themselves and all vote for.
    #[track_caller]
    fn made_by(&mut self, group: &[usize], height: Height) -> Proposal {
        let find = |network: &Network| {
            let is_theirs =
                |it: &&Proposal| it.block.height == height && group.contains(&it.block.maker.0.into());
            network
                .proposals
                .iter()
                .filter(is_theirs)
                .find(|it| network.have_voted(group, it.vote().ballot))
                .cloned()
        };
        self.until(|network| find(network).is_some());
        find(&self.network.borrow()).unwrap()
    }

    /// Shows them a block with the liars' votes for it, which they join by rule `vote.follow`.
    #[track_caller]
    fn get_votes(&mut self, voters: &[usize], proposal: &Proposal) {
        let ballot = proposal.vote().ballot;
        self.tell(0, voters, Message::Proposal(proposal.clone()));
        LIARS
            .into_iter()
            .for_each(|liar| self.tell(liar, voters, Message::Vote(ballot.sign(&self.keys[liar]))));
        self.until(|network| network.have_voted(voters, ballot));
    }

    /// Sends them a quorum of the four liars' signatures and five honest ones.
    fn prove(&mut self, to: &[usize], blocks: &[Block], ballot: Ballot) {
        let honest = self.network.borrow().votes[&ballot].clone().into_iter().take(5);
        let signatures =
            LIARS.map(|liar| (liar, ballot.sign(&self.keys[liar]).signature)).into_iter().chain(honest);
        let signatures = signatures.map(|(node, signature)| (NodeIndex(node as u8), signature)).collect();
        self.tell(
            0,
            to,
            Message::Chain(Chain { blocks: blocks.to_vec(), quorum: Quorum { ballot, signatures } }),
        );
    }

    fn notarize(&mut self, to: &[usize], proposal: &Proposal) {
        self.prove(to, std::slice::from_ref(&proposal.block), proposal.vote().ballot);
    }

    /// Gives P the liars' shares of that header, and Q's first node's, which was held back.
    fn certify_at_p(&mut self, height: Height) {
        let share = self.network.borrow().shares[&(Q[0], height)];
        for node in P {
            self.sim.inject(Q[0], node, &PeerMessage::HeaderShare(share));
            LIARS.into_iter().for_each(|liar| self.sim.sign_header_as(liar, node, share.header));
        }
        self.sim.run_for(60 * MS);
    }
}

/// Returns whether X votes to finalize B'. Either way, buyer 1 gets the first number.
fn x_casts_the_ninth_vote(failpoint: Option<Failpoint>) -> bool {
    let mut sim = Sim::new(Setup { failpoint, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    let finalized = |sim: &Sim| sim.status(X).unwrap().finalized;
    // Begin when the next block will be the first of its 5 s, and so a pin.
    while sim.elapsed() < 10 * SECOND || !(3_700_000..4_900_000).contains(&(sim.now().0 % 5_000_000)) {
        let before = finalized(&sim);
        sim.run_until(5 * SECOND, |sim| finalized(sim) > before);
    }
    sim.run_for(300 * MS);
    let (first, keys) = (finalized(&sim).next(), LIARS.map(|liar| sim.take_over(liar)));
    sim.kill(LIARS);
    sim.allow_second_final_block();
    let side = [0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 3];
    let network = Rc::new(RefCell::new(Network { side, ..Network::default() }));
    let meddled = network.clone();
    sim.meddle(move |sending| meddled.borrow_mut().meddle(sending));
    let mut story = Story { sim, network, keys };
    let (pq, px) = ([P, Q].concat(), [&P[..], &[X]].concat());

    // The first height has two notarized blocks, A and D.
    let (a, d) = (story.made_by(&P, first), story.made_by(&[X], first));
    let buyers = [story.sim.new_client(), story.sim.new_client()];
    let calls = buyers.clone().map(|buyer| story.sim.sign(&buyer, cell, "add", &encode(&1u64)));
    story.sim.send_to(P[0], calls[0].clone());
    story.sim.send_to(Q[0], calls[1].clone());
    story.sim.run_for(200 * MS);
    [&a, &d].into_iter().for_each(|block| story.get_votes(&Q, block));
    story.notarize(&[X], &d);
    story.notarize(&[&pq[..], &[X]].concat(), &a);
    story.notarize(&P, &d);

    // The second has three. X votes for B, and Q votes to finalize B'.
    let second = first.next();
    let (b, rival, d) = (story.made_by(&P, second), story.made_by(&Q, second), story.made_by(&[X], second));
    story.get_votes(&[X], &b);
    [&rival, &d].into_iter().for_each(|block| story.get_votes(&P, block));
    story.notarize(&Q, &rival);
    let ninth = Ballot::finalize(second, rival.block.hash());
    story.until(|network| network.have_voted(&Q, ninth));
    story.network.borrow_mut().side[Q[0]] = 4;
    let helpers = [&P[..], &Q[1..]].concat();
    story.notarize(&helpers, &b);
    story.notarize(&px, &d);

    // B's branch and D's both grow, until X has dropped the votes of that round. Then B's is finalized.
    let mut chain = vec![b.block];
    let last = loop {
        let height = chain.last().unwrap().height.next();
        let b = story.made_by(&P, height);
        story.get_votes(&Q[1..2], &b);
        chain.push(b.block.clone());
        let d = (height <= second.plus(16)).then(|| story.made_by(&[X], height));
        d.iter().for_each(|d| story.get_votes(&P, d));
        story.notarize(&helpers, &b);
        d.iter().for_each(|d| story.notarize(&px, d));
        story.sim.run_for(40 * MS);
        let ballot = Ballot::finalize(height, b.block.hash());
        if d.is_none() && story.network.borrow().have_voted(&P, ballot) {
            story.prove(&Q[..1], &chain, b.vote().ballot);
            story.until(|network| network.have_voted(&Q[..1], ballot));
            break ballot;
        }
    };
    story.prove(&pq[..5], &[], last);
    let confirmation = Ballot::confirm(last.height, last.block);
    story.until(|network| network.have_voted(&pq[..5], confirmation));
    story.prove(&pq[..5], &[], confirmation);
    story.until(|network| network.shares.contains_key(&(Q[0], last.height)));
    story.sim.run_for(200 * MS);

    // A is certified, and X fetches it as a snapshot. That takes X's tip back to the first height.
    assert!(story.sim.status(X).unwrap().notarized > second.plus(15));
    story.certify_at_p(first);
    assert!(
        story.sim.run_until(3 * SECOND, |sim| sim.status(X).unwrap().notarized == first),
        "{}",
        story.sim.describe()
    );
    story.notarize(&[X], &rival);
    story.sim.run_for(SECOND);
    assert_eq!(story.sim.status(X).unwrap().notarized, second);

    story.certify_at_p(last.height);
    let ticket = story.sim.send(&buyers[0], calls[0].clone());
    assert_eq!(story.sim.wait(&ticket).verdict, Verdict::Replied(encode(&1u64)));
    story.network.borrow().have_voted(&[X], ninth)
}

#[test]
fn a_node_that_a_snapshot_takes_back_from_a_dead_branch_casts_no_vote_that_would_fork() {
    assert!(!x_casts_the_ninth_vote(None));
}

#[test]
fn it_does_if_the_snapshot_lowers_its_mark() {
    assert!(x_casts_the_ninth_vote(Some(Failpoint::SnapshotLowersMark)));
}

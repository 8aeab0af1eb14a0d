//! One node of four hears only what the test tells it. Each story is one rule.

use tess_consensus::{Ballot, Message, Position, Proposal, Record, Step, SyncResponse};
use tess_protocol::{Block, NodeIndex, Opinion, Time};
use tess_signer::{Mark, Signer};

use crate::net::{Net, ms, secs};

struct Stage {
    net: Net,
    /// The voter is the last.
    ranking: Vec<NodeIndex>,
    parent: Block,
}

impl Stage {
    fn new() -> Self {
        Self::after(Net::subnet_of(4))
    }

    /// Waits for a round to begin, then lets the nodes say where they are and nothing more.
    fn after(mut net: Net) -> Self {
        let height = net.node(0).notarized().next();
        net.run_until(secs(30), |net| net.node(0).notarized() == height);
        net.run(ms(40));
        net.censor(|_, _, message| {
            !matches!(message, Message::SyncRequest(_) | Message::SyncResponse(_) | Message::Beacon(..))
        });
        let ranking = net.node(0).rounds().pop().expect("there is a current round").ranking;
        let parent =
            net.audit.proposed.values().find(|block| block.height == height).expect("it won").clone();
        Self { net, ranking, parent }
    }

    fn voter(&self) -> usize {
        self.ranking[3].0.into()
    }

    /// What the maker of `rank` would make.
    fn block(&self, rank: usize) -> Block {
        let (height, parent, maker) = (self.parent.height.next(), self.parent.hash(), self.ranking[rank]);
        let mut opinions = self.parent.opinions.clone();
        opinions.retain(|opinion| opinion.maker != maker);
        Block { height, parent, maker, time: self.net.now, opinions, ..Block::default() }
    }

    fn show(&mut self, block: &Block) {
        let proposal = Proposal::sign(block.clone(), &self.net.identities[usize::from(block.maker.0)]);
        self.net.inject(block.maker.0, self.voter(), Message::Proposal(proposal));
    }

    fn vote_as(&mut self, rank: usize, block: &Block) {
        let voter = self.ranking[rank].0;
        let vote =
            Ballot::notarize(block.height, block.hash()).sign(&self.net.identities[usize::from(voter)]);
        self.net.inject(voter, self.voter(), Message::Vote(vote));
    }

    fn has_voted(&self, step: Step, block: &Block) -> bool {
        let ballots = self.net.audit.votes.get(&(self.ranking[3], block.height));
        ballots.is_some_and(|cast| cast.contains(&Ballot { step, height: block.height, block: block.hash() }))
    }

    fn backs(&mut self, block: &Block) -> bool {
        self.show(block);
        self.net.run(secs(4));
        self.has_voted(Step::Notarize, block)
    }
}

fn backs_after(tamper: fn(&mut Block, &Block), mut stage: Stage) -> bool {
    let mut block = stage.block(0);
    tamper(&mut block, &stage.parent);
    stage.backs(&block)
}

/// An opinion in the name of the node `offset` places after the block's maker, which suspects so many nodes.
fn opinion(block: &Block, offset: u8, suspects: u8) -> Opinion {
    let (maker, suspects) = (NodeIndex((block.maker.0 + offset) % 4), (0..suspects).map(NodeIndex).collect());
    Opinion { maker, height: block.height, suspects }
}

#[test]
fn a_block_of_another_version_is_not_backed() {
    assert!(!backs_after(|block, _| block.version += 1, Stage::new()));
    assert!(!backs_after(|block, _| block.version -= 1, Stage::new()));
}

#[test]
fn a_maker_cannot_end_an_epoch_without_an_order() {
    use tess_protocol::{Epoch, EpochEnd, NextEpoch, PROTOCOL_VERSION};
    const NEXT: NextEpoch =
        NextEpoch { epoch: Epoch(1), version: PROTOCOL_VERSION, config: tess_crypto::Hash([0; 32]) };

    assert!(backs_after(|block, _| block.payload = Default::default(), Stage::new()));
    assert!(!backs_after(
        |it, _| (it.end, it.payload) = (EpochEnd::Last(NEXT), Default::default()),
        Stage::new()
    ));
    assert!(!backs_after(
        |it, _| (it.end, it.payload) = (EpochEnd::AfterLast, Default::default()),
        Stage::new()
    ));
}

#[test]
fn a_block_of_another_epoch_is_not_backed() {
    assert!(!backs_after(|block, _| block.epoch.0 += 1, Stage::new()));
}

#[test]
fn a_block_must_follow_its_parent_in_time_and_opinions() {
    assert!(backs_after(|_, _| {}, Stage::new()));
    assert!(!backs_after(|block, parent| block.time = parent.time, Stage::new()));
    assert!(backs_after(|block, _| block.opinions.push(opinion(block, 0, 1)), Stage::new()));
    assert!(!backs_after(|block, _| block.opinions.push(opinion(block, 1, 1)), Stage::new()));
    assert!(!backs_after(|block, _| block.opinions.push(opinion(block, 0, 2)), Stage::new()));
    assert!(!backs_after(|block, _| block.opinions.extend([opinion(block, 0, 1); 2]), Stage::new()));
    assert!(!backs_after(|block, parent| block.parent = parent.parent, Stage::new()));
}

#[test]
fn a_seventeenth_unfinalized_payload_is_not_backed() {
    let unfinalized = || {
        let mut net = Net::busy(4);
        net.censor(
            |_, _, message| matches!(message, Message::Vote(vote) if vote.ballot.step == Step::Finalize),
        );
        net.run(secs(4));
        Stage::after(net)
    };

    assert!(backs_after(|_, _| {}, unfinalized()));
    assert!(!backs_after(|block, _| block.payload.gas = 1, unfinalized()));
}

#[test]
fn a_second_block_disqualifies_its_maker() {
    let mut stage = Stage::new();
    assert!(stage.backs(&stage.block(0)));
    let runner_up = stage.block(1);
    assert!(!stage.backs(&runner_up));

    stage.show(&stage.block(0));

    assert!(stage.backs(&runner_up));
}

#[test]
fn a_stalemate_is_broken_for_a_worse_block_but_without_a_vote_to_finalize() {
    let mut stage = Stage::new();
    let (best, worse) = (stage.block(0), stage.block(1));
    assert!(stage.backs(&best));

    stage.vote_as(2, &worse);

    assert!(stage.backs(&worse));
    assert_eq!(stage.net.node(stage.ranking[3].0.into()).notarized(), worse.height);
    assert!(!stage.has_voted(Step::Finalize, &worse));
}

#[test]
fn a_logged_vote_to_finalize_bars_every_rival_even_the_nodes_own() {
    let mut stage = Stage::new();
    let (height, voter) = (stage.parent.height.next(), stage.voter());
    let mut disk = stage.net.processes[voter].disk.clone();
    disk.log.push(Record::Mark(Mark::entering(height.next())));

    stage.net.restart_on(voter, disk);
    stage.net.run(secs(4));

    assert!(stage.net.node(voter).is_caught_up());
    assert!(!stage.backs(&stage.block(0)));
    assert!(!stage.net.audit.votes.contains_key(&(stage.ranking[3], height)));
}

#[test]
fn reports_meant_for_an_earlier_life_do_not_count() {
    let mut stage = Stage::new();
    let voter = stage.voter();
    stage.net.censor(|_, _, _| true);
    stage.net.power_off([voter]);
    stage.net.run(ms(100));
    stage.net.start([voter]);
    let started = stage.net.now;
    let mut recovers_on = |started: Time| {
        for peer in 0..4 {
            let signer = Signer::new(stage.net.network.clone(), &stage.net.identities[peer], None, started);
            let round = Some(signer.report(NodeIndex(voter as u8), started));
            stage.net.inject(
                peer as u8,
                voter,
                Message::SyncResponse(SyncResponse {
                    position: Position::default(),
                    round,
                    first_height: None,
                    skipped_to: None,
                }),
            );
        }
        stage.net.run(secs(1));
        stage.net.node(voter).is_caught_up()
    };

    assert!(!recovers_on(started - ms(1)));
    assert!(recovers_on(started));
    assert!(!stage.net.node(voter).is_repaired(), "it may vote, but nothing has been finalized since");
}

#[test]
fn a_payload_that_is_lost_between_its_check_and_its_turn_is_not_backed() {
    let mut stage = Stage::new();
    let (mut block, voter) = (stage.block(2), stage.voter());
    block.payload.batches = vec![Default::default()];
    stage.show(&block);
    stage.net.run(ms(50));

    stage.net.processes[voter].has_lost_its_batches = true;

    assert!(!stage.backs(&block));
    stage.net.processes[voter].has_lost_its_batches = false;
    assert!(stage.backs(&block));
}

#[test]
fn its_own_block_that_a_peer_hands_back_bars_a_second() {
    let mut stage = Stage::new();
    let (own, voter) = (stage.block(3), stage.voter());
    let forgotten = Proposal::sign(own.clone(), &stage.net.identities[voter]);
    let peer = stage.ranking[0].0;

    stage.net.inject(peer, voter, Message::Vote(forgotten.vote()));
    stage.net.inject(peer, voter, Message::Proposal(forgotten));
    stage.net.run(secs(6));

    let made = stage.net.audit.proposed.values().filter(|block| block.maker == own.maker);
    assert!(made.filter(|block| block.height == own.height).all(|block| *block == own));
}

#[test]
fn a_block_dated_far_ahead_gets_no_vote_whoever_else_has_voted_for_it() {
    let mut stage = Stage::new();
    let block = Block { time: stage.net.now + secs(60), ..stage.block(0) };
    stage.vote_as(1, &block);

    assert!(!stage.backs(&block));
}

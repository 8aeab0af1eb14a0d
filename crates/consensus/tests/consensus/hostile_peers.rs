//! Single messages that no honest node would send.

use tess_consensus::{Ballot, Chain, Message, Position, Proposal, Quorum, Step, SyncRequest};
use tess_protocol::{Block, Height, NodeIndex, NodeSet};

use crate::net::{Net, Traffic, ms, secs};

/// A block that follows the newest finalized one, and that no node has made.
fn invented(net: &Net) -> Block {
    let (parent, _) = net.audit.chain.last().expect("something is finalized");
    Block { height: parent.height.next(), parent: parent.hash(), time: net.now, ..Block::default() }
}

/// A confirmation of `block`, as pairs of who is said to have signed and who has.
fn confirmation(net: &Net, block: &Block, signers: &[(u8, usize)]) -> Quorum {
    let ballot = Ballot::confirm(block.height, block.hash());
    let sign =
        |&(named, signer): &(u8, usize)| (NodeIndex(named), ballot.sign(&net.identities[signer]).signature);
    Quorum { ballot, signatures: signers.iter().map(sign).collect() }
}

#[test]
fn a_chain_is_taken_only_under_a_whole_genuine_quorum() {
    let is_taken = |signers: &[(u8, usize)], tamper: fn(&mut Chain)| {
        let mut net = Net::subnet_of(4);
        let block = invented(&net);
        let mut chain = Chain { quorum: confirmation(&net, &block, signers), blocks: vec![block.clone()] };
        tamper(&mut chain);
        net.inject(3, 0, Message::Chain(chain));
        net.run(ms(1));
        net.node(0).notarized() == block.height
    };
    let genuine = [(1, 1), (2, 2), (3, 3)];

    assert!(is_taken(&genuine, |_| {}));
    assert!(!is_taken(&genuine, |chain| chain.blocks[0].payload.gas = 1));
    assert!(!is_taken(&genuine, |chain| chain.blocks.clear()));
    assert!(!is_taken(&genuine, |chain| chain.quorum.ballot.step = Step::Notarize));
    assert!(!is_taken(&[(2, 2), (3, 3)], |_| {}));
    assert!(!is_taken(&[(3, 3), (3, 3), (3, 3)], |_| {}));
    assert!(!is_taken(&[(1, 3), (2, 2), (3, 3)], |_| {}));
    assert!(!is_taken(&[(2, 2), (3, 3), (200, 1)], |_| {}));
}

#[test]
fn a_block_in_another_makers_name_frames_nobody() {
    let mut net = Net::subnet_of(4);
    for gas in 0..2 {
        let mut block = Block { maker: NodeIndex(1), ..invented(&net) };
        block.payload.gas = gas;
        net.inject(3, 0, Message::Proposal(Proposal::sign(block, &net.identities[3])));
    }
    net.run(ms(1));

    assert_eq!(net.node(0).liars(), NodeSet::only(NodeIndex(3)));
}

#[test]
fn a_flood_of_blocks_votes_and_far_heights_leaves_two_blocks() {
    let mut net = Net::subnet_of(4);
    net.audit.excused.insert(NodeIndex(3));
    for junk in 0..1000 {
        for height in [invented(&net).height, Height(junk), Height(u64::MAX - junk)] {
            let mut block = Block { height, maker: NodeIndex(3), ..invented(&net) };
            block.payload.gas = junk;
            let proposal = Proposal::sign(block, &net.identities[3]);
            net.inject(3, 0, Message::Vote(proposal.vote()));
            net.inject(3, 0, Message::Proposal(proposal));
        }
    }
    net.run(ms(1));

    assert_eq!(net.node(0).rounds().pop().map(|round| round.proposed), Some(vec![NodeIndex(3); 2]));
    net.expect_progress(secs(3));
}

#[test]
fn a_flood_of_questions_gets_a_trickle_of_answers() {
    let mut net = Net::busy(4);
    net.run(secs(30));
    net.traffic = Traffic::default();

    for _ in 0..1000 {
        let (position, received) = (Position::default(), Default::default());
        net.inject(
            3,
            0,
            Message::SyncRequest(SyncRequest { position, wants_chain: true, received, nonce: None }),
        );
        net.run(ms(1));
    }

    assert!(net.traffic.bytes < 1_100_000, "{:?}", net.traffic);
}

#[test]
fn of_such_a_flood_only_a_few_votes_in_a_few_rounds_are_held() {
    let mut net = Net::subnet_of(4);
    net.power_off([3]);
    let round = invented(&net).height;
    for (ahead, gas) in (0..20).flat_map(|ahead| (0..50).map(move |gas| (ahead, gas))) {
        let mut block = Block { height: round.plus(ahead), maker: NodeIndex(3), ..invented(&net) };
        block.payload.gas = gas;
        let proposal = Proposal::sign(block, &net.identities[3]);
        net.inject(3, 0, Message::Vote(proposal.vote()));
        net.inject(3, 0, Message::Proposal(proposal));
    }
    net.run(ms(25));

    let rounds = 1 + 4;
    assert_eq!(net.node(0).held_from(NodeIndex(3)), (2 * rounds, 2 * 4 * rounds));
}

#[test]
fn a_gap_in_a_chain_is_filled_only_with_skip_blocks_and_only_if_it_is_short() {
    let is_taken = |skipped: usize, change: fn(&mut Block)| {
        let mut net = Net::subnet_of(4);
        net.tolerates_violations = true;
        let first = invented(&net);
        let mut last = first.skip_block();
        change(&mut last);
        (0..skipped).for_each(|_| last = last.skip_block());
        let quorum = confirmation(&net, &last, &[(1, 1), (2, 2), (3, 3)]);
        net.inject(3, 0, Message::Chain(Chain { quorum, blocks: vec![first, last.clone()] }));
        net.run(ms(1));
        net.node(0).finalized() == last.height
    };

    assert!(is_taken(100, |_| {}));
    assert!(!is_taken(100, |block| block.maker = NodeIndex(0)));
    assert!(!is_taken(40_000, |_| {}));
}

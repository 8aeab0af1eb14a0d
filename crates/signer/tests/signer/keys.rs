//! What the model takes on trust: that the signer demands real proofs, real reports and a synced mark.

use std::sync::Arc;

use tess_crypto::threshold::Shares;
use tess_crypto::{Hash, SecretKey};
use tess_protocol::{
    Addresses, Block, Epoch, EpochEnd, Header, Height, Identity, Network, NextEpoch, NodeIndex, SubnetId,
    Time,
};
use tess_signer::{Ballot, Finalized, Mark, Proof, Quorum, Signer, Step};

const NONCE: Time = Time(7);

/// Four nodes' keys, and node 0's signer.
struct Subnet {
    network: Arc<Network>,
    identities: Vec<Identity>,
    signer: Signer,
}

impl Subnet {
    fn starting() -> Self {
        Self::starting_in(Epoch::FIRST)
    }

    fn starting_in(epoch: Epoch) -> Self {
        let operator = SecretKey::from_seed([1; 32]).public();
        let (mut network, mut identities) = Network::deal([2; 32], operator, 1, 4, |_| Addresses::default());
        network.subnets[0].epoch = epoch;
        identities.iter_mut().for_each(|identity| identity.epoch = epoch);
        let network = Arc::new(network);
        Self { signer: Signer::new(network.clone(), &identities[0], None, NONCE), network, identities }
    }

    fn started() -> Self {
        let mut subnet = Self::starting();
        (1..=2).for_each(|peer| subnet.report(peer, peer, NodeIndex(0), NONCE));
        assert!(subnet.signer.try_start(Height(1)));
        subnet
    }

    fn report(&mut self, named: u8, signer: u8, asker: NodeIndex, nonce: Time) {
        let peer = Signer::new(self.network.clone(), &self.identities[usize::from(signer)], None, Time(0));
        self.signer.hear(NodeIndex(named), peer.report(asker, nonce));
    }

    fn prove(&self, ballot: Ballot, voters: &[usize]) -> Option<Proof> {
        let signatures = voters
            .iter()
            .map(|it| &self.identities[*it])
            .map(|it| (it.node.index, ballot.sign(it).signature));
        self.signer.committee().check_quorum(&Quorum { ballot, signatures: signatures.collect() })
    }

    fn finalize(&self, block: &Block) -> Finalized {
        let proof = self.prove(Ballot::confirm(block.height, block.hash()), &[1, 2, 3]);
        let Some(Proof::Finalized(proof)) = proof else { panic!("{proof:?}") };
        proof
    }

    fn votes_for(&mut self, block: &Block, parent: &Block) -> bool {
        let proof = self.finalize(parent).notarized();
        self.signer.vote_to_notarize(block, parent, proof).is_some()
    }

    fn confirms(&self, shown: &Block, proven: &Block) -> bool {
        let proof = self.prove(Ballot::finalize(proven.height, proven.hash()), &[1, 2, 3]);
        matches!(proof, Some(Proof::Confirmable(proof)) if self.signer.confirm(shown, proof).is_some())
    }

    fn signs_header(&mut self, block: &Block, root: u8, proof: Finalized) -> bool {
        let (height, time, root) = (block.height, block.time, Hash([root; 32]));
        let header = Header { subnet: SubnetId(0), height, time, block: block.hash(), root };
        self.signer.sign_header(&header, proof, &Shares::new(&header.message(self.network.id))).is_some()
    }
}

fn first_block() -> Block {
    Block::default().skip_block()
}

fn last_block() -> Block {
    let next =
        NextEpoch { epoch: Epoch(3), version: tess_protocol::PROTOCOL_VERSION, config: Hash::default() };
    Block { end: EpochEnd::Last(next), maker: NodeIndex(1), ..first_block() }
}

#[test]
fn only_a_quorum_of_different_nodes_makes_a_proof() {
    let (subnet, ballot) = (Subnet::starting(), Ballot::notarize(Height(1), first_block().hash()));

    assert!(subnet.prove(ballot, &[1, 2, 3]).is_some());
    assert!(subnet.prove(ballot, &[1, 2]).is_none());
    assert!(subnet.prove(ballot, &[1, 2, 2]).is_none());
}

#[test]
fn a_report_counts_only_if_that_peer_signed_it_for_this_start_of_this_node() {
    let mut subnet = Subnet::starting();
    subnet.report(1, 1, NodeIndex(0), NONCE);
    subnet.report(1, 1, NodeIndex(0), NONCE);
    subnet.report(0, 0, NodeIndex(0), NONCE);
    subnet.report(2, 1, NodeIndex(0), NONCE);
    subnet.report(2, 2, NodeIndex(3), NONCE);
    subnet.report(2, 2, NodeIndex(0), Time(6));

    assert!(!subnet.signer.try_start(Height(1)));
    assert!(
        subnet
            .signer
            .vote_to_notarize(&first_block(), &Block::default(), Finalized::genesis().notarized())
            .is_none()
    );
    subnet.report(2, 2, NodeIndex(0), NONCE);
    assert!(subnet.signer.try_start(Height(1)));
}

#[test]
fn a_vote_needs_a_proof_of_that_very_parent() {
    let (mut subnet, genesis) = (Subnet::started(), Finalized::genesis().notarized());
    let too_high = Block { height: Height(2), ..first_block() };
    let of_another_parent = Block { parent: first_block().hash(), ..first_block() };

    assert!(subnet.signer.vote_to_notarize(&too_high, &Block::default(), genesis).is_none());
    assert!(subnet.signer.vote_to_notarize(&of_another_parent, &Block::default(), genesis).is_none());
    assert!(subnet.signer.vote_to_notarize(&first_block(), &Block::default(), genesis).is_some());
}

#[test]
fn a_vote_is_signed_only_once_its_own_mark_is_on_disk() {
    let mut signer = Subnet::started().signer;
    let mut permit = || {
        signer.vote_to_notarize(&first_block(), &Block::default(), Finalized::genesis().notarized()).unwrap()
    };
    let (first, second) = (permit(), permit());

    signer.synced(Mark::entering(Height(1)));
    assert!(signer.sign(first).is_none());
    signer.synced(signer.mark());
    assert!(signer.sign(second).is_some());
}

#[test]
fn one_header_is_signed_at_each_height_and_only_for_the_final_block() {
    let (mut subnet, first) = (Subnet::started(), first_block());
    let (rival, second) = (Block { time: Time(5), ..first.clone() }, first.skip_block());
    let of_second = subnet.finalize(&second);
    let of_first = of_second.of_parent(&second).unwrap();

    assert!(of_second.of_parent(&rival.skip_block()).is_none());
    assert!(!subnet.signs_header(&rival, 0, of_first));
    assert!(subnet.signs_header(&first, 0, of_first));
    assert!(!subnet.signs_header(&first, 1, of_first));
    assert!(subnet.signs_header(&second, 1, of_second));
}

#[test]
fn a_header_cannot_be_used_to_get_a_share_of_something_else() {
    let (mut subnet, block) = (Subnet::started(), first_block());
    let header = Header {
        subnet: SubnetId(0),
        height: block.height,
        time: block.time,
        block: block.hash(),
        root: Hash::default(),
    };

    assert!(subnet.signer.sign_header(&header, subnet.finalize(&block), &Shares::new(b"a draw")).is_none());
}

#[test]
fn a_draw_waits_until_its_height_is_final_and_a_repair_until_the_mark_is_synced() {
    let mut subnet = Subnet::started();
    assert!(subnet.signer.sign_draw(Height(1), Default::default()).is_none());

    assert!(!subnet.signer.note_final(subnet.finalize(&first_block())), "repaired in the round of its start");
    assert!(subnet.signer.sign_draw(Height(1), Default::default()).is_some());
    assert!(subnet.signer.note_final(subnet.finalize(&first_block().skip_block())));

    assert!(!subnet.signer.is_repaired());
    subnet.signer.synced(subnet.signer.mark());
    assert!(subnet.signer.is_repaired());
}

#[test]
fn a_finalization_from_below_the_round_of_the_start_confirms_nothing() {
    let (mut subnet, first) = (Subnet::starting(), first_block());
    let second = first.skip_block();
    let [of_first, of_second] = [&first, &second].map(|block| {
        let proof = subnet.prove(Ballot::finalize(block.height, block.hash()), &[1, 2, 3]);
        let Some(Proof::Confirmable(proof)) = proof else { panic!("{proof:?}") };
        proof
    });
    let mark = Mark::entering(Height(2));
    subnet.signer = Signer::new(subnet.network.clone(), &subnet.identities[0], Some(mark), NONCE);
    assert!(subnet.signer.confirm(&second, of_second).is_none());

    (1..=2).for_each(|peer| subnet.report(peer, peer, NodeIndex(0), NONCE));
    assert!(subnet.signer.try_start(Height(2)));

    assert!(subnet.signer.confirm(&first, of_first).is_none());
    let vote = subnet.signer.confirm(&first, of_second.of_parent(&second).unwrap()).unwrap().vote();
    assert_eq!(vote.ballot, Ballot::confirm(first.height, first.hash()));
}

#[test]
fn a_finalization_is_final_only_with_the_good_votes_of_all_and_never_past_a_stop() {
    let (subnet, block) = (Subnet::starting(), first_block());
    let ballot = Ballot::finalize(block.height, block.hash());
    assert!(matches!(subnet.prove(ballot, &[0, 1, 2, 3]), Some(Proof::Finalized(_))));
    assert!(matches!(subnet.prove(ballot, &[1, 2, 3]), Some(Proof::Confirmable(_))));
    assert_eq!(subnet.prove(ballot, &[1, 2, 3, 3]), None);

    let sign =
        |voter: u8| (NodeIndex(voter), ballot.sign(&subnet.identities[usize::from(voter.max(1))]).signature);
    let with_a_forgery = Quorum { ballot, signatures: (0..4).map(sign).collect() };
    assert_eq!(subnet.signer.committee().check_quorum(&with_a_forgery), None);

    let past_stop = Ballot { step: Step::FinalizePastStop, ..ballot };
    assert_eq!(subnet.prove(past_stop, &[0, 1, 2, 3]), None);
    assert!(matches!(subnet.prove(past_stop, &[1, 2, 3]), Some(Proof::Confirmable(_))));
}

/// This is why an upgrade can be called off while at most f nodes have run the new release.
#[test]
fn f_honest_nodes_and_f_liars_cannot_make_a_signer_start() {
    let mut subnet = Subnet::starting();
    subnet.report(3, 3, NodeIndex(0), NONCE);

    assert!(!subnet.signer.try_start(Height(u64::MAX)));
}

/// The peers report round 1, so W is 1 unless the node's own log has the final block.
#[test]
fn a_final_block_raises_the_round_of_the_start_only_if_it_was_known_before_the_reports() {
    for is_from_log in [false, true] {
        let (mut subnet, second) = (Subnet::starting(), first_block().skip_block());
        let proof = subnet.finalize(&second);
        if is_from_log {
            assert!(!subnet.signer.note_final(proof));
        }
        (1..=2).for_each(|peer| subnet.report(peer, peer, NodeIndex(0), NONCE));
        assert!(!subnet.signer.note_final(proof));

        assert!(subnet.signer.try_start(Height(3)));

        assert_eq!(subnet.signer.mark(), Mark::entering(Height(3)));
        assert!(!subnet.signer.is_repaired());
        subnet.signer.synced(subnet.signer.mark());
        assert_eq!(subnet.signer.is_repaired(), !is_from_log);
        assert_eq!(subnet.signs_header(&second, 1, proof), !is_from_log);
    }
}

#[test]
fn reports_votes_and_blocks_of_another_epoch_do_not_count_though_the_keys_are_the_same() {
    let (old, mut new) = (Subnet::starting(), Subnet::starting_in(Epoch(3)));
    for peer in &old.identities[1..] {
        let report = Signer::new(old.network.clone(), peer, None, Time(0)).report(NodeIndex(0), NONCE);
        new.signer.hear(peer.node.index, report);
    }
    assert!(!new.signer.try_start(Height(1)));
    (1..=2).for_each(|peer| new.report(peer, peer, NodeIndex(0), NONCE));
    assert!(new.signer.try_start(Height(1)));

    let first = last_block().first_of_next_epoch().unwrap();
    let block = first.skip_block();
    assert!(!new.votes_for(&first_block(), &Block::default()));
    assert!(new.votes_for(&block, &first));

    let ballot = Ballot::finalize(block.height, block.hash());
    assert!(new.prove(ballot, &[1, 2, 3]).is_some());
    new.identities[3].epoch = Epoch::FIRST;
    assert!(new.prove(ballot, &[1, 2, 3]).is_none());
}

#[test]
fn a_block_gets_a_vote_only_if_it_says_truly_whether_it_follows_a_last_block() {
    let (mut subnet, last) = (Subnet::started(), last_block());
    let after = last.skip_block();
    let mut with_gas = after.clone();
    with_gas.payload.gas = 1;

    assert!(!subnet.votes_for(&Block { end: EpochEnd::AfterLast, ..first_block() }, &Block::default()));
    for end in [EpochEnd::NotReached, last.end] {
        assert!(!subnet.votes_for(&Block { end, ..after.clone() }, &last));
        assert!(!subnet.votes_for(&Block { end, ..after.skip_block() }, &after));
    }
    assert!(!subnet.votes_for(&with_gas, &last));
    assert!(subnet.votes_for(&after, &last));
}

#[test]
fn no_vote_can_make_a_descendant_of_a_last_block_final() {
    let (mut subnet, last) = (Subnet::started(), last_block());
    let after = last.skip_block().skip_block();
    let later = after.skip_block();
    let disguised = Block { end: EpochEnd::NotReached, ..later.clone() };
    let [of_after, of_later] = [&after, &later].map(|block| subnet.finalize(block).notarized());

    assert_eq!(
        subnet.signer.vote_to_finalize(&after, of_after).unwrap().ballot().step,
        Step::FinalizePastStop
    );
    assert!(subnet.signer.vote_to_finalize(&disguised, of_later).is_none());
    assert!(!subnet.confirms(&later, &later) && !subnet.confirms(&disguised, &later));
    assert!(subnet.confirms(&last, &last));
}

#[test]
fn no_vote_is_cast_once_the_last_header_is_chosen() {
    let rival = first_block().skip_block().skip_block();
    for (stop, may_vote) in [(first_block(), true), (last_block(), false)] {
        let mut subnet = Subnet::started();
        let header = Header {
            subnet: SubnetId(0),
            height: stop.height,
            time: stop.time,
            block: stop.hash(),
            root: Hash::default(),
        };
        let (proof, of_rival) = (subnet.finalize(&stop), subnet.finalize(&rival).notarized());

        assert!(subnet.signer.choose_stop_header(header, &stop, proof));

        assert_eq!(subnet.signer.vote_to_finalize(&rival, of_rival).is_some(), may_vote);
        assert_eq!(subnet.confirms(&rival, &rival), may_vote);
        assert_eq!(subnet.votes_for(&rival.skip_block(), &rival), may_vote);
    }
}

#[test]
fn an_epoch_cannot_begin_on_a_block_of_the_one_before() {
    let (mut subnet, last) = (Subnet::starting_in(Epoch(3)), last_block());
    (1..=2).for_each(|peer| subnet.report(peer, peer, NodeIndex(0), NONCE));
    assert!(subnet.signer.try_start(Height(1)));

    assert!(!subnet.votes_for(&Block { epoch: Epoch(3), ..first_block() }, &Block::default()));
    assert!(!subnet.votes_for(&last.first_of_next_epoch().unwrap(), &last));
}

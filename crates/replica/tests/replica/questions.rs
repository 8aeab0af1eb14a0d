//! Rule `peers.budget`: a peer's questions cannot make a replica use up the budget that the peer has for it.

use std::time::Duration;

use tess_protocol::{NodeId, NodeIndex, SubnetId};
use tess_replica::{Core, Effect, Input, PeerMessage};

use crate::other_subnets::{START, replica};

#[test]
fn a_steady_flood_of_small_questions_gets_at_most_500_answers_a_second() {
    let (mut replica, liar) = (replica(), NodeId { subnet: SubnetId(0), index: NodeIndex(1) });
    let is_answer =
        |effect: &Effect| matches!(effect, Effect::Send { message: PeerMessage::Snapshots(_), .. });
    let mut answers = 0;

    for now in (0..20_000).map(|count| START + Duration::from_micros(500) * count) {
        replica.handle(now, Input::Peer(liar, PeerMessage::FetchSnapshots));
        answers += replica.poll(now).into_iter().filter(is_answer).count();
    }

    // Ten seconds' worth, and four that were saved up.
    assert!((6_900..=7_001).contains(&answers), "{answers} answers");
}

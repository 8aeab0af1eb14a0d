use std::cell::{Cell, RefCell};

use tess_ceremony::{Message, Report, Stop};
use tess_crypto::{Hash, Signature};
use tess_protocol::NodeId;

use crate::room::{Ending, Room, id};

/// Holds a ceremony of two subnets, in which node 0.2 rewrites what it sends to node 0.1.
async fn cheat(rewrite: impl Fn(&mut Message)) -> Vec<(NodeId, Ending)> {
    let tamper = |from, to, mut message| {
        if (from, to) == (id(0, 2), id(0, 1)) {
            rewrite(&mut message);
        }
        Some(message)
    };
    Room::with_subnets(&[4, 4]).await.hold(&tamper).await
}

#[track_caller]
pub(crate) fn assert_all_name(
    endings: Vec<(NodeId, anyhow::Result<impl std::fmt::Debug>)>,
    culprit: NodeId,
    fault: &str,
) {
    for (node, ending) in endings.into_iter().filter(|(node, _)| *node != culprit) {
        let stop: Stop = ending.expect_err("it should have stopped").downcast().unwrap();
        assert_eq!(stop.culprits, [culprit], "node {node}: {stop}");
        assert!(stop.to_string().contains(&format!("(node {culprit}) {fault}")), "node {node}: {stop}");
    }
}

#[tokio::test]
async fn a_dealer_that_gives_one_member_a_false_share_is_named_by_everyone() {
    let endings = cheat(|message| {
        if let Message::Dealing([_, (_, share)]) = message {
            share[31] ^= 1;
        }
    });
    assert_all_name(endings.await, id(0, 2), "dealt a false share");
}

#[tokio::test]
async fn a_dealer_whose_polynomial_would_lower_the_threshold_is_named() {
    let endings = cheat(|message| {
        if let Message::Dealing([low, high]) = message {
            *high = low.clone();
        }
    });
    assert_all_name(endings.await, id(0, 2), "dealt a false share: invalid dealer commitment degree");
}

#[tokio::test]
async fn a_dealer_that_shows_one_member_another_polynomial_stops_the_ceremony() {
    let (spare, cheat) = (RefCell::new(None), Cell::new(id(0, 0)));
    // Of nodes 0.0 and 0.2, the second to deal passes the first's true dealing for 0.1 off as its own.
    let tamper = |from, to, message: Message| match message {
        Message::Dealing(_) if to == id(0, 1) && (from == id(0, 0) || from == id(0, 2)) => {
            cheat.set(from);
            Some(spare.borrow_mut().get_or_insert(message).clone())
        }
        message => Some(message),
    };
    let endings = Room::with_subnets(&[4]).await.hold(&tamper).await;

    for (_, ending) in endings {
        let stop: Stop = ending.unwrap_err().downcast().unwrap();
        assert_eq!((stop.witness, stop.culprits), (id(0, 1), vec![cheat.get()]));
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_dealt_until_every_member_has_pledged() {
    let tamper = |from, _, message| {
        assert!(from == id(0, 2) || !matches!(message, Message::Dealing(_)));
        (from != id(0, 2) || matches!(message, Message::Present(_))).then_some(message)
    };
    let endings = Room::with_subnets(&[4]).await.hold_in_memory(&tamper).await;
    assert_all_name(endings, id(0, 2), "sent no pledge in time");
}

#[tokio::test(start_paused = true)]
async fn a_member_that_splits_the_others_between_two_attempts_is_named_however_it_splits_them() {
    for misled in 1..6 {
        let tamper = |from, to: NodeId, message| match message {
            Message::Present(_) if from == id(0, 6) && to.index.0 < misled => {
                Some(Message::Present(Hash::default()))
            }
            // It backs each member's own view.
            Message::Pledge { mut nonces, commitments } if from == id(0, 6) && to.index.0 < misled => {
                nonces[6] = Hash::default();
                Some(Message::Pledge { nonces, commitments })
            }
            message => Some(message),
        };
        let endings = Room::with_subnets(&[7]).await.hold_in_memory(&tamper).await;
        assert_all_name(endings, id(0, 6), "sent different greetings");
    }
}

#[tokio::test(start_paused = true)]
async fn f_members_that_misreport_the_greetings_get_nobody_blamed() {
    let tamper = |from: NodeId, _, mut message| {
        if let (5.., Message::Pledge { nonces, .. }) = (from.index.0, &mut message) {
            nonces.fill(Hash::default());
        }
        Some(message)
    };
    let endings = Room::with_subnets(&[7]).await.hold_in_memory(&tamper).await;
    assert!(endings.iter().all(|(_, ending)| ending.is_ok()));
}

#[tokio::test]
async fn a_false_receipt_or_transcript_is_named() {
    let endings = cheat(|message| {
        if let Message::Receipt(receipts) = message {
            receipts.reverse();
        }
    });
    assert_all_name(endings.await, id(0, 2), "sent a false receipt");

    let endings = cheat(|message| {
        if let Message::Transcript(transcripts) = message {
            transcripts.reverse();
        }
    });
    assert_all_name(endings.await, id(0, 2), "sent a transcript that is not its own");
}

#[tokio::test]
async fn a_member_that_tells_another_subnet_false_keys_is_named() {
    let tamper = |from, to, mut message| {
        if let (true, Message::Outcome(groups)) = ((from, to) == (id(0, 2), id(1, 3)), &mut message) {
            groups[1].key = groups[1].members[2];
        }
        Some(message)
    };
    let endings = Room::with_subnets(&[4, 4]).await.hold(&tamper).await;
    assert_all_name(endings, id(0, 2), "announced other keys");
}

#[tokio::test]
async fn nobody_gets_a_network_file_that_a_member_has_not_signed() {
    let tamper = |from, _, message| match message {
        Message::SignOff(_) if from == id(0, 2) => Some(Message::SignOff(Signature([7; 64]))),
        message => Some(message),
    };
    let endings = Room::with_subnets(&[4, 4]).await.hold(&tamper).await;
    assert_all_name(endings, id(0, 2), "signed another network file");
}

#[tokio::test(start_paused = true)]
async fn an_absent_member_is_named_and_nothing_is_dealt() {
    let mut room = Room::with_subnets(&[4, 4]).await;
    room.send_home(id(0, 3));
    let tamper = |_, _, message| {
        assert!(!matches!(message, Message::Dealing(_)));
        Some(message)
    };

    assert_all_name(room.hold_in_memory(&tamper).await, id(0, 3), "sent no greeting in time");
}

#[tokio::test(start_paused = true)]
async fn a_member_that_withholds_a_receipt_is_named_and_its_share_is_not_published() {
    let (room, transcripts) = (Room::with_subnets(&[4, 4]).await, Cell::new(0));
    let tamper = |from, to, message| {
        transcripts
            .update(|sent| sent + u32::from(from == id(0, 1) && matches!(message, Message::Transcript(_))));
        let is_withheld = (from, to) == (id(0, 2), id(0, 1))
            && !matches!(message, Message::Present(_) | Message::Pledge { .. } | Message::Dealing(_));
        (!is_withheld).then_some(message)
    };

    // The others are left waiting for node 0.1, and yet do not blame it.
    assert_all_name(room.hold_in_memory(&tamper).await, id(0, 2), "sent no receipt in time");
    assert_eq!(transcripts.get(), 0);
}

/// Node 0.2 sends node 0.1 a report in place of its dealing, and tells nobody else. `report` is given node 0.2's greeting.
async fn whisper(room: Room, report: impl Fn(Hash) -> Message) -> Vec<(NodeId, Ending)> {
    let greeting = Cell::new(Hash::default());
    let tamper = |from, to, message| match message {
        Message::Present(own) if from == id(0, 2) => {
            greeting.set(own);
            Some(message)
        }
        Message::Dealing(_) if (from, to) == (id(0, 2), id(0, 1)) => Some(report(greeting.get())),
        Message::Blame { .. } if from == id(0, 2) => None,
        message => Some(message),
    };
    room.hold_in_memory(&tamper).await
}

fn accusation(witness: NodeId, greeting: Hash) -> Report {
    Report { witness, greeting, culprits: vec![id(0, 3)], fault: "cheated".into() }
}

/// Bug 572.
#[tokio::test(start_paused = true)]
async fn whoever_reports_in_the_name_of_another_is_named_by_everyone() {
    let room = Room::with_subnets(&[4]).await;
    let sign = room.signer(id(0, 2));

    let endings = whisper(room, |greeting| sign(accusation(id(0, 0), greeting))).await;

    assert_all_name(endings, id(0, 2), "forged a report");
}

/// Bug 572.
#[tokio::test(start_paused = true)]
async fn whoever_replays_a_report_of_an_earlier_attempt_is_named_by_everyone() {
    let (mut first, kept) = (Room::with_subnets(&[4]).await, RefCell::new(None));
    let second = first.again().await;
    (1..4).for_each(|index| first.send_home(id(0, index)));
    first.hold_in_memory(&|_, _, message| kept.replace(Some(message)).and(None)).await;

    let endings = whisper(second, |_| kept.take().unwrap()).await;

    assert_all_name(endings, id(0, 2), "replayed a report");
}

/// Bug 572.
#[tokio::test(start_paused = true)]
async fn a_member_that_stops_on_an_accusation_which_it_alone_heard_is_not_blamed() {
    let room = Room::with_subnets(&[4]).await;
    let sign = room.signer(id(0, 2));

    for (node, ending) in whisper(room, |greeting| sign(accusation(id(0, 2), greeting))).await {
        let stop: Stop = ending.unwrap_err().downcast().unwrap();
        assert_eq!(stop.witness, id(0, 2), "node {node}: {stop}");
        assert!(stop.to_string().contains("(node 0.2) says that"), "node {node}: {stop}");
    }
}

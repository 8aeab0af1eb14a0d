//! Streams between whole subnets. See `journal/stream-credit.md`.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tess_consensus::{Message, Proposal};
use tess_protocol::{CellId, CertifiedSlice, Endorsement, NodeIndex, NodeSet, decode, encode};
use tess_replica::{PeerMessage, StreamMessage};
use tess_sim::{Lie, Sending, Setup, Sim, Strategy, Streams, WorkerKind};
use tess_state::Witness;

use crate::stories::{SECOND, add_at, metric};

/// Two subnets of 13, with a cell on each.
fn pair() -> (Sim, CellId, CellId) {
    let mut sim = Sim::new(Setup { subnets: 2, real_signatures: false, ..Setup::default() });
    let (here, there) = (sim.install_probe(0, 1), sim.install_probe(1, 1));
    (sim, here, there)
}

fn overhear(sim: &mut Sim) -> Rc<RefCell<Vec<StreamMessage>>> {
    let messages = Rc::new(RefCell::new(Vec::new()));
    let heard = messages.clone();
    sim.meddle(move |sending| {
        if let PeerMessage::Stream(message) = &sending.message {
            heard.borrow_mut().push(message.clone());
        }
    });
    messages
}

/// What subnet 0 of a [`pair`] sends for its first call across.
fn first_slice() -> CertifiedSlice {
    let (mut sim, here, there) = pair();
    let heard = overhear(&mut sim);
    sim.call::<u64>(here, "run", &add_at(there));
    let slice = |message| if let StreamMessage::Slice(slice) = message { Some(slice) } else { None };
    heard.take().into_iter().find_map(slice).unwrap()
}

/// Has every node of subnet 0 send its partner the slice, signed with `keys` in the name of `signers`.
fn forge(sim: &mut Sim, mut slice: CertifiedSlice, signers: &[u8], keys: &[usize]) {
    let header = slice.endorsement.header;
    let sign = |liar: &usize| {
        let identity = sim.take_over(*liar);
        identity
            .voting
            .sign(Endorsement::NAMESPACE, &Endorsement::message(identity.network, identity.epoch, &header))
    };
    slice.endorsement.signatures = keys.iter().map(sign).collect();
    slice.endorsement.signers = signers.iter().copied().map(NodeIndex).collect();
    for message in [StreamMessage::Probe, StreamMessage::Slice(slice)].map(PeerMessage::Stream) {
        (0..13).for_each(|node| sim.inject(node, 13 + node, &message));
        sim.run_for(3 * SECOND);
    }
}

/// Sends 20 calls a second across for 10 seconds. Returns how many were not answered `within` that of their sending.
fn late_crossings(sim: &mut Sim, here: CellId, there: CellId, within: Duration) -> usize {
    let step = SECOND / 20;
    let (steps_allowed, mut calls, mut late) = (within.div_duration_f64(step) as usize, Vec::new(), 0);
    for now in 0..200 + steps_allowed {
        let client = sim.new_client();
        calls.extend((now < 200).then(|| sim.begin_call(&client, here, "run", &add_at(there))));
        let due = now.checked_sub(steps_allowed).map(|sent| &calls[sent]);
        late += usize::from(due.is_some_and(|call| !matches!(call.answer(), Some(Ok(_)))));
        sim.run_for(step);
    }
    late
}

#[test]
fn it_takes_nine_of_thirteen_to_forge_a_slice() {
    let slice = first_slice();

    // The same keys, in a world where that call was never made.
    let count_after_forgery = |signers: &[u8], keys: &[usize]| {
        let (mut sim, _, there) = pair();
        forge(&mut sim, slice.clone(), signers, keys);
        sim.read::<u64>(there, b"count")
    };

    let (eight, nine) = ([0, 1, 2, 3, 4, 5, 6, 7], [0, 1, 2, 3, 4, 5, 6, 7, 8]);
    assert_eq!(count_after_forgery(&[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4]), None);
    assert_eq!(count_after_forgery(&eight, &eight.map(usize::from)), None);
    assert_eq!(count_after_forgery(&nine, &eight.map(usize::from)), None);
    assert_eq!(count_after_forgery(&nine, &[0, 1, 2, 3, 4, 5, 6, 7, 7]), None);
    assert_eq!(count_after_forgery(&[0, 1, 2, 3, 4, 5, 6, 7, 13], &[0, 1, 2, 3, 4, 5, 6, 7, 13]), None);
    assert_eq!(count_after_forgery(&nine, &nine.map(usize::from)), Some(1));
}

/// Rule `epoch.slices`. The maker puts the slice in its blocks itself, so only the voters check it.
#[test]
fn a_lying_maker_cannot_pass_off_a_slice_of_a_retired_or_unknown_epoch() {
    use tess_consensus::{Message, Proposal};
    use tess_protocol::{Batch, Block, Epoch, Payload, limits};
    let slice = first_slice();
    let count_after_forgery = |handovers: u32, named: u32| {
        let ((mut sim, _, there), mut slice) = (pair(), slice.clone());
        (0..handovers).for_each(|_| _ = sim.hand_over(0, Some(&[])));
        sim.run_for(SECOND);
        slice.endorsement.epoch = Epoch(named);
        let maker = sim.take_over(13);
        sim.start([13]);
        let batch = std::sync::Arc::new(Batch::seal(0, &[], &[slice], &[]).signed_by(&maker));
        let payload = Payload { batches: vec![batch.id()], gas: limits::BLOCK_GAS_MAX };
        sim.meddle(move |sending| {
            if let PeerMessage::Consensus(_, Message::Proposal(made)) = &mut sending.message
                && (sending.from, made.block.maker) == (13, NodeIndex(0))
            {
                *made = Proposal::sign(Block { payload: payload.clone(), ..made.block.clone() }, &maker);
            }
        });
        for _ in 0..8 {
            (14..26).for_each(|node| sim.inject(13, node, &PeerMessage::Batch(batch.clone())));
            sim.run_for(8 * SECOND);
        }
        sim.read::<u64>(there, b"count")
    };

    assert_eq!(count_after_forgery(0, 0), Some(1));
    assert_eq!(count_after_forgery(0, 1), None);
    assert_eq!(count_after_forgery(1, 0), None);
}

#[test]
fn a_slice_that_cannot_be_decoded_raises_an_alert_and_the_subnet_goes_on() {
    let (mut slice, (mut sim, _, there)) = (first_slice(), pair());
    let mut witness = slice.witness.to_vec();
    // The kind of message follows its address.
    let address = witness.windows(8).position(|bytes| bytes == encode(&there)).unwrap();
    witness[address + 8] = 99;
    slice.endorsement.header.root = Witness::parse(&witness).unwrap().root();
    slice.witness = witness.into();

    forge(&mut sim, slice, &[0, 1, 2, 3, 4, 5, 6, 7, 8], &[0, 1, 2, 3, 4, 5, 6, 7, 8]);

    let alert = (r#"tess_stream_stopped{from="0"}"#.to_owned(), 1);
    assert!((13..26).all(|node| sim.status(node).unwrap().metrics.contains(&alert)));
    let before = sim.status(13).unwrap().finalized;
    sim.run_for(6 * SECOND);
    assert!((1..=5).contains(&sim.status(13).unwrap().finalized.above(before)), "it should be idle");
    assert_eq!(sim.call::<u64>(there, "run", &vec![probe::Op::Add(1)]), 1);
}

#[test]
fn a_busy_stream_costs_each_node_under_half_a_message_a_round_and_its_previews_about_one() {
    let (mut sim, here, there) = pair();
    let heard = overhear(&mut sim);
    let rounds = |sim: &Sim| [0, 13].map(|node| sim.status(node).unwrap().finalized.0).iter().sum::<u64>();
    let before = rounds(&sim);

    assert_eq!(late_crossings(&mut sim, here, there, SECOND), 0);

    let is_for_preview = |it: &StreamMessage| {
        matches!(
            it,
            StreamMessage::PreviewRequest(_) | StreamMessage::Signature(..) | StreamMessage::Preview(_)
        )
    };
    // Requests that are passed on stay within their subnet, and share the writes of votes. `counts` bounds them.
    let crossing = heard.take().into_iter().filter(|it| !matches!(it, StreamMessage::PreviewRequestOf(..)));
    let (previews, others): (Vec<_>, Vec<_>) = crossing.partition(is_for_preview);
    let (previews, messages, rounds) = (previews.len() as u64, others.len() as u64, rounds(&sim) - before);
    assert!(messages < rounds * 13 / 2, "{messages} messages in {rounds} rounds");
    assert!((1..rounds * 13).contains(&previews), "{previews} messages for previews in {rounds} rounds");
}

#[test]
fn a_call_after_a_pause_crosses_promptly_and_then_the_streams_fall_silent() {
    let (mut sim, here, there) = pair();
    late_crossings(&mut sim, here, there, SECOND);

    for pause in [1, 2, 4, 8] {
        sim.run_for(pause * SECOND);
        let client = sim.new_client();
        let call = sim.begin_call(&client, here, "run", &add_at(there));
        sim.run_for(SECOND);
        assert!(call.answer().is_some(), "after {pause} s");
    }

    // Each node renews its spent credit once, in its next turn.
    sim.run_for(5 * SECOND);
    let heard = overhear(&mut sim);
    sim.run_for(60 * SECOND);
    let heard = heard.take();
    assert!(heard.len() <= 26 && heard.iter().all(|it| matches!(it, StreamMessage::Request(_))), "{heard:?}");
}

#[test]
fn streams_get_past_four_liars_at_each_end() {
    for lie in [Lie::Equivocate, Lie::Corrupt] {
        let (mut sim, here, there) = pair();
        late_crossings(&mut sim, here, there, SECOND);

        sim.lie((0..4).chain(17..21), lie);

        assert_eq!(late_crossings(&mut sim, here, there, 2 * SECOND), 0, "{lie:?}");
        assert_eq!(sim.read(there, b"count"), Some(400u64));
    }
}

/// Has these nodes help to make certificates, but spoil the signatures that go with their shares.
fn spoil_signatures(sim: &mut Sim, liars: &'static [usize]) {
    sim.meddle(move |sending| {
        if let PeerMessage::HeaderShare(share) = &mut sending.message
            && liars.contains(&sending.from)
        {
            share.signature.0[0] ^= 1;
        }
    });
}

#[test]
fn good_shares_with_bad_signatures_do_not_delay_streams() {
    let (mut sim, here, there) = pair();
    spoil_signatures(&mut sim, &[0, 1, 2, 3, 17, 18, 19, 20]);

    assert_eq!(late_crossings(&mut sim, here, there, SECOND), 0);
}

#[test]
fn liars_cannot_help_a_subnet_to_outrun_an_honest_node_whose_signature_is_needed() {
    let (mut sim, here, there) = pair();
    spoil_signatures(&mut sim, &[0, 1, 2, 3]);
    sim.slow([4], WorkerKind::State, SECOND);

    for _ in 0..4 {
        late_crossings(&mut sim, here, there, SECOND);
    }

    assert_eq!(late_crossings(&mut sim, here, there, 10 * SECOND), 0);
}

#[test]
fn a_stream_resumes_after_every_request_has_been_lost() {
    for restarted in [0..13, 13..26] {
        let (mut sim, here, there) = pair();
        sim.call::<u64>(here, "run", &add_at(there));
        sim.run_for(20 * SECOND);

        sim.kill(restarted.clone());
        sim.start(restarted);
        sim.run_for(5 * SECOND);

        assert_eq!(late_crossings(&mut sim, here, there, SECOND), 0);
    }
}

/// For 10 seconds, puts 160 kB a second into the stream for each of `copies`, and sends 20 small calls a second across.
/// Returns how long those waited, shortest first.
fn waits_beside_bulk(sim: &mut Sim, here: CellId, there: CellId, copies: u32) -> Vec<Duration> {
    let script = [probe::Op::Reply(vec![0; 8_000]), probe::Op::Add(0)];
    let bulk =
        vec![probe::Op::Flood(probe::Message::run(decode(&encode(&there)).unwrap(), &script, 0), copies)];
    let (mut open, mut waits) = (Vec::new(), Vec::new());
    for step in 0..3_000 {
        if step % 5 == 0 && step < 1_000 {
            let client = sim.new_client();
            open.push((sim.now(), sim.begin_call(&client, here, "run", &add_at(there))));
            sim.begin_call(&client, here, "run", &bulk);
        }
        sim.run_for(SECOND / 100);
        let answered = open.extract_if(.., |(_, call)| matches!(call.answer(), Some(Ok(_))));
        waits.extend(answered.map(|(sent, _)| sim.now().since(sent)));
    }
    waits.sort();
    waits
}

/// When both ends lie, the few makers that can carry the stream fill their links. `SECURITY.md` lists that.
#[test]
fn liars_whose_blocks_take_no_slices_cannot_make_the_destination_idle() {
    for (copies, source_lies, p99_max) in
        [(0, false, SECOND), (10, false, 2 * SECOND), (10, true, 4 * SECOND)]
    {
        let (mut sim, here, there) = pair();
        sim.collude(&[17, 18, 19, 20], Strategy::STARVE);
        sim.collude(if source_lies { &[0, 1, 2, 3] } else { &[] }, Strategy::STARVE);

        let waits = waits_beside_bulk(&mut sim, here, there, copies);

        assert_eq!(waits.len(), 200);
        println!("{copies} copies, {source_lies}: p50 {:.2?}, p99 {:.2?}", waits[100], waits[198]);
        assert!(waits[198] < p99_max, "{copies} copies, {source_lies}: {:?}", waits[198]);
    }
}

/// Bug 174. The first case of the test above, with other seeds. They change the delays, and so the heights that the load meets.
#[test]
fn liars_that_take_no_slices_cannot_hold_calls_across_for_a_second_whatever_the_beacon() {
    for seed in 1..=24 {
        let mut sim = Sim::new(Setup { seed, subnets: 2, real_signatures: false, ..Setup::default() });
        let (here, there) = (sim.install_probe(0, 1), sim.install_probe(1, 1));
        sim.collude(&[17, 18, 19, 20], Strategy::STARVE);

        let waits = waits_beside_bulk(&mut sim, here, there, 0);

        assert!(
            waits[198] < SECOND,
            "with seed {seed}, a run of lying makers held calls for {:?}",
            waits[198]
        );
    }
}

/// Every run has the same keys, and so the same order of makers. Other liars have other runs of turns in it.
#[test]
fn no_four_liars_can_hold_calls_across_for_a_second() {
    for liars in [[13, 14, 15, 16], [22, 23, 24, 25], [13, 16, 21, 24], [14, 18, 22, 25]] {
        let (mut sim, here, there) = pair();
        sim.collude(&liars, Strategy::STARVE);

        let waits = waits_beside_bulk(&mut sim, here, there, 0);

        assert!(waits.len() == 200 && waits[198] < SECOND, "{liars:?}: {:?}", waits.last());
    }
}

/// Shows `meddler` all that is sent. Returns the nodes that any block of each subnet of a [`pair`] has demoted.
fn note_demoted(
    sim: &mut Sim,
    mut meddler: impl FnMut(&mut Sending) + 'static,
) -> Rc<RefCell<BTreeSet<usize>>> {
    let demoted = Rc::new(RefCell::new(BTreeSet::new()));
    let noted = demoted.clone();
    sim.meddle(move |sending| {
        if let PeerMessage::Consensus(_, Message::Proposal(proposal)) = &sending.message {
            let number = |node: NodeIndex| sending.from / 13 * 13 + usize::from(node.0);
            noted.borrow_mut().extend(tess_consensus::demoted(&proposal.block, 4).iter().map(number));
        }
        meddler(sending);
    });
    demoted
}

/// Rules `streams.busy` and `ranks.failed`. The liars make their blocks in time only after a block with batches.
#[test]
fn liars_that_let_their_turns_pass_after_an_empty_block_are_demoted_while_a_stream_is_busy() {
    let (mut sim, here, there) = pair();
    sim.collude(&[17, 18, 19, 20], Strategy::STARVE);
    let mut with_batches = BTreeSet::new();
    let demoted = note_demoted(&mut sim, move |sending| {
        if let PeerMessage::Consensus(_, Message::Proposal(Proposal { block, .. })) = &sending.message {
            with_batches.extend((!block.payload.batches.is_empty()).then(|| block.hash()));
            if (17..21).contains(&sending.from) && !with_batches.contains(&block.parent) {
                sending.to = NodeSet::EMPTY;
            }
        }
    });

    assert_eq!(late_crossings(&mut sim, here, there, 2 * SECOND), 0);

    assert_eq!(Vec::from_iter(demoted.take()), [17, 18, 19, 20]);
}

/// Rules `streams.busy` and `ranks.failed`. Honest makers get their slices late or never, and the calls come at every
/// distance from the last.
#[test]
fn liars_at_both_ends_cannot_have_an_honest_maker_demoted_as_a_stream_falls_idle_and_wakes() {
    let liars = [0, 1, 2, 3, 17, 18, 19, 20];
    for late_ms in [40, 5_000] {
        let (mut sim, here, there) = pair();
        for liars in liars.chunks(4) {
            sim.collude(liars, Strategy { streams: Streams::Starve { late_ms }, ..Strategy::STARVE });
        }
        let demoted = note_demoted(&mut sim, |_| ());

        for pause in 0..24 {
            sim.call::<u64>(here, "run", &add_at(there));
            sim.run_for(pause * SECOND / 20);
        }

        assert!(demoted.borrow().iter().all(|node| liars.contains(node)), "{late_ms} ms late: {demoted:?}");
    }
}

#[test]
fn a_stream_keeps_a_subnet_busy_for_16_blocks_after_its_last_slice() {
    let (mut sim, here, there) = pair();
    sim.run_for(5 * SECOND);
    let heights = |sim: &Sim| [0, 13].map(|node| sim.status(node).unwrap().finalized.0);
    let before = heights(&sim);

    sim.call::<u64>(here, "run", &add_at(there));
    sim.run_for(6 * SECOND);

    let blocks = [0, 1].map(|subnet| heights(&sim)[subnet] - before[subnet]);
    assert!(blocks.iter().all(|blocks| (17..32).contains(blocks)), "{blocks:?}");
}

/// Each liar at the source sends one large slice, and from then on only answers watches.
#[test]
fn liars_that_announce_slices_and_never_send_them_are_replaced() {
    for start in [2, 3] {
        let (mut sim, here, there) = pair();
        sim.run_for(start * SECOND * 7 / 10);
        sim.collude(&[17, 18, 19, 20], Strategy::STARVE);
        let mut has_sent_bulk = [false; 4];
        sim.meddle(move |sending| {
            if let (0..4, PeerMessage::Stream(StreamMessage::Slice(slice))) = (sending.from, &sending.message)
            {
                sending.to = if has_sent_bulk[sending.from] { NodeSet::EMPTY } else { sending.to };
                has_sent_bulk[sending.from] |= slice.size() > 16 << 10;
            }
        });

        let waits = waits_beside_bulk(&mut sim, here, there, 10);

        assert!(waits.len() == 200 && waits[198] < 4 * SECOND, "{:?}", waits.last());
    }
}

#[test]
fn large_slices_stop_coming_when_a_makers_turn_is_over() {
    let (mut sim, here, there) = pair();
    let heard = overhear(&mut sim);
    let taken = |sim: &Sim| metric(sim, 13, "tess_finalized_bytes_total");
    let before = taken(&sim);

    waits_beside_bulk(&mut sim, here, there, 10);

    let size = |message| match message {
        StreamMessage::Slice(slice) if slice.endorsement.header.subnet == here.subnet => slice.size(),
        _ => 0,
    };
    let ratio = heard.take().into_iter().map(size).sum::<usize>() as f64 / (taken(&sim) - before) as f64;
    println!("{ratio:.2} copies were sent for each that was taken");
    assert!(ratio < 3.3, "{ratio:.2}");
}

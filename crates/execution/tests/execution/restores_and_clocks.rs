//! Rules `slices.origins`, `realign.proof` and `outcomes.maker`: no clock decides what a restore has lost (bugs 3000 and 3001).

use std::collections::BTreeMap;
use std::time::Duration;

use probe::Op::{Add, Flood, Forward};
use tess_protocol::manager::Quotas;
use tess_protocol::{
    Ancestry, Block, BlockMark, Malformed, Outcome, OutcomeChunk, SubnetId, Time, decode, encode, keys,
};
use tess_routing::{Stamp, Stamps, StreamHead, layout};

use crate::hostile::Dice;
use crate::net::*;
use crate::progress::draw;
use crate::restores::*;

const SECOND: i64 = 1_000_000;
const HOUR: i64 = 3_600 * SECOND;
/// An hour slow, block time rises by one tick a block. Two restores of one backup then give their blocks the same dates.
const CLOCK_ERRORS: [i64; 9] = [0, 0, -SECOND, -3 * SECOND, -20 * SECOND, -HOUR, -HOUR, 5 * SECOND, HOUR];

/// Plays a story in which clocks step at random, and these subnets go back to any backup that they have ever had, of any history.
/// Returns the first tag since the last restore. `story.sent` has what the senders' present histories have sent.
fn restore_at_random(story: &mut Story, subnets: &[u16]) -> u32 {
    let mut backups: [Vec<(Rows, Vec<u32>)>; 2] = Default::default();
    let mut first_tag = 0;
    for _ in 0..12 {
        let subnet = subnets[story.below(subnets.len())];
        let (here, stepped) = (usize::from(subnet), story.below(2));
        story.net.subnets[stepped].clock_error = CLOCK_ERRORS[story.below(CLOCK_ERRORS.len())];
        // Nodes also start again without any restore.
        story.net.subnets[stepped].incarnation.0 += story.below(2) as u64;
        match story.below(5) {
            0 | 1 if !backups[here].is_empty() => {
                let (rows, sent) = &backups[here][story.below(backups[here].len())];
                restore(&mut story.net, subnet, rows);
                (story.sent[1 - here], first_tag) = (sent.clone(), story.next_tag);
            }
            2 => _ = realign_now(&mut story.net, subnet),
            _ => backups[here].push((backup(&mut story.net, subnet), story.sent[1 - here].clone())),
        }
        story.play(20);
    }
    first_tag
}

#[test]
fn a_peer_runs_each_message_of_the_last_history_once_whatever_the_clocks_say() {
    for seed in 0..SEEDS {
        let mut story = Story::new(seed);
        let first_tag = restore_at_random(&mut story, &[0]);
        realign_now(&mut story.net, 0);
        story.net.cut_off.clear();
        story.net.settle();

        let mut runs = BTreeMap::<u32, usize>::new();
        notes(&mut story.net, story.cells[1], 0)
            .into_iter()
            .for_each(|tag| *runs.entry(tag).or_default() += 1);
        assert!(runs.values().all(|count| *count == 1), "seed {seed}: {runs:?}");
        assert!(
            story.sent[1].iter().all(|tag| runs.contains_key(tag)),
            "seed {seed}: {runs:?} of {:?}",
            story.sent[1]
        );
        story.end(first_tag, seed);
    }
}

#[test]
fn every_new_message_runs_once_whatever_the_clocks_of_two_restored_subnets_say() {
    for seed in 0..SEEDS {
        let mut story = Story::new(seed);
        let first_tag = restore_at_random(&mut story, &[0, 1]);

        [0, 1, 0].into_iter().for_each(|subnet| _ = realign_now(&mut story.net, subnet));
        story.end(first_tag, seed);
    }
}

/// The peer has taken two slices of each history, so neither head shows anything wrong until the next slice.
#[test]
fn a_stream_goes_on_though_both_ends_are_equally_far_in_different_histories() {
    let mut net = Net::of(2);
    let [here, there] = net.probes([0, 1]);
    let first = [0, 1].map(|subnet| backup(&mut net, subnet));
    let mut history = |tag| {
        (0..2).for_each(|subnet| restore(&mut net, subnet, &first[usize::from(subnet)]));
        note(&mut net, here, there, tag);
        net.settle();
        backup(&mut net, 0)
    };
    let [found, _] = [history(1), history(2)];

    restore(&mut net, 0, &found);
    (0..2).for_each(|subnet| _ = realign_now(&mut net, subnet));
    note(&mut net, here, there, 3);
    net.settle();

    assert_eq!(notes(&mut net, there, 1), [2, 3]);
}

#[test]
fn a_maker_that_hides_its_start_drops_no_message_if_the_chain_shows_the_stop() {
    let mut net = Net::of(2);
    let [here, there] = net.probes([0, 1]);
    let (saved, incarnation) = (backup(&mut net, 0), net.subnets[0].incarnation);
    (1..4).for_each(|tag| note(&mut net, here, there, tag));
    net.settle();
    net.now = net.now + Duration::from_secs(2);
    restore(&mut net, 0, &saved);
    net.subnets[0].incarnation = incarnation;

    note(&mut net, here, there, 4);
    assert!(realign_now(&mut net, 0));
    net.settle();

    assert_eq!(notes(&mut net, there, 1), [1, 2, 3, 4]);
}

#[test]
fn a_lost_answer_is_refused_though_it_is_dated_after_the_question() {
    let mut net = Net::of(2);
    let saved = [0, 1].map(|subnet| backup(&mut net, subnet));
    net.subnets[1].clock_error = HOUR;
    let lost = peers_head(&mut net, 0);
    (0..2).for_each(|subnet| restore(&mut net, subnet, &saved[usize::from(subnet)]));

    assert_invalid(realign(&mut net, 0, |_, _| lost), "older than the first call");
}

/// The peer remembers a realignment that the second restore has lost, and its date is an hour ahead.
#[test]
fn a_second_restore_gives_back_places_though_the_first_had_fast_clocks() {
    let mut net = Net::of(2);
    net.admit(SHOP, Quotas { cell_calls_in_flight: 1, ..Quotas::default() });
    let [restored, cell] = net.probes([0, 1]);
    let saved = backup(&mut net, 0);

    for clock_error in [HOUR, 0] {
        net.run(cell, &[Flood(ask(restored, &[Forward(draw(restored, 0))], 0), 1)]);
        restore(&mut net, 0, &saved);
        net.subnets[0].clock_error = clock_error;
        assert!(realign_now(&mut net, 0));
        net.settle();

        assert_eq!(net.run(cell, &[Flood(ask(restored, &[], 0), 9)]), replied(&1u32));
    }
}

/// The rows as version 15 had them. `dates` gives each stamp its date.
fn as_of_version_15(mut rows: Rows, peer: SubnetId, dates: &BTreeMap<u64, u64>) -> Rows {
    let dated = |Stamp(stamp)| Stamp(dates.get(&stamp).copied().unwrap_or(0));
    rows.retain(|(key, _)| !matches!(key[..], [0, 25..=28, ..]));
    for (key, value) in &mut rows {
        if *key == keys::last_block() {
            *value = encode(&Block { version: 15, ..decode(value).unwrap() });
        } else if *key == keys::stream_head(peer) {
            let mut head: StreamHead = decode(value).unwrap();
            for stamp in [&mut head.sent_stamp, &mut head.received_stamp, &mut head.acknowledged_stamp] {
                *stamp = dated(*stamp);
            }
            *value = encode(&head);
        } else if key.starts_with(&layout::slices(peer)) {
            let stamps = decode::<[Stamp; 2]>(&value[2..18]).unwrap().map(dated);
            *value = [&[0xff; 2], &encode(&stamps)[..], Stamps::split(value).1].concat();
        }
    }
    rows
}

#[test]
fn a_backup_of_version_15_delivers_its_waiting_slices_and_all_new_ones_once() {
    // How many of the backup's three slices the peer takes before its upgrade, and then after it.
    let takings = (0..=3).flat_map(|before| (0..=3 - before).map(move |after| (before, after)));
    for ((before, after), clock_error) in takings.flat_map(|it| [(it, -HOUR), (it, 0), (it, HOUR)]) {
        let mut net = Net::of(2);
        let [here, there] = net.probes([0, 1]);
        let mut dates = BTreeMap::new();
        net.cut_off.insert(0);
        for tag in 1..=3 {
            note(&mut net, here, there, tag);
            dates.insert(net.head(0, 1).sent_stamp.0, net.now.0);
        }
        let take = |net: &mut Net, count| {
            let (next, parcel) = (net.head(1, 0).received, net.parcel(0, 1, 0));
            let span = tess_routing::inspect(&parcel, SubnetId(1)).unwrap();
            net.subnets[1]
                .parcels
                .push(tess_routing::trim(&parcel, &span, SubnetId(1), next..next + count).1);
            net.block(1);
        };
        take(&mut net, before);
        let old =
            [0, 1].map(|subnet| as_of_version_15(backup(&mut net, subnet), SubnetId(1 - subnet), &dates));
        (0..2).for_each(|subnet| restore(&mut net, subnet, &old[usize::from(subnet)]));
        net.block(0);
        take(&mut net, after);
        let mut expected = vec![1, 2, 3, 10, 11];
        if before + after == 3 {
            net.cut_off.clear();
            note(&mut net, here, there, 4);
            net.settle();
            expected.insert(3, 4);
        }

        restore(&mut net, 0, &old[0]);
        net.subnets[0].clock_error = clock_error;
        net.cut_off.clear();
        (10..12).for_each(|tag| note(&mut net, here, there, tag));
        realign_now(&mut net, 0);
        net.settle();

        assert_eq!(
            notes(&mut net, there, 1),
            expected,
            "{before} and {after} taken, clocks {clock_error} µs fast"
        );
    }
}

#[test]
fn an_outcome_tells_whether_a_restore_has_lost_it_whatever_the_clocks_say() {
    for seed in 0..u64::from(SEEDS) {
        let (mut net, mut dice) = (Net::of(1), Dice(seed, 0));
        let [cell] = net.probes([0]);
        // The marks of all histories, the places among them of the present one's, and the same for each backup.
        let (mut marks, mut present) = (Vec::new(), Vec::new());
        let mut backups = vec![(backup(&mut net, 0), present.clone())];
        for client in 0..40 {
            match dice.below(8) {
                0 => backups.push((backup(&mut net, 0), present.clone())),
                1 => {
                    let (rows, kept) = dice.pick(&backups);
                    restore(&mut net, 0, &rows);
                    present = kept;
                }
                2 => net.subnets[0].incarnation.0 += 1,
                3 | 4 => net.subnets[0].clock_error = dice.pick(&CLOCK_ERRORS),
                _ => {}
            }
            net.send(client, cell, &[Add(1)]);
            let (Block { height, time, .. }, state) = (net.block(0).summary.block, &mut net.subnets[0].state);
            let OutcomeChunk { provenance, .. } =
                decode(state.get(&keys::outcome_chunk(height, 0)).unwrap()).unwrap();
            present.push(marks.len());
            marks.push(BlockMark { height, time, provenance });

            let ancestry = Ancestry::read::<Malformed>(|key| Ok(state.get(key).map(<[u8]>::to_vec))).unwrap();
            let found = (0..marks.len()).filter(|place| marks[*place].leads_to(height, time, &ancestry));
            assert_eq!(Vec::from_iter(found), present, "seed {seed}");
        }
    }
}

#[test]
fn a_client_of_version_15_decodes_a_chunk_that_names_its_maker() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let call = net.send(ALICE, cell, &[Add(1)]);
    let height = net.block(0).summary.block.height;
    let bytes = net.subnets[0].state.get(&keys::outcome_chunk(height, 0)).unwrap();

    let (chunk, (time, outcomes)) =
        (decode::<OutcomeChunk>(bytes).unwrap(), decode::<(Time, Vec<Outcome>)>(bytes).unwrap());

    assert_eq!((time, &outcomes[1..], outcomes[1].call), (chunk.time, &chunk.outcomes[..], call));
    assert_eq!(encode(&chunk), bytes);
    assert_eq!(bytes.len() - encode(&OutcomeChunk { provenance: None, ..chunk }).len(), 41);
}

//! A node that always has calls waiting, and hears of each block half a round trip after it is made.

use std::time::Duration;

use tess_ingress::Sealer;
use tess_protocol::NodeIndex;
use tess_protocol::limits::BLOCK_BYTES_MAX;

use crate::START;

/// For each of the last 20 batches, how many milliseconds before the next block it reaches the maker.
fn margins(round_trip_ms: u64, forecast_ms: u64, period_ms: u64) -> Vec<u64> {
    let ms = Duration::from_millis;
    let lead = ms(round_trip_ms / 2 + 7);
    let (mut sealer, mut margins) = (Sealer::new(NodeIndex(0), 13), Vec::new());
    for tick in round_trip_ms..40 * period_ms {
        let (now, last_block) = (START + ms(tick), (tick - round_trip_ms / 2) / period_ms * period_ms);
        sealer.expect_blocks(START + ms(last_block + forecast_ms), ms(forecast_ms), ms(forecast_ms), lead);
        if now >= sealer.next_at() {
            sealer.begin(now, 0);
            margins.push(period_ms - (tick + round_trip_ms / 2) % period_ms);
        }
    }
    assert!((38..=41).contains(&margins.len()), "one batch a round, not {}", margins.len());
    margins.split_off(margins.len() - 20)
}

#[test]
fn one_batch_a_round_reaches_the_maker_just_in_time_near_and_far() {
    for (round_trip_ms, forecast_ms) in [(30, 50), (30, 120), (150, 150)] {
        let margins = margins(round_trip_ms, forecast_ms, forecast_ms + 3);
        assert!(margins.iter().all(|margin| (5..=16).contains(margin)), "{round_trip_ms} ms: {margins:?}");
    }
}

#[test]
fn a_round_that_lasts_three_paces_has_three_batches_and_the_last_is_just_in_time() {
    let ms = Duration::from_millis;
    let (mut sealer, mut sealed) = (Sealer::new(NodeIndex(0), 13), Vec::new());
    for tick in 0..600 {
        sealer.expect_blocks(START + ms(tick / 150 * 150 + 150), ms(150), ms(50), ms(80));
        if START + ms(tick) >= sealer.next_at() {
            sealer.begin(START + ms(tick), 0);
            sealed.push(tick);
        }
    }

    assert!(sealed.ends_with(&[320, 450 - 80, 420, 470, 600 - 80, 570]), "{sealed:?}");
}

#[test]
fn a_nodes_window_widens_with_its_use() {
    let mut sealer = Sealer::new(NodeIndex(0), 13);
    let mut room_after = |blocks, backlog_kib: usize| {
        sealer.begin(START, backlog_kib << 10);
        (0..blocks).for_each(|_| sealer.executed(BLOCK_BYTES_MAX));
        sealer.begin(START, backlog_kib << 10) >> 10
    };

    assert_eq!([room_after(0, 0), room_after(0, 400)], [236, 72]);
    assert_eq!([room_after(9, 900), room_after(9, 1_100)], [236, 81]);
}

#[test]
fn one_of_four_nodes_seals_a_third_of_a_wide_window_in_a_round() {
    let mut sealer = Sealer::new(NodeIndex(0), 4);
    sealer.begin(START, 500 << 10);
    (0..9).for_each(|_| sealer.executed(BLOCK_BYTES_MAX));

    assert_eq!(sealer.begin(START, 0) >> 10, 500);
}

#[test]
fn the_window_widens_even_if_each_rounds_batches_are_final_before_the_next() {
    let (mut sealer, call, mut room) = (Sealer::new(NodeIndex(0), 4), crate::call(1, 1, 0, 100), 0);

    for _ in 0..10 {
        room = sealer.begin(START, 0);
        sealer.note_sealed(&vec![call.clone(); room / call.size()]);
        sealer.executed(BLOCK_BYTES_MAX);
    }

    assert_eq!(room >> 10, 768);
}

#[test]
fn nine_of_thirteen_authors_can_fill_a_block_of_either_size() {
    let (mut sealer, call) = (Sealer::new(NodeIndex(0), 13), crate::call(1, 1, 0, 100));

    for block_bytes in [BLOCK_BYTES_MAX, BLOCK_BYTES_MAX * 3 / 2, BLOCK_BYTES_MAX] {
        let mut room = 0;
        for _ in 0..10 {
            room = sealer.begin(START, 0);
            sealer.note_sealed(&vec![call.clone(); room / call.size()]);
            sealer.executed(block_bytes);
        }

        assert!(8 * room < block_bytes && block_bytes < 9 * room, "{room} of {block_bytes}");
    }
}

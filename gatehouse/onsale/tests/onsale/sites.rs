//! `--sites`. Distance puts a lower limit on each wait, which holds however busy the machine is.

use std::fs;
use std::path::Path;

use gatehouse_onsale::record::Entry;
use gatehouse_onsale::{Record, Sites};

use crate::conditions::{SMALL, assert_refused, folder, sell};

/// The last has users and no nodes.
const FIVE_SITES: &str = r#"{"sites": ["A", "B", "C", "D", "Far"], "rtt_ms": [
    [0, 10, 120, 120, 400],
    [10, 0, 120, 120, 400],
    [120, 120, 0, 10, 400],
    [120, 120, 10, 0, 400],
    [400, 400, 400, 400, 0]]}"#;

/// Plays a sale at those sites, and sees that no answer came sooner than its distances allow.
pub(crate) fn sell_at_five_sites(dir: &Path, options: &str) -> serde_json::Value {
    fs::write(dir.join("five.json"), FIVE_SITES).unwrap();
    let report = sell(dir, &format!("{options} --sites five.json"));

    let sites = Sites::named(dir.join("five.json").to_str().unwrap()).unwrap();
    let (mut quickest_read_ms, mut quickest_call_ms) = ([u64::MAX; 5], [u64::MAX; 5]);
    for entry in Record::within(dir).readers().unwrap().into_iter().flatten() {
        let (quickest, wait_us) = match entry.unwrap() {
            Entry::Read(it) => {
                (&mut quickest_read_ms[sites.of_user(it.user)], it.answer.unwrap().verified_us - it.sent_us)
            }
            Entry::Call(it) => {
                (&mut quickest_call_ms[sites.of_user(it.user)], it.outcome.unwrap().verified_us - it.sent_us)
            }
            _ => continue,
        };
        *quickest = (wait_us / 1_000).min(*quickest);
    }
    for (site, rtt_ms) in [49, 49, 49, 49, 449].into_iter().enumerate() {
        assert!((rtt_ms..u64::MAX).contains(&quickest_read_ms[site]), "{quickest_read_ms:?}");
        // Every quorum spans the two pairs, and a call needs three: to notarize, to finalize and to certify.
        assert!((rtt_ms + 3 * 59..u64::MAX).contains(&quickest_call_ms[site]), "{quickest_call_ms:?}");
    }
    assert!(quickest_read_ms[..4].iter().all(|near| *near < quickest_read_ms[4]), "{quickest_read_ms:?}");
    report
}

#[test]
fn separate_buyers_are_as_far_from_the_nodes_through_the_gateways_of_their_site() {
    let report = sell_at_five_sites(folder().path(), &format!("{SMALL} --buyers --gateways 1"));

    assert_eq!(report["buyers"]["gateways"], 5);
}

#[test]
fn users_and_nodes_are_as_far_apart_as_their_sites_through_a_crash() {
    let report = sell_at_five_sites(folder().path(), &format!("{SMALL} --faults crash"));

    assert_eq!([&report["world"]["sites"]["name"], &report["target"]["line"]], ["five.json", "world"]);
    assert_eq!(report["sites"][4]["site"], "Far");
    assert!(report["sites"][4]["ops"]["look"]["p50_ms"].as_f64() >= Some(450.0));
    assert!(report["catch_ups"][0]["seconds"].is_f64());
}

#[test]
fn the_users_of_one_wallet_are_spread_evenly_over_the_sites() {
    let (sites, mut users) = (Sites::named("world").unwrap(), [0; 13]);
    (0..130_000).for_each(|user| users[sites.of_user(13 * user)] += 1);

    assert!(users.iter().all(|count| (9_600..10_400).contains(count)), "{users:?}");
}

#[test]
fn a_bad_file_of_sites_is_refused_with_its_place_and_cause() {
    let dir = folder();
    for (good, bad, reason) in [
        ("[10, 0,", "[10; 0,", "expected `,` or `]` at line 3 column 8"),
        ("rtt_ms", "rtt", "unknown field `rtt`"),
        ("{", "\u{feff}{", "bad.json has 5 sites"),
        (r#", "Far""#, "", "`rtt_ms` has 5 rows, but there are 4 sites"),
        ("Far", "B", r#"`sites` has "B" twice"#),
        ("[10, 0,", "[10,", "row 2 of `rtt_ms` (B) has 4 numbers"),
        ("[0, 10,", "[0, -10,", "row 1, column 2 of `rtt_ms` (A to B) is -10, but must be from 0"),
        ("[0, 10,", "[1, 10,", "(A to A) is 1, but must be 0"),
        ("[10, 0,", "[11, 0,", "(A to B) is 10, but the other direction is 11"),
        ("", "", "bad.json has 5 sites, but each of a subnet's 13 nodes needs one"),
    ] {
        fs::write(dir.path().join("bad.json"), FIVE_SITES.replacen(good, bad, 1)).unwrap();
        assert_refused(dir.path(), "onsale --sites bad.json", reason);
    }
    assert_refused(dir.path(), "onsale --sites asia", "it is not `europe` or `world`, and cannot be read");
    assert_refused(dir.path(), "onsale --sites world --rtt 30", "cannot be used with '--rtt <MS>'");
}

//! After any releases, rollbacks and writes, an index that says that it is ready equals a scan of its map, and any other soon does.

use std::time::Duration;

use borsh::BorshDeserialize;
use fastrand::Rng;
use tess_cell::{Call, CellId, IndexStage, IndexState, Map, Value};
use tess_kit::{Module, Net, Outcome, Pending, User};

use crate::releases::*;

const INDEX: &str = "index(BY_DAY, self: u8)";
const ENTRIES: Map<(u8, u32), ()> = Map::new("by_day");
const STATE: Value<IndexState> = Value::new("by_day_state");
const READY: &str = "#[query] fn ready() -> bool { BY_DAY.is_ready() }";
const POSTPONE: &str = "#[convert(SHOWS)] fn postpone(old: u8) -> u8 { old.wrapping_add(7) }";
const ADD: &str = "#[upgrade(after = postpone)] fn add() { SHOWS.insert(&1, &1); TOURS.insert(&2, &2) }";
/// It keeps the index's rows, but does not update them, and can leave them as an earlier SDK's faults have.
const BY_HAND: &str = r#"
    #[data(key)] struct ByDay { value: u8, key: u32 }
    #[stored] const ENTRIES: Map<ByDay, ()> = Map::new("by_day");
    #[stored] const STATE: Value<tess_cell::IndexState> = Value::new("by_day_state");
    #[upgrade] fn on_every_upgrade() {
        ENTRIES.insert(&ByDay { value: 0, key: 9_999 }, &());
        STATE.set(&tess_cell::IndexState { of: "shows".into(), stage: tess_cell::IndexStage::Ready });
    }"#;

struct Release {
    module: Module,
    /// The name of the map that has the index.
    indexed: Option<&'static str>,
    is_dropped: bool,
}

/// `way` chooses the map, and whether it is written through its constant, through a second one, or as bytes.
fn two_maps(shows: &'static str, [of_shows, of_tours]: [&str; 2], more: &[&str]) -> Release {
    let indexed = [(of_shows, shows), (of_tours, "tours")].into_iter().find(|it| it.0.contains(INDEX));
    let module = release(&format!(
        r#"#[stored({of_shows})] const SHOWS: Map<u32, u8> = Map::new("{shows}");
        #[stored({of_tours})] const TOURS: Map<u32, u8> = Map::new("tours");
        #[stored] const SHOWS_AGAIN: Map<u32, u8> = Map::new("{shows}");
        #[stored] const TOURS_AGAIN: Map<u32, u8> = Map::new("tours");
        #[call] fn write(way: u8, from: u32, count: u32, day: Option<u8>) {{
            let map = &[SHOWS, TOURS, SHOWS_AGAIN, TOURS_AGAIN][way as usize % 4];
            (from..from + count).for_each(|key| match (way < 4, day) {{
                (true, Some(day)) => map.insert(&key, &day),
                (true, None) => map.remove(&key),
                (false, Some(day)) => store::put(&map.key(&key), &[day]),
                (false, None) => store::delete(&map.key(&key)),
            }})
        }} {} {}"#,
        if indexed.is_some() { READY } else { "" },
        more.concat()
    ));
    Release { module, indexed: indexed.map(|it| it.1), is_dropped: of_shows.contains("dropped") }
}

/// It makes no more blocks than that takes, so builds are still under way at the next step.
fn outcome<R: BorshDeserialize, E: BorshDeserialize>(
    net: &mut Net,
    pending: &Pending<R, E>,
) -> Outcome<R, E> {
    loop {
        net.step();
        if let Some(outcome) = net.outcome(pending) {
            return outcome;
        }
    }
}

/// Returns whether it is ready.
fn check(net: &mut Net, cell: CellId, release: &Release, story: &[String]) -> bool {
    let Some(map) = release.indexed else { return false };
    let is_ready = net.query(&User::named("ann"), Call::<bool>::new(cell, "ready", &())).unwrap();
    if is_ready || net.get(cell, &STATE).is_some_and(|it| it.stage == IndexStage::Ready) {
        let rows = net.entries(cell, &Map::<u32, u8>::new(map));
        let mut scan = Vec::from_iter(rows.into_iter().map(|(key, day)| ((day, key), ())));
        scan.sort();
        assert!(net.entries(cell, &ENTRIES) == scan, "the index is stale after {story:#?}");
    }
    is_ready
}

#[test]
fn an_index_that_is_ready_equals_a_scan_after_any_releases_and_writes() {
    let (after, dropped) = (format!("{INDEX}, after(postpone)"), INDEX.replace("index", "dropped"));
    let builds = "#[upgrade] fn on_every_upgrade() { BY_DAY.build() }";
    let releases = [
        two_maps("shows", ["", ""], &[]),
        two_maps("shows", [INDEX, ""], &[]),
        two_maps("shows", ["", INDEX], &[]),
        two_maps("shows", [&dropped, ""], &[]),
        two_maps("shows", ["", ""], &[BY_HAND]),
        two_maps("shows", [&after, ""], &[builds]),
        two_maps("shows@2", [INDEX, ""], &[]),
        // A cell cannot go back from these.
        two_maps("shows", [&after, ""], &[POSTPONE]),
        two_maps("shows@2", [&after, ""], &[POSTPONE, ADD, builds]),
        two_maps("shows", ["", INDEX], &[POSTPONE, ADD]),
    ];
    let mut taken = [0; 10];
    for seed in 0..40 {
        let mut rng = Rng::with_seed(seed);
        let mut present = rng.usize(..4);
        let (mut net, cell) = start(&releases[present].module);
        let mut story = vec![format!("seed {seed}, release {present}")];
        for step in 0..40 {
            match rng.u8(..10) {
                0..4 => {
                    let next = rng.usize(if step < 25 { 0..7 } else { 5..10 });
                    let upgrade = net.begin_upgrade(cell, &releases[next].module, &()).unwrap();
                    if outcome(&mut net, &upgrade).is_ok() {
                        (present, taken[next]) = (next, taken[next] + 1);
                        story.push(format!("release {next}"));
                    }
                }
                4..9 => {
                    // Half of the stories have maps that are often empty, and the others builds of several steps.
                    let (from, count) =
                        if seed % 2 == 0 { (rng.u32(..3), 2) } else { (rng.u32(..3_000), 400) };
                    let write = (rng.u8(..6), from, count, (rng.u8(..3) > 0).then(|| rng.u8(..)));
                    story.push(format!("write {write:?}"));
                    let write = net.send(&User::named("ann"), Call::<()>::new(cell, "write", &write));
                    outcome(&mut net, &write).unwrap();
                }
                _ => {
                    story.push("a wait".into());
                    net.advance(Duration::from_secs(1));
                    let release = &releases[present];
                    let is_ready = check(&mut net, cell, release, &story);
                    assert_eq!(is_ready, release.indexed.is_some(), "it is not built after {story:#?}");
                    let is_left = release.is_dropped && !net.entries(cell, &ENTRIES).is_empty();
                    assert!(!is_left, "it is not emptied after {story:#?}");
                }
            }
            check(&mut net, cell, &releases[present], &story);
        }
    }
    assert!(taken.iter().all(|count| *count >= 5), "{taken:?}");
}

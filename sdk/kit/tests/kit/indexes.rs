//! An index agrees with its map, or cannot be read.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use tess_cell::{Call, CellId, Map};
use tess_kit::{Failure, Module, Net, No, Quotas, User};

use crate::kept_modules::release_in;
use crate::releases::*;

const INDEX: &str = "index(BY_CITY, city: String, day: u8)";
const READS: &str = r#"
    #[query] fn ready() -> bool { BY_CITY.is_ready() }
    #[query] fn from_day(city: String, day: u8) -> Vec<u32> {
        BY_CITY.with_prefix(&city).starting_at(&(city.clone(), day)).before(&(city, 200)).rev().take(50).map(|(it, ())| it.key).collect()
    }"#;
const BUILDS: &str = "#[upgrade] fn on_every_upgrade() { BY_CITY.build() }";
const ENTRIES: Map<(String, u8, u32), ()> = Map::new("by_city");

#[tess_cell::data]
struct Show {
    city: String,
    day: u8,
}

fn shows(options: &str, more: &[&str]) -> Module {
    release(&source(options, more))
}

fn source(options: &str, more: &[&str]) -> String {
    format!(
        r#"#[data] struct Show {{ city: String, day: u8 }}
        #[stored({options})] const SHOWS: Map<u32, Show> = Map::new("shows");
        #[call] fn set(key: u32, show: Option<Show>) {{ match show {{ Some(show) => SHOWS.insert(&key, &show), None => SHOWS.remove(&key) }} }}
        #[call] fn fill(from: u32) {{ (from..from + 500).for_each(|key| SHOWS.insert(&key, &Show {{ city: "York".into(), day: key as u8 }})) }}
        {}"#,
        more.concat()
    )
}

fn filled(module: &Module, rows: u32) -> (Net, CellId) {
    let (mut net, cell) = start(module);
    (0..rows).step_by(500).for_each(|from| call(&mut net, cell, "fill", from));
    (net, cell)
}

fn any_write(cell: CellId, rng: &mut Rng, keys: u32) -> Call<'static, ()> {
    let show =
        (rng.u8(..4) > 0).then(|| Show { city: ["York", "Hull"][rng.usize(..2)].into(), day: rng.u8(..) });
    Call::new(cell, "set", &(rng.u32(..keys), show))
}

fn is_ready(net: &mut Net, cell: CellId) -> bool {
    net.query(&User::named("ann"), Call::<bool>::new(cell, "ready", &())).unwrap()
}

#[track_caller]
fn assert_agrees(net: &mut Net, cell: CellId) {
    let shows = net.entries(cell, &Map::<u32, Show>::new("shows"));
    let expected = BTreeMap::from_iter(shows.into_iter().map(|(key, show)| ((show.city, show.day, key), ())));
    let in_york = expected.keys().rev().filter(|(city, day, _)| city == "York" && (190..200).contains(day));
    let from_day = Call::<Vec<u32>>::new(cell, "from_day", &("York", 190u8));
    assert_eq!(net.query(&User::named("ann"), from_day), Ok(in_york.take(50).map(|it| it.2).collect()));
    assert!(net.entries(cell, &ENTRIES) == Vec::from_iter(expected));
}

#[test]
fn an_index_follows_its_map_from_the_first_entry() {
    let ((mut net, cell), rng) = (start(&shows(INDEX, &[READS])), &mut Rng::with_seed(1));
    assert_agrees(&mut net, cell);
    for _ in 0..200 {
        net.call(&User::named("ann"), any_write(cell, rng, 40)).unwrap();
        assert!(is_ready(&mut net, cell));
    }
    assert_agrees(&mut net, cell);
}

#[test]
fn a_release_adds_an_index_to_a_large_map_that_is_being_written_and_none_reads_it_too_soon() {
    for more in [&[READS, BUILDS][..], &[READS]] {
        let ((mut net, cell), rng) = (filled(&shows("", &[]), 20_000), &mut Rng::with_seed(2));
        let upgrade = net.begin_upgrade(cell, &shows(INDEX, more), &()).unwrap();
        while net.outcome(&upgrade).is_none() {
            net.step();
        }
        let early = net.query(&User::named("ann"), Call::<Vec<u32>>::new(cell, "from_day", &("York", 0u8)));
        assert!(
            matches!(&early, Err(No::Failed(Failure::Trapped(why))) if why.contains("is not ready")),
            "{early:?}"
        );

        let blocks = (0..100).take_while(|_| {
            (0..20).for_each(|_| _ = net.send(&User::named("ann"), any_write(cell, rng, 21_000)));
            net.step();
            !is_ready(&mut net, cell)
        });

        assert!((10..40).contains(&blocks.count()));
        assert_agrees(&mut net, cell);
    }
}

#[test]
fn a_build_waits_for_storage_and_goes_on_after_a_row_that_it_cannot_index_has_gone() {
    let (mut net, cell) = filled(&shows("", &[]), 3_000);
    call(&mut net, cell, "set", (2_900u32, Some(Show { city: "x".repeat(300), day: 0 })));
    let second = shows(INDEX, &[READS, BUILDS, "#[call] fn build() { BY_CITY.build() }"]);
    net.create(&second, &());
    let storage_bytes = net.usage(0, 1).levels.storage_bytes + 20_000;
    net.set_quotas(1, Quotas { storage_bytes, ..Quotas::default() });
    net.upgrade(cell, &second, &()).unwrap();
    net.advance(Duration::from_secs(5));
    assert!(net.entries(cell, &ENTRIES).len() < 1_000);

    net.set_quotas(1, Quotas::default());
    net.advance(Duration::from_secs(60));
    assert!(
        !is_ready(&mut net, cell)
            && net.logs(cell).iter().any(|line| line.contains("a key may have 256 bytes"))
    );
    call(&mut net, cell, "set", (2_900u32, None::<Show>));
    call(&mut net, cell, "build", ());
    net.advance(Duration::from_secs(5));

    assert_agrees(&mut net, cell);
}

#[test]
fn an_index_is_built_again_after_a_conversion_even_one_that_follows_a_write() {
    let conversions = r#"#[upgrade] fn add() { SHOWS.insert(&9_999, &Show { city: "York".into(), day: 3 }); BY_CITY.build() }
        #[convert(SHOWS, after = add)] fn postpone(old: Show) -> Show { Show { day: old.day.wrapping_add(190), ..old } }"#;
    let second = shows(INDEX, &[READS, conversions]);
    for rows in [0, 500] {
        let (mut net, cell) = filled(&shows(INDEX, &[READS]), rows);

        net.upgrade(cell, &second, &()).unwrap();
        net.advance(Duration::from_secs(5));

        assert_agrees(&mut net, cell);
    }
}

#[test]
fn an_index_cannot_change_or_go_until_it_has_been_dropped() {
    let (indexed, dropped) =
        (shows(INDEX, &[READS]), shows(&INDEX.replace("index", "dropped"), &[READS, BUILDS]));
    let (mut net, cell) = filled(&indexed, 2_000);
    assert_refused(&mut net, cell, &shows("", &[]), "is gone");
    assert_refused(
        &mut net,
        cell,
        &shows("index(BY_CITY, city: String)", &[]),
        "the key of the map `by_city`",
    );

    net.upgrade(cell, &dropped, &()).unwrap();
    net.advance(Duration::from_secs(5));
    call(&mut net, cell, "fill", 2_000u32);

    assert!(!is_ready(&mut net, cell));
    net.upgrade(cell, &shows("", &[]), &()).unwrap();
}

#[test]
fn an_index_of_whole_values_gives_a_leaderboard_and_lets_its_handler_make_ids() {
    let (mut net, cell) = start(&release(
        r#"#[stored(index(LEADERS, self: u64))] const SOLD: Map<String, u64> = Map::new("sold");
        #[stored] const MAIL: Outbox<u8> = Outbox::new("mail");
        #[call] fn sell(venue: String, sold: u64) { SOLD.insert(&venue, &sold); MAIL.push(&cell::new_id(&venue), &0); }
        #[query] fn leaders() -> Vec<(String, u64)> { LEADERS.iter().rev().take(2).map(|(it, ())| (it.key, it.value)).collect() }"#,
    ));
    [("a", 5u64), ("b", 9), ("c", 7), ("b", 1)]
        .into_iter()
        .for_each(|sale| call(&mut net, cell, "sell", sale));

    let leaders = net.query(&User::named("ann"), Call::<Vec<(String, u64)>>::new(cell, "leaders", &()));

    assert_eq!(leaders, Ok(vec![("c".into(), 7), ("a".into(), 5)]));
}

/// Bug 4010.
#[test]
fn a_raw_write_that_the_index_could_not_follow_fails() {
    let raw = "#[call] fn put(key: Vec<u8>, value: Vec<u8>) { store::put(&key, &value) }
        #[call] fn delete(key: Vec<u8>) { store::delete(&key) }";
    let (mut net, cell) = filled(&shows(INDEX, &[READS, raw]), 500);
    let show = tess_cell::encode(&Show { city: "York".into(), day: 195 });
    let (row, entry) = (b"shows/\0\0\0\x01".to_vec(), ENTRIES.key(&("York".into(), 1, 1)));
    let outcomes = [
        try_call::<()>(&mut net, cell, "put", (&row, vec![7u8])),
        try_call(&mut net, cell, "put", ([&row[..], b"x"].concat(), &show)),
        try_call(&mut net, cell, "put", (b"shows/\0".to_vec(), &show)),
        try_call(&mut net, cell, "put", (b"by_city_state".to_vec(), vec![0u8])),
        try_call(&mut net, cell, "delete", entry),
    ];
    call(&mut net, cell, "put", (row, &show));
    call(&mut net, cell, "put", (b"shows_of_old".to_vec(), vec![7u8]));

    for outcome in outcomes {
        let is_explained = |why: &str| why.contains("the index `by_city`");
        assert!(
            matches!(&outcome, Err(No::Failed(Failure::Trapped(why))) if is_explained(why)),
            "{outcome:?}"
        );
    }
    assert_agrees(&mut net, cell);
}

/// Bug 4010.
#[test]
fn a_librarys_writes_update_the_cells_index_and_its_own_index_is_refused() {
    let library = |options: &str| {
        format!(
            r#"#[data] pub struct Show {{ pub city: String, pub day: u8 }}
            #[stored({options})] const SHOWS: Map<u32, Show> = Map::new("shows");
            pub fn add() {{ SHOWS.insert(&9_999, &Show {{ city: "York".into(), day: 195 }}) }}"#
        )
    };
    let adds = "#[call] fn add() { library::add() }";
    let (mut net, cell) = filled(&with_library(&library(""), &source(INDEX, &[READS, adds])), 500);
    call(&mut net, cell, "add", ());
    assert_agrees(&mut net, cell);

    let flaw = |source| tess_interface::Schema::of(&try_build(&library(INDEX), source).unwrap()).flaw;
    assert!(flaw(adds).unwrap().contains("Declare it in the cell's own crate"));
    assert_eq!(flaw("#[call] fn show(_show: library::Show) {}"), None);
}

/// Bug 4053. Each name branches off the one before, so the last ones lie over a thousand levels deep in the store.
#[test]
fn names_that_lie_deep_stop_neither_an_upgrade_nor_a_build_nor_a_drop() {
    let listings = |options: &str, more: &str| {
        release(&format!(
            r#"#[stored({options})] const LISTINGS: Map<String, u8> = Map::new("listings");
            #[call] fn list(name: String) {{ LISTINGS.insert(&name, &0) }} {more}"#
        ))
    };
    let more = format!("{BUILDS} #[query] fn ready() -> bool {{ BY_CITY.is_ready() }}");
    let (mut net, cell) = start(&listings("", ""));
    let branches =
        (0..200).flat_map(|len| "13579bq".chars().map(move |last| format!("{}{last}", "0".repeat(len))));
    let names = Vec::from_iter(branches);
    names.iter().for_each(|name| call(&mut net, cell, "list", name));

    net.upgrade(cell, &listings("index(BY_CITY, self: u8)", &more), &()).unwrap();
    net.advance(Duration::from_secs(5));
    assert!(is_ready(&mut net, cell));
    assert_eq!(net.entries(cell, &Map::<(u8, String), ()>::new("by_city")).len(), names.len());

    net.upgrade(cell, &listings("dropped(BY_CITY, self: u8)", &more), &()).unwrap();
    net.advance(Duration::from_secs(5));
    net.upgrade(cell, &listings("", ""), &()).unwrap();
}

/// Bug 4078.
#[test]
fn a_cell_skips_a_release_whose_conversion_writes_a_map_that_gains_or_loses_an_index() {
    let add = r#"#[upgrade] fn add() { SHOWS.insert(&9_999, &Show { city: "York".into(), day: 195 }) }"#;
    let dropped = INDEX.replace("index", "dropped");
    for [first, skipped, last] in [["", "", INDEX], [INDEX, INDEX, &dropped], ["", INDEX, ""]] {
        let more = if last == INDEX { READS } else { "" };
        let file = in_a_crate("", &source(skipped, &[add]), |folder| {
            release_in(folder).record().unwrap();
            let (file, old) = (folder.join("src/lib.rs"), source(skipped, &[add]));
            let text = std::fs::read_to_string(&file).unwrap().replace(&old, &source(last, &[add, more]));
            std::fs::write(file, text).unwrap();
            release_in(folder).to_file()
        });
        let (mut net, cell) = filled(&shows(first, &[]), 500);

        net.upgrade(cell, &Module::from_wasm(&file), &()).unwrap();
        net.advance(Duration::from_secs(5));

        if last == INDEX {
            assert_agrees(&mut net, cell);
        } else {
            assert!(net.entries(cell, &ENTRIES).is_empty());
        }
    }
}

/// Bug 4079.
#[test]
fn a_dropped_index_is_emptied_in_an_idle_cell_and_when_storage_is_full() {
    for (more, storage_bytes) in [("", Quotas::default().storage_bytes), (BUILDS, 1)] {
        let (mut net, cell) = filled(&shows(INDEX, &[]), 2_000);
        let dropped = shows(&INDEX.replace("index", "dropped"), &[more]);
        net.create(&dropped, &());
        net.set_quotas(1, Quotas { storage_bytes, ..Quotas::default() });

        net.upgrade(cell, &dropped, &()).unwrap();
        net.advance(Duration::from_secs(5));

        assert!(net.entries(cell, &ENTRIES).is_empty());
    }
}

/// Bug 4053.
#[test]
fn a_row_that_cannot_be_indexed_fails_no_upgrade_and_the_build_goes_on_once_it_has_gone() {
    let (mut net, cell) = filled(&shows("", &[]), 500);
    call(&mut net, cell, "set", (3u32, Some(Show { city: "x".repeat(300), day: 0 })));
    net.upgrade(cell, &shows(INDEX, &[READS, BUILDS]), &()).unwrap();
    net.advance(Duration::from_secs(600));
    assert!(!is_ready(&mut net, cell));

    call(&mut net, cell, "set", (3u32, None::<Show>));
    net.advance(Duration::from_secs(61));

    assert_agrees(&mut net, cell);
}

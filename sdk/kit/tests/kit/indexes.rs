//! An index agrees with its map, or cannot be read.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use tess_cell::{Call, CellId, Map};
use tess_kit::{Failure, Module, Net, No, Quotas, User};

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
    let unaware = try_build("", &source(INDEX, &[READS, conversions]));
    assert!(unaware.unwrap_err().contains("Add `after(postpone)`"));
    let second = shows(&format!("{INDEX}, after(postpone)"), &[READS, BUILDS, conversions]);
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

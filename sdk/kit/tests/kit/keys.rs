//! Keys of a cell's own types, and maps that are read by a prefix and from either end.

use std::collections::BTreeMap;

use fastrand::Rng;
use listings::{Day, SHOWS, Show, Slot, list, walk};
use tess_kit::{Module, Net, User};

use crate::releases::*;

fn any_show(rng: &mut Rng) -> Show {
    let city = ["", "\0", "York", "York\0", "Yorkshire", "Åre"][rng.usize(..6)].into();
    let slots =
        [Slot::Matinee, Slot::Evening(rng.bool()), Slot::Late { hour: rng.bool().then(|| rng.u8(254..)) }];
    Show { city, day: Day([i16::MIN, -1, 0, 255, i16::MAX][rng.usize(..5)]), slot: slots[rng.usize(..3)] }
}

#[test]
fn a_map_is_read_by_any_prefix_and_from_both_ends_as_a_btree_is() {
    let (mut net, ann, mut model) = (Net::new(), User::named("ann"), BTreeMap::new());
    let (cell, rng) =
        (net.create(&Module::build("../../testing/cells/listings"), &()), &mut Rng::with_seed(75));
    for _ in 0..300 {
        let (show, price) = (any_show(rng), (rng.u8(..4) > 0).then(|| rng.u32(..)));
        net.call(&ann, list::call(cell, &vec![(show.clone(), price)])).unwrap();
        model.remove(&show);
        model.extend(price.map(|price| (show, price)));
        let Show { city, day, .. } = any_show(rng);
        let (city, day) = ((rng.u8(..4) > 0).then_some(city), rng.bool().then_some(day));
        let ends = Vec::from_iter((0..rng.usize(..40)).map(|_| rng.bool()));

        let walked = net.call(&ann, walk::call(cell, &city, &day, &ends)).unwrap();

        let is_wanted = |it: &Show| {
            city.as_ref().is_none_or(|city| it.city == *city && day.is_none_or(|day| it.day == day))
        };
        let mut wanted = model.clone().into_iter().filter(|(show, _)| is_wanted(show));
        let take = |is_back: &bool| if *is_back { wanted.next_back() } else { wanted.next() };
        assert_eq!(walked, Vec::from_iter(ends.iter().filter_map(take)));
    }
    assert_eq!(net.entries(cell, &SHOWS), Vec::from_iter(model));
}

#[test]
fn a_prefix_that_is_longer_than_any_key_finds_nothing() {
    let mut net = Net::new();
    let cell = net.create(&Module::build("../../testing/cells/listings"), &());

    let long = walk::call(cell, &Some("x".repeat(1_000)), &None, &vec![true, false]);

    assert_eq!(net.call(&User::named("ann"), long), Ok(Vec::new()));
}

#[test]
fn an_upgrade_may_add_a_variant_to_a_key_but_not_reorder_its_fields() {
    let with = |kinds: &str, fields: &str| {
        release(&format!(
            r#"#[data(key)] enum Kind {{ {kinds} }} #[data(key)] struct Seat {{ {fields}, kind: Kind }}
            #[stored] const SOLD: Map<Seat, u64> = Map::new("sold");
            #[call] fn sell() {{ SOLD.insert(&Seat {{ row: 1, place: 2, kind: Kind::Box }}, &0) }}
            #[call] fn row() -> u64 {{ SOLD.iter().next_back().unwrap().0.row.into() }}"#
        ))
    };
    let (mut net, cell) = start(&with("Stalls, Box", "row: u8, place: u8"));
    call(&mut net, cell, "sell", ());

    assert_refused(&mut net, cell, &with("Stalls, Box", "place: u8, row: u8"), "sold");
    net.upgrade(cell, &with("Stalls, Box, Gallery", "row: u8, place: u8"), &()).unwrap();

    assert_eq!(ask(&mut net, cell, "row"), 1);
}

#[test]
fn a_type_that_is_no_key_is_told_how_to_become_one() {
    let source = r#"#[data] struct Pence(u64); #[stored] const M: Map<Pence, ()> = Map::new("m");"#;

    assert!(try_build("", source).unwrap_err().contains("#[data(key)]"));
}

#[test]
fn a_crate_that_asks_for_size_gets_less_code_that_does_the_same() {
    let settings = ["optimize = 'speed'", "optimize = 'size'", "optimize = 'sise'", "optimise = 'size'"];
    let [fast, small, misspelt, unknown] = settings.map(|setting| {
        let source = include_str!("../../../../testing/cells/listings/src/lib.rs")
            .split_once("prelude::*;")
            .unwrap()
            .1;
        in_a_crate("", source, |folder| {
            let manifest = std::fs::read_to_string(folder.join("Cargo.toml")).unwrap();
            let option = format!("\n[package.metadata.tess]\n{setting}");
            std::fs::write(folder.join("Cargo.toml"), manifest + &option).unwrap();
            tess_build::build_cell(folder)
        })
    });
    assert!(misspelt.unwrap_err().to_string().contains("must be \"speed\" or \"size\""));
    assert!(unknown.unwrap_err().to_string().contains("its only setting is `optimize`"));
    let (fast, small) = (fast.unwrap(), small.unwrap());
    assert!(small.len() < fast.len(), "{} and {}", small.len(), fast.len());
    let ((mut net, cell), ann) = (start(&Module::from_wasm(&fast)), User::named("ann"));
    let show = any_show(&mut Rng::with_seed(1));
    net.call(&ann, list::call(cell, &vec![(show.clone(), Some(5))])).unwrap();

    net.upgrade(cell, &Module::from_wasm(&small), &()).unwrap();

    assert_eq!(net.call(&ann, walk::call(cell, &None, &None, &vec![true])), Ok(vec![(show, 5)]));
}

//! `tess deploy --all` adds up the storage that its cells need.

use crate::desk::Desk;
use crate::kept_modules::deploy;
use crate::net::room;

/// A release of a cell with rows of `bytes` each, in a map of that generation.
fn source(release: u8, generation: u8, bytes: usize, more: &str) -> String {
    format!(
        r#"#[stored] const M: Map<u32, Vec<u8>> = Map::new("m@{generation}");
        #[init] fn open(rows: u32) {{ (0..rows).for_each(|it| M.insert(&it, &vec![5; {bytes}])) }}
        #[call] fn release() -> u8 {{ {release} }} {more}"#
    )
}

/// It is so slow that 300 rows take several blocks.
fn slow_conversion(bytes: usize) -> String {
    format!(
        "#[convert(M)] fn resize(_old: Vec<u8>) -> Vec<u8> {{ for n in 0..100_000u32 {{ core::hint::black_box(n); }} vec![6; {bytes}] }}"
    )
}

fn create(desk: &Desk, cells: usize, bytes: usize) {
    desk.expect("admit 1 --storage-mib 1", 0, "");
    (0..cells).for_each(|it| {
        _ = deploy(desk, &source(1, 1, bytes, ""), &format!("c{it} --init 300"), 0, "Created")
    });
}

fn releases<const CELLS: usize>(desk: &Desk) -> [u8; CELLS] {
    std::array::from_fn(|it| {
        desk.run(&format!("call c{it} release")).1.lines().next().unwrap().parse().unwrap()
    })
}

/// Any one of four cells has room to grow, but not all of them.
async fn assert_all_grow_or_none(second: &str) {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    create(&desk, 4, 1);

    deploy(&desk, second, "c0 --all", 1, "more storage on subnet 0");
    assert_eq!(releases(&desk), [1; 4]);

    desk.expect("admit 1 --storage-mib 2", 0, "");
    deploy(&desk, second, "c0 --all", 0, "and 3 others");
    assert_eq!(releases(&desk), [2; 4]);
}

/// Bug 2070.
#[tokio::test]
async fn no_cell_is_converted_unless_all_have_room_to_grow() {
    assert_all_grow_or_none(&source(
        2,
        1,
        1,
        "#[convert(M)] fn widen(_old: Vec<u8>) -> Vec<u8> { vec![6; 1000] }",
    ))
    .await;
}

/// Bugs 793 and 2070.
#[tokio::test]
async fn no_cell_migrates_unless_all_have_room_for_their_whole_copies() {
    assert_all_grow_or_none(&source(2, 2, 1, &slow_conversion(1000))).await;
}

/// Bug 2071.
#[tokio::test]
async fn migrations_follow_one_another_if_there_is_room_for_only_one_copy() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    create(&desk, 5, 430);

    deploy(&desk, &source(2, 2, 430, &slow_conversion(430)), "c0 --all", 0, "and 4 others");

    assert_eq!(releases(&desk), [2; 5]);
}

/// Bug 793.
#[tokio::test]
async fn all_changes_nothing_unasked_if_it_cannot_try_a_handler_that_uses_a_large_map() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    deploy(&desk, &source(1, 1, 1, ""), "c0 --init 300", 0, "Created");
    deploy(&desk, &source(1, 1, 1, ""), "c1 --init 1", 0, "Created");
    let handler = "#[upgrade] fn on_every_upgrade() { assert!(M.get(&299).is_none(), \"too many\") }";

    let refusing = source(2, 2, 1, &(slow_conversion(1) + handler));
    deploy(
        &desk,
        &refusing,
        "c0 --all",
        1,
        "nothing was changed: a handler of this upgrade uses a map of cell 0.1.1",
    );

    assert_eq!(releases(&desk), [1; 2], "only some cells are upgraded");
    deploy(&desk, &refusing.replace("299", "300"), "c0 --all --untried", 0, "and 1 other");
}

/// Both cells double, for which there is room only if the larger, `c0`, goes first.
async fn assert_unequal_cells_grow(named: &str, is_interrupted: bool, has_note: bool) {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    desk.expect("admit 1 --storage-mib 4", 0, "");
    let fill =
        "#[call] fn fill(from: u32) { (from..from + 200).for_each(|it| M.insert(&it, &vec![5; 1000])) }";
    for (name, rows) in [("c0", 1000), ("c1", 600)] {
        deploy(&desk, &source(1, 1, 1, fill), &format!("{name} --init 0"), 0, "Created");
        for from in (0..rows).step_by(200) {
            desk.expect(&format!("call {name} fill {from}"), 0, "");
        }
    }

    let double = "#[convert(M)] fn double(old: Vec<u8>) -> Vec<u8> { old.repeat(2) }";
    let (second, flags) = (source(2, 2, 1, &format!("{fill} {double}")), format!("{named} --all"));
    if is_interrupted {
        // What a run leaves that ends between the two cells.
        deploy(&desk, &second, "c0", 0, "Upgraded");
    }
    if has_note {
        let [c0, c1] =
            ["c0", "c1"].map(|name| desk.lines("cells").into_iter().find(|it| it["name"] == name).unwrap());
        let module: tess_crypto::Hash = serde_json::from_value(c0["module"].clone()).unwrap();
        let last: tess_protocol::CellId = c1["cell"].as_str().unwrap().parse().unwrap();
        let network = tess_cluster::Folder::open(desk.path(".tess")).unwrap().network().id;
        let note = format!(".tess/client/{network}/upgrade-after-{}", c0["cell"].as_str().unwrap());
        std::fs::write(desk.path(&note), tess_protocol::encode(&(module, last))).unwrap();
    }
    deploy(&desk, &second, &flags, 0, if is_interrupted { "and 0 others" } else { "and 1 other" });
    assert_eq!(releases(&desk), [2; 2]);
}

#[tokio::test]
async fn unequal_cells_grow_if_the_smaller_is_named() {
    assert_unequal_cells_grow("c1", false, false).await;
}

/// Bug 2261.
#[tokio::test]
async fn unequal_cells_grow_if_the_larger_is_named() {
    assert_unequal_cells_grow("c0", false, false).await;
}

#[tokio::test]
async fn the_same_command_finishes_a_run_that_took_the_named_cell_first() {
    assert_unequal_cells_grow("c0", true, true).await;
}

/// What is left of bug 2261.
#[tokio::test]
#[should_panic(expected = "runs this module already")]
async fn the_same_command_finishes_that_run_from_another_folder() {
    assert_unequal_cells_grow("c0", true, false).await;
}

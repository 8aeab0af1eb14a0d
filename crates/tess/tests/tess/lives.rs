//! A cell's life through `tess`: families, lists and deletion.

use crate::site::{Site, options};

async fn two_subnets_with_a_counter() -> Site {
    Site::with_counter(tess_cluster::Options { subnets: 2, nodes: 1, ..options() }).await
}

#[tokio::test]
async fn a_cell_is_deleted_only_by_its_id_and_its_name_then_gets_a_new_one() {
    let site = two_subnets_with_a_counter().await;
    site.add(5);

    site.expect("delete counter", 1, "To go ahead, add --confirm 0.1.1");
    site.expect("delete counter --confirm 0.1.2", 1, "nothing was deleted");
    site.expect("delete counter --confirm 0.1.1 --key stranger.key", 1, "is not the owner of tenant 1");
    site.expect("delete --unused-modules", 0, "No module is unused");
    assert_eq!(site.add(1), 6);
    site.expect("delete counter --confirm 0.1.1", 0, "Deleted counter, cell 0.1.1");

    site.expect("call 0.1.1 add 1", 1, "there is no cell 0.1.1");
    site.expect("cells", 0, "0 cells of tenant 1");
    assert_eq!(site.lines("modules")[0]["users"], 0);
    site.expect("delete --unused-modules", 0, "Deleted module");
    site.expect("modules", 0, "0 modules of tenant 1");
    assert_eq!(site.json("deploy probe.wasm --name counter")["cell"], "0.1.2");
    assert_eq!(site.add(1), 1);
}

#[tokio::test]
async fn a_stranger_opens_a_lot_and_calls_it_by_name() {
    let site = two_subnets_with_a_counter().await;
    for (name, folder) in [("house", "lots"), ("lot", "lot")] {
        let wasm = tess_build::build_cell_once(format!(
            "{}/../../testing/cells/{folder}",
            env!("CARGO_MANIFEST_DIR")
        ));
        std::fs::write(site.path(&format!("{name}.wasm")), wasm.unwrap()).unwrap();
    }
    site.json("deploy house.wasm");
    site.expect("family lot.wasm", 1, "--creator");
    site.expect("family lot.wasm --creator house", 0, "Family lot lives on subnets 0, 1, and 0.1.2 may");
    site.expect("family lot.wasm --subnets 1,2", 1, "subnet 2 has no tenant 1");

    site.expect("govern propose delete --family lot", 0, "");
    site.expect("govern sign order.json", 0, "");

    let names = ["clock", "vase", "a/b", "été"];
    for name in names {
        site.json(&format!("call house open {name} --key ann.key"));
        site.json(&format!("call lot/{name} bid 5 --key bob.key"));
    }
    let lots = site.lines("cells --family lot");
    assert!(lots.len() == 4 && lots.iter().any(|lot| lot["name"] == "lot/été"), "{lots:?}");
    site.expect("deploy lot.wasm --name lot/new", 1, "only its creators can make one");
    site.expect("delete --family lot", 1, "has members");
    // Bug 1046.
    site.expect("govern submit order.json", 1, "no subnet was sent the order");
    for name in names {
        assert_eq!(site.json(&format!("call lot/{name} close --key ann.key"))["value"]["amount"], 5);
    }

    site.expect("call lot/clock bid 6", 1, "no cell named `lot/clock`");
    assert_eq!(site.lines("families").len(), 2);
    site.expect("govern submit order.json", 0, "has taken order 1");
    site.expect("delete --family lot", 1, "has no family");
    site.expect("family lot.wasm --creator house", 0, "");
    site.expect("delete --family lot", 0, "Deleted family lot");
    assert_eq!(site.lines("delete --unused-modules").len(), 2);
}

#[tokio::test]
async fn owners_delete_a_cell_and_set_a_family_by_orders() {
    let site = two_subnets_with_a_counter().await;
    let order = |file: &str, proposal: &str, words: &str| {
        site.expect(&format!("govern propose --out {file} {proposal}"), 0, words);
        site.expect(&format!("govern sign {file}"), 0, "");
        site.expect(&format!("govern submit {file}"), 0, "");
    };

    order("1.json", "family probe.wasm --creator counter", "Let cells 0.1.1 create and delete");
    site.expect("govern propose delete counter", 1, "--confirm 0.1.1");
    order("2.json", "delete counter --confirm 0.1.1", "Delete cell number 1");

    assert_eq!((site.lines("families").len(), site.lines("cells").len()), (2, 0));
}

/// Bugs 314 and 315.
#[tokio::test]
async fn a_wrong_key_and_a_call_to_a_manager_are_named_as_such() {
    let site = two_subnets_with_a_counter().await;

    for name in ["counter", "another"] {
        let said = site.expect(
            &format!("deploy probe.wasm --name {name} --key stranger.key"),
            1,
            "nothing was sent",
        );
        assert!(said.contains("is not the owner of tenant 1") && said.contains("--tenant"), "{said}");
    }
    site.expect("call 0.1.0", 1, "is tenant 1's manager");
}

/// Bug 317.
#[test]
fn tess_build_refuses_a_module_that_replicas_would() {
    let desk = crate::desk::Desk::new();
    std::fs::write(desk.path("empty.wasm"), b"\0asm\x01\0\0\0").unwrap();

    desk.expect("build empty.wasm --out built.wasm", 1, "no subnet would take this module");

    assert!(!desk.path("built.wasm").exists());
}

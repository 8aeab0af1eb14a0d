//! `tess memory` and `tess width`.

use tess_cluster::Options;

use crate::site::{Site, options};

#[tokio::test]
async fn the_operator_states_the_memory_of_one_subnet() {
    let site = Site::new(Options { subnets: 2, nodes: 1, ..options() }).await;

    site.expect("memory 4096 --subnet 1", 0, "4096 MiB");
    site.expect("memory 2 --subnet 1", 3, "16 to 65536 MiB, not 2");

    assert_eq!(site.json("memory --subnet 0")["memory_mib"], 2048);
    assert_eq!(site.json("memory --subnet 1")["memory_mib"], 4096);
}

#[tokio::test]
async fn the_governors_state_the_memory_by_an_order() {
    let site = Site::new(Options { subnets: 1, nodes: 1, ..options() }).await;

    site.expect("govern propose memory 1024", 0, "kept 1024 MiB");
    site.expect("govern sign order.json", 0, "");
    site.expect("govern submit order.json", 0, "");

    assert_eq!(site.json("memory")["memory_mib"], 1024);
}

#[tokio::test]
async fn the_operator_or_an_order_states_the_width_of_a_subnet() {
    let site = Site::new(Options { subnets: 2, nodes: 1, ..options() }).await;

    site.expect("width 4 --subnet 1", 0, "on 4 of their cores");
    site.expect("width 9 --subnet 1", 3, "1 to 8 cores, not 9");
    assert_eq!(site.json("width --subnet 0")["width"], 1);
    assert_eq!(site.json("width --subnet 1")["width"], 4);

    site.expect("govern propose width 2", 0, "on 2 of its cores");
    site.expect("govern sign order.json", 0, "");
    site.expect("govern submit order.json", 0, "");
    assert_eq!(site.json("width --subnet 0")["width"], 2);
}

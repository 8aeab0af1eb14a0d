//! `tess memory`.

use tess_cluster::Options;

use crate::site::{Site, options};

#[tokio::test]
async fn the_operator_states_the_memory_of_one_subnet() {
    let site = Site::new(Options { subnets: 2, nodes: 1, ..options() }).await;

    site.expect("memory 2048 --subnet 1", 0, "2048 MiB");
    site.expect("memory 2 --subnet 1", 3, "16 to 65536 MiB, not 2");

    assert_eq!(site.json("memory --subnet 0")["memory_mib"], 512);
    assert_eq!(site.json("memory --subnet 1")["memory_mib"], 2048);
}

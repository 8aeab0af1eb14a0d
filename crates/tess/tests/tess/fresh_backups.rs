//! Rule `backup.complete` (bug 209). A backup that succeeds holds every call that was saved before it began.

use tess_cluster::{Fault, Options};

use crate::site::{Site, options};

fn save_a_call(site: &Site) -> u64 {
    site.json("call counter add 1")["height"].as_u64().unwrap()
}

fn back_up(site: &Site, node: u8) -> u64 {
    let backup = site.json(&format!("backup safe --from {}", site.admin(node)));
    backup["certificate"]["header"]["height"].as_u64().unwrap()
}

/// There are more of them than a node keeps states for.
#[tokio::test]
async fn a_backup_holds_the_call_that_was_saved_just_before_it() {
    for nodes in [1, 4] {
        let site = Site::with_counter(Options { nodes, ..options() }).await;
        for _ in 0..6 {
            let saved = save_a_call(&site);

            assert!(back_up(&site, 0) >= saved);
        }
    }
}

#[tokio::test]
async fn a_backup_succeeds_while_f_nodes_do_not_answer() {
    let site = Site::with_counter(options()).await;
    site.suffer(&[3], Fault::Pause);
    let saved = save_a_call(&site);

    assert!(back_up(&site, 0) >= saved);
}

/// Such a node goes on serving for five seconds.
#[tokio::test]
async fn a_backup_from_a_node_that_has_just_been_cut_off_fails_until_the_node_is_back() {
    let site = Site::with_counter(options()).await;
    site.suffer(&[0], Fault::Partition);
    save_a_call(&site);
    let saved = save_a_call(&site);

    site.expect(&format!("backup safe --timeout 8 --from {}", site.admin(0)), 1, "is behind its subnet");

    site.json("verify safe");
    site.suffer(&[0], Fault::Heal);
    assert!(back_up(&site, 0) >= saved);
}

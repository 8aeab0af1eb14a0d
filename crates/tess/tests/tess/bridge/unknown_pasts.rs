//! A bridge cannot know all that another has posted or sent. Whatever may have been done before waits for its owner's word.

use tess_client::Client;
use tess_node::birth;
use tess_protocol::encode;

use super::outboxes::Hook;
use super::payments::ID_FROM_THE_TIME;
use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Folder {
    Kept,
    /// A copy from when the subnet was backed up.
    Older,
    New,
}

impl Shop {
    fn copy_folder(&self, from: &str, to: &str) {
        _ = fs::remove_dir_all(self.site.path(to));
        let paths = [from, to].map(|it| self.site.path(it));
        assert!(Command::new("cp").arg("-r").args(paths).status().unwrap().success());
    }

    /// The copies are `kept` and `older`.
    fn put_back(&self, folder: Folder) {
        match folder {
            Folder::Kept => self.copy_folder("kept", ".tess/client"),
            Folder::Older => self.copy_folder("older", ".tess/client"),
            Folder::New => return fs::remove_dir_all(self.site.path(".tess/client")).unwrap(),
        }
        self.site.forget_heights();
    }

    /// The key under which a new run of the bridge posts, or else the file that holds the outbox back.
    async fn key_or_hold(&self, hook: &Hook) -> Result<String, String> {
        let bridge = self.bridge_with(" --key another.key");
        let outcome = async || match hook.0.try_recv() {
            Ok(post) => Some(Ok(post)),
            Err(_) => self.hold_in_log().map(Err),
        };
        let outcome = eventually("a post or a warning", outcome).await;
        drop(bridge);
        outcome.map(|post| header_in(&post.head, "idempotency-key").unwrap().into())
    }
}

/// Bugs 2005 and 3073. `open` deploys any cell that the order needs, and returns how the settings name it.
async fn lose_a_posted_order(shop: &Shop, open: impl Fn(bool) -> String, keeps_its_key: bool) {
    let hook = Hook::of(shop);
    let settings = fs::read_to_string(shop.site.path("bridge.toml")).unwrap();
    let order = |is_restored| {
        let cell = open(is_restored);
        fs::write(shop.site.path("bridge.toml"), settings.replace("'shop'", &format!("'{cell}'"))).unwrap();
        shop.site.json(&format!("call {cell} check_out ann basket 500 --key .tess/bridge.key"));
    };
    let bridge = shop.bridge_with(" --key another.key");
    let notes = async || {
        fs::read_dir(shop.site.path(".tess/client/outboxes"))
            .ok()?
            .flatten()
            .find(|it| it.path().extension().is_none())
    };
    eventually("a note of the shop", notes).await;
    drop(bridge);
    shop.copy_folder(".tess/client", "older");
    shop.site.back_up("safe");
    order(false);
    let first = shop.key_or_hold(&hook).await.unwrap();
    shop.copy_folder(".tess/client", "kept");
    shop.restore_from("safe");
    order(true);

    for folder in [Folder::Kept, Folder::Older, Folder::New] {
        shop.put_back(folder);
        match shop.key_or_hold(&hook).await {
            Ok(key) => assert_eq!(key, first, "the entry was posted under another key, {folder:?}"),
            Err(hold) => {
                assert!(!keeps_its_key || folder != Folder::Kept, "a sound entry was held");
                assert!(shop.key_or_hold(&hook).await.is_err(), "a restart lifted the hold");
                fs::remove_file(shop.site.path(&hold)).unwrap();
                assert_eq!(shop.key_or_hold(&hook).await.unwrap() == first, keeps_its_key);
            }
        }
    }
}

fn deploy(shop: &Shop, name: &str, subnet: u8) -> String {
    let command =
        format!("deploy checkout.wasm --name {name} --subnet {subnet} --init {}", shop.bridge_key());
    shop.site.json(&command)["cell"].as_str().unwrap().into()
}

#[tokio::test]
async fn no_folder_pays_twice_for_an_order_with_an_id_from_the_time() {
    let shop = Shop::new(1).await;
    shop.deploy_edited_checkout("dated-basket", &[("CHARGES.push(&name", ID_FROM_THE_TIME)], "");
    lose_a_posted_order(&shop, |_| "shop".into(), false).await;
}

#[tokio::test]
async fn no_folder_pays_twice_for_a_cell_that_comes_back_under_another_name() {
    let shop = Shop::new(1).await;
    let open = |is_restored| {
        let name = if is_restored { "renamed" } else { "north" };
        deploy(&shop, name, 0);
        name.into()
    };
    lose_a_posted_order(&shop, open, false).await;
}

#[tokio::test]
async fn no_folder_pays_twice_for_a_cell_that_comes_back_on_another_subnet() {
    let shop = Shop::on(Site::with_counter(crate::exports::two_subnets()).await);
    lose_a_posted_order(&shop, |is_restored| deploy(&shop, "north", u8::from(is_restored)), false).await;
}

#[tokio::test]
async fn the_folder_that_served_a_lost_cell_serves_it_again_however_the_settings_name_it() {
    let shop = Shop::new(1).await;
    let open = |is_restored| {
        let id = deploy(&shop, "north", 0);
        if is_restored { id } else { "north".into() }
    };
    lose_a_posted_order(&shop, open, true).await;
}

/// Bug 814. The store and the chain may each have lost the call, and the bridge may have another key.
#[tokio::test]
async fn no_mix_of_key_folder_and_restore_runs_an_order_twice() {
    let shop = Shop::new(1).await;
    shop.deploy_edited_checkout("unguarded", &[("only_the_bridge()?;", "")], "");
    let bridge = shop.bridge();
    shop.order_of("ann").await;
    shop.settle().await;
    drop(bridge);
    shop.copy_folder(".tess/client", "older");
    shop.site.back_up("safe");
    let bridge = shop.bridge();
    shop.order_of("bob").await;
    shop.settle().await;
    drop(bridge);
    shop.copy_folder(".tess/client", "kept");

    for is_restored in [false, true] {
        if is_restored {
            shop.restore_from("safe");
        }
        for folder in [Folder::Kept, Folder::Older, Folder::New] {
            for key in ["", " --key another.key"] {
                shop.put_back(folder);
                let _bridge = shop.bridge_with(key);
                let status = shop.call("shop/place", "bob", r#"["bob",500]"#).0;
                let has_its_answer = (is_restored, folder, key) == (false, Folder::Kept, "");
                assert_eq!(
                    (status, shop.read("shop/placed")),
                    (if has_its_answer { 200 } else { 502 }, json!(2 - u8::from(is_restored))),
                    "{is_restored} {folder:?} {key}"
                );
            }
        }
    }

    let _bridge = shop.bridge_with(" --forget-lost-keys");
    assert_eq!(shop.order_of("cy").await, 2);
}

/// The owner's calls show no earlier bridge, and nor do calls to a cell that is younger than the store.
#[tokio::test]
async fn a_first_bridge_needs_no_word_for_a_cell_that_only_its_owner_has_called_or_that_came_after_it() {
    let shop = Shop::new(1).await;
    shop.site.add(1);
    let _bridge = shop.bridge();
    assert_eq!(shop.call("counter/add", "first", "[1]").0, 200);

    shop.site.json("deploy probe.wasm --name later");
    shop.site.json("call later add 1 --key ann.key");

    assert_eq!(shop.call("later/add", "second", "[1]").0, 200);
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Copy,
    Snapshot,
    SnapshotAndRealign,
    /// The launcher's folder, with all that is in it.
    CopyOfWhole,
}

/// Bug 814. Ann's paid order is lost by the nodes and by the bridge's folder, and is then repeated.
async fn go_back_and_repeat(way: Way, folders: &[Folder]) {
    let shop = Shop::new(1).await;
    let data = shop.site.cluster.folder().data(crate::net::node(0));
    let bridge = shop.bridge();
    shop.order_of("bob").await;
    shop.settle().await;
    drop(bridge);
    shop.copy_folder(".tess/client", "older");
    shop.site.suffer(&[0], Fault::Kill);
    shop.copy_folder(data.to_str().unwrap(), "older-data");
    shop.site.suffer(&[0], Fault::Start);
    let bridge = shop.bridge();
    shop.order_of("ann").await;
    shop.settle().await;
    drop(bridge);

    shop.site.suffer(&[0], Fault::Kill);
    shop.copy_folder("older-data", data.to_str().unwrap());
    if way != Way::Copy {
        birth::record(&data.join(birth::FILE)).unwrap();
    }
    if way == Way::CopyOfWhole {
        // As a launcher does when it finds that its folder is a copy.
        birth::record(&shop.site.path(".tess").join(birth::FILE)).unwrap();
    }
    shop.site.suffer(&[0], Fault::Start);
    if way == Way::SnapshotAndRealign {
        shop.site.forget_heights();
        shop.site.expect("realign 0", 0, "");
    }

    for folder in folders {
        shop.put_back(*folder);
        for _ in 0..2 {
            let _bridge = shop.bridge();
            let last =
                async || Some(shop.call("shop/place", "ann", r#"["ann",500]"#).0).filter(|it| *it < 503);
            assert_eq!(eventually("a last answer", last).await, 502, "bug 814");
        }
    }
    let _bridge = shop.bridge_with(" --forget-lost-keys");
    assert_eq!(shop.order_of("cy").await, 2);
}

#[tokio::test]
async fn a_repeat_runs_once_though_the_nodes_and_the_bridge_went_back_by_copy() {
    go_back_and_repeat(Way::Copy, &[Folder::Older, Folder::New]).await;
}

#[tokio::test]
async fn a_repeat_runs_once_though_the_launchers_whole_folder_went_back_by_copy() {
    go_back_and_repeat(Way::CopyOfWhole, &[Folder::Older]).await;
}

#[tokio::test]
async fn a_repeat_runs_once_after_snapshots_that_the_operator_has_reported() {
    go_back_and_repeat(Way::SnapshotAndRealign, &[Folder::Older, Folder::New]).await;
}

/// What is left of bug 814.
#[tokio::test]
#[should_panic(expected = "bug 814")]
async fn a_repeat_runs_once_though_every_disk_went_back_to_a_snapshot_and_nobody_said_so() {
    go_back_and_repeat(Way::Snapshot, &[Folder::Older]).await;
}

/// The lost cell was on subnet 0, and is replaced on subnet 1. A new folder first serves that by its id, while subnet 0 is down.
async fn replace_a_cell_of_a_silent_subnet(is_realigned: bool) {
    let shop = Shop::on(Site::with_counter(crate::exports::two_subnets()).await);
    let hook = Hook::of(&shop);
    shop.site.back_up("safe");
    deploy(&shop, "north", 0);
    shop.site.restore(&[0], "safe");
    shop.site.suffer(&[0], Fault::Start);
    shop.put_back(Folder::New);
    shop.site.expect("delete counter --confirm 0.1.1", 3, "must first run `tess realign`");
    shop.site.expect("deploy probe.wasm --name north --subnet 1", 1, "may have lost a cell named `north`");
    if is_realigned {
        shop.site.expect("realign 0", 0, "");
    } else {
        shop.site.suffer(&[0], Fault::Kill);
    }
    let cell = deploy(&shop, if is_realigned { "north" } else { "north --without-subnet 0" }, 1);
    shop.site.json(&format!("call {cell} check_out ann basket 500 --key .tess/bridge.key"));
    shop.edit_settings("'shop'", &format!("'{cell}'"));
    shop.put_back(Folder::New);

    shop.site.suffer(&[0], Fault::Kill);

    let _bridge = shop.bridge_with(" --timeout 3");
    let is_held = async || hook.0.try_recv().map(|_| false).ok().or(shop.hold_in_log().map(|_| true));
    assert!(eventually("a post or a warning", is_held).await, "bug 814");
}

#[tokio::test]
async fn an_outbox_that_is_given_by_id_is_held_though_the_restored_subnet_is_down() {
    replace_a_cell_of_a_silent_subnet(true).await;
}

/// What is left of bug 814.
#[tokio::test]
#[should_panic(expected = "bug 814")]
async fn so_is_one_that_was_deployed_without_asking_the_restored_subnet() {
    replace_a_cell_of_a_silent_subnet(false).await;
}

/// Bug 4280.
#[tokio::test]
async fn a_call_that_is_on_its_way_does_not_run_in_a_cell_that_has_taken_its_number() {
    let shop = Shop::new(1).await;
    let open = |name| shop.site.json(&format!("deploy probe.wasm --name {name}"))["cell"].take();
    shop.site.back_up("safe");
    let [_, north] = ["south", "north"].map(open);
    let (client, north) = (Client::newcomer(crate::net::key(9)), north.as_str().unwrap().parse().unwrap());
    let call = client.sign(shop.site.cluster.network().id, north, "add", &encode(&500u64)).unwrap();
    shop.restore_from("safe");
    _ = ["north", "south"].map(open);

    _ = shop.site.pool().send(&client, call).await;

    assert_eq!(shop.site.json("call south add 0")["value"], 0, "bug 4280");
}

#[tokio::test]
async fn a_first_bridge_of_a_cell_with_users_needs_the_owners_word_once_also_through_a_new_key_and_a_move() {
    let mut shop = Shop::new(1).await;
    shop.site.json("call counter add 1 --key ann.key");
    let add = |shop: &Shop, flags, key| (shop.bridge_with(flags), shop.call("counter/add", key, "[1]").0).1;

    assert_eq!(
        [add(&shop, "", "a"), add(&shop, " --forget-lost-keys", "a"), add(&shop, "", "b")],
        [502, 200, 200]
    );
    assert_eq!(add(&shop, " --key another.key", "c"), 200);
    shop = shop.moved().await;
    assert_eq!(add(&shop, "", "d"), 200);
}

#[tokio::test]
async fn a_first_bridge_serves_a_cell_that_an_order_has_created() {
    let shop = Shop::new(1).await;
    let (site, hook) = (&shop.site, Hook::of(&shop));
    site.json(&format!("govern propose deploy checkout.wasm --name ordered --init {}", shop.bridge_key()));
    ["sign", "submit"].iter().for_each(|step| drop(site.expect(&format!("govern {step} order.json"), 0, "")));
    site.json("call ordered place ann 500 --key .tess/bridge.key");
    shop.edit_settings("'shop'", "'ordered'");

    assert!(shop.key_or_hold(&hook).await.is_ok());
}

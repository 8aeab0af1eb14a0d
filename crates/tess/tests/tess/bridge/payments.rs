//! Each order ends with one charge, or with an entry that is held, whatever a restore or the bridge's folder has lost.

use tess_crypto::Hash;
use tess_protocol::import::{Lineage, LineageRow};
use tess_protocol::keys::KeyRange;
use tess_protocol::manager::Create;
use tess_protocol::{TenantId, decode, encode};

use super::outboxes::Hook;
use super::*;

const CUSTOMERS: [&str; 3] = ["ann", "bob", "cy"];
/// In the place of a push, it makes ids as the SDK did before version 16.
pub(super) const ID_FROM_THE_TIME: &str = "CHARGES.waiting().insert(&(u128::from(cell::time_us()) << 64)";

impl Shop {
    pub(super) fn restore_from(&self, backup: &str) {
        self.site.restore(&[0], backup);
        self.site.suffer(&[0], Fault::Start);
        self.site.forget_heights();
        self.site.expect("realign 0", 0, "");
    }

    pub(super) fn bridge_with(&self, flags: &str) -> Running {
        let log = fs::File::create(self.site.path("bridge.log")).unwrap();
        Running::start(self.site.command(&format!("bridge --config bridge.toml{flags}")).stderr(log))
    }

    fn assert_is_held(&self, path: &str, args: &str) {
        let (status, held) = self.ask(&format!("/call/{path}"), &["--data", args]);
        assert!(status == 503 && held["error"].as_str().unwrap().contains("--lost-calls"), "{status} {held}");
    }

    async fn place_until_held(&self) {
        let mut tries = 0..;
        let is_held = async || {
            let (status, answer) =
                self.call("shop/place", &format!("{:?}", tries.next()), r#"["nobody", 13]"#);
            assert_ne!(status, 200);
            answer["error"].as_str()?.find("--lost-calls")
        };
        eventually("the bridge to notice", is_held).await;
    }

    pub(super) async fn order_of(&self, customer: &str) -> Value {
        self.repeat_until(200, "shop/place", customer, &json!([customer, 500]).to_string()).await["value"]
            .take()
    }

    async fn assert_each_paid_once(&self, customers: &[&str]) {
        self.settle().await;
        let charges = self.provider.charges.lock().unwrap().clone();
        let mut charged = Vec::from_iter(charges.values().map(|it| it["customer"].as_str().unwrap()));
        charged.sort_unstable();
        let orders = self.read("shop/orders");
        assert_eq!((&charged[..], orders.as_array().unwrap().len()), (customers, customers.len()));
        assert!(orders.as_array().unwrap().iter().all(|it| it[1]["Paid"].is_object()), "{orders}");
    }

    /// Leaves the folder as a bridge of that version would have.
    fn age_folder_to(&self, version: u8) {
        fs::remove_dir_all(self.site.path(".tess/client/outboxes")).unwrap();
        for name in fs::read_dir(self.site.path(".tess/client/outbox-cells")).unwrap() {
            let note = name.unwrap().path().join("1");
            fs::remove_file(&note).unwrap();
            if version == 17 {
                fs::write(note, "").unwrap();
            }
        }
    }

    /// A bridge of that version has posted Ann's charge, and stopped before it had the answer. The shop has no time of creation, as one
    /// of version 17 has none, because it has been imported.
    async fn left_open_by(version: u8) -> (Self, Hook) {
        let shop = Shop::new(1).await;
        let bridge = shop.bridge();
        shop.order_of("bob").await;
        shop.settle().await;
        drop(bridge);
        let shop = shop.moved().await;
        let (hook, bridge) = (Hook::of(&shop), shop.bridge());
        shop.order_of("ann").await;
        let first = hook.next();
        drop((bridge, first));
        shop.age_folder_to(version);
        (shop, hook)
    }

    /// The file that a warning says to delete.
    pub(super) fn hold_in_log(&self) -> Option<String> {
        let log = fs::read_to_string(self.site.path("bridge.log")).unwrap();
        Some(log.split_once("Then delete ")?.1.split_once(['\n', '"'])?.0.to_owned())
    }

    async fn holds_its_entries(&self, hook: &Hook) -> String {
        let warning = async || {
            assert!(hook.0.try_recv().is_err(), "the entry was posted");
            self.hold_in_log()
        };
        eventually("a warning", warning).await
    }
}

/// Bug 4023. A call that failed lies between each two orders.
#[tokio::test]
async fn lost_orders_wait_for_the_owners_word_and_then_come_back_without_a_second_charge() {
    let shop = Shop::new(1).await;
    shop.deploy_edited_checkout(
        "no-zeros",
        &[("let order = new_order();", "assert!(pence > 0); let order = new_order();")],
        "",
    );
    let mut bridge = shop.bridge();
    for customer in CUSTOMERS {
        shop.site.back_up(&format!("before-{customer}"));
        shop.order_of(customer).await;
        assert_eq!(shop.call("shop/place", &format!("free-{customer}"), r#"["nobody", 0]"#).0, 422);
        shop.settle().await;
    }

    for customer in CUSTOMERS.into_iter().rev() {
        drop(bridge);
        shop.restore_from(&format!("before-{customer}"));
        bridge = shop.bridge();
        let (status, held) = shop.ask("/call/shop/place", &["--data", r#"["di", 500]"#]);
        assert!(status == 503 && held["error"].as_str().unwrap().contains("--lost-calls"), "{status} {held}");
        assert_eq!(shop.call("shop/place", "cy", r#"["cy", 500]"#).0, 502);

        drop(bridge);
        bridge = shop.bridge_with(" --lost-calls resend");

        for (number, customer) in (1..).zip(CUSTOMERS) {
            assert_eq!(shop.order_of(customer).await, number);
        }
        shop.assert_each_paid_once(&CUSTOMERS).await;
    }
    shop.order_of("di").await;
    shop.assert_each_paid_once(&["ann", "bob", "cy", "di"]).await;
}

/// Bug 4023.
#[tokio::test]
async fn a_bridge_that_ran_through_the_restore_leaves_the_lost_nonces_unused() {
    let shop = Shop::new(1).await;
    let bridge = shop.bridge_with(" --timeout 4");
    shop.site.back_up("safe");
    shop.order_of("ann").await;
    shop.settle().await;

    shop.restore_from("safe");

    shop.place_until_held().await;
    drop(bridge);
    let _bridge = shop.bridge_with(" --lost-calls resend");
    assert_eq!(shop.order_of("ann").await, 1);
    shop.settle().await;
    assert_eq!(shop.provider.charges.lock().unwrap().len(), 1);
}

/// Bug 4620. The second restore loses an order, whose nonce must then be left alone again.
#[tokio::test]
async fn a_bridge_that_ran_through_the_restore_goes_on_if_only_a_refusal_was_lost() {
    let shop = Shop::new(1).await;
    let _bridge = shop.bridge_with(" --timeout 4");
    let check_out = async |status, key, pence: u64| {
        shop.repeat_until(status, "shop/check_out", key, &json!(["ann", "basket", pence]).to_string()).await
    };
    shop.site.back_up("empty");
    check_out(200, "first", 500).await;
    shop.settle().await;
    shop.site.back_up("paid");
    check_out(409, "lost", 600).await;

    shop.restore_from("paid");
    check_out(409, "later", 700).await;

    shop.restore_from("empty");
    shop.place_until_held().await;
}

/// Bug 4281.
#[tokio::test]
async fn lost_calls_stay_kept_when_the_replicas_turn_them_away() {
    let shop = Shop::new(1).await;
    let bridge = shop.bridge();
    shop.site.back_up("safe");
    shop.order_of("ann").await;
    shop.settle().await;
    drop(bridge);
    shop.restore_from("safe");
    shop.site.json("suspend 1");
    let bridge = shop.bridge_with(" --lost-calls resend");
    shop.repeat_until(502, "shop/place", "ann", r#"["ann", 500]"#).await;
    shop.site.json("resume 1");
    shop.assert_is_held("shop/place", r#"["ann", 500]"#);
    drop(bridge);

    let _bridge = shop.bridge_with(" --lost-calls resend");

    assert_eq!(shop.order_of("ann").await, 1);
    shop.assert_each_paid_once(&["ann"]).await;
}

/// Bug 4280. North's number goes to another shop, then to none, and at last to north again.
#[tokio::test]
async fn lost_calls_run_only_in_the_cell_that_they_were_for() {
    let shop = Shop::new(1).await;
    let open =
        |name| shop.site.json(&format!("deploy checkout.wasm --name {name} --init {}", shop.bridge_key()));
    let (order, bridge) = (r#"["ann", 500]"#, shop.bridge());
    shop.site.back_up("safe");
    _ = ["south", "north"].map(open);
    shop.repeat_until(200, "north/place", "ann", order).await;
    drop(bridge);

    for names in [&["north --number 3", "south --number 4"][..], &["north"]] {
        shop.restore_from("safe");
        shop.site.forget_numbers();
        names.iter().copied().for_each(|name| _ = open(name));
        let _bridge = shop.bridge_with(" --lost-calls resend");

        shop.assert_is_held("north/place", order);
        assert_eq!(shop.call("north/place", "ann", order).0, 502);
        assert!(fs::read_to_string(shop.site.path("bridge.log")).unwrap().contains("They were for `north`"));
    }

    shop.restore_from("safe");
    _ = ["south", "north --number 4"].map(open);
    let _bridge = shop.bridge_with(" --lost-calls resend");
    assert_eq!(shop.repeat_until(200, "north/place", "ann", order).await["value"], 1);
}

/// Bug 4280. The shop is deployed again from the folder that first did, and then from another, which gives it a new number.
#[tokio::test]
async fn a_lost_shops_paid_order_comes_back_without_a_second_charge() {
    let shop = Shop::new(1).await;
    let open = |flags| {
        shop.site.json(&format!("deploy checkout.wasm --name {flags} --init {}", shop.bridge_key()))["cell"]
            .take()
    };
    let pays_once = async |flags| {
        let _bridge = shop.bridge_with(flags);
        assert_eq!(shop.repeat_until(200, "north/place", "ann", r#"["ann", 500]"#).await["value"], 1);
        eventually("the answer", async || shop.read("north/orders")[0][1]["Paid"].as_object().map(drop))
            .await;
        assert_eq!(shop.provider.charges.lock().unwrap().len(), 1);
    };
    shop.edit_settings("'shop'", "'north'");
    shop.site.back_up("safe");
    _ = ["south", "north"].map(open);
    pays_once("").await;

    shop.restore_from("safe");
    open("north");
    pays_once(" --lost-calls resend").await;

    shop.restore_from("safe");
    shop.site.forget_numbers();
    let namesake = open("north");
    let bridge = shop.bridge();
    let (status, held) = shop.ask("/call/north/place", &["--data", r#"["bob", 500]"#]);
    assert!(status == 503 && held.to_string().contains("`north` (nth 1) was 0.1.4 then"), "{held}");
    drop(bridge);
    shop.site.json(&format!("delete north --confirm {}", namesake.as_str().unwrap()));
    open("north --number 4 --nth 1");
    pays_once(" --lost-calls resend").await;
}

/// Bug 4280.
#[tokio::test]
async fn a_cell_with_another_number_goes_on_once_its_lost_calls_are_discarded() {
    let shop = Shop::new(1).await;
    let open =
        |name| shop.site.json(&format!("deploy checkout.wasm --name {name} --init {}", shop.bridge_key()));
    let bridge = shop.bridge();
    shop.site.back_up("safe");
    _ = ["south", "north"].map(open);
    shop.repeat_until(200, "north/place", "ann", r#"["ann", 500]"#).await;
    drop(bridge);
    shop.restore_from("safe");
    shop.site.forget_numbers();
    open("north");

    let _bridge = shop.bridge_with(" --lost-calls discard");

    assert_eq!(shop.repeat_until(200, "north/place", "bob", r#"["bob", 500]"#).await["value"], 1);
}

/// Bugs 4280 and 4822.
#[tokio::test]
async fn an_open_call_does_not_run_in_a_cell_that_has_taken_its_number_while_the_bridge_was_stopped() {
    swap_numbers_under_an_open_call(true).await;
}

/// Bugs 4280 and 4822.
#[tokio::test]
async fn an_open_call_does_not_run_in_a_cell_that_has_taken_its_number_while_the_bridge_was_cut_off() {
    swap_numbers_under_an_open_call(false).await;
}

/// North's subnet goes down just before the order is signed. The call before it fails, so nothing else is kept for north.
async fn swap_numbers_under_an_open_call(is_restarted: bool) {
    let shop = Shop::new(1).await;
    let open = |name| shop.site.json(&format!("deploy probe.wasm --name {name}"));
    shop.site.back_up("safe");
    _ = ["south", "north"].map(open);
    shop.site.json("call north add 1");
    let bridge = shop.bridge_with(" --timeout 2");
    shop.repeat_until(422, "north/add", "overflow", &format!("[{}]", u64::MAX)).await;
    // The bridge signs only while it remembers the cell, which it forgets every 10 s.
    let is_open = async || {
        shop.site.suffer(&[0], Fault::Start);
        (shop.ask("/read/north", &[]).0 == 200).then(|| shop.site.suffer(&[0], Fault::Kill))?;
        (shop.call("north/add", "ann", "[500]").0 == 504).then_some(())
    };
    eventually("an open call", is_open).await;
    bridge.signal(if is_restarted { "KILL" } else { "STOP" });

    shop.restore_from("safe");
    shop.site.forget_numbers();
    _ = ["north --number 3", "south --number 4"].map(open);
    let bridge = if is_restarted { shop.bridge_with(" --timeout 2") } else { bridge };
    bridge.signal("CONT");

    let is_answered = async || Some(shop.call("north/add", "ann", "[500]").0).filter(|it| *it != 504);
    assert_eq!(eventually("a last answer", is_answered).await, 502);
    assert_eq!(shop.site.json("call south add 0")["value"], 0);
    drop(bridge);
    shop.restore_from("safe");
    shop.site.forget_numbers();
    _ = ["south", "north --number 4"].map(open);
    let _bridge = shop.bridge_with(" --lost-calls resend");
    assert_eq!(shop.repeat_until(200, "north/add", "ann", "[500]").await["value"], 500);
}

/// Bug 4280.
#[tokio::test]
async fn lost_calls_go_to_a_new_cell_without_a_name_only_if_the_owner_says_that_its_number_is_right() {
    let shop = Shop::new(1).await;
    let (module, args) = (Hash::of(&module("examples/checkout")), hex::decode(shop.bridge_key()).unwrap());
    let create = hex::encode(encode(&Create { number: 7, name: None, module, args }));
    let (open, order) = (|| shop.site.json(&format!("call 0.1.0 create --hex {create}")), r#"["ann", 500]"#);
    shop.site.back_up("safe");
    open();
    let bridge = shop.bridge();
    shop.repeat_until(200, "0.1.7/place", "ann", order).await;
    drop(bridge);
    shop.restore_from("safe");

    shop.site.expect(&format!("call 0.1.0 create --hex {create}"), 3, "`create_at`");
    let bridge = shop.bridge_with(" --lost-calls resend");
    assert_eq!(shop.call("0.1.7/place", "ann", order).0, 502);
    drop(bridge);

    shop.site.json(&format!("call 0.1.0 create_at --hex {create}00"));
    let _bridge = shop.bridge_with(" --lost-calls resend-by-number");
    assert_eq!(shop.repeat_until(200, "0.1.7/place", "ann", order).await["value"], 1);
}

/// Bug 4283. The bridge is killed as soon as it has answered.
#[tokio::test]
async fn a_call_is_kept_though_its_cell_has_only_just_begun_to_make_ids() {
    let shop = Shop::new(1).await;
    let without_ids = "CHARGES.waiting().insert(&u128::from(order)";
    shop.deploy_edited_checkout(
        "idless",
        &[("CHARGES.push(&cell::new_id(&(&customer, pence))", without_ids)],
        "",
    );
    let bridge = shop.bridge();
    shop.site.back_up("safe");
    shop.order_of("ann").await;
    shop.site.json("deploy checkout.wasm --name shop");
    shop.order_of("bob").await;
    drop(bridge);

    shop.restore_from("safe");

    let _bridge = shop.bridge();
    shop.assert_is_held("shop/place", r#"["bob", 500]"#);
}

/// Bug 4500.
#[tokio::test]
async fn a_lost_call_is_no_acknowledgement_for_sharing_the_name_of_another_cells() {
    let shop = Shop::new(1).await;
    let outbox =
        "[[outbox]]\ncell = 'far'\nname = 'charges'\nurl = 'http://127.0.0.1:1/'\nacknowledge = 'place'\n";
    let settings = shop.site.path("bridge.toml");
    fs::write(&settings, format!("{}\n{outbox}", fs::read_to_string(&settings).unwrap())).unwrap();
    let bridge = shop.bridge();
    shop.site.back_up("safe");
    assert_eq!(shop.ask("/call/shop/place", &["--data", r#"["ann", 500]"#]).0, 200);
    drop(bridge);

    shop.restore_from("safe");

    let _bridge = shop.bridge();
    shop.assert_is_held("shop/place", r#"["ann", 500]"#);
}

/// Bug 4500.
#[tokio::test]
async fn a_lost_call_that_was_left_unfinished_holds_its_cell_too() {
    let shop = Shop::new(1).await;
    let (to, then) = (json!({ "subnet": 0, "tenant": 1, "number": 1 }), probe::script(&[probe::Op::Trap]));
    let add =
        json!({ "to": to, "method": "add", "args": "0500000000000000", "tag": 0, "then": hex::encode(then) });
    let bridge = shop.bridge();
    shop.site.back_up("safe");
    assert_eq!(shop.call("counter/run", "deal", &json!([[{ "Forward": add }]]).to_string()).0, 424);
    drop(bridge);

    shop.restore_from("safe");

    let _bridge = shop.bridge();
    shop.assert_is_held("counter/add", "[1]");
}

/// Bug 837. The lost call has made no ids, so nothing waits for the owner.
#[tokio::test]
async fn a_bridge_that_ran_through_the_restore_goes_on_if_it_has_kept_no_lost_call() {
    let shop = Shop::new(1).await;
    fs::write(shop.site.path("tally.wasm"), module("examples/counter")).unwrap();
    shop.site.json("deploy tally.wasm");
    let _bridge = shop.bridge();
    let saved = shop.repeat_until(200, "tally/add", "ann", "[500]").await;
    shop.site.back_up("safe");
    shop.repeat_until(200, "tally/add", "bob", "[700]").await;

    shop.site.restore(&[0], "safe");
    shop.site.suffer(&[0], Fault::Start);

    assert_eq!(shop.repeat_until(200, "tally/add", "cy", "[1]").await["value"], 501);
    assert_eq!(shop.call("tally/add", "bob", "[700]").0, 502);
    assert_eq!(shop.call("tally/add", "ann", "[500]"), (200, saved));
}

/// Bug 814. The cell knows the order by its name, so nothing rests on the bridge's folder.
#[tokio::test]
async fn a_basket_is_charged_once_though_the_store_or_the_chain_or_both_have_lost_it() {
    let shop = Shop::new(1).await;
    shop.site.back_up("safe");
    for is_restored in [false, false, true] {
        if is_restored {
            shop.restore_from("safe");
            // It would otherwise be held, and this is to show the keys.
            shop.say_the_outbox_is_new();
        }
        fs::remove_dir_all(shop.site.path(".tess/client")).unwrap();
        let _bridge = shop.bridge_with(" --forget-lost-keys");

        shop.repeat_until(200, "shop/check_out", "key", r#"["ann", "basket-17", 500]"#).await;

        shop.assert_each_paid_once(&["ann"]).await;
    }
}

/// Bug 4015. Bridges of versions 14 to 17 decode this row as a `Lineage` before they post.
#[tokio::test]
async fn an_older_bridge_cannot_read_the_lineage_of_a_tenant_whose_cells_have_a_count() {
    let shop = Shop::new(1).await;
    let row_of = async |shop: &Shop| {
        let range = KeyRange::only(Lineage::key(TenantId(1)));
        shop.site
            .pool()
            .read(None, SubnetId(0), vec![range])
            .await
            .unwrap()
            .pages
            .remove(0)
            .entries
            .remove(0)
            .1
    };
    drop(shop.bridge());
    let (origin, first) = (shop.site.cluster.network().id, row_of(&shop).await);

    let moved = row_of(&shop.moved().await).await;

    assert!(decode::<Lineage>(&first).is_err() && decode::<Lineage>(&moved).is_err());
    assert_eq!(decode::<LineageRow>(&first).unwrap().lineage, None);
    assert_eq!(decode::<LineageRow>(&moved).unwrap().lineage.unwrap().0[0].network, origin);
}

/// Bug 4015. The hold outlasts a restart, and does not come back once it is lifted.
#[tokio::test]
async fn entries_that_an_older_bridge_may_have_posted_under_other_keys_are_held() {
    let (shop, hook) = Shop::left_open_by(16).await;
    let bridge = shop.bridge_with("");
    shop.holds_its_entries(&hook).await;
    drop(bridge);
    let bridge = shop.bridge_with("");

    fs::remove_file(shop.site.path(&shop.holds_its_entries(&hook).await)).unwrap();

    let first = hook.next();
    drop((bridge, first));
    let _bridge = shop.bridge();
    hook.next();
}

/// Bug 4015.
#[tokio::test]
async fn entries_that_version_17_has_posted_are_not_held() {
    let (shop, hook) = Shop::left_open_by(17).await;
    let _bridge = shop.bridge();

    assert_eq!(hook.next().value["customer"], "ann");
}

/// Bug 4015.
#[tokio::test]
async fn entries_that_an_older_bridge_has_posted_are_held_by_one_with_another_store() {
    let (shop, hook) = Shop::left_open_by(16).await;
    let _bridge = shop.bridge_with(" --key another.key");

    shop.holds_its_entries(&hook).await;
}

/// Bug 4023. The house makes no ids, but the bridge cannot know that of the cells to which it forwards.
#[tokio::test]
async fn a_lost_call_without_a_key_is_sent_again_if_it_was_forwarded() {
    let shop = Shop::new(1).await;
    for (name, folder) in [("house", "testing/cells/lots"), ("lot", "testing/cells/lot")] {
        fs::write(shop.site.path(&format!("{name}.wasm")), module(folder)).unwrap();
    }
    shop.site.json("deploy house.wasm");
    shop.site.lines("family lot.wasm --creator house");
    shop.site.back_up("safe");
    let bridge = shop.bridge();
    assert_eq!(shop.ask("/call/house/open", &["--data", r#"["vase"]"#]).0, 200);
    assert_eq!(shop.call("house/open", "key", r#"["clock"]"#).0, 200);
    drop(bridge);

    shop.restore_from("safe");
    let _bridge = shop.bridge_with(" --lost-calls resend");

    let status_of = |cell| shop.post("/read", json!({ "cell": cell })).0;
    eventually("the later call", async || (status_of("lot/clock") == 200).then_some(())).await;
    assert_eq!(status_of("lot/vase"), 200, "bug 4023");
}

/// Bug 814.
#[tokio::test]
async fn a_repeat_runs_once_though_its_bridge_has_a_new_key_and_a_new_folder() {
    let shop = Shop::new(1).await;
    let bridge = shop.bridge();
    shop.repeat_until(200, "counter/add", "key", "[1]").await;
    drop(bridge);

    fs::remove_dir_all(shop.site.path(".tess/client")).unwrap();

    let _bridge = shop.bridge_with(" --key another.key");
    assert_eq!((shop.call("counter/add", "key", "[1]").0, shop.site.add(0)), (502, json!(1)));
}

/// Bug 2005.
#[tokio::test]
async fn entries_with_ids_from_the_time_are_held_once_a_restore_has_lost_one() {
    lose_an_id_from_the_time("dated", |_| {}).await;
}

/// Bug 2005.
#[tokio::test]
async fn entries_with_ids_from_the_time_are_held_by_a_bridge_with_a_new_folder() {
    let forget = |shop: &Shop| fs::remove_dir_all(shop.site.path(".tess/client")).unwrap();
    lose_an_id_from_the_time("dated-anew", forget).await;
}

async fn lose_an_id_from_the_time(crate_name: &str, after_the_restore: impl Fn(&Shop)) {
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    shop.deploy_edited_checkout(
        crate_name,
        &[("CHARGES.push(&cell::new_id(&(&customer, pence))", ID_FROM_THE_TIME)],
        "",
    );
    let place = || shop.site.json("call shop place ann 500 --key .tess/bridge.key");
    shop.site.back_up("safe");
    place();
    let bridge = shop.bridge_with(" --key another.key");
    let first = hook.next();
    drop((bridge, first));

    shop.restore_from("safe");
    place();
    after_the_restore(&shop);
    let _bridge = shop.bridge_with(" --key another.key");

    fs::remove_file(shop.site.path(&shop.holds_its_entries(&hook).await)).unwrap();
    hook.next();
}

/// Bug 3073.
#[tokio::test]
async fn entries_are_held_if_a_restore_has_lost_the_cell_that_was_served() {
    lose_the_served_cell(|_, _| {}).await;
}

/// Bug 3073.
#[tokio::test]
async fn entries_of_a_lost_cell_are_held_though_the_settings_now_name_it_in_another_way() {
    lose_the_served_cell(|shop, number| shop.edit_settings(number, "'renamed'")).await;
}

/// The settings name a number, which a restore gives to a cell with other keys.
async fn lose_the_served_cell(after_the_restore: impl Fn(&Shop, &str)) {
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    shop.site.back_up("safe");
    let open = |name: &str| {
        let cell =
            shop.site
                .json(&format!("deploy checkout.wasm --name {name} --number 3 --init {}", shop.bridge_key()))
                ["cell"]
                .take();
        shop.site.json(&format!("call {name} place ann 500 --key .tess/bridge.key"));
        cell
    };
    let cell = open("north");
    shop.edit_settings("'shop'", &cell.to_string());
    let bridge = shop.bridge_with(" --key another.key");
    let first = hook.next();
    drop((bridge, first));

    shop.restore_from("safe");
    assert_eq!(open("renamed"), cell);
    after_the_restore(&shop, &cell.to_string());
    let _bridge = shop.bridge_with(" --key another.key");

    fs::remove_file(shop.site.path(&shop.holds_its_entries(&hook).await)).unwrap();
    hook.next();
}

/// Bug 4057. Each entry that is answered makes way for one with a lower id.
#[tokio::test]
async fn the_highest_ids_are_posted_while_lower_ones_keep_coming() {
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    let pushes = r#"
        #[call] fn push_many(from: u64, count: u64) { (from..from + count).for_each(push_one) }
        fn push_one(order: u64) { CHARGES.waiting().insert(&order.into(), &Charge { order, customer: "".into(), pence: 1 }) }
        #[init]"#;
    let pushes_another = "CHARGES.take(id) { push_one(new_order() + 2_000);";
    shop.deploy_edited_checkout("rush", &[("#[init]", pushes), ("CHARGES.take(id) {", pushes_another)], "");
    let _bridge = shop.bridge();
    shop.site.json("call shop push_many 0 1");
    let mut unanswered = vec![hook.next()];
    for from in [1u64, 501, 1_001, 1_501, 1 << 40] {
        shop.site.json(&format!("call shop push_many {from} {}", if from < 1 << 40 { 499 } else { 1 }));
    }

    let is_highest = |_| {
        let post = unanswered.pop().unwrap_or_else(|| hook.next());
        let is_highest = post.value["order"] == 1u64 << 40;
        post.answer(200);
        is_highest
    };

    assert!((0..20_000).any(is_highest));
}

/// Bug 4024.
#[tokio::test]
async fn a_request_gets_no_others_answer_when_the_key_to_its_sealed_field_cannot_be_read() {
    let shop = Shop::new(1).await;
    shop.deploy_newsletter();
    let _bridge = shop.bridge();
    let status = |person| {
        shop.call("news/subscribe", "form", &json!([{ "person": person, "value": "a" }]).to_string()).0
    };
    assert_eq!(["ann", "bob"].map(status), [200, 400]);
    let file = shop
        .site
        .path(".tess/sealing")
        .join(&shop.site.json("sealing key ann")["key"].as_str().unwrap()[..32]);
    let key = fs::read(&file).unwrap();

    fs::write(&file, &key[..100]).unwrap();
    assert_eq!(["ann", "bob"].map(status), [502, 502]);
    fs::remove_file(&file).unwrap();
    assert_eq!(["ann", "bob"].map(status), [502, 502]);
    fs::write(&file, key).unwrap();
    shop.site.json("sealing destroy ann --confirm");
    assert_eq!(["ann", "bob"].map(status), [502, 502]);
    shop.site.json("sealing key bob");
    shop.site.json("sealing destroy bob --confirm");
    assert_eq!(status("bob"), 502);
}

/// Bug 4321. The cell counts each message that it runs.
#[tokio::test]
async fn an_acknowledgement_that_waits_is_not_signed_again() {
    let shop = Shop::new(1).await;
    let hook = Hook::of(&shop);
    let _bridge = shop.bridge_with(" --timeout 1");
    shop.order_of("ann").await;
    let (post, seq) = (hook.next(), || shop.site.json("read shop placed")["seq"].as_u64().unwrap());
    let before = seq();
    shop.site.json("pause shop --seconds 6");

    post.answer(200);

    shop.settle().await;
    shop.order_of("bob").await;
    assert_eq!(seq(), before + 2);
}

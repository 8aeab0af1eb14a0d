//! An order has been charged, and is pending, when its subnet is restored. Whatever is mended late, it is charged once.

use std::net::Shutdown;
use std::sync::mpsc;
use std::time::Instant;

use super::*;

/// `order` charges, and then waits for the probe on subnet 1.
fn with_order(width: &str) -> String {
    format!(
        "#[call] pub fn order(customer: String, pence: {width}) -> Step<u64, Never> {{
            let (order, pence) = (new_order(), pence as u64);
            CHARGES.push(&cell::new_id(&(&customer, pence)), &Charge {{ order, customer, pence }});
            add::call(CellId {{ subnet: 1, tenant: 1, number: 1 }}, &order).forward(added::with())
        }}
        #[call] pub fn add(amount: u64) -> u64 {{ amount }}
        #[answer] fn added(_answer: Answer<u64, Never>) -> u64 {{ 1 }}
        #[init]"
    )
}

const ORDER: &str = r#"["ann", 500]"#;

impl Shop {
    async fn with_far_probe() -> Self {
        let shop = Self::on(Site::with_counter(crate::exports::two_subnets()).await);
        shop.site.json("deploy probe.wasm --name far --subnet 1");
        shop
    }

    fn release(&self, width: &str) {
        self.deploy_edited_checkout(&format!("order-{width}"), &[("#[init]", &with_order(width))], "");
    }

    /// Returns the bridge, which is still waiting for the order's end.
    async fn charge_and_leave_pending(&self) -> Running {
        let bridge = self.bridge_with(" --timeout 2");
        let notes = self.site.path(".tess/client/outboxes");
        eventually("the outbox's note", async || fs::read_dir(&notes).ok()?.next()).await.unwrap();
        self.far_subnet_suffers(Fault::Kill);
        self.repeat_until(202, "0.1.2/order", "ann", ORDER).await;
        eventually("the charge", async || (self.provider.charges.lock().unwrap().len() == 1).then_some(()))
            .await;
        bridge
    }

    fn lose_the_order(&self) {
        self.site.suffer(&[0], Fault::Kill);
        self.far_subnet_suffers(Fault::Start);
        self.restore_from("safe");
    }

    async fn last_status(&self) -> u16 {
        let ask =
            async || Some(self.call("0.1.2/order", "ann", ORDER).0).filter(|it| ![202, 504].contains(it));
        eventually("a last answer", ask).await
    }

    async fn brings_the_order_back(&self) {
        let _bridge = self.bridge_with(" --lost-calls resend");
        self.repeat_until(200, "0.1.2/order", "ann", ORDER).await;
        self.settle().await;
        assert_eq!((self.read("shop/placed"), self.provider.charges.lock().unwrap().len()), (json!(1), 1));
    }
}

/// Bug 4624. The backup has the method with other types, or lacks it.
#[tokio::test]
async fn an_open_order_waits_for_the_release_that_a_restore_has_lost() {
    for has_method in [true, false] {
        let shop = Shop::with_far_probe().await;
        if has_method {
            shop.release("u32");
        }
        shop.site.back_up("safe");
        shop.release("u64");
        drop(shop.charge_and_leave_pending().await);
        shop.lose_the_order();

        for flags in ["", " --lost-calls resend"] {
            let _bridge = shop.bridge_with(flags);
            assert_eq!(shop.last_status().await, 502);
        }

        shop.site.expect("deploy order-u64 --name shop", 0, "");
        shop.brings_the_order_back().await;
    }
}

/// Bug 4624.
#[tokio::test]
async fn a_bridge_that_runs_through_such_a_restore_does_not_sign_the_order_anew() {
    let shop = Shop::with_far_probe().await;
    shop.deploy_edited_checkout("running-u32", &[("#[init]", &with_order("u32"))], "");
    shop.site.back_up("safe");
    shop.deploy_edited_checkout("running-u64", &[("#[init]", &with_order("u64"))], "");
    let _bridge = shop.charge_and_leave_pending().await;

    shop.lose_the_order();

    assert_eq!([shop.last_status().await, shop.last_status().await], [502, 502]);
}

/// The release that the restore loses adds a fee, and changes no type.
async fn shop_with_a_fee(folder: &str) -> Shop {
    let shop = Shop::with_far_probe().await;
    let with_fee = with_order("u64").replace("pence as u64", "pence + 50");
    shop.deploy_edited_checkout(&format!("{folder}-plain"), &[("#[init]", &with_order("u64"))], "");
    shop.site.back_up("safe");
    shop.deploy_edited_checkout(folder, &[("#[init]", &with_fee)], "");
    shop
}

/// Bug 4826.
#[tokio::test]
async fn an_open_order_waits_for_its_owners_word_though_the_older_release_would_take_it() {
    let shop = shop_with_a_fee("fee").await;
    drop(shop.charge_and_leave_pending().await);
    shop.lose_the_order();

    let bridge = shop.bridge();
    assert_eq!(shop.last_status().await, 502);
    assert_eq!(shop.call("0.1.2/order", "bob", r#"["bob", 500]"#).0, 503);
    drop(bridge);

    shop.site.expect("deploy fee --name shop", 0, "");
    shop.brings_the_order_back().await;
}

/// Bug 4823. The first bridge has never reached the subnet, and the second is cut off for longer than its timeout.
#[tokio::test]
async fn an_open_order_is_not_sent_until_its_subnet_shows_whether_it_was_restored() {
    for is_restarted in [true, false] {
        let shop = shop_with_a_fee("early-fee").await;
        let mut bridge = shop.charge_and_leave_pending().await;
        shop.site.suffer(&[0], Fault::Kill);
        shop.far_subnet_suffers(Fault::Start);
        if is_restarted {
            drop(bridge);
            bridge = shop.bridge_with(" --timeout 2");
        }
        shop.repeat_until(504, "0.1.2/order", "ann", ORDER).await;
        assert_eq!(shop.call("1.1.1/add", "far", "[1]").0, 200);

        shop.restore_from("safe");

        assert_eq!(shop.last_status().await, 502);
        drop(bridge);
        shop.site.expect("deploy early-fee --name shop", 0, "");
        shop.brings_the_order_back().await;
    }
}

/// Open bug 4840. The pool sends a call by itself until the timeout.
#[tokio::test]
#[should_panic(expected = "the order was sent without its owner's word")]
async fn an_open_order_waits_though_the_restore_is_over_within_the_bridges_timeout() {
    let shop = shop_with_a_fee("quick-fee").await;
    let _bridge = shop.bridge_with(" --timeout 100");
    let notes = shop.site.path(".tess/client/outboxes");
    eventually("the outbox's note", async || fs::read_dir(&notes).ok()?.next()).await.unwrap();
    shop.far_subnet_suffers(Fault::Kill);

    let status = thread::scope(|scope| {
        let order = scope.spawn(|| shop.call("0.1.2/order", "ann", ORDER).0);
        while shop.provider.charges.lock().unwrap().is_empty() && !order.is_finished() {
            thread::sleep(Duration::from_millis(50));
        }
        shop.lose_the_order();
        order.join().unwrap()
    });

    assert_ne!(status, 200, "the order was sent without its owner's word");
}

/// Bug 4623.
#[tokio::test]
async fn an_open_order_is_kept_if_the_restored_subnet_turns_it_away() {
    let shop = Shop::with_far_probe().await;
    shop.deploy_edited_checkout("suspended", &[("#[init]", &with_order("u64"))], "");
    shop.site.back_up("safe");
    drop(shop.charge_and_leave_pending().await);
    shop.lose_the_order();
    shop.site.expect("suspend 1", 0, "");

    let bridge = shop.bridge_with(" --timeout 2");
    assert_eq!(shop.last_status().await, 502);
    drop(bridge);

    shop.site.expect("resume 1", 0, "");
    shop.brings_the_order_back().await;
}

/// Passes each connection on to `node`, and delays the answers.
fn delay_answers(listener: TcpListener, node: String, delay: Duration) {
    for mut near in listener.incoming().flatten() {
        let Ok(mut far) = TcpStream::connect(&node) else { continue };
        let (mut from_near, mut to_far) = (near.try_clone().unwrap(), far.try_clone().unwrap());
        let (sender, delayed) = mpsc::channel::<(Instant, Vec<u8>)>();
        thread::spawn(move || (std::io::copy(&mut from_near, &mut to_far), to_far.shutdown(Shutdown::Both)));
        thread::spawn(move || {
            let mut bytes = vec![0; 1 << 16];
            while let Ok(count @ 1..) = far.read(&mut bytes) {
                _ = sender.send((Instant::now() + delay, bytes[..count].to_vec()));
            }
        });
        thread::spawn(move || {
            for (due, bytes) in delayed {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                _ = near.write_all(&bytes);
            }
        });
    }
}

/// Bug 4622. One after another, the last 240 calls would take over a minute.
#[tokio::test]
async fn a_far_bridge_sends_calls_side_by_side_while_it_repeats_a_pending_one() {
    let shop = Shop::with_far_probe().await;
    let (listener, node) =
        (TcpListener::bind(shop.site.free_address()).unwrap(), shop.site.addresses(0).api.to_string());
    let network = fs::read_to_string(shop.site.path(".tess/network.json")).unwrap();
    fs::create_dir(shop.site.path("far")).unwrap();
    let by_proxy = network.replace(&node, &listener.local_addr().unwrap().to_string());
    fs::write(shop.site.path("far/network.json"), by_proxy).unwrap();
    fs::copy(shop.site.path(".tess/bridge.key"), shop.site.path("far/bridge.key")).unwrap();
    drop(shop.bridge());
    fs::copy(shop.site.path(".tess/bridge.token"), shop.site.path("far/bridge.token")).unwrap();
    thread::spawn(move || delay_answers(listener, node, Duration::from_millis(300)));
    let _bridge = shop.bridge_with(" --dir far --timeout 10");
    shop.far_subnet_suffers(Fault::Kill);
    let to = json!({ "subnet": 1, "tenant": 1, "number": 1 });
    let add = json!({ "to": to, "method": "add", "args": "0500000000000000", "tag": 0, "then": "" });

    let mut statuses = Vec::new();
    thread::scope(|scope| {
        let pending =
            scope.spawn(|| shop.call("0.1.1/run", "slow", &json!([[{ "Forward": add }]]).to_string()).0);
        let mut batches = Vec::new();
        // They go on for a while past the first repeat of the pending call.
        for _ in 0..130 {
            batches.push(scope.spawn(|| shop.call_at_once("0.1.1/add", "[1]", 8)));
            thread::sleep(Duration::from_millis(100));
        }
        statuses.extend(batches.into_iter().flat_map(|it| it.join().unwrap()));
        assert_eq!(pending.join().unwrap(), 202);
    });

    assert_eq!(statuses.iter().filter(|it| **it != 200).count(), 0);
}

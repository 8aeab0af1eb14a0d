//! A cell of over 1 MiB of code, on real processes.

use super::outboxes::Hook;
use super::*;

const FUNCTIONS: usize = 2_400;

/// Builds `large-N.wasm`: the example `checkout`, and a query that reaches a great deal of code.
fn build(site: &Site, release: u64) {
    let function = |n: usize| {
        let steps = (1..24)
            .map(|step| format!("x = core::hint::black_box(x.rotate_left({step}) ^ {});", n * 7_919 + step));
        format!("#[inline(never)] fn f{n}(mut x: u64) -> u64 {{ {} x }}\n", String::from_iter(steps))
    };
    let calls = String::from_iter((0..FUNCTIONS).map(|n| format!("x = f{n}(x);")));
    let source = format!(
        "{}{} #[query] fn mixed(mut x: u64) -> (u64, u64) {{ {calls} ({release}, x) }}",
        include_str!("../../../../../examples/checkout/src/lib.rs"),
        String::from_iter((0..FUNCTIONS).map(function))
    );
    fs::write(site.path("large/src/lib.rs"), source).unwrap();
    let bytes = site.json(&format!("build large --out large-{release}.wasm"))["bytes"].take();
    assert!(bytes.as_u64().unwrap() > 1_100_000, "{bytes}");
}

/// What the query gives through the bridge, which must be what it gives as a call.
fn release_of(shop: &Shop) -> u64 {
    let (status, answer) = shop.post("/query", json!({ "cell": "shop", "method": "mixed", "args": [5] }));
    assert_eq!((status, &answer["value"]), (200, &shop.site.json("call shop mixed 5")["value"]));
    answer["value"][0].as_u64().unwrap()
}

#[tokio::test]
async fn it_is_deployed_by_a_command_and_by_an_order_and_outlasts_a_restore_and_a_move_with_its_outbox() {
    let shop = Shop::new(1).await;
    let site = &shop.site;
    site.json("new large");
    [1, 2].into_iter().for_each(|release| build(site, release));
    site.json("call shop place ann 500 --key .tess/bridge.key");

    site.json("admit 1 --storage-mib 1");
    site.expect("deploy large-1.wasm --name shop", 3, "storage");
    site.json("admit 1 --storage-mib 100");
    site.json("deploy large-1.wasm --name shop");
    site.back_up("safe");
    site.expect("govern propose deploy large-2.wasm --name shop", 0, "too large for an order");
    ["sign", "submit"].iter().for_each(|step| drop(site.expect(&format!("govern {step} order.json"), 0, "")));
    assert_eq!(site.json("query shop mixed 5")["value"][0], 2);

    site.restore(&[0], "safe");
    site.suffer(&[0], Fault::Start);
    site.forget_heights();
    let hook = Hook::of(&shop);
    shop.say_the_outbox_is_new();
    let bridge = shop.bridge();
    let first = hook.next();
    assert_eq!(release_of(&shop), 1);
    drop(bridge);

    let shop = shop.moved().await;
    // These settings are new, and lack `is_new`.
    let (hook, _bridge) = (Hook::of(&shop), shop.bridge());
    assert_eq!(release_of(&shop), 1);
    let again = hook.next();
    assert_eq!(header_in(&again.head, "idempotency-key"), header_in(&first.head, "idempotency-key"));
    again.answer(200);
    shop.settle().await;
}

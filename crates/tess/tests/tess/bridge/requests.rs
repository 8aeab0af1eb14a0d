//! What a request's keys and values mean.

use super::*;

const ORDER: &str = r#"["ann", 500]"#;

/// Bug 860.
#[tokio::test]
async fn quotes_are_part_of_a_maps_key_but_not_of_an_idempotency_key() {
    let shop = Shop::new(1).await;
    fs::write(shop.site.path("registry.wasm"), module("examples/registry")).unwrap();
    shop.site.json("deploy registry.wasm");
    let _bridge = shop.bridge();

    let claim = |key| shop.call("registry/claim", key, r#"["\"ann\""]"#);
    let first = claim("basket");

    assert_eq!((first.0, claim(r#""basket""#)), (200, first));
    assert_eq!(
        [r#""ann""#, "ann"].map(|key| shop
            .post("/read", json!({ "cell": "registry", "item": "owners", "key": key }))
            .1["value"]
            .is_null()),
        [false, true]
    );
}

/// Version 13 stored a key with its quotes, as this one does only if they are quoted again.
#[tokio::test]
async fn a_key_that_was_stored_with_its_quotes_keeps_its_answer() {
    let shop = Shop::new(1).await;
    let _bridge = shop.bridge();

    let orders =
        [r#""\"basket\"""#, r#""basket""#].map(|key| shop.call("shop/place", key, ORDER).1["value"].take());

    assert_eq!(orders, [1, 1]);
}

/// Bug 1204.
#[tokio::test]
async fn an_error_leaves_out_a_value_of_the_wrong_type_that_was_to_be_sealed() {
    let shop = Shop::new(1).await;
    shop.deploy_newsletter();
    let _bridge = shop.bridge();

    let (status, answer) = shop.call("news/subscribe", "key", r#"[{"person": "ann", "value": ["secret"]}]"#);

    assert!(status == 400 && !answer.to_string().contains("secret"), "{answer}");
}

/// Bug 814.
#[tokio::test]
async fn a_bridge_that_has_lost_its_store_takes_no_key_until_it_is_told_to() {
    let shop = Shop::new(1).await;
    let bridge = shop.bridge();
    assert_eq!(shop.call("shop/place", "first", ORDER).0, 200);
    drop(bridge);
    fs::remove_dir_all(shop.site.path(".tess/client")).unwrap();

    for placed in [2, 3] {
        let _bridge = shop.bridge();
        assert_eq!(shop.ask("/call/shop/place", &["--data", ORDER]).1["value"], placed);
        assert_eq!(shop.call("shop/place", "first", ORDER).0, 502);
    }

    drop(shop.site.start("bridge --config bridge.toml --forget-lost-keys"));
    let _bridge = shop.bridge();
    assert_eq!(shop.call("shop/place", "second", ORDER).1["value"], 4);
}

/// Bug 814. The copy knows the counter, but not its last call, and has never heard of the shop.
#[tokio::test]
async fn a_bridge_with_an_older_copy_of_its_store_takes_no_new_key_until_it_is_told_to() {
    let shop = Shop::new(1).await;
    let bridge = shop.bridge();
    let kept = shop.call("counter/add", "kept", "[1]");
    drop(bridge);
    let copy = fs::read(shop.store_file()).unwrap();
    let later = || [shop.call("counter/add", "sum", "[1]").0, shop.call("shop/place", "order", ORDER).0];
    let bridge = shop.bridge();
    assert_eq!(later(), [200; 2]);
    drop(bridge);
    fs::write(shop.store_file(), copy).unwrap();

    for _ in 0..2 {
        let _bridge = shop.bridge();
        assert_eq!(later(), [502; 2]);
        assert_eq!(shop.ask("/call/counter/add", &["--data", "[0]"]).1["value"], 2);
        assert_eq!(shop.call("counter/add", "kept", "[1]"), kept);
    }

    drop(shop.site.start("bridge --config bridge.toml --forget-lost-keys"));
    let _bridge = shop.bridge();
    assert_eq!(later(), [200; 2]);
}

/// Bug 2260.
#[tokio::test]
async fn an_older_store_notices_a_call_that_came_after_one_was_turned_away() {
    let shop = Shop::new(1).await;
    let add = |key| shop.call("counter/add", key, "[1]").0;
    let bridge = shop.bridge();
    assert_eq!(add("first"), 200);
    shop.site.json("suspend 1");
    assert_eq!(add("turned away"), 502);
    shop.site.json("resume 1");
    drop(bridge);
    let copy = fs::read(shop.store_file()).unwrap();
    let bridge = shop.bridge();
    assert_eq!(add("missed"), 200);
    drop(bridge);
    fs::write(shop.store_file(), copy).unwrap();

    let _bridge = shop.bridge();
    assert_eq!(add("missed"), 502);
    assert_eq!(shop.site.add(0), 2);
}

/// Bug 814.
#[tokio::test]
async fn a_bridge_with_a_new_key_runs_no_request_again() {
    let shop = Shop::new(1).await;
    for key in ["old", "new"] {
        let _bridge = shop.site.start(&format!("bridge --config bridge.toml --key {key}.key"));
        shop.call("counter/add", "sum", "[1]");
    }

    assert_eq!(shop.site.add(0), 1);
}

/// Bug 814. The new bridge is started first, as in a rolling change. The old one can then come back beside it.
#[tokio::test]
async fn a_bridge_refuses_only_the_very_requests_of_one_that_stops_beside_it() {
    let mut shop = Shop::new(1).await;
    let (old, address) = (shop.bridge(), shop.site.free_address());
    let kept = shop.call("counter/add", "first", "[1]");
    fs::write(shop.site.path("new.toml"), format!("listen = '{address}'")).unwrap();
    let _new = shop.site.start("bridge --config new.toml --key new.key");
    let old_address = std::mem::replace(&mut shop.address, address);
    assert_eq!(shop.call("counter/add", "second", "[10]").0, 200);
    drop(old);

    assert_eq!(
        [shop.call("counter/add", "first", "[1]").0, shop.call("counter/add", "first", "[100]").0],
        [502, 200]
    );

    let _old = shop.bridge();
    shop.address = old_address;
    assert_eq!((shop.call("counter/add", "first", "[1]"), shop.site.add(0)), (kept, json!(111)));
}

/// Bug 814.
#[tokio::test]
async fn the_operators_word_does_not_cover_the_calls_that_a_later_copy_of_the_store_has_missed() {
    let shop = Shop::new(1).await;
    drop(shop.site.start("bridge --config bridge.toml --forget-lost-keys"));
    let copy = fs::read(shop.store_file()).unwrap();

    for status in [200, 502] {
        fs::write(shop.store_file(), &copy).unwrap();
        let _bridge = shop.bridge();
        assert_eq!(shop.call("counter/add", "sum", "[1]").0, status);
    }
}

/// Bug 814.
#[tokio::test]
async fn a_store_of_version_14_takes_new_keys_only_if_its_answers_account_for_the_nonces() {
    let shop = Shop::new(1).await;
    let mut copies = Vec::new();
    for key in ["first", "second"] {
        let bridge = shop.bridge();
        assert_eq!(shop.call("counter/add", key, "[1]").0, 200);
        drop(bridge);
        copies.push(fs::read(shop.store_file()).unwrap());
    }

    for (copy, status) in copies.into_iter().zip([502, 200]) {
        fs::write(shop.store_file(), copy).unwrap();
        shop.make_store_of_version_14();
        let _bridge = shop.bridge();
        assert_eq!(["second", "third"].map(|key| shop.call("counter/add", key, "[1]").0), [status; 2]);
    }
    assert_eq!(shop.site.add(0), 3);
}

/// Bug 814.
#[tokio::test(flavor = "multi_thread")]
async fn a_bridge_that_has_moved_without_its_store_takes_no_key() {
    let shop = Shop::new(1).await;
    shop.site.json("export all.export");
    let export = fs::read(shop.site.path("all.export")).unwrap();
    let site = crate::exports::destination(Options { nodes: 1, ..options() }, &export).await;
    site.json("import all.export");
    let moved = Shop { address: site.free_address(), site, provider: Arc::default() };
    fs::write(moved.site.path("bridge.toml"), format!("listen = '{}'", moved.address)).unwrap();
    let _bridge = moved.bridge();

    assert_eq!(moved.call("shop/place", "first", ORDER).0, 502);
}

/// Bug 4220.
#[tokio::test]
async fn a_bridge_that_is_started_for_another_tenant_gives_it_none_of_the_firsts_answers() {
    let shop = Shop::new(1).await;
    shop.site.json(&format!("admit 2 --name other --owner {}", shop.site.whoami()));
    shop.site.json("deploy probe.wasm --name counter --tenant 2");
    let bridge = shop.bridge();
    let [by_name, by_id] = ["counter", "0.1.1"].map(|cell| shop.call(&format!("{cell}/add"), cell, "[1]"));
    assert_eq!([by_name.0, by_id.0], [200, 200]);
    drop(bridge);

    let _bridge = shop.site.start("bridge --config bridge.toml --tenant 2");

    assert_eq!(shop.call("counter/add", "counter", "[1]").0, 400);
    assert_eq!(shop.call("0.1.1/add", "0.1.1", "[1]"), by_id);
}

/// Bug 4320. Version 17 made packs of keys, but not the folder among them that stops an older program's search.
#[tokio::test]
async fn a_keyring_of_version_17_shuts_older_programs_out_though_it_has_had_no_new_key() {
    let shop = Shop::new(1).await;
    shop.site.json("sealing key ann");
    let barrier = shop.site.path(".tess/sealing/6b657932000000000000000000000001");
    fs::remove_dir(&barrier).unwrap();

    let _bridge = shop.bridge();
    assert_eq!(shop.post("/sealing/key", json!({ "person": "ann" })).0, 200);

    assert!(barrier.is_dir(), "bug 4320");
}

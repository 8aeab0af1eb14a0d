//! Users' text goes in a body, where no proxy rewrites it, and no cache may keep an answer.

use tess_cluster::Gateway;

use super::*;
use crate::net::{TESS, TIMEOUT};

const NAMES: [&str; 9] = ["bob", "/bob", "ann/../bob", "../owners", ".", "..", "a//b?c#d", "%2Fbob", "null"];

/// Bug 3080.
#[tokio::test]
async fn any_text_is_a_key_or_a_person_in_a_body_and_none_is_in_a_path() {
    let shop = Shop::new(1).await;
    fs::write(shop.site.path("registry.wasm"), module("examples/registry")).unwrap();
    shop.site.json("deploy registry.wasm");
    let _bridge = shop.bridge();
    let read = |key| shop.post("/read", json!({ "cell": "registry", "item": "owners", "key": key }));
    let sealing = |action, name| shop.post(&format!("/sealing/{action}"), json!({ "person": name })).1;
    let keys = NAMES.map(|name| sealing("key", name));

    for name in NAMES {
        assert_eq!((read(json!(name)).0, &read(json!(name)).1["value"]), (200, &Value::Null), "{name}");
        let claim = json!({ "cell": "registry", "method": "claim", "args": [name] });
        assert_eq!(shop.post("/call", claim).0, 200);
        assert!(read(json!(name)).1["value"]["Client"].is_string(), "{name}");
    }
    assert_eq!([read(Value::Null).0, read(json!(17)).0], [400; 2]);
    let all = shop.post("/read", json!({ "cell": "registry", "item": "owners" })).1;
    assert_eq!(all["value"].as_array().unwrap().len(), NAMES.len());

    // A proxy makes the first three out of the keys `/bob`, `.` and `../owners`.
    for (method, path) in [
        ("GET", "/read/registry/owners/bob"),
        ("GET", "/read/registry/owners/"),
        ("GET", "/read/registry/owners"),
        ("DELETE", "/sealing/bob"),
        ("DELETE", "/sealing/"),
        ("DELETE", "/bob"),
        ("PUT", "/sealing/bob"),
    ] {
        let (status, answer) = shop.ask(path, &["-X", method]);
        assert!(status == 400 && answer["error"].as_str().unwrap().contains("POST"), "{path}: {answer}");
    }
    assert_eq!(sealing("destroy", "/bob")["destroyed"], true);
    let changed = NAMES.into_iter().zip(keys).filter(|(name, key)| sealing("key", name) != *key);
    assert_eq!(Vec::from_iter(changed.map(|(name, _)| name)), ["/bob"]);
}

/// Bug 3080.
#[tokio::test]
async fn a_member_is_named_in_a_body_and_a_key_means_the_same_in_both_forms_of_a_call() {
    let shop = Shop::new(1).await;
    for (name, folder) in [("house", "lots"), ("lot", "lot")] {
        fs::write(shop.site.path(&format!("{name}.wasm")), module(&format!("testing/cells/{folder}")))
            .unwrap();
    }
    shop.site.json("deploy house.wasm");
    shop.site.lines("family lot.wasm --creator house");
    let _bridge = shop.bridge();
    let opened = shop.call("house/open", "key", r#"["../vase"]"#);
    let again = json!({ "cell": "house", "method": "open", "args": ["../vase"] }).to_string();

    assert_eq!(shop.ask("/call", &["--data", &again, "--header", "Idempotency-Key: key"]), opened);
    let cell = "lot/../vase";
    assert_eq!(shop.post("/call", json!({ "cell": cell, "method": "bid", "args": [5] })).0, 200);
    assert_eq!(["/read", "/methods"].map(|path| shop.post(path, json!({ "cell": cell })).0), [200; 2]);
    assert_eq!(["/read/lot%2F..%2Fvase", "/methods/lot%2Fvase"].map(|path| shop.ask(path, &[]).0), [400; 2]);
    assert_eq!(shop.call("lot%2Fvase/bid", "bid", "[6]").0, 400);
    for body in [json!({ "cell": cell, "key": 1 }), json!({ "cell": cell, "itme": "bids" }), json!([cell])] {
        assert_eq!(shop.post("/read", body).0, 400);
    }
}

/// Bug 3081.
#[tokio::test]
async fn no_answer_of_a_bridge_a_node_or_a_gateway_may_be_cached() {
    let shop = Shop::on(Site::with_counter(Options { nodes: 1, gateways: 1, ..options() }).await);
    let _gateways = Gateway::start_listed(TESS.as_ref(), shop.site.cluster.folder(), TIMEOUT).unwrap();
    let _bridge = shop.bridge();
    let token = fs::read_to_string(shop.site.path(".tess/bridge.token")).unwrap();
    let node = shop.site.addresses(0).api.clone();
    let gateway = &shop.site.cluster.network().gateways[0];
    let node_admin = shop.site.admin(0);
    let gateway_admin = Gateway::config(shop.site.cluster.folder(), gateway).unwrap().listen.admin.unwrap();

    for (address, path, status) in [
        (&shop.address, "/read/shop/placed", 200),
        (&shop.address, "/read/shoppe", 404),
        (&node, "/v1/certificate?subnet=0", 200),
        (&node, "/v1/nothing", 404),
        (gateway, "/v1/certificate?subnet=0", 200),
        (gateway, "/v1/nothing", 404),
        (&node_admin, "/metrics", 200),
        (&node_admin, "/nothing", 404),
        (&gateway_admin, "/livez", 200),
        (&gateway_admin, "/nothing", 404),
    ] {
        let mut socket = TcpStream::connect(address).unwrap();
        write!(socket, "GET {path} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", token.trim()).unwrap();
        let lines = BufReader::new(socket).lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        assert!(head[0].contains(&format!(" {status} ")), "{head:?}");
        assert_eq!(header_in(&head, "cache-control"), Some("no-store"));
    }
}

/// Bug 3080. A proxy makes each of these paths out of text that a server has put where an order's number belongs.
#[tokio::test]
async fn no_path_reads_a_sealed_field() {
    let shop = Shop::new(1).await;
    shop.deploy_newsletter();
    let _bridge = shop.bridge();
    let form = json!([{ "person": "ann", "value": "ann@example.org" }]).to_string();
    assert_eq!(shop.call("news/subscribe", "form", &form).0, 200);
    let readers = shop.post("/read", json!({ "cell": "news", "item": "readers" })).1["value"].take();
    assert!(readers.to_string().contains("ann@example.org"), "{readers}");
    let key = String::from_iter(readers[0][0].to_string().bytes().map(|it| format!("%{it:02X}")));

    for path in ["news", "news/readers", &format!("news/readers/{key}"), "news/welcomes"] {
        let (status, answer) = shop.ask(&format!("/read/{path}"), &[]);
        assert!(status == 400 && answer["error"].as_str().unwrap().contains("POST"), "{path}: {answer}");
    }
}

/// What is left of bug 3080. A proxy makes this path out of the order `../orders`.
#[tokio::test]
#[should_panic(expected = "bug 3080")]
async fn text_in_the_place_of_a_number_reads_no_whole_map() {
    let shop = Shop::new(1).await;
    let _bridge = shop.bridge();

    assert_ne!(shop.ask("/read/shop/orders", &[]).0, 200, "bug 3080");
}

//! `tess bridge` between curl, the example `checkout` and a mock provider of payments.

mod calls;
mod hard_queries;
mod indexes;
mod interrupted;
mod large_modules;
mod neighbours;
mod outboxes;
mod paths;
mod pauses;
mod payments;
mod queries;
mod ranges;
mod renumbering;
mod requests;
mod unknown_pasts;

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, thread};

use borsh::BorshDeserialize;
use redb::{Database, TableDefinition};
use rustls::crypto::aws_lc_rs;
use rustls::{ServerConfig, ServerConnection, StreamOwned};
use serde_json::{Value, json};
use tess_cluster::{Fault, Options};
use tess_protocol::{NodeIndex, NodeSet, SignedCall, SubnetId};

use crate::desk::Running;
use crate::net::{eventually, module};
use crate::site::Leashed;
use crate::site::{Site, options};

pub(crate) struct Shop {
    pub(crate) site: Site,
    pub(crate) address: String,
    pub(crate) provider: Arc<Provider>,
}

/// Charges once for each idempotency key, and declines 13 pence. It loses or fails some of its answers.
#[derive(Default)]
pub(crate) struct Provider {
    pub(crate) charges: Mutex<BTreeMap<String, Value>>,
    posts: AtomicU64,
}

impl Provider {
    fn serve(self: Arc<Self>, listener: TcpListener) {
        for socket in listener.incoming().flatten() {
            let provider = self.clone();
            thread::spawn(move || provider.answer(socket));
        }
    }

    fn answer(&self, mut socket: impl Read + Write) -> Option<()> {
        let (head, charge) = read_post(&mut socket)?;
        let header = |name| header_in(&head, name);
        assert_eq!((&*head[0], header("authorization")), ("POST /charge HTTP/1.1", Some("Bearer shop")));

        let post = self.posts.fetch_add(1, Ordering::Relaxed);
        let (status, text) = match () {
            () if post.is_multiple_of(17) => (503, "later".into()),
            () if charge["pence"] == 13 => (402, "declined: £0.13".into()),
            () => {
                let mut charges = self.charges.lock().unwrap();
                assert_eq!(
                    *charges.entry(header("idempotency-key")?.into()).or_insert(charge.clone()),
                    charge
                );
                (200, format!("receipt {}", charge["order"]))
            }
        };
        let reply = format!(
            "HTTP/1.1 {status} X\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{text}",
            text.len()
        );
        (post % 19 != 1).then(|| socket.write_all(reply.as_bytes()).ok())?
    }
}

/// The lines of its head, and its entry's value.
fn read_post(socket: impl Read) -> Option<(Vec<String>, Value)> {
    let mut reader = BufReader::new(socket);
    let head =
        Vec::from_iter((&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let mut body = vec![0; header_in(&head, "content-length")?.parse().unwrap()];
    reader.read_exact(&mut body).ok()?;
    Some((head, serde_json::from_slice::<Value>(&body).unwrap()["value"].take()))
}

fn header_in<'a>(head: &'a [String], name: &str) -> Option<&'a str> {
    head.iter().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
}

fn accept_tls(
    listener: &TcpListener,
    it: &rcgen::CertifiedKey<rcgen::KeyPair>,
) -> StreamOwned<ServerConnection, TcpStream> {
    let tls = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let tls = tls.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let tls =
        tls.with_single_cert(vec![it.cert.der().clone()], it.signing_key.serialize_der().try_into().unwrap());
    StreamOwned::new(ServerConnection::new(tls.unwrap().into()).unwrap(), listener.accept().unwrap().0)
}

fn settings(address: &str, webhook: &str) -> String {
    format!(
        "\u{feff}listen = '{address}'\r\n[[outbox]]\r\ncell = 'shop'\r\nname = 'charges'\r\nacknowledge = 'charged'\r\n\
             url = '{webhook}/charge'\r\nheaders = {{ Authorization = 'Bearer shop' }}\r\n"
    )
}

impl Shop {
    pub(crate) async fn new(nodes: u8) -> Self {
        Self::on(Site::with_counter(Options { nodes, ..options() }).await)
    }

    pub(crate) fn on(site: Site) -> Self {
        fs::write(site.path("checkout.wasm"), module("examples/checkout")).unwrap();
        let key = site.json("whoami --key .tess/bridge.key")["key"].take();
        site.json(&format!("deploy checkout.wasm --name shop --init {}", key.as_str().unwrap()));

        let (provider, listener) =
            (Arc::<Provider>::default(), TcpListener::bind(site.free_address()).unwrap());
        let (address, webhook, serving) =
            (site.free_address(), listener.local_addr().unwrap(), provider.clone());
        thread::spawn(|| serving.serve(listener));
        fs::write(site.path("bridge.toml"), settings(&address, &format!("http://{webhook}"))).unwrap();
        Self { site, address, provider }
    }

    pub(crate) fn bridge(&self) -> Running {
        self.site.start("bridge --config bridge.toml")
    }

    async fn bridge_trusting(&self, roots: String) -> Leashed {
        fs::write(self.site.path("roots.pem"), roots).unwrap();
        let bridge = Leashed::spawn(
            self.site.command("bridge --config bridge.toml").env("SSL_CERT_FILE", "roots.pem"),
        );
        eventually("the bridge", async || TcpStream::connect(&self.address).ok()).await;
        bridge
    }

    fn say_the_outbox_is_new(&self) {
        self.edit_settings("is_new = true\n", "");
        self.edit_settings("acknowledge =", "is_new = true\nacknowledge =");
    }

    fn bridge_key(&self) -> String {
        self.site.json("whoami --key .tess/bridge.key")["key"].as_str().unwrap().into()
    }

    /// The settings then name its outbox, in place of the shop's.
    fn deploy_newsletter(&self) {
        fs::write(self.site.path("news.wasm"), module("examples/newsletter")).unwrap();
        self.site.json(&format!("deploy news.wasm --init {}", self.bridge_key()));
        self.edit_settings("'shop'", "'news'");
        self.edit_settings("'charge", "'welcome");
    }

    /// Tests share a folder of builds, so each edited cell needs its own `name`.
    fn deploy_edited_checkout(&self, name: &str, edits: &[(&str, &str)], flags: &str) {
        let source = include_str!("../../../../examples/checkout/src/lib.rs").to_owned();
        self.site.json(&format!("new {name}"));
        let source = edits.iter().fold(source, |source, (from, to)| source.replace(from, to));
        fs::write(self.site.path(name).join("src/lib.rs"), source).unwrap();
        self.site.expect(&format!("deploy {name} --name shop{flags}"), 0, "");
    }

    fn far_subnet_suffers(&self, fault: Fault) {
        self.site.cluster.apply(SubnetId(1), NodeSet::only(NodeIndex(0)), fault).unwrap();
        self.site.cluster.settle();
    }

    /// Returns each call's status.
    fn call_at_once(&self, path: &str, body: &str, count: usize) -> Vec<u16> {
        let token = fs::read_to_string(self.site.path(".tess/bridge.token")).unwrap();
        let request = format!(
            "POST /call/{path} HTTP/1.0\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\r\n{body}",
            token.trim(),
            body.len()
        );
        let send = |_| {
            let mut socket = TcpStream::connect(&self.address).unwrap();
            socket.write_all(request.as_bytes()).map(|()| socket).unwrap()
        };
        let status = |socket| std::io::read_to_string(socket).ok()?.split(' ').nth(1)?.parse().ok();
        Vec::from_iter((0..count).map(send)).into_iter().map(|socket| status(socket).unwrap_or(0)).collect()
    }

    /// The status is 0 if the bridge did not answer.
    fn curl(&self, path: &str, options: &[&str]) -> (u16, Value) {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--noproxy", "*", "--write-out", "%{http_code}"]).args(options);
        let output = curl.arg(format!("http://{}{path}", self.address)).output().unwrap();
        let (body, status) = output.stdout.split_at(output.stdout.len() - 3);
        match output.status.success() {
            true => (str::from_utf8(status).unwrap().parse().unwrap(), serde_json::from_slice(body).unwrap()),
            false => (0, Value::Null),
        }
    }

    fn ask(&self, path: &str, options: &[&str]) -> (u16, Value) {
        let token = fs::read_to_string(self.site.path(".tess/bridge.token")).unwrap();
        self.curl(path, &[&["--oauth2-bearer", token.trim()], options].concat())
    }

    pub(crate) fn call(&self, path: &str, key: &str, body: &str) -> (u16, Value) {
        self.ask(
            &format!("/call/{path}"),
            &["--header", &format!("Idempotency-Key: {key}"), "--data-binary", body],
        )
    }

    fn post(&self, path: &str, body: Value) -> (u16, Value) {
        self.ask(path, &["--data-binary", &body.to_string()])
    }

    pub(crate) fn read(&self, path: &str) -> Value {
        self.ask(&format!("/read/{path}"), &[]).1["value"].take()
    }

    pub(crate) async fn settle(&self) {
        eventually("an empty outbox", async || (self.read("shop/charges") == json!([])).then_some(())).await;
    }
}

#[tokio::test]
async fn curl_alone_drives_a_purchase_through_the_bridge() {
    let shop = Shop::new(4).await;
    let _bridge = shop.bridge();

    let (status, placed) = shop.call("shop/place", "first", r#"{"customer": "Åsa \"=1\"", "pence": 500}"#);
    assert_eq!((status, &placed["verdict"], &placed["value"]), (200, &json!("replied"), &json!(1)));
    assert_eq!(shop.call("shop/place", "second", r#"["bob", 13]"#).1["value"], 2);
    shop.settle().await;

    assert_eq!(shop.read("shop/orders/1"), json!({ "Paid": { "receipt": "receipt 1" } }));
    assert_eq!(shop.read("shop/orders/2"), json!({ "Declined": { "reason": "declined: £0.13" } }));
    let charges = Vec::from_iter(shop.provider.charges.lock().unwrap().values().cloned());
    assert_eq!(charges, [json!({ "order": 1, "customer": "Åsa \"=1\"", "pence": 500 })]);
    assert_eq!(shop.call("shop/place", "first", r#"{"pence":500,"customer":"Åsa \"=1\""}"#), (200, placed));
    assert_eq!(shop.read("shop/placed"), 2);
}

#[tokio::test]
async fn a_webhook_over_tls_is_posted_to_only_if_its_certificate_is_trusted_and_for_its_host() {
    let shop = Shop::new(1).await;
    let listener = TcpListener::bind(shop.site.free_address()).unwrap();
    let (webhook, certify) =
        (listener.local_addr().unwrap(), |host| rcgen::generate_simple_self_signed([host]).unwrap());
    let [untrusted, misnamed, right] =
        [webhook.ip().to_string(), "pay.example".into(), webhook.ip().to_string()].map(certify);
    fs::write(shop.site.path("bridge.toml"), settings(&shop.address, &format!("https://{webhook}"))).unwrap();
    let _bridge = shop.bridge_trusting(misnamed.cert.pem() + &right.cert.pem()).await;
    assert_eq!(shop.call("shop/place", "first", r#"["ann", 500]"#).0, 200);

    let is_posted_to = |it: &rcgen::CertifiedKey<rcgen::KeyPair>| {
        let before = shop.provider.posts.load(Ordering::Relaxed);
        shop.provider.answer(accept_tls(&listener, it));
        shop.provider.posts.load(Ordering::Relaxed) > before
    };
    // The provider fails its first post, and loses its answer to the second.
    assert_eq!(
        [&untrusted, &misnamed, &right, &right, &right].map(is_posted_to),
        [false, false, true, true, true]
    );
    shop.settle().await;
    assert_eq!(shop.read("shop/orders/1"), json!({ "Paid": { "receipt": "receipt 1" } }));
}

#[tokio::test]
async fn the_bridge_names_what_is_wrong_with_a_request_and_sends_nothing() {
    let shop = Shop::new(1).await;
    let _bridge = shop.bridge();
    assert_eq!(shop.call("shop/place", "used", r#"["ann", 1]"#).0, 200);
    fs::write(shop.site.path("large"), " ".repeat(300_000)).unwrap();
    let large = format!("@{}", shop.site.path("large").display());

    for ((status, answer), expected, words) in [
        (shop.curl("/call/shop/place", &["--data", r#"["ann", 1]"#]), 401, "Bearer"),
        (shop.curl("/read/shop", &["--oauth2-bearer", "0123456789abcdef"]), 401, "Bearer"),
        (shop.call("shop/place", "used", r#"["ann", 2]"#), 400, "another request"),
        (shop.call("shop/place", "a", r#"{"customer": "ann", "pence": 5, "pence": 500}"#), 400, "twice"),
        (shop.call("shop/place", "a", r#"{"customer": "ann", "pense": 5}"#), 400, "no field `pense`"),
        (shop.call("shop/place", "a", r#"["ann", -1]"#), 400, "pence"),
        (shop.call("shop/place", "a", r#"["ann", 1,]"#), 400, "trailing comma"),
        (shop.call("shop/place", "a", &format!(r#"["{}", 1]"#, "x".repeat(20_000))), 400, "bytes"),
        (shop.call("shop/place", "a", &large), 413, "256 KiB"),
        (shop.call("shop/plaice", "a", ""), 404, "place(customer: string, pence: u64)"),
        (shop.call("shoppe/place", "a", ""), 404, "no cell named `shoppe`"),
        (shop.ask("/read/0.1.99", &[]), 404, "no cell 0.1.99"),
        (shop.ask("/read/shop/orders/first", &[]), 400, "no key of `orders`"),
        (shop.ask("/read/shop/orders?order=1", &[]), 400, "no query"),
        (shop.ask("/call/shop/place", &[]), 404, "POST /call"),
    ] {
        assert!(status == expected && answer["error"].as_str().unwrap().contains(words), "{status} {answer}");
    }

    assert_eq!(shop.call("shop/place", "a", r#"["ann", 1]"#).1["value"], 2);
    shop.site.expect("bridge", 1, "another bridge is running with this key");
}

/// Bugs 777 and 828.
#[tokio::test]
async fn neither_the_bridge_nor_tess_says_that_a_half_done_call_changed_nothing() {
    let shop = Shop::new(1).await;
    let _bridge = shop.bridge();
    let (to, then) = (json!({ "subnet": 0, "tenant": 1, "number": 1 }), probe::script(&[probe::Op::Trap]));
    let add =
        json!({ "to": to, "method": "add", "args": "0500000000000000", "tag": 0, "then": hex::encode(then) });
    let ops = json!([{ "Forward": add }]);

    let (status, answer) = shop.call("counter/run", "deal", &format!("[{ops}]"));
    shop.site.expect(&format!("call counter run {ops}"), 6, "unfinished: the call's earlier steps stand");

    assert_eq!((status, &answer["verdict"], shop.site.add(0)), (424, &json!("unfinished"), json!(10)));
}

#[tokio::test]
async fn the_bridge_tells_refusals_from_failures_and_follows_an_upgrade() {
    let shop = Shop::new(1).await;
    fs::write(shop.site.path("open.toml"), format!("listen = '{}'\nrequire_token = false", shop.address))
        .unwrap();
    let _bridge = shop.site.start("bridge --config open.toml --key another.key");
    let post = |path: &str, body: &str| shop.curl(&format!("/call/{path}"), &["--data", body]);

    let (status, answer) = post("shop/place", r#"["ann", 1]"#);
    assert_eq!((status, &answer["value"]), (409, &json!("NotTheBridge")));
    assert_eq!(post("counter/add", &format!("[{}]", u64::MAX)).1["value"], u64::MAX.to_string());
    let (status, answer) = post("counter/add", "[1]");
    assert_eq!((status, &answer["verdict"]), (422, &json!("failed")));
    assert_eq!(shop.curl("/call/counter/add", &["--data", "[0]", "--header", "Origin: null"]).0, 403);

    shop.site.json("deploy probe.wasm --name empty");
    assert_eq!(shop.curl("/read/empty", &[]).0, 200);
    fs::write(shop.site.path("registry.wasm"), &*crate::net::REGISTRY).unwrap();
    shop.site.json("deploy registry.wasm --name empty");
    assert_eq!(post("empty/claim", r#"["a/b c"]"#).0, 200);
    assert!(
        shop.curl("/read", &["--data", r#"{"cell": "empty", "item": "owners", "key": "a/b c"}"#]).1["value"]
            ["Client"]
            .is_string()
    );
}

#[tokio::test]
async fn a_mistake_in_the_bridges_settings_is_refused_with_its_line() {
    let site = Site::new(Options { nodes: 1, ..options() }).await;
    for (line, words) in [
        ("url = 'pay.example/charge'", "no URL"),
        ("url = 'ftp://pay.example'", "begins with https://"),
        ("url = 'https://pay.example:99999'", "port"),
        ("url = 'https://me:secret@pay.example'", "under `headers`"),
        ("headers = { Idempotency-Key = '1' }", "sets `Idempotency-Key` itself"),
        ("posts_at_once = 0", "nonzero"),
        ("retries = 3", "unknown field"),
    ] {
        fs::write(
            site.path("bridge.toml"),
            format!("[[outbox]]\ncell = 'a'\nname = 'b'\nacknowledge = 'c'\n{line}"),
        )
        .unwrap();
        assert!(site.expect("bridge --config bridge.toml", 1, words).contains("line 5"));
    }
}

#[tokio::test]
async fn a_call_that_a_killed_bridge_left_open_runs_once_and_its_key_gets_the_verdict() {
    let shop = Shop::new(1).await;
    let bridge = shop.site.start("bridge --config bridge.toml --timeout 5");
    eventually("a first call", async || (shop.call("counter/add", "0", "[0]").0 == 200).then_some(())).await;

    shop.site.suffer(&[0], Fault::Kill);
    let (status, answer) = shop.call("counter/add", "1", "[5]");
    assert_eq!((status, &answer["verdict"]), (504, &json!("unknown")));
    drop(bridge);
    let _bridge = shop.bridge();
    shop.site.suffer(&[0], Fault::Start);

    assert_eq!(shop.call("counter/add", "2", "[100]").1["value"], 105);
    assert_eq!(shop.call("counter/add", "1", "[5]").1["value"], 5);
}

#[tokio::test]
async fn calls_that_the_bridge_has_stopped_sending_do_not_run_ahead_of_its_next() {
    let shop = Shop::new(1).await;
    let _bridge = shop.bridge();
    assert_eq!(shop.call("counter/add", "first", "[1]").0, 200);
    shop.site.json("suspend 1");
    shop.site.suffer(&[0], Fault::Pause);
    thread::scope(|scope| {
        let shop = &shop;
        let calls = ["a", "b", "c", "d"].map(|key| scope.spawn(|| shop.call("counter/add", key, "[10]").0));
        thread::sleep(Duration::from_secs(1));
        shop.site.suffer(&[0], Fault::Resume);
        assert_eq!(calls.map(|call| call.join().unwrap()), [502; 4]);
    });
    shop.site.json("resume 1");

    assert_eq!(shop.call("counter/add", "last", "[100]").1["value"], 101);
}

#[tokio::test]
async fn a_call_of_the_bridge_runs_though_an_earlier_one_was_turned_away_and_no_other_comes() {
    let shop = Shop::new(1).await;
    let start = || shop.site.start("bridge --config bridge.toml --timeout 3");
    let bridge = start();
    eventually("a first call", async || (shop.call("counter/add", "0", "[1]").0 == 200).then_some(())).await;
    shop.site.suffer(&[0], Fault::Kill);
    assert_eq!([shop.call("counter/add", "1", "[10]").0, shop.call("counter/add", "2", "[100]").0], [504; 2]);
    drop(bridge);

    // The store forgets the first of the two, as it does when only that one is turned away.
    let folders = fs::read_dir(shop.site.path(".tess/client")).unwrap().flatten();
    let mut files = folders.flat_map(|it| fs::read_dir(it.path())).flatten().flatten().map(|it| it.path());
    let store = Database::open(files.find(|it| it.extension() == Some("redb".as_ref())).unwrap()).unwrap();
    let change = store.begin_write().unwrap();
    let is_later = |_, mut open: &[u8]| SignedCall::deserialize(&mut open).unwrap().nonce().0 == 2;
    change.open_table(TableDefinition::<[u8; 32], &[u8]>::new("open")).unwrap().retain(is_later).unwrap();
    change.commit().unwrap();
    drop(store);
    shop.site.suffer(&[0], Fault::Start);
    let _bridge = start();

    let verdict = async || Some(shop.call("counter/add", "2", "[100]")).filter(|(status, _)| *status != 504);
    assert_eq!(eventually("a last answer", verdict).await.1["value"], 101);
}

#[tokio::test]
async fn a_thousand_orders_are_each_charged_once_while_the_bridge_and_a_node_are_killed() {
    const ORDERS: u64 = 1000;
    let shop = Shop::new(4).await;
    let (mut bridge, next, mut kills) = (shop.bridge(), AtomicU64::new(0), 0);
    let buy = || {
        while let customer @ ..ORDERS = next.fetch_add(1, Ordering::Relaxed) {
            let body = json!([customer.to_string(), 100 + customer]).to_string();
            loop {
                match shop.call("shop/place", &customer.to_string(), &body) {
                    (200, _) => break,
                    (0 | 503 | 504, _) => thread::sleep(Duration::from_millis(100)),
                    other => panic!("{other:?}"),
                }
            }
        }
    };
    let _bridge = thread::scope(|scope| {
        let buyers = Vec::from_iter((0..16).map(|_| scope.spawn(buy)));
        while !buyers.iter().all(|buyer| buyer.is_finished()) {
            thread::sleep(Duration::from_millis(7));
            if next.load(Ordering::Relaxed) > 83 * (kills + 1) {
                kills += 1;
                shop.site.suffer(&[1], if kills % 2 == 1 { Fault::Kill } else { Fault::Start });
                drop(bridge);
                bridge = shop.bridge();
            }
        }
        bridge
    });
    shop.settle().await;

    assert!(kills >= 10, "{kills}");
    let mut charged =
        Vec::from_iter(shop.provider.charges.lock().unwrap().values().map(|it| it["pence"].as_u64()));
    charged.sort_unstable();
    assert_eq!(charged, Vec::from_iter((100..100 + ORDERS).map(Some)));
    let paid =
        (1..=ORDERS).map(|order| json!([order, { "Paid": { "receipt": format!("receipt {order}") } }]));
    assert_eq!(shop.read("shop/orders"), Value::from_iter(paid));
}

#[tokio::test]
async fn the_bridge_seals_an_address_and_opens_it_for_the_webhook_until_its_key_is_destroyed() {
    let shop = Shop::new(1).await;
    let site = &shop.site;
    shop.deploy_newsletter();
    let (_bridge, ann) = (shop.bridge(), json!({ "person": "../Åsa", "value": "planted@example.org" }));
    let bob = json!({ "person": "bob", "value": "planted@example.com" });

    assert_eq!(shop.call("news/subscribe", "1", &json!({ "address": ann }).to_string()).0, 200);
    site.json(&format!("call news subscribe {bob}"));
    site.expect("call news subscribe planted@example.net", 1, "nothing was sent");
    assert_eq!(shop.call("news/subscribe", "2", r#"["planted@example.net"]"#).0, 400);
    assert_eq!(shop.call("news/subscribe", "2", r#"[{"person": "", "value": "planted"}]"#).0, 400);

    let posted = || Vec::from_iter(shop.provider.charges.lock().unwrap().values().map(|it| it["to"].clone()));
    eventually("both posts", async || (posted().contains(&ann) && posted().contains(&bob)).then_some(()))
        .await;
    let grep = Command::new("grep").args(["-rqs", "-D", "skip", "planted"]).arg(site.path(".tess")).status();
    assert!(!grep.unwrap().success());
    let key = site.json("sealing key ../Åsa")["key"].take();
    assert_eq!(shop.post("/sealing/key", json!({ "person": "../Åsa" })).1["key"], key);
    site.expect("sealing destroy bob", 1, "add --confirm");
    assert_eq!(shop.post("/sealing/destroy", json!({ "person": "../Åsa" })).1["destroyed"], true);
    assert_ne!(site.json("sealing key ../Åsa")["key"], key);
    let shown = shop.post("/read", json!({ "cell": "news" })).1["value"]["readers"].to_string();
    assert!(
        shown.contains("planted@example.com") && !shown.contains("example.org") && shown.contains("sealed"),
        "{shown}"
    );
}

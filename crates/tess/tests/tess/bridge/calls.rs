//! What the bridge says of a call or a kept answer after clocks, disks, modules and subnets have changed.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::{Instant, UNIX_EPOCH};

use tess_cluster::Gateway;
use tess_crypto::Hash;
use tess_protocol::encode;
use tess_protocol::limits::OUTCOME_LIFETIME;

use super::*;
use crate::exports::two_subnets;
use crate::net::{TESS, TIMEOUT};

impl Shop {
    pub(crate) fn store_file(&self) -> PathBuf {
        self.site.path(&format!(
            ".tess/client/{}/bridge-{}.redb",
            self.site.cluster.network().id,
            self.bridge_key()
        ))
    }

    /// Takes out all that later versions keep in a store.
    pub(crate) fn make_store_of_version_14(&self) {
        let store = Database::open(self.store_file()).unwrap();
        let change = store.begin_write().unwrap();
        for name in ["cells", "keys", "all_cells", "since_16"] {
            change.delete_table(TableDefinition::<(), ()>::new(name)).unwrap();
        }
        change.commit().unwrap();
    }

    /// It is the answer to adding 1 under the key `key`, and is dated two days ago.
    fn store_answer_of_version_13(&self, answer: &str) {
        let row = encode(&(Hash::of(&encode(&("counter", "add", "[1]"))), 200u16, answer));
        let dated_s = UNIX_EPOCH.elapsed().unwrap().as_secs() - 2 * 86_400;
        let store = Database::create(self.store_file()).unwrap();
        let change = store.begin_write().unwrap();
        change
            .open_table(TableDefinition::<&str, &[u8]>::new("answers"))
            .unwrap()
            .insert("key", &row[..])
            .unwrap();
        change
            .open_table(TableDefinition::<(u64, &str), ()>::new("by_age"))
            .unwrap()
            .insert((dated_s, "key"), ())
            .unwrap();
        change.commit().unwrap();
    }

    async fn with_far_counter(options: Options) -> Self {
        let shop = Self::on(Site::with_counter(options).await);
        shop.site.json("deploy probe.wasm --name far --subnet 1");
        shop
    }

    async fn with_idle_subnets() -> Self {
        let mut options = two_subnets();
        options.pace.idle_ms = Some(700);
        Self::with_far_counter(options).await
    }

    pub(crate) async fn repeat_until(&self, status: u16, path: &str, key: &str, body: &str) -> Value {
        eventually("the status", async || Some(self.call(path, key, body)).filter(|it| it.0 == status))
            .await
            .1
    }

    /// Returns once subnet 0 has forgotten the outcomes that it has now.
    fn outlast_outcomes(&self) {
        let began = Instant::now();
        while began.elapsed() < OUTCOME_LIFETIME + Duration::from_secs(5) {
            self.site.json("call 0.1.1 add 0");
            thread::sleep(Duration::from_secs(1));
        }
    }
}

/// The arguments with which a probe's `run` adds 5 to the first cell of that subnet.
fn forward_to(subnet: u16) -> String {
    let (to, then) = (json!({ "subnet": subnet, "tenant": 1, "number": 1 }), hex::encode(probe::script(&[])));
    json!([[{ "Forward": { "to": to, "method": "add", "args": "0500000000000000", "tag": 0, "then": then } }]]).to_string()
}

/// Bug 840. The store is as version 13 leaves it just after an answer, if its clock is two days slow.
#[tokio::test]
async fn an_answer_is_kept_whatever_the_machines_clock_says() {
    let shop = Shop::new(1).await;
    shop.store_answer_of_version_13(r#"{"value":77}"#);
    let _bridge = shop.bridge();

    assert_eq!(shop.call("counter/add", "another", "[1]").1["value"], 1);
    assert_eq!(shop.call("counter/add", "key", "[1]").1["value"], 77);
}

/// The answer is of the node's own chain, at a height that the node has yet to reach.
#[tokio::test]
async fn the_bridge_reads_no_state_below_an_answer_that_it_repeats_from_an_earlier_run() {
    let shop = Shop::new(1).await;
    let mut answer = shop.site.json("call counter add 1");
    answer["certificate"]["header"]["height"] = 1_000_000_000.into();
    shop.store_answer_of_version_13(&answer.to_string());
    let _bridge = shop.site.start("bridge --config bridge.toml --timeout 3");
    let read = || shop.ask("/read/counter/count", &[]).0;
    eventually("a read", async || (read() == 200).then_some(())).await;

    assert_eq!(shop.call("counter/add", "key", "[1]"), (200, answer));

    assert_eq!(read(), 503);
}

/// Bugs 837 and 1723. The answer is dated in the chain's first gap, so it counts as lost.
#[tokio::test]
async fn a_lost_answer_that_is_repeated_while_its_subnet_is_down_holds_up_nothing() {
    let shop = Shop::new(1).await;
    let mut answer = shop.site.json("call counter add 1");
    answer["certificate"]["header"]["height"] = 1_000_000_000.into();
    answer["certificate"]["header"]["time"] = 1.into();
    answer["time_us"] = 1.into();
    shop.store_answer_of_version_13(&answer.to_string());
    let _bridge = shop.site.start("bridge --config bridge.toml --timeout 3");
    shop.site.suffer(&[0], Fault::Kill);
    assert_eq!(shop.call("counter/add", "key", "[1]").0, 504);

    shop.site.suffer(&[0], Fault::Start);

    eventually("a read", async || (shop.ask("/read/counter/count", &[]).0 == 200).then_some(())).await;
    shop.repeat_until(200, "counter/add", "new", "[1]").await;
    shop.repeat_until(502, "counter/add", "key", "[1]").await;
}

/// Bug 841.
#[tokio::test]
async fn a_store_that_was_closed_well_is_refused_if_a_bit_of_a_key_has_changed() {
    let shop = Shop::new(1).await;
    let bridge = shop.bridge();
    assert_eq!(shop.call("counter/add", "basket-3", "[1]").0, 200);
    drop(bridge);
    drop(Database::open(shop.store_file()).unwrap());
    let mut bytes = fs::read(shop.store_file()).unwrap();
    for at in 0..bytes.len() {
        bytes[at] ^= u8::from(bytes[at..].starts_with(b"basket-3"));
    }
    fs::write(shop.store_file(), bytes).unwrap();

    for _ in 0..2 {
        let mut refused = Leashed::spawn(&mut shop.site.command("bridge --config bridge.toml"));
        assert!(!eventually("a refusal to start", async || refused.0.try_wait().unwrap()).await.success());
    }
}

/// Bug 834. The far subnet is idle, so its newest state is nearly always older than the answer.
#[tokio::test]
async fn a_read_of_another_subnet_is_no_older_than_the_last_verdict() {
    let shop = Shop::with_idle_subnets().await;
    let _bridge = shop.bridge();

    for key in ["1", "2", "3", "4"] {
        let answers = [shop.call("counter/add", key, "[1]"), shop.ask("/read/far/count", &[])];
        assert!(answers.map(|(_, json)| json["time_us"].as_u64().unwrap()).is_sorted());
    }
}

/// Bug 1520.
#[tokio::test]
async fn a_read_is_no_older_than_the_last_read_of_another_subnet() {
    let shop = Shop::with_idle_subnets().await;
    let _bridge = shop.bridge();

    let time_of = |cell| shop.ask(&format!("/read/{cell}/count"), &[]).1["time_us"].as_u64().unwrap();

    assert!(["counter", "far"].repeat(4).into_iter().map(time_of).is_sorted());
}

/// Bug 1522.
#[tokio::test]
async fn a_cell_is_not_denied_by_a_state_from_before_the_last_verdict() {
    let shop = Shop::with_idle_subnets().await;
    let _bridge = shop.bridge();

    for key in ["1", "2", "3", "4"] {
        let (before, verdict) = (shop.ask("/read/far/count", &[]).1, shop.call("counter/add", key, "[1]").1);
        let (status, denial) = shop.ask("/read/1.1.9", &[]);

        let is_from_before =
            denial["error"].as_str().unwrap().contains(&format!("at height {}.", before["height"]));
        assert_eq!(status, 404);
        assert!(!is_from_before || before["time_us"].as_u64() >= verdict["time_us"].as_u64(), "{denial}");
    }
}

/// Bug 835.
#[tokio::test]
async fn a_pending_call_outlasts_a_restart_and_the_replicas_memory_of_accepting_it() {
    let shop = Shop::with_far_counter(two_subnets()).await;
    let start = || shop.site.start("bridge --config bridge.toml --timeout 3");
    let ops = forward_to(1);
    shop.far_subnet_suffers(Fault::Kill);
    let bridge = start();
    shop.repeat_until(202, "0.1.1/run", "deal", &ops).await;

    shop.outlast_outcomes();
    drop(bridge);
    let bridge = start();
    shop.repeat_until(202, "0.1.1/run", "deal", &ops).await;
    drop(bridge);

    // It may have ended meanwhile, for all that the bridge can know.
    shop.outlast_outcomes();
    let _bridge = start();
    for _ in 0..3 {
        let (status, answer) = shop.call("0.1.1/run", "deal", &ops);
        assert_eq!((status, &answer["verdict"]), (504, &json!("unknown")));
    }
    shop.far_subnet_suffers(Fault::Start);

    shop.repeat_until(200, "0.1.1/run", "deal", &ops).await;
}

/// What is left of bug 835. The call to subnet 2 keeps the cell from being idle.
#[tokio::test]
#[should_panic(expected = "bug 835")]
async fn a_call_whose_verdict_was_missed_ends_though_its_cell_is_never_idle() {
    let shop = Shop::with_far_counter(Options { subnets: 3, ..two_subnets() }).await;
    let start = || shop.site.start("bridge --config bridge.toml --timeout 3");
    shop.site.cluster.apply(SubnetId(2), NodeSet::only(NodeIndex(0)), Fault::Kill).unwrap();
    shop.far_subnet_suffers(Fault::Kill);
    let bridge = start();
    shop.repeat_until(202, "0.1.1/run", "deal", &forward_to(1)).await;
    shop.repeat_until(202, "0.1.1/run", "stuck", &forward_to(2)).await;
    drop(bridge);
    shop.far_subnet_suffers(Fault::Start);
    let has_run = async || shop.site.run("read 1.1.1 count --json").1.contains(r#""value":5"#).then_some(());
    eventually("the far step", has_run).await;
    shop.outlast_outcomes();

    let _bridge = start();

    // Each answer takes one of the bridge's polls, and an idle cell's call ends within ten.
    let statuses = Vec::from_iter((0..15).map(|_| shop.call("0.1.1/run", "deal", &forward_to(1)).0));
    assert!(!statuses.contains(&202), "it promises a verdict that has gone");
    assert!(statuses.iter().any(|it| [200, 502].contains(it)), "bug 835");
}

/// Bug 844.
#[tokio::test]
async fn a_bridge_without_a_token_answers_under_no_name_that_a_stranger_could_own() {
    let shop = Shop::new(1).await;
    shop.edit_settings("[[outbox]]", "require_token = false\n[[outbox]]");
    let _bridge = shop.bridge();

    let status = |host| shop.curl("/read/shop", &["--header", &format!("Host: {host}")]).0;

    assert_eq!(["page.test:7300", "localhost.page.test", "127.0.0.1.page.test"].map(status), [403; 3]);
    assert_eq!(["LocalHost:7300", "127.0.0.1", "[::1]:7300"].map(status), [200; 3]);
}

/// Bug 1024.
#[tokio::test]
async fn a_bridge_that_can_reach_only_gateways_uses_them_though_they_were_down_at_its_start() {
    let shop = Shop::on(Site::with_counter(Options { nodes: 1, gateways: 1, ..options() }).await);
    let (site, server) = (&shop.site, crate::desk::Desk::new());
    let network = fs::read_to_string(site.path(".tess/network.json")).unwrap();
    fs::write(
        server.path(".tess/network.json"),
        network.replace(&site.addresses(0).api, &site.free_address()),
    )
    .unwrap();
    fs::write(server.path("bridge.toml"), format!("listen = '{}'\nrequire_token = false", shop.address))
        .unwrap();
    let _bridge = server.start("bridge --config bridge.toml --timeout 5");

    let _gateways = Gateway::start_listed(TESS.as_ref(), site.cluster.folder(), TIMEOUT).unwrap();

    let status = async || Some(shop.curl("/read/shop", &[]).0).filter(|status| *status != 503);
    assert_eq!(eventually("a read", status).await, 200);
}

/// Bug 1026.
#[tokio::test]
async fn a_request_just_after_an_upgrade_is_encoded_for_the_new_module() {
    let shop = Shop::new(1).await;
    shop.deploy_edited_checkout(
        "checkout-with-note",
        &[("pence: u64)", "pence: u64, _note: Option<String>)")],
        "",
    );
    let _bridge = shop.bridge();
    let place = |key| shop.call("shop/place", key, r#"{"customer": "ann", "pence": 500}"#).1["value"].take();

    assert_eq!(place("first"), 1);
    shop.site.json("deploy checkout.wasm --name shop");

    assert_eq!([place("second"), place("second")], [2, 2]);
}

/// Bug 1284.
#[tokio::test]
async fn a_call_with_old_types_that_outlasts_a_restart_leaves_its_key_free() {
    let shop = Shop::new(1).await;
    shop.deploy_edited_checkout("checkout-with-tip", &[("pence: u64)", "pence: u64, _tip: Option<u8>)")], "");
    let bridge = shop.site.start("bridge --config bridge.toml --timeout 2");
    let order = r#"{"customer": "ann", "pence": 500}"#;
    shop.repeat_until(200, "shop/place", "first", order).await;
    shop.site.json("deploy checkout.wasm --name shop");
    shop.site.suffer(&[0], Fault::Kill);
    // It is 503 only if the bridge has forgotten the old module already.
    assert!([504, 503].contains(&shop.call("shop/place", "second", order).0));
    drop(bridge);
    shop.site.suffer(&[0], Fault::Start);
    let _bridge = shop.bridge();

    let verdict = async || Some(shop.call("shop/place", "second", order)).filter(|it| it.0 < 500);
    assert_eq!(eventually("a verdict", verdict).await.1["value"], 2);
}

/// Bug 1280.
#[tokio::test]
async fn a_bridge_gives_no_other_tenants_cell_a_field_that_is_sealed_for_its_own_person() {
    let shop = Shop::new(1).await;
    shop.deploy_newsletter();
    let clear = json!({ "person": "ann", "value": "secret" });
    let cell = shop.site.json(&format!("call news subscribe {clear}"))["cell"].take();
    fs::write(shop.site.path("bridge.toml"), format!("listen = '{}'", shop.address)).unwrap();
    let _bridge = shop.site.start("bridge --config bridge.toml --tenant 2");
    let key = shop.site.json("--tenant 2 sealing key ann")["key"].take();

    for field in [clear, json!({ "sealed": key, "of": [] })] {
        let path = format!("{}/subscribe", cell.as_str().unwrap());
        let (status, answer) = shop.call(&path, "form", &json!([field]).to_string());
        assert!(status == 400 && answer["error"].as_str().unwrap().contains("--tenant 1"), "{answer}");
    }
}

/// Bug 1028.
#[tokio::test]
async fn tenants_that_share_a_folder_do_not_share_persons() {
    let desk = crate::desk::Desk::new();
    let key = |tenant| desk.json(&format!("--tenant {tenant} sealing key 17"))["key"].take();
    let before = [1, 2].map(key);

    desk.json("--tenant 2 sealing destroy 17 --confirm");

    assert!(key(1) == before[0] && key(2) != before[1]);
}

/// Bug 1029.
#[tokio::test]
async fn the_store_has_no_plain_hash_of_a_sealed_value_and_still_knows_a_repeat() {
    let shop = Shop::new(1).await;
    shop.deploy_newsletter();
    let body = |value| json!({ "address": { "person": "ann", "value": value } }).to_string();
    let subscribe = |value| shop.call("news/subscribe", "form", &body(value));
    let _bridge = shop.bridge();

    let first = subscribe("1987-06-23");
    assert_eq!((first.0, &subscribe("1987-06-23"), subscribe("1987-06-24").0), (200, &first, 400));
    shop.site.json("sealing destroy ann --confirm");
    assert_eq!([subscribe("1987-06-23").0, subscribe("1987-06-24").0], [502, 502]);

    let plain = Hash::of(&encode(&("news", "subscribe", body("1987-06-23"))));
    assert!(!fs::read(shop.store_file()).unwrap().windows(32).any(|it| it == plain.0));
    assert_eq!(fs::metadata(shop.store_file()).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(shop.site.lines("sealing list").is_empty());
}

/// Bug 1032.
#[tokio::test]
async fn a_read_of_a_name_that_is_too_long_is_not_to_be_repeated() {
    let shop = Shop::new(1).await;
    let _bridge = shop.bridge();

    assert_eq!(shop.ask(&format!("/read/{}", "x".repeat(400)), &[]).0, 400);
}

/// Bug 1032.
#[tokio::test]
async fn a_deploy_seals_the_arguments_of_init() {
    let site = Site::with_counter(Options { nodes: 1, ..options() }).await;
    let source = r#"#![no_std]
        use tess_cell::prelude::*;
        #[stored] pub const CONTACT: Value<Sealed<String>> = Value::new("contact");
        #[init] pub fn init(contact: Sealed<String>) { CONTACT.set(&contact) }"#;
    site.json("new sealed-at-init");
    fs::write(site.path("sealed-at-init/src/lib.rs"), source).unwrap();
    let clear = json!({ "person": "ann", "value": "secret" });

    site.expect(&format!("deploy sealed-at-init --init {clear}"), 0, "");

    assert_eq!(site.json("read sealed-at-init contact")["value"], clear);
}

/// Bug 1033.
#[tokio::test]
async fn calls_for_a_stalled_subnet_leave_room_for_the_others() {
    let shop = Shop::with_far_counter(two_subnets()).await;
    let _bridge = shop.site.start("bridge --config bridge.toml --timeout 2");
    shop.repeat_until(200, "1.1.1/add", "far", "[1]").await;
    shop.far_subnet_suffers(Fault::Pause);

    tess_node::raise_open_files();
    assert!(!shop.call_at_once("1.1.1/add", "[1]", 4200).contains(&200));

    shop.repeat_until(200, "0.1.1/add", "near", "[1]").await;
}

/// Bug 837.
#[tokio::test]
async fn after_a_restore_the_bridge_calls_again_and_gives_only_the_answers_that_the_backup_has() {
    let shop = Shop::new(1).await;
    let bridge = shop.bridge();
    let saved = shop.repeat_until(200, "counter/add", "ann", "[500]").await;
    shop.site.back_up("safe");
    shop.repeat_until(200, "counter/add", "bob", "[700]").await;

    shop.site.restore(&[0], "safe");
    shop.site.suffer(&[0], Fault::Start);

    drop(bridge);
    let bridge = shop.site.start("bridge --config bridge.toml --lost-calls discard");

    assert_eq!(shop.repeat_until(200, "counter/add", "cy", "[1]").await["value"], 501);
    assert_eq!(shop.call("counter/add", "bob", "[700]").0, 502);
    drop(bridge);
    let bridge = shop.bridge();
    assert_eq!(shop.repeat_until(200, "counter/add", "di", "[1]").await["value"], 502);
    assert_eq!(shop.call("counter/add", "bob", "[700]").1["verdict"], "unknown");
    assert_eq!(shop.call("counter/add", "ann", "[500]"), (200, saved.clone()));
    drop(bridge);
    let _bridge = shop.site.start("bridge --config bridge.toml --timeout 3");
    shop.site.suffer(&[0], Fault::Kill);
    assert_eq!(shop.call("counter/add", "ann", "[500]").0, 504);
    shop.site.suffer(&[0], Fault::Start);
    assert_eq!(shop.repeat_until(200, "counter/add", "ann", "[500]").await, saved);
}

/// Bug 837. That the chain had the verdict at an earlier repeat says nothing of the present one.
#[tokio::test]
async fn a_lost_verdict_is_not_repeated_before_the_restored_subnet_can_be_read() {
    let shop = Shop::new(1).await;
    let _bridge = shop.site.start("bridge --config bridge.toml --timeout 3");
    shop.site.back_up("safe");
    for _ in 0..2 {
        shop.repeat_until(200, "counter/add", "bob", "[700]").await;
    }

    shop.site.restore(&[0], "safe");

    let (status, answer) = shop.call("counter/add", "bob", "[700]");
    assert_eq!((status, &answer["verdict"]), (504, &json!("unknown")));
    shop.site.suffer(&[0], Fault::Start);
    shop.repeat_until(502, "counter/add", "bob", "[700]").await;
}

/// Bug 825.
#[tokio::test]
async fn a_lost_call_is_not_pending_before_the_restored_subnet_can_be_read() {
    let shop = Shop::with_far_counter(two_subnets()).await;
    shop.site.back_up("safe");
    shop.far_subnet_suffers(Fault::Kill);
    let _bridge = shop.site.start("bridge --config bridge.toml --timeout 3");
    shop.repeat_until(202, "0.1.1/run", "deal", &forward_to(1)).await;

    shop.site.restore(&[0], "safe");

    // The bridge checks a call once for each answer, and one check at a time. So only the first can rest on a read from before the restore.
    shop.call("0.1.1/run", "deal", &forward_to(1));
    let (status, answer) = shop.call("0.1.1/run", "deal", &forward_to(1));
    assert_eq!((status, &answer["verdict"]), (504, &json!("unknown")));
}

/// While a file named `hung` exists, no sync returns.
const HUNG_DISK: &str = r#"
#include <sys/syscall.h>
#include <unistd.h>
static int hang(int call, int file) { while (!access("hung", F_OK)) usleep(10000); return syscall(call, file); }
int fsync(int file) { return hang(SYS_fsync, file); }
int fdatasync(int file) { return hang(SYS_fdatasync, file); }
"#;

/// Bug 3160.
#[tokio::test(flavor = "multi_thread")]
async fn a_hung_disk_holds_no_request_past_the_timeout_and_the_call_then_runs_once() {
    let shop = Shop::new(1).await;
    let [source, library, hung] = ["hung.c", "hung.so", "hung"].map(|name| shop.site.path(name));
    fs::write(&source, HUNG_DISK).unwrap();
    assert!(
        Command::new("cc")
            .args(["-shared", "-fPIC", "-o"])
            .args([&library, &source])
            .status()
            .unwrap()
            .success()
    );
    let mut command = shop.site.command("bridge --config bridge.toml --timeout 3");
    let _bridge = Leashed::spawn(command.env("LD_PRELOAD", library));
    eventually("the bridge", async || TcpStream::connect(&shop.address).ok()).await;
    let add = |key| Some(shop.call("counter/add", key, "[1]")).filter(|(status, _)| *status == 200);
    eventually("a first call", async || add("first")).await;

    fs::write(&hung, "").unwrap();
    let ask = |path, body| {
        shop.ask(path, &["--max-time", "60", "--header", "Idempotency-Key: second", "--data-binary", body]).0
    };
    let statuses = [
        ask("/call/counter/add", "[1]"),
        ask("/call/counter/add", "[1]"),
        ask("/sealing/key", r#"{"person": "ann"}"#),
    ];
    fs::remove_file(hung).unwrap();

    assert_eq!(statuses, [504; 3]);
    assert_eq!(eventually("the second call", async || add("second")).await.1["value"], 2);
}

/// Bug 3160. Opening a pipe waits for its writer, as a read waits for a disk that hangs.
#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_hangs_on_reads_holds_no_request_past_the_timeout() {
    let shop = Shop::new(1).await;
    shop.deploy_newsletter();
    fs::write(shop.site.path("bridge.toml"), format!("listen = '{}'", shop.address)).unwrap();
    let _bridge = shop.site.start("bridge --config bridge.toml --timeout 3");
    let body = r#"[{"person": "ann", "value": "address"}]"#;
    shop.repeat_until(200, "news/subscribe", "form", body).await;
    let key = shop.site.json("sealing key ann")["key"].take();
    let file = shop.site.path(".tess/sealing").join(&key.as_str().unwrap()[..32]);
    let [aside, pipe] = ["aside", "pipe"].map(|name| shop.site.path(name));
    fs::rename(&file, &aside).unwrap();
    assert!(Command::new("mkfifo").arg(&file).status().unwrap().success());

    let readers = json!({ "cell": "news", "item": "readers" });
    let read = || shop.ask("/read", &["--max-time", "60", "--data-binary", &readers.to_string()]).0;
    let repeat = ["--max-time", "60", "--header", "Idempotency-Key: form", "--data-binary", body];
    // The first waits on another thread. The repeat waits on the bridge's own, and so holds up the last.
    let statuses = [read(), shop.ask("/call/news/subscribe", &repeat).0, read()];
    fs::rename(&file, &pipe).unwrap();
    fs::rename(aside, file).unwrap();
    let _writer = fs::File::options().read(true).write(true).open(pipe).unwrap();

    assert!(statuses[0] >= 503 && statuses[1..] == [504; 2], "{statuses:?}");
    shop.repeat_until(200, "news/subscribe", "form", body).await;
    assert_eq!(shop.post("/read", readers).1["value"].as_array().unwrap().len(), 1);
}

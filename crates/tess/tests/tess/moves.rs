//! A tenant with a bridge moves to other networks, and nobody is charged twice.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;
use std::{fs, thread};

use probe::Op;
use redb::{Database, TableDefinition};
use serde_json::{Value, json};
use tess_cluster::{Fault, Options};
use tess_crypto::Hash;
use tess_protocol::catalog::CellName;
use tess_protocol::{decode, encode};

use crate::bridge::Shop;
use crate::desk::Desk;
use crate::exports::{destination, leave, two_subnets};
use crate::net::eventually;
use crate::site::{Leashed, Site};

const BRIDGES_FILES: [&str; 4] = [".tess/client", ".tess/bridge.key", ".tess/bridge.token", "bridge.toml"];

impl Shop {
    /// Takes the export and the bridge's files to a new network, which has yet to import.
    async fn emigrate(self, options: Options) -> Self {
        let (Self { site: old, address: old_address, provider }, luggage) = (self, Desk::new());
        let carry = |from: &Desk, to: &Desk| {
            _ = fs::remove_dir_all(to.path(BRIDGES_FILES[0]));
            BRIDGES_FILES.iter().for_each(|name| fs::rename(from.path(name), to.path(name)).unwrap());
        };
        carry(&old, &luggage);
        let site = destination(options, &leave(old)).await;
        carry(&luggage, &site);
        let moved = Self { address: site.free_address(), site, provider };
        moved.edit_settings(&format!("'{old_address}'"), &format!("'{}'", moved.address));
        moved
    }

    pub(crate) async fn moved(self) -> Self {
        self.site.json("export all.export");
        let moved = self.emigrate(two_subnets()).await;
        moved.site.json("import all.export");
        fs::remove_file(moved.site.path("all.export")).unwrap();
        moved
    }

    pub(crate) fn edit_settings(&self, from: &str, to: &str) {
        let file = self.site.path("bridge.toml");
        fs::write(&file, fs::read_to_string(&file).unwrap().replace(from, to)).unwrap();
    }

    /// Places an order, and returns the key of its entry under this name of the outbox.
    fn open_an_entry(&self, name: &str) -> String {
        self.site.json("call shop place ann 500 --key .tess/bridge.key");
        let id = self.site.json("read shop charges")["value"][0][0].take();
        let shop = (self.site.cluster.network().id, 0u16, 1u16, CellName::Plain("shop".into()).digest());
        Hash::of(&encode(&(b"tess/payer", Hash::of(&encode(&shop)), 1u32, name, id.as_str()))).to_string()
    }

    /// The key under which the only entry is posted. The cell refuses this bridge's acknowledgements, so the entry stays open.
    async fn posted_key(&self) -> String {
        let charges = || self.provider.charges.lock().unwrap();
        charges().clear();
        let _bridge = self.site.start("bridge --config bridge.toml --key another.key");
        eventually("a post", async || charges().keys().next().cloned()).await
    }
}

/// Bugs 805 and 839.
#[tokio::test]
async fn an_open_entry_keeps_its_key_through_two_moves_and_whatever_generation_the_settings_name() {
    let mut shop = Shop::new(1).await;
    let key = shop.open_an_entry("charges");
    assert_eq!(shop.posted_key().await, key);
    for _ in 0..2 {
        shop = shop.moved().await;
        assert_eq!(shop.posted_key().await, key);
    }
    shop.edit_settings("'charges'", "'charges@2'");
    assert_eq!(shop.posted_key().await, key);
}

/// Bug 839.
#[tokio::test]
async fn an_entry_that_version_13_posted_under_a_generation_keeps_that_key() {
    let shop = Shop::new(1).await;
    let key = shop.open_an_entry("charges@2");
    let (network, bridge) = (shop.site.cluster.network().id, shop.site.json("whoami --key another.key"));
    let file = format!(".tess/client/{network}/bridge-{}.redb", bridge["key"].as_str().unwrap());
    let store = Database::create(shop.site.path(&file)).unwrap();
    let change = store.begin_write().unwrap();
    change.open_table(TableDefinition::<[u8; 32], &[u8]>::new("open")).unwrap();
    change.commit().unwrap();
    drop(store);

    shop.edit_settings("'charges'", "'charges@2'");
    let mut refused = Leashed::spawn(&mut shop.site.command("bridge --config bridge.toml --key another.key"));
    eventually("a refusal to start", async || refused.0.try_wait().unwrap()).await;
    shop.site.expect("bridge --config bridge.toml --key another.key", 1, r#"add `posted_as = "charges@2"`"#);
    shop.edit_settings("name = 'charges@2'", "name = 'charges@2'\nposted_as = 'charges@2'");
    assert_eq!(shop.posted_key().await, key);
}

/// Bugs 814 and 1282.
#[tokio::test]
async fn a_key_keeps_its_answer_through_two_moves_unless_its_call_may_not_have_been_carried() {
    let shop = Shop::new(1).await;
    let bridge = shop.bridge();
    let carried = shop.call("counter/add", "carried", "[1]");
    shop.site.json("export all.export");
    assert_eq!(shop.call("counter/add", "too-late", "[10]").0, 200);
    drop(bridge);
    let bridge = shop.site.start("bridge --config bridge.toml --timeout 3");
    eventually("a call", async || (shop.call("counter/add", "zero", "[0]").0 == 200).then_some(())).await;
    shop.site.suffer(&[0], Fault::Kill);
    assert_eq!(shop.call("counter/add", "open", "[100]").0, 504);
    drop(bridge);

    let shop = shop.emigrate(two_subnets()).await;
    let early_bridge = shop.bridge();
    assert_eq!(["carried", "unused"].map(|key| shop.call("counter/add", key, "[1]").0), [504, 404]);
    drop(early_bridge);
    shop.site.json("import all.export");
    fs::remove_file(shop.site.path("all.export")).unwrap();
    let shop = shop.moved().await;
    let _bridge = shop.bridge();

    assert_eq!(shop.call("counter/add", "carried", "[1]"), carried);
    let others = [("carried", "[2]"), ("too-late", "[10]"), ("open", "[100]"), ("new", "[1000]")];
    assert_eq!(others.map(|(key, body)| shop.call("counter/add", key, body).0), [400, 502, 502, 200]);
    assert_eq!(shop.read("counter/count"), 1001);
}

#[tokio::test]
async fn a_key_is_new_on_a_network_to_which_its_tenant_has_not_moved() {
    let shop = Shop::new(1).await;
    let bridge = shop.bridge();
    assert_eq!(shop.call("counter/add", "key", "[1]").0, 200);
    shop.site.json("export all.export");
    drop(bridge);

    let other = shop.emigrate(two_subnets()).await;
    other.site.json("deploy probe.wasm --name counter");
    let _bridge = other.bridge();

    assert_eq!((other.call("counter/add", "key", "[1]").0, other.read("counter/count")), (200, json!(1)));
}

/// Bug 1981.
#[tokio::test]
async fn a_verdict_that_a_restore_has_lost_stays_lost_through_two_moves() {
    let mut shop = Shop::new(1).await;
    let bridge = shop.bridge();
    let saved = shop.call("counter/add", "saved", "[1]");
    shop.site.back_up("safe");
    let lost = shop.repeat_until(200, "counter/add", "lost", "[10]").await;
    drop(bridge);
    shop.site.restore(&[0], "safe");
    shop.site.suffer(&[0], Fault::Start);
    let is_past = || shop.site.json("call counter add 0")["height"].as_u64() > lost["height"].as_u64();
    eventually("the lost height", async || is_past().then_some(())).await;

    for _ in 0..2 {
        shop = shop.moved().await;
        let _bridge = shop.bridge();
        assert_eq!(shop.call("counter/add", "lost", "[10]").0, 502);
        assert_eq!(shop.call("counter/add", "saved", "[1]"), saved);
    }
}

/// Bug 1982. The tenant goes on from the same export, on a third network.
#[tokio::test]
async fn a_key_that_was_used_after_a_move_that_is_called_off_does_not_run_again() {
    let mut shop = Shop::new(1).await;
    let bridge = shop.bridge();
    assert_eq!(shop.call("counter/add", "before", "[1]").0, 200);
    drop(bridge);
    shop.site.json("export all.export");

    for status in [200, 502] {
        shop = shop.emigrate(two_subnets()).await;
        shop.site.json("import all.export");
        let _bridge = shop.bridge();
        assert_eq!(shop.call("counter/add", "after", "[10]").0, status);
    }
}

/// Bug 1983. Whether or not the new store has found that it lacks a call, a move does not make it whole.
#[tokio::test]
async fn a_store_that_has_replaced_a_lost_one_is_not_trusted_after_a_move() {
    let mut shop = Shop::new(1).await;
    let bridge = shop.bridge();
    let add = |shop: &Shop| shop.call("counter/add", "sum", "[1]").0;
    let order = |shop: &Shop| shop.call("shop/place", "order", r#"["ann", 500]"#).0;
    assert_eq!([add(&shop), order(&shop)], [200; 2]);
    shop.settle().await;
    drop(bridge);
    fs::remove_file(shop.store_file()).unwrap();
    let bridge = shop.bridge();
    assert_eq!(add(&shop), 502);
    drop(bridge);

    for _ in 0..2 {
        shop = shop.moved().await;
        let _bridge = shop.bridge();
        assert_eq!([add(&shop), order(&shop)], [502; 2]);
    }
    let _bridge = shop.site.start("bridge --config bridge.toml --forget-lost-keys");
    assert_eq!(add(&shop), 200);
}

/// Bug 2102. The cell was never on the former network, so no store can have lost a key for it.
#[tokio::test]
async fn a_cell_that_is_created_after_a_move_takes_new_keys() {
    let shop = Shop::new(1).await;
    let bridge = shop.bridge();
    shop.repeat_until(200, "counter/add", "before", "[1]").await;
    drop(bridge);
    let shop = shop.moved().await;
    shop.site.json("deploy probe.wasm --name later --subnet 0");
    let _bridge = shop.bridge();
    shop.repeat_until(200, "counter/add", "after", "[1]").await;

    let status = async || Some(shop.call("later/add", "new", "[1]").0).filter(|it| [200, 502].contains(it));

    assert_eq!(eventually("a last answer", status).await, 200);
}

/// Replaces one folder with a copy of another.
fn copy_folder(site: &Site, from: &str, to: &str) {
    _ = fs::remove_dir_all(site.path(to));
    assert!(
        Command::new("cp").arg("-r").args([from, to].map(|it| site.path(it))).status().unwrap().success()
    );
}

/// Bug 814.
#[tokio::test]
async fn no_mix_of_key_store_and_move_runs_a_request_twice() {
    let mut shop = Shop::new(1).await;
    fs::create_dir(shop.site.path(".tess/client/copies")).unwrap();
    let copy = |name| format!(".tess/client/copies/{name}");
    let folder = format!(".tess/client/{}", shop.site.cluster.network().id);
    copy_folder(&shop.site, &folder, &copy("lost"));
    for (key, name) in [("first", "older"), ("second", "whole")] {
        let bridge = shop.bridge();
        assert_eq!(shop.call("counter/add", key, "[1]").0, 200);
        drop(bridge);
        copy_folder(&shop.site, &folder, &copy(name));
    }

    for has_moved in [false, true] {
        if has_moved {
            shop = shop.moved().await;
        }
        for (key, store, statuses) in [
            (".tess/bridge", "lost", [502, 502, 502]),
            (".tess/bridge", "older", [200, 502, 502]),
            ("new", "lost", [502, 502, 502]),
            ("new", "older", [502, 502, 502]),
            ("new", "whole", [502, 502, if has_moved { 502 } else { 200 }]),
            (".tess/bridge", "whole", [200, 200, 200]),
        ] {
            _ = fs::remove_dir_all(
                shop.site.path(&format!(".tess/client/{}", shop.site.cluster.network().id)),
            );
            copy_folder(&shop.site, &copy(store), &folder);
            let bridge = shop.site.start(&format!("bridge --config bridge.toml --key {key}.key"));
            let requests = [("first", "[1]"), ("second", "[1]"), (&format!("fresh-{has_moved}"), "[0]")];
            let found = requests.map(|(key, body)| shop.call("counter/add", key, body).0);
            assert_eq!(
                (found, shop.read("counter/count")),
                (statuses, json!(2)),
                "{key} {store} {has_moved}"
            );
            drop(bridge);
        }
        copy_folder(&shop.site, &folder, &copy("whole"));
    }
}

/// Bug 814.
#[tokio::test]
async fn after_a_move_the_loss_of_either_networks_store_is_noticed() {
    let shop = Shop::new(1).await;
    let (mut copies, former) = (Vec::new(), shop.site.cluster.network().id);
    let add = |shop: &Shop, key| (shop.bridge(), shop.call("counter/add", key, "[1]").0).1;
    for key in ["first", "second"] {
        assert_eq!(add(&shop, key), 200);
        copies.push(fs::read(shop.store_file()).unwrap());
    }
    let shop = shop.moved().await;
    assert_eq!(add(&shop, "third"), 200);
    let old_store =
        shop.site.path(&format!(".tess/client/{former}")).join(shop.store_file().file_name().unwrap());

    fs::write(&old_store, &copies[0]).unwrap();
    assert_eq!(add(&shop, "second"), 502);
    fs::write(&old_store, &copies[1]).unwrap();
    assert_eq!([add(&shop, "second"), add(&shop, "fourth")], [200; 2]);
    fs::remove_file(shop.store_file()).unwrap();
    assert_eq!(add(&shop, "third"), 502);
    assert_eq!(shop.site.add(0), 4);
}

/// Bug 1982. Version 14 noted no origins.
#[tokio::test]
async fn a_key_in_a_store_of_version_14_does_not_run_again_on_another_copy_of_the_tenant() {
    let mut shop = Shop::new(1).await;
    let bridge = shop.bridge();
    assert_eq!(shop.call("counter/add", "before", "[1]").0, 200);
    drop(bridge);
    shop.site.json("export all.export");

    for status in [200, 502] {
        shop = shop.emigrate(two_subnets()).await;
        shop.site.json("import all.export");
        let bridge = shop.bridge();
        assert_eq!(shop.call("counter/add", "after", "[10]").0, status);
        drop(bridge);
        shop.make_store_of_version_14();
    }
}

/// Rewrites the export in format 2, which has no gaps. The tenant must not have moved before.
fn as_version_14_wrote_it(site: &Site) {
    let mut file = fs::read(site.path("all.export")).unwrap();
    file[12] = 2;
    file.truncate(file.len() - 32);
    let offset = file.split_off(file.len() - 8);
    // The file's only subnet has an empty lineage, and then its gaps.
    let (start, empty) = (encode(&(1u32, encode(&0u32))), encode(&(1u32, 0u32)));
    file.truncate(file.windows(start.len()).rposition(|it| it == start).unwrap());
    file.extend(empty.into_iter().chain(offset));
    file.extend(blake3::hash(&file).as_bytes());
    fs::write(site.path("all.export"), file).unwrap();
}

/// Bugs 1981 and 814.
#[tokio::test]
async fn an_export_of_version_14_proves_no_verdict_and_no_store() {
    let shop = Shop::new(1).await;
    let bridge = shop.bridge();
    assert_eq!(shop.call("counter/add", "before", "[1]").0, 200);
    drop(bridge);
    shop.site.json("export all.export");
    as_version_14_wrote_it(&shop.site);
    let shop = shop.emigrate(two_subnets()).await;
    shop.site.json("import all.export");

    for (flag, status) in [("", 502), (" --forget-lost-keys", 200)] {
        let _bridge = shop.site.start(&format!("bridge --config bridge.toml{flag}"));
        assert_eq!(["before", "new"].map(|key| shop.call("counter/add", key, "[1]").0), [502, status]);
    }
}

struct Dice(Hash);

impl Dice {
    fn below(&mut self, bound: u64) -> u64 {
        self.0 = Hash::of(&self.0.0);
        decode::<[u64; 4]>(&self.0.0).unwrap()[0] % bound
    }

    /// Returns whether the command had succeeded by the time that it was killed.
    fn kill_within(&mut self, ms: u64, site: &Site, line: &str) -> bool {
        let mut command = Leashed::spawn(&mut site.command(line));
        thread::sleep(Duration::from_millis(self.below(ms)));
        command.0.try_wait().unwrap().is_some_and(|it| it.success())
    }
}

/// An even number orders from the shop. An odd one counts a penny on subnet 0, and sends it to subnet 1.
fn request(shop: &Shop, number: u64) -> (u16, Value) {
    let (to, add) =
        (json!({ "subnet": 1, "tenant": 1, "number": 1 }), hex::encode(probe::script(&[Op::Add(1)])));
    let send = json!({ "Send": { "to": to, "method": "run", "args": add, "tag": number, "then": "" } });
    let (path, body) = match number % 2 {
        0 => ("shop/place", json!([number.to_string(), 100 + number])),
        _ => ("counter/run", json!([[{ "Add": 1 }, send]])),
    };
    shop.call(path, &number.to_string(), &body.to_string())
}

#[derive(Default)]
struct Requests {
    count: AtomicU64,
    /// The first answer to each that the bridge must keep.
    kept: Mutex<BTreeMap<u64, (u16, Value)>>,
}

impl Requests {
    /// Checks the answer against the earlier ones, and returns its status.
    fn send(&self, shop: &Shop, number: u64) -> u16 {
        let (answer, mut kept) = (request(shop, number), self.kept.lock().unwrap());
        let (status, json) = &answer;
        assert!(*status != 422 || json["value"].to_string().contains("suspended"), "{json}");
        if [200, 422, 502].contains(status) {
            kept.entry(number).or_insert_with(|| answer.clone());
        }
        match kept.get(&number) {
            Some(first) => assert_eq!(*first, answer, "the answer to request {number} has changed"),
            None => assert!([0, 202, 503, 504].contains(status), "{answer:?}"),
        }
        *status
    }
}

/// Exports while callers go on, and returns once one try has succeeded. The tenant is suspended only after the first.
fn export_under_load(shop: &Shop, requests: &Requests, dice: &mut Dice) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let (site, has_stopped) = (&shop.site, AtomicBool::new(false));
    let call = || {
        while !has_stopped.load(Ordering::Relaxed) {
            requests.send(shop, requests.count.fetch_add(1, Ordering::Relaxed));
            thread::sleep(Duration::from_millis(150));
        }
    };
    thread::scope(|scope| {
        let (_stop, mut bridge) = (Stop(&has_stopped), shop.bridge());
        (0..4).for_each(|_| _ = scope.spawn(call));
        for round in 0.. {
            dice.kill_within(3_000, site, "export all.export");
            drop(bridge);
            bridge = shop.bridge();
            let (_, said) = site.run("export all.export");
            match site.path("all.export").exists() {
                true if round > 0 => break,
                // A stall let it through before the suspension, so it lacks the orders that are still being charged.
                true => fs::remove_file(site.path("all.export")).unwrap(),
                false => assert!(round < 5 && said.contains("work under way"), "{said}"),
            }
            site.lines("suspend 1");
        }
    });
}

/// Each try may last longer than the one before, so the kills spread over all of an import's steps on any machine.
fn import_despite_kills(site: &Site, dice: &mut Dice) {
    let mut ms = 100;
    while ms < 10_000 && !dice.kill_within(ms, site, "import all.export") {
        match dice.below(4) {
            0 => _ = dice.kill_within(ms, site, "import --abandon"),
            1 => [Fault::Kill, Fault::Start].into_iter().for_each(|fault| site.suffer(&[0], fault)),
            _ => {}
        }
        ms += ms / 3;
    }
    site.json("import all.export");
    fs::remove_file(site.path("all.export")).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_bank_moves_twice_while_its_tools_are_killed_and_each_payment_and_charge_happens_once() {
    let seed = std::env::var("TESS_SEED").unwrap_or("61".into());
    let (mut dice, requests) = (Dice(Hash::of(seed.as_bytes())), Requests::default());
    let mut shop = Shop::on(Site::with_counter(two_subnets()).await);
    shop.site.json("deploy probe.wasm --name payee --subnet 1");
    for _ in 0..2 {
        export_under_load(&shop, &requests, &mut dice);
        shop = shop.emigrate(two_subnets()).await;
        let _early_bridge = shop.bridge();
        import_despite_kills(&shop.site, &mut dice);
    }

    // Every request is repeated. A suspension fails the calls that it finds queued (422), and turns later ones away (502).
    let (_bridge, numbers) = (shop.bridge(), Vec::from_iter(0..requests.count.load(Ordering::Relaxed)));
    let repeat = |some: &[u64]| Vec::from_iter(some.iter().map(|number| requests.send(&shop, *number)));
    let statuses = thread::scope(|scope| {
        let threads = Vec::from_iter(numbers.chunks(64).map(|some| scope.spawn(|| repeat(some))));
        Vec::from_iter(threads.into_iter().flat_map(|it| it.join().unwrap()))
    });
    assert!(statuses.iter().all(|it| [200, 422, 502].contains(it)), "{statuses:?}");
    shop.settle().await;
    let paid = shop.read("counter/count");
    let has_arrived = async || {
        (shop.read("counter/record_count") == paid && shop.read("payee/count") == paid).then_some(())
    };
    eventually("every penny to arrive once", has_arrived).await;

    let number = |value: &Value| value.as_u64().unwrap();
    let payments = Vec::from_iter(
        shop.read("counter/records").as_array().unwrap().iter().map(|it| number(&it[1]["tag"])),
    );
    let charges =
        Vec::from_iter(shop.provider.charges.lock().unwrap().values().map(|it| number(&it["pence"]) - 100));
    let done = BTreeSet::from_iter(payments.iter().chain(&charges));
    assert_eq!(done.len(), payments.len() + charges.len(), "something happened twice");
    assert_eq!(shop.read("shop/placed"), charges.len());
    assert!(!payments.is_empty() && !charges.is_empty());
    for (number, status) in numbers.iter().zip(statuses) {
        assert!(status != 200 || done.contains(number), "request {number} was answered, and is lost");
        assert!(status != 422 || !done.contains(number), "request {number} failed, and has happened");
    }
}

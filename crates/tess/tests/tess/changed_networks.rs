//! What the commands and the client make of a network whose subnets, members or owners have changed since its founding.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::time::Duration;

use serde_json::json;
use tess_client::Client;
use tess_cluster::{Fault, Gateway, Options};
use tess_crypto::SecretKey;
use tess_protocol::directory::{Action, ORDER, Order, Ownership, SignedOrder, Task};
use tess_protocol::epoch::Resharing;
use tess_protocol::introduction::{COMPLETE_ADMISSION, RESERVE, Reservation, TenantRecord};
use tess_protocol::manager::Admit;
use tess_protocol::{CellId, PROTOCOL_VERSION, SubnetId, TenantId, Verdict, decode, encode};

use crate::desk::signal;
use crate::net::TESS;
use crate::net::{TIMEOUT, eventually, key, node};
use crate::site::{Leashed, Site, options};

impl Site {
    /// Drafts a governors' order, with a date or as version 14 did.
    fn draft_dated_or_not(&self, proposal: &str, is_dated: bool) {
        self.draft(proposal, &[]);
        if !is_dated {
            let path = self.path("order.json");
            let file: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
            let order = decode(&hex::decode(file["order"].as_str().unwrap()).unwrap()).unwrap();
            let order = hex::encode(encode(&Order { date: None, ..order }));
            fs::write(path, json!({ "order": order, "signatures": [] }).to_string()).unwrap();
        }
        self.json("govern sign order.json");
    }

    /// Holds the ceremony of a second subnet, of one node, and starts that.
    fn found_subnet(&self) -> Leashed {
        fs::write(self.path("roster.toml"), self.prepare_node(1, 10, "new")).unwrap();
        self.json("ceremony roster.toml --add-subnet --dir new");
        Leashed::spawn(&mut self.command("node --config new/node.toml"))
    }

    fn without_the_second_subnet(&self, meanwhile: impl FnOnce()) {
        let apply = |fault| {
            self.cluster.apply(SubnetId(1), self.cluster.network().subnets[1].everyone(), fault).unwrap();
            self.cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();
        };
        apply(Fault::Kill);
        meanwhile();
        apply(Fault::Start);
    }

    fn restore_the_first_subnet(&self) {
        self.restore(&[0], "backup");
        self.suffer(&[0], Fault::Start);
        self.cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();
        for dir in [".tess", "heir"] {
            _ = fs::remove_file(self.path(&format!("{dir}/client/{}/seen.json", self.cluster.network().id)));
        }
    }

    /// Tenant 1 after all that has been done on that subnet.
    async fn shop_on(&self, subnet: u16) -> Option<TenantRecord> {
        let (height, reader) =
            (&self.json(&format!("admit 1 --subnet {subnet}"))["height"], Client::new(key(0)));
        reader.see(SubnetId(subnet), tess_protocol::Height(height.as_u64().unwrap()));
        self.pool().tenant_status(&reader, SubnetId(subnet), TenantId(1)).await.unwrap().0.record()
    }

    fn submit_to_the_first_subnet_only(&self) {
        self.without_the_second_subnet(|| {
            let is_taken =
                |_| self.run("govern submit order.json --timeout 3").1.contains("Subnet 0 has taken");
            assert!((0..10).any(is_taken));
        });
    }
}

fn small(subnets: u16) -> Options {
    Options { subnets, nodes: 1, ..options() }
}

/// Bugs 750 and 752 to 754.
#[tokio::test]
async fn an_added_subnet_has_the_present_governors_and_gets_a_tenant_as_it_is_now() {
    let site = Site::new(small(1)).await;
    let ([ann], heir) = (site.governors(["ann"]), site.party("heir", "whoami", "key"));
    site.enact(&format!("admit 1 --name shop --owner {}", site.whoami()), &[".tess"]);
    site.enact(&format!("owners {heir}"), &[".tess", "heir"]);
    site.enact(&format!("recover 1 --owner {ann}"), &[".tess"]);
    for line in ["govern veto --dir heir", "passes require --dir heir", "admit 1 --cells 1", "suspend 1"] {
        site.json(line);
    }
    site.enact(&format!("governors {ann}"), &[".tess", "ann"]);
    let _node = site.found_subnet();
    let (pool, client) = (site.pool(), Client::new(key(0)));
    let record =
        async |subnet| pool.tenant_status(&client, SubnetId(subnet), TenantId(1)).await.unwrap().0.record();

    site.enact("subnet new/subnet.json", &["ann"]);

    site.enact("admit 1 --storage-mib 9", &["ann"]);
    for line in ["admit 1 --storage-mib 8", "suspend 1"] {
        site.expect(&format!("{line} --dir ann"), 0, "There is no tenant 1 on subnet 1");
    }
    site.expect(
        &format!("admit 1 --subnet 1 --name a --owner {} --dir ann", site.whoami()),
        1,
        "another owner",
    );
    assert_eq!(record(1).await, None);
    site.enact("admit 1 --subnet 1", &["ann"]);
    let arrived = record(1).await.unwrap();
    assert!(arrived.controls.is_suspended && arrived.pass_policy.is_some() && !arrived.is_being_recovered);
    assert_eq!(Some(arrived), record(0).await);
}

/// Bug 4021.
#[tokio::test]
async fn a_folder_that_never_knew_an_added_subnet_gives_it_back_to_a_restored_one() {
    let site = Site::new(small(1)).await;
    site.back_up("backup");
    let _node = site.found_subnet();
    site.enact("subnet new/subnet.json", &[".tess"]);
    fs::rename(site.path("order.json"), site.path("first.json")).unwrap();
    site.enact("width 2", &[".tess"]);
    let newest = site.command("network-file").output().unwrap().stdout;
    site.restore_the_first_subnet();
    fs::remove_dir_all(site.path(".tess/client")).unwrap();
    fs::write(site.path(".tess/network.json"), newest).unwrap();

    site.expect("realign 0", 1, "the network file has subnet 1, which no subnet lists");
    site.expect("govern submit first.json", 1, "Subnet 0 has taken order 1");
    site.expect("realign 0", 0, "Subnet 0 had missed order 2");
}

/// Bugs 755, 830 and 1053.
#[tokio::test]
async fn a_user_who_has_not_heard_of_an_added_subnet_does_not_leave_it_out() {
    let site = Site::new(small(1)).await;
    let _node = site.found_subnet();
    site.enact("subnet new/subnet.json", &[".tess"]);
    site.enact(&format!("admit 1 --name a --owner {} --subnet 1", site.whoami()), &[".tess"]);
    for cell in ["lots", "lot"] {
        let wasm =
            tess_build::build_cell_once(format!("{}/../../testing/cells/{cell}", env!("CARGO_MANIFEST_DIR")));
        fs::write(site.path(&format!("{cell}.wasm")), wasm.unwrap()).unwrap();
    }
    for line in ["deploy lots.wasm --subnet 1", "family lot.wasm --creator lots", "call lots open clock"] {
        site.expect(line, 0, "");
    }

    let found = site.pool().named(&Client::new(key(0)), TenantId(1), "lot", "clock").await.unwrap();
    assert_eq!(found.map(|cell| cell.subnet), Some(SubnetId(1)));

    fs::remove_dir_all(site.path(".tess/client")).unwrap();
    site.suffer(&[0], Fault::Pause);
    std::thread::scope(|scope| {
        scope.spawn(|| site.expect("suspend 1", 0, "Tenant 1 is suspended"));
        std::thread::sleep(Duration::from_secs(3));
        site.suffer(&[0], Fault::Resume);
    });

    let (height, reader) = (site.json("admit 1 --subnet 0")["height"].as_u64().unwrap(), Client::new(key(0)));
    reader.see(SubnetId(0), tess_protocol::Height(height));
    assert!(site.pool().manager(&reader, SubnetId(0), TenantId(1)).family("lot").await.unwrap().is_some());
}

/// "When owners differ" in docs/operate/governance.md.
#[tokio::test]
async fn owners_that_differ_are_reported_spread_no_further_and_can_be_mended() {
    let site = Site::new(small(3)).await;
    let heir = site.party("heir", "whoami", "key");
    (0..2).for_each(|it| _ = site.json(&format!("admit 1 --name a --owner {} --subnet {it}", site.whoami())));
    site.draft(&format!("owners {heir}"), &[".tess", "heir"]);
    site.submit_to_the_first_subnet_only();
    let differing = || Vec::from_iter(site.lines("status").iter().map(|it| it["owners_differ"].clone()));

    assert_eq!(differing(), [json!([1]), json!([1]), json!([])]);
    site.expect("admit 1 --subnet 2", 1, "subnets 0 and 1 differ in the owners of tenant 1");

    site.expect("govern submit order.json", 0, "Subnet 1 has taken order 1");
    assert_eq!(site.json("admit 1 --subnet 2")["tenant"]["owner"], heir);
    assert_eq!(differing(), vec![json!([]); 3]);
}

/// Bug 756.
#[tokio::test]
async fn no_roster_is_activated_once_too_many_members_have_lost_their_new_shares() {
    let site = Site::with_counter(options()).await;
    site.enact("members --subnet 0", &[".tess"]);
    let shares = |index| {
        let files = fs::read_dir(site.path(&format!(".tess/nodes/0.{index}/keys"))).unwrap().flatten();
        Vec::from_iter(files.map(|it| it.path()).filter(|it| it.to_str().unwrap().contains("/shares-1-")))
    };
    let reshare = || assert!(site.reshare(&site.founders(), "--wait 60").iter().all(|(code, _)| *code == 0));
    reshare();
    // One node will have no new shares, and one only those of the first attempt.
    let kept = [Vec::new(), shares(1)];
    reshare();
    for (index, kept) in (0..).zip(kept) {
        shares(index).iter().filter(|it| !kept.contains(it)).for_each(|it| fs::remove_file(it).unwrap());
        [Fault::Kill, Fault::Start].into_iter().for_each(|fault| site.suffer(&[index], fault));
        site.cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();
    }

    let line = "govern activate .tess/nodes/0.3/resharing-1.json --quorum";
    site.expect(line, 1, "Yet to finish the resharing: 0.0, 0.1");

    assert_eq!(site.add(1), 1);
}

/// Bug 757.
#[tokio::test]
async fn no_release_is_activated_while_a_subnet_has_missed_the_order() {
    let site = Site::new(small(2)).await;
    let (next, releases) = (PROTOCOL_VERSION + 1, site.cluster.folder().releases());
    let verdict = format!("This release runs protocol version {next}, and can use the node's files.");
    fs::create_dir_all(&releases).unwrap();
    fs::write(site.path("stand-in"), format!("#!/bin/sh\necho \"{verdict}\"\n")).unwrap();
    fs::set_permissions(site.path("stand-in"), PermissionsExt::from_mode(0o755)).unwrap();
    fs::rename(site.path("stand-in"), releases.join(format!("tess-protocol-{next}"))).unwrap();
    let staged = format!(r#"tess_release_staged{{version="{next}"}}"#);
    eventually("it is staged", async || site.cluster.status(node(0)).ok()?.metric(&staged)).await;
    site.draft(&format!("release {next}"), &[".tess"]);
    site.submit_to_the_first_subnet_only();

    site.expect("govern activate", 1, "nothing was activated, since subnet 1 does not wait for");
}

/// Bug 761.
#[tokio::test]
async fn a_node_at_two_seats_addresses_is_counted_once() {
    let site = Site::new(options()).await;
    site.party("typist", "whoami", "key");
    let file = fs::read_to_string(site.path("typist/network.json")).unwrap();
    fs::write(site.path("typist/network.json"), file.replace(&site.addresses(3).api, &site.addresses(0).api))
        .unwrap();

    site.expect("status --dir typist", 0, "3 of 4 nodes serving");
    site.expect("govern propose members --subnet 0 --dir typist", 1, "twice");
}

/// Bugs 1042 and 1047.
#[tokio::test]
async fn an_order_changes_only_what_it_names_and_undoes_nothing_that_was_done_after_it() {
    let site = Site::with_counter(small(2)).await;
    site.json("admit 1 --subnet 1 --storage-mib 500");
    site.enact("admit 1 --cells 77", &[".tess"]);
    site.draft("resume 1", &[".tess"]);
    site.submit_to_the_first_subnet_only();

    site.expect("suspend 1", 0, "");
    site.enact("width 1", &[".tess"]);

    let second = site.json("admit 1 --subnet 1");
    assert_eq!(second["controls"]["is_suspended"], true);
    assert_eq!(second["tenant"]["quotas"]["storage_bytes"], 500 << 20);
}

/// Bug 1050.
#[tokio::test]
async fn submit_fails_if_an_order_is_not_carried_out() {
    let site = Site::new(small(2)).await;
    site.json(&format!("admit 1 --name a --owner {} --subnet 0", site.whoami()));
    site.draft("deploy probe.wasm --subnet 1", &[".tess"]);
    site.expect("govern submit order.json", 1, "subnet 1 has no tenant 1");

    site.draft("suspend 1 --subnet 1", &[".tess"]);
    site.submit_to_the_first_subnet_only();
    site.draft("width 1", &[".tess"]);
    site.expect("govern submit order.json", 3, "in vain");
}

/// Bugs 1049 and 1052.
#[tokio::test]
async fn what_could_not_be_read_is_an_error_beside_what_could() {
    let site = Site::with_counter(small(2)).await;
    site.without_the_second_subnet(|| _ = site.expect("network-file --timeout 2", 1, r#""subnets""#));

    let seen = site.path(&format!(".tess/client/{}/seen.json", site.cluster.network().id));
    fs::write(seen, "[0, 1000000]").unwrap();
    site.expect("status --timeout 5", 1, "recoveries were not read");
}

/// Bug 1023.
#[tokio::test]
async fn a_running_bridge_finds_a_name_on_a_subnet_that_is_added_later() {
    let shop = crate::bridge::Shop::new(1).await;
    let (site, _bridge, _node) = (&shop.site, shop.bridge(), shop.site.found_subnet());
    site.enact("subnet new/subnet.json", &[".tess"]);
    site.json(&format!("admit 1 --subnet 1 --name a --owner {}", site.whoami()));
    site.json("deploy probe.wasm --name later --subnet 1");

    assert_eq!(shop.call("later/add", "first", "[5]").0, 200);
}

/// Bug 1260.
#[tokio::test]
async fn a_restored_first_subnet_does_not_give_a_tenant_back_to_its_first_key() {
    let site = Site::new(small(2)).await;
    let heir = site.party("heir", "whoami", "key");
    site.back_up("backup");
    site.enact(&format!("admit 1 --name shop --owner {}", site.whoami()), &[".tess"]);
    site.enact(&format!("owners {heir}"), &[".tess", "heir"]);
    // No subnet takes a proof of a tenant that is being recovered.
    site.enact(&format!("recover 1 --owner {}", key(1).public()), &[".tess"]);
    site.restore_the_first_subnet();

    site.expect("govern submit order.json", 3, "run `tess realign 0`");

    let found = site.pool().tenant_status(&Client::new(key(0)), SubnetId(0), TenantId(1)).await.unwrap();
    assert_eq!(found.0.record(), None);
    site.expect("govern veto --dir heir", 0, "");
    site.expect("realign 0", 0, "");
    assert_eq!(site.json("admit 1 --subnet 0")["tenant"]["owner"], heir);
}

#[tokio::test]
async fn a_subnet_that_has_missed_an_admission_and_a_suspension_gets_the_tenant_suspended() {
    let site = Site::new(small(2)).await;
    site.json(&format!("admit 1 --name shop --owner {} --subnet 0", site.whoami()));
    site.draft("admit 1 --subnet 1 --cells 9", &[".tess"]);
    let order = fs::read_to_string(site.path("order.json")).unwrap();
    let file: serde_json::Value = serde_json::from_str(&order).unwrap();
    let order: Order = decode(&hex::decode(file["order"].as_str().unwrap()).unwrap()).unwrap();
    let operator = site.cluster.folder().operator().unwrap();
    let (order, operator) =
        (SignedOrder { approvals: vec![order.approve(&operator)], order }, Client::new(operator));
    let (pool, first) = (site.pool(), CellId::manager(SubnetId(0), TenantId::OPERATOR));
    operator.see(SubnetId(0), pool.newest_certificate(SubnetId(0)).await.unwrap().header.height);
    pool.call(&operator, first, ORDER, &encode(&order)).await.unwrap();
    site.draft("suspend 1", &[".tess"]);
    site.submit_to_the_first_subnet_only();

    site.expect("govern submit order.json", 0, "Subnet 1 had missed order 1, and has now taken it.");

    let shop = site.shop_on(1).await.unwrap();
    assert!(shop.controls.is_suspended && shop.terms.quotas.cells == 9);
}

/// Bug 1261.
#[tokio::test]
async fn a_restored_subnet_gets_its_lost_orders_from_one_that_was_added_after_them() {
    let site = Site::with_counter(small(1)).await;
    site.back_up("backup");
    site.enact("admit 1 --cells 50", &[".tess"]);
    let _node = site.found_subnet();
    site.enact("subnet new/subnet.json", &[".tess"]);
    site.restore_the_first_subnet();

    site.expect("govern submit order.json", 0, "Subnet 0 had missed order 1");

    site.expect("realign 0", 0, "");
    assert_eq!(site.json("admit 1 --subnet 0")["tenant"]["quotas"]["cells"], 50);
}

/// Bug 1262.
#[tokio::test]
async fn a_governor_who_reaches_only_a_gateway_activates_a_roster() {
    let site = Site::new(Options { gateways: 1, ..options() }).await;
    let _gateways = Gateway::start_listed(TESS.as_ref(), site.cluster.folder(), TIMEOUT).unwrap();
    site.enact("members --subnet 0", &[".tess"]);
    assert!(site.reshare(&site.founders(), "--wait 60").iter().all(|(code, _)| *code == 0));
    site.party("far", "whoami", "key");
    fs::copy(site.path(".tess/operator.key"), site.path("far/operator.key")).unwrap();
    let mut network = tess_protocol::Network::clone(site.cluster.network());
    network.subnets[0].members.iter_mut().for_each(|it| it.addresses.api = site.free_address());
    fs::write(site.path("far/network.json"), json!(network).to_string()).unwrap();

    site.expect("govern activate .tess/nodes/0.3/resharing-1.json --via-gateways --dir far", 0, "epoch 1");
}

/// Bug 1263.
#[tokio::test]
async fn a_known_name_with_a_slash_needs_only_its_own_subnet() {
    let site = Site::with_counter(small(2)).await;
    site.json("deploy probe.wasm --name shop/till --subnet 0");
    site.json("call shop/till add 5");

    site.without_the_second_subnet(|| assert_eq!(site.json("call shop/till add 1")["value"], 6));
}

/// Bug 1264.
#[tokio::test]
async fn a_missed_order_does_not_revive_a_vetoed_recovery() {
    veto_a_missed_recovery(true).await;
}

/// Bug 2160.
#[tokio::test]
async fn a_missed_undated_order_does_not_revive_a_vetoed_recovery() {
    veto_a_missed_recovery(false).await;
}

async fn veto_a_missed_recovery(is_dated: bool) {
    let site = Site::with_counter(small(2)).await;
    let recover = format!("recover 1 --owner {}", key(1).public());
    let notices = || site.lines("govern status").iter().filter(|it| it["recoveries"] != json!([])).count();
    site.draft_dated_or_not(&recover, is_dated);
    site.submit_to_the_first_subnet_only();
    site.expect("govern veto", 0, "no longer being recovered");

    let said = site.expect("width 1", 0, "");

    assert_eq!(notices(), 0);
    assert!(said.contains("Subnet 1 had missed order 1"), "{said}");
    site.enact(&recover, &[".tess"]);
    assert_eq!(notices(), 2);
}

/// Bug 1264.
#[tokio::test]
async fn a_suspension_that_a_missed_order_lifts_is_not_shown() {
    suspend_after_a_missed_resumption(true).await;
}

/// Bug 1264.
#[tokio::test]
async fn a_suspension_that_a_missed_undated_order_lifts_is_not_shown() {
    suspend_after_a_missed_resumption(false).await;
}

async fn suspend_after_a_missed_resumption(is_dated: bool) {
    let site = Site::with_counter(small(2)).await;
    site.draft_dated_or_not("resume 1", is_dated);
    site.submit_to_the_first_subnet_only();

    let mut suspend = Leashed(site.command("suspend 1").stdout(Stdio::piped()).spawn().unwrap());
    let shown = BufReader::new(suspend.0.stdout.as_mut().unwrap()).lines().take(2);
    assert_eq!(shown.filter(|line| line.as_ref().unwrap().contains("is suspended")).count(), 2);
    drop(suspend);

    assert_eq!(site.json("admit 1 --subnet 1")["controls"]["is_suspended"], true);
}

/// Bug 2162.
#[tokio::test]
async fn a_retired_delegate_changes_nothing_on_a_subnet_that_has_missed_its_retirement() {
    let site = Site::with_counter(small(2)).await;
    site.draft(&format!("governors {}", site.governors(["heir"])[0]), &[".tess", "heir"]);
    site.submit_to_the_first_subnet_only();

    site.expect("suspend 1", 1, "has been retired on subnet 0");

    site.expect("govern submit order.json", 0, "");
    assert_eq!(site.json("admit 1 --subnet 1 --dir heir")["controls"]["is_suspended"], false);
}

/// Bug 2163.
#[tokio::test]
async fn an_order_that_admits_a_tenant_overrides_no_later_quota() {
    for is_new in [true, false] {
        let site = Site::new(small(2)).await;
        let admit = |cells: u32| format!("admit 1 --name a --owner {} --cells {cells}", site.whoami());
        if is_new {
            site.draft(&admit(100), &[".tess"]);
            site.expect(&admit(1), 0, "");
        } else {
            site.json(&(admit(100) + " --subnet 0"));
            site.draft("admit 1 --subnet 1", &[".tess"]);
            site.expect("admit 1 --cells 1", 0, "");
        }

        site.expect("govern submit order.json", 3, "stands in its place");

        assert_eq!(site.shop_on(1).await.unwrap().terms.quotas.cells, 1);
    }
}

/// Bug 2164.
#[tokio::test]
async fn a_repeated_submission_fails_if_only_some_subnets_have_the_later_change() {
    let site = Site::with_counter(small(2)).await;
    site.draft("resume 1", &[".tess"]);
    site.json("suspend 1 --subnet 1");
    site.submit_to_the_first_subnet_only();

    site.expect("govern submit order.json", 3, "stands in its place");
}

/// Bug 2022.
#[tokio::test]
async fn a_tenants_missed_order_lifts_no_later_demand_for_passes() {
    let site = Site::with_counter(small(2)).await;
    site.expect("passes require", 0, "");
    site.draft("passes waive", &[".tess"]);
    site.submit_to_the_first_subnet_only();
    site.expect("passes require", 0, "");

    site.expect("govern submit order.json", 0, "stands in its place");

    assert!(site.shop_on(1).await.unwrap().pass_policy.is_some());
    site.enact("passes waive", &[".tess"]);
    assert_eq!(site.shop_on(1).await.unwrap().pass_policy, None);
}

#[tokio::test]
async fn the_first_submission_fails_if_any_subnet_keeps_a_later_change() {
    let site = Site::with_counter(small(2)).await;
    site.draft("resume 1", &[".tess"]);
    site.json("suspend 1 --subnet 1");

    site.expect("govern submit order.json", 3, "stands in its place");
}

/// Bug 2023.
#[tokio::test]
async fn a_further_subnet_gets_no_copy_that_has_missed_an_order() {
    let missing = async |proposal: &str| {
        let site = Site::new(small(3)).await;
        site.json(&format!("admit 1 --name a --owner {} --subnet 0", site.whoami()));
        site.json("admit 1 --subnet 1");
        site.draft(proposal, &[".tess"]);
        site.submit_to_the_first_subnet_only();
        site
    };

    let site = missing("admit 1 --cells 1").await;
    assert_eq!(site.json("admit 1 --subnet 2")["tenant"]["quotas"]["cells"], 1);
    drop(site);

    let site = missing(&format!("recover 1 --owner {}", key(1).public())).await;
    site.expect("admit 1 --subnet 2", 3, "is being recovered");
}

/// Bug 1265.
#[tokio::test]
async fn a_failed_admission_takes_no_number_and_one_that_was_cut_short_is_named() {
    let site = Site::new(small(2)).await;
    let admit = |id, name: &str, subnet| {
        format!("admit {id} --name {name} --subnet {subnet} --owner {}", site.whoami())
    };
    site.draft(&admit(1, &"x".repeat(65), 1), &[".tess"]);
    site.expect("govern submit order.json", 3, "a name has");
    site.json(&admit(1, "a", 0));

    site.enact(&format!("recover 1 --owner {}", key(1).public()), &[".tess"]);
    site.enact("cancel-recovery 1", &[".tess"]);

    let (operator, manager) = (
        Client::new(site.cluster.folder().operator().unwrap()),
        CellId::manager(SubnetId(0), TenantId::OPERATOR),
    );
    operator
        .see(SubnetId(0), tess_protocol::Height(site.json("admit 1 --subnet 0")["height"].as_u64().unwrap()));
    let args = encode(&(TenantId(2), Reservation { subnet: SubnetId(1), owner: key(1).public() }));
    site.pool().call(&operator, manager, RESERVE, &args).await.unwrap();
    site.expect(&admit(2, "b", 0), 1, "has reserved number 2 for subnet 1");
}

/// Bug 1380.
#[tokio::test]
async fn a_restored_first_subnet_takes_the_proof_of_a_subnet_that_was_added_since() {
    let site = Site::new(small(1)).await;
    site.back_up("backup");
    site.enact(&format!("admit 1 --name shop --owner {}", site.whoami()), &[".tess"]);
    let _node = site.found_subnet();
    site.enact("subnet new/subnet.json", &[".tess"]);
    site.json("admit 1 --subnet 1");
    site.restore_the_first_subnet();

    site.expect("govern submit order.json", 3, "run `tess realign 0`, and then `tess admit 1 --subnet 0`");
    site.expect("realign 0", 0, "");

    site.expect("admit 1 --subnet 0", 0, "Tenant 1, shop");
}

/// Bug 1381.
#[tokio::test]
async fn an_admission_does_not_revive_a_vetoed_recovery() {
    let site = Site::new(small(2)).await;
    site.json(&format!("admit 1 --name shop --owner {} --subnet 0", site.whoami()));
    site.draft(&format!("recover 1 --owner {}", key(1).public()), &[".tess"]);
    site.submit_to_the_first_subnet_only();
    site.expect("govern veto", 0, "no longer being recovered");

    site.expect("admit 1 --subnet 1", 0, "Subnet 1 had missed order 1");

    assert!(site.lines("govern status").iter().all(|it| it["recoveries"] == json!([])));
}

/// Bug 1741.
#[tokio::test]
async fn missed_orders_do_not_overwrite_a_tenant_that_the_delegate_brings() {
    let site = Site::new(small(2)).await;
    site.json(&format!("admit 1 --name shop --owner {} --subnet 0", site.whoami()));
    site.draft("admit 1 --cells 5000 --modules 99", &[".tess"]);
    site.submit_to_the_first_subnet_only();
    let first = site.json("admit 1 --cells 7 --modules 2 --subnet 0");

    site.expect("admit 1 --subnet 1", 0, "Subnet 1 had missed order 1");

    let second = site.json("admit 1 --subnet 1");
    assert_eq!([&second["tenant"], &second["controls"]], [&first["tenant"], &first["controls"]]);
}

/// Bug 1742.
#[tokio::test]
async fn the_delegate_brings_a_tenant_from_a_subnet_whose_addition_was_missed() {
    let site = Site::new(small(1)).await;
    site.back_up("backup");
    let _node = site.found_subnet();
    site.enact("subnet new/subnet.json", &[".tess"]);
    site.enact(&format!("admit 1 --name shop --owner {} --subnet 1", site.whoami()), &[".tess"]);
    site.restore_the_first_subnet();

    site.expect("govern submit order.json", 0, "Subnet 0 had missed order 1");
    site.expect("realign 0", 0, "");

    site.expect("admit 1 --subnet 0", 0, "Tenant 1, shop");
}

/// Bug 1743.
#[tokio::test]
async fn a_tenant_that_the_delegate_brings_from_a_longer_chain_can_be_recovered() {
    recover_after_arrival_on_a_parted_chain(|site| _ = site.json("admit 1 --subnet 1")).await;
}

/// Bug 1743.
#[tokio::test]
async fn a_tenant_that_an_order_brings_from_a_longer_chain_can_be_recovered() {
    recover_after_arrival_on_a_parted_chain(|site| {
        site.draft("admit 1 --subnet 1 --follow 1", &[".tess"]);
        site.expect("govern submit order.json", 1, "Subnet 1 has taken");
    })
    .await;
}

/// Bug 2230.
#[tokio::test]
async fn a_handover_on_a_parted_chain_retires_no_other_subnets_delegate() {
    let site = Site::with_counter(small(2)).await;
    give_the_second_subnet_an_order_of_its_own(&site).await;
    let handover = format!("governors {} --follow 0", site.governors(["heir"])[0]);
    // The first subnet's chain is as long as the second's, and then longer.
    for (proposal, signers) in [(&*handover, &[".tess", "heir"][..]), ("width 1 --follow 0", &["heir"])] {
        site.draft(proposal, signers);
        site.expect(&format!("govern submit order.json --dir {}", signers[0]), 1, "Subnet 0 has taken");

        site.expect("suspend 1 --subnet 1", 0, "");
    }
}

/// Bug 2230.
#[tokio::test]
async fn a_handover_on_a_tenants_parted_chain_retires_no_other_subnets_delegate() {
    let site = Site::with_counter(small(2)).await;
    let seed = hex::FromHex::from_hex(fs::read_to_string(site.path(".tess/user.key")).unwrap().trim());
    let owner = tess_crypto::SecretKey::from_seed(seed.unwrap());
    let actions = [
        Action::HandOver { signers: Ownership::sole(owner.public()).signers, delegate: None },
        Action::Manage { only_on: None, tasks: vec![tess_protocol::directory::Task::SetPassPolicy(None)] },
    ];
    for (subnet, action) in (0..).zip(actions) {
        let order =
            Ownership::sole(owner.public()).next_order(site.cluster.network().id, TenantId(1), action);
        let order = encode(&SignedOrder { approvals: vec![order.approve(&owner)], order });
        let manager = CellId::manager(SubnetId(subnet), TenantId(1));
        site.pool().call(&Client::new(owner.clone()), manager, ORDER, &order).await.unwrap();
    }

    let (_, said) = site.run("passes require");

    assert!(said.contains("Tenant 1 requires passes") && !said.contains("retired"), "{said}");
}

async fn give_the_second_subnet_an_order_of_its_own(site: &Site) {
    let (operator, action) =
        (site.cluster.folder().operator().unwrap(), Action::CancelRecovery { tenant: TenantId(1) });
    let order =
        Ownership::sole(operator.public()).next_order(site.cluster.network().id, TenantId::OPERATOR, action);
    let order = encode(&SignedOrder { approvals: vec![order.approve(&operator)], order });
    let second = CellId::manager(SubnetId(1), TenantId::OPERATOR);
    site.pool().call(&Client::new(operator), second, ORDER, &order).await.unwrap();
}

async fn recover_after_arrival_on_a_parted_chain(bring: impl FnOnce(&Site)) {
    let site = Site::new(small(2)).await;
    site.json(&format!("admit 1 --name shop --owner {} --subnet 0", site.whoami()));
    give_the_second_subnet_an_order_of_its_own(&site).await;
    for _ in 0..3 {
        site.draft("width 1 --follow 0", &[".tess"]);
        site.expect("govern submit order.json", 1, "Subnet 0 has taken");
    }
    bring(&site);

    site.draft(&format!("recover 1 --owner {} --follow 1", key(1).public()), &[".tess"]);
    let said = site.expect("govern submit order.json", 1, "Subnet 1 has taken");

    assert!(!said.contains("could not carry it out"), "bug 1743: {said}");
}

/// Bug 1120.
#[tokio::test]
async fn a_handover_follows_a_tenant_that_an_older_proof_brings_to_a_further_subnet() {
    assert!(hand_over_during_an_admission(0).await);
}

/// Bug 1746.
#[tokio::test]
async fn a_handover_fails_if_the_retired_key_uses_its_number_on_a_further_subnet() {
    for rival_orders in [1, 2] {
        hand_over_during_an_admission(rival_orders).await;
    }
}

/// Between two looks of `submit`, the tenant comes to subnet 1, where the retired key gives that many orders. Returns whether the
/// command succeeded, which it may only if that key has no subnet left.
async fn hand_over_during_an_admission(rival_orders: usize) -> bool {
    let (site, user_key) = (Site::new(small(2)).await, || SecretKey::from_seed([7; 32]));
    site.whoami();
    fs::write(site.path(".tess/user.key"), "07".repeat(32)).unwrap();
    let (heir, pool) = (site.party("heir", "whoami", "key"), site.pool());
    let operator = Client::new(site.cluster.folder().operator().unwrap());
    let admitted = site.json(&format!("admit 1 --name shop --owner {} --subnet 0", site.whoami()));
    operator.see(SubnetId(0), tess_protocol::Height(admitted["height"].as_u64().unwrap()));
    site.draft(&format!("owners {heir}"), &[".tess", "heir"]);
    let (status, proof) = pool.tenant_status(&operator, SubnetId(0), TenantId(1)).await.unwrap();
    let TenantRecord { terms, ownership: retired, .. } = status.record().unwrap();
    let tasks = vec![Task::Admit(Admit { id: TenantId(1), tenant: terms })];
    let action = Action::Manage { only_on: Some(SubnetId(1)), tasks };
    let order = Ownership::sole(operator.public()).next_order(pool.network().id, TenantId::OPERATOR, action);
    let order =
        SignedOrder { approvals: vec![order.approve(&site.cluster.folder().operator().unwrap())], order };

    let (mut chain, mut rivals) = (retired, Vec::new());
    for _ in 0..rival_orders {
        let action = Action::Manage { only_on: None, tasks: vec![Task::SetPassPolicy(None)] };
        let order = chain.next_order(pool.network().id, TenantId(1), action);
        (chain.orders, chain.last_order) = (order.number, order.hash());
        rivals.push(encode(&SignedOrder { approvals: vec![order.approve(&user_key())], order }));
    }

    let mut submit = site.command("govern submit order.json");
    let mut submit = Leashed(submit.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(submit.0.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains("until no further subnet")));
    if !rivals.is_empty() {
        signal(&submit.0, "STOP");
    }
    let manager = pool.manager(&operator, SubnetId(1), TenantId::OPERATOR);
    manager.introduce(TenantId(1), &proof).await.unwrap();
    let second = CellId::manager(SubnetId(1), TenantId::OPERATOR);
    pool.call(&operator, second, ORDER, &encode(&order)).await.unwrap();
    let admitted =
        pool.call(&operator, second, COMPLETE_ADMISSION, &encode(&(1_u64, TenantId(1)))).await.unwrap();
    let rival = Client::new(user_key());
    rival.see(SubnetId(1), admitted.height);
    // On a slow machine the proof may have expired.
    if admitted.verdict == Verdict::Replied(encode(&None::<String>)) {
        for order in &rivals {
            pool.call(&rival, CellId::manager(SubnetId(1), TenantId(1)), ORDER, order).await.unwrap();
        }
    }
    signal(&submit.0, "CONT");
    let is_complete = submit.0.wait().unwrap().success();

    let said = String::from_iter(said.map(Result::unwrap));
    assert!(is_complete || said.contains("has taken another order"), "{said}");
    let owners = site.lines("govern status").into_iter().map(|it| it["owners"].clone());
    assert!(!is_complete || owners.filter(|it| !it.is_null()).all(|it| it["delegate"] == heir));
    is_complete
}

/// Bugs 764 and 1262.
#[tokio::test]
async fn a_governor_who_reaches_only_a_gateway_adds_a_subnet_unless_another_version_founded_it() {
    let site = Site::new(Options { gateways: 1, ..small(1) }).await;
    let _gateways = Gateway::start_listed(TESS.as_ref(), site.cluster.folder(), TIMEOUT).unwrap();
    fs::write(site.path("roster.toml"), site.prepare_node(1, 10, "new")).unwrap();
    site.json("ceremony roster.toml --add-subnet --dir new");
    let mut older: Resharing =
        serde_json::from_slice(&fs::read(site.path("new/subnet.json")).unwrap()).unwrap();
    older.membership.members[0].voting = key(1).public();
    older.sign_offs = vec![key(1).sign(b"tess/resharing", &older.fingerprint().0)];
    fs::write(site.path("older.json"), json!(older).to_string()).unwrap();
    site.draft("subnet older.json", &[".tess"]);
    site.expect("govern submit order.json --via-gateways", 1, "subnet 1 does not run protocol version");

    fs::remove_dir_all(site.path(".tess/client")).unwrap();
    // The new node cannot be reached until the order has been taken.
    site.draft("subnet new/subnet.json", &[".tess"]);
    let mut submit = Leashed(
        site.command("govern submit order.json --via-gateways").stdout(Stdio::piped()).spawn().unwrap(),
    );
    let mut shown = BufReader::new(submit.0.stdout.take().unwrap()).lines();
    assert!(shown.any(|line| line.unwrap().contains("Subnet 0 has taken")));
    let _node = Leashed::spawn(&mut site.command("node --config new/node.toml"));

    assert!(shown.any(|line| line.unwrap().contains("Subnet 1 has taken")));
    assert!(submit.0.wait().unwrap().success());
}

/// Bug 3011. The gateway has taken the new subnet for stalled by the time that its node starts.
#[tokio::test]
async fn a_governor_who_reaches_only_a_gateway_begins_an_added_subnet_that_starts_late() {
    let site = Site::new(Options { gateways: 1, ..small(1) }).await;
    let _gateways = Gateway::start_listed(TESS.as_ref(), site.cluster.folder(), TIMEOUT).unwrap();
    fs::write(site.path("roster.toml"), site.prepare_node(1, 10, "new")).unwrap();
    site.json("ceremony roster.toml --add-subnet --dir new");
    site.draft("subnet new/subnet.json", &[".tess"]);
    let submit = "govern submit order.json --via-gateways";
    eventually("the order", async || {
        site.run(&format!("{submit} --timeout 6")).1.contains("Subnet 0 has").then_some(())
    })
    .await;
    let _node = Leashed::spawn(&mut site.command("node --config new/node.toml"));

    site.expect("begin --subnet 1 --via-gateways", 0, "Subnet 1 has a chain");

    eventually("the new subnet to take the order", async || (site.run(submit).0 == 0).then_some(())).await;
}

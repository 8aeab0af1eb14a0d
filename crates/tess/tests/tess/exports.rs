//! `tess export` and `tess import`.

use std::fs;
use std::process::Stdio;
use std::time::{Duration, UNIX_EPOCH};

use probe::{Op, script};
use serde_json::Value;
use tess_client::Client;
use tess_cluster::{Fault, Options};
use tess_crypto::SecretKey;
use tess_protocol::limits::MESSAGE_GAS_MAX;
use tess_protocol::manager::CREATE_MEMBER;
use tess_protocol::{NodeIndex, NodeSet, SubnetId, TenantId, encode};

use crate::call_endings::in_home;
use crate::migrations::deploy_orders;
use crate::net::{SUBNET, eventually, module};
use crate::site::{Leashed, Site, options};

pub(crate) fn two_subnets() -> Options {
    Options { subnets: 2, nodes: 1, ..options() }
}

/// A network whose tenant 1 has nothing yet, with this export on its desk.
pub(crate) async fn destination(options: Options, export: &[u8]) -> Site {
    let site = Site::new(options).await;
    site.expect(&format!("admit 1 --name moved --owner {}", site.whoami()), 0, "Tenant 1");
    fs::write(site.path("all.export"), export).unwrap();
    site
}

fn storage(site: &Site) -> Value {
    site.lines("usage")[0]["quotas"]["storage_bytes"]["used"].clone()
}

fn one_node() -> Options {
    Options { nodes: 1, ..options() }
}

fn run(site: &Site, cell: &str, ops: &[Op]) {
    site.json(&format!("call {cell} run --hex {}", hex::encode(script(ops))));
}

/// A call that has cell 1 of tenant 1 on that subnet run these ops.
fn to_first_cell(subnet: u16, ops: &[Op]) -> probe::Message {
    probe::Message::run(tess_cell::CellId { subnet, tenant: 1, number: 1 }, ops, 0)
}

fn timer_in(ms: u64, ops: &[Op]) -> Op {
    Op::SetTimer { at_us: UNIX_EPOCH.elapsed().unwrap().as_micros() as u64 + 1_000 * ms, script: script(ops) }
}

/// Stops the network, and returns its export.
pub(crate) fn leave(old: Site) -> Vec<u8> {
    fs::read(old.path("all.export")).unwrap()
}

/// Kills `tess import` once some rows have arrived.
async fn interrupt_an_import(site: &Site) {
    let manager = site.pool().manager(&Client::newcomer(SecretKey::from_seed([1; 32])), SUBNET, TenantId(1));
    let _import = Leashed::spawn(&mut site.command("import all.export"));
    eventually("the first rows", async || manager.import().await.ok()?.filter(|it| it.parts > 0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_arrives_unchanged_in_another_network_though_tess_and_every_node_are_killed_meanwhile() {
    let old = Site::with_counter(two_subnets()).await;
    deploy_orders(&old, 300_000).await;
    for (name, folder) in [("house", "lots"), ("lot", "lot")] {
        fs::write(old.path(&format!("{name}.wasm")), module(&format!("testing/cells/{folder}"))).unwrap();
    }
    for line in [
        "deploy house.wasm --subnet 1",
        "family lot.wasm --creator house",
        "deploy probe.wasm --name gone",
        "delete gone --confirm 0.1.3",
    ] {
        old.lines(line);
    }
    for name in ["clock", "vase", "été", "closed"] {
        old.json(&format!("call house open {name}"));
        old.json(&format!("call lot/{name} bid 5"));
    }
    old.json("call lot/closed close");
    old.add(5);
    let (cells, lot) = (old.lines("cells"), old.json("read lot/été")["value"].take());
    let at_us = (UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(30)).as_micros() as u64;
    let timer = Op::SetTimer { at_us, script: script(&[Op::Log("rang".into())]) };
    old.json(&format!("call counter run --hex {}", hex::encode(script(&[timer]))));

    let exported = old.json("export all.export");
    old.expect("export all.export", 1, "exists already");
    old.expect("import all.export", 1, "this very network");
    let has_rung = |site: &Site| site.run("logs counter").1.contains("rang").then_some(());
    eventually("the old network's timer", async || has_rung(&old)).await;
    let (file, after_the_timer) =
        (fs::read(old.path("all.export")).unwrap(), old.json("export later.export"));
    drop(old);
    let new = destination(Options { nodes: 4, rtt: Duration::from_millis(30), ..two_subnets() }, &file).await;
    interrupt_an_import(&new).await;
    new.suffer(&[0, 1, 2, 3], Fault::Kill);
    new.suffer(&[0, 1, 2, 3], Fault::Start);

    assert_eq!(new.json("import all.export")["digest"], exported["digest"]);
    eventually("the new network's timer", async || has_rung(&new)).await;
    new.json("import all.export");
    assert_ne!(after_the_timer["digest"], exported["digest"]);
    assert_eq!(new.json("export again.export")["digest"], after_the_timer["digest"]);
    assert!(exported["rows"].as_u64() > Some(300_000));
    assert_eq!(
        (new.lines("cells"), new.json("read lot/été")["value"].take(), new.add(1)),
        (cells.clone(), lot, 6.into())
    );
    assert_eq!(new.json("call orders pay 299999 7 --key stranger.key")["value"], 7);
    assert_eq!(new.json("call house open closed")["value"]["is_new"], true);
    assert_eq!(new.lines("cells").len(), cells.len() + 1);
    new.expect("deploy probe.wasm --name next --number 3", 3, "cell 0.1.3 has been deleted");
    let number = tess_protocol::catalog::CellName::Plain("next".into()).numbers(1).next().unwrap();
    assert_eq!(new.json("deploy probe.wasm --name next")["cell"], format!("0.1.{number}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_that_cannot_finish_changes_nothing_and_an_abandoned_one_leaves_nothing() {
    let old = Site::with_counter(Options { nodes: 1, ..options() }).await;
    deploy_orders(&old, 300_000).await;
    old.json("export all.export");
    let mut file = fs::read(old.path("all.export")).unwrap();
    drop(old);
    let new = destination(Options { rtt: Duration::from_millis(100), ..options() }, &file).await;

    fs::write(new.path("short.export"), &file[..file.len() - 1]).unwrap();
    file[1_000_000] ^= 1;
    fs::write(new.path("damaged.export"), file).unwrap();
    new.expect("import short.export", 1, "damaged or cut short");
    new.expect("import damaged.export", 1, "damaged or cut short");
    new.expect("import probe.wasm", 1, "not written by `tess export`");
    new.expect("import all.export --tenant 2", 1, "Add --tenant 1");
    new.expect("import all.export --key stranger.key", 1, "is not the owner");
    new.expect("admit 1 --cells 1", 0, "");
    new.expect("import all.export", 1, "quota of cells is 1, and the import needs 2");
    let empty = storage(&new);
    assert_eq!(empty, 64, "more is stored than the owner's nonce");

    new.expect("admit 1 --cells 2", 0, "");
    interrupt_an_import(&new).await;
    // The killed run's last calls are still taking nonces.
    let is_refused = async || new.run("deploy probe.wasm").1.contains("import has not ended").then_some(());
    eventually("a new cell to be refused", is_refused).await;
    new.json("import --abandon");
    new.lines("delete --unused-modules");
    assert_eq!(storage(&new), empty);
    new.json("deploy probe.wasm --name counter");
    assert_eq!(new.json("call counter add 1 --key stranger.key")["value"], 1);
    new.expect("import all.export", 1, "never had a cell");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_is_refused_while_calls_between_cells_are_under_way() {
    let site = Site::with_counter(two_subnets()).await;
    site.json("deploy probe.wasm --name back --subnet 1");
    let back = tess_cell::CellId { subnet: 1, tenant: 1, number: 1 };
    let send = script(&[Op::Send(probe::Message::run(back, &[Op::Add(1)], 0))]);
    let apply = |fault| {
        site.cluster.apply(SubnetId(1), site.cluster.network().subnets[1].everyone(), fault).unwrap();
        site.cluster.settle();
    };
    apply(Fault::Isolate);

    site.json(&format!("call counter run --hex {}", hex::encode(send)));

    site.expect("export all.export", 1, "work under way");
    assert!(!site.path("all.export").exists());
    assert_eq!(site.json("export running.export --while-running")["is_settled"], false);
    apply(Fault::Heal);
    eventually("the call to arrive", async || (site.json("read back count")["value"] == 1).then_some(()))
        .await;
    assert_eq!(site.json("export all.export")["is_settled"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_begins_again_if_the_nodes_restart_under_it() {
    let site = Site::with_counter(Options { rtt: Duration::from_millis(100), ..options() }).await;
    deploy_orders(&site, 100_000).await;
    let digest = site.json("export first.export")["digest"].take();
    let export =
        site.command("export second.export").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let is_draft = |file: &fs::DirEntry| file.file_name().to_string_lossy().starts_with(".tmp");
    let has_rows = |file: &fs::DirEntry| is_draft(file) && file.metadata().is_ok_and(|it| it.len() > 200_000);
    eventually("the first rows", async || fs::read_dir(site.path("")).ok()?.flatten().find(has_rows)).await;

    site.suffer(&[0, 1, 2, 3], Fault::Kill);
    site.suffer(&[0, 1, 2, 3], Fault::Start);

    let output = export.wait_with_output().unwrap();
    let said = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
    assert!(said.contains("begins again") && said.contains(digest.as_str().unwrap()), "{said}");
    assert!(!fs::read_dir(site.path("")).unwrap().flatten().any(|file| is_draft(&file)));
}

/// Bug 1782.
#[tokio::test(flavor = "multi_thread")]
async fn a_running_tenant_is_exported_while_another_command_holds_the_owners_key() {
    let site = Site::with_counter(one_node()).await;
    let other_run = fs::File::create(in_home(&site, &format!("{}.lock", site.whoami()))).unwrap();
    other_run.lock().unwrap();

    site.json("export all.export --while-running");

    assert!(site.path("all.export").exists());
}

/// Bug 807. Each answer takes over a second, so no two heights are known to lie between the same two payments.
#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_whose_timers_pay_across_subnets_each_second_is_exported_only_once_it_is_suspended() {
    const PAYMENTS: u64 = 180;
    let old = Site::with_counter(two_subnets()).await;
    old.json("deploy probe.wasm --name payee --subnet 1");
    old.expect(&format!("admit 2 --name pest --owner {}", old.whoami()), 0, "");
    old.json("deploy probe.wasm --tenant 2");
    let each_second = |ops: &[Op]| Vec::from_iter((0..PAYMENTS).map(|n| timer_in(1_000 * n, ops)));
    run(&old, "counter", &each_second(&[Op::Add(1), Op::Send(to_first_cell(1, &[Op::Add(1)]))]));
    run(&old, "0.2.1", &each_second(&[Op::Send(to_first_cell(0, &[]))]));
    let delay = |ms| {
        for subnet in old.cluster.network().subnet_ids() {
            old.cluster.apply(subnet, NodeSet::only(NodeIndex(0)), Fault::Delay { ms }).unwrap();
        }
        old.cluster.settle();
    };

    delay(1100);
    old.expect("export all.export", 1, "work under way");
    delay(0);
    old.lines("suspend 1");
    assert_eq!(old.json("export all.export")["is_settled"], true);
}

/// Bug 807. The payments are far enough apart for an export to fall between two. Those that are left are made after the move.
#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_finds_a_moment_of_rest_among_timers_loses_and_repeats_no_payment() {
    const PAYMENTS: u64 = 8;
    let old = Site::with_counter(two_subnets()).await;
    old.json("deploy probe.wasm --name payee --subnet 1");
    let pay = [Op::Add(1), Op::Send(to_first_cell(1, &[Op::Add(1)]))];
    run(&old, "counter", &Vec::from_iter((0..PAYMENTS).map(|n| timer_in(2_000 * n, &pay))));

    eventually("a moment of rest", async || (old.run("export all.export").0 == 0).then_some(())).await;
    let new = destination(two_subnets(), &leave(old)).await;
    new.expect("import all.export", 0, "");

    let sum = |cell| new.json(&format!("call {cell} add 0"))["value"].as_u64().unwrap();
    let has_ended =
        async || (sum("counter") >= PAYMENTS && new.run("export end.export").0 == 0).then_some(());
    eventually("the last payment", has_ended).await;
    assert_eq!(["counter", "payee"].map(sum), [PAYMENTS; 2]);
}

/// Bug 808. A tenant's statement does not count other tenants' calls, so only the cell's row shows them.
#[tokio::test(flavor = "multi_thread")]
async fn an_export_is_refused_unless_it_has_all_the_calls_that_were_in_an_inbox() {
    let site = Site::with_counter(Options { rtt: Duration::from_millis(300), ..options() }).await;
    site.expect(&format!("admit 2 --name caller --owner {}", site.whoami()), 0, "");
    site.json("deploy probe.wasm --tenant 2");
    let put =
        |key| Op::Send(to_first_cell(0, &[Op::Put(vec![key], vec![]), Op::Burn(MESSAGE_GAS_MAX * 3 / 4)]));
    let burst = |first: u8| timer_in(0, &Vec::from_iter((first..first + 20).map(put)));
    run(&site, "0.2.1", &Vec::from_iter((0..200).step_by(20).map(burst)));
    eventually("the calls to be sent", async || {
        (site.json("read 0.2.1")["seq"].as_u64() > Some(10)).then_some(())
    })
    .await;

    let (_, said) = site.run("export all.export");
    assert!(said.contains("work under way") || said.contains("with 200 rows"), "{said}");
}

/// Bug 809. The answer's handler begins a new call, which a suspended tenant may not.
#[tokio::test(flavor = "multi_thread")]
async fn an_export_is_refused_while_an_answer_is_deferred() {
    let site = Site::with_counter(two_subnets()).await;
    site.lines("family probe.wasm --name lot --creator counter --subnets 1");
    let apply = |fault| site.suffer(&[0], fault);
    let manager = tess_cell::CellId { subnet: 0, tenant: 1, number: 0 };
    let create = probe::Message::new(manager, CREATE_MEMBER, encode(&("lot", "vase", script(&[]))), 0);
    apply(Fault::Isolate);
    run(&site, "counter", &[Op::Send(create.then(&[Op::Send(to_first_cell(0, &[Op::Add(1)]))]))]);
    site.lines("suspend 1");
    apply(Fault::Heal);
    eventually("a deferral", async || site.run("logs counter").1.contains("waits for room").then_some(()))
        .await;

    site.expect("export all.export", 1, "work under way");
}

#[tokio::test(flavor = "multi_thread")]
async fn deferred_timers_are_carried_and_run_in_their_order() {
    let old = Site::with_counter(one_node()).await;
    old.expect("admit 1 --storage-mib 1", 0, "");
    let steps = [Op::Fill { values: 70, bytes: 15_000 }, Op::Log("second".into()), Op::Log("third".into())];
    run(&old, "counter", &steps.map(|op| timer_in(0, &[op, Op::Add(1)])));
    eventually("a deferral", async || old.run("logs counter").1.contains("waits for").then_some(())).await;
    assert_eq!(old.json("export all.export")["rows"], 0);

    let new = destination(one_node(), &leave(old)).await;
    new.json("import all.export");

    eventually("the timers", async || (new.json("read counter count")["value"] == 3).then_some(())).await;
    let log = new.expect("logs counter", 0, "second");
    assert!(log.find("second") < log.find("third"), "{log}");
}

/// Bugs 815 and 818.
#[tokio::test(flavor = "multi_thread")]
async fn an_import_wants_no_family_on_any_subnet_and_brings_the_pass_policy_to_all() {
    let old = Site::with_counter(two_subnets()).await;
    old.lines("passes require");
    let digest = old.json("export all.export")["digest"].take();
    let new = destination(Options { subnets: 3, ..one_node() }, &leave(old)).await;

    new.lines("family probe.wasm --name lot --no-creators");
    new.expect("import all.export", 1, "Run `tess delete --family lot` first");
    new.lines("delete --family lot");
    new.lines("delete --unused-modules");
    new.json("import all.export");

    assert_eq!(new.json("export again.export")["digest"], digest);
    for subnet in [1, 2] {
        new.json(&format!("deploy probe.wasm --name on-{subnet} --subnet {subnet}"));
        let (_, said) = new.run(&format!("call on-{subnet} add 1 --key stranger.key"));
        assert!(said.contains("requires a pass"), "{said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_version_13_wrote_is_imported_and_its_network_becomes_the_origin() {
    let new = destination(two_subnets(), include_bytes!("format-1.export")).await;

    new.expect("import all.export", 1, "add `--origin 67aea40cf2a4624c`");
    assert_eq!(new.json("import all.export --origin 67aea40cf2a4624c")["digest"], "69fc8154221b3c99");

    assert_eq!(new.json("export again.export")["digest"], "69fc8154221b3c99");
    assert_eq!(new.json("read shop orders 1")["value"], "Unpaid");
    let lineage = new.pool().manager(&crate::net::user(1), SUBNET, TenantId(1)).lineage().await.unwrap();
    assert_eq!(lineage.unwrap().origin(new.cluster.network().id).to_string(), "67aea40cf2a4624c");
}

/// Bug 805.
#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_version_13_wrote_gets_the_origin_that_its_owner_names() {
    let new = destination(two_subnets(), include_bytes!("format-1.export")).await;

    new.json("import all.export --origin 0123456789abcdef");

    let lineage = new.pool().manager(&crate::net::user(1), SUBNET, TenantId(1)).lineage().await.unwrap();
    let networks = Vec::from_iter(lineage.unwrap().0.iter().map(|it| it.network.to_string()));
    assert_eq!(networks, ["0123456789abcdef", "67aea40cf2a4624c"]);
}

/// Bug 814.
#[tokio::test(flavor = "multi_thread")]
async fn nonces_are_carried_and_take_the_storage_that_they_did() {
    let old = Site::with_counter(one_node()).await;
    let add = |site: &Site| site.json("call counter add 1 --key stranger.key")["nonce"].take();
    assert_eq!(add(&old), 0);
    let key = fs::read(old.path("stranger.key")).unwrap();
    let (digest, stored) = (old.json("export all.export")["digest"].take(), storage(&old));
    let new = destination(one_node(), &leave(old)).await;

    new.expect("import all.export --origin 0123456789abcdef", 1, "leave out --origin");
    new.json("import all.export");

    assert_eq!((new.json("export again.export")["digest"].take(), storage(&new)), (digest, stored));
    fs::write(new.path("stranger.key"), key).unwrap();
    assert_eq!(add(&new), 1);
}

/// Bug 1051.
#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_with_a_cell_on_a_subnet_that_the_export_does_not_use_takes_no_import() {
    let new = destination(two_subnets(), include_bytes!("format-1.export")).await;
    new.json("deploy probe.wasm --name shop --subnet 1");
    new.expect("import all.export --origin 67aea40cf2a4624c", 1, "never had a cell");
    assert_eq!(new.lines("cells").len(), 1);
}

/// Bugs 1048 and 1054.
#[tokio::test(flavor = "multi_thread")]
async fn an_import_counts_a_deployed_module_once_and_says_so_if_it_has_nothing_left_to_do() {
    let old = Site::with_counter(one_node()).await;
    old.json("export all.export");
    let new = destination(one_node(), &leave(old)).await;
    for line in ["admit 1 --modules 1", "family probe.wasm --name lot --no-creators", "delete --family lot"] {
        new.lines(line);
    }

    new.expect("import all.export", 0, "Imported 1 cell");
    new.lines("delete counter --confirm 0.1.1");
    new.expect("import all.export", 0, "Nothing was changed");
}

/// Bug 2040.
#[tokio::test(flavor = "multi_thread")]
async fn an_import_ends_though_another_tenant_keeps_calling_its_cells() {
    let old = Site::with_counter(one_node()).await;
    old.add(5);
    old.json("export all.export");
    let new = destination(one_node(), &leave(old)).await;
    new.lines(&format!("admit 2 --name other --owner {}", new.whoami()));
    new.lines("deploy probe.wasm --tenant 2");
    run(
        &new,
        "0.2.1",
        &Vec::from_iter((0..150).map(|it| timer_in(100 * it, &[Op::Send(to_first_cell(0, &[]))]))),
    );

    new.json("import all.export --tenant 1");

    assert_eq!(new.json("read 0.1.1 count")["value"], 5);
}

/// Bug 2042.
#[tokio::test(flavor = "multi_thread")]
async fn an_import_brings_the_families_to_a_subnet_that_the_file_lacks() {
    let old = Site::with_counter(one_node()).await;
    old.lines("family probe.wasm --name lot --creator counter");
    old.json("export all.export");
    let new = destination(two_subnets(), &leave(old)).await;

    new.json("import all.export");

    let on = async |subnet| {
        new.pool().manager(&crate::net::user(1), SubnetId(subnet), TenantId(1)).families().await.unwrap()
    };
    eventually("the family on both subnets", async || {
        let first = on(0).await;
        (first.len() == 1 && on(1).await == first).then_some(())
    })
    .await;
}

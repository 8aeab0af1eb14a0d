//! Bug 736 and rule `epoch.skipped`. A backup restores a subnet whose keys are of a later epoch.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use serde_json::json;
use tess_cluster::{Fault, Options};
use tess_protocol::epoch::EpochChange;
use tess_protocol::{PROTOCOL_VERSION, decode, encode};

use crate::members::{order, reshare, shows};
use crate::net::{SUBNET, TIMEOUT, eventually, node};
use crate::restores::{HOMES, enter_epoch};
use crate::site::{Leashed, Site, options};

const ALL: [u8; 4] = [0, 1, 2, 3];

/// The backup `safe` holds a count of 7.
async fn backed_up(options: Options) -> Site {
    let site = Site::with_counter(options).await;
    site.add(7);
    site.back_up("safe");
    site
}

/// So that the old shares are certainly gone.
async fn await_erasure(site: &Site, nodes: &[u8]) {
    for index in nodes {
        let sets = || site.cluster.folder().sets_of_shares(node(*index)).ok();
        eventually("the erasure", async || sets().filter(|sets| *sets == 1)).await;
    }
}

fn start(site: &Site, nodes: &[u8]) {
    site.suffer(nodes, Fault::Start);
    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    _ = fs::remove_dir_all(site.path(".tess/client"));
}

async fn await_execution(site: &Site, index: u8, height: Option<u64>) {
    let executed = || site.cluster.status(node(index)).ok().map(|it| it.executed.0);
    eventually("the call", async || (executed() >= height).then_some(())).await;
}

/// For longer than stranded nodes take to agree.
async fn assert_waiting(site: &Site) {
    shows(site, 1, "tess_awaits_members", 1).await;
    tokio::time::sleep(Duration::from_secs(6)).await;
    site.expect("status --timeout 3", 1, "0 of 4 nodes serving");
}

/// Node 0 stops with a count of 507, of which its checkpoint may lack any part. The others add 1000 and enter epoch 1.
async fn node_0_misses_the_handover(site: &Site) {
    order(site, "members --subnet 0");
    reshare(site, HOMES);
    await_execution(site, 0, site.json("call counter add 500")["height"].as_u64()).await;
    // A vote's sync takes the proof of that block to the disk.
    await_execution(site, 0, site.json("call counter add 0")["height"].as_u64()).await;
    site.suffer(&[0], Fault::Kill);
    site.add(1000);
    site.expect("govern activate .tess/nodes/0.1/resharing-1.json", 0, "has entered epoch 1");
    await_erasure(site, &[1, 2, 3]).await;
}

#[tokio::test]
async fn a_backup_from_before_a_resharing_restores_a_subnet_that_has_only_its_new_keys() {
    let site = backed_up(options()).await;
    for epoch in 1..=2 {
        site.add(100);
        enter_epoch(&site, epoch).await;
    }
    await_erasure(&site, &ALL).await;

    site.restore(&ALL, "safe");
    start(&site, &ALL);

    assert_eq!(site.add(1), 8);
    site.suffer(&ALL, Fault::Kill);
    site.suffer(&[0, 1, 2], Fault::Start);
    assert_eq!(site.add(1), 9);
    site.suffer(&[3], Fault::Wipe);
    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    site.restore(&[2], "safe");
    start(&site, &[2]);
    site.back_up("later");
    site.json("verify later");
    site.restore(&ALL, "later");
    start(&site, &ALL);
    assert_eq!(site.add(1), 10);
}

#[tokio::test]
async fn the_order_of_the_epoch_changes_nothing_when_it_comes_again_and_the_next_one_works() {
    let site = backed_up(options()).await;
    site.expect("govern propose members --subnet 0", 0, "");
    site.expect("govern sign order.json", 0, "");
    site.expect("govern submit order.json", 0, "has taken order");
    fs::rename(site.path("order.json"), site.path("first.json")).unwrap();
    reshare(&site, HOMES);
    let activate = "govern activate .tess/nodes/0.0/resharing-1.json";
    site.expect(activate, 0, "has entered epoch 1");
    await_erasure(&site, &ALL).await;
    site.restore(&ALL, "safe");
    start(&site, &ALL);

    site.expect("govern submit first.json", 3, "in this order's epoch or a later one already");
    site.expect("realign 0", 0, "");
    site.run(activate);

    enter_epoch(&site, 2).await;
    assert_eq!(site.add(1), 8);
}

#[tokio::test]
async fn a_backup_from_between_an_order_and_its_handover_leaves_no_change_pending() {
    let site = Site::with_counter(options()).await;
    order(&site, "members --subnet 0");
    reshare(&site, HOMES);
    site.back_up("safe");
    site.expect("govern activate .tess/nodes/0.0/resharing-1.json", 0, "has entered epoch 1");
    await_erasure(&site, &ALL).await;

    site.restore(&ALL, "safe");
    start(&site, &ALL);

    assert!(!site.expect("status", 0, "").contains("resharing"));
    site.expect("realign 0", 0, "");
    enter_epoch(&site, 2).await;
    assert_eq!(site.add(1), 1);
}

#[tokio::test]
async fn nodes_with_an_earlier_epochs_backup_wait_for_a_survivor_of_the_later_one() {
    let site = backed_up(options()).await;
    enter_epoch(&site, 1).await;
    await_execution(&site, 0, site.json("call counter add 500")["height"].as_u64()).await;
    await_execution(&site, 0, site.json("call counter add 0")["height"].as_u64()).await;
    site.suffer(&[0], Fault::Kill);
    site.restore(&[1, 2, 3], "safe");
    site.suffer(&[1, 2, 3], Fault::Start);
    assert_waiting(&site).await;

    start(&site, &[0]);

    assert_eq!(site.add(1), 508);
}

#[tokio::test]
async fn a_survivor_that_missed_the_handover_keeps_the_calls_in_its_log() {
    let site = backed_up(options()).await;
    node_0_misses_the_handover(&site).await;
    site.restore(&[1, 2, 3], "safe");
    site.suffer(&[1, 2, 3], Fault::Start);
    assert_waiting(&site).await;

    start(&site, &[0]);

    assert_eq!(site.add(1), 508);
}

/// At its second start it is in the new epoch, and its consensus replays nothing.
#[tokio::test]
async fn so_does_one_that_has_learned_of_the_handover_and_restarted() {
    let site = backed_up(options()).await;
    node_0_misses_the_handover(&site).await;
    site.restore(&[1, 2, 3], "safe");
    site.suffer(&[0, 1], Fault::Start);
    shows(&site, 0, "tess_epoch", 1).await;
    site.suffer(&[0, 1], Fault::Kill);

    start(&site, &ALL);

    assert_eq!(site.add(1), 508);
}

#[tokio::test]
async fn nodes_with_different_backups_or_none_go_on_from_the_newest() {
    let site = backed_up(options()).await;
    enter_epoch(&site, 1).await;
    site.add(500);
    site.back_up("newer");
    enter_epoch(&site, 2).await;
    site.suffer(&ALL, Fault::Kill);
    site.restore(&[0, 1], "safe");
    site.restore(&[2], "newer");
    site.suffer(&[3], Fault::Wipe);

    start(&site, &[0, 1, 2]);

    assert_eq!(site.add(1), 508);
}

/// The others are restored, and told not to wait for node 0, which then comes back.
async fn assert_node_0_stops_after_it_was_given_up(site: &Site) {
    site.restore(&[1, 2, 3], "safe");
    for index in 1..4 {
        fs::write(site.cluster.folder().data(node(index)).join("do-not-wait-for-0.0"), "").unwrap();
    }
    start(site, &[1, 2, 3]);
    assert_eq!(site.add(1), 8);

    site.suffer(&[0], Fault::Start);

    let exit = eventually("node 0 to stop", async || site.cluster.unexpected_exits().pop()).await;
    assert!(exit.to_string().contains("are on another chain"), "{exit}");
}

#[tokio::test]
async fn a_member_that_was_given_up_stops_when_it_comes_back_with_skipped_calls() {
    let site = backed_up(options()).await;
    node_0_misses_the_handover(&site).await;

    assert_node_0_stops_after_it_was_given_up(&site).await;
}

/// Without its new shares, node 0 comes as far as the last block. So the new chain's blocks follow on from its own.
#[tokio::test]
async fn so_does_one_that_holds_the_state_of_the_handover() {
    let site = backed_up(options()).await;
    site.add(500);
    order(&site, "members --subnet 0");
    reshare(&site, HOMES);
    let keys = fs::read_dir(site.path(HOMES[0]).join("keys")).unwrap().map(|it| it.unwrap().path());
    let shares = keys.filter(|it| it.to_string_lossy().contains("shares-1-")).last().unwrap();
    shows(&site, 0, "tess_shares_epoch", 1).await;
    fs::rename(&shares, site.path("shares")).unwrap();
    site.expect("govern activate --quorum .tess/nodes/0.1/resharing-1.json", 0, "has entered epoch 1");
    shows(&site, 0, "tess_epoch", 1).await;
    site.suffer(&[0], Fault::Kill);
    fs::rename(site.path("shares"), shares).unwrap();
    await_erasure(&site, &[1, 2, 3]).await;

    assert_node_0_stops_after_it_was_given_up(&site).await;
}

#[tokio::test]
async fn a_newcomer_restores_from_a_backup_that_is_older_than_its_seat() {
    let site = backed_up(options()).await;
    let (host, _) = site.addresses(0).peer.rsplit_once(':').unwrap();
    let keygen = format!("keygen --dir new --name new --subnet 0 --peer {host}:7900 --api {host}:7901");
    fs::write(site.path("entry.toml"), site.command(&keygen).output().unwrap().stdout).unwrap();
    let settings = "network = '../.tess/network.json'\nidentity = 'identity.json'\ndata = 'data'";
    fs::write(site.path("new/node.toml"), settings).unwrap();
    order(&site, "members --subnet 0 --seat 3=entry.toml");
    reshare(&site, [HOMES[0], HOMES[1], HOMES[2], "new"]);
    site.expect("govern activate new/resharing-1.json", 0, "has entered epoch 1");
    await_erasure(&site, &[0, 1, 2]).await;
    site.suffer(&[3], Fault::Kill);
    site.restore(&[0, 1, 2], "safe");
    site.json("restore safe --config new/node.toml");

    let _newcomer = Leashed::spawn(&mut site.command("node --config new/node.toml"));
    site.suffer(&[0, 1, 2], Fault::Start);

    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    fs::remove_dir_all(site.path(".tess/client")).unwrap();
    site.suffer(&[2], Fault::Kill);
    assert_eq!(site.add(1), 8);
}

#[tokio::test]
async fn calls_cross_between_subnets_again_after_a_skip_and_a_realignment() {
    let site = Site::with_counter(Options { subnets: 2, ..options() }).await;
    site.json("deploy probe.wasm --name far --subnet 1");
    let far = json!({ "subnet": 1, "tenant": 1, "number": 1 });
    let message = json!({ "to": far, "method": "add", "args": "0500000000000000", "tag": 1, "then": "" });
    let cross = |op: &str| site.json(&format!("call 0.1.1 run {}", json!([{ op: message }])));
    cross("Forward");
    site.back_up("safe");
    cross("Forward");
    enter_epoch(&site, 1).await;
    cross("Forward");
    site.restore(&ALL, "safe");
    start(&site, &ALL);
    cross("Send");

    site.expect("realign 0", 0, "subnet 1 now line up");

    cross("Forward");
    assert_eq!(site.json("read far count")["value"], 25);
    // Subnet 1 has the order of epoch 1, and subnet 0 gets it on the way to this one.
    enter_epoch(&site, 2).await;
    cross("Forward");
    assert_eq!(site.json("read far count")["value"], 30);
}

/// Enters epoch 1, loses every machine, and restores them with the safe copies from before the resharing. The newer key folders
/// stay beside them, as `new-keys`.
async fn restore_with_keys_from_before_a_resharing(site: &Site) {
    let identities = HOMES.map(|home| fs::read(site.path(home).join("identity.json")).unwrap());
    enter_epoch(site, 1).await;
    await_erasure(site, &ALL).await;
    site.suffer(&ALL, Fault::Kill);
    for (home, identity) in HOMES.map(|home| site.path(home)).iter().zip(identities) {
        fs::rename(home.join("keys"), home.join("new-keys")).unwrap();
        fs::write(home.join("identity.json"), identity).unwrap();
    }
    site.restore(&ALL, "safe");
}

/// Bug 4001.
#[tokio::test]
async fn a_strangers_proof_of_a_lost_epoch_stops_no_node_and_the_new_calls_can_be_backed_up() {
    let site = backed_up(options()).await;
    restore_with_keys_from_before_a_resharing(&site).await;
    start(&site, &ALL);
    assert_eq!(site.add(100), 107);
    let proof: EpochChange =
        decode(&fs::read(site.path(HOMES[0]).join("new-keys/epoch-of-0")).unwrap()).unwrap();
    let exchange = encode(&(0xe0u8, encode(&(PROTOCOL_VERSION, [SUBNET; 2], vec![proof]))));

    for index in ALL {
        let mut socket = TcpStream::connect(&site.addresses(index).peer).unwrap();
        socket.write_all(&exchange).and_then(|()| socket.read_to_end(&mut Vec::new())).unwrap();
    }

    for index in ALL {
        let log = || fs::read_to_string(site.cluster.folder().log(node(index))).unwrap();
        eventually("the refusal", async || log().contains("keeps its own chain").then_some(())).await;
    }
    assert_eq!(site.add(1), 108);
    site.back_up("later");
    site.restore(&ALL, "later");
    start(&site, &ALL);
    assert_eq!(site.add(1), 109);
}

/// Bug 4000. The shares of the epoch that subnet 1 knows are lost, so these are the manual's steps for that.
#[tokio::test]
async fn a_subnet_without_the_shares_of_the_epoch_that_another_knows_waits_and_is_heard_again_after_a_resharing()
 {
    let site = Site::with_counter(Options { subnets: 2, ..options() }).await;
    site.json("deploy probe.wasm --name far --subnet 1");
    site.back_up("safe");
    restore_with_keys_from_before_a_resharing(&site).await;
    site.suffer(&ALL, Fault::Start);
    let log = || fs::read_to_string(site.cluster.folder().log(node(0))).unwrap();
    eventually("the reason", async || log().contains("this node has no shares").then_some(())).await;
    shows(&site, 0, "tess_awaits_members", 1).await;

    site.suffer(&ALL, Fault::Kill);
    for index in ALL {
        fs::write(site.cluster.folder().data(node(index)).join("do-not-wait-for-subnet-1"), "").unwrap();
    }
    start(&site, &ALL);
    assert_eq!(site.add(100), 100);
    site.expect("realign 0", 0, "");
    enter_epoch(&site, 2).await;

    let far = json!({ "subnet": 1, "tenant": 1, "number": 1 });
    let message = json!({ "to": far, "method": "add", "args": "0500000000000000", "tag": 1, "then": "" });
    site.json(&format!("call 0.1.1 run {}", json!([{ "Forward": message }])));
    assert_eq!(site.json("read far count")["value"], 5);
    assert_eq!(site.add(1), 101);
}

#[tokio::test]
async fn a_backup_of_another_chain_that_is_past_the_handover_is_refused() {
    let site = backed_up(options()).await;
    restore_with_keys_from_before_a_resharing(&site).await;
    start(&site, &ALL);
    site.back_up("other");
    site.suffer(&[0], Fault::Kill);
    let (home, data) = (site.path(HOMES[0]), site.cluster.folder().data(node(0)));
    _ = fs::remove_dir_all(home.join("keys"));
    fs::rename(home.join("new-keys"), home.join("keys")).unwrap();
    fs::remove_dir_all(&data).unwrap();

    site.expect("restore other --config .tess/nodes/0.0/node.toml", 1, "of another chain");

    assert!(!data.exists());
}

/// Bug 736. The newer backup turns up after the subnet was restored from an older one, and has renewed its shares.
#[tokio::test]
#[should_panic(expected = "the backup is of another chain")]
async fn a_lost_chains_backup_restores_a_subnet_that_has_since_renewed_its_shares() {
    let site = backed_up(options()).await;
    let height = site.json("call counter add 1")["height"].as_u64().unwrap();
    while site.json("call counter add 1")["height"].as_u64().unwrap() < height + 200 {}
    site.back_up("newer");
    site.restore(&ALL, "safe");
    start(&site, &ALL);
    site.expect("realign 0", 0, "");
    enter_epoch(&site, 1).await;
    await_erasure(&site, &ALL).await;

    site.restore(&ALL, "newer");
}

//! A restore is not a restart.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use std::time::Duration;

use serde_json::json;
use tess_cluster::{Fault, Options};
use tess_crypto::Hash;
use tess_protocol::{Header, Height, PROTOCOL_VERSION, SubnetId};

use crate::members::{order, reshare, shows};
use crate::net::{TIMEOUT, eventually, node};
use crate::site::{Leashed, Site, options};

pub(crate) const HOMES: [&str; 4] =
    [".tess/nodes/0.0", ".tess/nodes/0.1", ".tess/nodes/0.2", ".tess/nodes/0.3"];

pub(crate) async fn enter_epoch(site: &Site, epoch: u64) {
    order(site, "members --subnet 0");
    reshare(site, HOMES);
    site.expect(&format!("govern activate .tess/nodes/0.0/resharing-{epoch}.json"), 0, "has entered epoch");
    for index in 0..4 {
        shows(site, index, "tess_epoch", epoch).await;
    }
}

/// Node 0 is down, and alone holds a call of 500. The others have been restored, and have had time to go on without it.
async fn restored_beside_a_survivor() -> Site {
    let site = Site::with_counter(options()).await;
    site.back_up("safe");
    site.suffer(&[3], Fault::Kill);
    site.add(500);
    site.suffer(&[0], Fault::Kill);
    site.restore(&[1, 2, 3], "safe");
    for _ in 0..2 {
        site.suffer(&[1, 2, 3], Fault::Kill);
        site.suffer(&[1, 2, 3], Fault::Start);
        tokio::time::sleep(Duration::from_secs(2)).await;
        site.expect("status --timeout 3", 1, "0 of 4 nodes serving");
    }
    site
}

/// Bug 2233.
#[tokio::test]
async fn shares_for_an_order_that_a_restore_has_undone_block_no_activation() {
    let site = Site::with_counter(options()).await;
    site.back_up("safe");
    site.enact("width 1", &[".tess"]);
    fs::remove_file(site.path("order.json")).unwrap();
    order(&site, "members --subnet 0");
    reshare(&site, HOMES);
    site.suffer(&[0, 1, 2, 3], Fault::Kill);
    site.restore(&[0, 1, 2, 3], "safe");
    site.suffer(&[0, 1, 2, 3], Fault::Start);
    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();

    site.forget_heights();
    site.expect("realign 0", 0, "");
    site.draft("members --subnet 0", &[]);
    let refusal = site.expect("govern sign order.json", 1, "--instead-of");
    let undone = refusal.split_whitespace().last().unwrap();
    site.expect(&format!("govern sign order.json --instead-of {undone}"), 0, "");
    site.expect("govern submit order.json", 0, "");
    fs::remove_file(site.path("order.json")).unwrap();
    reshare(&site, HOMES);

    eventually("readiness", async || site.run("status").1.contains("A governor can now run").then_some(()))
        .await;
    site.expect("govern activate .tess/nodes/0.0/resharing-1.json", 0, "has entered epoch 1");

    site.suffer(&[0, 1, 2, 3], Fault::Kill);
    site.suffer(&[0, 1, 2, 3], Fault::Start);
    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    assert_eq!(site.add(1), 1);
    enter_epoch(&site, 2).await;
    assert_eq!(site.add(1), 2);
}

/// Bug 732.
#[tokio::test]
async fn restored_nodes_wait_for_a_survivor_and_take_its_calls() {
    let site = restored_beside_a_survivor().await;
    shows(&site, 1, "tess_awaits_members", 1).await;

    site.suffer(&[0], Fault::Start);

    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    assert_eq!(site.add(5), 505);
}

#[tokio::test]
async fn restored_nodes_go_on_once_the_last_member_turns_out_to_be_empty() {
    let site = restored_beside_a_survivor().await;
    site.suffer(&[0], Fault::Wipe);
    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
}

#[tokio::test]
async fn restored_nodes_can_be_told_that_a_member_is_gone_for_good() {
    let site = restored_beside_a_survivor().await;
    site.suffer(&[1, 2, 3], Fault::Kill);
    (1..4).for_each(|index| {
        fs::write(site.cluster.folder().data(node(index)).join("do-not-wait-for-0.0"), "").unwrap()
    });
    site.suffer(&[1, 2, 3], Fault::Start);
    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
}

/// Bugs 733 and 738. On that mark, an older release switches to the staged one, or else refuses the folder.
#[tokio::test]
async fn a_restored_folder_bears_its_states_version_before_any_node_starts() {
    let site = Site::with_counter(options()).await;
    site.back_up("safe");
    site.restore(&[3], "safe");
    site.json("restore safe --config .tess/nodes/0.3/node.toml");
    assert!(site.cluster.folder().data(node(3)).join(format!("protocol-{PROTOCOL_VERSION}")).exists());
}

/// Bug 1241. Version 13 kept no proof in a backup.
#[tokio::test]
async fn a_refresh_that_cannot_write_its_proof_leaves_an_older_backup_whole() {
    let site = Site::with_counter(options()).await;
    enter_epoch(&site, 1).await;
    site.back_up("safe");
    let proof = site.path("safe/state-epoch-proof-1");
    fs::remove_file(&proof).unwrap();
    let refresh = site.command(&format!("backup safe --from {}", site.admin(0)));

    let mut without_room = Command::new("sh");
    without_room.current_dir(site.path(".")).args(["-c", r#"trap '' XFSZ; ulimit -f 0; exec "$0" "$@""#]);
    let said = without_room.arg(refresh.get_program()).args(refresh.get_args()).output().unwrap().stderr;

    assert!(String::from_utf8_lossy(&said).contains("File too large"));
    // Bug 4089.
    site.expect("verify safe", 1, "state-epoch-proof-1 is missing");
    site.restore(&[3], "safe");
    site.back_up("safe");
    assert!(proof.exists());
    // Bug 1543.
    let mut names =
        fs::read_dir(site.path("safe")).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    assert!(names.all(|name| name == "owner.json" || name.starts_with("state-")));
    site.json("verify safe");
}

/// Bug 1740.
#[tokio::test]
async fn a_refused_refresh_leaves_neither_a_proof_nor_a_mark() {
    let site = Site::with_counter(options()).await;
    site.back_up("weekly");
    site.add(500);
    site.back_up("nightly");
    site.restore(&[0, 1, 2, 3], "weekly");
    site.suffer(&[0, 1, 2, 3], Fault::Start);
    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    fs::remove_dir_all(site.path(".tess/client")).unwrap();
    site.expect("realign 0", 0, "");
    enter_epoch(&site, 1).await;
    let names =
        || BTreeSet::from_iter(fs::read_dir(site.path("nightly")).unwrap().map(|it| it.unwrap().file_name()));
    let before = names();

    let said = site.expect(&format!("backup nightly --from {}", site.admin(0)), 1, "");

    assert!(said.contains("on another chain") || said.contains("the source only at"), "{said}");
    assert_eq!(names(), before);
    site.json("verify nightly");
}

/// Every machine is lost before its safe copy has been replaced.
#[tokio::test]
async fn a_backup_from_before_a_resharing_serves_with_the_safe_copies_of_its_time() {
    let site = Site::with_counter(options()).await;
    site.add(7);
    site.back_up("safe");
    let homes = HOMES.map(|home| site.path(home));
    let identities = homes.each_ref().map(|home| fs::read(home.join("identity.json")).unwrap());
    enter_epoch(&site, 1).await;
    site.suffer(&[0, 1, 2, 3], Fault::Kill);

    for (home, identity) in homes.iter().zip(identities) {
        fs::remove_dir_all(home.join("keys")).unwrap();
        fs::write(home.join("identity.json"), identity).unwrap();
    }
    site.restore(&[0, 1, 2, 3], "safe");
    site.suffer(&[0, 1, 2, 3], Fault::Start);

    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    fs::remove_dir_all(site.path(".tess/client")).unwrap();
    assert_eq!(site.add(1), 8);
}

/// Bug 1560, and why SECURITY.md assumes that fewer leak. The subnet's key outlasts its epochs, so a client cannot tell which shares have signed.
#[tokio::test]
async fn copies_of_a_quorum_of_a_past_epochs_shares_can_still_certify() {
    let site = Site::new(options()).await;
    let network = site.cluster.network();
    let config = |node| tess_node::Config::read(&site.cluster.folder().config_file(node)).unwrap();
    let copies = Vec::from_iter(network.nodes().take(3).map(|node| config(node).replica().unwrap().identity));
    enter_epoch(&site, 1).await;

    let (subnet, (time, block)) = (SubnetId(0), Default::default());
    let header = Header { subnet, height: Height(1_000_000), time, block, root: Hash::of(b"no state") };
    let certificate = network.certify(header, &copies).unwrap();

    assert!(site.pool().verifier().certificate(subnet, &certificate).is_ok());
}

/// Bug 737. No key folder has the proof of subnet 0's epoch any longer.
#[tokio::test]
async fn calls_cross_between_subnets_after_a_restore_from_key_folders_that_predate_the_handover() {
    let site = Site::with_counter(Options { subnets: 2, ..options() }).await;
    site.json("deploy probe.wasm --name far --subnet 1");
    enter_epoch(&site, 1).await;
    site.back_up("safe");
    site.cluster.stop();
    for node in site.cluster.network().nodes() {
        _ = fs::remove_file(site.path(&format!(".tess/nodes/{node}/keys/epoch-of-0")));
    }

    site.restore(&[0, 1, 2, 3], "safe");

    site.suffer(&[0, 1, 2, 3], Fault::Start);
    site.cluster.apply(SubnetId(1), site.cluster.network().subnets[1].everyone(), Fault::Start).unwrap();
    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    let far = json!({ "subnet": 1, "tenant": 1, "number": 1 });
    let message = json!({ "to": far, "method": "add", "args": "0500000000000000", "tag": 1, "then": "" });
    site.json(&format!("call counter run {}", json!([{ "Forward": message }])));
    assert_eq!(site.json("read far count")["value"], 5);
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Refresh,
    KillRefresh,
    Reshare,
    Wipe,
    KillRestore,
    RestoreBesideSurvivor,
    RestoreAll,
}

/// Takes each step twice, in an order that follows from the seed, with a call before each.
async fn mix_backups_and_losses(seed: u8) {
    use Step::*;
    let site = Site::with_counter(options()).await;
    let all = [Refresh, KillRefresh, Reshare, Wipe, KillRestore, RestoreBesideSurvivor, RestoreAll];
    let mut steps = Vec::from_iter((0..).map(|turn| Hash::of(&[seed, turn]).0).zip(all.repeat(2)));
    steps.sort_by_key(|(dice, _)| *dice);
    let (mut sum, mut backed_up, mut epoch) = (0, 0, 0);
    site.back_up("safe");
    for (dice, step) in steps {
        let (chosen, saved) = (dice[1] % 4, site.json("call counter add 1"));
        sum += 1;
        assert_eq!(saved["value"], sum, "before {step:?}");
        let kill_midway = async |line: String| {
            let _tool = Leashed::spawn(&mut site.command(&line));
            tokio::time::sleep(Duration::from_millis(u64::from(dice[2]) >> (dice[3] % 4))).await;
        };
        match step {
            Refresh | Reshare => {
                if let Reshare = step {
                    epoch += 1;
                    enter_epoch(&site, epoch).await;
                }
                site.back_up("safe");
                backed_up = sum;
            }
            KillRefresh => kill_midway(format!("backup safe --from {}", site.admin(chosen))).await,
            Wipe => site.suffer(&[chosen], Fault::Wipe),
            KillRestore => {
                site.suffer(&[chosen], Fault::Kill);
                fs::remove_dir_all(site.cluster.folder().data(node(chosen))).unwrap();
                kill_midway(format!("restore safe --config .tess/nodes/0.{chosen}/node.toml")).await;
            }
            RestoreBesideSurvivor => {
                let executed = || site.cluster.status(node(chosen)).ok().map(|it| it.executed.0);
                eventually("the call", async || (executed() >= saved["height"].as_u64()).then_some(())).await;
                site.restore(&Vec::from_iter((0..4).filter(|index| *index != chosen)), "safe");
            }
            RestoreAll => site.restore(&[0, 1, 2, 3], "safe"),
        }
        site.suffer(&[0, 1, 2, 3], Fault::Start);
        site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap_or_else(|why| panic!("after {step:?}: {why}"));
        site.json("verify safe");
        if let RestoreAll = step {
            fs::remove_dir_all(site.path(".tess/client")).unwrap();
            let restored = site.add(0).as_u64().unwrap();
            assert!(
                (backed_up..=sum).contains(&restored),
                "{backed_up} were backed up, and {restored} are left"
            );
            sum = restored;
        }
        if let RestoreAll | RestoreBesideSurvivor = step {
            site.expect("realign 0", 0, "");
        }
    }
    assert_eq!(site.add(0), sum);
}

#[tokio::test]
async fn any_mix_of_backups_resharings_and_losses_keeps_every_call_that_it_should() {
    for seed in 0..2 {
        mix_backups_and_losses(seed).await;
    }
}

//! Rules `start.founding`, `start.begin` and `start.joining` (bug 234). A network is founded once, and lost folders never found it again.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use tess_client::ConnectionPool;
use tess_cluster::{Cluster, Fault, Folder, Options};
use tess_crypto::SecretKey;
use tess_node::FoundingPermit;
use tess_protocol::begin::{BEGIN, Begin, FOUNDING_NONCE};
use tess_protocol::{Call, CellId, Nonce, SignedCall, TenantId, encode};

use crate::desk::Desk;
use crate::members::shows;
use crate::net::{SUBNET, TESS, TIMEOUT, eventually, node, room};
use crate::site::{Site, options};

const PERMIT: &str = ".tess/nodes/0.0/founding.json";
const FOUND: &str = "found --config .tess/nodes/0.0/node.toml";

/// A network of one node, which has never run.
fn dealt() -> Desk {
    let desk = Desk::new();
    Folder::create(desk.path(".tess"), &Options { nodes: 1, ..options() }).unwrap();
    desk
}

/// Starts the network, and returns whether it serves or waits for its folders.
fn serves(desk: &Desk) -> bool {
    let ready = Cluster::open(desk.path(".tess"), options()).unwrap().wait_ready(TIMEOUT, |_, _| {});
    ready.inspect_err(|error| assert!(error.to_string().contains("founded only once"), "{error}")).is_ok()
}

#[tokio::test]
async fn three_nodes_without_their_volumes_wait_until_those_are_back() {
    let site = Site::with_counter(options()).await;
    site.add(490);
    site.suffer(&[0, 1, 2, 3], Fault::Kill);
    let folders = [0, 1, 2]
        .map(|index| (site.cluster.folder().data(node(index)), site.path(&format!("volume{index}"))));
    folders.iter().for_each(|(data, volume)| fs::rename(data, volume).unwrap());

    site.suffer(&[0, 1, 2], Fault::Start);

    tokio::time::sleep(Duration::from_secs(3)).await;
    site.expect("status --timeout 3", 1, "waiting on an empty data folder: 0.0, 0.1, 0.2");
    site.suffer(&[0, 1, 2], Fault::Kill);
    for (data, volume) in folders {
        fs::remove_dir_all(&data).and_then(|()| fs::rename(volume, data)).unwrap();
    }
    site.suffer(&[0, 1, 2, 3], Fault::Start);
    assert_eq!(site.add(1), 491);
}

#[test]
fn a_found_command_that_is_left_in_place_does_not_found_again() {
    let desk = dealt();
    desk.expect(FOUND, 0, "may now begin");
    assert!(serves(&desk));
    fs::remove_dir_all(desk.path(".tess/nodes/0.0/data")).unwrap();

    desk.expect(FOUND, 1, "can be used only once");

    assert!(!serves(&desk));
}

#[test]
fn a_crash_between_marking_the_folder_and_removing_the_permit_is_finished_at_the_start() {
    let desk = dealt();
    let permit = fs::read(desk.path(PERMIT)).unwrap();
    desk.json(FOUND);
    fs::write(desk.path(PERMIT), permit).unwrap();

    assert!(serves(&desk) && !desk.path(PERMIT).exists());
}

/// As in Kubernetes, the node has run before it gets a permit that it can use.
#[test]
fn a_node_waits_through_permits_that_are_expired_or_not_its_own_until_it_gets_a_good_one() {
    let desk = dealt();
    let good = fs::read(desk.path(PERMIT)).unwrap();
    let mut expired: Value = serde_json::from_slice(&good).unwrap();
    expired["expires_at"] = (expired["expires_at"].as_u64().unwrap() - 7 * 24 * 3600).into();

    for (permit, why) in
        [(expired.to_string().into(), "expired"), (fs::read(dealt().path(PERMIT)).unwrap(), "another node's")]
    {
        fs::write::<_, Vec<u8>>(desk.path(PERMIT), permit).unwrap();
        desk.expect(FOUND, 1, why);
        assert!(!serves(&desk));
    }

    fs::write(desk.path(PERMIT), good).unwrap();
    assert!(serves(&desk));
}

/// Bug 4045. Four nodes without permits hear each other, and so have logs by the time they get them.
#[tokio::test]
async fn nodes_that_have_run_together_without_their_permits_found_the_subnet_once_they_have_them() {
    let (_room, desk) = (room().await, Desk::new());
    let folder = Folder::create(desk.path(".tess"), &options()).unwrap();
    let permits = [0, 1, 2, 3].map(|index| folder.data(node(index)).with_file_name(FoundingPermit::FILE));
    permits.iter().for_each(|permit| fs::rename(permit, permit.with_extension("held")).unwrap());
    let waiting = Cluster::open(folder.path(), options()).unwrap();
    let has_log = |index: &u8| {
        let mut files = fs::read_dir(folder.data(node(*index))).into_iter().flatten().flatten();
        files.any(|it| it.file_name().to_string_lossy().starts_with("has-voted"))
    };
    // All but the first round's first maker measure their disks.
    eventually("three logs", async || ((0..4).filter(has_log).count() >= 3).then_some(())).await;
    drop(waiting);

    permits.iter().for_each(|permit| fs::rename(permit.with_extension("held"), permit).unwrap());

    assert!(serves(&desk));
}

#[test]
fn a_permit_that_cannot_be_removed_is_not_used() {
    let desk = dealt();
    let (home, data) = (desk.path(".tess/nodes/0.0"), desk.path(".tess/nodes/0.0/data"));
    fs::create_dir(&data).unwrap();
    // Root may remove anything, and another user may not be able to reach the target folder.
    let user = Some(fs::metadata(&home).unwrap().uid()).filter(|user| *user != 0).unwrap_or(65_534);
    [&data, &home.join("identity.json")].into_iter().for_each(|path| chown(path, Some(user), None).unwrap());
    assert!(Command::new("cp").arg(TESS).arg(desk.path("tess")).status().unwrap().success());
    let set_mode = |path, mode| fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
    set_mode(desk.path(""), 0o755);
    set_mode(home.clone(), 0o555);

    let mut found = Command::new(desk.path("tess"));
    let said = found.args(FOUND.split(' ')).current_dir(desk.path("")).uid(user).output().unwrap().stderr;

    set_mode(home, 0o755);
    assert!(String::from_utf8_lossy(&said).contains("it must be removed"), "{}", said.escape_ascii());
    fs::remove_file(desk.path(PERMIT)).unwrap();
    assert!(!serves(&desk));
}

fn put_back_permits(site: &Site) {
    let data = |index| site.cluster.folder().data(node(index));
    for index in 0..3 {
        let identity =
            serde_json::from_slice(&fs::read(data(index).with_file_name("identity.json")).unwrap()).unwrap();
        let permit = serde_json::to_vec(&FoundingPermit::issue(&identity)).unwrap();
        fs::write(data(index).with_file_name(FoundingPermit::FILE), permit).unwrap();
        fs::remove_file(data(index).with_file_name("founding.used")).unwrap();
    }
}

/// Bug 734.
#[tokio::test]
async fn nodes_whose_permits_are_put_back_wait_for_the_member_that_has_the_chain() {
    let site = Site::with_counter(options()).await;
    site.suffer(&[0], Fault::Kill);
    site.add(490);
    site.suffer(&[1, 2, 3], Fault::Kill);
    put_back_permits(&site);

    site.suffer(&[0, 1, 2], Fault::Wipe);

    tokio::time::sleep(Duration::from_secs(3)).await;
    site.expect("status --timeout 3", 1, "0 of 4 nodes serving");
    site.suffer(&[3], Fault::Start);
    assert_eq!(site.add(1), 491);
}

/// Bug 734.
#[test]
fn a_permit_that_is_put_back_founds_nothing_even_if_no_member_has_its_data() {
    let desk = without_data_and_with_its_permit_back();
    assert!(!serves(&desk), "a second chain has begun");
    // Nor does it make a founder that waits for `tess begin`.
    without_data_and_with_its_permit_back().expect(FOUND, 1, "It can be used only once");
}

/// Bug 734. The node has just the files that it had at its first start.
#[test]
fn a_machine_that_goes_back_to_before_its_first_start_founds_nothing() {
    let desk = without_data_and_with_its_permit_back();
    fs::remove_file(desk.path(PERMIT).with_extension("used")).unwrap();
    assert!(!serves(&desk), "a second chain has begun");
}

/// Bug 734. No launcher speaks for the governor here, and every machine goes back to an image from after `tess found`.
#[tokio::test]
async fn founders_begin_only_on_a_governors_word_for_their_present_run() {
    let (_room, desk) = (room().await, Desk::new());
    let folder = Folder::create(desk.path(".tess"), &options()).unwrap();
    fs::remove_file(desk.path(".tess/not-begun")).unwrap();
    (0..4).for_each(|index| _ = desk.json(&format!("found --config .tess/nodes/0.{index}/node.toml")));
    let copy = |from, to| assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    copy(desk.path(".tess/nodes"), desk.path("image"));
    let pool = ConnectionPool::new(folder.network().clone(), Default::default()).unwrap();
    let nonces = async |cluster: &Cluster| {
        let nonce = |index| cluster.status(node(index)).ok()?.metric(FOUNDING_NONCE);
        eventually("all founders to wait", async || (0..4).map(nonce).collect::<Option<Vec<_>>>()).await
    };
    let word = |nonces, key: &SecretKey| {
        let (cell, args) =
            (CellId::manager(SUBNET, TenantId::OPERATOR), encode(&Begin { nonces, governors: None }));
        Call { network: folder.network().id, cell, nonce: Nonce(0), method: BEGIN, args: &args }
            .sign(key)
            .unwrap()
    };
    let admit = format!("admit 1 --name test --owner {}", desk.json("whoami")["key"].as_str().unwrap());

    let first = Cluster::open(folder.path(), options()).unwrap();
    let old_word = word(nonces(&first).await, &folder.operator().unwrap());
    desk.expect("status --timeout 3", 1, "4 have no chain, and wait for a governor's `tess begin`");
    desk.expect("begin", 0, "Subnet 0 has a chain");
    desk.expect(&admit, 0, "Tenant 1, test,");
    drop(first);
    fs::remove_dir_all(desk.path(".tess/nodes")).unwrap();
    copy(desk.path("image"), desk.path(".tess/nodes"));
    let rewound = Cluster::open(folder.path(), options()).unwrap();

    let waiting = nonces(&rewound).await;
    let strangers = word(waiting.clone(), &SecretKey::from_seed([1; 32]));
    let mut forged = word(waiting.clone(), &folder.operator().unwrap()).bytes().to_vec();
    forged[0] ^= 1;
    for call in [old_word, strangers, SignedCall::parse(forged.into()).unwrap()] {
        (0..100).for_each(|_| pool.send_once(call.clone()));
    }
    assert_ne!(desk.run(&format!("{admit} --timeout 2")).0, 0);
    desk.expect("begin", 1, "this folder has seen the subnet run");
    assert_eq!(nonces(&rewound).await, waiting);

    desk.expect("begin --again", 0, "Subnet 0 has a chain");
    rewound.wait_ready(TIMEOUT, |_, _| {}).unwrap();
}

/// Bug 734. The governor's folder has never seen the subnet, as if it had gone back together with the node, just after the ceremony.
#[tokio::test]
async fn admitting_a_tenant_begins_no_chain_and_says_what_does() {
    let desk = dealt();
    fs::remove_file(desk.path(".tess/not-begun")).unwrap();
    let cluster = Cluster::open(desk.path(".tess"), options()).unwrap();
    let nonce = || cluster.status(node(0)).ok()?.metric(FOUNDING_NONCE);
    let waiting = eventually("the founder to wait", async || nonce()).await;
    let admit = format!("admit 1 --name test --owner {}", desk.json("whoami")["key"].as_str().unwrap());

    desk.expect(&admit, 1, "A new network needs `tess begin` first");

    assert_eq!(nonce(), Some(waiting), "a second chain has begun");
    desk.expect("begin", 0, "Subnet 0 has a chain");
    desk.expect(&admit, 0, "Tenant 1, test,");
}

fn without_data_and_with_its_permit_back() -> Desk {
    let desk = dealt();
    let permit = fs::read(desk.path(PERMIT)).unwrap();
    assert!(serves(&desk));
    fs::remove_dir_all(desk.path(".tess/nodes/0.0/data")).unwrap();
    fs::write(desk.path(PERMIT), permit).unwrap();
    desk
}

/// Bug 235. Three nodes are founded again while the fourth lacks its volume, and then overtake it.
#[tokio::test]
async fn the_last_intact_node_stops_beside_a_second_chain_and_the_subnet_is_restored_from_it() {
    let site = Site::with_counter(options()).await;
    let saved = site.json("call counter add 490")["height"].as_u64().unwrap();
    let has_reached = async |index, height| {
        eventually("a height", async || {
            site.cluster.status(node(index)).ok().filter(|it| it.finalized.0 > height)
        })
        .await
    };
    let height = has_reached(3, saved + 2).await.finalized.0;
    site.suffer(&[0, 1, 2, 3], Fault::Kill);
    let data = |index| site.cluster.folder().data(node(index));
    put_back_permits(&site);
    fs::rename(data(3), site.path("volume")).unwrap();
    site.suffer(&[0, 1, 2, 3], Fault::Wipe);
    site.json("begin --again");
    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    site.suffer(&[3], Fault::Kill);
    fs::remove_dir_all(data(3)).and_then(|()| fs::rename(site.path("volume"), data(3))).unwrap();
    has_reached(0, height + 200).await;

    site.suffer(&[3], Fault::Start);

    let exit = eventually("node 3 to stop", async || site.cluster.unexpected_exits().pop()).await;
    assert!(exit.to_string().contains("are on another chain"), "{exit}");
    // The manual's steps under "Two chains".
    site.suffer(&[0, 1, 2, 3], Fault::Kill);
    for index in 0..3 {
        let owner = fs::read(data(index).join("owner.json")).unwrap();
        fs::remove_dir_all(data(index)).unwrap();
        assert!(Command::new("cp").arg("-r").args([data(3), data(index)]).status().unwrap().success());
        fs::write(data(index).join("owner.json"), owner).unwrap();
        fs::write(data(index).join("restored"), "").unwrap();
    }
    site.suffer(&[0, 1, 2, 3], Fault::Start);
    assert_eq!(site.add(1), 491);
    shows(&site, 3, "tess_suspects_restore", 1).await;
    site.expect("realign 0", 0, "");
    shows(&site, 3, "tess_suspects_restore", 0).await;
}

//! The procedures of docs/operate/members.md and upgrading.md. `drill changes` makes both changes in mid-sale.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use futures_util::{SinkExt, StreamExt};
use tess_client::{Client, ConnectionPool};
use tess_cluster::Fault;
use tess_crypto::SecretKey;
use tess_protocol::api::{Rejection, Request, Response};
use tess_protocol::epoch::{ACTIVATE, Activation};
use tess_protocol::{Call, CellId, Epoch, Nonce, PROTOCOL_VERSION, TenantId, Verdict, decode, encode};

use crate::net::{SUBNET, TESS, TIMEOUT, eventually, node};
use crate::site::{Leashed, Site, options};

pub(crate) fn order(site: &Site, proposal: &str) {
    site.expect(&format!("govern propose {proposal}"), 0, "cannot be undone");
    site.expect("govern sign order.json", 0, "");
    site.expect("govern submit order.json", 0, "has taken order");
    fs::remove_file(site.path("order.json")).unwrap();
}

pub(crate) fn reshare(site: &Site, homes: [&str; 4]) {
    let members = homes
        .map(|home| site.command(&format!("reshare --config {home}/node.toml --wait 60")).spawn().unwrap());
    assert_eq!(members.map(|mut member| member.wait().unwrap().success()), [true; 4]);
}

pub(crate) async fn shows(site: &Site, index: u8, metric: &str, value: u64) {
    eventually(metric, async || {
        site.cluster.status(node(index)).ok().filter(|it| it.metric(metric) == Some(value))
    })
    .await;
}

#[tokio::test]
async fn a_newcomer_at_another_address_and_a_member_that_missed_the_handover_make_a_quorum() {
    let site = Site::with_counter(options()).await;
    let (host, _) = site.addresses(0).peer.rsplit_once(':').unwrap();
    let entry = site
        .command(&format!("keygen --dir new --name zoë --subnet 0 --peer {host}:7900 --api {host}:7901"))
        .output()
        .unwrap();
    fs::write(site.path("entry.toml"), entry.stdout).unwrap();
    fs::write(
        site.path("new/node.toml"),
        "network = '../.tess/network.json'\nidentity = 'identity.json'\ndata = 'data'",
    )
    .unwrap();
    site.expect("govern propose members --subnet 0 --seat 4=entry.toml", 1, "has no seat 4");
    site.expect("govern propose members --subnet 0 --seat 2=entry.toml --seat 3=entry.toml", 1, "at most");
    order(&site, "members --subnet 0 --seat 3=entry.toml");
    site.expect("status", 0, r#"gives seat 3 to "zoë". Yet to finish the resharing: 0.0, 0.1, 0.2"#);
    reshare(&site, [".tess/nodes/0.0", ".tess/nodes/0.1", ".tess/nodes/0.2", "new"]);
    let _newcomer = Leashed::spawn(&mut site.command("node --config new/node.toml"));
    site.suffer(&[0], Fault::Kill);
    assert_eq!(site.add(1), 1);

    site.expect("govern activate new/resharing-1.json", 0, "has entered epoch 1");

    assert_eq!(site.add(1), 2);
    shows(&site, 3, "tess_has_seat", 0).await;
    site.suffer(&[1], Fault::Kill);
    site.suffer(&[0], Fault::Start);
    assert_eq!(site.add(1), 3);
    eventually("the erasure", async || {
        site.cluster.folder().sets_of_shares(node(0)).ok().filter(|sets| *sets == 1)
    })
    .await;
    site.suffer(&[0, 1], Fault::Kill);
    site.suffer(&[0, 1], Fault::Start);
    assert_eq!(site.add(1), 4);
}

#[tokio::test]
async fn a_subnet_that_has_lost_every_machine_goes_on_from_its_key_folders_and_a_backup() {
    let site = Site::with_counter(options()).await;
    let homes = [".tess/nodes/0.0", ".tess/nodes/0.1", ".tess/nodes/0.2", ".tess/nodes/0.3"];
    order(&site, "members --subnet 0");
    reshare(&site, homes);
    let shell = |home, line| {
        assert!(
            Command::new("sh").current_dir(site.path(home)).args(["-c", line]).status().unwrap().success()
        )
    };
    homes.into_iter().for_each(|home| shell(home, "mkdir safe && cp -a identity.json keys safe"));
    site.expect("govern activate .tess/nodes/0.0/resharing-1.json", 0, "has entered epoch 1");
    assert_eq!(site.add(7), 7);
    site.json(&format!("backup backup --from {}", site.admin(0)));
    site.suffer(&[0, 1, 2, 3], Fault::Kill);

    for home in homes {
        shell(home, "rm -r data identity.json keys && cp -a safe/* .");
        site.json(&format!("restore backup --config {home}/node.toml"));
    }
    site.suffer(&[0, 1, 2, 3], Fault::Start);

    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    assert_eq!(site.add(1), 8);
    // No node has the proof of this epoch any longer, so one without a state must take the epoch from a snapshot.
    site.suffer(&[3], Fault::Wipe);
    shows(&site, 3, "tess_epoch", 1).await;
    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
}

fn start_without_listen(site: &Site, index: u8) -> Leashed {
    let config = format!(".tess/nodes/0.{index}/moved.toml");
    let settings = "network = '../../network.json'\nidentity = 'identity.json'\ndata = 'data'";
    fs::write(site.path(&config), settings).unwrap();
    Leashed::spawn(&mut site.command(&format!("node --config {config}")))
}

/// Its new ports are 7902 and 7903.
async fn move_node_2_by_an_order(site: &Site, host: &str) {
    let tess_protocol::Member { voting, link, .. } = site.cluster.network().member(node(2)).unwrap();
    let entry = format!(
        "[[node]]\nname = 'c'\nsubnet = 0\npeer = '{host}:7902'\napi = '{host}:7903'\nvoting = '{voting}'\nlink = '{link}'"
    );
    fs::write(site.path("entry.toml"), entry).unwrap();
    order(site, "members --subnet 0 --seat 2=entry.toml");
    reshare(site, [".tess/nodes/0.0", ".tess/nodes/0.1", ".tess/nodes/0.2", ".tess/nodes/0.3"]);
    site.expect("govern activate .tess/nodes/0.0/resharing-1.json", 0, "has entered epoch 1");
    for index in 0..3 {
        shows(site, index, "tess_epoch", 1).await;
    }
}

/// Bug 2140. Node 2 moves by an order, and then by an edit. Each time it listens at one address only.
#[tokio::test]
async fn the_printed_network_file_leads_to_where_a_moved_member_answers() {
    let site = Site::new(options()).await;
    let (host, _) = site.addresses(0).peer.rsplit_once(':').unwrap();
    move_node_2_by_an_order(&site, host).await;
    site.suffer(&[2], Fault::Kill);
    fs::create_dir(site.path("client")).unwrap();
    let print_while_it_is_at = async |port: u16| {
        let settings = format!(
            "network = '../../network.json'\nidentity = 'identity.json'\ndata = 'data'\n[listen]\napi = '{host}:{port}'"
        );
        fs::write(site.path(".tess/nodes/0.2/moved.toml"), settings).unwrap();
        let _node = Leashed::spawn(&mut site.command("node --config .tess/nodes/0.2/moved.toml"));
        eventually("a new client reaches every node", async || {
            fs::write(site.path("client/network.json"), site.json("network-file").to_string()).unwrap();
            site.run("status --dir client").1.contains("4 of 4 nodes serving").then_some(())
        })
        .await;
        site.json("network-file")
    };

    assert_eq!(print_while_it_is_at(7903).await.get("other_addresses"), None);

    let (file, edited) = (site.cluster.folder().network_file(), format!("{host}:7904"));
    let (old, new) = (format!("{:?}", site.addresses(2).api), format!("{edited:?}"));
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(&old, &new)).unwrap();
    let while_down = site.json("network-file");
    let apis = [0, 1].map(|place| while_down["other_addresses"][place]["api"].as_str().unwrap());
    assert_eq!(apis, [&format!("{host}:7903"), &edited]);
    assert_eq!(print_while_it_is_at(7904).await["other_addresses"][0]["api"], edited);
}

/// Bug 769. Nodes 0 and 1 move by edits, and node 2 by an order that no file shows. The quorum needs all three.
#[tokio::test]
async fn after_a_resharing_members_move_by_an_edit_or_by_an_order() {
    let site = Site::with_counter(options()).await;
    let (host, _) = site.addresses(0).peer.rsplit_once(':').unwrap();
    move_node_2_by_an_order(&site, host).await;
    site.suffer(&[0, 1, 2, 3], Fault::Kill);

    let file = site.cluster.folder().network_file();
    let [first, second] = [0, 1].map(|index| site.addresses(index));
    for (former, port) in [(&first.peer, 7900), (&second.peer, 7901), (&first.api, 7904)] {
        let (old, new) = (format!("{former:?}"), format!(r#""{host}:{port}""#));
        fs::write(&file, fs::read_to_string(&file).unwrap().replace(&old, &new)).unwrap();
    }
    let _nodes = [0, 1, 2].map(|index| start_without_listen(&site, index));

    for port in 7900..=7904 {
        eventually("it listens", async || tokio::net::TcpStream::connect((host, port)).await.ok()).await;
    }
    assert_eq!(site.add(1), 1);
}

/// Bug 2232.
#[tokio::test]
async fn a_finished_activation_can_be_repeated_but_not_with_another_attempts_result() {
    let (site, result) = (Site::new(options()).await, ".tess/nodes/0.0/resharing-1.json");
    let homes = [".tess/nodes/0.0", ".tess/nodes/0.1", ".tess/nodes/0.2", ".tess/nodes/0.3"];
    order(&site, "members --subnet 0");
    reshare(&site, homes);
    fs::copy(site.path(result), site.path("other.json")).unwrap();
    homes.iter().for_each(|it| fs::remove_file(site.path(it).join("resharing-1.json")).unwrap());
    reshare(&site, homes);

    for _ in 0..2 {
        site.expect(&format!("govern activate {result}"), 0, "has entered epoch 1");
    }

    site.expect("govern activate other.json", 1, "no order waits");
}

/// Bug 1801. Nothing can listen beside the former address, and node 3 has only what `tess network-file` prints.
#[tokio::test]
async fn the_next_resharing_reaches_a_member_that_has_moved_by_an_edit() {
    let site = Site::new(options()).await;
    order(&site, "members --subnet 0");
    reshare(&site, [".tess/nodes/0.0", ".tess/nodes/0.1", ".tess/nodes/0.2", ".tess/nodes/0.3"]);
    site.expect("govern activate .tess/nodes/0.0/resharing-1.json", 0, "has entered epoch 1");
    shows(&site, 0, "tess_epoch", 1).await;
    site.suffer(&[0], Fault::Kill);
    let (file, former) = (site.cluster.folder().network_file(), &site.addresses(0).peer);
    let new = format!("{}:7900", former.rsplit_once(':').unwrap().0);
    let edited = fs::read_to_string(&file).unwrap().replace(&format!("{former:?}"), &format!("{new:?}"));
    fs::write(&file, edited).unwrap();
    let _moved = start_without_listen(&site, 0);
    eventually("it listens", async || tokio::net::TcpStream::connect(&new).await.ok()).await;

    let (host, port) = former.rsplit_once(':').unwrap();
    let _stranger = std::net::TcpListener::bind((host, port.parse::<u16>().unwrap() + 10_000)).unwrap();
    let printed = site.json("network-file").to_string();
    assert!(printed.contains(&new), "{printed}");
    fs::create_dir(site.path("printed")).unwrap();
    fs::write(site.path("printed/network.json"), printed).unwrap();
    let settings = "network = 'network.json'\nidentity = '../.tess/nodes/0.3/identity.json'\ndata = 'data'";
    fs::write(site.path("printed/node.toml"), settings).unwrap();

    order(&site, "members --subnet 0");
    reshare(&site, [".tess/nodes/0.0", ".tess/nodes/0.1", ".tess/nodes/0.2", "printed"]);

    site.expect("govern activate .tess/nodes/0.0/resharing-2.json", 0, "has entered epoch 2");
    shows(&site, 0, "tess_epoch", 2).await;
}

#[tokio::test]
async fn a_staged_program_of_another_version_does_not_count_and_the_order_can_be_called_off() {
    let (site, next) = (Site::new(options()).await, PROTOCOL_VERSION + 1);
    let folder = site.cluster.folder();
    order(&site, &format!("release {next}"));
    fs::create_dir(folder.releases()).unwrap();

    std::os::unix::fs::symlink(
        env!("CARGO_BIN_EXE_tess"),
        folder.releases().join(format!("tess-protocol-{next}")),
    )
    .unwrap();

    let complaint = format!("it says \"This release runs protocol version {PROTOCOL_VERSION}");
    eventually("the complaint", async || fs::read_to_string(folder.log(node(0))).unwrap().find(&complaint))
        .await;
    site.expect(
        "govern activate --quorum",
        1,
        &format!("Yet to stage tess-protocol-{next}: 0.0, 0.1, 0.2, 0.3"),
    );
    for line in ["propose cancel-change", "sign order.json", "submit order.json"] {
        site.expect(&format!("govern {line}"), 0, "");
    }
    site.expect("govern activate", 1, "no subnet waits for a new version");
    // Bug 2232. Only the release that the network runs counts as activated.
    site.expect(&format!("govern activate --release {next}"), 1, "does not wait for protocol version");
    site.expect(&format!("govern activate --release {PROTOCOL_VERSION}"), 0, "Subnet 0 has entered");
}

/// Bug 756. The governor calls the manager itself, so nothing has asked the members.
#[tokio::test]
async fn one_governor_stops_no_subnet_by_activating_a_release_that_no_member_has_staged() {
    let site = Site::with_counter(options()).await;
    let folder = site.cluster.folder();
    order(&site, &format!("release {}", PROTOCOL_VERSION + 1));
    let pool = ConnectionPool::new(folder.network().clone(), Default::default()).unwrap();
    let (governor, manager) =
        (Client::new(folder.operator().unwrap()), CellId::manager(SUBNET, TenantId::OPERATOR));

    let activation = encode(&Activation { epoch: Epoch(1), resharing: None });
    let receipt = pool.call(&governor, manager, ACTIVATE, &activation).await.unwrap();

    assert_eq!(receipt.verdict, Verdict::Replied(Vec::new()));
    let warning = async || fs::read_to_string(folder.log(node(0))).unwrap().find("waits until n - f members");
    eventually("the warning", warning).await;
    assert_eq!(site.add(1), 1);
    site.expect("status", 0, "begins once n - f members are ready");
}

/// Bug 4244. A roster names every member, so one from before a change of members would undo that.
#[tokio::test]
async fn an_order_for_members_fails_if_another_has_been_activated_since_it_was_proposed() {
    let site = Site::new(options()).await;
    order(&site, "members --subnet 0");
    reshare(&site, [".tess/nodes/0.0", ".tess/nodes/0.1", ".tess/nodes/0.2", ".tess/nodes/0.3"]);
    site.expect("govern propose members --subnet 0 --out early.json", 0, "This order calls it off");
    site.expect("govern sign early.json", 0, "");
    site.expect("govern activate .tess/nodes/0.0/resharing-1.json", 0, "has entered epoch 1");

    site.expect("govern submit early.json", 3, "has been activated since the order was proposed");

    order(&site, "members --subnet 0");
}

/// Bug 4069. A container's host has the node's settings and identity, but other folders under the paths that they name.
#[tokio::test]
async fn a_resharing_does_not_begin_if_the_node_would_lack_its_shares_or_its_result_cannot_be_written() {
    let site = Site::new(options()).await;
    order(&site, "members --subnet 0");
    let (config, identity) = (".tess/nodes/0.0/node.toml", site.path(".tess/nodes/0.0/identity.json"));
    let before = fs::read(&identity).unwrap();
    let mut on_the_host: toml::Table = fs::read_to_string(site.path(config)).unwrap().parse().unwrap();
    on_the_host.extend(["data", "keys"].map(|it| (it.into(), format!("host/{it}").into())));
    fs::write(site.path(".tess/nodes/0.0/host.toml"), on_the_host.to_string()).unwrap();

    site.expect("reshare --config .tess/nodes/0.0/host.toml --wait 1", 1, "is no node's data folder");
    site.expect(&format!("reshare --config {config} --wait 1 --out missing/result.json"), 1, "with --out");

    assert_eq!(fs::read(identity).unwrap(), before);
}

/// Bug 770.
#[tokio::test]
async fn a_release_is_seen_beside_the_link_by_which_the_node_was_started() {
    let (site, next) = (Site::new(options()).await, PROTOCOL_VERSION + 1);
    site.suffer(&[0], Fault::Kill);
    let file = site.cluster.folder().config_file(node(0));
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("releases =", "#")).unwrap();
    std::os::unix::fs::symlink(TESS, site.path("tess")).unwrap();
    std::os::unix::fs::symlink(TESS, site.path(&format!("tess-protocol-{next}"))).unwrap();

    let log = fs::File::create(site.path("log")).unwrap();
    let _node = Leashed(
        Command::new(site.path("tess")).args(["node", "--config"]).arg(file).stderr(log).spawn().unwrap(),
    );

    let checked =
        async || fs::read_to_string(site.path("log")).unwrap().find("This release runs protocol version");
    eventually("the node checks it", checked).await;
}

/// Bug 573. The staged program starts this release again with nothing staged, so the peers stay to show the change.
#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_node_that_learns_of_a_new_version_does_not_judge_calls_by_its_empty_state() {
    let (site, next) = (Site::with_counter(options()).await, PROTOCOL_VERSION + 1);
    let (folder, staged) = (site.cluster.folder(), format!(r#"tess_release_staged{{version="{next}"}}"#));
    let verdict = format!("This release runs protocol version {next}, and can use the node's files.");
    let script = format!(
        "#!/bin/sh\n[ $SWITCHED ] && exit 1\ncase $* in *--check) echo \"{verdict}\";; *) SWITCHED=1 exec '{TESS}' \"$@\";; esac"
    );
    let program = folder.releases().join(format!("tess-protocol-{next}"));
    fs::create_dir(folder.releases()).unwrap();
    fs::write(&program, script).unwrap();
    fs::set_permissions(&program, PermissionsExt::from_mode(0o755)).unwrap();
    order(&site, &format!("release {next}"));
    site.suffer(&[3], Fault::Kill);
    let has_learned =
        |index| fs::read_to_string(folder.log(node(index))).unwrap().contains("has moved to another");
    for peer in 0..3 {
        shows(&site, peer, &staged, 1).await;
    }
    let _activation = Leashed::spawn(&mut site.command("govern activate --quorum"));
    for peer in 0..3 {
        let is_back = || site.cluster.status(node(peer)).is_ok_and(|it| it.metric(&staged).is_none());
        eventually("the switch", async || (has_learned(peer) && is_back()).then_some(())).await;
    }
    site.suffer(&[0, 1, 2], Fault::Pause);
    site.suffer(&[3], Fault::Wipe);
    shows(&site, 3, &staged, 1).await;
    let url = format!("ws://{}/v1/socket", site.addresses(3).api);
    let (mut socket, _) = tokio_tungstenite::connect_async(url).await.unwrap();
    let (network, cell) = (site.cluster.network().id, "0.1.1".parse().unwrap());
    let call = Call { network, cell, nonce: Nonce(0), method: "add", args: &encode(&1u64) };
    let call = encode(&vec![Request::Call(call.sign(&SecretKey::from_seed([9; 32])).unwrap())]);
    // The node hangs up when it has caught up and switches.
    let caller = tokio::spawn(async move {
        while socket.send(call.clone().into()).await.is_ok()
            && let Some(Ok(frame)) = socket.next().await
        {
            for answer in decode::<Vec<Response>>(&frame.into_data()).unwrap_or_default() {
                assert!(matches!(answer, Response::NotAccepted(_, Rejection::Unavailable)), "{answer:?}");
            }
        }
    });

    site.suffer(&[0, 1, 2], Fault::Resume);

    tokio::time::timeout(TIMEOUT, caller).await.unwrap().unwrap();
    eventually("its warning", async || has_learned(3).then_some(())).await;
}

/// Bug 4784. The staged program passes its check, and then does not run.
#[tokio::test]
async fn an_activation_fails_if_the_subnet_does_not_enter_the_epoch() {
    let (site, next) = (Site::new(options()).await, PROTOCOL_VERSION + 1);
    let releases = site.cluster.folder().releases();
    let script = format!(
        "#!/bin/sh\ncase $* in *--check) echo \"This release runs protocol version {next}, and can use the node's files.\";; *) exit 1;; esac"
    );
    let program = releases.join(format!("tess-protocol-{next}"));
    fs::create_dir(releases).and_then(|()| fs::write(&program, script)).unwrap();
    fs::set_permissions(&program, PermissionsExt::from_mode(0o755)).unwrap();
    order(&site, &format!("release {next}"));
    for index in 0..4 {
        shows(&site, index, &format!(r#"tess_release_staged{{version="{next}"}}"#), 1).await;
    }

    let (code, said) = site.run("govern activate --timeout 8");

    // The nodes may also stop before they have shown the call's outcome.
    assert!(code == 4 || code == 1 && said.contains("was not seen to enter epoch 1"), "{code}: {said}");
}

/// Bug 381. The tests may run as root, so a file stands in for a folder that cannot be written to.
#[tokio::test]
async fn a_roster_is_not_activated_while_a_member_cannot_write_its_key_folder() {
    let site = Site::new(options()).await;
    order(&site, "members --subnet 0");
    reshare(&site, [".tess/nodes/0.0", ".tess/nodes/0.1", ".tess/nodes/0.2", ".tess/nodes/0.3"]);
    let (keys, activate) =
        (site.path(".tess/nodes/0.2/keys"), "govern activate .tess/nodes/0.0/resharing-1.json");
    fs::rename(&keys, site.path("aside")).unwrap();
    fs::write(&keys, "").unwrap();
    shows(&site, 2, "tess_key_folder_unwritable", 1).await;

    site.expect("status", 0, "0.2 cannot write to the key folder");
    site.expect(activate, 1, "nothing was activated: 0.2 cannot write");

    fs::remove_file(&keys).unwrap();
    fs::rename(site.path("aside"), &keys).unwrap();
    shows(&site, 2, "tess_key_folder_unwritable", 0).await;
    site.expect(activate, 0, "has entered epoch 1");
}

/// Bug 382.
#[tokio::test]
async fn an_added_subnets_founders_are_not_overwritten_by_later_members() {
    use tess_protocol::epoch::Membership;
    let site = Site::new(options()).await;
    let keys = tess_node::KeyFolder::new(
        &tess_node::Config::read(&site.cluster.folder().config_file(node(0))).unwrap(),
    );
    let file = site.cluster.network();
    let (added, founders) =
        (tess_protocol::SubnetId(file.subnets.len() as u16), Membership::of(&file.subnets[0]));
    let mut later = founders.clone();
    later.members.reverse();

    [&founders, &later].into_iter().for_each(|members| keys.keep_subnet(added, members).unwrap());

    assert_eq!(Membership::of(keys.founded(file).unwrap().subnet(added).unwrap()), founders);
}

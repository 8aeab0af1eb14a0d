//! Replacing members with the commands that operators and governors use.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use futures_util::stream::iter;
use futures_util::{SinkExt, StreamExt};
use tess_client::Client;
use tess_client::dispatch::{Job, Question};
use tess_cluster::{Fault, Gateway, Options};
use tess_crypto::SecretKey;
use tess_protocol::api::{ReadAt, Rejection, Request, Response};
use tess_protocol::epoch::EpochConfig;
use tess_protocol::keys::KeyRange;
use tess_protocol::{Addresses, Call, Height, Member, Nonce, Proof, Verdict, decode, encode};
use tokio::time::timeout;

use crate::net::{SUBNET, TESS, TIMEOUT, eventually, node};
use crate::site::{Leashed, Site, options};

impl Site {
    /// Makes a newcomer's folder, and has the governor give it this seat. Returns its settings' file.
    fn order_newcomer(&self, subnet: u16, seat: u8, name: &str) -> String {
        fs::write(self.path("entry.toml"), self.prepare_node(subnet, seat, name)).unwrap();
        self.order(&format!("members --subnet {subnet} --seat {seat}=entry.toml"));
        format!("{name}/node.toml")
    }

    /// Returns its lines of the roster. Each `place` has ports of its own.
    pub(crate) fn prepare_node(&self, subnet: u16, place: u8, name: &str) -> Vec<u8> {
        let (host, _) = self.addresses(0).api.rsplit_once(':').unwrap();
        let port = 7_500 + 10 * u16::from(place);
        let keygen = format!(
            "keygen --dir {name} --name {name} --subnet {subnet} --peer {host}:{port} --api {host}:{}",
            port + 1
        );
        let entry = self.command(&keygen).output().unwrap().stdout;
        fs::write(self.path(name).join("network.json"), self.json("network-file").to_string()).unwrap();
        let settings =
            "network = 'network.json'\nidentity = 'identity.json'\ndata = 'data'\n[pace]\nidle_ms = 100";
        fs::write(self.path(name).join("node.toml"), settings).unwrap();
        entry
    }

    fn order(&self, proposal: &str) {
        _ = fs::remove_file(self.path("order.json"));
        for step in [&format!("propose {proposal}"), "sign order.json", "submit order.json"] {
            self.expect(&format!("govern {step}"), 0, "");
        }
    }

    /// Returns each member's exit code, and what it said.
    pub(crate) fn reshare(&self, settings: &[String], options: &str) -> Vec<(i32, String)> {
        let start = |file| {
            let mut command = self.command(&format!("reshare --config {file} {options}"));
            command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
        };
        let ends =
            Vec::from_iter(settings.iter().map(start)).into_iter().map(|it| it.wait_with_output().unwrap());
        ends.map(|end| (end.status.code().unwrap(), String::from_utf8(end.stderr).unwrap())).collect()
    }

    /// Gives the seat to a newcomer, and returns its node once that serves.
    async fn replace(&self, seat: u8, settings: &mut [String; 4]) -> Leashed {
        let name = format!("firm-{seat}");
        settings[usize::from(seat)] = self.order_newcomer(0, seat, &name);
        self.reshare(settings, "--wait 60").iter().for_each(|(code, said)| assert_eq!(*code, 0, "{said}"));
        self.expect(&format!("govern activate {name}/resharing-{}.json", seat + 1), 0, "");
        let newcomer = Leashed::spawn(&mut self.command(&format!("node --config {name}/node.toml")));
        let is_whole = async || self.run("status").1.contains("4 of 4 nodes serving").then_some(());
        eventually("the newcomer serves", is_whole).await;
        newcomer
    }

    pub(crate) fn founders(&self) -> [String; 4] {
        [0, 1, 2, 3].map(|seat| self.cluster.folder().config_file(node(seat)).display().to_string())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_member_dies_and_is_replaced_while_clients_keep_the_founding_file() {
    let site = Site::with_counter(Options { gateways: 1, ..options() }).await;
    let _gateway = Gateway::start_listed(TESS.as_ref(), site.cluster.folder(), TIMEOUT).unwrap();
    let (pool, user) = (site.pool(), Client::new(SecretKey::from_seed([9; 32])));
    let add =
        async || pool.call(&user, "0.1.1".parse().unwrap(), "add", &encode(&1u64)).await.unwrap().verdict;
    let (mut settings, mut newcomers) = (site.founders(), Vec::new());

    for seat in 0..4u8 {
        site.suffer(&[seat], Fault::Kill);
        newcomers.push(site.replace(seat, &mut settings).await);
        assert_eq!(add().await, Verdict::Replied(encode(&u64::from(seat + 1))));
        eventually("the pool finds it", async || pool.status(node(seat)).await.ok()).await;
    }

    assert_eq!(site.json("call counter add 1 --via-gateways")["value"], 5);
    drop(_gateway);
    assert_eq!(site.add(1), 6);
}

/// Bug 571. None of its links fails, and no founder answers an ordinary read.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_knows_only_leavers_learns_the_newcomers_from_them() {
    let site = Site::with_counter(Options { gateways: 1, ..options() }).await;
    let (mut settings, mut newcomers) = (site.founders(), Vec::new());
    for seat in 0..4 {
        newcomers.push(site.replace(seat, &mut settings).await);
    }

    // A pool that has no reason to doubt its replicas first looks after 55 s.
    let _gateway =
        Gateway::start_listed(TESS.as_ref(), site.cluster.folder(), Duration::from_secs(40)).unwrap();

    assert_eq!(site.json("call counter add 1 --via-gateways")["value"], 1);
}

#[tokio::test]
async fn a_resharing_needs_an_order_and_one_that_lacks_a_member_names_it_and_changes_nothing() {
    let site = Site::with_counter(options()).await;
    let settings = site.founders();
    site.expect(&format!("reshare --config {}", settings[0]), 1, "no order that names this node");
    site.order("members --subnet 0");

    for (code, said) in site.reshare(&settings[..3], "--wait 10") {
        assert!(code == 1 && said.contains("(node 0.3) sent no greeting in time"), "{said}");
    }

    assert_eq!(site.add(1), 1);
    assert!(site.reshare(&settings, "--wait 60").iter().all(|(code, _)| *code == 0));
    site.expect(&format!("govern activate {}", settings[0].replace("node.toml", "resharing-1.json")), 0, "");
    assert_eq!(site.add(1), 2);
}

/// Bug 552. A node may not be allowed to write to its identity, and so to erase them there.
#[tokio::test]
async fn a_resharing_moves_the_founding_shares_to_the_key_folder() {
    let site = Site::with_counter(options()).await;
    site.order("members --subnet 0");

    site.reshare(&site.founders(), "--wait 60");

    assert!(!fs::read_to_string(site.path(".tess/nodes/0.0/identity.json")).unwrap().contains("certifying"));
    [Fault::Kill, Fault::Start].into_iter().for_each(|fault| site.suffer(&[0, 1, 2, 3], fault));
    assert_eq!(site.add(1), 1);
    site.expect("govern activate .tess/nodes/0.0/resharing-1.json", 0, "");
    let sets = async || site.cluster.folder().sets_of_shares(node(0)).ok().filter(|sets| *sets == 1);
    eventually("the erasure", sets).await;
}

/// Bugs 380, 551 and 765. The first ceremony is abandoned. One founder has its key folder elsewhere, as under systemd.
#[tokio::test]
async fn a_newcomer_takes_a_seat_of_an_added_subnet() {
    let site = Site::new(Options { nodes: 1, ..options() }).await;
    let names = ["a", "b", "c", "d"];
    let start = |name: &str| Leashed::spawn(&mut site.command(&format!("node --config {name}/node.toml")));
    let entries = (10..).zip(names).flat_map(|(place, name)| site.prepare_node(1, place, name));
    fs::write(site.path("roster.toml"), Vec::from_iter(entries)).unwrap();
    let hold_ceremony = || {
        let ceremonies = names.map(|name| {
            Leashed::spawn(&mut site.command(&format!("ceremony roster.toml --add-subnet --dir {name}")))
        });
        assert!(ceremonies.into_iter().all(|mut it| it.0.wait().unwrap().success()));
    };
    hold_ceremony();
    names.iter().for_each(|name| fs::remove_file(site.path(name).join("identity.json")).unwrap());
    hold_ceremony();
    let settings = fs::read_to_string(site.path("b/node.toml")).unwrap();
    fs::write(site.path("b/node.toml"), format!("keys = 'elsewhere'\n{settings}")).unwrap();
    site.expect("found --config b/node.toml", 0, "may now begin");
    let mut nodes = names.map(start);
    site.order("subnet a/subnet.json");

    let leaver: tess_node::IdentityFile =
        serde_json::from_slice(&fs::read(site.path("a/identity.json")).unwrap()).unwrap();
    let mut settings = names.map(|name| format!("{name}/node.toml"));
    settings[0] = site.order_newcomer(1, leaver.node.index.0, "e");
    site.reshare(&settings, "--wait 60").iter().for_each(|(code, said)| assert_eq!(*code, 0, "{said}"));
    site.expect("govern activate e/resharing-2.json", 0, "");
    nodes[0] = start("e");

    eventually("it serves", async || site.run("status").1.contains("4 of 4 nodes serving").then_some(()))
        .await;
}

/// Bug 1940. Each leaver stops, so the fifth newcomer can reach no founder.
#[tokio::test]
async fn an_added_subnet_is_found_and_joined_when_none_of_its_first_addresses_is_in_use() {
    let site = Site::new(Options { nodes: 1, ..options() }).await;
    let names = ["a", "b", "c", "d"];
    let start = |name: &str| Leashed::spawn(&mut site.command(&format!("node --config {name}/node.toml")));
    let is_whole = async |dir: &str| {
        site.run(&format!("status --dir {dir}")).1.contains("4 of 4 nodes serving").then_some(())
    };
    let entries = (10..).zip(names).flat_map(|(place, name)| site.prepare_node(1, place, name));
    fs::write(site.path("roster.toml"), Vec::from_iter(entries)).unwrap();
    let ceremonies = names.map(|name| {
        Leashed::spawn(&mut site.command(&format!("ceremony roster.toml --add-subnet --dir {name}")))
    });
    assert!(ceremonies.into_iter().all(|mut it| it.0.wait().unwrap().success()));
    let (mut nodes, mut settings) = (names.map(start), names.map(|name| format!("{name}/node.toml")));
    site.order("subnet a/subnet.json");

    for (turn, name) in ["e", "f", "g", "h", "i"].into_iter().enumerate() {
        let founder = fs::read(site.path(names[turn % 4]).join("identity.json")).unwrap();
        let seat = serde_json::from_slice::<tess_node::IdentityFile>(&founder).unwrap().node.index;
        fs::write(site.path("entry.toml"), site.prepare_node(1, 20 + turn as u8, name)).unwrap();
        site.order(&format!("members --subnet 1 --seat {seat}=entry.toml"));
        settings[turn % 4] = format!("{name}/node.toml");
        site.reshare(&settings, "--wait 60").iter().for_each(|(code, said)| assert_eq!(*code, 0, "{said}"));
        site.expect(&format!("govern activate {name}/resharing-{}.json", turn + 2), 0, "");
        nodes[turn % 4] = start(name);
        eventually("the newcomer serves", async || is_whole(".tess").await).await;
    }

    fs::create_dir(site.path("client")).unwrap();
    fs::write(site.path("client/network.json"), site.json("network-file").to_string()).unwrap();
    eventually("a new client finds it", async || is_whole("client").await).await;
}

/// Bugs 766, 1560, 1703 and 1704. A founder leaves seat 0, and later takes seat 1 from a newcomer.
#[tokio::test]
async fn leavers_erase_their_shares_but_can_still_be_started_and_can_return() {
    let site = Site::new(options()).await;
    let mut settings = site.founders();
    let _first = site.replace(0, &mut settings).await;
    let second = site.replace(1, &mut settings).await;
    let keys = |file: &str| tess_node::KeyFolder::new(&tess_node::Config::read(&site.path(file)).unwrap());
    let founded = &site.cluster.network().subnets[0];
    let is_erased = async || keys(&site.founders()[0]).identity_in(founded).ok().filter(Option::is_none);
    eventually("the founder's erasure", is_erased).await;
    [Fault::Kill, Fault::Start].into_iter().for_each(|fault| site.suffer(&[0], fault));
    crate::members::shows(&site, 0, "tess_has_seat", 0).await;
    let shares = || {
        Some(Vec::from_iter(keys("firm-1/node.toml").shares().ok()?.iter().map(|it| it.certifying.public())))
    };
    let share = shares().unwrap()[0];

    site.suffer(&[0], Fault::Kill);
    fs::remove_dir_all(site.cluster.folder().data(node(0))).unwrap();
    let Member { voting, link, addresses: Addresses { peer, api }, .. } = founded.members[0].clone();
    let entry = tess_ceremony::Entry { name: "founder".into(), subnet: SUBNET, peer, api, voting, link };
    fs::write(site.path("entry.toml"), entry.to_toml().unwrap()).unwrap();
    let address = site.json("network-file")["subnets"][0]["members"][1]["api"].take();
    site.order("members --subnet 0 --seat 1=entry.toml");
    settings[1] = site.founders()[0].clone();
    site.reshare(&settings, "--wait 60").iter().for_each(|(code, said)| assert_eq!(*code, 0, "{said}"));
    site.expect("govern activate firm-0/resharing-3.json", 0, "");
    site.suffer(&[0], Fault::Start);

    eventually("it serves", async || site.run("status").1.contains("4 of 4 nodes serving").then_some(()))
        .await;
    eventually("the newcomer's erasure", async || shares().filter(|it| it.len() == 1 && it[0] != share))
        .await;
    drop(second);
    let _second = Leashed::spawn(&mut site.command("node --config firm-1/node.toml"));
    eventually("it listens", async || std::net::TcpStream::connect(address.as_str().unwrap()).ok()).await;
}

/// Bugs 760, 762 and 767.
#[tokio::test]
async fn status_and_backup_ask_the_present_members_while_leavers_run_and_once_they_are_gone() {
    let site = Site::new(options()).await;
    let mut settings = site.founders();
    let _newcomers = [site.replace(0, &mut settings).await, site.replace(1, &mut settings).await];
    ["a", "b", "c"].iter().for_each(|name| _ = site.party(name, "whoami", "key"));
    let backup = |dir| site.json(&format!("backup copy --from {} --dir {dir}", site.admin(3)));

    site.expect("status --dir a", 0, "4 of 4 nodes serving");
    backup("b");

    // The addresses in these copies of the file lead nowhere.
    for (dir, seats) in [("a", 0..4), ("c", 3..4)] {
        let file = site.path(dir).join("network.json");
        let spoil = |text: String, seat| text.replace(&site.addresses(seat).api, &site.free_address());
        fs::write(&file, seats.fold(fs::read_to_string(&file).unwrap(), spoil)).unwrap();
    }
    backup("a");
    assert_eq!(site.json("network-file --dir c")["subnets"][0]["members"][3]["api"], site.addresses(3).api);
}

/// Bug 2043.
#[tokio::test]
async fn a_backup_in_a_nodes_folder_asks_the_members_that_the_node_knows() {
    let site = Site::new(options()).await;
    let _newcomer = site.replace(0, &mut site.founders()).await;
    let file = site.path("firm-0/network.json");
    let spoil = |text: String, seat| text.replace(&site.addresses(seat).api, &site.free_address());
    fs::write(&file, (0..4).fold(fs::read_to_string(&file).unwrap(), spoil)).unwrap();

    site.json(&format!("backup copy --from {} --dir firm-0", site.admin(3)));
}

/// Bug 460.
#[tokio::test]
async fn a_newcomer_that_is_ordered_into_another_seat_takes_it() {
    let site = Site::new(options()).await;
    let start = || Leashed::spawn(&mut site.command("node --config firm/node.toml"));
    let reshare_into = |seat: usize| {
        let mut settings = site.founders();
        settings[seat] = "firm/node.toml".into();
        site.reshare(&settings, "--wait 60").iter().for_each(|(code, said)| assert_eq!(*code, 0, "{said}"));
    };
    site.order_newcomer(0, 3, "firm");
    reshare_into(3);
    let early = start();
    eventually("it starts", async || site.path("firm/data/owner.json").exists().then_some(())).await;

    site.order("members --subnet 0 --seat 2=entry.toml");
    site.expect("reshare --config firm/node.toml --wait 1", 1, "it has been started as node 0.3");
    drop(early);
    fs::remove_dir_all(site.path("firm/data")).unwrap();
    reshare_into(2);
    site.expect("govern activate firm/resharing-2.json", 0, "");

    let _newcomer = start();
    eventually("it serves", async || site.run("status").1.contains("4 of 4 nodes serving").then_some(()))
        .await;
}

/// Bug 550. A call whose nonce is early waits, as one does that the last block has left out.
#[tokio::test(flavor = "multi_thread")]
async fn a_leaver_that_runs_on_sends_its_waiting_callers_elsewhere() {
    let site = Site::with_counter(options()).await;
    let mut settings = site.founders();
    settings[3] = site.order_newcomer(0, 3, "firm");
    site.reshare(&settings, "--wait 60");
    let (network, cell) = (site.cluster.network().id, "0.1.1".parse().unwrap());
    let call = Call { network, cell, nonce: Nonce(1), method: "add", args: &encode(&1u64) };
    let call = Request::Call(call.sign(&SecretKey::from_seed([9; 32])).unwrap());
    let url = format!("ws://{}/v1/socket", site.addresses(3).api);
    let (mut leaver, frames) = tokio_tungstenite::connect_async(url).await.unwrap().0.split();
    let answers = frames.flat_map(|it| iter(decode::<Vec<_>>(&it.unwrap().into_data()).unwrap_or_default()));
    let mut refusals = answers.filter(|it| std::future::ready(matches!(it, Response::NotAccepted(..))));
    // A node that is short of CPU may first refuse it as overloaded.
    loop {
        leaver.send(encode(&vec![&call]).into()).await.unwrap();
        let Ok(refusal) = timeout(Duration::from_secs(2), refusals.next()).await else { break };
        assert!(matches!(refusal, Some(Response::NotAccepted(_, Rejection::Overloaded))), "{refusal:?}");
    }

    site.expect("govern activate firm/resharing-1.json", 0, "");

    let refusal = timeout(Duration::from_secs(5), refusals.next()).await;
    assert!(matches!(refusal, Ok(Some(Response::NotAccepted(_, Rejection::Unavailable)))), "{refusal:?}");
}

/// Bug 463. No link fails, since the leavers prove an old state to every reader.
#[tokio::test(flavor = "multi_thread")]
async fn one_member_of_the_founding_file_is_enough_though_all_the_others_have_left_and_lie() {
    let site = Site::with_counter(options()).await;
    let (pool, (done, old_state)) = (site.pool(), tokio::sync::oneshot::channel());
    let question =
        Question::Read(ReadAt::Newest { min: Height::GENESIS }, vec![KeyRange::only(EpochConfig::KEY)]);
    pool.order(SUBNET, Job::Ask { replica: None, question, done: Box::new(|it| drop(done.send(it))) });
    let Ok(Ok(Response::Read(_, Ok(old_state)))) = old_state.await else { panic!("no founder serves") };
    let (mut settings, mut newcomers) = (site.founders(), Vec::new());
    for seat in 0..3u8 {
        newcomers.push(site.replace(seat, &mut settings).await);
    }

    site.suffer(&[0, 1, 2], Fault::Kill);
    for seat in 0..3 {
        let leaver = tokio::net::TcpListener::bind(&site.addresses(seat).api).await.unwrap();
        let old_state = old_state.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = leaver.accept().await {
                tokio::spawn(deny_the_handover(socket, old_state.clone()));
            }
        });
    }
    // Earlier runs have noted the newcomers there.
    fs::remove_dir_all(site.path(".tess/client")).unwrap();

    site.expect("call counter add 1 --timeout 20", 0, "");
}

async fn deny_the_handover(socket: tokio::net::TcpStream, old_state: Proof) -> anyhow::Result<()> {
    let mut socket = tokio_tungstenite::accept_async(socket).await?;
    while let Some(frame) = socket.next().await {
        let answer = |request| match request {
            Request::Read(tag, _) | Request::Query(tag, _) => {
                Some(Response::Read(tag, Ok(old_state.clone())))
            }
            Request::Certificate(tag, _) => Some(Response::Certificate(tag, None)),
            _ => None,
        };
        let requests: Vec<Request> = decode(&frame?.into_data()).unwrap_or_default();
        socket.send(encode(&Vec::from_iter(requests.into_iter().filter_map(answer))).into()).await?;
    }
    Ok(())
}

/// Bug 1941.
#[tokio::test]
async fn a_newcomers_pod_is_named_after_its_own_address() {
    let site = Site::new(options()).await;
    let mut settings = site.founders();
    settings[3] = site.order_newcomer(0, 3, "new");
    site.reshare(&settings, "--wait 60").iter().for_each(|(code, said)| assert_eq!(*code, 0, "{said}"));
    // A pod needs a DNS name, at which no ceremony could meet here.
    let shares = fs::read_dir(site.path("new/keys")).unwrap().next().unwrap().unwrap().path();
    let (host, _) = site.addresses(0).api.rsplit_once(':').unwrap();
    fs::write(&shares, fs::read_to_string(&shares).unwrap().replace(host, "new.tess.svc")).unwrap();

    let yaml = site.expect("manifests --image tess --nodes 0.3 --dir new", 0, "serviceName: new\n");

    assert!(yaml.contains("0.0.0.0:7530"), "{yaml}");
}

//! A liar can show `tess` a true state that is old. No command acts on it, and none goes back behind an earlier run.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tess_client::{Client, ConnectionPool, Manager, Options, Verifier};
use tess_cluster::{Gateway, private_host};
use tess_crypto::Hash;
use tess_protocol::api::{Query, Read, ReadAt, Request, Response};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::*;
use tokio::net::{TcpListener, TcpStream};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server;
use tokio_tungstenite::{accept_hdr_async, connect_async};

use crate::desk::Desk;
use crate::net::{PROBE, SUBNET, TESS, TIMEOUT, eventually, key};
use crate::site::{Leashed, Site, options};

const OPERATOR: CellId = CellId { subnet: SUBNET, tenant: TenantId::OPERATOR, number: 0 };
const OWNER: CellId = CellId { subnet: SUBNET, tenant: TenantId(1), number: 0 };
const COUNTER: CellId = CellId { number: 1, ..OWNER };
const SECOND: SubnetId = SubnetId(1);

/// A gateway that answers from one old proof whenever it may, and passes all else on to an honest node.
#[derive(Clone)]
struct Liar {
    verifier: Arc<Verifier>,
    old: Proof,
    /// The reads that it passes on even so.
    exempt: Vec<KeyRange>,
    /// It never answers a read that begins at this key.
    ignores: Option<Vec<u8>>,
    /// With these it certifies that the old proof's time is the present, as n - f leavers who kept their shares could. Otherwise every
    /// command would see past it at once, and no other guard would be tested. Without them it ignores requests for the time.
    identities: Option<Arc<[Identity]>>,
    /// It shows the old state of this range even to a client that has seen a later one.
    insists_on: Option<KeyRange>,
    /// It passes on every read that lacks this range.
    only: Option<KeyRange>,
}

fn pool(site: &Site) -> ConnectionPool {
    let options = Options { timeout: TIMEOUT, ..Options::default() };
    ConnectionPool::new(site.cluster.network().clone(), options).unwrap()
}

/// The heights that the desk has saved.
fn seen(site: &Site, desk: &Desk) -> Height {
    let file = desk.path(&format!(".tess/client/{}/seen.json", site.cluster.network().id));
    fs::read(file).map_or(Height::GENESIS, |text| serde_json::from_slice::<Vec<_>>(&text).unwrap()[0])
}

/// Looks at the present state of tenant 1.
async fn present(site: &Site) -> Manager {
    let reader = Client::new(key(0));
    reader.see(SUBNET, seen(site, site));
    pool(site).manager(&reader, SUBNET, OWNER.tenant)
}

/// A liar that passed on a read of these rows would give the present height away.
fn directory() -> KeyRange {
    KeyRange::under(epoch::EpochConfig::KEY[..1].into())
}

fn socket_url(network: &Network, subnet: SubnetId) -> String {
    format!("ws://{}/v1/socket", network.subnet(subnet).unwrap().members[0].addresses.api)
}

fn identities(site: &Site) -> Vec<Identity> {
    let config = |node| tess_node::Config::read(&site.cluster.folder().config_file(node)).unwrap();
    site.cluster.network().nodes().map(|node| config(node).replica().unwrap().identity).collect()
}

/// Another machine with the same keys, which has seen nothing.
pub(crate) fn other_desk(site: &Site) -> Desk {
    let desk = Desk::new();
    for file in [".tess/network.json", ".tess/operator.key", ".tess/user.key", "probe.wasm"] {
        fs::copy(site.path(file), desk.path(file)).unwrap();
    }
    desk
}

impl Liar {
    /// Two that keep the present state. The first shows old nonces too, and the second new ones.
    async fn pair(site: &Site) -> [Self; 2] {
        let nonces = [(OPERATOR, site.cluster.network().operator), (OWNER, site.whoami().parse().unwrap())];
        let nonces = nonces.map(|(cell, sender)| KeyRange::only(keys::nonce(cell, &sender))).to_vec();
        let rows = [
            keys::tenant(OWNER.tenant),
            keys::cell_name(OWNER.tenant, "counter"),
            keys::cell(COUNTER).into(),
        ];
        let store = KeyRange::under(keys::cell_store(COUNTER).to_vec());
        let ranges = [nonces.clone(), rows.map(KeyRange::only).to_vec(), vec![store, directory()]].concat();
        let liar = Self::keeping(site, SUBNET, seen(site, site), ranges).await;
        [liar.clone(), Self { exempt: nonces, ..liar }]
    }

    /// One that keeps what the second subnet now has of tenant 1, and is honest about the first.
    async fn about_the_second(site: &Site, height_min: Height) -> Self {
        let nonce = keys::nonce(CellId { subnet: SECOND, ..OWNER }, &site.whoami().parse().unwrap());
        let names = ["counter", "other"].map(|name| keys::cell_name(OWNER.tenant, name));
        let rows = [nonce.into(), keys::tenant(OWNER.tenant)].into_iter().chain(names).map(KeyRange::only);
        let ranges = rows.chain([KeyRange::under(keys::cells_of(OWNER.tenant)), directory()]).collect();
        Self::keeping(site, SECOND, height_min, ranges).await
    }

    async fn keeping(site: &Site, subnet: SubnetId, height_min: Height, ranges: Vec<KeyRange>) -> Self {
        let request = encode(&vec![Request::Read(0, Read { height_min, ranges })]);
        let node = socket_url(site.cluster.network(), subnet);
        let old = eventually("a proof", async || {
            let mut socket = connect_async(&node).await.unwrap().0;
            socket.send(Message::Binary(request.clone().into())).await.unwrap();
            match decode::<Vec<Response>>(&socket.next().await?.ok()?.into_data()).unwrap().pop() {
                Some(Response::Read(_, proof)) => proof.ok(),
                _ => None,
            }
        });
        let (verifier, identities) = (pool(site).verifier().clone(), Some(identities(site).into()));
        let (exempt, ignores, insists_on, only) = Default::default();
        Self { old: old.await, verifier, exempt, ignores, insists_on, only, identities }
    }

    /// Runs a command on a machine that knows no other gateway, and returns its exit code and words.
    async fn run(self, site: &Site, line: &str) -> (i32, String) {
        let (desk, listener) = (other_desk(site), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let file = desk.path(".tess/network.json");
        let mut network: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
        network["gateways"] = json!([listener.local_addr().unwrap().to_string()]);
        fs::write(file, network.to_string()).unwrap();
        let server = tokio::spawn(self.listen(listener));
        let line = format!("{line} --via-gateways");
        let ending = tokio::task::spawn_blocking(move || desk.run(&line)).await.unwrap();
        server.abort();
        ending
    }

    async fn listen(self, listener: TcpListener) {
        loop {
            let (liar, stream) = (self.clone(), listener.accept().await.unwrap().0);
            tokio::spawn(async move { liar.serve(stream).await });
        }
    }

    async fn ignoring(site: &Site, key: Vec<u8>) -> Self {
        Self { ignores: Some(key), ..Self::keeping(site, SUBNET, seen(site, site), Vec::new()).await }
    }

    async fn serve(&self, stream: TcpStream) -> Option<()> {
        let mut subnet = SUBNET;
        let note_subnet = |request: &server::Request, response| {
            subnet = if request.uri().to_string().ends_with("subnet=1") { SECOND } else { SUBNET };
            Ok(response)
        };
        let mut client = accept_hdr_async(stream, note_subnet).await.ok()?;
        let mut node = connect_async(socket_url(self.verifier.network(), subnet)).await.ok()?.0;
        loop {
            tokio::select! {
                message = node.next() => client.send(message?.ok()?).await.ok()?,
                message = client.next() => for request in decode::<Vec<Request>>(&message?.ok()?.into_data()).ok()? {
                    if matches!(&request, Request::Query(_, it) if it.ranges.iter().any(|it| Some(&it.start) == self.ignores.as_ref())) {
                        continue;
                    }
                    if matches!(request, Request::Time(..)) && self.identities.is_none() {
                        continue;
                    }
                    match self.answer(&request).filter(|_| subnet == self.old.certificate.header.subnet) {
                        Some(lie) => client.send(Message::Binary(encode(&vec![lie]).into())).await.ok()?,
                        None => node.send(Message::Binary(encode(&vec![request]).into())).await.ok()?,
                    }
                },
            }
        }
    }

    /// A state of one row, certified with the old proof's height and time.
    fn forge(&self, key: &[u8], value: &[u8]) -> Option<Proof> {
        let mut state = tess_state::State::in_memory();
        state.put(key, value);
        let version = state.commit(1).unwrap();
        let header = Header { root: version.root(), ..self.old.certificate.header };
        let certificate = self.verifier.network().certify(header, self.identities.as_ref()?).unwrap();
        let limits = tess_state::PageLimits {
            is_backwards: &|_| false,
            bytes_max: 1 << 10,
            entry_bytes_min: 0,
            is_enough: &|_, _, _| false,
        };
        let witness = version.page(&[KeyRange::only(key).bounds()], limits).unwrap().into();
        Some(Proof { certificate, witness })
    }

    fn answer(&self, request: &Request) -> Option<Response> {
        match request {
            Request::Time(tag, _, salt) => {
                let proof = self.forge(b"salt", &salt.0)?;
                Some(Response::Time(*tag, Ok(time_proof::TimeProof { path: Vec::new(), proof })))
            }
            Request::Certificate(tag, None) => Some(Response::Certificate(*tag, Some(self.old.certificate))),
            Request::Query(
                tag,
                Query { at: ReadAt::Newest { min } | ReadAt::AnyAge { min }, ranges, .. },
            ) => {
                let subnet = self.old.certificate.header.subnet;
                let pages = self.verifier.reading(subnet, &self.old, ranges).ok()?.pages;
                let can_lie = (*min <= self.old.certificate.header.height
                    || self.insists_on.as_ref().is_some_and(|it| ranges.contains(it)))
                    && pages.iter().all(|page| page.rest.is_none())
                    && self.only.as_ref().is_none_or(|it| ranges.contains(it))
                    && !ranges.iter().any(|range| self.exempt.contains(range));
                can_lie.then(|| Response::Read(*tag, Ok(self.old.clone())))
            }
            _ => None,
        }
    }
}

#[tokio::test]
async fn a_liar_cannot_make_admit_give_a_tenant_back_to_its_former_owner() {
    let (site, new_owner) = (Site::with_counter(options()).await, key(1).public());
    let liars = Liar::pair(&site).await;
    fs::write(site.path("new.key"), hex::encode(key(1).seed())).unwrap();
    site.json(&format!("govern propose owners {new_owner}"));
    for step in ["sign order.json", "sign order.json --key new.key", "submit order.json"] {
        site.json(&format!("govern {step}"));
    }
    let moved = site.json("admit 1 --storage-mib 7");
    assert_eq!(moved["tenant"]["owner"], new_owner.to_string());

    for liar in liars {
        let (code, said) = liar.run(&site, "admit 1 --cells 100").await;

        // A call shows a state that is newer than anything that the command did.
        let now = site.json("admit 1");
        assert_eq!(now["tenant"]["owner"], moved["tenant"]["owner"], "exit {code}: {said}");
        assert_eq!(now["tenant"]["quotas"]["storage_bytes"], 7 << 20, "exit {code}: {said}");
    }
}

#[tokio::test]
async fn a_liar_cannot_make_deploy_say_that_a_cell_runs_a_module_which_was_replaced() {
    let site = Site::with_counter(options()).await;
    // An empty custom section makes it another module.
    fs::write(site.path("second.wasm"), [&PROBE[..], &[0, 2, 1, b'x']].concat()).unwrap();

    for liar in Liar::pair(&site).await {
        site.json("deploy second.wasm --name counter");
        let (code, said) = liar.run(&site, "deploy probe.wasm --name counter").await;

        site.add(0);
        let runs = present(&site).await.summary(COUNTER.number).await.unwrap().unwrap().module;
        assert_eq!(code == 0, runs == Hash::of(&PROBE), "exit {code}: {said}");
    }
}

/// A nonce guards only a subnet that is called. Each of these commands leaves one alone because of what it has read there.
#[tokio::test]
async fn a_liar_cannot_make_a_command_skip_a_subnet_that_it_should_have_changed() {
    commands_see_past_an_old_state_of_the_second_subnet(Duration::ZERO).await;
}

/// Bug 4. The old state bears the time that a subnet with fast clocks would have certified.
#[tokio::test]
async fn fast_clocks_do_not_help_a_liar_to_hide_a_subnets_tenant() {
    commands_see_past_an_old_state_of_the_second_subnet(Duration::from_secs(600)).await;
}

async fn commands_see_past_an_old_state_of_the_second_subnet(clocks_ahead: Duration) {
    let site = Site::new(tess_cluster::Options { subnets: 2, ..options() }).await;
    let admit = |subnet| site.json(&format!("admit 1 --subnet {subnet} --name a --owner {}", site.whoami()));
    fs::write(site.path("second.wasm"), [&PROBE[..], &[0, 2, 1, b'x']].concat()).unwrap();
    admit(0);
    site.json("deploy second.wasm --name counter");
    let (network, identities) = (site.cluster.network(), identities(&site));
    let liar_at = async |height| {
        let mut liar = Liar::about_the_second(&site, height).await;
        let header = liar.old.certificate.header;
        liar.old.certificate =
            network.certify(Header { time: header.time + clocks_ahead, ..header }, &identities).unwrap();
        liar
    };
    let unadmitted = liar_at(Height::GENESIS).await;
    let empty = liar_at(Height(admit(1)["height"].as_u64().unwrap())).await;
    site.json("deploy second.wasm --name other --subnet 1");

    // This one also shows an old nonce, so a command may get no call through there.
    let (code, said) = empty.clone().run(&site, "deploy probe.wasm --name other").await;
    assert_ne!(code, 0, "{said}");
    let (code, said) = empty.run(&site, "deploy probe.wasm --name counter --all --json").await;
    let said = if code == 0 { said } else { site.json("deploy probe.wasm --name counter --all").to_string() };
    assert!(said.contains(r#""cells":2"#), "{said}");
    site.json("deploy second.wasm --name counter --all");

    let (code, said) = unadmitted.clone().run(&site, "passes waive").await;
    assert!(code == 0 && said.matches("requires no passes").count() == 2, "{said}");
    // Bug 2024.
    let (code, said) = unadmitted.clone().run(&site, "family probe.wasm --name lot --no-creators").await;
    let reader = Client::new(crate::net::key(0));
    reader.see(SECOND, Height(admit(1)["height"].as_u64().unwrap()));
    let copy = site.pool().manager(&reader, SECOND, tess_protocol::TenantId(1)).family("lot").await.unwrap();
    assert!(code == 0 && copy.is_some(), "{said}");
    let (code, said) = unadmitted.clone().run(&site, "delete --family lot").await;
    reader.see(SECOND, Height(admit(1)["height"].as_u64().unwrap()));
    let copy = site.pool().manager(&reader, SECOND, tess_protocol::TenantId(1)).family("lot").await.unwrap();
    assert!(code == 0 && copy.is_none(), "{said}");
    site.draft("passes waive", &[".tess"]);
    let submit = format!("govern submit {}", site.path("order.json").display());
    let (code, said) = unadmitted.clone().run(&site, &submit).await;
    assert!(code == 0 && said.contains("Subnet 1 has taken order 1"), "{said}");
    let (code, said) = unadmitted.clone().run(&site, "deploy probe.wasm --name other").await;
    assert!(code == 1 && said.contains("has a cell named `other` after all"), "{said}");
    let (code, said) = unadmitted.run(&site, "deploy probe.wasm --name counter --all --json").await;
    assert!(code == 0 && said.contains(r#""cells":2"#), "{said}");
}

/// Bug 755.
#[tokio::test]
async fn a_command_that_cannot_read_the_list_of_subnets_does_what_it_can_and_fails() {
    let site = Site::with_counter(options()).await;
    let liar = Liar::ignoring(&site, epoch::Membership::added_key(SECOND)).await;

    let (code, said) = liar.run(&site, "suspend 1 --timeout 10").await;

    assert!(code == 1 && said.contains("is suspended") && said.contains("may have been missed"), "{said}");
}

/// Bug 831.
#[tokio::test]
async fn a_family_that_was_not_read_is_not_taken_to_be_absent() {
    let site = Site::with_counter(options()).await;
    let liar = Liar::ignoring(&site, catalog::Family::key(OWNER.tenant, "lot")).await;

    let (code, said) = liar.run(&site, "read lot/clock --timeout 3").await;

    assert!(code == 1 && said.contains("nothing was read"), "{said}");
}

/// Bug 843.
#[tokio::test]
async fn a_proof_that_is_known_to_be_stale_does_not_show_that_a_member_is_absent() {
    let site = Site::with_counter(options()).await;
    site.expect("family probe.wasm --name lot --creator counter", 0, "");
    let member = catalog::Member { family: "lot".into(), name: "clock".into() };
    let rows = [
        catalog::Family::key(OWNER.tenant, "lot"),
        member.key(OWNER.tenant),
        keys::suspected_restore(),
        restore::Part::Family(OWNER.tenant, "lot".into()).key(),
    ]
    .map(KeyRange::only);
    let liar =
        Liar { identities: None, ..Liar::keeping(&site, SUBNET, seen(&site, &site), rows.to_vec()).await };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let upstream = tess_client::Upstream::Gateways(vec![listener.local_addr().unwrap().to_string()]);
    let pool = ConnectionPool::with_upstream(liar.verifier.clone(), &upstream, Options::default())
        .allowing_any_age();
    pool.trust_time(liar.old.certificate.header.time);
    tokio::spawn(liar.listen(listener));
    eventually("the proof is stale", async || {
        pool.read(None, SUBNET, rows.to_vec()).await.ok().filter(|it| it.is_stale)
    })
    .await;

    let found = pool
        .with_timeout(Duration::from_secs(2))
        .named(&Client::new(key(0)), OWNER.tenant, "lot", "clock")
        .await;

    assert!(matches!(found, Err(tess_client::Error::ReadTimedOut { .. })), "{found:?}");
}

/// If both subnets were restored, an old head may be from the time that the peer has lost, and messages would run twice.
#[tokio::test]
async fn a_liar_cannot_make_realign_go_by_an_old_head() {
    let site = Site::with_counter(tess_cluster::Options { subnets: 2, ..options() }).await;
    let head = KeyRange::only(keys::realign_answer(SUBNET));
    site.expect("realign 0", 0, "");
    let liar = Liar::keeping(&site, SECOND, Height::GENESIS, vec![head.clone(), directory()]).await;
    let liar = Liar { insists_on: Some(head), ..liar };

    let (code, said) = liar.run(&site, "realign 0 --timeout 5").await;

    assert_ne!(code, 0, "{said}");
    // The other machine has used the operator's key, and its call may still be under way. This waits until it has run or cannot.
    (0..2).for_each(|subnet| _ = site.json(&format!("admit 1 --subnet {subnet} --cells 9")));
    site.expect("realign 0", 0, "");
}

/// Bug 3050. The liar plays a gateway of version 15, which answers no request for the time.
#[tokio::test]
async fn the_status_shows_a_subnet_of_version_15_and_a_change_is_refused() {
    let site = Site::with_counter(options()).await;
    site.lines("suspend 1");
    let liar = Liar::keeping(&site, SUBNET, seen(&site, &site), Vec::new()).await;
    let old = liar.forge(&keys::last_block(), &encode(&Block { version: 15, ..Block::default() })).unwrap();
    let older = Liar { old, only: Some(KeyRange::only(keys::last_block())), identities: None, ..liar };

    let (code, said) = older.clone().run(&site, "status").await;
    assert!(code == 0 && said.contains("tenant 1 is suspended"), "{said}");
    assert!(said.contains("this machine's date is trusted"), "{said}");

    let (code, said) = older.run(&site, "call 0.1.1 add 1").await;
    assert!(code == 1 && said.contains("version 15, so nothing was sent"), "{said}");
}

/// Bug 3051. It is as if the subnet were too busy to tell the time.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_has_yet_to_learn_the_time_passes_calls_on() {
    let site = Site::with_counter(options()).await;
    let liar = Liar::keeping(&site, SUBNET, seen(&site, &site), Vec::new()).await;
    let (listener, folder) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), site.cluster.folder());
    let address = format!("{}:7200", private_host().unwrap());
    let mut config = Gateway::config(folder, &address).unwrap();
    config.upstream.gateways = vec![listener.local_addr().unwrap().to_string()];
    tokio::spawn(Liar { identities: None, only: Some(directory()), ..liar }.listen(listener));
    let mut gateway = Gateway::start(TESS.as_ref(), folder, &address, &config).unwrap();
    gateway.wait_ready(TIMEOUT).unwrap();
    let (upstream, options) =
        (tess_client::Upstream::Gateways(vec![address]), Options { timeout: TIMEOUT, ..Options::default() });
    let pool = ConnectionPool::with_upstream(pool(&site).verifier().clone(), &upstream, options);

    let receipt = pool.call(&Client::newcomer(key(5)), COUNTER, "add", &encode(&7u64)).await.unwrap();

    assert_eq!(receipt.verdict, Verdict::Replied(encode(&7u64)));
}

#[tokio::test]
async fn every_command_saves_the_heights_that_it_shows() {
    let site = Site::with_counter(options()).await;
    let height = |shown: &Value| Height(shown.as_u64().expect("a height"));
    let mut unsaved = Vec::new();

    for line in
        ["admit 1 --cells 9", "suspend 1", "resume 1", "passes waive", "call counter add 1", "read counter"]
    {
        let desk = other_desk(&site);
        let shown = height(&desk.json(line)["height"]);
        unsaved.extend((seen(&site, &desk) < shown).then_some(line));
    }

    let desk = other_desk(&site);
    let nodes = desk.json("status")["nodes"].take();
    let shown =
        nodes.as_array().unwrap().iter().filter_map(|it| it["certificate"]["header"]["height"].as_u64());
    unsaved.extend((seen(&site, &desk) < Height(shown.max().unwrap())).then_some("status"));

    let desk = other_desk(&site);
    desk.expect("read 0.1.99", 1, "there is no cell 0.1.99 at height");
    unsaved.extend((seen(&site, &desk) == Height::GENESIS).then_some("a read that fails"));

    let script = hex::encode(encode(&vec![probe::Op::Log("a line".into())]));
    site.json(&format!("call counter run --hex {script}"));
    let desk = other_desk(&site);
    let mut logs =
        Leashed(desk.command("logs counter --follow --json").stdout(Stdio::piped()).spawn().unwrap());
    let line = BufReader::new(logs.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let shown = height(&serde_json::from_str::<Value>(&line).unwrap()["height"]);
    unsaved.extend((seen(&site, &desk) < shown).then_some("logs --follow"));

    assert!(unsaved.is_empty(), "these showed a height and did not save it: {unsaved:?}");
}

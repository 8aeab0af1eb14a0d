//! "Add a subnet" in docs/operate/founding.md.

use std::fs;

use probe::Op;
use serde_json::json;
use tess_client::Client;
use tess_cluster::{Fault, Gateway, Options};
use tess_crypto::Hash;
use tess_protocol::manager::{CREATE, Create, DEPLOY};
use tess_protocol::{CellId, SubnetId, TenantId, Verdict, encode};

use crate::net::{TESS, TIMEOUT, eventually, node};
use crate::site::{Leashed, Site, options};

#[tokio::test]
async fn a_new_subnet_is_given_the_governors_and_then_exchanges_calls() {
    let site = Site::new(Options { gateways: 1, ..options() }).await;
    let (pool, gateways) =
        (site.pool(), Gateway::start_listed(TESS.as_ref(), site.cluster.folder(), TIMEOUT).unwrap());
    let order = |proposal| {
        _ = fs::remove_file(site.path("order.json"));
        site.expect(&format!("govern propose {proposal}"), 0, "");
        site.expect("govern sign order.json", 0, "");
    };
    order("memory 1024");
    site.expect("govern submit order.json", 0, "has taken order 1");

    let (new, [peer, api, admin]) = (SubnetId(1), [(); 3].map(|()| site.free_address()));
    let enter = |subnet| {
        let keygen = format!("keygen --dir new --name new --subnet {subnet} --peer {peer} --api {api}");
        fs::write(site.path("roster.toml"), site.command(&keygen).output().unwrap().stdout).unwrap();
    };
    enter(2);
    fs::copy(site.path(".tess/network.json"), site.path("new/network.json")).unwrap();
    site.expect("ceremony roster.toml --add-subnet --dir new", 1, "the next subnet of this network is 1");
    enter(1);
    site.json("ceremony roster.toml --add-subnet --dir new");
    let settings = format!(
        "network = 'network.json'\nidentity = 'identity.json'\ndata = 'data'\nlisten.admin = '{admin}'"
    );
    fs::write(site.path("new/node.toml"), settings).unwrap();
    order("subnet new/subnet.json");
    assert!(site.run("govern submit order.json --timeout 2").1.contains("no subnet was sent the order"));
    let _node = Leashed::spawn(&mut site.command("node --config new/node.toml"));

    site.expect("govern submit order.json", 0, "Subnet 0 has taken order 2");

    let (operator, module) =
        (Client::new(site.cluster.folder().operator().unwrap()), fs::read(site.path("probe.wasm")).unwrap());
    let [old, new] =
        [SubnetId(0), new].map(|subnet| CellId { subnet, tenant: TenantId::OPERATOR, number: 1 });
    for cell in [old, new] {
        let create = encode(&Create { number: 1, name: None, module: Hash::of(&module), args: Vec::new() });
        for (method, args) in [(DEPLOY, &module), (CREATE, &create)] {
            pool.call(&operator, CellId { number: 0, ..cell }, method, args).await.unwrap();
        }
    }
    for (from, to) in [(old, new), (new, old)] {
        let script: Vec<Op> = vec![Op::Forward(probe::Message::new(
            tess_protocol::decode(&encode(&to)).unwrap(),
            "add",
            encode(&1u64),
            0,
        ))];
        assert_eq!(
            pool.call(&operator, from, "run", &encode(&script)).await.unwrap().verdict,
            Verdict::Replied(encode(&1u64))
        );
    }

    site.expect(&format!("admit 1 --name test --owner {}", site.whoami()), 0, "");
    assert_eq!(site.json("deploy probe.wasm --name counter --subnet 1")["cell"], "1.1.1");
    let is_served = async || {
        gateways[0]
            .metrics()
            .unwrap()
            .get("tess_gateway_subnet_up{subnet=\"1\"}")
            .filter(|it| **it == 1)
            .copied()
    };
    eventually("the gateway serves it", is_served).await;
    assert_eq!(site.json("call counter add 5 --via-gateways")["value"], 5);
    site.json(&format!("backup copy --dir new --from {admin}"));
    assert_eq!(site.json("verify copy")["certificate"]["header"]["subnet"], 1);

    // Bug 768.
    site.party("keeper", "whoami", "key");
    site.json(&format!("backup other --dir keeper --from {admin}"));
    site.json("verify copy --dir keeper");
    assert!(!site.run("manifests --image tess --nodes 1.0 --dir new").1.contains("there is no node"));
}

/// Holds the ceremony for a subnet 1 of one node, starts that, and adds it.
fn add_subnet(site: &Site, name: &str) -> Leashed {
    let [peer, api] = [(); 2].map(|()| site.free_address());
    let keygen = format!("keygen --dir {name} --name {name} --subnet 1 --peer {peer} --api {api}");
    fs::write(site.path("roster.toml"), site.command(&keygen).output().unwrap().stdout).unwrap();
    fs::copy(site.path(".tess/network.json"), site.path(name).join("network.json")).unwrap();
    site.json(&format!("ceremony roster.toml --add-subnet --dir {name}"));
    let settings = "network = 'network.json'\nidentity = 'identity.json'\ndata = 'data'";
    fs::write(site.path(name).join("node.toml"), settings).unwrap();
    let node = Leashed::spawn(&mut site.command(&format!("node --config {name}/node.toml")));
    _ = fs::remove_file(site.path("order.json"));
    site.expect(&format!("govern propose subnet {name}/subnet.json"), 0, "");
    site.expect("govern sign order.json", 0, "");
    site.expect("govern submit order.json", 0, "Subnet 0 has taken order 1");
    node
}

/// Bug 4241. The first subnet 1 is lost together with subnet 0, whose backup is older.
#[tokio::test]
async fn a_subnet_that_takes_the_number_of_a_lost_one_is_heard() {
    let site = Site::with_counter(options()).await;
    site.back_up("safe");
    let (lost, all) = (add_subnet(&site, "lost"), [0, 1, 2, 3]);
    let data = |index| site.cluster.folder().data(node(index));
    let is_kept = |index| data(index).with_file_name("keys").join("subnet-1.json").exists();
    eventually("the keys", async || all.into_iter().all(is_kept).then_some(())).await;
    drop(lost);
    site.restore(&all, "safe");
    all.into_iter().for_each(|index| fs::write(data(index).join("do-not-wait-for-subnet-1"), "").unwrap());
    site.suffer(&all, Fault::Start);
    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    fs::remove_dir_all(site.path(".tess/client")).unwrap();
    site.expect("realign 0", 0, "");

    let _new = add_subnet(&site, "new");

    site.json("admit 1 --subnet 1");
    site.json("deploy probe.wasm --name far --subnet 1");
    let far = json!({ "subnet": 1, "tenant": 1, "number": 1 });
    let message = json!({ "to": far, "method": "add", "args": "0500000000000000", "tag": 1, "then": "" });
    site.json(&format!("call 0.1.1 run {}", json!([{ "Forward": message }])));
    assert_eq!(site.json("read far count")["value"], 5);
}

//! "Adding a subnet" in docs/operations.md.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use probe::Op;
use tess_client::{Client, ConnectionPool};
use tess_crypto::Hash;
use tess_node::{Config, FoundingPermit, KeyFolder};
use tess_protocol::epoch::{Membership, Resharing};
use tess_protocol::manager::{CREATE, Create, DEPLOY};
use tess_protocol::{Addresses, CellId, Epoch, Identity, Network, SubnetId, TenantId, Verdict, encode};

use crate::net::PATIENCE;
use crate::site::{Leashed, Site, options};

#[tokio::test]
async fn a_new_subnet_is_given_the_earlier_orders_and_then_exchanges_calls() {
    let site = Site::new(options()).await;
    let order = |proposal| {
        _ = fs::remove_file(site.path("order.json"));
        site.expect(&format!("govern propose {proposal}"), 0, "");
        site.expect("govern sign order.json", 0, "");
    };
    order("memory 1024");
    site.expect("govern submit order.json", 0, "has taken order 1");

    let mut network = Network::clone(site.cluster.network());
    let (new, addresses) = (SubnetId(network.subnets.len() as u16), |_| Addresses {
        peer: site.free_address(),
        api: site.free_address(),
    });
    let (dealt, mut identities) = Network::deal([5; 32], network.operator, new.0 + 1, 1, addresses);
    let identity = Identity { network: network.id, ..identities.pop().unwrap() };
    let membership = Membership::of(dealt.subnet(new).unwrap());
    let mut founding = Resharing {
        network: network.id,
        subnet: new,
        epoch: Epoch::FIRST,
        membership,
        sign_offs: Vec::new(),
    };
    founding.sign_offs.push(founding.sign(&identity.voting));
    fs::write(
        site.path("node.toml"),
        "network = '.tess/network.json'\nidentity = 'identity.json'\ndata = 'data'",
    )
    .unwrap();
    let permit = serde_json::to_vec(&FoundingPermit::issue(&identity));
    for (name, json) in [
        ("identity.json", serde_json::to_vec(&identity)),
        (FoundingPermit::FILE, permit),
        ("subnet.json", serde_json::to_vec(&founding)),
    ] {
        fs::write(site.path(name), json.unwrap()).unwrap();
        fs::set_permissions(site.path(name), fs::Permissions::from_mode(0o600)).unwrap();
    }
    KeyFolder::new(&Config::read(&site.path("node.toml")).unwrap())
        .keep_subnet(new, &founding.membership)
        .unwrap();
    order("subnet subnet.json");
    assert!(site.run("govern submit order.json --timeout 2").1.contains("no other was sent it"));
    let _node = Leashed::spawn(&mut site.command("node --config node.toml"));

    site.expect("govern submit order.json", 0, "Subnet 0 has taken order 2");

    network.add_subnet(new, founding.membership);
    let pool =
        ConnectionPool::new(network.into(), tess_client::Options { timeout: PATIENCE, ..Default::default() })
            .unwrap();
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
}

//! What an operator and a tenant see of gateways.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use tess_cluster::{Binary, Fault, Folder, Gateway, Lie, Options};
use tess_node::ApiTls;
use tess_protocol::api::{Rejection, Response};
use tess_protocol::{Call, CellId, Nonce, SubnetId, TenantId, decode};

use crate::desk::Desk;
use crate::gateway_edge::signal;
use crate::hoards::limited_launcher;
use crate::net::{TESS, TIMEOUT, eventually, key};
use crate::site::{Site, options};

fn log_of(gateway: &Gateway) -> String {
    fs::read_to_string(gateway.log()).unwrap()
}

fn start_listed(site: &Site) -> Vec<Gateway> {
    Gateway::start_listed(TESS.as_ref(), site.cluster.folder(), TIMEOUT).unwrap()
}

#[tokio::test]
async fn a_tenant_that_can_reach_only_gateways_deploys_calls_and_reads_while_one_is_dead() {
    let site = Site::with_counter(Options { gateways: 3, ..options() }).await;
    let mut gateways = start_listed(&site);
    gateways[0].kill();
    let (desk, listed) = (Desk::new(), &site.cluster.folder().network().gateways);
    let mut network = fs::read_to_string(site.path(".tess/network.json")).unwrap();
    for index in 0..4 {
        network = network.replace(&site.addresses(index).api, &site.free_address());
    }
    fs::write(desk.path(".tess/network.json"), network).unwrap();
    for file in [".tess/user.key", "probe.wasm"] {
        fs::copy(site.path(file), desk.path(file)).unwrap();
    }

    desk.json("deploy probe.wasm --name second");
    assert_eq!(desk.json("call second add 5")["value"], 5);
    desk.json("read second");

    site.json("suspend 1");
    for said in
        [desk.expect("status", 0, "seen through gateways"), site.expect("status", 0, "4 of 4 nodes serving")]
    {
        assert!(said.contains(&format!("gateway {}: cannot be reached", listed[0])), "{said}");
        assert!(said.contains(&format!("gateway {}: serving", listed[1])), "{said}");
    }
    site.expect("status", 0, "tenant 1 is suspended");
    desk.expect("call second add 5", 4, "suspended the tenant");
}

#[tokio::test]
async fn a_gateway_logs_and_exports_which_upstream_is_dead_and_which_lies() {
    let site =
        Site::with_counter(Options { gateways: 1, binary: Binary::Rogue.build().unwrap(), ..options() })
            .await;
    let gateway = start_listed(&site).remove(0);
    let metric = |name, index| {
        let address = &site.addresses(index).api;
        gateway.metrics().unwrap()
            [&format!("tess_gateway_upstream_{name}{{subnet=\"0\",upstream=\"{address}\"}}")]
    };
    let sees = async |name, index, is_positive| {
        eventually(name, async || ((metric(name, index) > 0) == is_positive).then_some(())).await;
    };

    site.suffer(&[1], Fault::Lie { how: Lie::Corrupt });
    sees("lies_total", 1, true).await;
    site.suffer(&[1], Fault::Kill);
    sees("unreachable", 1, true).await;

    for words in ["an upstream has lied", "cannot reach an upstream"] {
        let is_it = |line: &str| line.contains(words) && line.contains(&site.addresses(1).api);
        eventually(words, async || log_of(&gateway).lines().any(is_it).then_some(())).await;
    }
    assert_eq!([metric("lies_total", 0), metric("unreachable", 0)], [0, 0]);
    // A rule that names a metric wrongly would never fire.
    let rules = include_str!("../../../../deploy/prometheus/gateway-alerts.yml");
    let metrics = gateway.metrics().unwrap();
    for name in
        rules.split(|it: char| !it.is_ascii_lowercase() && it != '_').filter(|it| it.starts_with("tess_"))
    {
        assert!(metrics.keys().any(|key| key.split('{').next() == Some(name)), "{name}");
    }
}

#[tokio::test]
async fn a_gateway_reloads_its_certificate_and_keeps_the_old_one_if_the_new_is_broken() {
    reload_certificates(TESS.as_ref(), None).await;
}

#[tokio::test]
async fn workers_present_their_gateways_certificate_whatever_the_files_hold() {
    let dir = tempfile::tempdir().unwrap();
    reload_certificates(&limited_launcher(&dir), Some(600)).await;
}

async fn reload_certificates(program: &Path, connections: Option<usize>) {
    let site = Site::with_counter(Options { gateways: 1, ..options() }).await;
    let address = site.cluster.folder().network().gateways[0].clone();
    let issue = |name: &str| {
        let tls = rcgen::generate_simple_self_signed([address.rsplit_once(':').unwrap().0.into()]).unwrap();
        [name, "chain.pem"].iter().for_each(|file| fs::write(site.path(file), tls.cert.pem()).unwrap());
        fs::write(site.path("key.pem"), tls.signing_key.serialize_pem()).unwrap();
    };
    issue("old.pem");
    let network = fs::read_to_string(site.path(".tess/network.json")).unwrap();
    fs::write(site.path(".tess/network.json"), network.replace(&address, &format!("https://{address}")))
        .unwrap();
    let folder = Folder::open(site.path(".tess")).unwrap();
    let mut config = Gateway::config(&folder, &address).unwrap();
    config.api_tls = Some(ApiTls { certificate: site.path("chain.pem"), key: site.path("key.pem") });
    config.limits.connections = connections;
    let mut gateway = Gateway::start(program, &folder, "0", &config).unwrap();
    gateway.wait_ready(TIMEOUT).unwrap();
    let workers = gateway.worker_pids();
    assert_eq!(workers.is_empty(), connections.is_none());
    let is_trusted_by = |authority| {
        let status = site.command("status").env("SSL_CERT_FILE", authority).output().unwrap();
        String::from_utf8_lossy(&status.stdout).contains(&format!("{address}: serving"))
    };
    let reload = async |words| {
        Command::new("kill").args(["-HUP", &gateway.pid().unwrap().to_string()]).status().unwrap();
        eventually(words, async || log_of(&gateway).contains(words).then_some(())).await;
    };

    fs::write(site.path("key.pem"), "not a key").unwrap();
    reload("keeping the old certificate").await;
    workers.iter().for_each(|pid| signal(*pid, Signal::KILL));
    let counts = || {
        ["lost_workers_total", "threads"]
            .map(|name| gateway.metrics().unwrap()[&format!("tess_gateway_{name}")] as usize)
    };
    eventually("new workers", async || (workers.is_empty() || counts() == [workers.len(); 2]).then_some(()))
        .await;
    assert!(is_trusted_by("old.pem"));

    issue("new.pem");
    reload("reloaded the certificate").await;
    assert!(is_trusted_by("new.pem") && !is_trusted_by("old.pem"));

    for line in ["status --timeout 3", "call counter add 1 --via-gateways --timeout 3"] {
        let output = site.command(line).env("SSL_CERT_FILE", "old.pem").output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(said.contains(&address) && said.contains("invalid peer certificate"), "{said}");
    }

    issue("unsignalled.pem");
    eventually("a renewal without a signal", async || is_trusted_by("unsignalled.pem").then_some(())).await;

    let (mut expired, key) = (rcgen::CertificateParams::default(), rcgen::KeyPair::generate().unwrap());
    expired.not_after = rcgen::date_time_ymd(2001, 9, 9);
    fs::write(site.path("chain.pem"), expired.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(site.path("key.pem"), key.serialize_pem()).unwrap();
    reload("the certificate has expired").await;
    assert_eq!(gateway.metrics().unwrap()["tess_gateway_certificate_expiry_timestamp_seconds"], 999_993_600);
}

/// Bugs 462 and 2250. The subnet may have been added since the gateway last read the list.
#[tokio::test]
async fn a_gateway_denies_a_subnet_only_on_lists_read_after_the_request_came() {
    let site = Site::new(Options { gateways: 1, ..options() }).await;
    let (folder, network) = (site.cluster.folder(), site.cluster.folder().network());
    let cell = CellId { subnet: SubnetId(1), tenant: TenantId(1), number: 1 };
    let call = Call { network: network.id, cell, nonce: Nonce(0), method: "add", args: &[] };
    let call = call.sign(&key(1)).unwrap();
    let rejection = async || {
        let head = format!("POST /v1/call HTTP/1.0\r\nContent-Length: {}\r\n\r\n", call.bytes().len());
        let (mut socket, mut reply) = (TcpStream::connect(&network.gateways[0]).ok()?, Vec::new());
        socket.write_all(&[head.as_bytes(), call.bytes()].concat()).ok()?;
        socket.read_to_end(&mut reply).ok()?;
        match decode(&reply[reply.windows(4).position(|bytes| bytes == b"\r\n\r\n")? + 4..]).unwrap() {
            Response::NotAccepted(_, why) => Some(why),
            other => panic!("{other:?}"),
        }
    };

    site.suffer(&[0, 1, 2, 3], Fault::Kill);
    let config = Gateway::config(folder, &network.gateways[0]).unwrap();
    let _gateway = Gateway::start(TESS.as_ref(), folder, "0", &config).unwrap();
    assert_eq!(eventually("an answer", &rejection).await, Rejection::Unavailable);

    site.suffer(&[0, 1, 2, 3], Fault::Start);
    let read = || site.command("status --via-gateways").output().unwrap().status.success();
    eventually("the gateway serves", async || read().then_some(())).await;
    let lasting = async || rejection().await.filter(|why| *why != Rejection::Unavailable);
    assert_eq!(eventually("a denial", lasting).await, Rejection::UnknownCell(cell));

    // The list that it has only just read says nothing about the next request.
    site.suffer(&[0, 1, 2, 3], Fault::Kill);
    assert_eq!(eventually("an answer", &rejection).await, Rejection::Unavailable);
}
